//! A transaction's part in chains: see [`Need::Successor`](crate::Need::Successor).
//!
//! A provisional row is one more assumption, which the commit verifies. So only a transaction that
//! speculates, and can start over from its beginning, may take one.

use tidepool_base::Row;

use super::{Result, State, Transaction};
use crate::{Reply, Request, RowKey};

/// A longer transaction is in no hurry, and would keep its followers waiting.
const MAX_SLOTS: usize = 256;

impl Transaction {
    /// Whether a lock may come with a provisional row, so that preparing a forecast is worthwhile.
    pub fn may_follow(&self) -> bool {
        self.state().may_follow()
    }

    pub(super) async fn leave_chains(&self) -> Result<()> {
        if self.state().is_following || self.state().has_forecast {
            Box::pin(self.request(Request::LeaveChains)).await?;
            let state = &mut *self.state();
            (state.is_following, state.has_forecast) = (false, false);
        }
        Ok(())
    }

    /// The newest committed row at a key that the transaction hasn't touched. It settles nothing
    /// first, so while [`Self::is_unverified`] it is only a hint.
    pub async fn glance(&self, row: &RowKey) -> Result<Option<Row>> {
        if self.usable_state()?.buffer.find(row).is_some() {
            return Ok(None);
        }
        match self.request(Request::Glance(row.clone())).await? {
            Reply::Rows(mut rows) => Ok(rows.pop().flatten()),
            reply => unreachable!("{reply:?} to a read"),
        }
    }
}

impl State {
    pub(super) fn may_follow(&self) -> bool {
        self.speculating
            && self.rerun_point.is_none()
            && self.may_escrow()
            && self.buffer.slots().len() <= MAX_SLOTS
    }
}
