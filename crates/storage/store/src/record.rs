//! What a replica writes in its journal. Replaying the records in order rebuilds its memory.
//!
//! Changing any of these types, or any that they hold, changes the format of the data directory (`process/directory.rs`).
//! Variants are only ever added, at the end, so that the earlier format can still be read.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_base::storage::{LogIndex, PageVersion};
use tidepool_base::{Incarnation, PageId, StoreId, TreeId};
use tidepool_store_client::map::Version;
use tidepool_store_client::protocol::{Boots, LogMarks, Progress};
use tidepool_store_client::{COPIES, RangeSet, Seat, Slice, StoreMap};

use crate::FileId;
use crate::groups::GroupStanding;
use crate::journal::Location;
use crate::tree_set::TreeSet;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Record {
    /// What releases without a map wrote for [`Record::Placed`].
    Standing(GroupStanding),

    /// Has the entry as its payload.
    Entry {
        log: Incarnation,
        index: LogIndex,
        durable: LogIndex,
    },
    EntriesLost {
        log: Incarnation,
        entries: RangeSet,
    },
    LogMarks {
        log: Incarnation,
        marks: LogMarks,
    },
    LogsDeleted(RangeSet),

    /// Has an image, deltas or both as its payload.
    Piece {
        page: PageId,
        base: Option<PageVersion>,
        version: PageVersion,
        /// Of an image. With it a boot can update the section's tally without reading its tables.
        replaces: Option<Former>,
    },
    PageLost {
        page: PageId,
        version: PageVersion,
        replaces: Option<Former>,
    },
    TreesDropped(Vec<TreeId>),
    /// Its payload stands for the page's pieces from `first` through `last`.
    Rewritten {
        page: PageId,
        first: Location,
        last: Location,
    },

    /// Has a section of the index as its payload, or what has changed in it since the `earlier`
    /// tables. Overrides all earlier records of those pages.
    Table {
        section: PageId,
        tally: Tally,
        earlier: Vec<Location>,
    },
    /// The same, for a section that has not changed since its tables were written.
    TablesAt {
        section: PageId,
        tally: Tally,
        tables: Vec<Location>,
    },
    /// Every section has had one of those two records since the segment `start` began, so a boot
    /// replays from there. `lengths` are those of the segments before it.
    Inventory {
        start: FileId,
        lengths: Vec<(FileId, u64)>,
    },

    /// The version that was `lost` was never acknowledged. The page now counts as lost at the
    /// version that `remains`, or else as absent.
    LossLowered {
        page: PageId,
        lost: PageVersion,
        remains: Option<PageVersion>,
    },

    /// The closed segments that a boot replays, with their lengths. Replaces the previous one.
    Segments(Vec<(FileId, u64)>),
    /// Of the replica itself, which every batch has, or of another store. See [`crate::groups::store_of_count`].
    Progress(usize, Progress),
    TreeRangesDropped(TreeSet),
    /// Replaces the previous one.
    Placed(Standing),
    /// Oldest first. Replaces the previous one.
    Trials(Vec<Trial>),
    /// Likewise.
    SourceTrials(Vec<SourceTrial>),
    /// Likewise. The panels are by the seat that has named each.
    Register {
        returns: Vec<Return>,
        panels: Vec<(Slice, [Panel; COPIES])>,
    },
}

impl Record {
    pub fn has_payload(&self) -> bool {
        matches!(
            self,
            Record::Entry { .. }
                | Record::Piece { .. }
                | Record::Rewritten { .. }
                | Record::Table { .. }
        )
    }
}

/// What a page was before a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Former {
    pub version: PageVersion,
    pub is_lost: bool,
}

/// What is known of a section of the index without reading its table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tally {
    /// The exclusive or of its pages' digests.
    pub digest: u64,
    pub pages: u32,
    pub lost_pages: u32,
}

/// Who a replica is, what it holds, and whom it no longer listens to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub store: StoreId,
    pub map: Arc<StoreMap>,
    pub doubts: Doubts,
    /// [`Disk::birth`](crate::Disk::birth) as of its last boot.
    pub birth: u64,
    pub fenced: RangeSet,
    pub shares: Vec<(Slice, ShareStanding)>,
}

/// What speaks against a disk, until it has caught up with all of its slices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Doubts {
    /// It knows that it has forgotten something, but not what.
    pub has_lost_data: bool,
    /// Its files are a copy, which may be an old one.
    pub is_copy: bool,
}

impl Doubts {
    pub const LOST_DATA: Doubts = Doubts { has_lost_data: true, is_copy: false };

    pub fn add(&mut self, more: Doubts) {
        self.has_lost_data |= more.has_lost_data;
        self.is_copy |= more.is_copy;
    }

    pub fn any(self) -> bool {
        self.has_lost_data || self.is_copy
    }

    /// Whether the two may have lost the only copies of something. Two copied directories pass,
    /// since moving a cluster makes those, and nothing shows that either lacks anything.
    pub fn shares_a_loss_with(self, other: Doubts) -> bool {
        self.any() && other.any() && (self.has_lost_data || other.has_lost_data)
    }
}

/// What is known of the disk that a store's process started on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Start {
    /// No other process of the store has this number.
    pub process: u64,
    pub count: Progress,
    /// These outlast its catch-up.
    pub doubts: Doubts,
    /// Some seat has yet to catch up.
    pub is_on_trial: bool,
}

/// One start of a replica, with those of the peers that it copied from before their disks were proved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Trial {
    pub start: Start,
    /// The number that the process counted under, once that is known for good.
    pub run: Option<u64>,
    pub companions: BTreeMap<StoreId, Start>,
}

/// A trial of another store, which the replica has copied from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SourceTrial {
    pub store: StoreId,
    pub trial: Trial,
}

/// The stores outside a slice that record the return of a written-off seat, if only the one who names them can be told of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Panel {
    /// Rises with each that a seat names.
    pub serial: u64,
    pub arbiters: [Option<StoreId>; 2],
}

/// A boot that has left out a peer which may still stand in for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Return {
    /// Of the lane, at that time.
    pub slice_count: usize,
    pub slice: Slice,
    pub seat: Seat,
    pub boot: u64,
}

/// What a replica knows of one slice's seats. Peers tell each other in every message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ShareStanding {
    pub boots: Boots,
    /// The latest of those boots whose disk was not known to lack anything. Only such a boot can
    /// have acknowledged a write, so only it makes an earlier disk an old one.
    pub sound_boots: Boots,
    /// That of the tenure in which the replica last caught up.
    pub generation: Option<Version>,
    /// While this seat stays written off, the replica holds all that the slice has acknowledged.
    pub stands_in_for: Option<Seat>,
    /// It holds all that was acknowledged by the store that lost its seat to this generation.
    pub covers: Option<Version>,
}
