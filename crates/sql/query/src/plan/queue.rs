//! Finding the scans under SKIP LOCKED whose rows the pages' owners can choose.
//!
//! An owner locks the first free keys of a range, and knows no conditions. A row that was locked
//! only to be turned down would be skipped meanwhile by a worker that wanted it. So any conditions
//! that the range leaves open are tried first, on rows that are not locked (`execute/sieve.rs`).
//! And there must be a LIMIT, which says how many rows to lock.

use tidepool_base::Shortcut;
use tidepool_txn::{LockMode, WaitPolicy};
use tidepool_types::{Comparison, Volatility};

use crate::expr::{Expr, Operation};
use crate::node::{Action, KeyTerm, Kind, Node, Program, Scan, SubqueryForm};

pub(super) fn mark_queues(program: &mut Program) {
    program.may_abandon_locking = may_abandon_locking(program);
    let Program { root, subqueries, ctes, .. } = program;
    let subqueries = subqueries.iter_mut().map(|it| &mut it.node);
    let mut trees: Vec<_> = subqueries.chain(ctes.iter_mut().map(|it| &mut it.node)).collect();
    trees.push(root);
    let mut deleted_from = Vec::new();
    for tree in &mut trees {
        tree.for_each(&mut |node| {
            if let Kind::Modify(modify) = &node.kind
                && matches!(modify.action, Action::Delete)
            {
                deleted_from.push(modify.of.table.id);
            }
        });
    }
    for tree in trees {
        tree.for_each_mut(&mut |node| {
            if let Kind::Limit { .. } = node.kind
                && let node = beneath_projections(&mut node.inputs[0])
                && let Kind::Lock(lock) = &node.kind
                && let [target] = &lock.targets[..]
                && target.wait == WaitPolicy::Skip
                && target.mode.writes()
                && let Some((scan, timed)) = scan_beneath(&mut node.inputs[0])
                && scan.only_key().is_none()
                && !scan.access.reverse
                && let open = scan.filter.iter().filter(|condition| !is_enforced(scan, condition))
                && let sieve = Vec::from_iter(open.chain(timed).cloned())
                && (sieve.is_empty() || may_sift(scan, &sieve))
            {
                scan.sieve = sieve;
                // It is as strong, and spares the DELETE a round trip.
                let is_deleted =
                    target.mode == LockMode::ForUpdate && deleted_from.contains(&scan.of.table.id);
                scan.takes = Some(if is_deleted { LockMode::Delete } else { target.mode });
            }
        });
    }
}

fn may_sift(scan: &Scan, conditions: &[Expr]) -> bool {
    // A function could tell that it is called twice, or for rows that no one asks for.
    !conditions.iter().any(Expr::calls_functions)
        && scan.access.searches.is_empty()
        && Shortcut::SiftedQueues.is_on()
}

/// With the conditions that stand above it because they read the clock. It does no harm to try those twice.
fn scan_beneath(node: &mut Node) -> Option<(&mut Scan, &[Expr])> {
    let mut is_erratic = |part: &Expr| match part {
        Expr::Apply(Operation::Function(it), _) if it.name == "clock_timestamp" => false,
        Expr::Apply(Operation::Deferred(_), _) => true,
        Expr::Apply(operation, _) => operation.volatility() == Volatility::Volatile,
        _ => false,
    };
    let Node { kind, inputs, .. } = beneath_projections(node);
    match (kind, &mut inputs[..]) {
        (Kind::Scan(scan), _) => Some((scan, &[])),
        (Kind::Filter(timed), [Node { kind: Kind::Scan(scan), .. }])
            if !timed.iter().any(|it| it.any(&mut is_erratic)) =>
        {
            Some((scan, timed))
        }
        _ => None,
    }
}

/// Whether anything but a lock's own LIMIT may stop asking for its rows.
pub(super) fn may_abandon_locking(program: &Program) -> bool {
    let may_lock = |tree: &Node| {
        let mut found = false;
        tree.for_each(&mut |node| {
            found |= matches!(node.kind, Kind::Lock(_) | Kind::ReadCte { .. })
        });
        found
    };
    let mut subqueries = program.subqueries.iter();
    let mut found = subqueries.any(|it| {
        matches!(it.form, SubqueryForm::Exists) && may_lock(&it.node) || it.stops_early()
    });
    program.for_each(&mut |node| {
        found |= match &node.kind {
            Kind::Limit { .. } => !is_lock(&node.inputs[0]) && may_lock(node),
            Kind::Join(join) => !join.kind.wants_every_match() && may_lock(&node.inputs[1]),
            _ => false,
        };
    });
    found
}

fn is_lock(node: &Node) -> bool {
    match node.kind {
        Kind::Project(_) => is_lock(&node.inputs[0]),
        _ => matches!(node.kind, Kind::Lock(_)),
    }
}

pub(super) fn beneath_projections(node: &mut Node) -> &mut Node {
    match node.kind {
        Kind::Project(_) => beneath_projections(&mut node.inputs[0]),
        _ => node,
    }
}

/// Whether every key that the scan visits meets the condition.
fn is_enforced(scan: &Scan, condition: &Expr) -> bool {
    let access = &scan.access;
    let key = || scan.of.table.key_columns().iter().map(|&at| Expr::Slot(scan.of.column(at)));
    let (parts, predicate) = match access.index.map(|index| &scan.indexes[index]) {
        Some(shape) => (shape.parts.clone(), &shape.predicate[..]),
        None => (key().collect(), &[][..]),
    };
    let compares = |part: Option<&Expr>, test, value: &Expr| {
        part.is_some_and(|part| condition.comparisons().any(|it| it == (part, test, value)))
    };
    let is_equality = parts.iter().zip(&access.equal).any(|(part, term)| match term {
        KeyTerm::Value(value) if condition == part => *value == Expr::TRUE,
        KeyTerm::Value(value) if *condition == part.clone().negated() => {
            *value == Expr::Constant(false.into())
        }
        KeyTerm::Value(value) => compares(Some(part), Comparison::Equal, value),
        KeyTerm::Null => *condition == Operation::IsNull.of([part.clone()]),
        _ => false,
    });
    let is_bound = |bound: &Option<(Expr, bool)>, tests: [Comparison; 2]| {
        bound.as_ref().is_some_and(|(value, is_included)| {
            compares(parts.get(access.equal.len()), tests[usize::from(*is_included)], value)
        })
    };
    is_equality
        || super::implies(predicate, std::slice::from_ref(condition))
        || is_bound(&access.lower, [Comparison::Greater, Comparison::GreaterOrEqual])
        || is_bound(&access.upper, [Comparison::Less, Comparison::LessOrEqual])
}
