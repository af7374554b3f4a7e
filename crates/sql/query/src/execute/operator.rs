//! What an operator is, and how one is made for each kind of node.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Instant;

use tidepool_types::Result;

use super::ahead::ReadAhead;
use super::run::Run;
use super::{aggregate, cte, hash_join, join, lock, modify, scan, simple, sort, sources, window};
use crate::node::{JoinMethod, Kind, Node};
use crate::parse::with_room;
use crate::{Host, Pending};

/// An operator may rely on its inputs' slots from one call to the next. So one that puts older
/// rows back in those slots must put back the newest before it asks its input for another.
pub trait Operator<'p> {
    /// Leaves the next row in the slots, or returns false. It is not called again after that.
    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool>;

    /// About how much memory it and its inputs keep between two rows, beside what they have reserved.
    /// A cursor keeps that for as long as its client likes. It is asked only while the node is short of memory.
    fn held_bytes(&self) -> usize;

    /// A hint, before the first row: this many will be asked for, and perhaps no more.
    fn expect_rows(&mut self, _count: usize) {}

    /// Does what [`Self::next`] would, and returns true, if it is plain that no row is left. Most
    /// statements have one row, and this spares them a second round of futures.
    fn try_end(&mut self, _run: &mut Run<'p>) -> bool {
        false
    }
}

trait AnyOperator<'p> {
    fn held(&self) -> usize;

    fn expect(&mut self, count: usize);

    fn ends(&mut self, run: &mut Run<'p>) -> bool;

    fn step<'a>(&'a mut self, run: &'a mut Run<'p>, host: &'a mut dyn Host) -> Pending<'a, bool>;
}

impl<'p, T: Operator<'p>> AnyOperator<'p> for T {
    fn held(&self) -> usize {
        with_room(|| self.held_bytes())
    }

    fn expect(&mut self, count: usize) {
        self.expect_rows(count);
    }

    fn ends(&mut self, run: &mut Run<'p>) -> bool {
        self.try_end(run)
    }

    fn step<'a>(&'a mut self, run: &'a mut Run<'p>, host: &'a mut dyn Host) -> Pending<'a, bool> {
        Box::pin(self.next(run, host))
    }
}

/// A running operator of any kind.
pub struct Cursor<'p> {
    /// `None` for an operator that EXPLAIN does not show.
    node: Option<&'p Node>,
    /// `None` once it has ended, which frees what it held. [`Kind::Unit`] never has one.
    operator: Option<Box<dyn AnyOperator<'p> + 'p>>,
    rows: u64,
}

impl<'p> Cursor<'p> {
    /// Does no work yet. The outer slots must stay as they are for as long as it is read.
    pub fn open(node: &'p Node, run: &mut Run<'p>) -> Cursor<'p> {
        if let Some(profile) = &mut run.profile {
            let counts = profile.of(node);
            (counts.loops, counts.is_starting) = (counts.loops + 1, true);
        }
        Cursor { node: Some(node), operator: with_room(|| operator_for(node, run)), rows: 0 }
    }

    pub fn around(operator: impl Operator<'p> + 'p) -> Cursor<'p> {
        Cursor { node: None, operator: Some(Box::new(operator)), rows: 0 }
    }

    fn owes_unit_row(&self) -> bool {
        self.rows == 0 && self.node.is_some_and(|node| matches!(node.kind, Kind::Unit))
    }

    /// Opens the only or first input.
    pub fn below(node: &'p Node, run: &mut Run<'p>) -> Cursor<'p> {
        Cursor::open(&node.inputs[0], run)
    }

    pub async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        if self.rows == 1 && self.try_end(run) {
            return Ok(false);
        }
        let began = run.profile.is_some().then(Instant::now);
        let found = match &mut self.operator {
            Some(operator) => {
                run.breathe().await?;
                Guarded(operator.step(run, host)).await?
            }
            None => self.owes_unit_row(),
        };
        self.rows += u64::from(found);
        if !found {
            self.operator = None;
        }
        if let Some(((profile, began), node)) = run.profile.as_mut().zip(began).zip(self.node) {
            let (counts, taken) = (profile.of(node), began.elapsed());
            (counts.rows, counts.total) = (counts.rows + u64::from(found), counts.total + taken);
            if std::mem::take(&mut counts.is_starting) {
                counts.startup += taken;
            }
        }
        Ok(found)
    }
}

impl<'p> Operator<'p> for Cursor<'p> {
    fn held_bytes(&self) -> usize {
        self.operator.as_ref().map_or(0, |operator| size_of_val(&**operator) + operator.held())
    }

    async fn next(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        Cursor::next(self, run, host).await
    }

    fn expect_rows(&mut self, count: usize) {
        if let Some(operator) = &mut self.operator {
            operator.expect(count);
        }
    }

    fn try_end(&mut self, run: &mut Run<'p>) -> bool {
        self.operator.take_if(|operator| operator.ends(run));
        self.operator.is_none() && !self.owes_unit_row()
    }
}

/// Polls on a stack that has room, however deep the plan and the calls around it.
struct Guarded<'a>(Pending<'a, bool>);

impl Future for Guarded<'_> {
    type Output = Result<bool>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<bool>> {
        with_room(|| self.0.as_mut().poll(context))
    }
}

fn operator_for<'p>(node: &'p Node, run: &mut Run<'p>) -> Option<Box<dyn AnyOperator<'p> + 'p>> {
    Some(match &node.kind {
        Kind::Unit => return None,
        Kind::Values { rows, outputs } => Box::new(sources::Values { rows: rows.iter(), outputs }),
        Kind::Computed { source, outputs } => Box::new(sources::Virtual::new(source, outputs)),
        Kind::Functions { calls, ordinality } => {
            Box::new(sources::Functions::new(calls, *ordinality))
        }
        Kind::Scan(scan) => match super::queue::QueueScan::new(node, scan, run) {
            Some(queue) => Box::new(queue),
            None => Box::new(
                run.take_started_scan(node).unwrap_or_else(|| scan::TableScan::new(node, scan)),
            ),
        },
        Kind::Repeated(repeated) => Box::new(super::repeated::RepeatedScan::new(node, repeated)),
        Kind::Partitions(scan) => Box::new(super::partitions::PartitionReader::new(node, scan)),
        Kind::ReadCte { id, outputs, .. } => {
            Box::new(cte::ReadCte { id: *id, outputs, position: 0 })
        }
        Kind::Barrier => unreachable!("the planner removes barriers"),
        Kind::With(ids) => {
            ids.iter().for_each(|&id| run.ctes[id] = cte::CteRows::default());
            Box::new(Cursor::below(node, run))
        }
        Kind::Recursive { working, all, columns, .. } => {
            Box::new(cte::Recursive::new(node, *working, *all, columns, run))
        }
        Kind::Filter(conditions) => {
            Box::new(simple::Filter { input: ReadAhead::below(node, run), conditions })
        }
        Kind::Project(columns) => {
            Box::new(simple::Project { input: ReadAhead::below(node, run), columns })
        }
        Kind::Distinct(keys) => {
            Box::new(simple::Unique { input: Cursor::below(node, run), keys, last: None })
        }
        Kind::Limit { count, offset, ties } => {
            Box::new(simple::Limit::new(node, count, offset, ties, run))
        }
        Kind::FirstGroups { count, keys } => Box::new(simple::FirstGroups {
            input: Cursor::below(node, run),
            count,
            keys,
            last: None,
            remaining: 0,
        }),
        Kind::Append => Box::new(simple::Append { rest: node.inputs.iter(), current: None }),
        Kind::SetOperation { intersect, all, columns } => {
            Box::new(super::set_operation::SetOperation::new(node, *intersect, *all, columns, run))
        }
        Kind::Sort { keys, keep } => Box::new(sort::Sort::new(node, keys, keep)),
        Kind::Aggregate(grouping) => Box::new(aggregate::Grouping::new(node, grouping, run)),
        Kind::Window(definition) => Box::new(window::Windowing::new(node, definition, run)),
        Kind::Join(join) => match (&join.method, &node.inputs[1].kind) {
            (JoinMethod::Hash { keys, .. }, _) => {
                Box::new(hash_join::HashJoin::new(node, join, keys, run))
            }
            (JoinMethod::Lookup, Kind::Scan(scan)) => {
                Box::new(join::Lookup::new(node, join, scan, run))
            }
            _ => Box::new(join::Nested::new(node, join, run)),
        },
        Kind::Lock(lock) => match &lock.only_row {
            Some(row) if super::lock_one::may_skip_reading(lock, row, run) => {
                Box::new(super::lock_one::LockOne::new(node, lock, row))
            }
            _ => Box::new(lock::LockRows::new(node, lock, run)),
        },
        Kind::Modify(modify) => Box::new(modify::Writing::new(node, modify, run)),
    })
}
