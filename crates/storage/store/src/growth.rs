//! The operator's side of adding stores: what to do next, judging by what every store says.
//!
//! It keeps no state, so it can be interrupted at any point, or run twice at once.

use tidepool_base::{ClusterId, StoreId};
use tidepool_store_client::{Group, Layout, Spread};

use crate::Status;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Growth {
    /// Pages are spread over all the listed stores.
    Done,
    /// For this store to be ready, or to have fetched its pages.
    Wait(StoreId),
    /// Call `enrol` on this store.
    Tell { store: StoreId, cluster: ClusterId, spread: Spread },
}

impl Growth {
    /// `statuses` has one for each store of `layout`, all of one cluster or of none.
    pub fn next(layout: Layout, statuses: &[Status]) -> Growth {
        let stores = || layout.stores().zip(statuses);
        let latest = statuses.iter().filter_map(Status::spread).max();
        let (Some(cluster), Some(spread)) = (statuses[0].cluster(), latest) else {
            return Growth::Wait(StoreId(0));
        };
        let tell = |store, spread| Growth::Tell { store, cluster, spread };
        let group_of = |store| layout.place_of(store).0;
        let is_in_use = |group: Group| spread.groups().any(|each| each == group);

        for (store, status) in stores() {
            let is_behind = [status.logs.spread, status.pages.spread] != [Some(spread); 2];
            // An empty store of a group in use must learn from its peers what it has lost.
            if is_behind && (status.is_ready() || !is_in_use(group_of(store))) {
                return tell(store, spread);
            } else if !status.is_ready() && is_in_use(group_of(store)) {
                return Growth::Wait(store);
            }
        }
        let late = stores().find(|(store, status)| {
            let is_moving_in = spread.newcomer() == Some(group_of(*store));
            !status.is_ready() || (is_moving_in && !status.pages.has_moved_in)
        });
        match late {
            Some((store, _)) => Growth::Wait(store),
            None if spread.next().fits(layout) => tell(StoreId(0), spread.next()),
            None => Growth::Done,
        }
    }
}
