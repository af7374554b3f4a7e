//! [`Partials`]: a segment tree of an aggregate's states, so that a wide frame need not be added up row by row.
//!
//! States are merged from left to right, so the result is the one that the rows would give. Unlike subtracting the rows
//! that leave a frame, this also serves `min`, `max` and frames with holes.

use std::ops::Range;

use tidepool_types::{Accumulator, Result};

use super::budget::Reservation;

pub const LEAST_BLOCK_ROWS: usize = 8;

pub struct Partials {
    empty: Accumulator,
    block_rows: usize,
    /// Each state on level `n` is of `2^n` blocks. It is `None` if there was no room, or an error,
    /// which is for a frame with those rows to raise.
    levels: Vec<Vec<Option<Accumulator>>>,
    /// Of the rows after the last whole block.
    last: Option<Accumulator>,
    rows: usize,
    memory: Reservation,
}

impl Partials {
    /// For a partition of so many rows.
    pub fn new(empty: Accumulator, count: usize, memory: Reservation) -> Partials {
        let most_blocks = memory.budget().limit_bytes() / 16 / size_of::<Accumulator>();
        let block_rows = LEAST_BLOCK_ROWS.max(count / most_blocks.max(1));
        Partials {
            last: Some(empty.clone()),
            empty,
            block_rows,
            levels: Vec::new(),
            rows: 0,
            memory,
        }
    }

    /// How many rows it has had.
    pub fn len(&self) -> usize {
        self.rows
    }

    pub fn push(&mut self, add_row: impl FnOnce(&mut Accumulator) -> Result<()>) -> Result<()> {
        self.last.take_if(|last| add_row(last).is_err());
        self.rows += 1;
        if !self.rows.is_multiple_of(self.block_rows) {
            return Ok(());
        }
        let mut state = self.last.replace(self.empty.clone());
        for level in 0.. {
            state.take_if(|state| {
                state.size_bytes() > self.empty.size_bytes() && self.memory.is_crowded()
            });
            self.memory.add(state.as_ref().unwrap_or(&self.empty).size_bytes())?;
            self.levels.resize_with(self.levels.len().max(level + 1), Vec::new);
            self.levels[level].push(state);
            let ([.., [left, right]], []) = self.levels[level].as_chunks() else { break };
            state = left
                .clone()
                .zip(right.as_ref())
                .and_then(|(mut left, right)| left.merge(right).ok().map(|()| left));
        }
        Ok(())
    }

    /// The state of as many of the first of these rows as it has one for, and their number.
    pub fn first_of(&self, rows: &Range<usize>) -> Option<(&Accumulator, usize)> {
        if !rows.start.is_multiple_of(self.block_rows) {
            return None;
        }
        let (block, blocks) = (rows.start / self.block_rows, rows.len() / self.block_rows);
        (0..=blocks.checked_ilog2()?.min(block.trailing_zeros())).rev().find_map(|level| {
            let state = self.levels.get(level as usize)?.get(block >> level)?.as_ref()?;
            Some((state, self.block_rows << level))
        })
    }
}
