//! What the cache can tell about itself: counters, hot pages, and who waits for whom.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidepool_base::{Key, KeyRange, PageId, TransactionId, TreeId};

use crate::message::Ticket;

#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    /// Pages whose ownership this node handed to a peer.
    pub page_transfers: u64,
    pub copies_granted: u64,
    /// Shared row locks that were granted under a copy.
    pub local_locks: u64,
    pub store_reads: u64,
    /// Times that a leaf was written without being read.
    pub reads_spared: u64,
    pub evictions: u64,
    pub splits: u64,
    pub leaves_retired: u64,
    /// Those of them that still had rows.
    pub leaves_merged: u64,
    /// Times that an operation came to a retired page.
    pub detours: u64,
    pub images_written: u64,
    pub deltas_written: u64,
    pub page_bytes_written: u64,
    pub owned_pages: u64,
    pub copied_pages: u64,
    pub cache_bytes: u64,
    /// Logged writes that it keeps for pages which have yet to be loaded.
    pub pending_writes: u64,
}

/// A page that this node owns, and what happened on it in the last whole second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotPage {
    pub page: PageId,
    pub range: KeyRange,
    pub operations: u32,
    pub writes: u32,
    pub transfers: u32,
    /// Summed over the waiting transactions, and estimated from samples.
    pub lock_wait: Duration,
}

/// A row for which transactions are waiting at this moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QueuedRow {
    pub tree: TreeId,
    pub key: Key,
    pub holders: u32,
    pub waiters: u32,
    pub obstacle: Obstacle,
}

/// Why the first in a row's queue can't have the row beside those who hold it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Obstacle {
    SharedLock,
    BoundInDoubt,
    OpenIncrement,
    HolderReads,
    WaiterReads,
    ForecastsFail,
    NoOffer,
    CannotFollow,
    LazyTurn,
}

impl Obstacle {
    /// For an operator.
    pub fn describe(self) -> &'static str {
        match self {
            Self::SharedLock => "a holder has locked it FOR SHARE, or for a foreign key",
            Self::BoundInDoubt => {
                "a CHECK or WHERE could fail, depending on how the holders' increments end"
            }
            Self::OpenIncrement => {
                "an increment is in a transaction that is open to its client; they would overlap after \
                 ALTER DATABASE ... SET tidepool.increments = lazy, or if the table had SET (increments = deferred)"
            }
            Self::LazyTurn => {
                "increments are lazy, but an earlier one's transaction is still open, or has gone on to read"
            }
            Self::HolderReads => "the waiter only increments it, but a holder has read it",
            Self::WaiterReads => "the holders only increment it, but the waiter reads it",
            Self::ForecastsFail => {
                "its writers often don't commit what their UPDATE first made of it"
            }
            Self::NoOffer => {
                "the holder has not begun its commit, and what it will write can't be foreseen"
            }
            Self::CannotFollow => {
                "the waiter needs the committed row: it is above READ COMMITTED, has searched for the row, \
                 inserts or deletes it, or is running again"
            }
        }
    }
}

/// A page in this node's cache, for checking invariants across nodes.
#[derive(Clone, Copy, Debug)]
pub struct HeldPage {
    pub page: PageId,
    pub is_copy: bool,
    /// Of any kind, or operations that wait for some.
    pub has_locks: bool,
    pub has_writers: bool,
}

/// An edge of the waits-for graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    pub waiter: TransactionId,
    pub ticket: Ticket,
    pub blocker: TransactionId,
    /// How many reports have found it waiting.
    pub age: u32,
    /// If it waits to enter a table lock: the ticket with which the blocker has closed that.
    pub behind: Option<Ticket>,
    /// The blocker has only booked the row, so the waiter may pass it to end a deadlock (`bookings.rs`).
    pub is_for_booking: bool,
}
