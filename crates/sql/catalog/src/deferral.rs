//! What a transaction has put off until its commit: checks of foreign keys and of UNIQUE
//! constraints, and constraint triggers.
//!
//! All are in one queue, and are done in its order. Whoever works it off first *claims* all that is
//! due, so that a SET CONSTRAINTS inside a trigger finds only what is left.
//!
//! As in PostgreSQL, a check is for one version of a row. Whoever replaces that version *withdraws* the check, and
//! asks for another if the new version needs one.

use std::collections::BTreeSet;
use std::ops::Range;

use tidepool_txn::RowKey;
use tidepool_types::Value;

use crate::{CatalogSession, Cause, Deferrable, ForeignKey, ObjectId, Obligation};

const CHECKS_AT_ONCE: usize = 1024;
/// Later checks forget their rows, so that equal ones can be merged.
const MOST_WORK_WITH_ROWS: usize = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Insert,
    Update,
    Delete,
    Truncate,
}

impl Event {
    pub fn name(self) -> &'static str {
        match self {
            Event::Insert => "INSERT",
            Event::Update => "UPDATE",
            Event::Delete => "DELETE",
            Event::Truncate => "TRUNCATE",
        }
    }
}

/// One call of a constraint trigger. Rows are records, or else NULL.
#[derive(Clone, Debug)]
pub struct Firing {
    pub table: ObjectId,
    pub trigger: ObjectId,
    pub event: Event,
    pub old: Value,
    pub new: Value,
}

impl Claim {
    pub fn remaining(&self) -> usize {
        self.0.len()
    }
}

/// What is next to be done of a [`Claim`].
pub enum DueWork {
    Checks(Vec<Obligation>),
    Firing(Firing),
}

/// Work that one caller has undertaken to do.
pub struct Claim(Range<usize>);

#[derive(Default)]
pub(crate) struct Deferrals {
    /// What is done stays, since a rollback to a savepoint may undo the doing.
    queue: Vec<(Work, Progress)>,
    /// Nothing before this position is waiting.
    first_waiting: usize,
    /// Positions in the queue, in the order in which they are done.
    claimed: Vec<usize>,
    /// The constraint, row and position of all work that names a row.
    by_row: BTreeSet<(ObjectId, RowKey, usize)>,
    /// Latest last.
    choices: Vec<Choice>,
    has_firings: bool,
    obligation_bytes: usize,
    firing_bytes: usize,
}

enum Work {
    /// With the row that was written, if that is known.
    Check(Obligation, Option<Box<RowKey>>),
    /// Of the row's earlier checks for this constraint.
    Withdrawal(ObjectId, Box<RowKey>),
    Firing(Box<Firing>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Waiting,
    Claimed,
    Done,
}

/// What one SET CONSTRAINTS said.
struct Choice {
    /// `None` for all.
    constraint: Option<ObjectId>,
    is_deferred: bool,
}

/// How long each of the lists was.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DeferralMark {
    queue: usize,
    claimed: usize,
    choices: usize,
    has_firings: bool,
    obligation_bytes: usize,
    firing_bytes: usize,
}

impl Work {
    fn constraint(&self) -> ObjectId {
        match self {
            Work::Check(obligation, _) => obligation.key,
            Work::Withdrawal(constraint, _) => *constraint,
            Work::Firing(firing) => firing.trigger,
        }
    }

    fn entry_by_row(&self, position: usize) -> Option<(ObjectId, RowKey, usize)> {
        let (Work::Check(_, Some(row)) | Work::Withdrawal(_, row)) = self else { return None };
        Some((self.constraint(), RowKey::clone(row), position))
    }

    /// Nothing tells whether PostgreSQL would make such a check here, or later, or not at all.
    fn has_forgotten_row(&self) -> bool {
        matches!(self, Work::Check(it, None) if matches!(it.cause, Cause::ChildWritten | Cause::KeyTaken))
    }
}

/// It is then made last. A child may have moved unnoticed, and left its place to the row that withdrew the check.
fn outlasts_withdrawal(check: &Obligation) -> bool {
    check.cause == Cause::ChildWritten
}

impl Deferrals {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.choices.is_empty()
    }

    fn pending(&self) -> impl Iterator<Item = &Work> {
        self.queue.iter().filter(|(_, progress)| *progress != Progress::Done).map(|(work, _)| work)
    }

    pub fn unchecked(&self) -> impl Iterator<Item = &Obligation> {
        self.queue.iter().enumerate().filter_map(|(position, it)| match it {
            (Work::Check(check, _), Progress::Waiting | Progress::Claimed) => {
                (outlasts_withdrawal(check) || !self.is_withdrawn(position)).then_some(check)
            }
            _ => None,
        })
    }

    /// Whether SET CONSTRAINTS has last deferred it, if any has concerned it.
    fn choice_for(&self, constraint: ObjectId) -> Option<bool> {
        let concerns = |choice: &&Choice| choice.constraint.is_none_or(|id| id == constraint);
        self.choices.iter().rfind(concerns).map(|choice| choice.is_deferred)
    }

    fn push(&mut self, work: Work) {
        if let Some(entry) = work.entry_by_row(self.queue.len()) {
            self.obligation_bytes += 2 * (size_of_val(&entry) + entry.1.key.len());
            self.by_row.insert(entry);
        }
        match &work {
            Work::Withdrawal(..) => {}
            Work::Check(obligation, _) => {
                self.obligation_bytes += size_of::<(Work, Progress)>()
                    + obligation.reference.iter().map(Value::size_bytes).sum::<usize>();
            }
            Work::Firing(firing) => {
                self.firing_bytes += firing.old.size_bytes() + firing.new.size_bytes();
                self.has_firings = true;
            }
        }
        self.queue.push((work, Progress::Waiting));
    }

    fn last_position_of(&self, constraint: ObjectId, row: &RowKey) -> Option<usize> {
        let last = self.by_row.range(..(constraint, row.clone(), usize::MAX)).next_back()?;
        (last.0 == constraint && last.1 == *row).then_some(last.2)
    }

    fn is_withdrawn(&self, position: usize) -> bool {
        let Some(from) = self.queue[position].0.entry_by_row(position + 1) else { return false };
        let to = (from.0, from.1.clone(), usize::MAX);
        self.by_row.range(from..to).any(|it| matches!(self.queue[it.2].0, Work::Withdrawal(..)))
    }

    /// Says whether there was any.
    fn claim(&mut self, is_due: impl Fn(&Deferrals, &Work) -> bool) -> bool {
        let (start, end) = (self.claimed.len(), self.queue.len());
        for position in std::mem::replace(&mut self.first_waiting, end)..end {
            let (work, Progress::Waiting) = &self.queue[position] else { continue };
            if is_due(self, work) {
                self.queue[position].1 = Progress::Claimed;
                self.claimed.push(position);
            } else {
                self.first_waiting = self.first_waiting.min(position);
            }
        }
        self.claimed.len() > start
    }

    pub fn mark(&self) -> DeferralMark {
        DeferralMark {
            queue: self.queue.len(),
            claimed: self.claimed.len(),
            choices: self.choices.len(),
            has_firings: self.has_firings,
            obligation_bytes: self.obligation_bytes,
            firing_bytes: self.firing_bytes,
        }
    }

    pub fn rollback_to(&mut self, mark: DeferralMark) {
        self.first_waiting = self.first_waiting.min(mark.queue);
        for position in self.claimed.drain(mark.claimed.min(self.claimed.len())..) {
            self.queue[position].1 = Progress::Waiting;
            self.first_waiting = self.first_waiting.min(position);
        }
        for (position, (work, _)) in self.queue.iter().enumerate().skip(mark.queue) {
            if let Some(entry) = work.entry_by_row(position) {
                self.by_row.remove(&entry);
            }
        }
        self.queue.truncate(mark.queue);
        self.choices.truncate(mark.choices);
        self.has_firings = mark.has_firings;
        (self.obligation_bytes, self.firing_bytes) = (mark.obligation_bytes, mark.firing_bytes);
    }
}

impl CatalogSession {
    pub fn defers(&self, constraint: ObjectId, deferrable: Option<Deferrable>) -> bool {
        deferrable.is_some_and(|initially| {
            let chosen = self.deferrals.borrow().choice_for(constraint);
            chosen.unwrap_or(initially == Deferrable::InitiallyDeferred)
        })
    }

    /// For a constraint that has been deferred earlier in the transaction.
    pub fn still_defers(&self, constraint: ObjectId) -> bool {
        self.defers(constraint, Some(Deferrable::InitiallyDeferred))
    }

    /// Whether a check that comes after so much more work may still name its row.
    pub fn has_room_for_row(&self, after: usize) -> bool {
        self.deferrals.borrow().queue.len() + after < MOST_WORK_WITH_ROWS
    }

    pub fn defer(&self, obligation: Obligation, row: Option<Box<RowKey>>) {
        let deferrals = &mut *self.deferrals.borrow_mut();
        if row.is_some()
            || !matches!(deferrals.queue.last(), Some((Work::Check(last, None), Progress::Waiting)) if *last == obligation)
        {
            deferrals.push(Work::Check(obligation, row));
        }
    }

    /// For a row that has been updated or deleted. Says whether it had a check to come, which the caller must then replace.
    pub fn withdraw_check(&self, constraint: ObjectId, row: &RowKey) -> bool {
        let deferrals = &mut *self.deferrals.borrow_mut();
        let is_unchecked = deferrals.last_position_of(constraint, row).is_some_and(|last| {
            matches!(
                deferrals.queue[last],
                (Work::Check(..), Progress::Waiting | Progress::Claimed)
            )
        });
        if is_unchecked {
            deferrals.push(Work::Withdrawal(constraint, Box::new(row.clone())));
        }
        is_unchecked
    }

    /// Whether any of a constraint's checks has named its row.
    pub fn has_checks_of_rows(&self, constraint: ObjectId) -> bool {
        self.deferrals.borrow().by_row.iter().any(|it| it.0 == constraint)
    }

    /// About how much memory all that was put off holds.
    pub fn deferred_bytes(&self) -> usize {
        let Deferrals { obligation_bytes, choices, firing_bytes, .. } = &*self.deferrals.borrow();
        obligation_bytes + size_of_val(&choices[..]) + firing_bytes
    }

    /// Returns how much memory all the firings hold.
    pub fn defer_firing(&self, firing: Firing) -> usize {
        let deferrals = &mut *self.deferrals.borrow_mut();
        deferrals.push(Work::Firing(Box::new(firing)));
        deferrals.firing_bytes
    }

    #[inline]
    pub fn has_firings(&self) -> bool {
        self.deferrals.borrow().has_firings
    }

    /// SET CONSTRAINTS, for one constraint or for all. The caller does the work that falls due.
    pub fn set_deferred(&self, constraint: Option<ObjectId>, is_deferred: bool) {
        self.deferrals.borrow_mut().choices.push(Choice { constraint, is_deferred });
    }

    /// Claims the work that is no longer deferred, or all if the transaction `is_ending`. `None` if there is none.
    pub fn claim_deferred(&self, is_ending: bool) -> Option<Claim> {
        let deferrals = &mut *self.deferrals.borrow_mut();
        let start = deferrals.claimed.len();
        let is_due = |all: &Deferrals, work: &Work| {
            is_ending || all.choice_for(work.constraint()) == Some(false)
        };
        // A check that has forgotten its row comes after all triggers, so that it never fails too early.
        let is_in_turn = |all: &Deferrals, work: &Work| {
            is_due(all, work) && !(all.has_firings && work.has_forgotten_row())
        };
        (deferrals.claim(is_in_turn) || deferrals.claim(is_due))
            .then_some(Claim(start..deferrals.claimed.len()))
    }

    /// OLD and NEW of up to so many of the next such firings in a claim.
    pub fn rows_due(&self, claim: &Claim, kind: (ObjectId, Event), most: usize) -> Vec<[Value; 2]> {
        let deferrals = self.deferrals.borrow();
        let next = deferrals.claimed[claim.0.clone()].iter().take(8 * most);
        let rows = next.filter_map(|&position| match &deferrals.queue[position].0 {
            Work::Firing(it) if (it.trigger, it.event) == kind => {
                Some([it.old.clone(), it.new.clone()])
            }
            _ => None,
        });
        rows.take(most).collect()
    }

    pub fn take_due(&self, Claim(left): &mut Claim) -> Option<DueWork> {
        let deferrals = &mut *self.deferrals.borrow_mut();
        let mut checks = Vec::new();
        while left.start < left.end && checks.len() < CHECKS_AT_ONCE {
            let position = deferrals.claimed[left.start];
            let (work, progress) = &mut deferrals.queue[position];
            if matches!(work, Work::Firing(_)) && !checks.is_empty() {
                break;
            }
            (*progress, left.start) = (Progress::Done, left.start + 1);
            match &deferrals.queue[position].0 {
                Work::Check(it, _) if deferrals.is_withdrawn(position) => {
                    if outlasts_withdrawal(it) {
                        deferrals.push(Work::Check(it.clone(), None));
                    }
                }
                Work::Check(obligation, _) => checks.push(obligation.clone()),
                Work::Withdrawal(..) => {}
                Work::Firing(firing) => return Some(DueWork::Firing(Firing::clone(firing))),
            }
        }
        (!checks.is_empty()).then_some(DueWork::Checks(checks))
    }

    /// Whether something that was put off concerns the table. Its definition must not change
    /// before then. A child's check concerns its parent only if one of the key's columns `is_changed` there.
    pub fn has_deferred_on(&self, table: ObjectId, is_changed: impl Fn(u16) -> bool) -> bool {
        self.has_firings_on(table)
            || self.has_unchecked(|obligation, key| {
                obligation.child == table
                    || key.is_some_and(|key| {
                        key.parent == table
                            && (obligation.cause != Cause::ChildWritten
                                || key.parent_columns.iter().any(|&column| is_changed(column)))
                    })
            })
    }

    /// Whether a write to this very table has put off a trigger or the check of a foreign key.
    pub fn has_events_on(&self, table: ObjectId) -> bool {
        self.has_firings_on(table)
            || self.has_unchecked(|obligation, key| match obligation.cause {
                Cause::ChildWritten => obligation.child == table,
                _ => key.is_some_and(|key| key.parent == table),
            })
    }

    fn has_unchecked(&self, counts: impl Fn(&Obligation, Option<&ForeignKey>) -> bool) -> bool {
        let catalog = self.last_seen();
        self.deferrals.borrow().unchecked().any(|obligation| {
            let mut keys =
                catalog.table(obligation.child).into_iter().flat_map(|it| &it.foreign_keys);
            counts(obligation, keys.find(|key| key.id == obligation.key))
        })
    }

    pub fn has_firings_on(&self, table: ObjectId) -> bool {
        let is_on_table = |work: &Work| matches!(work, Work::Firing(it) if it.table == table);
        self.has_firings() && self.deferrals.borrow().pending().any(is_on_table)
    }
}
