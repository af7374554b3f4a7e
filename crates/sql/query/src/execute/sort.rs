//! ORDER BY.

use tidepool_types::{Comparison, Value};

use super::operator::{Cursor, Operator};
use super::rows::blank;
use super::run::Run;
use super::sorter::Sorter;
use super::wait::Step;
use crate::Host;
use crate::expr::{Expr, Operation, Slot};
use crate::node::{Node, SortKey};

pub struct Sort<'p> {
    node: &'p Node,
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
            node,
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
        let number = |expr| match run.inputs(host).value(expr) {
            Ok(Value::Int(number)) => usize::try_from(number).ok(),
            _ => None,
        };
        number(count)?.checked_add(number(offset).unwrap_or(0))
    }
}

/// Has the scan that the first key comes from drop the rows which come after `worst` by that key.
fn bound_scan(node: &Node, keys: &[SortKey], worst: &Value, run: &mut Run<'_>) {
    let (SortKey { expr, order }, input) = (&keys[0], &node.inputs[0]);
    let Some((scan, slot)) = expr.as_slot().and_then(|slot| input.scan_behind(slot)) else {
        return;
    };
    if worst.is_null() || input.is_volatile() {
        return;
    }
    let test = if keys.len() == 1 { Comparison::Less } else { Comparison::LessOrEqual };
    let test = Operation::Compare(if order.descending { test.commuted() } else { test });
    let mut condition = test.of([Expr::Slot(slot), Expr::Constant(worst.clone())]);
    if order.nulls_first {
        condition = Operation::Or.of([condition, Expr::Slot(slot).null_test()]);
    }
    run.set_bound(node, scan, condition);
}

impl<'p> Operator<'p> for Sort<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        self.has_begun = false;
        run.drop_filters(self.node);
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
            if let Some([worst, ..]) = self.sorter.take_new_worst() {
                bound_scan(self.node, self.keys, worst, run);
            }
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
