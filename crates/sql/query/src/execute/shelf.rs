//! [`Shelf`]: rows that are read by their number, and move to disk if they don't fit in memory.

use std::cell::RefCell;
use std::ops::{Deref, Range};
use std::rc::Rc;

use tidepool_types::{Result, SqlError, Value};

use super::budget::{Extent, Reservation};
use super::rows::Rows;

/// Small blocks make a read out of order cheap. They grow with the shelf, to keep their list short.
const LEAST_BLOCK_BYTES: usize = 2 << 10;
const GROWTH_DIVISOR: usize = 8192;
const WRITE_BYTES: usize = 256 << 10;
/// Enough for the edges of a few windows' frames.
const BLOCKS_KEPT: usize = 8;

pub struct Shelf {
    /// The first rows. Each block has the number of the row after its last.
    blocks: Vec<(usize, Extent)>,
    shelved_bytes: usize,
    /// The rows after those.
    recent: Rows,
    /// The blocks that were last read, the latest first.
    kept: RefCell<Vec<Block>>,
    memory: Reservation,
}

/// The numbers of its rows, and their values.
type Block = (Range<usize>, Rc<[Value]>);

pub enum ShelfRow<'s> {
    Recent(&'s [Value]),
    InBlock(Rc<[Value]>, Range<usize>),
}

impl Deref for ShelfRow<'_> {
    type Target = [Value];

    fn deref(&self) -> &[Value] {
        match self {
            ShelfRow::Recent(row) => row,
            ShelfRow::InBlock(values, part) => &values[part.clone()],
        }
    }
}

impl Shelf {
    pub fn new(width: usize, memory: Reservation) -> Shelf {
        let recent = Rows::new(width, memory.another());
        Shelf { blocks: Vec::new(), shelved_bytes: 0, recent, kept: RefCell::default(), memory }
    }

    pub fn len(&self) -> usize {
        self.shelved_rows() + self.recent.len()
    }

    fn shelved_rows(&self) -> usize {
        self.blocks.last().map_or(0, |block| block.0)
    }

    pub fn clear(&mut self) {
        self.blocks.clear();
        self.shelved_bytes = 0;
        self.recent.clear();
        self.kept.get_mut().clear();
        self.memory.release();
    }

    pub async fn push(&mut self, row: impl IntoIterator<Item = Value>) -> Result<()> {
        self.recent.push(row)?;
        // Once it has outgrown the memory, it leaves that to others.
        let is_due = !self.blocks.is_empty() && self.recent.size_bytes() >= 4 * WRITE_BYTES;
        if is_due || self.recent.is_crowded() {
            Box::pin(self.shelve()).await?;
        }
        Ok(())
    }

    /// Moves all rows to disk.
    async fn shelve(&mut self) -> Result<()> {
        let (first, mut next) = (self.shelved_rows(), 0);
        while next < self.recent.len() {
            let (mut encoded, mut ends) = (Vec::new(), Vec::new());
            while next < self.recent.len() && encoded.len() < WRITE_BYTES {
                let (start, offset) = (next, encoded.len());
                let full = self.shelved_bytes + self.block_bytes();
                while next < self.recent.len() && self.shelved_bytes < full {
                    let values = self.recent.row(next).iter();
                    self.shelved_bytes += 1 + values.map(Value::size_bytes).sum::<usize>();
                    next += 1;
                }
                encoded = postcard::to_extend(self.recent.rows(start..next), encoded)
                    .map_err(SqlError::internal)?;
                ends.push((first + next, offset..encoded.len()));
            }
            let extent = self.memory.budget().write(encoded).await?;
            self.blocks.extend(ends.into_iter().map(|(end, part)| (end, extent.part(part))));
        }
        self.recent.clear();
        self.memory.release();
        self.memory.add(size_of_val(&self.blocks[..]))
    }

    fn block_bytes(&self) -> usize {
        // Under a small limit the list must be shorter still.
        let blocks = GROWTH_DIVISOR.min(self.memory.budget().limit_bytes() >> 12).max(1);
        LEAST_BLOCK_BYTES.max(self.shelved_bytes / blocks)
    }

    pub async fn row(&self, number: usize) -> Result<ShelfRow<'_>> {
        if let Some(index) = number.checked_sub(self.shelved_rows()) {
            return Ok(ShelfRow::Recent(self.recent.row(index)));
        }
        let found = self.kept.borrow().iter().position(|block| block.0.contains(&number));
        match found {
            Some(place) => self.kept.borrow_mut()[..=place].rotate_right(1),
            None => Box::pin(self.read_block_of(number)).await?,
        }
        let (rows, values) = self.kept.borrow()[0].clone();
        let start = (number - rows.start) * self.recent.width();
        Ok(ShelfRow::InBlock(values, start..start + self.recent.width()))
    }

    async fn read_block_of(&self, number: usize) -> Result<()> {
        let block = self.blocks.partition_point(|block| block.0 <= number);
        let encoded = self.memory.budget().read(self.blocks[block].1).await?;
        let values: Vec<Value> = postcard::from_bytes(&encoded).map_err(SqlError::internal)?;
        let mut kept = self.kept.borrow_mut();
        kept.truncate(BLOCKS_KEPT - 1);
        kept.insert(0, (self.start_of(block)..self.blocks[block].0, values.into()));
        Ok(())
    }

    fn start_of(&self, block: usize) -> usize {
        block.checked_sub(1).map_or(0, |before| self.blocks[before].0)
    }

    /// The number of each block's first row, and then of the first that is in memory.
    pub fn block_starts(&self) -> impl Iterator<Item = usize> {
        (0..=self.blocks.len()).map(|block| self.start_of(block)).filter(|&it| it < self.len())
    }
}

/// The first number in a range that is not before what is sought. As for slices, but it can wait.
pub async fn partition_point(
    mut range: Range<usize>,
    is_before: impl AsyncFn(usize) -> Result<bool>,
) -> Result<usize> {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        match is_before(middle).await? {
            true => range.start = middle + 1,
            false => range.end = middle,
        }
    }
    Ok(range.start)
}
