//! The joins that read their right side anew for each left row. They keep the left side's order.

use tidepool_base::Row;
use tidepool_catalog::Index;
use tidepool_txn::RowKey;
use tidepool_types::{Result, Value};

use super::operator::{Cursor, Operator};
use super::rows::{KeyTable, Rows};
use super::run::Run;
use super::scan::{self, MAX_RANGES_AT_ONCE, TableScan};
use crate::Host;
use crate::node::{Join, JoinKind, Node, Scan};

const MAX_LOOKUP_ROWS: usize = 256;
/// How much of each range is read along with the others.
const FIRST_RANGE_ROWS: usize = 32;

impl JoinKind {
    /// Whether a left row may have several matches that count.
    pub(super) fn wants_every_match(self) -> bool {
        !matches!(self, JoinKind::Semi | JoinKind::Anti)
    }

    pub(super) fn keeps_unmatched(self) -> bool {
        matches!(self, JoinKind::Left | JoinKind::Full | JoinKind::Anti)
    }
}

pub struct Nested<'p> {
    join: &'p Join,
    left: Cursor<'p>,
    right: &'p Node,
    /// The right side's rows for the current left row.
    current: Option<Cursor<'p>>,
    matched: bool,
}

impl<'p> Nested<'p> {
    pub fn new(node: &'p Node, join: &'p Join, run: &mut Run<'p>) -> Self {
        Nested {
            join,
            left: Cursor::below(node, run),
            right: &node.inputs[1],
            current: None,
            matched: false,
        }
    }
}

impl<'p> Operator<'p> for Nested<'p> {
    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        let Join { kind, conditions, .. } = self.join;
        loop {
            let Some(right) = &mut self.current else {
                if !self.left.next(run, host).await? {
                    return Ok(false);
                }
                (self.current, self.matched) = (Some(Cursor::open(self.right, run)), false);
                continue;
            };
            if !right.next(run, host).await? {
                self.current = None;
                if !self.matched && kind.keeps_unmatched() {
                    run.clear(&self.right.carried);
                    return Ok(true);
                }
            } else if run.all_hold(host, conditions).await? {
                self.matched = true;
                self.current.take_if(|_| !kind.wants_every_match());
                if *kind != JoinKind::Anti {
                    return Ok(true);
                }
            }
        }
    }
}

/// Reads the right rows of many left rows in one round trip, or in two through an index.
pub struct Lookup<'p> {
    node: &'p Node,
    join: &'p Join,
    scan: &'p Scan,
    left: Cursor<'p>,
    saved: Rows,
    /// The key and row found for each of `saved` that is still to be given.
    found: std::vec::IntoIter<Option<(RowKey, Row)>>,
    batch_rows: usize,
}

impl<'p> Lookup<'p> {
    pub fn new(node: &'p Node, join: &'p Join, scan: &'p Scan, run: &mut Run<'p>) -> Self {
        let saved = Rows::new(node.inputs[0].carried.len(), run.reservation());
        Lookup {
            node,
            join,
            scan,
            left: Cursor::below(node, run),
            saved,
            found: Default::default(),
            batch_rows: 4,
        }
    }

    async fn refill(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        let parts = self.scan.only_entry().unwrap_or_default();
        let (mut keys, mut numbers, mut key) = (KeyTable::new(parts.len()), Vec::new(), Vec::new());
        self.saved.clear();
        while self.saved.len() < self.batch_rows && self.left.next(run, host).await? {
            self.saved.push(run.read(&self.node.inputs[0].carried))?;
            key.clear();
            run.evaluate_all(host, parts.iter().copied(), &mut key).await?;
            numbers.push((!key.iter().any(Value::is_null)).then(|| keys.intern(&key).0));
        }
        self.batch_rows = (self.batch_rows * 4).min(MAX_LOOKUP_ROWS);
        let at = |number| scan::entry_at(self.scan, keys.key(number));
        let mut wanted: Vec<_> = (0..keys.len()).map(at).collect();
        if self.scan.access.index.is_some() {
            let entries = run.view.get_all(&wanted).await?;
            let (tree, mut renumbered) = (self.scan.of.table.tree, Vec::new());
            for (at, entry) in std::mem::take(&mut wanted).into_iter().zip(entries) {
                renumbered.push(entry.is_some().then_some(wanted.len()));
                if let Some(entry) = entry {
                    wanted.push(RowKey { tree, key: Index::table_key_of(&at.key, &entry)?.into() });
                }
            }
            numbers.iter_mut().for_each(|number| *number = number.and_then(|it| renumbered[it]));
        }
        let rows = run.view.get_all(&wanted).await?;
        if let Some(profile) = &mut run.profile {
            let counts = profile.of(&self.node.inputs[1]);
            counts.loops += numbers.len() as u64;
            counts.rows +=
                numbers.iter().flatten().filter(|it| rows[**it].is_some()).count() as u64;
        }
        let found = |number: Option<usize>| Some((wanted[number?].clone(), rows[number?].clone()?));
        self.found = numbers.into_iter().map(found).collect::<Vec<_>>().into_iter();
        Ok(())
    }
}

impl<'p> Operator<'p> for Lookup<'p> {
    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        let (Join { kind, conditions, .. }, right) = (self.join, &self.node.inputs[1]);
        loop {
            if self.found.len() == 0 {
                Box::pin(self.refill(run, host)).await?;
            }
            let position = self.saved.len() - self.found.len();
            let Some(found) = self.found.next() else { return Ok(false) };
            run.write(&self.node.inputs[0].carried, self.saved.row(position));
            let mut matched = false;
            if let Some((at, row)) = found {
                scan::load(right, self.scan, &at.key, &row, run)?;
                matched = run.all_hold(host, &self.scan.filter).await?
                    && run.all_hold(host, conditions).await?;
            }
            if !matched && kind.keeps_unmatched() {
                run.clear(&right.carried);
                return Ok(true);
            }
            if matched && *kind != JoinKind::Anti {
                return Ok(true);
            }
        }
    }
}

/// Starts the right scans of many left rows together. A long one then goes on by itself.
pub struct Ranges<'p> {
    node: &'p Node,
    join: &'p Join,
    scan: &'p Scan,
    left: Cursor<'p>,
    saved: Rows,
    /// The scan for each of `saved` whose turn is still to come.
    waiting: std::vec::IntoIter<TableScan<'p>>,
    /// The current left row's, and whether it has matched.
    current: Option<(TableScan<'p>, bool)>,
    batch_rows: usize,
}

impl<'p> Ranges<'p> {
    pub fn new(node: &'p Node, join: &'p Join, scan: &'p Scan, run: &mut Run<'p>) -> Self {
        let saved = Rows::new(node.inputs[0].carried.len(), run.reservation());
        let left = Cursor::below(node, run);
        Ranges {
            node,
            join,
            scan,
            left,
            saved,
            waiting: Default::default(),
            current: None,
            batch_rows: 4,
        }
    }

    async fn refill(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        let mut scans = Vec::new();
        self.saved.clear();
        while scans.len() < self.batch_rows && self.left.next(run, host).await? {
            self.saved.push(run.read(&self.node.inputs[0].carried))?;
            scans.push(TableScan::aimed(&self.node.inputs[1], self.scan, run, host).await?);
        }
        self.batch_rows = (self.batch_rows * 4).min(MAX_RANGES_AT_ONCE);
        let wanted = if self.join.kind.wants_every_match() { FIRST_RANGE_ROWS } else { 4 };
        TableScan::start_all(&mut scans, wanted, run).await?;
        if let Some(profile) = &mut run.profile {
            profile.of(&self.node.inputs[1]).loops += scans.len() as u64;
        }
        self.waiting = scans.into_iter();
        Ok(())
    }
}

impl<'p> Operator<'p> for Ranges<'p> {
    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        let (Join { kind, conditions, .. }, right) = (self.join, &self.node.inputs[1]);
        loop {
            run.breathe().await?;
            let Some((scan, matched)) = &mut self.current else {
                if self.waiting.len() == 0 {
                    Box::pin(self.refill(run, host)).await?;
                }
                let position = self.saved.len() - self.waiting.len();
                let Some(scan) = self.waiting.next() else { return Ok(false) };
                run.write(&self.node.inputs[0].carried, self.saved.row(position));
                self.current = Some((scan, false));
                continue;
            };
            if !scan.next(run, host).await? {
                if self.current.take().is_some_and(|(_, matched)| !matched)
                    && kind.keeps_unmatched()
                {
                    run.clear(&right.carried);
                    return Ok(true);
                }
                continue;
            }
            if let Some(profile) = &mut run.profile {
                profile.of(right).rows += 1;
            }
            if run.all_hold(host, conditions).await? {
                *matched = true;
                self.current.take_if(|_| !kind.wants_every_match());
                if *kind != JoinKind::Anti {
                    return Ok(true);
                }
            }
        }
    }
}
