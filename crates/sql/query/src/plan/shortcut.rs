//! The shapes of statement that are worth running without operators, or without a snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidepool_base::Shortcut as Switch;
use tidepool_catalog::{ObjectId, Table};
use tidepool_txn::{IncrementHabit, LockMode};
use tidepool_types::{Result, Value};

use super::increment::IncrementPlan;
use super::lookups::Lookups;
use super::returned::{Returned, unprojected};
use crate::evaluate::Inputs;
use crate::execute::{Location, locate};
use crate::expr::Expr;
use crate::node::{
    Action, JoinKind, JoinMethod, Kind, Lock, LockTarget, Modify, Node, OnlyRow, PartitionScan,
    Program,
};
use crate::{Event, Host};

/// A whole statement that adds to one row. Other statements by key are in `flat.rs`.
#[derive(Debug)]
pub enum Shortcut {
    Increment {
        table: Arc<Table>,
        row: OnlyRow,
        plan: Arc<IncrementPlan>,
        /// Only if it names its row by the primary key and nothing else.
        habit: Option<Arc<IncrementHabit>>,
        /// As the table is declared that the statement names, which may be an ancestor of `table`.
        is_deferred: bool,
        returned: Returned,
    },
    /// An increment with subqueries, which its last parameters stand for.
    WithLookups(Lookups, Box<Shortcut>),
    /// An increment of a partitioned table, as that of whichever partition its key is in.
    Routed {
        scan: Box<PartitionScan>,
        /// Of the catalog that it was bound against.
        stamp: u64,
        increments: BTreeMap<ObjectId, Shortcut>,
    },
}

impl Shortcut {
    pub fn find(program: &Program) -> Option<Shortcut> {
        let (outputs, root) = unprojected(&program.root, &program.outputs)?;
        if matches!(&root.kind, Kind::Modify(it) if matches!(it.action, Action::Update(_)))
            && let Some((lookups, mut root)) = Lookups::take_out(program)
        {
            skip_snapshot(&mut root, true);
            let (outputs, root) = unprojected(&root, &program.outputs)?;
            return Some(Shortcut::WithLookups(
                lookups,
                Box::new(Shortcut::of(root, &outputs, true)?),
            ));
        } else if program.takes_snapshot_first || program.needs_snapshot_to_wait {
            return None;
        }
        Shortcut::of(root, &outputs, program.subqueries.is_empty() && program.ctes.is_empty())
    }

    fn of(root: &Node, outputs: &[Expr], is_alone: bool) -> Option<Shortcut> {
        let (Kind::Modify(modify), [input]) = (&root.kind, &root.inputs[..]) else { return None };
        if !modify.policies.is_empty()
            || modify.layout.leaves.values().any(|leaf| !leaf.table.triggers.is_empty())
        {
            return None;
        }
        match (&modify.action, &input.kind) {
            (Action::Update(_), Kind::Lock(lock)) => {
                if let Kind::Partitions(scan) = &input.inputs[0].kind {
                    // Only a statement's triggers are not the duty of each partition too.
                    if modify.of.table.triggers.iter().any(|it| it.may_fire() && it.on_update) {
                        return None;
                    }
                    let increment = |(id, arm): (&ObjectId, &Node)| {
                        Some((*id, Shortcut::of_partition(modify, lock, arm, outputs)?))
                    };
                    let increments: BTreeMap<_, _> = scan
                        .leaves
                        .iter()
                        .zip(&input.inputs[0].inputs)
                        .filter_map(increment)
                        .collect();
                    let stamp = modify.layout.stamp;
                    return (is_alone && !increments.is_empty()).then(|| Shortcut::Routed {
                        scan: scan.clone(),
                        stamp,
                        increments,
                    });
                }
                let assigned = modify.assigned();
                if !modify.layout.is_served_by(&[Event::Update], &assigned, IncrementPlan::does) {
                    return None;
                }
                let (row, plan) =
                    (lock.only_row.clone().filter(|it| it.is_alone)?, lock.forecast.clone()?);
                let is_by_key_alone = row.index.is_none() && lock.recheck.len() == row.key.len();
                let returned = Returned::find(outputs, modify, lock)?;
                plan.adds().then(|| Shortcut::Increment {
                    habit: is_by_key_alone.then(Arc::default),
                    table: modify.of.table.clone(),
                    is_deferred: modify.of.table.defers_increments(),
                    row,
                    plan,
                    returned,
                })
            }
            _ => None,
        }
    }

    /// As if the UPDATE had named the partition that `arm` reads, with that one's own checks and indexes.
    fn of_partition(
        modify: &Modify,
        lock: &Lock,
        arm: &Node,
        outputs: &[Expr],
    ) -> Option<Shortcut> {
        let (Kind::Scan(scan), [target]) = (&arm.kind, &lock.targets[..]) else { return None };
        let partition = modify.of.partition();
        if modify.action.assignments().iter().any(|it| it.1.reads(|slot| Some(slot) == partition)) {
            return None;
        }
        let (of, layout) = (scan.of.clone(), modify.layout.leaves.get(&scan.of.table.id)?.clone());
        let lock =
            Lock { targets: vec![LockTarget { of: of.clone(), ..target.clone() }], ..lock.clone() };
        let mut update = Kind::Modify(Box::new(Modify { of, layout, ..modify.clone() }))
            .over([Kind::Lock(Box::new(lock)).over([arm.clone()])]);
        skip_snapshot(&mut update, true);
        let mut shortcut = Shortcut::of(&update, outputs, true)?;
        if let Shortcut::Increment { is_deferred, .. } = &mut shortcut {
            *is_deferred = modify.of.table.defers_increments();
        }
        Some(shortcut)
    }

    /// Returns true if it wrote the row, and then leaves what RETURNING asks for in `outputs`. If false it has
    /// done nothing, and the operators must.
    pub async fn run(
        &self,
        host: &mut dyn Host,
        parameters: &[Value],
        outputs: &mut Vec<Value>,
    ) -> Result<bool> {
        match self {
            Shortcut::Increment { table, row, plan, habit, is_deferred, returned } => {
                let transaction = host.transaction();
                if !transaction.may_escrow()
                    || !returned.is_empty() && !Switch::OtherIncrements.is_on()
                {
                    return Ok(false);
                }
                let Some(mut increment) = plan.prepare(parameters, host.context()) else {
                    return Ok(false);
                };
                let inputs = Inputs::new(&[], parameters, host.context());
                let at = match locate(table, row, &inputs, transaction).await {
                    Ok(Location::At(at)) => at,
                    Err(error) if error.engine.is_some() => return Err(error),
                    _ => return Ok(false),
                };
                let seen = match returned.needs_row() {
                    // A lock would bring the row in one round trip, so a second pays only where writers meet.
                    true if !transaction.is_contended(&at, *is_deferred) => return Ok(false),
                    true => Box::pin(transaction.glance(&at)).await?,
                    false => None,
                };
                let context = host.context();
                let Some(values) =
                    returned.values(table, seen.as_ref(), &mut increment, parameters, context)
                else {
                    return Ok(false);
                };
                if row.index.is_none() && transaction.foresee_refusal(&at, &increment).await? {
                    return Ok(false);
                }
                habit.iter().for_each(|habit| transaction.note_habit(table.tree, habit));
                let is_made =
                    IncrementPlan::make(host, table, &at, increment, *is_deferred).await?;
                tidepool_catalog::usage::Path::by_key(table, row.index).count(1, is_made.into());
                outputs.extend(values.into_iter().filter(|_| is_made));
                Ok(is_made)
            }
            Shortcut::WithLookups(lookups, increment) => {
                if !(host.transaction().may_escrow() && Switch::OtherIncrements.is_on()) {
                    return Ok(false);
                }
                match Box::pin(lookups.parameters(host, parameters)).await? {
                    Some(parameters) => Box::pin(increment.run(host, &parameters, outputs)).await,
                    None => Ok(false),
                }
            }
            Shortcut::Routed { scan, stamp, increments } => {
                let inputs = Inputs::new(&[], parameters, host.context());
                let known = Vec::from_iter(
                    scan.tests.iter().filter_map(|it| Some((it, inputs.value(&it.value).ok()?))),
                );
                let chosen = Vec::from_iter(
                    scan.of.partitions.iter().flat_map(|all| all.prune(scan.of.table.id, &known)),
                );
                let ([id], true) = (&chosen[..], host.transaction().may_escrow()) else {
                    return Ok(false);
                };
                let Some(increment) = increments.get(id) else { return Ok(false) };
                // Until it is entered, DDL may have changed the partition, or moved the row to a new one.
                let locks = [id.writers_lock(), id.table_lock()];
                let catalog = host.catalog_session().enter(host.transaction(), &locks).await?;
                let is_current = catalog.stamp() == *stamp
                    || scan.of.partitions.iter().all(|all| all.is_current(*id, &catalog));
                Ok(is_current && Box::pin(increment.run(host, parameters, outputs)).await?)
            }
        }
    }
}

/// For a statement whose subqueries read no table: if all that it reads is one row by a unique key, then
/// reading or locking that row's newest version is as good as any snapshot.
///
/// If it has other parts (`WITH debit AS (UPDATE ...)`), that is true of a row that is locked and
/// matches, since no later snapshot can show it otherwise.
pub(super) fn skip_snapshot(node: &mut Node, is_alone: bool) {
    match (&mut node.kind, &mut node.inputs[..]) {
        (Kind::Scan(scan), _) => scan.alone = is_alone && scan.only_key().is_some(),
        // That lock doesn't keep the row as it is, so a later snapshot may show it otherwise.
        (Kind::Lock(lock), _) if !is_alone && lock.targets[0].mode == LockMode::KeyShare => {}
        (Kind::Lock(lock), [Node { kind: Kind::Scan(scan), .. }]) => {
            let one_time_filters =
                Vec::from_iter(scan.filter.iter().filter(|it| it.has_subquery()).cloned());
            // A subquery may take locks, which must come before this one.
            if one_time_filters.iter().any(|it| it.is_volatile() || it.reads(|_| true)) {
                return;
            }
            if let Some(key) = scan.only_entry() {
                let key = key.into_iter().cloned().collect();
                let reads_row =
                    |it: &Expr| !it.is_plain() || it.is_volatile() || it.reads(|_| true);
                let (recheck, preconditions) = scan.filter.iter().cloned().partition(reads_row);
                let index = scan.access.index;
                lock.only_row =
                    Some(OnlyRow { index, key, preconditions, one_time_filters, is_alone });
                lock.recheck = recheck;
            } else if scan.is_by_key() && one_time_filters.is_empty() {
                list_keys(lock, is_alone);
            }
        }
        (Kind::Lock(lock), [Node { kind: Kind::Join(join), inputs, .. }]) => {
            if let (Kind::Scan(scan), [target]) = (&inputs[1].kind, &lock.targets[..])
                && matches!((join.kind, &join.method), (JoinKind::Inner, JoinMethod::Lookup))
                && scan.of.first == target.of.first
                && scan.is_by_key()
            {
                list_keys(lock, is_alone);
            }
        }
        (Kind::Lock(_), _) => {}
        (Kind::Modify(modify), [input]) => {
            // The row of an UPDATE or DELETE is locked, and so fits any snapshot that a trigger takes.
            let is_locked = matches!(modify.action, Action::Update(_) | Action::Delete);
            let reads_on = modify.layout.may_read_tables()
                || matches!(modify.action, Action::Insert { conflict: Some(_), .. });
            skip_snapshot(input, is_alone && (is_locked || !reads_on));
            if let (Action::Update(assignments), Kind::Lock(lock)) =
                (&modify.action, &mut input.kind)
            {
                lock.forecast = IncrementPlan::find(modify, assignments, lock).map(Arc::new);
            }
        }
        (_, [only]) => skip_snapshot(only, is_alone),
        _ => {}
    }
}

fn list_keys(lock: &mut Lock, is_alone: bool) {
    if lock.batched && lock.targets[0].wait == tidepool_txn::WaitPolicy::Wait {
        (lock.listed, lock.is_alone) = (Some(Default::default()), is_alone);
    }
}
