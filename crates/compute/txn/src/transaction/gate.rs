//! The one way in and the one way out of an attempt.
//!
//! An attempt's writes and output can be taken back, so those are free. What it *learns* must be what it would
//! have learnt with all its locks in hand, and what it does beyond that it must do only once.
//!
//! **Invariant.** Whatever SQL learns has passed [`Transaction::observe`], which adds a premise or first verifies
//! those that it could outrun. Whatever can't be undone has passed [`Transaction::make_final`], which verifies them
//! all and ends the attempt.
//!
//! Few callers need think of either. Each request observes unless it is listed in `requests.rs`, and so does
//! whoever asks for the engine. A separate transaction makes the attempt final. Where such a call can't wait, the
//! attempt fails and runs again without premises. So a case that no one has thought of is slow, and not wrong.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::pin::Pin;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use tidepool_base::{mark, planted};

use super::attempt::Attempt;
use super::buffer::Slot;
use super::course::Lesson;
use super::ranking::Ranking;
use super::second_guess::Suspects;
use super::settling::Sequel;
use super::{Doubt, Result, Shared, State, Transaction};
use crate::{EngineError, LONG_WAIT, Reliance, Reply, Request, SchemaPremise, TableLock};

/// What SQL is about to learn from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// The client, which may have seen others commit.
    Client,
    /// The catalog: names, privileges and the bodies of functions.
    Definitions,
    /// Rows that others may write. A program may lock one row in order to read others safely.
    Rows,
    /// The time of day. Under a row's lock it must be later than what the row's earlier holders saw.
    Clock,
    /// The time at which the running statement started.
    StatementTime,
    /// Anything that is read with no request of this transaction's, such as a system view.
    Outside,
    /// Anything from here on, the waits themselves included. So no premise is added after this.
    Anything,
}

impl Source {
    /// Rows are learnt by requests, which take the turns themselves.
    fn needs_turns(self) -> bool {
        matches!(self, Source::Clock | Source::Outside | Source::Anything)
    }
}

/// What must come before a source is observed.
enum Prerequisite {
    None,
    /// The premises about rows become locks.
    Locks,
    /// And its predecessors have committed.
    Verification,
    /// It is too late for either.
    Rerun,
}

/// Shows that no attempt is open: all that the connection has done so far is right, and will not be done again.
/// It is good until the next rerun point, so don't keep it past the statement.
pub struct Verified(());

/// A connection's, which its transactions share. So whoever makes one of those final need not tell the connection.
#[derive(Default)]
pub struct Gate {
    can_rerun: Cell<bool>,
    /// If the last run was sent back from a wait (`waits.rs`): how many keys it had touched by then.
    pub(super) sent_back_after: Cell<Option<usize>>,
    pub(super) suspects: RefCell<Suspects>,
    pub(super) lesson: RefCell<Lesson>,
    /// While this lasts, lazy increments take their turns at once (`turns.rs`).
    pub(super) booking_doubt: Doubt,
    /// Its next transaction that draws under booked rows takes them for itself.
    pub(super) has_lost_draw: Cell<bool>,
    /// The last that it has admitted.
    transaction: RefCell<Weak<Shared>>,
    definitions: Option<Box<dyn Definitions>>,
}

/// A connection's catalog.
pub trait Definitions {
    /// What it has been asked, and will be.
    fn reliance(&self) -> Reliance;

    fn mark(&self) -> DefinitionsMark;

    /// Whether a transaction that has entered these table locks would find all that it can have used as it was at the mark.
    /// Unlike a [`SchemaPremise`], this outlasts a recovery.
    fn still_hold(
        &self,
        mark: DefinitionsMark,
        entered: Vec<TableLock>,
    ) -> Pin<Box<dyn Future<Output = bool>>>;
}

/// The catalog of some moment.
pub type DefinitionsMark = Arc<dyn Any + Send + Sync>;

impl Gate {
    pub fn new(definitions: impl Definitions + 'static) -> Gate {
        Gate { definitions: Some(Box::new(definitions)), ..Gate::default() }
    }

    pub(super) fn definitions(&self) -> Option<&dyn Definitions> {
        self.definitions.as_deref()
    }

    pub fn admit(self: &Rc<Gate>, transaction: &Transaction) {
        transaction.state().attempt.gate = Some(self.clone());
        self.transaction.replace(Rc::downgrade(&transaction.0));
    }

    /// For the connection, when it sets a rerun point and when its transaction ends.
    pub fn set_can_rerun(&self, can_rerun: bool) {
        self.can_rerun.set(can_rerun);
        self.sent_back_after.set(self.sent_back_after.get().filter(|_| can_rerun));
        if !can_rerun {
            self.suspects.take();
            self.lesson.take();
        }
    }

    pub fn can_rerun(&self) -> bool {
        self.can_rerun.get()
    }

    /// [`Transaction::observe_now`], for code that has no transaction at hand.
    pub fn observe_now(&self, source: Source) {
        if let Some(shared) = self.transaction.borrow().upgrade() {
            Transaction(shared).observe_now(source);
        }
    }

    /// [`Transaction::make_final`], for a connection that may have none. Its lazy increments stay so: their client may hear of them.
    pub async fn make_final(&self, transaction: Option<&Transaction>) -> Result<Verified> {
        if let Some(transaction) = transaction {
            transaction.finish_attempt().await?;
        }
        self.can_rerun.set(false);
        Ok(Verified(()))
    }
}

impl Transaction {
    /// The way in.
    #[inline]
    pub async fn observe(&self, source: Source) -> Result<()> {
        self.settle_for(source).await?;
        if source.needs_turns() {
            self.have_turns().await?;
        }
        // Whoever has handed it a row has read the clock for the last time, but only a request waits for that one's
        // commit. Any will do, and this one is due anyway.
        if matches!(source, Source::Outside | Source::Anything)
            && self.state().attempt.waits.may_have_predecessor()
        {
            Box::pin(self.request(Request::DiscardDraw)).await?;
        }
        Ok(())
    }

    /// For a transaction that shares rows until its commit, which is next. That is refused if these definitions change first.
    pub fn rely_on_definitions_until_commit(&self, reliance: &Reliance) {
        let state = &mut *self.state();
        self.rely_on(reliance, &mut state.attempt);
        state.attempt.premises.is_schema_for_followers = false;
    }

    /// Verifies all premises, and makes no more in this attempt. SQL learns nothing by that.
    pub async fn stop_assuming(&self) -> Result<()> {
        self.settle_for(Source::Anything).await
    }

    #[inline]
    async fn settle_for(&self, source: Source) -> Result<()> {
        if source != Source::Rows
            && (source != Source::Definitions || self.has_guess_outlived_schema())
        {
            self.settle_guess().await?;
        }
        match self.prerequisite(source) {
            Prerequisite::None => drop(self.usable_state()?),
            Prerequisite::Locks => Box::pin(self.lock_premises(Sequel::Read)).await?,
            Prerequisite::Verification => Box::pin(self.verify()).await?,
            Prerequisite::Rerun => return Err(self.fail_to_wait()),
        }
        self.state().attempt.waits.note_source(source);
        if source == Source::Anything {
            self.state().attempt.is_speculating = false;
        }
        Ok(())
    }

    /// The way in for code that can't wait. If it would have to, every later call fails, and the caller's results
    /// go with the attempt.
    #[inline]
    pub fn observe_now(&self, source: Source) {
        if !matches!(self.prerequisite(source), Prerequisite::None)
            || source.needs_turns() && self.state().turns.are_lacking()
        {
            mark!(observation_cannot_wait);
            self.fail_to_wait();
        }
        self.state().attempt.waits.note_source(source);
    }

    fn fail_to_wait(&self) -> EngineError {
        self.state().note_missed_turns();
        self.fail(EngineError::Rerun)
    }

    /// The way out: it comes before anything that a rollback would not undo, and before any output is sent.
    pub async fn make_final(&self) -> Result<Verified> {
        let verified = self.finish_attempt().await?;
        self.have_turns().await.map(|()| verified)
    }

    async fn finish_attempt(&self) -> Result<Verified> {
        self.settle_guess().await?;
        self.discard_draws();
        self.state().end_foresight();
        if self.is_in_attempt() {
            self.stop_assuming().await?;
            self.close_gate();
        }
        if self.state().attempt.inheritance.is_heir() {
            Box::pin(self.disinherit()).await?;
        }
        Ok(Verified(()))
    }

    /// The way out for code that can't wait.
    pub fn make_final_now(&self) -> Result<Verified> {
        self.discard_draws();
        self.state().end_foresight();
        if self.is_in_attempt() {
            self.observe_now(Source::Anything);
            drop(self.usable_state()?);
            self.close_gate();
        }
        Ok(Verified(()))
    }

    /// Call this when the time of one of the client's statements is taken.
    pub fn start_statement(&self) {
        self.end_streaks();
        self.expect_rows(0);
        let State { attempt, turns, .. } = &mut *self.state();
        attempt.premises.set_statement_early(attempt.is_unverified() || turns.are_lacking());
    }

    /// Whether [`Source::StatementTime`] would be too late.
    #[inline]
    pub fn is_statement_early(&self) -> bool {
        self.state().attempt.premises.is_statement_early()
    }

    fn is_in_attempt(&self) -> bool {
        let attempt = &self.state().attempt;
        attempt.is_speculating || attempt.gate.as_ref().is_some_and(|gate| gate.can_rerun())
    }

    fn close_gate(&self) {
        self.end_attempt();
        self.state().attempt.gate.iter().for_each(|gate| gate.set_can_rerun(false));
    }

    /// The whole rule of the way in. It also adds whatever premise lets the source go ahead.
    #[inline]
    fn prerequisite(&self, source: Source) -> Prerequisite {
        if matches!(source, Source::Client | Source::Outside) {
            self.discard_draws();
        }
        let state = &mut *self.state();
        if !matches!(source, Source::Rows | Source::Definitions) {
            state.end_foresight();
        }
        let (attempt, has_slots) = (&state.attempt, state.attempt.premises.has_rows());
        match source {
            Source::Client => Prerequisite::None,
            Source::Definitions => {
                state.turns.note_use_of_definitions();
                if attempt.is_unverified() {
                    self.rely_on_definitions(&mut state.attempt);
                    state.attempt.premises.is_schema_for_followers = false;
                }
                Prerequisite::None
            }
            Source::Rows if has_slots => Prerequisite::Locks,
            Source::Clock | Source::Outside => {
                match attempt.is_ahead_of_locks() || has_slots && !state.leave_inserts_behind() {
                    true => Prerequisite::Verification,
                    false => Prerequisite::None,
                }
            }
            Source::StatementTime if attempt.premises.is_statement_early() => Prerequisite::Rerun,
            Source::Anything if attempt.is_unverified() || attempt.premises.chain.is_involved() => {
                match planted!(sql_rehearsal_answers) && attempt.staging.is_rehearsal() {
                    true => Prerequisite::None,
                    false => Prerequisite::Verification,
                }
            }
            Source::Rows | Source::StatementTime | Source::Anything => Prerequisite::None,
        }
    }

    fn rely_on_definitions<'a>(&self, attempt: &'a mut Attempt) -> &'a mut Reliance {
        let definitions = attempt.gate.as_ref().and_then(|gate| gate.definitions());
        let reliance = definitions.map(Definitions::reliance).unwrap_or_default();
        self.rely_on(&reliance, attempt)
    }

    fn rely_on<'a>(&self, reliance: &Reliance, attempt: &'a mut Attempt) -> &'a mut Reliance {
        attempt.premises.rely_on(reliance, || SchemaPremise {
            version: self.0.engine.schema_version(),
            reliance: reliance.clone(),
            has_place: attempt.inheritance.is_heir(),
        })
    }

    /// Turns all premises into locks, and waits for all predecessors.
    pub(super) async fn verify(&self) -> Result<()> {
        let is_ranked = self.state().attempt.premises.ranking != Ranking::None;
        let has_findings = !self.state().attempt.premises.findings.is_empty();
        if self.state().attempt.staging.is_staged() || is_ranked || has_findings {
            return Err(self.state().give_up_run());
        }
        self.lock_premises(Sequel::Unknown).await?;
        self.leave_chains().await?;
        self.state().attempt.premises.note_look(false);
        Ok(())
    }

    /// Takes the locks that the premises about rows stand for, in the order of their statements, with one request.
    pub(super) async fn lock_premises(&self, sequel: Sequel) -> Result<()> {
        if !self.usable_state()?.attempt.premises.has_rows() || self.lock_assumed(sequel).await? {
            return Ok(());
        }
        Err(self.fail(EngineError::Rerun))
    }

    pub(super) async fn leave_chains(&self) -> Result<()> {
        if self.state().attempt.premises.chain.is_involved() {
            Box::pin(self.request(Request::LeaveChains)).await?;
            {
                let premises = &mut self.state().attempt.premises;
                premises.chain = Default::default();
                if premises.is_schema_for_followers {
                    premises.forget_schema();
                }
            }
            self.check_schema()?;
        }
        Ok(())
    }

    /// If DDL has come that concerns only its followers, they run again and it goes on. Its own second run would read anew.
    #[inline]
    pub(super) async fn drop_outdated_followers(&self) -> Result<()> {
        let are_outdated = {
            let premises = &self.state().attempt.premises;
            premises.is_schema_for_followers
                && premises.schema().is_some_and(|(it, _)| !self.0.engine.schema_holds(it))
        };
        mark!(leader_drops_outdated_followers, are_outdated);
        if are_outdated { Box::pin(self.leave_chains()).await } else { Ok(()) }
    }

    /// Comes after each wait for what was taken for granted. PostgreSQL would have read the definitions only now.
    pub(super) fn check_schema(&self) -> Result<()> {
        let state = &mut *self.state();
        // Its followers go ahead of its own later waits, and fail with it. They may have used any definition.
        if state.attempt.premises.chain.has_forecast() {
            self.rely_on_definitions(&mut state.attempt).widen_to_database();
        }
        if let Some((premise, since)) = state.attempt.premises.schema()
            && !self.0.engine.schema_holds(premise)
            && !planted!(sql_definitions_not_checked)
        {
            mark!(definitions_change_before_a_lock);
            // The wait of an earlier run counts too. One for a recovery doesn't: all would then queue for the hot rows.
            let has_waited = (LONG_WAIT..self.0.engine.since_eviction()).contains(&since.elapsed())
                || state.attempt.inheritance.is_heir();
            // Deferred increments wait in no queue, but would in a run that has inherited locks.
            let has_deferred =
                (state.buffer.slots().iter()).any(|slot| slot.is_increment() && slot.is_deferred());
            // New keys have no queue worth a place in it, and keeping them would leave a gap in their sequence.
            let is_insert = |slot: &Slot| {
                slot.newest().is_some() && slot.committed().is_some_and(|it| it.row.is_none())
            };
            let has_place =
                state.buffer.slots().iter().any(|it| it.may_be_held() && !is_insert(it));
            // An insert that was left behind would be locked out of order.
            let keeps_locks = has_waited
                && state.attempt.may_keep_locks()
                && (has_place || state.attempt.inheritance.is_heir())
                && !has_deferred
                && !state.turns.has_ever_booked()
                && !state.attempt.premises.has_rows();
            state.attempt.premises.set_keeps_locks(keeps_locks);
            return Err(*state.failure.get_or_insert(EngineError::DefinitionsChanged));
        }
        match state.attempt.premises.chain.has_forecast() {
            _ if state.attempt.is_unverified() => {}
            true => state.attempt.premises.is_schema_for_followers = true,
            false => state.attempt.premises.forget_schema(),
        }
        Ok(())
    }

    /// For a commit that has failed after all its claims were asked for.
    pub(super) fn explain_refusal(&self, outcome: Result<Reply>) -> Result<Reply> {
        let (error, holds_locks) = match outcome {
            Ok(Reply::Refused) => (self.check_schema().err().unwrap_or(EngineError::Rerun), false),
            Ok(Reply::RefusedInPlace) => return Err(self.rerun_in_place()),
            Err(EngineError::WouldWait) if self.has_assumed_after_wait() => {
                (EngineError::Rerun, false)
            }
            Err(EngineError::WouldWait) if self.is_unverified() => {
                (self.send_back(usize::MAX), false)
            }
            Err(EngineError::ReadsChanged) if self.state().has_read_early() => {
                (self.state().fail_for_stale_read(), false)
            }
            Err(error @ EngineError::DefinitionsChanged) => (self.fail(error), true),
            other => return other,
        };
        let state = &mut *self.state();
        let keeps_locks = holds_locks && state.attempt.may_keep_locks();
        state.attempt.premises.set_keeps_locks(keeps_locks);
        Err(error)
    }
}
