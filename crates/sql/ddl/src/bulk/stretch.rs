//! One step of an online index build: the entries of a stretch of rows, written in key order.
//!
//! It locks the entries and not the rows, so increments and updates of other columns never wait.
//! README.md has the argument.

use std::collections::VecDeque;
use std::time::Duration;

use tidepool_base::{Change, Fields, Key, KeyRange, RowBatch, Timestamp};
use tidepool_catalog::{Errand, Index, IndexEntry};
use tidepool_query::{IndexProgress, TableLayout};
use tidepool_txn::{Instant, LockMode, LockedRow, Premise, RowKey, WaitPolicy, Write};
use tidepool_types::{Result, Value};

use super::filler::{Activity, COMMITS_IN_FLIGHT, duplicate};
use super::sorter::{Sorted, Sorter};
use crate::context::Ddl;

const SCANNED_ROWS: usize = 8192;
/// A step keeps its snapshot, and its entries in a temporary file. Only the first step finds the index
/// empty, and can claim whole gaps, so steps are as long as those two allow.
const LONGEST_SCAN: Duration = Duration::from_secs(300);
const MAX_SORTED_BYTES: usize = 2 << 30;
/// After a claim was refused, so many batches take locks at once. Others are writing that index.
const BATCHES_PER_REFUSAL: usize = 8;
/// Writers of these entries wait for a batch, so batches are small.
const BATCH_ENTRIES: usize = 4096;
const DOUBTFUL_ENTRIES: usize = 256;
const BATCH_BYTES: usize = 512 << 10;

type Entry<'run> = (&'run [u8], &'run [u8]);

impl Ddl<'_> {
    /// Builds the layout's one index for some rows from `start` on. Returns where the rest start.
    pub(super) async fn index_stretch(
        &mut self,
        layout: &TableLayout,
        start: Key,
        shown: &mut IndexProgress,
    ) -> Result<Option<Key>> {
        let (table, view) = (layout.table(), self.transaction.latest_view());
        let mut scanner = view.scan(table.tree, KeyRange { start, end: None }, false);
        let (mut sorter, mut next) = (Sorter::new(&self.transaction, self.host), None);
        let (read, mut values) =
            (layout.indexed_columns(0), vec![Value::Null; table.columns.len()]);
        let (snapshot, began) = (view.snapshot().await?, Instant::now());
        while next.is_none()
            && let Some(rows) = scanner.next_batch(SCANNED_ROWS).await?
        {
            for (key, row) in rows.iter() {
                self.transaction.breathe().await?;
                for &at in &read {
                    values[at] = table.columns[at].decode(Fields::of(row).nth(at))?;
                }
                for entry in layout.index_entries(self.host, 0, &values, key).await? {
                    sorter.push(&entry.key, &entry.row).await?;
                }
                shown.rows += 1;
                shown.bytes += (key.len() + row.len()) as u64;
                let is_late = shown.rows.is_multiple_of(256) && {
                    self.host.show_progress(*shown);
                    began.elapsed() >= LONGEST_SCAN
                };
                if is_late || sorter.size_bytes() >= MAX_SORTED_BYTES {
                    next = Some(Key::from(key).successor());
                    break;
                }
            }
        }
        self.write_entries(layout, sorter.finish().await?, snapshot).await.map(|()| next)
    }

    /// An entry is still right if no one has written its key since the snapshot. Each batch claims
    /// just that, which takes one message where none of its keys' neighbours was written either.
    async fn write_entries(
        &mut self,
        layout: &TableLayout,
        mut entries: Sorted,
        snapshot: Timestamp,
    ) -> Result<()> {
        let (tree, mut commits, mut wary) = (layout.table().indexes[0].tree, VecDeque::new(), 0);
        while entries.first().is_some() {
            let (mut batch, mut last, mut has_twins) = (RowBatch::default(), Key::new(), false);
            while batch.len() < BATCH_ENTRIES
                && batch.size_bytes() < BATCH_BYTES
                && let Some((key, row)) = entries.first()
            {
                self.transaction.breathe().await?;
                has_twins |= std::mem::replace(&mut last, key.into())[..] == *key;
                batch.push(key, row);
                entries.advance().await?;
            }
            let write = |(key, row): Entry<'_>| Write {
                row: RowKey { tree, key: key.into() },
                change: Change::Put(row.into()),
                claim: Premise::AbsentSince(snapshot),
            };
            let errand = Errand::begin(self.transaction.engine())?;
            let is_hopeful = !has_twins && wary == 0;
            let commit = is_hopeful.then(|| errand.commit(batch.iter().map(write).collect()));
            wary = usize::saturating_sub(wary, 1);
            commits.push_back((commit, batch));
            while commits.len() > if entries.first().is_some() { COMMITS_IN_FLIGHT } else { 0 } {
                let (commit, batch) = commits.pop_front().expect("there are some");
                if let Some(commit) = commit {
                    if commit.await? {
                        continue;
                    }
                    wary = BATCHES_PER_REFUSAL;
                }
                self.write_under_locks(layout, &batch, snapshot).await?;
            }
        }
        Ok(())
    }

    /// Writes those of the entries that are free and still right, and then sees to the others.
    async fn write_under_locks(
        &mut self,
        layout: &TableLayout,
        batch: &RowBatch,
        snapshot: Timestamp,
    ) -> Result<()> {
        let (mut entries, mut doubtful) = (Vec::<Entry>::new(), Vec::new());
        for entry in batch.iter() {
            let is_twin = entries.last().is_some_and(|last| last.0 == entry.0);
            if is_twin { &mut doubtful } else { &mut entries }.push(entry);
        }
        let at = |key: &[u8]| RowKey { tree: layout.table().indexes[0].tree, key: key.into() };
        let (errand, mut writes) = (Errand::begin(self.transaction.engine())?, Vec::new());
        let keys = entries.iter().map(|entry| at(entry.0)).collect();
        let answers = errand.lock_all(keys, LockMode::NoKeyUpdate, WaitPolicy::Skip).await?;
        for (entry, answer) in entries.into_iter().zip(answers) {
            match answer {
                Some(LockedRow { row: None, changed }) if changed <= snapshot => {
                    let change = Change::Put(entry.1.into());
                    writes.push(Write { row: at(entry.0), change, claim: Premise::Held });
                }
                Some(LockedRow { row: Some(stored), .. }) if stored[..] == *entry.1 => {}
                _ => doubtful.push(entry),
            }
        }
        errand.commit(writes).await?;
        for batch in doubtful.chunks(DOUBTFUL_ENTRIES) {
            self.write_if_still_right(layout, batch).await?;
        }
        Ok(())
    }

    /// Locks the entries' keys, and only then reads their rows again.
    async fn write_if_still_right(
        &mut self,
        layout: &TableLayout,
        entries: &[Entry<'_>],
    ) -> Result<()> {
        let (table, transaction) = (layout.table(), self.transaction.begin_separate()?);
        transaction.accompany(&self.transaction).await?;
        let (tree, mut keys, mut sources) = (table.indexes[0].tree, Vec::new(), Vec::new());
        for &(key, row) in entries {
            keys.push(RowKey { tree, key: key.into() });
            sources.push(RowKey { tree: table.tree, key: Index::table_key_of(key, row)?.into() });
        }
        transaction.lock_all(&keys, LockMode::NoKeyUpdate).await?;
        let (rows, mut values) = (transaction.latest_view().get_all(&sources).await?, Vec::new());
        for ((at, source), row) in keys.iter().zip(sources).zip(rows) {
            transaction.breathe().await?;
            let Some(row) = row else { continue };
            values.clear();
            table.decode_row(&row, &mut values)?;
            let mut now =
                layout.index_entries(self.host, 0, &values, &source.key).await?.into_iter();
            let Some(IndexEntry { row, .. }) = now.find(|it| it.key == at.key) else { continue };
            match transaction.lock_newest(at, LockMode::NoKeyUpdate).await?.row {
                None => transaction.put(at, row)?,
                Some(stored) if stored == row => {}
                Some(_) => {
                    return Err(duplicate(self, table, Activity::Indexing, tree, &at.key, &row));
                }
            }
        }
        Ok(transaction.commit().await?)
    }
}
