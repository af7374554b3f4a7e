//! Row locks, and the inserts and checks that take one or assume it.

use std::sync::Arc;

use smallvec::SmallVec;
use tidepool_base::{Change, Edit, Increment, Row, Timestamp, TreeId, planted};

use super::buffer::Slot;
use super::settling::{Sequel, Wanted};
use super::{LockUse, Result, Source, State, Transaction};
use crate::intent::Covered;
use crate::{EngineError, LockMode, LockedRow, Premise, Reply, Request, RowKey, WaitPolicy};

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
pub(super) enum Grant {
    All,
    NotAll,
    /// None, since their rows would take too much memory. A single lock is never refused so.
    TooWide,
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

    /// Returns whether any of the keys is still to be locked.
    pub(super) async fn prepare_to_lock(&self, rows: &[RowKey], mode: LockMode) -> Result<bool> {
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
    pub(super) fn slots_to_lock(&self, rows: &[RowKey], mode: LockMode) -> Result<Vec<usize>> {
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

    /// The strongest lock that the transaction holds on a key.
    pub fn lock_held(&self, row: &RowKey) -> Option<LockMode> {
        self.state().buffer.find(row)?.mode
    }

    /// The newest row at a key that it has locked for writing. `None` if it has not.
    pub fn locked_row(&self, row: &RowKey) -> Option<Option<Row>> {
        let state = self.state();
        let slot = state
            .buffer
            .find(row)
            .filter(|it| it.mode.is_some_and(LockMode::writes) && !it.is_increment())?;
        match slot.newest() {
            Some((_, change)) => Some(own_row(change).cloned()),
            None => Some(slot.stable()?.row.clone()),
        }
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
            assert!(state.savepoints.is_empty() && !state.attempt.premises.has_rows());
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
            if state.is_suspect(row) && state.buffer.slot(position).is_blank() {
                if state.must_not_ask() && state.may_assume_opposite(row) {
                    state.assume_taken(position);
                    return Ok(false);
                }
            } else if state.attempt.may_assume() && state.buffer.slot(position).is_blank() {
                // Values that are left over were drawn ahead of this key's lock. So are the steps of a course taken.
                let is_late = state.attempt.draws.has_spare_values()
                    || state.watch().is_some_and(|it| it.is_ahead());
                state.assume(position, if is_late { Premise::Late } else { Premise::Absent });
                return state.write(position, Change::Put(value)).map(|()| true);
            } else if state.buffer.slot(position).is_only_assumed_free() {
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
        state.attempt.may_assume()
            && state.buffer.find(row).is_none_or(Slot::is_blank)
            && !state.is_suspect(row)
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
        let is_suspect = state.is_suspect(row);
        if is_suspect && state.must_not_ask() && state.may_assume_opposite(row) {
            state.assume_missing(row);
            return Ok(Some(false));
        }
        let (may_assume, now) = (state.may_assume_rows() && !is_suspect, state.buffer.take_step());
        let has_awaited = state.awaited.has_any_in(row.tree);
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
            state.note_requirement(row);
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

    pub(super) async fn lock_at_once(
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
        let lacks_turns = self.state().turns.are_lacking();
        let reply = match lacks_turns {
            false => self.request(Request::Lock { rows, mode, wait }).await?,
            true => match Box::pin(self.lock_without_turns(rows, mode, wait)).await? {
                Some(reply) => reply,
                None => return Ok(Grant::All),
            },
        };
        let answers = match reply {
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
    pub(super) async fn settle_earlier_requirement(&self, row: &RowKey) -> Result<()> {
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
        if rows.first().is_some_and(|first| rows.len() > self.state().locking_paces.of(first.tree))
        {
            return Ok(false);
        }
        let mut wanted = SmallVec::new();
        for row in rows {
            self.settle_earlier_requirement(row).await?;
            let mut state = self.usable_state()?;
            if state.has_spilled || !state.is_untouched(row) || state.awaited.has_any_in(row.tree) {
                return Ok(false);
            }
            wanted.push(Wanted { position: state.buffer.touch(row)?, mode, forecast: None });
        }
        let was_free = |&position: &usize| self.state().buffer.slots()[position].is_blank();
        let fresh: SmallVec<[usize; 8]> =
            wanted.iter().map(|it: &Wanted| it.position).filter(was_free).collect();
        let is_locked = wanted.is_empty() || self.lock_assumed(Sequel::Lock(wanted)).await?;
        self.state().awaited.join(rows);
        Ok(is_locked && self.keep_first_locks(&fresh).await?)
    }
}

impl State {
    pub(super) fn assumes_free_since(&self) -> Option<Timestamp> {
        self.spill.as_ref()?.assumes_free_since()
    }

    pub(super) fn is_untouched(&self, row: &RowKey) -> bool {
        self.buffer.find(row).is_none_or(Slot::is_at_most_required)
    }

    /// Whether locking a row again would tell nothing new, so that no assumption need be settled first.
    fn holds(&self, row: &RowKey, mode: LockMode) -> bool {
        self.spill.is_none()
            && self.buffer.find(row).is_some_and(|slot| {
                slot.mode >= Some(mode.max(LockMode::Share)) && !slot.is_increment()
            })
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
        self.attempt.premises.chain.note_row(&locked);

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
    pub(super) fn is_blank(&self) -> bool {
        self.newest().is_none() && self.mode.is_none() && self.premise.is_none()
    }

    /// A request that was skipped or refused must not make a later lock seem older than it is.
    pub(super) fn forget_vain_request(&mut self) {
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
