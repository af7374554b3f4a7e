//! A transaction's part in chains: see [`Need::Successor`](crate::Need::Successor).
//!
//! A provisional row is one more assumption, which the commit verifies. So only a transaction that
//! speculates may take one.
//!
//! A follower must not read what its predecessors may yet write, and to wait for them would cost the chain a
//! sync for each link. So where it reads a row by its key, such as a limit or a rate, it *pins* the row with a
//! shared lock. The row then stays as it was read until the predecessors have committed.

use tidepool_base::{Row, TreeId};

use super::{Result, State, Transaction};
use crate::{EngineError, LockMode, Reply, Request, RowKey};

/// A longer transaction is in no hurry, and would keep its followers waiting.
const MAX_SLOTS: usize = 256;
const MAX_PINS_AT_ONCE: usize = 8;

impl Transaction {
    /// Whether preparing a forecast is worthwhile.
    pub fn may_forecast(&self) -> bool {
        self.state().may_forecast()
    }

    /// Whether it has seen a row whose writer isn't known to have committed.
    pub fn is_following(&self) -> bool {
        self.state().is_following
    }

    pub(super) async fn leave_chains(&self) -> Result<()> {
        if self.state().is_following || self.state().has_forecast {
            Box::pin(self.request(Request::LeaveChains)).await?;
            let state = &mut *self.state();
            (state.is_following, state.has_forecast) = (false, false);
        }
        let pins = std::mem::take(&mut self.state().pins);
        self.unlock_all_unused(&pins).await
    }

    /// Comes before a read by a statement that has no snapshot yet. Any row that it can't pin is read
    /// in the ordinary way.
    pub(super) async fn pin(&self, rows: &[RowKey]) -> Result<()> {
        let is_blank = |row: &&RowKey| !self.has_touched_key(row);
        let rows: Vec<_> =
            rows.iter().filter(is_blank).take(MAX_PINS_AT_ONCE + 1).cloned().collect();
        let is_ordinary = |row: &RowKey| row.tree >= TreeId::FIRST_UNRESERVED;
        if !(1..=MAX_PINS_AT_ONCE).contains(&rows.len()) || !rows.iter().all(is_ordinary) {
            return Ok(());
        } else if !self.state().leave_inserts_behind() {
            self.settle().await?;
        }
        let reply = self.request(Request::Pin(rows.clone())).await?;
        let Reply::Locked(answers) = reply else { unreachable!("{reply:?} to pins") };
        if super::spill::has_intents(&answers) {
            return Err(self.fail(EngineError::Rerun));
        }
        let state = &mut *self.state();
        for (row, locked) in rows.into_iter().zip(answers) {
            let Some(locked) = locked else { continue };
            let position = state.buffer.touch(&row)?;
            state.note_requested(position);
            state.record_lock(position, LockMode::Share, locked);
            state.buffer.slot(position).users += 1;
            state.pins.push(row);
        }
        Ok(())
    }

    /// Comes before the rows since the rerun point are unlocked.
    pub(super) async fn unfollow(&self) -> Result<()> {
        Box::pin(self.request(Request::Unfollow)).await?;
        let state = &mut *self.state();
        (state.is_following, state.has_forecast) = (false, false);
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
        self.speculating && self.may_escrow() && self.buffer.slots().len() <= MAX_SLOTS
    }

    pub(super) fn may_pin(&self) -> bool {
        self.is_following
            && self.pinning_habit.is_some()
            && self.may_forecast()
            && !self.staging.is_rehearsal()
    }

    /// One that is open to its client would most likely have to withdraw it.
    pub(super) fn may_forecast(&self) -> bool {
        self.may_follow() && self.rerun_point.is_none()
    }

    /// A return to a rerun point in midway must be able to let go of the row altogether.
    pub(super) fn may_follow_on(&self, position: usize, mode: LockMode) -> bool {
        let requested_at = self.buffer.slots()[position].requested_at;
        let is_older =
            self.rerun_point.zip(requested_at).is_some_and(|(point, at)| at < point.step);
        mode.writes() && mode != LockMode::Delete && !is_older
    }
}
