//! A store's place in the cluster, and its tunables.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidepool_base::{ClusterId, Incarnation, StoreId};
use tidepool_store_client::Lane;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub me: StoreId,
    /// The only one whose map an empty disk takes, if the process knows it.
    pub cluster: Option<ClusterId>,
    /// Must differ between boots: it keeps a late answer to one from being taken by the next. No
    /// client may be able to guess it, since a new journal marks its batches with it.
    pub seed: u64,
    pub log_segment_bytes: u64,
    /// A small store's segments are smaller, down to this.
    pub least_page_segment_bytes: u64,
    pub page_segment_bytes: u64,
    /// Pages are cleaned when their files exceed such a share of the live data, plus two segments:
    /// the first on a full disk, and the second on one with plenty of room.
    pub space_percents: [u64; 2],
    /// An inventory starts when a boot would replay this much, if not before.
    pub replay_bytes: u64,
    /// A smaller store, whose inventories cost less, starts one sooner: down to this.
    pub least_replay_bytes: u64,
    /// The bits in which the page numbers of one section of the index differ. The same on every
    /// store, for good.
    pub section_mask: u64,
    /// About how much of the index is kept in memory. Copies of deltas get what it leaves.
    pub index_bytes: usize,
    /// How much one answer to a peer carries.
    pub transfer_bytes: usize,
    /// How fast it copies from all its peers together while nodes are writing.
    pub copy_bytes_per_second: u64,
    /// The pause between two comparisons with a peer, unless a write was visibly missed.
    pub comparison_interval: Duration,
    pub scrub_bytes_per_second: u64,
    /// A peer that is silent for this long is taken for dead. Each speaks ten times as often.
    pub silence_limit: Duration,
    /// By lane: after how long a silence a store's seats go to others. Logs are small, so they go early.
    pub healing_delays: [Duration; 2],
    /// If two stores boot at once, only the nodes may know that a disk is old. They have this long
    /// to say so, which must be more than the time between their heartbeats.
    pub hearing: Duration,
    /// Whether files of format 3 are opened even if their last batches could be a client's bytes.
    pub trusts_old_files: bool,
}

impl Config {
    pub fn new(me: StoreId, seed: u64) -> Config {
        Config {
            me,
            cluster: None,
            seed,
            log_segment_bytes: 16 << 20,
            least_page_segment_bytes: 4 << 20,
            page_segment_bytes: 32 << 20,
            space_percents: [130, 180],
            replay_bytes: 1536 << 20,
            least_replay_bytes: 128 << 20,
            section_mask: 1023 << Incarnation::BITS,
            index_bytes: 2 << 30,
            transfer_bytes: 1 << 20,
            copy_bytes_per_second: 100 << 20,
            comparison_interval: Duration::from_secs(2),
            scrub_bytes_per_second: 8 << 20,
            silence_limit: Duration::from_secs(5),
            healing_delays: [3, 15].map(Duration::from_secs),
            hearing: Duration::from_millis(800),
            trusts_old_files: false,
        }
    }

    /// So small that a short test fills segments, cleans them and catches up in many steps.
    pub fn small(me: StoreId, seed: u64) -> Config {
        Config {
            log_segment_bytes: 16 << 10,
            least_page_segment_bytes: 32 << 10,
            page_segment_bytes: 32 << 10,
            space_percents: [130, 130],
            section_mask: 3 << Incarnation::BITS | 7,
            replay_bytes: 96 << 10,
            least_replay_bytes: 96 << 10,
            index_bytes: 4 << 10,
            transfer_bytes: 8 << 10,
            copy_bytes_per_second: 1 << 20,
            comparison_interval: Duration::from_millis(300),
            scrub_bytes_per_second: 1 << 20,
            healing_delays: [1600, 2500].map(Duration::from_millis),
            hearing: Duration::from_millis(80),
            ..Config::new(me, seed)
        }
    }

    pub(crate) fn segment_sizes(&self, lane: Lane) -> RangeInclusive<u64> {
        match lane {
            Lane::Log => self.log_segment_bytes..=self.log_segment_bytes,
            Lane::Page => self.least_page_segment_bytes..=self.page_segment_bytes,
        }
    }
}
