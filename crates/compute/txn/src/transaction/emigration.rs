//! Rows that go to another partition.
//!
//! PostgreSQL follows a row through a change of its key, but not out of its partition: whoever wants to lock the old
//! version gets 40001. So such a move leaves a mark of its own, and no second run hides it.
//!
//! **Invariant.** A statement that has found a row, or waited for it, fails if that mark is newer than that moment
//! (`identity.rs`). One that was turned away may take a snapshot that no longer shows the row, and so asks before it locks any.

use std::collections::BTreeMap;

use tidepool_base::{Timestamp, TreeId};

use super::{Result, Transaction, View};
use crate::{EngineError, LockMode, RowKey};

/// A row that gets a new key after so many, or from a worker, is taken to have emigrated. That may cost its waiters a needless 40001.
const MOST_ORIGINS: usize = 1 << 16;

/// For each row of a partition that the transaction has given another key: the key by which others know it.
#[derive(Default)]
pub(super) struct Origins(BTreeMap<RowKey, RowKey>);

impl Transaction {
    /// For a row that it has just moved within a partition.
    pub fn note_new_key(&self, from: &RowKey, to: RowKey) -> Result<()> {
        let origin = self.state().origins.0.get(from).unwrap_or(from).clone();
        let is_delegate = self.state().spill.as_ref().is_some_and(|it| it.is_delegate());
        if !is_delegate && self.state().origins.0.len() < MOST_ORIGINS {
            self.state().origins.0.insert(to, origin);
            return Ok(());
        }
        self.mark_emigrated(from)
    }

    /// For a row that it has just taken out of its partition.
    pub async fn note_emigration(&self, row: &RowKey) -> Result<()> {
        self.mark_emigrated(row)?;
        let Some(origin) = self.state().origins.0.get(row).cloned() else { return Ok(()) };
        // The change of key may have been rolled back, or have spilled.
        if self.has_spilled() || self.has_marked(&origin, RowKey::MOVED) {
            self.lock_newest(&origin, LockMode::Delete).await?;
        }
        match self.has_marked(&origin, RowKey::MOVED) {
            true => self.mark_emigrated(&origin),
            false => Ok(()),
        }
    }

    fn mark_emigrated(&self, row: &RowKey) -> Result<()> {
        let state = &mut *self.usable_state()?;
        let position = state.buffer.position(row).expect("it is locked");
        state.savepoints.note_touched(position);
        state.buffer.take_step();
        state.buffer.mark(position, RowKey::EMIGRATED);
        Ok(())
    }

    async fn has_emigrated_after(&self, row: &RowKey, since: Timestamp) -> Result<bool> {
        // No one writes the second key, so it is dated by the last deletion that its page has forgotten.
        let keys = [RowKey::EMIGRATED, 0].map(|mark| row.marked(mark));
        match self.last_written(keys.into()).await?[..] {
            [marked, _] if marked <= since => Ok(false),
            [marked, forgotten] if marked > forgotten => Ok(true),
            _ => Err(EngineError::SnapshotTooOld),
        }
    }
}

impl View {
    /// For a locked key of a partition, whose row has moved or been deleted since the snapshot.
    pub async fn expect_no_emigration(&self, row: &RowKey) -> Result<()> {
        if self.were_written([row.marked(RowKey::EMIGRATED)]).await? == [false] {
            return Ok(());
        }
        // The error itself may make it run again.
        if self.transaction().is_unverified() {
            self.note_moved(row);
        }
        Err(EngineError::RowEmigrated)
    }

    /// Whether [`Self::expect_awaited_at_home`] has anything to ask.
    pub fn has_awaited_in_any(&self, is_partition: impl Fn(TreeId) -> bool) -> bool {
        let is_any =
            self.transaction().state().awaited.unasked().any(|it| is_partition(it.row.tree));
        is_any && !self.transaction().is_rehearsing()
    }

    /// Comes before a statement's first lock in these partitions. Fails if a row that it has waited for has left before the snapshot.
    pub async fn expect_awaited_at_home(
        &self,
        is_partition: impl Fn(TreeId) -> bool,
    ) -> Result<()> {
        let transaction = self.transaction();
        self.snapshot().await?;
        let awaited = transaction.state().awaited.ask_about(is_partition);
        for (row, since) in awaited {
            if transaction.has_emigrated_after(&row, since).await? {
                return Err(EngineError::RowEmigrated);
            }
        }
        Ok(())
    }
}
