//! Reading past intents: others' as of a snapshot, and the transaction's own as of a view's step.

use std::rc::Rc;

use tidepool_base::{KeyRange, Row, RowBatch, Timestamp, TreeId, is_intent, planted};

use crate::intent::{Intent, Undone, WriterId};
use crate::transaction::buffer::Step;
use crate::transaction::{Isolation, Result, Transaction, View};
use crate::{EngineError, Reply, Request, RowKey, Scan};

/// A scan stops short once it has gathered this much of the transaction's own writes.
const MAX_OWN_BYTES: usize = 1 << 20;
const ROWS_PER_SCAN: usize = 4096;

/// Which committed version a read by key asks for.
pub enum Reading {
    At(Timestamp),
    Newest(RowKey),
    Any,
    /// That at a guess, which no intent can confirm.
    Guess,
}

impl Reading {
    pub fn of(request: &Request) -> Option<Reading> {
        Some(match request {
            Request::Read { is_guess: true, .. } | Request::ReadSome { is_guess: true, .. } => {
                Reading::Guess
            }
            Request::Read { snapshot, .. } | Request::ReadSome { snapshot, .. } => {
                Reading::At(*snapshot)
            }
            Request::ReadLatest(at) | Request::Glance(at) => Reading::Newest(at.clone()),
            Request::Glimpse(_) => Reading::Any,
            _ => return None,
        })
    }
}

impl Transaction {
    /// What a writer had undone, if its commit is visible at the snapshot, or else by now.
    pub(super) async fn outcome_at(
        &self,
        writer: WriterId,
        snapshot: Option<Timestamp>,
    ) -> Result<Option<Rc<Undone>>> {
        if self.state().spill.as_ref().is_some_and(|spill| spill.writer == writer) {
            return Ok(None);
        } else if let Some(known) = self.state().outcomes.seen_at(writer, snapshot) {
            return Ok(known);
        }
        let key = writer.outcome_key();
        let request = match snapshot {
            Some(snapshot) => Request::Read { rows: vec![key], snapshot, is_guess: false },
            None => Request::ReadLatest(key),
        };
        let Reply::Rows(rows) = self.request_raw(request).await? else { unreachable!() };
        let outcome = rows[0].as_deref().map(|row| Rc::new(Undone::decode(row)));
        if outcome.is_none() {
            self.note_uncommitted(writer);
        }
        self.state().outcomes.note_seen(writer, snapshot, outcome.clone());
        Ok(outcome)
    }

    /// For one who has read a base. The writer's commit will change that row, and write nothing there.
    pub(super) fn note_uncommitted(&self, writer: WriterId) {
        let (RowKey { tree, key }, mut state) = (writer.outcome_key(), self.state());
        if state.isolation == Isolation::Serializable {
            state.reads.add(tree, KeyRange::only(key));
        }
    }

    async fn committed_row(&self, intent: Intent, snapshot: Timestamp) -> Result<Option<Row>> {
        let outcome = self.outcome_at(intent.writer, Some(snapshot)).await?;
        Ok(intent.into_row(outcome.as_deref()))
    }

    /// The newest committed row at a key, where `stored` has just been read with no snapshot.
    ///
    /// A writer replaces its intents as it goes. So an intent is its last word only if it was read
    /// after its commit was known, and one that was read before is read again.
    async fn newest_row(&self, at: &RowKey, mut stored: Option<Row>) -> Result<Option<Row>> {
        while let Some(intent) = stored.as_deref().and_then(Intent::decode) {
            let was_known = self.state().outcomes.seen_at(intent.writer, None).is_some();
            let outcome = self.outcome_at(intent.writer, None).await?;
            if was_known || outcome.is_none() || planted!(spill_old_intent_new_outcome) {
                return Ok(intent.into_row(outcome.as_deref()));
            }
            let reply = self.request_raw(Request::ReadLatest(at.clone())).await?;
            let Reply::Rows(mut rows) = reply else { unreachable!("{reply:?} to a read") };
            stored = rows.pop().flatten();
        }
        Ok(stored)
    }

    /// Replaces each intent with the committed row.
    pub(in crate::transaction) async fn resolve_rows(
        &self,
        rows: &mut [Option<Row>],
        asked: Reading,
    ) -> Result<()> {
        for row in rows {
            let Some(intent) = row.as_deref().and_then(Intent::decode) else { continue };
            *row = match &asked {
                Reading::At(snapshot) => self.committed_row(intent, *snapshot).await?,
                Reading::Newest(at) => self.newest_row(at, row.take()).await?,
                Reading::Any => intent.base.row,
                Reading::Guess => return Err(EngineError::WrongGuess),
            };
        }
        Ok(())
    }

    /// The same for a scan. An entry with no key is a program's result.
    pub(in crate::transaction) async fn resolve_batch(
        &self,
        rows: RowBatch,
        snapshot: Timestamp,
    ) -> Result<RowBatch> {
        let is_unresolved = |key: &[u8], row: &[u8]| is_intent(row) && !key.is_empty();
        if !rows.iter().any(|(key, row)| is_unresolved(key, row)) {
            return Ok(rows);
        }
        let mut resolved = RowBatch::default();
        for (key, row) in rows.iter() {
            match is_unresolved(key, row).then(|| Intent::decode(row)).flatten() {
                Some(intent) => {
                    let row = Box::pin(self.committed_row(intent, snapshot)).await?;
                    row.iter().for_each(|row| resolved.push(key, row));
                }
                None => resolved.push(key, row),
            }
        }
        Ok(resolved)
    }

    /// For a snapshot that has just been taken. Batches move on only while they are polled, so any that
    /// has landed by now did so before it was asked for.
    pub(in crate::transaction) fn note_snapshot(&self, snapshot: Timestamp) {
        if let Some(spill) = self.state().spill.as_mut().filter(|it| it.in_flight.is_empty()) {
            spill.landed_by.get_or_insert(snapshot);
        }
    }

    /// A view's snapshot may be older than the intents that it must see, so they are read apart.
    async fn own_reader(&self) -> Result<(Transaction, Timestamp)> {
        self.wait_for_batches(0).await?;
        if let Some(reader) = self.state().spill.as_ref().and_then(|spill| spill.reader.clone()) {
            return Ok(reader);
        }
        let errand = self.begin_helper()?;
        let Reply::Snapshot(snapshot) = errand.request_raw(Request::Snapshot).await? else {
            unreachable!()
        };
        let reader = (errand, snapshot);
        self.state().spill.as_mut().expect("it is spilling").reader = Some(reader.clone());
        Ok(reader)
    }

    /// The last write below `step`, if `stored` is an intent of this transaction and has one.
    fn own_version(&self, stored: &[u8], step: Step) -> Option<Option<Row>> {
        let state = self.state();
        let spill = state.spill.as_ref()?;
        let mut intent = Intent::decode(stored).filter(|intent| intent.writer == spill.writer)?;
        intent.forget(&spill.undone);
        intent.versions.into_iter().rfind(|(written, _)| *written < step).map(|(_, row)| row)
    }
}

impl View {
    /// Whether it may see spilled writes in a range.
    pub(in crate::transaction) fn may_see_spilled(&self, tree: TreeId, range: &KeyRange) -> bool {
        let step = self.step();
        let state = self.transaction().state();
        let extent = state.spill.as_ref().and_then(|spill| spill.trees.get(&tree));
        extent.is_some_and(|it| it.first_write < step && !it.keys.intersection(range).is_empty())
    }

    /// Lays the spilled writes over the committed rows at these keys.
    pub(in crate::transaction) async fn overlay_spilled_rows(
        &self,
        keys: Vec<RowKey>,
        rows: &mut [Option<Row>],
    ) -> Result<()> {
        if !keys.iter().any(|at| self.may_see_spilled(at.tree, &KeyRange::only(at.key.clone()))) {
            return Ok(());
        }
        let (reader, snapshot) = self.transaction().own_reader().await?;
        let reply =
            reader.request_raw(Request::Read { rows: keys, snapshot, is_guess: false }).await;
        let Reply::Rows(stored) = self.transaction().adopt(reply)? else { unreachable!() };
        for (row, stored) in rows.iter_mut().zip(stored) {
            if let Some(own) =
                stored.and_then(|it| self.transaction().own_version(&it, self.step()))
            {
                *row = own;
            }
        }
        Ok(())
    }

    /// Comes before a scan takes the snapshot. It would have to wait for the batches afterwards, and read twice.
    pub(in crate::transaction) async fn await_spilled(
        &self,
        tree: TreeId,
        range: &KeyRange,
    ) -> Result<()> {
        match !self.has_snapshot() && self.may_see_spilled(tree, range) {
            true => self.transaction().wait_for_batches(0).await,
            false => Ok(()),
        }
    }

    /// The spilled writes among rows that were read at a snapshot, if that is sure to see them all.
    pub(in crate::transaction) fn spilled_among(
        &self,
        rows: &RowBatch,
        snapshot: Timestamp,
    ) -> Option<Vec<(tidepool_base::Key, Option<Row>)>> {
        let transaction = self.transaction();
        let landed_by = transaction.state().spill.as_ref()?.landed_by?;
        let own = |(key, stored): (&[u8], _)| {
            Some((key.into(), transaction.own_version(stored, self.step())?))
        };
        (landed_by <= snapshot).then(|| rows.iter().filter_map(own).collect())
    }

    /// The spilled writes in the first part of a range, in the scan's order, and the rest of it.
    pub(in crate::transaction) async fn spilled_in(
        &self,
        tree: TreeId,
        range: &KeyRange,
        reverse: bool,
    ) -> Result<(Vec<(tidepool_base::Key, Option<Row>)>, Option<KeyRange>)> {
        let (reader, snapshot) = self.transaction().own_reader().await?;
        let (mut own, mut bytes, mut rest) = (Vec::new(), 0, Some(range.clone()));
        while let Some(range) = rest.take_if(|_| bytes < MAX_OWN_BYTES) {
            let scan = Scan { reverse, ..Scan::plain(tree, range, snapshot, ROWS_PER_SCAN) };
            let reply = reader.request_raw(Request::Scan(scan)).await;
            let Reply::Scanned { rows, rest: unread } = self.transaction().adopt(reply)? else {
                unreachable!()
            };
            for (key, stored) in rows.iter() {
                if let Some(row) = self.transaction().own_version(stored, self.step()) {
                    bytes += stored.len();
                    own.push((key.into(), row));
                }
            }
            rest = unread.filter(|unread| !unread.is_empty());
        }
        Ok((own, rest))
    }
}
