//! No answer leaves a session unless the node vouches for it.
//!
//! The engine checks its lease before each reply, but many answers need no request: a row that the
//! transaction has locked, a name in the cached catalog, an advisory lock that the session holds.
//! Each is right only while the node is a member and the transaction has its locks. So that is
//! checked in one way for all of them, after the statement has run and before its client hears.
//!
//! Say a client locks a row, and its node is paused and evicted, and another node updates the row.
//! The client's next SELECT finds the old row in its transaction's memory. It gets 57P03 instead.
//!
//! The lease trusts the clock. For one that has stood still, see `confirmation.rs` in `tidepool-pgwire`.
//!
//! Silence is an answer too, to a client that holds an advisory lock or listens. A [`Sentry`] ends it.

use std::rc::Rc;
use std::time::Duration;

use tidepool_base::{TransactionId, planted};
use tidepool_txn::{Engine, EngineError, despite_lapse};
use tidepool_types::{Result, SqlError, SqlState};
use tokio::task::{AbortHandle, spawn_local};

use crate::Session;
use crate::block::Phase;

const LOOK_EVERY: Duration = Duration::from_millis(100);

impl Session {
    /// Fails unless all that the open transaction has answered was current. Costs no message.
    ///
    /// With no transaction, the statement has either read nothing or has committed, and a commit
    /// must be acknowledged whatever has happened since.
    pub fn vouch(&self) -> Result<()> {
        let Some(transaction) = &self.transaction else { return Ok(()) };
        self.advisory.vouch()?;
        if planted!(sql_stale_read_after_eviction) { Ok(()) } else { Ok(transaction.vouch()?) }
    }

    /// Comes before every message, since a client takes any answer to mean that it still has its
    /// advisory locks. If this fails, the connection must end.
    pub fn vouch_for_locks(&self) -> Result<()> {
        self.advisory.vouch()
    }

    pub fn has_advisory_locks(&self) -> bool {
        self.advisory.holds_any()
    }

    /// Whether it has done nothing in a transaction since a commit that was logged.
    pub fn rests_on_logged_commit(&self) -> bool {
        self.transaction.is_none() && self.interrupt().grounds.end_in_logged_commit()
    }

    /// [`Self::vouch`] for an answer from the catalog, which may be given outside any transaction.
    pub fn vouch_for_catalog(&self) -> Result<()> {
        match self.transaction {
            Some(_) => self.vouch(),
            None => Ok(self.thread.catalog.engine().vouch(None)?),
        }
    }

    /// Runs one of the checks above, and waits with it for a lease that has only just lapsed.
    pub async fn patiently(&self, check: fn(&Session) -> Result<()>) -> Result<()> {
        despite_lapse(&**self.thread.catalog.engine(), || check(self)).await
    }

    /// An error is an answer too: "no such table" and "duplicate key" may both be out of date.
    pub(crate) async fn vouch_for_error(&self, error: SqlError) -> SqlError {
        // A session that is told only to retry would go on as if it had its advisory locks. They may
        // also have gone with a wait for another, if that could not be withdrawn.
        let may_cost_locks = |cause: EngineError| {
            use EngineError::{LockTimeout, NotServing, Terminated};
            cause.is_cancellation() || matches!(cause, NotServing(_) | Terminated | LockTimeout)
        };
        if error.engine.is_some_and(may_cost_locks)
            && error.state != SqlState::TRANSACTION_RESOLUTION_UNKNOWN
            && let Err(lost) = self.patiently(Session::vouch_for_locks).await
        {
            return lost;
        }
        match error.engine.is_some() || self.block.phase == Phase::Failed {
            true => error,
            false => self.patiently(Session::vouch_for_catalog).await.err().unwrap_or(error),
        }
    }
}

/// Watches that the node goes on vouching for something, until it is dropped.
pub(crate) struct Sentry(AbortHandle);

impl Sentry {
    /// Calls `alert`, again and again, once the node has not vouched for `patience`.
    pub fn post(
        engine: Rc<dyn Engine>,
        transaction: Option<TransactionId>,
        patience: Duration,
        alert: impl Fn() + 'static,
    ) -> Sentry {
        let watching = async move {
            let mut lapse = Duration::ZERO;
            loop {
                tokio::time::sleep(LOOK_EVERY).await;
                lapse = engine.vouch(transaction).map_or(lapse + LOOK_EVERY, |()| Duration::ZERO);
                if lapse > patience {
                    alert();
                }
            }
        };
        Sentry(spawn_local(watching).abort_handle())
    }
}

impl Drop for Sentry {
    fn drop(&mut self) {
        self.0.abort();
    }
}
