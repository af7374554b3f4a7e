//! Reads a whole tree or table whose table lock is closed, or else as of one snapshot.

use rustc_hash::FxHashSet;
use tidepool_base::{Fields, Key, KeyRange, Row, RowBatch, TreeId};
use tidepool_catalog::{Scanning, Table};
use tidepool_query::workers::{Deal, Packet, Team};
use tidepool_txn::{Scanner, Transaction, View};
use tidepool_types::{Result, Value};

use crate::context::Ddl;

const BATCH_ROWS: usize = 8192;
/// Nothing changes behind a closed table lock, so a long scan takes new snapshots as it goes, and none
/// of them grows too old.
const BATCHES_PER_SNAPSHOT: u32 = 16;
/// So few values that looking for one stays cheap, even if none repeats.
const MOST_SEEN: usize = 4096;
const LONGEST_SEEN_BYTES: usize = 64;

/// The newest rows of a tree, the transaction's own among them.
pub struct TreeRows {
    transaction: Transaction,
    tree: TreeId,
    scanner: Option<Scanner>,
    /// How many it has read, unless it keeps to one snapshot.
    batches: Option<u32>,
    batch: RowBatch,
    offset: usize,
}

impl TreeRows {
    pub fn new(ddl: &Ddl<'_>, tree: TreeId) -> TreeRows {
        let transaction = ddl.transaction.clone();
        let is_blank = ddl.session.is_blank_tree(&transaction, tree);
        let scanner =
            (!is_blank).then(|| transaction.latest_view().scan(tree, KeyRange::default(), false));
        TreeRows {
            transaction,
            tree,
            scanner,
            batches: Some(0),
            batch: RowBatch::default(),
            offset: 0,
        }
    }

    pub async fn next(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        self.transaction.breathe().await?;
        if self.offset == self.batch.size_bytes() {
            self.fetch().await?;
        }
        Ok(self.batch.next_from(&mut self.offset))
    }

    async fn fetch(&mut self) -> Result<()> {
        let Some(scanner) = &mut self.scanner else { return Ok(()) };
        self.batches = self.batches.map(|count| count + 1);
        if self.batches.is_some_and(|count| count.is_multiple_of(BATCHES_PER_SNAPSHOT))
            && let Some((last, _)) = self.batch.iter().last()
        {
            let rest = KeyRange { start: Key::from(last).successor(), end: None };
            *scanner = self.transaction.latest_view().scan(self.tree, rest, false);
        }
        match scanner.next_batch(BATCH_ROWS).await? {
            Some(batch) => (self.batch, self.offset) = (batch, 0),
            None => self.scanner = None,
        }
        Ok(())
    }
}

/// A worker's share of a tree's rows, at its leader's snapshot.
pub struct DealtRows<'a> {
    team: &'a Team,
    view: View,
    scan: u32,
    tree: TreeId,
    ranges: std::vec::IntoIter<KeyRange>,
    scanner: Option<Scanner>,
}

impl<'a> DealtRows<'a> {
    /// All workers give the same `scan` for one tree.
    pub fn new(ddl: &Ddl<'_>, team: &'a Team, scan: u32, tree: TreeId) -> DealtRows<'a> {
        team.want(scan, tree, vec![KeyRange::default()]);
        DealtRows {
            team,
            view: ddl.transaction.view(),
            scan,
            tree,
            ranges: Default::default(),
            scanner: None,
        }
    }

    /// `take_in` gets the packets that come while it waits.
    pub async fn next(
        &mut self,
        mut take_in: impl AsyncFnMut(Packet) -> Result<()>,
    ) -> Result<Option<RowBatch>> {
        loop {
            if let Some(scanner) = &mut self.scanner
                && let Some(rows) = scanner.next_batch(BATCH_ROWS).await?
            {
                return Ok(Some(rows));
            }
            self.scanner = self.ranges.next().map(|range| self.view.scan(self.tree, range, false));
            if self.scanner.is_none() {
                match self.team.take_deal(self.scan) {
                    Deal::Ranges(ranges) => self.ranges = ranges.into_iter(),
                    Deal::Done => return Ok(None),
                    Deal::Pending => {
                        if let Some(packet) = self.team.wait().await? {
                            take_in(packet).await?;
                        }
                    }
                }
            }
        }
    }
}

/// The rows of a table, decoded.
pub struct TableRows {
    table: Table,
    rows: TreeRows,
    values: Vec<Value>,
    /// See [`Self::next_combination`].
    seen: FxHashSet<Box<[u8]>>,
    /// Of the keys and rows so far.
    pub bytes: u64,
    /// Until the last row has been dealt with.
    scanning: Option<Scanning>,
}

impl TableRows {
    pub fn seen_by(ddl: &Ddl<'_>, view: &View, table: &Table) -> TableRows {
        let rows = TreeRows {
            transaction: view.transaction().clone(),
            tree: table.tree,
            scanner: Some(view.scan(table.tree, KeyRange::default(), false)),
            batches: None,
            batch: RowBatch::default(),
            offset: 0,
        };
        let scanning = Some(ddl.start_scanning(table));
        TableRows {
            table: table.clone(),
            rows,
            values: Vec::new(),
            seen: FxHashSet::default(),
            bytes: 0,
            scanning,
        }
    }

    /// The next row with only these columns, and NULL in the others. It passes over most rows that repeat an earlier one.
    pub async fn next_combination(&mut self, columns: &[u16]) -> Result<Option<&[Value]>> {
        while let Some((_, row)) = self.rows.next().await? {
            let field = |at: &u16| Fields::of(row).nth(usize::from(*at));
            let combination = Row::from_iter(columns.iter().filter_map(field));
            if self.seen.contains(&combination[..]) {
                continue;
            } else if self.seen.len() < MOST_SEEN && combination.len() <= LONGEST_SEEN_BYTES {
                self.seen.insert(combination[..].into());
            }
            self.values.resize(self.table.columns.len(), Value::Null);
            for at in columns {
                self.values[usize::from(*at)] = self.table.column(*at).decode(field(at))?;
            }
            return Ok(Some(&self.values));
        }
        self.scanning = None;
        Ok(None)
    }

    pub async fn next(&mut self) -> Result<Option<(&[u8], &mut Vec<Value>)>> {
        let Some((key, row)) = self.rows.next().await? else {
            self.scanning = None;
            return Ok(None);
        };
        self.bytes += (key.len() + row.len()) as u64;
        self.values.clear();
        self.table.decode_row(row, &mut self.values)?;
        Ok(Some((key, &mut self.values)))
    }
}

impl Ddl<'_> {
    pub fn rows_of(&self, table: &Table) -> TableRows {
        TableRows {
            table: table.clone(),
            rows: TreeRows::new(self, table.tree),
            values: Vec::new(),
            seen: FxHashSet::default(),
            bytes: 0,
            scanning: Some(self.start_scanning(table)),
        }
    }

    pub(super) fn start_scanning(&self, table: &Table) -> Scanning {
        if table.partitioning.is_none()
            && !self.session.is_blank_tree(&self.transaction, table.tree)
        {
            self.host.debug(format_args!("reading table \"{}\"", table.name));
        }
        self.session.start_scanning(table.id)
    }
}
