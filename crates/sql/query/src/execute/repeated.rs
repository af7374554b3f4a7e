//! A scan that is run for each outer row, and has no key to find that row's matches by.
//!
//! The first few times it just runs. Then its rows are put in a hash table that lasts for the rest of
//! the statement, in their order. If they don't fit, it goes on as at first. For a large table it is
//! enough to keep the rows that the next many outer rows will ask for (`keys_ahead.rs`).

use std::rc::Rc;

use tidepool_types::{Result, Value};

use super::budget::Reservation;
use super::operator::{Cursor, Operator};
use super::rows::{KeyTable, Rows};
use super::run::Run;
use crate::Host;
use crate::node::{Node, Repeated};

/// Building the table costs about as much as this many scans that filter at the pages' owners.
const SCANS_BEFORE_HASHING: usize = 4;

/// What a statement keeps of one such scan.
#[derive(Default)]
pub struct Repetitions {
    count: usize,
    table: Option<Rc<Table>>,
}

struct Table {
    rows: Rows,
    keys: KeyTable,
    /// The rows of each key.
    matches: Vec<Vec<usize>>,
    /// If not, it knows nothing of other keys.
    is_whole: bool,
    _memory: Reservation,
}

pub struct RepeatedScan<'p> {
    node: &'p Node,
    repeated: &'p Repeated,
    source: Option<Source<'p>>,
    expected_rows: Option<usize>,
}

enum Source<'p> {
    Scan(Cursor<'p>),
    Table { table: Rc<Table>, key: Option<usize>, position: usize },
}

impl<'p> RepeatedScan<'p> {
    pub fn new(node: &'p Node, repeated: &'p Repeated) -> Self {
        RepeatedScan { node, repeated, source: None, expected_rows: None }
    }

    async fn start(&self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<Source<'p>> {
        let id = std::ptr::from_ref(self.node);
        let kept = run.repetitions.entry(id).or_default();
        kept.count += 1;
        if kept.count == SCANS_BEFORE_HASHING && kept.table.is_none() {
            // An error may come from a row that the scan itself would never reach.
            let table = build(self.node, self.repeated, None, run, host).await.ok().flatten();
            run.repetitions.entry(id).or_default().table = table.map(Rc::new);
        }
        let outer = self.repeated.keys.iter().map(|pair| run.inputs(host).value(&pair.1));
        if let Some(table) = run.repetitions[&id].table.clone()
            && let Ok(key) = outer.collect::<Result<Vec<_>>>()
            && let key = table.keys.find(&key)
            && (key.is_some() || table.is_whole)
        {
            return Ok(Source::Table { key, table, position: 0 });
        }
        let mut scan = Cursor::below(self.node, run);
        self.expected_rows.into_iter().for_each(|count| scan.expect_rows(count));
        Ok(Source::Scan(scan))
    }
}

/// Keeps the rows that have the `wanted` keys, in place of any kept before. Returns false if they don't fit.
pub async fn collect_matches<'p>(
    node: &'p Node,
    repeated: &Repeated,
    wanted: KeyTable,
    run: &mut Run<'p>,
    host: &mut dyn Host,
) -> bool {
    let id = std::ptr::from_ref(node);
    let kept = &mut run.repetitions.entry(id).or_default().table;
    if kept.as_ref().is_some_and(|table| table.is_whole) {
        return true;
    }
    *kept = None;
    let table = build(node, repeated, Some(wanted), run, host).await.ok().flatten();
    run.drop_filters(node);
    let kept = &mut run.repetitions.entry(id).or_default().table;
    *kept = table.map(Rc::new);
    kept.is_some()
}

async fn build<'p>(
    node: &'p Node,
    repeated: &Repeated,
    wanted: Option<KeyTable>,
    run: &mut Run<'p>,
    host: &mut dyn Host,
) -> Result<Option<Table>> {
    let (shared, parts, is_whole) = (&node.inputs[1], &repeated.keys, wanted.is_none());
    let (mut rows, mut memory) =
        (Rows::new(shared.carried.len(), run.reservation()), run.reservation());
    if let Some(wanted) = &wanted {
        run.add_filters(node, shared, parts.iter().map(|pair| &pair.0), wanted).await?;
    }
    let mut keys = wanted.unwrap_or_else(|| KeyTable::new(parts.len()));
    let (mut matches, mut key) = (vec![Vec::new(); keys.len()], Vec::new());
    let mut scan = Cursor::open(shared, run);
    while scan.next(run, host).await? {
        key.clear();
        run.evaluate_all(host, parts.iter().map(|pair| &pair.0), &mut key).await?;
        let number = match is_whole {
            _ if key.iter().any(Value::is_null) => None,
            true => Some(keys.intern_within(&key, &mut memory)?.0),
            false => keys.find(&key),
        };
        let Some(number) = number else { continue };
        matches.resize_with(keys.len(), Vec::new);
        matches[number].push(rows.len());
        rows.push(run.read(&shared.carried))?;
        memory.add(size_of::<Vec<usize>>())?;
        if rows.is_crowded() || memory.is_crowded() {
            return Ok(None);
        }
    }
    Ok(Some(Table { rows, keys, matches, is_whole, _memory: memory }))
}

impl<'p> Operator<'p> for RepeatedScan<'p> {
    fn held_bytes(&self) -> usize {
        if let Some(Source::Scan(scan)) = &self.source { scan.held_bytes() } else { 0 }
    }

    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        let source = match &mut self.source {
            Some(source) => source,
            None => {
                let source = Box::pin(self.start(run, host)).await?;
                self.source.insert(source)
            }
        };
        match source {
            Source::Scan(scan) => scan.next(run, host).await,
            Source::Table { table, key, position } => {
                while let Some(&row) = key.and_then(|key| table.matches[key].get(*position)) {
                    *position += 1;
                    run.write(&self.node.inputs[1].carried, table.rows.row(row));
                    if run.all_hold(host, &self.repeated.conditions).await? {
                        return Ok(true);
                    }
                    run.breathe().await?;
                }
                Ok(false)
            }
        }
    }

    fn expect_rows(&mut self, count: usize) {
        self.expected_rows = Some(count);
    }
}
