//! One step of an online index build: the entries of a stretch of rows, written in key order.
//!
//! It locks the entries and not the rows, so increments and updates of other columns never wait.
//! README.md has the argument.

use std::collections::VecDeque;
use std::time::Duration;

use tidepool_base::{Change, Key, KeyRange, Timestamp};
use tidepool_catalog::{Errand, Index, IndexEntry};
use tidepool_query::{IndexProgress, TableLayout};
use tidepool_txn::{Claim, Instant, LockMode, LockedRow, RowKey, WaitPolicy, Write};
use tidepool_types::Result;

use super::filler::{Activity, COMMITS_IN_FLIGHT, UNSORTED_BYTES, duplicate};
use super::run::Run;
use crate::context::Ddl;

const SCANNED_ROWS: usize = 8192;
/// A step keeps its snapshot, and starts again if a node fails.
const LONGEST_SCAN: Duration = Duration::from_secs(2);
/// Writers of these entries wait for a batch, so batches are small.
const BATCH_ENTRIES: usize = 2048;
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
        let (mut run, mut values, mut next) = (Run::default(), Vec::new(), None);
        let (snapshot, began) = (view.snapshot().await?, Instant::now());
        while next.is_none()
            && let Some(rows) = scanner.next_batch(SCANNED_ROWS).await?
        {
            for (key, row) in rows.iter() {
                self.transaction.breathe().await?;
                values.clear();
                table.decode_row(row, &mut values)?;
                for entry in layout.index_entries(self.host, 0, &values, key).await? {
                    run.push(&entry.key, &entry.row);
                }
                shown.rows += 1;
                shown.bytes += (key.len() + row.len()) as u64;
                let is_late = shown.rows.is_multiple_of(256) && {
                    self.host.show_progress(*shown);
                    began.elapsed() >= LONGEST_SCAN
                };
                if is_late || run.size_bytes() >= UNSORTED_BYTES {
                    next = Some(Key::from(key).successor());
                    break;
                }
            }
        }
        run.close();
        self.write_entries(layout, run.sorted(), snapshot).await.map(|()| next)
    }

    /// An entry is still right if no one has written its key since the snapshot.
    async fn write_entries(
        &mut self,
        layout: &TableLayout,
        entries: impl Iterator<Item = Entry<'_>>,
        snapshot: Timestamp,
    ) -> Result<()> {
        let (tree, mut entries) = (layout.table().indexes[0].tree, entries.peekable());
        let (mut commits, mut doubtful) = (VecDeque::new(), Vec::new());
        while entries.peek().is_some() {
            let (mut batch, mut bytes) = (Vec::<Entry>::new(), 0);
            while batch.len() < BATCH_ENTRIES
                && bytes < BATCH_BYTES
                && let Some(entry) = entries.next()
            {
                self.transaction.breathe().await?;
                bytes += entry.0.len() + entry.1.len();
                let is_twin = batch.last().is_some_and(|last| last.0 == entry.0);
                if is_twin { &mut doubtful } else { &mut batch }.push(entry);
            }
            let at = |key: &[u8]| RowKey { tree, key: key.into() };
            let (errand, mut writes) = (Errand::begin(self.transaction.engine())?, Vec::new());
            let keys = batch.iter().map(|entry| at(entry.0)).collect();
            let answers = errand.lock_all(keys, LockMode::NoKeyUpdate, WaitPolicy::Skip).await?;
            for (entry, answer) in batch.into_iter().zip(answers) {
                match answer {
                    Some(LockedRow { row: None, changed }) if changed <= snapshot => {
                        let change = Change::Put(entry.1.into());
                        writes.push(Write { row: at(entry.0), change, claim: Claim::Held });
                    }
                    Some(LockedRow { row: Some(stored), .. }) if stored[..] == *entry.1 => {}
                    _ => doubtful.push(entry),
                }
            }
            commits.push_back(errand.commit(writes));
            let is_due = doubtful.len() >= BATCH_ENTRIES || entries.peek().is_none();
            while commits.len() > if is_due { 0 } else { COMMITS_IN_FLIGHT } {
                commits.pop_front().expect("there are some").await?;
            }
            if is_due {
                for batch in std::mem::take(&mut doubtful).chunks(BATCH_ENTRIES / 8) {
                    self.write_if_still_right(layout, batch).await?;
                }
            }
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
