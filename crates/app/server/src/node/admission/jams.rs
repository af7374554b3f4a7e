//! Notices when a hot row is what limits the work.
//!
//! More transactions then only lengthen its queue, in which they hold their other locks. Two things look
//! alike, and must not hold anyone back: a queue that stands still behind an idle holder, and waits that are
//! spread over many rows, where more transactions do get more done.

use std::collections::VecDeque;
use std::time::Duration;

use tidepool_base::{Moment, TransactionId};
use tidepool_txn::RowKey;

use crate::node::hub::{LONG_WAIT, LongWaits};

/// How many long waits are remembered once they have been served, and for how long.
const REMEMBERED: (usize, Duration) = (16, Duration::from_secs(1));
/// With so many of those, a row's queue is known to move, until none is served for a while.
const MOVING: usize = 3;
const STANDSTILL: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct Jams {
    waiting: LongWaits,
    served: VecDeque<(RowKey, Moment)>,
    now: Moment,
}

impl Jams {
    /// Says whether the request had waited long for a row, and got it.
    pub fn note_reply(&mut self, transaction: TransactionId, is_success: bool) -> bool {
        let Some((row, _)) = self.waiting.remove(&transaction).filter(|_| is_success) else {
            return false;
        };
        self.served.push_front((row, self.now));
        self.served.truncate(REMEMBERED.0);
        true
    }

    /// Says whether there is a jam.
    pub fn review(&mut self, now: Moment, waiting: LongWaits, usually_running: f64) -> bool {
        (self.now, self.waiting) = (now, waiting);
        self.served.retain(|(_, at)| now - *at < REMEMBERED.1);
        self.served.iter().any(|(row, _)| self.is_jammed(row, usually_running))
    }

    fn is_jammed(&self, row: &RowKey, usually_running: f64) -> bool {
        let served = self.served.iter().filter(|(other, _)| other == row).count();
        // The less this one row accounts for, the longer its queue may be.
        let patience = LONG_WAIT.mul_f64((self.served.len() as f64 / served as f64).powi(2));
        let overdue = self.waiting.values().filter(|it| it.1 >= patience && it.0 == *row);
        // Among many transactions, a few meet on one row by chance.
        let by_chance = (usually_running.sqrt() / 2.0) as usize;
        let has_moved =
            |(other, at): &(RowKey, Moment)| other == row && self.now - *at < STANDSTILL;
        served >= MOVING && self.served.iter().any(has_moved) && overdue.count() >= by_chance.max(1)
    }
}
