//! Reading a partitioned table: the partitions that its tests leave, in turn or merged in order.
//!
//! Their scans are started several to a round trip, as many as the limit seems to need. Where one partition's
//! rows all come before the next one's, the next joins the merge only when that one has ended.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidepool_base::Key;
use tidepool_catalog::ObjectId;
use tidepool_types::{Result, Value};

use super::operator::{Cursor, Operator};
use super::rows::weigh;
use super::run::Run;
use super::scan::{MAX_RANGES_AT_ONCE, TableScan};
use crate::Host;
use crate::node::{Kind, Node, PartitionScan};

/// How many rows of each partition are read at first, if no limit says so.
const FIRST_ROWS: usize = 128;

pub struct PartitionReader<'p> {
    node: &'p Node,
    scan: &'p PartitionScan,
    /// `None` until the first row is asked for.
    arms: Option<Vec<Arm<'p>>>,
    /// How many of them have been started.
    started: usize,
    /// The arm that gave the last row.
    current: usize,
    /// For a merge: each other arm that has a row left, by that row's place in the order.
    waiting: BinaryHeap<Reverse<(Key, usize)>>,
    expected_rows: Option<usize>,
}

struct Arm<'p> {
    partition: ObjectId,
    node: &'p Node,
    /// `None` until it is started.
    rows: Option<Cursor<'p>>,
    /// For a merge: its next row, since all arms fill the same slots.
    head: Vec<Value>,
}

impl<'p> PartitionReader<'p> {
    pub fn new(node: &'p Node, scan: &'p PartitionScan) -> Self {
        let waiting = BinaryHeap::new();
        PartitionReader {
            node,
            scan,
            arms: None,
            started: 0,
            current: 0,
            waiting,
            expected_rows: None,
        }
    }

    async fn open(&self, run: &mut Run<'p>, host: &dyn Host) -> Result<Vec<Arm<'p>>> {
        let PartitionScan { of, leaves, is_target, tests, .. } = self.scan;
        // A value that can't be computed prunes nothing. Its error is for a row to raise.
        let known =
            tests.iter().filter_map(|it| Some((it, run.inputs(host).value(&it.value).ok()?)));
        let known: Vec<_> = known.collect();
        let Some(all) = &of.partitions else { return Ok(Vec::new()) };
        let mut chosen = all.prune(of.table.id, &known);
        chosen.retain(|partition| leaves.binary_search(partition).is_ok());
        for partition in &chosen {
            let planned = &all.leaves[partition].table;
            host.catalog_session().enter_partition(host.transaction(), planned, *is_target).await?;
        }
        let open = |partition| {
            let node = &self.node.inputs[leaves.binary_search(&partition).ok()?];
            Some(Arm { partition, node, rows: None, head: Vec::new() })
        };
        Ok(chosen.into_iter().filter_map(open).collect())
    }

    /// Whether the arm's first row is needed as soon as any is.
    fn is_needed_at_once(&self, arm: &Arm<'p>) -> bool {
        !self.scan.order.is_empty() && !self.scan.places.contains_key(&arm.partition)
    }

    /// Starts the next few arms: enough for twice the limit, and at least as many as so far.
    async fn start_more(
        &mut self,
        arms: &mut [Arm<'p>],
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<()> {
        let (mut count, mut rows) = (0, 0.0);
        for arm in arms[self.started..].iter().take(MAX_RANGES_AT_ONCE) {
            if count >= self.started.max(1)
                && self.expected_rows.is_some_and(|it| rows >= 2.0 * it as f64)
            {
                break;
            }
            count += 1;
            rows += if self.is_needed_at_once(arm) { 0.0 } else { arm.node.estimate.rows };
        }
        let (next, mut scans) = (&mut arms[self.started..][..count], Vec::new());
        self.started += count;
        for arm in next.iter().filter(|_| count > 1) {
            if let Kind::Scan(scan) = &arm.node.kind
                && (scan.access.is_keyed() || !self.scan.order.is_empty())
                && scan.access.searches.is_empty()
                && !scan.access.has_subquery()
            {
                let mut is_plain = true;
                scan.access.each_expr(&mut |expr| is_plain &= expr.is_plain());
                if is_plain {
                    scans.push(TableScan::aimed(arm.node, scan, run, host).await);
                }
            }
        }
        TableScan::start_all(
            &mut scans,
            self.expected_rows.unwrap_or(FIRST_ROWS).clamp(1, FIRST_ROWS),
            run,
        )
        .await?;
        run.started_scans.extend(scans);
        for arm in next {
            let rows = arm.rows.insert(Cursor::open(arm.node, run));
            self.expected_rows.into_iter().for_each(|count| rows.expect_rows(count));
        }
        Ok(())
    }

    async fn read(
        &mut self,
        arms: &mut [Arm<'p>],
        position: usize,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<bool> {
        if position == self.started {
            Box::pin(self.start_more(arms, run, host)).await?;
        }
        arms[position].rows.as_mut().expect("arms are started in turn").next(run, host).await
    }

    /// Has one arm of a merge read its next row, and queues that. If it has none, that is for any arm that follows it.
    async fn advance(
        &mut self,
        arms: &mut [Arm<'p>],
        first: usize,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<()> {
        let end = if self.is_needed_at_once(&arms[first]) { first + 1 } else { arms.len() };
        for position in first..end {
            run.write(&arms[position].node.carried, &arms[position].head);
            if self.read(arms, position, run, host).await? {
                let (arm, mut place) = (&mut arms[position], Key::new());
                for key in &self.scan.order {
                    run.inputs(host).value(&key.expr)?.write_key(key.order, &mut place);
                }
                arm.head.clear();
                arm.head.extend(run.read(&arm.node.carried));
                self.waiting.push(Reverse((place, position)));
                break;
            }
        }
        Ok(())
    }

    async fn merge(
        &mut self,
        arms: &mut [Arm<'p>],
        is_first: bool,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<bool> {
        let mut due = self.current..self.current + 1;
        if is_first {
            arms.sort_by_key(|arm| self.scan.places.get(&arm.partition));
            due = 0..arms.len().min(1 + arms.partition_point(|arm| self.is_needed_at_once(arm)));
        }
        for position in due {
            self.advance(arms, position, run, host).await?;
        }
        let Some(Reverse((_, least))) = self.waiting.pop() else { return Ok(false) };
        self.current = least;
        run.write(&arms[least].node.carried, &arms[least].head);
        Ok(true)
    }
}

impl<'p> Operator<'p> for PartitionReader<'p> {
    fn held_bytes(&self) -> usize {
        self.arms
            .iter()
            .flatten()
            .map(|arm| arm.rows.as_ref().map_or(0, Cursor::held_bytes) + weigh(&arm.head))
            .sum()
    }

    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        let is_first = self.arms.is_none();
        let mut arms = match self.arms.take() {
            Some(arms) => arms,
            None => Box::pin(self.open(run, host)).await?,
        };
        if !self.scan.order.is_empty() && arms.len() > 1 {
            if !Box::pin(self.merge(&mut arms, is_first, run, host)).await? {
                return Ok(false);
            }
        } else {
            while self.current < arms.len()
                && !self.read(&mut arms, self.current, run, host).await?
            {
                self.current += 1;
            }
        }
        let Some(arm) = arms.get(self.current) else { return Ok(false) };
        run.note_partition(&self.scan.of, arm.partition);
        self.arms = Some(arms);
        Ok(true)
    }

    fn expect_rows(&mut self, count: usize) {
        self.expected_rows = Some(count);
    }
}
