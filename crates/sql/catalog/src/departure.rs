//! How a statement tells a newer version of its row from another row under the same key.
//!
//! Whoever takes a row from its key also deletes a *mark*: that key with one more byte, which no
//! row can have. Nothing is stored there, but the engine remembers a deletion for as long as an
//! older snapshot lives, which is just as long as anyone could ask.

use tidepool_txn::{RowKey, Transaction, View};
use tidepool_types::Result;

use crate::Table;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Departure {
    /// Its primary key was changed, or it went to another partition.
    Moved = RowKey::MOVED,
    Deleted = RowKey::DELETED,
}

impl Departure {
    /// Takes away the row at `at`, which is locked for deletion.
    pub fn write(self, transaction: &Transaction, table: &Table, at: &RowKey) -> Result<()> {
        match table.primary_key.is_some() || self == Departure::Moved {
            true => Ok(transaction.delete_and_mark(at, self as u8)?),
            false => Ok(transaction.delete(at)?),
        }
    }

    /// Whether the transaction itself has taken a row from this key, which it has just locked.
    pub fn is_own(self, transaction: &Transaction, at: &RowKey) -> bool {
        transaction.has_marked(at, self as u8)
    }

    /// Whether the row that `view` sees at `at` has left it since. The key must be locked, so that its marks are settled.
    /// If several rows have left and one has moved, it says that, and [`View::follow`] tells which was this one.
    pub async fn check(view: &View, table: &Table, at: &RowKey) -> Result<Option<Departure>> {
        // A hidden row id never changes, and is never used again. But its row may change partitions.
        if table.primary_key.is_none() && table.partition.is_none() {
            return Ok(None);
        }
        let [has_moved, is_deleted] = view.departures(at).await?;
        if has_moved && table.partition.is_some() {
            view.expect_no_emigration(at).await?;
        }
        Ok(has_moved.then_some(Departure::Moved).or(is_deleted.then_some(Departure::Deleted)))
    }

    /// Looks at the marks of many locked rows at once. For each, [`Self::check`] is then needless
    /// if the key is found with a row (the first flag), or without one (the second).
    pub async fn rule_out(view: &View, rows: &[RowKey]) -> Result<Vec<[bool; 2]>> {
        let marks = [Departure::Moved, Departure::Deleted].map(|way| way as u8);
        let verdict = |marked: Option<[bool; 2]>| {
            marked.map_or([false; 2], |[moved, deleted]| [!moved && !deleted, !moved])
        };
        Ok(view.may_be_marked(rows, marks).await?.into_iter().map(verdict).collect())
    }
}
