//! Keeps scans' programs from holding up the other operations on this node's pages.
//!
//! One scan may ask for a thousand pages at once, and SQL bounds only the time for each. So a batch
//! of input has a budget for programs, and the scans that come after it is spent wait for the next.
//!
//! A report gives way to short transactions. After a batch that had some of their work, it gets time
//! in proportion to that, and at least one page. On a node with nothing else to do it gets all.

use std::collections::VecDeque;
use std::time::Duration;

use tidepool_base::RowBatch;
use tidepool_protocol::Pushdown;

use crate::message::{Action, Operation};

const TIME_PER_BATCH: Duration = Duration::from_millis(1);
/// What a short transaction may wait for a report, if it comes to a node that had nothing else to do.
const REPORT_TIME_PER_BATCH: Duration = Duration::from_micros(300);
/// About a tenth of what an operation of a short transaction costs the node, with its SQL.
const REPORT_TIME_PER_OPERATION: Duration = Duration::from_micros(1);

pub struct Programs {
    pub pushdown: Box<dyn Pushdown>,
    spent: Duration,
    /// What reports may spend in this batch, and how many operations of others it has had.
    report_time: Duration,
    others: u32,
    pub others_so_far: u64,
    pub postponed: VecDeque<Operation>,
}

impl Programs {
    pub fn new(pushdown: Box<dyn Pushdown>) -> Programs {
        Programs {
            pushdown,
            spent: Duration::ZERO,
            report_time: REPORT_TIME_PER_BATCH,
            others: 0,
            others_so_far: 0,
            postponed: VecDeque::new(),
        }
    }

    pub fn run(&mut self, program: &[u8], rows: &[(&[u8], &[u8])], output: &mut RowBatch) {
        self.spent += self.pushdown.run(program, rows, output);
    }

    #[inline]
    pub fn must_postpone(&mut self, action: &Action) -> bool {
        match action {
            Action::Scan { program: Some(_), .. } => return !self.has_time_for(action),
            Action::Lock { want, .. } => self.others += u32::from(!want.is_bulk),
            Action::ReadNewest { .. } => self.others += 1,
            _ => {}
        }
        false
    }

    fn has_time_for(&self, scan: &Action) -> bool {
        let is_report = matches!(scan, Action::Scan { is_bulk: true, .. });
        self.spent < if is_report { self.report_time } else { TIME_PER_BATCH }
    }

    pub fn postpone(&mut self, scan: Operation) {
        match scan.action {
            Action::Scan { is_bulk: true, .. } => self.postponed.push_back(scan),
            _ => self.postponed.push_front(scan),
        }
    }

    pub fn begin_batch(&mut self) {
        self.spent = Duration::ZERO;
        self.others_so_far += u64::from(self.others);
        self.report_time = match std::mem::take(&mut self.others) {
            0 => REPORT_TIME_PER_BATCH,
            others => REPORT_TIME_PER_BATCH.min(REPORT_TIME_PER_OPERATION * others),
        };
    }

    pub fn take_postponed(&mut self) -> Option<Operation> {
        let has_time = self.has_time_for(&self.postponed.front()?.action);
        self.postponed.pop_front_if(|_| has_time)
    }
}
