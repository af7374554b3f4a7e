//! Reading rows that the transaction has only added to.

use tidepool_base::{Change, KeyRange, Row, TreeId};

use super::locks::own_row;
use super::{Result, Source, Transaction, View};
use crate::{EngineError, LockMode, RowKey, WaitPolicy};

impl Transaction {
    /// Whether no one else can change the row once it has been read, which makes a reservation a lock.
    pub fn keeps_others_from(&self, row: &RowKey) -> bool {
        let state = self.state();
        let slot = state.buffer.find(row);
        slot.is_some_and(|it| it.newest().is_some() || it.mode >= Some(LockMode::Share))
    }

    /// Whether increments of the row are likely to meet. `is_declared` is as for [`Self::increment`].
    pub fn is_contended(&self, row: &RowKey, is_declared: bool) -> bool {
        let escrow = &self.state().escrow;
        escrow.defers(is_declared) || escrow.is_lazy() || self.0.engine.is_crowded(row)
    }

    /// For an upsert whose increment was refused. It does not mind if the row that it waited for has been replaced.
    pub fn take_any_row_at(&self, row: &RowKey) {
        self.state().awaited.forget(row);
    }
}

impl View {
    /// For a statement with NOWAIT or SKIP LOCKED, which must not wait for those who share a row's increments either.
    /// With [`WaitPolicy::Skip`] it does not see such rows, so it must read that tree only in order to lock it.
    pub fn set_wait_policies(&self, policies: &[(TreeId, WaitPolicy)]) {
        if self.transaction().state().escrow.has_deferred() {
            self.own_state().wait_policies.extend_from_slice(policies);
        }
    }

    fn policy_in(&self, tree: TreeId) -> WaitPolicy {
        let state = self.own_state();
        match state.wait_policies.iter().find(|it| it.0 == tree) {
            None => WaitPolicy::Wait,
            Some(_) if self.is_borrowed => WaitPolicy::Fail,
            Some(&(_, policy)) => policy,
        }
    }

    /// How it sees the transaction's writes to a tree, after [`Self::lock_reserved`].
    pub(super) fn own_rows_in(&self, tree: TreeId) -> impl Fn(&Change) -> Option<&Row> + use<> {
        let skips = self.policy_in(tree) == WaitPolicy::Skip;
        move |change| {
            if skips && matches!(change, Change::Edit(_)) { None } else { own_row(change) }
        }
    }

    /// For a statement that is about to take its snapshot, and may then come to any row of these
    /// trees. Others' increments overlap with deferred ones, so those must become locks first.
    pub async fn lock_deferred_increments(&self, trees: &[TreeId]) -> Result<()> {
        if self.has_snapshot() {
            return Ok(());
        }
        let is_deferred = |tree| self.transaction().state().escrow.has_deferred_in(tree);
        for &tree in
            trees.iter().filter(|&&it| is_deferred(it) && self.transaction().has_touched(it))
        {
            self.transaction().observe(Source::Rows).await?;
            // NOWAIT fails only once it comes to a busy row.
            let policy = match self.policy_in(tree) {
                WaitPolicy::Fail => WaitPolicy::Skip,
                policy => policy,
            };
            Box::pin(self.lock_reserved_with(tree, &KeyRange::default(), policy)).await?;
        }
        Ok(())
    }

    /// Reserved rows have no one value to read until they are locked. That value includes all that
    /// others have added by then, so it does not fit with the other rows of an older snapshot.
    pub(super) async fn lock_reserved(&self, tree: TreeId, range: &KeyRange) -> Result<()> {
        self.lock_reserved_with(tree, range, self.policy_in(tree)).await
    }

    async fn lock_reserved_with(
        &self,
        tree: TreeId,
        range: &KeyRange,
        policy: WaitPolicy,
    ) -> Result<()> {
        let step = self.step();
        let reserved: Vec<usize> = (self.transaction().state().buffer.range(tree, range))
            .filter(|(_, slot)| slot.is_increment() && slot.visible_at(step).is_some())
            .map(|(position, _)| position)
            .collect();
        if !reserved.is_empty() {
            self.transaction().state().attempt.increment_habits.note_read(tree);
        }
        self.transaction().lock_slots(&reserved, LockMode::NoKeyUpdate, policy).await?;
        let is_torn = || {
            let moment = self.moment();
            (self.transaction().state().buffer.range(tree, range))
                .any(|(_, slot)| slot.was_rebased_after(moment) && slot.visible_at(step).is_some())
        };
        if !is_torn() {
            return Ok(());
        }
        self.transaction().settle_guess().await?;
        match is_torn() {
            false => Ok(()),
            // The row was busy while the statement ran.
            true if policy == WaitPolicy::Fail && !self.is_repeatable() => {
                Err(EngineError::WouldWait)
            }
            true => Err(EngineError::ConcurrentUpdate),
        }
    }
}
