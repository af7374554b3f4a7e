//! What a member can be asked to do below SQL, and what it answers.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_base::control::{Member, View};
use tidepool_base::storage::LogIndex;
use tidepool_base::{Change, Epoch, Incarnation, Key, KeyRange, RowBatch, Timestamp, TreeId};
use tidepool_catalog::ObjectId;
use tidepool_feed::{Arrival, Luggage};
use tidepool_txn::RowKey;

use crate::Amendment;

/// Each names the type of its answer, which comes as a `Result<_, String>`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Task {
    /// [`tidepool_catalog::Inventory`]
    Inventory,
    /// `Option<Piece>`
    Scan(TreeId, KeyRange),
    /// `Option<Key>`
    LastKey(TreeId, KeyRange),
    /// [`Mark`]
    Mark,
    /// [`tidepool_node::LogExcerpt`]
    LogExcerpt { after: Timestamp, through: Timestamp, from: LogIndex },
    /// `Option<bool>`, which is `None` if the cluster lacks some of the basis.
    Turn(Arc<Turn>, Basis),
    /// `Vec<String>`, from the database with that id.
    Query(ObjectId, String),
    /// `()`
    StartOver,
    /// `Timestamp`
    Snapshot,
    /// `Option<Verifier>`, of a role that may monitor, and log in from that address, with TLS or without.
    Verifier(String, std::net::IpAddr, bool),
    /// `Result<Vec<Option<Row>>, Refusal>`, for the first keys. The change feed holds the snapshot.
    ReadRows(Vec<RowKey>, Timestamp),
    /// `Result<bool, Refusal>`
    StoreFeed(tidepool_feed::Parcel),
    /// `()`
    EndStaleSessions,
    /// `()`, once that member, which the asker can't reach, has obeyed.
    PassOn(Member, Order),
    /// `Vec<String>`
    CheckTable { database: ObjectId, table: ObjectId },
    /// `bool`: whether the node is waiting for more, in order to stop.
    Shipped(Shipped),
    /// [`crate::Spool`]
    Spool,
    /// `Option<(bool, Spool)>`, which is `None` if the stores have no room for the changes.
    AmendSpool(Amendment, Vec<(RowKey, Change)>),
    /// `()`
    Tick,
    /// `()`, once no client can commit anything more on this shard.
    EndWriters,
    /// `()`. No other site had taken over when that epoch began.
    Clear(Epoch),
    /// `bool`
    IsCleared,
    /// What [`Luggage::weigh`] gives.
    WeighSlots,
    /// [`Luggage`]
    PackSlots,
    /// `()`
    UnpackSlots(Arc<Luggage>, Arrival),
    /// `()`. Another site has claimed the place. The last release hangs up, so nothing may wait for this or the next.
    Withhold,
    /// `i64`, the later of that time of day and the latest that SQL has read.
    ShareTime(i64),
}

/// What `backup --follow` keeps telling every node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shipped {
    /// Of its cursor.
    pub tag: u32,
    /// The place has stored every commit up to this.
    pub through: Timestamp,
    pub goes_on: bool,
}

/// A [`Task`] that no member may miss.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Order {
    EndStaleSessions,
    EndWriters,
    StartOver,
}

/// The rows of a tree from `start` up to `next`, as of one snapshot.
#[derive(Debug, Serialize, Deserialize)]
pub struct Piece {
    pub tree: TreeId,
    pub start: Key,
    /// `None` at the end of the range that was asked for.
    pub next: Option<Key>,
    pub snapshot: Timestamp,
    pub rows: RowBatch,
}

/// A transaction that checks nothing, and that happens once however often it is asked for. Its lane
/// keeps the number of the last turn taken, and only a higher one is committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Turn {
    pub lane: Key,
    /// From 1.
    pub number: u64,
    pub changes: Vec<(RowKey, Change)>,
    pub overlap: Overlap,
}

/// By lane, the numbers of earlier turns without which a [`Turn`] must not be taken.
pub type Basis = BTreeMap<Key, u64>;

/// Lets a [`Turn`] be sent while those before it are under way.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Overlap {
    /// Names some turns that were made to follow one another.
    pub wave: u64,
    /// If it is not the first of those: how many of its first changes it may lock at once. It then commits only right after the one before.
    pub ahead: Option<usize>,
}

/// A point in the order of commits, with what is needed to find all commits up to it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Mark {
    /// At or above every commit acknowledged before the question. All up to it are durable.
    pub through: Timestamp,
    /// Names every shard that made those commits, unless their log has been retired.
    pub view: View,
    pub newest_incarnation: Incarnation,
}
