//! A scan that is run for each outer row, and has no key to find that row's matches by.
//!
//! The first few times it just runs. Then its rows are put in a hash table that lasts for the rest of
//! the statement, in their order. If they don't fit, it goes on as at first. For a large table it is
//! enough to keep the rows that the next many outer rows will ask for (`keys_ahead.rs`).

use std::rc::Rc;

use tidepool_types::{Result, Value};

use super::join_table::JoinTable;
use super::operator::{Cursor, Operator};
use super::rows::KeyTable;
use super::run::Run;
use super::wait::{Errand, Halt, Step};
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
    matches: JoinTable,
    /// If not, it knows nothing of other keys.
    is_whole: bool,
}

pub struct RepeatedScan<'p> {
    node: &'p Node,
    repeated: &'p Repeated,
    scan: Cursor<'p>,
    source: Source,
    key: Vec<Value>,
    expected_rows: Option<usize>,
}

enum Source {
    Uncounted,
    Unchosen,
    Scan,
    /// With the next row to try.
    Table(Rc<Table>, Option<usize>),
}

impl<'p> RepeatedScan<'p> {
    pub fn new(node: &'p Node, repeated: &'p Repeated) -> Self {
        let (scan, source) = (Cursor::below(node), Source::Uncounted);
        RepeatedScan { node, repeated, scan, source, key: Vec::new(), expected_rows: None }
    }

    pub async fn hash(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        // An error may come from a row that the scan itself would never reach.
        let table = build(self.node, self.repeated, None, run, host).await.ok().flatten();
        run.repetitions.entry(self.node).or_default().table = table.map(Rc::new);
        Ok(())
    }

    fn choose(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Source {
        let mut outer = self.repeated.keys.iter().map(|pair| run.inputs(host).value(&pair.1));
        if let Some(table) = &run.repetitions[&std::ptr::from_ref(self.node)].table
            && outer.try_for_each(|value| value.map(|value| self.key.push(value))).is_ok()
            && let key = table.matches.keys.find(&self.key)
            && (key.is_some() || table.is_whole)
        {
            return Source::Table(table.clone(), key.and_then(|key| table.matches.first_of(key)));
        }
        self.scan.open(run);
        self.expected_rows.into_iter().for_each(|count| self.scan.expect_rows(count));
        Source::Scan
    }
}

/// Whether workers have read the table for it already.
pub fn is_at_hand(node: &Node) -> bool {
    matches!(node.inputs[1].kind, crate::node::Kind::Exchange(_))
}

/// At which of its runs it makes the table, if ever.
pub fn patience(node: &Node, run: &Run<'_>) -> Option<usize> {
    match &node.inputs[1].kind {
        crate::node::Kind::Exchange(rows) => run.station().has_had(rows.stream).then_some(1),
        _ => Some(SCANS_BEFORE_HASHING),
    }
}

/// Whether it will run its first input from now on.
pub fn keeps_probing(node: &Node, run: &Run<'_>) -> bool {
    let kept = run.repetitions.get(&std::ptr::from_ref(node));
    kept.is_none_or(|it| it.table.is_none())
        && patience(node, run).is_none_or(|patience| kept.is_some_and(|it| it.count >= patience))
}

/// Keeps the rows that have the `wanted` keys, in place of any kept before. Returns false if they don't fit.
pub async fn collect_matches<'p>(
    node: &'p Node,
    repeated: &'p Repeated,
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
    repeated: &'p Repeated,
    wanted: Option<KeyTable>,
    run: &mut Run<'p>,
    host: &mut dyn Host,
) -> Result<Option<Table>> {
    let (shared, parts, is_whole) = (&node.inputs[1], &repeated.keys, wanted.is_none());
    if let Some(wanted) = &wanted {
        run.add_filters(node, shared, parts.iter().map(|pair| &pair.0), wanted).await?;
    }
    let keys = wanted.unwrap_or_else(|| KeyTable::new(parts.len()));
    let mut matches = JoinTable::new(keys, shared.carried.len(), run.reservation());
    let (mut scan, mut key) = (Cursor::new(shared), vec![Value::Null; parts.len()]);
    scan.open(run);
    let fits = run.complete(host, |run, host| {
        while scan.peek(run, host)? {
            run.evaluate_each(host, parts.iter().map(|pair| &pair.0), &mut key)?;
            scan.consume();
            let number = match is_whole {
                _ if key.iter().any(Value::is_null) => None,
                true => Some(matches.intern(&key)?.0),
                false => matches.keys.find(&key),
            };
            let Some(number) = number else { continue };
            matches.push(number, run.read(&shared.carried))?;
            if matches.rows.is_crowded() {
                return Ok(false);
            }
        }
        Ok(true)
    });
    Ok(fits.await?.then_some(Table { matches, is_whole }))
}

impl<'p> Operator<'p> for RepeatedScan<'p> {
    fn open(&mut self, _: &mut Run<'p>) {
        self.expected_rows = None;
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        loop {
            match &mut self.source {
                Source::Uncounted => {
                    let patience = patience(self.node, run);
                    let kept = run.repetitions.entry(self.node).or_default();
                    (kept.count, self.source) = (kept.count + 1, Source::Unchosen);

                    if Some(kept.count) == patience && kept.table.is_none() {
                        return Err(Halt::Errand);
                    }
                }
                Source::Unchosen => self.source = self.choose(run, host),
                Source::Scan => return self.scan.next(run, host),
                Source::Table(table, next) => {
                    let Some(row) = *next else { return Ok(false) };
                    run.write(&self.node.inputs[1].carried, table.matches.rows.row(row));
                    let passes = run.all_hold(host, &self.repeated.conditions)?;
                    *next = table.matches.after(row);
                    if passes {
                        return Ok(true);
                    }
                    run.breathe()?;
                }
            }
        }
    }

    fn errand(&mut self) -> Errand<'_, 'p> {
        Errand::Repeated(self)
    }

    fn close(&mut self) -> bool {
        self.scan.close();
        self.key.clear();
        self.source = Source::Uncounted;
        true
    }

    fn held_bytes(&self) -> usize {
        self.scan.held_bytes()
    }

    fn expect_rows(&mut self, count: usize) {
        self.expected_rows = Some(count);
    }
}
