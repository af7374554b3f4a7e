//! ORDER BY.

use tidepool_types::Value;

use super::operator::{Cursor, Operator};
use super::rows::blank;
use super::run::Run;
use super::sorter::Sorter;
use super::wait::Step;
use crate::Host;
use crate::expr::{Expr, Slot};
use crate::node::{Node, SortKey};

pub struct Sort<'p> {
    input: Cursor<'p>,
    carried: &'p [Slot],
    keys: &'p [SortKey],
    keep: &'p [Expr],
    has_begun: bool,
    values: Vec<Value>,
    /// Each row is its keys, then its carried slots.
    sorter: Sorter,
}

impl<'p> Sort<'p> {
    pub fn new(node: &'p Node, keys: &'p [SortKey], keep: &'p [Expr], run: &Run<'p>) -> Self {
        let (order, carried) = (keys.iter().map(|key| key.order).collect(), &node.carried);
        Sort {
            input: Cursor::below(node),
            carried,
            keys,
            keep,
            has_begun: false,
            values: vec![Value::Null; keys.len()],
            sorter: Sorter::new(order, keys.len() + carried.len(), run.reservation()),
        }
    }

    /// How many of the first rows will be read.
    fn bound(&self, run: &Run<'p>, host: &dyn Host) -> Option<usize> {
        let [count, offset] = self.keep else { return None };
        let number = |expr| usize::try_from(run.inputs(host).value(expr).ok()?.as_int().ok()?).ok();
        number(count)?.checked_add(number(offset).unwrap_or(0))
    }
}

impl<'p> Operator<'p> for Sort<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        self.has_begun = false;
        self.input.open(run);
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        if !std::mem::replace(&mut self.has_begun, true) {
            self.sorter.bound = self.bound(run, host);
        }
        self.sorter.make_room(run)?;
        while self.input.peek(run, host)? {
            run.evaluate_each(host, self.keys.iter().map(|key| &key.expr), &mut self.values)?;
            self.input.consume();
            if self.sorter.may_keep(&self.values) {
                let keys = self.values.iter_mut().map(std::mem::take);
                self.sorter.push(keys.chain(run.read(self.carried)))?;
                self.sorter.make_room(run)?;
            }
        }
        let is_found = self.sorter.next(run)?;
        if is_found {
            run.write(self.carried, &self.sorter.current()[self.keys.len()..]);
        }
        Ok(is_found)
    }

    fn close(&mut self) -> bool {
        self.input.close();
        self.sorter.recycle();
        blank(&mut self.values);
        true
    }

    fn held_bytes(&self) -> usize {
        0
    }
}
