//! Speculating again in a transaction that has already told its client something.
//!
//! Such a transaction can't start over, so a wrong guess takes it back only to a *checkpoint*. That
//! is like a savepoint, except that it may end while later savepoints stand, and that returning to
//! it drops the assumptions where a savepoint would verify them.

use super::buffer::Step;
use super::{Isolation, Result, Transaction};
use crate::EngineError;

#[derive(Clone, Copy)]
pub(super) struct Checkpoint {
    pub step: Step,
    /// How long the transaction's lists of these were.
    savepoints: usize,
    touched: usize,
}

impl Transaction {
    /// Makes this the point to which [`Self::return_to_checkpoint`] goes, if it can be. Says so.
    pub fn set_checkpoint(&self) -> bool {
        let state = &mut *self.state();
        assert!(state.assumed.is_empty() || state.failure.is_some());
        let is_possible = state.failure.is_none() && state.isolation == Isolation::ReadCommitted;
        state.checkpoint = is_possible.then(|| Checkpoint {
            step: state.buffer.now(),
            savepoints: state.savepoints.len(),
            touched: state.touched.len(),
        });
        is_possible
    }

    /// With nowhere to return to, it may assume nothing more.
    pub fn clear_checkpoint(&self) {
        let state = &mut *self.state();
        (state.checkpoint, state.speculating) = (None, false);
    }

    /// Whether an error may be the result of a wrong guess that a checkpoint can undo.
    pub fn may_resume(&self) -> bool {
        let has_checkpoint = self.state().checkpoint.is_some();
        has_checkpoint && self.is_unverified()
    }

    /// Undoes the writes, locks and assumptions since the checkpoint, and stops speculating.
    pub async fn return_to_checkpoint(&self) -> Result<()> {
        let (positions, step) = {
            let state = &mut *self.state();
            state.speculating = false;
            state.failure.take_if(|failure| *failure == EngineError::Rerun);
            let assumed = std::mem::take(&mut state.assumed);
            state.failure.map_or(Ok(()), Err)?;
            for position in assumed {
                state.buffer.slot(position).assumption = None;
            }
            let Checkpoint { step, savepoints, touched } = state.checkpoint.expect("one was set");
            state.savepoints.truncate(savepoints);
            state.touched.truncate(touched);
            (0..state.buffer.slots().len(), step)
        };
        self.undo(positions, step).await
    }
}
