//! What a transaction may do while it goes by a guess.
//!
//! Its writes and its output can be taken back, so those are free. But time can't. A wrong guess may
//! lead it into a loop that never ends, and a right one lets it read the clock before it has its locks.

use std::rc::Rc;
use std::time::Duration;

use tokio::time::Instant;

use super::locks::Sequel;
use super::{Result, Transaction};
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

    /// What to call whenever SQL reads the clock. It doesn't keep the transaction open.
    ///
    /// A time that is read under a row's lock must be later than those of the row's earlier holders. The
    /// reading can't wait, so a transaction that has gone ahead of such a lock runs again without guessing.
    pub fn on_clock(&self) -> Rc<dyn Fn()> {
        let shared = Rc::downgrade(&self.0);
        Rc::new(move || {
            let Some(shared) = shared.upgrade() else { return };
            let state = &mut *shared.state.borrow_mut();
            let has_increment = state.has_assumed_increment && !state.assumed.is_empty();
            if has_increment || state.is_following || state.staging.is_staged() {
                state.failure.get_or_insert(EngineError::Rerun);
            } else {
                state.leave_inserts_behind();
            }
        })
    }
}
