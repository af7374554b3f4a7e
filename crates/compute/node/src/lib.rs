//! A compute node as state machines: transactions, timestamps, logs, and recovery.
//!
//! A node is a [`Supervisor`], and a [`Shard`] for each thread. While the node is a member, each shard
//! has a [`LiveShard`], which runs the protocols. `README.md` has a map of its parts, and the argument
//! for why commits are atomic and survive.

mod config;
mod coordinator;
mod crowds;
mod live;
mod metrics;
mod patience;
mod recovery;
mod reporter;
mod services;
mod shard;
mod stamps;
mod standing;
mod supervisor;
mod table_locks;
mod transactions;
mod transport;
mod wal;

pub use tidepool_cache::{
    Config as CacheConfig, Counters as CacheCounters, HeldPage, HotPage, Placement, QueuedRow, Wait,
};

pub use crate::config::Config;
pub use crate::live::{LiveShard, Status};
pub use crate::metrics::Metrics;
pub use crate::shard::{Destination, Shard, ShardConfig, StorageRoute, Traffic};
pub use crate::supervisor::{Identity, Notice, Probe, Report, Supervisor};
pub use crate::transactions::table_locks::TableLockUse;
pub use crate::transport::channel::{Frame, ends_of, has_messages, is_routine, sign_of_life};
pub use crate::wal::{LoggedWrite, LoggedWrites};

#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::OnceLock<u32> = std::sync::OnceLock::new();
        *VALUE.get_or_init(|| std::env::var($name).ok().and_then(|it| it.parse().ok()).unwrap_or($default))
    }};
}
