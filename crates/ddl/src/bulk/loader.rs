//! Inserts any number of rows into a table: the part of COPY and CREATE TABLE AS that stores.
//!
//! Rows are checked and encoded as they come, and kept aside. If they all fit, they become ordinary
//! writes of the transaction, in key order. If not, the load goes *private*: it closes the table's
//! gate, copies the table to new trees, and adds the rows there.

use std::rc::Rc;
use std::sync::Arc;

use tidepool_base::{Key, Row, RowBatch, TreeId};
use tidepool_catalog::{Index, Table};
use tidepool_engine::{Isolation, LockMode, MAX_TRANSACTION_BYTES, RowKey};
use tidepool_sql::TableLayout;
use tidepool_types::{Result, Value, bail};

use super::Parents;
use super::filler::{Activity, Filler, Runs, duplicate};
use super::run::Run;
use crate::context::Ddl;

/// Leaves the rest of the transaction some room.
const ORDINARY_BYTES: usize = MAX_TRANSACTION_BYTES * 5 / 8;
/// The transaction keeps a few hundred bytes for each write, however small the write is.
const ORDINARY_ENTRIES: u64 = 500_000;
/// A table that this transaction made or emptied has its gate closed anyway.
const ORDINARY_BYTES_IN_NEW_TABLE: usize = 1 << 20;
const LOCKS_AT_ONCE: usize = 2048;

pub struct Loader {
    table: Arc<Table>,
    layout: Rc<TableLayout>,
    runs: Runs,
    rows: u64,
    /// The most that `runs` may hold before the load goes private.
    ordinary_bytes: usize,
    private: Option<Filler>,
}

impl Loader {
    /// The caller need not hold the table's gate. Two loads that held it while they read their
    /// input would deadlock if both went private.
    pub fn new(ddl: &Ddl<'_>, table: Arc<Table>, given: Option<&[u16]>) -> Result<Loader> {
        let all: Vec<u16> = table.live_columns().map(|column| column.0).collect();
        let layout = TableLayout::new(&ddl.environment(), &table, given.unwrap_or(&all))?;
        let is_new = ddl.session.is_new_tree(table.tree)
            && ddl.transaction.isolation() == Isolation::ReadCommitted;
        let ordinary_bytes = match () {
            () if can_go_on_filling(ddl, &table) => 0,
            () if is_new && !ddl.transaction.has_touched(table.tree) => ORDINARY_BYTES_IN_NEW_TABLE,
            () => ORDINARY_BYTES.saturating_sub(ddl.transaction.written_bytes()),
        };
        Ok(Loader {
            runs: Runs::new(&table),
            table,
            layout,
            rows: 0,
            ordinary_bytes,
            private: None,
        })
    }

    /// `values` has one for every column. Those that were not given are filled in.
    pub async fn push(&mut self, ddl: &mut Ddl<'_>, values: &mut [Value]) -> Result<()> {
        ddl.transaction.breathe().await?;
        self.layout.fill_defaults(ddl.host, values).await?;
        self.layout.validate(ddl.host, values).await?;
        self.runs.add_row(ddl, &self.layout, values).await?;
        self.rows += 1;
        let entries = self.rows * self.runs.0.len() as u64;
        match &mut self.private {
            Some(filler) => filler.relieve(ddl, &mut self.runs).await,
            None if self.runs.size_bytes() <= self.ordinary_bytes
                && entries <= ORDINARY_ENTRIES =>
            {
                Ok(())
            }
            None => Box::pin(self.go_private(ddl)).await,
        }
    }

    async fn go_private(&mut self, ddl: &Ddl<'_>) -> Result<()> {
        let old = self.unchanged(ddl.close_table(self.table.id).await?)?;
        let mut filler = Filler::new(Table::clone(&old), Activity::Inserting);
        if !can_go_on_filling(ddl, &old) {
            ddl.renew_trees(&mut filler.table)?;
            for (from, to) in old.trees().zip(filler.table.trees().collect::<Vec<_>>()) {
                filler.copy_tree(ddl, from, to).await?;
            }
        }
        self.private = Some(filler);
        Ok(())
    }

    /// The table as it is now that its gate is held, if the rows that were made for it still fit.
    fn unchanged(&self, now: Arc<Table>) -> Result<Arc<Table>> {
        let shape = |table: &Table| {
            let indexes = table.indexes.iter().map(|index| Index {
                tree: TreeId::default(),
                ready: true,
                ..index.clone()
            });
            let (access, comment) = (self.table.access.clone(), None);
            Table {
                tree: TreeId::default(),
                rebuilds: 0,
                indexes: indexes.collect(),
                access,
                comment,
                ..table.clone()
            }
        };
        if shape(&now) != shape(&self.table) {
            bail!(
                SERIALIZATION_FAILURE,
                "could not serialize access because table \"{}\" was altered concurrently",
                now.name
            );
        }
        Ok(now)
    }

    /// Returns how many rows there were.
    pub async fn finish(mut self, ddl: &mut Ddl<'_>) -> Result<u64> {
        if let Some(filler) = self.private.take() {
            filler.publish(ddl, self.runs).await?;
            let table = ddl.table(self.table.id)?;
            for key in &table.foreign_keys {
                ddl.validate_foreign_key(&table, key).await?;
            }
            return Ok(self.rows);
        }
        ddl.rely_on(&[self.table.id]).await?;
        let table = self.unchanged(ddl.table(self.table.id)?)?;
        ddl.rely_on(&table.foreign_keys.iter().map(|key| key.parent).collect::<Vec<_>>()).await?;
        let mut referring = Vec::new();
        for (tree, run) in table.trees().zip(self.runs.0) {
            let keeps_rows = tree == table.tree && !table.foreign_keys.is_empty();
            insert_run(ddl, &table, tree, run, keeps_rows.then_some(&mut referring)).await?;
        }
        lock_parents(ddl, &table, &referring).await?;
        Ok(self.rows)
    }
}

/// Whether the trees that an earlier load of this transaction filled can take more from errands.
fn can_go_on_filling(ddl: &Ddl<'_>, table: &Table) -> bool {
    table.trees().all(|tree| ddl.session.is_open_tree(tree) && !ddl.transaction.has_touched(tree))
}

/// Makes ordinary writes of one tree's entries, and adds them to `kept` if there is one.
async fn insert_run(
    ddl: &Ddl<'_>,
    table: &Table,
    tree: TreeId,
    run: Run,
    mut kept: Option<&mut Vec<RowBatch>>,
) -> Result<()> {
    let may_collide = match table.indexes.iter().find(|index| index.tree == tree) {
        Some(index) => index.unique,
        None => table.primary_key.is_some(),
    };
    let mut sorted = run.into_sorted();
    loop {
        let mut batch = RowBatch::default();
        while batch.len() < LOCKS_AT_ONCE
            && let Some((key, row)) = sorted.next()
        {
            batch.push(key, row);
        }
        if batch.is_empty() {
            return Ok(());
        }
        let keys: Vec<RowKey> =
            batch.iter().map(|(key, _)| RowKey { tree, key: Key::from(key) }).collect();
        if may_collide {
            ddl.transaction.lock_all(&keys, LockMode::Update).await?;
        }
        for (key, (_, row)) in keys.iter().zip(batch.iter()) {
            ddl.transaction.breathe().await?;
            if !may_collide {
                ddl.transaction.put(key, Row::from(row))?;
            } else if !ddl.transaction.insert(key, Row::from(row)).await? {
                return Err(duplicate(ddl, table, Activity::Inserting, tree, &key.key, row));
            }
        }
        kept.iter_mut().for_each(|kept| kept.push(batch.clone()));
    }
}

async fn lock_parents(ddl: &Ddl<'_>, table: &Table, rows: &[RowBatch]) -> Result<()> {
    let mut values = Vec::new();
    for key in &table.foreign_keys {
        let mut parents = Parents::new(table, key, ddl.table(key.parent)?);
        for (_, row) in rows.iter().flat_map(RowBatch::iter) {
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
