//! What a node asks of shared storage, and what it hears back.
//!
//! The quorum client turns these into messages for the stores. It retries for as long as it takes,
//! so every command is answered in the end, unless the incarnation is [`StorageEvent::Fenced`].

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Epoch, Incarnation, PageId, TreeId};

/// A commit has no space set aside if the stores have room for so many like it.
pub const AMPLE_ROOM_FACTOR: u64 = 1024;
/// See [`StorageCommand::SetAside`].
pub const SET_ASIDE_FOR: std::time::Duration = std::time::Duration::from_secs(5);

/// Numbers the entries of one log: 0, 1, 2 and so on, without gaps.
pub type LogIndex = u64;

/// Orders the writes of one page. No two different contents ever share a version.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct PageVersion {
    pub epoch: Epoch,
    pub counter: u64,
}

/// A page's bytes are opaque to the stores: an image, and the deltas appended to it since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PageWrite {
    /// Replaces any older version.
    Image(Bytes),
    /// Extends exactly the version `base`.
    Delta { base: PageVersion, bytes: Bytes },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoredPage {
    /// `bytes` is the image followed by its `deltas` deltas, in order, with nothing between.
    Present { version: PageVersion, bytes: Bytes, deltas: u32 },
    /// A quorum of stores that have lost nothing has never had this page.
    Absent,
    /// The page's tree was dropped.
    Dropped,
}

/// How much of its reserve a store with a full disk may spend on a write of a page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// None.
    #[default]
    Routine,
    /// Half. It is among the last that keep the logs from being trimmed.
    FreesLogs,
    /// Nearly all. A read or a recovery waits for it.
    Awaited,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StorageCommand {
    /// Appends the next entry, of at most 128 MiB, to the node's own log. Several may be in flight.
    Append { index: LogIndex, entry: Bytes },
    /// Has the stores keep so much space for the node's next entries, in place of what they kept before.
    /// One is in flight at a time. They keep it for [`SET_ASIDE_FOR`].
    SetAside { bytes: u64 },
    /// Asks a quorum of the stores whether the node's own log is still unsealed. It waits for no disk.
    Confirm,
    /// Entries of the node's own log below `before` are no longer needed. Not answered.
    Trim { before: LogIndex },
    /// Fences another incarnation, for its log and for all pages, and settles its log's end for
    /// good: whoever seals it, however often, gets the same end.
    Seal { log: Incarnation },
    /// Makes this node's later reads of pages fence an incarnation that another node may be the one
    /// to seal: a write that such a read misses is never acknowledged. Not answered.
    Fence { writer: Incarnation },
    /// Reads about a MiB of a log that this node sealed, from its first untrimmed entry at or
    /// after `from`. One read of a log is in flight at a time.
    ReadLog { log: Incarnation, from: LogIndex },
    /// Frees a log that the control plane has retired. Its fence stays. Not answered.
    DeleteLog { log: Incarnation },
    /// Reads the newest version that a quorum knows. If fewer than a quorum hold that version, it
    /// is written back to a quorum before the answer.
    ReadPage { page: PageId },
    /// A node has at most one read or write of a page in flight. Writes to a dropped tree succeed.
    WritePage { page: PageId, version: PageVersion, write: PageWrite },
    /// For writes that are in flight, and began as routine. It may have to be repeated. Not answered.
    Hasten { pages: BTreeMap<PageId, Urgency> },
    /// Frees all pages of a tree, for good. Not answered.
    DropTree { tree: TreeId },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StorageEvent {
    /// All entries of the node's own log below `end` are synced on a quorum.
    Durable {
        end: LogIndex,
    },
    /// If not, they keep what they kept before, or more.
    SetAside {
        is_granted: bool,
    },
    /// The log had not been sealed when [`StorageCommand::Confirm`] was given.
    Confirmed,
    Sealed {
        log: Incarnation,
    },
    /// `next` is where to go on, or `None` at the sealed end.
    LogRead {
        log: Incarnation,
        entries: Vec<Bytes>,
        next: Option<LogIndex>,
    },
    PageRead {
        page: PageId,
        stored: StoredPage,
    },
    /// The write is synced on a quorum.
    PageWritten {
        page: PageId,
    },
    /// The delta could not reach a quorum, because stores lack its base. Write an image instead,
    /// with a higher version.
    PageNeedsImage {
        page: PageId,
    },
    /// The stores refuse this incarnation. Appends not yet reported durable may or may not be.
    Fenced,
}

/// How well a node gets through to a quorum of the stores, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reach {
    /// Which shows that the stores work.
    #[default]
    Prompt,
    /// Which shows nothing either way.
    Slow,
    /// For a second or more, by its own fault or the stores'.
    Lost,
}
