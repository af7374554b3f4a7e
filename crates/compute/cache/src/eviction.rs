//! Taking pages into the pool, and keeping it within its budget.

use tidepool_base::PageId;

use crate::contents::Contents;
use crate::pool::Pool;
use crate::sharers::Revoked;
use crate::site::Site;

/// Bounds the pause that one call of `evict` can cause.
const MAX_EVICTION_STEPS: usize = 512;
/// More than one transaction's lock and install come to.
const BUSY_USES: u8 = 4;

impl Pool {
    /// Takes charge of a page that comes with locks and unsaved changes.
    pub fn adopt(&mut self, site: &mut Site, page: PageId, contents: Contents) -> usize {
        if !contents.locks.is_empty() {
            self.contended.insert(page);
        }
        if let Some(unsaved) = contents.unsaved {
            self.checkpoints.track(page, unsaved);
        }
        let index = self.insert(page, contents);
        if site.refuses(page.tree) {
            self.turn_waiters_away(site, index);
        }
        self.note_if_deserted(site, index);
        index
    }

    /// A clock: the hand passes over a page that has been used more than once, starts the write
    /// of one that is dirty, and takes one that is neither.
    pub fn evict(&mut self, site: &mut Site, route_bytes: usize) {
        let routes = route_bytes.min(site.config.cache_bytes / 4);
        let budget = site.config.cache_bytes - routes;
        let steps = MAX_EVICTION_STEPS.min(self.owned.len() + self.copies.len());
        self.outlines.shrink(site.config.cache_bytes);
        for _ in 0..steps {
            if self.memory_bytes() <= budget {
                return;
            }
            self.hand += 1;
            if self.hand >= self.owned.len() + self.copies.len() {
                let busy_bytes = std::mem::take(&mut self.busy_bytes);
                self.outlines.review_share(site.config.cache_bytes, routes, busy_bytes);
                self.hand = 0;
            }
            let index = self.hand;
            if let Some(index) = index.checked_sub(self.owned.len()) {
                let (&id, copy) = self.copies.get_index(index).expect("the hand is in range");
                match copy.take_use() {
                    true => self.busy_bytes += copy.page.memory_bytes(),
                    false => self.remove_copy(id),
                }
                continue;
            }
            let owned = &mut self.owned[index];
            if owned.uses > 1 || owned.is_in_use() {
                if owned.uses >= BUSY_USES && owned.hollow.is_none() {
                    self.busy_bytes += owned.memory_bytes();
                }
                owned.uses -= u8::from(owned.uses > 1);
                continue;
            }
            self.work_toward_eviction(site, index);
        }
    }

    /// Takes the next step for a page that is not in use. It may be gone when this returns.
    pub fn work_toward_eviction(&mut self, site: &mut Site, index: usize) {
        let owned = &self.owned[index];
        if owned.contents.unsaved.is_some() {
            if self.has_room_for_bytes(site) {
                self.write_if_there_is_room(site, index);
            }
        } else if !owned.sharers.is_empty() {
            self.revoke(site, index, Revoked::All);
        } else {
            let (id, owned) = self.remove_owned(index);
            self.keep_outline(site, id, owned);
            self.last_eviction = Some(site.now);
            site.counters.evictions += 1;
            site.tell_home_of_eviction(id);
        }
    }
}
