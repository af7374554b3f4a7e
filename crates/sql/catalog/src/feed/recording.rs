//! What writers owe the change feed: an event for each change of a table that some slot follows.
//!
//! **Invariant.** A writer enters its database's [`feed_lock`] before it looks whether there is a slot. A new slot raises the
//! schema version, and then outwaits that lock. So no slot begins before the commit of a transaction that has left an event out.
//!
//! **Invariant.** A row's writers go by publications in the order of their commits, or the feed would show one and skip the next. A change of
//! publications waits for no writer. So a writer asks once it has the row, and if it only assumes or shares that, the answer is a premise.
//! A prepared transaction that shares a row asks again at its commit (`prepared.rs`).

use std::borrow::Cow;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tidepool_base::{Edits, Increment, Row, TransactionId};
use tidepool_txn::{Reliance, RowKey, SchemaVersion, Source, TableLock, TopicSet, Transaction};
use tidepool_types::{Result, Value, bail};

use super::{
    FEED_ANNOUNCEMENT, FeedRelation, FeedState, Scope, Truncation, begin_recording, name_in_full,
};
use crate::{
    Catalog, CatalogCache, CatalogSession, Errand, ObjectId, ReplicaIdentity, Table, stored,
};

pub fn feed_lock(database: ObjectId) -> TableLock {
    TableLock { id: 1 << 32 | u64::from(database.0), ..FEED_ANNOUNCEMENT }
}

/// The body of a [`tidepool_txn::RecordedEvent`]. The subject of a row's event is its table's encoded [`FeedRelation`].
#[derive(Debug, Serialize, Deserialize)]
pub enum FeedEvent {
    Insert(Row),
    /// An old row has only its replica identity. An update has none if a subscriber can find the row without.
    Update {
        old: Option<Row>,
        new: Row,
    },
    Delete(Row),
    /// An update whose rows are given as edits of the one that the transaction has found, or will find at its commit.
    Increment {
        at: RowKey,
        old: Option<Edits>,
        new: Edits,
    },
    Truncate(Vec<Arc<[u8]>>, Truncation),
    Message {
        database: ObjectId,
        is_transactional: bool,
        prefix: String,
        content: Vec<u8>,
    },
}

impl FeedEvent {
    /// For one that is about no row.
    pub fn record(&self, transaction: &Transaction) -> Result<()> {
        Ok(transaction.record(None, stored::encode(self))?)
    }
}

/// A table whose changes must be recorded, as it is now.
#[derive(Serialize, Deserialize)]
pub struct Followed {
    description: Arc<[u8]>,
    /// `None` for REPLICA IDENTITY FULL.
    identity: Option<Vec<u16>>,
    /// If its rows name objects.
    #[serde(skip)]
    names: Option<Arc<Catalog>>,
}

impl PartialEq for Followed {
    fn eq(&self, other: &Followed) -> bool {
        (&self.description, &self.identity) == (&other.description, &other.identity)
    }
}

impl Followed {
    fn of(table: &Table, scope: Scope, catalog: &Arc<Catalog>) -> Option<Followed> {
        let table = catalog.table(table.id).map_or(table, |newest| newest);
        let is_full = table.annotations.replica_identity == ReplicaIdentity::Full;
        scope.has(catalog, table).then(|| Followed {
            description: FeedRelation::describe(catalog, table).into(),
            identity: (!is_full).then(|| table.identity_columns().unwrap_or_default()),
            names: table.names_objects().then(|| catalog.clone()),
        })
    }

    /// A worker lacks the names that its leader has given.
    pub fn suits_workers(&self) -> bool {
        self.names.is_none()
    }

    fn with_present_names<'a>(&self, table: &Table, row: &'a [Value]) -> Cow<'a, [Value]> {
        let Some(catalog) = &self.names else { return row.into() };
        let mut row = row.to_vec();
        for (value, column) in row.iter_mut().zip(&table.columns) {
            name_in_full(value, &column.data_type, &[catalog]);
        }
        row.into()
    }

    /// Comes right after the write.
    pub fn record(
        &self,
        transaction: &Transaction,
        table: &Table,
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) -> Result<()> {
        let rows = [old, new].map(|row| row.map(|row| self.with_present_names(table, row)));
        let [old, new] = rows.each_ref().map(Option::as_deref);
        let event = match (old.map(|old| self.identity_of(table, old)).transpose()?, new) {
            (None, Some(new)) => FeedEvent::Insert(table.encode_row(new)?),
            (Some(old), Some(new)) => {
                let is_needed = self.identity.is_none() || old != self.identity_of(table, new)?;
                FeedEvent::Update { old: is_needed.then_some(old), new: table.encode_row(new)? }
            }
            (Some(old), None) => FeedEvent::Delete(old),
            (None, None) => unreachable!("a write has a row"),
        };
        Ok(transaction.record(Some(self.description.clone()), stored::encode(&event))?)
    }

    fn identity_of(&self, table: &Table, row: &[Value]) -> Result<Row> {
        let Some(columns) = &self.identity else { return table.encode_row(row) };
        let mut values = vec![Value::Null; row.len()];
        columns.iter().map(|&at| usize::from(at)).for_each(|at| values[at] = row[at].clone());
        table.encode_row(&values)
    }
}

pub type FollowedTables = FxHashMap<ObjectId, Option<Arc<Followed>>>;

/// What a connection has found out about its tables.
#[derive(Default)]
pub(crate) struct Following {
    /// The catalog's edition and the scope for which `tables` hold.
    basis: Option<(u64, Scope)>,
    tables: FollowedTables,
    /// A worker can't see its leader's DDL, so it has been told.
    is_lent: bool,
    /// The tables in which a transaction has added to a row, each with the committed catalog of the first time.
    incremented: Vec<(TransactionId, Arc<Table>, Arc<Catalog>)>,
}

impl CatalogSession {
    /// What the slots that will see this transaction follow of its database. It costs no message while the schema version stands.
    #[inline]
    pub async fn feed_scope(&self, transaction: &Transaction) -> Result<Option<Scope>> {
        let version = transaction.enter(feed_lock(self.cache.database)).await?;
        self.cache.feed_scope_since(version).await
    }

    /// By the definitions and publications of this moment, the transaction's own included. So ask for each change.
    #[inline]
    pub async fn followed(
        &self,
        transaction: &Transaction,
        table: &Table,
    ) -> Result<Option<Arc<Followed>>> {
        if !table.may_be_published() {
            return Ok(None);
        } else if self.following.borrow().is_lent {
            return Ok(self.following.borrow().tables.get(&table.id).cloned().flatten());
        }
        match self.feed_scope(transaction).await? {
            Some(scope) => {
                transaction.observe_now(Source::Definitions);
                Box::pin(self.followed_in(scope, table)).await
            }
            None => Ok(None),
        }
    }

    /// [`Transaction::increment`], with its event if the table is followed.
    #[inline]
    pub async fn increment(
        &self,
        transaction: &Transaction,
        table: &Arc<Table>,
        at: &RowKey,
        increment: Increment,
        is_declared: bool,
    ) -> Result<bool> {
        let may_be_followed = table.may_be_published()
            && (self.following.borrow().is_lent || self.feed_scope(transaction).await?.is_some());
        if !may_be_followed {
            return Ok(transaction.increment(at, increment, is_declared).await?);
        } else if table.names_objects() {
            // Only a writer that has the row can name them.
            return Ok(false);
        }
        let expects_event = self.followed(transaction, table).await?.is_some();
        let describe = async |earlier, edits| {
            let followed = self.followed(transaction, table).await?;
            self.note_increment(transaction, table);
            Ok(followed.map(|followed| {
                let old = followed.identity.is_none().then_some(earlier);
                let event = FeedEvent::Increment { at: at.clone(), old, new: edits };
                (followed.description.clone(), stored::encode(&event))
            }))
        };
        Box::pin(transaction.increment_and_record(
            at,
            increment,
            is_declared,
            expects_event,
            describe,
        ))
        .await
    }

    fn note_increment(&self, transaction: &Transaction, table: &Arc<Table>) {
        let incremented = &mut self.following.borrow_mut().incremented;
        incremented.retain(|(writer, ..)| *writer == transaction.id());
        if incremented.iter().all(|(_, known, _)| known.id != table.id) {
            incremented.push((transaction.id(), table.clone(), self.cache.last_seen()));
        }
    }

    /// For a transaction that is about to commit. Its deferred and lazy increments take their turns only now.
    #[inline]
    pub(crate) async fn confirm_shared_increments(&self, transaction: &Transaction) -> Result<()> {
        let is_own = |it: &(TransactionId, _, _)| it.0 == transaction.id();
        if !transaction.shares_rows()
            || !self.following.borrow().incremented.first().is_some_and(is_own)
        {
            return Ok(());
        }
        let Some(scope) = Box::pin(self.feed_scope(transaction)).await? else { return Ok(()) };
        // A session with definitions of its own relies on the whole database, and may be unable to run again. So it notes just what this asks.
        let asked = self.has_overlay().then(Arc::<TopicSet>::default);
        let narrow = asked.clone().map(|it| Reliance::Topics(self.cache.database.0, it));
        transaction.rely_on_definitions_until_commit(&narrow.unwrap_or_else(|| self.reliance()));
        let mut now = Box::pin(self.cache.current()).await?;
        if let Some(asked) = asked {
            now = Arc::new(now.noting_in(asked));
        }
        for (_, table, then) in &self.following.borrow().incremented {
            if !Arc::ptr_eq(then, &now)
                && Followed::of(table, scope, then) != Followed::of(table, scope, &now)
            {
                bail!(
                    SERIALIZATION_FAILURE,
                    "could not serialize access because the publications of \"{}\" have changed since an increment",
                    table.name
                );
            }
        }
        Ok(())
    }

    async fn followed_in(&self, scope: Scope, table: &Table) -> Result<Option<Arc<Followed>>> {
        let catalog = self.current().await?;
        let Following { basis, tables, .. } = &mut *self.following.borrow_mut();
        if basis.replace((catalog.edition(), scope)) != *basis {
            tables.clear();
        }
        let describe = || Followed::of(table, scope, &catalog).map(Arc::new);
        Ok(tables.entry(table.id).or_insert_with(describe).clone())
    }

    /// What workers must know that write to these tables.
    pub async fn followed_among(
        &self,
        transaction: &Transaction,
        tables: impl Iterator<Item = &Table>,
    ) -> Result<FollowedTables> {
        let mut all = FollowedTables::default();
        for table in tables.filter(|table| table.may_be_published()) {
            let Some(scope) = self.feed_scope(transaction).await? else { break };
            all.insert(table.id, self.followed_in(scope, table).await?);
        }
        Ok(all)
    }

    /// For a worker, with what [`Self::followed_among`] has told its leader.
    pub fn follow_as_told(&self, tables: FollowedTables) {
        self.following.replace(Following { tables, is_lent: true, ..Following::default() });
    }

    pub async fn record_truncation(
        &self,
        transaction: &Transaction,
        tables: &[Arc<Table>],
        truncation: Truncation,
    ) -> Result<()> {
        let mut descriptions = Vec::new();
        for table in tables {
            let followed = self.followed(transaction, table).await?;
            descriptions.extend(followed.map(|it| it.description.clone()));
        }
        if descriptions.is_empty() {
            return Ok(());
        }
        FeedEvent::Truncate(descriptions, truncation).record(transaction)
    }
}

impl CatalogCache {
    #[inline]
    pub(super) async fn feed_scope_since(&self, version: SchemaVersion) -> Result<Option<Scope>> {
        match self.feed_scope_at(version) {
            Some(scope) => Ok(scope),
            None => Box::pin(self.read_feed_scope(version)).await,
        }
    }

    #[inline]
    fn feed_scope_at(&self, version: SchemaVersion) -> Option<Option<Scope>> {
        self.feed_scope.get().filter(|known| known.0 >= version).map(|known| known.1)
    }

    /// Goes along with each reading of the catalog, so that a writer asks nothing where there is no slot. If it fails, one will.
    pub(crate) async fn rule_out_feed(&self, version: SchemaVersion) -> Result<()> {
        let state = FeedState::read(&Errand::begin(&self.engine)?).await?;
        if !state.scopes.contains_key(&self.database) {
            self.feed_scope.set(Some((version, None)));
        }
        Ok(())
    }

    async fn read_feed_scope(&self, wanted: SchemaVersion) -> Result<Option<Scope>> {
        let reading = self.loading.take(async |()| {
            if let Some(scope) = self.feed_scope_at(wanted) {
                return Ok(scope);
            }
            let (errand, version) = (Errand::begin(&self.engine)?, self.engine.schema_version());
            let scope = FeedState::read(&errand).await?.scopes.get(&self.database).copied();
            if scope.is_some() {
                begin_recording(errand).await?;
            }
            self.feed_scope.set(Some((version, scope)));
            Ok(scope)
        });
        reading.await
    }
}
