//! Telling a sweep from a change.
//!
//! A sweep writes a row long after its writer has ended, and so may come after a snapshot that it
//! changes nothing for. With each row that it leaves, its commit deletes a *signature*: a key that
//! names the row and the writer, and never has a row. No two commits share a timestamp. So a write
//! was that writer's sweep exactly if the signature was last written at the same time.

use tidepool_base::Timestamp;

use crate::intent::{Intent, WriterId};
use crate::transaction::{Result, Transaction, View};
use crate::{LockedRow, Reply, Request, RowKey};

/// See [`Transaction::delete_and_mark`].
const SIGNATURE_MARK: u8 = u8::MAX;

/// `has_written` is false if the writer only locked the row, or did not commit.
pub(super) fn signature(row: &RowKey, writer: WriterId, has_written: bool) -> RowKey {
    let mut signature = row.marked(SIGNATURE_MARK);
    signature.key.extend_from_slice(&writer.0.to_be_bytes());
    signature.key.push(has_written.into());
    signature
}

impl Transaction {
    /// For a slot that is locked. If only sweeps have written its row since the transaction's
    /// snapshot, the row counts as unchanged from now on.
    pub(in crate::transaction) async fn overlook_sweeps(
        &self,
        position: usize,
        snapshot: Timestamp,
    ) -> Result<()> {
        let (at, met, locked) = {
            let state = self.state();
            let slot = &state.buffer.slots()[position];
            (slot.row.clone(), slot.met_intent, slot.committed().expect("it is locked").clone())
        };
        // A restored intent's base has another cluster's timestamp.
        let seen = self.intent_at(&at, snapshot).await?;
        let seen = seen.map(|it| (it.writer, it.base.changed.min(snapshot)));
        let mut changed = locked.changed;
        for (writer, before) in met.into_iter().chain(seen) {
            let signatures = [true, false].map(|has_written| signature(&at, writer, has_written));
            let signed = self.last_written(signatures.into()).await?;
            changed = match (signed[0] == changed, signed[1] == changed) {
                (true, false) if self.outcome_at(writer, Some(snapshot)).await?.is_some() => {
                    snapshot
                }
                (false, true) => before,
                _ => changed,
            };
            if changed <= snapshot {
                self.state().buffer.remember(position, Some(LockedRow { changed, ..locked }));
                break;
            }
        }
        Ok(())
    }

    pub(in crate::transaction) async fn intent_at(
        &self,
        row: &RowKey,
        snapshot: Timestamp,
    ) -> Result<Option<Intent>> {
        let read = Request::Read { rows: vec![row.clone()], snapshot, is_guess: false };
        let Reply::Rows(rows) = self.request_raw(read).await? else { unreachable!() };
        Ok(rows[0].as_deref().and_then(Intent::decode))
    }
}

impl View {
    /// A big transaction's marks are written when its intent is swept, which may be after a
    /// snapshot that sees its commit. If that is so of the row beside `mark`, this says when.
    pub(in crate::transaction) async fn late_marking(
        &self,
        mark: &RowKey,
    ) -> Result<Option<Timestamp>> {
        let (transaction, snapshot) = (self.transaction(), self.snapshot().await?);
        let row = RowKey { tree: mark.tree, key: mark.key[..mark.key.len() - 1].into() };
        let Some(Intent { writer, .. }) = transaction.intent_at(&row, snapshot).await? else {
            return Ok(None);
        };
        if transaction.outcome_at(writer, Some(snapshot)).await?.is_none() {
            return Ok(None);
        }
        Ok(Some(transaction.last_written(vec![signature(&row, writer, true)]).await?[0]))
    }
}
