//! Why a process or an operator's command failed.

use std::io;

use tidepool_base::{ClusterId, StoreId};
use tidepool_net::{NetError, SecretError};

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error(transparent)]
    Secret(#[from] SecretError),
    #[error("a cluster has one store, or from three to 300, and not {0}")]
    StoreCount(usize),
    #[error("this is the directory of store {id}, which is running at {address}")]
    Twin { id: StoreId, address: String },
    #[error("--stores lists {0} twice")]
    DuplicateStore(String),
    #[error("the store at {0} was given a different --stores")]
    OtherStores(String),
    #[error(
        "this store listens on {0}, but none of the addresses in --stores leads there; add its own, or give it with --advertise"
    )]
    NotListed(String),
    #[error("peers can't call {0}; say with --advertise where they can reach this node")]
    Unadvertised(String),
    #[error("could not listen on {address}: {source}")]
    Listen { address: String, source: io::Error },
    #[error(transparent)]
    Net(#[from] NetError),
    #[error("could not talk to {address}: {source}")]
    Unreachable { address: String, source: NetError },
    #[error("the stores already hold cluster {0}")]
    AlreadyInitialized(ClusterId),
    #[error("{0}")]
    Refused(String),
    #[error(transparent)]
    Control(#[from] tidepool_raft::ControlError),
    #[error(transparent)]
    Directory(#[from] tidepool_store::DirectoryError),
    #[error(transparent)]
    Store(#[from] std::sync::Arc<tidepool_store::StoreError>),
    #[error(transparent)]
    Clients(#[from] tidepool_pgwire::SetupError),
    #[error("could not start: {0}")]
    System(#[from] io::Error),
}

impl ServerError {
    /// Whether a process answered, but has another secret or version, or is none of ours.
    pub(crate) fn is_misconfiguration(&self) -> bool {
        matches!(self, Self::Unreachable { source, .. } if source.is_misconfiguration())
    }
}
