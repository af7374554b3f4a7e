//! Following a row to its new primary key, as PostgreSQL follows a chain of `ctid`s.
//!
//! A commit that moves a row leaves a *forward* beside the old key. Like a mark (`identity.rs`) it is the deletion of a key that never
//! had a row, and so lasts as long as an older snapshot. That key holds the new one. With their timestamps and steps, a key's forwards
//! are in the order in which rows left it. So the first one after a row's arrival is that row's.
//!
//! A deletion leaves only a mark, which keeps its last time and no step. So a transaction that both deletes a row at a key and
//! moves one to it or from it leaves a forward to nowhere.
//!
//! **Invariant.** A row is never taken for another. Where the trail does not tell, the statement fails with 40001.

use tidepool_base::{Key, KeyRange, Timestamp, TransactionId, mark};

use super::buffer::Step;
use super::{LockUse, Locked, Result, Transaction, View};
use crate::{EngineError, LockMode, Reply, Request, RowKey, Scan, WaitPolicy};

/// After the old key: [`RowKey::FORWARD`], the transaction, which makes it unique, and the step.
const HEADER_BYTES: usize = 1 + 4 + 8 + 8;

/// When a row came to a key or left it.
type Moment = (Timestamp, Step);

struct Forward {
    at: Moment,
    /// Empty if the row was deleted.
    to: Key,
}

pub(super) fn forward_key(from: &RowKey, writer: TransactionId, step: Step, to: &Key) -> RowKey {
    let mut forward = from.marked(RowKey::FORWARD);
    forward.key.extend_from_slice(&writer.node.0.to_be_bytes());
    forward.key.extend_from_slice(&writer.number.to_be_bytes());
    forward.key.extend_from_slice(&step.to_be_bytes());
    forward.key.extend_from_slice(to);
    forward
}

pub(super) fn forward_bytes(from: &Key, to: &Key) -> usize {
    from.len() + HEADER_BYTES + to.len()
}

impl Transaction {
    /// For a row that it has just taken from `from`, and is about to write at `to`.
    pub fn note_move(&self, from: &RowKey, to: &Key) {
        let buffer = &mut self.state().buffer;
        let position = buffer.position(from).expect("it was just deleted");
        if let Some(deleted) = buffer.marked_at(position, RowKey::DELETED) {
            buffer.forward(position, deleted, Key::new());
        }
        buffer.forward(position, buffer.now() - 1, to.clone());
    }

    /// For a row that it has just moved to this key.
    pub fn note_arrival(&self, row: &RowKey) {
        let buffer = &mut self.state().buffer;
        buffer.mark(buffer.position(row).expect("it was just written"), RowKey::ARRIVED);
    }
}

impl View {
    /// Whether the snapshot's row may have left this locked key. If the statement has written there, that may have been another row.
    pub fn may_have_left(&self, row: &RowKey, locked: &Locked) -> bool {
        let hides_newer = || {
            let snapshot = self.known_snapshot().filter(|_| !self.is_repeatable());
            let state = self.transaction().state();
            state.buffer.find(row).zip(snapshot).is_some_and(|(slot, at)| slot.found_at > at)
        };
        locked.changed || locked.rewritten && hides_newer()
    }

    /// For a locked key from which a row has moved since the snapshot. Locks the snapshot's row in its place, wherever that is
    /// by now. `None` if it has been deleted, or is skipped.
    pub async fn follow(
        &self,
        (mut row, mut locked): (RowKey, Locked),
        mode: LockMode,
        wait: WaitPolicy,
    ) -> Result<Option<(RowKey, Locked)>> {
        // The new key may be in another worker's piece.
        if self.transaction().state().spill.as_ref().is_some_and(|it| it.is_delegate()) {
            return Err(EngineError::RowMoved);
        }
        let mut arrival = (self.snapshot().await?, Step::MAX);
        while let Some(Forward { at, to }) = self.departure_after(&row, arrival).await? {
            mark!(waiter_follows_a_moved_row);
            self.transaction().end_use(&row, locked.lock).await?;
            if to.is_empty() {
                return Ok(None);
            }
            (row.key, arrival) = (to, at);
            let Some(next) = self.lock_for_client(&row, mode, wait).await? else { return Ok(None) };
            locked = next;
        }
        Ok(Some((row, locked)))
    }

    /// Where the snapshot's row at this key is now, with a key share. `None` if it has been deleted.
    pub async fn find_parent(&self, row: &RowKey) -> Result<Option<(RowKey, LockUse)>> {
        let (mode, wait) = (LockMode::KeyShare, WaitPolicy::Wait);
        let locked = self.lock(row, mode, wait).await?.expect("a wait skips nothing");
        let found = self.follow((row.clone(), locked), mode, wait).await?;
        Ok(found.map(|(row, locked)| (row, locked.lock)))
    }

    /// What has become of the row that came to this locked key then. `None` if it is still there.
    async fn departure_after(&self, row: &RowKey, arrival: Moment) -> Result<Option<Forward>> {
        let marks = [RowKey::MOVED, RowKey::DELETED, RowKey::EMIGRATED, RowKey::UNTRACED];
        let written =
            self.transaction().last_written(marks.map(|it| row.marked(it)).into()).await?;
        let [moved, deleted, emigrated, untraced] = written[..] else { unreachable!("one each") };
        let forwards = self.forwards_from(row).await?;
        if (emigrated, Step::MAX) > arrival {
            return Err(EngineError::RowEmigrated);
        }
        let lacks_last_move = moved > arrival.0 && forwards.iter().all(|it| it.at.0 != moved);
        if (untraced, Step::MAX) > arrival || lacks_last_move {
            return Err(EngineError::RowMoved);
        }
        let first = forwards.into_iter().filter(|it| it.at > arrival).min_by_key(|it| it.at);
        match first {
            _ if deleted <= arrival.0 => Ok(first),
            Some(first) if first.at.0 == arrival.0 || first.to.is_empty() => Ok(Some(first)),
            // This deletion may hide one from before the move.
            Some(first) if first.at.0 <= deleted => Err(EngineError::RowMoved),
            _ => Ok(Some(Forward { at: (deleted, 0), to: Key::new() })),
        }
    }

    /// At least all since the snapshot.
    async fn forwards_from(&self, row: &RowKey) -> Result<Vec<Forward>> {
        let (transaction, latest) = (self.transaction(), self.transaction().latest_view());
        let (snapshot, now) = (self.snapshot().await?, latest.snapshot().await?);
        let [start, end] = [RowKey::FORWARD, RowKey::FORWARD + 1].map(|it| row.marked(it).key);
        let (mut unread, mut forwards) = (Some(KeyRange { start, end: Some(end) }), Vec::new());
        while let Some(range) = unread.filter(|range| !range.is_empty()) {
            let scan = Request::Scan(Scan::of_writes(row.tree, range, now));
            let Reply::Scanned { rows, rest } = transaction.request_raw(scan).await? else {
                unreachable!("a scan brings rows")
            };
            for (key, written) in rows.iter() {
                let written = Timestamp(u64::from_be_bytes(written.try_into().expect("a time")));
                match key.split_at_checked(row.key.len() + HEADER_BYTES) {
                    _ if written <= snapshot => {}
                    Some((head, to)) => {
                        let step = Step::from_be_bytes(*head.last_chunk().expect("a header"));
                        forwards.push(Forward { at: (written, step), to: to.into() });
                    }
                    None => return Err(EngineError::SnapshotTooOld),
                }
            }
            unread = rest;
        }
        Ok(forwards)
    }
}
