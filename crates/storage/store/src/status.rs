//! What a store says about itself.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidepool_base::{ClusterId, StoreId};
use tidepool_store_client::{Lane, Slice};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub logs: LaneStatus,
    pub pages: LaneStatus,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneStatus {
    pub condition: Condition,
    pub cluster: Option<ClusterId>,
    /// The slices that it serves, of how many in its map.
    pub serving: Vec<Slice>,
    pub slice_count: usize,
    /// The slices whose boot it may still pass on to a successor, or inherit from a former holder.
    pub handing_over: Vec<Slice>,
    /// The dead peers that the others can now boot without, in every slice that it shares with them.
    pub stands_in_for: Vec<StoreId>,
    /// Its disk is known to be empty, old or damaged, and it has seats to catch up with, or has just handed some over.
    pub has_lost_data: bool,
    /// Log entries or pages.
    pub items: u64,
    /// Those of them that failed their checksum and await repair.
    pub lost_items: u64,
    pub file_bytes: u64,
    pub live_bytes: u64,
    /// The memory of its index.
    pub index_bytes: u64,
    pub counters: Counters,
}

/// By slice, for those that a store holds, and then by tree.
pub type PageCounts = Vec<Option<Vec<u64>>>;

/// Totals since the boot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub syncs: u64,
    pub written_bytes: u64,
    /// The parts of `written_bytes` that were moved by cleaning, copied from peers, and written by
    /// inventories.
    pub cleaned_bytes: u64,
    pub copied_bytes: u64,
    /// For peers, in comparisons.
    pub listed_pages: u64,
    pub inventory_bytes: u64,
    /// Of single payloads.
    pub reads: u64,
    pub checksum_failures: u64,
    /// The time spent writing and syncing, and how often that took over 10 ms. Only a process
    /// has a clock to count these by.
    pub sync_microseconds: u64,
    pub slow_syncs: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// It is reading its files.
    #[default]
    Starting,
    /// Neither it nor any peer belongs to a cluster.
    Unfounded,
    /// It can't tell whether its disk is up to date until it has copied from this peer.
    WaitingFor(StoreId),
    Copying {
        from: StoreId,
        percent: u8,
    },
    /// It and the peer that could have had the other copy are both empty, old or damaged, or one
    /// is and the other was restored from a copy.
    Bereft {
        with: Option<StoreId>,
    },
    Foreign {
        peer: StoreId,
        theirs: ClusterId,
        ours: ClusterId,
    },
    /// It serves, but takes no more entries or pages until its cleaner has won back its reserve.
    ShortOfSpace,
    /// Its reserve is gone too.
    DiskFull,
    Serving,
    /// Its disk has not finished a write, or its thread has not come back from one.
    Stalled,
    Removed,
}

impl LaneStatus {
    /// `slice` may be a half of one that it knows.
    pub fn serves(&self, slice: Slice) -> bool {
        self.has_among(&self.serving, slice)
    }

    /// A former holder that has yet to hear of the handover still serves.
    pub fn hands_over(&self, slice: Slice) -> bool {
        self.serves(slice) || self.has_among(&self.handing_over, slice)
    }

    fn has_among(&self, slices: &[Slice], slice: Slice) -> bool {
        self.can_write() && slices.contains(&(slice % self.slice_count.max(1)))
    }

    fn can_write(&self) -> bool {
        !matches!(self.condition, Condition::DiskFull | Condition::Stalled)
    }

    pub fn is_full(&self) -> bool {
        matches!(self.condition, Condition::ShortOfSpace | Condition::DiskFull)
    }
}

impl Status {
    /// Whether the store has caught up with all of its peers since it booted, and answers.
    pub fn is_ready(&self) -> bool {
        [&self.logs, &self.pages]
            .iter()
            .all(|lane| matches!(lane.condition, Condition::Serving | Condition::ShortOfSpace))
    }

    pub fn is_full(&self) -> bool {
        self.logs.is_full() || self.pages.is_full()
    }

    pub fn can_write(&self) -> bool {
        self.logs.can_write() && self.pages.can_write()
    }

    pub fn is_bereft(&self) -> bool {
        self.conditions().iter().any(|it| matches!(it, Condition::Bereft { .. }))
    }

    pub fn conditions(&self) -> [&Condition; 2] {
        [&self.logs.condition, &self.pages.condition]
    }

    pub fn lane(&self, lane: Lane) -> &LaneStatus {
        [&self.logs, &self.pages][lane as usize]
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.logs.cluster.or(self.pages.cluster)
    }
}

/// Completes a sentence that starts with the store's name.
impl fmt::Display for Status {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.conditions() {
            [logs @ Condition::ShortOfSpace, Condition::Serving] => logs.fmt(formatter),
            [Condition::Serving | Condition::ShortOfSpace, pages] => pages.fmt(formatter),
            [logs, _] => logs.fmt(formatter),
        }
    }
}

impl fmt::Display for Condition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Condition::Starting => write!(formatter, "is reading its files"),
            Condition::Unfounded => {
                write!(formatter, "waits for `tidepool init`, or for a store of its cluster")
            }
            Condition::Removed => write!(formatter, "has been removed, and may be stopped"),
            Condition::WaitingFor(peer) => write!(
                formatter,
                "waits for store {peer}, which may hold acknowledged writes that it lacks"
            ),
            Condition::Copying { from, percent } => {
                write!(formatter, "is catching up from store {from} ({percent}%)")
            }
            Condition::Bereft { with } => {
                match with {
                    Some(peer) => write!(
                        formatter,
                        "has a directory that is empty, old, damaged or a copy, and so has store \
                         {peer}"
                    )?,
                    None => write!(formatter, "has lost data, and has no other copy")?,
                }
                write!(formatter, ": acknowledged commits may be missing, so it waits")
            }
            Condition::Foreign { peer, theirs, ours } => write!(
                formatter,
                "holds data of cluster {ours}, but store {peer} belongs to cluster {theirs}"
            ),
            Condition::ShortOfSpace => write!(formatter, "has a full disk, and takes no more data"),
            Condition::DiskFull => write!(formatter, "waits for space on its disk"),
            Condition::Stalled => write!(formatter, "waits for its disk, which does not answer"),
            Condition::Serving => write!(formatter, "is serving"),
        }
    }
}
