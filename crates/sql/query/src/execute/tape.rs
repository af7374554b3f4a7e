//! [`Tape`]: rows that don't fit in memory, written in order and read back in order.

use std::hash::{DefaultHasher, Hash, Hasher};

use tidepool_types::{Result, Sharing, SqlError, Value};

use super::budget::{Budget, Extent, Reservation};
use super::operator::{Cursor, Operator};
use super::rows::weigh;
use super::run::Run;
use super::wait::Step;
use crate::Host;
use crate::expr::Slot;

/// Only one block is in memory at a time.
pub struct Tape {
    width: usize,
    /// Each with its number of rows.
    blocks: Vec<(Extent, usize)>,
    values: Vec<Value>,
    rows: usize,
    bytes: usize,
    block_bytes: usize,
    /// Once it is being read: the next block, and the next row of this one.
    position: Option<(usize, usize)>,
    memory: Reservation,
}

impl Budget {
    pub(super) fn write_block(&self, values: &[Value]) -> Result<Extent> {
        self.append(|bytes| {
            postcard::to_extend(&Sharing(values), bytes).map_err(SqlError::internal)
        })
    }

    pub(super) fn read_block(&self, extent: Extent) -> Step<Vec<Value>> {
        let Sharing(values) =
            postcard::from_bytes(&self.try_read(extent)?).map_err(SqlError::internal)?;
        Ok(values)
    }
}

impl Tape {
    pub fn new(width: usize, memory: Reservation) -> Tape {
        // Small enough for a merge to hold hundreds at once.
        let block_bytes = (memory.budget().limit_bytes() / 1024).min(64 << 10);
        Tape {
            width,
            blocks: Vec::new(),
            values: Vec::new(),
            rows: 0,
            bytes: 0,
            block_bytes,
            position: None,
            memory,
        }
    }

    pub fn push(&mut self, row: impl IntoIterator<Item = Value>) -> Result<()> {
        assert!(self.position.is_none());
        let start = self.values.len();
        self.values.extend(row);
        self.rows += 1;
        self.bytes += 1 + weigh(&self.values[start..]);
        if self.bytes >= self.block_bytes { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<()> {
        self.blocks.push((self.memory.budget().write_block(&self.values)?, self.rows));
        self.values.clear();
        (self.rows, self.bytes) = (0, 0);
        Ok(())
    }

    /// Ends the writing, and goes to before the first row.
    pub fn rewind(&mut self) -> Result<()> {
        if self.position.is_none() && self.rows > 0 {
            self.flush()?;
        }
        (self.values, self.rows, self.position) = (Vec::new(), 0, Some((0, 0)));
        Ok(())
    }

    pub fn next(&mut self) -> Step<Option<&[Value]>> {
        let (mut block, mut row) = self.position.expect("a tape is rewound before it is read");
        if row == self.rows {
            let Some(&(extent, rows)) = self.blocks.get(block) else { return Ok(None) };
            self.values = self.memory.budget().read_block(extent)?;
            self.memory.release();
            self.memory.add_values(&self.values)?;
            (block, row, self.rows) = (block + 1, 0, rows);
        }
        self.position = Some((block, row + 1));
        Ok(Some(self.current()))
    }

    /// The row that [`Self::next`] last gave.
    pub fn current(&self) -> &[Value] {
        let row = self.position.map_or(0, |(_, next)| next - 1);
        &self.values[row * self.width..][..self.width]
    }

    /// Of a tape that is rewound: all its rows, each in these slots.
    pub fn play<'p>(&self, slots: &[Slot]) -> Cursor<'p> {
        let (blocks, position) = (self.blocks.clone(), Some((0, 0)));
        let tape = Tape { blocks, position, ..Tape::new(self.width, self.memory.another()) };
        Cursor::once(Playing { tape, slots: slots.to_vec() })
    }
}

struct Playing {
    tape: Tape,
    slots: Vec<Slot>,
}

impl<'p> Operator<'p> for Playing {
    fn open(&mut self, _: &mut Run<'p>) {}

    fn next(&mut self, run: &mut Run<'p>, _: &dyn Host) -> Step {
        Ok(self.tape.next()?.map(|row| run.write(&self.slots, row)).is_some())
    }

    fn held_bytes(&self) -> usize {
        0
    }
}

/// Tapes among which rows are dealt by a hash of their keys, which differs with each `depth`.
pub struct Split {
    tapes: Vec<Tape>,
    depth: usize,
}

impl Split {
    pub const TAPES: usize = 16;

    pub fn new(width: usize, depth: usize, memory: &Reservation) -> Split {
        let tapes = (0..Self::TAPES).map(|_| Tape::new(width, memory.another())).collect();
        Split { tapes, depth }
    }

    pub fn tape_for(&mut self, key: &[Value]) -> &mut Tape {
        let mut hasher = DefaultHasher::new();
        (self.depth, key).hash(&mut hasher);
        &mut self.tapes[hasher.finish() as usize % Self::TAPES]
    }

    /// The tapes, ready to be read.
    pub fn finish(mut self) -> Result<Vec<Tape>> {
        self.tapes.iter_mut().try_for_each(Tape::rewind)?;
        Ok(self.tapes)
    }
}
