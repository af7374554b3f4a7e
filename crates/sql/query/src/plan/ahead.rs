//! Finding the scans that can be started for many outer rows at once. See `execute/ahead.rs`.

use crate::expr::{Expr, Slots};
use crate::node::{Join, JoinKind, JoinMethod, Kind, Node, Program, SubqueryForm};

/// How much of a scan is read along with the others, if nothing says that less will do.
const FIRST_ROWS: usize = 32;
const FEW_ROWS: usize = 4;
/// A table of more rows may not fit in a hash table.
const LARGE_SCAN_COST: f64 = 100_000.0;

pub(super) fn mark_read_ahead(program: &mut Program) {
    let describe = |it: &crate::node::Subquery| {
        let is_exists = matches!(it.form, SubqueryForm::Exists);
        first_scan(&it.node, is_exists).filter(|_| it.correlated)
    };
    let subqueries: Vec<_> = program.subqueries.iter().map(describe).collect();
    let repeated: Vec<_> = program.subqueries.iter().map(|it| repeated_scan(&it.node)).collect();
    // Taking rows from the input early would change what a function or a lock sees and does.
    let may_have_effects = program.calls_functions;
    program.for_each_mut(&mut |node| {
        let (mut candidates, mut sifted) = (Vec::new(), Vec::new());
        match &node.kind {
            Kind::Join(Join { kind, method: JoinMethod::Nested, .. }) => {
                let is_exists = matches!(kind, JoinKind::Semi | JoinKind::Anti);
                candidates.extend(first_scan(&node.inputs[1], is_exists).map(|it| (None, it)));
            }
            Kind::Project(_) | Kind::Filter(_) | Kind::Aggregate(_) => {
                node.kind.each_expr(&mut |expr| {
                    let found = |id: usize| Some((Some(id), subqueries[id].clone()?));
                    expr.for_each(&mut |part| candidates.extend(part.subquery().and_then(found)));
                    let found = |id: usize| Some((id, repeated[id].clone()?));
                    expr.for_each(&mut |part| sifted.extend(part.subquery().and_then(found)));
                })
            }
            _ => {}
        }
        let Some(input) = node.inputs.first().filter(|_| candidates.len() + sifted.len() > 0)
        else {
            return;
        };
        let mut calls_function = false;
        input.for_each(&mut |it| {
            it.kind.each_expr(&mut |expr| calls_function |= may_have_effects && expr.may_wait())
        });
        if calls_function || input.is_volatile() {
            return;
        }
        let (outer, mut own) = (input.filled(), Slots::new());
        node.kind.add_filled_to(&mut own);
        let is_from_input = |read: &Slots| !read.is_disjoint(&outer) && read.is_disjoint(&own);
        node.keys_ahead = sifted.iter().filter(|it| is_from_input(&it.1)).map(|it| it.0).collect();
        candidates.retain(|(_, (read, _))| is_from_input(read));
        node.read_ahead = candidates.into_iter().map(|(tree, (_, rows))| (tree, rows)).collect();
        node.read_ahead.sort_unstable();
        node.read_ahead.dedup();
    });
}

/// The slots that choose the rows of a tree's first scan, if that has no key to go by in a large table.
fn repeated_scan(tree: &Node) -> Option<Slots> {
    let first = tree.first_source();
    let Kind::Repeated(repeated) = &first.kind else { return None };
    let read: Slots = repeated.keys.iter().flat_map(|pair| pair.1.slots()).collect();
    let is_large = first.estimate.cost >= LARGE_SCAN_COST;
    (is_large && !tree.is_volatile() && read.is_disjoint(&tree.filled())).then_some(read)
}

/// Whether running `tree` starts with a scan that can be read ahead.
pub(super) fn can_read_ahead(tree: &Node) -> bool {
    first_scan(tree, false).is_some()
}

/// The slots that choose the keys of a tree's first scan, and about how many of its rows are read.
fn first_scan(tree: &Node, is_exists: bool) -> Option<(Slots, usize)> {
    let first = tree.first_source();
    let scans = if let Kind::Partitions(_) = first.kind {
        &first.inputs
    } else {
        std::slice::from_ref(first)
    };
    let (mut read, mut is_plain, mut is_keyed) = (Slots::new(), true, false);
    for node in scans {
        let Kind::Scan(scan) = &node.kind else { continue };
        scan.access.each_expr(&mut |expr: &Expr| {
            expr.add_slots_to(&mut read);
            is_plain &= expr.is_plain();
        });
        (is_plain, is_keyed) =
            (is_plain && !scan.access.has_subquery(), is_keyed || scan.access.is_keyed());
    }
    let mut top = tree;
    while let Kind::Project(_) = top.kind {
        top = &top.inputs[0];
    }
    let rows = match top.kind {
        Kind::Limit { .. } => (top.estimate.rows as usize).clamp(FEW_ROWS, FIRST_ROWS),
        _ if is_exists => FEW_ROWS,
        _ => FIRST_ROWS,
    };
    let is_possible =
        is_plain && is_keyed && !tree.is_volatile() && read.is_disjoint(&tree.filled());
    is_possible.then_some((read, rows))
}
