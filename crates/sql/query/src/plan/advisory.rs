//! Finding the queries that take an advisory lock for each of their rows, and do nothing else: see `execute/advisory.rs`.

use super::effects::effects_in;
use crate::HostFunction;
use crate::expr::{Deferred, Expr, Operation};
use crate::node::{Kind, Node, Program};

pub(super) fn mark_locks_ahead(program: &mut Program) {
    let (mut effects, mut writes) = (0, false);
    program.for_each(&mut |node| {
        writes |= matches!(node.kind, Kind::Lock(_) | Kind::Modify(_));
        node.kind.each_expr(&mut |expr| effects += effects_in(expr));
    });
    if effects != 1
        || writes
        || program.calls_functions
        || !tidepool_base::Shortcut::LocksInTurn.is_on()
    {
        return;
    }
    // All of these read their input to its end.
    let mut node = &mut program.root;
    while matches!(node.kind, Kind::Project(_) | Kind::Aggregate(_) | Kind::Sort { .. }) {
        if advisory_lock_of(node).is_some() {
            node.locks_ahead =
                !matches!(node.inputs[0].kind, Kind::Unit) && node.inputs[0].estimate.rows > 1.0;
            return;
        }
        node = &mut node.inputs[0];
    }
}

/// The transaction's lock that the node takes for every row of its input, with its arguments.
pub fn advisory_lock_of(node: &Node) -> Option<(&HostFunction, &[Expr])> {
    let exprs: Vec<&Expr> = match &node.kind {
        Kind::Project(columns) => columns.iter().map(|it| &it.1).collect(),
        Kind::Aggregate(aggregate) => {
            let calls = aggregate.calls.iter();
            calls.flat_map(|it| it.filter.iter().chain(&it.arguments).take(1)).collect()
        }
        _ => return None,
    };
    let mut own = Default::default();
    node.kind.add_filled_to(&mut own);
    let is_of_input = |it: &Expr| it.is_plain() && !it.is_volatile() && !it.reads_any(&own);
    exprs.into_iter().find_map(|expr| match expr {
        Expr::Apply(Operation::Deferred(Deferred::Host(function)), arguments)
            if function.name.contains("_advisory_xact_lock")
                && arguments.iter().all(is_of_input) =>
        {
            Some((&**function, &arguments[..]))
        }
        _ => None,
    })
}
