//! What a connection's answers rest on, so far as that can spare them a confirmation (`confirmation.rs` in `tidepool-pgwire`).

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Waker};

use tidepool_base::{Moment, mark};

use crate::{Arrivals, Engine, Request};

/// Only the connection's own thread uses it.
#[derive(Debug, Default)]
pub struct Grounds {
    count: AtomicU64,
    count_at_logged_commit: AtomicU64,
    /// The client is to be answered once the running query has read. This only spares questions that would be in vain.
    is_answer_next: AtomicBool,
    /// The last request reads committed rows, or takes a snapshot.
    is_reading: AtomicBool,
    /// It is such a request that the connection now stops for.
    awaits_reading: AtomicBool,
    /// See [`Self::reading_since`]. In nanoseconds, and zero for none.
    reading_since: AtomicU64,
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
        let reads_on =
            matches!(request, Read { .. } | ReadSome { .. } | ReadOwn { .. } | Scan(_) | Cut(_));
        let is_reading = reads_on || matches!(request, Request::Snapshot | Request::ReadLatest(_));
        self.is_reading.store(is_reading, Relaxed);
        if !reads_on {
            self.add();
            self.end_reading();
        }
    }

    pub fn expect_answer(&self, is_next: bool) {
        self.is_answer_next.store(is_next, Relaxed);
    }

    /// When a confirmation was asked for, if the connection has since only waited for the committed rows of one statement.
    pub fn reading_since(&self) -> Option<Moment> {
        Some(self.reading_since.load(Relaxed)).filter(|it| *it > 0).map(Moment::from_nanos)
    }

    pub fn end_reading(&self) {
        self.reading_since.store(0, Relaxed);
    }

    /// Comes whenever the connection's task stops. So a wait of any other kind ends the reading, and need not say so.
    pub fn note_pause(&self) {
        if !self.awaits_reading.load(Relaxed) {
            self.end_reading();
        }
        self.awaits_reading.store(false, Relaxed);
    }

    /// The last request's reply is not there yet. If it reads, the stores are asked meanwhile.
    pub(super) fn note_wait(&self, engine: &dyn Engine) {
        if !(self.is_answer_next.load(Relaxed) && self.is_reading.load(Relaxed)) {
            return;
        }
        self.awaits_reading.store(true, Relaxed);
        if self.reading_since().is_none() {
            mark!(question_goes_beside_a_read);
            let now = engine.now();
            self.reading_since.store(now.as_nanos(), Relaxed);
            let unheard = &mut Context::from_waker(Waker::noop());
            _ = engine.poll_confirmation(Arrivals { first: now, last: now }, unheard);
        }
    }

    pub(super) fn note_logged_commit(&self) {
        self.count_at_logged_commit.store(self.count(), Relaxed);
    }
}
