//! Scans that merge committed rows with the transaction's own writes.

use std::sync::Arc;

use tidepool_base::{KeyRange, RowBatch, TreeId};

use super::locks::own_row;
use super::{Result, View};
use crate::{Reply, Request, Scan};

/// A scan in progress. It may stay open while the transaction does other things.
pub struct Scanner {
    view: View,
    tree: TreeId,
    /// What is still to be read.
    rest: Option<KeyRange>,
    reverse: bool,
    program: Option<Arc<[u8]>>,
}

impl Scanner {
    pub(super) fn new(view: View, tree: TreeId, range: KeyRange, reverse: bool) -> Scanner {
        let rest = Some(range).filter(|range| !range.is_empty());
        Scanner { view, tree, rest, reverse, program: None }
    }

    /// Has the pages' owners run a [`crate::Pushdown`] program, whose output is then what the scan
    /// returns. Refuses if the transaction has written in the range, since they can't see that.
    #[must_use]
    pub fn push_down(&mut self, program: Arc<[u8]>) -> bool {
        let step = self.view.step();
        let mut state = self.view.transaction().state();
        let is_written = self.rest.as_ref().is_some_and(|range| {
            state.buffer.range(self.tree, range).any(|(_, slot)| slot.visible_at(step).is_some())
        });
        self.program = Some(program).filter(|_| !is_written);
        !is_written
    }

    /// The next rows, at least one and about `wanted_rows`, or `None` at the end.
    pub async fn next_batch(&mut self, wanted_rows: usize) -> Result<Option<RowBatch>> {
        while let Some(range) = self.rest.clone() {
            let transaction = self.view.transaction();
            if transaction.0.slice.is_over() {
                transaction.yield_thread().await;
            }
            let scan = Scan {
                tree: self.tree,
                range: range.clone(),
                snapshot: self.view.snapshot().await?,
                reverse: self.reverse,
                wanted_rows,
                program: self.program.clone(),
            };
            let (rows, rest) = match transaction.request(Request::Scan(scan)).await? {
                Reply::Scanned { rows, rest } => (rows, rest.filter(|rest| !rest.is_empty())),
                reply => unreachable!("{reply:?} to a scan"),
            };
            let covered = match &rest {
                None => range,
                Some(rest) if self.reverse => match &rest.end {
                    Some(end) => KeyRange { start: end.clone(), end: range.end },
                    None => continue,
                },
                Some(rest) => KeyRange { start: range.start, end: Some(rest.start.clone()) },
            };
            if transaction.state().has_reserved {
                self.view.lock_reserved(self.tree, &covered).await?;
            }
            let rows = self.overlay(rows, &covered);
            self.view.note_read(self.tree, || covered);
            self.rest = rest;
            if !rows.is_empty() {
                return Ok(Some(rows));
            }
        }
        Ok(None)
    }

    fn overlay(&self, committed: RowBatch, covered: &KeyRange) -> RowBatch {
        let step = self.view.step();
        let mut state = self.view.transaction().state();
        let mut own: Vec<_> = (state.buffer.range(self.tree, covered))
            .filter_map(|(_, slot)| Some((&*slot.row.key, own_row(slot.visible_at(step)?))))
            .collect();
        if own.is_empty() {
            return committed;
        }
        if self.reverse {
            own.reverse();
        }
        let mut merged = RowBatch::default();
        let mut committed = committed.iter().peekable();
        for (own_key, own_row) in own {
            let is_reached =
                |key: &[u8]| if self.reverse { key >= own_key } else { key <= own_key };
            while let Some((key, row)) = committed.next_if(|(key, _)| is_reached(key)) {
                if key != own_key {
                    merged.push(key, row);
                }
            }
            if let Some(row) = own_row {
                merged.push(own_key, row);
            }
        }
        committed.for_each(|(key, row)| merged.push(key, row));
        merged
    }
}
