//! Operators that pass their input's rows on, or not, in the order in which they come.

use tidepool_types::{Result, Value, bail};

use super::operator::{Cursor, Operator};
use super::rows::weigh;
use super::run::Run;
use crate::Host;
use crate::expr::{Expr, Slot};
use crate::node::Node;

pub struct Filter<'p> {
    pub input: Cursor<'p>,
    pub conditions: &'p [Expr],
}

impl<'p> Operator<'p> for Filter<'p> {
    fn held_bytes(&self) -> usize {
        self.input.held_bytes()
    }

    fn try_end(&mut self, run: &mut Run<'p>) -> bool {
        self.input.try_end(run)
    }

    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        while self.input.next(run, host).await? {
            if run.all_hold(host, self.conditions).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn expect_rows(&mut self, count: usize) {
        self.input.expect_rows(count);
    }
}

pub struct Project<'p> {
    pub input: Cursor<'p>,
    pub columns: &'p [(Slot, Expr)],
}

impl<'p> Operator<'p> for Project<'p> {
    fn held_bytes(&self) -> usize {
        self.input.held_bytes()
    }

    fn try_end(&mut self, run: &mut Run<'p>) -> bool {
        self.input.try_end(run)
    }

    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        if !self.input.next(run, host).await? {
            return Ok(false);
        }
        for (slot, expr) in self.columns {
            run.slots[slot.0] = run.evaluate(host, expr).await?;
        }
        Ok(true)
    }

    fn expect_rows(&mut self, count: usize) {
        self.input.expect_rows(count);
    }
}

pub struct Unique<'p> {
    pub input: Cursor<'p>,
    pub keys: &'p [Expr],
    pub last: Option<Vec<Value>>,
}

impl<'p> Operator<'p> for Unique<'p> {
    fn held_bytes(&self) -> usize {
        self.input.held_bytes() + self.last.as_deref().map_or(0, weigh)
    }

    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        let mut key = Vec::new();
        while self.input.next(run, host).await? {
            key.clear();
            run.evaluate_all(host, self.keys, &mut key).await?;
            if self.last.as_ref() != Some(&key) {
                self.last = Some(key);
                return Ok(true);
            }
        }
        Ok(false)
    }
}

pub struct Limit<'p> {
    input: Cursor<'p>,
    count: &'p Expr,
    offset: &'p Expr,
    ties: &'p [Expr],
    /// `None` until the first row is asked for.
    remaining: Option<i64>,
    /// The values of `ties` in the last row within the count.
    last: Vec<Value>,
}

impl<'p> Limit<'p> {
    pub fn new(
        node: &'p Node,
        count: &'p Expr,
        offset: &'p Expr,
        ties: &'p [Expr],
        run: &mut Run<'p>,
    ) -> Self {
        Limit {
            input: Cursor::below(node, run),
            count,
            offset,
            ties,
            remaining: None,
            last: Vec::new(),
        }
    }

    /// Skips the offset, and returns the count.
    async fn start(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<i64> {
        let offset = match run.evaluate(host, self.offset).await? {
            Value::Int(..0) => {
                bail!(INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, "OFFSET must not be negative")
            }
            Value::Int(offset) => offset,
            _ => 0,
        };
        let count = match run.evaluate(host, self.count).await? {
            Value::Int(..0) => {
                bail!(INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT must not be negative")
            }
            Value::Int(0) => return Ok(0),
            Value::Int(count) => count,
            _ => i64::MAX,
        };
        // Only one more row shows where the ties end.
        let beyond = i64::from(!self.ties.is_empty());
        self.input.expect_rows(count.saturating_add(offset).saturating_add(beyond) as usize);
        for _ in 0..offset {
            if !self.input.next(run, host).await? {
                break;
            }
        }
        Ok(count)
    }
}

impl<'p> Operator<'p> for Limit<'p> {
    fn held_bytes(&self) -> usize {
        self.input.held_bytes() + weigh(&self.last)
    }

    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        let remaining = match self.remaining {
            Some(remaining) => remaining,
            None => self.start(run, host).await?,
        };
        self.remaining = Some((remaining - 1).max(0));
        if (remaining == 0 && self.last.is_empty()) || !self.input.next(run, host).await? {
            return Ok(false);
        }
        match remaining {
            0 => {
                let mut key = Vec::new();
                run.evaluate_all(host, self.ties, &mut key).await?;
                Ok(key == self.last)
            }
            1 => run.evaluate_all(host, self.ties, &mut self.last).await.map(|()| true),
            _ => Ok(true),
        }
    }
}

pub struct FirstGroups<'p> {
    pub input: Cursor<'p>,
    pub count: &'p Expr,
    pub keys: &'p [Expr],
    /// The keys of the current group, once there is one.
    pub last: Option<Vec<Value>>,
    /// How many more groups may begin.
    pub remaining: i64,
}

impl<'p> Operator<'p> for FirstGroups<'p> {
    fn held_bytes(&self) -> usize {
        self.input.held_bytes() + self.last.as_deref().map_or(0, weigh)
    }

    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        if self.last.is_none() {
            self.remaining = run.evaluate(host, self.count).await?.as_int().unwrap_or(i64::MAX);
            self.input.expect_rows((self.remaining as usize).saturating_mul(4));
        }
        if !self.input.next(run, host).await? {
            return Ok(false);
        }
        let mut key = Vec::new();
        run.evaluate_all(host, self.keys, &mut key).await?;
        if self.last.as_ref() != Some(&key) {
            (self.last, self.remaining) = (Some(key), self.remaining.saturating_sub(1));
        }
        Ok(self.remaining >= 0)
    }
}

pub struct Append<'p> {
    pub rest: std::slice::Iter<'p, Node>,
    pub current: Option<Cursor<'p>>,
}

impl<'p> Operator<'p> for Append<'p> {
    fn held_bytes(&self) -> usize {
        self.current.as_ref().map_or(0, Cursor::held_bytes)
    }

    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        loop {
            if let Some(current) = &mut self.current
                && current.next(run, host).await?
            {
                return Ok(true);
            }
            let Some(node) = self.rest.next() else { return Ok(false) };
            self.current = Some(Cursor::open(node, run));
        }
    }
}
