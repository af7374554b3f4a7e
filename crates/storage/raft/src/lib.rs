//! The control plane as it runs in a store: openraft under the [`tidepool_membership::Keeper`].
//!
//! Raft assumes that a disk never forgets. Ours may be wiped or rolled back without anyone
//! knowing, so a store recovers what it may have promised from the other voters before it starts
//! Raft, at every boot. The argument is in the README of `tidepool-membership`.

mod disk;
mod leases;
mod peers;
mod plane;
mod recovery;
mod storage;
mod voters;

use std::io;
use std::path::PathBuf;

pub use plane::{Config, ControlPlane, ControlStatus};
use serde::{Deserialize, Serialize};
use tidepool_base::ClusterId;

/// A proposal, as openraft wants it.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Decree(tidepool_membership::Proposal);

impl std::fmt::Display for Decree {
    /// Not the command, which may hold a password's verifier.
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "a proposal of term {}", self.0.term)
    }
}

openraft::declare_raft_types!(Types: D = Decree, R = (), NodeId = u16, Node = openraft::EmptyNode);

type Raft = openraft::Raft<Types, storage::Machine>;

#[derive(Debug, thiserror::Error)]
pub enum ControlError {
    #[error("could not use {}: {source}", path.display())]
    Disk { path: PathBuf, source: io::Error },
    #[error("{} has format version {theirs}, and this program reads version {ours}", path.display())]
    Format { path: PathBuf, ours: u8, theirs: u8 },
    #[error(
        "the data directory belongs to cluster {ours}, and the other stores to cluster {theirs}"
    )]
    ForeignDirectory { ours: ClusterId, theirs: ClusterId },
    #[error("the control plane stopped: {0}")]
    Stopped(String),
}
