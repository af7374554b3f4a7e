//! Whether the node serves, what it waits for if not, and its counters.

use std::time::Duration;

use tidepool_base::{Epoch, Moment};
use tidepool_cache::{Counters, HeldPage, HotPage, Wait};

use crate::Node;
use crate::recovery::membership::{Departure, Step};

pub const NO_LEASE: &str = "it has no lease from the stores";
pub const EVICTED: &str = "it was evicted from the cluster";
pub const NO_ANSWER: &str = "the cluster did not answer in time";
const LEAVING: &str = "it is shutting down";
const NO_LOG: &str = "a quorum of stores is not syncing its log";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    pub epoch: Epoch,
    /// Why it is not serving, if it is not.
    pub waiting_for: Option<&'static str>,
    pub is_coordinator: bool,
    pub lease_left: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Metrics {
    /// Transactions that wrote something.
    pub commits: u64,
    /// Commits that kept the timestamp which they asked for beside their claims.
    pub early_commits: u64,
    /// How long commits have waited for timestamps and validation, and for the log.
    pub stamping: Duration,
    pub logging: Duration,
    pub local_operations: u64,
    pub remote_operations: u64,
    /// Times that a commit gave back its claims in order to wait for one.
    pub withdrawals: u64,
    /// Rows that were taken from a writer that had yet to commit.
    pub followed_rows: u64,
    /// Commits whose record went to the sequencer.
    pub forwarded_commits: u64,
    /// Transactions that ran again because of a predecessor.
    pub cascades: u64,
    /// Transactions that withdrew their offers for taking too long.
    pub stalled_offers: u64,
    pub deadlocks: u64,
    pub recoveries: u64,
    pub replayed_writes: u64,
    pub log_appends: u64,
    pub log_appended_bytes: u64,
    pub untrimmed_log_bytes: u64,
    pub open_transactions: u64,
    pub cache: Counters,
}

impl Node {
    pub fn status(&mut self, now: Moment) -> Status {
        self.advance(now);
        Status {
            epoch: self.view.epoch,
            waiting_for: self.refusal().or(waiting_for(self.barrier.step)),
            is_coordinator: self.coordinator.is_some(),
            lease_left: self.lease_until - now,
        }
    }

    pub fn metrics(&self) -> Metrics {
        Metrics {
            log_appends: self.log.end(),
            log_appended_bytes: self.log.appended_bytes,
            untrimmed_log_bytes: self.log.size_bytes() as u64,
            open_transactions: self.transactions.len() as u64,
            cache: self.cache.counters(),
            ..self.metrics
        }
    }

    pub fn hot_pages(&mut self, now: Moment) -> Vec<HotPage> {
        self.advance(now);
        self.cache.hot_pages()
    }

    pub fn queued_rows(&self) -> Vec<crate::QueuedRow> {
        self.cache.queued_rows()
    }

    pub fn held_pages(&self) -> impl Iterator<Item = HeldPage> {
        self.cache.held_pages()
    }

    /// The messages in a frame, for a trace.
    pub fn describe_frame(frame: &[u8]) -> impl Iterator<Item = String> {
        let mut payload = frame.get(crate::transport::channel::HEADER_BYTES..).unwrap_or_default();
        std::iter::from_fn(move || {
            let message: crate::Message;
            (message, payload) = postcard::take_from_bytes(payload).ok()?;
            Some(format!("{message:?}"))
        })
    }

    /// The lasting waits for locks and table locks that this node keeps, as of its last report.
    pub fn waits(&self) -> &[Wait] {
        &self.waits
    }

    /// Why no transaction may begin. A short change of epochs is no reason: requests wait for it.
    pub(crate) fn refusal(&self) -> Option<&'static str> {
        let leaving = (self.departure != Departure::Staying).then_some(LEAVING);
        self.stall(Duration::ZERO).or(leaving)
    }

    /// Why no transaction can go on.
    pub(crate) fn stall(&self, lease_grace: Duration) -> Option<&'static str> {
        let is_overdue = |since: Moment| self.now - since > self.config.patience;
        if self.is_abandoned {
            Some(EVICTED)
        } else if self.now >= self.lease_until + lease_grace {
            Some(NO_LEASE)
        } else if self.log.waiting_since().is_some_and(is_overdue) {
            Some(NO_LOG)
        } else {
            waiting_for(self.barrier.step).filter(|_| is_overdue(self.barrier.closed_at))
        }
    }
}

fn waiting_for(step: Step) -> Option<&'static str> {
    match step {
        Step::Entering | Step::Listing => Some("it is waiting for the other nodes"),
        Step::Sealing => Some("it is waiting for the stores to fence evicted nodes"),
        Step::Replaying => Some("the cluster is replaying its logs"),
        Step::Open => None,
    }
}
