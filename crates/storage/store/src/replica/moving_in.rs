//! Fetching a new group's share of the pages from the groups that were there before.
//!
//! The replica serves all along: nodes write moving pages only here, and read them from both
//! places. For each old group it first *closes* all three stores, by telling them of the move, and
//! then sweeps each. Nothing that was acknowledged in the old group can come after that.

use std::collections::{BTreeMap, BTreeSet};

use tidepool_base::StoreId;
use tidepool_store_client::protocol::Boots;
use tidepool_store_client::{Lane, Layout, Spread};

use super::Replica;
use super::catch_up::Step;

#[derive(Default)]
pub(super) struct MovingIn {
    /// The boots that each store knew of when it was closed.
    pub closed: BTreeMap<StoreId, Boots>,
    pub swept: BTreeSet<StoreId>,
    /// All have been swept, and what they sent is synced.
    pub is_complete: bool,
}

impl MovingIn {
    /// What to do next. Nothing, once every source has been swept.
    fn plan(&self, layout: Layout, spread: Spread) -> Vec<Step> {
        for group in spread.sources() {
            let stores = || layout.seats().map(|seat| layout.store_at(group, seat));
            let Some(next) = stores().find(|store| !self.swept.contains(store)) else { continue };
            // If they disagree, one may have booted and forgotten before its peers were told.
            let boots = self.closed.get(&next);
            return match boots.is_some() && stores().all(|store| self.closed.get(&store) == boots) {
                true => vec![Step::MoveFrom(next)],
                false => stores().map(Step::Close).collect(),
            };
        }
        Vec::new()
    }
}

impl Replica {
    /// The stores of other groups that this replica has questions for.
    pub(super) fn move_sources(&self) -> impl Iterator<Item = StoreId> {
        let (layout, is_newcomer) = (self.config.layout, self.is_newcomer());
        let groups = self.standing.spread.sources().filter(move |_| is_newcomer);
        groups.flat_map(move |group| layout.seats().map(move |seat| layout.store_at(group, seat)))
    }

    /// `None` unless pages are moving into this replica.
    pub(super) fn plan_move(&self) -> Option<Vec<Step>> {
        self.is_newcomer().then(|| self.moving_in.plan(self.config.layout, self.standing.spread))
    }

    fn is_newcomer(&self) -> bool {
        let (group, _) = self.config.layout.place_of(self.config.me);
        self.lane == Lane::Page && self.standing.spread.newcomer() == Some(group)
    }
}
