//! The join that keeps its right side in a hash table.
//!
//! If the right side doesn't fit, it is taken a part at a time. The left rows are then put on a
//! tape as they first pass, and pass again for each later part. That loses their order, so a join
//! whose order the plan relies on fails instead.

use tidepool_types::{Result, Value};

use super::budget::Reservation;
use super::operator::{Cursor, Operator};
use super::rows::weigh;
use super::rows::{KeyTable, Rows};
use super::run::Run;
use super::tape::Tape;
use crate::Host;
use crate::expr::{Expr, Slot};
use crate::node::{Join, JoinKind, JoinMethod, Node};

pub struct HashJoin<'p> {
    node: &'p Node,
    join: &'p Join,
    keys: &'p [(Expr, Expr)],
    may_reorder: bool,
    /// Until it has read its right side for that.
    will_filter: bool,
    left: Side<'p>,
    right: Side<'p>,
    part: Option<Part>,
    passes: Option<Passes>,
    /// The next right row to try, and whether any has matched, while there is a left row.
    probe: Option<(Option<usize>, bool)>,
    key: Vec<Value>,
}

struct Side<'p> {
    cursor: Cursor<'p>,
    carried: &'p [Slot],
}

/// Right rows, by their keys.
struct Part {
    rows: Rows,
    keys: KeyTable,
    /// The first and last row of each key.
    ends: Vec<(usize, usize)>,
    /// For each row, the next with its key.
    links: Vec<Option<usize>>,
    matched: Vec<bool>,
    /// How far a FULL join has looked for rows that nothing matched.
    swept: usize,
    is_last: bool,
    memory: Reservation,
}

struct Passes {
    left_rows: Tape,
    is_first: bool,
    /// For each left row, whether it has matched in any part so far.
    matched: Vec<bool>,
    position: usize,
}

impl<'p> HashJoin<'p> {
    pub fn new(
        node: &'p Node,
        join: &'p Join,
        keys: &'p [(Expr, Expr)],
        run: &mut Run<'p>,
    ) -> Self {
        let mut side =
            |input: &'p Node| Side { cursor: Cursor::open(input, run), carried: &input.carried };
        let (left, right) = (side(&node.inputs[0]), side(&node.inputs[1]));
        let may_reorder = matches!(join.method, JoinMethod::Hash { keeps_order: false, .. });
        run.drop_filters(node);
        HashJoin {
            node,
            will_filter: matches!(join.method, JoinMethod::Hash { filters_left: true, .. }),
            join,
            keys,
            may_reorder,
            left,
            right,
            part: None,
            passes: None,
            probe: None,
            key: Vec::new(),
        }
    }

    async fn build(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<Part> {
        let one_is_enough = !self.join.kind.wants_every_match() && self.join.conditions.is_empty();
        let (mut rows, mut memory) =
            (Rows::new(self.right.carried.len(), run.reservation()), run.reservation());
        let (mut keys, mut ends, mut links) =
            (KeyTable::new(self.keys.len()), Vec::new(), Vec::new());
        let mut is_last = true;
        while is_last && self.right.cursor.next(run, host).await? {
            self.key.clear();
            run.evaluate_all(host, self.keys.iter().map(|pair| &pair.1), &mut self.key).await?;
            let row = rows.len();
            match keys.intern_within(&self.key, &mut memory)? {
                (_, true) => ends.push((row, row)),
                _ if one_is_enough => continue,
                (number, false) => links[std::mem::replace(&mut ends[number].1, row)] = Some(row),
            }
            rows.push(run.read(self.right.carried))?;
            links.push(None);
            is_last = !(self.may_reorder && (rows.is_crowded() || memory.is_crowded()));
        }
        if !is_last && self.passes.is_none() {
            let left_rows = Tape::new(self.left.carried.len(), run.reservation());
            self.passes =
                Some(Passes { left_rows, is_first: true, matched: Vec::new(), position: 0 });
        }
        Ok(Part {
            matched: vec![false; rows.len()],
            rows,
            keys,
            ends,
            links,
            swept: 0,
            is_last,
            memory,
        })
    }

    async fn filter_left(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        let part = self.build(run, host).await?;
        if part.is_last {
            let key = self.keys.iter().map(|pair| &pair.0);
            run.add_filters(self.node, &self.node.inputs[0], key, &part.keys).await?;
        }
        self.part = Some(part);
        Ok(())
    }

    async fn next_left(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        let Some(passes) = self.passes.as_mut().filter(|passes| !passes.is_first) else {
            return self.left.cursor.next(run, host).await;
        };
        run.breathe().await?;
        Ok(passes.left_rows.next().await?.map(|row| run.write(self.left.carried, row)).is_some())
    }

    /// Starts the probe of a new left row. Returns false at the end of a pass.
    async fn start_probe(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        if std::mem::take(&mut self.will_filter) {
            Box::pin(self.filter_left(run, host)).await?;
        }
        // Otherwise the left goes first, so that an empty one saves reading the right.
        let (found, kind) = (self.next_left(run, host).await?, self.join.kind);
        if self.part.is_none() && (found || kind == JoinKind::Full) {
            self.part = Some(Box::pin(self.build(run, host)).await?);
        }
        let is_worthwhile =
            |part: &&mut Part| found && (part.rows.len() > 0 || kind.keeps_unmatched());
        let Some(part) = self.part.as_mut().filter(is_worthwhile) else { return Ok(false) };
        let mut matched = false;
        if let Some(passes) = &mut self.passes {
            if passes.is_first {
                passes.left_rows.push(run.read(self.left.carried)).await?;
                passes.matched.push(false);
                part.memory.add(1)?;
            }
            matched = passes.matched[passes.position];
        }
        self.key.clear();
        run.evaluate_all(host, self.keys.iter().map(|pair| &pair.0), &mut self.key).await?;
        let may_match = !self.key.contains(&Value::Null) && (!matched || kind.wants_every_match());
        let number = part.keys.find(&self.key).filter(|_| may_match);
        self.probe = Some((number.map(|number| part.ends[number].0), matched));
        Ok(true)
    }

    /// The next right row that a FULL join has found no match for.
    fn sweep(&mut self, run: &mut Run<'p>) -> bool {
        let Some(part) = self.part.as_mut().filter(|_| self.join.kind == JoinKind::Full) else {
            return false;
        };
        let Some(row) = (part.swept..part.rows.len()).find(|&row| !part.matched[row]) else {
            return false;
        };
        part.swept = row + 1;
        run.clear(self.left.carried);
        run.write(self.right.carried, part.rows.row(row));
        true
    }

    async fn start_pass(&mut self, run: &mut Run<'p>) -> Result<bool> {
        let (Some(Part { rows, is_last: false, .. }), Some(passes)) =
            (self.part.take(), &mut self.passes)
        else {
            return Ok(false);
        };
        run.write(self.right.carried, rows.row(rows.len() - 1));
        (passes.is_first, passes.position) = (false, 0);
        passes.left_rows.rewind().await.map(|()| true)
    }
}

impl<'p> Operator<'p> for HashJoin<'p> {
    fn held_bytes(&self) -> usize {
        self.left.cursor.held_bytes() + self.right.cursor.held_bytes() + weigh(&self.key)
    }

    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        let Join { kind, conditions, .. } = self.join;
        loop {
            match (self.probe.take(), &mut self.part) {
                (Some((Some(row), matched)), Some(part)) => {
                    run.breathe().await?;
                    run.write(self.right.carried, part.rows.row(row));
                    let matches = run.all_hold(host, conditions).await?;
                    part.matched[row] |= matches;
                    let next = part.links[row].filter(|_| !matches || kind.wants_every_match());
                    self.probe = Some((next, matched || matches));
                    if matches && *kind != JoinKind::Anti {
                        return Ok(true);
                    }
                }
                (Some((None, matched)), Some(part)) => {
                    if let Some(passes) = &mut self.passes {
                        passes.matched[passes.position] = matched;
                        passes.position += 1;
                    }
                    if part.is_last && !matched && kind.keeps_unmatched() {
                        run.clear(self.right.carried);
                        return Ok(true);
                    }
                }
                _ => {
                    if self.start_probe(run, host).await? {
                        continue;
                    }
                    if self.sweep(run) {
                        return Ok(true);
                    }
                    if !Box::pin(self.start_pass(run)).await? {
                        return Ok(false);
                    }
                }
            }
        }
    }
}
