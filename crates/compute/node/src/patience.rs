//! How long a writer in a chain waits for a lock, before it suspects that it is waiting for one of its
//! own followers and withdraws its offers.
//!
//! Under overload everything takes longer. With a fixed limit all writers would then withdraw, all
//! followers would run again, and the overload would feed itself.

use std::time::Duration;

const LEAST: Duration = Duration::from_millis(25);
const MOST: Duration = Duration::from_millis(200);
const COMMITS_TO_WAIT: u32 = 8;

#[derive(Default)]
pub struct Patience {
    /// A moving average.
    usual_commit: Duration,
}

impl Patience {
    pub fn note_commit(&mut self, took: Duration) {
        self.usual_commit = (self.usual_commit * 31 + took.min(MOST)) / 32;
    }

    pub fn for_lock(&self) -> Duration {
        (self.usual_commit * COMMITS_TO_WAIT).clamp(LEAST, MOST)
    }
}
