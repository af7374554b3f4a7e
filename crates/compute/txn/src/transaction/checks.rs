//! What the constraints of a SERIALIZABLE transaction have read.
//!
//! A constraint is checked under a lock, on the newest rows. While the write stands, the lock keeps the answer true,
//! so it need not count as a read. A rollback to a savepoint gives the lock up, but the client may act on what it has
//! learnt: that a key is taken, or free, or referred to. So the rollback turns those checks into reads.
//!
//! A foreign key's parent must also be in the snapshot. All that the check learns of it is that it is there, which its
//! key share keeps true until the commit, whatever becomes of its other columns.

use tidepool_base::{KeyRange, Shortcut, TreeId};

use super::buffer::Step;
use super::view::Reads;
use super::{Isolation, Result, State, Transaction, View};
use crate::{EngineError, ReadSet, Reply, Request, RowKey, Scan};

const ROWS_PER_SCAN: usize = 1024;

#[derive(Default)]
pub(super) struct Checks {
    /// Since the first savepoint, in order.
    standing: Vec<(Step, TreeId, KeyRange)>,
    /// Likewise, the parents that were found in the snapshot.
    parents: Vec<(Step, RowKey)>,
    undone: Reads,
}

impl Checks {
    pub fn forget_standing(&mut self) {
        self.standing.clear();
        self.parents.clear();
    }
}

impl State {
    /// For a read of the newest rows.
    #[inline]
    pub(super) fn note_check(&mut self, tree: TreeId, range: impl FnOnce() -> KeyRange) {
        if self.isolation == Isolation::Serializable
            && !self.savepoints.is_empty()
            && tree >= TreeId::FIRST_UNRESERVED
        {
            self.checks.standing.push((self.buffer.now(), tree, range()));
        }
    }

    /// Comes before a rollback to `step` gives up the locks of these slots.
    pub(super) fn note_locks_given_up(&mut self, positions: &[usize], step: Step) {
        if self.isolation != Isolation::Serializable {
            return;
        }
        for &position in positions {
            let slot = &self.buffer.slots()[position];
            // A statement's own lock has found the row of the snapshot, and counts as a read already.
            if slot.mode.is_some() && slot.requested_at >= Some(step) && !slot.is_read {
                let row = slot.row.clone();
                self.note_check(row.tree, || KeyRange::only(row.key));
            }
        }
    }

    /// For a rollback to `step`. A check that took no step of its own may be from just before, which is harmless.
    pub(super) fn count_checks_as_reads(&mut self, step: Step) {
        while let Some((_, tree, range)) = self.checks.standing.pop_if(|it| it.0 >= step) {
            self.reads.add(tree, range.clone());
            self.checks.undone.add(tree, range);
        }
        while let Some((_, row)) = self.checks.parents.pop_if(|it| it.0 >= step) {
            self.reads.add(row.tree, KeyRange::only(row.key));
        }
    }
}

impl View {
    pub(super) fn may_leave_parents_unread(&self) -> bool {
        self.transaction().isolation() == Isolation::Serializable
            && self.is_repeatable()
            && Shortcut::UnreadParents.is_on()
    }

    /// [`Self::lock_required`], where the row counts as read unless it is found and kept.
    pub(super) async fn check_parent(&self, row: &RowKey) -> Result<bool> {
        let unnoted = self.transaction().repeatable_view();
        unnoted.own_state().is_unnoted = true;
        let is_present = unnoted.lock_required(row).await;
        let mut state = self.transaction().state();
        if is_present != Ok(true) {
            state.reads.add(row.tree, KeyRange::only(row.key.clone()));
        } else if !state.savepoints.is_empty() {
            let step = state.buffer.take_step();
            state.checks.parents.push((step, row.clone()));
        }
        drop(state);
        is_present
    }
}

impl Transaction {
    pub(super) fn needs_checks_confirmed(&self) -> bool {
        let state = self.state();
        !state.checks.undone.is_empty() && state.buffer.written_bytes() == 0
    }

    /// A transaction that ends up with no writes has its place at its snapshot, and its commit validates nothing.
    /// So what its checks have found must have been true then.
    pub(super) async fn confirm_checks(&self) -> Result<()> {
        let Some(snapshot) = self.fixed_snapshot() else { return Ok(()) };
        let undone = std::mem::take(&mut self.state().checks.undone);
        match self.still_hold(ReadSet { snapshot, ranges: undone.into_ranges() }).await? {
            true => Ok(()),
            false => Err(EngineError::ReadsChanged),
        }
    }

    /// Whether no one has written any of them since.
    pub(super) async fn still_hold(&self, ReadSet { snapshot, ranges }: ReadSet) -> Result<bool> {
        for (tree, range) in ranges {
            let mut unread = Some(range);
            while let Some(range) = unread.filter(|range| !range.is_empty()) {
                let scan =
                    Scan { is_guess: true, ..Scan::plain(tree, range, snapshot, ROWS_PER_SCAN) };
                unread = match self.request_raw(Request::Scan(scan)).await {
                    Ok(Reply::Scanned { rest, .. }) => rest,
                    Ok(reply) => unreachable!("{reply:?} to a scan"),
                    Err(EngineError::WrongGuess) => return Ok(false),
                    Err(error) => return Err(error),
                };
            }
        }
        Ok(true)
    }
}
