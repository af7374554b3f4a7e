//! Operations that have been submitted or received, and are not on their way yet.

use std::collections::VecDeque;

use crate::message::Operation;

/// Bounds the pause that a transaction of a million rows can cause, to a few milliseconds.
const MAX_STARTS_PER_BATCH: usize = 4096;

#[derive(Default)]
pub struct Intake {
    /// Until this epoch's directory is complete.
    pub held: VecDeque<Operation>,
    /// Claims and replayed writes wait for the end of their batch, since they are cheaper to route
    /// together.
    pub claims: VecDeque<Operation>,
    /// Those that must wait for a later batch.
    pub backlog: VecDeque<Operation>,
    /// The last transaction of this batch to submit operations, and how many it has in a row.
    submitted: (u64, usize),
}

impl Intake {
    /// Counts an operation, and returns whether it must go into the backlog.
    #[inline]
    pub fn count(&mut self, transaction: u64) -> bool {
        let (last, count) = self.submitted;
        self.submitted = (transaction, if last == transaction { count + 1 } else { 1 });
        self.submitted.1 > MAX_STARTS_PER_BATCH
    }

    /// Lets a batch's worth of the backlog join the claims.
    pub fn begin_batch(&mut self) {
        self.submitted.1 = 0;
        self.claims.extend(self.backlog.drain(..self.backlog.len().min(MAX_STARTS_PER_BATCH)));
        if self.backlog.is_empty() {
            self.backlog.shrink_to(MAX_STARTS_PER_BATCH);
        }
    }

    /// Whether the end of a batch has nothing to start.
    pub fn is_empty(&self) -> bool {
        self.backlog.is_empty() && self.claims.is_empty()
    }

    pub fn clear(&mut self) {
        self.held.clear();
        self.claims.clear();
        self.backlog.clear();
    }
}
