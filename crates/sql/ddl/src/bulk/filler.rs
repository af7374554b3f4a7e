//! Fills a table's unpublished trees, through errands that each commit a little.

use std::collections::VecDeque;
use std::pin::Pin;

use tidepool_base::{Change, Key, Row, RowBatch, TreeId};
use tidepool_catalog::{Errand, Index, ObjectId, Table, Upkeep};
use tidepool_query::TableLayout;
use tidepool_txn::{EngineError, Premise, RowKey, Write};
use tidepool_types::{Result, SqlError, Value, sql_error};

use super::rows::TreeRows;
use super::run::Run;
use crate::context::Ddl;

/// One errand's share. The node handles a commit in one piece, so this bounds its pauses.
const COMMIT_BYTES: usize = 256 << 10;
/// A worker's, while short transactions run beside it. Less would not count as bulk in the log.
pub const GENTLE_COMMIT_BYTES: usize = 48 << 10;
const COMMIT_ENTRIES: usize = 4096;
/// A split of the tail takes two writes in a row, and gives a page to each commit that is waiting.
pub const COMMITS_IN_FLIGHT: usize = 12;
/// Keys that arrive out of order are collected up to this much, for all trees together. The longer
/// a sorted run, the more entries go to each leaf that it visits.
pub const UNSORTED_BYTES: usize = 32 << 20;

/// Entries on their way to a table's trees, in the order of [`Table::trees`].
pub struct Runs(pub Vec<Run>);

impl Runs {
    pub fn new(table: &Table) -> Runs {
        Runs(table.trees().map(|_| Run::default()).collect())
    }

    pub fn size_bytes(&self) -> usize {
        self.0.iter().map(Run::size_bytes).sum()
    }
}

/// Makes a complete row's entries, each with the position of its tree among the table's.
pub async fn whole_row(
    ddl: &mut Ddl<'_>,
    layout: &TableLayout,
    values: &[Value],
    key: &[u8],
    mut take: impl FnMut(usize, &[u8], &[u8]),
) -> Result<()> {
    let table = layout.table();
    take(0, key, &table.encode_row(values)?);
    for index in (0..table.indexes.len()).filter(|&at| table.indexes[at].upkeep == Upkeep::Full) {
        index_entries(ddl, layout, index, (key, values), &mut take).await?;
    }
    Ok(())
}

/// The same, for one index.
pub async fn index_entries(
    ddl: &mut Ddl<'_>,
    layout: &TableLayout,
    index: usize,
    (key, values): (&[u8], &[Value]),
    take: &mut impl FnMut(usize, &[u8], &[u8]),
) -> Result<()> {
    let (entries, list) = layout.listed_entries(ddl.host, index, values, key).await?;
    entries.iter().for_each(|entry| take(index + 1, &entry.key, &entry.row));
    if let Some(list) = list {
        let table = layout.table();
        let at = table.trees().position(|it| Some(it) == table.indexes[index].reverse_tree);
        take(at.expect("it has a list"), key, &list.encode()?);
    }
    Ok(())
}

/// What a duplicate key is a failure of.
#[derive(Clone, Copy)]
pub enum Activity {
    Inserting,
    Indexing,
}

pub struct Filler {
    /// The definition to publish.
    pub table: Table,
    activity: Activity,
    commits: Commits,
    /// Written to trees that the catalog's definition of the table does not name.
    unpublished_bytes: u64,
}

struct Commit {
    tree: TreeId,
    entries: RowBatch,
    all_absent: Pin<Box<dyn Future<Output = Result<bool, EngineError>>>>,
}

/// The errands that are in flight, oldest first.
#[derive(Default)]
pub struct Commits(VecDeque<Commit>);

impl Commits {
    /// Many workers keep the owners busy with few each, and payments share their logs.
    pub const FOR_A_WORKER: usize = 3;

    pub fn start(&mut self, ddl: &Ddl<'_>, tree: TreeId, entries: RowBatch) -> Result<()> {
        let writes = entries.iter().map(|(key, row)| insertion(tree, key, row)).collect();
        let all_absent = Box::pin(Errand::begin(ddl.transaction.engine())?.commit(writes));
        self.0.push_back(Commit { tree, entries, all_absent });
        Ok(())
    }

    /// Stops at one that is refused, and returns its entries.
    pub async fn wait_until_at_most(&mut self, most: usize) -> Result<Option<(TreeId, RowBatch)>> {
        while self.0.len() > most
            && let Some(Commit { tree, entries, all_absent }) = self.0.pop_front()
        {
            if !all_absent.await? {
                return Ok(Some((tree, entries)));
            }
        }
        Ok(None)
    }
}

pub fn insertion(tree: TreeId, key: &[u8], row: &[u8]) -> Write {
    let (at, change) = (RowKey { tree, key: Key::from(key) }, Change::Put(Row::from(row)));
    Write { row: at, change, claim: Premise::Absent }
}

impl Filler {
    pub fn new(table: Table, activity: Activity) -> Filler {
        Filler { table, activity, commits: Commits::default(), unpublished_bytes: 0 }
    }

    /// Writes out the runs that have grown long enough.
    #[inline]
    pub async fn relieve(&mut self, ddl: &Ddl<'_>, runs: &mut Runs) -> Result<()> {
        let is_full = runs.size_bytes() >= UNSORTED_BYTES;
        let is_ripe =
            |run: &Run| is_full || (run.is_in_order() && run.size_bytes() >= COMMIT_BYTES);
        if runs.0.iter().any(is_ripe) {
            Box::pin(self.write_runs(ddl, runs, is_ripe)).await?;
        }
        Ok(())
    }

    async fn write_runs(
        &mut self,
        ddl: &Ddl<'_>,
        runs: &mut Runs,
        is_ripe: impl Fn(&Run) -> bool,
    ) -> Result<()> {
        let trees: Vec<TreeId> = self.table.trees().collect();
        for (tree, run) in trees.into_iter().zip(&mut runs.0).filter(|(_, run)| is_ripe(run)) {
            let mut run = std::mem::take(run);
            run.close();
            let (mut batch, mut last_key) = (RowBatch::default(), None);
            for (key, row) in run.sorted() {
                ddl.transaction.breathe().await?;
                if last_key.replace(key) == Some(key) {
                    return Err(duplicate(ddl, &self.table, self.activity, tree, key, row));
                }
                batch.push(key, row);
                if is_enough(&batch) {
                    self.commit(ddl, tree, std::mem::take(&mut batch)).await?;
                }
            }
            self.commit(ddl, tree, batch).await?;
        }
        Ok(())
    }

    pub async fn copy_tree(&mut self, ddl: &Ddl<'_>, from: TreeId, to: TreeId) -> Result<()> {
        let (mut rows, mut batch) = (TreeRows::new(ddl, from), RowBatch::default());
        while let Some((key, row)) = rows.next().await? {
            batch.push(key, row);
            if is_enough(&batch) {
                self.commit(ddl, to, std::mem::take(&mut batch)).await?;
            }
        }
        self.commit(ddl, to, batch).await
    }

    async fn commit(&mut self, ddl: &Ddl<'_>, tree: TreeId, entries: RowBatch) -> Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        if !ddl.session.is_open_tree(tree) {
            ddl.session.open_tree(&ddl.transaction, tree).await?;
        }
        if self.table.schema == ObjectId::TEMPORARY_SCHEMA {
            let (bytes, catalog) = (entries.size_bytes() as u64, ddl.catalog());
            if catalog.table(self.table.id).is_none_or(|it| it.trees().all(|it| it != tree)) {
                self.unpublished_bytes += bytes;
            }
            ddl.session.charge_temporary(&ddl.transaction, bytes, self.unpublished_bytes).await?;
        }
        self.wait_until_at_most(ddl, COMMITS_IN_FLIGHT - 1).await?;
        self.commits.start(ddl, tree, entries)
    }

    async fn wait_until_at_most(&mut self, ddl: &Ddl<'_>, most: usize) -> Result<()> {
        match self.commits.wait_until_at_most(most).await? {
            Some((tree, entries)) => Err(self.find_duplicate(ddl, tree, &entries).await?),
            None => Ok(()),
        }
    }

    async fn find_duplicate(
        &self,
        ddl: &Ddl<'_>,
        tree: TreeId,
        entries: &RowBatch,
    ) -> Result<SqlError> {
        let errand = Errand::begin(ddl.transaction.engine())?;
        let keys = entries.iter().map(|(key, _)| RowKey { tree, key: Key::from(key) }).collect();
        let stored = errand.read_all(keys, errand.snapshot().await?).await?;
        let Some(((key, row), _)) = entries.iter().zip(stored).find(|(_, stored)| stored.is_some())
        else {
            return Err(SqlError::internal(
                "a bulk write was refused, but none of its keys is taken",
            ));
        };
        Ok(duplicate(ddl, &self.table, self.activity, tree, key, row))
    }

    pub async fn flush(&mut self, ddl: &Ddl<'_>, runs: &mut Runs) -> Result<()> {
        self.write_runs(ddl, runs, |_| true).await?;
        self.wait_until_at_most(ddl, 0).await
    }

    /// Writes all that is left, and stores the definition that names the new trees.
    pub async fn publish(mut self, ddl: &Ddl<'_>, mut runs: Runs) -> Result<()> {
        self.flush(ddl, &mut runs).await?;
        ddl.session.note_outrun(&ddl.transaction, &self.table);
        self.table.rebuilds += 1;
        ddl.session.put(self.table);
        Ok(())
    }
}

pub fn is_enough(batch: &RowBatch) -> bool {
    batch.len() >= COMMIT_ENTRIES || batch.size_bytes() >= COMMIT_BYTES
}

/// PostgreSQL's error for an entry of one of the table's trees whose key is taken.
pub fn duplicate(
    ddl: &Ddl<'_>,
    table: &Table,
    activity: Activity,
    tree: TreeId,
    key: &[u8],
    row: &[u8],
) -> SqlError {
    let (name, columns, values) = match table.indexes.iter().find(|index| index.tree == tree) {
        Some(index) => (index.name.as_str(), index.part_texts(table), values_in_key(index, key)),
        None => {
            let mut all = Vec::new();
            let values = table.decode_row(row, &mut all).ok().filter(|()| tree == table.tree);
            let values = values.map(|()| {
                table.key_columns().iter().map(|&at| all[usize::from(at)].clone()).collect()
            });
            (
                table.primary_key.as_ref().map_or("", |key| &key.name),
                table.column_list(table.key_columns()),
                values,
            )
        }
    };
    let (mut error, verdict) = match activity {
        Activity::Inserting => (
            sql_error!(
                UNIQUE_VIOLATION,
                "duplicate key value violates unique constraint \"{name}\""
            ),
            "already exists",
        ),
        Activity::Indexing => (
            sql_error!(UNIQUE_VIOLATION, "could not create unique index \"{name}\""),
            "is duplicated",
        ),
    };
    error.detail = values.map(|values: Vec<Value>| {
        format!(
            "Key ({columns})=({}) {verdict}.",
            tidepool_catalog::value_list(&values, ddl.host.context())
        )
    });
    ddl.session
        .discreetly(table.id, error)
        .with_table(ddl.catalog().name_of(table.schema), &table.name)
        .with_constraint(name)
}

/// The values of an entry's parts, if its key tells them exactly.
fn values_in_key(index: &Index, mut key: &[u8]) -> Option<Vec<Value>> {
    let mut read = |part: &tidepool_catalog::IndexPart| {
        part.data_type
            .survives_key()
            .then(|| Value::read_key(&mut key, &part.data_type, part.order()).ok())?
    };
    index.parts.iter().map(&mut read).collect()
}
