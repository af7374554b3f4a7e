//! Reading a partitioned table: the partitions that its tests leave, in turn or merged in order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidepool_base::Key;
use tidepool_catalog::ObjectId;
use tidepool_types::{Result, Value};

use super::operator::{Cursor, Operator};
use super::rows::weigh;
use super::run::Run;
use crate::Host;
use crate::node::{Node, PartitionScan};

pub struct PartitionReader<'p> {
    node: &'p Node,
    scan: &'p PartitionScan,
    /// `None` until the first row is asked for.
    arms: Option<Vec<Arm<'p>>>,
    /// The arm that gave the last row.
    current: usize,
    /// For a merge: each other arm that has a row left, by that row's place in the order.
    waiting: BinaryHeap<Reverse<(Key, usize)>>,
    expected_rows: Option<usize>,
}

struct Arm<'p> {
    partition: ObjectId,
    node: &'p Node,
    rows: Cursor<'p>,
    /// For a merge: its next row, since all arms fill the same slots.
    head: Vec<Value>,
}

impl<'p> PartitionReader<'p> {
    pub fn new(node: &'p Node, scan: &'p PartitionScan) -> Self {
        let waiting = BinaryHeap::new();
        PartitionReader { node, scan, arms: None, current: 0, waiting, expected_rows: None }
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
            let mut rows = Cursor::open(node, run);
            self.expected_rows.into_iter().for_each(|count| rows.expect_rows(count));
            Some(Arm { partition, node, rows, head: Vec::new() })
        };
        Ok(chosen.into_iter().filter_map(open).collect())
    }

    /// Has one arm of a merge read its next row, and queues that.
    async fn advance(
        &mut self,
        arm: &mut Arm<'p>,
        position: usize,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<()> {
        run.write(&arm.node.carried, &arm.head);
        if arm.rows.next(run, host).await? {
            let mut place = Key::new();
            for key in &self.scan.order {
                run.inputs(host).value(&key.expr)?.write_key(key.order, &mut place);
            }
            arm.head.clear();
            arm.head.extend(run.read(&arm.node.carried));
            self.waiting.push(Reverse((place, position)));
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
        for position in if is_first { 0..arms.len() } else { self.current..self.current + 1 } {
            self.advance(&mut arms[position], position, run, host).await?;
        }
        let Some(Reverse((_, least))) = self.waiting.pop() else { return Ok(false) };
        self.current = least;
        run.write(&arms[least].node.carried, &arms[least].head);
        Ok(true)
    }
}

impl<'p> Operator<'p> for PartitionReader<'p> {
    fn held_bytes(&self) -> usize {
        self.arms.iter().flatten().map(|arm| arm.rows.held_bytes() + weigh(&arm.head)).sum()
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
            while let Some(arm) = arms.get_mut(self.current)
                && !arm.rows.next(run, host).await?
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
