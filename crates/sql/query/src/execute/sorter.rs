//! [`Sorter`]: a stable sort, in steps short enough to share the thread, and on disk if need be.

use std::cmp::Ordering;

use tidepool_types::{Result, Value};

use super::rows::Rows;
use super::run::Run;
use super::tape::Tape;
use crate::node::SortKey;

/// How rows are compared. They start with the values of the keys.
#[derive(Clone, Copy)]
pub struct Order<'p> {
    pub keys: &'p [SortKey],
    /// Ties are broken by the whole rows, so that equal rows come together.
    pub is_total: bool,
}

impl Order<'_> {
    pub fn compare(&self, left: &[Value], right: &[Value]) -> Ordering {
        let mut orderings =
            self.keys.iter().zip(left).zip(right).map(|((key, a), b)| key.order.compare(a, b));
        match orderings.find(|ordering| ordering.is_ne()) {
            None if self.is_total => left.cmp(right),
            ordering => ordering.unwrap_or(Ordering::Equal),
        }
    }
}

pub struct Sorter<'p> {
    order: Order<'p>,
    /// Those that came since the last tape was written.
    rows: Rows,
    /// Each is in order.
    tapes: Vec<Tape>,
}

pub struct Sorted<'p> {
    order: Order<'p>,
    source: Source,
}

enum Source {
    Memory(Rows, std::vec::IntoIter<usize>),
    /// The queue has the tapes with rows left, the least row last. `lent` gave the last row.
    Tapes {
        tapes: Vec<Tape>,
        queue: Vec<usize>,
        lent: Option<usize>,
    },
}

impl<'p> Sorter<'p> {
    pub fn new(order: Order<'p>, width: usize, run: &Run<'_>) -> Self {
        Sorter { order, rows: Rows::new(width, run.reservation()), tapes: Vec::new() }
    }

    pub fn in_memory(&self) -> &Rows {
        &self.rows
    }

    pub async fn push(&mut self, row: impl Iterator<Item = Value>, run: &Run<'_>) -> Result<()> {
        self.rows.push(row)?;
        if self.rows.is_crowded() {
            Box::pin(self.spill(run)).await?;
        }
        Ok(())
    }

    /// Keeps only the first few of the rows in memory, and those in order.
    pub async fn cut(&mut self, count: usize, run: &Run<'_>) -> Result<()> {
        let mut best = Rows::new(self.rows.width(), run.reservation());
        for index in self.permutation(run).await?.into_iter().take(count) {
            run.breathe().await?;
            best.push(self.rows.row(index).iter().cloned())?;
        }
        self.rows = best;
        Ok(())
    }

    async fn spill(&mut self, run: &Run<'_>) -> Result<()> {
        let mut tape = Tape::new(self.rows.width(), run.reservation());
        for index in self.permutation(run).await? {
            run.breathe().await?;
            tape.push(self.rows.row(index).iter().cloned()).await?;
        }
        self.rows.clear();
        tape.rewind().await.map(|()| self.tapes.push(tape))
    }

    pub async fn finish(mut self, run: &Run<'_>) -> Result<Sorted<'p>> {
        let order = self.order;
        if self.tapes.is_empty() {
            let permutation = self.permutation(run).await?.into_iter();
            return Ok(Sorted { order, source: Source::Memory(self.rows, permutation) });
        }
        self.spill(run).await?;
        let (mut tapes, mut queue) = (self.tapes, Vec::new());
        for tape in 0..tapes.len() {
            enqueue(order, &mut tapes, &mut queue, tape).await?;
        }
        Ok(Sorted { order, source: Source::Tapes { tapes, queue, lent: None } })
    }

    /// The numbers of the rows in order: a merge sort, bottom up, that breathes.
    async fn permutation(&self, run: &Run<'_>) -> Result<Vec<usize>> {
        let compare = |left, right| self.order.compare(self.rows.row(left), self.rows.row(right));
        let count = self.rows.len();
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
                // Input often comes in order.
                let overlap = matches!((left, right), ([.., last], [first, ..]) if compare(*last, *first).is_gt());
                while overlap && let ([first, ..], [second, ..]) = (left, right) {
                    let is_left = compare(*first, *second).is_le();
                    merged.extend(if is_left { &mut left } else { &mut right }.split_off_first());
                    if merged.len() % 16 == 0 {
                        run.breathe().await?;
                    }
                }
                merged.extend(left.iter().chain(right));
                run.breathe().await?;
            }
            std::mem::swap(&mut order, &mut merged);
            merged.clear();
            length *= 2;
        }
        Ok(order)
    }
}

impl Sorted<'_> {
    pub async fn next(&mut self) -> Result<Option<&[Value]>> {
        match &mut self.source {
            Source::Memory(rows, order) => Ok(order.next().map(|index| rows.row(index))),
            Source::Tapes { tapes, queue, lent } => {
                if let Some(tape) = lent.take() {
                    enqueue(self.order, tapes, queue, tape).await?;
                }
                *lent = queue.pop();
                Ok(lent.map(|tape| tapes[tape].current()))
            }
        }
    }
}

/// Moves a tape to its next row, and gives it its place in the queue.
async fn enqueue(
    order: Order<'_>,
    tapes: &mut [Tape],
    queue: &mut Vec<usize>,
    tape: usize,
) -> Result<()> {
    if tapes[tape].next().await?.is_some() {
        let comes_later = |&other: &usize| {
            let ordering = order.compare(tapes[other].current(), tapes[tape].current());
            ordering.then(other.cmp(&tape)).is_gt()
        };
        queue.insert(queue.partition_point(comes_later), tape);
    }
    Ok(())
}
