//! The fast path's driver: when a transaction may guess, and what happens if it guessed wrong.
//!
//! A *rerun point* is a moment at which the session had done nothing that it can't take back. It
//! stands until output is sent, a transaction commits, or a statement has some other effect. A
//! transaction that begins while one stands may speculate, because it can be run again from there.
//! So may one that is already open, if the rerun point is taken in *midway*.

use std::pin::pin;

use tidepool_query::Host;
use tidepool_txn::{EngineError, Transaction};
use tidepool_types::{Result, SqlError};

use crate::Session;
use crate::block::Phase;
use crate::portals::Portal;
use crate::rerun::{Midway, RerunPoint, Speculation, is_fatal};

/// What the connection must do about an error.
#[derive(Debug)]
pub enum Failure {
    /// Take back the output since the rerun point, and feed the input since then again.
    Rerun,
    /// Report it and go on.
    Error(SqlError),
    /// Report it and hang up.
    Fatal(SqlError),
}

impl Session {
    /// Moves the rerun point to this moment, if the session could start over from here. Says so.
    pub fn rerun_point(&mut self) -> bool {
        let is_idle = || {
            self.block.phase != Phase::Failed
                && !self.portals.has_live()
                && self.notifications.mark() == 0
        };
        let midway = match &self.transaction {
            None if is_idle() => None,
            Some(transaction)
                if !self.can_rerun()
                    && is_idle()
                    && self.block.has_queried
                    && self.portals.named.is_empty()
                    && self.catalog.is_blank()
                    && transaction.set_rerun_point() =>
            {
                self.catalog.start_attempt();
                Some(Box::new(Midway {
                    subtransactions: self.subtransactions.len(),
                    portal_count: self.portals.count,
                    unnamed_portal: self
                        .portals
                        .unnamed
                        .as_ref()
                        .and_then(Portal::copy_if_finished),
                }))
            }
            _ => return false,
        };
        self.settings.keep_reports();
        self.count_samples();
        self.speculation.set_rerun_point(RerunPoint {
            block: self.block,
            transaction_time: self.context.transaction_time,
            statement_time: self.context.statement_time,
            unnamed_statement: self.statements.unnamed.clone(),
            midway,
        });
        true
    }

    /// Whether the rerun point stands, so that the input since then must be kept.
    pub fn can_rerun(&self) -> bool {
        self.speculation.rerun_point().is_some()
    }

    /// Whether it pays to hold output back while there is more input.
    pub fn is_speculating(&self) -> bool {
        self.transaction.as_ref().is_some_and(match self.speculation.midway() {
            Some(_) => Transaction::is_unverified,
            None => Transaction::is_speculating,
        })
    }

    /// Makes sure that the output so far is right. Call it before sending any.
    pub async fn verify(&mut self) -> Result<()> {
        let is_unverified = self.transaction.as_ref().is_some_and(Transaction::is_unverified);
        let began = is_unverified.then(crate::clock::now);
        let outcome = self.alarm.clone().watch(pin!(self.give_up_rerun())).await;
        outcome.inspect_err(|_| self.speculation.has_failed_late = true)?;
        began.into_iter().for_each(|began| self.samples.extend(began, 0));
        self.count_final_samples();
        Ok(())
    }

    /// Call this after each statement. `commits` says that [`Self::sync`] comes next.
    ///
    /// The wait for a lock that was assumed must count against its own statement's timeout. So under a
    /// timeout only the first statement after the rerun point speculates. Its assumptions are verified here,
    /// unless its time also covers the commit.
    pub async fn end_statement(&mut self, commits: bool) -> Result<()> {
        if self.settings.statement_timeout.is_some()
            && !(commits && self.block.phase == Phase::Implicit)
            && let Some(transaction) = &self.transaction
            && (transaction.is_speculating() || transaction.is_unverified())
        {
            self.alarm.watch(Box::pin(transaction.stop_speculating()).as_mut()).await?;
        }
        Ok(())
    }

    /// Comes before anything that a second run could not take back or must not repeat.
    pub(crate) async fn give_up_rerun(&mut self) -> Result<()> {
        self.transaction.iter().for_each(Transaction::discard_draws);
        if self.can_rerun() {
            if let Some(transaction) = &self.transaction {
                transaction.stop_speculating().await?;
            }
            self.end_speculation();
        }
        Ok(())
    }

    pub(crate) fn end_speculation(&mut self) {
        if let Some(transaction) = &self.transaction {
            transaction.clear_rerun_point();
        }
        self.speculation = Speculation::default();
        self.alarm.has_waited.set(false);
        self.catalog.end_attempt();
    }

    /// Deals with the error of any other method.
    pub async fn fail(&mut self, error: SqlError) -> Failure {
        let error = self.vouch_for_error(error);
        if is_fatal(self.transaction.as_ref(), &error) {
            self.abort();
            return Failure::Fatal(error);
        }
        if self.speculation.wants_rerun(self.transaction.as_ref(), &self.block, &error) {
            self.return_to_rerun_point(&error).await;
            return Failure::Rerun;
        }
        self.audit_denial(&error);
        let error = self.block.qualify(error);
        self.end_speculation();
        self.enter_failure().await;
        self.alarm.interrupt.clear();
        Failure::Error(error)
    }

    async fn return_to_rerun_point(&mut self, cause: &SqlError) {
        self.speculation.count_failure(self.transaction.as_ref(), &self.block, cause);
        self.speculation
            .choose_deadline(self.alarm.interrupt.check() == Err(EngineError::StatementTimeout));
        // Only waiting again tells which statement, or which EXCEPTION block, the timeout is for.
        if self.alarm.interrupt.check() == Err(EngineError::LockTimeout) {
            self.alarm.interrupt.clear();
            self.alarm.has_waited.set(true);
        }
        self.transaction.iter().for_each(Transaction::give_back_all_values);
        match self.speculation.midway() {
            Some(Midway { subtransactions, portal_count, unnamed_portal }) => {
                let unnamed_portal = unnamed_portal.as_ref().and_then(Portal::copy_if_finished);
                self.subtransactions.truncate(*subtransactions);
                self.portals.close_after(*portal_count);
                self.portals.unnamed = unnamed_portal;
                self.notifications.roll_back_to(0);
                self.catalog.rollback();
                // If this fails the transaction is lost, as its next statement will find.
                _ = self.transaction().return_to_rerun_point().await;
            }
            None => {
                self.speculation
                    .awaited
                    .extend(self.transaction.iter().flat_map(Transaction::take_awaited));
                // The next run may try for a lock that this one holds.
                self.let_go().await;
                self.discard_work();
                self.subtransactions.clear();
            }
        }
        self.speculation.rehearsed_at =
            self.speculation.script().map(|_| self.context.transaction_time);
        self.catalog.repeat_attempt();
        self.samples.discard();
        self.settings.retract_reports();
        let rerun_point = self.speculation.rerun_point().expect("it can run again");
        self.block = rerun_point.block;
        self.context.transaction_time = rerun_point.transaction_time;
        self.context.statement_time = rerun_point.statement_time;
        self.statements.unnamed.clone_from(&rerun_point.unnamed_statement);
    }
}
