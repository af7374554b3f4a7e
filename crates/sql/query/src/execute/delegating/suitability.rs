//! Which writes can be left to workers, and what those need of the plan.

use tidepool_base::TreeId;
use tidepool_catalog::{Event, ReferentialAction};
use tidepool_txn::{TreeUse, WaitPolicy};
use tidepool_types::Result;

use super::super::run::Run;
use crate::expr::{Deferred, Expr, Operation, Slot, Slots};
use crate::node::{Action, Kind, Modify, Node, Program, Subquery, SubqueryForm};
use crate::redo::Redo;
use crate::{Duty, Host, TableLayout};

/// All below a write and the lock of its rows.
pub fn source_of(write: &Node) -> &Node {
    let input = &write.inputs[0];
    if matches!(&input.kind, Kind::Lock(lock) if lock.is_for_writing) {
        &input.inputs[0]
    } else {
        input
    }
}

/// False for the common statements that write one row, or a few that they list.
pub fn may_be_large(node: &Node) -> bool {
    match (&node.kind, &node.inputs[..]) {
        (Kind::Lock(lock), _) if lock.only_row.is_some() || lock.listed.is_some() => false,
        (Kind::Values { rows, .. }, _) => rows.len() > super::LEAST_ROWS,
        (_, [input]) => crate::parse::with_room(|| may_be_large(input)),
        (other, _) => !matches!(other, Kind::Unit),
    }
}

/// Whether the leader must make an INSERT's rows, as it must to draw from a sequence in order.
pub fn is_fed_whole_rows(modify: &Modify) -> bool {
    matches!(&modify.action, Action::Insert { values, .. } if !values.iter().all(Expr::is_plain))
}

pub fn fed_slots(write: &Node) -> Vec<Slot> {
    match &write.kind {
        Kind::Modify(modify) if is_fed_whole_rows(modify) => {
            modify.of.columns().map(Slot).collect()
        }
        _ => source_of(write).carried.clone(),
    }
}

/// Whether the write and its lock can be cut from their source, and need no more of a row than a piece has.
fn has_known_shape(write: &Node, modify: &Modify) -> bool {
    let (input, source) = (&write.inputs[0], source_of(write));
    let mut read = Slots::from_iter(write.carried.iter().copied());
    let mut given = Slots::from_iter(source.carried.iter().copied());
    let has_address = modify.of.address().all(|slot| given.contains(&slot));
    write.kind.add_read_to(&mut read);
    write.kind.add_filled_to(&mut given);
    let finds_its_rows = match (&modify.action, &input.kind) {
        (Action::Update(_) | Action::Delete, Kind::Lock(lock)) => {
            input.kind.add_read_to(&mut read);
            given.extend(lock.redo.iter().flat_map(Redo::filled));
            has_address
                && lock.is_for_writing
                && lock.batched
                && matches!(&lock.targets[..], [it] if it.wait == WaitPolicy::Wait)
        }
        (Action::Update(_) | Action::Delete, _) | (_, Kind::Lock(_)) => false,
        (Action::Merge(_), _) => has_address,
        (Action::Insert { .. }, _) => true,
    };
    finds_its_rows && read.is_subset(&given)
}

/// The part of the test that is cheap. Reading ahead must not show, and the leader must lock and write nothing meanwhile.
pub fn suits(write: &Node, run: &Run<'_>, host: &dyn Host) -> bool {
    let Kind::Modify(modify) = &write.kind else { return false };
    let (mut is_alone, mut has_effects) = (true, false);
    run.program.for_each(&mut |node| {
        is_alone &= match &node.kind {
            Kind::Modify(_) => std::ptr::eq(node, write),
            Kind::Lock(_) => std::ptr::eq(node, &write.inputs[0]),
            Kind::Scan(scan) => scan.takes.is_none(),
            _ => true,
        };
        node.kind.each_expr(&mut |expr| has_effects |= expr.has_effects());
    });
    is_alone
        && has_known_shape(write, modify)
        && (modify.may_read_ahead && !modify.draws_in_turn || !has_effects)
        && !(run.program.calls_functions || run.is_read_in_part || run.shares_view)
        && (modify.layout.leaves.is_empty() || !host.catalog_session().has_changes())
        && !may_postpone_checks(modify, host)
        && !may_update_orphans(modify, host)
        && suits_tables(modify)
}

/// Only the leader knows of the deferred checks that a row's next version would take along.
fn may_postpone_checks(modify: &Modify, host: &dyn Host) -> bool {
    let session = host.catalog_session();
    let mut keys = modify.layouts().flat_map(|it| &it.table.foreign_keys);
    !matches!(modify.action, Action::Insert { conflict: None, .. })
        && keys.any(|key| session.has_checks_of_rows(key.id))
}

/// A trigger's update checks again the rows that its transaction has written. A worker does not know that it is in one.
fn may_update_orphans(modify: &Modify, host: &dyn Host) -> bool {
    host.is_in_trigger()
        && !modify.assigned().is_empty()
        && modify.layouts().any(|it| !it.table.foreign_keys.is_empty())
}

pub fn suits_tables(modify: &Modify) -> bool {
    !modify.layout.refers_to_itself() && modify.layouts().all(|layout| suits_table(modify, layout))
}

/// The write with its partitions as they are now, since DDL may change those that it has not reached.
/// `None` if they no longer suit.
pub async fn with_present_partitions(planned: &Modify, host: &dyn Host) -> Result<Option<Modify>> {
    let mut present = planned.clone();
    if planned.layout.table.partitioning.is_some() {
        host.catalog_session().current().await?;
        present.layout = planned.layout.renewed(host)?.unwrap_or(present.layout);
    }
    // ON CONFLICT names its indexes by their positions.
    let [before, now] =
        [planned, &present].map(|it| it.layout.table.indexes.iter().map(|it| it.id));
    Ok((before.eq(now) && suits_tables(&present)).then_some(present))
}

/// Whether a row may leave the table, or one of its partitions, or give up a key that others can refer to.
fn takes_rows_away(modify: &Modify, layout: &TableLayout) -> bool {
    let (table, assigned) = (&layout.table, modify.assigned());
    let unique = table.indexes.iter().filter(|it| it.unique).flat_map(|it| &it.reads);
    modify.action.parts().any(|it| matches!(it, Action::Delete))
        || table.partition.is_some() && !assigned.is_empty()
        || table.key_columns().iter().chain(unique).any(|&it| layout.is_set(it, &assigned))
}

fn suits_table(modify: &Modify, layout: &TableLayout) -> bool {
    let (table, assigned) = (&layout.table, modify.assigned());
    let does = |event| match event {
        Event::Insert => modify.action.parts().any(|it| matches!(it, Action::Insert { .. })),
        Event::Delete => modify.action.parts().any(|it| matches!(it, Action::Delete)),
        _ => !assigned.is_empty(),
    };
    // A row that moves to another partition is deleted and inserted.
    let may_move = table.partition.is_some() && does(Event::Update);
    let events = [Event::Insert, Event::Update, Event::Delete]
        .into_iter()
        .filter(|&it| does(it) || may_move);
    // The leader's check of a parent that has gone locks its key, which no open piece may then write.
    let only_checks =
        |action| matches!(action, ReferentialAction::NoAction | ReferentialAction::Restrict);
    let suits_children = layout.referenced_by.iter().all(|(_, key)| match modify.action {
        Action::Delete => only_checks(key.on_delete),
        _ => !takes_rows_away(modify, layout),
    });
    // A row that is only locked leaves no step, by which an earlier piece could tell that it has come late.
    let has_condition = matches!(&modify.action, Action::Insert { conflict: Some(it), .. }
        if it.update.as_ref().is_some_and(|it| !it.condition.is_empty()));
    suits_children
        && !has_condition
        && layout.is_served_by(&Vec::from_iter(events), &assigned, is_done_in_pieces)
}

/// What can be done for some rows at a time, apart from the rest of their statement: by a worker, or by an `Inserter`.
fn is_done_in_pieces(duty: Duty) -> bool {
    matches!(
        duty,
        Duty::Routing { .. }
            | Duty::Bounds { .. }
            | Duty::Checks
            | Duty::GeneratedColumns { .. }
            | Duty::Key { .. }
            | Duty::Parents { .. }
            | Duty::Children { .. }
            | Duty::Trigger { fires: false, .. }
            | Duty::ReplicaIdentity
            | Duty::FeedEvents
    )
}

/// The write with its lock and their subqueries, over a source that has only its slots. `None` if they need the leader's session.
/// `present` takes the place of the write's own [`Modify`].
pub fn program_for_workers(write: &Node, present: Modify, whole: &Program) -> Option<Program> {
    let over = |node: &Node, input| Node {
        carried: node.carried.clone(),
        ..node.kind.clone().over([input])
    };
    let blank = || Kind::Unit.over([]);
    let (source, input) = (source_of(write), &write.inputs[0]);
    let fed = Node { carried: source.carried.clone(), ..blank() };
    let root = over(write, if std::ptr::eq(source, input) { fed } else { over(input, fed) });
    let root = Node { kind: Kind::Modify(Box::new(present)), ..root };

    let (mut is_used, mut unseen, mut is_portable) =
        (vec![false; whole.subqueries.len()], vec![&root], true);
    while let Some(tree) = unseen.pop() {
        tree.for_each(&mut |node| {
            is_portable &= match &node.kind {
                Kind::ReadCte { .. }
                | Kind::With { .. }
                | Kind::Gather(_)
                | Kind::Computed { .. }
                | Kind::Partitions(_)
                | Kind::Functions { .. } => false,
                // The searches of an inverted index don't travel.
                Kind::Scan(scan) => {
                    !scan.of.table.is_temporary() && scan.access.searches.is_empty()
                }
                _ => true,
            };
            node.kind.each_expr(&mut |expr| {
                is_portable &= note_subqueries(expr, whole, &mut is_used, &mut unseen)
            });
        });
    }
    let subquery = |(subquery, is_used): (&Subquery, bool)| match is_used {
        true => subquery.clone(),
        false => Subquery { node: blank(), ..subquery.clone() },
    };
    let subqueries = whole.subqueries.iter().zip(is_used).map(subquery).collect();
    is_portable.then(|| Program {
        root,
        subqueries,
        labels: whole.labels.clone(),
        ..Program::default()
    })
}

/// Returns whether all else in the expression can be computed anywhere.
fn note_subqueries<'p>(
    expr: &Expr,
    whole: &'p Program,
    is_used: &mut [bool],
    unseen: &mut Vec<&'p Node>,
) -> bool {
    !expr.is_volatile()
        && !expr.any(&mut |part| match part {
            &Expr::Apply(Operation::Deferred(Deferred::Subquery { id, .. }), _) => {
                if std::mem::replace(&mut is_used[id], true) {
                    return false;
                }
                unseen.push(&whole.subqueries[id].node);
                matches!(&whole.subqueries[id].form, SubqueryForm::Quantified { test, .. } if !note_subqueries(test, whole, is_used, unseen))
            }
            other => matches!(other, Expr::Apply(Operation::Deferred(_), _)),
        })
}

/// Of a program for workers.
pub fn trees_in_use(program: &Program) -> Vec<(TreeId, TreeUse)> {
    let mut trees = Vec::new();
    program.for_each(&mut |node| match &node.kind {
        Kind::Scan(scan) => trees.extend(scan.of.table.trees().map(|it| (it, TreeUse::KeepsRows))),
        Kind::Modify(modify) => {
            for layout in modify.layouts() {
                let usage = if takes_rows_away(modify, layout) {
                    TreeUse::TakesRows
                } else {
                    TreeUse::KeepsRows
                };
                trees.extend(layout.table.trees().map(|it| (it, usage)));
            }
        }
        _ => {}
    });
    trees
}
