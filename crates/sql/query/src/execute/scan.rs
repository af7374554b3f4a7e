//! Reading a table: by keys, by ranges of keys, or through an index.

use std::collections::VecDeque;

use tidepool_base::{Fields, Key, KeyRange, Row, RowBatch, TreeId};
use tidepool_catalog::{Index, Table};
use tidepool_txn::{RowKey, Scanner};
use tidepool_types::{KeyOrder, Result, Value};

use super::operator::Operator;
use super::run::Run;
use crate::Host;
use crate::node::{KeyTerm, Node, Scan};
use crate::pushdown;

/// Batches start small, for the sake of LIMIT and EXISTS, and grow for the sake of long scans.
const FIRST_BATCH_ROWS: usize = 32;
const MAX_SCANNED_ROWS: usize = 8192;
const MAX_FETCHED_ROWS: usize = 512;
const MAX_BATCH_BYTES: usize = 1 << 20;
/// How many ranges of keys are started in one round trip.
pub const MAX_RANGES_AT_ONCE: usize = 64;

pub struct TableScan<'p> {
    node: &'p Node,
    scan: &'p Scan,
    source: Option<Source>,
    batch: RowBatch,
    offset: usize,
    wanted_rows: usize,
    /// Under a LIMIT, an index's page may give far more entries than need their rows fetched.
    is_limited: bool,
    /// The keys of those rows, in reverse.
    unfetched: Vec<Key>,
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
            batch: RowBatch::default(),
            offset: 0,
            wanted_rows: FIRST_BATCH_ROWS,
            is_limited: false,
            unfetched: Vec::new(),
        }
    }

    /// A scan whose ranges are those of the slots as they are now.
    pub async fn aimed(
        node: &'p Node,
        scan: &'p Scan,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<Self> {
        let mut aimed = TableScan::new(node, scan);
        let mut source = Source::of(scan, run, host).await?;
        if let Source::Ranges { started, rest, .. } = &mut source {
            started.extend(
                rest.pop().map(|range| run.view.scan(tree_of(scan), range, scan.access.reverse)),
            );
        }
        aimed.source = Some(source);
        Ok(aimed)
    }

    /// Gives each of some [aimed](Self::aimed) scans of one table its first rows, in one round
    /// trip, or in two through an index.
    pub async fn start_all(scans: &mut [Self], wanted: usize, run: &Run<'p>) -> Result<()> {
        let Some(scan) = scans.first().map(|first| first.scan) else { return Ok(()) };
        Scanner::read_ahead(
            &mut Vec::from_iter(scans.iter_mut().filter_map(Self::scanner)),
            wanted,
        )
        .await?;
        for each in scans.iter_mut() {
            if let Some(scanner) = each.scanner() {
                each.batch = scanner.next_batch(wanted).await?.unwrap_or_default();
            }
        }
        if scan.access.index.is_none() {
            return Ok(());
        }
        let (tree, mut keys) = (scan.of.table.tree, Vec::new());
        let mut counts = Vec::with_capacity(scans.len());
        for each in scans.iter_mut() {
            for (key, entry) in each.batch.iter() {
                each.unfetched.push(Index::table_key_of(key, entry)?.into());
            }
            each.unfetched.reverse();
            counts.push(each.unfetched.len().min(wanted));
            keys.extend(take_last(&mut each.unfetched, wanted).map(|key| RowKey { tree, key }));
        }
        let (mut rows, mut keys) = (run.view.get_all(&keys).await?.into_iter(), keys.iter());
        for (each, count) in scans.iter_mut().zip(counts) {
            each.batch = present(keys.by_ref().take(count), rows.by_ref().take(count));
        }
        Ok(())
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
        let (table, index) = (&scan.of.table, index_of(scan));
        let tree = tree_of(scan);
        let source = match &mut self.source {
            Some(source) => source,
            None => self.source.insert(Source::of(scan, run, host).await?),
        };
        let is_plain = index.is_none() && matches!(source, Source::Ranges { .. });
        let most = if is_plain { MAX_SCANNED_ROWS } else { MAX_FETCHED_ROWS };
        self.wanted_rows = (wanted * 4).clamp(FIRST_BATCH_ROWS, most);
        if !self.unfetched.is_empty() {
            return read_all(run, table.tree, take_last(&mut self.unfetched, wanted))
                .await
                .map(Some);
        }
        let entries = match source {
            Source::Keys(keys) if keys.is_empty() => return Ok(None),
            Source::Keys(keys) if scan.alone && !run.shares_view => {
                let at = RowKey { tree, key: keys.remove(0) };
                let row = run.view.get_alone(&at).await?;
                present([&at], [row])
            }
            Source::Keys(keys) => read_all(run, tree, take_last(keys, wanted)).await?,
            Source::Ranges { started, rest, batches } => loop {
                let Some(scanner) = started.front_mut() else {
                    if rest.is_empty() {
                        return Ok(None);
                    }
                    let count = (wanted / 8).clamp(1, MAX_RANGES_AT_ONCE);
                    let next = rest.drain(rest.len().saturating_sub(count)..).rev();
                    started
                        .extend(next.map(|range| run.view.scan(tree, range, scan.access.reverse)));
                    Scanner::read_ahead(&mut Vec::from_iter(started.iter_mut()), FIRST_BATCH_ROWS)
                        .await?;
                    continue;
                };
                // A program costs more than it saves unless the scan turns out to be long.
                if is_plain
                    && *batches == 1
                    && let Some(program) =
                        pushdown::for_rows(scan, &run.inputs(host), host.context())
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
        let keys = entries.iter().map(|(key, row)| Index::table_key_of(key, row).map(Key::from));
        let mut keys = keys.collect::<Result<Vec<_>>>()?;
        if self.is_limited && keys.len() > wanted {
            self.unfetched.extend(keys.drain(wanted..).rev());
        }
        read_all(run, table.tree, keys).await.map(Some)
    }
}

impl<'p> Operator<'p> for TableScan<'p> {
    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        loop {
            while let Some((key, row)) = self.batch.next_from(&mut self.offset) {
                load(self.node, self.scan, key, row, run)?;
                if run.all_hold(host, &self.scan.filter).await? {
                    return Ok(true);
                }
                run.breathe().await?;
            }
            if matches!(&self.source, Some(Source::Keys(keys)) if keys.is_empty()) {
                return Ok(false);
            }
            let Some(batch) = Box::pin(self.fetch(run, host)).await? else { return Ok(false) };
            let row_bytes = batch.size_bytes() / batch.len().max(1);
            self.wanted_rows = self.wanted_rows.min(1 + MAX_BATCH_BYTES / row_bytes.max(1));
            (self.batch, self.offset) = (batch, 0);
        }
    }

    fn expect_rows(&mut self, count: usize) {
        if count <= MAX_FETCHED_ROWS {
            (self.wanted_rows, self.is_limited) = (count, true);
        }
    }
}

fn take_last(keys: &mut Vec<Key>, count: usize) -> impl Iterator<Item = Key> {
    keys.drain(keys.len().saturating_sub(count)..).rev()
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

async fn read_all(
    run: &Run<'_>,
    tree: TreeId,
    keys: impl IntoIterator<Item = Key>,
) -> Result<RowBatch> {
    let keys: Vec<_> = keys.into_iter().map(|key| RowKey { tree, key }).collect();
    let rows = run.view.get_all(&keys).await?;
    Ok(present(&keys, rows))
}

fn present<'k>(
    keys: impl IntoIterator<Item = &'k RowKey>,
    rows: impl IntoIterator<Item = Option<Row>>,
) -> RowBatch {
    let mut batch = RowBatch::default();
    for (at, row) in keys.into_iter().zip(rows) {
        if let Some(row) = row {
            batch.push(&at.key, &row);
        }
    }
    batch
}

fn index_of(scan: &Scan) -> Option<&Index> {
    scan.access.index.map(|position| &scan.of.table.indexes[position])
}

pub fn tree_of(scan: &Scan) -> TreeId {
    index_of(scan).map_or(scan.of.table.tree, |index| index.tree)
}

fn order_of(scan: &Scan, part: usize) -> KeyOrder {
    index_of(scan).map_or(KeyOrder::ASCENDING, |index| index.parts[part].order())
}

/// Where these values of [`Scan::only_entry`], none of them NULL, lie in the table or the index.
pub fn entry_at(scan: &Scan, values: &[Value]) -> RowKey {
    match index_of(scan) {
        Some(index) => RowKey { tree: index.tree, key: index.key_from(values) },
        None => RowKey { tree: scan.of.table.tree, key: Table::key_from(values) },
    }
}

impl Source {
    async fn of(scan: &Scan, run: &mut Run<'_>, host: &mut dyn Host) -> Result<Source> {
        if !scan.access.searches.is_empty()
            && let Some(mut keys) = Box::pin(super::inverted::narrow(scan, run, host)).await?
        {
            if !scan.access.reverse {
                keys.reverse();
            }
            return Ok(Source::Keys(keys));
        }
        let equal = &scan.access.equal;
        let is_unique_entry = index_of(scan).is_some_and(|index| {
            let has_null = equal.iter().any(|term| matches!(term, KeyTerm::Null));
            index.unique && equal.len() == index.parts.len() && !has_null
        });
        if scan.is_by_key() || is_unique_entry {
            let mut keys = prefixes(scan, run, host).await?;
            if !scan.access.reverse {
                keys.reverse();
            }
            return Ok(Source::Keys(keys));
        }
        let mut rest = ranges(scan, run, host).await?;
        if !scan.access.reverse {
            rest.reverse();
        }
        Ok(Source::Ranges { started: VecDeque::new(), rest, batches: 0 })
    }
}

/// The distinct prefixes that the scan's equalities allow, in key order.
async fn prefixes(scan: &Scan, run: &mut Run<'_>, host: &mut dyn Host) -> Result<Vec<Key>> {
    let mut prefixes = vec![Key::new()];
    for (part, term) in scan.access.equal.iter().enumerate() {
        let order = order_of(scan, part);
        let choices = match term {
            KeyTerm::Null => {
                prefixes.iter_mut().for_each(|key| Value::Null.write_key(order, key));
                continue;
            }
            KeyTerm::Value(expr) => match run.evaluate(host, expr).await? {
                Value::Null => return Ok(Vec::new()),
                value => {
                    prefixes.iter_mut().for_each(|key| value.write_key(order, key));
                    continue;
                }
            },
            KeyTerm::AnyOf(array) => match run.evaluate(host, array).await? {
                Value::Array(array) => array.elements.clone(),
                _ => Vec::new(),
            },
            KeyTerm::AnyOfSubquery(id) => {
                let rows = &Box::pin(run.subquery_rows(host, *id)).await?.rows;
                (0..rows.len()).map(|number| rows.key(number)[0].clone()).collect()
            }
        };
        // A set keeps this from being one long sort that nothing can interrupt.
        let mut longer = std::collections::BTreeSet::new();
        for value in choices.iter().filter(|value| !value.is_null()) {
            run.breathe().await?;
            for mut key in prefixes.iter().cloned() {
                value.write_key(order, &mut key);
                longer.insert(key);
            }
        }
        prefixes = longer.into_iter().collect();
    }
    Ok(prefixes)
}

/// The ranges of keys that the scan must visit, in key order.
pub async fn ranges(scan: &Scan, run: &mut Run<'_>, host: &mut dyn Host) -> Result<Vec<KeyRange>> {
    let (access, prefixes) = (&scan.access, prefixes(scan, run, host).await?);
    if !access.is_bounded() && !access.not_null {
        return Ok(prefixes.into_iter().map(KeyRange::with_prefix).collect());
    }
    let order = order_of(scan, access.equal.len());
    let mut bounds = [None, None];
    for (bound, found) in [&access.lower, &access.upper].into_iter().zip(&mut bounds) {
        if let Some((expr, inclusive)) = bound {
            match run.evaluate(host, expr).await? {
                Value::Null => return Ok(Vec::new()),
                value => *found = Some((value, *inclusive)),
            }
        }
    }
    if let Some(pattern) = &access.like {
        let Value::Text(pattern) = run.evaluate(host, pattern).await? else {
            return Ok(Vec::new());
        };
        let mut prefix = pattern.split(['%', '_', '\\']).next().unwrap_or_default().to_owned();
        bounds[0] = Some((Value::text(&prefix), true));
        let next = prefix.pop().and_then(|last| char::from_u32(u32::from(last) + 1));
        bounds[1] = next.map(|next| (format!("{prefix}{next}").into(), false));
    }
    if order.descending {
        bounds.reverse();
    }
    // Without a bound, the edge is just inside the bytes that stand for NULL.
    let edge = |mut key: Key, bound: &Option<(Value, bool)>, is_end: bool| match bound {
        None => {
            key.push(if is_end { 0xff } else { 0x01 });
            Some(key)
        }
        Some((value, inclusive)) => {
            value.write_key(order, &mut key);
            if *inclusive == is_end { key.prefix_end() } else { Some(key) }
        }
    };
    let range = |prefix: Key| {
        Some(KeyRange {
            start: edge(prefix.clone(), &bounds[0], false)?,
            end: edge(prefix, &bounds[1], true),
        })
    };
    Ok(prefixes.into_iter().filter_map(range).collect())
}
