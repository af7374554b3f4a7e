//! Window functions, one partition at a time.

use std::ops::Range;

use tidepool_types::{Accumulator, Context, Function, KeyOrder, Result, SqlError, Value, bail};

use super::operator::{Cursor, Operator};
use super::rows::Rows;
use super::run::Run;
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

/// Each row is the values of `exprs`, then the carried slots.
struct Partition {
    rows: Rows,
    /// Where each group of peers starts, and then where the last ends.
    group_starts: Vec<usize>,
    /// The group of each row.
    groups: Vec<usize>,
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
        let rows = Rows::new(exprs.len() + carried.len(), run.reservation());
        let partition = Partition { rows, group_starts: Vec::new(), groups: Vec::new() };
        let input = Cursor::below(node, run);
        Windowing { window, carried, input, exprs, calls, partition, position: 0, lookahead: None }
    }

    async fn load_partition(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        let Partition { rows, group_starts, groups } = &mut self.partition;
        let partition = self.window.partition.len();
        let peers = partition + self.window.order.len();
        rows.clear();
        groups.clear();
        *group_starts = vec![0];
        if let Some(first) = self.lookahead.take() {
            run.write(self.carried, &first[self.exprs.len()..]);
            rows.push(first)?;
            groups.push(0);
        }
        while self.input.next(run, host).await? {
            let mut row = Vec::new();
            run.evaluate_all(host, self.exprs.iter().copied(), &mut row).await?;
            row.extend(run.read(self.carried));
            match rows.len().checked_sub(1).map(|last| rows.row(last)) {
                Some(last) if last[..partition] != row[..partition] => {
                    self.lookahead = Some(row);
                    break;
                }
                Some(last) if last[..peers] != row[..peers] => group_starts.push(rows.len()),
                _ => {}
            }
            groups.push(group_starts.len() - 1);
            rows.push(row)?;
        }
        group_starts.push(rows.len());
        self.position = 0;
        self.calls.iter_mut().for_each(|call| call.running = None);
        Ok(())
    }
}

impl<'p> Operator<'p> for Windowing<'p> {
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
                _ => call.pick(&self.partition, self.position)?,
            };
            run.slots[call.call.output.0] = value;
        }
        run.write(self.carried, &self.partition.rows.row(self.position)[self.exprs.len()..]);
        self.position += 1;
        Ok(true)
    }
}

impl Partition {
    fn peers_of(&self, row: usize) -> Range<usize> {
        self.group_starts[self.groups[row]]..self.group_starts[self.groups[row] + 1]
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
        Calculation { call, arguments, filter, edges, order, running: None }
    }

    /// The first row of the frame, or for its end, the first row after it.
    fn edge(&self, partition: &Partition, row: usize, is_end: bool) -> Result<usize> {
        let Frame { unit, start, end, .. } = &self.call.frame;
        let (count, at) = (partition.rows.len(), self.edges[usize::from(is_end)]);
        let values = &partition.rows.row(row)[at..];
        let distance = match (if is_end { end } else { start }, values) {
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
                let starts = &partition.group_starts;
                let group = starts[..starts.len() - 1].partition_point(|&first| {
                    let ordering = self.order.compare(&partition.rows.row(first)[at + 1], boundary);
                    if is_end { ordering.is_le() } else { ordering.is_lt() }
                });
                return Ok(starts[group]);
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
                partition.group_starts
                    [moved(partition.groups[row], partition.group_starts.len() - 1)]
            }
        })
    }

    /// The frame: what lies before the excluded rows, the row itself if it is spared, and the rest.
    fn frame(&self, partition: &Partition, row: usize) -> Result<[Range<usize>; 3]> {
        let (start, end) = (self.edge(partition, row, false)?, self.edge(partition, row, true)?);
        let Frame { excludes_current, excludes_peers, .. } = self.call.frame;
        let hole = match (excludes_current, excludes_peers) {
            (false, false) => return Ok([start..end.max(start), 0..0, 0..0]),
            (_, true) => partition.peers_of(row),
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
        let mut frame = self.frame(partition, row)?;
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
            let values = partition.rows.row(member);
            if self.filter.is_none_or(|filter| values[filter].is_true()) {
                state.add(&values[self.arguments.clone()], context)?;
            }
        }
        let value = state.finish();
        self.running = whole.map(|whole| (state, whole));
        value
    }

    /// The functions that are not aggregates.
    fn pick(&self, partition: &Partition, row: usize) -> Result<Value> {
        let arguments = |row: usize| &partition.rows.row(row)[self.arguments.clone()];
        let value_at = |row: Option<usize>| row.map(|row| arguments(row)[0].clone());
        let (count, peers) = (partition.rows.len(), partition.peers_of(row));
        let number = |number: usize| Value::Int(number as i64);
        let frame = || self.frame(partition, row).map(|parts| parts.into_iter().flatten());
        Ok(match (&self.call.function, arguments(row)) {
            (WindowFunction::RowNumber, _) => number(row + 1),
            (WindowFunction::Rank, _) => number(peers.start + 1),
            (WindowFunction::DenseRank, _) => number(partition.groups[row] + 1),
            (WindowFunction::PercentRank, _) => {
                (peers.start as f64 / (count - 1).max(1) as f64).into()
            }
            (WindowFunction::CumeDist, _) => (peers.end as f64 / count as f64).into(),
            (WindowFunction::Ntile, _) => match arguments(0)[0] {
                Value::Int(tiles @ 1..) => number(tile_of(row, count, tiles as usize)),
                Value::Int(_) => {
                    bail!(
                        INVALID_ARGUMENT_FOR_NTILE_FUNCTION,
                        "argument of ntile must be greater than zero"
                    )
                }
                _ => Value::Null,
            },
            (_, [_, Value::Null, ..]) => Value::Null,
            (function @ (WindowFunction::Lag | WindowFunction::Lead), given) => {
                let distance = given.get(1).map_or(Ok(1), Value::as_int)? as isize;
                let distance = if *function == WindowFunction::Lag { -distance } else { distance };
                let other = row.checked_add_signed(distance).filter(|other| *other < count);
                value_at(other).or(given.get(2).cloned()).into()
            }
            (WindowFunction::FirstValue, _) => value_at(frame()?.next()).into(),
            (WindowFunction::LastValue, _) => value_at(frame()?.next_back()).into(),
            (_, [_, Value::Int(nth @ 1..)]) => value_at(frame()?.nth(*nth as usize - 1)).into(),
            _ => bail!(
                INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION,
                "argument of nth_value must be greater than zero"
            ),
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
