//! Why a request failed.

use std::time::Duration;

/// A request that can't be stopped within this time takes its transaction with it. It is longer than
/// the eviction of a dead owner takes.
pub const STOP_PATIENCE: Duration = Duration::from_secs(2);

/// After any of these but `OutcomeUnknown`, the request has committed nothing and never will.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EngineError {
    #[error("could not serialize access due to read/write dependencies among transactions")]
    ReadsChanged,
    #[error("could not serialize access because the snapshot is too old")]
    SnapshotTooOld,
    /// Only the request failed. It is made again with a real snapshot, unseen.
    #[error("a row has changed since the timestamp that was guessed")]
    WrongGuess,
    /// Something that the transaction needs is gone, such as a borrowed snapshot or a batch of its
    /// intents. All its later requests fail too. Another node's death is no cause.
    #[error("the transaction was rolled back because the cluster recovered from a failure")]
    Recovery,
    /// Only the waiting request failed. The transaction keeps its locks until it ends.
    #[error("deadlock detected")]
    Deadlock,
    #[error("could not obtain lock")]
    WouldWait,
    #[error("canceling statement due to user request")]
    Cancelled,
    #[error("the table or index was dropped")]
    TreeDropped,
    #[error("the stores have lost a page of this table or of one of its indexes")]
    PageLost,
    #[error("a transaction may keep at most 64 MiB of writes in memory")]
    TooLarge,
    #[error("could not commit because the stores' disks are full")]
    DiskFull,
    #[error("this node is not serving: {0}")]
    NotServing(&'static str),
    #[error("the transaction may or may not have committed: {0}")]
    OutcomeUnknown(&'static str),

    /// It had a row from a transaction that then didn't commit it, or was ahead of a row that it must wait for. It must end, or ask for
    /// [`crate::Request::Unfollow`], and may then run again at once. No client sees it.
    #[error("the transaction must run again, because one that it followed did not commit")]
    Cascade,
    /// It has used the catalog ahead of a lock, and DDL has come in between. It may run again at once. No client sees it.
    #[error("the transaction must run again, because definitions have changed")]
    DefinitionsChanged,
    /// Its client has heard of an increment, or of an id, that can no longer be committed. All its later requests fail too.
    #[error(
        "could not serialize access because another transaction has overtaken a lazy increment"
    )]
    LostTurn,
    /// A bug: the request does not fit the state of its transaction, which is rolled back.
    #[error("internal error: {0}")]
    Misfit(&'static str),

    // The rest come from `Transaction`, never from an `Engine`.
    #[error("could not serialize access due to concurrent update")]
    ConcurrentUpdate,
    #[error("tuple to be locked was already moved to another primary key due to concurrent update")]
    RowMoved,
    #[error("canceling statement due to statement timeout")]
    StatementTimeout,
    #[error("canceling statement due to lock timeout")]
    LockTimeout,
    #[error("terminating connection due to administrator command")]
    Terminated,
    #[error("canceling statement because the node is out of memory")]
    OutOfMemory,
    /// An assumption was wrong: run the whole transaction again without speculation. Everything
    /// else that it tries fails the same way, so this cannot be caught. No client sees it.
    #[error("the transaction must run again without speculation")]
    Rerun,
    #[error("tuple to be locked was already moved to another partition due to concurrent update")]
    RowEmigrated,
}

impl EngineError {
    /// A request has waited for as long as is promised, most likely for a page.
    pub const NO_ANSWER: EngineError =
        EngineError::NotServing("the cluster did not answer in time");

    /// Only from [`crate::Engine::vouch`]. Nothing has failed yet, and the lease may well come back.
    pub const LEASE_LAPSED: EngineError = EngineError::NotServing("its lease has lapsed");

    /// For the commit of work on the side, such as a block of a sequence or a tree that has no name yet. Whatever has become of
    /// that, the client's own transaction has not committed, and a retry loses nothing and does nothing twice.
    pub fn beside_client(self) -> EngineError {
        if matches!(self, Self::OutcomeUnknown(_)) { Self::Recovery } else { self }
    }

    /// Whether the client, or its `statement_timeout`, has told the statement to stop.
    pub fn is_cancellation(self) -> bool {
        matches!(self, Self::Cancelled | Self::StatementTimeout)
    }

    /// Whether it only says that the attempt has rested on something false.
    pub fn is_wrong_premise(self) -> bool {
        matches!(self, Self::Rerun | Self::Cascade | Self::DefinitionsChanged)
    }

    /// Whether an EXCEPTION block may catch it: only if PostgreSQL could raise it in the same place.
    /// A handler would take any other for a fact about its data, and commit its fallback.
    pub fn may_be_caught(self) -> bool {
        matches!(
            self,
            Self::ReadsChanged
                | Self::ConcurrentUpdate
                | Self::RowEmigrated
                | Self::Deadlock
                | Self::WouldWait
                | Self::LockTimeout
                | Self::StatementTimeout
                | Self::Cancelled
                | Self::OutOfMemory
                | Self::TooLarge
                | Self::DiskFull
        )
    }

    pub fn sqlstate(self) -> &'static str {
        match self {
            Self::ReadsChanged | Self::SnapshotTooOld | Self::Recovery | Self::TreeDropped => {
                "40001"
            }
            Self::ConcurrentUpdate
            | Self::RowMoved
            | Self::RowEmigrated
            | Self::WrongGuess
            | Self::Rerun
            | Self::DefinitionsChanged
            | Self::LostTurn
            | Self::Cascade => "40001",
            Self::Terminated => "57P01",
            Self::Deadlock => "40P01",
            Self::WouldWait | Self::LockTimeout => "55P03",
            Self::Cancelled | Self::StatementTimeout => "57014",
            Self::OutOfMemory => "53200",
            Self::TooLarge => "54000",
            Self::DiskFull => "53100",
            Self::PageLost => "XX001",
            Self::NotServing(_) => "57P03",
            Self::OutcomeUnknown(_) => "08007",
            Self::Misfit(_) => "XX000",
        }
    }
}
