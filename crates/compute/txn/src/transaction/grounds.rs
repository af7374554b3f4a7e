//! What a connection's answers rest on, so far as that can spare them a confirmation (`confirmation.rs` in `tidepool-pgwire`).

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::Request;

/// Only the connection's own thread uses it.
#[derive(Debug, Default)]
pub struct Grounds {
    count: AtomicU64,
    count_at_logged_commit: AtomicU64,
}

impl Grounds {
    /// It stays the same while the connection's transactions do nothing but read at snapshots that they already have.
    pub fn count(&self) -> u64 {
        self.count.load(Relaxed)
    }

    /// Whether the last of them is a commit that a log has taken, which has confirmed all before it.
    pub fn end_in_logged_commit(&self) -> bool {
        self.count() > 0 && self.count() == self.count_at_logged_commit.load(Relaxed)
    }

    pub fn add(&self) {
        self.count.store(self.count() + 1, Relaxed);
    }

    pub(super) fn note_request(&self, request: &Request) {
        use Request::{Cut, Read, ReadOwn, ReadSome, Scan};
        if !matches!(request, Read { .. } | ReadSome { .. } | ReadOwn { .. } | Scan(_) | Cut(_)) {
            self.add();
        }
    }

    pub(super) fn note_logged_commit(&self) {
        self.count_at_logged_commit.store(self.count(), Relaxed);
    }
}
