//! Batching the scans that are run anew for each row: the right side of a nested loop, a LATERAL
//! item, a correlated subquery.
//!
//! By themselves these cost a round trip for each outer row. This operator sits below whatever runs
//! them. It takes many rows from its input, and starts each row's scans, all in one round trip. As it
//! passes a row on, it leaves that row's scans in the [`Run`], where they are found in place of new
//! ones. A scan that is never asked for was read in vain, which changes nothing.

use tidepool_types::Result;

use super::join::MAX_SAVED_BYTES;
use super::operator::{Cursor, Operator};
use super::rows::Rows;
use super::run::Run;
use super::scan::{MAX_RANGES_AT_ONCE, TableScan};
use crate::Host;
use crate::node::{Kind, Node, Scan};

pub struct ReadAhead<'p> {
    input: Cursor<'p>,
    carried: &'p [crate::expr::Slot],
    /// The scans to start, and about how many rows of each will be read.
    targets: Vec<(&'p Node, &'p Scan, usize)>,
    saved: Rows,
    /// For each target, the scans of those of `saved` whose turn is still to come.
    started: Vec<std::vec::IntoIter<TableScan<'p>>>,
    position: usize,
    batch_rows: usize,
}

impl<'p> ReadAhead<'p> {
    /// The first input of `node`, which reads ahead for it if that helps.
    pub fn below(node: &'p Node, run: &mut Run<'p>) -> Cursor<'p> {
        let input = super::keys_ahead::KeysAhead::below(node, run);
        let target = |&(subquery, rows): &(Option<usize>, usize)| {
            let tree =
                subquery.map_or_else(|| &node.inputs[1], |id| &run.program.subqueries[id].node);
            let first = tree.first_source();
            let Kind::Scan(scan) = &first.kind else { return None };
            Some((first, &**scan, rows))
        };
        let targets: Vec<_> = node.read_ahead.iter().filter_map(target).collect();
        if targets.is_empty() {
            return input;
        }
        let carried = &node.inputs[0].carried;
        let saved = Rows::new(carried.len(), run.reservation());
        let (started, position, batch_rows) = (Vec::new(), 0, MAX_RANGES_AT_ONCE);
        Cursor::around(ReadAhead { input, carried, targets, saved, started, position, batch_rows })
    }

    async fn refill(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        let mut scans: Vec<Vec<TableScan<'p>>> = self.targets.iter().map(|_| Vec::new()).collect();
        self.saved.clear();
        while self.saved.len() < self.batch_rows
            && self.saved.size_bytes() < MAX_SAVED_BYTES
            && self.input.next(run, host).await?
        {
            self.saved.push(run.read(self.carried))?;
            for (&(node, scan, _), scans) in self.targets.iter().zip(&mut scans) {
                scans.push(TableScan::aimed(node, scan, run, host).await);
            }
        }
        for (scans, &(.., rows)) in scans.iter_mut().zip(&self.targets) {
            TableScan::start_all(scans, rows, run).await?;
        }
        self.started = scans.into_iter().map(Vec::into_iter).collect();
        (self.position, self.batch_rows) = (0, (self.batch_rows * 4).min(MAX_RANGES_AT_ONCE));
        Ok(())
    }
}

impl<'p> Operator<'p> for ReadAhead<'p> {
    fn held_bytes(&self) -> usize {
        let started = self.started.iter().flat_map(|scans| scans.as_slice());
        self.input.held_bytes() + started.map(TableScan::held_bytes).sum::<usize>()
    }

    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        for (node, ..) in &self.targets {
            run.take_started_scan(node);
        }
        if self.position == self.saved.len() {
            Box::pin(self.refill(run, host)).await?;
        }
        if self.position == self.saved.len() {
            return Ok(false);
        }
        run.write(self.carried, self.saved.row(self.position));
        run.started_scans.extend(self.started.iter_mut().filter_map(Iterator::next));
        self.position += 1;
        Ok(true)
    }

    fn expect_rows(&mut self, count: usize) {
        self.batch_rows = count.clamp(1, MAX_RANGES_AT_ONCE);
        self.input.expect_rows(count);
    }
}

impl<'p> Run<'p> {
    /// The scan that has been started for the current outer row, if any.
    pub fn take_started_scan(&mut self, node: &Node) -> Option<TableScan<'p>> {
        let position = self.started_scans.iter().position(|scan| scan.is_of(node))?;
        Some(self.started_scans.swap_remove(position)).filter(|scan| scan.is_aimed_at(&self.slots))
    }
}
