//! Sending back a waiter that has gone on ahead of its lock.
//!
//! A transaction that has only assumed a row waits for it late: at its commit, or at a later statement. It then holds too
//! little, and if it has to run again afterwards, its earlier statements see what came during the wait. In a short wait that is
//! as if the network had delayed its request. So it is sent back from a long one, and its second run waits at the statement.
//!
//! **Invariant.** No one is told that such a transaction waits, unless it is one of a crowd.
//!
//! Only a row that *stands still* sends anyone back, and never a crowd. Second runs take their rows one at a time, and must not
//! make the queue that sends back the next. One that has only guessed its row leaves a crowd too, and its second run follows a chain.

use tidepool_base::mark;

use crate::message::Outcome;
use crate::outbox::Outbox;
use crate::row_locks::RowLocks;

const LEAST_CROWD: usize = 16;

impl RowLocks {
    /// For each report, before its waiters age. `patience` is in reports.
    pub fn send_back_stalled(&mut self, patience: u32, outbox: &mut Outbox) {
        self.still_reports += 1;
        let (is_crowd, still_reports) = (self.waiters.len() >= LEAST_CROWD, self.still_reports);
        self.for_each_waiter(|waiter| {
            let want = waiter.want_mut();
            want.is_ahead &= !is_crowd || want.is_guess;
            if waiter.want().is_ahead && still_reports.min(waiter.age + 1) >= patience {
                mark!(waiter_is_sent_back);
                outbox.answer(waiter.operation.caller(), Outcome::Stalled);
            }
        });
    }
}
