//! Locking at once a row that is incremented and then read.
//!
//! An open transaction's increment becomes a reservation, which brings no row. If the next statement
//! reads that row, as `UPDATE ...; SELECT balance ...` does, a second round trip must make it a lock. So a
//! statement whose reservations have been read lately asks for the lock in the first place. Either
//! keeps other writers waiting, so no client can tell. A commit that is in hand still only reserves.

use std::sync::Arc;

use smallvec::SmallVec;
use tidepool_base::TreeId;

use super::{Doubt, Transaction};

/// How many locks are taken on the strength of one read. Then a reservation is tried again.
const LOCKS_PER_READ: u8 = 32;

/// What has lately become of one statement's increments.
#[derive(Debug, Default)]
pub struct IncrementHabit {
    locks_left: Doubt,
}

/// Those of the statements that a transaction has run.
#[derive(Default)]
pub(super) struct IncrementHabits(SmallVec<[(TreeId, Arc<IncrementHabit>); 3]>);

impl IncrementHabits {
    fn of(&self, tree: TreeId) -> impl Iterator<Item = &Doubt> {
        self.0.iter().filter(move |it| it.0 == tree).map(|it| &it.1.locks_left)
    }

    pub fn note_read(&self, tree: TreeId) {
        self.of(tree).for_each(|locks_left| locks_left.set(LOCKS_PER_READ));
    }

    /// For an increment that is about to be reserved.
    pub fn expects_read(&self, tree: TreeId) -> bool {
        self.of(tree).any(|left| left.fade() > 0)
    }
}

impl Transaction {
    /// For a statement that has incremented a row by its key alone. Others must not wait for a row
    /// that fails their conditions, which only a reservation can tell.
    pub fn note_habit(&self, tree: TreeId, habit: &Arc<IncrementHabit>) {
        let habits = &mut self.state().attempt.increment_habits.0;
        if !habits.iter().any(|known| Arc::ptr_eq(&known.1, habit)) && habits.len() < 16 {
            habits.push((tree, habit.clone()));
        }
    }
}
