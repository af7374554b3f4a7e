//! Taking the unique keys of many rows at once, for an UPDATE that changes them and for an upsert. See `write/turns.rs`.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use tidepool_base::Key;
use tidepool_catalog::Index;
use tidepool_txn::{Isolation, LockMode, RowKey};
use tidepool_types::{Result, Value};

use super::lock::load;
use super::run::Run;
use crate::expr::Expr;
use crate::node::{Action, Conflict, ConflictUpdate, Kind, Modify, Program};
use crate::write::Turns;
use crate::{Host, TableLayout, TableWriter};

const LEAST_UPSERTS_AHEAD: usize = 4;

/// Whether the keys that it writes can be told ahead, and nothing else runs between its rows.
fn is_foreseeable(modify: &Modify, run: &Run<'_>) -> bool {
    let is_routed =
        |it: u16| modify.layout.partitions.as_ref().is_some_and(|all| all.depend_on(it));
    tidepool_base::Shortcut::LocksInTurn.is_on()
        && !may_wait_between_rows(run.program)
        && modify.policies.is_empty()
        && modify.layouts().all(TableLayout::has_known_turns)
        && !modify.assigned().into_iter().any(is_routed)
}

fn may_wait_between_rows(program: &Program) -> bool {
    let mut may_wait = program.calls_functions;
    program.for_each(&mut |node| node.kind.each_expr(&mut |it| may_wait |= it.observes_effects()));
    for subquery in program.subqueries.iter().filter(|it| it.correlated) {
        subquery.node.for_each(&mut |node| may_wait |= matches!(node.kind, Kind::Lock(_)));
    }
    may_wait
}

/// The row in the table's slots as the assignments will leave it, as far as its keys go.
fn assigned(
    modify: &Modify,
    layout: &TableLayout,
    assignments: &[(u16, Expr)],
    run: &Run<'_>,
    host: &dyn Host,
) -> Option<Vec<Value>> {
    let mut new = run.slots[modify.of.columns()].to_vec();
    for (column, expr) in assignments.iter().filter(|it| layout.is_in_unique_key(it.0)) {
        let is_known = expr.is_plain() && !expr.is_volatile();
        new[usize::from(*column)] =
            run.inputs(host).value(Some(expr).filter(|_| is_known)?).ok()?;
    }
    Some(new)
}

/// Whether it is an UPDATE for which [`add_update`] may save round trips.
pub fn changes_keys(modify: &Modify, run: &Run<'_>) -> bool {
    let Action::Update(assignments) = &modify.action else { return false };
    modify.layouts().any(|layout| assignments.iter().any(|it| layout.is_in_unique_key(it.0)))
        && is_foreseeable(modify, run)
}

/// Adds to the last turn the update of the locked row at `at`, which is in the slots. Says whether it could.
pub async fn add_update(
    turns: &mut Turns,
    modify: &Modify,
    at: &RowKey,
    run: &Run<'_>,
    host: &mut dyn Host,
) -> bool {
    let (of, transaction) = (&modify.of, host.transaction().clone());
    let holder = run.holder(of).id;
    let layout = modify.layout.leaves.get(&holder).unwrap_or(&modify.layout);
    let new = assigned(modify, layout, modify.action.assignments(), run, host);
    let Some(new) = new.filter(|_| layout.table.id == holder) else { return false };
    transaction.rely_on_locks(std::slice::from_ref(at), LockMode::NoKeyUpdate);
    turns.add_change(host, layout, (at, &run.slots[of.columns()]), Some(&new)).await
}

/// What is known of the next rows of an upsert.
#[derive(Default)]
pub struct Upserts {
    /// For each, the row that it conflicts with, if any.
    conflicts: VecDeque<Option<Key>>,
    /// How many the last look has served, if it has stopped short.
    last_served: Option<usize>,
}

impl Upserts {
    pub fn suits(modify: &Modify, run: &Run<'_>, host: &dyn Host) -> bool {
        let (is_routed, update) = (modify.layout.table.partitioning.is_some(), update_of(modify));
        // Only an update that is sure to be made can have its keys locked ahead.
        let is_unsure =
            |it: &ConflictUpdate| is_routed || !it.condition.is_empty() || !it.shared.is_empty();
        let has_unique_index = |it: &TableLayout| it.table.indexes.iter().any(|it| it.unique);
        (update.is_none() || modify.layouts().any(has_unique_index))
            && !update
                .is_some_and(|it| is_unsure(it) && modify.layouts().any(|of| sets_keys(of, it)))
            && host.transaction().isolation() == Isolation::ReadCommitted
            && !run.program.ctes.iter().any(|cte| cte.writes)
            && is_foreseeable(modify, run)
    }

    pub fn is_due(&self, rows_in_hand: usize) -> bool {
        self.conflicts.is_empty() && rows_in_hand >= LEAST_UPSERTS_AHEAD
    }

    /// For the next row: the one that it has lately conflicted with. Under DO NOTHING that settles it.
    pub fn next_conflict(&mut self) -> Option<Key> {
        self.conflicts.pop_front().flatten()
    }

    pub async fn look_ahead<'r>(
        &mut self,
        (modify, conflict): (&Modify, &Conflict),
        writer: &mut TableWriter,
        rows: impl Iterator<Item = &'r [Value]>,
        run: &mut Run<'_>,
        host: &mut dyn Host,
    ) -> Result<()> {
        let transaction = host.transaction().clone();
        transaction.spill_if_due().await?;
        // After a setback it looks less far, or a statement that often has one would mostly lock in vain.
        let most = self.last_served.map_or(usize::MAX, |it| 2 * it + LEAST_UPSERTS_AHEAD);
        let (mut proposals, mut tries, mut asked) = (Vec::new(), Turns::default(), 0);
        for row in rows.take(most).inspect(|_| asked += 1) {
            // DDL may have changed a partition since the statement was bound.
            let is_as_bound = |it: &Arc<TableLayout>| {
                let bound = modify.layout.leaves.get(&it.table.id).unwrap_or(&modify.layout);
                Arc::ptr_eq(&bound.table, &it.table)
            };
            let Some(layout) = writer.enter_ahead(host, row).await?.filter(is_as_bound) else {
                break;
            };
            let (Some(keys), Ok(named)) =
                (layout.keys_of(host, row).await, writer.arbiters_in(&layout, conflict))
            else {
                break;
            };
            let key_in = |index: &Option<usize>| {
                let tree = index.map_or(layout.table.tree, |at| layout.table.indexes[at].tree);
                keys.iter().flatten().find(|it| it.tree == tree).cloned()
            };
            let arbiters = Vec::from_iter(named.iter().filter_map(key_in));
            tries.push(arbiters.iter().map(|it| (it.clone(), LockMode::NoKeyUpdate)).collect());
            proposals.push((row, keys, arbiters, layout.table.tree));
        }
        let tried = Vec::from_iter(proposals.iter().flat_map(|it| it.2.iter().cloned()));
        proposals.truncate(tries.lock(&transaction).await?);

        let (mut inserted, mut conflicts, mut targets) =
            (BTreeSet::new(), Vec::new(), Turns::default());
        for (_, keys, arbiters, tree) in &proposals {
            // What comes of a key that the batch has twice shows only once the first is written. To do nothing then needs no other lock.
            if conflict.update.is_none() && arbiters.first().is_some_and(|it| inserted.contains(it))
            {
                targets.push(Vec::new());
                conflicts.push(None);
                continue;
            } else if arbiters.iter().any(|it| inserted.contains(it)) {
                break;
            }
            let taken = arbiters.iter().find_map(|at| Some((at, transaction.locked_row(at)??)));
            let key = match taken {
                Some((at, _)) if at.tree == *tree => Some(at.key.clone()),
                Some((at, entry)) => Some(Index::table_key_of(&at.key, &entry)?.into()),
                None => None,
            };
            let needed = match &key {
                Some(_) if conflict.update.is_none() => Vec::new(),
                Some(key) => vec![RowKey { tree: *tree, key: key.clone() }],
                None => {
                    inserted.extend(keys.iter().flatten());
                    match transaction.assumes_new_keys_free() {
                        true => arbiters.clone(),
                        false => keys.iter().flatten().cloned().collect(),
                    }
                }
            };
            targets.push(needed.into_iter().map(|it| (it, LockMode::NoKeyUpdate)).collect());
            conflicts.push(key);
        }
        let mut needed = targets.keys();
        conflicts.truncate(targets.lock(&transaction).await?);

        if let Some(update) = conflict.update.as_ref().filter(|it| sets_keys(&modify.layout, it)) {
            let rows = proposals.iter().map(|it| it.0).zip(&conflicts);
            let served = lock_for_updates(modify, update, rows, run, host).await?;
            conflicts.truncate(served);
        }
        let later = needed.split_off(conflicts.len());
        let kept = BTreeSet::from_iter(needed.iter().flatten());
        let unneeded =
            tried.into_iter().chain(later.into_iter().flatten()).filter(|it| !kept.contains(it));
        transaction.unlock_all_unused(&Vec::from_iter(unneeded)).await?;
        self.last_served = Some(conflicts.len()).filter(|&served| served < asked || served >= most);
        // The row that it has stopped at goes the usual way, and so do a few more if it has stopped early.
        let singly = if conflicts.len() < asked { 4 * LEAST_UPSERTS_AHEAD } else { 0 };
        let count =
            conflicts.len() + singly.saturating_sub(conflicts.len()).max(usize::from(singly > 0));
        conflicts.resize(count, None);
        self.conflicts = conflicts.into();
        Ok(())
    }
}

fn update_of(modify: &Modify) -> Option<&ConflictUpdate> {
    let Action::Insert { conflict: Some(conflict), .. } = &modify.action else { return None };
    conflict.update.as_ref()
}

fn sets_keys(layout: &TableLayout, update: &ConflictUpdate) -> bool {
    update.assignments.iter().any(|it| layout.is_in_unique_key(it.0))
}

/// For proposed rows, each with the locked row that it conflicts with. Returns how many have their locks.
async fn lock_for_updates<'r>(
    modify: &Modify,
    update: &ConflictUpdate,
    rows: impl Iterator<Item = (&'r [Value], &'r Option<Key>)>,
    run: &mut Run<'_>,
    host: &mut dyn Host,
) -> Result<usize> {
    let (of, layout, transaction) = (&modify.of, &*modify.layout, host.transaction().clone());
    let mut turns = Turns::default();
    for (proposed, key) in rows {
        let Some(key) = key.clone() else {
            turns.push(Vec::new());
            continue;
        };
        let at = RowKey { tree: layout.table.tree, key };
        let Some(row) = transaction.locked_row(&at).flatten() else { break };
        load(of, 0..of.table.columns.len(), &row, run)?;
        run.slots[update.excluded.columns()].clone_from_slice(proposed);
        let Some(new) = assigned(modify, layout, &update.assignments, run, host) else { break };
        turns.push(Vec::new());
        if !turns.add_change(host, layout, (&at, &run.slots[of.columns()]), Some(&new)).await {
            turns.pop();
            break;
        }
    }
    turns.lock(&transaction).await
}
