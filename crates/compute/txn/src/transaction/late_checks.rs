//! Letting a row's later lock stand in for a foreign key's check of it.
//!
//! A ledger's function inserts a transfer that refers to two accounts, and then updates each. The first lock would take
//! the check of the second account along: a message to its owner and back, which the second lock makes worthless. So
//! transactions that have lately gone on to lock all such rows *put off* those checks.
//!
//! **Invariant.** While a check is put off, the transaction asks only for hints, and for locks that give way in a
//! deadlock. If it comes to anything else it runs again, without premises. So it differs from an ordinary run only in
//! holding some locks sooner, and it still has the checked row before it reads, answers or commits.

use std::cell::Cell;
use std::rc::Rc;

use smallvec::SmallVec;
use tidepool_base::{Shortcut, mark};

use super::locks::Wanted;
use super::{Result, State, Transaction};
use crate::{EngineError, KeyLock, LockMode, Premise, Request};

const FIRST_STREAK: u16 = 2;
/// A second run costs far more than a check, so each makes the next gamble this much rarer.
const GROWTH_OF_STREAK: u16 = 16;
const LONGEST_STREAK: u16 = 2048;

/// Whether the transactions that begin with one statement lock the rows that they have checked.
#[derive(Debug, Default)]
pub struct CheckingHabit {
    /// How many in a row have, and how many must.
    streak: Cell<u16>,
    needed: Cell<u16>,
}

#[derive(Default)]
pub(super) struct LateChecks {
    habit: Option<Rc<CheckingHabit>>,
    /// The slots of the checked rows that it has yet to lock.
    slots: SmallVec<[usize; 2]>,
    /// If not, those checks have been made, and it only watches whether they were needed.
    are_put_off: bool,
    /// The next request is the one that they would go with.
    are_new: bool,
}

impl CheckingHabit {
    fn needed(&self) -> u16 {
        self.needed.get().max(FIRST_STREAK)
    }
}

impl LateChecks {
    pub fn put_off(&self) -> SmallVec<[usize; 2]> {
        if self.are_put_off { self.slots.clone() } else { SmallVec::new() }
    }
}

impl Transaction {
    /// For a transaction that has yet to lock anything.
    pub fn share_checking_habit(&self, habit: &Rc<CheckingHabit>) {
        if Shortcut::LateChecks.is_on() {
            self.state().attempt.premises.late_checks.habit = Some(habit.clone());
        }
    }
}

impl State {
    /// Comes before its first lock. Other rows of the same table are likely to be next. Only checks that follow
    /// all other premises may be put off, or this request itself could wait with a lock that came too soon.
    pub(super) fn choose_late_checks(&mut self, wanted: &[Wanted]) {
        let (slots, premises) = (self.buffer.slots(), &self.attempt.premises);
        let (Some(habit), [first]) = (&premises.late_checks.habit, wanted) else { return };
        if !self.may_forecast() || self.attempt.staging.is_staged() || !self.savepoints.is_empty() {
            return;
        }
        let may_be_next = |&position: &usize| {
            matches!(slots[position].premise, Some(Premise::Present))
                && slots[position].row.tree == slots[first.position].row.tree
        };
        let last = premises.slots.iter().rev().copied().take_while(may_be_next);
        let chosen = last.filter(|&position| position != first.position).collect();
        let are_put_off = habit.streak.get() >= habit.needed();
        let checks = &mut self.attempt.premises.late_checks;
        (checks.slots, checks.are_put_off, checks.are_new) = (chosen, are_put_off, true);
        mark!(check_is_put_off, !checks.put_off().is_empty());
    }

    /// Comes after locks have been granted.
    #[inline]
    pub(super) fn review_late_checks(&mut self) {
        let LateChecks { habit, slots, .. } = &mut self.attempt.premises.late_checks;
        if let Some(habit) = habit.as_ref().filter(|_| !slots.is_empty()) {
            slots.retain(|it| !self.buffer.slots()[*it].mode.is_some_and(LockMode::writes));
            habit.streak.update(|streak| streak.saturating_add(slots.is_empty().into()));
        }
    }

    /// Comes before each request, and keeps the invariant.
    #[inline]
    pub(super) fn admit_past_late_checks(&mut self, request: &Request) -> Result<()> {
        let LateChecks { habit, slots, are_put_off, are_new } =
            &mut self.attempt.premises.late_checks;
        let Some(habit) = habit.as_ref().filter(|_| !slots.is_empty()) else { return Ok(()) };
        let gives_way = |lock: &KeyLock| matches!(lock.2, Premise::Successor { is_ahead, .. } if is_ahead || !*are_put_off);
        match request {
            Request::Acquire(_) if std::mem::take(are_new) => return Ok(()),
            Request::Acquire(locks) if locks.iter().all(gives_way) => return Ok(()),
            Request::Glance(_) | Request::DrawEarly(_) => return Ok(()),
            _ => {}
        }
        slots.clear();
        habit.streak.set(0);
        if !*are_put_off {
            return Ok(());
        }
        mark!(check_was_put_off_in_vain);
        habit.needed.set(LONGEST_STREAK.min(habit.needed() * GROWTH_OF_STREAK));
        Err(*self.failure.get_or_insert(EngineError::Rerun))
    }
}
