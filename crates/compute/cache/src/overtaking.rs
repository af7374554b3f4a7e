//! Keeping a follower behind its predecessor on the next row.
//!
//! A and B both update a customer's account and then the bank's. B follows A on the first, and may
//! reach the second before A does. A would then follow B there, neither could commit, and everyone
//! behind them on the bank's row would run again: hundreds of transactions, many times a second.
//!
//! So a request names those whose forecasts its transaction has taken, and a crowded row sets it
//! aside until they have come too. They may never come, so it also goes on when all who were in the
//! chain have left it. This only delays a message, and so has no bearing on safety.

use serde::{Deserialize, Serialize};
use tidepool_base::{KeyMap, TransactionId};
use tidepool_protocol::Premise;

use crate::message::{Action, Operation, Want};
use crate::row_locks::RowLocks;

/// On a row with fewer writers, a cascade costs less than the waits that would prevent it. With a higher limit, cascades
/// keep a second hot row below it (journal/courses.md).
const CROWD: usize = 2;

#[derive(Debug, Serialize, Deserialize)]
struct Overtaker {
    operation: Operation,
    /// It goes on when this many writers have left the row's chain.
    until: u64,
    was_reported: bool,
}

/// The lock requests that one page has set aside.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Overtakers(Vec<Overtaker>);

impl Overtakers {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Gives a request for `row` back, unless it has come too soon.
    pub fn admit(&mut self, operation: Operation, row: &RowLocks) -> Option<Operation> {
        let is_crowded = row.chain.len() + row.waiters.len() >= CROWD;
        if !(is_crowded && lacks_predecessor(&operation, row) || self.hold_predecessor(&operation))
        {
            return Some(operation);
        }
        let until = row.chain.departures() + row.chain.len() as u64;
        self.0.push(Overtaker { operation, until, was_reported: false });
        None
    }

    fn hold_predecessor(&self, operation: &Operation) -> bool {
        let is_held = |ahead| self.0.iter().any(|it| it.operation.transaction == ahead);
        predecessors(operation).iter().copied().any(is_held)
    }

    /// The requests that are to be made again now.
    pub fn take_due(&mut self, rows: &KeyMap<RowLocks>) -> Vec<Operation> {
        let is_due = |Overtaker { operation, until, .. }: &Overtaker| {
            let row = operation.key().and_then(|key| rows.get(key));
            !self.hold_predecessor(operation)
                && row.is_none_or(|row| {
                    row.chain.departures() >= *until || !lacks_predecessor(operation, row)
                })
        };
        let mut due = self.0.iter().map(is_due).collect::<Vec<_>>().into_iter();
        self.take_where(|_| due.next() == Some(true))
    }

    /// For each report. Deadlock detection doesn't see these waits, so none may last.
    pub fn take_overdue(&mut self) -> Vec<Operation> {
        self.take_where(|it| std::mem::replace(&mut it.was_reported, true))
    }

    pub fn take_all(&mut self) -> Vec<Operation> {
        self.take_where(|_| true)
    }

    fn take_where(&mut self, is_taken: impl FnMut(&mut Overtaker) -> bool) -> Vec<Operation> {
        let without_predecessors = |Overtaker { mut operation, .. }| {
            if let Action::Lock { want, .. } = &mut operation.action
                && let Premise::Successor { after, .. } = &mut want.premise
            {
                *after = Box::default();
            }
            operation
        };
        self.0.extract_if(.., is_taken).map(without_predecessors).collect()
    }
}

pub fn predecessors(operation: &Operation) -> &[TransactionId] {
    match &operation.action {
        Action::Lock { want: Want { premise: Premise::Successor { after, .. }, .. }, .. } => after,
        _ => &[],
    }
}

fn lacks_predecessor(operation: &Operation, row: &RowLocks) -> bool {
    let is_here =
        |&ahead: &TransactionId| row.chain.has(ahead) || row.waiters.of(ahead).next().is_some();
    !predecessors(operation).iter().all(is_here)
}
