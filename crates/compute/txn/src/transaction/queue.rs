//! SKIP LOCKED, without a round trip for each row that is skipped.

use tidepool_base::{KeyRange, RowBatch, Timestamp, TreeId, is_intent};

use super::{Isolation, Result, View};
use crate::{LockMode, LockedRow, Reply, Request, RowKey, WaitPolicy};

impl View {
    /// Whether [`Self::lock_first`] sees all that this view could: the newest rows, and none of the
    /// transaction's own.
    pub fn may_lock_first(&self, tree: TreeId) -> bool {
        let transaction = self.transaction();
        transaction.isolation() == Isolation::ReadCommitted
            && !self.has_snapshot()
            && !transaction.has_spilled()
            && !transaction.has_touched(tree)
    }

    /// Locks up to `count` of the first free rows of a range. Returns them, and the rest of it.
    pub async fn lock_first(
        &self,
        tree: TreeId,
        range: KeyRange,
        mode: LockMode,
        count: u32,
    ) -> Result<(RowBatch, Option<KeyRange>)> {
        let transaction = self.transaction();
        // The statement may have made it spill. It must not take a key that a batch is about to write.
        transaction.wait_for_batches(0).await?;
        let reply = transaction.request(Request::LockFirst { tree, range, mode, count }).await?;
        let Reply::Scanned { rows, rest } = reply else { unreachable!("{reply:?} to a lock") };
        let (mut intents, mut taken) = (Vec::new(), Vec::new());
        transaction.state().has_taken = true;
        for (key, row) in rows.iter() {
            let (at, mut state) = (RowKey { tree, key: key.into() }, transaction.usable_state()?);
            if is_intent(row) {
                intents.push(at);
                continue;
            }
            let position = state.buffer.touch(&at)?;
            // The transaction has this lock itself, even if it has begun to spill meanwhile.
            state.buffer.slot(position).is_spillable = false;
            state.note_requested(position);
            // Any snapshot that is taken after the lock sees this row.
            let locked = LockedRow { row: Some(row.into()), changed: Timestamp::ZERO };
            state.record_lock(position, mode, locked);
            taken.push(position);
        }
        // One from before may not, and only an ordinary lock tells when the row was written.
        if transaction.state().views.iter().any(|view| view.has_own_snapshot()) {
            Box::pin(transaction.lock_slots(&taken, mode, WaitPolicy::Wait)).await?;
        }
        if intents.is_empty() {
            return Ok((rows, rest));
        }
        Ok((Box::pin(self.lock_past_intents(tree, rows, intents, mode)).await?, rest))
    }

    /// The owner took these intents for free rows. Only an ordinary lock tells what they are.
    async fn lock_past_intents(
        &self,
        tree: TreeId,
        rows: RowBatch,
        intents: Vec<RowKey>,
        mode: LockMode,
    ) -> Result<RowBatch> {
        let (transaction, mut taken) = (self.transaction(), RowBatch::default());
        transaction.request_raw(Request::Unlock(intents.clone())).await?;
        // All of them, however wide: one that is not locked will pass for another's.
        let touch = |at| transaction.usable_state()?.buffer.touch(at);
        let positions = intents.iter().map(touch).collect::<Result<Vec<_>>>()?;
        transaction.lock_slots(&positions, mode, WaitPolicy::Skip).await?;
        let mut absent = Vec::new();
        for (key, stored) in rows.iter() {
            let (at, state) = (RowKey { tree, key: key.into() }, transaction.state());
            let locked = state.buffer.find(&at).filter(|slot| slot.mode >= Some(mode));
            match locked.and_then(|slot| slot.committed()).map(|locked| &locked.row) {
                _ if !is_intent(stored) => taken.push(key, stored),
                Some(Some(row)) => taken.push(key, row),
                Some(None) => absent.push(at),
                None => {}
            }
        }
        transaction.unlock_all_unused(&absent).await.map(|()| taken)
    }

    /// Whether the view's snapshot has a row at a key, whatever the transaction has found there.
    pub async fn sees_committed(&self, row: &RowKey) -> Result<bool> {
        let request = Request::Read {
            rows: vec![row.clone()],
            snapshot: self.snapshot().await?,
            is_guess: false,
        };
        let reply = self.transaction().request(request).await?;
        Ok(matches!(reply, Reply::Rows(rows) if rows[0].is_some()))
    }

    /// Whether each key has a row that could be locked at once. One round trip.
    pub async fn are_free(&self, rows: Vec<RowKey>, mode: LockMode) -> Result<Vec<bool>> {
        let transaction = self.transaction();
        // Until a batch has landed, its locks look like another's.
        transaction.wait_for_batches(0).await?;
        let is_own: Vec<_> =
            rows.iter().map(|row| transaction.state().buffer.find(row).is_some()).collect();
        let reply =
            transaction.request(Request::Lock { rows, mode, wait: WaitPolicy::Peek }).await?;
        let Reply::Locked(answers) = reply else { unreachable!("{reply:?} to a lock") };
        let (mut free, mut at_work) = (Vec::with_capacity(answers.len()), Vec::new());
        for (answer, is_own) in answers.into_iter().zip(is_own) {
            free.push(match answer.and_then(|it| it.row) {
                Some(row) => !transaction.is_held_by_intent(&row, mode, &mut at_work).await?,
                None => is_own,
            });
        }
        Ok(free)
    }
}
