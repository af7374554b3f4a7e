//! The locks of foreign keys, in a transaction that spills.
//!
//! As intents they would have every parent's page written, and keep it from being copied. So they stay in memory while
//! there is room. After that, the parents' whole trees are closed to deleters instead.

use std::collections::BTreeSet;

use tidepool_base::TreeId;

use super::super::{Result, Transaction};
use crate::{LockMode, Request, TableLock, TableLockMode};

/// The space of the table locks that deleters enter, one for each tree.
const DELETIONS: u8 = 0;
/// What they may add to the transaction's memory.
const KEY_SHARE_BYTES: usize = 32 << 20;

impl Transaction {
    /// Comes after a spill, when only the slots that stay in memory are left.
    pub(super) async fn limit_key_shares(&self) -> Result<()> {
        let crowded: BTreeSet<TreeId> = {
            let state = self.state();
            let is_full = state.buffer.footprint()
                >= state.allowance.memory_bytes.saturating_add(KEY_SHARE_BYTES);
            let slots = state.buffer.slots().iter().take_while(|_| is_full);
            slots.filter(|slot| slot.only_shares_key()).map(|slot| slot.row.tree).collect()
        };
        for tree in crowded {
            self.hold_table_lock(deletions_in(tree), TableLockMode::Exclusive, true).await?;
            self.state().spill.as_mut().expect("it is spilling").guarded.insert(tree);
        }
        let mut needless = Vec::new();
        {
            let state = &mut *self.usable_state()?;
            let guarded = &state.spill.as_ref().expect("it is spilling").guarded;
            for position in (0..state.buffer.slots().len()).take_while(|_| !guarded.is_empty()) {
                let slot = state.buffer.slot(position);
                if slot.only_shares_key() && guarded.contains(&slot.row.tree) {
                    needless.push(slot.row.clone());
                    state.buffer.forget_lock(position);
                }
            }
        }
        if !needless.is_empty() {
            self.request(Request::Unlock(needless)).await?;
            // It drops their slots.
            self.send_batches()?;
        }
        Ok(())
    }

    /// Comes before any request. Returns a table lock that must be waited for, if a big transaction has closed it.
    pub(in crate::transaction) fn closed_to_deletion(
        &self,
        request: &Request,
    ) -> Result<Option<TableLock>> {
        let closed = |tree, mode| {
            if mode < LockMode::Update || tree < TreeId::FIRST_UNRESERVED {
                return None;
            }
            let lock = deletions_in(tree);
            self.try_enter(lock).map(|entered| entered.is_none().then_some(lock)).transpose()
        };
        let first = match request {
            Request::Lock { rows, mode, .. } => rows.iter().find_map(|row| closed(row.tree, *mode)),
            Request::LockFirst { tree, mode, .. } => closed(*tree, *mode),
            Request::Acquire(locks) | Request::TryAcquire(locks) => {
                locks.iter().find_map(|(row, mode, _)| closed(row.tree, *mode))
            }
            _ => None,
        };
        first.transpose()
    }
}

fn deletions_in(tree: TreeId) -> TableLock {
    TableLock { space: DELETIONS, id: tree.0 }
}
