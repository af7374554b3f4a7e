//! Taking many locks before their statement comes to the rows, and no more than fit into memory.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidepool_base::{Change, KeyRange, TreeId, mark};

use super::buffer::{Slot, Step};
use super::locks::Grant;
use super::{Result, Source, Transaction};
use crate::{EngineError, LockMode, Request, RowKey, WaitPolicy};

const MAX_BYTES_LOCKED_AHEAD: usize = 4 << 20;
/// Each lock brings its row. So few are asked for at once, until it is known how wide a tree's rows are.
const FIRST_LOCKS_AHEAD: usize = 32;
const GROWTH_OF_LOCKS_AHEAD: usize = 8;

/// A moment among a transaction's writes.
#[derive(Clone, Copy)]
pub struct WriteMark {
    step: Step,
    spilled: Option<(usize, usize)>,
}

/// How many of each tree's rows one request may lock ahead.
#[derive(Default)]
pub(super) struct LockingPaces(BTreeMap<TreeId, usize>);

impl LockingPaces {
    pub fn of(&self, tree: TreeId) -> usize {
        self.0.get(&tree).copied().unwrap_or(FIRST_LOCKS_AHEAD)
    }

    fn note_too_wide(&mut self, tree: TreeId, rows: usize) {
        self.0.insert(tree, rows.div_ceil(GROWTH_OF_LOCKS_AHEAD));
    }

    fn note_granted(&mut self, tree: TreeId, rows: usize, bytes: usize) {
        let (pace, fit) =
            (self.of(tree), MAX_BYTES_LOCKED_AHEAD.saturating_mul(rows) / bytes.max(1));
        let next = pace.max(GROWTH_OF_LOCKS_AHEAD * rows).min(fit.max(1));
        if next != pace {
            self.0.insert(tree, next);
        }
    }
}

impl Transaction {
    /// How many keys of a tree it has touched, unless that is more than `most`.
    pub fn count_touched(&self, tree: TreeId, most: usize) -> Option<usize> {
        let state = &mut *self.state();
        let count = state.buffer.range(tree, &Default::default()).take(most + 1).count();
        let has_spilled = state.spill.as_ref().is_some_and(|spill| spill.has_touched(tree));
        (count <= most && !has_spilled).then_some(count)
    }

    /// Locks many keys in few round trips, so that locking or inserting each costs no request. If the
    /// rows are wide it keeps only the first locks, so the caller must still lock each that it needs.
    pub async fn lock_ahead(&self, rows: &[RowKey], mode: LockMode) -> Result<()> {
        self.lock_while_narrow(rows, mode, WaitPolicy::Wait).await
    }

    /// The same for keys that go with rows which it has just locked ahead. It does not spill those, or each would be asked for again.
    pub async fn lock_further_ahead(&self, rows: &[RowKey], mode: LockMode) -> Result<()> {
        if !rows.is_empty() {
            self.observe(Source::Rows).await?;
            self.lock_in_runs(rows, mode, WaitPolicy::Wait).await?;
        }
        Ok(())
    }

    /// The same for those of the keys that no one else has locked.
    pub async fn lock_free(&self, rows: &[RowKey], mode: LockMode) -> Result<()> {
        self.lock_while_narrow(rows, mode, WaitPolicy::Skip).await
    }

    /// For a statement that is about to take these locks, one turn after another. Takes those of the first turns without a wait,
    /// and returns how many turns have them all. So it never holds a later lock while it waits for an earlier one.
    /// It never spills, since an intent could not be given back: see [`Self::spill_if_due`].
    pub async fn lock_in_turn(&self, turns: &[Vec<(RowKey, LockMode)>]) -> Result<usize> {
        if self.state().attempt.staging.is_staged() {
            return Ok(0);
        }
        let is_held = |(row, mode): &(RowKey, LockMode)| self.lock_held(row) >= Some(*mode);
        let mut wanted = BTreeMap::<(Reverse<LockMode>, TreeId), Vec<RowKey>>::new();
        let lacking = Vec::from_iter(
            turns.iter().map(|it| Vec::from_iter(it.iter().filter(|it| !is_held(it)))),
        );
        // One that it has waited for must first be told from any successor.
        let is_plain =
            |it: &&Vec<&(RowKey, LockMode)>| !it.iter().any(|it| self.has_awaited_in(it.0.tree));
        for (row, mode) in lacking.iter().take_while(is_plain).flatten() {
            wanted.entry((Reverse(*mode), row.tree)).or_default().push(row.clone());
        }
        for ((Reverse(mode), _), rows) in wanted {
            self.observe(Source::Rows).await?;
            self.lock_in_runs(&rows, mode, WaitPolicy::Skip).await?;
        }
        let served = turns.iter().take_while(|turn| turn.iter().all(is_held)).count();
        mark!(locks_are_taken_in_turn, served > 0);
        mark!(later_turns_give_locks_back, served < turns.len());
        let later = lacking[served..].iter().flatten().map(|it| &it.0);
        self.unlock_all_but(&turns[..served], later).await.map(|()| served)
    }

    /// Locks the first of these keys, and none after one that is busy. Each request takes all or none, so no one who tries a lock is
    /// refused for one that is given back.
    pub async fn lock_leading(&self, rows: &[RowKey], mode: LockMode) -> Result<()> {
        if self.state().attempt.staging.is_staged() {
            return Ok(());
        }
        self.observe(Source::Rows).await?;
        let (mut rest, mut count) = (rows, rows.len());
        while count > 1 {
            let positions = self.slots_to_lock(&rest[..count], mode)?;
            match self.lock_at_once(&positions, mode, WaitPolicy::Fail).await {
                Ok(Grant::All) => rest = &rest[count..],
                Ok(_) | Err(EngineError::WouldWait) => count /= 2,
                Err(error) => return Err(error),
            }
            count = count.min(rest.len());
        }
        Ok(())
    }

    /// Leaves each of `rows` with no more of a lock than these turns and its uses need.
    pub async fn unlock_all_but(
        &self,
        turns: &[Vec<(RowKey, LockMode)>],
        rows: impl Iterator<Item = &RowKey>,
    ) -> Result<()> {
        let mut kept = BTreeMap::from_iter(rows.map(|row| (row, None)));
        for (row, mode) in turns.iter().flatten() {
            if let Some(least) = kept.get_mut(row) {
                *least = Some(*mode).max(*least);
            }
        }
        self.unlock_down_to(kept.into_iter()).await
    }

    /// For a moment at which it holds no lock that it may yet give back.
    pub async fn spill_if_due(&self) -> Result<()> {
        if self.is_spill_due() { Box::pin(self.relieve()).await } else { Ok(()) }
    }

    /// Whether it inserts without a request, as a worker may.
    pub fn assumes_new_keys_free(&self) -> bool {
        self.state().assumes_free_since().is_some()
    }

    /// For [`Self::may_have_put_since`].
    pub fn mark_writes(&self) -> WriteMark {
        WriteMark { step: self.next_step(), spilled: self.measure_spilled() }
    }

    /// Its own batches, and the bytes of those and of its workers'.
    fn measure_spilled(&self) -> Option<(usize, usize)> {
        self.state().spill.as_ref().map(|it| (it.count_batches(), it.written_bytes()))
    }

    pub(super) fn count_batches(&self) -> usize {
        self.state().spill.as_ref().map_or(0, |it| it.count_batches())
    }

    /// Whether it may have written a row in the range that `is_such`.
    pub fn may_have_put_since(
        &self,
        mark: WriteMark,
        (tree, range): (TreeId, &KeyRange),
        is_such: impl Fn(&[u8]) -> bool,
    ) -> bool {
        let is_put = |(_, slot): (usize, &Slot)| match slot.newest().filter(|it| it.0 >= mark.step)
        {
            Some((_, Change::Put(row))) => is_such(row),
            other => matches!(other, Some((_, Change::Edit(_)))),
        };
        self.measure_spilled() != mark.spilled || self.state().buffer.range(tree, range).any(is_put)
    }

    /// [`Self::lock_ahead`] for keys to be inserted, except that it may give up if one is taken.
    pub async fn lock_all_to_insert(&self, rows: &[RowKey]) -> Result<()> {
        // A rehearsal's keys may come of stale rows, and so be taken, and be others than its performance's.
        if self.state().attempt.staging.is_staged() {
            return Ok(());
        } else if self.state().assumes_free_since().is_some() {
            return self.spill_if_due().await;
        }
        self.lock_while_narrow(rows, LockMode::NoKeyUpdate, WaitPolicy::UnlessTaken).await
    }

    async fn lock_while_narrow(
        &self,
        rows: &[RowKey],
        mode: LockMode,
        wait: WaitPolicy,
    ) -> Result<()> {
        match self.prepare_to_lock(rows, mode).await? {
            true => self.lock_in_runs(rows, mode, wait).await,
            false => Ok(()),
        }
    }

    /// Locks the rows a run at a time, each as long as the width of the last allows, until they are as
    /// much as it may keep.
    async fn lock_in_runs(
        &self,
        mut rows: &[RowKey],
        mode: LockMode,
        wait: WaitPolicy,
    ) -> Result<()> {
        let (tree, mut fresh, mut bytes) = (rows[0].tree, Vec::new(), 0);
        while !rows.is_empty() && bytes < MAX_BYTES_LOCKED_AHEAD {
            let (pace, seen) = (self.state().locking_paces.of(tree), fresh.len());
            let (run, rest) = rows.split_at(pace.min(rows.len()));
            let positions = self.slots_to_lock(run, mode)?;
            let was_free = |&position: &usize| self.state().buffer.slots()[position].is_blank();
            fresh.extend(positions.iter().copied().filter(was_free));
            match self.lock_at_once(&positions, mode, wait).await? {
                Grant::TooWide => {
                    fresh.truncate(seen);
                    self.state().locking_paces.note_too_wide(tree, run.len());
                    continue;
                }
                Grant::NotAll if wait != WaitPolicy::Skip => break,
                Grant::All | Grant::NotAll => rows = rest,
            }
            let state = &mut *self.state();
            let bytes_of = |&position: &usize| state.buffer.slots()[position].held_bytes();
            let run_bytes: usize = fresh[seen..].iter().map(bytes_of).sum();
            bytes += run_bytes;
            state.locking_paces.note_granted(tree, run.len(), run_bytes);
        }
        self.keep_first_locks(&fresh).await.map(drop)
    }

    /// Only a lock tells how wide its row is. Of those that were taken ahead, this gives back the
    /// last ones if the rows are more than one commit should write. Returns whether it kept all.
    pub(super) async fn keep_first_locks(&self, positions: &[usize]) -> Result<bool> {
        let (mut bytes, mut surplus) = (0, Vec::new());
        for &position in positions {
            let buffer = &mut self.state().buffer;
            let slot = buffer.slot(position);
            if bytes < MAX_BYTES_LOCKED_AHEAD {
                bytes += slot.held_bytes();
            } else if slot.mode.is_some() {
                surplus.push(slot.row.clone());
                buffer.forget_unused(position);
            }
        }
        match surplus.is_empty() {
            true => Ok(true),
            false => self.request(Request::Unlock(surplus)).await.map(|_| false),
        }
    }
}
