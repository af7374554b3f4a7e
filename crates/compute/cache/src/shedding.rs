//! How a demoted shard gets rid of its pages, since all who need one go at its pace.
//!
//! At first it sends them home, as one that leaves does. A large cache would take minutes so, over a slow link or
//! with little processor time. So it soon also evicts what it can, and the homes read that from the stores.

use std::time::Duration;

use crate::page_cache::PageCache;

const TIME_TO_HAND_OVER: Duration = Duration::from_millis(300);
/// It may get only a few ticks a second.
const MAX_PAGES_PER_TICK: usize = 16 << 10;

impl PageCache {
    /// To be called at each tick while the shard is open and demoted.
    pub fn shed(&mut self, demoted_for: Duration) {
        let PageCache { site, pool, moves, .. } = self;
        // Until its list is done, the homes ask it before each load. So that gets what little time it has.
        if site.listing.is_under_way() {
            return;
        }
        if demoted_for >= TIME_TO_HAND_OVER {
            for index in (0..pool.owned.len()).rev().take(MAX_PAGES_PER_TICK) {
                if !pool.owned[index].is_in_use() {
                    pool.work_toward_eviction(site, index);
                }
            }
        }
        moves.send_some_home(site, pool);
        self.deliver_own_messages();
    }
}
