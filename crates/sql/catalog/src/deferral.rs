//! What a transaction has put off until its commit: checks of foreign keys and of UNIQUE
//! constraints, and constraint triggers.

use tidepool_txn::Transaction;
use tidepool_types::{Context, Result, Value};

use crate::{CatalogSession, Deferrable, ObjectId, Obligation};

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

#[derive(Default)]
pub(crate) struct Deferrals {
    /// Those that have been checked stay, since a rollback to a savepoint may undo what they held by.
    obligations: Vec<Obligation>,
    /// Latest last.
    choices: Vec<Choice>,
    /// A rollback takes back both a firing and its having fired.
    firings: Vec<Queued>,
    /// Positions in `firings`, in the order in which they fired.
    fired: Vec<usize>,
    obligation_bytes: usize,
    firing_bytes: usize,
}

/// What one SET CONSTRAINTS said.
struct Choice {
    /// `None` for all.
    constraint: Option<ObjectId>,
    is_deferred: bool,
    /// How many obligations there were then. Unless it deferred them, it checked its own.
    obligations: usize,
}

impl Choice {
    fn concerns(&self, constraint: ObjectId) -> bool {
        self.constraint.is_none_or(|id| id == constraint)
    }
}

struct Queued {
    firing: Firing,
    has_fired: bool,
}

/// How long each of the lists was.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DeferralMark {
    obligations: usize,
    choices: usize,
    firings: usize,
    fired: usize,
    obligation_bytes: usize,
    firing_bytes: usize,
}

impl Deferrals {
    pub fn is_empty(&self) -> bool {
        self.obligations.is_empty() && self.choices.is_empty() && self.firings.is_empty()
    }

    /// The obligations that no SET CONSTRAINTS has checked.
    pub fn unchecked(&self) -> impl Iterator<Item = &Obligation> {
        let all = self.obligations.iter().enumerate();
        all.filter(|&(position, _)| !self.is_checked(position)).map(|(_, obligation)| obligation)
    }

    fn is_checked(&self, position: usize) -> bool {
        let mut later = self.choices.iter().rev().take_while(|it| position < it.obligations);
        later.any(|choice| !choice.is_deferred && choice.concerns(self.obligations[position].key))
    }

    pub fn mark(&self) -> DeferralMark {
        let (choices, firings, fired) = (self.choices.len(), self.firings.len(), self.fired.len());
        let obligations = self.obligations.len();
        DeferralMark {
            obligations,
            choices,
            firings,
            fired,
            obligation_bytes: self.obligation_bytes,
            firing_bytes: self.firing_bytes,
        }
    }

    pub fn rollback_to(&mut self, mark: DeferralMark) {
        for position in self.fired.drain(mark.fired.min(self.fired.len())..) {
            self.firings[position].has_fired = false;
        }
        self.obligations.truncate(mark.obligations);
        self.choices.truncate(mark.choices);
        self.firings.truncate(mark.firings);
        (self.obligation_bytes, self.firing_bytes) = (mark.obligation_bytes, mark.firing_bytes);
    }
}

impl CatalogSession {
    pub fn defers(&self, constraint: ObjectId, deferrable: Option<Deferrable>) -> bool {
        deferrable.is_some_and(|initially| {
            let choices = &self.deferrals.borrow().choices;
            let chosen = choices.iter().rfind(|choice| choice.concerns(constraint));
            chosen.map_or(initially == Deferrable::InitiallyDeferred, |choice| choice.is_deferred)
        })
    }

    pub fn defer(&self, obligation: Obligation) {
        let deferrals = &mut *self.deferrals.borrow_mut();
        let count = deferrals.obligations.len();
        if deferrals.obligations.last() != Some(&obligation) || deferrals.is_checked(count - 1) {
            deferrals.obligation_bytes += size_of::<Obligation>()
                + obligation.reference.iter().map(Value::size_bytes).sum::<usize>();
            deferrals.obligations.push(obligation);
        }
    }

    /// About how much memory all that was put off holds.
    pub fn deferred_bytes(&self) -> usize {
        let Deferrals { obligation_bytes, choices, firing_bytes, .. } = &*self.deferrals.borrow();
        obligation_bytes + size_of_val(&choices[..]) + firing_bytes
    }

    /// Returns how much memory all the firings hold.
    pub fn defer_firing(&self, firing: Firing) -> usize {
        let deferrals = &mut *self.deferrals.borrow_mut();
        deferrals.firing_bytes += firing.old.size_bytes() + firing.new.size_bytes();
        deferrals.firings.push(Queued { firing, has_fired: false });
        deferrals.firing_bytes
    }

    #[inline]
    pub fn has_firings(&self) -> bool {
        !self.deferrals.borrow().firings.is_empty()
    }

    /// The next firing that is due, of one trigger or of any, at `position` or after it.
    pub fn take_firing(&self, trigger: Option<ObjectId>, position: &mut usize) -> Option<Firing> {
        let Deferrals { firings, fired, .. } = &mut *self.deferrals.borrow_mut();
        let is_due =
            |it: &Queued| !it.has_fired && trigger.is_none_or(|id| id == it.firing.trigger);
        *position += firings.get(*position..)?.iter().position(is_due)?;
        fired.push(*position);
        firings[*position].has_fired = true;
        Some(firings[*position].firing.clone())
    }

    /// SET CONSTRAINTS, for one constraint or for all. The caller fires the triggers.
    pub async fn set_deferred(
        &self,
        transaction: &Transaction,
        constraint: Option<ObjectId>,
        is_deferred: bool,
        context: &Context,
    ) -> Result<()> {
        let obligations = self.deferrals.borrow().obligations.len();
        let choice = Choice { constraint, is_deferred, obligations };
        let is_due = |obligation: &&Obligation| !is_deferred && choice.concerns(obligation.key);
        let due: Vec<_> = self.deferrals.borrow().unchecked().filter(is_due).cloned().collect();
        self.check_references(transaction, &due, context).await?;
        self.deferrals.borrow_mut().choices.push(choice);
        Ok(())
    }

    /// Whether something that was put off concerns the table. Its definition must not change
    /// before then. A child's check concerns its parent only if one of the key's columns `is_changed` there.
    pub fn has_deferred_on(&self, table: ObjectId, is_changed: impl Fn(u16) -> bool) -> bool {
        let (catalog, deferrals) = (self.last_seen(), self.deferrals.borrow());
        let concerns = |obligation: &Obligation| {
            let mut keys =
                catalog.table(obligation.child).into_iter().flat_map(|it| &it.foreign_keys);
            obligation.child == table
                || keys.any(|key| {
                    (key.id, key.parent) == (obligation.key, table)
                        && (obligation.cause != crate::Cause::ChildWritten
                            || key.parent_columns.iter().any(|&column| is_changed(column)))
                })
        };
        deferrals.unchecked().any(concerns) || self.has_firings_on(table)
    }

    pub fn has_firings_on(&self, table: ObjectId) -> bool {
        self.deferrals.borrow().firings.iter().any(|it| !it.has_fired && it.firing.table == table)
    }
}
