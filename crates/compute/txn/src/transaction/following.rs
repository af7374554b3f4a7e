//! A transaction's part in chains: see [`Premise::Successor`](crate::Premise::Successor).
//!
//! A provisional row is one more assumption, which the commit verifies. So only a transaction that
//! speculates may take one.

use tidepool_base::Row;

use super::{Result, State, Transaction};
use crate::{LockMode, Reply, Request, RowKey};

/// A longer transaction is in no hurry, and would keep its followers waiting.
const MAX_SLOTS: usize = 256;

impl Transaction {
    /// Whether preparing a forecast is worthwhile.
    pub fn may_forecast(&self) -> bool {
        self.state().may_forecast()
    }

    /// Whether it has seen a row whose writer isn't known to have committed.
    pub fn is_following(&self) -> bool {
        self.state().attempt.premises.is_following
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
            && self.attempt.inherited.is_none()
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
