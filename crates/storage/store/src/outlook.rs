//! What the stores' own words add up to: how many may fail, and what ends a wait at what risk.
//!
//! The status tells this to an operator, and the stores' tests act on it.

use tidepool_base::{StoreId, planted};
use tidepool_store_client::map::Placement;
use tidepool_store_client::{Lane, StoreMap};

use crate::{Condition, Status};

/// What is lost if some stores are given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Risk {
    /// Provided that all others have the directories that they last ran with.
    Nothing,
    /// What only two of them held.
    SharedSlice,
    /// What only one of them held, and this store that has lost data.
    Beside(StoreId),
}

/// How many stores may fail, whichever they are, of those that have a `status` in a lane. `None` if they are too few as it is.
pub fn spare<'a>(
    map: &StoreMap,
    status: impl Fn(StoreId, Lane) -> Option<&'a Status>,
) -> Option<usize> {
    let of_slices = map.all_placements().map(|(lane, slice, placement)| {
        let is_filled = |&(seat, holder): &(_, StoreId)| {
            let hands_over = |store| {
                status(store, lane).is_some_and(|it| {
                    it.lane(lane).hands_over(slice) || planted!(any_successor_counts)
                })
            };
            // A successor that inherits needs no one peer. One that boots needs both.
            let is_inherited = placement.former_in(seat).is_some_and(|it| hands_over(it.store))
                && hands_over(holder);
            status(holder, lane)
                .is_some_and(|it| it.lane(lane).serves(slice) || (is_inherited && it.is_ready()))
        };
        placement.holders().enumerate().filter(is_filled).count().checked_sub(placement.quorum())
    });
    of_slices.min().unwrap_or(Some(usize::MAX))
}

pub fn awaits(status: &Status, store: StoreId) -> bool {
    status.conditions().contains(&&Condition::WaitingFor(store))
}

pub fn risk_without<'a>(
    map: &StoreMap,
    missing: &[StoreId],
    status: impl Fn(StoreId) -> Option<&'a Status>,
) -> Risk {
    let may_hold_the_only_copies = |stores: &[StoreId]| {
        let holding =
            |it: &Placement| stores.iter().filter(|store| it.may_hold_newest(**store)).count();
        map.all_placements().any(|(.., placement)| holding(placement) >= placement.quorum())
    };
    let has_lost_data = |store: &StoreId| {
        status(*store).is_some_and(|it| {
            [&it.logs, &it.pages].iter().any(|it| it.has_lost_data || it.lost_items > 0)
        })
    };
    let mut lost = map.members().map(|(store, _)| store).filter(has_lost_data);
    match lost.find(|lost| may_hold_the_only_copies(&[missing, &[*lost]].concat())) {
        _ if may_hold_the_only_copies(missing) => Risk::SharedSlice,
        Some(lost) => Risk::Beside(lost),
        None => Risk::Nothing,
    }
}
