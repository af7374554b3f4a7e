//! ORDER BY.

use tidepool_types::Result;

use super::operator::{Cursor, Operator};
use super::run::Run;
use super::sorter::{Order, Sorted, Sorter};
use crate::Host;
use crate::expr::Expr;
use crate::node::{Node, SortKey};

/// Under a LIMIT, at least twice this many rows gather before all but the best are dropped.
const MIN_CUT_ROWS: usize = 256;

pub struct Sort<'p> {
    node: &'p Node,
    keys: &'p [SortKey],
    keep: &'p [Expr],
    /// Each row is its keys, then its carried slots.
    sorted: Option<Sorted<'p>>,
}

impl<'p> Sort<'p> {
    pub fn new(node: &'p Node, keys: &'p [SortKey], keep: &'p [Expr]) -> Self {
        Sort { node, keys, keep, sorted: None }
    }

    /// How many of the first rows will be read.
    fn bound(&self, run: &Run<'p>, host: &dyn Host) -> Option<usize> {
        let [count, offset] = self.keep else { return None };
        let number = |expr| usize::try_from(run.inputs(host).value(expr).ok()?.as_int().ok()?).ok();
        number(count)?.checked_add(number(offset).unwrap_or(0))
    }

    async fn load(&self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<Sorted<'p>> {
        let (order, bound) = (Order { keys: self.keys, is_total: false }, self.bound(run, host));
        let mut sorter = Sorter::new(order, self.keys.len() + self.node.carried.len(), run);
        let mut input = Cursor::below(self.node, run);
        // The last of the rows that a cut has kept.
        let (mut row, mut worst) = (Vec::new(), None::<Vec<_>>);
        while input.next(run, host).await? {
            row.clear();
            run.evaluate_all(host, self.keys.iter().map(|key| &key.expr), &mut row).await?;
            if worst.as_ref().is_some_and(|worst| order.compare(&row, worst).is_ge()) {
                continue;
            }
            sorter.push(row.drain(..).chain(run.read(&self.node.carried)), run).await?;
            if let Some(bound) = bound
                && sorter.in_memory().len() / 2 >= MIN_CUT_ROWS.max(bound)
            {
                sorter.cut(bound, run).await?;
                worst = bound.checked_sub(1).map(|last| sorter.in_memory().row(last).to_vec());
            }
        }
        sorter.finish(run).await
    }
}

impl<'p> Operator<'p> for Sort<'p> {
    fn held_bytes(&self) -> usize {
        0
    }

    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        let sorted = match &mut self.sorted {
            Some(sorted) => sorted,
            None => {
                let loaded = Box::pin(self.load(run, host)).await?;
                self.sorted.insert(loaded)
            }
        };
        let row = sorted.next().await?;
        Ok(row.map(|row| run.write(&self.node.carried, &row[self.keys.len()..])).is_some())
    }
}
