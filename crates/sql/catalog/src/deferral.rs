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
    /// Nothing is taken out before the commit. An obligation is safe to check whatever was rolled
    /// back, whereas one that held after a savepoint may not hold after a rollback to it.
    pub obligations: Vec<Obligation>,
    /// From SET CONSTRAINTS, latest last: a constraint, or all, and whether it is deferred.
    choices: Vec<(Option<ObjectId>, bool)>,
    /// A rollback takes back both a firing and its having fired.
    firings: Vec<Queued>,
    /// Positions in `firings`, in the order in which they fired.
    fired: Vec<usize>,
    firing_bytes: usize,
}

struct Queued {
    firing: Firing,
    has_fired: bool,
}

/// How long each of the lists was.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DeferralMark {
    choices: usize,
    firings: usize,
    fired: usize,
    firing_bytes: usize,
}

impl Deferrals {
    pub fn is_empty(&self) -> bool {
        self.obligations.is_empty() && self.choices.is_empty() && self.firings.is_empty()
    }

    pub fn mark(&self) -> DeferralMark {
        let (choices, firings, fired) = (self.choices.len(), self.firings.len(), self.fired.len());
        DeferralMark { choices, firings, fired, firing_bytes: self.firing_bytes }
    }

    pub fn rollback_to(&mut self, mark: DeferralMark) {
        for position in self.fired.drain(mark.fired.min(self.fired.len())..) {
            self.firings[position].has_fired = false;
        }
        self.choices.truncate(mark.choices);
        self.firings.truncate(mark.firings);
        self.firing_bytes = mark.firing_bytes;
    }
}

impl CatalogSession {
    pub fn defers(&self, constraint: ObjectId, deferrable: Option<Deferrable>) -> bool {
        deferrable.is_some_and(|initially| {
            let choices = &self.deferrals.borrow().choices;
            let chosen = choices.iter().rfind(|choice| choice.0.is_none_or(|id| id == constraint));
            chosen.map_or(initially == Deferrable::InitiallyDeferred, |choice| choice.1)
        })
    }

    pub fn defer(&self, obligation: Obligation) {
        let obligations = &mut self.deferrals.borrow_mut().obligations;
        if obligations.last() != Some(&obligation) {
            obligations.push(obligation);
        }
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
        let mut due =
            if is_deferred { Vec::new() } else { self.deferrals.borrow().obligations.clone() };
        due.retain(|obligation| constraint.is_none_or(|id| id == obligation.key));
        self.check_references(transaction, &due, context).await?;
        self.deferrals.borrow_mut().choices.push((constraint, is_deferred));
        Ok(())
    }

    /// Whether something that was put off concerns the table. Its definition must not change
    /// before then.
    pub fn has_deferred_on(&self, table: ObjectId) -> bool {
        let (catalog, deferrals) = (self.last_seen(), self.deferrals.borrow());
        let concerns = |obligation: &Obligation| {
            let mut keys =
                catalog.table(obligation.child).into_iter().flat_map(|it| &it.foreign_keys);
            obligation.child == table
                || keys.any(|key| key.id == obligation.key && key.parent == table)
        };
        deferrals.obligations.iter().any(concerns) || self.has_firings_on(table)
    }

    pub fn has_firings_on(&self, table: ObjectId) -> bool {
        self.deferrals.borrow().firings.iter().any(|it| !it.has_fired && it.firing.table == table)
    }
}
