//! What an operator is, and how one is made for each kind of node.

use std::time::Instant;

use super::run::Run;
use super::wait::{Errand, Halt, Step};
use super::{
    aggregate, cte, hash_join, join, lock, lock_one, modify, parallel, partitions, queue, repeated,
    scan, set_operation, simple, sort, sources, window,
};
use crate::Host;
use crate::node::{Aggregate, JoinMethod, Kind, Node};
use crate::parse::with_room;

/// A state machine that leaves one row at a time in its slots.
///
/// It may rely on its inputs' slots from one call to the next. So one that puts older rows back in
/// those slots must put back the newest before it asks its input for another.
pub trait Operator<'p> {
    /// Begins a pass over its rows, and does no work yet. The outer slots stay as they are until it is closed.
    fn open(&mut self, run: &mut Run<'p>);

    /// Leaves the next row in the slots, or returns false. After a [`Halt`] that is no failure it is
    /// called again, and must go straight back to where it stopped: see `wait.rs`.
    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step;

    /// Ends the pass, at any row. If it returns true, it has let go of all rows, scanners and large
    /// buffers, and may be opened again, even by another transaction. If not, it is dropped.
    fn close(&mut self) -> bool {
        false
    }

    /// What it needs done when it has returned [`Halt::Errand`].
    fn errand(&mut self) -> Errand<'_, 'p> {
        unreachable!("this operator waits only for its inputs and expressions")
    }

    /// About how much memory it and its inputs keep between two rows, beside what they have reserved.
    /// A cursor keeps that for as long as its client likes. It is asked only while the node is short of memory.
    fn held_bytes(&self) -> usize;

    /// A hint, before the first row: this many will be asked for, and perhaps no more.
    fn expect_rows(&mut self, _count: usize) {}

    /// Before the first row: so many are only counted, and may leave any values in the slots.
    fn overlook_rows(&mut self, _count: usize) {}

    /// Before the first row: it may stand in for several rows with their groups, in [`Run::summary`].
    fn allow_summaries(&mut self, _aggregate: &'p Aggregate) {}

    /// Gives up its input, with the slots as that left them, unless it has rows of it in hand. It can then only be dropped.
    fn give_up_input(&mut self, _run: &mut Run<'p>) -> Option<Cursor<'p>> {
        None
    }
}

pub type AnyOperator<'p> = Box<dyn Operator<'p> + 'p>;
type Maker<'p> = fn(&'p Node, &Run<'p>) -> AnyOperator<'p>;

/// An operator of any kind, which is made when it is first opened.
pub struct Cursor<'p> {
    recipe: Option<(&'p Node, Maker<'p>)>,
    /// Also `None` while it is away on its errand.
    operator: Option<AnyOperator<'p>>,
    state: State,
    /// Whether EXPLAIN has a line for it.
    is_shown: bool,
    /// Whether the plan is so deep, or so closely watched, that each call takes more than a jump.
    is_careful: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Closed,
    Open,
    Peeked,
    /// In the middle of a call that has waited or failed.
    Halted,
}

impl<'p> Cursor<'p> {
    pub fn new(node: &'p Node) -> Cursor<'p> {
        Cursor { is_shown: true, ..Cursor::hidden(node, operator_for) }
    }

    /// For the only or first input.
    pub fn below(node: &'p Node) -> Cursor<'p> {
        Cursor::new(&node.inputs[0])
    }

    /// For an operator that serves `node`, and that EXPLAIN does not show.
    pub fn hidden(node: &'p Node, make: Maker<'p>) -> Cursor<'p> {
        let (recipe, state) = (Some((node, make)), State::Closed);
        Cursor { recipe, operator: None, state, is_shown: false, is_careful: false }
    }

    /// For one pass of an operator that is open already, and has no inputs.
    pub fn once(operator: impl Operator<'p> + 'p) -> Cursor<'p> {
        let operator: Option<AnyOperator<'p>> = Some(Box::new(operator));
        Cursor { recipe: None, operator, state: State::Open, is_shown: false, is_careful: false }
    }

    pub fn open(&mut self, run: &mut Run<'p>) {
        self.close();
        let (node, make) = self.recipe.expect("it is for more than one pass");
        if let Some(profile) = run.profile.as_mut().filter(|_| self.is_shown) {
            let counts = profile.of(node);
            (counts.loops, counts.is_starting, counts.asked) = (counts.loops + 1, true, None);
        }
        (self.state, self.is_careful) = (State::Open, run.is_deep || run.profile.is_some());
        let operator = self.operator.get_or_insert_with(|| with_room(|| make(node, run)));
        if self.is_careful { with_room(|| operator.open(run)) } else { operator.open(run) }
    }

    pub fn close(&mut self) {
        let is_kept = match (std::mem::replace(&mut self.state, State::Closed), &mut self.operator)
        {
            (State::Closed, _) => return,
            (State::Halted, _) | (_, None) => false,
            (_, Some(operator)) if self.is_careful => with_room(|| operator.close()),
            (_, Some(operator)) => operator.close(),
        };
        if !is_kept {
            self.operator = None;
        }
    }

    /// Leaves the next row in the slots, or returns false, as often as it is asked.
    #[inline]
    pub fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        let is_found = self.peek(run, host)?;
        if is_found {
            self.consume();
        }
        Ok(is_found)
    }

    /// The same, but it stays on that row until [`Self::consume`]. So a caller that has to wait before it is
    /// done with a row needs no note of that.
    #[inline]
    pub fn peek(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        match self.state {
            State::Open => {
                self.state = State::Halted;
                run.breathe()?;
            }
            State::Halted => {}
            state => return Ok(state == State::Peeked),
        }
        let is_found = match &mut self.operator {
            Some(operator) if !self.is_careful => operator.next(run, host),
            _ => self.step_carefully(run, host),
        };
        match is_found {
            Ok(true) => {
                self.state = State::Peeked;
                Ok(true)
            }
            other => self.stop(other, run),
        }
    }

    #[inline(never)]
    fn stop(&mut self, outcome: Step, run: &mut Run<'p>) -> Step {
        match outcome {
            Ok(_) => {
                self.state = State::Open;
                self.close();
                Ok(false)
            }
            Err(Halt::Errand) => Err(run.send_away(self.operator.take().expect("it has just run"))),
            halted => halted,
        }
    }

    #[inline(never)]
    fn step_carefully(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        let operator = self.operator.get_or_insert_with(|| run.take_back());
        let node = self.recipe.filter(|_| self.is_shown).map(|recipe| recipe.0);
        if let Some((profile, node)) = run.profile.as_mut().zip(node) {
            profile.of(node).asked.get_or_insert_with(Instant::now);
        }
        let is_found = with_room(|| operator.next(run, host))?;
        if let Some((profile, node)) = run.profile.as_mut().zip(node) {
            profile.of(node).note_answer(is_found);
        }
        Ok(is_found)
    }

    #[inline]
    pub fn consume(&mut self) {
        debug_assert!(self.state == State::Peeked);
        self.state = State::Open;
    }

    pub fn give_up_input(&mut self, run: &mut Run<'p>) -> Option<Cursor<'p>> {
        self.operator.as_mut().filter(|_| self.state == State::Open)?.give_up_input(run)
    }

    pub fn is_halted(&self) -> bool {
        self.state == State::Halted
    }

    pub fn held_bytes(&self) -> usize {
        let held = |it: &AnyOperator<'p>| size_of_val(&**it) + with_room(|| it.held_bytes());
        self.operator.as_ref().map_or(0, held)
    }

    pub fn allow_summaries(&mut self, aggregate: &'p Aggregate) {
        self.operator.iter_mut().for_each(|operator| operator.allow_summaries(aggregate));
    }

    pub fn overlook_rows(&mut self, count: usize) {
        if let (State::Open, Some(operator)) = (self.state, &mut self.operator) {
            operator.overlook_rows(count);
        }
    }

    pub fn expect_rows(&mut self, count: usize) {
        if let (State::Open, Some(operator)) = (self.state, &mut self.operator) {
            operator.expect_rows(count);
        }
    }
}

fn operator_for<'p>(node: &'p Node, run: &Run<'p>) -> AnyOperator<'p> {
    match &node.kind {
        Kind::Unit => Box::new(sources::Values::unit()),
        Kind::Values { rows, outputs } => Box::new(sources::Values::new(rows, outputs)),
        Kind::Computed { source, outputs } => Box::new(sources::Virtual::new(source, outputs)),
        Kind::Functions { calls, ordinality } => {
            Box::new(sources::Functions::new(calls, *ordinality))
        }
        Kind::Scan(scan) => match scan.takes {
            Some(mode) => Box::new(queue::QueueScan::new(node, scan, mode)),
            None => Box::new(scan::TableScan::new(node)),
        },
        Kind::Repeated(repeated) => Box::new(repeated::RepeatedScan::new(node, repeated)),
        Kind::Partitions(scan) => Box::new(partitions::PartitionReader::new(node, scan)),
        Kind::ReadCte { id, outputs, .. } => Box::new(cte::ReadCte::new(*id, outputs)),
        Kind::Barrier | Kind::Presorted(_) => unreachable!("the planner removes it"),
        Kind::Gather(gather) => Box::new(parallel::Gathering::new(node, gather)),
        Kind::Exchange(exchange) => Box::new(parallel::Receiving::new(node, exchange)),
        Kind::Solo if run.station().team.me() == 0 => Box::new(simple::Append::new(node)),
        Kind::Solo => Box::new(sources::Values::new(&[], &[])),
        Kind::With { ids, .. } => Box::new(cte::With { ids, input: Cursor::below(node) }),
        Kind::Recursive { working, all, columns, .. } => {
            Box::new(cte::Recursive::new(node, *working, *all, columns, run))
        }
        Kind::Filter(conditions) => Box::new(simple::Filter::new(node, conditions)),
        Kind::Project(columns) => Box::new(simple::Project::new(node, columns)),
        Kind::Distinct(keys) => Box::new(simple::Unique::new(node, keys)),
        Kind::Limit { count, offset, ties } => {
            Box::new(simple::Limit::new(node, count, offset, ties))
        }
        Kind::FirstGroups { count, keys } => Box::new(simple::FirstGroups::new(node, count, keys)),
        Kind::Fallback { count, allowances } => {
            Box::new(super::fallback::Fallback::new(node, count, allowances, run))
        }
        Kind::Append => Box::new(simple::Append::new(node)),
        Kind::SetOperation { intersect, all, columns } => {
            Box::new(set_operation::SetOperation::new(node, *intersect, *all, columns, run))
        }
        Kind::Sort { keys, keep } => Box::new(sort::Sort::new(node, keys, keep, run)),
        Kind::Aggregate(grouping) => Box::new(aggregate::Grouping::new(node, grouping, run)),
        Kind::Window(definition) => Box::new(window::Windowing::new(node, definition, run)),
        Kind::Join(join) => match (&join.method, &node.inputs[1].kind) {
            (JoinMethod::Hash { keys, .. }, _) => {
                Box::new(hash_join::HashJoin::new(node, join, keys, run))
            }
            (JoinMethod::Lookup, Kind::Scan(scan)) => {
                Box::new(join::Lookup::new(node, join, scan, run))
            }
            _ => Box::new(join::Nested::new(node, join)),
        },
        Kind::Lock(lock) => match &lock.only_row {
            Some(row) => Box::new(lock_one::LockOne::new(node, lock, row)),
            None => Box::new(lock::LockRows::new(node, run)),
        },
        Kind::Modify(_) => Box::new(modify::Writing::new(node, run)),
    }
}
