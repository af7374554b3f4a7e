//! [`Sorter`]: a stable sort, on disk if need be.
//!
//! Rows are pushed into it, each after [`Sorter::make_room`]. What does not fit becomes a sorted tape, and
//! [`Sorter::next`] merges those.

use tidepool_types::{Result, Value};

use super::budget::Reservation;
use super::permutation::{Order, Permutation};
use super::rows::Rows;
use super::run::Run;
use super::tape::Tape;
use super::wait::Step;

/// Under a bound, at least twice this many rows gather before all but the best are dropped.
const MIN_CUT_ROWS: usize = 256;

pub struct Sorter {
    order: Order,
    /// Those that came since the last tape was written.
    rows: Rows,
    permutation: Permutation,
    /// How many of the first rows will be read.
    pub bound: Option<usize>,
    /// The last of the rows that a cut has kept.
    worst: Option<Vec<Value>>,
    is_worst_new: bool,
    /// Each is in order.
    tapes: Vec<Tape>,
    stage: Stage,
    /// How many rows, or tapes, the stage has dealt with.
    position: usize,
}

enum Stage {
    Filling,
    Cutting(Rows),
    Spilling(Tape),
    Giving,
    /// The queue has the tapes with rows left, the least row last. `lent` gave the last row.
    Merging {
        queue: Vec<usize>,
        lent: Option<usize>,
    },
}

impl Sorter {
    pub fn new(order: Order, width: usize, memory: Reservation) -> Sorter {
        Sorter {
            order,
            rows: Rows::new(width, memory),
            permutation: Permutation::default(),
            bound: None,
            worst: None,
            is_worst_new: false,
            tapes: Vec::new(),
            stage: Stage::Filling,
            position: 0,
        }
    }

    pub fn recycle(&mut self) {
        self.rows.recycle();
        self.permutation.recycle();
        (self.bound, self.worst, self.tapes) = Default::default();
        (self.stage, self.position) = (Stage::Filling, 0);
    }

    /// False if a row with these keys is sure to come after the bound.
    #[inline]
    pub fn may_keep(&self, keys: &[Value]) -> bool {
        self.worst.as_ref().is_none_or(|worst| self.order.compare(keys, worst).is_lt())
    }

    /// The row that all later ones must come before, if that has changed since the last call.
    #[inline]
    pub fn take_new_worst(&mut self) -> Option<&[Value]> {
        self.worst.as_deref().filter(|_| std::mem::take(&mut self.is_worst_new))
    }

    pub fn push(&mut self, row: impl IntoIterator<Item = Value>) -> Result<()> {
        assert!(matches!(self.stage, Stage::Filling));
        self.rows.push(row)?;
        self.rows.memory.add(Permutation::ROW_BYTES)?;
        self.permutation.push(&self.order, self.rows.row(self.rows.len() - 1));
        if self.bound.is_some_and(|bound| self.rows.len() / 2 >= MIN_CUT_ROWS.max(bound)) {
            self.stage = Stage::Cutting(Rows::new(self.rows.width(), self.rows.memory.another()));
        } else if self.rows.is_crowded() {
            self.begin_tape();
        }
        Ok(())
    }

    fn begin_tape(&mut self) {
        self.stage = Stage::Spilling(Tape::new(self.rows.width(), self.rows.memory.another()));
    }

    /// Does what the last push has called for, if anything.
    #[inline]
    pub fn make_room(&mut self, run: &Run<'_>) -> Step<()> {
        match self.stage {
            Stage::Cutting(_) | Stage::Spilling(_) => self.move_rows(run),
            _ => Ok(()),
        }
    }

    fn sort(&mut self, run: &Run<'_>) -> Step<()> {
        while !self.permutation.sort_some(&self.order, &self.rows) {
            run.breathe()?;
        }
        Ok(())
    }

    fn move_rows(&mut self, run: &Run<'_>) -> Step<()> {
        self.sort(run)?;
        while let Some(number) = self.permutation.get(self.position)
            && self.bound.is_none_or(|bound| self.position < bound)
        {
            let row = self.rows.row(number).iter().map(Value::copied);
            match &mut self.stage {
                Stage::Cutting(best) => best.push(row)?,
                Stage::Spilling(tape) => tape.push(row)?,
                _ => unreachable!("the rows have somewhere to go"),
            }
            self.position += 1;
            run.breathe()?;
        }
        self.rows.clear();
        self.permutation.clear();
        self.position = 0;
        match std::mem::replace(&mut self.stage, Stage::Filling) {
            Stage::Cutting(best) => {
                (0..best.len()).for_each(|row| self.permutation.push(&self.order, best.row(row)));
                self.worst = best.len().checked_sub(1).map(|last| best.row(last).to_vec());
                (self.rows, self.is_worst_new) = (best, true);
            }
            Stage::Spilling(mut tape) => tape.rewind().map(|()| self.tapes.push(tape))?,
            _ => {}
        }
        Ok(())
    }

    /// Moves to the next row in order, if there is one. Nothing may be pushed any more.
    pub fn next(&mut self, run: &Run<'_>) -> Step {
        loop {
            match &mut self.stage {
                Stage::Giving => {
                    self.position += 1;
                    return Ok(self.position <= self.rows.len());
                }
                Stage::Merging { queue, lent } => {
                    while self.position < self.tapes.len() {
                        enqueue(&self.order, &mut self.tapes, queue, self.position)?;
                        self.position += 1;
                    }
                    if let Some(tape) = *lent {
                        enqueue(&self.order, &mut self.tapes, queue, tape)?;
                    }
                    *lent = queue.pop();
                    return Ok(lent.is_some());
                }
                Stage::Cutting(_) | Stage::Spilling(_) => self.move_rows(run)?,
                Stage::Filling if self.tapes.is_empty() => {
                    self.sort(run)?;
                    self.stage = Stage::Giving;
                }
                Stage::Filling if self.rows.len() > 0 => self.begin_tape(),
                Stage::Filling => {
                    self.rows.recycle();
                    self.permutation.recycle();
                    self.stage = Stage::Merging { queue: Vec::new(), lent: None };
                }
            }
        }
    }

    /// The row that [`Self::next`] has moved to.
    #[inline]
    pub fn current(&self) -> &[Value] {
        match self.stage {
            Stage::Merging { lent: Some(tape), .. } => self.tapes[tape].current(),
            _ => self.rows.row(self.permutation.get(self.position - 1).expect("it has a row")),
        }
    }
}

/// Moves a tape to its next row, and gives it its place in the queue.
fn enqueue(order: &Order, tapes: &mut [Tape], queue: &mut Vec<usize>, tape: usize) -> Step<()> {
    if tapes[tape].next()?.is_some() {
        let comes_later = |&other: &usize| {
            let ordering = order.compare(tapes[other].current(), tapes[tape].current());
            ordering.then(other.cmp(&tape)).is_gt()
        };
        queue.insert(queue.partition_point(comes_later), tape);
    }
    Ok(())
}
