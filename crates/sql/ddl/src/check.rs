//! `tidepool_check_table(regclass)`: verifies a table against its indexes while it is in use.
//!
//! Every row must have its entries, and every entry its row. Both hold at every snapshot, so each
//! batch is compared at a snapshot of its own, and none is kept for long. That is slow, so a large table first tries `checksums.rs`.

use tidepool_base::{Key, KeyRange, RowBatch, TreeId};
use tidepool_catalog::{ColumnDefault, EntryList, Index, ObjectId, StoredSql, Table};
use tidepool_query::{Purpose, Recomputer, TableLayout};
use tidepool_txn::{RowKey, View};
use tidepool_types::{Result, Value};

use crate::context::{Ddl, Found};

const BATCH_ROWS: usize = 1024;

impl Ddl<'_> {
    /// Describes the first fault, if there is one.
    pub async fn check_table(&mut self, id: ObjectId) -> Result<Option<String>> {
        self.require_owner(Found { id, holder: id })?;
        self.rely_on(&[id]).await?;
        self.as_owner(&*self.table(id)?, async |ddl| ddl.find_fault(id).await).await
    }

    async fn find_fault(&mut self, id: ObjectId) -> Result<Option<String>> {
        let mut table = Table::clone(&*self.table(id)?);
        table.indexes.retain(|index| index.ready);
        let (catalog, environment) = (self.catalog(), self.trusted_environment());
        for each in catalog.ancestors_of(id).map(|it| &**it).chain([&table]) {
            if Recomputer::is_needed(&environment, each)? {
                let name = &each.name;
                return Ok(Some(format!(
                    "table \"{name}\" has rows that the upgrade could not compute again; a query of it says why"
                )));
            }
        }
        self.audit_indexes(&table, &Vec::from_iter(table.indexes.iter().map(|it| it.id))).await?;
        let layout = self.layout_of(&table)?;
        if let Some(name) = self.part_that_follows_styles(&table) {
            return Ok(Some(format!(
                "\"{name}\" depends on each writer's DateStyle or IntervalStyle, and its dump will not restore; define it anew"
            )));
        }
        if let Some(index @ Index { name, .. }) = layout.doubtful_indexes().next() {
            let remedy = match layout.is_held_by_foreign_key(index) {
                true => {
                    "its foreign keys refer to a unique index that names no operator class, and it has had REINDEX"
                }
                false => "REINDEX, under the application's role and settings",
            };
            return Ok(Some(format!(
                "index \"{name}\" is from an earlier release, and is not used and takes no new unique keys until {remedy}"
            )));
        }
        if catalog.ancestors_of(id).any(|it| catalog.key_has_old_calls(it))
            && let Some(key) = self.find_misplaced_row(id).await?
        {
            return Ok(Some(format!("the row at key {key:?} now belongs in another partition")));
        }
        if self.have_equal_sums(&layout).await? {
            return Ok(None);
        }
        self.compare_with_indexes(&layout).await
    }

    /// Whether an index has just the entries that it would be given now.
    pub async fn is_index_as_computed(&mut self, table: &Table, index: &Index) -> Result<bool> {
        let layout = self.layout_of(&Table { indexes: vec![index.clone()], ..table.clone() })?;
        let comparing = async |ddl: &mut Self| ddl.compare_with_indexes(&layout).await;
        Ok(self.as_owner_of_indexes(table, &[index.id], comparing).await?.is_none())
    }

    async fn compare_with_indexes(&mut self, layout: &TableLayout) -> Result<Option<String>> {
        let table = layout.table();
        for (position, tree) in table.trees().enumerate() {
            let mut start = Key::new();
            while let Some((view, batch)) = self.next_batch(tree, &mut start).await? {
                let fault = match position.checked_sub(1) {
                    None => self.check_rows(layout, &view, &batch).await?,
                    Some(index) if index >= table.indexes.len() => {
                        check_lists(table, tree, &view, &batch).await?
                    }
                    Some(index) => self.check_entries(layout, index, &view, &batch).await?,
                };
                if fault.is_some() {
                    return Ok(fault);
                }
            }
        }
        Ok(None)
    }

    /// The name of such an index or generated column, which only an earlier release would make.
    fn part_that_follows_styles<'t>(&self, table: &'t Table) -> Option<&'t str> {
        let follows = |text: &StoredSql| {
            self.compile(table, text, Purpose::Transform, None).is_ok_and(|it| it.follows_styles())
        };
        let index = table.indexes.iter().find(|it| it.texts().any(follows));
        let column = table.live_columns().find(
            |it| matches!(&it.1.default, Some(ColumnDefault::Generated(text)) if follows(text)),
        );
        index.map(|it| &*it.name).or(column.map(|it| &*it.1.name))
    }

    async fn next_batch(&self, tree: TreeId, start: &mut Key) -> Result<Option<(View, RowBatch)>> {
        let view = self.transaction.latest_view();
        let rest = KeyRange { start: start.clone(), end: None };
        let Some(batch) = view.scan(tree, rest, false).next_batch(BATCH_ROWS).await? else {
            return Ok(None);
        };
        *start = batch.iter().last().map(|(key, _)| Key::from(key).successor()).unwrap_or_default();
        Ok(Some((view, batch)))
    }

    async fn find_misplaced_row(&mut self, id: ObjectId) -> Result<Option<Key>> {
        let layout = TableLayout::for_own_query(&self.trusted_environment(), &self.table(id)?)?;
        let (table, mut start) = (layout.table(), Key::new());
        while let Some((_, rows)) = self.next_batch(table.tree, &mut start).await? {
            for (key, row) in rows.iter() {
                let values = self.decode(table, row).await?;
                if !layout.admits(self.host, &values).await? {
                    return Ok(Some(key.into()));
                }
            }
        }
        Ok(None)
    }

    async fn check_rows(
        &mut self,
        layout: &TableLayout,
        view: &View,
        rows: &RowBatch,
    ) -> Result<Option<String>> {
        let table = layout.table();
        let (mut keys, mut expected) = (Vec::new(), Vec::new());
        for (key, row) in rows.iter() {
            let values = self.decode(table, row).await?;
            if table.key_of(&values)?.is_some_and(|own| *own != *key) {
                return Ok(Some(format!(
                    "the row at key {:?} has another primary key",
                    Key::from(key)
                )));
            }
            for (position, index) in table.indexes.iter().enumerate() {
                let entries = layout.index_entries(self.host, position, &values, key).await?;
                if let Some(tree) = index.reverse_tree.filter(|_| !entries.is_empty()) {
                    keys.push(RowKey { tree, key: key.into() });
                    expected.push((None, &index.name, key));
                }
                for entry in entries {
                    keys.push(RowKey { tree: index.tree, key: entry.key });
                    expected.push((Some(entry.row), &index.name, key));
                }
            }
        }
        let stored = view.get_all(&keys).await?;
        let missing = expected
            .into_iter()
            .zip(stored)
            .find(|((row, ..), stored)| stored.is_none() || row.is_some() && stored != row);
        Ok(missing.map(|((_, index, key), _)| {
            format!("index \"{index}\" lacks the row at key {:?}", Key::from(key))
        }))
    }

    async fn check_entries(
        &mut self,
        layout: &TableLayout,
        position: usize,
        view: &View,
        entries: &RowBatch,
    ) -> Result<Option<String>> {
        let table = layout.table();
        let row_of = |(key, row)| {
            Ok(RowKey { tree: table.tree, key: Key::from(Index::table_key_of(key, row)?) })
        };
        let keys = entries.iter().map(row_of).collect::<Result<Vec<_>>>()?;
        let rows = view.get_all(&keys).await?;
        for (((key, _), table_key), row) in entries.iter().zip(&keys).zip(rows) {
            let mut own = Vec::new();
            if let Some(row) = row {
                let values = self.decode(table, &row).await?;
                own = layout
                    .index_entries(self.host, position, &values, &table_key.key)
                    .await?
                    .into_vec();
            }
            if own.iter().all(|own| *own.key != *key) {
                let index = &table.indexes[position].name;
                return Ok(Some(format!(
                    "index \"{index}\" has an entry at key {:?} that no row has",
                    Key::from(key)
                )));
            }
        }
        Ok(None)
    }

    async fn decode(&self, table: &Table, row: &[u8]) -> Result<Vec<Value>> {
        self.transaction.breathe().await?;
        let mut values = Vec::with_capacity(table.columns.len());
        table.decode_row(row, &mut values).map(|()| values)
    }
}

/// Each entry that a reverse tree lists must be in its index.
async fn check_lists(
    table: &Table,
    tree: TreeId,
    view: &View,
    lists: &RowBatch,
) -> Result<Option<String>> {
    let index = table.indexes.iter().find(|it| it.reverse_tree == Some(tree)).expect("it is one");
    let listed = lists.iter().flat_map(|(_, list)| EntryList::decode(Some(&list.into())).keys);
    let keys = Vec::from_iter(listed.map(|key| RowKey { tree: index.tree, key }));
    let missing = view.get_all(&keys).await?.iter().position(Option::is_none);
    Ok(missing
        .map(|at| format!("index \"{}\" lacks its entry at key {:?}", index.name, keys[at].key)))
}
