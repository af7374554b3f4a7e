//! Adding to a row without locking it: which increments may overlap, and what the transaction has reserved.

use smallvec::SmallVec;
use tidepool_base::{Change, Edits, Increment, Shortcut, TreeId, mark, planted};

use super::buffer::Slot;
use super::{Isolation, Result, Source, State, Transaction};
use crate::{LockMode, Premise, Reply, Request, RowKey};

/// The row's owner keeps each reservation apart, so a transaction that goes on adding to one row locks it.
const MOST_DEFERRED_INCREMENTS: u8 = 250;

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
        if self.usable_state()?.follow_course(row, &increment, is_declared)? {
            return Ok(true);
        }
        self.give_back_spare_values();
        let is_last = std::mem::take(&mut self.state().attempt.is_commit_next);
        self.settle_earlier_requirement(row).await?;
        let is_deferred = self.state().escrow.defers(is_declared);
        let may_add_to = |slot: &Slot| {
            is_deferred
                && slot.is_increment()
                && (1..MOST_DEFERRED_INCREMENTS).contains(&slot.deferred_increments)
        };
        if is_deferred && self.state().buffer.find(row).is_some_and(may_add_to) {
            // A slot has room for one premise.
            self.observe(Source::Rows).await?;
        }
        let (position, mut edits) = {
            let mut state = self.usable_state()?;
            let is_wanted = is_deferred || Shortcut::Escrow.is_on();
            if !is_wanted || !state.may_escrow() || state.awaited.has_any_in(row.tree) {
                return Ok(false);
            }
            if state.escrow.is_lazy() {
                state.turns.note_increment(row.tree);
            }
            let position = state.buffer.touch(row)?;
            let slot = state.buffer.slot(position);
            let (earlier, count) = match slot.newest() {
                _ if slot.mode > Some(LockMode::KeyShare) => return Ok(false),
                None => (Edits::new(), 0),
                Some((_, Change::Edit(edits))) if may_add_to(slot) => {
                    (edits.clone(), slot.deferred_increments)
                }
                Some(_) => return Ok(false),
            };
            slot.deferred_increments = count + u8::from(is_deferred);
            if is_deferred {
                state.escrow.note_deferred(row.tree);
                // In a run that has inherited it, its reservation might have to become a lock.
                state.attempt.waits.note_unrepeatable();
            }
            if count == 0
                && state.may_assume_rows()
                && !state.is_suspect(row)
                && !state.attempt.inheritance.would_count_twice(row)
            {
                let change = Change::Edit(increment.edits.clone());
                state.note_increment(row, &increment, is_declared);
                state.assume(position, Premise::escrow(increment));
                return state.write(position, change).map(|()| true);
            }
            state.note_requested(position);
            (position, earlier)
        };
        increment.edits.iter().for_each(|edit| edit.append_to(&mut edits));
        mark!(last_increment_shares_its_row, is_last && !is_deferred);
        let is_exclusive = !is_deferred && !is_last;
        let is_lazy = !is_deferred
            && (is_exclusive || self.state().turns.are_lacking())
            && self.state().may_book();
        let reserve = if is_lazy {
            self.observe(Source::Rows).await?;
            let premise = self.state().turns.premise(increment.into(), true);
            Request::Acquire(vec![(row.clone(), LockMode::NoKeyUpdate, premise)])
        } else {
            Request::Reserve { row: row.clone(), increment, is_exclusive }
        };
        match Box::pin(self.request(reserve)).await? {
            Reply::Reserved | Reply::Locked(_) => {
                let mut state = self.state();
                state.escrow.note_reserved();
                state.write(position, Change::Edit(edits)).map(|()| true)
            }
            Reply::Refused => Ok(false),
            reply => unreachable!("{reply:?} to a reservation"),
        }
    }
}

impl State {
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
