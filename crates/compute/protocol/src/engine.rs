//! The two calls that cross the boundary: SQL's into its node, and an owner's back into SQL.

use std::task::{Context, Poll};
use std::time::Duration;

use tidepool_base::{Incarnation, Moment, RowBatch, Timestamp, TransactionId, TreeId};

use crate::{Cost, EngineError, Reply, Request, RowKey, TableLock};

/// Rises on every node before a transaction that closed a table lock is acknowledged, before that table lock
/// opens again, and after every recovery. What was read from the catalog under one version stays
/// true of any table whose table lock is held, for as long as the version is current.
pub type SchemaVersion = u64;

/// The most bytes of keys and rows that one commit may write.
pub const MAX_TRANSACTION_BYTES: usize = 64 << 20;

/// When the first and the last of all came that some answers rest on, such as input or a lock, by [`Engine::now`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrivals {
    pub first: Moment,
    pub last: Moment,
}

/// A compute node, as seen by one of its SQL threads.
pub trait Engine {
    /// Costs no message. Fails only if the node is not serving.
    fn begin(&self) -> Result<TransactionId, EngineError>;

    /// Fails unless the node has its lease at this moment, and the transaction, if one is given,
    /// still has all its locks and snapshots. If so, whatever was answered from the node's memory
    /// before the call was current. Costs no message. After [`EngineError::LEASE_LAPSED`], ask again.
    fn vouch(&self, transaction: Option<TransactionId>) -> Result<(), EngineError>;

    /// The node's clock, which may stand still.
    fn now(&self) -> Moment {
        Moment::ZERO
    }

    /// [`Self::vouch`] trusts the clock. This waits for proof that the node was a member after all that had come, and so
    /// that what it vouched for was current. It costs a round trip, which all share, unless one has been made since.
    fn poll_confirmation(
        &self,
        _arrivals: Arrivals,
        _context: &mut Context<'_>,
    ) -> Poll<Result<(), EngineError>> {
        Poll::Ready(Ok(()))
    }

    /// Starts a request. A transaction has one at a time, and must collect each reply.
    fn submit(&self, transaction: TransactionId, request: Request);

    fn poll_reply(
        &self,
        transaction: TransactionId,
        context: &mut Context<'_>,
    ) -> Poll<Result<Reply, EngineError>>;

    /// Asks that the running request stop waiting. Its reply still comes, soon, and is
    /// [`EngineError::Cancelled`] unless it finished first. A commit that is being logged goes on.
    fn cancel(&self, transaction: TransactionId);

    /// Forgets the transaction, at any moment, and rolls it back unless its commit is past its
    /// locks. Every transaction must be ended, also after a commit or an error.
    fn end(&self, transaction: TransactionId);

    /// Enters a table lock in shared mode if no one has closed it, which costs no message. Otherwise
    /// returns `None`, and [`Request::TableLock`] will wait.
    fn try_enter(&self, transaction: TransactionId, table_lock: TableLock)
    -> Option<SchemaVersion>;

    /// Lets go of a snapshot before the transaction ends, so that old rows can be dropped.
    fn release_snapshot(&self, transaction: TransactionId, snapshot: Timestamp);

    /// Whether several writers were in line for the row, when this thread last locked it. Costs no message.
    fn is_crowded(&self, row: &RowKey) -> bool;

    /// For how long the running request has waited for its present row, if the engine can tell. A request
    /// may wait for many in turn. Costs no message.
    fn lock_wait(&self, _transaction: TransactionId) -> Option<Duration> {
        None
    }

    /// Whether the running request is a commit that waits for no other transaction any more. Costs no message.
    fn is_past_locks(&self, _transaction: TransactionId) -> bool {
        false
    }

    /// What the transaction's requests have cost so far.
    fn cost(&self, transaction: TransactionId) -> Cost;

    /// After [`Reply::Refused`] to a few locks or claims: those whose premises were found wrong. Only a hint.
    fn refused_rows(&self, _transaction: TransactionId) -> Vec<crate::RowKey> {
        Vec::new()
    }

    fn schema_version(&self) -> SchemaVersion;

    /// It may say no in vain. Costs no message.
    fn schema_holds(&self, premise: &crate::SchemaPremise) -> bool {
        premise.version == self.schema_version()
    }

    /// Whether a node is known to have been a member, and to be one no longer.
    fn has_left(&self, node: Incarnation) -> bool;

    /// For how long the lease of every evicted node has been over, at least. Costs no message.
    fn since_eviction(&self) -> Duration {
        Duration::MAX
    }

    /// For a reading of the time of day, in microseconds: a time that is not before any which an earlier holder of
    /// the caller's locks has got, on whichever node. Costs no message.
    fn order_time(&self, reading: i64) -> i64 {
        reading
    }

    /// Like [`Self::order_time`], but later times need not be after this one.
    fn follow_time(&self, reading: i64) -> i64 {
        reading
    }

    /// An id that no one has used. Costs no message: a tree exists, empty, until it is written.
    fn new_tree(&self) -> Result<TreeId, EngineError>;

    /// Frees a tree that no committed catalog row names and no transaction will use again.
    fn drop_tree(&self, tree: TreeId);

    /// To another shard. An engine that is alone has none, and never gets any post.
    fn send_parcel(&self, _to: Incarnation, _parcel: Vec<u8>) {}

    /// For one task of the thread.
    fn poll_post(&self, _context: &mut Context<'_>) -> Poll<crate::Post> {
        Poll::Pending
    }

    /// Counts the operations of short transactions on this shard's pages, to which bulk work gives way.
    fn short_operations(&self) -> u64 {
        0
    }
}

/// Runs the `program` of a [`crate::Scan`] at a page's owner, so that filters and partial sums don't
/// drag rows over the network. SQL supplies it; to the engine, programs are opaque.
pub trait Pushdown: Send {
    /// Turns the visible rows of part of one page into the rows that the scan returns, and says
    /// how long that took. It must be brief, and must not panic.
    fn run(&mut self, program: &[u8], rows: &[(&[u8], &[u8])], output: &mut RowBatch) -> Duration;

    /// Takes in what is too large to come with each page's program. Programs must do without it too,
    /// since it may come late, or never.
    fn attach(&mut self, _attachment: &[u8]) {}
}
