//! All that a transaction has only because it may run again.
//!
//! An *attempt* lasts from a rerun point until its premises are verified and its results are final. Usually the
//! rerun point lies before the transaction, and a second run is another transaction. One that has already told its
//! client something can't start over, so it gets a rerun point in *midway*. That is like a savepoint, except that
//! returning to it drops the premises, where a savepoint would verify them.

use std::rc::Rc;

use tidepool_base::Shortcut;

use super::buffer::Step;
use super::draws::Draws;
use super::guess::Guess;
use super::habit::IncrementHabits;
use super::inheritance::Inheritance;
use super::premises::Premises;
use super::ranking::RankNotes;
use super::rehearsal::Staging;
use super::second_guess::Sightings;
use super::waits::Waits;
use super::{Gate, Isolation, Result, Savepoint, State, Transaction};
use crate::{EngineError, Request};

/// A loop that makes requests never uses up a time slice, so its steps are counted too.
const STEPS_PER_LOOK: u32 = 256;
const FEW_REQUESTS: u32 = 8;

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
    pub rank_notes: RankNotes,
    pub increment_habits: IncrementHabits,
    pub inheritance: Inheritance,
    pub sightings: Sightings,
    /// While a part of a statement is being made: the rows of its others (`parts.rs`).
    pub earlier_parts: Option<Vec<crate::RowKey>>,
    steps: u32,
    pub requests: u32,
}

#[derive(Clone, Copy)]
pub(super) struct Midway {
    pub step: Step,
    /// The first that is made after it.
    next_savepoint: Savepoint,
}

impl Attempt {
    /// Whether it may add a premise about a row.
    pub fn may_assume(&self) -> bool {
        self.is_speculating && self.waits.allow_premise(self.premises.has_rows())
    }

    /// Whether it has a place in a chain, or is on its way to one.
    pub fn is_in_chain(&self) -> bool {
        self.premises.chain.is_following() || self.staging.is_staged()
    }

    pub fn is_unverified(&self) -> bool {
        self.premises.is_unverified() || self.staging.is_staged()
    }

    pub fn is_ahead_of_locks(&self) -> bool {
        self.premises.is_ahead_of_locks() || self.staging.is_staged()
    }

    /// Whether it would cost little to run it again.
    pub fn has_done_little(&self) -> bool {
        self.steps < STEPS_PER_LOOK && self.requests <= FEW_REQUESTS
    }

    /// Counts one step of work, and says whether it has gone on unverified for too long.
    #[inline]
    pub fn is_overdue(&mut self, is_slice_over: bool) -> bool {
        self.steps = self.steps.wrapping_add(1);
        if !is_slice_over && !self.steps.is_multiple_of(STEPS_PER_LOOK) {
            return false;
        }
        self.premises.note_look(self.is_unverified())
    }
}

impl Transaction {
    /// Lets inserts, increments and foreign keys assume success until the commit. Only for a caller that can start
    /// over, and shows no one any result before [`Self::make_final`].
    pub fn speculate(&self) {
        let state = &mut *self.state();
        state.attempt.is_speculating = state.spill.is_none() && Shortcut::Premises.is_on();
        if let Some(keys) = state.attempt.gate.as_ref().and_then(|it| it.sent_back_after.take()) {
            state.attempt.waits.expect_wait_within(keys);
        }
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
        let State { attempt, buffer, savepoints, awaited, turns, .. } = &mut *self.state();
        assert!(!attempt.is_unverified());
        *awaited = Default::default();
        attempt.draws.forget_used();
        turns.note_rerun_point();
        attempt.waits.start_afresh();
        attempt.midway = Some(Midway { step: buffer.now(), next_savepoint: savepoints.next() });
    }

    /// With nowhere to return to, it may assume nothing more.
    pub fn end_attempt(&self) {
        let state = &mut *self.state();
        (state.attempt.midway, state.attempt.is_speculating) = (None, false);
        state.attempt.premises.set_statement_early(false);
        state.attempt.waits.end_attempt();
        state.forget_needless_upgrades();
    }

    /// Whether an error may be the result of a wrong premise, and the second run will be in this same transaction.
    pub fn may_resume(&self) -> bool {
        let stays = {
            let attempt = &self.state().attempt;
            attempt.midway.is_some()
                || attempt.premises.keeps_locks()
                || attempt.waits.has_assumed()
        };
        stays && self.is_unverified()
    }

    /// Undoes the writes, locks and premises since the rerun point, and stops speculating.
    pub async fn return_to_rerun_point(&self) -> Result<()> {
        // If a predecessor fails meanwhile, the second run is an ordinary one.
        _ = Box::pin(self.keep_awaited_locks()).await;
        let Midway { step, next_savepoint } = {
            let State { attempt, buffer, failure, awaited, ended, .. } = &mut *self.state();
            if *ended {
                return Err(*failure.get_or_insert(EngineError::Cancelled));
            }
            awaited.ask_again();
            attempt.is_speculating = false;
            let premises = std::mem::take(&mut attempt.premises);
            failure.take_if(|failure| failure.is_wrong_premise());
            failure.map_or(Ok(()), Err)?;
            if premises.keeps_locks() {
                attempt.inheritance.inherit(buffer.slots());
            }
            premises.withdraw(buffer);
            attempt.midway.expect("one was set")
        };
        Box::pin(self.request(Request::Unfollow)).await?;
        self.release(next_savepoint);
        self.undo(step, |state| (0..state.buffer.slots().len()).collect()).await?;
        self.prepare_turns_for_rerun().await
    }
}
