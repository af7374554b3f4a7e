//! What a transaction has put off until its commit: checks of foreign keys and of UNIQUE
//! constraints, and constraint triggers.
//!
//! All are in one queue, and are done in its order. Whoever works it off first *claims* all that is
//! due, so that a SET CONSTRAINTS inside a trigger finds only what is left.

use std::collections::BTreeMap;
use std::ops::Range;

use tidepool_types::Value;

use crate::{CatalogSession, Cause, Deferrable, ForeignKey, ObjectId, Obligation, Table};

const CHECKS_AT_ONCE: usize = 1024;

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
    /// Latest last.
    choices: Vec<Choice>,
    has_firings: bool,
    obligation_bytes: usize,
    firing_bytes: usize,
}

enum Work {
    Check(Obligation),
    /// A child was updated or deleted. PostgreSQL checks only a row's last version, so an earlier check that is equal comes here.
    Postponement(Obligation),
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
            Work::Check(obligation) | Work::Postponement(obligation) => obligation.key,
            Work::Firing(firing) => firing.trigger,
        }
    }
}

impl Deferrals {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.choices.is_empty()
    }

    fn pending(&self) -> impl Iterator<Item = &Work> {
        self.queue.iter().filter(|(_, progress)| *progress != Progress::Done).map(|(work, _)| work)
    }

    pub fn unchecked(&self) -> impl Iterator<Item = &Obligation> {
        self.pending().filter_map(|work| match work {
            Work::Check(obligation) => Some(obligation),
            Work::Postponement(_) | Work::Firing(_) => None,
        })
    }

    /// Whether SET CONSTRAINTS has last deferred it, if any has concerned it.
    fn choice_for(&self, constraint: ObjectId) -> Option<bool> {
        let concerns = |choice: &&Choice| choice.constraint.is_none_or(|id| id == constraint);
        self.choices.iter().rfind(concerns).map(|choice| choice.is_deferred)
    }

    fn push(&mut self, work: Work) {
        match &work {
            Work::Check(obligation) | Work::Postponement(obligation) => {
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

    /// Moves the checks that are claimed from `start` on to their last postponements.
    /// A unique key is checked where it was last taken, since it may have been free until then.
    fn postpone_checks(&mut self, start: usize) {
        let Deferrals { queue, claimed, .. } = self;
        let name = |it: &Obligation| (it.key, Table::key_from(&it.reference));
        let mut places = BTreeMap::new();
        for &position in &claimed[start..] {
            if let Work::Postponement(obligation)
            | Work::Check(obligation @ Obligation { cause: Cause::KeyTaken, .. }) =
                &queue[position].0
            {
                places.insert(name(obligation), position);
            }
        }
        if !places.is_empty() {
            claimed[start..].sort_by_cached_key(|&position| match &queue[position].0 {
                Work::Check(check)
                    if matches!(check.cause, Cause::ChildWritten | Cause::KeyTaken) =>
                {
                    places.get(&name(check)).map_or(position, |&place| place.max(position))
                }
                _ => position,
            });
        }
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

    pub fn defer(&self, obligation: Obligation) {
        let deferrals = &mut *self.deferrals.borrow_mut();
        if !matches!(deferrals.queue.last(), Some((Work::Check(last), Progress::Waiting)) if *last == obligation)
        {
            deferrals.push(Work::Check(obligation));
        }
    }

    /// If this check has been deferred, it is not made before what has been deferred so far.
    pub fn postpone(&self, obligation: Obligation) {
        self.deferrals.borrow_mut().push(Work::Postponement(obligation));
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
        let (start, end) = (deferrals.claimed.len(), deferrals.queue.len());
        for position in std::mem::replace(&mut deferrals.first_waiting, end)..end {
            let (work, Progress::Waiting) = &deferrals.queue[position] else { continue };
            if is_ending || deferrals.choice_for(work.constraint()) == Some(false) {
                deferrals.queue[position].1 = Progress::Claimed;
                deferrals.claimed.push(position);
            } else {
                deferrals.first_waiting = deferrals.first_waiting.min(position);
            }
        }
        deferrals.postpone_checks(start);
        Some(Claim(start..deferrals.claimed.len())).filter(|claim| !claim.0.is_empty())
    }

    pub fn take_due(&self, Claim(left): &mut Claim) -> Option<DueWork> {
        let Deferrals { queue, claimed, .. } = &mut *self.deferrals.borrow_mut();
        let mut checks = Vec::new();
        while left.start < left.end && checks.len() < CHECKS_AT_ONCE {
            let (work, progress) = &mut queue[claimed[left.start]];
            if matches!(work, Work::Firing(_)) && !checks.is_empty() {
                break;
            }
            (*progress, left.start) = (Progress::Done, left.start + 1);
            match work {
                Work::Check(obligation) => checks.push(obligation.clone()),
                Work::Postponement(_) => {}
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
