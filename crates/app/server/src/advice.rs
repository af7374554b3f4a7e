//! What an operator should know or do about stores that are not well.

use tidepool_base::StoreId;
use tidepool_store::{Condition, Lane};

use crate::StoreStatus;
use crate::margin::Margin;

pub(crate) fn about(margin: &Margin) -> Option<String> {
    let Margin { map, stores, voters } = margin;
    let running = || stores.keys().filter_map(|store| margin.status(*store));
    let is_needed = |it: &StoreId| {
        voters.contains(it) || map.all_placements().any(|(.., slice)| slice.role_of(*it).is_some())
    };
    let missing = Vec::from_iter(
        stores.keys().copied().filter(|it| margin.status(*it).is_none()).filter(is_needed),
    );
    let is_bereft = running().any(|status| status.data.is_bereft());
    let waits_for = |store: StoreId, status: &StoreStatus| {
        status.data.conditions().contains(&&Condition::WaitingFor(store))
            || status.control.as_ref().is_some_and(|it| it.waiting_for.is_some())
    };
    let does_without = |store: StoreId, status: &StoreStatus| {
        let is_covered = |lane: Lane| {
            let mut shared =
                map.seats_of(lane, store).map(|(slice, _)| &map.placements(lane)[slice]);
            status.data.lane(lane).stands_in_for.contains(&store)
                || !shared.any(|slice| slice.holders().any(|holder| Some(holder) == status.id))
        };
        !voters.contains(&store) && Lane::ALL.into_iter().all(is_covered)
    };
    let lost = running().find(|it| Lane::ALL.iter().any(|lane| it.data.lane(*lane).has_lost_data));
    match missing[..] {
        _ if is_bereft => Some(
            "to end the wait, restart those stores on the directories that they last ran with (is \
             a volume not mounted?). Failing that, restore a backup, or run `tidepool accept-loss \
             --commits-may-be-lost`: it assumes that the remaining disks hold every commit, and \
             drops any that they lack"
                .to_owned(),
        ),
        [dead] if running().all(|status| does_without(dead, status)) => Some(format!(
            "the other two stores hold all that store {dead} acknowledged, so either can restart \
             without it"
        )),
        [dead] if running().any(|status| waits_for(dead, status)) => {
            let risk = match lost.and_then(|status| status.id) {
                Some(lost) => format!(
                    "store {lost} has lost data, so that drops any commits that only these two held"
                ),
                None => "that loses nothing if all other stores have the directories that they \
                         last ran with, which they can't prove"
                    .to_owned(),
            };
            Some(format!(
                "to end the wait, start store {dead}. If its disk is gone, start it on an empty \
                 directory. If it can't be started, run `tidepool accept-loss --without {dead} \
                 --commits-may-be-lost`: {risk}"
            ))
        }
        _ => None,
    }
}
