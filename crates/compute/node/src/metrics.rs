//! What a shard counts.

use std::time::Duration;

use tidepool_cache::Counters;

#[derive(Clone, Copy, Debug, Default)]
pub struct Metrics {
    /// Transactions that wrote something.
    pub commits: u64,
    /// Commits that kept the timestamp which they asked for beside their claims.
    pub early_commits: u64,
    /// Reservations that were granted before the last holder had its timestamp.
    pub handovers: u64,
    pub early_draws: u64,
    /// Draws under rows that were only shared, and those of them whose transaction had to run again.
    pub ranked_draws: u64,
    pub lost_ranks: u64,
    /// Reads of a row that the shard had just committed, and had yet to install.
    pub fresh_reads: u64,
    /// Index entries that were written without a claim.
    pub waived_claims: u64,
    /// How long commits have waited for timestamps and validation, and for the log.
    pub stamping: Duration,
    pub logging: Duration,
    pub local_operations: u64,
    pub remote_operations: u64,
    /// Times that a commit gave back its claims in order to wait for one.
    pub withdrawals: u64,
    /// Rows that were taken from a writer that had yet to commit.
    pub followed_rows: u64,
    /// Rows that rehearsals have read.
    pub glimpses: u64,
    /// Commits whose record went to the sequencer.
    pub forwarded_commits: u64,
    /// Transactions that ran again because of a predecessor.
    pub cascades: u64,
    /// Transactions that withdrew their offers for taking too long.
    pub stalled_offers: u64,
    pub deadlocks: u64,
    pub recoveries: u64,
    pub replayed_writes: u64,
    /// Locks that open transactions took again after an eviction.
    pub retaken_locks: u64,
    pub log_appends: u64,
    pub sibling_posts: u64,
    pub log_appended_bytes: u64,
    pub untrimmed_log_bytes: u64,
    /// 1 if its log has not been trimmed for a long time.
    pub stuck_logs: u64,
    pub open_transactions: u64,
    pub cache: Counters,
}
