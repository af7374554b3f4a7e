//! What the client's request is for, which decides what it is told when the node can't serve it.
//!
//! "It did not commit" misleads three kinds of request. One that has committed already would be repeated, since most drivers
//! report only its last error. A transaction manager gives up a decided commit at any error outside
//! class 08. And a driver that tidies up after a statement reports a failure as that statement's, or ignores it.

use std::time::Duration;

use tidepool_query::NodeEnum;
use tidepool_query::ast::{TransactionStmtKind, VariableSetKind};
use tidepool_txn::EngineError;
use tidepool_types::{Result, SqlError, SqlState};

use crate::block::in_doubt;
use crate::statement::Parsed;
use crate::{Failure, Session, Status};

/// The one query among the statements by which pools reset a connection.
const UNLOCK_ALL: &str = "SELECT pg_advisory_unlock_all()";

/// How long a connection that ends waits for the list of prepared transactions.
const LISTING_PATIENCE: Duration = Duration::from_secs(1);

/// All the messages up to a ReadyForQuery.
#[derive(Default)]
pub(crate) struct Request {
    /// Unknown until its first statement.
    purpose: Option<Purpose>,
    /// Why it may do no work.
    refusal: Option<EngineError>,
    /// Why the connection is to end at the first good moment. See `retirement.rs`.
    departure: Option<EngineError>,
    /// Its last statement is the COMMIT or ROLLBACK of an explicit block.
    pub ends_block: bool,
    /// The client has been shown a transaction that is not there, and so no statement may run any more.
    pub retirement: Option<EngineError>,
    /// The last request for work has committed more than a read.
    pub has_committed: bool,
    /// The transaction that it prepared last, until it has finished it.
    undecided: Option<String>,
    /// The client does not just finish each transaction that it prepares here, so a decision may come at any time.
    decides_freely: bool,
    /// The client has tidied up on this connection.
    is_from_tidier: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Work,
    /// COMMIT PREPARED or ROLLBACK PREPARED.
    Decision,
    /// Gives up some of the connection's own state, between transactions.
    Tidying,
    /// Tidying that keeps a role, a setting or a table from a pool's next client.
    Reset,
}

impl Purpose {
    pub fn of(node: Option<&NodeEnum>, text: &str) -> Purpose {
        use NodeEnum::{ClosePortalStmt, DeallocateStmt, DiscardStmt, UnlistenStmt};
        use TransactionStmtKind::{TransStmtCommitPrepared, TransStmtRollbackPrepared};
        use VariableSetKind::{VarReset, VarResetAll, VarSetDefault};
        match node {
            Some(NodeEnum::TransactionStmt(it))
                if matches!(it.kind(), TransStmtCommitPrepared | TransStmtRollbackPrepared) =>
            {
                Purpose::Decision
            }
            Some(NodeEnum::VariableSetStmt(it))
                if matches!(it.kind(), VarReset | VarResetAll | VarSetDefault) =>
            {
                Purpose::Reset
            }
            Some(DiscardStmt(_)) => Purpose::Reset,
            Some(ClosePortalStmt(_) | DeallocateStmt(_) | UnlistenStmt(_)) => Purpose::Tidying,
            _ if text.trim_ascii().eq_ignore_ascii_case(UNLOCK_ALL) => Purpose::Tidying,
            _ => Purpose::Work,
        }
    }
}

fn is_commit_or_rollback(statement: &Parsed) -> bool {
    use TransactionStmtKind::{TransStmtCommit, TransStmtRollback};
    matches!(statement.control, Some(TransStmtCommit | TransStmtRollback))
}

impl Request {
    pub fn departure_if_unbegun(&self) -> Option<EngineError> {
        self.departure.filter(|_| self.purpose.is_none())
    }

    /// The error that ends the connection.
    pub fn refuse(&mut self, cause: EngineError) -> SqlError {
        self.refusal = Some(cause);
        cause.into()
    }

    pub fn end(&mut self) {
        (self.purpose, self.refusal, self.departure) = (None, None, None);
    }

    /// The error that follows is of the client's own making, whatever the request was for.
    pub fn note_misuse(&mut self) {
        self.purpose.take_if(|it| *it != Purpose::Work);
    }

    pub fn note_prepared(&mut self, name: &str) {
        self.decides_freely |= self.undecided.replace(name.to_owned()).is_some();
    }

    pub fn note_finished(&mut self, name: &str) {
        self.undecided.take_if(|it| it == name);
    }

    fn may_decide_next(&self) -> bool {
        self.decides_freely || self.undecided.is_some()
    }

    pub fn is_refused_by(&self, error: &SqlError) -> bool {
        self.refusal.is_some() && error.engine == self.refusal
    }
}

impl Session {
    /// If the request that now begins asks for work, `refusal` ends the connection. If it only tests the connection, `departure` does.
    pub fn begin_request(&mut self, refusal: Option<EngineError>, departure: Option<EngineError>) {
        let request = &mut self.request;
        (request.refusal, request.departure, request.ends_block) = (refusal, departure, false);
    }

    /// Comes before a client's statement is parsed, bound or run.
    pub(crate) fn accept(&mut self, statement: &Parsed) -> Result<()> {
        let request = &mut self.request;
        if let Some(cause) = request.retirement {
            let is_reset = is_commit_or_rollback(statement);
            request.purpose = Some(if is_reset { Purpose::Reset } else { statement.purpose });
            return Err(request.refuse(cause));
        }
        request.ends_block =
            self.block.status() != Status::Idle && is_commit_or_rollback(statement);
        match (statement.purpose, self.block.status()) {
            (Purpose::Decision, Status::Idle) => {
                request.purpose = Some(Purpose::Decision);
                request.decides_freely |= !matches!(&statement.node,
                    Some(NodeEnum::TransactionStmt(it)) if request.undecided.as_ref() == Some(&it.gid));
            }
            (purpose @ (Purpose::Tidying | Purpose::Reset), Status::Idle) => {
                if matches!(request.purpose, None | Some(Purpose::Tidying)) {
                    request.purpose = Some(purpose);
                }
                request.is_from_tidier = true;
            }
            _ => {
                request.has_committed &= request.purpose == Some(Purpose::Work);
                request.purpose = Some(Purpose::Work);
                request.refusal.map_or(Ok(()), Err)?;
            }
        }
        self.block.refuse_if_failed(statement)
    }

    /// Whether a commit of the open transaction would do anything that must not be done twice.
    pub(crate) fn has_work_to_commit(&self) -> bool {
        self.transaction.as_ref().is_some_and(|it| it.written_bytes() > 0 || it.has_spilled())
            // A pool's reset may drop temporary tables, and may be repeated.
            || self.catalog.step_count() > 0 && self.request.purpose != Some(Purpose::Reset)
            || self.notifications.notifies()
    }

    /// Part of the open transaction's work is beyond any rollback.
    pub(crate) fn note_committed_part(&mut self) {
        self.block.has_committed_part = true;
        self.client.note_commit();
    }

    /// Comes before an error, since that part may belong to an earlier request.
    pub(crate) fn recall_committed_part(&self) {
        if self.block.has_committed_part {
            self.client.note_commit();
        }
    }

    /// For an error that the session could outlive.
    pub(crate) fn failure_of_request(&self, error: SqlError) -> Failure {
        match self.request.purpose {
            Some(Purpose::Decision) if may_pass(&error) => Failure::Error(undecided(error)),
            // A cancel or a timeout is the client's own doing, and asks for no retry.
            Some(Purpose::Tidying)
                if error.state == SqlState::QUERY_CANCELED
                    || error.state == SqlState::LOCK_NOT_AVAILABLE =>
            {
                Failure::Error(error)
            }
            // A pool hands the connection to its next client whatever the answer.
            Some(Purpose::Tidying | Purpose::Reset) if may_pass(&error) => Failure::Fatal(error),
            _ => Failure::Error(error),
        }
    }

    /// What to tell the client, whose connection ends because of `cause`.
    pub fn last_word(&self, mut cause: SqlError) -> SqlError {
        self.recall_committed_part();
        // Its output could not be confirmed. If it were told only to retry, it would go on as if it had its locks.
        // After a commit it hears 08007 instead, since the acknowledgement has gone with that output.
        if cause.engine == Some(EngineError::Terminated)
            && cause.state == SqlState::CANNOT_CONNECT_NOW
            && self.has_advisory_locks()
            && !self.client.has_committed()
        {
            cause = crate::advisory::lost(&cause.message);
        }
        match self.request.purpose {
            Some(Purpose::Decision) => undecided(cause),
            Some(Purpose::Tidying | Purpose::Reset) => {
                in_doubt("the connection could not be reset", cause)
            }
            None if self.request.retirement.is_some() => closed(cause),
            None if self.request.may_decide_next() && self.status() == Status::Idle => {
                closed(cause)
            }
            Some(Purpose::Work) | None => cause,
        }
    }

    /// What to tell a silent client, which will take it for the answer to whatever it sends next.
    pub async fn refusal_in_advance(&self, refusal: EngineError) -> SqlError {
        let may_tidy = self.request.is_from_tidier || !self.statements.named().is_empty();
        let listing = tokio::time::timeout(LISTING_PATIENCE, self.may_finish_any());
        match may_tidy && self.request.has_committed || !matches!(listing.await, Ok(Ok(false))) {
            true => closed(refusal.into()),
            false => refusal.into(),
        }
    }
}

/// What a request that has committed is told in place of `error`, if that says that nothing has.
pub fn after_commit(error: &SqlError) -> Option<SqlError> {
    let says_undone =
        matches!(error.state.as_str(), "40001" | "40P01" | "53100" | "57014" | "57P03");
    says_undone.then(|| {
        in_doubt("the request failed after it had committed part of its work", error.clone())
    })
}

/// Whether the same request may succeed later, or on another node.
fn may_pass(error: &SqlError) -> bool {
    error.engine.is_some()
        || matches!(&error.state.as_str()[..2], "40" | "53" | "55" | "57" | "58" | "XX")
            && error.state != SqlState::CANT_CHANGE_RUNTIME_PARAM
}

fn undecided(cause: SqlError) -> SqlError {
    in_doubt("the transaction may still be prepared", cause)
        .with_hint("Send the statement again, to any node.")
}

fn closed(cause: SqlError) -> SqlError {
    in_doubt(&format!("the connection was closed between transactions: {}", cause.message), cause)
}
