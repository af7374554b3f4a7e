//! What a wait for a row means for an attempt.
//!
//! A second run would go to the back of the row's queue, and take a snapshot from after the wait. Clients can tell both.
//!
//! **Invariant.** An attempt that has queued for a row adds no premise, so no later statement can make it run again.
//! Nor does a statement that has a snapshot put off the wait for a row: DDL or an eviction during that wait would.
//!
//! A place in a chain is exempt, as in `wary.rs`: its holder runs as if it had arrived when its turn came.

use super::view::ViewState;
use super::{Isolation, Result, State, Transaction};
use crate::{EngineError, KeyLock, LockedRow, Premise, Reply, Request};

#[derive(Default)]
pub(super) struct Waits {
    /// Since the rerun point.
    pub has_waited: bool,
    /// [`crate::Cost::queued_locks`] after the last request for locks.
    queued_locks: u64,
    /// Of the request that is under way.
    joins_crowd: bool,
}

impl State {
    /// Whether it may assume that a row exists, or admits an increment. Under a fixed snapshot the first depends on more
    /// than the row's newest version.
    pub(super) fn may_assume_rows(&self) -> bool {
        let is_in_chain = self.attempt.premises.is_following || self.attempt.staging.is_staged();
        self.attempt.may_assume()
            && self.isolation == Isolation::ReadCommitted
            && (is_in_chain || !self.views.iter().any(ViewState::has_own_snapshot))
    }

    /// An increment that becomes a lock is judged here, once all the request's locks have come. This finds the first
    /// that has another lock after it.
    pub(super) fn first_guard_judged_late(
        &self,
        positions: &[usize],
        needs: &[KeyLock],
    ) -> Option<usize> {
        positions.iter().zip(needs.split_last()?.1).position(|(&position, (.., asked))| {
            let assumed = &self.buffer.slots()[position].premise;
            matches!(assumed, Some(Premise::Allows { increment, .. }) if !increment.guards.is_empty())
                && !matches!(asked, Premise::Allows { .. })
        })
    }
}

impl Transaction {
    /// Takes all the locks if none is busy, and else only those through the `last`.
    pub(super) async fn acquire_through(&self, needs: Vec<KeyLock>, last: usize) -> Result<Reply> {
        let first_ones = needs[..=last].to_vec();
        if self.joins_crowd(&needs) {
            return self.request(Request::Acquire(needs)).await;
        }
        match self.request(Request::TryAcquire(needs)).await {
            Err(EngineError::WouldWait) => self.request(Request::Acquire(first_ones)).await,
            reply => reply,
        }
    }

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
            if !is_in_chain {
                attempt.waits.has_waited = true;
                attempt.draws.leave_habit();
            }
        }
    }
}
