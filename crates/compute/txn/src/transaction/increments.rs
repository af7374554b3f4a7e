//! Adding to a row without locking it: which increments may overlap, and what the transaction has reserved.
//!
//! A further increment of a row joins the slot's premise, if the last is still only assumed. Otherwise, if it is lazy or deferred, it gets a
//! reservation or a booking of its own. Such a reservation is always a shared one, since the first decides whom the row is kept from.

use std::sync::Arc;

use smallvec::SmallVec;
use tidepool_base::{Change, Edits, Increment, Shortcut, TreeId, mark, planted};

use super::buffer::Slot;
use super::{Isolation, Result, Source, State, Transaction};
use crate::{LockMode, Premise, Reply, Request, RowKey};

/// The row's owner keeps each reservation apart, so a transaction that goes on adding to one row locks it.
const MOST_INCREMENTS_OF_ROW: u8 = 250;

/// Of a slot that is an increment.
#[derive(Clone, Copy, Default)]
pub(super) struct Additions {
    count: u8,
    /// Whether they may overlap with those of open transactions. That is so of none, or all.
    pub are_deferred: bool,
    /// The slot's premise, if it has one, is only for those that came after a reservation.
    pub follow_reservation: bool,
}

/// The setting `tidepool.increments`: which increments of one row may overlap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Increments {
    /// None.
    Locked,
    /// Those of transactions whose commit is in hand.
    #[default]
    Committing,
    /// Also those of open transactions.
    Deferred,
    /// The same, but each takes its turn on the row before its transaction can tell (`turns.rs`).
    Lazy,
}

#[derive(Default)]
pub(super) struct Escrow {
    setting: Increments,
    /// The trees in which it has made a deferred increment, whatever the setting is by now.
    trees_with_deferred: SmallVec<[TreeId; 2]>,
    /// It has rows from a time when the setting was [`Increments::Locked`].
    has_locked_strictly: bool,
    has_reserved: bool,
}

impl Escrow {
    pub fn for_second_run(&self) -> Escrow {
        Escrow { setting: self.setting, ..Escrow::default() }
    }

    /// `is_declared` says that the statement's table has `increments = deferred`.
    pub fn defers(&self, is_declared: bool) -> bool {
        is_declared || self.setting == Increments::Deferred
    }

    pub fn is_lazy(&self) -> bool {
        self.setting == Increments::Lazy
    }

    /// Whether others may have its rows before its commit is durable.
    pub fn may_pass_on(&self) -> bool {
        self.setting != Increments::Locked && !self.has_locked_strictly
    }

    /// Whether any slot may hold a reservation.
    pub fn has_reserved(&self) -> bool {
        self.has_reserved
    }

    pub fn note_reserved(&mut self) {
        self.has_reserved = true;
    }

    pub fn has_deferred(&self) -> bool {
        !self.trees_with_deferred.is_empty()
    }

    pub fn has_deferred_in(&self, tree: TreeId) -> bool {
        self.trees_with_deferred.contains(&tree)
    }

    fn note_deferred(&mut self, tree: TreeId) {
        if !self.has_deferred_in(tree) {
            self.trees_with_deferred.push(tree);
        }
    }
}

impl Transaction {
    pub fn set_increments(&self, setting: Increments) {
        let State { escrow, buffer, .. } = &mut *self.state();
        escrow.has_locked_strictly |=
            escrow.setting == Increments::Locked && !buffer.slots().is_empty();
        escrow.setting = setting;
    }

    /// Whether [`Self::increment`] can succeed at all, so that preparing one is worthwhile.
    pub fn may_escrow(&self) -> bool {
        self.state().may_escrow()
    }

    /// Whether an increment of the row would now be taken for granted. It is not in a run that follows its refusal.
    pub fn may_assume_increment(&self, row: &RowKey) -> bool {
        self.state().may_assume_increment(row)
    }

    /// Whether others may write a row that it has added to, and commit first.
    pub fn shares_rows(&self) -> bool {
        self.state().shares_rows()
    }

    /// Adds to a row without locking or reading it, if the transaction may. If this returns true
    /// the statement has updated one row. If false nothing was done: use an ordinary lock.
    /// `is_declared` says that the statement's table has `increments = deferred`.
    pub async fn increment(
        &self,
        row: &RowKey,
        increment: Increment,
        is_declared: bool,
    ) -> Result<bool> {
        if self.state().turns_down_part(row) {
            return Ok(false);
        } else if self.usable_state()?.follow_course(row, &increment, is_declared)? {
            return Ok(true);
        }
        self.give_back_spare_values();
        let is_last = std::mem::take(&mut self.state().attempt.is_commit_next);
        self.settle_earlier_requirement(row).await?;
        let is_deferred = self.state().escrow.defers(is_declared);
        if self.state().join_premise(row, &increment, is_deferred)? {
            return Ok(true);
        } else if is_deferred && self.state().buffer.find(row).is_some_and(Slot::is_deferred) {
            // A slot has room for one premise.
            self.observe(Source::Rows).await?;
        }
        let (position, edits, is_further) = {
            let mut state = self.usable_state()?;
            let is_wanted = is_deferred || Shortcut::Escrow.is_on();
            if !is_wanted || !state.may_escrow() || state.awaited.has_any_in(row.tree) {
                return Ok(false);
            }
            let position = state.buffer.touch(row)?;
            let slot = &state.buffer.slots()[position];
            let (mut edits, count) = match slot.newest() {
                _ if slot.mode > Some(LockMode::KeyShare) => return Ok(false),
                None => (Edits::new(), 0),
                Some((_, Change::Edit(edits)))
                    if state.may_reserve_again(slot, &increment, is_deferred)
                        && !edits.iter().any(|it| it.overwrites_what_matters_to(&increment)) =>
                {
                    (edits.clone(), slot.additions.count)
                }
                Some(_) => return Ok(false),
            };
            increment.edits.iter().for_each(|edit| edit.append_to(&mut edits));
            mark!(row_is_reserved_again, count > 0 && !is_deferred);
            state.buffer.slot(position).additions = Additions {
                count: count + 1,
                are_deferred: is_deferred,
                follow_reservation: count > 0,
            };
            if is_deferred {
                state.escrow.note_deferred(row.tree);
                // In a run that has inherited it, its reservation might have to become a lock.
                state.attempt.waits.note_unrepeatable();
            }
            if state.may_assume_increment(row) {
                state.note_increment(row, &increment, is_declared);
                state.assume(position, Premise::escrow(increment));
                return state.write(position, Change::Edit(edits)).map(|()| true);
            }
            state.note_requested(position);
            (position, edits, count > 0)
        };
        mark!(last_increment_shares_its_row, is_last && !is_deferred);
        let is_exclusive = !is_deferred && !is_last;
        if is_further {
            // That may take its turns.
            self.observe(Source::Rows).await?;
        }
        let is_lazy = match is_further {
            true => self.state().turns.booking_of(row).is_some(),
            false => {
                !is_deferred
                    && (is_exclusive || self.state().turns.are_lacking())
                    && self.state().may_book()
            }
        };
        let reserve = if is_lazy {
            self.observe(Source::Rows).await?;
            let premise = self.state().turns.premise(increment.into(), !is_further);
            Request::Acquire(vec![(row.clone(), LockMode::NoKeyUpdate, premise)])
        } else {
            let is_exclusive = is_exclusive && !is_further;
            Request::Reserve { row: row.clone(), increment, is_exclusive }
        };
        match Box::pin(self.request(reserve)).await? {
            Reply::Reserved | Reply::Locked(_) => {
                let mut state = self.state();
                state.escrow.note_reserved();
                state.write(position, Change::Edit(edits)).map(|()| true)
            }
            Reply::Refused | Reply::RefusedInPlace => Ok(false),
            reply => unreachable!("{reply:?} to a reservation"),
        }
    }
}

impl Slot {
    fn takes_more(&self, is_deferred: bool) -> bool {
        self.is_increment()
            && self.is_deferred() == is_deferred
            && self.additions.count < MOST_INCREMENTS_OF_ROW
            && (is_deferred || Shortcut::OtherIncrements.is_on())
    }
}

impl State {
    fn may_assume_increment(&self, row: &RowKey) -> bool {
        self.may_assume_rows()
            && !self.is_suspect(row)
            && !self.attempt.inheritance.would_count_twice(row)
    }

    /// Makes one premise of this increment and the row's last, if that is only assumed. Says whether it has.
    #[inline]
    fn join_premise(&mut self, row: &RowKey, next: &Increment, is_deferred: bool) -> Result<bool> {
        let Some(position) = self.buffer.position(row) else { return Ok(false) };
        let slot = &self.buffer.slots()[position];
        let (Some(Premise::Allows { increment, .. }), Some((step, Change::Edit(edits)))) =
            (&slot.premise, slot.newest())
        else {
            return Ok(false);
        };
        // A rollback to a savepoint between them would leave a reservation of another amount than is added.
        let may_join = slot.takes_more(is_deferred)
            && !self.savepoints.any_within(*step, self.buffer.now())
            && self.failure.is_none()
            && self.may_escrow()
            && self.may_assume_increment(row)
            && !edits.iter().any(|it| it.overwrites_what_matters_to(next));
        let fits_booking =
            |both: &Increment| self.turns.booking_of(row).is_none_or(|it| it.then(both).is_some());
        let Some(both) = may_join.then(|| increment.then(next)).flatten().filter(fits_booking)
        else {
            return Ok(false);
        };
        mark!(increments_of_row_are_joined);
        let mut edits = edits.clone();
        next.edits.iter().for_each(|edit| edit.append_to(&mut edits));
        let slot = self.buffer.slot(position);
        slot.premise = Some(Premise::escrow(both));
        slot.additions.count += 1;
        self.end_foresight();
        self.write(position, Change::Edit(edits)).map(|()| true)
    }

    /// Otherwise the row is locked, which costs no more where it is the transaction's alone, and spares later requests.
    fn may_reserve_again(&self, slot: &Slot, next: &Increment, is_deferred: bool) -> bool {
        (is_deferred || self.escrow.is_lazy())
            && slot.premise.is_none()
            && slot.takes_more(is_deferred)
            && (self.turns.booking_of(&slot.row))
                .is_none_or(|it| self.keeps_locks_until_turns() && it.then(next).is_some())
    }

    /// What is asked for an assumed increment of a row that has been reserved or booked before.
    pub(super) fn further_need(
        &self,
        row: &RowKey,
        increment: &Arc<Increment>,
        may_book: bool,
    ) -> Premise {
        match self.turns.booking_of(row) {
            Some(_) if may_book && self.keeps_locks_until_turns() => {
                self.turns.premise(increment.clone(), false)
            }
            // Asking for that takes the turns first.
            booking => {
                Premise::Allows { increment: increment.clone(), is_exclusive: booking.is_some() }
            }
        }
    }

    pub(super) fn shares_rows(&self) -> bool {
        self.escrow.has_deferred() || self.turns.are_lacking()
    }

    pub(super) fn may_escrow(&self) -> bool {
        self.escrow.setting != Increments::Locked
            && !self.has_spilled
            && !(planted!(second_run_locks_its_increments) && self.attempt.inheritance.is_heir())
            && self.isolation == Isolation::ReadCommitted
    }
}
