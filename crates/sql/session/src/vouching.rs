//! No answer leaves a session unless the node vouches for it.
//!
//! The engine checks its lease before each reply, but many answers need no request: a row that the
//! transaction has locked, a name in the cached catalog, an advisory lock that the session holds.
//! Each is right only while the node is a member and the transaction has its locks. So that is
//! checked in one way for all of them, after the statement has run and before its client hears.
//!
//! Say a client locks a row, and its node is paused and evicted, and another node updates the row.
//! The client's next SELECT finds the old row in its transaction's memory. It gets 57P03 instead.

use tidepool_txn::EngineError;
use tidepool_types::{Result, SqlError};

use crate::Session;
use crate::block::Phase;

impl Session {
    /// Fails unless all that the open transaction has answered was current. Costs no message.
    ///
    /// With no transaction, the statement has either read nothing or has committed, and a commit
    /// must be acknowledged whatever has happened since.
    pub fn vouch(&self) -> Result<()> {
        let Some(transaction) = &self.transaction else { return Ok(()) };
        self.advisory.vouch()?;
        Ok(transaction.vouch()?)
    }

    /// The same for an answer from the catalog, which may be given outside any transaction.
    pub fn vouch_for_catalog(&self) -> Result<()> {
        match self.transaction {
            Some(_) => self.vouch(),
            None => Ok(self.thread.catalog.engine().vouch(None)?),
        }
    }

    /// An error is an answer too: "no such table" and "duplicate key" may both be out of date.
    pub(crate) fn vouch_for_error(&self, error: SqlError) -> SqlError {
        // A session that is told only to retry would go on as if it had its advisory locks.
        if matches!(error.engine, Some(EngineError::NotServing(_)))
            && let Err(lost) = self.advisory.vouch()
        {
            return lost;
        }
        match error.engine.is_some() || self.block.phase == Phase::Failed {
            true => error,
            false => self.vouch_for_catalog().err().unwrap_or(error),
        }
    }
}
