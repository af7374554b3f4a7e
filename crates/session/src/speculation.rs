//! The fast path's driver: when a transaction may guess, and what happens if it guessed wrong.
//!
//! A *checkpoint* is a moment at which the session had done nothing that it can't take back. It
//! stands until output is sent, a transaction commits, or a statement has some other effect. A
//! transaction that begins while one stands may speculate, because it can be run again from there.

use std::pin::pin;
use std::rc::Rc;

use tidepool_engine::{EngineError, Transaction};
use tidepool_types::{Result, SqlError};

use crate::control::{Block, Phase};
use crate::statement::Parsed;
use crate::{Prepared, Session};

/// How often a transaction is run again, unseen, because a recovery aborted it.
const MAX_RECOVERIES: u8 = 3;
/// The same, because a row got another primary key. A fresh snapshot finds it there.
const MAX_CHASES: u8 = 32;

/// A wrong guess adds this much doubt to the transaction's first statement, and each run takes one
/// away. So a statement that always guesses wrong ends up guessing only one time in this many.
const DOUBT_PER_MISS: u8 = 16;
const MAX_DOUBT_TO_SPECULATE: u8 = 3 * DOUBT_PER_MISS;

/// What the connection must do about an error.
#[derive(Debug)]
pub enum Failure {
    /// Take back the output since the checkpoint, and feed the input since then again.
    Rerun,
    /// Report it and go on.
    Error(SqlError),
    /// Report it and hang up.
    Fatal(SqlError),
}

#[derive(Default)]
pub(crate) struct Speculation {
    checkpoint: Option<Checkpoint>,
    /// The first statement of the transaction, if it speculates.
    guesser: Option<Rc<Parsed>>,
    /// The transaction has guessed wrong once.
    has_missed: bool,
    hidden_aborts: u8,
}

struct Checkpoint {
    block: Block,
    transaction_time: i64,
    unnamed_statement: Option<Rc<Prepared>>,
}

impl Speculation {
    pub fn is_rerun(&self) -> bool {
        self.has_missed || self.hidden_aborts > 0
    }

    pub fn should_start(&mut self, first: &Rc<Parsed>) -> bool {
        if self.checkpoint.is_none() || self.has_missed {
            return false;
        }
        let doubt = first.doubt.replace(first.doubt.get().saturating_sub(1));
        self.guesser = (doubt <= MAX_DOUBT_TO_SPECULATE).then(|| first.clone());
        self.guesser.is_some()
    }
}

impl Session {
    /// Moves the checkpoint to this moment, if the session could start over from here. Says so.
    pub fn checkpoint(&mut self) -> bool {
        let is_blank = self.transaction.is_none()
            && self.block.phase != Phase::Failed
            && !self.unnamed_portal.iter().chain(self.portals.values()).any(|it| it.is_live());
        if is_blank {
            self.settings.keep_reports();
            self.speculation.checkpoint = Some(Checkpoint {
                block: self.block,
                transaction_time: self.context.transaction_time,
                unnamed_statement: self.unnamed_statement.clone(),
            });
        }
        is_blank
    }

    /// Whether the checkpoint stands, so that the input since then must be kept.
    pub fn can_rerun(&self) -> bool {
        self.speculation.checkpoint.is_some()
    }

    pub fn is_speculating(&self) -> bool {
        self.transaction.as_ref().is_some_and(Transaction::is_speculating)
    }

    /// Makes sure that the output so far is right. Call it before sending any.
    pub async fn verify(&mut self) -> Result<()> {
        self.alarm.clone().watch(pin!(self.give_up_rerun())).await
    }

    /// Comes before anything that a second run could not take back or must not repeat.
    pub(crate) async fn give_up_rerun(&mut self) -> Result<()> {
        if self.can_rerun() {
            if let Some(transaction) = &self.transaction {
                transaction.stop_speculating().await?;
            }
            self.end_speculation();
        }
        Ok(())
    }

    pub(crate) fn end_speculation(&mut self) {
        self.speculation = Speculation::default();
        self.alarm.has_waited.set(false);
        self.catalog.end_attempt();
    }

    pub(crate) fn wants_rerun(&self, error: &SqlError) -> bool {
        let may_have_committed = matches!(error.engine, Some(EngineError::OutcomeUnknown(_)));
        let is_unverified = self.transaction.as_ref().is_some_and(Transaction::is_unverified);
        self.can_rerun()
            && !may_have_committed
            && !is_fatal(error)
            && ((is_unverified && !self.speculation.has_missed) || self.hides_abort(error))
    }

    fn hides_abort(&self, error: &SqlError) -> bool {
        match error.engine {
            Some(EngineError::Recovery) => self.speculation.hidden_aborts < MAX_RECOVERIES,
            Some(EngineError::RowMoved) => self.speculation.hidden_aborts < MAX_CHASES,
            _ => false,
        }
    }

    /// Deals with the error of any other method.
    pub async fn fail(&mut self, error: SqlError) -> Failure {
        if is_fatal(&error) {
            self.abort();
            return Failure::Fatal(error);
        }
        if self.wants_rerun(&error) {
            self.return_to_checkpoint(&error);
            return Failure::Rerun;
        }
        self.end_speculation();
        self.enter_failure().await;
        self.alarm.interrupt.clear();
        Failure::Error(error)
    }

    fn return_to_checkpoint(&mut self, cause: &SqlError) {
        if self.hides_abort(cause) {
            self.speculation.hidden_aborts += 1;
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
        self.discard_work();
        self.catalog.repeat_attempt();
        self.subtransactions.clear();
        self.settings.retract_reports();
        let checkpoint = self.speculation.checkpoint.as_ref().expect("it can run again");
        self.block = checkpoint.block;
        self.context.transaction_time = checkpoint.transaction_time;
        self.unnamed_statement.clone_from(&checkpoint.unnamed_statement);
    }
}

pub(crate) fn is_fatal(error: &SqlError) -> bool {
    error.engine == Some(EngineError::Terminated)
}
