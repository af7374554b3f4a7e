//! tidepool's processes: threads, sockets, clocks and signals around the state machines.
//!
//! [`run_node`] and [`run_store`] are whole processes. The rest is what an operator's tools ask of
//! them, over the same authenticated links that they use among themselves.

mod admin;
mod adoption;
mod advice;
mod allocator;
mod book;
mod commits;
mod cores;
mod error;
mod fingerprint;
mod growth;
mod hangups;
mod health;
mod http;
mod init;
mod margin;
mod metrics;
mod node;
mod operate;
mod operator;
mod options;
mod process;
mod program;
mod progress;
mod rollout;
mod roster;
mod routes;
mod side_by_side;
mod spool;
mod status;
mod store;
mod store_links;
mod task;
mod watcher;

pub use allocator::{Allocator, keep_freed_blocks_up_to, keep_freed_memory_for};
pub use book::StoreBook;
pub use commits::Logs;
pub use error::ServerError;
pub use fingerprint::Fingerprint;
pub use growth::{add_stores, remove_store};
pub use hangups::reload_secrets_on_hangup;
pub use health::{ClusterStatus, Health, cluster_status};
pub use http::HttpCaller;
pub use init::{Initialized, init};
pub use margin::Healing;
pub use metrics::Histogram;
pub use node::run_node;
pub use operate::{accept_loss, drain, turn_shortcuts, upgrade};
pub use operator::{Operator, standby_time};
pub use options::{
    ClusterOptions, InitOptions, NodeOptions, Relaying, StoreOptions, address, cluster_id,
};
pub use process::{StopSignals, reserve_descriptors};
pub use program::{Successor, this_build};
pub use progress::progress_bar;
pub use rollout::{Rolled, rollout};
pub use side_by_side::side_by_side;
pub use spool::{Amendment, Cursor, Sighting, Spool, Terms, Tick, take_sightings};
pub use status::{Milestone, NodeStatus, Reached, StoreStatus};
pub use store::{Recorder, run_store};
pub use store_links::StoreLinks;
pub use task::{Basis, Mark, Overlap, Piece, Shipped, Turn};
pub use tidepool_base::ClusterId;
pub use tidepool_feed::{Arrival, Luggage};
pub use tidepool_store::Lane;
pub use watcher::run_watcher;
