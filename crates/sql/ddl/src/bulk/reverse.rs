//! Fills an index's reverse tree: beside writers, or for an index that an earlier release has built.

use tidepool_base::{Field, Key, KeyRange, Row};
use tidepool_catalog::{Catalog, EntryList, Index, ObjectId, Table};
use tidepool_query::{Acting, IndexProgress, TableLayout};
use tidepool_txn::{LockMode, RowKey, Transaction};
use tidepool_types::Result;

use super::TreeRows;
use super::filler::{Activity, Filler, Runs, duplicate};
use super::sorter::Sorter;
use crate::context::Ddl;
use crate::text::{self, Kind, Mention};

/// Writers of these rows wait for a batch.
const BATCH_ROWS: usize = 512;
const BATCHES_PER_STRETCH: usize = 64;

/// Whether the index may come to give other entries for a row that has not changed. A user's function
/// may read a setting or be replaced, and a whole row gains and loses columns.
pub fn needs_reverse_tree(catalog: &Catalog, table: &Table, index: &Index) -> bool {
    let is_whole_row = |it: &Mention| {
        it.kind == Kind::Column
            && it.parts.last().is_some_and(|it| table.column_named(it).is_none())
    };
    index.texts().any(|text| {
        text.uses.iter().any(|&id| catalog.function(id).is_some())
            || text.replace("\"\"", "\"").contains(&table.name)
                && text::expression_mentions(text).is_ok_and(|all| all.iter().any(is_whole_row))
    })
}

/// The position of an index that needs one, and is from before there were any.
pub fn lacks_reverse_tree(catalog: &Catalog, table: &Table) -> Option<usize> {
    let lacks = |it: &Index| it.reverse_tree.is_none() && needs_reverse_tree(catalog, table, it);
    table.indexes.iter().position(lacks)
}

impl Ddl<'_> {
    /// [`Self::index_stretch`] for an index that has a reverse tree.
    ///
    /// Whoever changes a row's entries locks its list. So under that lock, a row that has a list has
    /// its entries, and one that has none is either to get them here, or is to have none.
    pub(super) async fn list_stretch(
        &mut self,
        layout: &TableLayout,
        mut start: Key,
        shown: &mut IndexProgress,
    ) -> Result<Option<Key>> {
        for _ in 0..BATCHES_PER_STRETCH {
            let (view, rest) = (self.transaction.latest_view(), KeyRange { start, end: None });
            let mut scanner = view.scan(layout.table().tree, rest, false);
            let Some(rows) = scanner.next_batch(BATCH_ROWS).await? else { return Ok(None) };
            let keys = Vec::from_iter(rows.iter().map(|(key, _)| Key::from(key)));
            for key in self.list_rows(layout, &keys, false).await? {
                self.list_rows(layout, &[key], true).await?;
            }
            shown.rows += rows.len() as u64;
            shown.bytes += rows.size_bytes() as u64;
            self.host.show_progress(*shown);
            start = keys.last().map(Key::successor).unwrap_or_default();
        }
        Ok(Some(start))
    }

    /// Returns the rows that it would have had to wait for. To wait while it holds the lists of other
    /// rows could make a writer the victim of a deadlock.
    async fn list_rows(
        &mut self,
        layout: &TableLayout,
        keys: &[Key],
        waits: bool,
    ) -> Result<Vec<Key>> {
        let (table, transaction) = (layout.table(), self.transaction.begin_separate()?);
        transaction.accompany(&self.transaction).await?;
        let index = &table.indexes[0];
        let within =
            |tree| Vec::from_iter(keys.iter().map(|key| RowKey { tree, key: key.clone() }));
        let places = within(index.reverse_tree.expect("it has one"));
        lock(&transaction, &places, waits).await?;
        let rows = transaction.latest_view().get_all(&within(table.tree)).await?;
        let (mut busy, mut unlisted, mut colliding, mut values) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (place, row) in places.into_iter().zip(rows) {
            transaction.breathe().await?;
            if transaction.lock_held(&place).is_none() {
                busy.push(place.key);
            } else if let Some(row) = row
                && transaction.lock_newest(&place, LockMode::NoKeyUpdate).await?.row.is_none()
            {
                values.clear();
                table.decode_row(&row, &mut values)?;
                let (entries, list) =
                    layout.listed_entries(self.host, 0, &values, &place.key).await?;
                let unique = entries.iter().filter(|entry| entry.may_collide);
                colliding.extend(unique.map(|it| RowKey { tree: index.tree, key: it.key.clone() }));
                unlisted.extend(list.map(|list| (place, entries, list)));
            }
        }
        colliding.sort();
        colliding.dedup();
        lock(&transaction, &colliding, waits).await?;
        'rows: for (place, entries, list) in unlisted {
            for entry in entries {
                let at = RowKey { tree: index.tree, key: entry.key };
                if !entry.may_collide {
                    transaction.put(&at, entry.row)?;
                } else if transaction.lock_held(&at).is_none() {
                    busy.push(place.key);
                    continue 'rows;
                } else if !transaction.insert(&at, entry.row.clone()).await? {
                    return Err(duplicate(
                        self,
                        table,
                        Activity::Indexing,
                        at.tree,
                        &at.key,
                        &entry.row,
                    ));
                }
            }
            transaction.put(&place, list.encode()?)?;
        }
        Ok(transaction.commit().await.map(|()| busy)?)
    }

    /// Gives a table's old indexes their reverse trees, and takes out the entries that an earlier
    /// release has left behind.
    ///
    /// The lists come from the entries, and not from the functions. Those may be immutable enough
    /// under the settings of the table's own users, which this session need not have.
    pub async fn add_reverse_trees(&mut self, id: ObjectId) -> Result<()> {
        self.session.close(&self.transaction, id).await?;
        while let Some(table) = self.catalog().table(id)
            && let Some(position) = lacks_reverse_tree(&self.catalog(), table)
        {
            let mut table = Table::clone(table);
            table.indexes[position].reverse_tree = Some(self.session.new_tree()?);
            let reversing = async |ddl: &mut Self| ddl.reverse_index(table, position).await;
            self.acting_as(self.table(id)?.access.owner, Acting::Restricted, reversing).await?;
        }
        Ok(())
    }

    async fn reverse_index(&mut self, table: Table, position: usize) -> Result<()> {
        let (layout, index) = (self.layout_of(&table)?, &table.indexes[position]);
        let (mut entries, mut sorter) =
            (TreeRows::new(self, index.tree), Sorter::new(&self.transaction, self.host));
        while let Some((key, row)) = entries.next().await? {
            sorter
                .push(Index::table_key_of(key, row)?, &Row::from_iter([Field::Bytes(key)]))
                .await?;
        }
        let (mut sorted, mut rows) = (sorter.finish().await?, self.rows_of(&table));
        let run = table.trees().position(|it| Some(it) == index.reverse_tree).expect("it has one");
        let (mut runs, mut filler) =
            (Runs::new(&table), Filler::new(table.clone(), Activity::Indexing));
        let remove =
            |transaction: &Transaction, key| transaction.delete(&RowKey { tree: index.tree, key });
        while sorted.first().is_some() {
            let (row, mut list) = (rows.next().await?, EntryList::default());
            while let Some((owner, entry)) = sorted.first()
                && row.as_ref().is_none_or(|row| owner <= row.0)
            {
                if let Some(Field::Bytes(key)) = tidepool_base::Fields::of(entry).next() {
                    match row.as_ref().is_some_and(|row| owner == row.0) {
                        true => list.keys.push(key.into()),
                        false => remove(&self.transaction, key.into())?,
                    }
                }
                self.transaction.breathe().await?;
                sorted.advance().await?;
            }
            let Some((key, values)) = row.filter(|_| !list.keys.is_empty()) else { continue };
            list.keys.sort();
            let has_leftovers = list.keys.len() > 1 && !index.is_inverted();
            if has_leftovers || table.exclusion(index.id).is_some() {
                // Only the function can tell which is the row's own. If it fails, any will do.
                let computed = match layout.listed_entries(self.host, position, values, key).await {
                    Err(error) if error.engine.is_some() => return Err(error),
                    computed => computed.ok().and_then(|it| it.1).unwrap_or_default(),
                };
                let own = list.keys.iter().position(|it| computed.keys.contains(it));
                list.keys.swap(0, own.unwrap_or_default());
                list.keys.drain(1..).try_for_each(|key| remove(&self.transaction, key))?;
                list.exclusion_lock = own.and(computed.exclusion_lock);
            }
            runs.0[run].push(key, &list.encode()?);
            filler.relieve(self, &mut runs).await?;
        }
        filler.publish(self, runs).await
    }
}

async fn lock(transaction: &Transaction, rows: &[RowKey], waits: bool) -> Result<()> {
    match waits {
        true => Ok(transaction.lock_all(rows, LockMode::NoKeyUpdate).await?),
        false => Ok(transaction.lock_free(rows, LockMode::NoKeyUpdate).await?),
    }
}
