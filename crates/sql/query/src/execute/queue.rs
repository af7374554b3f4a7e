//! A scan that takes the head of a queue. It locks each row before it gives it, so that the SKIP LOCKED above it has
//! nothing left to ask. Like any scan it gives the snapshot's version, and leaves it to that lock to check a newer one.

use std::collections::VecDeque;

use tidepool_base::{Key, KeyRange, Row, Shortcut, TreeId};
use tidepool_catalog::Index;
use tidepool_txn::{LockMode, Pick, RowKey, WaitPolicy};
use tidepool_types::Result;

use super::keys::ranges;
use super::operator::{Cursor, Operator};
use super::run::Run;
use super::scan::{TableScan, load, tree_of};
use super::sieve::Sieve;
use super::wait::{Errand, Halt, Step};
use crate::Host;
use crate::node::{Node, Scan};

const MAX_BATCH_ROWS: usize = 512;
const MISSES_BEFORE_PEEKING: usize = 4;
/// Each takes a round trip even if none of its rows passes, where an ordinary scan reads many at once.
const MAX_SIFTED_RANGES: usize = 16;

pub struct QueueScan<'p> {
    node: &'p Node,
    scan: &'p Scan,
    mode: LockMode,
    /// In reverse.
    ranges: Option<Vec<KeyRange>>,
    /// Rows that are locked, and have yet to be asked for.
    taken: VecDeque<(RowKey, Row)>,
    /// How many more rows are sure to be asked for. No others may be locked.
    expected_rows: usize,
    /// How many tries in a row have found nothing to take.
    misses: usize,
    /// If the ranges leave some conditions open.
    sieve: Option<Sieve<'p>>,
    /// If only an ordinary scan will do.
    ordinary: Option<Cursor<'p>>,
}

impl<'p> QueueScan<'p> {
    pub fn new(node: &'p Node, scan: &'p Scan, mode: LockMode) -> Self {
        let (ranges, taken, expected_rows, misses, ordinary) = Default::default();
        let sieve = (!scan.sieve.is_empty()).then(|| Sieve::new(node, scan));
        QueueScan { node, scan, mode, ranges, taken, expected_rows, misses, sieve, ordinary }
    }

    pub async fn take_batch(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        let ranges = match &mut self.ranges {
            Some(ranges) => ranges,
            None => {
                let all = ranges(self.scan, run, host).await?;
                // A bound's subquery may have taken the snapshot long ago.
                if self.sieve.is_some() && all.len() > MAX_SIFTED_RANGES
                    || run.view().has_snapshot()
                {
                    self.scan_ordinarily(run);
                    return Ok(());
                }
                self.ranges.insert(all.into_iter().rev().collect())
            }
        };
        let Some(mut range) = ranges.pop() else { return Ok(()) };
        if self.misses >= MISSES_BEFORE_PEEKING {
            let Some(free) = self.first_free(&range, run).await? else { return Ok(()) };
            (range.start, self.misses) = (free, 0);
        }
        let is_read_in_part = run.is_read_in_part || run.program.may_abandon_locking;
        let most_rows = if is_read_in_part { 1 } else { MAX_BATCH_ROWS };
        let (tree, count) = (tree_of(self.scan), self.expected_rows.clamp(1, most_rows));
        let (batch, rest) = match &mut self.sieve {
            Some(sieve) => Box::pin(sieve.lock_first(range, (self.mode, count), run, host)).await?,
            None => run.view().lock_first(tree, range, self.mode, count as u32, Pick::Any).await?,
        };
        self.ranges.get_or_insert_default().extend(rest);
        self.misses += usize::from(batch.is_empty());
        self.scan.path().count(1, batch.len());
        if self.scan.access.index.is_some() && batch.len() > 1 {
            let rows = batch.iter().map(|(key, entry)| self.row_key(key, entry));
            host.transaction().lock_free(&rows.collect::<Result<Vec<_>>>()?, self.mode).await?;
        }
        // The holder of a row needs its entry to commit. So those go back before the statement can wait.
        for (key, entry) in batch.iter() {
            let (at, taken) = (self.row_key(key, entry)?, RowKey { tree, key: key.into() });
            if self.is_snapshots_entry(&taken, &at, run).await?
                && let Some(row) = self.lock_row(&at, run).await?
            {
                self.taken.push_back((at, row));
                self.misses = 0;
            } else {
                self.misses += 1;
                host.transaction().unlock_all_unused(&[taken, at]).await?;
            }
        }
        Ok(())
    }

    /// The owner skips only the locks that it has on the scanned tree. It offers, one a round trip, rows
    /// that are held by intents and entries whose rows are held. This passes those a batch at a time.
    async fn first_free(&self, range: &KeyRange, run: &Run<'p>) -> Result<Option<Key>> {
        let view = run.view().transaction().latest_view();
        let mut scanner = view.scan(tree_of(self.scan), range.clone(), false);
        while let Some(batch) = scanner.next_batch(MAX_BATCH_ROWS).await? {
            let rows = batch.iter().map(|(key, entry)| self.row_key(key, entry));
            let rows = rows.collect::<Result<Vec<_>>>()?;
            if self.scan.access.index.is_some() {
                // As in `lock_row`.
                view.get_all(&rows).await?;
            }
            let free = view.are_free(rows, self.mode).await?;
            if let Some(((key, _), _)) = batch.iter().zip(free).find(|(_, is_free)| *is_free) {
                return Ok(Some(key.into()));
            }
        }
        Ok(None)
    }

    fn scan_ordinarily(&mut self, run: &mut Run<'p>) {
        let ordinary = Cursor::hidden(self.node, |node, _| Box::new(TableScan::new(node)));
        self.ordinary.insert(ordinary).open(run);
    }

    fn row_key(&self, key: &[u8], entry: &[u8]) -> Result<RowKey> {
        let key = match self.scan.access.index {
            Some(_) => Index::table_key_of(key, entry)?,
            None => key,
        };
        Ok(RowKey { tree: self.table(), key: key.into() })
    }

    fn table(&self) -> TreeId {
        self.scan.of.table.tree
    }

    /// A unique key may have gone to another row since the snapshot.
    async fn is_snapshots_entry(&self, entry: &RowKey, at: &RowKey, run: &Run<'p>) -> Result<bool> {
        if self.scan.access.index.is_none() || run.view().newer_version(entry).is_none() {
            return Ok(true);
        }
        let seen = run.view().get(entry).await?;
        Ok(seen.map(|it| self.row_key(&entry.key, &it)).transpose()?.as_ref() == Some(at))
    }

    /// An index entry's lock only keeps other takers away. Anyone may have locked its row.
    async fn lock_row(&self, at: &RowKey, run: &mut Run<'p>) -> Result<Option<Row>> {
        let mut locked = run.view().lock(at, self.mode, WaitPolicy::Skip).await?;
        if locked.is_none() {
            // The lock may be that of an acknowledged commit, which a read waits for.
            run.view().transaction().latest_view().get_alone(at).await?;
            locked = run.view().lock_for_client(at, self.mode, WaitPolicy::Skip).await?;
        }
        let Some(locked) = locked else { return Ok(None) };
        let seen = match locked.row {
            Some(_) if locked.changed => run.view().get(at).await?,
            newest => newest,
        };
        if seen.is_none() {
            run.view().transaction().end_use(at, locked.lock).await?;
        }
        Ok(seen)
    }
}

impl<'p> Operator<'p> for QueueScan<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        let may_lock_first = |tree| run.view().may_lock_first(tree);
        if run.shares_view
            || self.sieve.is_some() && !Shortcut::SiftedQueues.is_on()
            || ![self.table(), tree_of(self.scan)].into_iter().all(may_lock_first)
        {
            self.scan_ordinarily(run);
        }
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        // A later fetch must find the rows whose entries have moved since the first.
        let outlasts_fetch =
            run.is_read_in_part && !(1..=run.first_fetch_rows.max(1)).contains(&self.expected_rows);
        if outlasts_fetch && self.ranges.is_none() && self.ordinary.is_none() {
            self.scan_ordinarily(run);
        }
        if let Some(ordinary) = &mut self.ordinary {
            return ordinary.next(run, host);
        }
        let Some((at, row)) = self.taken.pop_front() else {
            return if self.ranges.as_ref().is_some_and(Vec::is_empty) {
                Ok(false)
            } else {
                Err(Halt::Errand)
            };
        };
        self.expected_rows = self.expected_rows.saturating_sub(1);
        load(self.node, self.scan, &at.key, &row, run)?;
        Ok(true)
    }

    fn errand(&mut self) -> Errand<'_, 'p> {
        Errand::Queue(self)
    }

    fn held_bytes(&self) -> usize {
        let taken = self.taken.iter().map(|(at, row)| at.key.len() + row.len());
        taken
            .chain(self.sieve.iter().map(Sieve::held_bytes))
            .chain(self.ordinary.iter().map(Cursor::held_bytes))
            .sum()
    }

    fn expect_rows(&mut self, count: usize) {
        self.expected_rows = count;
        self.ordinary.iter_mut().for_each(|ordinary| ordinary.expect_rows(count));
    }
}
