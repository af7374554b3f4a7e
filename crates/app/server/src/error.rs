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
    #[error("the store at {address} belongs to another cluster, {cluster}")]
    ForeignStore { address: String, cluster: ClusterId },
    #[error(
        "the store at {address} belongs to cluster {cluster}, which does not know most of the listed \
         stores, and those do not answer for it. If that is the cluster that you mean, say --cluster {cluster}"
    )]
    UnprovedCluster { address: String, cluster: ClusterId },
    #[error("this is a directory of cluster {found}, but --cluster names {named}")]
    ForeignDirectory { found: ClusterId, named: ClusterId },
    #[error("a new cluster gets an id of its own, so leave out --cluster {0} (TIDEPOOL_CLUSTER)")]
    NamedBeforeInit(ClusterId),
    #[error("the stores now hold another cluster, {0}; to act on that, run the command again")]
    Replaced(ClusterId),
    #[error(
        "the cluster has lost writes that it had confirmed to this command, as when its disks are put back; \
         run the command again, to go on from what it has"
    )]
    WentBack,
    #[error("the stores are full")]
    NoRoom,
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
    /// Whether what this process remembers of the cluster is void, so that it must not try again.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Replaced(_) | Self::WentBack)
    }

    /// Whether a process answered, but has another secret or version, or is none of ours.
    pub(crate) fn is_misconfiguration(&self) -> bool {
        matches!(self, Self::Unreachable { source, .. } if source.is_misconfiguration())
    }
}

/// Of work whose failure is only logged, or sent to an operator as text.
pub(crate) type Outcome<T> = Result<T, Box<dyn std::error::Error>>;
