//! [`Piece`]: rows on their way to a worker, or back.

use serde::{Deserialize, Serialize};
use tidepool_types::{Result, SqlError, Value};

use super::super::operator::{Cursor, Operator, Visitor};
use super::super::run::Run;
use super::super::wait::Step;
use super::suitability::fed_slots;
use crate::Host;
use crate::expr::Slot;
use crate::node::Node;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Piece {
    /// Of those that have not been read.
    rows: usize,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    offset: usize,
    pub was_dealt: bool,
}

impl Piece {
    pub fn len(&self) -> usize {
        self.rows
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn push<'v>(&mut self, row: impl IntoIterator<Item = &'v Value>) -> Result<()> {
        for value in row {
            postcard::to_io(value, &mut self.bytes).map_err(SqlError::internal)?;
        }
        self.rows += 1;
        Ok(())
    }

    /// Returns whether there was a row.
    #[inline]
    pub fn pop_into(&mut self, slots: &[Slot], run: &mut Run<'_>) -> Result<bool> {
        let Some(left) = self.rows.checked_sub(1) else { return Ok(false) };
        let rest = unpack(&self.bytes[self.offset..], slots, run)?;
        (self.rows, self.offset) = (left, self.bytes.len() - rest.len());
        Ok(true)
    }
}

/// Puts the first row in the slots, and returns the others.
#[inline]
fn unpack<'b>(mut bytes: &'b [u8], slots: &[Slot], run: &mut Run<'_>) -> Result<&'b [u8]> {
    for slot in slots {
        (run.slots[slot.0], bytes) =
            postcard::take_from_bytes(bytes).map_err(SqlError::internal)?;
    }
    Ok(bytes)
}

/// Stands in for a write's source, with the rows of [`Run::piece`].
pub struct Fed {
    slots: Vec<Slot>,
    piece: Piece,
}

impl Fed {
    pub fn below(write: &Node) -> Cursor<'_> {
        Cursor::hidden(write, |write, _| {
            Box::new(Fed { slots: fed_slots(write), piece: Piece::default() })
        })
    }
}

impl<'p> Operator<'p> for Fed {
    fn open(&mut self, run: &mut Run<'p>) {
        self.piece = *run.piece.take().expect("each pass has a piece");
    }

    fn next(&mut self, run: &mut Run<'p>, _: &dyn Host) -> Step {
        Ok(self.piece.pop_into(&self.slots, run)?)
    }

    fn rows_in_hand(&self) -> usize {
        self.piece.rows
    }

    fn show_rows_in_hand(&self, run: &mut Run<'p>, visit: &mut Visitor<'_, 'p>) {
        let mut bytes = &self.piece.bytes[self.piece.offset..];
        for _ in 0..self.piece.rows {
            match unpack(bytes, &self.slots, run) {
                Ok(rest) if visit(run) => bytes = rest,
                _ => return,
            }
        }
    }

    fn held_bytes(&self) -> usize {
        self.piece.size_bytes()
    }
}
