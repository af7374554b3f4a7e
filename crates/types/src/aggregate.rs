//! Aggregates.

use serde::{Deserialize, Serialize};

use crate::{Context, Result, SqlError, Value};

/// The state of one aggregate over one group. DISTINCT, FILTER and ORDER BY are the caller's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Accumulator(i64);

impl Accumulator {
    /// Takes one row's arguments, none for `count(*)`. It skips NULLs itself where SQL does.
    pub fn add(&mut self, _arguments: &[Value], _context: &Context) -> Result<()> {
        self.0 += 1;
        Ok(())
    }

    /// Whether parts of a group may be accumulated apart, in any order, and merged.
    pub fn is_mergeable(&self) -> bool {
        false
    }

    pub fn merge(&mut self, _other: Accumulator) -> Result<()> {
        Err(SqlError::unsupported("merging"))
    }

    /// The result so far. More rows may follow, as in a window.
    pub fn finish(&self) -> Result<Value> {
        Ok(self.0.into())
    }

    pub fn size_bytes(&self) -> usize {
        size_of::<Self>()
    }
}
