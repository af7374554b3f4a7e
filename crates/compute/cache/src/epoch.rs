//! The cache's part in a change of members. An era's first directory is made anew from the caches.
//!
//! Within an era no message is lost and no page. So copies and their revocations go on as if nothing
//! had happened, and a page that keeps its home keeps its entry there, or its outline.
//!
//! **Invariant.** When a shard opens, its directory has an entry for just those of its pages that others own, or the owner owes one (`listing.rs`).
//! A home keeps its entries true by the messages that come late from earlier epochs, and an owner lists each page
//! whose entry may be missing: one with a new home, or whose move the epoch cut short. An owner that was not open
//! in the very last epoch can't know what the homes have dropped meanwhile, and lists everything.
//!
//! A node calls these in order: [`PageCache::enter`], then [`PageCache::list_pages`] once every member has
//! entered, so that no page is still on its way here, and [`PageCache::open`] once every member has done that.

use tidepool_base::control::View;
use tidepool_base::{Incarnation, PageId, Shortcut, mark, planted, prefetch};

use crate::batch::BATCH;
use crate::departures::Custody;
use crate::directory::{Homes, Shift};
use crate::floor::Floors;
use crate::locks::LockTable;
use crate::page_cache::PageCache;
use crate::site::Site;

impl PageCache {
    /// Stops running operations and moving pages. In a new era all locks and operations are dropped,
    /// and the transactions that go on ask for theirs again.
    pub fn enter(&mut self, view: &View, is_new_era: bool) {
        assert!(view.epoch > self.site.epoch);
        let mut homes = Homes::new(&view.members);
        let Shift { may_win, may_lose } = homes.inherit(&self.site.homes, self.site.me);
        // While a page had another home, that may have loaded it and changed it.
        if may_win && !planted!(entry_outlives_its_absence) {
            self.sweep_former_homes(usize::MAX);
        }
        let PageCache { site, pool, moves, .. } = self;
        let is_next = view.epoch.0 == site.epoch.0 + 1 || planted!(skipped_epoch_lists_little);
        let former = std::mem::replace(&mut site.homes, homes);
        self.listed_homes = Some(former).filter(|_| site.is_open && is_next && !is_new_era);
        (site.epoch, site.era, site.floors) = (view.epoch, view.era, Floors::enter(view.epoch));
        (site.is_open, site.is_staying) = (false, site.homes.is_staying(site.me));

        self.intake.held.extend(site.directory.call_off_moves().chain(site.listing.enter_epoch()));
        if is_new_era {
            site.directory = Default::default();
        }
        if is_new_era && !Shortcut::LazyReplay.is_on() {
            pool.outlines = Default::default();
        }
        if may_lose {
            site.directory.begin_sweep();
            if !planted!(outline_outlives_epoch) {
                pool.outlines.begin_sweep();
            }
        }
        mark!(outline_meets_eviction, is_new_era && !pool.outlines.is_empty());
        if is_new_era || !site.is_staying && !planted!(demoted_node_keeps_copies) {
            // No operation runs until every member has been through here, so no copy outlives this.
            pool.remove_copies();
        }
        mark!(copy_meets_epoch, !pool.copies.is_empty());
        // An heir revokes the vacancies only of those that stay (`queue.rs`).
        self.router.vacancies = Default::default();
        moves.call_off(pool);
        site.waivers.enter_epoch(is_new_era);
        if planted!(epoch_forgets_sharers) {
            pool.owned.values_mut().for_each(|owned| owned.sharers = Default::default());
        }
        if is_new_era {
            self.forget_era();
        } else if !self.site.is_staying {
            self.local_locks.surrender(|_| true, &mut self.site.outbox);
        }
    }

    fn forget_era(&mut self) {
        self.intake.clear();
        self.writers.forget_era();
        let lacks_writes = std::mem::take(&mut self.site.quarantines).lack_writes();
        self.site.pending.enter_era(lacks_writes && !planted!(replay_after_quarantine_is_lazy));
        self.local_locks = Default::default();
        self.programs.postponed.clear();
        self.pool.contended.clear();
        self.router.routes.fetching.clear();
        self.router.routes.surveying.clear();
        self.splits.recent.may_be_lost = true;
        self.site.outbox.events.clear();
        self.moves.in_flight = 0;
        self.pool.awaited.values_mut().for_each(Vec::clear);
        self.pool.checkpoints.forget_marks();
        for index in 0..self.pool.owned.len() {
            if let Some((_, ahead)) = self.pool.owned.get_index(index + BATCH) {
                prefetch(&ahead.contents.locks);
                prefetch(&ahead.contents.unsaved);
                prefetch(&ahead.sharers);
                prefetch(&ahead.deferred);
                prefetch(&ahead.writing);
            }
            let owned = &mut self.pool.owned[index];
            owned.contents.locks = LockTable::default();
            (owned.sharers, owned.deferred) = Default::default();
            let unsaved = owned.contents.unsaved.map(|unsaved| unsaved.mark);
            let writing = owned.writing.as_ref().map(|writing| writing.mark);
            unsaved.into_iter().chain(writing).for_each(|mark| self.pool.checkpoints.hold(mark));
        }
    }

    /// Tells their homes of the pages that those may not know of, or that it owes them such a list.
    pub fn list_pages(&mut self) {
        let (listed, unsettled) =
            (self.listed_homes.take(), std::mem::take(&mut self.moves.unsettled));
        mark!(directory_meets_epoch, listed.is_some() && !unsettled.is_empty());
        let absent = self.pool.awaited.keys().chain(&self.loads.vanished);
        self.site.list(absent.copied().chain(unsettled));
        self.site.announce_quarantines();
        self.begin_listing(listed.as_ref());
    }

    /// Drops entries and outlines of pages that have another home now. Until then no one looks at them.
    fn sweep_former_homes(&mut self, most: usize) {
        let Site { homes, me, is_staying, directory, .. } = &mut self.site;
        let keeps_home = |page| *is_staying && homes.of(page) == *me;
        directory.continue_sweep(most, keeps_home);
        self.pool.outlines.continue_sweep(most, keeps_home);
    }

    pub(crate) fn has_sweeps(&self) -> bool {
        let are_over = self.site.directory.sweep.is_over() && self.pool.outlines.sweep.is_over();
        self.site.is_open && (self.site.listing.is_under_way() || !are_over)
    }

    /// Others wait for the list, so that comes first.
    pub(crate) fn continue_sweeps(&mut self) {
        match self.site.listing.is_under_way() {
            true => self.continue_listing(self.site.config.pages_per_sweep),
            false => self.sweep_former_homes(self.site.config.pages_per_sweep),
        }
    }

    /// Also for those of an earlier epoch of this era, since their owner may not list them again.
    pub(crate) fn add_holdings(
        &mut self,
        owner: Incarnation,
        pages: impl IntoIterator<Item = PageId>,
    ) {
        for page in pages {
            if self.site.is_home_of(page) {
                assert!(!self.pool.owned.contains_key(&page), "page {page} has two owners");
                self.site.directory.confirm(page, owner);
            }
        }
    }

    pub fn open(&mut self) {
        assert!(!self.site.is_open);
        self.site.is_open = true;
        for page in std::mem::take(&mut self.loads.vanished) {
            self.site.tell_home_of_eviction(page);
        }
        self.splits.register_all_pieces(&mut self.site, &mut self.pool);
        for (tree, level, link) in self.splits.recent.take_lost(self.site.now) {
            self.steer(|router, site| router.add_link(site, tree, level, link));
        }
        self.resume_settled_trees();
        while let Some(operation) = self.intake.held.pop_front() {
            self.dispatch(operation);
        }
        self.deliver_own_messages();
    }

    /// Which of the changes that were installed here need no replay.
    pub fn custody(&self) -> Custody {
        let has_pages = !self.pool.owned.is_empty() || !self.pool.outlines.is_empty();
        self.moves.departures.custody(has_pages, self.pool.checkpoints.watermark)
    }
}
