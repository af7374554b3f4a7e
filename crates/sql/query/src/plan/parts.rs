//! The UPDATEs of a WITH, that would be increments by themselves. See `txn/src/transaction/parts.rs`.

use std::sync::Arc;

use super::shortcut::{Shortcut, skip_snapshot};
use crate::expr::{Expr, Slot};
use crate::node::{Action, Kind, Modify, Node, Program};

#[derive(Clone, Debug)]
pub struct IncrementPart {
    /// The first of its table's, by which its node is known.
    pub target: Slot,
    /// Such as `EXISTS (SELECT FROM debit)`. The shortcut knows nothing of them.
    pub one_time_filters: Vec<Expr>,
    pub shortcut: Arc<Shortcut>,
    /// Where its results go.
    pub outputs: Vec<Slot>,
}

pub(super) fn find(program: &Program) -> Vec<IncrementPart> {
    if program.locking_parts == 0
        || program.ctes.is_empty()
        || program.calls_functions
        || program.needs_snapshot_to_wait
    {
        return Vec::new();
    }
    // A trigger must not fire before the statement ends, nor write the row of another part.
    let (mut parts, mut has_triggers) = (Vec::new(), false);
    program.for_each(&mut |node| {
        if let Kind::Modify(modify) = &node.kind {
            let mut layouts = modify.layout.leaves.values().chain([&modify.layout]);
            has_triggers |= layouts.any(|it| it.table.triggers.iter().any(|it| it.may_fire()));
            parts.extend(part_at(node, modify, program.hides_rows));
        }
    });
    if has_triggers { Vec::new() } else { parts }
}

fn part_at(node: &Node, modify: &Modify, hides_rows: bool) -> Option<IncrementPart> {
    matches!(modify.action, Action::Update(_)).then_some(())?;
    let mut root = node.clone();
    let Node { kind: Kind::Lock(lock), inputs, .. } = &mut root.inputs[0] else { return None };
    let one_time_filters = lock.only_row.take()?.one_time_filters;
    let Kind::Scan(scan) = &mut inputs[0].kind else { return None };
    scan.filter.retain(|it| !it.has_subquery());
    skip_snapshot(&mut root, true);
    let mut has_subquery = false;
    root.for_each(&mut |node| node.kind.each_expr(&mut |it| has_subquery |= it.has_subquery()));
    if has_subquery || !root.outer_slots().is_empty() {
        return None;
    }
    let outputs = node.carried.clone();
    let shortcut = Shortcut::find(&Program {
        root,
        outputs: outputs.clone(),
        hides_rows,
        ..Program::default()
    })?;
    Some(IncrementPart {
        target: modify.of.first,
        one_time_filters,
        shortcut: shortcut.into(),
        outputs,
    })
}
