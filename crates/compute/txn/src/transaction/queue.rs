//! NOWAIT, and SKIP LOCKED without a round trip for each row that is skipped.

use tidepool_base::{Change, KeyRange, RowBatch, Shortcut, TreeId};
use tidepool_protocol::Taken;

use super::buffer::Slot;
use super::{Isolation, Locked, Result, Transaction, View};
use crate::{EngineError, LockMode, LockedRow, Pick, Premise, Reply, Request, RowKey, WaitPolicy};

/// A key that is free at each probe, and taken again before the lock arrives, is busy enough.
const MOST_LOST_RACES: usize = 32;

/// Has `ask` make a [`Request::Lock`] of the rows, or one of each if they are too wide for that. It `keep`s a part of each answer.
pub async fn lock_at_any_width<T, E>(
    rows: Vec<RowKey>,
    ask: impl AsyncFn(Vec<RowKey>) -> std::result::Result<Reply, E>,
    keep: impl Fn(Option<LockedRow>) -> T,
) -> std::result::Result<Vec<T>, E> {
    let (mut kept, mut count) = (Vec::with_capacity(rows.len()), rows.len());
    while kept.len() < rows.len() {
        match ask(rows[kept.len()..][..count].to_vec()).await? {
            Reply::Locked(answers) => kept.extend(answers.into_iter().map(&keep)),
            Reply::Refused if count > 1 => count = 1,
            reply => unreachable!("{reply:?} to a lock"),
        }
    }
    Ok(kept)
}

impl Transaction {
    /// Comes before its commit. A taker passes the rows of other takers without asking whether those have ended, or each
    /// would wait for all the commits ahead of it. So the rows that stay in their queue first get an ordinary lock too.
    ///
    /// **Invariant.** No one can learn of a taker's end while a row that outlasts it has only a taker's lock. The engine sees
    /// to that for one that does not commit.
    pub(super) async fn own_up_to_taken_rows(&self) {
        let stays = |slot: &&Slot| !matches!(slot.newest(), Some((_, Change::Delete)));
        let lock = |slot: &Slot| {
            Some((slot.row.clone(), slot.mode?.min(LockMode::ForUpdate), Premise::Any))
        };
        let locks: Vec<_> = {
            let state = self.state();
            let taken = state.buffer.slots().iter().filter(|it| it.is_taken && !state.ended);
            taken.filter(stays).filter_map(lock).collect()
        };
        if !locks.is_empty() {
            let request = Request::TryAcquire(locks);
            self.state().attempt.draws.note_request(&request);
            // Whatever fails this has ended its locks, or will fail its commit.
            self.ask_regardless(request).await;
        }
    }
}

impl View {
    /// [`Self::lock`], where the client will learn that the key was busy. A transaction's locks end together, so one
    /// whose release is only on its way does not count. Nor does one that was taken on a guess, behind another that is busy.
    pub async fn lock_for_client(
        &self,
        row: &RowKey,
        mode: LockMode,
        wait: WaitPolicy,
    ) -> Result<Option<Locked>> {
        for _ in 0..MOST_LOST_RACES {
            match self.lock(row, mode, wait).await {
                Ok(None) | Err(EngineError::WouldWait) => {}
                outcome => return outcome,
            }
            if Box::pin(self.probe(vec![row.clone()], mode)).await?[0].is_none() {
                break;
            }
        }
        // The holder has a later version. That of the snapshot is free, and can't be had.
        if self.is_repeatable() && Box::pin(self.is_outdated_for(row, mode)).await? {
            return Err(EngineError::ConcurrentUpdate);
        }
        if wait == WaitPolicy::Fail { Err(EngineError::WouldWait) } else { Ok(None) }
    }

    /// For each key that is free, whether it has a row.
    async fn probe(&self, rows: Vec<RowKey>, mode: LockMode) -> Result<Vec<Option<bool>>> {
        let ask = async |rows| {
            self.transaction().request(Request::Lock { rows, mode, wait: WaitPolicy::Probe }).await
        };
        lock_at_any_width(rows, ask, |found| found.map(|it| it.row.is_some())).await
    }

    /// Whether [`Self::lock_first`] will do for this view. It sees none of the transaction's own rows, and it passes the index entries
    /// that have gone since the snapshot, so that must be a new one.
    pub fn may_lock_first(&self, tree: TreeId) -> bool {
        let transaction = self.transaction();
        Shortcut::QueueHeads.is_on()
            && transaction.isolation() == Isolation::ReadCommitted
            && !self.has_snapshot()
            && !transaction.has_spilled()
            && !transaction.has_touched(tree)
    }

    /// Locks up to `count` of the first free rows that the view sees in a range. Returns them, and the rest of it.
    pub async fn lock_first(
        &self,
        tree: TreeId,
        range: KeyRange,
        mode: LockMode,
        count: u32,
        pick: Pick,
    ) -> Result<(RowBatch, Option<KeyRange>)> {
        let transaction = self.transaction();
        // The statement may have made it spill. It must not take a key that a batch is about to write.
        transaction.wait_for_batches(0).await?;
        let only_looks = pick == Pick::Look;
        let snapshot = self.snapshot().await?;
        let request = Request::LockFirst { tree, range, mode, count, pick, snapshot };
        let reply = transaction.request(request).await?;
        let Reply::Taken(Taken { rows, changed, rest }) = reply else {
            unreachable!("{reply:?} to a taker")
        };
        if only_looks {
            return Ok((rows, rest));
        }
        transaction.state().has_taken = true;
        for ((key, row), changed) in rows.iter().zip(changed) {
            let (at, mut state) = (RowKey { tree, key: key.into() }, transaction.usable_state()?);
            let position = state.buffer.touch(&at)?;
            state.note_requested(position);
            state.record_lock(position, mode, LockedRow { row: Some(row.into()), changed });
            state.buffer.slot(position).is_taken = true;
        }
        Ok((rows, rest))
    }

    /// Whether each key has a row that could be locked at once. One round trip.
    pub async fn are_free(&self, rows: Vec<RowKey>, mode: LockMode) -> Result<Vec<bool>> {
        let transaction = self.transaction();
        // Until a batch has landed, its locks look like another's.
        transaction.wait_for_batches(0).await?;
        let is_own: Vec<_> =
            rows.iter().map(|row| transaction.state().buffer.find(row).is_some()).collect();
        let answers = self.probe(rows, mode).await?;
        Ok(answers
            .into_iter()
            .zip(is_own)
            .map(|(answer, is_own)| is_own || answer == Some(true))
            .collect())
    }
}
