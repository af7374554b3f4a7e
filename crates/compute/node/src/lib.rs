//! A compute node as state machines: transactions, timestamps, logs, and recovery.
//!
//! A node is a [`Supervisor`], a [`Switch`], and a [`Shard`] for each thread. While the node is a member, each shard
//! has a [`LiveShard`], which runs the protocols. `README.md` has a map of its parts, and the argument
//! for why commits are atomic and survive.

mod config;
mod confirmation;
mod coordinator;
mod crowds;
mod encoding;
mod fresh_rows;
mod live;
mod metrics;
mod patience;
mod recovery;
mod redefinitions;
mod reporter;
mod services;
mod shard;
mod stamps;
mod standing;
mod supervisor;
mod table_locks;
mod traffic;
mod transactions;
mod transport;
mod wal;

pub use tidepool_cache::{
    Config as CacheConfig, Counters as CacheCounters, HeldPage, HotPage, Placement, QueuedRow,
    Repeat, Repeats, Wait,
};

pub use crate::config::Config;
pub use crate::confirmation::Waiters;
pub use crate::live::{LiveShard, Status};
pub use crate::metrics::Metrics;
pub use crate::shard::{Shard, ShardConfig, StorageRoute, Traffic};
pub use crate::supervisor::{Identity, Notice, Observations, Probe, Report, Strain, Supervisor};
pub use crate::transactions::table_locks::TableLockUse;
pub use crate::transport::channel::{Frame, ends_of};
pub use crate::transport::mailbox::Posted;
pub use crate::transport::section::Kind;
pub use crate::transport::switch::Switch;
pub use crate::wal::{LoggedWrite, LoggedWrites};
pub use wal::archive::LogExcerpt;
pub use wal::records::Span;
pub use wal::retention::{FeedInquiry, Pressure};
