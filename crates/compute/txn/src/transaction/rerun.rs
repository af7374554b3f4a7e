//! Speculating again in a transaction that has already told its client something.
//!
//! Such a transaction can't start over, so a wrong guess takes it back only to a *rerun point*. That
//! is like a savepoint, except that it may end while later savepoints stand, and that returning to
//! it drops the assumptions where a savepoint would verify them.

use super::buffer::Step;
use super::{Isolation, Result, Savepoint, Transaction};
use crate::EngineError;

#[derive(Clone, Copy)]
pub(super) struct RerunPoint {
    pub step: Step,
    /// How many there were.
    savepoints: usize,
}

impl Transaction {
    /// Makes this the point to which [`Self::return_to_rerun_point`] goes, if it can be. Says so.
    pub fn set_rerun_point(&self) -> bool {
        let state = &mut *self.state();
        assert!(state.assumed.is_empty() || state.failure.is_some());
        state.draws.forget_used();
        let is_possible = state.failure.is_none()
            && !state.has_spilled
            && state.isolation == Isolation::ReadCommitted;
        state.rerun_point = is_possible
            .then(|| RerunPoint { step: state.buffer.now(), savepoints: state.savepoints.len() });
        is_possible
    }

    /// With nowhere to return to, it may assume nothing more.
    pub fn clear_rerun_point(&self) {
        let state = &mut *self.state();
        (state.rerun_point, state.speculating) = (None, false);
        state.forget_needless_upgrades();
    }

    /// Whether an error may be the result of a wrong guess that a rerun point can undo.
    pub fn may_resume(&self) -> bool {
        let has_rerun_point = self.state().rerun_point.is_some();
        has_rerun_point && self.is_unverified()
    }

    /// Undoes the writes, locks and assumptions since the rerun point, and stops speculating.
    pub async fn return_to_rerun_point(&self) -> Result<()> {
        let RerunPoint { step, savepoints } = {
            let state = &mut *self.state();
            state.speculating = false;
            state
                .failure
                .take_if(|failure| matches!(failure, EngineError::Rerun | EngineError::Cascade));
            let assumed = std::mem::take(&mut state.assumed);
            state.failure.map_or(Ok(()), Err)?;
            for position in assumed {
                state.buffer.slot(position).premise = None;
            }
            state.rerun_point.expect("one was set")
        };
        self.unfollow().await?;
        self.release(Savepoint { depth: savepoints });
        self.undo(step, |state| (0..state.buffer.slots().len()).collect()).await
    }
}
