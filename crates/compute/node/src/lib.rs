//! A compute node as a state machine: transactions, timestamps, its log, and recovery.
//!
//! A [`Node`] is one incarnation. It is handed requests, frames, storage and control events and
//! the time, and does no I/O. Whoever drives it feeds it all the input there is, calls
//! [`Node::flush`], and carries out what the `poll_` methods return. `README.md` has the argument
//! for why commits are atomic and survive.

mod coordinator;
mod recovery;
mod shard;
mod status;
mod supervisor;
mod transactions;
mod transport;
mod wal;

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tidepool_base::control::{ControlCommand, ControlEvent, View};
use tidepool_base::storage::{StorageCommand, StorageEvent};
use tidepool_base::{Epoch, Incarnation, Moment, Timestamp, TransactionId, TreeId, prefetch};
pub use tidepool_cache::{
    Config as CacheConfig, Counters as CacheCounters, HeldPage, HotPage, Placement, QueuedRow, Wait,
};
use tidepool_cache::{Event, Message as CacheMessage, PageCache, WARMING_BATCH};
use tidepool_txn::{EngineError, Pushdown, SchemaVersion};

use crate::coordinator::horizon::SnapshotClock;
use crate::coordinator::rounds::Coordinator;
use crate::coordinator::timestamps::Stamps;
use crate::recovery::membership::{Barrier, Departure};
use crate::recovery::replay::Replay;
pub use crate::shard::{Destination, Shard, ShardConfig, StorageRoute, Traffic};
pub use crate::status::{Metrics, Status};
pub use crate::supervisor::{Identity, Notice, Probe, Report, Supervisor};
use crate::transactions::Transaction;
use crate::transactions::table_locks::Closure;
pub use crate::transactions::table_locks::TableLockUse;
use crate::transport::channel::Channels;
pub use crate::transport::channel::{Frame, ends_of, has_messages, is_routine, sign_of_life};
use crate::transport::message::Message;
use crate::wal::Log;
use crate::wal::archive::Holds;
pub use crate::wal::{LoggedWrite, LoggedWrites};

#[derive(Clone, Debug)]
pub struct Config {
    pub cache: CacheConfig,
    /// Commits wait while the node's untrimmed log is longer than this, not counting bulk records,
    /// which may take half as much again. From a third of it, the cluster writes its pages sooner.
    pub max_log_bytes: usize,
    /// A commit tries to claim this many inserts or more, in key order, as one gap.
    pub least_rows_per_gap: usize,
    /// How often the cluster agrees on its watermark and looks for deadlocks.
    pub round_interval: Duration,
    /// An older snapshot no longer keeps rows from being dropped.
    pub max_snapshot_age: Duration,
    /// How long requests wait for a recovery or for the log before they fail.
    pub patience: Duration,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            cache: CacheConfig::default(),
            max_log_bytes: 64 << 20,
            least_rows_per_gap: 32,
            round_interval: Duration::from_millis(50),
            max_snapshot_age: Duration::from_secs(3600),
            patience: Duration::from_secs(10),
        }
    }
}

pub struct Node {
    config: Config,
    me: Incarnation,
    now: Moment,
    lease_until: Moment,
    is_abandoned: bool,

    view: View,
    barrier: Barrier,
    replay: Replay,
    departure: Departure,
    coordinator: Option<Coordinator>,
    /// Every commit at or below this is in the stored pages.
    saved_through: Timestamp,
    watermark: Timestamp,
    /// The newest timestamp when the last round began.
    last_issued: Timestamp,
    holds: Holds,
    snapshot_clock: SnapshotClock,

    cache: PageCache,
    log: Log,
    stamps: Stamps,
    transactions: FxHashMap<u64, Box<Transaction>>,
    last_transaction: u64,
    /// Transactions whose requests wait for the node to open, for its lease, or for room in the log.
    parked: VecDeque<u64>,
    stores_have_space: bool,
    closures: Vec<Closure>,
    schema_version: SchemaVersion,
    trees_made: u64,
    last_tick: Moment,
    commits_at_tick: u64,
    next_review: Moment,
    /// The lock waits that this node reported last.
    waits: Vec<Wait>,

    channels: Channels,
    /// Messages that are read, and are about to be handled together.
    inbox: Vec<(Incarnation, Epoch, Message)>,
    own_messages: VecDeque<Message>,
    ready: VecDeque<TransactionId>,
    storage: VecDeque<StorageCommand>,
    control: VecDeque<ControlCommand>,
    metrics: Metrics,
}

impl Node {
    pub fn new(config: Config, me: Incarnation, pushdown: Box<dyn Pushdown>, now: Moment) -> Node {
        Node {
            cache: PageCache::new(config.cache.clone(), me, pushdown, now),
            config,
            me,
            now,
            lease_until: Moment::ZERO,
            is_abandoned: false,
            view: View::default(),
            barrier: Barrier::new(now),
            replay: Replay::default(),
            departure: Departure::Staying,
            coordinator: None,
            saved_through: Timestamp::ZERO,
            watermark: Timestamp::ZERO,
            last_issued: Timestamp::ZERO,
            holds: Holds::default(),
            snapshot_clock: SnapshotClock::default(),
            log: Log::default(),
            stamps: Stamps::default(),
            transactions: FxHashMap::default(),
            last_transaction: transactions::LAST_RESERVED_NUMBER,
            parked: VecDeque::new(),
            stores_have_space: true,
            closures: Vec::new(),
            schema_version: 0,
            trees_made: 0,
            last_tick: now,
            commits_at_tick: 0,
            next_review: now,
            waits: Vec::new(),
            channels: Channels::new(me),
            inbox: Vec::new(),
            own_messages: VecDeque::new(),
            ready: VecDeque::new(),
            storage: VecDeque::new(),
            control: VecDeque::new(),
            metrics: Metrics::default(),
        }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.me
    }

    /// The newest membership that it knows, which it may have learnt from a peer.
    pub fn view(&self) -> &View {
        &self.view
    }

    pub fn schema_version(&self) -> SchemaVersion {
        self.schema_version
    }

    pub fn new_tree(&mut self) -> Result<TreeId, EngineError> {
        self.trees_made += 1;
        Ok(TreeId(self.me.unique_number(self.trees_made)))
    }

    pub fn drop_tree(&mut self, tree: TreeId) {
        self.storage.push_back(StorageCommand::DropTree { tree });
    }

    /// For frames from other shards, and for its own that a relay has sent back.
    pub fn handle_frames<'a>(&mut self, now: Moment, frames: impl Iterator<Item = &'a [u8]>) {
        for frame in frames {
            match ends_of(frame) {
                Some((from, to)) if to == self.me => self.take_in_frame(now, from, frame),
                Some((from, to)) if from == self.me => self.channels.handle_bounce(to, now),
                _ => {}
            }
        }
        self.handle_inbox();
    }

    fn take_in_frame(&mut self, now: Moment, from: Incarnation, frame: &[u8]) {
        if self.is_abandoned {
            return;
        }
        self.advance(now);
        if let Some((epoch, messages)) = self.channels.receive(from, frame, now) {
            self.take_in_messages(from, epoch, &messages);
            while let Some((epoch, messages)) = self.channels.take_early(from) {
                self.take_in_messages(from, epoch, &messages);
            }
        }
    }

    fn take_in_messages(&mut self, from: Incarnation, epoch: Epoch, mut messages: &[u8]) {
        while !messages.is_empty() {
            // Only a holder of the cluster's secret, of this release, can send a frame.
            let (message, rest) = postcard::take_from_bytes(messages)
                .unwrap_or_else(|why| panic!("node {from} sent a malformed message: {why}"));
            messages = rest;
            // It may end other nodes' channels, and nothing more must be taken from those.
            let is_entry = matches!(message, Message::Enter { .. });
            self.inbox.push((from, epoch, message));
            if is_entry || self.inbox.len() >= 2 * WARMING_BATCH {
                self.handle_inbox();
            }
        }
    }

    fn handle_inbox(&mut self) {
        let mut inbox = std::mem::take(&mut self.inbox);
        self.cache.warm(inbox.iter().filter_map(|(_, _, message)| match message {
            Message::Cache(CacheMessage::Operation(operation)) => Some(operation),
            Message::Cache(CacheMessage::Answer(answer)) => {
                self.transactions
                    .get(&answer.transaction)
                    .inspect(|it| prefetch::<Transaction>(it));
                None
            }
            _ => None,
        }));
        for (from, epoch, message) in inbox.drain(..) {
            self.handle_message(from, epoch, message);
            self.settle();
        }
        self.inbox = inbox;
    }

    fn handle_message(&mut self, from: Incarnation, epoch: Epoch, message: Message) {
        let is_current = epoch == self.view.epoch;
        match message {
            Message::Enter { view, has_recovered } => self.handle_enter(from, *view, has_recovered),
            // The transactions of an earlier era are over, and its pages in transit are lost.
            _ if epoch < self.view.era => {}
            Message::Cache(message) => self.cache.handle_message(from, message, is_current),
            Message::TableLock(message) => self.handle_table_lock_message(from, message),
            Message::Victim { transaction, ticket } => self.handle_victim(transaction, ticket),
            Message::Submission(submission) => self.handle_submission(from, submission, is_current),
            Message::PassedVerdict(verdict) => self.handle_passed_verdict(from, verdict),
            Message::Durable(verdict) => self.handle_verdict(verdict),
            Message::PassedProbe(probe) => self.handle_passed_probe(probe),
            Message::Logged { transaction, timestamp } => {
                self.handle_logged(transaction, timestamp)
            }
            Message::Declined { transaction, draw, is_doomed } => {
                self.handle_declined(transaction, draw, is_doomed)
            }
            // The rest are repeated in each epoch.
            _ if !is_current => {}
            Message::Custody(custody) => self.replay.note_custody(from, *custody),
            Message::Holdings(pages) => self.handle_holdings(from, pages),
            Message::Replayed => self.handle_replayed(from),
            Message::WantStamps { commits } => self.serve_stamps(from, commits),
            Message::Stamps { last } => self.handle_stamps(last),
            Message::Sequence(call) => _ = self.serve_sequence(from, call),
            Message::Dispensed { transaction, ticket, dispensed } => {
                self.handle_dispensed(transaction, ticket, dispensed)
            }
            Message::Round(round) => self.handle_round(from, &round),
            Message::Report(report) => self.handle_report(*report),
        }
    }

    pub fn handle_storage(&mut self, now: Moment, event: StorageEvent) {
        if self.is_abandoned {
            return;
        }
        self.advance(now);
        match event {
            StorageEvent::Durable { end } => self.handle_durable(end),
            StorageEvent::Sealed { log } => self.handle_sealed(log),
            StorageEvent::LogRead { log, entries, next } => {
                self.handle_log_read(log, entries, next)
            }
            StorageEvent::Fenced => return self.abandon(),
            about_a_page => self.cache.handle_storage(about_a_page),
        }
        self.settle();
    }

    pub fn handle_control(&mut self, now: Moment, event: ControlEvent) {
        if self.is_abandoned {
            return;
        }
        self.advance(now);
        match event {
            ControlEvent::Lease { until } => {
                self.lease_until = self.lease_until.max(until);
                self.unpark();
            }
            ControlEvent::View(view) => self.enter(view),
            ControlEvent::LogsRetired { .. } => {}
            ControlEvent::Removed => return self.abandon(),
        }
        self.settle();
    }

    /// To be called every 5 ms or so. It includes a flush.
    pub fn handle_tick(&mut self, now: Moment) {
        if self.is_abandoned {
            return;
        }
        self.advance(now);
        let elapsed = now - std::mem::replace(&mut self.last_tick, now);
        // At three operations a commit, every peer then gets one in about every tick.
        let commits = self.metrics.commits
            - std::mem::replace(&mut self.commits_at_tick, self.metrics.commits);
        self.channels.is_busy = commits as usize * 3 >= self.view.shard_count().max(12);
        self.review_transactions();
        self.review_sequencer();
        self.start_round();
        self.continue_leaving();
        self.flush(now);
        for peer in self.channels.tick(now, elapsed) {
            self.control.push_back(ControlCommand::Suspect { peer });
        }
    }

    /// Whether [`Node::flush`] has anything to do, or there is output to collect.
    pub fn wants_flush(&self) -> bool {
        self.channels.wants_flush()
            || self.stamps.has_unsent() && self.barrier.is_open()
            || self.log.can_append()
            || self.replay.can_continue()
            || self.cache.has_backlog()
            || !self.storage.is_empty()
            || !self.cache.outbox.storage.is_empty()
            || !self.control.is_empty()
    }

    /// Whether a queue for a hot row moves only as fast as this node handles its input.
    pub fn is_hurried(&self) -> bool {
        self.channels.is_hurried(self.now)
    }

    /// Ends a batch of input: one request for timestamps, one log entry, one frame for each peer.
    pub fn flush(&mut self, now: Moment) {
        if self.is_abandoned {
            return;
        }
        self.advance(now);
        self.continue_replay();
        self.cache.maintain();
        self.settle();
        self.request_stamps();
        self.settle();
        self.storage.extend(self.log.take_append(now));
        self.channels.flush(now);
    }

    pub fn poll_frame(&mut self) -> Option<Frame> {
        self.channels.poll_frame()
    }

    pub fn poll_storage(&mut self) -> Option<StorageCommand> {
        self.storage.pop_front().or_else(|| self.cache.outbox.storage.pop_front())
    }

    pub fn poll_control(&mut self) -> Option<ControlCommand> {
        self.control.pop_front()
    }

    /// A transaction whose reply has come since it was last asked for.
    pub fn poll_ready(&mut self) -> Option<TransactionId> {
        self.ready.pop_front()
    }

    fn advance(&mut self, now: Moment) {
        self.now = self.now.max(now);
        self.cache.advance(self.now);
    }

    fn send(&mut self, to: Incarnation, message: Message) {
        if to == self.me {
            self.own_messages.push_back(message);
        } else {
            self.forward_cache_messages();
            self.channels.send(to, &message);
        }
    }

    fn broadcast(&mut self, message: impl Fn() -> Message) {
        for shard in Vec::from_iter(self.view.shards()) {
            self.send(shard, message());
        }
    }

    fn forward_cache_messages(&mut self) {
        for (to, message) in self.cache.outbox.messages.drain(..) {
            if message.passes_on_hot_row() {
                self.channels.hurry(self.now);
            }
            self.channels.send(to, &Message::Cache(message));
        }
    }

    /// Runs whatever an input has set off inside this node. Handlers only queue such things, so
    /// none is ever entered twice.
    fn settle(&mut self) {
        loop {
            if let Some(event) = self.cache.outbox.events.pop_front() {
                match event {
                    Event::Answer { from, answer } => self.handle_answer(from, answer),
                    Event::Probe(probe) => self.handle_probe(probe),
                    Event::Verdict(verdict) => self.handle_verdict(verdict),
                }
            } else if let Some(message) = self.own_messages.pop_front() {
                self.handle_message(self.me, self.view.epoch, message);
            } else {
                return self.forward_cache_messages();
            }
        }
    }
}
