//! A shard's settings.

use std::time::Duration;

use tidepool_base::Timestamp;
use tidepool_cache::Config as CacheConfig;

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
    /// The coordinator asks for the next epoch once it has issued this many.
    pub timestamps_per_epoch: u64,
    /// Whether its driver tells it what the change feed needs. See `wal/retention.rs`.
    pub serves_feed: bool,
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
            timestamps_per_epoch: Timestamp::PER_EPOCH / 2,
            serves_feed: false,
        }
    }
}
