//! [`Flat`]: a statement on one row by its key, or an INSERT of a few, as steps that need no operators.
//!
//! A flat program finds a row, writes it, and computes what it returns. Any of the three may be missing. Its expressions
//! read the table's columns as their slots, so a row is its own workspace. `execute/flat.rs` runs it.
//!
//! **Invariant.** It asks of the transaction just what the operators would, in the same order. It has no rule of its own:
//! locks are taken by `lock_one.rs`, and rows are written by `write/`.

use std::sync::Arc;

use tidepool_catalog::Table;
use tidepool_txn::{GuessHabit, WaitPolicy};
use tidepool_types::{Comparison, Value};

use super::shortcut::unprojected;
use crate::execute::{MAX_ASSUMED_ROWS, guess_habit};
use crate::expr::{Expr, Slot, Slots};
use crate::node::{Action, Conflict, Kind, Lock, Modify, Node, OnlyRow, Program, Scan, TableSlots};
use crate::{Duty, Event, TableLayout};

#[derive(Debug)]
pub struct Flat {
    /// Of a LIMIT, which the program can ignore unless it is zero or wrong.
    pub limit: Option<Expr>,
    pub work: Work,
    pub outputs: Vec<Expr>,
    pub reads_clock: bool,
}

#[derive(Debug)]
pub enum Work {
    Nothing,
    Read(Lookup),
    /// The same by a unique index. Its entry and the row must be of one moment.
    Search(Lookup, Arc<GuessHabit>),
    /// With what it then does to the row, if anything.
    Lock(Lookup, Box<Lock>, Option<Change>),
    Insert(Insertion),
}

#[derive(Debug)]
pub struct Lookup {
    pub table: Arc<Table>,
    pub row: OnlyRow,
    /// Those to decode, in order.
    pub columns: Vec<usize>,
    /// What the row must meet, beside having its primary key.
    pub conditions: Vec<Expr>,
}

#[derive(Debug)]
pub struct Change {
    pub layout: Arc<TableLayout>,
    /// `None` deletes the row.
    pub assignments: Option<Vec<(u16, Expr)>>,
    /// If so, only the columns that something reads have been decoded. See [`TableLayout::splice`].
    pub may_splice: bool,
}

#[derive(Debug)]
pub struct Insertion {
    pub layout: Arc<TableLayout>,
    /// The rows of its VALUES, or else one of no columns.
    pub given: Vec<Vec<Made>>,
    /// For each column, over a row of `given`.
    pub values: Vec<Made>,
    /// It says DO NOTHING.
    pub conflict: Option<Conflict>,
}

/// A value for a new row, which may come from a sequence or a function.
#[derive(Debug)]
pub struct Made {
    pub expr: Expr,
    pub may_wait: bool,
}

impl Flat {
    pub fn find(program: &Program) -> Option<Flat> {
        let Program {
            root,
            outputs,
            subqueries,
            ctes,
            calls_functions,
            takes_snapshot_first: false,
            needs_snapshot_to_wait,
            locking_parts: 0,
            may_outdate_checks: false,
            guarded: None,
            scanned_trees,
            tried_trees,
            partitioned,
            parameterized_scans,
            unfit_partitions,
            // A policy's conditions are in the tree, in their places.
            hides_rows: _,
            // These matter only to a statement of several rows or parts.
            reads_without_locking: _,
            reads_between_rows: _,
            may_abandon_locking: _,
            increment_parts: _,
            labels: _,
        } = program
        else {
            return None;
        };
        let stands_alone = subqueries.is_empty()
            && ctes.is_empty()
            && tried_trees.is_empty()
            && partitioned.is_empty()
            && parameterized_scans.is_empty()
            && unfit_partitions.is_empty();
        if !stands_alone {
            return None;
        }
        let mut limit = None;
        let (outputs, node) = unprojected(unlimited(root, &mut limit), outputs)?;
        let node = unlimited(node, &mut limit);
        let (mut work, columns) = match &node.kind {
            Kind::Modify(modify) if limit.is_none() => {
                (Work::of_write(modify, &node.inputs[0], *calls_functions)?, columns_of(&modify.of))
            }
            _ if *calls_functions => return None,
            Kind::Unit => (Work::Nothing, Vec::new()),
            Kind::Scan(scan) => (Work::of_scan(scan, program)?, columns_of(&scan.of)),
            Kind::Lock(lock) => {
                let lookup = Lookup::of_lock(lock)?;
                (Work::Lock(lookup, lock.clone(), None), columns_of(&lock.targets[0].of))
            }
            _ => return None,
        };
        let needs_moment = *needs_snapshot_to_wait || !scanned_trees.is_empty();
        if needs_moment != matches!(work, Work::Search(..)) {
            return None;
        }
        let outputs = over(&columns, &outputs)?;
        work.decode_only_what_is_read(&outputs);
        Some(Flat { limit, work, outputs, reads_clock: program.has_expr(Expr::reads_clock) })
    }
}

/// The node beneath a first LIMIT that has no OFFSET. Its count goes to `limit`.
fn unlimited<'n>(node: &'n Node, limit: &mut Option<Expr>) -> &'n Node {
    match &node.kind {
        Kind::Limit { count, offset: Expr::Constant(Value::Null | Value::Int(0)), ties }
            if limit.is_none() && ties.is_empty() && super::increment::is_fixed(count) =>
        {
            *limit = Some(count.clone());
            &node.inputs[0]
        }
        _ => node,
    }
}

fn columns_of(of: &TableSlots) -> Vec<Slot> {
    of.columns().map(Slot).collect()
}

/// The expression, reading the positions in `slots` in place of these. `None` if it reads any other.
fn moved(slots: &[Slot], expr: &Expr) -> Option<Expr> {
    let position = |slot| slots.iter().position(|it| *it == slot);
    let mut expr = (!expr.reads(|slot| position(slot).is_none())).then(|| expr.clone())?;
    expr.replace(&mut |part| Some(Expr::Slot(Slot(position(part.as_slot()?)?))));
    Some(expr)
}

/// [`moved`], for expressions that must not wait.
fn over<'e>(slots: &[Slot], exprs: impl IntoIterator<Item = &'e Expr>) -> Option<Vec<Expr>> {
    exprs.into_iter().map(|expr| moved(slots, expr).filter(|it| !it.may_wait())).collect()
}

impl Work {
    fn decode_only_what_is_read(&mut self, outputs: &[Expr]) {
        let (lookup, change) = match self {
            Work::Read(lookup) | Work::Search(lookup, _) | Work::Lock(lookup, _, None) => {
                (lookup, None)
            }
            Work::Lock(lookup, _, Some(change)) if change.may_splice => (lookup, Some(&*change)),
            _ => return,
        };
        let values = change.iter().flat_map(|it| it.assignments.iter().flatten()).map(|it| &it.1);
        let checks = change.iter().flat_map(|it| &it.layout.checks);
        let readers = outputs.iter().chain(&lookup.conditions).chain(values).chain(checks);
        let read = Slots::from_iter(readers.flat_map(Expr::slots));
        lookup.columns = read.iter().map(|slot| slot.0).collect();
    }

    fn of_scan(scan: &Scan, program: &Program) -> Option<Work> {
        let key = over(&[], scan.only_entry().filter(|_| scan.takes.is_none())?)?;
        let (index, (preconditions, one_time_filters)) = (scan.access.index, Default::default());
        let row = OnlyRow { index, key, preconditions, one_time_filters, is_alone: true };
        let lookup = Lookup::new(&scan.of, row, &scan.filter)?;
        match index {
            None => scan.alone.then_some(Work::Read(lookup)),
            Some(index) if scan.is_covered_by(index) => None,
            Some(_) => Some(Work::Search(lookup, guess_habit(program)?)),
        }
    }

    fn of_write(modify: &Modify, input: &Node, calls_functions: bool) -> Option<Work> {
        let Modify { of, layout, action, policies, aftermath: None, .. } = modify else {
            return None;
        };
        let event = match action {
            Action::Insert { .. } => Event::Insert,
            Action::Update(_) => Event::Update,
            Action::Delete => Event::Delete,
            Action::Merge(_) => return None,
        };
        let is_served = |layout: &TableLayout| {
            let Table { triggers, transitions, .. } = &*layout.table;
            let sees_only_rows =
                triggers.iter().all(|it| it.for_each_row) && transitions.is_empty();
            sees_only_rows && layout.is_served_by(&[event], &modify.assigned(), is_done)
        };
        if !policies.is_empty() || !modify.layouts().all(is_served) {
            return None;
        }
        let assignments = match (action, &input.kind) {
            (Action::Insert { values, conflict }, _) => {
                let insertion = Insertion::of(modify, input, values, conflict.as_ref())?;
                let is_simple = insertion.given.len() == 1 && conflict.is_none();
                return (is_simple || !calls_functions).then_some(Work::Insert(insertion));
            }
            // A function could write the row between its lock and its change.
            _ if calls_functions || of.partitions.is_some() => return None,
            (Action::Update(assignments), _) => {
                let values = over(&columns_of(of), assignments.iter().map(|it| &it.1))?;
                Some(assignments.iter().map(|it| it.0).zip(values).collect())
            }
            _ => None,
        };
        let Kind::Lock(lock) = &input.kind else { return None };
        let may_splice = assignments.is_some() && layout.may_splice(&modify.assigned());
        let change = Change { layout: layout.clone(), assignments, may_splice };
        Some(Work::Lock(Lookup::of_lock(lock)?, lock.clone(), Some(change)))
    }
}

/// It has a [`crate::TableWriter`].
fn is_done(duty: Duty) -> bool {
    matches!(
        duty,
        Duty::Routing { .. }
            | Duty::Bounds { .. }
            | Duty::Checks
            | Duty::GeneratedColumns { .. }
            | Duty::Key { .. }
            | Duty::DeferrableKey { .. }
            | Duty::Exclusion { .. }
            | Duty::Parents { .. }
            | Duty::Children { .. }
            | Duty::Trigger { .. }
            | Duty::ReplicaIdentity
            | Duty::FeedEvents
            | Duty::OwnSession
    )
}

impl Lookup {
    fn of_lock(lock: &Lock) -> Option<Lookup> {
        let ([target], Some(row)) = (&lock.targets[..], &lock.only_row) else { return None };
        let is_plain = row.is_alone && row.one_time_filters.is_empty() && lock.redo.is_empty();
        if !is_plain
            || target.wait != WaitPolicy::Wait
            || row.key.iter().any(|it| it.reads(|_| true))
        {
            return None;
        }
        Lookup::new(&target.of, row.clone(), &lock.recheck)
    }

    fn new(of: &TableSlots, row: OnlyRow, tests: &[Expr]) -> Option<Lookup> {
        let is_key = |test: &Expr| {
            of.table.key_columns().iter().zip(&row.key).any(|(&position, part)| {
                let column = Expr::Slot(of.column(position));
                test.comparisons().any(|it| it == (&column, Comparison::Equal, part))
            })
        };
        let tests = tests.iter().filter(|test| row.index.is_some() || !is_key(test));
        let conditions = over(&columns_of(of), tests).filter(|_| of.partitions.is_none())?;
        let columns = (0..of.table.columns.len()).collect();
        Some(Lookup { table: of.table.clone(), row, columns, conditions })
    }
}

impl Insertion {
    fn of(
        modify: &Modify,
        input: &Node,
        values: &[Expr],
        conflict: Option<&Conflict>,
    ) -> Option<Insertion> {
        let (given, slots) = match &input.kind {
            Kind::Unit => (&[const { Vec::new() }][..], &[][..]),
            Kind::Values { rows, outputs }
                if (1..=MAX_ASSUMED_ROWS).contains(&rows.len())
                    && modify.may_read_ahead
                    && !modify.draws_in_turn
                    && conflict.is_none() =>
            {
                (&rows[..], &outputs[..])
            }
            _ => return None,
        };
        let layout = modify.layout.clone();
        let can_pass_over = |conflict: &Conflict| {
            conflict.update.is_none()
                && modify.of.partitions.is_none()
                && layout.table.indexes.iter().all(|index| index.deferrable.is_none())
        };
        if !conflict.is_none_or(can_pass_over) {
            return None;
        }
        let made = |slots: &[Slot], exprs: &[Expr]| -> Option<Vec<Made>> {
            let each = exprs.iter().map(|it| moved(slots, it).filter(|it| !it.has_subquery()));
            each.map(|it| it.map(|expr| Made { may_wait: expr.may_wait(), expr })).collect()
        };
        let given = given.iter().map(|row| made(&[], row)).collect::<Option<_>>()?;
        let values = made(slots, values)?;
        Some(Insertion { layout, given, values, conflict: conflict.cloned() })
    }
}
