//! A whole cluster on one machine, as `tidepool up` and `tidepool down` manage it.
//!
//! The cluster lives in one directory:
//!
//! ```text
//! cluster.json   its shape and its processes (a Manifest)
//! secret         admits processes to the cluster
//! password       the SQL password, if it was generated
//! logs/NAME.log  each process's output
//! programs/      the programs of the last builds that have run it
//! store0/ ...    each store's data
//! ```
//!
//! There is no supervisor. The processes are the same `tidepool store` and `tidepool node` that run
//! on separate machines, and anyone may kill one or start it again from its command line.

mod cluster;
mod error;
mod manifest;
mod process;
mod programs;
mod shape;

pub use cluster::{Cluster, EXIT_ALREADY_INITIALIZED, Shortfall, Started, Stopped};
pub use error::Error;
pub use manifest::Manifest;
pub use process::{Process, Role, Signal};
pub use shape::{Shape, Wishes};
