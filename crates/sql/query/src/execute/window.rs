//! Window functions, one partition at a time.

use tidepool_types::Value;

use super::frame::{Calculation, Partition, number};
use super::operator::{Cursor, Operator};
use super::rows::{blank, weigh};
use super::run::Run;
use super::shelf::Shelf;
use super::wait::Step;
use crate::Host;
use crate::expr::{Expr, Slot};
use crate::node::{Node, Window};

pub struct Windowing<'p> {
    window: &'p Window,
    carried: &'p [Slot],
    input: Cursor<'p>,
    /// What is evaluated for each row: the partition, the order, and then each call's inputs.
    exprs: Vec<&'p Expr>,
    calls: Vec<Calculation<'p>>,
    partition: Partition,
    /// Once the partition is complete: the next row to give, and the next of its calls.
    position: Option<(usize, usize)>,
    /// The values of `exprs` for the input's last row.
    values: Vec<Value>,
    /// That row's carried slots, if it has shown the partition to be complete.
    lookahead: Vec<Value>,
    has_lookahead: bool,
    /// The keys of the last group of peers.
    keys: Vec<Value>,
}

impl<'p> Windowing<'p> {
    pub fn new(node: &'p Node, window: &'p Window, run: &Run<'p>) -> Self {
        let order = window.order.iter().map(|key| &key.expr);
        let mut exprs: Vec<&Expr> = window.partition.iter().chain(order).collect();
        let calls =
            window.calls.iter().map(|call| Calculation::new(call, window, &mut exprs)).collect();
        let carried = &node.inputs[0].carried;
        let rows = Shelf::new(exprs.len() + carried.len() + 1, run.reservation());
        Windowing {
            window,
            carried,
            input: Cursor::below(node),
            values: vec![Value::Null; exprs.len()],
            exprs,
            calls,
            partition: Partition { rows, group_starts: Shelf::new(1, run.reservation()) },
            position: None,
            lookahead: Vec::new(),
            has_lookahead: false,
            keys: Vec::new(),
        }
    }

    fn load_partition(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step<()> {
        let Partition { rows, group_starts } = &mut self.partition;
        let partition = self.window.partition.len();
        let peers = partition + self.window.order.len();
        loop {
            if std::mem::take(&mut self.has_lookahead) {
                run.write(self.carried, &self.lookahead);
            } else if self.input.peek(run, host)? {
                run.evaluate_each(host, self.exprs.iter().copied(), &mut self.values)?;
                self.input.consume();
            } else {
                break;
            }
            if rows.len() > 0 && self.keys[..partition] != self.values[..partition] {
                self.lookahead.clear();
                self.lookahead.extend(run.read(self.carried));
                self.has_lookahead = true;
                break;
            } else if rows.len() == 0 || self.keys[partition..] != self.values[partition..peers] {
                self.values[..peers].clone_into(&mut self.keys);
                group_starts.push([number(rows.len())])?;
            }
            let row = self.values.iter_mut().map(std::mem::take).chain(run.read(self.carried));
            rows.push(row.chain([number(group_starts.len() - 1)]))?;
        }
        Ok(group_starts.push([number(rows.len())])?)
    }
}

impl<'p> Operator<'p> for Windowing<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        (self.position, self.has_lookahead) = (None, false);
        self.input.open(run);
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        if self.position.take_if(|(row, _)| *row == self.partition.rows.len()).is_some() {
            self.partition.rows.clear();
            self.partition.group_starts.clear();
            self.calls.iter_mut().for_each(Calculation::forget);
        }
        if self.position.is_none() {
            self.load_partition(run, host)?;
        }
        if self.partition.rows.len() == 0 {
            return Ok(false);
        }
        let (row, next_call) = self.position.get_or_insert((0, 0));
        while let Some(call) = self.calls.get_mut(*next_call) {
            call.fill(&self.partition, *row, run, host.context())?;
            *next_call += 1;
        }
        run.write(self.carried, &self.partition.rows.row(*row)?[self.exprs.len()..]);
        (*row, *next_call) = (*row + 1, 0);
        Ok(true)
    }

    fn close(&mut self) -> bool {
        self.input.close();
        self.partition.rows.recycle();
        self.partition.group_starts.recycle();
        self.calls.iter_mut().for_each(Calculation::forget);
        blank(&mut self.values);
        self.lookahead.clear();
        self.keys.clear();
        true
    }

    fn held_bytes(&self) -> usize {
        let calls = self.calls.iter().map(Calculation::held_bytes);
        self.input.held_bytes()
            + weigh(&self.lookahead)
            + weigh(&self.values)
            + calls.sum::<usize>()
    }
}
