//! The global page cache: who owns each page, and the row operations that run there.
//!
//! [`PageCache`] is one node's share. It is handed operations, messages, storage events and the time,
//! and leaves messages, storage commands and answers in its [`Outbox`]. `README.md` has the
//! protocol and the argument for it.

mod ahead;
mod cache;
mod chain;
mod checkpoint;
mod departures;
mod detour;
mod directory;
mod dispatch;
mod dropped;
mod epoch;
mod escrow;
mod execute;
mod floor;
mod handover;
mod locks;
mod message;
mod outbox;
mod placement;
mod programs;
mod queue;
mod relink;
mod report;
mod retire;
mod routes;
mod row_locks;
mod sample;
mod shrink;
mod split;
mod survey;
mod tail;
mod warming;

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashSet;
use tidepool_base::storage::StorageEvent;
use tidepool_base::{Epoch, Incarnation, Moment, PageId};
use tidepool_txn::Pushdown;

use crate::cache::Cache;
use crate::checkpoint::Checkpoints;
pub use crate::departures::Custody;
use crate::departures::Departures;
use crate::directory::{Directory, Homes};
use crate::dropped::DroppedTrees;
use crate::floor::Floors;
pub use crate::message::{
    Action, Answer, Condition, Draft, Location, Locks, Message, OfferId, Operation, Outcome, Probe,
    REPLAY_NUMBER, Sight, Ticket, Urgency, Verdict, Want,
};
pub use crate::outbox::{Event, Outbox};
pub use crate::placement::Placement;
use crate::programs::Programs;
pub use crate::report::{Counters, HeldPage, HotPage, Obstacle, QueuedRow, Wait};
use crate::retire::Retirements;
use crate::routes::Routes;
use crate::shrink::Shrunk;
use crate::split::Splits;
use crate::tail::Tails;
pub use crate::warming::BATCH as WARMING_BATCH;

#[derive(Clone, Debug)]
pub struct Config {
    pub placement: Placement,
    pub cache_bytes: usize,
    /// A page splits when it has stretched past this.
    pub page_bytes: usize,
    /// A page that has more, old versions included, is not written, and does not set out on a move.
    /// It must hold the largest row twice, and fit into a frame to a store with one row more.
    pub max_page_bytes: usize,
    /// How long a change may wait to be written to its stored page. Longer means fewer writes,
    /// and more log to replay after a failure.
    pub checkpoint_lag: Duration,
    /// About how many deltas a stored page collects before an image replaces them.
    pub deltas_per_image: u32,
    /// Writes a second from which a tail that nodes share is split ahead of its rows.
    pub busy_tail_writes: u32,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            placement: Placement::Adaptive,
            cache_bytes: 1 << 30,
            page_bytes: 8192,
            max_page_bytes: 2 * tidepool_txn::MAX_TRANSACTION_BYTES + (1 << 20),
            checkpoint_lag: Duration::from_secs(4),
            deltas_per_image: 48,
            busy_tail_writes: 8000,
        }
    }
}

pub struct PageCache {
    config: Config,
    me: Incarnation,
    epoch: Epoch,
    era: Epoch,
    now: Moment,
    homes: Homes,
    directory: Directory,
    cache: Cache,
    routes: Routes,
    vacancies: queue::Vacancies,
    checkpoints: Checkpoints,
    splits: Splits,
    tails: Tails,
    retirements: Retirements,
    shrunk: Shrunk,
    floors: Floors,
    departures: Departures,
    dropped: DroppedTrees,
    /// Whether this epoch's directory is complete. Until then, operations are `held`.
    is_open: bool,
    held: VecDeque<Operation>,
    /// Claims and replayed writes wait for the end of their batch, since they are cheaper to route
    /// together.
    claims: VecDeque<Operation>,
    /// The last transaction of this batch to submit operations, and how many it has in a row.
    submitted: (u64, usize),
    /// Those that must wait for a later batch.
    backlog: VecDeque<Operation>,
    /// Whether this node has listed its pages for this epoch's directory.
    listed: bool,
    /// Listed pages that turned out, before the directory was complete, to have been dropped.
    vanished: Vec<PageId>,
    /// Pages on which some transaction may be waiting for a lock.
    contended: FxHashSet<PageId>,
    /// Pages that have been asked or sent to move, and are not known to have arrived.
    moves_in_flight: usize,
    /// How many more pages may go home for the sake of balance, until the next round of upkeep.
    homeward_allowance: u32,
    next_upkeep: Moment,
    last_report: Moment,
    programs: Programs,
    counters: Counters,
    pub outbox: Outbox,
}

/// Upkeep is done in steps this far apart, so that its writes share their messages and syncs.
const UPKEEP_INTERVAL: Duration = Duration::from_millis(20);
/// Spreads a rejoined node's share of the pages over a few seconds.
const HOMEWARD_PAGES_PER_UPKEEP: u32 = 8;

impl PageCache {
    pub fn new(
        config: Config,
        me: Incarnation,
        pushdown: Box<dyn Pushdown>,
        now: Moment,
    ) -> PageCache {
        PageCache {
            config,
            me,
            epoch: Epoch::default(),
            era: Epoch::default(),
            now,
            homes: Homes::default(),
            directory: Directory::default(),
            cache: Cache::default(),
            routes: Routes::default(),
            vacancies: queue::Vacancies::default(),
            checkpoints: Checkpoints::default(),
            splits: Splits::default(),
            tails: Tails::default(),
            retirements: Retirements::default(),
            shrunk: Shrunk::default(),
            floors: Floors::default(),
            departures: Departures::default(),
            dropped: DroppedTrees::default(),
            is_open: false,
            held: VecDeque::new(),
            claims: VecDeque::new(),
            submitted: (0, 0),
            backlog: VecDeque::new(),
            listed: false,
            vanished: Vec::new(),
            contended: FxHashSet::default(),
            moves_in_flight: 0,
            homeward_allowance: 0,
            next_upkeep: now,
            last_report: now,
            programs: Programs::new(pushdown),
            counters: Counters::default(),
            outbox: Outbox::new(me),
        }
    }

    /// Sets the time for the calls that follow.
    pub fn advance(&mut self, now: Moment) {
        self.now = now;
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
            Message::Probe(probe) => self.outbox.events.push_back(Event::Probe(probe)),
            Message::Verdict(verdict) => self.outbox.events.push_back(Event::Verdict(verdict)),
            Message::Hint { tree, level, link } => self.routes.learn(tree, level, &link),
            Message::SplitAhead { page, links, end } => {
                self.routes.ahead.learn(page, links, end, self.now)
            }
            Message::Retired { tree, link } => self.handle_retired(tree, link),
            Message::Returned { operation, level, reached } => {
                self.handle_returned(*operation, level, reached);
            }
            Message::Surveyed { tree, links, next } => self.handle_surveyed(tree, &links, next),
            Message::Route { page, copy } => self.handle_route(page, copy),
            Message::Page { page, contents } => self.handle_page(from, page, *contents, is_current),
            Message::PageReceived { mark } => self.handle_page_received(mark),
            Message::TreeDropped { tree } => self.give_up_tree(tree),
            // The rest is about the directory and read rights, which each epoch makes anew.
            _ if !is_current => {}
            Message::MayMove { page } => {
                self.directory.start_move(page, from);
                self.outbox.send(from, Message::Move { page });
            }
            Message::Move { page } => self.ship(page),
            Message::Arrived { page } => {
                for operation in self.directory.finish_move(page, from) {
                    self.outbox.send(from, Message::Operation(operation));
                }
            }
            Message::Evicted { page } => self.directory.remove(page, from),
            Message::Register { page } => {
                self.directory.insert(page, from);
                self.outbox.send(from, Message::Registered { page });
            }
            Message::Registered { page } => self.handle_registered(page),
            Message::Copy { page, copy } => self.cache.insert_copy(page, *copy),
            Message::Vacancy { page, range } => self.vacancies.insert(page, range),
            Message::Revoke { page } => {
                self.vacancies.remove(page);
                self.cache.remove_copy(page);
                self.outbox.send(from, Message::Revoked { page });
            }
            Message::Revoked { page } => self.handle_revoked(from, page),
        }
    }

    /// Messages to this node itself are queued like any other, so no handler is re-entered.
    fn deliver_own_messages(&mut self) {
        while let Some(message) = self.outbox.own.pop_front() {
            self.receive(self.me, message, true);
        }
    }

    pub fn handle_storage(&mut self, event: StorageEvent) {
        match event {
            StorageEvent::PageRead { page, stored } => self.handle_page_read(page, stored),
            StorageEvent::PageWritten { page } => self.handle_page_written(page),
            StorageEvent::PageNeedsImage { page } => self.handle_page_needs_image(page),
            other => unreachable!("{other:?} is not about a page"),
        }
        self.deliver_own_messages();
    }

    /// Ends a batch of input: starts splits, evicts, and now and then writes pages out.
    pub fn maintain(&mut self) {
        self.work_off_backlog();
        self.programs.begin_batch();
        while let Some(scan) = self.programs.take_postponed() {
            self.dispatch(scan);
        }
        if self.is_open {
            self.start_splits();
            self.evict();
        }
        if self.now >= self.next_upkeep {
            self.next_upkeep = self.now + UPKEEP_INTERVAL;
            self.homeward_allowance = HOMEWARD_PAGES_PER_UPKEEP;
            self.write_due_pages();
            self.tidy();
            self.watch_tails();
            self.routes.ahead.expire(self.now);
            self.routes.shrink_to(self.config.cache_bytes / 4);
        }
        self.deliver_own_messages();
    }
}
