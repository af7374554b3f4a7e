//! A store: a copy of some slices of the logs and pages. README.md argues why it is right.
//!
//! A store is two [`Replica`]s that share nothing, one for each lane. From the bottom up:
//!
//! - [`Disk`] is a set of numbered files, real or simulated.
//! - `journal` appends checksummed batches of records to them.
//! - `contents` indexes the records in memory, as logs or as pages, and serves requests.
//! - `replica` adds what the two have in common: fences, cleaning, and for each slice that the
//!   store holds, boots and catching up.
//! - [`planner`] decides which stores hold which slices. The control plane's leader runs it.
//! - [`outlook`] says what the stores can still lose.
//! - [`Store`] is both replicas behind one interface, for tests and the simulator.
//! - [`DataPath`] runs each on a thread of its own, with real files, links, and threads that wait
//!   for the disk.

mod config;
mod contents;
mod disk;
mod error;
mod groups;
mod journal;
pub mod outlook;
mod peer;
pub mod planner;
mod process;
mod record;
mod replica;
mod status;
mod store;
mod tree_set;

pub use crate::process::scheduling::prefer_short_slices;
pub use config::Config;
pub use disk::{Disk, FileId};
pub use error::StoreError;
pub use journal::{Done, Job};
pub use process::{DataDirectory, DataPath, DirectoryError, Files, Lineage, Marker, Seat};
pub use replica::{Party, Replica};
pub use status::{Condition, Counters, LaneStatus, PageCounts, Status};
pub use store::Store;
pub use tidepool_base::{ClusterId, StoreId};
pub use tidepool_store_client::Lane;
