//! Finding the scans that can be started for many outer rows at once. See `execute/ahead.rs`.

use crate::expr::{Expr, Slots};
use crate::node::{Join, JoinKind, JoinMethod, Kind, Node, Program, SubqueryForm};

/// How much of a scan is read along with the others, if nothing says that less will do.
const FIRST_ROWS: usize = 32;
const FEW_ROWS: usize = 4;

pub(super) fn mark_read_ahead(program: &mut Program) {
    let describe = |it: &crate::node::Subquery| {
        let is_exists = matches!(it.form, SubqueryForm::Exists);
        first_scan(&it.node, is_exists).filter(|_| it.correlated)
    };
    let subqueries: Vec<_> = program.subqueries.iter().map(describe).collect();
    // Taking rows from the input early would change what a function or a lock sees and does.
    let may_have_effects = program.calls_functions;
    program.for_each_mut(&mut |node| {
        let mut candidates = Vec::new();
        match &node.kind {
            Kind::Join(Join { kind, method: JoinMethod::Nested, .. }) => {
                let is_exists = matches!(kind, JoinKind::Semi | JoinKind::Anti);
                candidates.extend(first_scan(&node.inputs[1], is_exists).map(|it| (None, it)));
            }
            Kind::Project(_) | Kind::Filter(_) | Kind::Aggregate(_) => {
                node.kind.each_expr(&mut |expr| {
                    let found = |id: usize| Some((Some(id), subqueries[id].clone()?));
                    expr.for_each(&mut |part| candidates.extend(part.subquery().and_then(found)));
                })
            }
            _ => {}
        }
        let Some(input) = node.inputs.first().filter(|_| !candidates.is_empty()) else { return };
        let mut calls_function = false;
        input.for_each(&mut |it| {
            it.kind.each_expr(&mut |expr| calls_function |= may_have_effects && expr.may_wait())
        });
        if calls_function || input.is_volatile() {
            return;
        }
        let (outer, mut own) = (input.filled(), Slots::new());
        node.kind.add_filled_to(&mut own);
        candidates.retain(|(_, (read, _))| !read.is_disjoint(&outer) && read.is_disjoint(&own));
        node.read_ahead = candidates.into_iter().map(|(tree, (_, rows))| (tree, rows)).collect();
        node.read_ahead.sort_unstable();
        node.read_ahead.dedup();
    });
}

/// Whether running `tree` starts with a scan that can be read ahead.
pub(super) fn can_read_ahead(tree: &Node) -> bool {
    first_scan(tree, false).is_some()
}

/// The slots that choose the keys of a tree's first scan, and about how many of its rows are read.
fn first_scan(tree: &Node, is_exists: bool) -> Option<(Slots, usize)> {
    let Kind::Scan(scan) = &tree.first_source().kind else { return None };
    let (mut read, mut is_plain) = (Slots::new(), scan.access.is_keyed());
    scan.access.each_expr(&mut |expr: &Expr| {
        expr.add_slots_to(&mut read);
        is_plain &= expr.is_plain();
    });
    let mut top = tree;
    while let Kind::Project(_) = top.kind {
        top = &top.inputs[0];
    }
    let rows = match top.kind {
        Kind::Limit { .. } => (top.estimate.rows as usize).clamp(FEW_ROWS, FIRST_ROWS),
        _ if is_exists => FEW_ROWS,
        _ => FIRST_ROWS,
    };
    let is_possible = is_plain
        && !scan.access.has_subquery()
        && !tree.is_volatile()
        && read.is_disjoint(&tree.filled());
    is_possible.then_some((read, rows))
}
