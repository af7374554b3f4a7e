//! What writers owe the change feed, which reads only the logs (`sql/feed/README.md`).
//!
//! Ordinary writes owe it nothing. But a log does not say why a table has got new trees, so a transaction that renews
//! some leaves a [`FeedNote`]. Before it looks whether anyone follows its database, it enters [`FEED_LOCK`], which a new slot
//! outwaits. So no slot begins before the commit of a transaction that has left no note.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidepool_base::{Field, Fields, Key, Row, Timestamp, TransactionId, TreeId};
use tidepool_txn::{EngineError, RowKey, TableLock, TableLockMode, Transaction};
use tidepool_types::{Result, sql_error};

use crate::{Catalog, CatalogSession, Errand, ObjectId, Table, stored};

pub const FEED_LOCK: TableLock = TableLock { space: 40, id: 0 };

const FORMAT: i64 = 1;
/// Notes stay in memory, so beyond this a transaction shows only its net changes.
const MOST_TRANSIENT_BYTES: usize = 8 << 20;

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

/// It commits with its transaction, and the capture deletes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedNote {
    /// These tables, given as they were until then, have got new trees.
    Renewal {
        database: ObjectId,
        #[serde(with = "tidepool_types::stored_form")]
        tables: Vec<Table>,
        truncation: Option<Truncation>,
    },
    Message {
        database: ObjectId,
        is_transactional: bool,
        prefix: String,
        content: Vec<u8>,
    },
    /// The transaction has inserted this row, and then deleted it.
    Transient {
        at: RowKey,
        row: Row,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Truncation {
    pub cascades: bool,
    pub restarts_sequences: bool,
}

impl FeedRow for FeedNote {}

impl FeedNote {
    pub fn write(&self, transaction: &Transaction) -> Result<()> {
        let unique = transaction.engine().new_tree()?.0;
        Ok(transaction.put(&FeedKey::Note.of(&unique.to_be_bytes()), self.to_row())?)
    }
}

/// What a connection knows of the feed for one transaction.
#[derive(Clone, Copy)]
pub(crate) struct Duty {
    transaction: TransactionId,
    scope: Option<Scope>,
    transient_bytes: usize,
}

impl CatalogSession {
    /// What the slots that will see this transaction follow of its database.
    pub async fn feed_scope(&self, transaction: &Transaction) -> Result<Option<Scope>> {
        Ok(self.duty_of(transaction).await?.scope)
    }

    /// Comes after the transaction has made a slot, which waits for all that have asked but its own maker.
    pub fn forget_feed_scope(&self) {
        self.feed_duty.set(None);
    }

    async fn duty_of(&self, transaction: &Transaction) -> Result<Duty> {
        transaction.enter(FEED_LOCK).await?;
        if let Some(known) = self.feed_duty.get().filter(|it| it.transaction == transaction.id()) {
            return Ok(known);
        }
        let state = FeedState::read(&Errand::begin(&self.cache.engine)?).await?;
        let scope = state.scopes.get(&self.cache.database).copied();
        let duty = Duty { transaction: transaction.id(), scope, transient_bytes: 0 };
        self.feed_duty.set(Some(duty));
        Ok(duty)
    }

    /// If so, the table's new rows must be writes of the transaction itself. If not, and the transaction has closed the
    /// table, no other can change that before it ends.
    pub async fn is_followed(&self, transaction: &Transaction, table: &Table) -> Result<bool> {
        if !table.may_be_published() {
            return Ok(false);
        }
        let Some(scope) = self.feed_scope(transaction).await? else { return Ok(false) };
        if scope.has(&*self.current().await?, table) {
            return Ok(true);
        }
        transaction.enter(self.unfollowed_loads()).await?;
        Ok(scope.has(&*self.current().await?, table))
    }

    /// Comes first in a statement that may publish more tables. It waits for the loads that the feed could not show.
    pub async fn prepare_to_publish(&self, transaction: &Transaction) -> Result<()> {
        transaction
            .hold_table_lock(self.unfollowed_loads(), TableLockMode::Exclusive, true)
            .await?;
        Ok(())
    }

    fn unfollowed_loads(&self) -> TableLock {
        TableLock { id: 1 << 32 | u64::from(self.cache.database.0), ..FEED_LOCK }
    }

    /// Whether a statement must do without workers for now. To spill for them would cost the feed the order
    /// of its rows, and they can leave no notes.
    pub async fn must_write_alone(
        &self,
        transaction: &Transaction,
        may_delete: bool,
    ) -> Result<bool> {
        let owes_notes = may_delete && transaction.written_bytes() < MOST_TRANSIENT_BYTES;
        Ok((owes_notes || !transaction.has_spilled())
            && self.feed_scope(transaction).await?.is_some())
    }

    /// Comes before a row is deleted that the transaction has inserted. Applications send events in this way, which would
    /// leave nothing in the log.
    pub async fn note_transient(
        &self,
        transaction: &Transaction,
        at: &RowKey,
        row: Row,
    ) -> Result<()> {
        if transaction.is_delegate() {
            return Ok(());
        }
        let mut duty = self.duty_of(transaction).await?;
        // The first count has those that were rolled back too.
        let bytes = duty.transient_bytes.min(transaction.written_bytes());
        if duty.scope.is_some() && bytes < MOST_TRANSIENT_BYTES {
            let before = transaction.written_bytes();
            FeedNote::Transient { at: at.clone(), row }.write(transaction)?;
            duty.transient_bytes += transaction.written_bytes() - before;
            self.feed_duty.set(Some(duty));
        }
        Ok(())
    }

    /// Comes before tables get new trees: empty ones with a `truncation`, and otherwise ones with the same rows.
    pub async fn note_renewal(
        &self,
        transaction: &Transaction,
        mut tables: Vec<Table>,
        truncation: Option<Truncation>,
    ) -> Result<()> {
        tables.retain(Table::may_be_published);
        if tables.is_empty() || self.feed_scope(transaction).await?.is_none() {
            return Ok(());
        }
        self.draft.borrow_mut().followed_trees.extend(tables.iter().flat_map(Table::trees));
        FeedNote::Renewal { database: self.cache.database, tables, truncation }.write(transaction)
    }
}
