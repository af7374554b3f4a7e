//! [`Tape`]: rows that don't fit in memory, written in order and read back in order.

use std::hash::{DefaultHasher, Hash, Hasher};

use tidepool_types::{Result, SqlError, Value};

use super::budget::{Extent, Reservation};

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

    pub async fn push(&mut self, row: impl IntoIterator<Item = Value>) -> Result<()> {
        assert!(self.position.is_none());
        let start = self.values.len();
        self.values.extend(row);
        self.rows += 1;
        self.bytes += 1 + self.values[start..].iter().map(Value::size_bytes).sum::<usize>();
        if self.bytes >= self.block_bytes {
            Box::pin(self.flush()).await?;
        }
        Ok(())
    }

    async fn flush(&mut self) -> Result<()> {
        let encoded =
            postcard::to_stdvec(&std::mem::take(&mut self.values)).map_err(SqlError::internal)?;
        self.blocks.push((self.memory.budget().write(encoded).await?, self.rows));
        (self.rows, self.bytes) = (0, 0);
        Ok(())
    }

    /// Ends the writing, and goes back to before the first row.
    pub async fn rewind(&mut self) -> Result<()> {
        if self.position.is_none() && self.rows > 0 {
            self.flush().await?;
        }
        (self.rows, self.position) = (0, Some((0, 0)));
        Ok(())
    }

    pub async fn next(&mut self) -> Result<Option<&[Value]>> {
        let (mut block, mut row) = self.position.expect("a tape is rewound before it is read");
        if row == self.rows {
            let Some(&(extent, rows)) = self.blocks.get(block) else { return Ok(None) };
            let encoded = Box::pin(self.memory.budget().read(extent)).await?;
            self.values = postcard::from_bytes(&encoded).map_err(SqlError::internal)?;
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
}

/// Tapes among which rows are dealt by a hash of their keys, which differs with each `depth`.
pub struct Split {
    tapes: Vec<Tape>,
    depth: usize,
}

impl Split {
    const TAPES: usize = 16;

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
    pub async fn finish(mut self) -> Result<Vec<Tape>> {
        for tape in &mut self.tapes {
            tape.rewind().await?;
        }
        Ok(self.tapes)
    }
}
