//! The joins that read their right side anew for each left row. They keep the left side's order.

use tidepool_types::{Result, Value};

use super::ahead::ReadAhead;
use super::lock_listed;
use super::operator::{Cursor, Operator};
use super::rows::{KeyTable, Rows, blank, recycle};
use super::run::Run;
use super::scan::{self, Fetched};
use super::wait::{Errand, Halt, Step};
use crate::Host;
use crate::expr::Expr;
use crate::node::{Join, JoinKind, Node, Scan};

const FIRST_LOOKUP_ROWS: usize = 256;
const MAX_LOOKUP_ROWS: usize = 2048;
/// Fewer rows are read at once if they would come to more than this.
const MAX_LOOKUP_BYTES: usize = 1 << 20;
/// A batch ends early once its left rows come to this.
pub(super) const MAX_SAVED_BYTES: usize = 8 << 20;
/// A lock above must take all the rows in one batch.
const MAX_LISTED_BYTES: usize = 32 << 10;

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
    node: &'p Node,
    join: &'p Join,
    left: Cursor<'p>,
    right: Cursor<'p>,
    /// While there is a left row: whether it has matched.
    matched: Option<bool>,
}

impl<'p> Nested<'p> {
    pub fn new(node: &'p Node, join: &'p Join) -> Self {
        let (left, right) = (ReadAhead::below(node), Cursor::new(&node.inputs[1]));
        Nested { node, join, left, right, matched: None }
    }
}

impl<'p> Operator<'p> for Nested<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        self.matched = None;
        self.left.open(run);
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        let Join { kind, conditions, .. } = self.join;
        loop {
            let Some(matched) = self.matched else {
                if !self.left.next(run, host)? {
                    return Ok(false);
                }
                self.right.open(run);
                if !kind.wants_every_match() {
                    self.right.expect_rows(1);
                }
                self.matched = Some(false);
                continue;
            };
            if !self.right.peek(run, host)? {
                self.matched = None;
                if !matched && kind.keeps_unmatched() {
                    run.clear(&self.node.inputs[1].carried);
                    return Ok(true);
                }
                continue;
            }
            let matches = run.all_hold(host, conditions)?;
            self.right.consume();
            if matches {
                self.matched = kind.wants_every_match().then_some(true);
                if self.matched.is_none() {
                    self.right.close();
                }
                if *kind != JoinKind::Anti {
                    return Ok(true);
                }
            }
        }
    }

    fn close(&mut self) -> bool {
        self.left.close();
        self.right.close();
        true
    }

    fn held_bytes(&self) -> usize {
        self.left.held_bytes() + self.right.held_bytes()
    }

    /// One left row may have all the matches, so this is not for a left side that locks its rows.
    fn expect_rows(&mut self, count: usize) {
        if !self.node.read_ahead.is_empty() {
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
    /// The parts of the right key, and their values for the last left row.
    parts: Vec<&'p Expr>,
    key: Vec<Value>,
    saved: Rows,
    /// The distinct right keys of those.
    keys: KeyTable,
    /// For each of `saved`, the number of its key, and then where in `right` its match would be.
    matches: Vec<Option<usize>>,
    /// The next of `saved` to give. `None` while they are gathered.
    position: Option<usize>,
    right: Fetched,
    /// Large rows are left out of the batch. This is the present one, once it has been read.
    large: Option<Option<tidepool_base::Row>>,
    batch_rows: usize,
}

impl<'p> Lookup<'p> {
    pub fn new(node: &'p Node, join: &'p Join, scan: &'p Scan, run: &Run<'p>) -> Self {
        let parts = scan.only_entry().unwrap_or_default();
        Lookup {
            node,
            join,
            scan,
            left: Cursor::below(node),
            key: vec![Value::Null; parts.len()],
            keys: KeyTable::new(parts.len()),
            parts,
            saved: Rows::new(node.inputs[0].carried.len(), run.reservation()),
            matches: Vec::new(),
            position: None,
            right: Fetched::default(),
            large: None,
            batch_rows: 0,
        }
    }

    fn gather(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step<()> {
        while self.saved.len() < self.batch_rows
            && self.saved.size_bytes() < MAX_SAVED_BYTES
            && self.left.peek(run, host)?
        {
            run.evaluate_each(host, self.parts.iter().copied(), &mut self.key)?;
            self.left.consume();
            self.saved.push(run.read(&self.node.inputs[0].carried))?;
            let is_whole = !self.key.iter().any(Value::is_null);
            self.matches.push(is_whole.then(|| self.keys.intern(&self.key).0));
        }
        Ok(())
    }

    pub async fn fetch(&mut self, run: &mut Run<'p>) -> Result<()> {
        if let Some(at) = self.position.and_then(|position| self.matches[position]) {
            self.large = Some(Box::pin(run.view().get(&self.right.keys[at])).await?);
            return Ok(());
        }
        let at = |number| scan::entry_at(self.scan, self.keys.key(number));
        self.right.aim((0..self.keys.len()).map(at));
        if !run.listings.is_empty() {
            let is_all = self.saved.len() < self.batch_rows.min(lock_listed::MAX_LISTED_KEYS)
                && self.saved.size_bytes() < MAX_LISTED_BYTES;
            let (keys, has_conditions) = (&self.right.keys[..], !self.join.conditions.is_empty());
            let keys = is_all.then_some(keys);
            Box::pin(lock_listed::lock_joined(self.scan, keys, has_conditions, run)).await?;
        }
        match self.scan.access.index {
            Some(index) => Box::pin(self.fetch_through(index, run)).await?,
            None => self.right.read(run).await?,
        }
        self.scan.path().count(self.keys.len(), self.right.found().count());
        let bytes = self.saved.size_bytes() + self.right.size_bytes();
        let fitting = MAX_LOOKUP_BYTES * self.saved.len() / bytes.max(1);
        self.batch_rows =
            (self.batch_rows * 4).min(fitting.clamp(FIRST_LOOKUP_ROWS, MAX_LOOKUP_ROWS));
        if let Some(profile) = &mut run.profile {
            let is_found = |at: &&usize| !matches!(self.right.rows.get(**at), Some(None));
            let counts = profile.of(&self.node.inputs[1]);
            counts.loops += self.matches.len() as u64;
            counts.rows += self.matches.iter().flatten().filter(is_found).count() as u64;
        }
        self.position = Some(0);
        Ok(())
    }

    /// Leaves the index's entries in `right` if they have all the columns, and else their rows.
    async fn fetch_through(&mut self, index: usize, run: &Run<'p>) -> Result<()> {
        self.right.rows = match self.right.keys.len() {
            1 => run.get_some(&self.right.keys).await?,
            _ => run.view().get_all(&self.right.keys).await?,
        };
        if self.scan.is_covered_by(index) {
            return Ok(());
        }
        let (entries, mut places) = (std::mem::take(&mut self.right), 0..);
        let places =
            Vec::from_iter(entries.rows.iter().map(|it| it.as_ref().and_then(|_| places.next())));
        self.matches.iter_mut().for_each(|number| *number = number.and_then(|it| places[it]));
        for (key, entry) in entries.found() {
            self.right.keys.push(scan::row_behind(self.scan, key, entry)?);
        }
        self.right.read(run).await
    }

    /// Whether the right row at this place matches the left row in the slots. It leaves it there too.
    fn matches(&self, at: usize, run: &mut Run<'p>, host: &dyn Host) -> Step {
        let row = self.right.rows.get(at).or(self.large.as_ref()).ok_or(Halt::Errand)?;
        let (Some(row), key) = (row, &self.right.keys[at].key) else { return Ok(false) };
        match self.scan.access.index.is_some_and(|index| self.scan.is_covered_by(index)) {
            true => scan::load_entry(&self.node.inputs[1], self.scan, key, row, run)?,
            false => scan::load(&self.node.inputs[1], self.scan, key, row, run)?,
        }
        Ok(run.all_hold(host, &self.scan.filter)? && run.all_hold(host, &self.join.conditions)?)
    }
}

impl<'p> Operator<'p> for Lookup<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        (self.position, self.batch_rows) = (None, FIRST_LOOKUP_ROWS);
        self.left.open(run);
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        let kind = self.join.kind;
        while let Some(position) = self.position.filter(|position| *position < self.saved.len()) {
            run.write(&self.node.inputs[0].carried, self.saved.row(position));
            let matched =
                self.matches[position].map_or(Ok(false), |at| self.matches(at, run, host))?;
            (self.position, self.large) = (Some(position + 1), None);
            if !matched && kind.keeps_unmatched() {
                run.clear(&self.node.inputs[1].carried);
                return Ok(true);
            } else if matched && kind != JoinKind::Anti {
                return Ok(true);
            }
            run.breathe()?;
        }
        if self.position.take().is_some() {
            self.saved.clear();
            self.keys.clear();
            self.matches.clear();
        }
        self.gather(run, host)?;
        if self.saved.len() == 0 { Ok(false) } else { Err(Halt::Errand) }
    }

    fn errand(&mut self) -> Errand<'_, 'p> {
        Errand::Lookup(self)
    }

    fn close(&mut self) -> bool {
        self.left.close();
        self.saved.recycle();
        self.keys.recycle();
        self.right.recycle();
        recycle(&mut self.matches);
        blank(&mut self.key);
        true
    }

    fn held_bytes(&self) -> usize {
        self.left.held_bytes() + self.right.size_bytes() + self.keys.size_bytes()
    }

    fn expect_rows(&mut self, count: usize) {
        self.batch_rows = count.clamp(1, FIRST_LOOKUP_ROWS);
        self.left.expect_rows(count);
    }
}
