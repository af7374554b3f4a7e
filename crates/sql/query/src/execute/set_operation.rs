//! INTERSECT and EXCEPT: it counts the right side's rows, and then passes or drops each of the left's.
//!
//! When the table of counts is full, the rows of both sides that are not in it are set aside on
//! tapes, split by their hash. Each pair of tapes has its turn, and may be split again.

use tidepool_types::{Result, Value};

use super::budget::Reservation;
use super::operator::{Cursor, Operator};
use super::rows::KeyTable;
use super::rows::weigh;
use super::run::Run;
use super::tape::{Split, Tape};
use crate::Host;
use crate::expr::Slot;
use crate::node::Node;

const LEFT: usize = 0;
const RIGHT: usize = 1;

pub struct SetOperation<'p> {
    intersect: bool,
    all: bool,
    columns: &'p [Slot],
    sides: [Side<'p>; 2],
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

enum Side<'p> {
    Operator(Cursor<'p>),
    Tape(Tape),
}

impl<'p> SetOperation<'p> {
    pub fn new(
        node: &'p Node,
        intersect: bool,
        all: bool,
        columns: &'p [Slot],
        run: &mut Run<'p>,
    ) -> Self {
        SetOperation {
            intersect,
            all,
            columns,
            sides: [LEFT, RIGHT].map(|side| Side::Operator(Cursor::open(&node.inputs[side], run))),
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
    async fn read(&mut self, side: usize, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        let is_found = match &mut self.sides[side] {
            Side::Operator(cursor) => cursor.next(run, host).await?,
            Side::Tape(tape) => {
                run.breathe().await?;
                tape.next().await?.map(|row| run.write(self.columns, row)).is_some()
            }
        };
        self.row.clear();
        self.row.extend(run.read(self.columns));
        Ok(is_found)
    }

    /// The place of `row` in `counts`, or `None` if it was set aside.
    async fn enter(&mut self, side: usize) -> Result<Option<usize>> {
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
            overflow[side].tape_for(&self.row).push(self.row.drain(..)).await?;
        }
        Ok(number)
    }

    /// Whether the left row in `row` is passed on now.
    async fn passes(&mut self) -> Result<bool> {
        // EXCEPT gives a row once, and so must remember it.
        let is_remembered = !self.all && !self.intersect;
        let number = match self.rows.find(&self.row) {
            None if is_remembered || self.overflow.is_some() => self.enter(LEFT).await?,
            None => return Ok(!self.intersect),
            number => number,
        };
        let Some(count) = number.map(|number| &mut self.counts[number]) else { return Ok(false) };
        let is_paired = *count > 0;
        *count = if self.all { count.saturating_sub(1) } else { usize::from(is_remembered) };
        Ok(is_paired == self.intersect)
    }

    async fn take_up_tapes(&mut self) -> Result<bool> {
        if let Some([left, right]) = self.overflow.take() {
            let pairs = left.finish().await?.into_iter().zip(right.finish().await?);
            self.set_aside.extend(pairs.map(|pair| (pair.into(), self.depth + 1)));
        }
        let Some((tapes, depth)) = self.set_aside.pop() else { return Ok(false) };
        (self.sides, self.depth) = (tapes.map(Side::Tape), depth);
        (self.rows, self.counts) = (KeyTable::new(self.columns.len()), Vec::new());
        self.memory.release();
        Ok(true)
    }
}

impl<'p> Operator<'p> for SetOperation<'p> {
    fn held_bytes(&self) -> usize {
        let held =
            |side: &Side<'_>| if let Side::Operator(it) = side { it.held_bytes() } else { 0 };
        self.sides.iter().map(held).sum::<usize>() + weigh(&self.row)
    }

    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        loop {
            while self.read(RIGHT, run, host).await? {
                if let Some(number) = self.enter(RIGHT).await? {
                    self.counts[number] += 1;
                }
            }
            while self.read(LEFT, run, host).await? {
                if self.passes().await? {
                    return Ok(true);
                }
            }
            if !Box::pin(self.take_up_tapes()).await? {
                return Ok(false);
            }
        }
    }
}
