//! Assuming that a key has no row, for a statement that looks for it only to insert it.
//!
//! The insert would assume that anyway. Its premise is here [`Premise::Late`], which holds only if the key has been free
//! since the transaction began, and does not wait for long. So the look is right at any moment that the statement
//! could have had for its snapshot, and a key that another transaction holds means a second run, which really looks.
//!
//! **Invariant.** No premise of a free key outlasts its statement without a write there.

use tidepool_base::{Shortcut, mark};

use super::buffer::Slot;
use super::{Result, Source, Transaction, View};
use crate::{Premise, RowKey};

impl View {
    /// Says whether it has assumed so. If it has, the statement must end with [`Transaction::settle_unwritten`], or fail.
    pub fn assume_free(&self, row: &RowKey) -> Result<bool> {
        let transaction = self.transaction();
        let may_assume = Shortcut::GuardedInserts.is_on()
            && self.is_private()
            // It might not write the key, and then nothing would keep the answer true until its turn.
            && !transaction.state().turns.are_lacking()
            && transaction.will_assume_free(row)
            && !transaction.has_awaited_in(row.tree);
        if may_assume {
            mark!(guard_assumes_a_free_key);
            let mut state = transaction.usable_state()?;
            let position = state.buffer.touch(row)?;
            state.assume(position, Premise::Late);
        }
        Ok(may_assume)
    }
}

impl Transaction {
    /// Makes sure of those keys that were assumed free and then not written, and gives them back. Says whether there were any.
    pub async fn settle_unwritten(&self, mut rows: Vec<RowKey>) -> Result<bool> {
        rows.retain(|row| self.state().buffer.find(row).is_some_and(|it| it.newest().is_none()));
        if !rows.is_empty() {
            self.observe(Source::Rows).await?;
            self.unlock_all_unused(&rows).await?;
        }
        Ok(!rows.is_empty())
    }
}

impl Slot {
    pub(super) fn is_only_assumed_free(&self) -> bool {
        self.newest().is_none() && matches!(self.premise, Some(Premise::Late))
    }
}
