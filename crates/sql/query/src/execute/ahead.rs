//! Batching the scans that are run anew for each row: the right side of a nested loop, a LATERAL
//! item, a correlated subquery.
//!
//! By themselves these cost a round trip for each outer row. This operator sits below whatever runs
//! them. It takes many rows from its input, and starts each row's scans, all in one round trip. As it
//! passes a row on, it leaves that row's scans in the [`Run`], where they are found in place of new
//! ones. A scan that is never asked for was read in vain, which changes nothing.

use tidepool_types::Result;

use super::advisory::LocksAhead;
use super::join::MAX_SAVED_BYTES;
use super::keys_ahead::KeysAhead;
use super::operator::{Cursor, Operator};
use super::partitions::PartitionReader;
use super::rows::Rows;
use super::run::Run;
use super::scan::{MAX_RANGES_AT_ONCE, TableScan};
use super::wait::{Errand, Halt, Step};
use crate::Host;
use crate::node::{Kind, Node};

/// A row may take one for each partition of a table.
const MAX_SCANS_AT_ONCE: usize = 4 * MAX_RANGES_AT_ONCE;

pub struct ReadAhead<'p> {
    input: Cursor<'p>,
    carried: &'p [crate::expr::Slot],
    /// The scans to start, and about how many rows of each will be read.
    targets: Vec<(&'p Node, usize)>,
    /// For each, the node above it that may have a hash table in its place.
    stand_ins: Vec<Option<&'p Node>>,
    /// A worker has no client that waits for the first rows, and takes so many times as many at once.
    scale: usize,
    saved: Rows,
    /// For each target, the scans of those of `saved` whose turn is still to come, and how many each row has.
    started: Vec<(std::vec::IntoIter<TableScan<'p>>, Vec<usize>)>,
    /// The next of `saved` to give. `None` while they are gathered.
    position: Option<usize>,
    batch_rows: usize,
}

impl<'p> ReadAhead<'p> {
    /// The first input of `node`, which reads ahead for it if that helps.
    pub fn below(node: &'p Node) -> Cursor<'p> {
        match node.locks_ahead && node.read_ahead.is_empty() && node.keys_ahead.is_empty() {
            true => Cursor::hidden(node, |node, run| Box::new(LocksAhead::new(node, run))),
            false => ReadAhead::for_scans(node),
        }
    }

    pub fn for_scans(node: &'p Node) -> Cursor<'p> {
        match node.read_ahead.is_empty() {
            true => KeysAhead::below(node),
            false => Cursor::hidden(node, |node, run| Box::new(ReadAhead::new(node, run))),
        }
    }

    fn new(node: &'p Node, run: &Run<'p>) -> Self {
        let target = |&(subquery, rows): &(Option<usize>, usize)| {
            let tree =
                subquery.map_or_else(|| &node.inputs[1], |id| &run.program.subqueries[id].node);
            let stand_in =
                Some(tree.first_source()).filter(|it| matches!(it.kind, Kind::Repeated(_)));
            let scan = stand_in.map_or(tree, |it| &it.inputs[0]).first_source();
            matches!(scan.kind, Kind::Scan(_) | Kind::Partitions(_))
                .then_some(((scan, rows), stand_in))
        };
        let (targets, stand_ins) = node.read_ahead.iter().filter_map(target).unzip();
        let carried = &node.inputs[0].carried;
        ReadAhead {
            input: KeysAhead::below(node),
            carried,
            targets,
            stand_ins,
            scale: if run.station.is_some() { 4 } else { 1 },
            saved: Rows::new(carried.len(), run.reservation()),
            started: Vec::new(),
            position: None,
            batch_rows: 0,
        }
    }

    pub async fn start_scans(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        self.started.clear();
        (self.position, self.batch_rows) =
            (Some(0), (self.batch_rows * 4).min(self.scale * MAX_RANGES_AT_ONCE));
        let most_scans = self.scale * MAX_SCANS_AT_ONCE;
        for (&(node, rows), stand_in) in self.targets.iter().zip(&self.stand_ins) {
            if !is_needed(*stand_in, run) {
                self.started.push((Vec::new().into_iter(), vec![0; self.saved.len()]));
                continue;
            }
            let (mut scans, mut counts) = (Vec::with_capacity(self.saved.len()), Vec::new());
            let mut partitions = match &node.kind {
                Kind::Partitions(scan) => Some(PartitionReader::new(node, scan)),
                _ => None,
            };
            for row in 0..self.saved.len() {
                run.write(self.carried, self.saved.row(row));
                let before = scans.len();
                match &mut partitions {
                    None => scans.push(TableScan::aimed(node, run, host).await),
                    Some(_) if before >= most_scans => {}
                    Some(reader) => scans.extend(reader.first_scans(rows, run, host).await?),
                }
                counts.push(scans.len() - before);
            }
            TableScan::start_all(&mut scans, rows, run).await?;
            let served = counts.iter().filter(|count| **count > 0).count();
            self.batch_rows =
                self.batch_rows.min(1 + most_scans * (served + 1) / (scans.len() + 1));
            self.started.push((scans.into_iter(), counts));
        }
        Ok(())
    }
}

fn is_needed(stand_in: Option<&Node>, run: &Run<'_>) -> bool {
    stand_in.is_none_or(|node| super::repeated::keeps_probing(node, run))
}

impl<'p> Operator<'p> for ReadAhead<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        (self.position, self.batch_rows) = (None, MAX_RANGES_AT_ONCE);
        self.input.open(run);
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        if self.saved.len() == 0 && !self.stand_ins.iter().any(|it| is_needed(*it, run)) {
            return self.input.next(run, host);
        }
        for (node, _) in &self.targets {
            run.started_scans
                .retain(|it| !it.is_of(node) && !node.inputs.iter().any(|arm| it.is_of(arm)));
        }
        if self.position.take_if(|position| *position == self.saved.len()).is_some() {
            self.saved.clear();
        }
        let Some(position) = &mut self.position else {
            while self.saved.len() < self.batch_rows
                && self.saved.size_bytes() < MAX_SAVED_BYTES
                && self.input.next(run, host)?
            {
                self.saved.push(run.read(self.carried))?;
            }
            return if self.saved.len() == 0 { Ok(false) } else { Err(Halt::Errand) };
        };
        run.write(self.carried, self.saved.row(*position));
        for (scans, counts) in &mut self.started {
            run.started_scans.extend(scans.take(counts[*position]));
        }
        *position += 1;
        Ok(true)
    }

    fn errand(&mut self) -> Errand<'_, 'p> {
        Errand::ReadAhead(self)
    }

    fn close(&mut self) -> bool {
        self.input.close();
        self.saved.recycle();
        self.started.clear();
        true
    }

    fn held_bytes(&self) -> usize {
        let started = self.started.iter().flat_map(|(scans, _)| scans.as_slice());
        self.input.held_bytes() + started.map(TableScan::held_bytes).sum::<usize>()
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
