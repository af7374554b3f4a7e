//! Checking foreign keys against the rows.
//!
//! A child's writer locks the parent `KeyShare`, which lets every update through but a deletion or
//! a change of the key. Those lock the parent `Update`, so they wait for all children being added,
//! and then look for children among the newest rows, whatever their own snapshot. A child that has waited
//! for its parent does not accept another row under the same key.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_base::{Key, KeyRange, RowBatch};
use tidepool_txn::{EngineError, LockMode, RowKey, Scanner, Transaction, View, WaitPolicy};
use tidepool_types::{Context, Result, Value, sql_error};

use crate::{Catalog, CatalogSession, Departure, ForeignKey, Index, ObjectId, Table};

/// A reference that a write has put in doubt. It holds if its parent exists or no child makes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Obligation {
    pub child: ObjectId,
    pub key: ObjectId,
    pub reference: Vec<Value>,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    ChildWritten,
    ParentRemoved,
    /// RESTRICT: not even a new parent with the same key will do.
    ParentRestricted,
    /// For a deferrable UNIQUE constraint: a row now has this key. Whoever takes or gives up a key
    /// locks it until the commit, so the holder of the lock can count the newest rows that have it.
    KeyTaken,
    KeyGivenUp,
}

/// A foreign key with its two tables, whose table locks the transaction has entered.
pub struct Link {
    pub child: Arc<Table>,
    pub parent: Arc<Table>,
    position: usize,
    catalog: Arc<Catalog>,
}

impl Link {
    /// `None` if the transaction has dropped the key.
    pub async fn enter(
        session: &CatalogSession,
        transaction: &Transaction,
        child: ObjectId,
        key: ObjectId,
    ) -> Result<Option<Link>> {
        let catalog = session.enter(transaction, &[child.table_lock()]).await?;
        let Some(child) = catalog.table(child).cloned() else { return Ok(None) };
        let Some(position) = child.foreign_keys.iter().position(|each| each.id == key) else {
            return Ok(None);
        };
        let parent = child.foreign_keys[position].parent;
        let catalog = session.enter(transaction, &[parent.table_lock()]).await?;
        let parent = catalog.table(parent).cloned();
        Ok(parent.map(|parent| Link { child, parent, position, catalog }))
    }

    /// Enters the partition of the parent that would hold this reference's row.
    async fn enter_holder(
        &mut self,
        session: &CatalogSession,
        transaction: &Transaction,
        reference: &[Value],
    ) -> Result<()> {
        let mut entered = self.parent.id;
        loop {
            let holder = self.key().holder(&self.catalog, &self.parent, reference).0.id;
            if std::mem::replace(&mut entered, holder) == holder {
                return Ok(());
            }
            self.catalog = session.enter(transaction, &[holder.table_lock()]).await?;
        }
    }

    pub fn key(&self) -> &ForeignKey {
        &self.child.foreign_keys[self.position]
    }

    pub fn parent_row(&self, reference: &[Value]) -> RowKey {
        self.key().parent_row(&self.catalog, &self.parent, reference)
    }

    /// A partial index has them if it leaves out only rows with a NULL in the key, which refer to nothing.
    fn has_all_children(&self, index: &Index) -> bool {
        let columns = || self.key().columns.iter().map(|&at| self.child.column(at));
        let is_implied = |part: &str| {
            let name =
                part.trim_start_matches('(').trim_end_matches(')').strip_suffix(" IS NOT NULL");
            columns().any(|it| {
                it.data_type.fields().is_none()
                    && name == Some(&tidepool_types::quote_identifier(&it.name))
            })
        };
        index.predicate.as_ref().is_none_or(|predicate| predicate.split(" AND ").all(is_implied))
    }

    /// The rows that make this reference. Writes made from now on don't count.
    pub fn children<'a>(
        &'a self,
        transaction: &Transaction,
        reference: &'a [Value],
    ) -> Children<'a> {
        let (child, key) = (&self.child, self.key());
        let value_for = |column: u16| {
            key.columns.iter().position(|&each| each == column).map(|at| &reference[at])
        };
        let own: Vec<&Value> =
            child.key_columns().iter().map_while(|&column| value_for(column)).collect();
        let mut best = (own.len(), child.tree, Table::key_from(own));
        for index in child
            .indexes
            .iter()
            .filter(|index| index.ready && self.has_all_children(index) && !index.is_inverted())
        {
            let prefix: Vec<&Value> =
                index.parts.iter().map_while(|part| value_for(part.column()?)).collect();
            if prefix.len() > best.0 {
                best = (prefix.len(), index.tree, index.key_from(prefix));
            }
        }
        let (view, (_, tree, prefix)) = (transaction.latest_view(), best);
        let scanner = view.scan(tree, KeyRange::with_prefix(prefix), false);
        Children {
            link: self,
            reference,
            view,
            scanner,
            is_index: tree != child.tree,
            batch: RowBatch::default(),
            offset: 0,
        }
    }
}

pub struct Children<'a> {
    link: &'a Link,
    reference: &'a [Value],
    view: View,
    scanner: Scanner,
    is_index: bool,
    batch: RowBatch,
    offset: usize,
}

impl Children<'_> {
    /// Locks the next child, and returns its key and its newest values.
    pub async fn lock_next(&mut self, mode: LockMode) -> Result<Option<(Key, Vec<Value>)>> {
        let transaction = self.view.transaction().clone();
        loop {
            transaction.breathe().await?;
            let Some((key, row)) = self.batch.next_from(&mut self.offset) else {
                let Some(batch) = self.scanner.next_batch(1024).await? else { return Ok(None) };
                (self.batch, self.offset) = (batch, 0);
                continue;
            };
            let key = match self.is_index {
                true => Index::table_key_of(key, row)?,
                false if self.matching(row)?.is_some() => key,
                false => continue,
            };
            let at = RowKey { tree: self.link.child.tree, key: key.into() };
            let locked = self.view.lock(&at, mode, WaitPolicy::Wait).await?;
            if locked.as_ref().is_some_and(|locked| locked.changed) {
                // A child that has moved must not be missed. One that has taken its key is a child
                // too.
                Departure::check(&self.view, &self.link.child, &at).await?;
            }
            let newest = locked.and_then(|locked| locked.row);
            match newest.map(|row| self.matching(&row)).transpose()?.flatten() {
                // An action must not change a row that the transaction's own snapshot lacks.
                Some(_) if mode.writes() && transaction.lock_newest(&at, mode).await?.changed => {
                    return Err(EngineError::ConcurrentUpdate.into());
                }
                Some(values) => return Ok(Some((at.key, values))),
                None => transaction.unlock_unused(&at).await?,
            }
        }
    }

    fn matching(&self, row: &[u8]) -> Result<Option<Vec<Value>>> {
        let mut values = Vec::with_capacity(self.link.child.columns.len());
        self.link.child.decode_row(row, &mut values)?;
        let made = self.link.key().columns.iter().map(|&position| &values[usize::from(position)]);
        Ok(made.eq(self.reference).then_some(values))
    }
}

impl CatalogSession {
    /// Fails unless the obligations hold now.
    pub async fn check_references(
        &self,
        transaction: &Transaction,
        obligations: &[Obligation],
        context: &Context,
    ) -> Result<()> {
        const LOCKS_AT_ONCE: usize = 1024;
        for batch in obligations.chunks(LOCKS_AT_ONCE) {
            let mut linked = smallvec::SmallVec::<[_; 4]>::new();
            for obligation in batch {
                transaction.breathe().await?;
                if let Cause::KeyTaken | Cause::KeyGivenUp = obligation.cause {
                    Box::pin(self.check_unique(transaction, obligation, context)).await?;
                    continue;
                }
                let mut link =
                    Link::enter(self, transaction, obligation.child, obligation.key).await?;
                if let Some(link) = link.as_mut().filter(|it| it.parent.partitioning.is_some()) {
                    Box::pin(link.enter_holder(self, transaction, &obligation.reference)).await?;
                }
                if let Some(link) = &link
                    && obligation.reference.iter().any(Value::is_null)
                {
                    let mut children = link.children(transaction, &obligation.reference);
                    match Box::pin(children.lock_next(LockMode::KeyShare)).await? {
                        Some(_) => return Err(link.key().mixed_nulls(&link.child)),
                        None => continue,
                    }
                }
                linked.extend(
                    link.map(|link| (link.parent_row(&obligation.reference), link, obligation)),
                );
            }
            let written =
                linked.iter().filter(|(.., obligation)| obligation.cause == Cause::ChildWritten);
            let holders = written.map(|(entry, link, obligation)| {
                (entry, link.key().holder(&link.catalog, &link.parent, &obligation.reference).0)
            });
            let entries: Vec<_> =
                holders.filter(|(entry, table)| entry.tree != table.tree).collect();
            let lost = match entries.is_empty() {
                true => Vec::new(),
                false => Box::pin(lock_parent_rows(transaction, &entries)).await?,
            };
            let view = transaction.view();
            if batch.len() > 1 && !transaction.is_speculating() {
                let wanted = linked
                    .iter()
                    .filter(|(.., obligation)| obligation.cause == Cause::ChildWritten);
                let parents: Vec<RowKey> = wanted.map(|(parent, ..)| parent.clone()).collect();
                Box::pin(view.require_ahead(&parents)).await?;
            }
            for (parent, link, obligation) in &linked {
                if obligation.cause != Cause::ChildWritten
                    || lost.contains(parent)
                    || !view.require(parent).await?
                {
                    Box::pin(self.check_orphans(transaction, link, obligation, context)).await?;
                }
            }
        }
        Ok(())
    }

    async fn check_unique(
        &self,
        transaction: &Transaction,
        obligation: &Obligation,
        context: &Context,
    ) -> Result<()> {
        let catalog = self.enter(transaction, &[obligation.child.table_lock()]).await?;
        let Some(table) = catalog.table(obligation.child) else { return Ok(()) };
        let Some(index) = table.index(obligation.key) else { return Ok(()) };
        let at = RowKey { tree: index.tree, key: index.key_from(&obligation.reference) };
        transaction.lock_newest(&at, LockMode::Update).await?;
        if obligation.cause == Cause::KeyGivenUp {
            return Ok(());
        }
        let mut entries =
            transaction.latest_view().scan(at.tree, KeyRange::with_prefix(at.key), false);
        let mut count = 0;
        while count < 2
            && let Some(batch) = entries.next_batch(2).await?
        {
            count += batch.len();
        }
        if count < 2 {
            return Ok(());
        }
        let (name, columns) = (&index.name, index.part_texts(table));
        let values = crate::value_list(&obligation.reference, context);
        let error = sql_error!(
            UNIQUE_VIOLATION,
            "duplicate key value violates unique constraint \"{name}\""
        )
        .with_detail(format!("Key ({columns})=({values}) already exists."))
        .with_table(catalog.name_of(table.schema), &table.name)
        .with_constraint(name);
        Err(self.discreetly(table.id, error))
    }

    async fn check_orphans(
        &self,
        transaction: &Transaction,
        link: &Link,
        obligation: &Obligation,
        context: &Context,
    ) -> Result<()> {
        let Obligation { reference, cause, .. } = obligation;
        let parent = link.parent_row(reference);
        if *cause == Cause::ParentRemoved && transaction.latest_view().get(&parent).await?.is_some()
        {
            return Ok(());
        }
        if link.children(transaction, reference).lock_next(LockMode::KeyShare).await?.is_none() {
            return Ok(());
        }
        let catalog = self.last_seen();
        Err(match cause {
            Cause::ChildWritten => self.discreetly(
                link.child.id,
                link.key().missing_parent(&catalog, &link.child, reference, context),
            ),
            _ => self.discreetly(
                link.key().parent,
                link.key().still_referenced(&catalog, &link.child, reference, context),
            ),
        })
    }
}

/// For parents that are referred to by a unique index. Locking the entries keeps the references
/// good, but a lock on the parent's row must hold up new children too. Rows go before their
/// entries. Returns the entries whose rows have given them up meanwhile.
pub async fn lock_parent_rows(
    transaction: &Transaction,
    entries: &[(&RowKey, &Table)],
) -> Result<Vec<RowKey>> {
    let (view, keys) =
        (transaction.view(), Vec::from_iter(entries.iter().map(|(at, _)| (*at).clone())));
    let row_of = |at: &RowKey, tree, entry: &[u8]| -> Result<RowKey> {
        Ok(RowKey { tree, key: Index::table_key_of(&at.key, entry)?.into() })
    };
    let (mut found, mut rows) = (Vec::new(), Vec::new());
    for ((at, table), entry) in entries.iter().zip(view.get_all(&keys).await?) {
        if let Some(entry) = entry {
            rows.push(row_of(at, table.tree, &entry)?);
            found.push(*at);
        }
    }
    let is_repeatable = transaction.fixed_snapshot().is_some();
    if !view.require_ahead(&rows).await? && !is_repeatable {
        return Ok(Vec::new());
    }
    transaction.lock_all(&rows, LockMode::KeyShare).await?;
    let changed =
        found.into_iter().cloned().zip(rows).filter(|(_, row)| view.newer_version(row).is_some());
    let (keys, rows): (Vec<_>, Vec<_>) = changed.unzip();
    let (newest, mut lost) = (transaction.latest_view().get_all(&keys).await?, Vec::new());
    for ((at, row), entry) in keys.into_iter().zip(rows).zip(newest) {
        let Some(entry) = entry else { continue };
        if view.has_lost(&row).await? || row_of(&at, row.tree, &entry)? != row {
            lost.push(at);
        }
    }
    match is_repeatable && !lost.is_empty() {
        true => Err(EngineError::ConcurrentUpdate.into()),
        false => Ok(lost),
    }
}
