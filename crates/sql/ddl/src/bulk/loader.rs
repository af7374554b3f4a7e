//! Inserts any number of rows into a table: the part of COPY and CREATE TABLE AS that stores.
//!
//! Rows are checked and encoded as they come, and kept aside. If they all fit, they become ordinary
//! writes of the transaction, in key order. If not, the load goes *private*: it closes the table's
//! table lock, copies the table to new trees, and adds the rows there. One that can't have the table to
//! itself makes ordinary writes of a part at a time, and so spills like any large transaction.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidepool_base::{Key, Row, TreeId};
use tidepool_catalog::{
    Catalog, ForeignKey, InUse, Object, Partition, PartitionBound, Table, Upkeep,
};
use tidepool_query::{Duty, Event, Spool, TableLayout};
use tidepool_txn::{EngineError, Isolation, LockMode, MAX_TRANSACTION_BYTES, RowKey};
use tidepool_types::{Result, SqlError, Value, sql_error};

use super::Parents;
use super::filler::{Activity, Filler, Runs, duplicate, insertion, whole_row};
use super::rebuild::Recipe;
use super::run::Run;
use crate::context::Ddl;

/// Leaves the rest of the transaction some room.
const ORDINARY_BYTES: usize = MAX_TRANSACTION_BYTES * 5 / 8;
/// The transaction keeps a few hundred bytes for each write, however small the write is.
const ORDINARY_ENTRIES: u64 = 500_000;
/// A table that this transaction made or emptied has its table lock closed anyway.
const ORDINARY_BYTES_IN_NEW_TABLE: usize = 1 << 20;
const BYTES_PER_PART: usize = 4 << 20;
const LOCKS_AT_ONCE: usize = 2048;

pub struct Loader {
    table: Arc<Table>,
    layout: Arc<TableLayout>,
    /// What the rows are checked against.
    catalog: Arc<Catalog>,
    runs: Runs,
    rows: u64,
    /// The most that `runs` may hold while the load is not private.
    ordinary_bytes: usize,
    may_go_private: bool,
    /// The rows whose parents are checked at the end, with only the columns of their foreign keys.
    /// A private load of an empty table needs none, since it can read them from there.
    unchecked: Option<Box<Spool>>,
    private: Option<Filler>,
    /// A private load may leave the indexes to its end, and then sort each one's entries all together.
    indexes_later: bool,
    /// Keeps its functions from altering the table.
    _in_use: Option<InUse>,
}

pub struct Loaded {
    pub rows: u64,
    /// If so, the transaction has ended.
    pub has_committed: bool,
}

impl Loader {
    /// Whether nothing needs to see the table's new rows one by one, or be put off.
    pub fn suits(layout: &TableLayout) -> bool {
        let does = |duty| {
            matches!(
                duty,
                Duty::Bounds { .. }
                    | Duty::Checks
                    | Duty::GeneratedColumns { .. }
                    | Duty::Key { .. }
                    | Duty::Parents { is_plain: true, .. }
                    | Duty::FeedEvents
                    | Duty::OwnSession
            )
        };
        layout.is_served_by(&[Event::Insert], &[], does)
            && !layout.minds_earlier_rows()
            && !(layout.calls_functions() && layout.refers_to_itself())
    }

    /// The transaction must have entered the table's table locks, or have made the table.
    /// `stays_ordinary` says that others may be reading it, or that the rows' source calls a user's function.
    pub fn new(ddl: &Ddl<'_>, layout: Arc<TableLayout>, stays_ordinary: bool) -> Loader {
        // A function could write to the trees that a private load has left.
        let (table, may_go_private) =
            (layout.table().clone(), !stays_ordinary && !layout.calls_functions());
        let is_new = ddl.session.is_new_tree(table.tree)
            && ddl.transaction.isolation() == Isolation::ReadCommitted;
        let ordinary_bytes = match () {
            () if !may_go_private => BYTES_PER_PART,
            () if can_go_on_filling(ddl, &table) => 0,
            () if is_new && ddl.host.parallelism().is_forced => 0,
            () if is_new && !ddl.transaction.has_touched(table.tree) => ORDINARY_BYTES_IN_NEW_TABLE,
            () => ORDINARY_BYTES.saturating_sub(ddl.transaction.written_bytes()),
        };
        Loader {
            runs: Runs::new(&table),
            catalog: ddl.catalog(),
            _in_use: (!may_go_private)
                .then(|| ddl.session.start_using(&[table.id.table_lock()].into())),
            // A part's parents may lie in a later part.
            unchecked: (!may_go_private && layout.refers_to_itself())
                .then(|| Box::new(Spool::new(ddl.host))),
            table,
            layout,
            rows: 0,
            ordinary_bytes,
            may_go_private,
            private: None,
            indexes_later: false,
        }
    }

    /// `values` has one for every column. Those that were not given are filled in.
    pub async fn push(&mut self, ddl: &mut Ddl<'_>, values: &mut [Value]) -> Result<()> {
        self.layout.fill_defaults(ddl.host, values).await?;
        self.push_whole(ddl, values).await
    }

    pub fn layout(&self) -> &Arc<TableLayout> {
        &self.layout
    }

    /// Whether it is private, and need not see the rows for their foreign keys.
    pub fn admits_workers(&self) -> bool {
        self.private.is_some() && self.unchecked.is_none()
    }

    /// If so, every row must be pushed, which records its event.
    pub async fn is_followed(&self, ddl: &Ddl<'_>) -> Result<bool> {
        Ok(ddl.session.followed(&ddl.transaction, &self.table).await?.is_some())
    }

    /// For a private load. Writes all that it has, and returns the trees that others may then add rows to.
    pub async fn trees_for_workers(&mut self, ddl: &Ddl<'_>) -> Result<Vec<TreeId>> {
        let filler = self.private.as_mut().expect("it is private");
        filler.flush(ddl, &mut self.runs).await?;
        Ok(filler.table.trees().take(if self.indexes_later { 1 } else { usize::MAX }).collect())
    }

    pub fn count_rows_of_workers(&mut self, rows: u64) {
        self.rows += rows;
    }

    /// For a row that has had its defaults from [`Self::layout`].
    pub async fn push_whole(&mut self, ddl: &mut Ddl<'_>, values: &mut [Value]) -> Result<()> {
        ddl.transaction.breathe().await?;
        self.layout.validate(ddl.host, values).await?;
        let key = self.table.key_of(values)?.map_or_else(|| ddl.session.new_row_key(), Ok)?;
        let runs = &mut self.runs.0;
        match self.indexes_later {
            true => runs[0].push(&key, &self.table.encode_row(values)?),
            false => {
                whole_row(ddl, &self.layout, values, &key, |tree, key, row| {
                    runs[tree].push(key, row)
                })
                .await?
            }
        }
        if let Some(followed) = ddl.session.followed(&ddl.transaction, &self.table).await? {
            followed.record(&ddl.transaction, &self.table, None, Some(values))?;
        }
        if let Some(unchecked) = &mut self.unchecked {
            Box::pin(unchecked.push(&references_in(&self.table, values))).await?;
        }
        self.rows += 1;
        let entries = self.rows * self.runs.0.len() as u64;
        match &mut self.private {
            Some(filler) => filler.relieve(ddl, &mut self.runs).await,
            None if self.runs.size_bytes() <= self.ordinary_bytes
                && (entries <= ORDINARY_ENTRIES || !self.may_go_private) =>
            {
                Ok(())
            }
            None if self.may_go_private => Box::pin(self.go_private(ddl)).await,
            None => Box::pin(self.write_with_locks(ddl)).await,
        }
    }

    async fn go_private(&mut self, ddl: &mut Ddl<'_>) -> Result<()> {
        let is_in_use = self.table.materialized.is_none()
            && ddl.session.refuse_if_in_use(self.table.id).is_err();
        if is_in_use || self.is_followed(ddl).await? {
            return self.stay_ordinary(ddl).await;
        }
        // A REFRESH has its view in use, and so could not close it again.
        let is_closed = self.table.materialized.is_some()
            && ddl.session.has_to_itself(&ddl.transaction, self.table.id);
        let closed =
            if is_closed { ddl.table(self.table.id) } else { ddl.close_table(self.table.id).await };
        let old = match closed {
            // Another load, or DDL, is waiting for this one to leave the table.
            Err(error) if error.engine == Some(EngineError::Deadlock) => {
                return self.stay_ordinary(ddl).await;
            }
            closed => closed?,
        };
        // An index may be on its way in or out, which does not wait for this load.
        if !self.fits(ddl, &old) {
            return self.stay_ordinary(ddl).await;
        }
        // An old row may lack its parent, as a replica's may, and that is no fault of this load.
        if !checked_keys(ddl, &old).is_empty() && ddl.rows_of(&old).next().await?.is_some() {
            self.put_checks_off(ddl).await?;
        }
        let mut filler = Filler::new(Table::clone(&old), Activity::Inserting);
        if !can_go_on_filling(ddl, &old) {
            ddl.renew_trees(&mut filler.table)?;
            // Their entries are copied as they are.
            filler.table.old_indexes.clone_from(&old.old_indexes);
            filler.table.old_calls.clone_from(&old.old_calls);
            self.indexes_later = ddl.host.parallelism().maintenance_workers > 1
                && !old.indexes.is_empty()
                && !old.is_temporary()
                && old.indexes.iter().all(|it| it.ready && it.upkeep == Upkeep::Full)
                && self.layout.stores_rows_by_itself();
            if self.indexes_later {
                // The entries of the rows so far will be made again, with all the others.
                self.runs.0[1..].fill_with(Run::default);
            }
            let (tables, recipe) = ((&*old, &mut filler.table), Arc::new(Recipe::Copy));
            let is_copied = ddl.build_with_workers(tables, (&self.layout, &recipe), None).await?;
            let trees = Vec::from_iter(old.trees().zip(filler.table.trees()));
            for &(from, to) in
                &trees[is_copied.into()..if self.indexes_later { 1 } else { trees.len() }]
            {
                filler.copy_tree(ddl, from, to).await?;
            }
        }
        self.private = Some(filler);
        Ok(())
    }

    /// Neither a cursor nor a subscriber's first copy could tell a private tree's new rows from its old ones.
    async fn stay_ordinary(&mut self, ddl: &mut Ddl<'_>) -> Result<()> {
        (self.may_go_private, self.ordinary_bytes) = (false, BYTES_PER_PART);
        if self.layout.refers_to_itself() {
            self.put_checks_off(ddl).await?;
        }
        self.write_with_locks(ddl).await
    }

    /// From the first row on. None may have been written yet.
    async fn put_checks_off(&mut self, ddl: &Ddl<'_>) -> Result<()> {
        let (unchecked, mut values) =
            (self.unchecked.insert(Box::new(Spool::new(ddl.host))), Vec::new());
        self.runs.0[0].close();
        for (_, row) in self.runs.0[0].sorted() {
            ddl.transaction.breathe().await?;
            values.clear();
            self.table.decode_row(row, &mut values)?;
            unchecked.push(&references_in(&self.table, &values)).await?;
        }
        Ok(())
    }

    /// Whether the entries that were made are still right for the table as it is now.
    fn fits(&self, ddl: &Ddl<'_>, now: &Table) -> bool {
        let shape = |table: &Table| {
            let mut table = table.essence();
            table.trees_mut().for_each(|tree| *tree = TreeId::default());
            table.indexes.iter_mut().for_each(|index| index.ready = false);
            table
        };
        shape(now) == shape(&self.table)
            && domains_of(&ddl.catalog(), now) == domains_of(&self.catalog, &self.table)
            && bounds_of(&ddl.catalog(), now) == bounds_of(&self.catalog, &self.table)
    }

    /// `may_commit` says that the load is all that its transaction will do.
    pub async fn finish(mut self, ddl: &mut Ddl<'_>, may_commit: bool) -> Result<Loaded> {
        let (rows, is_private) = (self.rows, self.private.is_some());
        if is_private || self.unchecked.is_some() {
            match self.private.take() {
                Some(mut filler) if self.indexes_later => {
                    filler.flush(ddl, &mut self.runs).await?;
                    let tables = (&filler.table.clone(), filler.table);
                    Box::pin(ddl.fill_trees(tables, self.layout, Recipe::LoadedIndexes, None))
                        .await?;
                }
                Some(filler) => filler.publish(ddl, self.runs).await?,
                None => self.write_with_locks(ddl).await?,
            }
            let table = ddl.table(self.table.id)?;
            for key in checked_keys(ddl, &self.table) {
                check_parents(ddl, &table, key, self.unchecked.as_deref_mut(), is_private).await?;
            }
            return Ok(Loaded { rows, has_committed: false });
        }
        let transaction = ddl.transaction.clone();
        // The session's commit is passed by, so nothing but these rows may hang on it. A default
        // can ask for the transaction's id, say, and a user's function can do anything.
        let has_committed = may_commit
            && self.may_go_private
            && ddl.host.awaits_no_commit()
            && transaction.isolation() == Isolation::ReadCommitted
            && transaction.written_bytes() == 0
            && !transaction.has_closed_table_lock();
        if !has_committed {
            return self.write_with_locks(ddl).await.map(|()| Loaded { rows, has_committed });
        }
        match self.commit_without_locks(ddl).await {
            Ok(true) => return Ok(Loaded { rows, has_committed }),
            Ok(false) => {}
            Err(error)
                if matches!(error.engine, Some(EngineError::Rerun | EngineError::Recovery)) =>
            {
                transaction.rollback();
                ddl.transaction = transaction.begin_separate()?;
                ddl.transaction.set_awaited(transaction.take_awaited()).await?;
                self.enter_again(ddl).await?;
            }
            Err(error) => return Err(error),
        }
        // Nothing was committed. Locks will tell which row is at fault, if one still is.
        self.write_with_locks(ddl).await?;
        ddl.transaction.commit().await?;
        Ok(Loaded { rows, has_committed })
    }

    /// For a transaction that takes the place of the one which has read the rows.
    async fn enter_again(&mut self, ddl: &Ddl<'_>) -> Result<()> {
        ddl.transaction.enter(self.table.id.writers_lock()).await?;
        ddl.rely_on(&[self.table.id]).await?;
        let now = ddl.table(self.table.id)?;
        if !self.fits(ddl, &now) {
            return Err(altered_concurrently(&now));
        }
        // A slot may have been made between the two.
        if let Some(followed) = ddl.session.followed(&ddl.transaction, &now).await? {
            for (_, row) in self.runs.0[0].sorted() {
                ddl.transaction.breathe().await?;
                let mut values = Vec::new();
                now.decode_row(row, &mut values)?;
                followed.record(&ddl.transaction, &now, None, Some(&values))?;
            }
        }
        self.table = now;
        Ok(())
    }

    /// Sorts the entries, and enters the table locks of the table's parents.
    async fn prepare_to_write(&mut self, ddl: &Ddl<'_>) -> Result<Arc<Table>> {
        self.runs.0.iter_mut().for_each(Run::close);
        for key in &self.table.foreign_keys {
            ddl.rely_on(&[key.parent]).await?;
        }
        Ok(self.table.clone())
    }

    /// The commit claims the keys itself, and a run of new ones as a whole. Says whether it could.
    async fn commit_without_locks(&mut self, ddl: &mut Ddl<'_>) -> Result<bool> {
        let table = self.prepare_to_write(ddl).await?;
        let mut writes = Vec::with_capacity(self.rows as usize * self.runs.0.len());
        for (tree, run) in table.trees().zip(&self.runs.0) {
            let mut last_key = None;
            for (key, row) in run.sorted() {
                ddl.transaction.breathe().await?;
                if last_key.replace(key) == Some(key) {
                    return Err(duplicate(ddl, &table, Activity::Inserting, tree, key, row));
                }
                writes.push(insertion(tree, key, row));
            }
        }
        let (mut required, mut values) = (BTreeSet::new(), Vec::new());
        for key in checked_keys(ddl, &table) {
            // A parent in the same table may be among the new rows.
            if key.parent == table.id {
                return Ok(false);
            }
            let mut parents = Parents::new(&table, key, ddl.table(key.parent)?);
            for (_, row) in self.runs.0[0].sorted() {
                ddl.transaction.breathe().await?;
                values.clear();
                table.decode_row(row, &mut values)?;
                parents.note(&values)?;
                if parents.is_full() {
                    required.extend(parents.enter_needed(ddl).await?.0);
                }
            }
            required.extend(parents.enter_needed(ddl).await?.0);
        }
        Ok(ddl.transaction.commit_load(writes, required.into_iter().collect()).await?)
    }

    /// Makes ordinary writes of the rows that it has kept aside.
    async fn write_with_locks(&mut self, ddl: &Ddl<'_>) -> Result<()> {
        let table = self.prepare_to_write(ddl).await?;
        let runs = std::mem::replace(&mut self.runs, Runs::new(&table));
        for (tree, run) in table.trees().zip(&runs.0) {
            insert_run(ddl, &table, tree, run).await?;
        }
        if self.unchecked.is_some() {
            return Ok(());
        }
        lock_parents(ddl, &table, &runs.0[0]).await
    }
}

fn domains_of<'c>(catalog: &'c Catalog, table: &Table) -> Vec<Option<&'c Object>> {
    table.live_columns().filter_map(|it| it.1.domain).map(|id| catalog.object(id)).collect()
}

/// Its own and its ancestors'. A default partition's narrow with each partition that its parent gets.
fn bounds_of(catalog: &Catalog, table: &Table) -> Vec<(PartitionBound, Option<u32>)> {
    let line = [table].into_iter().chain(catalog.ancestors_of(table.id).map(|it| &**it));
    let bound = |Partition { parent, bound, .. }: &Partition| {
        let parent = catalog.table(*parent).filter(|_| *bound == PartitionBound::Default);
        (bound.clone(), parent.map(|it| it.attachments))
    };
    line.filter_map(|it| it.partition.as_ref()).map(bound).collect()
}

fn checked_keys<'a>(ddl: &Ddl<'_>, table: &'a Table) -> &'a [ForeignKey] {
    if ddl.host.is_replica() { &[] } else { &table.foreign_keys }
}

fn altered_concurrently(table: &Table) -> SqlError {
    let name = &table.name;
    sql_error!(
        SERIALIZATION_FAILURE,
        "could not serialize access because table \"{name}\" was altered concurrently"
    )
}

/// Whether the trees that an earlier load of this transaction filled can take more from errands.
fn can_go_on_filling(ddl: &Ddl<'_>, table: &Table) -> bool {
    table.trees().all(|tree| ddl.session.is_open_tree(tree) && !ddl.transaction.has_touched(tree))
}

/// Makes ordinary writes of one tree's entries.
async fn insert_run(ddl: &Ddl<'_>, table: &Table, tree: TreeId, run: &Run) -> Result<()> {
    let may_collide = match table.indexes.iter().find(|index| index.tree == tree) {
        Some(index) => index.unique,
        None => tree == table.tree && table.primary_key.is_some(),
    };
    let mut sorted = run.sorted();
    loop {
        let batch: Vec<_> = sorted.by_ref().take(LOCKS_AT_ONCE).collect();
        if batch.is_empty() {
            return Ok(());
        }
        let keys: Vec<RowKey> =
            batch.iter().map(|&(key, _)| RowKey { tree, key: Key::from(key) }).collect();
        if may_collide {
            ddl.transaction.lock_ahead(&keys, LockMode::Update).await?;
        }
        for (key, (_, row)) in keys.iter().zip(batch) {
            ddl.transaction.breathe().await?;
            if !may_collide {
                ddl.transaction.put(key, Row::from(row))?;
            } else if !ddl.transaction.insert(key, Row::from(row)).await? {
                return Err(duplicate(ddl, table, Activity::Inserting, tree, &key.key, row));
            }
        }
    }
}

/// The row up to the last column of any foreign key, with NULL in those of none.
fn references_in(table: &Table, row: &[Value]) -> Vec<Value> {
    let columns = || table.foreign_keys.iter().flat_map(|key| &key.columns).map(|&it| it.into());
    let mut references = vec![Value::Null; columns().max().map_or(0, |last: usize| last + 1)];
    columns().for_each(|at| references[at] = row[at].clone());
    references
}

/// For the `unchecked` rows, or else all of the table. In a private load, keeping writers out of the parent stands in
/// for a lock on each of its rows. But it must not wait for them, since they may be waiting for the table.
async fn check_parents(
    ddl: &Ddl<'_>,
    table: &Table,
    key: &ForeignKey,
    unchecked: Option<&mut Spool>,
    is_private: bool,
) -> Result<()> {
    ddl.rely_on(&[key.parent]).await?;
    let parent = ddl.table(key.parent)?;
    let is_closed = key.parent == table.id && ddl.session.has_to_itself(&ddl.transaction, table.id)
        || is_private && ddl.session.try_close_to_writers(&ddl.transaction, &parent).await?;
    let parents = Parents::new(table, key, parent);
    match unchecked {
        Some(rows) => parents.check_spooled(ddl, rows, is_closed).await,
        None if is_closed => parents.read_all(ddl, ddl.rows_of(table), None).await,
        None => parents.lock_all(ddl, ddl.rows_of(table)).await,
    }
}

async fn lock_parents(ddl: &Ddl<'_>, table: &Table, rows: &Run) -> Result<()> {
    let mut values = Vec::new();
    for key in checked_keys(ddl, table) {
        let mut parents = Parents::new(table, key, ddl.table(key.parent)?);
        for (_, row) in rows.sorted() {
            ddl.transaction.breathe().await?;
            values.clear();
            table.decode_row(row, &mut values)?;
            parents.note(&values)?;
            if parents.is_full() {
                parents.lock(ddl).await?;
            }
        }
        parents.lock(ddl).await?;
    }
    Ok(())
}
