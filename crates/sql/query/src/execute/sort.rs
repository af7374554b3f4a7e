//! Sorting: stable, in steps short enough to share the thread, and on disk if need be.

use std::cmp::Ordering;

use tidepool_types::{Result, Value};

use super::operator::{Cursor, Operator};
use super::rows::Rows;
use super::run::Run;
use super::tape::Tape;
use crate::Host;
use crate::expr::Expr;
use crate::node::{Node, SortKey};

/// Under a LIMIT, at least twice this many rows gather before all but the best are dropped.
const MIN_CUT_ROWS: usize = 256;

pub struct Sort<'p> {
    node: &'p Node,
    keys: &'p [SortKey],
    keep: &'p [Expr],
    sorted: Option<Sorted>,
}

/// Each row is its keys, then its carried slots.
enum Sorted {
    InMemory(Rows, std::vec::IntoIter<usize>),
    /// Tapes that are each in order, and a queue of those with rows left, the least row last.
    OnTapes(Vec<Tape>, Vec<usize>),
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

    async fn load(&self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<Sorted> {
        let (width, bound) = (self.keys.len() + self.node.carried.len(), self.bound(run, host));
        let (mut input, mut rows) =
            (Cursor::below(self.node, run), Rows::new(width, run.reservation()));
        let (mut row, mut is_cut, mut tapes) = (Vec::new(), false, Vec::new());
        while input.next(run, host).await? {
            row.clear();
            run.evaluate_all(host, self.keys.iter().map(|key| &key.expr), &mut row).await?;
            if let (Some(bound @ 1..), true) = (bound, is_cut)
                && compare(self.keys, &row, rows.row(bound - 1)).is_ge()
            {
                continue;
            }
            rows.push(row.drain(..).chain(run.read(&self.node.carried)))?;
            if let Some(bound) = bound.filter(|bound| rows.len() / 2 >= MIN_CUT_ROWS.max(*bound)) {
                let mut best = Rows::new(width, run.reservation());
                for index in order_of(&rows, self.keys, run).await?.into_iter().take(bound) {
                    run.breathe().await?;
                    best.push(rows.row(index).iter().cloned())?;
                }
                (rows, is_cut) = (best, true);
            } else if rows.is_crowded() {
                tapes.push(self.spill(&mut rows, run).await?);
                is_cut = false;
            }
        }
        if tapes.is_empty() {
            let order = order_of(&rows, self.keys, run).await?;
            return Ok(Sorted::InMemory(rows, order.into_iter()));
        }
        tapes.push(self.spill(&mut rows, run).await?);
        let mut queue = Vec::new();
        for tape in 0..tapes.len() {
            enqueue(self.keys, &mut tapes, &mut queue, tape).await?;
        }
        Ok(Sorted::OnTapes(tapes, queue))
    }

    async fn spill(&self, rows: &mut Rows, run: &Run<'p>) -> Result<Tape> {
        let mut tape = Tape::new(self.keys.len() + self.node.carried.len(), run.reservation());
        for index in order_of(rows, self.keys, run).await? {
            run.breathe().await?;
            tape.push(rows.row(index).iter().cloned()).await?;
        }
        rows.clear();
        tape.rewind().await.map(|()| tape)
    }
}

impl<'p> Operator<'p> for Sort<'p> {
    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        let sorted = match &mut self.sorted {
            Some(sorted) => sorted,
            None => {
                let loaded = Box::pin(self.load(run, host)).await?;
                self.sorted.insert(loaded)
            }
        };
        match sorted {
            Sorted::InMemory(rows, order) => {
                let Some(index) = order.next() else { return Ok(false) };
                run.write(&self.node.carried, &rows.row(index)[self.keys.len()..]);
            }
            Sorted::OnTapes(tapes, queue) => {
                let Some(tape) = queue.pop() else { return Ok(false) };
                run.write(&self.node.carried, &tapes[tape].current()[self.keys.len()..]);
                enqueue(self.keys, tapes, queue, tape).await?;
            }
        }
        Ok(true)
    }
}

/// Moves a tape to its next row, and gives it its place in the queue.
async fn enqueue(
    keys: &[SortKey],
    tapes: &mut [Tape],
    queue: &mut Vec<usize>,
    tape: usize,
) -> Result<()> {
    if tapes[tape].next().await?.is_some() {
        let comes_later = |&other: &usize| {
            compare(keys, tapes[other].current(), tapes[tape].current())
                .then(other.cmp(&tape))
                .is_gt()
        };
        queue.insert(queue.partition_point(comes_later), tape);
    }
    Ok(())
}

/// Compares rows that start with the values of `keys`.
pub fn compare(keys: &[SortKey], left: &[Value], right: &[Value]) -> Ordering {
    let mut orderings =
        keys.iter().zip(left).zip(right).map(|((key, a), b)| key.order.compare(a, b));
    orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
}

async fn order_of(rows: &Rows, keys: &[SortKey], run: &Run<'_>) -> Result<Vec<usize>> {
    sorted(rows.len(), |left, right| compare(keys, rows.row(left), rows.row(right)), run).await
}

/// The numbers below `count` in order: a merge sort, bottom up, that breathes.
pub async fn sorted(
    count: usize,
    compare: impl Fn(usize, usize) -> Ordering,
    run: &Run<'_>,
) -> Result<Vec<usize>> {
    let mut order: Vec<usize> = (0..count).collect();
    let mut length = 16;
    for chunk in order.chunks_mut(length) {
        chunk.sort_by(|left, right| compare(*left, *right));
        run.breathe().await?;
    }
    let mut merged = Vec::with_capacity(count);
    while length < count {
        for pair in order.chunks(2 * length) {
            let (mut left, mut right) = pair.split_at(length.min(pair.len()));
            while let ([first, ..], [second, ..]) = (left, right) {
                let side = if compare(*first, *second).is_le() { &mut left } else { &mut right };
                merged.extend(side.split_off_first());
                if merged.len() % 16 == 0 {
                    run.breathe().await?;
                }
            }
            merged.extend(left.iter().chain(right));
        }
        std::mem::swap(&mut order, &mut merged);
        merged.clear();
        length *= 2;
    }
    Ok(order)
}
