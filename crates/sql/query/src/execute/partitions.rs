//! Reading a partitioned table: the partitions that its tests leave, in turn or merged in order.
//!
//! Their scans are started several to a round trip, as many as the limit seems to need. Where one partition's
//! rows all come before the next one's, the next joins the merge only when that one has ended.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use tidepool_base::Key;
use tidepool_catalog::ObjectId;
use tidepool_types::{Result, Value};

use super::operator::{Cursor, Operator};
use super::rows::{recycle, weigh};
use super::run::Run;
use super::scan::{MAX_RANGES_AT_ONCE, TableScan, ask_for_share};
use super::wait::{Errand, Halt, Step};
use crate::Host;
use crate::evaluate::Inputs;
use crate::node::{Aggregate, Kind, Node, PartitionScan};
use crate::partitions::KeyTest;

/// How many rows of each partition are read at first, if no limit says so.
const FIRST_ROWS: usize = 128;

pub struct PartitionReader<'p> {
    node: &'p Node,
    scan: &'p PartitionScan,
    /// One for each of the node's inputs.
    inputs: Vec<Cursor<'p>>,
    /// The partitions that it reads, once they have been chosen.
    arms: Vec<Arm>,
    is_chosen: bool,
    /// How many of them have been started.
    started: usize,
    /// The arm that gave the last row, or that is being asked for one.
    current: usize,
    /// For a merge: the arms whose next rows it needs before it can give one.
    due: Range<usize>,
    /// And each other arm that has a row left, by that row's place in the order.
    waiting: BinaryHeap<Reverse<(Key, usize)>>,
    expected_rows: Option<usize>,
    aggregate: Option<&'p Aggregate>,
}

struct Arm {
    partition: ObjectId,
    input: usize,
    /// For a merge: its next row, since all arms fill the same slots.
    head: Vec<Value>,
}

impl PartitionScan {
    /// The partitions that these of its tests leave.
    fn prune<'t>(
        &self,
        tests: impl Iterator<Item = &'t KeyTest>,
        inputs: &Inputs<'_>,
    ) -> Vec<ObjectId> {
        let Some(all) = &self.of.partitions else { return Vec::new() };
        // A value that can't be computed prunes nothing. Its error is for a row to raise.
        let known = tests.filter_map(|it| Some((it, inputs.value(&it.value).ok()?)));
        let mut chosen = all.prune(self.of.table.id, &Vec::from_iter(known));
        chosen.retain(|partition| self.leaves.binary_search(partition).is_ok());
        chosen
    }

    async fn enter(&self, chosen: &[ObjectId], host: &dyn Host) -> Result<()> {
        let Some(all) = &self.of.partitions else { return Ok(()) };
        for planned in chosen.iter().map(|partition| &all.leaves[partition].table) {
            host.catalog_session()
                .enter_partition(host.transaction(), planned, self.row_use)
                .await?;
        }
        Ok(())
    }

    /// Enters each partition that it may read with these parameters, for any outer row.
    pub(super) async fn enter_reachable(
        &self,
        parameters: &[Value],
        host: &dyn Host,
    ) -> Result<()> {
        let fixed = self.tests.iter().filter(|test| !test.value.reads(|_| true));
        let chosen = self.prune(fixed, &Inputs::new(&[], parameters, host.context()));
        self.enter(&chosen, host).await
    }
}

impl<'p> PartitionReader<'p> {
    pub fn new(node: &'p Node, scan: &'p PartitionScan) -> Self {
        let inputs = node.inputs.iter().map(Cursor::new).collect();
        let (arms, is_chosen, started, current, due, waiting, expected_rows) = Default::default();
        PartitionReader {
            node,
            scan,
            inputs,
            arms,
            is_chosen,
            started,
            current,
            due,
            waiting,
            expected_rows,
            aggregate: None,
        }
    }

    async fn choose(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Result<()> {
        let PartitionScan { leaves, tests, .. } = self.scan;
        let chosen = self.scan.prune(tests.iter(), &run.inputs(host));
        // The statement has entered them, unless a setting has changed since. A worker's leader has in any case.
        if run.station.is_none() {
            self.scan.enter(&chosen, host).await?;
        }
        let arm = |partition| {
            Some(Arm { partition, input: leaves.binary_search(&partition).ok()?, head: Vec::new() })
        };
        self.arms.extend(chosen.into_iter().filter_map(arm));
        if self.is_merge() {
            self.arms.sort_by_key(|arm| self.scan.places.get(&arm.partition));
            let at_once = self.arms.partition_point(|arm| self.is_needed_at_once(arm));
            self.due = 0..self.arms.len().min(1 + at_once);
        }
        Ok(())
    }

    fn is_merge(&self) -> bool {
        !self.scan.order.is_empty() && self.arms.len() > 1
    }

    /// Whether the arm's first row is needed as soon as any is.
    fn is_needed_at_once(&self, arm: &Arm) -> bool {
        !self.scan.order.is_empty() && !self.scan.places.contains_key(&arm.partition)
    }

    /// For `ahead.rs`: the scans that it would start with, for the slots as they are now.
    pub async fn first_scans(
        &mut self,
        rows: usize,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<Vec<TableScan<'p>>> {
        self.arms.clear();
        // Under a limit, `rows` has some to spare already.
        let rows = if self.scan.order.is_empty() { rows } else { rows / 2 };
        (self.started, self.expected_rows) = (0, Some(rows));
        self.choose(run, host).await?;
        Ok(self.aim(self.next_count(), run, host).await)
    }

    pub async fn start_more(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        if !std::mem::replace(&mut self.is_chosen, true) {
            self.choose(run, host).await?;
        }
        if run.station.is_some() {
            for arm in self.arms[self.started..].iter().take(MAX_RANGES_AT_ONCE) {
                ask_for_share(&self.node.inputs[arm.input], run, host).await?;
            }
        }
        let is_ahead =
            |arm: &Arm| run.started_scans.iter().any(|it| it.is_of(&self.node.inputs[arm.input]));
        let ahead = self.arms[self.started..].iter().rposition(is_ahead);
        let count = ahead.map_or_else(|| self.next_count(), |last| last + 1);
        if ahead.is_none() && count > 1 {
            let mut scans = self.aim(count, run, host).await;
            let wanted = self.expected_rows.unwrap_or(FIRST_ROWS).clamp(1, FIRST_ROWS);
            TableScan::start_all(&mut scans, wanted, run).await?;
            run.started_scans.extend(scans);
        }
        for arm in &self.arms[self.started..][..count] {
            let rows = &mut self.inputs[arm.input];
            rows.open(run);
            self.expected_rows.into_iter().for_each(|count| rows.expect_rows(count));
            self.aggregate.into_iter().for_each(|aggregate| rows.allow_summaries(aggregate));
        }
        self.started += count;
        Ok(())
    }

    /// How many arms to start next: enough for twice the limit, and at least as many as so far.
    fn next_count(&self) -> usize {
        let (inputs, mut count, mut rows) = (&self.node.inputs, 0, 0.0);
        for arm in self.arms[self.started..].iter().take(MAX_RANGES_AT_ONCE) {
            if count >= self.started.max(1)
                && self.expected_rows.is_some_and(|it| rows >= 2.0 * it as f64)
            {
                break;
            }
            count += 1;
            rows += if self.is_needed_at_once(arm) { 0.0 } else { inputs[arm.input].estimate.rows };
        }
        count
    }

    /// The scans of so many of the next arms, if they can be started together.
    async fn aim(
        &self,
        count: usize,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Vec<TableScan<'p>> {
        let mut scans = Vec::with_capacity(count);
        for node in
            self.arms[self.started..][..count].iter().map(|arm| &self.node.inputs[arm.input])
        {
            if let Kind::Scan(scan) = &node.kind
                && (scan.access.is_keyed() || !self.scan.order.is_empty())
                && scan.access.searches.is_empty()
                && scan.share.is_none()
                && !scan.access.has_subquery()
            {
                let mut is_plain = true;
                scan.access.each_expr(&mut |expr| is_plain &= expr.is_plain());
                if is_plain {
                    scans.push(TableScan::aimed(node, run, host).await);
                }
            }
        }
        scans
    }

    /// Has the current arm read its next row.
    fn read(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        if self.current == self.started {
            return Err(Halt::Errand);
        }
        self.inputs[self.arms[self.current].input].next(run, host)
    }

    /// Queues the next row of each arm that is due. If one has none, that is for any arm that follows it.
    fn merge(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        while !self.due.is_empty() {
            self.current = self.due.start;
            let arm = &mut self.arms[self.current];
            let carried = &self.node.inputs[arm.input].carried;
            run.write(carried, &arm.head);
            arm.head.clear();
            if self.read(run, host)? {
                let mut place = Key::new();
                for key in &self.scan.order {
                    run.inputs(host).value(&key.expr)?.write_key(key.order, &mut place);
                }
                self.arms[self.current].head.extend(run.read(carried));
                self.waiting.push(Reverse((place, self.current)));
            } else if !self.is_needed_at_once(&self.arms[self.current]) {
                self.due.end = self.arms.len().min(self.due.end + 1);
            }
            self.due.start += 1;
        }
        let Some(Reverse((_, least))) = self.waiting.pop() else { return Ok(false) };
        (self.current, self.due) = (least, least..least + 1);
        run.write(&self.node.inputs[self.arms[least].input].carried, &self.arms[least].head);
        Ok(true)
    }
}

impl<'p> Operator<'p> for PartitionReader<'p> {
    fn open(&mut self, _: &mut Run<'p>) {
        (self.is_chosen, self.started, self.current, self.expected_rows) = Default::default();
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        if !self.is_chosen {
            return Err(Halt::Errand);
        } else if !self.is_merge() {
            while self.current < self.arms.len() && !self.read(run, host)? {
                self.current += 1;
            }
        } else if !self.merge(run, host)? {
            return Ok(false);
        }
        let Some(arm) = self.arms.get(self.current) else { return Ok(false) };
        run.note_partition(&self.scan.of, arm.partition);
        Ok(true)
    }

    fn errand(&mut self) -> Errand<'_, 'p> {
        Errand::Partitions(self)
    }

    fn close(&mut self) -> bool {
        self.arms.iter().for_each(|arm| self.inputs[arm.input].close());
        recycle(&mut self.arms);
        self.waiting.clear();
        self.aggregate = None;
        true
    }

    fn held_bytes(&self) -> usize {
        self.arms.iter().map(|arm| self.inputs[arm.input].held_bytes() + weigh(&arm.head)).sum()
    }

    fn allow_summaries(&mut self, aggregate: &'p Aggregate) {
        let names_partition =
            self.scan.of.partition().is_some_and(|it| self.node.carried.contains(&it));
        self.aggregate = (self.scan.order.is_empty() && !names_partition).then_some(aggregate);
    }

    fn expect_rows(&mut self, count: usize) {
        self.expected_rows = Some(count);
    }
}
