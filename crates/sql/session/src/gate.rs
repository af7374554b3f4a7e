//! A session's attempts: where one begins, how it is made final, and what happens if a premise was wrong.
//!
//! A *rerun point* is a moment to which all of the session can be brought back (`restore.rs`). It stands until
//! anything is made final or a transaction ends. Meanwhile the transaction may speculate.

use std::pin::{Pin, pin};
use std::rc::{Rc, Weak};
use std::time::Duration;

use tidepool_base::{mark, planted};
use tidepool_catalog::{Catalog, CatalogSession};
use tidepool_query::{Host, Plan};
use tidepool_txn::{
    Definitions, DefinitionsMark, EngineError, Gate, Reliance, Source, TableLock, Transaction,
    Verified,
};
use tidepool_types::{Result, SqlError};

use crate::Session;
use crate::attempt::{Attempt, is_fatal};
use crate::block::Phase;
use crate::restore::Restore;

/// A run is sent back after 12 round trips, or a tenth of a second. That is little beside this.
const LONG_TIMEOUT: Duration = Duration::from_secs(3);

/// What the connection must do about an error.
#[derive(Debug)]
pub enum Failure {
    /// The output since the rerun point has been taken back. Feed the input since then again.
    Rerun,
    /// Report it and go on.
    Error(SqlError),
    /// Report it and hang up.
    Fatal(SqlError),
}

pub(crate) fn gate_for(catalog: &Rc<CatalogSession>) -> Rc<Gate> {
    Rc::new(Gate::new(SessionDefinitions(Rc::downgrade(catalog))))
}

struct SessionDefinitions(Weak<CatalogSession>);

impl Definitions for SessionDefinitions {
    fn reliance(&self) -> Reliance {
        self.0.upgrade().map(|it| it.reliance()).unwrap_or_default()
    }

    fn mark(&self) -> DefinitionsMark {
        self.0.upgrade().expect("its session is running").cache().last_seen()
    }

    fn still_hold(
        &self,
        mark: DefinitionsMark,
        entered: Vec<TableLock>,
    ) -> Pin<Box<dyn Future<Output = bool>>> {
        let (catalog, then) = (self.0.upgrade(), mark.downcast::<Catalog>());
        Box::pin(async move {
            let (Some(catalog), Ok(then)) = (catalog, then) else { return false };
            catalog.keeps_definitions_of(&then, &entered).await.unwrap_or(false)
        })
    }
}

/// For [`tidepool_types::Context::on_clock`].
pub(crate) fn clock_hook(gate: &Rc<Gate>) -> Rc<dyn Fn(bool)> {
    let gate = gate.clone();
    Rc::new(move |is_now| {
        gate.observe_now(if is_now { Source::Clock } else { Source::StatementTime })
    })
}

impl Session {
    /// Moves the rerun point to this moment, if the session could start over from here. Says so.
    pub fn rerun_point(&mut self) -> bool {
        let is_midway = self.transaction.is_some();
        if !self.can_rerun() {
            self.end_attempt();
        } else if is_midway {
            return false;
        }
        if !self.can_mark(is_midway) {
            return false;
        }
        self.count_samples();
        let rerun_point = self.mark();
        self.attempt.set_rerun_point(rerun_point);
        self.gate.set_can_rerun(true);
        true
    }

    /// Whether the rerun point stands, so that the input since then must be kept.
    pub fn can_rerun(&self) -> bool {
        self.gate.can_rerun()
    }

    fn is_speculating(&self) -> bool {
        self.transaction.as_ref().is_some_and(match self.attempt.is_midway() {
            true => Transaction::is_unverified,
            false => Transaction::is_speculating,
        })
    }

    /// Makes sure that the output so far is right. Only that allows any to be sent.
    pub async fn verify(&mut self) -> Result<Verified> {
        if planted!(sql_answer_before_verifying) && self.is_speculating() {
            return Ok(Gate::default().make_final(None).await?);
        }
        let is_unverified = self.transaction.as_ref().is_some_and(Transaction::is_unverified);
        let began = is_unverified.then(crate::clock::now);
        let outcome = self.alarm.clone().watch(pin!(self.make_final())).await;
        let verified = outcome.inspect_err(|_| self.attempt.has_failed_late = true)?;
        began.into_iter().for_each(|began| self.samples.extend(began, 0));
        self.count_final_samples();
        Ok(verified)
    }

    /// Call this after each statement. `commits` says that [`Self::sync`] comes next.
    ///
    /// The wait for a lock that was assumed must count against its own statement's timeout. So under a short
    /// timeout only the first statement after the rerun point speculates. Its premises are verified here,
    /// unless its time also covers the commit. Under a long one it is sent back from that wait in good time.
    pub async fn end_statement(&mut self, commits: bool) -> Result<()> {
        if let Some(timeout) = self.settings.statement_timeout
            && !(commits && self.block.phase == Phase::Implicit)
            && let Some(transaction) = &self.transaction
            && (transaction.is_speculating() || transaction.is_unverified())
        {
            if timeout >= LONG_TIMEOUT {
                transaction.avoid_late_waits();
            } else {
                self.alarm.watch(Box::pin(transaction.stop_assuming()).as_mut()).await?;
            }
        }
        Ok(())
    }

    #[inline]
    pub(crate) async fn await_earlier_statements(&mut self, plan: Option<&Plan>) -> Result<()> {
        let Some(plan) = plan else { return Ok(()) };
        self.delay_statement_time(|| plan.reads_statement_time()).await?;
        plan.await_earlier_statements(self.transaction()).await
    }

    /// Comes before a plan or an expression. If that reads the time at which its statement began, and the statement is ahead of a
    /// lock, it begins when it has the lock. A second run would do that too, but not every session can have one.
    #[inline]
    pub(crate) async fn delay_statement_time(
        &mut self,
        is_read: impl FnOnce() -> bool,
    ) -> Result<()> {
        if self.transaction().is_statement_early() && is_read() {
            Box::pin(self.transaction().observe(Source::Anything)).await?;
            self.context.statement_time = self.start_time(crate::clock::now());
            self.transaction().start_statement();
        }
        Ok(())
    }

    /// For a statement of the client's that has ended, well or not.
    pub(crate) fn count_statement(&mut self) {
        self.attempt.count_statement();
        self.transaction.iter().for_each(Transaction::note_answer);
    }

    /// The way out, within a statement: see [`Transaction::make_final`].
    pub(crate) async fn make_final(&mut self) -> Result<Verified> {
        let verified = self.gate.make_final(self.transaction.as_ref()).await?;
        self.end_attempt();
        Ok(verified)
    }

    /// Nothing but the rollback of the whole transaction may follow.
    pub(crate) async fn verify_for_rollback(&self) -> Result<()> {
        match self.transaction.as_ref().filter(|it| self.can_rerun() && it.is_unverified()) {
            Some(it) => Ok(self.alarm.watch(Box::pin(it.verify_for_rollback()).as_mut()).await?),
            None => Ok(()),
        }
    }

    pub(crate) fn end_attempt(&mut self) {
        if self.attempt.rerun_point.is_some() {
            self.gate.set_can_rerun(false);
            self.unmark();
            self.attempt.acquit_guesser();
            self.attempt = Attempt::default();
            self.alarm.has_waited.set(false);
        }
    }

    /// For a connection that ends. What an open attempt has said is not to be believed.
    pub fn retract_attempt(&self) {
        if let Some(rerun_point) = self.attempt.rerun_point.as_ref().filter(|_| self.can_rerun()) {
            self.client.retract_to(rerun_point.client);
        }
    }

    /// Deals with the error of any other method.
    pub async fn fail(&mut self, error: SqlError) -> Failure {
        let lacks_turns = self.transaction.as_ref().is_some_and(Transaction::lacks_turns);
        let error = match lacks_turns && error.engine.is_none() {
            true => {
                let confirmed =
                    self.alarm.watch(Box::pin(self.confirm_early(&error)).as_mut()).await;
                confirmed.err().unwrap_or(error)
            }
            false => error,
        };
        let is_last_word = error.engine.is_none() && self.subtransactions.is_empty();
        let error = match is_last_word {
            true => self.verify_for_rollback().await.err().unwrap_or(error),
            false => error,
        };
        let error = self.vouch_for_error(error).await;
        self.recall_committed_part();
        if is_fatal(self.transaction.as_ref(), &error) || self.request.is_refused_by(&error) {
            self.abort();
            return Failure::Fatal(error);
        }
        if error.engine == Some(EngineError::StatementTimeout)
            && let Err(overdue) = self.check_time_left()
        {
            self.abort();
            return Failure::Fatal(overdue);
        }
        if self.wants_rerun(&error) {
            self.return_to_rerun_point(&error).await;
            return Failure::Rerun;
        }
        // The answers so far were never checked, and only hanging up takes them back.
        if self.attempt.has_failed_late && error.engine == Some(EngineError::NO_ANSWER) {
            self.abort();
            return Failure::Fatal(error);
        }
        self.audit_denial(&error).await;
        // An explicit block may go on from a savepoint, and fail again.
        self.block.has_committed_part &=
            matches!(self.block.phase, Phase::Explicit | Phase::Failed);
        self.end_attempt();
        self.enter_failure().await;
        self.alarm.interrupt.clear();
        self.failure_of_request(error)
    }

    /// For an error from before the transaction's turns. Fails unless it would have come after them too.
    async fn confirm_early(&self, error: &SqlError) -> Result<()> {
        let (cache, state) = (self.catalog.cache(), error.state.as_str());
        let stamp = cache.last_seen().stamp();
        self.transaction().take_turns_for_error().await?;
        // A name that it has missed may be in any schema.
        let is_about_a_name = state.starts_with("42") || state.starts_with("3F");
        match is_about_a_name && cache.current().await?.stamp() != stamp {
            true => Err(EngineError::LostTurn.into()),
            false => Ok(()),
        }
    }

    pub(crate) fn wants_rerun(&self, error: &SqlError) -> bool {
        self.can_rerun() && self.attempt.wants_rerun(self.transaction.as_ref(), &self.block, error)
    }

    async fn return_to_rerun_point(&mut self, cause: &SqlError) {
        let (transaction, layers) = (self.transaction.clone(), self.settings.layers.clone());
        mark!(rerun_in_midway, self.attempt.is_midway());
        mark!(rerun_meets_a_spill, transaction.as_ref().is_some_and(Transaction::has_spilled));
        mark!(rerun_meets_a_savepoint, self.subtransactions.iter().any(|it| it.name.is_some()));
        mark!(rerun_meets_a_handler, self.subtransactions.iter().any(|it| it.name.is_none()));
        mark!(rerun_meets_a_cursor, !self.portals.named().is_empty());
        mark!(rerun_meets_a_notification, self.notifications.pending_bytes() > 0);
        self.attempt.count_failure(transaction.as_ref(), &self.block, cause);
        let interruption = self.alarm.interrupt.check().err();
        self.attempt.choose_deadline(interruption == Some(EngineError::StatementTimeout));
        // Only waiting again tells which statement, or which EXCEPTION block, the timeout is for.
        if interruption == Some(EngineError::LockTimeout) {
            self.alarm.interrupt.clear();
            self.alarm.has_waited.set(true);
        }
        let goes_on = !self.attempt.is_midway()
            && transaction.as_ref().is_some_and(Transaction::has_assumed_after_wait);
        let keeps_time = goes_on || self.attempt.repeats_a_run();
        self.attempt.rehearsed_at = keeps_time.then_some(self.context.transaction_time);

        let rerun_point = self.attempt.rerun_point.take().expect("it can run again");
        self.restore(&rerun_point).await;
        self.attempt.rerun_point = Some(rerun_point);

        if !self.settings.layers.is_copy_of(&layers) {
            self.apply_settings();
        }
        if let Some(ended) = transaction.filter(|_| self.transaction.is_none()) {
            self.attempt.awaited.extend(ended.take_awaited());
            self.catalog.clean_up_after(&ended);
        }
    }
}
