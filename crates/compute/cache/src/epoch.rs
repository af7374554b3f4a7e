//! The cache's part in a change of members. Each epoch's directory is made anew from the caches.
//!
//! A node calls these in order: [`PageCache::enter`], then [`PageCache::holdings`] once every member has
//! entered, so that no page is still on its way here, and [`PageCache::open`] once every member's
//! holdings have come.

use std::collections::BTreeMap;

use tidepool_base::control::View;
use tidepool_base::{Incarnation, PageId};

use crate::PageCache;
use crate::directory::Homes;
use crate::floor::Floors;
use crate::locks::LockTable;

impl PageCache {
    /// Stops running operations and moving pages. In a new era, every transaction of the old one
    /// is over, so their locks and operations are dropped.
    pub fn enter(&mut self, view: &View, is_new_era: bool) {
        assert!(view.epoch > self.epoch);
        (self.epoch, self.era) = (view.epoch, view.era);
        self.homes = Homes::new(&view.members);
        self.floors = Floors::enter(view.epoch);
        self.is_open = false;
        self.listed = false;
        self.vanished.clear();
        self.held.extend(self.directory.clear());
        // No operation runs until every member has been through here, so no copy outlives this.
        self.cache.remove_copies();
        self.vacancies = Default::default();
        for owned in self.cache.owned.values_mut() {
            self.moves_in_flight -= usize::from(owned.departing_to.take().is_some());
            owned.sharers.clear();
            owned.is_revoking = false;
            self.held.extend(owned.deferred.drain(..));
        }
        if is_new_era {
            self.forget_era();
        }
    }

    fn forget_era(&mut self) {
        self.held.clear();
        self.claims.clear();
        self.backlog.clear();
        self.programs.postponed.clear();
        self.contended.clear();
        self.dropped = Default::default();
        self.routes.fetching.clear();
        self.routes.surveying.clear();
        self.splits.recent.may_be_lost = true;
        self.outbox.events.clear();
        self.moves_in_flight = 0;
        self.cache.awaited.values_mut().for_each(Vec::clear);
        self.checkpoints.forget_marks();
        for owned in self.cache.owned.values_mut() {
            owned.contents.locks = LockTable::default();
            let unsaved = owned.contents.unsaved.map(|unsaved| unsaved.mark);
            let writing = owned.writing.as_ref().map(|writing| writing.mark);
            unsaved.into_iter().chain(writing).for_each(|mark| self.checkpoints.hold(mark));
        }
    }

    /// This node's pages whose homes are elsewhere, by home.
    pub fn holdings(&mut self) -> BTreeMap<Incarnation, Vec<PageId>> {
        self.listed = true;
        let mut by_home = BTreeMap::<_, Vec<_>>::new();
        for &page in self.cache.owned.keys().chain(self.cache.awaited.keys()) {
            by_home.entry(self.homes.of(page)).or_default().push(page);
        }
        by_home.remove(&self.me);
        by_home
    }

    pub fn add_holdings(&mut self, owner: Incarnation, pages: Vec<PageId>) {
        for page in pages {
            assert!(!self.cache.owned.contains_key(&page), "page {page} has two owners");
            self.directory.insert(page, owner);
        }
    }

    pub fn open(&mut self) {
        assert!(self.listed && !self.is_open);
        self.is_open = true;
        for page in std::mem::take(&mut self.vanished) {
            self.tell_home_of_eviction(page);
        }
        self.register_all_pieces();
        self.add_lost_links();
        while let Some(operation) = self.held.pop_front() {
            self.dispatch(operation);
        }
        self.deliver_own_messages();
    }
}
