//! Increments that are parts of a larger statement, as in `WITH debit AS (UPDATE ...), credit AS (UPDATE ...) INSERT ...`.
//!
//! All parts must find their rows as of one moment, and none may write a row that another has. So a part is an increment only if it
//! can be assumed. The statement then runs as if it had arrived when its rows were reserved.
//!
//! **Invariant.** No one sees it wait before then. It is sent back from a wait for its premises (`waits.rs`), and takes its snapshot
//! before it waits for any other lock (`wary.rs`).

use tidepool_base::{Shortcut, mark};

use super::buffer::Slot;
use super::{State, Transaction, View};
use crate::{EngineError, RowKey};

impl State {
    /// Comes first in an increment, and says whether it is a part that must lock its row instead.
    #[inline]
    pub(super) fn turns_down_part(&mut self, row: &RowKey) -> bool {
        let Some(earlier) = &self.attempt.earlier_parts else { return false };
        let may_assume = self.may_be_part(row) && !earlier.contains(row);
        self.attempt.earlier_parts.iter_mut().for_each(|all| all.push(row.clone()));
        !may_assume
    }

    fn may_be_part(&self, row: &RowKey) -> bool {
        let is_ahead = self.attempt.rank_notes.watch.as_ref().is_some_and(|it| it.is_ahead());
        (is_ahead || self.buffer.find(row).is_none_or(Slot::is_blank)) && !self.is_suspect(row)
    }
}

impl Transaction {
    pub fn may_be_part(&self, row: &RowKey) -> bool {
        self.state().may_be_part(row)
    }

    /// Whether this thread's transactions have lately met others there.
    pub fn is_crowded(&self, row: &RowKey) -> bool {
        self.0.engine.is_crowded(row)
    }
}

impl View {
    /// For a statement whose remaining parts lock rows only by increments. Says whether those may be assumed.
    pub fn may_assume_parts(&self) -> bool {
        let transaction = self.transaction();
        let may_assume = Shortcut::OtherIncrements.is_on()
            && self.is_private()
            && transaction.may_guess_twice()
            && transaction.may_assume_rows()
            && transaction.state().attempt.waits.may_be_repeated()
            && !transaction.shares_rows();
        if may_assume {
            self.own_state().is_wary = false;
            self.own_state().is_wary_of_locks = true;
            transaction.state().attempt.waits.note_unrepeatable();
        }
        may_assume
    }

    /// For a statement that can neither finish as it has begun, nor go on in another way.
    pub fn give_up_parts(&self) -> EngineError {
        self.transaction().fail(EngineError::Rerun)
    }

    /// Makes one part, and returns its row if that has added to it. `earlier` has those of the others.
    pub async fn make_part<E>(
        &self,
        earlier: Vec<RowKey>,
        increment: impl Future<Output = Result<bool, E>>,
    ) -> Result<Option<RowKey>, E> {
        self.transaction().state().attempt.earlier_parts = Some(earlier);
        let outcome = increment.await;
        let rows = self.transaction().state().attempt.earlier_parts.take();
        let is_made = outcome?;
        mark!(part_of_a_statement_increments, is_made);
        Ok(rows.and_then(|mut all| all.pop()).filter(|_| is_made))
    }
}
