//! Finding an INSERT of one row that reads nothing but unique keys of its own table, and those before it writes.
//!
//! `INSERT ... WHERE NOT EXISTS` is one. Whatever the spelling, it may assume that it finds no row (`execute/guarded.rs`).

use tidepool_catalog::ObjectId;
use tidepool_txn::Doubt;

use crate::expr::Expr;
use crate::node::{Action, JoinMethod, Kind, Node, Program};

#[derive(Clone, Debug)]
pub struct Guarded {
    /// How often it has found a row lately.
    pub doubt: Doubt,
    /// In place of [`Program::takes_snapshot_first`]: it takes that once it really reads.
    pub takes_snapshot_to_read: bool,
}

/// `is_run` says which of the subqueries are left after planning.
pub(super) fn mark(program: &mut Program, is_run: impl Fn(usize) -> bool) {
    if is_guarded_insert(program, is_run) {
        let takes_snapshot_to_read = std::mem::take(&mut program.takes_snapshot_first);
        program.guarded = Some(Guarded { doubt: Doubt::default(), takes_snapshot_to_read });
    }
}

fn is_guarded_insert(program: &Program, is_run: impl Fn(usize) -> bool) -> bool {
    let insert = match &program.root.kind {
        Kind::Project(returned) if returned.iter().all(|it| !it.1.may_wait()) => {
            &program.root.inputs[0]
        }
        _ => &program.root,
    };
    let Kind::Modify(modify) = &insert.kind else { return false };
    let table = &modify.of.table;
    let mut has_effects = false;
    program.for_each(&mut |node| {
        node.kind.each_expr(&mut |expr: &Expr| {
            has_effects |= expr.observes_effects() || expr.calls_reader()
        })
    });
    let mut subqueries = program.subqueries.iter().enumerate().filter(|it| is_run(it.0));
    matches!(modify.action, Action::Insert { conflict: None, .. })
        && !program.scanned_trees.is_empty()
        && !program.calls_functions
        && !has_effects
        && program.ctes.is_empty()
        && table.partitioning.is_none()
        && modify.policies.is_empty()
        && !table.triggers.iter().any(|it| it.before)
        && modify.layout.constraints().all(|it| !it.may_wait())
        && !modify.layout.calls_stable()
        && reads_only_keys(&insert.inputs[0], table.id, true)
        && subqueries.all(|it| reads_only_keys(&it.1.node, table.id, false))
}

/// A tree that `has_one_row` has done all its reading when it gives that.
fn reads_only_keys(node: &Node, table: ObjectId, has_one_row: bool) -> bool {
    let is_fit = match &node.kind {
        Kind::Append => !has_one_row,
        Kind::Unit | Kind::Filter(_) | Kind::Project(_) | Kind::Limit { .. } => true,
        Kind::Values { rows, .. } => rows.len() == 1,
        Kind::Aggregate(aggregate) => aggregate.sets.len() <= 1,
        Kind::Join(join) => matches!(join.method, JoinMethod::Lookup),
        Kind::Scan(scan) => scan.of.table.id == table && scan.only_entry().is_some(),
        _ => false,
    };
    is_fit
        && crate::parse::with_room(|| {
            node.inputs.iter().all(|it| reads_only_keys(it, table, has_one_row))
        })
}
