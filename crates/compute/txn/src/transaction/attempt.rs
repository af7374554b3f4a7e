//! All that a transaction has only because it may run again.
//!
//! An *attempt* lasts from a rerun point until its premises are verified and its results are final. Usually the
//! rerun point lies before the transaction, and a second run is another transaction. One that has already told its
//! client something can't start over, so it gets a rerun point in *midway*. That is like a savepoint, except that
//! returning to it drops the premises, where a savepoint would verify them.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use smallvec::SmallVec;
use tokio::time::Instant;

use tidepool_base::Shortcut;

use super::buffer::Step;
use super::draws::Draws;
use super::guess::Guess;
use super::habit::IncrementHabits;
use super::rehearsal::Staging;
use super::waits::Waits;
use super::{Gate, Isolation, Result, Savepoint, State, Transaction};
use crate::{EngineError, Request, RowKey, SchemaPremise};

/// How long it may go on working before its premises are verified. A wrong one may lead it into a loop that never ends.
const PATIENCE: Duration = Duration::from_millis(250);
/// A loop that makes requests never uses up a time slice, so its steps are counted too.
const STEPS_PER_LOOK: u32 = 256;

#[derive(Default)]
pub(super) struct Attempt {
    /// That of its connection.
    pub gate: Option<Rc<Gate>>,
    /// Whether its caller allows premises about rows.
    pub is_speculating: bool,
    /// As their switches stood when it began to speculate.
    pub uses_chains: bool,
    pub uses_forecasts: bool,
    pub waits: Waits,
    /// See [`Transaction::expect_commit`].
    pub is_commit_next: bool,
    pub premises: Premises,
    /// The one premise that never needs a second run.
    pub guess: Option<Guess>,
    pub staging: Staging,
    pub midway: Option<Midway>,
    pub draws: Draws,
    pub increment_habits: IncrementHabits,
    /// If an earlier run has left it locks, of which its slots know nothing: their keys. See `inheritance.rs`.
    pub inherited: Option<BTreeSet<RowKey>>,
    /// The rows on which an earlier run may have left a reservation.
    pub reserved_before: BTreeSet<RowKey>,
    steps: u32,
}

/// What it has taken for granted. A return to the rerun point drops the whole value.
#[derive(Default)]
pub(super) struct Premises {
    /// The slots that have one, in the order of their statements.
    pub slots: SmallVec<[usize; 8]>,
    /// Whether an increment is among those, if there are any.
    pub has_increment: bool,
    /// It has a row that is provisional, for all it knows.
    pub is_following: bool,
    pub has_forecast: bool,
    /// It has told its followers that it will draw no more before its commit.
    pub has_promised: bool,
    /// It has used definitions ahead of a lock, from then on. They must be the same when it has that lock.
    pub schema: Option<(SchemaPremise, Instant)>,
    /// They were not, after a long wait, so the next run inherits its locks.
    pub keeps_locks: bool,
    /// The running statement has started ahead of the locks of earlier ones.
    pub is_statement_early: bool,
    /// The first of the looks in a row that have found it unverified.
    pub since: Option<Instant>,
}

#[derive(Clone, Copy)]
pub(super) struct Midway {
    pub step: Step,
    /// The first that is made after it.
    next_savepoint: Savepoint,
}

impl Premises {
    pub fn is_in_chain(&self) -> bool {
        self.is_following || self.has_forecast || self.has_promised
    }
}

impl Attempt {
    /// Whether it may add a premise about a row.
    pub fn may_assume(&self) -> bool {
        self.is_speculating && (!self.waits.has_waited || self.may_assume_after_wait())
    }

    pub fn is_unverified(&self) -> bool {
        !self.premises.slots.is_empty() || self.premises.is_following || self.staging.is_staged()
    }

    /// Whether it has gone ahead of a lock that can't be checked afterwards, as an insert's can.
    pub fn is_ahead_of_locks(&self) -> bool {
        let Premises { slots, has_increment, is_following, .. } = &self.premises;
        *has_increment && !slots.is_empty() || *is_following || self.staging.is_staged()
    }

    /// Counts one step of work, and says whether it has gone on unverified for too long.
    #[inline]
    pub fn is_overdue(&mut self, is_slice_over: bool) -> bool {
        self.steps = self.steps.wrapping_add(1);
        if !is_slice_over && !self.steps.is_multiple_of(STEPS_PER_LOOK) {
            return false;
        }
        let (is_unverified, since) = (self.is_unverified(), &mut self.premises.since);
        *since = is_unverified.then(|| since.unwrap_or_else(Instant::now));
        since.is_some_and(|since| since.elapsed() >= PATIENCE)
    }
}

impl Transaction {
    /// Lets inserts, increments and foreign keys assume success until the commit. Only for a caller that can start
    /// over, and shows no one any result before [`Self::make_final`].
    pub fn speculate(&self) {
        let state = &mut *self.state();
        state.attempt.is_speculating = state.spill.is_none() && Shortcut::Premises.is_on();
        state.attempt.uses_chains = Shortcut::Chains.is_on();
        state.attempt.uses_forecasts = Shortcut::Forecasts.is_on();
    }

    /// Says of the statement that begins whether nothing but the commit will follow it. If it turns out to be one increment,
    /// no one can then tell whether it has had its row to itself.
    pub fn expect_commit(&self, is_next: bool) {
        self.state().attempt.is_commit_next = is_next && Shortcut::LastIncrements.is_on();
    }

    pub fn is_speculating(&self) -> bool {
        self.state().attempt.is_speculating
    }

    /// Whether inserts would now be assumed, and so cost no request.
    pub fn may_assume(&self) -> bool {
        self.state().attempt.may_assume()
    }

    /// The same of increments and foreign keys.
    pub fn may_assume_rows(&self) -> bool {
        self.state().may_assume_rows()
    }

    /// Whether a result or an error that arose so far may rest on a wrong premise.
    pub fn is_unverified(&self) -> bool {
        let state = self.state();
        state.attempt.is_unverified() || state.failure.is_some_and(EngineError::is_wrong_premise)
    }

    pub fn can_set_rerun_point(&self) -> bool {
        let state = self.state();
        state.failure.is_none() && !state.has_spilled && state.isolation == Isolation::ReadCommitted
    }

    /// Makes this the point to which [`Self::return_to_rerun_point`] goes.
    pub fn set_rerun_point(&self) {
        let State { attempt, buffer, savepoints, .. } = &mut *self.state();
        assert!(!attempt.is_unverified());
        attempt.draws.forget_used();
        attempt.waits.start_afresh();
        attempt.midway = Some(Midway { step: buffer.now(), next_savepoint: savepoints.next() });
    }

    /// With nowhere to return to, it may assume nothing more.
    pub fn end_attempt(&self) {
        let state = &mut *self.state();
        (state.attempt.midway, state.attempt.is_speculating) = (None, false);
        state.attempt.premises.is_statement_early = false;
        state.attempt.waits.premises_from = None;
        state.forget_needless_upgrades();
    }

    /// Whether an error may be the result of a wrong premise, and the second run will be in this same transaction.
    pub fn may_resume(&self) -> bool {
        let stays = {
            let attempt = &self.state().attempt;
            attempt.midway.is_some()
                || attempt.premises.keeps_locks
                || attempt.waits.premises_from.is_some()
        };
        stays && self.is_unverified()
    }

    /// Undoes the writes, locks and premises since the rerun point, and stops speculating.
    pub async fn return_to_rerun_point(&self) -> Result<()> {
        // If a predecessor fails meanwhile, the second run is an ordinary one.
        _ = Box::pin(self.keep_awaited_locks()).await;
        let Midway { step, next_savepoint } = {
            let State { attempt, buffer, failure, .. } = &mut *self.state();
            attempt.is_speculating = false;
            let premises = std::mem::take(&mut attempt.premises);
            failure.take_if(|failure| failure.is_wrong_premise());
            failure.map_or(Ok(()), Err)?;
            if premises.keeps_locks {
                attempt.inherit(buffer.slots());
            }
            premises.slots.iter().for_each(|&position| buffer.slot(position).premise = None);
            attempt.midway.expect("one was set")
        };
        Box::pin(self.request(Request::Unfollow)).await?;
        self.release(next_savepoint);
        self.undo(step, |state| (0..state.buffer.slots().len()).collect()).await
    }
}
