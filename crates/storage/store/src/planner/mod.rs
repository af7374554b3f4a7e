//! Deciding the next version of the map, from what the stores say of themselves and of each other.
//!
//! A plan rests on no state, so any leader of the control plane can carry on from another. **No write's safety depends
//! on what it is told being fresh,** but for one step: a former holder's copy is freed on the word of stores that
//! hold all of it. A stale report can otherwise cost only a needless move, or a wait.

mod candidates;
mod changes;
mod founding;
mod moves;
mod roster;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tidepool_base::StoreId;
use tidepool_store_client::map::{Placement, StoreState, Version};
use tidepool_store_client::{Lane, Slice, StoreMap};

pub use self::changes::Planner;
pub use self::founding::first_map;
pub use self::roster::{Refusal, enlist, remove};
use crate::peer::{Report, Word};

/// Stores often come or return together, and a move for the first would be in the way of the others.
const CALM: Duration = Duration::from_secs(2);

/// What one lane of one store knows of the same lane of all.
pub struct Survey {
    pub(crate) me: StoreId,
    pub(crate) map: Arc<StoreMap>,
    pub(crate) healing_delay: Duration,
    pub(crate) stores: BTreeMap<StoreId, Sighting>,
    /// Those that some store has heard within the healing delay. The lane that makes the survey does not spend time on it.
    pub(crate) heard: OnceLock<BTreeSet<StoreId>>,
}

pub(crate) struct Sighting {
    pub silence: Duration,
    /// For how long it had been heard without a break. `None` if the surveyor never has heard it.
    pub presence: Option<Duration>,
    /// Only if it is fresh.
    pub report: Option<Arc<Report>>,
}

impl Survey {
    fn report(&self, store: StoreId) -> Option<&Report> {
        self.stores.get(&store)?.report.as_deref()
    }

    fn word(&self, store: StoreId, slice: Slice, placement: &Placement) -> Option<&Word> {
        let mut words = self.report(store)?.words.iter();
        words.find(|word| (word.slice, word.revision) == (slice, placement.revision))
    }

    fn is_well(&self, store: StoreId) -> bool {
        self.report(store).is_some_and(|report| !report.has_doubts)
    }

    fn is_calm(&self, store: StoreId) -> bool {
        self.is_well(store) && self.stores.get(&store).and_then(|it| it.presence) >= Some(CALM)
    }

    /// A store for whose sake no seat is moved for balance yet.
    fn unsettled(&self, map: &StoreMap) -> Option<StoreId> {
        map.members().map(|(store, _)| store).find(|it| !self.is_calm(*it) && !self.is_dead(*it))
    }

    /// Whether it is new or starting, so that its next report may say that it is well.
    fn is_awaited(&self, store: StoreId) -> bool {
        let has_fallen_silent = |it: &Sighting| it.presence.is_some() && it.report.is_none();
        !(self.is_well(store)
            || self.is_dead(store)
            || self.stores.get(&store).is_some_and(has_fallen_silent))
    }

    /// Whether no store has heard it for the healing delay. One that only the surveyor misses is not dead.
    fn is_dead(&self, store: StoreId) -> bool {
        let is_long = |silence: Duration| silence >= self.healing_delay;
        let heard = || {
            let reports = self.stores.values().filter_map(|sighting| sighting.report.as_ref());
            reports.flat_map(|it| &it.silences).filter(|it| !is_long(it.1)).map(|it| it.0).collect()
        };
        self.stores.get(&store).is_some_and(|sighting| is_long(sighting.silence))
            && !self.heard.get_or_init(heard).contains(&store)
    }
}

/// The map to build on. The stores know a newer one than the control plane before its first, or if it has lost disks.
pub fn newest<'a>(committed: &'a Arc<StoreMap>, surveys: &'a [Survey; 2]) -> &'a Arc<StoreMap> {
    let known = surveys.iter().map(|survey| &survey.map);
    known.fold(committed, |newest, map| if map.succeeds(newest) { map } else { newest })
}

/// What the control plane should commit next, if anything. `surveys` are by lane.
pub fn next_map(committed: &Arc<StoreMap>, surveys: &[Survey; 2]) -> Option<StoreMap> {
    let base = newest(committed, surveys);
    if surveys.iter().any(|survey| survey.map.version != base.version || base.cluster.is_none()) {
        return None;
    }
    let mut map = draft_after(base);
    for (lane, survey) in Lane::ALL.into_iter().zip(surveys) {
        moves::plan(&mut map, lane, survey);
    }
    roster::choose_voters(&mut map, surveys);
    for (store, entry) in base.members() {
        if entry.state == StoreState::Leaving && !entry.votes && !base.has_role(store) {
            map.stores[usize::from(store.0)].state = StoreState::Removed;
        }
    }
    (map.stores != committed.stores || map.slices != committed.slices).then_some(map)
}

/// The map's version, if the planner has nothing left to do with it, and puts nothing off.
pub fn settled_version(committed: &Arc<StoreMap>, surveys: &[Survey; 2]) -> Option<Version> {
    let is_settled = |(lane, survey): (Lane, &Survey)| {
        let is_served = |(slice, placement): (Slice, &Placement)| {
            let serves = |store| survey.word(store, slice, placement).is_some_and(|it| it.serves);
            placement.handover.is_none()
                && placement.holders().all(|it| serves(it) || survey.is_dead(it))
        };
        survey.map.version == committed.version
            && survey.unsettled(committed).is_none()
            && committed.placements(lane).iter().enumerate().all(is_served)
    };
    (Lane::ALL.into_iter().zip(surveys).all(is_settled) && next_map(committed, surveys).is_none())
        .then_some(committed.version)
}

fn draft_after(map: &StoreMap) -> StoreMap {
    StoreMap { version: map.version + 1, ..map.clone() }
}

/// How many of `others` are in the zone of `store`. One without a zone shares none.
fn neighbours(map: &StoreMap, store: StoreId, others: impl IntoIterator<Item = StoreId>) -> usize {
    let zone_of = |store| map.store(store).and_then(|entry| entry.zone.as_deref());
    others
        .into_iter()
        .filter(|&other| zone_of(store).is_some() && zone_of(other) == zone_of(store))
        .count()
}

/// Where no store names a zone and they come in whole threes: neighbours by id. Slices then keep to those, since
/// an operator can know of no other stores that must not fail together.
fn trios(map: &StoreMap) -> Option<Vec<[StoreId; 3]>> {
    let members = Vec::from_iter(map.members().map(|(store, _)| store));
    let (trios, rest) = members.as_chunks();
    let is_plain = map.members().all(|(_, it)| it.zone.is_none() && it.state == StoreState::Member);
    (is_plain && rest.is_empty()).then(|| trios.to_vec())
}
