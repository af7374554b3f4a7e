//! Finding the rows at the head of a queue that meet a taker's further conditions, without locking any.
//!
//! **Invariant.** A taker asks the owner only for keys whose rows meet all its conditions in its snapshot. So it
//! keeps no one from a row that it does not want, unless that row has just changed, as in PostgreSQL.

use std::collections::VecDeque;

use tidepool_base::{Key, KeyRange, RowBatch};
use tidepool_txn::{LockMode, Pick};
use tidepool_types::Result;

use super::run::Run;
use super::scan::{load, load_entry, row_behind, tree_of};
use crate::Host;
use crate::expr::{Expr, Slot};
use crate::node::{Node, Scan};
use crate::pushdown::{self, Wishes};

/// It finds this many more rows than it needs, since other takers are after the same.
const FIRST_SPARE_ROWS: usize = 16;
const MAX_SPARE_ROWS: usize = 1024;
/// A look ends with its leaf. After so many that have found nothing, a scan is quicker.
const LOOKS_BEFORE_SCANNING: usize = 3;

pub struct Sieve<'p> {
    node: &'p Node,
    scan: &'p Scan,
    /// The keys that have passed and have yet to be asked for, in order.
    passed: VecDeque<Key>,
    spare_rows: usize,
    vain_looks: usize,
}

impl<'p> Sieve<'p> {
    pub fn new(node: &'p Node, scan: &'p Scan) -> Self {
        Sieve { node, scan, passed: VecDeque::new(), spare_rows: FIRST_SPARE_ROWS, vain_looks: 0 }
    }

    /// As [`tidepool_txn::View::lock_first`], for rows that pass. It may return none before the range is at its end.
    pub async fn lock_first(
        &mut self,
        range: KeyRange,
        (mode, count): (LockMode, usize),
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<(RowBatch, Option<KeyRange>)> {
        self.passed.retain(|key| range.contains(key));
        let mut unseen = Some(range.clone());
        while self.passed.is_empty() {
            let Some(rest) = unseen else { return Ok((RowBatch::default(), None)) };
            let wanted = count + self.spare_rows;
            self.spare_rows = (4 * self.spare_rows).min(MAX_SPARE_ROWS);
            if self.vain_looks >= LOOKS_BEFORE_SCANNING {
                self.scan_on(rest, wanted, run, host).await?;
                unseen = None;
            } else {
                let look = run.view().lock_first(
                    tree_of(self.scan),
                    rest,
                    mode,
                    wanted as u32,
                    Pick::Look,
                );
                let batch;
                (batch, unseen) = look.await?;
                self.sift(&batch, wanted, run, host).await?;
                self.vain_looks += usize::from(self.passed.is_empty());
            }
        }
        let end = self.passed[self.passed.len() - 1].successor();
        let span = KeyRange { start: self.passed[0].clone(), end: Some(end.clone()) };
        let pick = Pick::Among(self.passed.iter().cloned().collect());
        let (batch, rest) =
            run.view().lock_first(tree_of(self.scan), span, mode, count as u32, pick).await?;
        let rest = KeyRange { start: rest.map_or(end, |it| it.start), end: range.end };
        Ok((batch, Some(rest).filter(|it| !it.is_empty())))
    }

    /// Until some keys have passed, or the range is at its end.
    async fn scan_on(
        &mut self,
        range: KeyRange,
        wanted: usize,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<()> {
        let scan = self.scan;
        let mut scanner = run.view().scan(tree_of(scan), range, false);
        let carried = Vec::from_iter(scan.of.all());
        let wishes = Wishes { carried: &carried, join_filters: &[], bound: None, aggregate: None };
        if scan.access.index.is_none()
            && let Some(it) = pushdown::encode(scan, &wishes, &run.inputs(host), host.context())
        {
            _ = scanner.push_down(it.program);
        }
        while self.passed.is_empty()
            && let Some(batch) = scanner.next_batch(4 * MAX_SPARE_ROWS).await?
        {
            self.sift(&batch, wanted, run, host).await?;
        }
        Ok(())
    }

    /// Adds the first keys that pass, and no more than are wanted.
    async fn sift(
        &mut self,
        batch: &RowBatch,
        wanted: usize,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<()> {
        let (node, scan) = (self.node, self.scan);
        let needs_rows = scan.access.index.is_some_and(|index| !is_covered(scan, index));
        let behind = batch.iter().filter(|_| needs_rows).map(|it| row_behind(scan, it.0, it.1));
        let behind = behind.collect::<Result<Vec<_>>>()?;
        let mut rows = Vec::new().into_iter();
        for (at, (key, entry)) in batch.iter().enumerate() {
            run.rest().await?;
            if needs_rows {
                if rows.len() == 0 {
                    let some = &behind[at..behind.len().min(at + wanted)];
                    rows = run.view().get_some(some).await?.into_iter();
                }
                let Some(row) = rows.next().flatten() else { continue };
                load(node, scan, &behind[at].key, &row, run)?;
            } else if scan.access.index.is_some() {
                load_entry(node, scan, key, entry, run)?;
            } else {
                load(node, scan, key, entry, run)?;
            }
            match run.check(host, &scan.sieve).await {
                Ok(passes) => self.passed.extend(passes.then(|| key.into())),
                // The statement may end before this row. If not, it meets the error again.
                Err(error)
                    if error.engine.is_none() && !self.passed.is_empty() && is_plain(scan) =>
                {
                    break;
                }
                Err(error) => return Err(error),
            }
            // More rows would cost another round trip.
            if self.passed.len() >= wanted
                || needs_rows && rows.len() == 0 && !self.passed.is_empty()
            {
                break;
            }
        }
        Ok(())
    }

    pub fn held_bytes(&self) -> usize {
        self.passed.iter().map(|key| size_of::<Key>() + key.len()).sum()
    }
}

/// Whether an error in it leaves nothing half run.
fn is_plain(scan: &Scan) -> bool {
    !scan.sieve.iter().any(Expr::may_wait)
}

/// Whether the entries have all that the conditions read, and nothing that can't be read back from a key.
fn is_covered(scan: &Scan, index: usize) -> bool {
    let table = &scan.of.table;
    scan.columns.iter().all(|&at| {
        let slot: Slot = scan.of.column(at);
        match scan.indexes[index].parts.contains(&Expr::Slot(slot))
            || table.key_columns().contains(&(at as u16))
        {
            true => table.columns[at].data_type.survives_key(),
            false => !scan.sieve.iter().any(|it| it.reads(|read| read == slot)),
        }
    })
}
