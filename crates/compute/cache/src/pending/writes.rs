//! Logged writes of one tree, as they travel and wait. Only the page that takes one decodes its change.
//!
//! ```text
//! writes = (key timestamp change-as-bytes)*
//! ```

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use tidepool_base::{Change, Key, Timestamp};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PendingWrite<'bytes> {
    #[serde(with = "serde_bytes")]
    pub key: &'bytes [u8],
    pub timestamp: Timestamp,
    /// As it lies in the log.
    #[serde(with = "serde_bytes")]
    pub change: &'bytes [u8],
}

impl<'bytes> PendingWrite<'bytes> {
    pub(super) fn append_to(self, bytes: &mut Vec<u8>) {
        postcard::to_io(&self, bytes).expect("writing to memory can't fail");
    }

    /// The first of `bytes`, and the rest.
    #[inline]
    pub(super) fn first_of(bytes: &'bytes [u8]) -> (PendingWrite<'bytes>, &'bytes [u8]) {
        postcard::take_from_bytes(bytes).expect("a shard has encoded it")
    }

    pub fn decode(self) -> (Key, Timestamp, Change) {
        let change = postcard::from_bytes(self.change).expect("the replay has read it");
        (self.key.into(), self.timestamp, change)
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PendingWrites(pub(super) Bytes);

impl PendingWrites {
    pub(super) fn iter(&self) -> impl Iterator<Item = PendingWrite<'_>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let write;
            (write, rest) = (!rest.is_empty()).then(|| PendingWrite::first_of(rest))?;
            Some(write)
        })
    }

    pub(super) fn pop(&mut self) -> Option<(Key, Timestamp, Change)> {
        let (write, rest) = (!self.0.is_empty()).then(|| PendingWrite::first_of(&self.0))?;
        let (write, length) = (write.decode(), self.0.len() - rest.len());
        self.0.advance(length);
        Some(write)
    }
}
