//! Row locks, and the assumptions and reservations that stand in for them.

use std::sync::Arc;

use smallvec::SmallVec;
use tidepool_base::{
    Change, Edit, Edits, Increment, Row, Shortcut, Timestamp, TreeId, mark, planted,
};

use super::buffer::Slot;
use super::{Increments, Isolation, LockUse, Result, Source, State, Transaction};
use crate::intent::Covered;
use crate::{
    EngineError, KeyLock, LockMode, LockedRow, Premise, Reply, Request, RowKey, WaitPolicy,
};

const MAX_BYTES_LOCKED_AHEAD: usize = 4 << 20;
/// Each lock brings its row. So few are asked for at once, until it is known how wide a tree's rows are.
const FIRST_LOCKS_AHEAD: usize = 32;
const GROWTH_OF_LOCKS_AHEAD: usize = 8;
/// The row's owner keeps each reservation apart, so a transaction that goes on adding to one row locks it.
const MOST_DEFERRED_INCREMENTS: u8 = 250;

/// A key that the transaction has locked.
#[derive(Debug, PartialEq, Eq)]
pub struct Locked {
    /// The newest version, counting all of the transaction's own writes.
    pub row: Option<Row>,
    /// Another transaction wrote it after the snapshot, so conditions must be checked again.
    pub changed: bool,
    /// This transaction wrote it after the view began, so the statement has dealt with it.
    pub rewritten: bool,
    pub lock: LockUse,
}

/// What one request has got of the locks that it asked for.
#[derive(PartialEq, Eq)]
enum Grant {
    All,
    NotAll,
    /// None, since their rows would take too much memory. A single lock is never refused so.
    TooWide,
}

/// What comes after the assumptions are settled.
#[derive(PartialEq, Eq)]
pub(super) enum Sequel {
    Unknown,
    /// A read, which may well be of a row that was incremented.
    Read,
    /// A [`Premise::Incumbent`] on each of these, which can share the request.
    Lock(SmallVec<[Wanted; 1]>),
}

#[derive(PartialEq, Eq)]
pub(super) struct Wanted {
    pub position: usize,
    pub mode: LockMode,
    pub forecast: Option<Arc<Increment>>,
}

impl Transaction {
    /// Locks a key and returns its newest row under any isolation level: for unique keys and the
    /// catalog. Statements use [`super::View::lock`]. `changed` is relative to the transaction's
    /// snapshot, and so never set under READ COMMITTED.
    pub async fn lock_newest(&self, row: &RowKey, mode: LockMode) -> Result<Locked> {
        let position = self.acquire(row, mode, WaitPolicy::Wait).await?;
        Ok(self.describe_newest(position.expect("a wait skips nothing"), mode))
    }

    /// Like [`Self::lock_newest`], for a key to be inserted. `None`, and no lock, if others have
    /// locked a row there but not written it.
    pub async fn lock_to_insert(&self, row: &RowKey) -> Result<Option<Locked>> {
        self.approach(std::slice::from_ref(row), false).await?;
        match self.acquire(row, LockMode::NoKeyUpdate, WaitPolicy::UnlessTaken).await? {
            Some(position) => Ok(Some(self.describe_newest(position, LockMode::NoKeyUpdate))),
            None => {
                self.state()
                    .note_check(row.tree, || tidepool_base::KeyRange::only(row.key.clone()));
                Ok(None)
            }
        }
    }

    fn describe_newest(&self, position: usize, mode: LockMode) -> Locked {
        let State { buffer, snapshot, .. } = &mut *self.state();
        let now = buffer.now();
        buffer.slot(position).use_lock(mode, *snapshot, now)
    }

    /// Locks many keys, in one round trip.
    pub async fn lock_all(&self, rows: &[RowKey], mode: LockMode) -> Result<()> {
        if self.prepare_to_lock(rows, mode).await? {
            self.lock_slots(&self.slots_to_lock(rows, mode)?, mode, WaitPolicy::Wait).await?;
        }
        self.rely_on_locks(rows, mode);
        Ok(())
    }

    /// Locks many keys in few round trips, so that locking or inserting each costs no request. If the
    /// rows are wide it keeps only the first locks, so the caller must still lock each that it needs.
    pub async fn lock_ahead(&self, rows: &[RowKey], mode: LockMode) -> Result<()> {
        self.lock_while_narrow(rows, mode, WaitPolicy::Wait).await
    }

    /// The same for those of the keys that no one else has locked.
    pub async fn lock_free(&self, rows: &[RowKey], mode: LockMode) -> Result<()> {
        self.lock_while_narrow(rows, mode, WaitPolicy::Skip).await
    }

    /// The same for keys to be inserted, except that it may give up if one is taken.
    pub async fn lock_all_to_insert(&self, rows: &[RowKey]) -> Result<()> {
        // A rehearsal's keys may come of stale rows, and so be taken, and be others than its performance's.
        if self.state().attempt.staging.is_staged() {
            return Ok(());
        } else if self.state().assumes_free_since().is_some() {
            return if self.is_spill_due() { Box::pin(self.relieve()).await } else { Ok(()) };
        }
        self.lock_while_narrow(rows, LockMode::NoKeyUpdate, WaitPolicy::UnlessTaken).await
    }

    /// Locks the rows a run at a time, each as long as the width of the last allows, until they are as
    /// much as it may keep.
    async fn lock_while_narrow(
        &self,
        mut rows: &[RowKey],
        mode: LockMode,
        wait: WaitPolicy,
    ) -> Result<()> {
        if !self.prepare_to_lock(rows, mode).await? {
            return Ok(());
        }
        let (tree, mut fresh, mut bytes) = (rows[0].tree, Vec::new(), 0);
        while !rows.is_empty() && bytes < MAX_BYTES_LOCKED_AHEAD {
            let (pace, seen) = (self.state().locking_pace(tree), fresh.len());
            let (run, rest) = rows.split_at(pace.min(rows.len()));
            let positions = self.slots_to_lock(run, mode)?;
            let was_free = |&position: &usize| self.state().buffer.slots()[position].is_blank();
            fresh.extend(positions.iter().copied().filter(was_free));
            match self.lock_at_once(&positions, mode, wait).await? {
                Grant::TooWide => {
                    fresh.truncate(seen);
                    self.state()
                        .locking_paces
                        .insert(tree, run.len().div_ceil(GROWTH_OF_LOCKS_AHEAD));
                    continue;
                }
                Grant::NotAll if wait != WaitPolicy::Skip => break,
                Grant::All | Grant::NotAll => rows = rest,
            }
            let state = &mut *self.state();
            let bytes_of = |&position: &usize| state.buffer.slots()[position].held_bytes();
            let run_bytes: usize = fresh[seen..].iter().map(bytes_of).sum();
            bytes += run_bytes;
            let fit = MAX_BYTES_LOCKED_AHEAD.saturating_mul(run.len()) / run_bytes.max(1);
            let next = pace.max(GROWTH_OF_LOCKS_AHEAD * run.len()).min(fit.max(1));
            if next != pace {
                state.locking_paces.insert(tree, next);
            }
        }
        self.keep_first_locks(&fresh).await.map(drop)
    }

    /// Returns whether any of the keys is still to be locked.
    async fn prepare_to_lock(&self, rows: &[RowKey], mode: LockMode) -> Result<bool> {
        let is_held = |row| self.state().holds(row, mode);
        if rows.iter().all(is_held) {
            return self.usable_state().map(|_| false);
        }
        self.observe(Source::Rows).await?;
        if self.is_spill_due() {
            Box::pin(self.relieve()).await?;
        }
        Ok(true)
    }

    /// The positions of those that lack the lock, each once.
    fn slots_to_lock(&self, rows: &[RowKey], mode: LockMode) -> Result<Vec<usize>> {
        let mut positions = Vec::with_capacity(rows.len());
        for row in rows {
            let mut state = self.usable_state()?;
            let position = state.buffer.touch(row)?;
            if state.buffer.slot(position).mode < Some(mode) {
                positions.push(position);
            }
        }
        if !positions.is_sorted_by(|earlier, later| earlier < later) {
            let mut seen = std::collections::BTreeSet::new();
            positions.retain(|position| seen.insert(*position));
        }
        Ok(positions)
    }

    /// Only a lock tells how wide its row is. Of those that were taken ahead, this gives back the
    /// last ones if the rows are more than one commit should write. Returns whether it kept all.
    async fn keep_first_locks(&self, positions: &[usize]) -> Result<bool> {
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

    /// The strongest lock that the transaction holds on a key.
    pub fn lock_held(&self, row: &RowKey) -> Option<LockMode> {
        self.state().buffer.find(row)?.mode
    }

    /// Whether it has locked a key, and found no row there.
    pub fn has_found_free(&self, row: &RowKey) -> bool {
        self.state().buffer.find(row).and_then(Slot::stable).is_some_and(|it| it.row.is_none())
    }

    /// Keeps a lock that it holds until the transaction ends, whatever is rolled back before.
    pub fn keep_lock(&self, row: &RowKey) {
        let buffer = &mut self.state().buffer;
        buffer.slot(buffer.position(row).expect("it is locked")).requested_at = None;
    }

    /// Makes the lock on a key weaker, whoever has asked for it.
    pub async fn weaken(&self, row: &RowKey, mode: LockMode) -> Result<()> {
        {
            let buffer = &mut self.usable_state()?.buffer;
            let slot = buffer.slot(buffer.position(row).expect("it is locked"));
            slot.mode = Some(mode);
            slot.uses.end_above(mode);
        }
        self.request(Request::Weaken(vec![(row.clone(), mode)])).await.map(drop)
    }

    /// Gives up a key that it has locked and not written, however often it has asked for it.
    pub async fn unlock(&self, row: &RowKey) -> Result<()> {
        {
            let buffer = &mut self.usable_state()?.buffer;
            buffer.forget_lock(buffer.position(row).expect("it is locked"));
        }
        self.request(Request::Unlock(vec![row.clone()])).await.map(drop)
    }

    /// Forgets a key unless it is locked, so that a transaction which only holds locks can last for
    /// ever. It must have no writes and no savepoints, since those know slots by position.
    pub async fn forget_unless_locked(&self, row: &RowKey) -> Result<()> {
        let was_requested = {
            let mut state = self.usable_state()?;
            assert!(state.savepoints.is_empty() && state.attempt.premises.slots.is_empty());
            let Some(position) = state.buffer.position(row) else { return Ok(()) };
            let slot = state.buffer.slot(position);
            if !slot.is_blank() {
                return Ok(());
            }
            let was_requested = slot.requested_at.is_some();
            state.buffer.remove(position);
            was_requested
        };
        // A request that was interrupted may have been granted all the same.
        if was_requested {
            self.request(Request::Unlock(vec![row.clone()])).await?;
        }
        Ok(())
    }

    /// Its later writes have this step or a higher one.
    pub fn next_step(&self) -> u64 {
        self.state().buffer.now()
    }

    /// For a key that it has just locked.
    pub fn has_written_since(&self, row: &RowKey, step: u64) -> bool {
        self.state().buffer.find(row).and_then(Slot::newest).is_some_and(|it| it.0 >= step)
    }

    /// Whether it has locked, written or assumed anything of a key.
    pub fn has_touched_key(&self, row: &RowKey) -> bool {
        self.state().buffer.find(row).is_some_and(|slot| !slot.is_blank())
    }

    /// Writes a row if the key is free, waiting for any other writer of it. Returns whether it
    /// was. While speculating it assumes so.
    pub async fn insert(&self, row: &RowKey, value: Row) -> Result<bool> {
        {
            let mut state = self.usable_state()?;
            let position = state.buffer.touch(row)?;
            if state.attempt.may_assume() && state.buffer.slot(position).is_blank() {
                // Values that are left over were drawn ahead of this key's lock.
                let is_late = state.attempt.draws.has_spare_values();
                state.assume(position, if is_late { Premise::Late } else { Premise::Absent });
                return state.write(position, Change::Put(value)).map(|()| true);
            } else if let Some(since) = state.assumes_free_since()
                && state.buffer.slot(position).is_blank()
            {
                state.buffer.slot(position).premise = Some(Premise::AbsentSince(since));
                return state.write(position, Change::Put(value)).map(|()| true);
            }
        }
        let Some(Locked { row: None, changed, .. }) = Box::pin(self.lock_to_insert(row)).await?
        else {
            return Ok(false);
        };
        // The snapshot may still show a row here that another transaction has deleted since. A key
        // holds one row, so the new one would hide it from scans but not from its index entries.
        if changed
            && !planted!(sql_row_counted_twice)
            && Box::pin(self.repeatable_view().get(row)).await?.is_some()
        {
            return Err(EngineError::ConcurrentUpdate);
        }
        self.put(row, value).map(|()| true)
    }

    /// Whether [`Self::insert`] would assume that this key is free.
    pub fn will_assume_free(&self, row: &RowKey) -> bool {
        let state = self.state();
        state.attempt.may_assume() && state.buffer.find(row).is_none_or(Slot::is_blank)
    }

    /// For a key that [`Self::insert`] has found taken. If a SERIALIZABLE transaction had looked in
    /// any of `trees`, and the row came later, no serial order would have met it here.
    pub fn check_duplicate(
        &self,
        row: &RowKey,
        mut trees: impl Iterator<Item = TreeId>,
    ) -> Result<()> {
        let state = self.state();
        let slot = state.buffer.find(row).expect("it was asked for");
        let is_new = slot.mode.is_some() && slot.has_changed_after(state.snapshot);
        match is_new && trees.any(|tree| state.reads.include(tree)) {
            true => Err(EngineError::ReadsChanged),
            false => Ok(()),
        }
    }

    /// Whether [`Self::increment`] can succeed at all, so that preparing one is worthwhile.
    pub fn may_escrow(&self) -> bool {
        self.state().may_escrow()
    }

    /// Adds to a row without locking or reading it, if the transaction may. If this returns true
    /// the statement has updated one row. If false nothing was done: use an ordinary lock.
    /// `is_declared` says that the statement's table has `increments = deferred`.
    pub async fn increment(
        &self,
        row: &RowKey,
        increment: Increment,
        is_declared: bool,
    ) -> Result<bool> {
        self.give_back_spare_values();
        let is_last = std::mem::take(&mut self.state().attempt.is_commit_next);
        self.settle_earlier_requirement(row).await?;
        let is_deferred = is_declared || self.state().increments == Increments::Deferred;
        let may_add_to = |slot: &Slot| {
            is_deferred
                && slot.is_increment()
                && (1..MOST_DEFERRED_INCREMENTS).contains(&slot.deferred_increments)
        };
        if is_deferred && self.state().buffer.find(row).is_some_and(may_add_to) {
            // A slot has room for one premise.
            self.observe(Source::Rows).await?;
        }
        let (position, mut edits) = {
            let mut state = self.usable_state()?;
            let is_wanted = is_deferred || Shortcut::Escrow.is_on();
            if !is_wanted || !state.may_escrow() || state.has_awaited_in(row.tree) {
                return Ok(false);
            }
            let position = state.buffer.touch(row)?;
            let slot = state.buffer.slot(position);
            let (earlier, count) = match slot.newest() {
                _ if slot.mode > Some(LockMode::KeyShare) => return Ok(false),
                None => (Edits::new(), 0),
                Some((_, Change::Edit(edits))) if may_add_to(slot) => {
                    (edits.clone(), slot.deferred_increments)
                }
                Some(_) => return Ok(false),
            };
            slot.deferred_increments = count + u8::from(is_deferred);
            if is_deferred && !state.trees_with_deferred.contains(&row.tree) {
                state.trees_with_deferred.push(row.tree);
            }
            // In a run that has inherited it, its reservation might have to become a lock.
            state.attempt.waits.is_unrepeatable |= is_deferred;
            if count == 0 && state.may_assume_rows() && !state.attempt.would_count_twice(row) {
                let change = Change::Edit(increment.edits.clone());
                state.assume(position, Premise::escrow(increment));
                return state.write(position, change).map(|()| true);
            }
            state.note_requested(position);
            (position, earlier)
        };
        increment.edits.iter().for_each(|edit| edit.append_to(&mut edits));
        mark!(last_increment_shares_its_row, is_last && !is_deferred);
        let is_exclusive = !is_deferred && !is_last;
        let reserve = Request::Reserve { row: row.clone(), increment, is_exclusive };
        match Box::pin(self.request(reserve)).await? {
            Reply::Reserved => {
                let mut state = self.state();
                state.has_reserved = true;
                state.write(position, Change::Edit(edits)).map(|()| true)
            }
            Reply::Refused => Ok(false),
            reply => unreachable!("{reply:?} to a reservation"),
        }
    }

    /// [`super::View::require`], for a check of its own.
    pub async fn require(&self, row: &RowKey) -> Result<bool> {
        self.view().require(row).await
    }

    /// The answer of [`super::View::require`], if it takes no request.
    pub(super) fn require_at_once(
        &self,
        row: &RowKey,
        snapshot: Option<Timestamp>,
    ) -> Result<Option<bool>> {
        let mut state = self.usable_state()?;
        let position = state.buffer.touch(row)?;
        let (may_assume, now) = (state.may_assume_rows(), state.buffer.take_step());
        let has_awaited = state.has_awaited_in(row.tree);
        let slot = state.buffer.slot(position);
        if let Some((_, change)) = slot.newest() {
            return Ok(Some(*change != Change::Delete));
        } else if slot.premise.is_some() {
            return Ok(Some(true));
        } else if has_awaited {
            return Ok(None);
        }
        if may_assume && slot.is_blank() {
            slot.required_at = now;
            state.assume(position, Premise::Present);
            drop(state);
            // The row may turn out to be newer than they are.
            self.give_back_spare_values();
            return Ok(Some(true));
        }
        let is_seen =
            |it: &LockedRow| it.row.is_some() && snapshot.is_none_or(|at| it.changed <= at);
        let is_present = slot.is_known_present || slot.committed().is_some_and(is_seen);
        if is_present {
            slot.uses.add(LockMode::KeyShare);
        }
        Ok(is_present.then_some(true))
    }

    /// Locks one key unless it is locked already. Returns its slot, or `None` if it was skipped.
    pub(super) async fn acquire(
        &self,
        row: &RowKey,
        mode: LockMode,
        wait: WaitPolicy,
    ) -> Result<Option<usize>> {
        if !self.state().holds(row, mode) {
            self.observe(Source::Rows).await?;
        }
        let (position, needed) = {
            let mut state = self.usable_state()?;
            let position = state.buffer.touch(row)?;
            let slot = state.buffer.slot(position);
            let mode = if slot.is_increment() { mode.max(LockMode::NoKeyUpdate) } else { mode };
            let is_known = slot.newest().is_some() || slot.stable().is_some();
            (position, Some(mode).filter(|_| slot.mode < Some(mode) || !is_known))
        };
        if let Some(mode) = needed
            && !self.lock_slots(&[position], mode, wait).await?
        {
            return Ok(None);
        }

        Ok(Some(position))
    }

    /// Asks for locks, remembers their rows, checks what was assumed of them and turns their
    /// increments into whole rows. Returns whether none was skipped.
    pub(super) async fn lock_slots(
        &self,
        positions: &[usize],
        mode: LockMode,
        wait: WaitPolicy,
    ) -> Result<bool> {
        let (mut rest, mut count, mut all_locked) = (positions, positions.len(), true);
        while !rest.is_empty() {
            match self.lock_at_once(&rest[..count], mode, wait).await? {
                Grant::TooWide => count = 1,
                grant => (rest, all_locked) = (&rest[count..], all_locked && grant == Grant::All),
            }
        }
        Ok(all_locked)
    }

    async fn lock_at_once(
        &self,
        positions: &[usize],
        mode: LockMode,
        wait: WaitPolicy,
    ) -> Result<Grant> {
        if positions.is_empty() {
            return Ok(Grant::All);
        }
        let rows: Vec<_> = {
            let mut state = self.usable_state()?;
            let mut key_of = |position| {
                state.note_requested(position);
                state.buffer.slot(position).row.clone()
            };
            positions.iter().copied().map(&mut key_of).collect()
        };
        if self.has_spilled() {
            Box::pin(self.wait_for_batches_with(&rows)).await?;
        }
        let answers = match self.request(Request::Lock { rows, mode, wait }).await? {
            Reply::Locked(answers) => answers,
            Reply::Refused if wait == WaitPolicy::UnlessTaken || positions.len() == 1 => {
                return Ok(Grant::NotAll);
            }
            Reply::Refused => return Ok(Grant::TooWide),
            reply => unreachable!("{reply:?} to a lock"),
        };
        assert_eq!(answers.len(), positions.len());
        let mut grant = Grant::All;
        for (&position, answer) in positions.iter().zip(answers) {
            let Some(locked) = answer else {
                grant = Grant::NotAll;
                continue;
            };
            if !self.state().record_lock(position, mode, locked) {
                return Err(self.fail(EngineError::Rerun));
            }
        }
        Ok(grant)
    }

    /// A stronger lock usually stands in for a foreign key's check that was only assumed. But if a
    /// savepoint lies between them, a rollback needs the weaker lock to go back to.
    #[inline]
    async fn settle_earlier_requirement(&self, row: &RowKey) -> Result<()> {
        let is_earlier = {
            let state = self.state();
            state.savepoints.steps().next_back().is_some_and(|savepoint| {
                state.buffer.find(row).is_some_and(|slot| {
                    matches!(slot.premise, Some(Premise::Present)) && slot.required_at < savepoint
                })
            })
        };
        if is_earlier { self.observe(Source::Rows).await } else { Ok(()) }
    }

    /// Like [`Self::acquire`], but it waits as [`Premise::Incumbent`] does, and skips if refused.
    pub(super) async fn acquire_incumbent(
        &self,
        row: &RowKey,
        mode: LockMode,
        forecast: Option<Increment>,
    ) -> Result<Option<usize>> {
        self.settle_earlier_requirement(row).await?;
        let position = self.usable_state()?.buffer.touch(row)?;
        if mode == LockMode::KeyShare
            || self.has_spilled()
            || !self.state().buffer.slot(position).is_at_most_required()
        {
            return self.acquire(row, mode, WaitPolicy::Skip).await;
        }
        let wanted = Wanted { position, mode, forecast: forecast.map(Arc::new) };
        if !self.lock_assumed(Sequel::Lock([wanted].into())).await? {
            return Ok(None);
        }
        Ok(Some(position))
    }

    /// Locks rows in the order given, each as [`Premise::Incumbent`], in one round trip if none is busy.
    /// Says whether it could, and holds only the first if they are wide. The transaction must have done no more than require them.
    pub async fn lock_incumbents(&self, rows: &[RowKey], mode: LockMode) -> Result<bool> {
        if rows.first().is_some_and(|first| rows.len() > self.state().locking_pace(first.tree)) {
            return Ok(false);
        }
        let mut wanted = SmallVec::new();
        for row in rows {
            self.settle_earlier_requirement(row).await?;
            let mut state = self.usable_state()?;
            if state.has_spilled || !state.is_untouched(row) || state.has_awaited_in(row.tree) {
                return Ok(false);
            }
            wanted.push(Wanted { position: state.buffer.touch(row)?, mode, forecast: None });
        }
        let was_free = |&position: &usize| self.state().buffer.slots()[position].is_blank();
        let fresh: SmallVec<[usize; 8]> =
            wanted.iter().map(|it: &Wanted| it.position).filter(was_free).collect();
        let is_locked = wanted.is_empty() || self.lock_assumed(Sequel::Lock(wanted)).await?;
        // They are one statement's, so a wait for one of them is a wait for all.
        for awaited in self.state().awaited.iter_mut().filter(|it| rows.contains(&it.row)) {
            awaited.behind.take_if(|earlier| rows.contains(earlier));
        }
        Ok(is_locked && self.keep_first_locks(&fresh).await?)
    }

    /// Takes all that was assumed in one request. Returns false if that was refused.
    pub(super) async fn lock_assumed(&self, sequel: Sequel) -> Result<bool> {
        let is_plain =
            matches!(sequel, Sequel::Lock(_)) && !self.state().attempt.staging.is_staged();
        let expected =
            if is_plain { self.state().attempt.draws.expect_after_locks() } else { None };
        if let Some(sequence) = expected {
            Box::pin(self.request_raw(Request::DrawEarly(sequence))).await?;
        }
        let rest = match sequel {
            Sequel::Lock(_) => None,
            Sequel::Read => Some(Sequel::Read),
            Sequel::Unknown => Some(Sequel::Unknown),
        };
        let (positions, needs) = self.state().needs(sequel);
        // A reservation has no mode.
        let mode_of = |(_, mode, premise): &KeyLock| {
            (!matches!(premise, Premise::Allows { .. })).then_some(*mode)
        };
        let modes: SmallVec<[_; 8]> = needs.iter().map(mode_of).collect();

        let (is_wary, schema_version) = (self.state().is_wary(), self.0.engine.schema_version());
        let guarded = self.state().first_guard_judged_late(&positions, &needs);
        let reply = match guarded {
            None if !is_wary => self.request(Request::Acquire(needs)).await,
            Some(last) if !is_wary && rest.is_some() => {
                Box::pin(self.acquire_through(needs, last)).await
            }
            _ => Box::pin(self.acquire_warily(needs)).await,
        };
        let answers = match reply {
            Ok(Reply::Locked(answers)) => answers,
            Ok(Reply::Refused) => return Ok(false),
            Ok(reply) => unreachable!("{reply:?} to locks"),
            Err(error) if self.state().attempt.premises.slots.is_empty() => return Err(error),
            // Even a deadlock or a timeout belongs to the statement that should have taken the
            // lock.
            Err(_) => return Err(self.fail(EngineError::Rerun)),
        };
        let rest = rest.filter(|_| answers.len() < positions.len());
        assert!(rest.is_some() || answers.len() == positions.len());

        let mut all_hold = true;
        for ((position, mode), answer) in positions.into_iter().zip(modes).zip(answers) {
            let mut state = self.state();
            match (mode, answer) {
                (Some(mode), Some(locked)) => all_hold &= state.record_lock(position, mode, locked),
                (Some(mode @ LockMode::NoKeyUpdate), None) => {
                    let absent = LockedRow { row: None, changed: Timestamp::ZERO };
                    all_hold &= state.record_lock(position, mode, absent);
                }
                (Some(mode), None) => {
                    let slot = state.buffer.slot(position);
                    (slot.mode, slot.premise, slot.is_known_present) = (Some(mode), None, true);
                    slot.uses.add(mode);
                }
                (None, _) => {
                    state.buffer.slot(position).premise = None;
                    state.has_reserved = true;
                }
            }
        }
        if !all_hold {
            return Err(self.fail(EngineError::Rerun));
        }
        {
            let State { attempt, buffer, .. } = &mut *self.state();
            attempt.premises.slots.retain(|position| buffer.slots()[*position].premise.is_some());
        }
        let had_premise = self.state().attempt.premises.schema.is_some();
        self.check_schema()?;
        // Others may have taken its forecast before it heard of the grant, and gone on with older definitions than it will.
        let has_forecast = self.state().attempt.premises.has_forecast;
        if has_forecast && !had_premise && self.0.engine.schema_version() != schema_version {
            self.leave_chains().await?;
        }
        match rest {
            Some(sequel) => Box::pin(self.lock_assumed(sequel)).await,
            None => Ok(true),
        }
    }
}

impl State {
    fn assumes_free_since(&self) -> Option<Timestamp> {
        self.spill.as_ref()?.assumes_free_since()
    }

    pub(super) fn is_untouched(&self, row: &RowKey) -> bool {
        self.buffer.find(row).is_none_or(Slot::is_at_most_required)
    }

    /// How many of a tree's rows one request may lock ahead.
    fn locking_pace(&self, tree: TreeId) -> usize {
        self.locking_paces.get(&tree).copied().unwrap_or(FIRST_LOCKS_AHEAD)
    }

    /// Whether locking a row again would tell nothing new, so that no assumption need be settled first.
    fn holds(&self, row: &RowKey, mode: LockMode) -> bool {
        self.spill.is_none()
            && self.buffer.find(row).is_some_and(|slot| {
                slot.mode >= Some(mode.max(LockMode::Share)) && !slot.is_increment()
            })
    }

    pub(super) fn may_escrow(&self) -> bool {
        self.increments != Increments::Locked
            && !self.has_spilled
            && !(planted!(second_run_locks_its_increments) && self.attempt.inherited.is_some())
            && self.isolation == Isolation::ReadCommitted
    }

    fn assume(&mut self, position: usize, premise: Premise) {
        if self.attempt.waits.has_waited && self.attempt.premises.slots.is_empty() {
            self.attempt.waits.premises_from = Some(match premise {
                Premise::Present => self.buffer.slots()[position].required_at,
                _ => self.buffer.now(),
            });
        }
        self.savepoints.note_touched(position);
        self.attempt.premises.has_increment &= !self.attempt.premises.slots.is_empty();
        self.attempt.premises.has_increment |= matches!(premise, Premise::Allows { .. });
        let slot = self.buffer.slot(position);
        slot.forget_vain_request();
        match slot.premise.replace(premise) {
            // The new one implies it, but a rollback of the new one must not release the row.
            Some(Premise::Present) => {
                slot.requested_at = slot.requested_at.or(Some(slot.required_at))
            }
            _ => self.attempt.premises.slots.push(position),
        }
    }

    /// Lets a lock or a draw go ahead of the assumptions, if there are some and all are of inserts.
    /// Then they cost no request of their own, and the commit can keep an early timestamp.
    pub(super) fn leave_inserts_behind(&mut self) -> bool {
        let is_insert = |&position: &usize| {
            matches!(self.buffer.slots()[position].premise, Some(Premise::Absent | Premise::Late))
        };
        let assumed = &self.attempt.premises.slots;
        let may =
            self.may_lock_out_of_order() && !assumed.is_empty() && assumed.iter().all(is_insert);
        for &position in assumed.iter().filter(|_| may) {
            self.buffer.slot(position).premise = Some(Premise::Late);
        }
        may
    }

    /// What settles each assumption, and then what the sequel needs. With their slots.
    fn needs(&mut self, sequel: Sequel) -> (SmallVec<[usize; 8]>, Vec<KeyLock>) {
        // A reservation is passed on sooner than a lock, but must become one before it is read. A
        // place in a chain is passed on sooner still.
        let follows = self.may_follow() && sequel != Sequel::Unknown;
        let reserves = sequel != Sequel::Read && !follows;
        let wanted = if let Sequel::Lock(wanted) = sequel { wanted } else { SmallVec::new() };
        let is_successor = follows
            && !wanted.is_empty()
            && wanted.iter().all(|it| self.may_follow_on(it.position, it.mode));
        // The first inserts are settled all the same: that is where a repeated request is turned
        // away, which should not be after it has joined a chain.
        let has_locks = self.buffer.slots().iter().any(|slot| slot.mode.is_some());
        let is_ahead = is_successor
            && has_locks
            && self.attempt.waits.premises_from.is_none()
            && self.leave_inserts_behind();
        let need_of = |&position: &usize| {
            let slot = &self.buffer.slots()[position];
            let is_exclusive = !slot.is_deferred();
            let premise = match &slot.premise {
                Some(Premise::Present) => {
                    return (slot.row.clone(), LockMode::KeyShare, Premise::Present);
                }
                Some(Premise::Allows { increment, .. }) if reserves || !is_exclusive => {
                    match is_exclusive && self.attempt.increment_habits.expects_read(slot.row.tree)
                    {
                        true => Premise::Incumbent,
                        false => Premise::Allows { increment: increment.clone(), is_exclusive },
                    }
                }
                Some(Premise::Allows { increment, .. })
                    if follows && self.may_follow_on(position, LockMode::NoKeyUpdate) =>
                {
                    Premise::successor(self.may_forecast().then(|| increment.clone()), false)
                }
                Some(Premise::Absent) => Premise::FetchUnlessTaken,
                Some(Premise::Late) => Premise::Late,
                _ => Premise::Incumbent,
            };
            (slot.row.clone(), LockMode::NoKeyUpdate, premise)
        };
        let mut positions =
            if is_ahead { SmallVec::new() } else { self.attempt.premises.slots.clone() };
        // The lock settles a foreign key's check of the same row.
        positions.retain(|assumed| wanted.iter().all(|it| it.position != *assumed));
        let mut needs: Vec<_> = positions.iter().map(need_of).collect();
        for Wanted { position, mode, forecast } in wanted {
            let premise = match is_successor {
                true => Premise::successor(forecast, is_ahead),
                false => Premise::Incumbent,
            };
            needs.push((self.buffer.slot(position).row.clone(), mode, premise));
            positions.push(position);
        }
        self.attempt.premises.has_forecast |=
            needs.iter().any(|it| matches!(it.2, Premise::Successor { forecast: Some(_), .. }));
        positions.iter().for_each(|&position| self.note_requested(position));
        (positions, needs)
    }

    /// A lock dates from the first statement that needed it, however late it is asked for.
    pub(super) fn note_requested(&mut self, position: usize) {
        self.savepoints.note_touched(position);
        let now = self.buffer.take_step();
        let slot = self.buffer.slot(position);
        slot.forget_vain_request();
        slot.requested_at = slot.requested_at.or(slot.first_step()).or(Some(now));
        // Whatever comes of the request, and whether or not it is recorded, a rollback must undo it.
        let before = slot.mode;
        if (before.is_some() || slot.newest().is_some()) && self.may_go_back() {
            self.savepoints.note_upgrade(now, position, before);
        }
    }

    /// Returns false if the row is not as was assumed.
    pub(super) fn record_lock(
        &mut self,
        position: usize,
        mode: LockMode,
        mut locked: LockedRow,
    ) -> bool {
        if let Some(spill) = &mut self.spill
            && let Some(found) = locked.row.take_if(|row| Covered::decode(row).is_some())
        {
            let own = Covered::decode(&found).expect("it was just decoded");
            spill.meet(&own.intents[0]);
            self.buffer.restore(position, &own.intents[0], &spill.undone);
            locked.row = own.row.map(Row::from);
        }
        self.attempt.premises.is_following |= locked.is_provisional();

        let is_unchanged = self.snapshot.is_none_or(|snapshot| locked.changed <= snapshot);
        let slot = self.buffer.slot(position);
        slot.mode = slot.mode.max(Some(mode));
        let sum = match (slot.newest(), &locked.row) {
            (Some((_, Change::Edit(edits))), Some(row)) if mode.writes() => {
                Edit::apply_all(edits, row)
            }
            _ => None,
        };
        let premise = slot.premise.take();
        if sum.is_some() && premise.is_none() && !locked.is_provisional() {
            slot.rebased_at = locked.changed;
        }
        // Any other premise comes with a write, which keeps its lock.
        if let Some(Premise::Present) = premise {
            slot.uses.add(LockMode::KeyShare);
        }
        let holds = match premise {
            None => !slot.is_increment() || !mode.writes() || sum.is_some(),
            Some(Premise::Absent | Premise::Late) => locked.row.is_none() && is_unchanged,
            // A delegate has come to one of its own keys again. Its leader will find the duplicate.
            Some(Premise::AbsentSince(_)) => false,
            Some(Premise::Present) => locked.row.is_some(),
            Some(Premise::Allows { increment, .. }) => sum
                .as_ref()
                .is_some_and(|sum| increment.guards.iter().all(|guard| guard.holds(sum))),
            Some(other) => unreachable!("no statement assumes {other:?}"),
        };
        if let Some((sum, found)) = sum.zip(locked.row.as_ref()) {
            self.buffer.resolve_increment(position, found, sum);
        }
        self.buffer.remember(position, Some(locked));
        holds
    }
}

impl Slot {
    fn is_blank(&self) -> bool {
        self.newest().is_none() && self.mode.is_none() && self.premise.is_none()
    }

    /// A request that was skipped or refused must not make a later lock seem older than it is.
    fn forget_vain_request(&mut self) {
        if self.is_blank() {
            self.requested_at = None;
        }
    }

    /// Whether the transaction has done no more than check a foreign key against the row.
    pub(super) fn is_at_most_required(&self) -> bool {
        self.newest().is_none()
            && self.mode <= Some(LockMode::KeyShare)
            && matches!(self.premise, None | Some(Premise::Present))
    }

    fn has_changed_after(&self, snapshot: Option<Timestamp>) -> bool {
        self.newest().is_none()
            && self.committed().zip(snapshot).is_some_and(|(it, snapshot)| it.changed > snapshot)
    }

    /// For a caller that has got the lock. The row is as seen from a snapshot and a view's step.
    pub(super) fn use_lock(
        &mut self,
        mode: LockMode,
        snapshot: Option<Timestamp>,
        step: u64,
    ) -> Locked {
        let (row, rewritten) = match (self.newest(), self.committed()) {
            (Some((written, change)), _) => (own_row(change).cloned(), *written >= step),
            (None, Some(locked)) => (locked.row.clone(), false),
            (None, None) => unreachable!("a lock is remembered with its row"),
        };
        Locked {
            row,
            changed: self.has_changed_after(snapshot),
            rewritten,
            lock: self.uses.add(mode),
        }
    }
}

/// The row that a write leaves. Increments are turned into rows before anything reads them.
pub(super) fn own_row(change: &Change) -> Option<&Row> {
    match change {
        Change::Put(row) => Some(row),
        Change::Delete => None,
        Change::Edit(_) => unreachable!("an increment is locked before it is read"),
    }
}
