//! What a transaction may do while it goes by a guess.
//!
//! Its writes and its output can be taken back, so those are free. But time can't. A wrong guess may
//! lead it into a loop that never ends, and a right one lets it read the clock before it has its locks.

use std::rc::{Rc, Weak};
use std::time::Duration;

use tokio::time::Instant;

use super::locks::Sequel;
use super::{Result, Shared, State, Transaction};
use crate::EngineError;

/// How long it may go on working before its guesses are verified.
const PATIENCE: Duration = Duration::from_millis(250);
/// A loop that makes requests never uses up a time slice, so its steps are counted too.
const STEPS_PER_LOOK: u32 = 256;

#[derive(Default)]
pub(super) struct Watch {
    steps: u32,
    /// The first of the looks in a row that have found the transaction unverified.
    since: Option<Instant>,
    /// The running statement started ahead of the locks of earlier ones.
    is_statement_early: bool,
}

impl Transaction {
    /// Turns all assumptions into locks, and waits for all predecessors.
    pub(super) async fn verify(&self) -> Result<()> {
        if self.state().staging.is_staged() {
            return Err(self.fail(EngineError::Rerun));
        }
        self.settle_for(Sequel::Unknown).await?;
        self.leave_chains().await?;
        self.state().unverified.since = None;
        Ok(())
    }

    /// Comes before something is read with no request of this transaction's. Like any read, that must
    /// follow the locks of earlier statements, and come before later draws.
    pub async fn prepare_to_look_aside(&self) -> Result<()> {
        self.discard_draws();
        let is_ahead = self.state().is_ahead_of_locks();
        if is_ahead || !self.state().leave_inserts_behind() && self.is_unverified() {
            self.verify().await?;
        }
        Ok(())
    }

    /// Counts one step of work.
    #[inline]
    pub(super) fn is_verification_due(&self, is_slice_over: bool) -> bool {
        {
            let watch = &mut self.state().unverified;
            watch.steps = watch.steps.wrapping_add(1);
            if !is_slice_over && !watch.steps.is_multiple_of(STEPS_PER_LOOK) {
                return false;
            }
        }
        let is_unverified = self.is_unverified();
        let since = &mut self.state().unverified.since;
        *since = is_unverified.then(|| since.unwrap_or_else(Instant::now));
        since.is_some_and(|since| since.elapsed() >= PATIENCE)
    }

    /// Call this when the time of one of the client's statements is taken.
    pub fn note_statement_start(&self) {
        let state = &mut *self.state();
        state.unverified.is_statement_early =
            state.is_ahead_of_locks() || !state.assumed.is_empty();
    }

    pub fn clock_guard(&self) -> ClockGuard {
        ClockGuard(Rc::downgrade(&self.0))
    }
}

/// Is told whenever SQL reads the clock. It doesn't keep its transaction open.
///
/// A time that is taken under a row's lock must be later than those of the row's earlier holders. The
/// reading can't wait, so a transaction that has gone ahead of such a lock runs again without guessing.
pub struct ClockGuard(Weak<Shared>);

impl ClockGuard {
    /// `is_now` is false for the time at which the statement started.
    pub fn note_reading(&self, is_now: bool) {
        let Some(shared) = self.0.upgrade() else { return };
        let state = &mut *shared.state.borrow_mut();
        let is_early =
            if is_now { state.is_ahead_of_locks() } else { state.unverified.is_statement_early };
        // Any other assumption stands for a lock too. Only inserts can be checked afterwards.
        let is_early =
            is_early || is_now && !state.assumed.is_empty() && !state.leave_inserts_behind();
        if is_early && state.speculating {
            state.failure.get_or_insert(EngineError::Rerun);
        }
    }
}

impl State {
    fn is_ahead_of_locks(&self) -> bool {
        let has_increment = self.has_assumed_increment && !self.assumed.is_empty();
        has_increment || self.is_following || self.staging.is_staged()
    }
}
