//! Where a session would run again from, and whether it may. `gate.rs` acts on it.

use std::rc::Rc;

use tidepool_base::{mark, planted};
use tidepool_txn::{EngineError, Transaction};
use tidepool_types::SqlError;

use crate::block::Block;
use crate::session::RerunPoint;
use crate::statement::Parsed;

/// How often a transaction is run again, unseen, because a recovery aborted it.
const MAX_RECOVERIES: u8 = 3;
/// The same, because a table got new trees. A fresh snapshot finds them.
const MAX_CHASES: u8 = 32;

/// The same, because a predecessor in a chain didn't commit, or DDL came. After that it guesses no more.
const MAX_CASCADES: u8 = 8;

/// A wrong guess adds this much doubt to the transaction's first statement, each run takes one away, and a right guess all.
/// So a statement that always guesses wrong ends up guessing only one time in this many. No other stops: that would make
/// all of a thread's clients lock their rows for the misses of a few.
const DOUBT_PER_MISS: u8 = 16;
const MAX_DOUBT_TO_SPECULATE: u8 = 7 * DOUBT_PER_MISS;

#[derive(Default)]
pub(crate) struct Attempt {
    /// It stands only while the gate says so.
    pub rerun_point: Option<RerunPoint>,
    /// The first statement after the rerun point, if the transaction speculates.
    guesser: Option<Rc<Parsed>>,
    /// The transaction is open, and its next statement is the first after the rerun point.
    is_resuming: bool,
    /// The transaction was begun by a statement such as SAVEPOINT, and has yet to come to a query.
    pub awaits_first_query: bool,
    /// Of the statement that is about to begin: see `lookahead.rs`.
    pub is_commit_next: bool,
    /// The input has no further statement for the running request.
    pub ends_request: bool,
    /// The transaction has guessed wrong once.
    has_missed: bool,
    /// It failed as its output was about to be sent. An error can't come after that ReadyForQuery, so
    /// it must run again even if it has assumed nothing.
    pub has_failed_late: bool,
    /// How many of the client's statements have run since the rerun point.
    statements: u32,
    deadline: Deadline,
    hidden_aborts: u8,
    cascades: u8,
    /// What the transaction found out when it was rehearsed.
    script: Option<tidepool_txn::Script>,
    /// An earlier run has found out what it does after its first draw.
    has_course: bool,
    /// The rows that earlier runs have waited for.
    pub awaited: Vec<tidepool_txn::Awaited>,
    /// When the rehearsal began. So does the next run, or `now()` would spoil its forecasts. The same goes
    /// for a run that has waited, and whose locks the next inherits.
    pub rehearsed_at: Option<i64>,
}

/// Whether `statement_timeout` starts anew for the next statement.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Deadline {
    #[default]
    Fresh,
    /// It is the statement whose time was running, and has only the rest of that.
    Kept,
    /// The first run has timed out, so the second is only to report it.
    Passed,
}

impl Attempt {
    pub fn keeps_deadline(&self) -> bool {
        self.deadline != Deadline::Fresh
    }

    /// For a transaction that is about to run again.
    pub fn choose_deadline(&mut self, has_timed_out: bool) {
        self.deadline = match std::mem::take(&mut self.statements) {
            _ if has_timed_out => Deadline::Passed,
            0 | 1 => Deadline::Kept,
            _ => Deadline::Fresh,
        };
    }

    /// For a statement that has ended, well or not.
    pub fn count_statement(&mut self) {
        self.statements = self.statements.saturating_add(1);
        if self.deadline == Deadline::Kept {
            self.deadline = Deadline::Fresh;
        }
    }

    pub fn should_start(&mut self, first: &Rc<Parsed>) -> bool {
        if self.has_missed {
            return false;
        }
        let doubt = first.doubt.replace(first.doubt.get().saturating_sub(1));
        self.guesser = (doubt <= MAX_DOUBT_TO_SPECULATE).then(|| first.clone());
        self.guesser.is_some()
    }

    /// For an attempt that is over.
    pub fn acquit_guesser(&self) {
        self.guesser.iter().for_each(|it| it.doubt.set(0));
    }

    /// [`Self::should_start`], for a statement of a transaction that has had others.
    pub fn should_resume(&mut self, statement: &Rc<Parsed>) -> bool {
        std::mem::take(&mut self.is_resuming) && self.should_start(statement)
    }

    pub fn is_midway(&self) -> bool {
        self.rerun_point.as_ref().is_some_and(|point| point.transaction)
    }

    pub fn set_rerun_point(&mut self, rerun_point: RerunPoint) {
        (self.is_resuming, self.statements) = (rerun_point.transaction, 0);
        self.rerun_point = Some(rerun_point);
    }

    pub fn script(&self) -> Option<tidepool_txn::Script> {
        self.script.clone()
    }

    /// Whether the next run is to write what an earlier one would have.
    pub fn repeats_a_run(&self) -> bool {
        self.script.is_some() || self.has_course
    }

    pub fn wants_rerun(
        &self,
        transaction: Option<&Transaction>,
        block: &Block,
        error: &SqlError,
    ) -> bool {
        let may_have_committed = matches!(error.engine, Some(EngineError::OutcomeUnknown(_)));
        let is_unverified =
            self.has_failed_late || transaction.is_some_and(Transaction::is_unverified);
        (!may_have_committed || planted!(sql_rerun_after_unknown))
            // A second run would wait as long again.
            && error.engine != Some(EngineError::NO_ANSWER)
            && !is_fatal(transaction, error)
            && ((is_unverified && !self.has_missed) || self.hides_abort(transaction, block, error))
    }

    pub fn hides_abort(
        &self,
        transaction: Option<&Transaction>,
        block: &Block,
        error: &SqlError,
    ) -> bool {
        let failure = transaction.and_then(Transaction::failure);
        let is_over = failure.is_some_and(|failure| !may_guess_again(failure));
        match error.engine {
            // What it did before the rerun point has gone too.
            _ if is_over && self.is_midway() => false,
            Some(EngineError::Recovery) => !self.is_midway() && self.hidden_aborts < MAX_RECOVERIES,
            Some(EngineError::OutcomeUnknown(_)) if planted!(sql_rerun_after_unknown) => {
                !self.is_midway() && self.hidden_aborts < MAX_RECOVERIES
            }
            Some(cause) if may_guess_again(cause) => self.cascades < MAX_CASCADES,

            // DDL keeps out readers that PostgreSQL would let in. If such a reader is caught between two of
            // its tables, it steps back, and no one fails.
            Some(EngineError::Deadlock) => {
                !self.is_midway() && self.hidden_aborts < MAX_RECOVERIES && !block.has_writer
            }
            Some(EngineError::TreeDropped) => {
                self.hidden_aborts < MAX_CHASES
                    && !transaction.is_some_and(Transaction::would_read_past_wait)
            }
            _ => false,
        }
    }

    /// Counts a run that has failed, and is to be repeated.
    pub fn count_failure(
        &mut self,
        transaction: Option<&Transaction>,
        block: &Block,
        cause: &SqlError,
    ) {
        self.has_failed_late = false;
        let has_suspects = transaction.is_some_and(Transaction::take_news_of_suspects);
        let has_course = transaction.is_some_and(Transaction::take_news_of_course);
        self.has_course |= has_course;
        if let Some(script) = transaction.and_then(Transaction::take_script) {
            mark!(rerun_after_a_rehearsal);
            self.script = Some(script);
        } else if self.hides_abort(transaction, block, cause) {
            mark!(rerun_after_a_cascade, cause.engine == Some(EngineError::Cascade));
            mark!(rerun_after_a_deadlock, cause.engine == Some(EngineError::Deadlock));
            mark!(rerun_after_a_rebuild, cause.engine == Some(EngineError::TreeDropped));
            mark!(rerun_after_a_recovery, cause.engine == Some(EngineError::Recovery));
            mark!(
                rerun_after_new_definitions,
                cause.engine == Some(EngineError::DefinitionsChanged)
            );
            // It may stay in its transaction, and must be no dearer to others than the first run.
            self.is_resuming |= cause.engine == Some(EngineError::DefinitionsChanged);
            match cause.engine {
                Some(cause) if may_guess_again(cause) => self.cascades += 1,
                _ => self.hidden_aborts += 1,
            }
        } else if has_course {
            mark!(rerun_with_its_course);
        } else if has_suspects && cause.engine == Some(EngineError::Rerun) {
            mark!(rerun_with_a_suspect);
            self.script = None;
        } else {
            mark!(rerun_after_a_wrong_premise);
            self.has_missed = true;
            // All clients of the thread share the doubt, and neither a failed predecessor nor a busy row says anything about their guesses.
            let is_at_fault = !cause.engine.is_some_and(may_guess_again)
                && !transaction.is_some_and(Transaction::has_assumed_after_wait);
            if let Some(guesser) = self.guesser.take().filter(|_| is_at_fault) {
                guesser.doubt.set(guesser.doubt.get().saturating_add(DOUBT_PER_MISS));
            }
        }
    }
}

/// Whether a premise has failed through no fault of the statements that relied on it.
fn may_guess_again(cause: EngineError) -> bool {
    matches!(cause, EngineError::Cascade | EngineError::DefinitionsChanged)
}

/// A follower whose outcome is unknown can't run again, and its output may show a row that was
/// never committed. Hanging up is the only way to take that back.
pub fn is_fatal(transaction: Option<&Transaction>, error: &SqlError) -> bool {
    match error.engine {
        Some(EngineError::Terminated) => true,
        Some(EngineError::OutcomeUnknown(_)) => {
            transaction.is_some_and(Transaction::is_following)
                && !planted!(sql_follower_tells_of_unknown)
        }
        _ => false,
    }
}
