//! Which stores there are, and which of them vote.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidepool_base::StoreId;
use tidepool_store_client::map::{MAX_STORES, StoreEntry, StoreState};
use tidepool_store_client::{COPIES, Lane, StoreMap};

use super::{Survey, draft_after, moves, neighbours};

const MOST_VOTERS: usize = 5;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("a cluster of one store can't become a larger one; back it up, and restore that")]
    Alone,
    #[error("a cluster has at most {MAX_STORES} stores")]
    TooMany,
    #[error("the cluster has no store {0}")]
    Unknown(StoreId),
    #[error("store {0} has been removed; to add its machine again, start it on an empty directory")]
    Removed(StoreId),
    #[error(
        "three copies need three stores, and only {0} others are there and well; add one first"
    )]
    TooFew(usize),
    #[error(
        "it is the last store of zone {0}, so two copies would share a zone; add one there first"
    )]
    LastOfZone(String),
    #[error("the other stores have no room for its {0}; add space or a store first")]
    NoRoom(Lane),
    /// The only one that may pass by itself.
    #[error("store {0} has not reported yet that it is well, and the others can't do without it")]
    NotHeardOfYet(StoreId),
}

/// A map that has the store at that address and in that zone, and the store's id. One that has none is new.
pub fn enlist(
    map: &StoreMap,
    store: Option<StoreId>,
    address: &str,
    zone: Option<&str>,
) -> Result<(StoreMap, StoreId), Refusal> {
    let (mut next, fresh) = (draft_after(map), StoreId(map.stores.len() as u16));
    let at_address = map.members().find(|(_, it)| it.address == address).map(|(store, _)| store);
    let store = store.or(at_address).unwrap_or(fresh);
    match map.store(store) {
        Some(entry) if entry.state == StoreState::Removed => return Err(Refusal::Removed(store)),
        Some(_) => {}
        None if map.stores.len() == 1 => return Err(Refusal::Alone),
        None if store != fresh => return Err(Refusal::Unknown(store)),
        None if map.members().count() >= MAX_STORES => return Err(Refusal::TooMany),
        None => next.stores.push(StoreEntry::default()),
    }
    at_address.into_iter().for_each(|other| next.stores[usize::from(other.0)].address.clear());
    let entry = &mut next.stores[usize::from(store.0)];
    (entry.address, entry.zone) = (address.to_owned(), zone.map(str::to_owned));
    Ok((next, store))
}

/// A map in which the store is leaving. The planner then moves its share away, and marks it as removed.
pub fn remove(map: &StoreMap, store: StoreId, surveys: &[Survey; 2]) -> Result<StoreMap, Refusal> {
    let (mut next, entry) = (draft_after(map), map.store(store).ok_or(Refusal::Unknown(store))?);
    if entry.state != StoreState::Member {
        return Ok(next);
    }
    next.stores[usize::from(store.0)].state = StoreState::Leaving;
    let is_well = |store| surveys.iter().all(|survey| survey.is_well(store));
    let staying = || next.members().filter(|(_, it)| it.state == StoreState::Member);
    let well = staying().filter(|(other, _)| is_well(*other)).count();
    let zones_of = |counts: &dyn Fn(StoreId) -> bool| {
        let counted = staying().filter(|(other, _)| counts(*other));
        BTreeSet::from_iter(counted.map(|(other, it)| it.zone.as_ref().ok_or(other)))
    };
    let (zones, working_zones) = (zones_of(&|_| true), zones_of(&is_well));
    let awaited = staying().find(|(other, _)| surveys.iter().any(|it| it.is_awaited(*other)));
    let or_wait = |refusal| awaited.map_or(refusal, |(other, _)| Refusal::NotHeardOfYet(other));
    if well < COPIES {
        return Err(match staying().count() < COPIES {
            true => Refusal::TooFew(well),
            false => or_wait(Refusal::TooFew(well)),
        });
    } else if let Some(zone) = entry.zone.as_ref().filter(|zone| !working_zones.contains(&Ok(zone)))
        && working_zones.len() < COPIES
        && zones.iter().filter(|it| **it != Ok(zone)).count() >= COPIES - 1
        && is_well(store)
    {
        return Err(or_wait(Refusal::LastOfZone(zone.clone())));
    }
    let mut lanes = Lane::ALL.into_iter().zip(surveys);
    match lanes.find(|(lane, survey)| !moves::has_room_without(&next, *lane, survey, store)) {
        Some((lane, _)) => Err(or_wait(Refusal::NoRoom(lane))),
        None => Ok(next),
    }
}

/// Five voters if no zone then has most of them, and else three. They change as little as may be.
/// A voter's record may share a disk with either lane, so both must work.
pub(super) fn choose_voters(map: &mut StoreMap, surveys: &[Survey]) {
    let is_fit = |&(store, entry): &(StoreId, &StoreEntry)| {
        let is_there =
            |it: &Survey| if entry.votes { !it.is_dead(store) } else { it.is_well(store) };
        entry.state == StoreState::Member && surveys.iter().all(is_there)
    };
    let (mut fit, mut chosen) = (Vec::from_iter(map.members().filter(is_fit)), Vec::new());
    let working_zones = BTreeSet::from_iter(fit.iter().map(|(_, it)| &it.zone));
    let is_a_zone_out = (map.members().filter(|(_, it)| it.state == StoreState::Member))
        .any(|(_, it)| it.zone.is_some() && !working_zones.contains(&it.zone));
    while chosen.len() < MOST_VOTERS && !fit.is_empty() {
        let is_leader = |store| surveys.iter().any(|survey| survey.me == store);
        let crowding = |store| neighbours(map, store, chosen.iter().copied());
        fit.sort_by_key(|&(store, entry)| {
            (crowding(store), !entry.votes, !is_leader(store), store)
        });
        chosen.push(fit.remove(0).0);
    }
    let survives_any_zone = |voters: &[StoreId]| {
        voters.iter().all(|&it| 2 * neighbours(map, it, voters.iter().copied()) < voters.len())
    };
    let three = &chosen[..COPIES.min(chosen.len())];
    // More voters in the zones that are left would survive no further zone, and would be burdened just as they heal.
    let are_three_as_good = survives_any_zone(three) || is_a_zone_out;
    if chosen.len() < MOST_VOTERS || (are_three_as_good && !survives_any_zone(&chosen)) {
        chosen.truncate(COPIES);
    }
    if chosen.len() >= COPIES.min(map.stores.len()) {
        (0..).zip(&mut map.stores).for_each(|(id, it)| it.votes = chosen.contains(&StoreId(id)));
    }
}
