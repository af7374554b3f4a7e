//! Why a store can't start or can't go on.

use std::io;

use tidepool_base::{ClusterId, StoreId};

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("could not {action} segment {segment}: {source}")]
    Segment { action: &'static str, segment: u32, source: io::Error },

    #[error("could not list the segments: {0}")]
    List(io::Error),

    #[error("the store has stopped after a failure; restart it")]
    Stopped,

    #[error(
        "the data directory is that of store {found}, but this is store {expected}; check --dir \
         and the order of --stores"
    )]
    WrongPlace { found: StoreId, expected: StoreId },

    #[error(
        "a cluster of one store can't become a larger one, nor the reverse; check --dir and \
         --stores, or back up and restore"
    )]
    WrongQuorum,

    #[error("the store already belongs to cluster {0}")]
    AlreadyFounded(ClusterId),
}
