//! [`Groups`]: the state of an aggregation. It takes rows, takes the groups that others have made, and gives its own.
//!
//! When its table is full, the rows of groups that are not in it are set aside on tapes, split by a hash
//! of their keys. Each tape is grouped in its turn, and may be split again.

use std::ops::Range;

use tidepool_types::{Accumulator, Category, Context, KeyOrder, Result, SqlError, Value};

use super::budget::Reservation;
use super::permutation::Order;
use super::rows::{KeyTable, blank, recycle};
use super::run::Run;
use super::sorter::Sorter;
use super::tape::{Split, Tape};
use super::wait::Step;
use crate::Host;
use crate::node::{Aggregate, AggregateCall, Phase};
use crate::pushdown::Summary;

pub struct Groups<'p> {
    aggregate: &'p Aggregate,
    /// Whether it has only the set of all its keys.
    is_plain: bool,
    calls: Vec<Call<'p>>,
    /// What was evaluated for the present row: the keys, and then each call's filter, order and arguments.
    inputs: Vec<Value>,
    /// The keys. With other sets, they have NULL for those outside the set, and then the set's number.
    table: KeyTable,
    key: Vec<Value>,
    /// One for each call of each group.
    states: Vec<Accumulator>,
    memory: Reservation,
    /// How often the rows that it is taking have been split.
    depth: usize,
    overflow: Option<Split>,
    /// What is still to be grouped, each tape with its depth. A row is the inputs, the number of a set, and NULL
    /// or else the states of a summary's group.
    set_aside: Vec<(Tape, usize)>,
    holds_back: bool,
    /// No group is set aside. For a caller who gives them as they end.
    pub keeps_order: bool,
}

struct Call<'p> {
    call: &'p AggregateCall,
    /// Where in the inputs its order and arguments are. Any filter comes just before.
    inputs: Range<usize>,
    /// Whether its state has no fixed size.
    is_weighed: bool,
    held: Option<Box<HeldBack>>,
}

/// The arguments that can't be added as they come: for DISTINCT, ORDER BY, or lack of room. They are
/// added when their group is given, so that only one large state is in memory at a time.
struct HeldBack {
    /// The group and the arguments. It drops duplicates early, for as long as it fits.
    seen: Option<(KeyTable, Reservation)>,
    /// The group, the sort keys and the arguments.
    rows: Sorter,
    /// Whether the sorter stands on a row that has not been added.
    has_row: bool,
    last: Vec<Value>,
}

impl<'p> Groups<'p> {
    pub fn new(aggregate: &'p Aggregate, memory: Reservation) -> Self {
        let Aggregate { keys, calls, sets, .. } = aggregate;
        let is_plain =
            matches!(&sets[..], [only] if (0..keys.len()).all(|key| only.contains(&key)));
        let mut width = keys.len();
        let calls = Vec::from_iter(calls.iter().map(|call| {
            let first = width + usize::from(call.filter.is_some());
            width = first + call.order.len() + call.arguments.len();
            use Category::{Boolean, DateTime, Numeric, Timespan};
            let is_weighed =
                !matches!(call.function.result.category(), Boolean | DateTime | Numeric | Timespan);
            Call { call, inputs: first..width, is_weighed, held: None }
        }));
        Groups {
            aggregate,
            is_plain,
            calls,
            inputs: vec![Value::Null; width],
            table: KeyTable::new(keys.len() + usize::from(!is_plain)),
            key: Vec::new(),
            states: Vec::new(),
            memory,
            depth: 0,
            overflow: None,
            set_aside: Vec::new(),
            holds_back: false,
            keeps_order: false,
        }
    }

    pub fn len(&self) -> usize {
        self.table.len()
    }

    pub fn is_plain(&self) -> bool {
        self.is_plain
    }

    /// If its rows come group by group: whether so many groups can be given before the rest is read.
    #[inline]
    pub fn has_ended(&self, count: usize) -> bool {
        let is_large = || self.memory.bytes() > self.memory.budget().limit_bytes() / 32;
        self.overflow.is_none()
            && !self.holds_back
            && self.len() > if is_large() { 1 } else { count }
    }

    /// Whether groups that will be merged again had better be given now, than spilled later.
    #[inline]
    pub fn is_ripe(&self) -> bool {
        (self.memory.bytes() > self.memory.budget().limit_bytes() / 4) && self.has_ended(1)
    }

    /// Forgets the groups in the table.
    pub fn clear(&mut self) {
        self.table.recycle();
        recycle(&mut self.states);
        self.calls.iter_mut().for_each(|call| call.held = None);
        self.holds_back = false;
        self.memory.release();
    }

    pub fn recycle(&mut self) {
        self.clear();
        blank(&mut self.inputs);
        self.key.clear();
        (self.depth, self.overflow, self.set_aside) = Default::default();
    }

    pub fn keep_only_last(&mut self) -> Result<()> {
        let last = self.len() - 1;
        let key = self.table.key(last).to_vec();
        self.table.clear();
        self.states.drain(..last * self.calls.len());
        self.memory.release();
        self.table.intern_within(&key, &mut self.memory).map(drop)
    }

    /// For the row in the slots. [`Self::add`] then takes it.
    #[inline]
    pub fn evaluate(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step<()> {
        run.evaluate_each(host, self.aggregate.keys.iter().map(|key| &key.1), &mut self.inputs)?;
        for Call { call, inputs, .. } in &self.calls {
            if let Some(filter) = &call.filter {
                let verdict = &mut self.inputs[inputs.start - 1];
                run.evaluate_to(host, filter, verdict)?;
                if !verdict.is_true() {
                    continue;
                }
            }
            let (order, arguments) = self.inputs[inputs.clone()].split_at_mut(call.order.len());
            run.evaluate_each(host, call.order.iter().map(|key| &key.expr), order)?;
            run.evaluate_each(host, &call.arguments, arguments)?;
        }
        Ok(())
    }

    /// [`Self::make_room`] must follow.
    #[inline]
    pub fn add(&mut self, set: usize, context: &Context) -> Result<()> {
        let Some(group) = self.group_of_inputs(set)? else {
            return self.set_aside(set, Value::Null);
        };
        let states = &mut self.states[group * self.calls.len()..];
        for (Call { call, inputs, is_weighed, held }, state) in self.calls.iter_mut().zip(states) {
            if call.filter.is_some() && !self.inputs[inputs.start - 1].is_true() {
                continue;
            }
            let (inputs, is_sorted) =
                (&self.inputs[inputs.clone()], call.distinct || !call.order.is_empty());
            if let Phase::Final(_) = self.aggregate.phase {
                match is_weighed {
                    true => weighed(state, &mut self.memory, |state| state.merge_part(&inputs[0]))?,
                    false => state.merge_part(&inputs[0])?,
                }
            } else if !is_sorted && !*is_weighed {
                state.add(inputs, context)?;
            } else if is_sorted
                || held.is_some()
                || !state.is_mergeable() && self.memory.is_crowded()
            {
                let held = held.get_or_insert_with(|| HeldBack::new(call, &self.memory));
                held.keep(call, group, inputs)?;
                self.holds_back = true;
            } else {
                weighed(state, &mut self.memory, |state| state.add(inputs, context))?;
            }
        }
        Ok(())
    }

    #[inline]
    pub fn make_room(&mut self, run: &Run<'_>) -> Step<()> {
        if !self.holds_back {
            return Ok(());
        }
        self.calls
            .iter_mut()
            .flat_map(|call| &mut call.held)
            .try_for_each(|held| held.rows.make_room(run))
    }

    /// `None` if the table is full, and does not have it.
    #[inline]
    fn group_of_inputs(&mut self, set: usize) -> Result<Option<usize>> {
        let Aggregate { keys, sets, .. } = self.aggregate;
        if keys.is_empty() && self.is_plain && self.len() == 1 {
            return Ok(Some(0));
        } else if !self.is_plain {
            self.key.clear();
            self.key.resize(keys.len(), Value::Null);
            sets[set].iter().for_each(|&key| self.key[key] = self.inputs[key].copied());
            self.key.push(Value::Int(set as i64));
        }
        let key = if self.is_plain { &self.inputs[..keys.len()] } else { &self.key };
        if self.overflow.is_some() && !sets[set].is_empty() {
            return Ok(self.table.find(key));
        }
        let (group, is_new) = self.table.intern_within(key, &mut self.memory)?;
        if is_new {
            self.start_states()?;
            if self.overflow.is_none() && !self.keeps_order && self.memory.is_crowded() {
                self.overflow = Some(Split::new(self.inputs.len() + 2, self.depth, &self.memory));
            }
        }
        Ok(Some(group))
    }

    fn start_states(&mut self) -> Result<()> {
        self.states.extend(self.calls.iter().filter_map(|it| it.call.function.accumulator()));
        self.memory.add(self.calls.len() * size_of::<Accumulator>())
    }

    /// For inputs whose group it has just failed to find.
    fn set_aside(&mut self, set: usize, states: Value) -> Result<()> {
        let key = if self.is_plain { &self.inputs[..self.table.width()] } else { &self.key };
        let tape = self.overflow.as_mut().expect("the table is full").tape_for(key);
        tape.push(self.inputs.iter().cloned().chain([Value::Int(set as i64), states]))
    }

    /// Takes in the groups that were made elsewhere of other rows, by all the keys.
    pub fn combine(&mut self, Summary { groups, keys, states, .. }: &Summary) -> Result<()> {
        let (width, calls) = (self.aggregate.keys.len(), self.calls.len());
        for group in 0..*groups {
            self.inputs[..width].clone_from_slice(&keys[group * width..][..width]);
            for set in 0..self.aggregate.sets.len() {
                self.merge(set, &states[group * calls..][..calls])?;
            }
        }
        Ok(())
    }

    /// For the keys among the inputs.
    fn merge(&mut self, set: usize, parts: &[Accumulator]) -> Result<()> {
        let Some(group) = self.group_of_inputs(set)? else {
            return self
                .set_aside(set, postcard::to_stdvec(parts).map_err(SqlError::internal)?.into());
        };
        let states = self.states[group * parts.len()..].iter_mut().zip(&self.calls);
        states.zip(parts).try_for_each(|((state, call), part)| match call.is_weighed {
            true => weighed(state, &mut self.memory, |state| state.merge(part)),
            false => state.merge(part),
        })
    }

    /// After the last row, or the last of a tape.
    pub fn end_input(&mut self) -> Result<()> {
        let tapes = self.overflow.take().map(Split::finish).transpose()?;
        self.set_aside.extend(tapes.into_iter().flatten().map(|tape| (tape, self.depth + 1)));
        // An empty set has its one group even if there are no rows.
        for (set, keys) in self.aggregate.sets.iter().enumerate() {
            if keys.is_empty()
                && self.depth == 0
                && !matches!(self.aggregate.phase, Phase::Final(_))
            {
                self.group_of_inputs(set)?;
            }
        }
        self.overflow = None;
        Ok(())
    }

    /// Once the table's groups have been given: the rows to group next, with [`Self::add_from`].
    pub fn next_tape(&mut self) -> Option<Tape> {
        let (tape, depth) = self.set_aside.pop()?;
        self.clear();
        self.depth = depth;
        Some(tape)
    }

    pub fn add_from(&mut self, tape: &mut Tape, run: &Run<'_>, context: &Context) -> Step<()> {
        loop {
            self.make_room(run)?;
            let Some([inputs @ .., set, states]) = tape.next()? else { return Ok(()) };
            self.inputs.clone_from_slice(inputs);
            match (set.as_int()? as usize, states) {
                (set, Value::Bytea(states)) => {
                    let states: Vec<_> =
                        postcard::from_bytes(states).map_err(SqlError::internal)?;
                    self.merge(set, &states)?;
                }
                (set, _) => self.add(set, context)?,
            }
            run.breathe()?;
        }
    }

    /// Leaves a group in the slots. They are given in the order of their numbers, and once each.
    pub fn give(&mut self, group: usize, run: &mut Run<'_>, context: &Context) -> Step<()> {
        let Aggregate { keys, sets, groupings, phase, .. } = self.aggregate;
        let states = &mut self.states[group * self.calls.len()..];
        for (Call { call, held, .. }, state) in self.calls.iter_mut().zip(&mut *states) {
            let Some(held) = held else { continue };
            while let Some(arguments) = held.next_of(call, group, run)? {
                weighed(state, &mut self.memory, |state| state.add(arguments, context))?;
            }
        }
        for (Call { call, is_weighed, .. }, state) in self.calls.iter().zip(states) {
            let is_partial = matches!(phase, Phase::Partial(_));
            run.slots[call.output.0].set(if is_partial {
                state.to_part()?
            } else {
                state.finish()?
            });
            if let Some(empty) = is_weighed.then(|| call.function.accumulator()).flatten() {
                let given = std::mem::replace(state, empty);
                self.memory.give_back(given.size_bytes().saturating_sub(state.size_bytes()));
            }
        }
        let values = self.table.key(group);
        keys.iter().zip(values).for_each(|(key, value)| run.slots[key.0.0].set(value.copied()));
        if let Phase::Partial(set) = phase {
            run.slots[set.0].set(values.get(keys.len()).map_or(Value::Int(0), Value::copied));
        }
        for (slot, arguments) in groupings {
            let set = &sets[values.get(keys.len()).map_or(Ok(0), Value::as_int)? as usize];
            let bits =
                arguments.iter().fold(0, |bits, key| bits << 1 | i64::from(!set.contains(key)));
            run.slots[slot.0] = Value::Int(bits);
        }
        Ok(())
    }
}

/// Changes a state, and counts what it grows by.
fn weighed(
    state: &mut Accumulator,
    memory: &mut Reservation,
    change: impl FnOnce(&mut Accumulator) -> Result<()>,
) -> Result<()> {
    let before = state.size_bytes();
    change(state)?;
    match state.size_bytes().checked_sub(before) {
        Some(grown) => memory.add(grown)?,
        None => memory.give_back(before - state.size_bytes()),
    }
    Ok(())
}

impl HeldBack {
    fn new(call: &AggregateCall, memory: &Reservation) -> Box<HeldBack> {
        let width = 1 + call.order.len() + call.arguments.len();
        let keys = call.order.iter().map(|key| key.order);
        let order = Order::from_iter([KeyOrder::ASCENDING].into_iter().chain(keys));
        // PostgreSQL finds distinct values by sorting them, which shows in array_agg.
        let order = if call.distinct { order.total(width) } else { order };
        Box::new(HeldBack {
            seen: call
                .distinct
                .then(|| (KeyTable::new(1 + call.arguments.len()), memory.another())),
            rows: Sorter::new(order, width, memory.another()),
            has_row: false,
            last: Vec::new(),
        })
    }

    fn keep(&mut self, call: &AggregateCall, group: usize, inputs: &[Value]) -> Result<()> {
        let with_group = |values| {
            [Value::Int(group as i64)].into_iter().chain(<[Value]>::iter(values).map(Value::copied))
        };
        self.seen.take_if(|(_, memory)| memory.is_crowded());
        if let Some((seen, memory)) = &mut self.seen {
            self.last.extend(with_group(&inputs[call.order.len()..]));
            let (_, is_new) = seen.intern_within(&self.last, memory)?;
            self.last.clear();
            if !is_new {
                return Ok(());
            }
        }
        self.rows.push(with_group(inputs))
    }

    /// The next arguments for this group.
    fn next_of(
        &mut self,
        call: &AggregateCall,
        group: usize,
        run: &Run<'_>,
    ) -> Step<Option<&[Value]>> {
        self.seen = None;
        loop {
            if !self.has_row {
                if !self.rows.next(run)? {
                    return Ok(None);
                }
                self.has_row = true;
                run.breathe()?;
            }
            let row = self.rows.current();
            if row[0] != Value::Int(group as i64) {
                return Ok(None);
            }
            self.has_row = false;
            if !call.distinct {
                break;
            } else if row != self.last {
                row.clone_into(&mut self.last);
                break;
            }
        }
        Ok(Some(&self.rows.current()[1 + call.order.len()..]))
    }
}
