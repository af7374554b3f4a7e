//! The joins that read their right side anew for each left row. They keep the left side's order.

use tidepool_types::{Result, Value};

use super::ahead::ReadAhead;
use super::operator::{Cursor, Operator};
use super::rows::{KeyTable, Rows};
use super::run::Run;
use super::scan::{self, Fetched};
use crate::Host;
use crate::node::{Join, JoinKind, Node, Scan};

const FIRST_LOOKUP_ROWS: usize = 256;
const MAX_LOOKUP_ROWS: usize = 2048;
/// Fewer rows are read at once if they would come to more than this.
const MAX_LOOKUP_BYTES: usize = 1 << 20;
/// A batch ends early once its left rows come to this.
pub(super) const MAX_SAVED_BYTES: usize = 8 << 20;

impl JoinKind {
    /// Whether a left row may have several matches that count.
    pub(crate) fn wants_every_match(self) -> bool {
        !matches!(self, JoinKind::Semi | JoinKind::Anti)
    }

    pub(super) fn keeps_unmatched(self) -> bool {
        matches!(self, JoinKind::Left | JoinKind::Full | JoinKind::Anti)
    }
}

pub struct Nested<'p> {
    join: &'p Join,
    left: Cursor<'p>,
    reads_ahead: bool,
    right: &'p Node,
    /// The right side's rows for the current left row.
    current: Option<Cursor<'p>>,
    matched: bool,
}

impl<'p> Nested<'p> {
    pub fn new(node: &'p Node, join: &'p Join, run: &mut Run<'p>) -> Self {
        Nested {
            join,
            left: ReadAhead::below(node, run),
            reads_ahead: !node.read_ahead.is_empty(),
            right: &node.inputs[1],
            current: None,
            matched: false,
        }
    }
}

impl<'p> Operator<'p> for Nested<'p> {
    fn held_bytes(&self) -> usize {
        self.left.held_bytes() + self.current.as_ref().map_or(0, Cursor::held_bytes)
    }

    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        let Join { kind, conditions, .. } = self.join;
        loop {
            let Some(right) = &mut self.current else {
                if !self.left.next(run, host).await? {
                    return Ok(false);
                }
                let right = self.current.insert(Cursor::open(self.right, run));
                if !kind.wants_every_match() {
                    right.expect_rows(1);
                }
                self.matched = false;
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

    /// One left row may have all the matches, so this is not for a left side that locks its rows.
    fn expect_rows(&mut self, count: usize) {
        if self.reads_ahead {
            self.left.expect_rows(count);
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
    /// For each of `saved` that is still to be given, where in `right` its match would be.
    matches: std::vec::IntoIter<Option<usize>>,
    right: Fetched,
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
            matches: Default::default(),
            right: Fetched { keys: Vec::new(), rows: Vec::new() },
            batch_rows: FIRST_LOOKUP_ROWS,
        }
    }

    async fn refill(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        let parts = self.scan.only_entry().unwrap_or_default();
        let (mut keys, mut numbers, mut key) = (KeyTable::new(parts.len()), Vec::new(), Vec::new());
        self.saved.clear();
        while self.saved.len() < self.batch_rows
            && self.saved.size_bytes() < MAX_SAVED_BYTES
            && self.left.next(run, host).await?
        {
            self.saved.push(run.read(&self.node.inputs[0].carried))?;
            key.clear();
            run.evaluate_all(host, parts.iter().copied(), &mut key).await?;
            numbers.push((!key.iter().any(Value::is_null)).then(|| keys.intern(&key).0));
        }
        let at = |number| scan::entry_at(self.scan, keys.key(number));
        let wanted: Vec<_> = (0..keys.len()).map(at).collect();
        if self.scan.access.index.is_some() {
            let entries = run.view.get_all(&wanted).await?;
            let mut places = 0..;
            let places =
                Vec::from_iter(entries.iter().map(|it| it.as_ref().and_then(|_| places.next())));
            numbers.iter_mut().for_each(|number| *number = number.and_then(|it| places[it]));
            let entries = wanted.iter().zip(&entries);
            let entries = entries.filter_map(|(at, entry)| Some((&at.key[..], entry.as_deref()?)));
            self.right = scan::rows_behind(self.scan, entries, run).await?;
        } else {
            self.right = Fetched::of(wanted, run).await?;
        }
        let right_bytes: usize = self.right.rows.iter().flatten().map(|it| it.len()).sum();
        let bytes = self.saved.size_bytes() + right_bytes;
        let fitting = MAX_LOOKUP_BYTES * self.saved.len() / bytes.max(1);
        self.batch_rows =
            (self.batch_rows * 4).min(fitting.clamp(FIRST_LOOKUP_ROWS, MAX_LOOKUP_ROWS));
        if let Some(profile) = &mut run.profile {
            let is_found = |at: &&usize| !matches!(self.right.rows.get(**at), Some(None));
            let counts = profile.of(&self.node.inputs[1]);
            counts.loops += numbers.len() as u64;
            counts.rows += numbers.iter().flatten().filter(is_found).count() as u64;
        }
        self.matches = numbers.into_iter();
        Ok(())
    }
}

impl<'p> Operator<'p> for Lookup<'p> {
    fn held_bytes(&self) -> usize {
        self.left.held_bytes() + self.right.size_bytes()
    }

    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        let (Join { kind, conditions, .. }, right) = (self.join, &self.node.inputs[1]);
        loop {
            if self.matches.len() == 0 {
                Box::pin(self.refill(run, host)).await?;
            }
            let position = self.saved.len() - self.matches.len();
            let Some(place) = self.matches.next() else { return Ok(false) };
            run.write(&self.node.inputs[0].carried, self.saved.row(position));
            let mut matched = false;
            // Large rows are left out of the batch, and read one at a time.
            let large = match place.filter(|&at| at >= self.right.rows.len()) {
                Some(at) => Box::pin(run.view.get(&self.right.keys[at])).await?,
                None => None,
            };
            if let Some(at) = place
                && let Some(row) = self.right.rows.get(at).unwrap_or(&large)
            {
                scan::load(right, self.scan, &self.right.keys[at].key, row, run)?;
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

    fn expect_rows(&mut self, count: usize) {
        self.batch_rows = count.clamp(1, FIRST_LOOKUP_ROWS);
        self.left.expect_rows(count);
    }
}
