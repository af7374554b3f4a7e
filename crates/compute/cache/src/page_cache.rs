//! One shard's share of the cache: it hands each input to the part that it is for.
//!
//! No part calls back up. One that lets operations go on returns them, and they are dispatched here.

use std::sync::Arc;
use std::time::Duration;

use tidepool_base::storage::StorageEvent;
use tidepool_base::{Incarnation, KeyRange, Moment, PageId, Timestamp, TreeId, planted};
use tidepool_protocol::Pushdown;

use crate::config::Config;
use crate::directory::Homes;
use crate::handover::Moves;
use crate::intake::Intake;
use crate::intents::Writers;
use crate::listing::ListingMessage;
use crate::loads::Loads;
use crate::local_locks::LocalLocks;
use crate::message::Message;
use crate::outbox::{Event, Outbox};
use crate::pool::{Pool, Writing};
use crate::programs::Programs;
use crate::report::{Counters, HeldPage, HotPage, QueuedRow};
use crate::router::Router;
use crate::shared_copies::{Copy, SharedCopies};
use crate::site::Site;
use crate::split::{Finished, Splits};

pub struct PageCache {
    pub(crate) site: Site,
    pub(crate) pool: Pool,
    pub(crate) intake: Intake,
    pub(crate) router: Router,
    pub(crate) loads: Loads,
    pub(crate) local_locks: LocalLocks,
    pub(crate) moves: Moves,
    pub(crate) splits: Splits,
    pub(crate) programs: Programs,
    pub(crate) writers: Writers,
    /// During a change of epochs: the homes at which all its pages had their entries, if it is sure of that.
    pub(crate) listed_homes: Option<Homes>,
    next_upkeep: Moment,
    pub(crate) next_hastening: Moment,
}

/// Upkeep is done in steps this far apart, so that its writes share their messages and syncs.
const UPKEEP_INTERVAL: Duration = Duration::from_millis(20);

impl PageCache {
    pub fn new(
        config: Config,
        me: Incarnation,
        shared_copies: Option<Arc<SharedCopies>>,
        pushdown: Box<dyn Pushdown>,
        now: Moment,
    ) -> PageCache {
        PageCache {
            site: Site::new(config, me, now),
            pool: Pool { last_report: now, shared_copies, ..Pool::default() },
            intake: Intake::default(),
            router: Router::default(),
            loads: Loads::default(),
            local_locks: LocalLocks::default(),
            moves: Moves::default(),
            splits: Splits::default(),
            programs: Programs::new(pushdown),
            writers: Writers::default(),
            listed_homes: None,
            next_upkeep: now,
            next_hastening: now,
        }
    }

    #[inline]
    pub fn outbox(&mut self) -> &mut Outbox {
        &mut self.site.outbox
    }

    pub fn has_storage_commands(&self) -> bool {
        !self.site.outbox.storage.is_empty()
    }

    /// Sets the time for the calls that follow.
    pub fn advance(&mut self, now: Moment) {
        self.site.now = now;
    }

    /// Handles a message that was sent in this era. `is_current` says whether also in this epoch.
    pub fn handle_message(&mut self, from: Incarnation, message: Message, is_current: bool) {
        self.receive(from, message, is_current);
        self.deliver_own_messages();
    }

    fn receive(&mut self, from: Incarnation, message: Message, is_current: bool) {
        match message {
            Message::Operation(operation) => self.dispatch(operation),
            Message::Answer(answer) => self.handle_answer(from, answer),
            Message::Probe(probe) => self.site.outbox.events.push_back(Event::Probe(probe)),
            Message::Verdict(verdict) => self.site.outbox.events.push_back(Event::Verdict(verdict)),
            Message::Awaited { transaction } => {
                self.site.outbox.events.push_back(Event::Awaited { owner: from, transaction })
            }
            Message::Nomination(nomination) => {
                self.site.outbox.events.push_back(Event::Nomination { owner: from, nomination })
            }
            Message::Hint { tree, level, link } => self.router.routes.learn(tree, level, &link),
            Message::SplitAhead { page, links, end } => {
                self.router.routes.ahead.learn(page, links, end, self.site.now)
            }
            Message::Retired { tree, link } => {
                self.steer(|router, site| router.handle_retired(site, tree, link))
            }
            Message::Returned { operation, level, reached } => {
                self.steer(|router, site| router.handle_returned(site, *operation, level, reached));
            }
            Message::Surveyed { tree, links, next } => self.handle_surveyed(tree, &links, next),
            Message::Route { page, copy } => self.handle_route(page, copy),
            Message::Page { page, mut contents } => {
                self.splits.recent.remember_if_new(self.site.now, page, &mut contents);
                self.moves.handle_page(
                    &mut self.site,
                    &mut self.pool,
                    from,
                    page,
                    *contents,
                    is_current,
                );
            }
            Message::PageReceived { mark } => self.moves.handle_page_received(&mut self.pool, mark),
            Message::TreeDropped { tree } => self.pool.give_up_tree(&mut self.site, tree),
            Message::Quarantine(quarantine) => self.handle_quarantine(quarantine),
            // It was granted in an earlier epoch, and no one would revoke it.
            Message::Copy { .. }
                if !self.site.is_staying && !planted!(demoted_node_takes_late_copy) => {}
            Message::Copy { page, copy } => {
                self.pool.insert_copy(page, Copy::new(*copy, from, self.site.floors.round()))
            }
            Message::Revoke { page, vacancies } => {
                vacancies.into_iter().for_each(|it| self.router.vacancies.remove(page.tree, it));
                self.pool.remove_copy(page);
                self.local_locks.surrender(|it| it == page, &mut self.site.outbox);
                self.site.outbox.send(from, Message::Revoked { page });
            }
            Message::Surrendered(lock) => {
                let owned =
                    self.pool.owned.get_mut(&lock.page).expect("a page with sharers stays put");
                owned.contents.locks.adopt(lock)
            }
            Message::Revoked { page } => {
                let deferred = self.pool.handle_revoked(&self.site, from, page);
                self.dispatch_all(deferred);
            }
            Message::Pending(message) => self.handle_pending(from, message),
            Message::Listing(ListingMessage::Pages(pages)) => self.add_holdings(from, pages),
            Message::Arrived { page } if !is_current => self.add_holdings(from, [page]),
            Message::Evicted { page } if !is_current && !planted!(late_eviction_ignored) => {
                self.site.forget_late(page, from)
            }
            // An epoch calls off the moves that have not begun, lists the new pages, and forgets vacancies.
            _ if !is_current => {}
            Message::Waiver(tree, message) => self.handle_waiver(from, tree, message),
            Message::Listing(message) => self.handle_listing(from, message),
            Message::MayMove { page } => {
                self.site.enter_if_owed(page, from);
                self.site.directory.start_move(page, from);
                self.site.outbox.send(from, Message::Move { page });
            }
            Message::Move { page } => self.moves.ship(&mut self.site, &mut self.pool, page),
            Message::Arrived { page } => {
                for operation in self.site.directory.finish_move(page, from) {
                    self.site.outbox.send(from, Message::Operation(operation));
                }
            }
            Message::Evicted { page } => {
                self.site.enter_if_owed(page, from);
                self.site.directory.remove(page, from)
            }
            Message::Register { page } => {
                self.site.directory.insert(page, from);
                self.site.outbox.send(from, Message::Registered { page });
            }
            Message::Registered { page } => {
                self.splits.handle_registered(&mut self.site, &mut self.pool, page)
            }
            Message::Vacancy { page, range } => self.router.vacancies.insert(page.tree, range),
        }
    }

    /// Messages to this node itself are queued like any other, so no handler is re-entered.
    #[inline]
    pub(crate) fn deliver_own_messages(&mut self) {
        while !self.site.outbox.own.is_empty() {
            self.deliver_own_message();
        }
    }

    fn deliver_own_message(&mut self) {
        if let Some(message) = self.site.outbox.own.pop_front() {
            self.receive(self.site.me, message, true);
        }
    }

    pub fn handle_storage(&mut self, event: StorageEvent) {
        match event {
            StorageEvent::PageRead { page, stored } => {
                let waiting =
                    self.loads.handle_page_read(&mut self.site, &mut self.pool, page, stored);
                self.dispatch_all(waiting);
            }
            StorageEvent::PageWritten { page } => self.handle_page_written(page),
            StorageEvent::PageNeedsImage { page } => {
                self.pool.handle_page_needs_image(&mut self.site, page)
            }
            other => unreachable!("{other:?} is not about a page"),
        }
        self.deliver_own_messages();
    }

    /// Whether it is over its budget, and waits for the stores to take wide pages.
    pub fn is_clogged(&self) -> bool {
        self.pool.is_clogged(&self.site)
    }

    /// Ends a batch of input: starts splits, evicts, and now and then writes pages out.
    pub fn maintain(&mut self) {
        self.drain_pending_writes();
        self.work_off_backlog();
        self.programs.begin_batch();
        let mut taken = 0_usize;
        while let Some(scan) = self.programs.take_postponed() {
            if taken.is_multiple_of(crate::WARMING_BATCH) {
                self.warm(self.programs.postponed.iter().take(crate::WARMING_BATCH));
            }
            taken += 1;
            self.dispatch(scan);
        }
        if self.site.is_open {
            self.continue_sweeps();
            for id in std::mem::take(&mut self.pool.chores.to_split) {
                let again = self.splits.try_split(&mut self.site, &mut self.pool, id);
                self.dispatch_all(again);
            }
            self.pool.evict(&mut self.site, self.router.routes.memory_bytes());
        }
        self.pool.start_fills(&mut self.site, &mut self.loads);
        if self.site.now >= self.next_upkeep {
            self.next_upkeep = self.site.now + UPKEEP_INTERVAL;
            self.moves.renew_allowance();
            self.loads.review(&mut self.site);
            self.pool.write_due_pages(&mut self.site);
            self.pool.tidy(&self.site);
            self.tidy_intents();
            self.splits.tails.watch_tails(&self.site, &mut self.pool, &self.router.routes.ahead);
            let is_recovering = self.pool.checkpoints.horizon.is_none();
            match self.site.is_open && !is_recovering {
                true => self.router.routes.ahead.expire(self.site.now),
                false => self.router.routes.ahead.excuse_pause(self.site.now),
            }
            self.site.owner_hints.shrink();
            self.router.routes.shrink_to(self.site.config.cache_bytes / 4);
        }
        self.deliver_own_messages();
    }

    fn handle_page_written(&mut self, id: PageId) {
        self.pool.checkpoints.end_write(id);
        let Some((index, _, owned)) = self.pool.owned.get_full_mut(&id) else {
            return match self.loads.handle_written(&mut self.site, &mut self.pool, id) {
                Some(waiting) => self.dispatch_all(waiting),
                None => self.splits.count_step(&mut self.site, &mut self.pool, id),
            };
        };
        let Writing { mark, split } = owned.writing.take().expect("the page was being written");
        owned.contents.stored.outranks_ghosts = true;
        let again = match split {
            None => std::mem::take(&mut owned.deferred),
            Some(_) => {
                let Finished { level, links, again } = self.splits.finish_split(
                    &mut self.site,
                    &mut self.pool,
                    &mut self.moves,
                    index,
                );
                for link in links {
                    self.steer(|router, site| router.add_link(site, id.tree, level, link));
                }
                again
            }
        };
        self.dispatch_all(again);
        self.pool.checkpoints.release(mark);
    }

    pub fn counters(&self) -> Counters {
        Counters {
            owned_pages: self.pool.owned.len() as u64,
            copied_pages: self.pool.copied_pages().len() as u64,
            cache_bytes: (self.pool.memory_bytes() + self.router.routes.memory_bytes()) as u64,
            pending_writes: self.site.pending.keeper.writes_left() as u64,
            ..self.site.counters
        }
    }

    /// For a node that is leaving: sends some more pages home. Returns whether it holds nothing.
    pub fn evacuate(&mut self) -> bool {
        assert!(self.site.is_open && !self.site.is_staying);
        self.moves.send_some_home(&mut self.site, &mut self.pool);
        self.deliver_own_messages();
        !self.has_pages()
            && self.router.routes.fetching.is_empty()
            && self.router.routes.surveying.is_empty()
            && self.intake.is_empty()
            && self.programs.postponed.is_empty()
            && !self.site.listing.is_under_way()
            && self.site.pending.keeper.is_idle()
            && !self.writers.hold_operations()
            && self.moves.in_flight == 0
            && self.pool.checkpoints.handed_over.is_empty()
    }

    pub fn has_pages(&self) -> bool {
        !self.pool.owned.is_empty() || !self.pool.awaited.is_empty()
    }

    /// The busiest first.
    pub fn hot_pages(&mut self) -> Vec<HotPage> {
        self.pool.hot_pages(&self.site)
    }

    pub fn queued_rows(&self) -> Vec<QueuedRow> {
        self.pool.queued_rows()
    }

    pub fn held_pages(&self) -> impl Iterator<Item = HeldPage> {
        self.pool.held_pages()
    }

    pub fn is_open(&self) -> bool {
        self.site.is_open
    }

    /// The copies that it can read while it is open, whichever shard of its node holds them.
    pub fn listed_copies(&self) -> impl Iterator<Item = PageId> {
        self.pool.shared_copies.iter().flat_map(|shared| shared.pages())
    }

    /// The ranges that this shard's takers skip.
    pub fn vacancies(&self) -> impl Iterator<Item = (TreeId, KeyRange)> {
        self.router.vacancies.iter()
    }

    /// Whether a page that it owns has a row in the range.
    pub fn has_rows_in(&self, tree: TreeId, range: &KeyRange) -> bool {
        let pages = self.pool.owned.iter().filter(|(id, _)| id.tree == tree);
        let mut leaves = pages.filter_map(|(_, owned)| owned.contents.page.leaf());
        leaves.any(|leaf| leaf.scan(range, Timestamp::MAX, false).next().is_some())
    }
}
