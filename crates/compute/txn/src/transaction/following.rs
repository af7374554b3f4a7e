//! A transaction's part in chains: see [`Premise::Successor`].
//!
//! A provisional row is one more assumption, which the commit verifies. So only a transaction that
//! speculates may take one.

use tidepool_base::Row;

use super::{Result, State, Transaction};
use crate::{KeyLock, LockMode, LockedRow, Premise, Reply, Request, RowKey};

/// A longer transaction is in no hurry, and would keep its followers waiting.
const MAX_SLOTS: usize = 256;

/// Until it leaves its chains.
#[derive(Default)]
pub(super) struct Chaining {
    is_following: bool,
    has_forecast: bool,
    has_promised: bool,
}

impl Chaining {
    /// Whether it has a row that is provisional, for all it knows.
    pub fn is_following(&self) -> bool {
        self.is_following
    }

    pub fn has_forecast(&self) -> bool {
        self.has_forecast
    }

    /// Whether it has told its followers that it will draw no more before its commit.
    pub fn has_promised(&self) -> bool {
        self.has_promised
    }

    pub fn is_involved(&self) -> bool {
        self.is_following || self.has_forecast || self.has_promised
    }

    /// For locks that it is about to ask for.
    pub fn note_locks(&mut self, locks: &[KeyLock]) {
        self.has_forecast |=
            locks.iter().any(|it| matches!(it.2, Premise::Successor { forecast: Some(_), .. }));
    }

    pub fn note_row(&mut self, locked: &LockedRow) {
        self.is_following |= locked.is_provisional();
    }

    pub fn note_draw(&mut self, is_last: bool) {
        self.has_promised |= is_last;
    }
}

impl Transaction {
    /// Whether preparing a forecast is worthwhile.
    pub fn may_forecast(&self) -> bool {
        self.state().may_forecast()
    }

    /// Whether it has seen a row whose writer isn't known to have committed.
    pub fn is_following(&self) -> bool {
        self.state().attempt.premises.chain.is_following()
    }

    /// The newest committed row at a key that the transaction hasn't touched. It settles nothing
    /// first, so while [`Self::is_unverified`] it is only a hint.
    pub async fn glance(&self, row: &RowKey) -> Result<Option<Row>> {
        if self.usable_state()?.may_have_touched(row) {
            return Ok(None);
        }
        match self.request(Request::Glance(row.clone())).await? {
            Reply::Rows(mut rows) => Ok(rows.pop().flatten()),
            reply => unreachable!("{reply:?} to a read"),
        }
    }
}

impl State {
    fn may_have_touched(&self, row: &RowKey) -> bool {
        self.buffer.find(row).is_some()
            || self.spill.as_ref().is_some_and(|spill| spill.has_touched(row.tree))
    }

    pub(super) fn may_follow(&self) -> bool {
        self.attempt.uses_chains && self.may_lock_out_of_order()
    }

    pub(super) fn may_lock_out_of_order(&self) -> bool {
        self.attempt.is_speculating
            && self.may_escrow()
            && !self.attempt.inheritance.is_heir()
            && self.buffer.slots().len() <= MAX_SLOTS
    }

    /// One that is open to its client would most likely have to withdraw it.
    pub(super) fn may_forecast(&self) -> bool {
        self.may_follow() && self.attempt.uses_forecasts && self.attempt.midway.is_none()
    }

    /// A return to a rerun point in midway must be able to let go of the row altogether.
    pub(super) fn may_follow_on(&self, position: usize, mode: LockMode) -> bool {
        let requested_at = self.buffer.slots()[position].requested_at;
        let is_older =
            self.attempt.midway.zip(requested_at).is_some_and(|(point, at)| at < point.step);
        mode.writes() && mode != LockMode::Delete && !is_older
    }
}
