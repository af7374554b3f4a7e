//! What nodes and stores say to each other.
//!
//! A node sends numbered [`Call`]s, each a batch of requests. The store answers every call with
//! one [`Reply`], once all that the reply reveals is synced. So a read may overtake a write, or
//! another read that waits for the disk. Any frame may be lost, repeated or late: every request is
//! idempotent, and every response states a fact that stays true for as long as the store's boot
//! lasts.

use std::sync::Arc;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidepool_base::storage::{LogIndex, PageVersion, PageWrite, Urgency};
use tidepool_base::{ClusterId, Incarnation, Moment, PageId, StoreId, TreeId};

use crate::map::{FEW_STORES, Version};
use crate::{COPIES, RangeSet, Slice, StoreMap};

/// The first byte of every frame.
pub const VERSION: u8 = 5;
pub const MAX_ENTRY_BYTES: usize = 128 << 20;
/// A read of a log stops at the first entry that takes it past this size.
pub const RUN_BYTES: usize = 1 << 20;

/// For each seat of a slice, the number of the latest boot that the sender has heard of.
///
/// A store that boots may have forgotten what it acknowledged. It tells its peers its new number
/// before it copies from them, and they pass that on in every reply. So a node never completes a
/// quorum with one acknowledgment from before the copying and one from after it.
///
/// Boots have even numbers. An odd one means that the store's peers have written it off.
pub type Boots = [u64; COPIES];

/// Below every boot of a seat's holder in that generation, and above those of earlier holders.
pub fn boot_before(generation: Version) -> u64 {
    u64::from(generation) << 32
}

/// Which map the sender has, and the map itself if the receiver is not known to have it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapNews {
    pub cluster: Option<ClusterId>,
    pub version: Version,
    pub whole: Option<Arc<StoreMap>>,
}

impl MapNews {
    pub fn of(map: &Arc<StoreMap>, receivers_version: Version) -> MapNews {
        let whole = (receivers_version < map.version).then(|| map.clone());
        MapNews { cluster: map.cluster, version: map.version, whole }
    }

    /// Leaves a large map out until `next`, which is kept for each receiver. One that is behind with its input would
    /// otherwise get a copy with every frame, and fall further behind.
    pub fn ration<'kept>(&mut self, now: Moment, next: impl FnOnce() -> &'kept mut Moment) {
        if self.whole.as_ref().is_some_and(|map| map.stores.len() > FEW_STORES) {
            match next() {
                next if now < *next => self.whole = None,
                next => *next = now + std::time::Duration::from_millis(500),
            }
        }
    }
}

/// No boot has an odd number. A store's peers give it one when they take it for dead.
pub fn is_written_off(boot: u64) -> bool {
    boot % 2 == 1
}

/// How far a store's disk has come: a number that rises with its boots, and a count of its synced batches.
/// A store that hears of more than its disk has knows that the disk is old.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Progress {
    pub boot: u64,
    pub batches: u64,
}

/// Pairs a response with its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u64);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub number: u64,
    pub map: MapNews,
    /// For the slices in which the store has answered for an earlier boot, or not at all.
    pub boots: Vec<(Slice, Boots)>,
    /// The most that the node has heard of this store, and of others in turn.
    pub progress: SmallVec<[(StoreId, Progress); COPIES]>,
    /// Incarnations to fence before the requests are served. This is how a read fences.
    pub fenced: RangeSet,
    pub requests: Vec<(Ticket, Request)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    pub number: u64,
    /// The store is working on no call below this. If one is unanswered, it or its reply was lost.
    pub oldest_owed: u64,
    pub map: MapNews,
    pub progress: Progress,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Served {
        /// How many the lane has in the store's map.
        slice_count: usize,
        /// The slices that it serves, in order. Its responses count only for those.
        seats: SmallVec<[(Slice, Boots); 1]>,
        /// Its disk is full, so it passes over routine page writes, and soon over all data.
        is_full: bool,
        /// The largest write that it has space for, unless that is beyond any worry.
        room: Option<u64>,
        responses: Vec<(Ticket, Response)>,
    },
    /// The store has no say for now. `reason` completes a sentence that starts with its name.
    Abstained {
        reason: String,
    },
    Fenced,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// To the caller's own log, whose entries below `durable` are on a quorum already.
    Append {
        index: LogIndex,
        entry: Bytes,
        durable: LogIndex,
    },
    Trim {
        before: LogIndex,
    },
    /// The four steps of sealing. Each fences the log's writer and is answered by
    /// [`Response::Log`].
    Promise {
        log: Incarnation,
        ballot: Ballot,
    },
    Copy {
        log: Incarnation,
        run: Run,
    },
    Accept {
        log: Incarnation,
        proposal: Proposal,
    },
    Settle {
        log: Incarnation,
        end: LogIndex,
    },
    ReadLog {
        log: Incarnation,
        from: LogIndex,
        end: LogIndex,
    },
    /// Also fences their writers.
    DeleteLogs {
        logs: RangeSet,
    },
    /// Asks only for an acknowledgment of [`Call::fenced`].
    Fence,
    ReadPage {
        page: PageId,
        with_bytes: bool,
    },
    WritePage {
        page: PageId,
        piece: Piece,
        urgency: Urgency,
    },
    DropTree {
        tree: TreeId,
    },
    /// For the caller's own log. It is answered by [`Response::Done`] or [`Response::NoSpace`].
    SetAside {
        bytes: u64,
    },
    /// Asks only whether the caller is fenced, of a store that serves its log.
    Confirm,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// For a page: the store holds that version or a later one.
    Done,
    /// The store holds every entry from the append's `durable` up to `end`.
    Appended {
        end: LogIndex,
    },
    Trimmed {
        before: LogIndex,
    },
    Log(Box<LogState>),
    /// Starts at the first untrimmed entry asked for. Empty if the store lacks that one.
    Entries(Run),
    Page(PageCopy),
    /// The store lacks the version that the write would extend.
    Lacking,
    NoSpace,
}

/// Consecutive entries of a log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub first: LogIndex,
    pub entries: Vec<Bytes>,
}

impl Run {
    pub fn end(&self) -> LogIndex {
        self.first.saturating_add(self.entries.len() as u64)
    }
}

/// Orders the attempts to seal one log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u32,
    pub sealer: Incarnation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Proposal {
    pub ballot: Ballot,
    pub end: LogIndex,
}

/// What a store knows about a log, apart from its entries. Every field only ever rises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogMarks {
    pub trimmed: LogIndex,
    /// The writer knew all entries below this to be on a quorum.
    pub durable: LogIndex,
    pub promised: Ballot,
    pub accepted: Option<Proposal>,
    /// The end that a quorum is known to have accepted.
    pub settled: Option<LogIndex>,
}

impl LogMarks {
    /// Of a log that was deleted: there is nothing to agree on and nothing to read.
    pub fn of_deleted() -> LogMarks {
        LogMarks { trimmed: LogIndex::MAX, settled: Some(0), ..LogMarks::default() }
    }

    pub fn merged(self, other: LogMarks) -> LogMarks {
        LogMarks {
            trimmed: self.trimmed.max(other.trimmed),
            durable: self.durable.max(other.durable),
            promised: self.promised.max(other.promised),
            accepted: self.accepted.max(other.accepted),
            settled: self.settled.max(other.settled),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogState {
    pub marks: LogMarks,
    pub held: RangeSet,
    /// Entries that the store once held and can't read. About these it has no say.
    pub lost: RangeSet,
}

/// A stretch of a page's history: from nothing, or from the version `base`, up to `version`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub base: Option<PageVersion>,
    pub version: PageVersion,
    /// How many deltas `bytes` holds, after the image if there is no base.
    pub deltas: u32,
    pub bytes: Bytes,
}

impl Piece {
    pub fn of(version: PageVersion, write: PageWrite) -> Piece {
        match write {
            PageWrite::Image(bytes) => Piece { base: None, version, deltas: 0, bytes },
            PageWrite::Delta { base, bytes } => {
                assert!(base < version, "a delta raises the version");
                Piece { base: Some(base), version, deltas: 1, bytes }
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PageCopy {
    Absent,
    Dropped,
    /// The store has this version, and did not send it.
    Held(PageVersion),
    /// The store had this version, and can't read it.
    Lost(PageVersion),
    Sent(Piece),
}

impl PageCopy {
    /// Whether a write of `version` is as good as done.
    pub fn covers(&self, version: PageVersion) -> bool {
        match self {
            PageCopy::Dropped => true,
            PageCopy::Held(held) | PageCopy::Sent(Piece { version: held, .. }) => *held >= version,
            PageCopy::Absent | PageCopy::Lost(_) => false,
        }
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("the other end speaks version {0} of the storage protocol, and this end {VERSION}")]
    Version(u8),
    #[error("a storage frame is malformed")]
    Malformed,
}

/// `size_hint` saves growing the buffer; it need not be exact.
pub fn encode(message: &impl Serialize, size_hint: usize) -> Bytes {
    let mut frame = Vec::with_capacity(size_hint + 64);
    frame.push(VERSION);
    postcard::to_io(message, &mut frame).expect("a message can be encoded");
    frame.into()
}

pub fn decode<Message: DeserializeOwned>(frame: &[u8]) -> Result<Message, FrameError> {
    match frame.split_first() {
        Some((&VERSION, body)) => match postcard::take_from_bytes(body) {
            Ok((message, [])) => Ok(message),
            _ => Err(FrameError::Malformed),
        },
        Some((&other, _)) => Err(FrameError::Version(other)),
        None => Err(FrameError::Malformed),
    }
}

/// More than the encoding of any request or response adds to its payload.
const OVERHEAD_BYTES: usize = 64;

impl Request {
    /// The incarnation that a store fences before it serves this.
    pub fn fences(&self) -> Option<RangeSet> {
        match *self {
            Request::Promise { log, .. }
            | Request::Copy { log, .. }
            | Request::Accept { log, .. }
            | Request::Settle { log, .. } => Some(RangeSet::only(log.0.into())),
            Request::DeleteLogs { ref logs } => Some(logs.clone()),
            _ => None,
        }
    }

    pub fn size_bytes(&self) -> usize {
        OVERHEAD_BYTES
            + match self {
                Request::Append { entry, .. } => entry.len(),
                Request::Copy { run, .. } => run.entries.iter().map(Bytes::len).sum(),
                Request::WritePage { piece, .. } => piece.bytes.len(),
                _ => 0,
            }
    }
}

impl Response {
    /// The entries or the page in it.
    pub fn payload_bytes(&self) -> usize {
        match self {
            Response::Entries(run) => run.entries.iter().map(Bytes::len).sum(),
            Response::Page(PageCopy::Sent(piece)) => piece.bytes.len(),
            _ => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_release_is_understood() {
        tidepool_fuzz::recorded_message::<Call>("store-calls");
        tidepool_fuzz::recorded_message::<Reply>("store-replies");
    }
}
