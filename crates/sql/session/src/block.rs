//! The state of a session's transaction block, and what it allows. `control.rs` changes it.

use tidepool_txn::{EngineError, Isolation};
use tidepool_types::{Result, SqlError, bail, sql_error};

use crate::client::Status;
use crate::restore::Restore;
use crate::statement::Parsed;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Phase {
    #[default]
    Idle,
    /// Opened by a statement, to commit at the next Sync or the end of the simple query.
    Implicit,
    /// Opened by BEGIN.
    Explicit,
    /// After an error in an explicit block. What failed has been rolled back already.
    Failed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Modes {
    pub isolation: Isolation,
    /// READ UNCOMMITTED, which is READ COMMITTED in all but its name.
    pub is_uncommitted: bool,
    pub read_only: bool,
    /// Changes nothing: a read-only transaction here never fails to serialize.
    pub deferrable: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Block {
    pub phase: Phase,
    pub modes: Modes,
    /// A statement has read or written, so the isolation level is settled.
    pub has_queried: bool,
    /// One of its statements was more than a query that only reads.
    pub has_writer: bool,
    /// The implicit block holds several statements, so none of them may end it on its own.
    pub is_shared: bool,
    /// Its one statement "cannot run inside a transaction block", and so commits as soon as it ends.
    pub must_commit: bool,
    /// A routine, or a function of the change feed, has committed part of the work that the client sent as one transaction.
    /// An explicit block carries that from one request to the next.
    pub has_committed_part: bool,
}

impl Block {
    pub fn status(&self) -> Status {
        match self.phase {
            Phase::Idle | Phase::Implicit => Status::Idle,
            Phase::Explicit => Status::InTransaction,
            Phase::Failed => Status::Failed,
        }
    }

    pub fn is_in_block(&self) -> bool {
        self.phase != Phase::Implicit || self.is_shared
    }

    pub fn require_block(&self, command: &str) -> Result<()> {
        if self.is_in_block() { Ok(()) } else { Err(outside_block(command)) }
    }

    pub fn require_explicit(&self, command: &str) -> Result<()> {
        if self.phase == Phase::Implicit { Err(outside_block(command)) } else { Ok(()) }
    }

    pub fn refuse_if_failed(&self, statement: &Parsed) -> Result<()> {
        if statement.leaves_failure() { Ok(()) } else { self.refuse_in_failure() }
    }

    pub fn refuse_in_failure(&self) -> Result<()> {
        if self.phase == Phase::Failed {
            bail!(
                IN_FAILED_SQL_TRANSACTION,
                "current transaction is aborted, commands ignored until end of transaction block"
            );
        }
        Ok(())
    }

    pub fn refuse_if_read_only(&self, command: &str) -> Result<()> {
        if self.modes.read_only {
            bail!(READ_ONLY_SQL_TRANSACTION, "cannot execute {command} in a read-only transaction");
        }
        Ok(())
    }
}

/// 08007, which promises nothing.
pub(crate) fn in_doubt(message: &str, cause: SqlError) -> SqlError {
    let mut error = SqlError::from(EngineError::OutcomeUnknown(""));
    if cause.state == error.state {
        return cause;
    }
    error.message = message.to_owned();
    error.with_detail(format!("The cause: {} ({}).", cause.message, cause.state.as_str()))
}

pub(crate) fn outside_block(command: &str) -> SqlError {
    sql_error!(NO_ACTIVE_SQL_TRANSACTION, "{command} can only be used in transaction blocks")
}

impl Restore for Block {
    type Mark = Block;

    /// A transaction's first query settles what it may guess.
    fn can_mark(&self, is_midway: bool) -> bool {
        self.phase != Phase::Failed && (self.has_queried || !is_midway)
    }

    fn mark(&mut self) -> Block {
        *self
    }

    async fn restore(&mut self, mark: &Block) {
        *self = *mark;
    }
}
