//! Grouping, in a hash table. Groups come out in the order in which they first appeared.
//!
//! When the table is full, the rows of groups that are not in it are set aside on tapes, split by
//! a hash of their keys. Each tape is grouped in its turn, and may be split again.
//!
//! Groups by the first columns of a table's key come one after another, and are given as they end.

use std::collections::VecDeque;

use tidepool_base::RowBatch;
use tidepool_txn::Scanner;
use tidepool_types::{Accumulator, Result, SqlError, Value};

use super::budget::Reservation;
use super::operator::{Cursor, Operator};
use super::rows::KeyTable;
use super::run::Run;
use super::scan;
use super::sorter::{Order, Sorter};
use super::tape::{Split, Tape};
use crate::Host;
use crate::node::{Aggregate, AggregateCall, Kind, Node};
use crate::pushdown::{self, SUMMARY_KEY, Summary};

/// Owners usually answer with a few bytes a page, so many pages can be asked for at once. But they
/// may send a page's rows, so a scan widens only while its answers are small.
const FIRST_SUMMARIZED_ROWS: usize = 2048;
const MAX_SUMMARIZED_ROWS: usize = 65_536;
const SMALL_ANSWER_BYTES: usize = 1 << 20;
/// So many groups that have ended are given before more are read.
const ENDED_GROUPS: usize = 1024;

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
    /// Rows that are still to be grouped, each with how often they have been split.
    set_aside: Vec<(Tape, usize)>,
    /// If there are any, the last group may go on in them.
    unread: Option<Box<Summaries>>,
}

/// Scans whose pages' owners do the aggregating.
struct Summaries {
    scanners: VecDeque<Scanner>,
    wanted_rows: usize,
    batch: RowBatch,
    offset: usize,
}

enum Input<'p> {
    Operator(Cursor<'p>),
    /// Each row is its keys, then the slots of the operator's.
    Tape(Tape, usize),
}

/// The arguments of a call with DISTINCT or ORDER BY, which can't be added as they come.
struct HeldBack<'p> {
    /// The arguments and the group. It drops duplicates early, for as long as it fits.
    seen: Option<(KeyTable, Reservation)>,
    /// The sort keys, the arguments, and the group.
    rows: Sorter<'p>,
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
            set_aside: Vec::new(),
            unread: None,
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
        let is_summarized = match self.summarizing_scanners(run, host).await? {
            Some(scanners) => {
                let (scanners, wanted_rows) = (scanners.into(), FIRST_SUMMARIZED_ROWS);
                let all =
                    Summaries { scanners, wanted_rows, batch: RowBatch::default(), offset: 0 };
                self.merge_summaries(Box::new(all), run, host).await?
            }
            None => false,
        };
        if !is_summarized {
            self.add_rows(
                Input::Operator(super::ahead::ReadAhead::below(self.node, run)),
                run,
                host,
            )
            .await?;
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
        let is_read =
            run.started_scans.iter().any(|it| it.is_of(&self.node.inputs[0]) && it.is_all_read());
        if scan.access.index.is_some()
            || scan.is_by_key()
            || !scan.access.searches.is_empty()
            || is_read
            || super::keys::LongList::of(scan, run, host).await?.is_some()
        {
            return Ok(None);
        }
        let Some(program) =
            pushdown::for_groups(scan, self.aggregate, &run.inputs(host), host.context())
        else {
            return Ok(None);
        };
        let ranges = super::keys::ranges(scan, run, host).await?;
        let mut scanners = Vec::with_capacity(ranges.len());
        for range in ranges {
            let mut scanner = run.view.scan(scan.of.table.tree, range, false);
            if !scanner.push_down(program.clone()) {
                return Ok(None);
            }
            scanners.push(scanner);
        }
        let first = scanners.iter_mut().take(scan::MAX_RANGES_AT_ONCE);
        Scanner::read_ahead(&mut Vec::from_iter(first), FIRST_SUMMARIZED_ROWS).await?;
        Ok(Some(scanners))
    }

    /// Whether the keys are the first columns of the scanned table's own key.
    fn is_in_key_order(&self) -> bool {
        let (keys, Kind::Scan(scan)) = (&self.aggregate.keys, &self.node.inputs[0].kind) else {
            return false;
        };
        let is_key = |at: &u16| keys.iter().any(|key| key.1.as_slot() == Some(scan.of.column(*at)));
        scan.of.table.key_columns().get(..keys.len()).is_some_and(|first| first.iter().all(is_key))
    }

    /// Gives up, and returns false, if there are too many groups. It may leave some [`Self::unread`].
    async fn merge_summaries(
        &mut self,
        mut all: Box<Summaries>,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<bool> {
        let (Aggregate { keys, calls, .. }, mut scratch) = (self.aggregate, Vec::new());
        let is_in_order = !keys.is_empty() && self.is_in_key_order();
        while let Some(scanner) = all.scanners.front_mut() {
            while let Some((key, bytes)) = all.batch.next_from(&mut all.offset) {
                if key != SUMMARY_KEY {
                    self.add_declined_row(key, bytes, run, host).await?;
                } else {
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
                let is_crowded = self.memory.is_crowded();
                if is_in_order && self.groups.len() > if is_crowded { 1 } else { ENDED_GROUPS } {
                    self.unread = Some(all);
                    return Ok(true);
                } else if is_crowded && !is_in_order {
                    return Ok(false);
                }
            }
            let Some(batch) = scanner.next_batch(all.wanted_rows).await? else {
                all.scanners.pop_front();
                continue;
            };
            all.wanted_rows = match batch.size_bytes() <= SMALL_ANSWER_BYTES {
                true => MAX_SUMMARIZED_ROWS.min(8 * all.wanted_rows),
                false => (all.wanted_rows / 4).max(1),
            };
            (all.batch, all.offset) = (batch, 0);
        }
        if let Some(profile) = &mut run.profile {
            profile.of(&self.node.inputs[0]).pushed_down = true;
        }
        Ok(true)
    }

    /// Forgets the groups that have been given, which are all but the last, and reads on.
    async fn read_on(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        let (last, calls) = (self.groups.len() - 1, self.aggregate.calls.len());
        let given =
            std::mem::replace(&mut self.groups, KeyTable::new(self.aggregate.keys.len() + 1));
        self.states.drain(..last * calls);
        self.memory.release();
        self.groups.intern_within(given.key(last), &mut self.memory)?;
        let unread = self.unread.take().expect("the last group may go on");
        self.merge_summaries(unread, run, host).await.map(drop)
    }

    /// Does what the row's owner would not.
    async fn add_declined_row(
        &mut self,
        key: &[u8],
        row: &[u8],
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<()> {
        let (input, Aggregate { keys, calls, .. }) = (&self.node.inputs[0], self.aggregate);
        let Kind::Scan(scan) = &input.kind else { unreachable!("only scans are summarized") };
        run.breathe().await?;
        scan::load(input, scan, key, row, run)?;
        if !run.all_hold(host, &scan.filter).await? {
            return Ok(());
        }
        let mut values = Vec::new();
        run.evaluate_all(host, keys.iter().map(|key| &key.1), &mut values).await?;
        let group = self.group(&values, 0, &mut Vec::new())?;
        for (index, call) in calls.iter().enumerate() {
            if run.all_hold(host, call.filter.as_slice()).await? {
                values.clear();
                run.evaluate_all(host, call.arguments.iter(), &mut values).await?;
                self.change(group, index, |state| state.add(&values, host.context()))?;
            }
        }
        Ok(())
    }

    /// Leaves the input's next row in the slots, and its keys in `keys`.
    async fn read(
        &self,
        input: &mut Input<'p>,
        keys: &mut Vec<Value>,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<bool> {
        keys.clear();
        match input {
            Input::Operator(cursor) => {
                if !cursor.next(run, host).await? {
                    return Ok(false);
                }
                run.evaluate_all(host, self.aggregate.keys.iter().map(|key| &key.1), keys).await?;
            }
            Input::Tape(tape, _) => {
                run.breathe().await?;
                let Some(row) = tape.next().await? else { return Ok(false) };
                let (own, carried) = row.split_at(self.aggregate.keys.len());
                keys.extend_from_slice(own);
                run.write(&self.node.inputs[0].carried, carried);
            }
        }
        Ok(true)
    }

    /// Replaces the table's groups with those of `input`.
    async fn add_rows(
        &mut self,
        mut input: Input<'p>,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<()> {
        let (Aggregate { keys, calls, sets, .. }, carried) =
            (self.aggregate, &self.node.inputs[0].carried);
        (self.groups, self.states) = (KeyTable::new(keys.len() + 1), Vec::new());
        self.memory.release();
        let splits = if let Input::Tape(_, splits) = input { splits } else { 0 };
        let may_split = matches!(&sets[..], [only] if !only.is_empty());
        let mut held: Vec<_> = calls.iter().map(|call| HeldBack::new(call, run)).collect();
        let (mut values, mut scratch, mut groups) = (Vec::new(), Vec::new(), Vec::new());
        let mut overflow = None;
        while self.read(&mut input, &mut values, run, host).await? {
            if overflow.is_none() && may_split && self.memory.is_crowded() {
                overflow = Some(Split::new(keys.len() + carried.len(), splits, &self.memory));
            }
            if let Some(overflow) = &mut overflow
                && self.groups.find(&[&values[..], &[Value::Int(0)]].concat()).is_none()
            {
                overflow.tape_for(&values).push(values.drain(..).chain(run.read(carried))).await?;
                continue;
            }
            if !keys.is_empty() || groups.is_empty() {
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
                        Some(held) => held.keep(call, group, &mut values, run).await?,
                        None => {
                            self.change(group, index, |state| state.add(&values, host.context()))?
                        }
                    }
                }
            }
        }
        if let Some(overflow) = overflow {
            let tapes = overflow.finish().await?;
            self.set_aside.extend(tapes.into_iter().map(|tape| (tape, splits + 1)));
        }
        self.add_held(held, run, host).await
    }

    async fn add_held(
        &mut self,
        held: Vec<Option<HeldBack<'p>>>,
        run: &Run<'p>,
        host: &dyn Host,
    ) -> Result<()> {
        for (index, (call, held)) in self.aggregate.calls.iter().zip(held).enumerate() {
            let Some(HeldBack { rows, .. }) = held else { continue };
            let (mut sorted, mut last) = (rows.finish(run).await?, Vec::new());
            while let Some(row) = sorted.next().await? {
                run.breathe().await?;
                if call.distinct && row == last {
                    continue;
                } else if call.distinct {
                    row.clone_into(&mut last);
                }
                let [arguments @ .., Value::Int(group)] = &row[call.order.len()..] else {
                    return Err(SqlError::internal("a held row has no group"));
                };
                self.change(*group as usize, index, |state| state.add(arguments, host.context()))?;
            }
        }
        Ok(())
    }
}

impl<'p> HeldBack<'p> {
    fn new(call: &'p AggregateCall, run: &Run<'_>) -> Option<Self> {
        let width = call.arguments.len() + 1;
        // PostgreSQL finds distinct values by sorting them, which shows in array_agg.
        let order = Order { keys: &call.order, is_total: call.distinct };
        (call.distinct || !call.order.is_empty()).then(|| HeldBack {
            seen: call.distinct.then(|| (KeyTable::new(width), run.reservation())),
            rows: Sorter::new(order, call.order.len() + width, run),
        })
    }

    async fn keep(
        &mut self,
        call: &AggregateCall,
        group: usize,
        values: &mut Vec<Value>,
        run: &Run<'_>,
    ) -> Result<()> {
        values.push(Value::Int(group as i64));
        self.seen.take_if(|(_, memory)| memory.is_crowded());
        let is_new = match &mut self.seen {
            Some((seen, memory)) => seen.intern_within(&values[call.order.len()..], memory)?.1,
            None => true,
        };
        if is_new {
            self.rows.push(values.iter().cloned(), run).await?;
        }
        values.pop();
        Ok(())
    }
}

impl<'p> Operator<'p> for Grouping<'p> {
    fn held_bytes(&self) -> usize {
        let unread = |it: &Summaries| {
            it.batch.size_bytes() + it.scanners.iter().map(Scanner::held_bytes).sum::<usize>()
        };
        self.unread.as_deref().map_or(0, unread)
    }

    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        let Aggregate { keys, calls, sets, groupings } = self.aggregate;
        if self.position.is_none() {
            Box::pin(self.load(run, host)).await?;
        }
        let mut group = self.position.unwrap_or(0);
        if self.unread.is_some() && group + 1 == self.groups.len() {
            Box::pin(self.read_on(run, host)).await?;
            group = 0;
        }
        while group == self.groups.len() {
            let Some((tape, splits)) = self.set_aside.pop() else { return Ok(false) };
            Box::pin(self.add_rows(Input::Tape(tape, splits), run, host)).await?;
            group = 0;
        }
        self.position = Some(group + 1);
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
