//! What a wait for a row means for an attempt.
//!
//! A second run would go to the back of the row's queue, and take a snapshot from after the wait. Clients can tell both.
//!
//! **Invariant.** An attempt that has queued for a row adds no premise, so no later statement can make it run again.
//!
//! A place in a chain is exempt, as in `wary.rs`: its holder runs as if it had arrived when its turn came.

use super::Transaction;
use crate::{KeyLock, LockedRow, Premise, Reply, Request};

#[derive(Default)]
pub(super) struct Waits {
    /// Since the rerun point.
    pub has_waited: bool,
    /// [`crate::Cost::queued_locks`] after the last request for locks.
    queued_locks: u64,
    /// Of the request that is under way.
    joins_crowd: bool,
}

impl Transaction {
    pub(super) fn joins_crowd(&self, needs: &[KeyLock]) -> bool {
        needs.iter().any(|(row, _, premise)| {
            matches!(premise, Premise::Successor { .. }) && self.0.engine.is_crowded(row)
        })
    }

    pub(super) fn before_possible_wait(&self, request: &Request) {
        self.state().attempt.waits.joins_crowd =
            matches!(request, Request::Acquire(needs) if self.joins_crowd(needs));
    }

    pub(super) fn after_possible_wait(&self, reply: Option<&Reply>) {
        let queued = self.0.engine.cost(self.0.id).queued_locks;
        let attempt = &mut self.state().attempt;
        if std::mem::replace(&mut attempt.waits.queued_locks, queued) < queued {
            let follows = matches!(reply,
                Some(Reply::Locked(rows)) if rows.iter().flatten().any(LockedRow::is_provisional));
            let is_in_chain = follows
                || attempt.waits.joins_crowd
                || attempt.premises.is_following
                || attempt.staging.is_staged();
            attempt.waits.has_waited |= !is_in_chain;
        }
    }
}
