//! INTERSECT and EXCEPT: it counts the right side's rows, and then passes or drops each of the left's.
//!
//! When the table of counts is full, the rows of both sides that are not in it are set aside on
//! tapes, split by their hash. Each pair of tapes has its turn, and may be split again.

use tidepool_types::{Result, Value};

use super::budget::Reservation;
use super::operator::{Cursor, Operator};
use super::rows::{KeyTable, weigh};
use super::run::Run;
use super::tape::{Split, Tape};
use super::wait::Step;
use crate::Host;
use crate::expr::Slot;
use crate::node::Node;

const LEFT: usize = 0;
const RIGHT: usize = 1;

pub struct SetOperation<'p> {
    intersect: bool,
    all: bool,
    columns: &'p [Slot],
    sides: [Cursor<'p>; 2],
    /// How often the rows of `sides` have been split.
    depth: usize,
    rows: KeyTable,
    /// For each of `rows`, how many on the right are not yet paired with one on the left.
    counts: Vec<usize>,
    memory: Reservation,
    /// For each side, once `rows` is full.
    overflow: Option<[Split; 2]>,
    set_aside: Vec<([Tape; 2], usize)>,
    row: Vec<Value>,
}

impl<'p> SetOperation<'p> {
    pub fn new(
        node: &'p Node,
        intersect: bool,
        all: bool,
        columns: &'p [Slot],
        run: &Run<'p>,
    ) -> Self {
        SetOperation {
            intersect,
            all,
            columns,
            sides: [LEFT, RIGHT].map(|side| Cursor::new(&node.inputs[side])),
            depth: 0,
            rows: KeyTable::new(columns.len()),
            counts: Vec::new(),
            memory: run.reservation(),
            overflow: None,
            set_aside: Vec::new(),
            row: Vec::new(),
        }
    }

    /// Leaves a side's next row in the slots and in `row`.
    fn read(&mut self, side: usize, run: &mut Run<'p>, host: &dyn Host) -> Step {
        let is_found = self.sides[side].next(run, host)?;
        if is_found {
            self.row.clear();
            self.row.extend(run.read(self.columns));
        }
        Ok(is_found)
    }

    /// The place of `row` in `counts`, or `None` if it was set aside.
    fn enter(&mut self, side: usize) -> Result<Option<usize>> {
        if self.overflow.is_none() && self.memory.is_crowded() {
            let split = |_| Split::new(self.columns.len(), self.depth, &self.memory);
            self.overflow = Some([LEFT, RIGHT].map(split));
        }
        let Some(overflow) = &mut self.overflow else {
            let (number, _) = self.rows.intern_within(&self.row, &mut self.memory)?;
            self.counts.resize(self.rows.len(), 0);
            return Ok(Some(number));
        };
        let number = self.rows.find(&self.row);
        if number.is_none() {
            overflow[side].tape_for(&self.row).push(self.row.drain(..))?;
        }
        Ok(number)
    }

    /// Whether the left row in `row` is passed on now.
    fn passes(&mut self) -> Result<bool> {
        // EXCEPT gives a row once, and so must remember it.
        let is_remembered = !self.all && !self.intersect;
        let number = match self.rows.find(&self.row) {
            None if is_remembered || self.overflow.is_some() => self.enter(LEFT)?,
            None => return Ok(!self.intersect),
            number => number,
        };
        let Some(count) = number.map(|number| &mut self.counts[number]) else { return Ok(false) };
        let is_paired = *count > 0;
        *count = if self.all { count.saturating_sub(1) } else { usize::from(is_remembered) };
        Ok(is_paired == self.intersect)
    }

    fn take_up_tapes(&mut self) -> Result<bool> {
        if let Some([left, right]) = self.overflow.take() {
            let pairs = left.finish()?.into_iter().zip(right.finish()?);
            self.set_aside.extend(pairs.map(|pair| (pair.into(), self.depth + 1)));
        }
        let Some((tapes, depth)) = self.set_aside.pop() else { return Ok(false) };
        (self.sides, self.depth) = (tapes.map(|tape| tape.play(self.columns)), depth);
        (self.rows, self.counts) = (KeyTable::new(self.columns.len()), Vec::new());
        self.memory.release();
        Ok(true)
    }
}

impl<'p> Operator<'p> for SetOperation<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        self.sides.iter_mut().for_each(|side| side.open(run));
    }

    fn held_bytes(&self) -> usize {
        self.sides.iter().map(Cursor::held_bytes).sum::<usize>() + weigh(&self.row)
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        loop {
            while self.read(RIGHT, run, host)? {
                if let Some(number) = self.enter(RIGHT)? {
                    self.counts[number] += 1;
                }
            }
            while self.read(LEFT, run, host)? {
                if self.passes()? {
                    return Ok(true);
                }
            }
            if !self.take_up_tapes()? {
                return Ok(false);
            }
        }
    }
}
