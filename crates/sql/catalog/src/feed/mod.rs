//! The change feed's state, and the writers' side of it. `sql/feed/README.md` has the whole.

mod naming;
mod prepared;
mod recording;
mod relation;

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidepool_base::{Change, Field, Fields, Key, Row, Timestamp, TreeId};
use tidepool_txn::{EngineError, Premise, RowKey, TableLock, Write};
use tidepool_types::{Result, sql_error};

pub use self::naming::name_in_full;
pub(crate) use self::recording::Following;
pub use self::recording::{FeedEvent, Followed, FollowedTables, feed_lock};
pub use self::relation::{FeedAttribute, FeedName, FeedRelation, FeedRoute};
use crate::{Catalog, Errand, ObjectId, Table, stored};

/// No one enters it. Closing it raises every node's schema version, which makes writers and the scribe read [`FeedState`] again.
pub const FEED_ANNOUNCEMENT: TableLock = TableLock { space: 40, id: 1 };

const FORMAT: i64 = 1;

/// The first bytes of the keys of [`TreeId::FEED`].
#[derive(Clone, Copy)]
pub enum FeedKey {
    State = 1,
    Slot,
    /// Never has a row. It is locked by the session that is using a slot.
    SlotUser,
    Segment,
    Spill,
    Note,
    /// See [`begin_recording`].
    Recording,
    /// Where the stream ended when a loss was accepted.
    Forks,
    /// What is kept for places of backups. The feed's scribe sees to that too.
    Spool,
    /// The last that was logged for them of the time of day.
    Tick,
    /// Which slots last came from another site.
    Arrival,
}

impl FeedKey {
    pub fn of(self, rest: &[u8]) -> RowKey {
        RowKey { tree: TreeId::FEED, key: Key::from(&[&[self as u8], rest].concat()[..]) }
    }

    pub fn has(self, row: &RowKey) -> bool {
        row.tree == TreeId::FEED && row.key.first() == Some(&(self as u8))
    }
}

/// What is stored as one row of [`TreeId::FEED`].
pub trait FeedRow: Serialize + DeserializeOwned {
    fn to_row(&self) -> Row {
        Row::from_iter([Field::Integer(FORMAT), Field::Bytes(&stored::encode(self))])
    }

    fn from_row(row: &[u8]) -> Result<Self> {
        let mut fields = Fields::of(row);
        let decoded = match (fields.next(), fields.next()) {
            (Some(Field::Integer(FORMAT)), Some(Field::Bytes(it))) => postcard::from_bytes(it).ok(),
            _ => None,
        };
        decoded.ok_or_else(|| sql_error!(DATA_CORRUPTED, "a row of the change feed is unreadable"))
    }
}

/// Which tables of a database are followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Scope {
    Published,
    Everything,
}

impl Scope {
    pub fn has(self, catalog: &Catalog, table: &Table) -> bool {
        match self {
            Scope::Published => catalog.routes_of(table).next().is_some(),
            Scope::Everything => table.may_be_published(),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FeedState {
    /// Rises with every change, so that a capture which has been replaced commits nothing.
    pub revision: u64,
    /// By database. While it is empty, there is no feed.
    pub scopes: BTreeMap<ObjectId, Scope>,
    /// Every commit through this is in the stream. `None` until the capture has begun.
    pub through: Option<Timestamp>,
    /// How far the stream's positions had got when the first of the present slots was made, and how far they have now.
    pub start: u64,
    pub length: u64,
    /// Rises when commits have been missed, which ends all slots.
    pub generation: u64,
    /// Why it last rose.
    pub loss: String,
}

impl FeedRow for FeedState {}

impl FeedState {
    pub fn key() -> RowKey {
        FeedKey::State.of(&[])
    }

    pub fn decode(row: Option<Row>) -> Result<FeedState> {
        row.map_or(Ok(FeedState::default()), |row| FeedState::from_row(&row))
    }

    pub async fn read(errand: &Errand) -> Result<FeedState> {
        FeedState::decode(errand.read(FeedState::key(), None).await?)
    }

    /// Later commits, and the rows and trees that they have replaced, are still needed.
    pub fn needs_after(&self) -> Option<Timestamp> {
        (!self.scopes.is_empty()).then(|| self.through.unwrap_or_default())
    }
}

/// Whether the feed has yet to read the rows of a tree that lost its name at this time.
pub(crate) async fn needs_tree(errand: &Errand, listed: Timestamp) -> Result<bool, EngineError> {
    let state = FeedState::decode(errand.read(FeedState::key(), None).await?);
    Ok(state.is_ok_and(|state| state.needs_after().is_some_and(|after| after < listed)))
}

/// A slot goes with its database.
pub async fn database_exists(errand: &Errand, database: ObjectId) -> Result<bool> {
    match errand.read(stored::row_key(stored::SHARED, database), None).await? {
        Some(row) => Ok(stored::decode(&row)?.is_some()),
        None => Ok(database < ObjectId::FIRST_UNRESERVED),
    }
}

pub async fn names_of_roles(errand: &Errand) -> Result<Vec<String>> {
    let objects = stored::load(errand, errand.snapshot().await?, stored::SHARED).await?;
    let name =
        |object| if let crate::Object::Role(it) = object { Some(it.name.clone()) } else { None };
    Ok(objects.into_values().filter_map(name).collect())
}

/// Marks the place in the logs from which commits have their events. It comes before any is recorded.
pub async fn begin_recording(errand: Errand) -> Result<()> {
    let row = FeedKey::Recording.of(&[]);
    if errand.read(row.clone(), None).await?.is_none() {
        let mark = Write { row, change: Change::Put(Row::new()), claim: Premise::Any };
        // Full logs and full disks take it, as they take the feed's other bookkeeping.
        errand.commit_history(vec![mark]).await.map_err(EngineError::beside_client)?;
    }
    Ok(())
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Truncation {
    pub cascades: bool,
    pub restarts_sequences: bool,
}
