//! Keeps scans' programs from holding up the other operations on this node's pages.
//!
//! One scan may ask for a thousand pages at once, and SQL bounds only the time for each. So a batch
//! of input has a budget for programs, and the scans that come after it is spent wait for the next.

use std::collections::VecDeque;
use std::time::Duration;

use tidepool_base::RowBatch;
use tidepool_txn::Pushdown;

use crate::message::{Action, Operation};

const TIME_PER_BATCH: Duration = Duration::from_millis(1);

pub struct Programs {
    pushdown: Box<dyn Pushdown>,
    spent: Duration,
    pub postponed: VecDeque<Operation>,
}

impl Programs {
    pub fn new(pushdown: Box<dyn Pushdown>) -> Programs {
        Programs { pushdown, spent: Duration::ZERO, postponed: VecDeque::new() }
    }

    pub fn run(
        &mut self,
        program: &[u8],
        rows: &mut dyn Iterator<Item = (&[u8], &[u8])>,
        output: &mut RowBatch,
    ) {
        self.spent += self.pushdown.run(program, rows, output);
    }

    #[inline]
    pub fn must_postpone(&self, action: &Action) -> bool {
        matches!(action, Action::Scan { program: Some(_), .. }) && self.spent >= TIME_PER_BATCH
    }

    pub fn begin_batch(&mut self) {
        self.spent = Duration::ZERO;
    }

    pub fn take_postponed(&mut self) -> Option<Operation> {
        self.postponed.pop_front_if(|_| self.spent < TIME_PER_BATCH)
    }
}
