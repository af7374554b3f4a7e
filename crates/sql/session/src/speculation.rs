//! The fast path's driver: when a transaction may guess, and what happens if it guessed wrong.
//!
//! A *rerun point* is a moment at which the session had done nothing that it can't take back. It
//! stands until output is sent, a transaction commits, or a statement has some other effect. A
//! transaction that begins while one stands may speculate, because it can be run again from there.
//! So may one that is already open, if the rerun point is taken in *midway*.

use std::pin::pin;
use std::rc::Rc;

use tidepool_query::Host;
use tidepool_txn::{EngineError, Transaction};
use tidepool_types::{Result, SqlError};

use crate::control::{Block, Phase};
use crate::portal::Portal;
use crate::statement::Parsed;
use crate::{Prepared, Session};

/// How often a transaction is run again, unseen, because a recovery aborted it.
const MAX_RECOVERIES: u8 = 3;
/// The same, because a row got another primary key or a table new trees. A fresh snapshot finds it.
const MAX_CHASES: u8 = 32;

/// The same, because a predecessor in a chain didn't commit. After that it follows no one.
const MAX_CASCADES: u8 = 8;

/// A wrong guess adds this much doubt to the transaction's first statement, and each run takes one
/// away. So a statement that always guesses wrong ends up guessing only one time in this many.
const DOUBT_PER_MISS: u8 = 16;
const MAX_DOUBT_TO_SPECULATE: u8 = 3 * DOUBT_PER_MISS;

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

#[derive(Default)]
pub(crate) struct Speculation {
    rerun_point: Option<RerunPoint>,
    /// The first statement after the rerun point, if the transaction speculates.
    guesser: Option<Rc<Parsed>>,
    /// The transaction is open, and its next statement is the first after the rerun point.
    is_resuming: bool,
    /// The transaction has guessed wrong once.
    has_missed: bool,
    hidden_aborts: u8,
    cascades: u8,
}

struct RerunPoint {
    block: Block,
    transaction_time: i64,
    unnamed_statement: Option<Rc<Prepared>>,
    midway: Option<Box<Midway>>,
}

/// What else there is to return to in a transaction that was open at the rerun point.
struct Midway {
    subtransactions: usize,
    portal_count: u64,
    unnamed_portal: Option<Portal>,
}

impl Speculation {
    pub fn is_rerun(&self) -> bool {
        self.has_missed || self.hidden_aborts > 0 || self.cascades > 0
    }

    pub fn should_start(&mut self, first: &Rc<Parsed>) -> bool {
        if self.rerun_point.is_none() || self.has_missed {
            return false;
        }
        let doubt = first.doubt.replace(first.doubt.get().saturating_sub(1));
        self.guesser = (doubt <= MAX_DOUBT_TO_SPECULATE).then(|| first.clone());
        self.guesser.is_some()
    }

    /// [`Self::should_start`], for a statement of a transaction that has had others.
    pub fn should_resume(&mut self, statement: &Rc<Parsed>) -> bool {
        std::mem::take(&mut self.is_resuming) && self.should_start(statement)
    }

    fn midway(&self) -> Option<&Midway> {
        self.rerun_point.as_ref()?.midway.as_deref()
    }
}

impl Session {
    /// Moves the rerun point to this moment, if the session could start over from here. Says so.
    pub fn rerun_point(&mut self) -> bool {
        let is_idle = |session: &Session| {
            let mut portals = session.unnamed_portal.iter().chain(session.portals.values());
            session.block.phase != Phase::Failed && !portals.any(|portal| portal.is_live())
        };
        let midway = match &self.transaction {
            None if is_idle(self) => None,
            Some(transaction)
                if !self.can_rerun()
                    && is_idle(self)
                    && self.block.has_queried
                    && self.portals.is_empty()
                    && self.catalog.is_blank()
                    && self.notifications.mark() == 0
                    && transaction.set_rerun_point() =>
            {
                self.catalog.start_attempt();
                Some(Box::new(Midway {
                    subtransactions: self.subtransactions.len(),
                    portal_count: self.portal_count,
                    unnamed_portal: self.unnamed_portal.as_ref().and_then(Portal::copy_if_finished),
                }))
            }
            _ => return false,
        };
        self.settings.keep_reports();
        self.count_samples();
        self.speculation.is_resuming = midway.is_some();
        self.speculation.rerun_point = Some(RerunPoint {
            block: self.block,
            transaction_time: self.context.transaction_time,
            unnamed_statement: self.unnamed_statement.clone(),
            midway,
        });
        true
    }

    /// Whether the rerun point stands, so that the input since then must be kept.
    pub fn can_rerun(&self) -> bool {
        self.speculation.rerun_point.is_some()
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
        let began = is_unverified.then(crate::session::now);
        self.alarm.clone().watch(pin!(self.give_up_rerun())).await?;
        began.into_iter().for_each(|began| self.extend_sample(began, 0));
        self.count_final_samples();
        Ok(())
    }

    /// Comes before anything that a second run could not take back or must not repeat.
    pub(crate) async fn give_up_rerun(&mut self) -> Result<()> {
        self.transaction.iter().for_each(Transaction::give_back_spare_values);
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

    pub(crate) fn wants_rerun(&self, error: &SqlError) -> bool {
        let may_have_committed = matches!(error.engine, Some(EngineError::OutcomeUnknown(_)));
        let is_unverified = self.transaction.as_ref().is_some_and(Transaction::is_unverified);
        self.can_rerun()
            && !may_have_committed
            && !self.is_fatal(error)
            && ((is_unverified && !self.speculation.has_missed) || self.hides_abort(error))
    }

    /// A follower whose outcome is unknown can't run again, and its output may show a row that was
    /// never committed. Hanging up is the only way to take that back.
    pub(crate) fn is_fatal(&self, error: &SqlError) -> bool {
        match error.engine {
            Some(EngineError::Terminated) => true,
            Some(EngineError::OutcomeUnknown(_)) => {
                self.transaction.as_ref().is_some_and(Transaction::is_following)
            }
            _ => false,
        }
    }

    fn hides_abort(&self, error: &SqlError) -> bool {
        let failure = self.transaction.as_ref().and_then(Transaction::failure);
        let is_over = failure.is_some_and(|failure| failure != EngineError::Cascade);
        match error.engine {
            // What it did before the rerun point has gone too.
            _ if is_over && self.speculation.midway().is_some() => false,
            Some(EngineError::Recovery) => {
                self.speculation.midway().is_none()
                    && self.speculation.hidden_aborts < MAX_RECOVERIES
            }
            Some(EngineError::Cascade) => self.speculation.cascades < MAX_CASCADES,
            Some(EngineError::RowMoved) => {
                self.speculation.midway().is_none() && self.speculation.hidden_aborts < MAX_CHASES
            }

            // DDL keeps out readers that PostgreSQL would let in. If such a reader is caught between two of
            // its tables, it steps back, and no one fails.
            Some(EngineError::Deadlock) => {
                self.speculation.midway().is_none()
                    && self.speculation.hidden_aborts < MAX_RECOVERIES
                    && !self.block.has_writer
            }
            Some(EngineError::TreeDropped) => self.speculation.hidden_aborts < MAX_CHASES,
            _ => false,
        }
    }

    /// Deals with the error of any other method.
    pub async fn fail(&mut self, error: SqlError) -> Failure {
        let error = self.vouch_for_error(error);
        if self.is_fatal(&error) {
            self.abort();
            return Failure::Fatal(error);
        }
        if self.wants_rerun(&error) {
            self.return_to_rerun_point(&error).await;
            return Failure::Rerun;
        }
        self.audit_denial(&error);
        self.end_speculation();
        self.enter_failure().await;
        self.alarm.interrupt.clear();
        Failure::Error(error)
    }

    async fn return_to_rerun_point(&mut self, cause: &SqlError) {
        if self.hides_abort(cause) {
            match cause.engine {
                Some(EngineError::Cascade) => self.speculation.cascades += 1,
                _ => self.speculation.hidden_aborts += 1,
            }
        } else {
            self.speculation.has_missed = true;
            if let Some(guesser) = self.speculation.guesser.take() {
                guesser.doubt.set(guesser.doubt.get().saturating_add(DOUBT_PER_MISS));
            }
        }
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
                self.close_portals_after(*portal_count);
                self.unnamed_portal = unnamed_portal;
                self.notifications.roll_back_to(0);
                self.catalog.rollback();
                // If this fails the transaction is lost, as its next statement will find.
                _ = self.transaction().return_to_rerun_point().await;
            }
            None => {
                self.discard_work();
                self.subtransactions.clear();
            }
        }
        self.catalog.repeat_attempt();
        self.samples.clear();
        self.settings.retract_reports();
        let rerun_point = self.speculation.rerun_point.as_ref().expect("it can run again");
        self.block = rerun_point.block;
        self.context.transaction_time = rerun_point.transaction_time;
        self.unnamed_statement.clone_from(&rerun_point.unnamed_statement);
    }
}
