//! A scan that is run for each outer row, and has no key to find that row's matches by.
//!
//! The first few times it just runs. Then its rows are put in a hash table that lasts for the rest of
//! the statement, in their order. If they don't fit, it goes on as at first.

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
        if kept.count == SCANS_BEFORE_HASHING {
            // An error may come from a row that the scan itself would never reach.
            let table = self.build(run, host).await.ok().flatten();
            run.repetitions.entry(id).or_default().table = table.map(Rc::new);
        }
        let outer = self.repeated.keys.iter().map(|pair| run.inputs(host).value(&pair.1));
        if let Some(table) = run.repetitions[&id].table.clone()
            && let Ok(key) = outer.collect::<Result<Vec<_>>>()
        {
            return Ok(Source::Table { key: table.keys.find(&key), table, position: 0 });
        }
        let mut scan = Cursor::below(self.node, run);
        self.expected_rows.into_iter().for_each(|count| scan.expect_rows(count));
        Ok(Source::Scan(scan))
    }

    async fn build(&self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<Option<Table>> {
        let (shared, parts) = (&self.node.inputs[1], &self.repeated.keys);
        let (mut rows, mut memory) =
            (Rows::new(shared.carried.len(), run.reservation()), run.reservation());
        let (mut keys, mut matches, mut key) = (KeyTable::new(parts.len()), Vec::new(), Vec::new());
        let mut scan = Cursor::open(shared, run);
        while scan.next(run, host).await? {
            key.clear();
            run.evaluate_all(host, parts.iter().map(|pair| &pair.0), &mut key).await?;
            if key.iter().any(Value::is_null) {
                continue;
            }
            let (number, _) = keys.intern_within(&key, &mut memory)?;
            matches.resize_with(keys.len(), Vec::new);
            matches[number].push(rows.len());
            rows.push(run.read(&shared.carried))?;
            memory.add(size_of::<Vec<usize>>())?;
            if rows.is_crowded() || memory.is_crowded() {
                return Ok(None);
            }
        }
        Ok(Some(Table { rows, keys, matches, _memory: memory }))
    }
}

impl<'p> Operator<'p> for RepeatedScan<'p> {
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
