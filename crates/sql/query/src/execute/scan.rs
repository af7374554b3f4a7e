//! Reading a table: by keys, by ranges of keys, or through an index.

use std::collections::VecDeque;
use std::rc::Rc;

use tidepool_base::{Fields, Key, KeyRange, Row, RowBatch, TreeId};
use tidepool_catalog::{Index, Table};
use tidepool_txn::{RowKey, Scanner};
use tidepool_types::{KeyOrder, Result, Type, Value};

use super::keys::{LongList, ranges, ranges_after, whole_keys};
use super::operator::Operator;
use super::run::Run;
use crate::Host;
use crate::bloom::BloomFilter;
use crate::expr::{Slot, Slots};
use crate::node::{Node, Scan};
use crate::pushdown;

/// Batches start small under a LIMIT, and grow for the sake of long scans.
const FIRST_BATCH_ROWS: usize = 32;
/// Without one, a range of a few leaves is read in one round trip.
const FIRST_KEYED_ROWS: usize = 512;
/// For each of many ranges. It reaches a second leaf, since a short range often lies across two.
const FIRST_RANGE_ROWS: usize = 128;
const MAX_SCANNED_ROWS: usize = 8192;
/// While the owners drop most rows and so the batches are small, more are asked for.
const MAX_SIFTED_ROWS: usize = 65_536;
const SMALL_BATCH_BYTES: usize = 256 << 10;
const LARGE_ROW_BYTES: usize = 256;
const MAX_FETCHED_ROWS: usize = 512;
const MAX_BATCH_BYTES: usize = 1 << 20;
/// How many ranges of keys are started in one round trip.
pub const MAX_RANGES_AT_ONCE: usize = 64;

pub struct TableScan<'p> {
    node: &'p Node,
    scan: &'p Scan,
    source: Option<Source>,
    /// If so, `source` has only a part of the keys.
    list: Option<LongList>,
    batch: RowBatch,
    offset: usize,
    wanted_rows: usize,
    /// Under a LIMIT, an index's page may give far more entries than need their rows fetched.
    is_limited: bool,
    /// The keys and contents of those entries, in reverse.
    unfetched: Vec<(Key, Row)>,
    /// If it was started ahead of its time: the outer values that chose its keys.
    aim: Vec<(Slot, Value)>,
    /// See `join_filters.rs`.
    filters: Vec<(Slot, Rc<BloomFilter>)>,
}

/// What is left to read of the table's tree, or of the index's. The vectors are in reverse.
enum Source {
    Keys(Vec<Key>),
    Ranges { started: VecDeque<Scanner>, rest: Vec<KeyRange>, batches: usize },
}

impl<'p> TableScan<'p> {
    pub fn new(node: &'p Node, scan: &'p Scan) -> Self {
        TableScan {
            node,
            scan,
            source: None,
            list: None,
            batch: RowBatch::default(),
            offset: 0,
            wanted_rows: if scan.access.is_keyed() { FIRST_KEYED_ROWS } else { FIRST_BATCH_ROWS },
            aim: Vec::new(),
            filters: Vec::new(),
            is_limited: false,
            unfetched: Vec::new(),
        }
    }

    /// A scan whose keys are those of the slots as they are now. Any error in computing them comes
    /// again if the scan is really run.
    pub async fn aimed(
        node: &'p Node,
        scan: &'p Scan,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Self {
        let (mut aimed, mut slots) = (TableScan::new(node, scan), Slots::new());
        scan.access.each_expr(&mut |expr| expr.add_slots_to(&mut slots));
        aimed.aim = slots.into_iter().map(|slot| (slot, run.slots[slot.0].clone())).collect();
        aimed.source = Source::of(scan, run, host).await.ok();
        if let Some(Source::Ranges { started, rest, .. }) = &mut aimed.source {
            started.extend(
                rest.pop().map(|range| run.view.scan(tree_of(scan), range, scan.access.reverse)),
            );
        }
        aimed
    }

    pub fn is_of(&self, node: &Node) -> bool {
        std::ptr::eq(self.node, node)
    }

    pub fn is_aimed_at(&self, slots: &[Value]) -> bool {
        self.aim.iter().all(|(slot, value)| slots[slot.0] == *value)
    }

    /// Whether it has all of its rows at hand.
    pub fn is_all_read(&self) -> bool {
        self.is_source_read() && self.list.as_ref().is_none_or(LongList::is_read)
    }

    fn is_source_read(&self) -> bool {
        self.unfetched.is_empty()
            && match &self.source {
                Some(Source::Keys(keys)) => keys.is_empty(),
                Some(Source::Ranges { started, rest, .. }) => {
                    rest.is_empty() && started.iter().all(Scanner::is_finished)
                }
                None => false,
            }
    }

    /// Gives each of some [aimed](Self::aimed) scans its first rows, in one round
    /// trip, or in two through an index.
    pub async fn start_all(scans: &mut [Self], wanted: usize, run: &Run<'p>) -> Result<()> {
        let scanned = if wanted < FIRST_BATCH_ROWS { wanted } else { FIRST_RANGE_ROWS };
        Scanner::read_ahead(
            &mut Vec::from_iter(scans.iter_mut().filter_map(Self::scanner)),
            scanned,
        )
        .await?;
        let (mut keys, mut counts) = (Vec::new(), Vec::new());
        for each in scans.iter_mut() {
            let (tree, before) = (tree_of(each.scan), keys.len());
            if let Some(scanner) = each.scanner().filter(|it| !it.is_held_back()) {
                each.batch = scanner.next_batch(scanned).await?.unwrap_or_default();
            } else if let Some(Source::Keys(own)) = &each.source {
                keys.extend(last_of(own, wanted).map(|key| RowKey { tree, key: key.clone() }));
            }
            counts.push(keys.len() - before);
        }
        if !keys.is_empty() {
            let rows = run.view.get_some(&keys).await?;
            deal(scans, &mut counts, keys.into_iter().zip(rows));
            for (each, &count) in scans.iter_mut().zip(&counts) {
                if let Some(Source::Keys(own)) = &mut each.source {
                    drop_last(own, count);
                }
            }
        }
        let mut keys = Vec::new();
        for (each, count) in scans.iter_mut().zip(&mut counts) {
            *count = 0;
            if each.scan.access.index.is_none() {
                continue;
            }
            let batch = std::mem::take(&mut each.batch);
            each.put_off(batch.iter());
            let read = keys_behind(each.scan, each.next_entries(wanted))?;
            if read.rows.is_empty() {
                *count = read.keys.len();
                keys.extend(read.keys);
            } else {
                drop_last(&mut each.unfetched, read.rows.len());
                each.batch = present(read.found());
            }
        }
        if keys.is_empty() {
            return Ok(());
        }
        deal(scans, &mut counts, Fetched::of(keys, run).await?.found());
        scans
            .iter_mut()
            .zip(counts)
            .for_each(|(each, count)| drop_last(&mut each.unfetched, count));
        Ok(())
    }

    fn next_entries(&self, count: usize) -> impl Iterator<Item = (&[u8], &[u8])> {
        last_of(&self.unfetched, count).map(|(key, entry)| (&key[..], &entry[..]))
    }

    /// Keeps some entries of the index until their rows are wanted.
    fn put_off<'e>(&mut self, entries: impl Iterator<Item = (&'e [u8], &'e [u8])>) {
        self.unfetched = entries.map(|(key, entry)| (key.into(), entry.into())).collect();
        self.unfetched.reverse();
    }

    fn scanner(&mut self) -> Option<&mut Scanner> {
        match &mut self.source {
            Some(Source::Ranges { started, .. }) => started.front_mut(),
            _ => None,
        }
    }

    /// More of the table's rows, perhaps none. `None` at the end.
    async fn fetch(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<Option<RowBatch>> {
        let (scan, wanted) = (self.scan, self.wanted_rows);
        let (index, tree) = (scan.index(), tree_of(scan));
        if self.source.is_none() {
            self.list = LongList::of(scan, run, host).await?;
            self.filters = run.filters_of(self.node);
        }
        if (self.source.is_none() || self.is_source_read())
            && let Some(list) = &mut self.list
        {
            self.source = Some(Box::pin(Source::next_of(list, scan, run, host)).await?);
        }
        let source = match &mut self.source {
            Some(source) => source,
            None => self.source.insert(Source::of(scan, run, host).await?),
        };
        let is_plain = index.is_none() && matches!(source, Source::Ranges { .. });
        let most = match is_plain {
            true if self.batch.size_bytes() < SMALL_BATCH_BYTES => {
                wanted.max(MAX_SCANNED_ROWS / 2) * 2
            }
            true if self.batch.size_bytes() < MAX_BATCH_BYTES => wanted.max(MAX_SCANNED_ROWS),
            true => MAX_SCANNED_ROWS,
            false => MAX_FETCHED_ROWS,
        };
        let most = most.min(MAX_SIFTED_ROWS);
        self.wanted_rows = (wanted * 4).clamp(FIRST_BATCH_ROWS, most);
        if !self.unfetched.is_empty() {
            let read = rows_behind(scan, self.next_entries(wanted), run).await?;
            drop_last(&mut self.unfetched, read.rows.len());
            return Ok(Some(present(read.found())));
        }
        let entries = match source {
            Source::Keys(keys) if keys.is_empty() => return Ok(None),
            Source::Keys(keys) if scan.alone && !run.shares_view => {
                let at = RowKey { tree, key: keys.remove(0) };
                let row = run.view.get_alone(&at).await?;
                present([(at, row)])
            }
            Source::Keys(keys) => {
                let asked = last_of(keys, wanted).map(|key| RowKey { tree, key: key.clone() });
                let read = Fetched::of(asked.collect(), run).await?;
                drop_last(keys, read.rows.len());
                present(read.found())
            }
            Source::Ranges { started, rest, batches } => loop {
                let Some(scanner) = started.front_mut() else {
                    if rest.is_empty() {
                        return Ok(None);
                    }
                    let count = (wanted / 8).clamp(1, MAX_RANGES_AT_ONCE);
                    let next = rest.drain(rest.len().saturating_sub(count)..).rev();
                    started
                        .extend(next.map(|range| run.view.scan(tree, range, scan.access.reverse)));
                    Scanner::read_ahead(
                        &mut Vec::from_iter(started.iter_mut()),
                        wanted.min(FIRST_RANGE_ROWS),
                    )
                    .await?;
                    continue;
                };
                // A program costs more than it saves unless the scan turns out to be long.
                if is_plain
                    && *batches == 1
                    && let Some(program) =
                        pushdown::for_rows(scan, &self.filters, &run.inputs(host), host.context())
                {
                    _ = scanner.push_down(program);
                }
                *batches += 1;
                match scanner.next_batch(wanted).await? {
                    Some(batch) if index.is_none() => break batch,
                    Some(mut batch) => {
                        // The rows of many short ranges are fetched together.
                        while batch.len() < wanted
                            && started.pop_front_if(|it| it.is_finished()).is_some()
                            && let Some(next) = started.front_mut()
                            && let Some(more) = next.next_batch(FIRST_BATCH_ROWS).await?
                        {
                            more.iter().for_each(|(key, row)| batch.push(key, row));
                        }
                        break batch;
                    }
                    None => {
                        started.pop_front();
                        *batches = 0;
                    }
                }
            },
        };
        if index.is_none() {
            return Ok(Some(entries));
        }
        let count = if self.is_limited { wanted } else { entries.len() };
        let read = rows_behind(scan, entries.iter().take(count), run).await?;
        self.put_off(entries.iter().skip(read.rows.len()));
        Ok(Some(present(read.found())))
    }
}

impl<'p> Operator<'p> for TableScan<'p> {
    fn held_bytes(&self) -> usize {
        let source: usize = match &self.source {
            Some(Source::Keys(keys)) => keys.iter().map(|key| size_of::<Key>() + key.len()).sum(),
            Some(Source::Ranges { started, rest, .. }) => {
                started.iter().map(Scanner::held_bytes).sum::<usize>() + size_of_val(&rest[..])
            }
            None => 0,
        };
        let unfetched = self.unfetched.iter().map(|(key, row)| key.len() + row.len());
        let aim = self.aim.iter().map(|(_, value)| value.size_bytes());
        source + self.batch.size_bytes() + unfetched.chain(aim).sum::<usize>()
    }

    fn try_end(&mut self, _: &mut Run<'p>) -> bool {
        let has_no_keys = matches!(&self.source, Some(Source::Keys(keys)) if keys.is_empty());
        has_no_keys
            && self.unfetched.is_empty()
            && self.batch.next_from(&mut self.offset.clone()).is_none()
    }

    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        loop {
            while let Some((key, row)) = self.batch.next_from(&mut self.offset) {
                load(self.node, self.scan, key, row, run)?;
                if self.filters.iter().all(|(slot, filter)| filter.may_have(&run.slots[slot.0]))
                    && run.all_hold(host, &self.scan.filter).await?
                {
                    return Ok(true);
                }
                run.breathe().await?;
            }
            if self.is_all_read() {
                return Ok(false);
            }
            let batch = match Box::pin(self.fetch(run, host)).await? {
                Some(batch) => batch,
                None if self.list.is_some() => continue,
                None => return Ok(false),
            };
            let row_bytes = batch.size_bytes() / batch.len().max(1);
            if batch.size_bytes() >= SMALL_BATCH_BYTES || row_bytes > LARGE_ROW_BYTES {
                self.wanted_rows = self.wanted_rows.min(1 + MAX_BATCH_BYTES / row_bytes.max(1));
            }
            (self.batch, self.offset) = (batch, 0);
        }
    }

    fn expect_rows(&mut self, count: usize) {
        if count <= MAX_FETCHED_ROWS {
            (self.wanted_rows, self.is_limited) = (count, true);
        }
    }
}

/// Turns what is in key order so that the scan can take it from the end.
fn last_first<T>(scan: &Scan, mut all: Vec<T>) -> Vec<T> {
    if !scan.access.reverse {
        all.reverse();
    }
    all
}

fn last_of<T>(keys: &[T], count: usize) -> impl Iterator<Item = &T> {
    keys.iter().rev().take(count)
}

fn drop_last<T>(keys: &mut Vec<T>, count: usize) {
    keys.truncate(keys.len() - count);
}

/// Puts what the statement needs of a stored row in the scan's slots.
pub fn load(node: &Node, scan: &Scan, key: &[u8], row: &[u8], run: &mut Run<'_>) -> Result<()> {
    let (mut fields, mut next) = (Fields::of(row), 0);
    for &position in &scan.columns {
        let value = scan.of.table.columns[position].decode(fields.nth(position - next))?;
        run.slots[scan.of.column(position).0] = value;
        next = position + 1;
    }
    let slot = scan.of.key();
    if node.carried.last() == Some(&slot) {
        run.slots[slot.0] = Value::Bytea(key.into());
    }
    Ok(())
}

/// Some keys, and the rows of all of them, or of the first few if they are large.
pub struct Fetched {
    pub keys: Vec<RowKey>,
    pub rows: Vec<Option<Row>>,
}

impl Fetched {
    pub async fn of(keys: Vec<RowKey>, run: &Run<'_>) -> Result<Fetched> {
        Ok(Fetched { rows: run.view.get_some(&keys).await?, keys })
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.keys[..]) + self.rows.iter().flatten().map(|row| row.len()).sum::<usize>()
    }

    fn found(self) -> impl ExactSizeIterator<Item = Found> {
        self.keys.into_iter().zip(self.rows)
    }
}

type Found = (RowKey, Option<Row>);

fn present(rows: impl IntoIterator<Item = Found>) -> RowBatch {
    let mut batch = RowBatch::default();
    for (at, row) in rows {
        if let Some(row) = row {
            batch.push(&at.key, &row);
        }
    }
    batch
}

/// Gives each scan its share of the rows, and lowers its count to what there was for it.
fn deal(
    scans: &mut [TableScan<'_>],
    counts: &mut [usize],
    mut rows: impl ExactSizeIterator<Item = Found>,
) {
    for (each, count) in scans.iter_mut().zip(counts).filter(|it| *it.1 > 0) {
        *count = rows.len().min(*count);
        each.batch = present(rows.by_ref().take(*count));
    }
}

/// The row for each of some entries of the scan's index. If the entries have all the columns that the
/// scan reads, rows are made up of those, and the table is not read.
pub async fn rows_behind<'e>(
    scan: &Scan,
    entries: impl Iterator<Item = (&'e [u8], &'e [u8])>,
    run: &Run<'_>,
) -> Result<Fetched> {
    let read = keys_behind(scan, entries)?;
    if read.rows.len() < read.keys.len() { Fetched::of(read.keys, run).await } else { Ok(read) }
}

/// The same, with no rows if the table would have to be read.
fn keys_behind<'e>(
    scan: &Scan,
    entries: impl Iterator<Item = (&'e [u8], &'e [u8])>,
) -> Result<Fetched> {
    let (table, position) = (&scan.of.table, scan.access.index.expect("it reads an index"));
    let is_covered = scan.is_covered_by(position);
    let (mut keys, mut rows) = (Vec::new(), Vec::new());
    let mut values = vec![Value::Null; if is_covered { table.columns.len() } else { 0 }];
    for (key, entry) in entries {
        let table_key = Index::table_key_of(key, entry)?;
        keys.push(RowKey { tree: table.tree, key: table_key.into() });
        if is_covered {
            let columns = scan.indexes[position]
                .parts
                .iter()
                .map(|it| it.as_slot()?.0.checked_sub(scan.of.first.0));
            let orders = table.indexes[position].parts.iter().map(|part| part.order());
            read_key(scan, key, columns.zip(orders), &mut values)?;
            let columns =
                table.key_columns().iter().map(|&at| (Some(at.into()), KeyOrder::ASCENDING));
            read_key(scan, table_key, columns, &mut values)?;
            rows.push(Some(table.encode_row(&values)?));
        }
    }
    Ok(Fetched { keys, rows })
}

/// Takes the scan's columns from those parts of a key that are columns.
fn read_key(
    scan: &Scan,
    mut key: &[u8],
    parts: impl Iterator<Item = (Option<usize>, KeyOrder)>,
    values: &mut [Value],
) -> Result<()> {
    for (column, order) in parts {
        match column.filter(|at| scan.columns.contains(at)) {
            Some(at) => {
                values[at] = Value::read_key(&mut key, &scan.of.table.columns[at].data_type, order)?
            }
            None => Value::skip_key(&mut key, &Type::Unknown, order)?,
        }
    }
    Ok(())
}

pub fn tree_of(scan: &Scan) -> TreeId {
    scan.index().map_or(scan.of.table.tree, |index| index.tree)
}

/// Where these values of [`Scan::only_entry`], none of them NULL, lie in the table or the index.
pub fn entry_at(scan: &Scan, values: &[Value]) -> RowKey {
    match scan.index() {
        Some(index) => RowKey { tree: index.tree, key: index.key_from(values) },
        None => RowKey { tree: scan.of.table.tree, key: Table::key_from(values) },
    }
}

impl Source {
    async fn of(scan: &Scan, run: &mut Run<'_>, host: &mut dyn Host) -> Result<Source> {
        if !scan.access.searches.is_empty()
            && let Some(keys) = Box::pin(super::inverted::narrow(scan, run, host)).await?
        {
            return Ok(Source::Keys(last_first(scan, keys)));
        }
        Ok(match scan.reads_whole_keys() {
            true => Source::Keys(last_first(scan, whole_keys(scan, run, host).await?)),
            false => Source::of_ranges(scan, ranges(scan, run, host).await?),
        })
    }

    async fn next_of(
        list: &mut LongList,
        scan: &Scan,
        run: &mut Run<'_>,
        host: &mut dyn Host,
    ) -> Result<Source> {
        let keys = list.next_part(scan).await?;
        Ok(match scan.reads_whole_keys() {
            true => Source::Keys(last_first(scan, keys)),
            false => {
                Source::of_ranges(scan, ranges_after(keys, scan, &scan.access, run, host).await?)
            }
        })
    }

    fn of_ranges(scan: &Scan, ranges: Vec<KeyRange>) -> Source {
        Source::Ranges { started: VecDeque::new(), rest: last_first(scan, ranges), batches: 0 }
    }
}
