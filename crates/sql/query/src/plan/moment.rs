//! When a statement takes its snapshot.
//!
//! PostgreSQL takes it as the statement starts. Here that is a round trip, so a statement may put it off
//! until its first read, and may then do without (`shortcut.rs`). It is then as if it had arrived a little
//! later. That is allowed only if nothing can come between its start and that read, and all that it reads
//! is in its own plan. So it must call no function, and neither fire a trigger nor write before it reads.
//!
//! Nor may a wait come between them. Only two kinds of statement may lock or write a row with no snapshot:
//! one that reads nothing but the rows that it locks by their keys, and an INSERT of one row that has read all
//! it needs by then. Any other takes it before its first lock, if no read has done so yet. So it does before
//! it gives its caller a row, and once it has computed for a while. One of the first kind takes it before it waits,
//! if another of its parts has yet to find its rows.

use tidepool_txn::WaitPolicy;

use super::shortcut::skip_snapshot;

use crate::Event;
use crate::expr::Expr;
use crate::node::{Action, Kind, Node, Program, Scan};

/// `has_subqueries` and `has_ctes` are about those that are left after planning.
pub(super) fn choose(program: &mut Program, has_subqueries: bool, has_ctes: bool) {
    let (mut scans, mut calls_read, mut calls_volatile) = (0, false, false);
    program.for_each(&mut |node| {
        scans += usize::from(matches!(node.kind, Kind::Scan(_)));
        node.kind.each_expr(&mut |expr| {
            calls_read |= expr.calls_reader();
            calls_volatile |= expr.calls_volatile();
        });
        if let Kind::Modify(modify) = &node.kind {
            let mut triggers = modify.of.table.triggers.iter();
            let is_due = |trigger| match modify.action {
                Action::Update(_) => {
                    modify.layout.is_event_of(trigger, Event::Update, &modify.assigned())
                }
                _ => true,
            };
            calls_volatile |=
                triggers.any(|it| it.before && !it.for_each_row && it.may_fire() && is_due(it));
            calls_read |= modify.layout.calls_stable();
        }
    });
    program.takes_snapshot_first = match scans {
        0 => calls_read && calls_volatile,
        _ => calls_read || calls_volatile,
    };
    let is_scan = |kind: &Kind| matches!(kind, Kind::Scan(_));
    let subqueries_scan =
        has_subqueries && program.subqueries.iter().any(|it| contains(&it.node, is_scan));
    if !program.takes_snapshot_first && program.partitioned.is_empty() && !subqueries_scan {
        batch_locks_of_ctes(program);
        skip_snapshot(&mut program.root, !has_ctes && !has_subqueries);
        program.ctes.iter_mut().for_each(|cte| skip_snapshot(&mut cte.node, false));
        program.locking_parts = if has_subqueries || has_ctes { count_locks(program) } else { 0 };
    }
    super::queue::mark_queues(program);
    mark_tried_rows(program);

    let (plain, takes) = plain_scans(program);
    let is_locked = |scan: &Scan| scan.reads_whole_keys() && is_lock_target(program, scan);
    let reads_only_locked_rows = !calls_read && plain.iter().all(|scan| is_locked(scan));
    let needs_snapshot_to_wait = !reads_only_locked_rows && !reads_before_inserting(program);
    let mut reads_without_locking = false;
    program.for_each(&mut |node| {
        reads_without_locking |= matches!(&node.kind, Kind::Scan(scan) if !is_locked(scan));
    });
    let is_lookup =
        scans == 1 && program.partitioned.is_empty() && plain.iter().all(|scan| scan.is_by_key());
    let mut has_parts = has_subqueries || has_ctes || !plain.is_empty();
    program.for_each(&mut |node| has_parts |= node.inputs.len() > 1);
    let mut trees: Vec<_> = plain.iter().map(|scan| scan.of.table.tree).collect();
    // The head of a queue is taken without a wait, and only by a statement with no snapshot yet.
    let writes_first = program.ctes.iter().any(|cte| cte.writes) && !trees.is_empty() && !takes;
    // The read of a crowded row may wait for its lock (`txn/src/transaction/rehearsal`), so it must not come first.
    let locks_beside_reading =
        scans > 1 && !reads_only_locked_rows && !takes && locks_rows(program);
    program.takes_snapshot_first |= writes_first || locks_beside_reading && needs_snapshot_to_wait;
    program.needs_snapshot_to_wait = needs_snapshot_to_wait;
    program.reads_without_locking = reads_without_locking;
    program.reads_between_rows = scans > 0 && has_parts;
    let locks_first = needs_snapshot_to_wait && locks_rows(program);
    trees.retain(|_| program.takes_snapshot_first || locks_first || !is_lookup);
    program.scanned_trees = trees;
    program.parameterized_scans = super::partitions::parameterized_scans(program);
}

fn contains(tree: &Node, test: impl Fn(&Kind) -> bool) -> bool {
    let mut found = false;
    tree.for_each(&mut |node| found |= test(&node.kind));
    found
}

/// For `WITH locked AS (SELECT ... WHERE id IN (...) FOR UPDATE)` in a write, which will want all of those rows.
fn batch_locks_of_ctes(program: &mut Program) {
    let writes = program.ctes.iter().any(|cte| cte.writes)
        || contains(&program.root, |kind| matches!(kind, Kind::Modify(_)));
    if !writes || super::queue::may_abandon_locking(program) {
        return;
    }
    for cte in &mut program.ctes {
        if let Node { kind: Kind::Lock(lock), inputs, .. } =
            super::queue::beneath_projections(&mut cte.node)
            && matches!(&inputs[0].kind, Kind::Scan(scan) if scan.is_by_key() && scan.filter.is_empty())
        {
            lock.batched |= !lock.input_has_effects && lock.targets[0].wait == WaitPolicy::Wait;
        }
    }
}

fn count_locks(program: &Program) -> usize {
    let mut locks = 0;
    program.for_each(&mut |node| locks += usize::from(matches!(node.kind, Kind::Lock(_))));
    locks
}

fn locks_rows(program: &Program) -> bool {
    let mut found = false;
    program.for_each(&mut |node| found |= matches!(node.kind, Kind::Lock(_) | Kind::Modify(_)));
    found
}

fn is_lock_target(program: &Program, scan: &Scan) -> bool {
    let mut found = false;
    program.for_each(&mut |node| {
        if let Kind::Lock(lock) = &node.kind {
            found |= lock.targets.iter().any(|target| target.of.first == scan.of.first);
        }
    });
    found
}

/// Whether it is an INSERT of one row, which reads only to make that row and to check it.
fn reads_before_inserting(program: &Program) -> bool {
    let reads_nothing = |expr: &Expr| !expr.reads_tables();
    let insert = match (&program.root.kind, &program.root.inputs[..]) {
        (Kind::Project(returned), [input]) if returned.iter().all(|it| reads_nothing(&it.1)) => {
            input
        }
        _ => &program.root,
    };
    let (Kind::Modify(modify), [Node { kind: Kind::Unit, .. }]) =
        (&insert.kind, &insert.inputs[..])
    else {
        return false;
    };
    let mut layouts = modify.layout.leaves.values().chain([&modify.layout]);
    matches!(modify.action, Action::Insert { conflict: None, .. })
        && count_locks(program) == 0
        && layouts
            .all(|it| it.table.triggers.is_empty() && !it.constraints().any(Expr::calls_volatile))
}

/// The scans that need the snapshot, and whether there is one that takes the head of a queue.
fn plain_scans(program: &Program) -> (Vec<&Scan>, bool) {
    let (mut plain, mut takes, mut locked_first) = (Vec::new(), false, Vec::new());
    program.for_each(&mut |node| match &node.kind {
        // Its scan comes after it.
        Kind::Lock(lock) if lock.only_row.is_some() || lock.listed.is_some() => {
            locked_first.push(lock.targets[0].of.first)
        }
        Kind::Scan(scan) => {
            takes |= scan.takes.is_some();
            let is_locked_first = locked_first.pop_if(|it| *it == scan.of.first).is_some();
            if !is_locked_first && !scan.alone && scan.takes.is_none() {
                plain.push(&**scan);
            }
        }
        _ => {}
    });
    (plain, takes)
}

fn mark_tried_rows(program: &mut Program) {
    let mut tried = Vec::new();
    program.for_each(&mut |node| {
        if let Kind::Lock(lock) = &node.kind {
            let targets = lock.targets.iter().filter(|target| target.wait != WaitPolicy::Wait);
            tried.extend(targets.map(|target| (target.of.first, target.wait)));
        }
    });
    let mut scans = Vec::new();
    program.for_each_mut(&mut |node| {
        if let Kind::Scan(scan) = &mut node.kind {
            let policy = tried.iter().find(|it| it.0 == scan.of.first).map(|it| it.1);
            scan.must_read_rows = policy.is_some();
            scans.push((scan.of.table.tree, policy));
        }
    });
    let always_skips = |tree| scans.iter().all(|it| it.0 != tree || it.1 == Some(WaitPolicy::Skip));
    let policy_in = |tree| if always_skips(tree) { WaitPolicy::Skip } else { WaitPolicy::Fail };
    let tried_trees = scans.iter().filter(|it| it.1.is_some());
    program.tried_trees = tried_trees.map(|&(tree, _)| (tree, policy_in(tree))).collect();
}
