//! The lower half of a live shard: what transactions, the coordinator and recovery all act through.
//!
//! Nothing here calls back up. Whatever a call sets off is queued, and the live shard hands it to
//! the part that it is for. So no handler is ever entered twice.

use std::collections::VecDeque;
use std::time::Duration;

use tidepool_base::control::ControlCommand;
use tidepool_base::storage::StorageCommand;
use tidepool_base::{Incarnation, Moment, Timestamp, TransactionId};
use tidepool_cache::PageCache;
use tidepool_protocol::Pushdown;

use crate::config::Config;
use crate::crowds::Crowds;
use crate::fresh_rows::FreshRows;
use crate::metrics::Metrics;
use crate::patience::Patience;
use crate::recovery::starts::ReplayStarts;
use crate::stamps::{DrawingCredit, Stamps};
use crate::standing::{Departure, EVICTED, LEAVING, NO_LEASE, NO_LOG, Standing};
use crate::table_locks::TableLocks;
use crate::traffic::Traffic;
use crate::transactions::ranking::ChainedRows;
use crate::transactions::turns::MutexTrees;
use crate::transport::merge::Part;
use crate::transport::message::{Barrier, Headway, Message};
use crate::transport::outgoing::Outgoing;
use crate::wal::Log;

/// Once its log has not synced for the first of these, a shard adds no more commits to it. After the second it
/// begins no transaction, so that clients try another node.
const LOG_HESITATION: Duration = Duration::from_millis(100);
const LOG_REFUSAL: Duration = Duration::from_secs(3);

pub const LAST_RESERVED_NUMBER: u64 = 2;

/// What the rounds of reports have found.
#[derive(Default)]
pub struct Progress {
    /// Every commit at or below this is installed everywhere.
    pub watermark: Timestamp,
    /// Every commit at or below this is in the stored pages.
    pub saved_through: Timestamp,
    pub replay_starts: ReplayStarts,
}

/// Output that has yet to be collected.
pub struct Outbox {
    pub messages: Outgoing,
    /// Messages from this shard to itself.
    pub own: VecDeque<Message>,
    /// Transactions that have a reply.
    pub ready: VecDeque<TransactionId>,
    /// For its own SQL.
    pub parcels: VecDeque<Vec<u8>>,
    pub storage: VecDeque<StorageCommand>,
    pub control: VecDeque<ControlCommand>,
}

pub struct Services {
    pub config: Config,
    pub me: Incarnation,
    pub now: Moment,
    /// When it last began a transaction, or got any message but a round.
    pub last_needed: Moment,
    pub standing: Standing,
    pub progress: Progress,
    pub cache: PageCache,
    pub log: Log,
    pub stamps: Stamps,
    pub drawing_credit: DrawingCredit,
    pub fresh_rows: FreshRows,
    pub table_locks: TableLocks,
    pub outbox: Outbox,
    pub metrics: Metrics,
    pub patience: Patience,
    pub crowds: Crowds,
    pub chained_rows: ChainedRows,
    pub mutex_trees: MutexTrees,
    /// At the coordinator: the waits of draws, for its next report.
    pub held_draws: Vec<tidepool_cache::Wait>,
    pub traffic: Traffic,
}

impl Services {
    pub fn new(
        config: Config,
        me: Incarnation,
        messages: Outgoing,
        pushdown: Box<dyn Pushdown>,
        now: Moment,
    ) -> Services {
        Services {
            cache: PageCache::new(
                config.cache.clone(),
                me,
                messages.switch.shared_copies(),
                pushdown,
                now,
            ),
            config,
            crowds: Crowds::default(),
            chained_rows: ChainedRows::default(),
            mutex_trees: MutexTrees::default(),
            held_draws: Vec::new(),
            traffic: Traffic::default(),
            patience: Patience::default(),
            me,
            now,
            last_needed: now,
            standing: Standing::new(now),
            progress: Progress::default(),
            log: Log::default(),
            stamps: Stamps::default(),
            drawing_credit: DrawingCredit::default(),
            fresh_rows: FreshRows::default(),
            table_locks: TableLocks::default(),
            outbox: Outbox {
                messages,
                own: VecDeque::new(),
                ready: VecDeque::new(),
                parcels: VecDeque::new(),
                storage: VecDeque::new(),
                control: VecDeque::new(),
            },
            metrics: Metrics::default(),
        }
    }

    pub fn advance(&mut self, now: Moment) {
        self.now = self.now.max(now);
        self.cache.advance(self.now);
    }

    /// The message follows all that the cache has sent so far.
    pub fn send(&mut self, to: Incarnation, message: Message) {
        if to == self.me {
            self.outbox.own.push_back(message);
        } else {
            self.forward_cache_messages();
            self.outbox.messages.send(to, message);
        }
    }

    /// To every shard, this one included.
    pub fn broadcast(&mut self, message: Message) {
        self.broadcast_except(message, &[]);
    }

    /// The same, but not to the shards of these other nodes.
    pub fn broadcast_except(&mut self, message: Message, nodes: &[Incarnation]) {
        self.forward_cache_messages();
        self.outbox.messages.broadcast(&message, nodes);
        self.outbox.own.push_back(message);
    }

    /// Every shard is told once all of this node's have reached the barrier.
    pub fn reach(&mut self, barrier: Barrier) {
        self.contribute(Part::Reached { barrier, headway: Headway::None });
    }

    /// The part follows all that the cache has sent so far.
    pub fn contribute(&mut self, part: Part) {
        self.forward_cache_messages();
        self.outbox.messages.contribute(part);
    }

    #[inline]
    pub fn forward_cache_messages(&mut self) {
        let messages = &mut self.cache.outbox().messages;
        if messages.is_empty() {
            return;
        }
        if messages.iter().any(|(_, it)| it.passes_on_hot_row()) && !self.traffic.forbids_hurry() {
            self.outbox.messages.hurry(self.now);
        }
        self.outbox.messages.send_for_cache(messages);
    }

    /// Others are queued behind this shard for a hot row.
    pub fn hurry(&mut self) {
        if !self.traffic.forbids_hurry() {
            self.outbox.messages.hurry(self.now);
        }
    }

    pub fn request_stamps(&mut self) {
        if self.stamps.has_unsent()
            && self.standing.is_open()
            && let Some(coordinator) = self.standing.coordinator()
        {
            let commits = self.stamps.take_request();
            self.send(coordinator, Message::WantStamps { commits });
        }
    }

    /// A recent timestamp that is known to have been issued.
    pub fn known_issued(&self) -> Timestamp {
        self.stamps.last_issued.max(Timestamp::start_of(self.standing.view.epoch))
    }

    pub fn append_if_full(&mut self) {
        if self.log.is_batch_full() {
            let time = &self.outbox.messages.switch.time_of_day;
            self.outbox.storage.extend(self.log.take_append(self.now, time));
        }
    }

    /// The first shard of a node logs what is true of them all.
    pub fn speaks_for_node(&self) -> bool {
        self.outbox.messages.node == self.me
    }

    /// Why no transaction may begin. A short change of epochs is no reason: requests wait for it.
    pub fn refusal(&self) -> Option<&'static str> {
        let leaving = (self.standing.departure != Departure::Staying).then_some(LEAVING);
        let no_log = self.has_log_stalled(LOG_REFUSAL).then_some(NO_LOG);
        self.stall().or(leaving).or(no_log)
    }

    /// A commit then waits outside the log, where it can still fail with a sure answer.
    pub fn is_log_hesitant(&self) -> bool {
        self.has_log_stalled(LOG_HESITATION)
    }

    /// Full stores are another matter: reads go on, and commits are refused for that.
    fn has_log_stalled(&self, time: Duration) -> bool {
        self.log.waiting_since().is_some_and(|since| self.now - since > time)
            && self.log.overdue_by(self.now) > time
            && !self.log.stores_are_full
    }

    pub fn is_log_overdue(&self) -> bool {
        self.log.waiting_since().is_some_and(|since| self.now - since > self.config.patience)
    }

    /// Why no transaction can go on.
    pub fn stall(&self) -> Option<&'static str> {
        let is_overdue = |since: Moment| self.now - since > self.config.patience;
        if self.standing.is_abandoned {
            Some(EVICTED)
        } else if self.standing.has_given_up_on_lease(self.now) {
            Some(NO_LEASE)
        } else if self.is_log_overdue() {
            Some(NO_LOG)
        } else {
            self.standing.step.waiting_for().filter(|_| is_overdue(self.standing.closed_at))
        }
    }
}
