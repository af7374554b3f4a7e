//! Telling a row from another that has taken its key.
//!
//! A row that leaves its key leaves a mark there ([`Transaction::delete_and_mark`]). The rule is that a statement
//! which has found a row, or waited for one, goes on only if no mark of that key is newer than that moment.
//!
//! Usually the moment is its snapshot. One that waits without a snapshot is turned away when a deleter comes, and
//! takes one then. Nothing bounds how late that is, so the reply says since when it has waited ([`Awaited`]). That
//! stays with the transaction, and with its next run, until the key is locked or the statement ends. If a mark lies between then and the
//! snapshot, or the page can no longer tell, the statement fails with 40001.

use tidepool_base::{Timestamp, TreeId};

use super::{Locked, Result, State, Transaction, View};
use crate::{Awaited, EngineError, LockMode, LockedRow, Reply, Request, RowKey, WaitPolicy};

fn marks_of(row: &RowKey) -> [RowKey; 2] {
    [RowKey::MOVED, RowKey::DELETED].map(|mark| row.marked(mark))
}

/// Those that a change leaves if it conflicts with [`LockMode::KeyShare`].
fn marks_against_key_share(row: &RowKey) -> [RowKey; 4] {
    [RowKey::MOVED, RowKey::DELETED, RowKey::RENAMED, RowKey::SEIZED].map(|mark| row.marked(mark))
}

/// The rows that it has waited for without a snapshot, and has yet to lock.
#[derive(Default)]
pub(super) struct AwaitedRows {
    all: Vec<Awaited>,
    /// The waits of which this run has asked whether their row has emigrated. Later statements have not waited for those.
    asked: Vec<(RowKey, Timestamp)>,
    /// Those of statements that have ended. Only a second run of those has waited for them.
    past: Vec<Awaited>,
}

/// The waits that a transaction had as a statement began.
pub struct EarlierWaits(Box<[Awaited]>);

impl AwaitedRows {
    fn in_tree(&self, tree: TreeId) -> impl Iterator<Item = &Awaited> + Clone {
        self.all.iter().filter(move |it| it.row.tree == tree && it.behind.is_none())
    }

    /// If so, it locks none of the tree's rows by a shortcut.
    pub fn has_any_in(&self, tree: TreeId) -> bool {
        self.in_tree(tree).next().is_some()
    }

    pub fn add(&mut self, awaited: Option<Awaited>) {
        self.all.extend(awaited);
    }

    pub fn forget(&mut self, row: &RowKey) {
        self.all.retain(|it| it.row != *row);
    }

    /// For one statement's rows. A wait for one of them is a wait for all.
    pub fn join(&mut self, rows: &[RowKey]) {
        for awaited in self.all.iter_mut().filter(|it| rows.contains(&it.row)) {
            awaited.behind.take_if(|earlier| rows.contains(earlier));
        }
    }

    /// To be turned away is to be refused, for all but this.
    #[inline]
    pub fn note_reply(&mut self, reply: Reply) -> Reply {
        let Reply::TurnedAway(awaited) = reply else { return reply };
        self.all.retain(|it| it.behind.is_none());
        self.all.extend(awaited);
        Reply::Refused
    }

    pub fn unasked(&self) -> impl Iterator<Item = &Awaited> {
        let was_asked = |it: &Awaited| {
            self.asked.iter().any(|(row, since)| *row == it.row && *since == it.since)
        };
        self.all.iter().filter(move |it| it.behind.is_none() && !was_asked(it))
    }

    pub fn ask_about(&mut self, is_meant: impl Fn(TreeId) -> bool) -> Vec<(RowKey, Timestamp)> {
        let meant = self.unasked().filter(|it| is_meant(it.row.tree));
        let waits = Vec::from_iter(meant.map(|it| (it.row.clone(), it.since)));
        self.asked.extend_from_slice(&waits);
        waits
    }

    /// For a second run.
    pub fn ask_again(&mut self) {
        self.asked.clear();
        self.all.append(&mut self.past);
    }

    /// Forgets the waits for this row, and returns the earliest.
    fn take(&mut self, row: &RowKey) -> Option<Awaited> {
        self.all
            .extract_if(.., |it| it.row == *row && it.behind.is_none())
            .min_by_key(|it| it.since)
    }

    /// Since when it has waited in this row's tree, if that was only for other rows.
    fn since_for_others_than(&self, row: &RowKey) -> Option<Timestamp> {
        let awaited = self.in_tree(row.tree);
        let is_another = awaited.clone().all(|it| it.row != *row);
        awaited.map(|it| it.since).min().filter(|_| is_another)
    }
}

impl Transaction {
    pub fn has_awaited_in(&self, tree: TreeId) -> bool {
        self.state().awaited.has_any_in(tree)
    }

    /// For a row that it has updated, and that gives up a key of a unique index. The lock turns away those who
    /// wait for the row, and the mark those whose place in the queue has gone with an eviction.
    pub async fn rename(&self, row: &RowKey) -> Result<()> {
        self.lock_newest(row, LockMode::Delete).await?;
        let buffer = &mut self.state().buffer;
        buffer.mark(buffer.position(row).expect("it is locked"), RowKey::RENAMED);
        Ok(())
    }

    /// For a table's row that it has just updated. As in PostgreSQL, that counts as a change of key if the lock does.
    pub fn note_update(&self, row: &RowKey) {
        let buffer = &mut self.state().buffer;
        let position = buffer.position(row).expect("it was just written");
        if buffer.slot(position).keeps_key_shares_out() {
            buffer.mark(position, RowKey::SEIZED);
        }
    }

    /// What a run that has failed must hand on to the next, by [`Self::set_awaited`].
    pub fn take_awaited(&self) -> Vec<Awaited> {
        let AwaitedRows { all, past, .. } = std::mem::take(&mut self.state().awaited);
        [all, past].concat()
    }

    #[inline]
    pub fn earlier_waits(&self) -> EarlierWaits {
        EarlierWaits(self.state().awaited.all[..].into())
    }

    /// For a statement that has ended. It need not have locked the rows that it has waited for, since they may no longer match.
    #[inline]
    pub fn end_waits_after(&self, EarlierWaits(earlier): EarlierWaits) {
        let State { awaited: AwaitedRows { all, past, .. }, attempt, .. } = &mut *self.state();
        if !all.is_empty() {
            let may_run_again = attempt.gate.as_ref().is_some_and(|gate| gate.can_rerun());
            past.extend(all.extract_if(.., |it| !earlier.contains(it)).filter(|_| may_run_again));
        }
    }

    pub async fn set_awaited(&self, awaited: Vec<Awaited>) -> Result<()> {
        let Some(since) = awaited.iter().map(|it| it.since).min() else { return Ok(()) };
        self.state().awaited = AwaitedRows { all: awaited, ..AwaitedRows::default() };
        self.request(Request::KeepMarks(since)).await.map(drop)
    }

    /// Whether any of these keys has been committed to after `snapshot`. It waits for no open transaction.
    async fn is_any_newer(&self, rows: Vec<RowKey>, snapshot: Timestamp) -> Result<bool> {
        match self.request_raw(Request::Read { rows, snapshot, is_guess: true }).await {
            Err(EngineError::WrongGuess) => Ok(true),
            outcome => outcome.map(|_| false),
        }
    }

    pub(super) async fn is_marked_after(&self, row: &RowKey, since: Timestamp) -> Result<bool> {
        Ok(self.last_written(marks_of(row).into()).await?.into_iter().any(|at| at > since))
    }
}

impl View {
    /// Whether a row has moved from this key since the snapshot, and whether one was deleted there. The key must be locked.
    pub async fn departures(&self, row: &RowKey) -> Result<[bool; 2]> {
        self.were_written(marks_of(row)).await
    }

    /// Whether a holder of FOR UPDATE has changed this locked row since the snapshot.
    pub async fn was_seized(&self, row: &RowKey) -> Result<bool> {
        Ok(self.were_written([row.marked(RowKey::SEIZED)]).await? == [true])
    }

    /// Whether a commit since the snapshot has changed the row in a way that conflicts with `mode`. It needs no lock.
    pub(super) async fn is_outdated_for(&self, row: &RowKey, mode: LockMode) -> Result<bool> {
        let keys = match mode {
            LockMode::KeyShare => marks_against_key_share(row).into(),
            _ => vec![row.clone()],
        };
        self.transaction().is_any_newer(keys, self.snapshot().await?).await
    }

    /// For a row that the transaction has rewritten: whether others had updated it first, after the snapshot, and none
    /// in conflict with [`LockMode::KeyShare`].
    pub async fn had_only_plain_updates(&self, row: &RowKey) -> Result<bool> {
        Ok(self.is_outdated_for(row, LockMode::Share).await?
            && self.were_written(marks_against_key_share(row)).await? == [false; 4])
    }

    /// For a row that has moved. If the transaction runs again, no other row under this key passes for it.
    pub(super) fn note_moved(&self, row: &RowKey) {
        let awaited = |since| Awaited { row: row.clone(), since, behind: None };
        let awaited = self.known_snapshot().map(awaited);
        self.transaction().state().awaited.add(awaited);
    }

    /// What the lock of this key has found, if another transaction wrote that after the snapshot.
    pub fn newer_version(&self, row: &RowKey) -> Option<LockedRow> {
        self.version_after(row, self.known_snapshot()?)
    }

    fn version_after(&self, row: &RowKey, since: Timestamp) -> Option<LockedRow> {
        let state = self.transaction().state();
        let slot = state.buffer.find(row).filter(|slot| slot.newest().is_none())?;
        slot.committed().filter(|it| it.changed > since).cloned()
    }

    /// Comes before a lock. If the transaction has waited for this key's row, and the snapshot may be too late to
    /// show that one, this returns what [`Self::expect_same_row`] must check. Marks are kept for a moment only,
    /// so what can be settled before another wait is.
    pub(super) async fn take_doubt_of(&self, row: &RowKey) -> Result<Option<Awaited>> {
        let transaction = self.transaction();
        if transaction.is_rehearsing() {
            return Ok(None);
        }
        let awaited = transaction.state().awaited.take(row);
        let (Some(Awaited { since, .. }), true) = (&awaited, self.has_snapshot()) else {
            return Ok(awaited);
        };
        let is_in_doubt = transaction.is_marked_after(row, *since).await?;
        Ok(awaited.filter(|_| is_in_doubt))
    }

    /// [`Self::take_doubt_of`], before rows are locked ahead.
    pub async fn clear_doubts(&self, rows: &[RowKey]) -> Result<()> {
        for row in rows.iter().filter(|row| self.transaction().has_awaited_in(row.tree)) {
            let doubt = Box::pin(self.take_doubt_of(row)).await?;
            self.transaction().state().awaited.add(doubt);
        }
        Ok(())
    }

    /// For a key that is now locked. What has happened since the snapshot is for the statement to find out.
    pub(super) async fn expect_same_row(&self, Awaited { row, since, .. }: Awaited) -> Result<()> {
        let is_another = self.version_after(&row, since).is_some_and(|it| it.row.is_some())
            && self.transaction().is_marked_after(&row, since).await?
            && !(self.has_snapshot() && self.departures(&row).await?.contains(&true));
        if !is_another {
            return Ok(());
        }
        // No one writes this key, so it is dated by the last deletion that its page has forgotten.
        let forgotten = self.transaction().last_written(vec![row.marked(0)]).await?[0];
        Err(if forgotten > since {
            EngineError::SnapshotTooOld
        } else {
            EngineError::ConcurrentUpdate
        })
    }

    /// For a statement that has found `row` by an entry of a unique index. Fails if the transaction has waited
    /// for another row of that table, which may have had the entry then.
    pub async fn expect_same_entry(&self, entry: &RowKey, row: &RowKey) -> Result<()> {
        let transaction = self.transaction();
        let since = transaction.state().awaited.since_for_others_than(row);
        let Some(snapshot) = since else { return Ok(()) };
        match transaction.is_any_newer(vec![entry.clone()], snapshot).await? {
            true => Err(EngineError::ConcurrentUpdate),
            false => Ok(()),
        }
    }

    /// Whether a row exists, keeping it from being deleted if so: the check of a foreign key. It does not block
    /// the row's updates. While speculating it assumes that the row exists. If it must wait, only the row that it
    /// waits for will do.
    pub async fn require(&self, row: &RowKey) -> Result<bool> {
        match self.transaction().require_at_once(row, self.known_snapshot())? {
            Some(is_present) => Ok(is_present),
            None if self.may_leave_parents_unread() => Box::pin(self.check_parent(row)).await,
            None => Box::pin(self.lock_required(row)).await,
        }
    }

    pub(super) async fn lock_required(&self, row: &RowKey) -> Result<bool> {
        let (transaction, mut locked) = (self.transaction(), None);
        if !self.has_snapshot() && !transaction.has_awaited_in(row.tree) {
            locked = self.lock(row, LockMode::KeyShare, WaitPolicy::Skip).await?;
        }
        if locked.is_none() {
            self.take_snapshot_to_await(row).await?;
            locked = self.lock(row, LockMode::KeyShare, WaitPolicy::Wait).await?;
        }
        let Some(Locked { row: Some(_), changed, .. }) = locked else {
            if locked.is_some_and(|it| it.changed) {
                self.expect_no_emigration(row).await?;
            }
            return Ok(false);
        };
        if changed && self.has_lost(row).await? {
            return self.expect_first_wait(row).map(|()| false);
        }
        let buffer = &mut transaction.state().buffer;
        buffer.slot(buffer.position(row).expect("it is locked")).is_known_present = true;
        Ok(true)
    }

    async fn take_snapshot_to_await(&self, parent: &RowKey) -> Result<()> {
        self.own_state().first_awaited.get_or_insert_with(|| parent.clone().into());
        self.snapshot().await.map(drop)
    }

    /// For a parent whose key another row has taken since the snapshot. That is a violation only if the check has waited for it.
    /// It may as well have happened during the wait for an earlier parent, and then the new row would do.
    pub fn expect_first_wait(&self, parent: &RowKey) -> Result<()> {
        match self.own_state().first_awaited.as_deref() == Some(parent) {
            true => Ok(()),
            false => Err(EngineError::ConcurrentUpdate),
        }
    }

    /// Whether the snapshot's row at this locked key has left it, and has not come back.
    async fn has_lost(&self, row: &RowKey) -> Result<bool> {
        let [has_moved, is_deleted] = self.departures(row).await?;
        if !has_moved {
            return Ok(is_deleted);
        }
        let Some((found, lock)) = Box::pin(self.find_parent(row)).await? else { return Ok(true) };
        self.transaction().end_use(&found, lock).await?;
        Ok(found != *row)
    }

    /// Takes the locks of many calls of [`Self::require`] at once. Says whether it may have waited, before which
    /// it takes the snapshot.
    pub async fn require_ahead(&self, rows: &[RowKey]) -> Result<bool> {
        let Some(busy) = self.share_keys_while_free(rows).await? else { return Ok(false) };
        self.take_snapshot_to_await(&rows[busy]).await?;
        self.clear_doubts(rows).await?;
        self.transaction().lock_ahead(rows, LockMode::KeyShare).await.map(|()| true)
    }

    /// Takes key shares ahead, up to the first that it would have to wait for. Returns its place.
    async fn share_keys_while_free(&self, rows: &[RowKey]) -> Result<Option<usize>> {
        let transaction = self.transaction();
        let were_free: Vec<bool> =
            rows.iter().map(|row| !transaction.has_touched_key(row)).collect();
        transaction.lock_free(rows, LockMode::KeyShare).await?;
        let Some(busy) = rows.iter().position(|row| transaction.lock_held(row).is_none()) else {
            return Ok(None);
        };
        // It must not hold a later lock while it waits for an earlier one.
        let later = rows.iter().zip(were_free).skip(busy).filter(|(_, was_free)| *was_free);
        transaction.unlock_all_unused(&Vec::from_iter(later.map(|(row, _)| row.clone()))).await?;
        Ok(Some(busy))
    }
}
