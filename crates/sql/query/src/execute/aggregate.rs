//! Grouping. Groups come out in the order in which they first appeared, unless they have spilled.
//!
//! Groups by the first columns of the key that a scan goes by come one after another, and are given as they end.

use tidepool_types::Value;

use super::ahead::ReadAhead;
use super::groups::Groups;
use super::operator::{Cursor, Operator};
use super::run::Run;
use super::tape::Tape;
use super::wait::Step;
use crate::Host;
use crate::expr::Expr;
use crate::node::{Aggregate, JoinMethod, KeyTerm, Kind, Node, Phase};

/// At most so many groups that have ended are given before more are read. It starts with one, for a LIMIT's sake.
const MAX_ENDED_GROUPS: usize = 256;
/// A summary is added to all sets in one step.
const MAX_SUMMARIZED_SETS: usize = 16;

pub struct Grouping<'p> {
    aggregate: &'p Aggregate,
    input: Cursor<'p>,
    groups: Groups<'p>,
    stage: Stage,
    /// The grouping sets that the last row has yet to be added to.
    sets: std::ops::Range<usize>,
    is_in_order: bool,
    /// Its groups are partial, and so may be given more than once.
    may_give_early: bool,
    ended_groups: usize,
    /// The keys' slots as the input has left them. A key that is a column is given in that column's slot.
    newest: Vec<Value>,
}

enum Stage {
    Reading,
    Regrouping(Box<Tape>),
    /// From this group on.
    Giving(usize),
    /// The same, but for the last, which may go on.
    GivingEnded(usize),
}

impl<'p> Grouping<'p> {
    pub fn new(node: &'p Node, aggregate: &'p Aggregate, run: &Run<'p>) -> Self {
        let mut groups = Groups::new(aggregate, run.reservation());
        let keys = Vec::from_iter(aggregate.keys.iter().map(|key| &key.1));
        let is_in_order = groups.is_plain()
            && !aggregate.shares_input_slots
            && !keys.is_empty()
            && come_together(&keys, &node.inputs[0]);
        groups.keeps_order =
            is_in_order && node.inputs[0].kind.orders_groups() && aggregate.can_stream();
        Grouping {
            aggregate,
            input: ReadAhead::below(node),
            is_in_order,
            may_give_early: matches!(aggregate.phase, Phase::Partial(_))
                && !aggregate.shares_input_slots,
            groups,
            stage: Stage::Reading,
            sets: 0..0,
            ended_groups: 1,
            newest: Vec::new(),
        }
    }

    /// Returns whether the input has ended. If not, some groups have.
    fn read(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        let context = host.context();
        loop {
            self.groups.make_room(run)?;
            if let Some(set) = self.sets.next() {
                self.groups.add(set, context)?;
            } else if self.is_in_order && self.groups.has_ended(self.ended_groups)
                || self.may_give_early && self.groups.is_ripe()
            {
                return Ok(false);
            } else if !self.input.peek(run, host)? {
                return Ok(true);
            } else if run.summary.is_some() {
                self.input.consume();
                run.summary
                    .take()
                    .into_iter()
                    .try_for_each(|summary| self.groups.combine(&summary))?;
            } else {
                self.groups.evaluate(run, host)?;
                self.input.consume();
                self.sets = match self.aggregate.phase {
                    Phase::Final(set) => {
                        run.slots[set.0].as_int().map(|it| it as usize..it as usize + 1)?
                    }
                    _ => 0..self.aggregate.sets.len(),
                };
            }
        }
    }
}

/// Whether the rows that agree in all these keys come one after another.
pub fn come_together(keys: &[&Expr], mut input: &Node) -> bool {
    let scan = loop {
        match &input.kind {
            Kind::Scan(scan) if scan.takes.is_none() => break scan,
            kind @ Kind::FirstGroups { keys: order, .. } if kind.orders_groups() => {
                return keys.iter().all(|key| order.contains(key))
                    && order.iter().all(|key| keys.contains(&key));
            }
            Kind::Filter(_) | Kind::Project(_) => {}
            Kind::Join(join) if !matches!(join.method, JoinMethod::Hash { .. }) => {}
            _ => return false,
        }
        input = &input.inputs[0];
    };
    let of_table = Vec::from_iter(
        scan.of.table.key_columns().iter().map(|&at| Expr::Slot(scan.of.column(at))),
    );
    let parts = scan.access.index.map_or(&of_table, |index| &scan.indexes[index].parts);
    let is_fixed =
        |at: usize| matches!(scan.access.equal.get(at), Some(KeyTerm::Value(_) | KeyTerm::Null));
    let leading =
        (0..parts.len()).take_while(|&at| is_fixed(at) || keys.contains(&&parts[at])).count();
    keys.iter().all(|key| key.as_slot().is_some() && parts[..leading].contains(key))
}

impl<'p> Operator<'p> for Grouping<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        (self.stage, self.ended_groups) = (Stage::Reading, 1);
        self.input.open(run);
        if self.aggregate.sets.len() <= MAX_SUMMARIZED_SETS {
            self.input.allow_summaries(self.aggregate);
        }
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        loop {
            self.stage = match &mut self.stage {
                Stage::GivingEnded(group) if *group + 1 == self.groups.len() => {
                    self.groups.keep_only_last()?;
                    for ((slot, _), value) in self.aggregate.keys.iter().zip(self.newest.drain(..))
                    {
                        run.slots[slot.0] = value;
                    }
                    self.ended_groups = MAX_ENDED_GROUPS.min(2 * self.ended_groups);
                    Stage::Reading
                }
                Stage::Giving(group) if *group == self.groups.len() => {
                    match self.groups.next_tape() {
                        Some(tape) => Stage::Regrouping(Box::new(tape)),
                        None => return Ok(false),
                    }
                }
                Stage::Giving(group) | Stage::GivingEnded(group) => {
                    self.groups.give(*group, run, host.context())?;
                    *group += 1;
                    return Ok(true);
                }
                Stage::Reading => match self.read(run, host)? {
                    true => self.groups.end_input().map(|()| Stage::Giving(0))?,
                    false => {
                        let slots = self.aggregate.keys.iter().map(|(slot, _)| &run.slots[slot.0]);
                        self.newest.extend(slots.cloned());
                        Stage::GivingEnded(0)
                    }
                },
                Stage::Regrouping(tape) => {
                    self.groups.add_from(tape, run, host.context())?;
                    self.groups.end_input().map(|()| Stage::Giving(0))?
                }
            };
        }
    }

    fn close(&mut self) -> bool {
        self.input.close();
        self.groups.recycle();
        self.newest.clear();
        true
    }

    fn held_bytes(&self) -> usize {
        self.input.held_bytes()
    }
}
