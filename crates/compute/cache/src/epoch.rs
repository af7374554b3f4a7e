//! The cache's part in a change of members. Each epoch's directory is made anew from the caches.
//!
//! Within an era no message is lost and no page, so copies and their revocations go on as if nothing
//! had happened, and so do the outlines of pages that keep their home.
//!
//! A node calls these in order: [`PageCache::enter`], then [`PageCache::holdings`] once every member has
//! entered, so that no page is still on its way here, and [`PageCache::open`] once every member's
//! holdings have come.

use std::collections::BTreeMap;

use tidepool_base::control::View;
use tidepool_base::{Incarnation, PageId, mark, planted};

use crate::departures::Custody;
use crate::directory::Homes;
use crate::floor::Floors;
use crate::locks::LockTable;
use crate::page_cache::PageCache;
use crate::site::Site;

impl PageCache {
    /// Stops running operations and moving pages. In a new era all locks and operations are dropped,
    /// and the transactions that go on ask for theirs again.
    pub fn enter(&mut self, view: &View, is_new_era: bool) {
        assert!(view.epoch > self.site.epoch);
        (self.site.epoch, self.site.era) = (view.epoch, view.era);
        self.site.homes = Homes::new(&view.members);
        self.site.floors = Floors::enter(view.epoch);
        self.site.is_open = false;
        self.loads.listed = false;
        self.loads.vanished.clear();
        self.intake.held.extend(self.site.directory.clear());
        let is_staying = self.site.homes.is_staying(self.site.me);
        self.site.is_staying = is_staying;
        if is_new_era || !is_staying && !planted!(demoted_node_keeps_copies) {
            // No operation runs until every member has been through here, so no copy outlives this.
            self.pool.remove_copies();
        }
        // A page's new home may load it and change it. With every member leaving, it has none.
        let Site { homes, me, .. } = &self.site;
        let may_keep = !is_new_era && is_staying;
        if !planted!(outline_outlives_epoch) {
            self.pool.outlines.retain(|page| may_keep && homes.of(page) == *me);
        }
        mark!(copy_meets_epoch, !self.pool.copies.is_empty());
        // An heir revokes the vacancies only of those that stay (`queue.rs`).
        self.router.vacancies = Default::default();
        for owned in self.pool.owned.values_mut() {
            self.moves.in_flight -= usize::from(owned.departing_to.take().is_some());
            if is_new_era || planted!(epoch_forgets_sharers) {
                owned.sharers = Default::default();
            }
            self.intake.held.extend(owned.deferred.drain(..));
        }
        if is_new_era {
            self.forget_era();
        }
    }

    fn forget_era(&mut self) {
        self.intake.clear();
        self.writers.forget_era();
        self.programs.postponed.clear();
        self.pool.contended.clear();
        self.router.routes.fetching.clear();
        self.router.routes.surveying.clear();
        self.splits.recent.may_be_lost = true;
        self.site.outbox.events.clear();
        self.moves.in_flight = 0;
        self.pool.awaited.values_mut().for_each(Vec::clear);
        self.pool.checkpoints.forget_marks();
        for owned in self.pool.owned.values_mut() {
            owned.contents.locks = LockTable::default();
            let unsaved = owned.contents.unsaved.map(|unsaved| unsaved.mark);
            let writing = owned.writing.as_ref().map(|writing| writing.mark);
            unsaved.into_iter().chain(writing).for_each(|mark| self.pool.checkpoints.hold(mark));
        }
    }

    /// This node's pages whose homes are elsewhere, by home.
    pub fn holdings(&mut self) -> BTreeMap<Incarnation, Vec<PageId>> {
        self.loads.listed = true;
        let mut by_home = BTreeMap::<_, Vec<_>>::new();
        for &page in self.pool.owned.keys().chain(self.pool.awaited.keys()) {
            let home = self.site.homes.of(page);
            if home != self.site.me {
                by_home.entry(home).or_default().push(page);
            }
        }
        by_home
    }

    pub fn add_holdings(&mut self, owner: Incarnation, pages: Vec<PageId>) {
        for page in pages {
            assert!(!self.pool.owned.contains_key(&page), "page {page} has two owners");
            self.site.directory.insert(page, owner);
        }
    }

    pub fn open(&mut self) {
        assert!(self.loads.listed && !self.site.is_open);
        self.site.is_open = true;
        for page in std::mem::take(&mut self.loads.vanished) {
            self.site.tell_home_of_eviction(page);
        }
        self.splits.register_all_pieces(&mut self.site, &mut self.pool);
        for (tree, level, link) in self.splits.recent.take_lost(self.site.now) {
            self.steer(|router, site| router.add_link(site, tree, level, link));
        }
        while let Some(operation) = self.intake.held.pop_front() {
            self.dispatch(operation);
        }
        self.deliver_own_messages();
    }

    /// Which of the changes that were installed here need no replay.
    pub fn custody(&self) -> Custody {
        self.moves.departures.custody()
    }
}
