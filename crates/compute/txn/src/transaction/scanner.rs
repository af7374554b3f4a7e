//! Scans that merge committed rows with the transaction's own writes.

use std::future::poll_fn;
use std::rc::Rc;
use std::sync::Arc;

use tidepool_base::{KeyRange, Row, RowBatch, Shortcut, Timestamp, TransactionId, TreeId};

use super::{Result, View};
use crate::{Cost, Engine, Reply, Request, Scan};

const MAX_ROWS_AFTER_A_BLANK: usize = 8192;

/// A scan in progress. It may stay open while the transaction does other things.
pub struct Scanner {
    view: View,
    tree: TreeId,
    /// What is still to be read.
    rest: Option<KeyRange>,
    reverse: bool,
    program: Option<Arc<[u8]>>,
    /// The reply to the next request, if [`Self::read_ahead`] has made it already.
    ahead: Option<Reply>,
    /// How many batches the transaction had spilled by then.
    batches_before: usize,
}

/// A transaction that only carries one request, so that several can be under way at once.
struct Carrier(Rc<dyn Engine>, TransactionId);

impl Drop for Carrier {
    fn drop(&mut self) {
        self.0.end(self.1);
    }
}

impl Scanner {
    pub(super) fn new(view: View, tree: TreeId, range: KeyRange, reverse: bool) -> Scanner {
        let rest = Some(range).filter(|range| !range.is_empty());
        Scanner { view, tree, rest, reverse, program: None, ahead: None, batches_before: 0 }
    }

    /// Has the pages' owners run a [`crate::Pushdown`] program, whose output is then what the scan
    /// returns. Refuses if the transaction has writes in memory there, since they can't see that.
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

    /// Makes the first requests of many scans of one view in one round trip.
    ///
    /// A transaction has one request at a time, so each goes in a transaction of its own, at the
    /// view's snapshot. That is safe because such a read waits for no open transaction.
    pub async fn read_ahead(scanners: &mut [&mut Scanner], wanted_rows: usize) -> Result<()> {
        let [first, _, ..] = scanners else { return Ok(()) };
        let (snapshot, transaction) =
            (first.view.read_time().await?, first.view.transaction().clone());
        let sees_spilled = |it: &Scanner| {
            it.rest.as_ref().is_some_and(|range| it.view.may_see_spilled(it.tree, range))
        };
        let mut own = None;
        if let Some(scanner) =
            scanners.iter().find(|it| sees_spilled(it)).filter(|_| Shortcut::LocksInTurn.is_on())
        {
            own = Some(Box::pin(scanner.view.spilled_writes()).await?);
        }
        let (engine, mut pending) = (&transaction.0.engine, Vec::new());
        for scanner in scanners {
            let uncommitted = own.clone().filter(|_| sees_spilled(scanner));
            let Some(range) =
                scanner.rest.clone().filter(|_| uncommitted.is_some() || !sees_spilled(scanner))
            else {
                continue;
            };
            scanner.batches_before = transaction.count_batches();
            let carrier = Carrier(engine.clone(), engine.begin()?);
            let scan = scanner.scan(range, snapshot, wanted_rows);
            let lender = Some(transaction.id());
            engine.submit(carrier.1, Request::Scan(Scan { lender, uncommitted, ..scan }));
            pending.push((scanner, carrier));
        }
        let mut together = Cost::default();
        for (scanner, carrier) in pending {
            let reply = poll_fn(|context| {
                transaction.interrupt().watch(context.waker())?;
                engine.poll_reply(carrier.1, context)
            });
            // The transaction asks again itself, and so learns of any failure in the usual way.
            scanner.ahead = reply.await.ok();
            scanner.ahead.iter().for_each(|reply| scanner.note_guessed(reply));
            together = together.beside(engine.cost(carrier.1));
        }
        let carried = &mut transaction.state().carried_cost;
        *carried = carried.then(together);
        Ok(())
    }

    /// Whether [`Self::read_ahead`] has brought nothing yet, as when the first row is large.
    pub fn is_held_back(&self) -> bool {
        matches!(&self.ahead, Some(Reply::Scanned { rows, rest: Some(_) }) if rows.is_empty())
    }

    /// The reply to its first request, if that has brought it any further.
    pub(super) fn into_ahead(self) -> Option<Reply> {
        if self.is_held_back() { None } else { self.ahead }
    }

    /// Of the rows that it has read ahead.
    pub fn held_bytes(&self) -> usize {
        if let Some(Reply::Scanned { rows, .. }) = &self.ahead { rows.size_bytes() } else { 0 }
    }

    pub fn is_finished(&self) -> bool {
        self.rest.is_none()
    }

    fn scan(
        &self,
        range: KeyRange,
        (snapshot, is_guess): (Timestamp, bool),
        wanted_rows: usize,
    ) -> Scan {
        let (tree, reverse, program) = (self.tree, self.reverse, self.program.clone());
        Scan {
            tree,
            range,
            snapshot,
            is_guess,
            lender: None,
            reverse,
            wanted_rows,
            program,
            uncommitted: None,
        }
    }

    /// For the reply to its next request.
    fn note_guessed(&self, reply: &Reply) {
        if let (Some(range), Reply::Scanned { rest, .. }) = (&self.rest, reply)
            && self.view.is_guessing()
            && let Some(covered) = self.before(range, &rest.clone().filter(|rest| !rest.is_empty()))
            && !covered.is_empty()
        {
            self.view.note_guessed(self.tree, || covered);
        }
    }

    /// The next rows, at least one and about `wanted_rows`, or `None` at the end.
    pub async fn next_batch(&mut self, mut wanted_rows: usize) -> Result<Option<RowBatch>> {
        while let Some(range) = self.rest.clone() {
            let transaction = self.view.transaction();
            if transaction.0.slice.is_over() {
                transaction.yield_thread().await;
            }
            // Writes that were in memory when it read ahead may have been spilled since.
            let sees_spilled = self.view.may_see_spilled(self.tree, &range);
            let is_current = !sees_spilled || self.batches_before == transaction.count_batches();
            let reply = match self.ahead.take().filter(|_| is_current) {
                Some(reply) => reply,
                None => {
                    let own = if sees_spilled {
                        Some(Box::pin(self.view.spilled_writes()).await?)
                    } else {
                        None
                    };
                    let scan = |at, is_guess| {
                        Request::Scan(Scan {
                            uncommitted: own.clone(),
                            ..self.scan(range.clone(), (at, is_guess), wanted_rows)
                        })
                    };
                    self.view.ask(scan).await.inspect(|reply| self.note_guessed(reply))?
                }
            };
            let (mut rows, mut rest) = match reply {
                Reply::Scanned { rows, rest } => (rows, rest.filter(|rest| !rest.is_empty())),
                reply => unreachable!("{reply:?} to a scan"),
            };
            let Some(mut covered) = self.before(&range, &rest) else { continue };
            if let Some(unread) = self.surplus_writes(&range, &covered, wanted_rows.max(rows.len()))
            {
                rest = Some(unread);
                covered = self.before(&range, &rest).expect("some was read");
                rows = self.merge(rows.iter().filter(|(key, _)| covered.contains(key)), []);
            }
            self.view.keep_clear_of_increments(self.tree, &covered)?;
            if transaction.state().escrow.has_reserved() {
                self.view.lock_reserved(self.tree, &covered).await?;
            }
            // Any slot that a program's view sees has come back from an intent, which the owner has shown it.
            let rows = if self.program.is_some() { rows } else { self.overlay(rows, &covered) };
            self.view.note_read(self.tree, || covered);
            self.rest = rest;
            if !rows.is_empty() {
                return Ok(Some(rows));
            }
            // A filter that few rows pass would otherwise keep the pace of its first request.
            wanted_rows = wanted_rows.max(MAX_ROWS_AFTER_A_BLANK.min(4 * wanted_rows));
        }
        Ok(None)
    }

    /// If the transaction has written more than `most` rows in the `covered` part of a range: what is left of the range
    /// after so many. Else each look at the last row of a growing batch would copy all of it.
    fn surplus_writes(
        &self,
        range: &KeyRange,
        covered: &KeyRange,
        most: usize,
    ) -> Option<KeyRange> {
        const LEAST_ROWS: usize = 8;
        let (step, most) = (self.view.step(), most.max(LEAST_ROWS));
        let mut state = self.program.is_none().then(|| self.view.transaction().state())?;
        let mut own = state
            .buffer
            .range(self.tree, covered)
            .filter(|(_, slot)| slot.visible_at(step).is_some());
        Some(match self.reverse {
            true => KeyRange {
                start: range.start.clone(),
                end: Some(own.nth_back(most)?.1.row.key.successor()),
            },
            false => KeyRange { start: own.nth(most)?.1.row.key.clone(), end: range.end.clone() },
        })
    }

    fn overlay(&self, committed: RowBatch, covered: &KeyRange) -> RowBatch {
        let (step, own_row) = (self.view.step(), self.view.own_rows_in(self.tree));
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
        self.merge(committed.iter(), own)
    }

    /// The part of a range that a scan has read when `rest` is left. `None` if that is nothing.
    fn before(&self, range: &KeyRange, rest: &Option<KeyRange>) -> Option<KeyRange> {
        let KeyRange { start, end } = range.clone();
        Some(match rest {
            None => KeyRange { start, end },
            Some(rest) if self.reverse => KeyRange { start: rest.end.clone()?, end },
            Some(rest) => KeyRange { start, end: Some(rest.start.clone()) },
        })
    }

    /// Both are in the scan's order.
    fn merge<'a>(
        &self,
        committed: impl Iterator<Item = (&'a [u8], &'a [u8])>,
        own: impl IntoIterator<Item = (&'a [u8], Option<&'a Row>)>,
    ) -> RowBatch {
        let mut merged = RowBatch::default();
        let mut committed = committed.peekable();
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
