//! What a transaction, its node and the owners of its rows say to each other.
//!
//! [`Engine`] is the whole boundary between SQL and a node. It knows keys, rows, locks and timestamps, and
//! nothing of tables. It does not see a transaction's writes until the commit, so reads through it never show them.
//! Each lock comes with a [`Premise`], which travels from the statement to the row's owner.

mod dispenser;
mod engine;
mod error;
pub mod intent;
mod post;
mod premise;
pub mod prepared;
mod request;
mod schema;

pub use dispenser::{Dispensed, Dispenser, Draw, Generation, Legacy, SequenceCall, Values};
pub use engine::{Arrivals, Engine, MAX_TRANSACTION_BYTES, Pushdown, SchemaVersion};
pub use error::{EngineError, STOP_PATIENCE};
pub use post::{POST_BELL, Post, Roster};
pub use premise::Premise;
pub use request::{
    Awaited, Booking, Commit, Cost, KeyLock, LONG_WAIT, LockMode, LockedRow, Pick, Proviso,
    ReadSet, Reply, Request, RowKey, SampledLeaf, Scan, Span, TableLock, TableLockMode, Taken,
    WaitPolicy, Write, closed_mark, standby_mark,
};
pub use schema::{ChangedTopic, Redefinition, Reliance, SchemaPremise, TopicHash, TopicSet};
