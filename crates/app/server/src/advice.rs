//! What an operator should know or do about stores that are not well.

use tidepool_base::StoreId;
use tidepool_store::Lane;
use tidepool_store::outlook::{self, Risk};

use crate::StoreStatus;
use crate::margin::Margin;

pub(crate) fn about(margin: &Margin) -> Option<String> {
    let Margin { map, stores, voters } = margin;
    let running = || stores.keys().filter_map(|store| margin.status(*store));
    let is_awaited = |store: StoreId| {
        running().any(|status| {
            outlook::awaits(&status.data, store)
                || status.control.as_ref().is_some_and(|it| it.waiting_for.is_some())
        })
    };
    let is_needed = |it: &StoreId| voters.contains(it) || is_awaited(*it) || map.has_role(*it);
    let missing = Vec::from_iter(
        stores.keys().copied().filter(|it| margin.status(*it).is_none()).filter(is_needed),
    );
    let is_bereft = running().any(|status| status.data.is_bereft());
    let does_without = |store: StoreId, status: &StoreStatus| {
        let is_covered = |lane: Lane| {
            let mut shared =
                map.seats_of(lane, store).map(|(slice, _)| &map.placements(lane)[slice]);
            status.data.lane(lane).stands_in_for.contains(&store)
                || !shared.any(|slice| slice.holders().any(|holder| Some(holder) == status.id))
        };
        !voters.contains(&store) && Lane::ALL.into_iter().all(is_covered)
    };
    match missing[..] {
        _ if is_bereft => Some(
            "to end the wait, restart those stores on the directories that they last ran with (is \
             a volume not mounted?). Failing that, restore a backup, or run `tidepool accept-loss \
             --commits-may-be-lost`: it assumes that the remaining disks hold every commit, and \
             drops any that they lack"
                .to_owned(),
        ),
        [dead] if !is_awaited(dead) && running().all(|status| does_without(dead, status)) => {
            Some(format!(
                "the other two stores hold all that store {dead} acknowledged, so either can restart \
             without it"
            ))
        }
        _ if missing.iter().copied().any(is_awaited) => Some(about_a_wait(margin, &missing)),
        _ => None,
    }
}

fn about_a_wait(margin: &Margin, missing: &[StoreId]) -> String {
    let numbers = Vec::from_iter(missing.iter().map(StoreId::to_string));
    let start = match missing {
        [dead] => format!("start store {dead}. If its disk is gone"),
        _ => format!("start stores {}. If the disk of one is gone", numbers.join(", ")),
    };
    let risk = match outlook::risk_without(margin.map, missing, |it| Some(&margin.status(it)?.data))
    {
        Risk::SharedSlice => {
            "some of them share a slice, so that drops any commits that only they held".to_owned()
        }
        Risk::Beside(lost) if missing.len() == 1 => {
            format!(
                "store {lost} has lost data, so that drops any commits that only these two held"
            )
        }
        Risk::Beside(lost) => format!(
            "store {lost} has lost data, so that drops any commits that only it and one of them held"
        ),
        Risk::Nothing => {
            "that loses nothing if all other stores have the directories that they last ran \
                 with, which they can't prove"
                .to_owned()
        }
    };
    format!(
        "to end the wait, {start}, start it on an empty directory. If it can't be started, run \
         `tidepool accept-loss --without {} --commits-may-be-lost`: {risk}",
        numbers.join(",")
    )
}
