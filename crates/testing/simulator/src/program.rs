//! What runs in a node's process, on either stack.

use std::task::{Poll, Waker};

use tidepool_base::control::Member;
use tidepool_base::storage::{StorageCommand, StorageEvent};
use tidepool_base::{Incarnation, Moment, Timestamp, TransactionId, TreeId};
use tidepool_membership::Death;
use tidepool_node::LiveShard;
use tidepool_txn::{Arrivals, Cost, EngineError, Reply, Request, SchemaVersion, TableLock};

use crate::ideal::Renewal;
use crate::network::{Packet, Place};
use crate::world::Input;

pub enum Output {
    Send(Place, Packet),
    ToPeer {
        from: Incarnation,
        to: Incarnation,
        frame: bytes::Bytes,
    },
    Ready(TransactionId),
    /// A session that has waited for a confirmation.
    Wake(Waker),
    /// What passes between the node and its quorum client. On the ideal stack, the simulator has
    /// to carry out the commands too.
    Command(Incarnation, StorageCommand),
    Event(Incarnation, StorageEvent),
    Renew(Renewal),
}

/// Members are named after their processes.
pub fn process_of(member: &Member) -> usize {
    process_named(&member.name)
}

pub fn process_named(name: &str) -> usize {
    name.trim_start_matches("node").parse().expect("names are numbered")
}

/// Leaves the choice of a thread to the process. A session of SQL stays with one.
pub const ANY_THREAD: usize = usize::MAX;

pub trait Program {
    fn handle(&mut self, now: Moment, input: Input);
    fn wants_flush(&self) -> bool;
    fn poll_output(&mut self) -> Option<Output>;
    /// It was told to leave, and has.
    fn has_left(&self) -> bool;
    /// What its watcher would announce.
    fn death(&self) -> Option<Death> {
        None
    }
    /// The present incarnation of each thread that has one.
    fn shards(&self) -> Vec<&LiveShard>;
    fn first_shard(&mut self) -> Option<&mut LiveShard>;
    /// Why it is not serving, if it is not.
    fn waiting_for(&mut self, now: Moment) -> Option<String>;

    fn thread_count(&self) -> usize;
    fn begin(&mut self, thread: usize, now: Moment) -> Result<TransactionId, EngineError>;
    fn vouch(
        &mut self,
        thread: usize,
        now: Moment,
        id: Option<TransactionId>,
    ) -> Result<(), EngineError>;
    fn poll_confirmation(
        &mut self,
        thread: usize,
        now: Moment,
        arrivals: Arrivals,
        waker: &Waker,
    ) -> Poll<Result<(), EngineError>>;
    fn schema_holds(&mut self, thread: usize, premise: &tidepool_txn::SchemaPremise) -> bool;

    fn schema_version(&mut self, thread: usize) -> SchemaVersion;
    fn is_crowded(&mut self, thread: usize, row: &tidepool_txn::RowKey) -> bool;
    fn cost(&mut self, thread: usize, id: TransactionId) -> Cost;
    fn refused_rows(&mut self, thread: usize, id: TransactionId) -> Vec<tidepool_txn::RowKey>;
    fn has_lost(&mut self, thread: usize, other: Incarnation) -> bool;
    /// For what only a whole shard does.
    fn whole_shard(&mut self, _thread: usize) -> Option<&mut tidepool_node::Shard> {
        None
    }
    fn submit(&mut self, now: Moment, id: TransactionId, request: Request);
    fn take_reply(&mut self, now: Moment, id: TransactionId) -> Option<Result<Reply, EngineError>>;
    fn cancel(&mut self, now: Moment, id: TransactionId);
    fn end(&mut self, now: Moment, id: TransactionId);
    fn try_enter(&mut self, id: TransactionId, table_lock: TableLock) -> Option<SchemaVersion>;
    fn release_snapshot(&mut self, id: TransactionId, snapshot: Timestamp);
    fn new_tree(&mut self, thread: usize) -> Result<TreeId, EngineError>;
    fn drop_tree(&mut self, thread: usize, tree: TreeId);
}
