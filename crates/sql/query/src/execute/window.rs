//! Window functions, one partition at a time.

use std::cell::Cell;
use std::ops::Range;

use tidepool_types::{Accumulator, Context, Function, KeyOrder, Result, SqlError, Value, bail};

use super::operator::{Cursor, Operator};
use super::rows::weigh;
use super::run::Run;
use super::shelf::{Shelf, partition_point};
use crate::Host;
use crate::expr::{Expr, Slot};
use crate::node::{Frame, FrameEdge, FrameUnit, Node, Window, WindowCall, WindowFunction};

pub struct Windowing<'p> {
    window: &'p Window,
    carried: &'p [Slot],
    input: Cursor<'p>,
    /// What is evaluated for each row: the partition, the order, and then each call's inputs.
    exprs: Vec<&'p Expr>,
    calls: Vec<Calculation<'p>>,
    partition: Partition,
    position: usize,
    /// The row that showed the last partition to be complete.
    lookahead: Option<Vec<Value>>,
}

struct Partition {
    /// The values of `exprs`, the carried slots, and the number of the row's group of peers.
    rows: Shelf,
    /// Where each group starts, and then where the last ends.
    group_starts: Shelf,
}

/// One call, and where in a row its inputs are.
struct Calculation<'p> {
    call: &'p WindowCall,
    arguments: Range<usize>,
    filter: Option<usize>,
    /// For the start and the end: the offset, or else whether it is valid, the key and the
    /// boundary.
    edges: [usize; 2],
    order: KeyOrder,
    /// For each edge that is a value, the group at which it was last found.
    found: [Cell<usize>; 2],
    /// An aggregate, and the rows that it holds.
    running: Option<(Accumulator, Range<usize>)>,
}

impl<'p> Windowing<'p> {
    pub fn new(node: &'p Node, window: &'p Window, run: &mut Run<'p>) -> Self {
        let order = window.order.iter().map(|key| &key.expr);
        let mut exprs: Vec<&Expr> = window.partition.iter().chain(order).collect();
        let calls =
            window.calls.iter().map(|call| Calculation::new(call, window, &mut exprs)).collect();
        let carried = &node.inputs[0].carried;
        let rows = Shelf::new(exprs.len() + carried.len() + 1, run.reservation());
        let partition = Partition { rows, group_starts: Shelf::new(1, run.reservation()) };
        let input = Cursor::below(node, run);
        Windowing { window, carried, input, exprs, calls, partition, position: 0, lookahead: None }
    }

    async fn load_partition(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        let Partition { rows, group_starts } = &mut self.partition;
        let partition = self.window.partition.len();
        let peers = partition + self.window.order.len();
        rows.clear();
        group_starts.clear();
        // The keys of the last group.
        let mut keys = Vec::new();
        let mut row = self.lookahead.take().unwrap_or_default();
        if !row.is_empty() {
            run.write(self.carried, &row[self.exprs.len()..]);
        }
        loop {
            if row.is_empty() {
                if !self.input.next(run, host).await? {
                    break;
                }
                run.evaluate_all(host, self.exprs.iter().copied(), &mut row).await?;
                row.extend(run.read(self.carried));
            }
            if rows.len() > 0 && keys[..partition] != row[..partition] {
                self.lookahead = Some(row);
                break;
            } else if rows.len() == 0 || keys != row[..peers] {
                row[..peers].clone_into(&mut keys);
                group_starts.push([number(rows.len())]).await?;
            }
            rows.push(row.drain(..).chain([number(group_starts.len() - 1)])).await?;
        }
        group_starts.push([number(rows.len())]).await?;
        self.position = 0;
        self.calls.iter_mut().for_each(|call| (call.running, call.found) = Default::default());
        Ok(())
    }
}

impl<'p> Operator<'p> for Windowing<'p> {
    fn held_bytes(&self) -> usize {
        let running = self.calls.iter().filter_map(|call| call.running.as_ref());
        self.input.held_bytes()
            + self.lookahead.as_deref().map_or(0, weigh)
            + running.map(|it| it.0.size_bytes()).sum::<usize>()
    }

    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        if self.position == self.partition.rows.len() {
            Box::pin(self.load_partition(run, host)).await?;
        }
        if self.partition.rows.len() == 0 {
            return Ok(false);
        }
        for call in &mut self.calls {
            let value = match &call.call.function {
                WindowFunction::Aggregate(function) => {
                    call.aggregate(function, &self.partition, self.position, run, host.context())
                        .await?
                }
                _ => call.pick(&self.partition, self.position).await?,
            };
            run.slots[call.call.output.0] = value;
        }
        let row = self.partition.rows.row(self.position).await?;
        run.write(self.carried, &row[self.exprs.len()..][..self.carried.len()]);
        self.position += 1;
        Ok(true)
    }
}

fn number(number: usize) -> Value {
    Value::Int(number as i64)
}

impl Partition {
    async fn group_of(&self, row: usize) -> Result<usize> {
        let row = self.rows.row(row).await?;
        Ok(row[row.len() - 1].as_int()? as usize)
    }

    async fn start_of(&self, group: usize) -> Result<usize> {
        Ok(self.group_starts.row(group).await?[0].as_int()? as usize)
    }

    async fn peers_of(&self, row: usize) -> Result<Range<usize>> {
        let group = self.group_of(row).await?;
        Ok(self.start_of(group).await?..self.start_of(group + 1).await?)
    }

    /// The first group that is not before what is sought, which is seldom far from `near`. Looking
    /// there first keeps to the blocks that are in memory.
    async fn search(&self, near: usize, is_before: impl Fn(&[Value]) -> bool) -> Result<usize> {
        let count = self.group_starts.len() - 1;
        let is_before =
            async |group| Ok(is_before(&self.rows.row(self.start_of(group).await?).await?));
        if near > 0 && !is_before(near - 1).await? {
            return partition_point(0..near - 1, is_before).await;
        }
        let (mut start, mut length) = (near, 1);
        while start + length <= count && is_before(start + length - 1).await? {
            (start, length) = (start + length, 2 * length);
        }
        partition_point(start..count.min(start + length - 1), is_before).await
    }
}

impl<'p> Calculation<'p> {
    fn new(call: &'p WindowCall, window: &Window, exprs: &mut Vec<&'p Expr>) -> Self {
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
        }
    }

    /// The first row of the frame, or for its end, the first row after it.
    async fn edge(&self, partition: &Partition, row: usize, is_end: bool) -> Result<usize> {
        let Frame { unit, start, end, .. } = &self.call.frame;
        let (count, at) = (partition.rows.len(), self.edges[usize::from(is_end)]);
        let values = partition.rows.row(row).await?;
        let distance = match (if is_end { end } else { start }, &values[at..]) {
            (FrameEdge::Unbounded, _) => return Ok(if is_end { count } else { 0 }),
            (FrameEdge::Current, _) => 0,
            (_, [Value::Null, ..]) => {
                bail!(NULL_VALUE_NOT_ALLOWED, "frame offset must not be null")
            }
            (_, [Value::Int(..0) | Value::Bool(false), ..]) => {
                bail!(INVALID_PRECEDING_OR_FOLLOWING_SIZE, "frame offset must not be negative")
            }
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
                found.set(Box::pin(partition.search(found.get(), is_before)).await?);
                return partition.start_of(found.get()).await;
            }
            _ => return Err(SqlError::internal("a frame has no boundary")),
        };
        let moved = |from: usize, last: usize| {
            (from as i64 + i64::from(is_end)).saturating_add(distance).clamp(0, last as i64)
                as usize
        };
        Ok(match unit {
            FrameUnit::Rows => moved(row, count),
            _ => {
                let group = partition.group_of(row).await?;
                partition.start_of(moved(group, partition.group_starts.len() - 1)).await?
            }
        })
    }

    /// The frame: what lies before the excluded rows, the row itself if it is spared, and the rest.
    async fn frame(&self, partition: &Partition, row: usize) -> Result<[Range<usize>; 3]> {
        let start = self.edge(partition, row, false).await?;
        let end = self.edge(partition, row, true).await?;
        let Frame { excludes_current, excludes_peers, .. } = self.call.frame;
        let hole = match (excludes_current, excludes_peers) {
            (false, false) => return Ok([start..end.max(start), 0..0, 0..0]),
            (_, true) => partition.peers_of(row).await?,
            (true, false) => row..row + 1,
        };
        let within = |part: Range<usize>| part.start.max(start)..part.end.min(end);
        let spared = if excludes_current { 0..0 } else { within(row..row + 1) };
        Ok([within(0..hole.start), spared, within(hole.end..end)])
    }

    /// While a frame only grows at its end, as most do, each row is added once.
    async fn aggregate(
        &mut self,
        function: &Function,
        partition: &Partition,
        row: usize,
        run: &Run<'_>,
        context: &Context,
    ) -> Result<Value> {
        let mut frame = self.frame(partition, row).await?;
        let whole = (frame[1].is_empty() && frame[2].is_empty()).then(|| frame[0].clone());
        let mut state = match (self.running.take(), &whole) {
            (Some((state, held)), Some(whole))
                if held.start == whole.start && held.end <= whole.end && held.start <= held.end =>
            {
                frame[0].start = held.end;
                state
            }
            _ => function.accumulator().ok_or_else(|| SqlError::internal("not an aggregate"))?,
        };
        for member in frame.into_iter().flatten() {
            run.breathe().await?;
            let values = partition.rows.row(member).await?;
            if self.filter.is_none_or(|filter| values[filter].is_true()) {
                state.add(&values[self.arguments.clone()], context)?;
            }
        }
        let value = state.finish();
        self.running = whole.map(|whole| (state, whole));
        value
    }

    /// The functions that are not aggregates.
    async fn pick(&self, partition: &Partition, row: usize) -> Result<Value> {
        let (count, own) = (partition.rows.len(), partition.rows.row(row).await?);
        let frame =
            async || Ok::<_, SqlError>(self.frame(partition, row).await?.into_iter().flatten());
        let peers = || partition.peers_of(row);
        let (other, default) = match (&self.call.function, &own[self.arguments.clone()]) {
            (WindowFunction::RowNumber, _) => return Ok(number(row + 1)),
            (WindowFunction::Rank, _) => return Ok(number(peers().await?.start + 1)),
            (WindowFunction::DenseRank, _) => {
                return Ok(number(partition.group_of(row).await? + 1));
            }
            (WindowFunction::PercentRank, _) => {
                return Ok((peers().await?.start as f64 / (count - 1).max(1) as f64).into());
            }
            (WindowFunction::CumeDist, _) => {
                return Ok((peers().await?.end as f64 / count as f64).into());
            }
            (WindowFunction::Ntile, _) => {
                return match partition.rows.row(0).await?[self.arguments.start] {
                    Value::Int(tiles @ 1..) => Ok(number(tile_of(row, count, tiles as usize))),
                    Value::Int(_) => bail!(
                        INVALID_ARGUMENT_FOR_NTILE_FUNCTION,
                        "argument of ntile must be greater than zero"
                    ),
                    _ => Ok(Value::Null),
                };
            }
            (_, [_, Value::Null, ..]) => (None, None),
            (function @ (WindowFunction::Lag | WindowFunction::Lead), given) => {
                let distance = given.get(1).map_or(Ok(1), Value::as_int)? as isize;
                let distance = if *function == WindowFunction::Lag { -distance } else { distance };
                (row.checked_add_signed(distance).filter(|other| *other < count), given.get(2))
            }
            (WindowFunction::FirstValue, _) => (frame().await?.next(), None),
            (WindowFunction::LastValue, _) => (frame().await?.next_back(), None),
            (_, [_, Value::Int(nth @ 1..)]) => (frame().await?.nth(*nth as usize - 1), None),
            _ => bail!(
                INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION,
                "argument of nth_value must be greater than zero"
            ),
        };
        Ok(match other {
            Some(other) => partition.rows.row(other).await?[self.arguments.start].clone(),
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
