//! Deciding which locks and inserts may take many rows from their input at once.
//!
//! PostgreSQL deals with each row before it reads the next, and a volatile function sees that. So
//! reading ahead is only for expressions that can't tell.

use tidepool_types::Volatility;

use crate::expr::{Deferred, Expr, Operation};
use crate::node::{Action, Kind, Modify, Node, Program};

pub(super) fn keep_order_of_effects(program: &mut Program) {
    let mut in_program = 0;
    program.for_each(&mut |node| node.kind.each_expr(&mut |expr| in_program += effects_in(expr)));
    let mut writes = 0;
    program.for_each(&mut |node| writes += usize::from(matches!(node.kind, Kind::Modify(_))));
    let in_ctes = program.ctes.iter().any(|cte| has_effects(&cte.node, false));
    let calls_functions = program.calls_functions;
    let may_change_settings = may_change_settings(program);
    let others = program.subqueries.iter().map(|it| &it.node);
    let others_read_settings =
        others.chain(program.ctes.iter().map(|it| &it.node)).any(reads_settings);
    if in_program == 0 && !calls_functions && !super::queue::may_abandon_locking(program) {
        program.for_each_mut(&mut batch_locks_that_are_all_read);
        allow_runs_of_one_table(program);
    }
    program.for_each_mut(&mut |node| match &mut node.kind {
        Kind::Lock(lock) => {
            lock.input_has_effects = has_effects(&node.inputs[0], in_ctes);
            let may_go_stale =
                may_change_settings && (others_read_settings || reads_settings(&node.inputs[0]));
            lock.batched &= !lock.input_has_effects && !may_go_stale;
            lock.may_take_runs &= !may_go_stale;
        }
        Kind::Modify(modify) => {
            modify.may_read_ahead =
                !calls_functions && only_draws(modify, &node.inputs[0], in_program, writes == 1);
            if modify.may_read_ahead && in_program > 0 {
                super::draws::keep_draws_behind_waits(modify, &mut node.inputs[0], in_program);
            }
        }
        _ => {}
    });
}

/// As in `SELECT count(*) FROM (SELECT ... FOR UPDATE) l`, by which a batch job takes its locks in order.
fn batch_locks_that_are_all_read(node: &mut Node) {
    if matches!(node.kind, Kind::Aggregate(_) | Kind::Sort { .. })
        && let Kind::Lock(lock) = &mut super::queue::beneath_projections(&mut node.inputs[0]).kind
    {
        lock.batched |= lock.targets.iter().all(|it| it.wait == tidepool_txn::WaitPolicy::Wait);
    }
}

/// As in `UPDATE ... WHERE id IN (SELECT ... LIMIT 1000 FOR UPDATE)`. With a second table, that would change the order of the locks.
fn allow_runs_of_one_table(program: &mut Program) {
    let (mut tables, mut has_triggers) = (std::collections::BTreeSet::new(), false);
    program.for_each(&mut |node| match &node.kind {
        Kind::Lock(lock) => tables.extend(lock.targets.iter().map(|it| it.of.table.id)),
        Kind::Modify(modify) => {
            tables.insert(modify.of.table.id);
            has_triggers |= modify.layouts().any(|it| it.table.triggers.iter().any(|it| it.before));
        }
        _ => {}
    });
    if tables.len() == 1 && !has_triggers && tidepool_base::Shortcut::LocksInTurn.is_on() {
        program.for_each_mut(&mut |node| {
            if let Kind::Lock(lock) = &mut node.kind {
                let waits =
                    matches!(&lock.targets[..], [it] if it.wait == tidepool_txn::WaitPolicy::Wait);
                lock.may_take_runs = waits && !lock.batched;
            }
        });
    }
}

/// The CTEs make their rows as they are read.
fn has_effects(tree: &Node, in_ctes: bool) -> bool {
    let mut found = false;
    tree.for_each(&mut |node| {
        found |= in_ctes && matches!(node.kind, Kind::ReadCte { .. });
        node.kind.each_expr(&mut |expr| found |= expr.has_effects());
    });
    found
}

/// Whether anything that runs between two of its rows could call `set_config`.
fn may_change_settings(program: &Program) -> bool {
    let mut found = false;
    program.for_each(&mut |node| {
        node.kind.each_expr(&mut |expr| found |= expr.calls_volatile());
        if let Kind::Modify(modify) = &node.kind {
            found |= modify.layout.leaves.values().chain([&modify.layout]).any(|layout| {
                layout.table.triggers.iter().any(|it| it.before && it.for_each_row)
                    || layout
                        .constraints()
                        .chain(&layout.trigger_conditions)
                        .any(Expr::calls_volatile)
            });
        }
    });
    found
}

/// A STABLE function keeps to its statement's snapshot, but sees the settings as they are now.
fn reads_settings(tree: &Node) -> bool {
    let is_reader = &mut |part: &Expr| match part {
        Expr::Apply(Operation::Deferred(Deferred::Host(it)), _) => it.name == "current_setting",
        Expr::Apply(Operation::Deferred(Deferred::Function(it)), _) => {
            it.volatility != Volatility::Immutable
        }
        _ => false,
    };
    let mut found = false;
    tree.for_each(&mut |node| node.kind.each_expr(&mut |expr| found |= expr.any(is_reader)));
    found
}

/// Those of a subquery are counted where its own tree is.
pub(super) fn effects_in(expr: &Expr) -> usize {
    let mut count = 0;
    expr.for_each(&mut |part| {
        count += usize::from(match part {
            Expr::Apply(Operation::Deferred(Deferred::Subquery { .. }), _) => false,
            Expr::Apply(operation, _) => operation.has_effects(),
            _ => false,
        });
    });
    count
}

/// Whether it is an INSERT, and all of the statement's effects are draws that make its rows. Those
/// keep their order, and nothing that runs once a row is written can see them.
fn only_draws(
    modify: &Modify,
    input: &Node,
    effects_in_program: usize,
    is_only_write: bool,
) -> bool {
    let Action::Insert { values, .. } = &modify.action else { return false };
    let mut draws = 0;
    let mut count = |expr: &Expr| {
        if !expr.observes_effects() {
            draws += effects_in(expr);
        }
    };
    values.iter().for_each(&mut count);
    input.for_each(&mut |node| node.kind.each_expr(&mut count));
    let mut layouts = modify.layout.leaves.values().chain([&modify.layout]);
    // AFTER triggers wait for the end, in one queue for all of the statement's writes. Their conditions don't wait.
    let fires_last = |it: &crate::TableLayout| {
        is_only_write
            && !it.table.triggers.iter().any(|it| it.before)
            && it.trigger_conditions.iter().all(Expr::is_plain)
    };
    draws == effects_in_program
        && layouts.all(|it| {
            (it.table.triggers.is_empty() || fires_last(it))
                && !it.constraints().any(Expr::has_effects)
        })
}
