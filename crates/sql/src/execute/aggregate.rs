//! Grouping, in a hash table. Groups come out in the order in which they first appeared.

use tidepool_engine::Scanner;
use tidepool_types::{Accumulator, Result, SqlError, Value};

use super::memory::{KeyTable, Reservation, Rows};
use super::operator::{Cursor, Operator};
use super::run::Run;
use super::{scan, sort};
use crate::Host;
use crate::node::{Aggregate, AggregateCall, Kind, Node};
use crate::pushdown::{self, Summary};

/// Owners answer with a few bytes a page, so many pages can be asked for at once.
const SUMMARIZED_ROWS: usize = 32_768;

pub struct Grouping<'p> {
    node: &'p Node,
    aggregate: &'p Aggregate,
    /// The keys, with NULL for those outside the set, and then the number of the set.
    groups: KeyTable,
    /// One for each call of each group.
    states: Vec<Accumulator>,
    memory: Reservation,
    /// The next group to give, once all are complete.
    position: Option<usize>,
}

/// The arguments of a call with DISTINCT or ORDER BY, which can't be added as they come.
struct HeldBack {
    /// The arguments, and the group.
    seen: KeyTable,
    /// The sort keys, the arguments, and the group.
    rows: Rows,
}

impl<'p> Grouping<'p> {
    pub fn new(node: &'p Node, aggregate: &'p Aggregate, run: &mut Run<'p>) -> Self {
        let groups = KeyTable::new(aggregate.keys.len() + 1);
        Grouping {
            node,
            aggregate,
            groups,
            states: Vec::new(),
            memory: run.reservation(),
            position: None,
        }
    }

    /// The number of the group that has these keys in this set.
    fn group(&mut self, keys: &[Value], set: usize, scratch: &mut Vec<Value>) -> Result<usize> {
        scratch.clear();
        scratch.resize(self.aggregate.keys.len(), Value::Null);
        self.aggregate.sets[set].iter().for_each(|&key| scratch[key] = keys[key].clone());
        scratch.push(Value::Int(set as i64));
        let (group, is_new) = self.groups.intern_within(scratch, &mut self.memory)?;
        if is_new {
            let calls = &self.aggregate.calls;
            self.states.extend(calls.iter().filter_map(|call| call.function.accumulator()));
            self.memory.add(calls.len() * size_of::<Accumulator>())?;
        }
        Ok(group)
    }

    /// Changes one state, and counts what it grows by.
    fn change(
        &mut self,
        group: usize,
        call: usize,
        change: impl FnOnce(&mut Accumulator) -> Result<()>,
    ) -> Result<()> {
        let state = &mut self.states[group * self.aggregate.calls.len() + call];
        let before = state.size_bytes();
        change(state)?;
        self.memory.add(state.size_bytes().saturating_sub(before))
    }

    async fn load(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        match self.summarizing_scanners(run, host).await? {
            Some(scanners) => self.merge_summaries(scanners, run).await?,
            None => self.add_rows(run, host).await?,
        }
        // An empty set has its one group even if there are no rows.
        for (set, _) in self.aggregate.sets.iter().enumerate().filter(|(_, keys)| keys.is_empty()) {
            self.group(&[], set, &mut Vec::new())?;
        }
        Ok(())
    }

    /// Scans whose pages' owners do the aggregating, if they can. They can't see the transaction's
    /// own writes, so a range that has any is read row by row like any other input.
    async fn summarizing_scanners(
        &self,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<Option<Vec<Scanner>>> {
        let (Kind::Scan(scan), [_]) = (&self.node.inputs[0].kind, &self.aggregate.sets[..]) else {
            return Ok(None);
        };
        if scan.access.index.is_some() || scan.is_by_key() {
            return Ok(None);
        }
        let Some(program) =
            pushdown::for_groups(scan, self.aggregate, &run.inputs(host), host.context())
        else {
            return Ok(None);
        };
        let ranges = scan::ranges(scan, run, host).await?;
        let mut scanners = Vec::with_capacity(ranges.len());
        for range in ranges {
            let mut scanner = run.view.scan(scan.of.table.tree, range, false);
            if !scanner.push_down(program.clone()) {
                return Ok(None);
            }
            scanners.push(scanner);
        }
        Ok(Some(scanners))
    }

    async fn merge_summaries(&mut self, scanners: Vec<Scanner>, run: &mut Run<'p>) -> Result<()> {
        let (Aggregate { keys, calls, .. }, mut scratch) = (self.aggregate, Vec::new());
        if let Some(profile) = &mut run.profile {
            profile.of(&self.node.inputs[0]).pushed_down = true;
        }
        for mut scanner in scanners {
            while let Some(batch) = scanner.next_batch(SUMMARIZED_ROWS).await? {
                for (_, bytes) in batch.iter() {
                    let summary = Summary::decode(bytes)?;
                    let mut states = summary.states.into_iter();
                    for index in 0..summary.groups {
                        run.breathe().await?;
                        let group =
                            self.group(&summary.keys[index * keys.len()..], 0, &mut scratch)?;
                        for (call, part) in states.by_ref().take(calls.len()).enumerate() {
                            self.change(group, call, |state| state.merge(part))?;
                        }
                    }
                }
            }
        }
        Ok(())
    }

    async fn add_rows(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        let Aggregate { keys, calls, sets, .. } = self.aggregate;
        let mut held: Vec<_> = calls.iter().map(|call| HeldBack::new(call, run)).collect();
        let mut input = Cursor::below(self.node, run);
        let (mut values, mut scratch, mut groups) = (Vec::new(), Vec::new(), Vec::new());
        while input.next(run, host).await? {
            if !keys.is_empty() || groups.is_empty() {
                values.clear();
                run.evaluate_all(host, keys.iter().map(|key| &key.1), &mut values).await?;
                groups.clear();
                for set in 0..sets.len() {
                    groups.push(self.group(&values, set, &mut scratch)?);
                }
            }
            for (index, call) in calls.iter().enumerate() {
                if !run.all_hold(host, call.filter.as_slice()).await? {
                    continue;
                }
                values.clear();
                let order = call.order.iter().map(|key| &key.expr);
                run.evaluate_all(host, order.chain(&call.arguments), &mut values).await?;
                for &group in &groups {
                    match &mut held[index] {
                        Some(held) => held.keep(call, group, &mut values, &mut self.memory)?,
                        None => {
                            self.change(group, index, |state| state.add(&values, host.context()))?
                        }
                    }
                }
            }
        }
        for (index, (call, held)) in calls.iter().zip(held).enumerate() {
            let Some(HeldBack { rows, .. }) = held else { continue };
            // PostgreSQL finds distinct values by sorting them, which shows in array_agg.
            let compare = |left, right| {
                let (left, right) = (rows.row(left), rows.row(right));
                let ordering = sort::compare(&call.order, left, right);
                ordering.then_with(|| if call.distinct { left.cmp(right) } else { ordering })
            };
            for row in sort::sorted(rows.len(), compare, run).await? {
                run.breathe().await?;
                let [arguments @ .., Value::Int(group)] = &rows.row(row)[call.order.len()..] else {
                    return Err(SqlError::internal("a held row has no group"));
                };
                self.change(*group as usize, index, |state| state.add(arguments, host.context()))?;
            }
        }
        Ok(())
    }
}

impl HeldBack {
    fn new(call: &AggregateCall, run: &mut Run<'_>) -> Option<HeldBack> {
        let width = call.arguments.len() + 1;
        (call.distinct || !call.order.is_empty()).then(|| HeldBack {
            seen: KeyTable::new(width),
            rows: Rows::new(call.order.len() + width, run.reservation()),
        })
    }

    fn keep(
        &mut self,
        call: &AggregateCall,
        group: usize,
        values: &mut Vec<Value>,
        memory: &mut Reservation,
    ) -> Result<()> {
        values.push(Value::Int(group as i64));
        if !call.distinct || self.seen.intern_within(&values[call.order.len()..], memory)?.1 {
            self.rows.push(values.iter().cloned())?;
        }
        values.pop();
        Ok(())
    }
}

impl<'p> Operator<'p> for Grouping<'p> {
    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        let Aggregate { keys, calls, sets, groupings } = self.aggregate;
        if self.position.is_none() {
            Box::pin(self.load(run, host)).await?;
        }
        let group = self.position.unwrap_or(0);
        self.position = Some(group + 1);
        if group == self.groups.len() {
            return Ok(false);
        }
        let values = self.groups.key(group);
        keys.iter().zip(values).for_each(|(key, value)| run.slots[key.0.0] = value.clone());
        for (call, state) in calls.iter().zip(&self.states[group * calls.len()..]) {
            run.slots[call.output.0] = state.finish()?;
        }
        let set = &sets[values[keys.len()].as_int()? as usize];
        for (slot, arguments) in groupings {
            let bits =
                arguments.iter().fold(0, |bits, key| bits << 1 | i64::from(!set.contains(key)));
            run.slots[slot.0] = Value::Int(bits);
        }
        Ok(true)
    }
}
