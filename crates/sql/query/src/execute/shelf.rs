//! [`Shelf`]: rows that are read by their number. Those that don't fit in memory go to disk.

use std::cell::{Cell, RefCell};
use std::ops::{Deref, Range};
use std::rc::Rc;

use tidepool_types::{Result, Value};

use super::budget::{Extent, Reservation};
use super::rows::Rows;
use super::wait::Step;

/// Small blocks make a read out of order cheap. They grow with the shelf, to keep their list short.
const LEAST_BLOCK_BYTES: usize = 2 << 10;
const GROWTH_DIVISOR: usize = 8192;
/// Enough for the edges of a few windows' frames.
const BLOCKS_KEPT: usize = 8;

pub struct Shelf {
    /// The rows that came while there was room.
    first: Rows,
    overflow: Option<Box<Overflow>>,
}

struct Overflow {
    /// Each has the number of the row after its last.
    blocks: Vec<(usize, Extent)>,
    shelved_bytes: usize,
    /// The rows after those.
    last: Rows,
    /// The blocks that were last read, the latest first.
    kept: RefCell<Vec<Block>>,
    is_pinned: Cell<bool>,
    memory: Reservation,
}

/// The numbers of its rows, and their values.
type Block = (Range<usize>, Rc<[Value]>);

pub enum ShelfRow<'s> {
    InMemory(&'s [Value]),
    InBlock(Rc<[Value]>, Range<usize>),
}

impl Deref for ShelfRow<'_> {
    type Target = [Value];

    #[inline]
    fn deref(&self) -> &[Value] {
        match self {
            ShelfRow::InMemory(row) => row,
            ShelfRow::InBlock(values, part) => &values[part.clone()],
        }
    }
}

impl Shelf {
    pub fn new(width: usize, memory: Reservation) -> Shelf {
        Shelf { first: Rows::new(width, memory), overflow: None }
    }

    /// From now on, its rows go to disk.
    pub fn overflow(&mut self) {
        self.overflow = Some(Box::new(Overflow {
            blocks: Vec::new(),
            shelved_bytes: 0,
            last: Rows::new(self.first.width(), self.first.memory.another()),
            kept: RefCell::default(),
            is_pinned: Cell::new(false),
            memory: self.first.memory.another(),
        }));
    }

    #[inline]
    pub fn len(&self) -> usize {
        match &self.overflow {
            None => self.first.len(),
            Some(overflow) => self.start_of(overflow, overflow.blocks.len()) + overflow.last.len(),
        }
    }

    pub fn clear(&mut self) {
        self.first.clear();
        self.overflow = None;
    }

    pub fn recycle(&mut self) {
        self.first.recycle();
        self.overflow = None;
    }

    /// Whether the next row will be the first of a block on disk.
    pub fn is_at_new_block(&self) -> bool {
        self.overflow.as_ref().is_some_and(|overflow| overflow.last.len() == 0)
    }

    #[inline]
    pub fn push(&mut self, row: impl IntoIterator<Item = Value>) -> Result<()> {
        let count = self.len() + 1;
        let Some(overflow) = &mut self.overflow else {
            self.first.push(row)?;
            if self.first.is_crowded() {
                self.overflow();
            }
            return Ok(());
        };
        overflow.last.push(row)?;
        overflow.shelve_if_due(count)
    }

    #[inline]
    pub fn row(&self, number: usize) -> Step<ShelfRow<'_>> {
        match &self.overflow {
            Some(overflow) if number >= self.first.len() => self.later_row(overflow, number),
            _ => Ok(ShelfRow::InMemory(self.first.row(number))),
        }
    }

    /// `None` from the first row on that had no room.
    #[inline]
    pub fn row_in_memory(&self, number: usize) -> Option<&[Value]> {
        (number < self.first.len()).then(|| self.first.row(number))
    }

    fn later_row<'s>(&self, overflow: &'s Overflow, number: usize) -> Step<ShelfRow<'s>> {
        let Overflow { blocks, last, kept, is_pinned, memory, .. } = overflow;
        if let Some(index) = number.checked_sub(self.start_of(overflow, blocks.len())) {
            return Ok(ShelfRow::InMemory(last.row(index)));
        }
        let kept = &mut *kept.borrow_mut();
        match kept.iter().position(|block| block.0.contains(&number)) {
            Some(place) => kept[..=place].rotate_right(1),
            None => {
                let block = blocks.partition_point(|block| block.0 <= number);
                let values = memory.budget().read_block(blocks[block].1)?;
                if !is_pinned.get() {
                    kept.truncate(BLOCKS_KEPT - 1);
                }
                kept.insert(0, (self.start_of(overflow, block)..blocks[block].0, values.into()));
            }
        }
        let (rows, values) = kept[0].clone();
        let start = (number - rows.start) * last.width();
        Ok(ShelfRow::InBlock(values, start..start + last.width()))
    }

    /// For a step that reads a few rows, and starts afresh after each wait. Their blocks are kept until
    /// it is through, or it might never be.
    #[inline]
    pub fn pinned<T>(&self, step: impl FnOnce() -> Step<T>) -> Step<T> {
        self.overflow.iter().for_each(|overflow| overflow.is_pinned.set(true));
        let outcome = step();
        if let (Some(overflow), Ok(_)) = (&self.overflow, &outcome) {
            overflow.is_pinned.set(false);
            overflow.kept.borrow_mut().truncate(BLOCKS_KEPT);
        }
        outcome
    }

    fn start_of(&self, overflow: &Overflow, block: usize) -> usize {
        block.checked_sub(1).map_or(self.first.len(), |before| overflow.blocks[before].0)
    }
}

impl Overflow {
    /// `count` is that of all the shelf's rows.
    fn shelve_if_due(&mut self, count: usize) -> Result<()> {
        // Under a small limit the list must be shorter still.
        let blocks = GROWTH_DIVISOR.min(self.memory.budget().limit_bytes() >> 12).max(1);
        let due_bytes = LEAST_BLOCK_BYTES.max(self.shelved_bytes / blocks);
        if self.last.size_bytes() < due_bytes && !self.last.is_crowded() {
            return Ok(());
        }
        self.blocks.push((count, self.memory.budget().write_block(self.last.values())?));
        self.shelved_bytes += self.last.size_bytes();
        self.last.clear();
        self.memory.add(size_of::<(usize, Extent)>())
    }
}

/// The first number in a range that is not before what is sought. As for slices, but it can halt.
pub fn partition_point(mut range: Range<usize>, is_before: impl Fn(usize) -> Step) -> Step<usize> {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        match is_before(middle)? {
            true => range.start = middle + 1,
            false => range.end = middle,
        }
    }
    Ok(range.start)
}
