//! The cache's settings.

use std::str::FromStr;
use std::time::Duration;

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
    /// A shard with more dirty pages than this lets them wait up to three times as long (`rota.rs`).
    pub most_punctual_pages: usize,
    /// How many replayed pages the whole cluster writes at a time. They all fall due together, and the recovery's reads wait behind them.
    pub most_writes_after_replay: usize,
    /// About how many deltas a stored page collects before an image replaces them.
    pub deltas_per_image: u32,
    /// Writes a second from which a tail that nodes share is split ahead of its rows.
    pub busy_tail_writes: u32,
    /// For how many rounds no one must have read an index, before commits stop claiming its entries.
    pub rounds_before_waiver: u64,
    /// A recovery that would leave more pending at some shard installs all its writes before it opens.
    pub max_pending_bytes: usize,
    /// Keepers begin their drain this long after a recovery. It lets a test's few leaves stay pending for as long as a real cluster's many.
    pub drain_delay: Duration,
    /// After a change of members, each step looks at so many pages, entries and outlines for those whose home has changed.
    pub pages_per_sweep: usize,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            placement: Placement::Adaptive,
            cache_bytes: 1 << 30,
            page_bytes: 8192,
            max_page_bytes: 2 * tidepool_protocol::MAX_TRANSACTION_BYTES + (1 << 20),
            checkpoint_lag: Duration::from_secs(4),
            most_punctual_pages: 8192,
            most_writes_after_replay: 8192,
            deltas_per_image: 48,
            busy_tail_writes: 8000,
            rounds_before_waiver: 20,
            max_pending_bytes: 256 << 20,
            drain_delay: Duration::ZERO,
            pages_per_sweep: 2048,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Placement {
    /// A page goes to whoever writes it, and is copied to whoever reads it.
    Pages,
    /// A page stays at its home.
    Operations,
    /// A page goes to the node that mostly uses it, is copied if it is only read, and otherwise
    /// stays at its home.
    #[default]
    Adaptive,
}

impl FromStr for Placement {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Placement, Self::Err> {
        match name {
            "pages" => Ok(Placement::Pages),
            "operations" => Ok(Placement::Operations),
            "adaptive" => Ok(Placement::Adaptive),
            _ => Err("expected adaptive, pages or operations"),
        }
    }
}
