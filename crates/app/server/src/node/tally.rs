//! What a shard counts, and under which names.

use std::collections::BTreeMap;
use std::time::Duration;

use tidepool_node::{Metrics, Shard};
use tidepool_txn::{EngineError, Request};

use crate::Histogram;

pub(super) type Metric = (&'static str, &'static str, fn(&Metrics) -> u64);

#[rustfmt::skip]
pub(super) const COUNTERS: &[Metric] = &[
    ("commits_total", "Transactions that wrote and committed.", |it| it.commits),
    ("stamp_wait_microseconds_total", "Commits' waits for timestamps.", |it| it.stamping.as_micros() as u64),
    ("log_wait_microseconds_total", "Commits' waits for the log.", |it| it.logging.as_micros() as u64),
    ("deadlocks_total", "Transactions that lost a deadlock.", |it| it.deadlocks),
    ("handovers_total", "Hot rows taken over as their holders began to commit.", |it| it.handovers),
    ("early_commits_total", "Commits stamped beside their claims.", |it| it.early_commits),
    ("early_draws_total", "Ordered values drawn beside their locks.", |it| it.early_draws),
    ("ranked_draws_total", "Ordered values drawn under shared rows.", |it| it.ranked_draws),
    ("lost_ranks_total", "Those whose transaction was overtaken, and ran again.", |it| it.lost_ranks),
("fresh_reads_total", "Rows read back before their install.", |it| it.fresh_reads),
("waived_claims_total", "Entries of unread indexes that were written without a lock.", |it| it.waived_claims),
("local_locks_total", "Shared locks taken under a copy.", |it| it.cache.local_locks),
    ("withdrawals_total", "Commits that gave back their claims to wait.", |it| it.withdrawals),
    ("glimpses_total", "Rows read by transactions that were rehearsed for a crowded row.", |it| it.glimpses),
    ("followed_rows_total", "Rows taken from a writer that had yet to commit.", |it| it.followed_rows),
    ("forwarded_commits_total", "Commits that the sequencer logged.", |it| it.forwarded_commits),
    ("cascades_total", "Transactions that ran again because a predecessor failed.", |it| it.cascades),
    ("stalled_offers_total", "Transactions that kept a chain waiting too long.", |it| it.stalled_offers),
    ("local_operations_total", "Row operations that ran here.", |it| it.local_operations),
    ("remote_operations_total", "Row operations that ran at a peer.", |it| it.remote_operations),
    ("page_transfers_total", "Pages whose ownership went to a peer.", |it| it.cache.page_transfers),
    ("page_copies_total", "Read rights granted to peers.", |it| it.cache.copies_granted),
    ("page_reads_total", "Pages read from the stores.", |it| it.cache.store_reads),
    ("page_reads_spared_total", "Leaves written without a read.", |it| it.cache.reads_spared),
    ("page_evictions_total", "Pages dropped to make room.", |it| it.cache.evictions),
    ("page_splits_total", "Pages split.", |it| it.cache.splits),
    ("page_retirements_total", "Sparse leaves taken out of their trees.", |it| it.cache.leaves_retired),
    ("page_detours_total", "Operations that came to a retired leaf.", |it| it.cache.detours),
    ("page_images_total", "Whole pages written to the stores.", |it| it.cache.images_written),
    ("page_deltas_total", "Deltas appended to stored pages.", |it| it.cache.deltas_written),
    ("page_written_bytes_total", "Bytes of images and deltas.", |it| it.cache.page_bytes_written),
    ("log_appends_total", "Log entries, each a group of commits.", |it| it.log_appends),
    ("log_appended_bytes_total", "Bytes of log entries.", |it| it.log_appended_bytes),
    ("sibling_frames_total", "Batches of messages between its threads.", |it| it.sibling_posts),
    ("recoveries_total", "Recoveries that this node took part in.", |it| it.recoveries),
    ("replayed_writes_total", "Writes replayed from logs.", |it| it.replayed_writes),
    ("retaken_locks_total", "Locks that open transactions took again after a recovery.", |it| it.retaken_locks),
];

#[rustfmt::skip]
pub(super) const GAUGES: &[Metric] = &[
    ("open_transactions", "Transactions that have not ended.", |it| it.open_transactions),
    ("untrimmed_log_bytes", "What a recovery would replay.", |it| it.untrimmed_log_bytes),
    ("pending_writes", "Logged writes that wait for their pages, after a recovery.", |it| it.cache.pending_writes),
    ("stuck_logs", "Threads whose log has not been trimmed for 15 s.", |it| it.stuck_logs),
    ("owned_pages", "Pages that this node owns.", |it| it.cache.owned_pages),
    ("copied_pages", "Pages that it holds a read right to.", |it| it.cache.copied_pages),
    ("cache_bytes", "Memory taken by pages.", |it| it.cache.cache_bytes),
];

/// What SQL waits for the engine to do.
#[derive(Clone, Copy)]
pub(super) enum Cause {
    Snapshot,
    Read,
    Scan,
    Lock,
    TableLock,
    Commit,
    Sequence,
}

impl Cause {
    pub const NAMES: [&str; 7] =
        ["snapshot", "read", "scan", "lock", "table_lock", "commit", "sequence"];

    pub fn of(request: &Request) -> Cause {
        match request {
            Request::Snapshot | Request::Rewind { .. } => Cause::Snapshot,
            Request::Guess
            | Request::Sample { .. }
            | Request::Read { .. }
            | Request::ReadSome { .. }
            | Request::ReadOwn { .. }
            | Request::ReadLatest(_)
            | Request::Glance(_)
            | Request::Glimpse(_) => Cause::Read,
            Request::Scan(_) | Request::Cut(_) | Request::Attach(_) => Cause::Scan,
            Request::Lock { .. }
            | Request::LockFirst { .. }
            | Request::Unlock(_)
            | Request::Weaken(_)
            | Request::Reserve { .. }
            | Request::Acquire(_)
            | Request::TryAcquire(_)
            | Request::AcquireWith(..)
            | Request::TakeTurns { .. }
            | Request::LeaveChains
            | Request::Unfollow
            | Request::Represent { .. }
            | Request::Withdraw { .. }
            | Request::LetGo
            | Request::Holdings
            | Request::Accompany(_)
            | Request::KeepMarks(_)
            | Request::Assist(_)
            | Request::Spill { .. } => Cause::Lock,
            Request::TableLock { .. }
            | Request::Reopen(_)
            | Request::Leave(_)
            | Request::Intend(_) => Cause::TableLock,
            Request::Commit(_) => Cause::Commit,
            Request::DrawEarly(_)
            | Request::DiscardDraw
            | Request::Rank { .. }
            | Request::GiveUpRank
            | Request::ForgoRank
            | Request::Sequence(..) => Cause::Sequence,
        }
    }
}

/// What a shard counts across its incarnations.
#[derive(Clone, Default)]
pub(super) struct Tally {
    pub waits: [Histogram; Cause::NAMES.len()],
    pub errors: BTreeMap<&'static str, u64>,
    /// The sums of `COUNTERS` over incarnations that have ended.
    pub earlier: Vec<u64>,
    pub removals: u64,
}

impl Tally {
    pub fn record(&mut self, cause: Cause, waited: Duration, error: Option<&EngineError>) {
        self.waits[cause as usize].record(waited);
        if let Some(error) = error {
            *self.errors.entry(error.sqlstate()).or_default() += 1;
        }
    }

    pub fn add(&mut self, other: &Tally) {
        self.waits.iter_mut().zip(&other.waits).for_each(|(waits, more)| waits.add(more));
        for (code, count) in &other.errors {
            *self.errors.entry(code).or_default() += count;
        }
        self.earlier.resize(COUNTERS.len(), 0);
        self.earlier.iter_mut().zip(&other.earlier).for_each(|(sum, more)| *sum += more);
        self.removals = self.removals.max(other.removals);
    }

    pub fn collect(&mut self, shard: &mut Shard) {
        if let Some(metrics) = shard.poll_final_metrics() {
            self.removals += 1;
            self.earlier.resize(COUNTERS.len(), 0);
            for (sum, (_, _, read)) in self.earlier.iter_mut().zip(COUNTERS) {
                *sum += read(&metrics);
            }
        }
    }
}
