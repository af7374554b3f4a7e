//! Taking a statement's snapshot only if it has to wait.
//!
//! A statement that locks several rows by their keys, one part after another, needs no snapshot while each lock is
//! free. After a wait, though, a later part would find rows that were committed meanwhile.
//!
//! **Invariant.** A transaction waits for no lock while one of its views is *wary*. It only tries its locks, and if
//! one is busy it gives that view its snapshot first.
//!
//! The queue of a crowded row is exempt, since a snapshot there would stall the row's chain. Only a transaction that
//! has shown its client nothing joins one, and it runs as if it had arrived when its turn came.

use super::{Result, Source, State, Transaction, View};
use crate::{EngineError, KeyLock, Reply, Request, RowKey, WaitPolicy};

impl View {
    /// Makes a view that has no snapshot wary.
    pub async fn beware_of_waits(&self) -> Result<()> {
        if !self.own_state().is_wary && self.is_timeless() {
            // The snapshot must follow the waits of earlier statements.
            self.transaction().observe(Source::Rows).await?;
            self.own_state().is_wary = true;
        }
        Ok(())
    }

    /// For a statement that will find no row after its next lock. Inserts that it has assumed would wait before that.
    pub fn allow_waits(&self) {
        let has_premises = self.transaction().state().attempt.premises.has_rows();
        self.own_state().is_wary &= has_premises;
        self.own_state().is_wary_of_locks = false;
    }

    /// Gives up the snapshot if the row is crowded, and says whether. All that was read at it must be locked.
    pub fn leave_snapshot_for_crowd(&self, row: &RowKey) -> bool {
        let is_crowded = self.transaction().0.engine.is_crowded(row);
        if is_crowded {
            let step = self.step();
            self.own_state().move_to(step, None);
        }
        is_crowded
    }
}

impl State {
    pub(super) fn is_wary(&self) -> bool {
        self.views.is_any_wary() && !self.attempt.is_in_chain()
    }
}

impl Transaction {
    pub(super) fn outruns_snapshot(&self, request: &Request) -> bool {
        let may_wait = match request {
            Request::Lock { wait, .. } => {
                matches!(wait, WaitPolicy::Wait | WaitPolicy::UnlessTaken)
            }
            Request::Reserve { .. } | Request::TableLock { .. } | Request::Acquire(_) => true,
            _ => false,
        };
        let state = self.state();
        may_wait
            && (state.is_wary()
                || state.views.is_any_wary_of_locks() && !matches!(request, Request::Acquire(_)))
    }

    pub(super) async fn settle_wary_views(&self) -> Result<()> {
        let snapshot = Box::pin(self.take_snapshot()).await?;
        self.state().views.settle_wary(snapshot);
        Ok(())
    }

    /// [`Request::Acquire`], which is refused if a lock is busy. For a premise that means a second run, and rightly at
    /// once: one that came after the wait would take a later snapshot.
    pub(super) async fn acquire_warily(&self, needs: Vec<KeyLock>) -> Result<Reply> {
        if self.joins_crowd(&needs) {
            self.state().views.allow_waits();
            return self.request(Request::Acquire(needs)).await;
        }
        match self.request(Request::TryAcquire(needs)).await {
            Err(EngineError::WouldWait) => Ok(Reply::Refused),
            reply => reply,
        }
    }
}
