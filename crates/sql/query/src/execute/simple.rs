//! Operators that pass their input's rows on, or not, in the order in which they come.

use tidepool_types::{Value, sql_error};

use super::ahead::ReadAhead;
use super::operator::{Cursor, Operator};
use super::rows::{blank, weigh};
use super::run::Run;
use super::wait::Step;
use crate::Host;
use crate::expr::{Expr, Slot};
use crate::node::Node;

pub struct Filter<'p> {
    input: Cursor<'p>,
    conditions: &'p [Expr],
}

impl<'p> Filter<'p> {
    pub fn new(node: &'p Node, conditions: &'p [Expr]) -> Self {
        Filter { input: ReadAhead::below(node), conditions }
    }
}

impl<'p> Operator<'p> for Filter<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        self.input.open(run);
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        while self.input.peek(run, host)? {
            let passes = run.all_hold(host, self.conditions)?;
            self.input.consume();
            if passes {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn close(&mut self) -> bool {
        self.input.close();
        true
    }

    fn held_bytes(&self) -> usize {
        self.input.held_bytes()
    }

    fn expect_rows(&mut self, count: usize) {
        self.input.expect_rows(count);
    }
}

pub struct Project<'p> {
    input: Cursor<'p>,
    columns: &'p [(Slot, Expr)],
}

impl<'p> Project<'p> {
    pub fn new(node: &'p Node, columns: &'p [(Slot, Expr)]) -> Self {
        Project { input: ReadAhead::below(node), columns }
    }
}

impl<'p> Operator<'p> for Project<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        self.input.open(run);
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        if !self.input.peek(run, host)? {
            return Ok(false);
        }
        for (slot, expr) in self.columns {
            run.fill(host, *slot, expr)?;
        }
        self.input.consume();
        Ok(true)
    }

    fn overlook_rows(&mut self, count: usize) {
        if self.columns.iter().all(|it| it.1.arguments().is_empty() && it.1.is_plain()) {
            self.input.overlook_rows(count);
        }
    }

    fn close(&mut self) -> bool {
        self.input.close();
        true
    }

    fn held_bytes(&self) -> usize {
        self.input.held_bytes()
    }

    fn expect_rows(&mut self, count: usize) {
        self.input.expect_rows(count);
    }
}

/// Tells where the values of some expressions change from one row to the next.
struct Changes<'p> {
    keys: &'p [Expr],
    /// The present row's, and the last one's.
    values: [Vec<Value>; 2],
    has_last: bool,
}

impl<'p> Changes<'p> {
    fn new(keys: &'p [Expr]) -> Self {
        Changes { keys, values: [(); 2].map(|()| vec![Value::Null; keys.len()]), has_last: false }
    }

    /// For the row that `input` has peeked at, which it consumes. The first row is a change.
    fn is_change(&mut self, input: &mut Cursor<'p>, run: &mut Run<'p>, host: &dyn Host) -> Step {
        let [present, last] = &mut self.values;
        run.evaluate_each(host, self.keys, present)?;
        input.consume();
        std::mem::swap(present, last);
        Ok(!std::mem::replace(&mut self.has_last, true) || present != last)
    }

    fn forget(&mut self) {
        self.values.iter_mut().for_each(|values| blank(values));
        self.has_last = false;
    }

    fn held_bytes(&self) -> usize {
        self.values.iter().map(|values| weigh(values)).sum()
    }
}

pub struct Unique<'p> {
    input: Cursor<'p>,
    keys: Changes<'p>,
}

impl<'p> Unique<'p> {
    pub fn new(node: &'p Node, keys: &'p [Expr]) -> Self {
        Unique { input: Cursor::below(node), keys: Changes::new(keys) }
    }
}

impl<'p> Operator<'p> for Unique<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        self.input.open(run);
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        while self.input.peek(run, host)? {
            if self.keys.is_change(&mut self.input, run, host)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn close(&mut self) -> bool {
        self.input.close();
        self.keys.forget();
        true
    }

    fn held_bytes(&self) -> usize {
        self.input.held_bytes() + self.keys.held_bytes()
    }
}

pub struct Limit<'p> {
    input: Cursor<'p>,
    count: &'p Expr,
    offset: &'p Expr,
    /// Follows the last row within the count, and those after it.
    ties: Changes<'p>,
    /// These two are `None` until they have been evaluated.
    to_skip: Option<i64>,
    remaining: Option<i64>,
}

impl<'p> Limit<'p> {
    pub fn new(node: &'p Node, count: &'p Expr, offset: &'p Expr, ties: &'p [Expr]) -> Self {
        let (input, ties) = (Cursor::below(node), Changes::new(ties));
        Limit { input, count, offset, ties, to_skip: None, remaining: None }
    }

    /// Returns the count.
    fn start(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step<i64> {
        let offset = match self.to_skip {
            Some(offset) => offset,
            None => *self.to_skip.insert(match run.value(host, self.offset)? {
                Value::Int(..0) => Err(sql_error!(
                    INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE,
                    "OFFSET must not be negative"
                ))?,
                Value::Int(offset) => offset,
                _ => 0,
            }),
        };
        let count = match run.value(host, self.count)? {
            Value::Int(..0) => {
                Err(sql_error!(INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT must not be negative"))?
            }
            Value::Int(count) => count,
            _ => i64::MAX,
        };
        // Only one more row shows where the ties end.
        let beyond = i64::from(!self.ties.keys.is_empty());
        self.input.expect_rows(count.saturating_add(offset).saturating_add(beyond) as usize);
        if offset > 0 {
            self.input.overlook_rows(offset as usize);
        }
        Ok(*self.remaining.insert(count))
    }
}

impl<'p> Operator<'p> for Limit<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        (self.to_skip, self.remaining) = (None, None);
        self.input.open(run);
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        let remaining = match self.remaining {
            Some(remaining) => remaining,
            None => self.start(run, host)?,
        };
        if remaining == 0 {
            return Ok(self.ties.has_last
                && self.input.peek(run, host)?
                && !self.ties.is_change(&mut self.input, run, host)?);
        }
        while let Some(to_skip @ 1..) = self.to_skip
            && self.input.next(run, host)?
        {
            self.to_skip = Some(to_skip - 1);
        }
        if !self.input.peek(run, host)? {
            return Ok(false);
        } else if remaining == 1 && !self.ties.keys.is_empty() {
            self.ties.is_change(&mut self.input, run, host)?;
        } else {
            self.input.consume();
        }
        self.remaining = Some(remaining - 1);
        Ok(true)
    }

    fn close(&mut self) -> bool {
        self.input.close();
        self.ties.forget();
        true
    }

    fn held_bytes(&self) -> usize {
        self.input.held_bytes() + self.ties.held_bytes()
    }
}

pub struct FirstGroups<'p> {
    input: Cursor<'p>,
    count: &'p Expr,
    keys: Changes<'p>,
    /// How many more groups may begin, once that has been evaluated.
    remaining: Option<i64>,
}

impl<'p> FirstGroups<'p> {
    pub fn new(node: &'p Node, count: &'p Expr, keys: &'p [Expr]) -> Self {
        FirstGroups { input: Cursor::below(node), count, keys: Changes::new(keys), remaining: None }
    }
}

impl<'p> Operator<'p> for FirstGroups<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        self.remaining = None;
        self.input.open(run);
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        let remaining = match &mut self.remaining {
            Some(remaining) => remaining,
            unknown => {
                let count = run.value(host, self.count)?.as_int().unwrap_or(i64::MAX);
                self.input.expect_rows((count as usize).saturating_mul(4));
                unknown.insert(count)
            }
        };
        if !self.input.peek(run, host)? {
            return Ok(false);
        } else if self.keys.is_change(&mut self.input, run, host)? {
            *remaining = remaining.saturating_sub(1);
        }
        Ok(*remaining >= 0)
    }

    fn close(&mut self) -> bool {
        self.input.close();
        self.keys.forget();
        true
    }

    fn held_bytes(&self) -> usize {
        self.input.held_bytes() + self.keys.held_bytes()
    }
}

pub struct Append<'p> {
    inputs: Vec<Cursor<'p>>,
    /// How many of them have been opened.
    opened: usize,
}

impl<'p> Append<'p> {
    pub fn new(node: &'p Node) -> Self {
        Append { inputs: node.inputs.iter().map(Cursor::new).collect(), opened: 0 }
    }

    fn current(&mut self) -> Option<&mut Cursor<'p>> {
        self.inputs[..self.opened].last_mut()
    }
}

impl<'p> Operator<'p> for Append<'p> {
    fn open(&mut self, _: &mut Run<'p>) {
        self.opened = 0;
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        loop {
            if let Some(current) = self.current()
                && current.next(run, host)?
            {
                return Ok(true);
            }
            let Some(next) = self.inputs.get_mut(self.opened) else { return Ok(false) };
            next.open(run);
            self.opened += 1;
        }
    }

    fn close(&mut self) -> bool {
        self.current().into_iter().for_each(Cursor::close);
        true
    }

    fn held_bytes(&self) -> usize {
        self.inputs.iter().map(Cursor::held_bytes).sum()
    }
}
