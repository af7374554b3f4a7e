//! One window function over one partition: its frames, and its value for each row.

use std::cell::Cell;
use std::ops::Range;

use tidepool_types::{
    Accumulator, Context, Function, KeyOrder, Result, SqlError, Value, sql_error,
};

use super::partials::{LEAST_BLOCK_ROWS, Partials};
use super::run::Run;
use super::shelf::{Shelf, partition_point};
use super::wait::Step;
use crate::expr::Expr;
use crate::node::{Frame, FrameEdge, FrameUnit, Window, WindowCall, WindowFunction};

pub struct Partition {
    /// The values of `exprs`, the carried slots, and the number of the row's group of peers.
    pub rows: Shelf,
    /// Where each group starts, and then where the last ends.
    pub group_starts: Shelf,
}

/// One call, and where in a row its inputs are.
pub struct Calculation<'p> {
    call: &'p WindowCall,
    arguments: Range<usize>,
    filter: Option<usize>,
    /// For the start and the end: the offset, or else whether it is valid, the key and the
    /// boundary.
    edges: [usize; 2],
    order: KeyOrder,
    /// For each edge that is a value, the group at which it was last found.
    found: [Cell<usize>; 2],
    running: Option<Running>,
    /// Once a wide frame has moved.
    partials: Option<Box<Partials>>,
}

/// An aggregate over the frame of one row.
struct Running {
    state: Accumulator,
    row: usize,
    /// The frame, unless it has a hole.
    whole: Option<Range<usize>>,
    /// Its rows that are not in the state yet.
    missing: [Range<usize>; 3],
}

pub fn number(number: usize) -> Value {
    Value::Int(number as i64)
}

impl Partition {
    fn pinned<T>(&self, step: impl FnOnce() -> Step<T>) -> Step<T> {
        self.rows.pinned(|| self.group_starts.pinned(step))
    }

    fn group_of(&self, row: usize) -> Step<usize> {
        let row = self.rows.row(row)?;
        Ok(row[row.len() - 1].as_int()? as usize)
    }

    fn start_of(&self, group: usize) -> Step<usize> {
        Ok(self.group_starts.row(group)?[0].as_int()? as usize)
    }

    fn peers_of(&self, row: usize) -> Step<Range<usize>> {
        let group = self.group_of(row)?;
        Ok(self.start_of(group)?..self.start_of(group + 1)?)
    }

    /// The first group that is not before what is sought, which is seldom far from `near`. Looking
    /// there first keeps to the blocks that are in memory.
    fn search(&self, near: usize, is_before: impl Fn(&[Value]) -> bool) -> Step<usize> {
        let count = self.group_starts.len() - 1;
        let is_before = |group| Ok(is_before(&self.rows.row(self.start_of(group)?)?));
        if near > 0 && !is_before(near - 1)? {
            return partition_point(0..near - 1, is_before);
        }
        let (mut start, mut length) = (near, 1);
        while start + length <= count && is_before(start + length - 1)? {
            (start, length) = (start + length, 2 * length);
        }
        partition_point(start..count.min(start + length - 1), is_before)
    }
}

impl<'p> Calculation<'p> {
    pub fn new(call: &'p WindowCall, window: &Window, exprs: &mut Vec<&'p Expr>) -> Self {
        let first = exprs.len();
        exprs.extend(&call.arguments);
        let arguments = first..exprs.len();
        let filter = call.filter.as_ref().map(|_| exprs.len());
        exprs.extend(&call.filter);
        let edges = [&call.frame.start, &call.frame.end].map(|edge| {
            let position = exprs.len();
            match edge {
                FrameEdge::Offset { offset, .. } => exprs.push(offset),
                FrameEdge::Value { is_valid, key, boundary } => {
                    exprs.extend([is_valid, key, boundary])
                }
                FrameEdge::Unbounded | FrameEdge::Current => {}
            }
            position
        });
        let order = window.order.first().map(|key| key.order).unwrap_or_default();
        Calculation {
            call,
            arguments,
            filter,
            edges,
            order,
            found: Default::default(),
            running: None,
            partials: None,
        }
    }

    /// Before another partition.
    pub fn forget(&mut self) {
        (self.running, self.partials, self.found) = Default::default();
    }

    pub fn held_bytes(&self) -> usize {
        self.running.as_ref().map_or(0, |running| running.state.size_bytes())
    }

    /// Leaves its value for a row in its slot. The rows come in order.
    pub fn fill(
        &mut self,
        partition: &Partition,
        row: usize,
        run: &mut Run<'_>,
        context: &Context,
    ) -> Step<()> {
        let value = match &self.call.function {
            WindowFunction::Aggregate(function) => {
                self.aggregate(function, partition, row, run, context)?
            }
            _ => partition.pinned(|| self.pick(partition, row))?,
        };
        run.slots[self.call.output.0].set(value);
        Ok(())
    }

    /// The first row of the frame, or for its end, the first row after it.
    fn edge(&self, partition: &Partition, row: usize, is_end: bool) -> Step<usize> {
        let Frame { unit, start, end, .. } = &self.call.frame;
        let (count, at) = (partition.rows.len(), self.edges[usize::from(is_end)]);
        let values = partition.rows.row(row)?;
        let distance = match (if is_end { end } else { start }, &values[at..]) {
            (FrameEdge::Unbounded, _) => return Ok(if is_end { count } else { 0 }),
            (FrameEdge::Current, _) => 0,
            (_, [Value::Null, ..]) => {
                Err(sql_error!(NULL_VALUE_NOT_ALLOWED, "frame offset must not be null"))?
            }
            (_, [Value::Int(..0) | Value::Bool(false), ..]) => Err(sql_error!(
                INVALID_PRECEDING_OR_FOLLOWING_SIZE,
                "frame offset must not be negative"
            ))?,
            (FrameEdge::Offset { preceding, .. }, [Value::Int(offset), ..]) => {
                if *preceding {
                    -offset
                } else {
                    *offset
                }
            }
            (_, [_, _, boundary, ..]) => {
                let is_before = |first: &[Value]| {
                    let ordering = self.order.compare(&first[at + 1], boundary);
                    if is_end { ordering.is_le() } else { ordering.is_lt() }
                };
                let found = &self.found[usize::from(is_end)];
                found.set(partition.search(found.get(), is_before)?);
                return partition.start_of(found.get());
            }
            _ => Err(SqlError::internal("a frame has no boundary"))?,
        };
        let moved = |from: usize, last: usize| {
            (from as i64 + i64::from(is_end)).saturating_add(distance).clamp(0, last as i64)
                as usize
        };
        Ok(match unit {
            FrameUnit::Rows => moved(row, count),
            _ => {
                let group = partition.group_of(row)?;
                partition.start_of(moved(group, partition.group_starts.len() - 1))?
            }
        })
    }

    /// The frame: what lies before the excluded rows, the row itself if it is spared, and the rest.
    fn frame(&self, partition: &Partition, row: usize) -> Step<[Range<usize>; 3]> {
        let start = self.edge(partition, row, false)?;
        let end = self.edge(partition, row, true)?;
        let Frame { excludes_current, excludes_peers, .. } = self.call.frame;
        let hole = match (excludes_current, excludes_peers) {
            (false, false) => return Ok([start..end.max(start), 0..0, 0..0]),
            (_, true) => partition.peers_of(row)?,
            (true, false) => row..row + 1,
        };
        let within = |part: Range<usize>| part.start.max(start)..part.end.min(end);
        let spared = if excludes_current { 0..0 } else { within(row..row + 1) };
        Ok([within(0..hole.start), spared, within(hole.end..end)])
    }

    /// While a frame only grows at its end, as most do, each row is added once.
    fn aggregate(
        &mut self,
        function: &Function,
        partition: &Partition,
        row: usize,
        run: &Run<'_>,
        context: &Context,
    ) -> Step<Value> {
        if self.running.as_ref().is_none_or(|running| running.row != row) {
            self.aim(function, partition, row, run)?;
        }
        let Some(Running { state, missing, .. }) = &mut self.running else {
            unreachable!("it is aimed")
        };
        let add = |state: &mut Accumulator, values: &[Value]| -> Result<()> {
            match self.filter.is_none_or(|filter| values[filter].is_true()) {
                true => state.add(&values[self.arguments.clone()], context),
                false => Ok(()),
            }
        };
        for rows in missing.iter_mut().filter(|rows| rows.start < rows.end) {
            while let Some(partials) = self.partials.as_mut().filter(|it| it.len() < rows.end) {
                let values = partition.rows.row(partials.len())?;
                partials.push(|state| add(state, &values))?;
                run.breathe()?;
            }
            while rows.start < rows.end {
                rows.start += match self.partials.as_ref().and_then(|it| it.first_of(rows)) {
                    Some((part, count)) => state.merge(part).map(|()| count)?,
                    None => add(state, &partition.rows.row(rows.start)?).map(|()| 1)?,
                };
                if rows.start < rows.end && rows.start.is_multiple_of(4) {
                    run.breathe()?;
                }
            }
        }
        Ok(state.finish()?)
    }

    /// Works out which rows the aggregate lacks for this row's frame.
    fn aim(
        &mut self,
        function: &Function,
        partition: &Partition,
        row: usize,
        run: &Run<'_>,
    ) -> Step<()> {
        let mut missing = partition.pinned(|| self.frame(partition, row))?;
        let whole = (missing[1].is_empty() && missing[2].is_empty()).then(|| missing[0].clone());
        if let Some(running) = &mut self.running
            && let (Some(held), Some(wanted)) = (&running.whole, &whole)
            && held.start == wanted.start
            && (held.start..=wanted.end).contains(&held.end)
        {
            missing[0].start = held.end;
            (running.row, running.whole, running.missing) = (row, whole, missing);
            return Ok(());
        }
        let state = function.accumulator().ok_or_else(|| SqlError::internal("not an aggregate"))?;
        let is_wide = missing.iter().any(|rows| rows.len() > 3 * LEAST_BLOCK_ROWS);
        if is_wide && row > 0 && self.partials.is_none() && state.is_mergeable() {
            let partials = Partials::new(state.clone(), partition.rows.len(), run.reservation());
            self.partials = Some(Box::new(partials));
        }
        self.running = Some(Running { state, row, whole, missing });
        Ok(())
    }

    /// The functions that are not aggregates.
    fn pick(&self, partition: &Partition, row: usize) -> Step<Value> {
        let (count, own) = (partition.rows.len(), partition.rows.row(row)?);
        let frame = || self.frame(partition, row).map(|parts| parts.into_iter().flatten());
        let peers = || partition.peers_of(row);
        let (other, default) = match (&self.call.function, &own[self.arguments.clone()]) {
            (WindowFunction::RowNumber, _) => return Ok(number(row + 1)),
            (WindowFunction::Rank, _) => return Ok(number(peers()?.start + 1)),
            (WindowFunction::DenseRank, _) => {
                return Ok(number(partition.group_of(row)? + 1));
            }
            (WindowFunction::PercentRank, _) => {
                return Ok((peers()?.start as f64 / (count - 1).max(1) as f64).into());
            }
            (WindowFunction::CumeDist, _) => {
                return Ok((peers()?.end as f64 / count as f64).into());
            }
            (WindowFunction::Ntile, _) => {
                return match partition.rows.row(0)?[self.arguments.start] {
                    Value::Int(tiles @ 1..) => Ok(number(tile_of(row, count, tiles as usize))),
                    Value::Int(_) => Err(sql_error!(
                        INVALID_ARGUMENT_FOR_NTILE_FUNCTION,
                        "argument of ntile must be greater than zero"
                    ))?,
                    _ => Ok(Value::Null),
                };
            }
            (_, [_, Value::Null, ..]) => (None, None),
            (function @ (WindowFunction::Lag | WindowFunction::Lead), given) => {
                let distance = given.get(1).map_or(Ok(1), Value::as_int)? as isize;
                let distance = if *function == WindowFunction::Lag { -distance } else { distance };
                (row.checked_add_signed(distance).filter(|other| *other < count), given.get(2))
            }
            (WindowFunction::FirstValue, _) => (frame()?.next(), None),
            (WindowFunction::LastValue, _) => (frame()?.next_back(), None),
            (_, [_, Value::Int(nth @ 1..)]) => (frame()?.nth(*nth as usize - 1), None),
            _ => Err(sql_error!(
                INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION,
                "argument of nth_value must be greater than zero"
            ))?,
        };
        Ok(match other {
            Some(other) => partition.rows.row(other)?[self.arguments.start].clone(),
            None => default.cloned().into(),
        })
    }
}

/// The first tiles each take one of the rows that are left over.
fn tile_of(row: usize, count: usize, tiles: usize) -> usize {
    let (size, larger) = (count / tiles, count % tiles);
    match row.checked_sub(larger * (size + 1)) {
        None => row / (size + 1) + 1,
        Some(beyond) => larger + beyond / size + 1,
    }
}
