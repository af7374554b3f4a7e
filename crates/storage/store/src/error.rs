//! Why a store can't start or can't go on.

use std::io;

use tidepool_base::{ClusterId, StoreId};

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("could not {action} segment {segment}: {source}")]
    Segment { action: &'static str, segment: u32, source: io::Error },

    #[error("could not list the segments: {0}")]
    List(io::Error),

    #[error(
        "segment {0} has format 3, and ends in the midst of an older file's bytes. Its last records \
         could be a value that a hostile client once stored, and nothing can tell. Restore a backup \
         into a new cluster, or start this store empty if both of its peers have started. If no \
         client has been hostile, start it once with --trust-old-files"
    )]
    Forgeable(u32),

    #[error("the store has stopped after a failure; restart it")]
    Stopped,

    #[error(
        "the data directory is that of store {found}, but this is store {expected}; check --dir \
         and the order of --stores"
    )]
    WrongPlace { found: StoreId, expected: StoreId },

    #[error(
        "an earlier release had begun to move pages to new stores; finish `tidepool add-stores` \
         with that release, and upgrade then"
    )]
    UnfinishedGrowth,

    #[error("the store already belongs to cluster {0}")]
    AlreadyFounded(ClusterId),
}
