//! Conditions that must be tried before a function runs, and not only before its rows are used.
//!
//! PostgreSQL tries a condition on one table as it reads that table, and one that reads no row before it reads any.
//! Applications lean on both to keep a function with effects from being called.

use tidepool_types::Value;

use super::rewrite::{Planner, passing};
use crate::expr::{Expr, Operation, Slot, Slots};
use crate::node::{Cte, JoinKind, Kind, Node};

impl Planner<'_> {
    /// Takes out the conditions that read no row of the `trees`, if it may show whether those have run.
    pub(super) fn take_guards<'n>(
        &self,
        conditions: &mut Vec<Expr>,
        trees: impl Iterator<Item = &'n Node> + Clone,
    ) -> Vec<Expr> {
        if conditions.is_empty() || !trees.clone().any(|it| needs_guard(it, &self.guarded_ctes)) {
            return Vec::new();
        }
        let filled = Slots::from_iter(trees.flat_map(Node::filled));
        conditions.extract_if(.., |it| !it.reads_any(&filled)).collect()
    }
}

/// For each CTE, [`needs_guard`]. One that writes runs whether or not it is read.
pub(super) fn guarded_ctes(ctes: &[Cte]) -> Vec<bool> {
    let mut found = Vec::new();
    ctes.iter().for_each(|cte| found.push(!cte.writes && needs_guard(&cte.node, &found)));
    found
}

/// A function with no effects may still call itself, until a guard ends that.
fn needs_guard(tree: &Node, ctes: &[bool]) -> bool {
    let mut found = tree.is_volatile();
    tree.for_each(&mut |node| {
        found |= matches!(node.kind, Kind::ReadCte { id, .. } if ctes.get(id) == Some(&true));
        node.kind.each_expr(&mut |expr| found |= expr.calls_functions());
    });
    found
}

/// Runs `input` only if all the guards are true. A limit of 0 asks its input for nothing.
pub(super) fn guarded(input: Node, mut guards: Vec<Expr>) -> Node {
    guards.sort_by_key(Expr::may_wait);
    let all = if guards.len() > 1 { Some(Operation::And.of(guards)) } else { guards.pop() };
    let Some(all) = all else { return input };
    let count = Operation::Case.of([all, Expr::NULL, Expr::Constant(Value::Int(0))]);
    passing(Kind::Limit { count, offset: Expr::NULL, ties: Vec::new() }, input)
}

/// Moves the conditions that planning would leave above a volatile LATERAL item down to the tables that they read.
pub(super) fn sink_below_lateral_calls(tree: &mut Node) {
    if !has_lateral_call(tree) {
        return;
    }
    tree.for_each_mut(&mut |node| {
        let Some(own) = conditions_of(node).map(std::mem::take) else { return };
        let own = own.into_iter().flat_map(Expr::into_conjuncts);
        let staying = own.filter(|it| !((it.is_volatile() || it.has_subquery()) && sink(it, node)));
        let staying = staying.collect();
        *conditions_of(node).expect("it is of the same kind") = staying;
    });
}

fn conditions_of(node: &mut Node) -> Option<&mut Vec<Expr>> {
    match &mut node.kind {
        Kind::Filter(conditions) => Some(conditions),
        Kind::Join(join) if join.kind == JoinKind::Inner => Some(&mut join.conditions),
        _ => None,
    }
}

/// Says whether it has put the condition below any join.
fn sink(condition: &Expr, top: &mut Node) -> bool {
    let mut read = &condition.slots() & &top.filled();
    let (mut node, mut path, mut end) = (&*top, Vec::new(), 0);
    // A subquery reads slots itself, so what it reads of each projection on the way is computed below too.
    let mut copies: Vec<Vec<(Slot, Expr)>> = Vec::new();
    while !read.is_empty() && has_lateral_call(node) && tidepool_types::check_interrupt().is_ok() {
        let has_all = |side: usize| read.is_subset(&node.inputs[side].filled());
        let mut copied = Vec::new();
        let side = match &node.kind {
            Kind::Join(join) if join.kind != JoinKind::Full && has_all(0) => 0,
            Kind::Join(join)
                if join.kind == JoinKind::Inner && !is_lateral_call(node) && has_all(1) =>
            {
                1
            }
            Kind::Filter(_) | Kind::With { .. } => 0,
            Kind::Project(columns) if !columns.iter().any(|it| it.1.is_volatile()) => {
                copied.extend(columns.iter().filter(|it| read.remove(&it.0)).cloned());
                copied.iter().for_each(|it| it.1.add_slots_to(&mut read));
                read = &read & &node.filled();
                0
            }
            _ => break,
        };
        path.push(side);
        copies.push(copied);
        if let Kind::Join(_) = node.kind {
            end = path.len();
        }
        node = &node.inputs[side];
    }
    if end > 0 {
        let place = path[..end].iter().fold(top, |node, &side| &mut node.inputs[side]);
        let input = copies.drain(..end).rev().fold(std::mem::take(place), Node::projected);
        *place = input.filtered(vec![condition.clone()]);
    }
    end > 0
}

fn has_lateral_call(tree: &Node) -> bool {
    let mut found = false;
    tree.for_each(&mut |node| found = found || is_lateral_call(node));
    found
}

/// The sets of a select list are no such item: PostgreSQL makes them for all rows of their own query.
fn is_lateral_call(node: &Node) -> bool {
    let (Kind::Join(_), [left, right]) = (&node.kind, &node.inputs[..]) else { return false };
    right.is_volatile()
        && !super::join_graph::is_select_list(right)
        && !right.outer_slots().is_disjoint(&left.filled())
}
