//! The shapes of statement that are worth running without operators, or without a snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidepool_base::Shortcut as Switch;
use tidepool_catalog::ObjectId;
use tidepool_txn::{IncrementHabit, LockMode};
use tidepool_types::{Context, Result, Value};

use super::increment::IncrementPlan;
use super::lookups::Lookups;
use super::row_triggers::AfterTrigger;
use super::row_update::RowUpdate;
use super::steady_columns::SteadyColumns;
use crate::evaluate::Inputs;
use crate::execute::{Location, locate};
use crate::expr::{Expr, Slot};
use crate::node::{
    Action, JoinKind, JoinMethod, Kind, Lock, LockTarget, Modify, Node, OnlyRow, PartitionScan,
    Program,
};
use crate::{Event, Host, TableLayout};

/// A whole statement that adds to one row. Other statements by key are in `flat.rs`.
#[derive(Debug)]
pub enum Shortcut {
    Increment(Box<Incrementing>),
    /// An increment with subqueries or calls of its session, which its last parameters stand for.
    WithLookups(Lookups, Box<Shortcut>),
    /// An increment of a partitioned table, as that of whichever partition its key is in.
    Routed {
        scan: Box<PartitionScan>,
        /// Of the catalog that it was bound against.
        stamp: u64,
        increments: BTreeMap<ObjectId, Incrementing>,
    },
}

#[derive(Debug)]
pub struct Incrementing {
    layout: Arc<TableLayout>,
    row: OnlyRow,
    plan: IncrementPlan,
    /// Only if it names its row by the primary key and nothing else.
    habit: Option<Arc<IncrementHabit>>,
    /// As the table is declared that the statement names, which may be an ancestor of the layout's.
    is_deferred: bool,
    steady: SteadyColumns,
    outputs: Vec<Expr>,
    /// Whether it has gone by what any trigger does, in a session that is no replica's.
    has_triggers: bool,
    after_triggers: Vec<AfterTrigger>,
}

/// The node beneath a projection without effects, if there is one, and the outputs in terms of its slots.
pub fn unprojected<'n>(node: &'n Node, outputs: &[Slot]) -> Option<(Vec<Expr>, &'n Node)> {
    let (made, below) = match (&node.kind, &node.inputs[..]) {
        (Kind::Project(made), [input]) => (&made[..], input),
        _ => (&[][..], node),
    };
    let expr_of = |slot: &Slot| {
        made.iter().find(|it| it.0 == *slot).map_or(Expr::Slot(*slot), |it| it.1.clone())
    };
    made.iter().all(|it| it.1.is_plain()).then(|| (outputs.iter().map(expr_of).collect(), below))
}

impl Shortcut {
    pub fn find(program: &Program) -> Option<Shortcut> {
        let (_, root) = unprojected(&program.root, &program.outputs)?;
        matches!(&root.kind, Kind::Modify(it) if matches!(it.action, Action::Update(_)))
            .then_some(())?;
        let (mut lookups, mut copy) = Lookups::take_out(program)?;
        match &mut copy {
            Some(root) => skip_snapshot(root, true),
            None if program.takes_snapshot_first || program.needs_snapshot_to_wait => return None,
            None => {}
        }
        let (outputs, root) =
            unprojected(copy.as_ref().unwrap_or(&program.root), &program.outputs)?;
        let (Kind::Modify(modify), [input]) = (&root.kind, &root.inputs[..]) else { return None };
        let Kind::Lock(lock) = &input.kind else { return None };
        // Whatever is evaluated on a glance could give a hidden row away, by its cost or by failing.
        let is_discreet = |it: &Incrementing| !program.hides_rows || it.steady.is_empty();
        let shortcut = match &input.inputs[0] {
            Node { kind: Kind::Partitions(scan), inputs: arms, .. } => {
                let increment = |(id, arm): (&ObjectId, &Node)| {
                    let own = Incrementing::of_partition(modify, lock, arm, &outputs, &mut lookups);
                    Some((*id, own.filter(is_discreet)?))
                };
                let increments =
                    BTreeMap::from_iter(scan.leaves.iter().zip(arms).filter_map(increment));
                // Only a statement's triggers are not the duty of each partition too.
                if increments.is_empty() || has_statement_trigger(&modify.layout) {
                    return None;
                }
                Shortcut::Routed { scan: scan.clone(), stamp: modify.layout.stamp, increments }
            }
            _ => Shortcut::Increment(Box::new(
                Incrementing::of(modify, lock, &outputs, &mut lookups).filter(is_discreet)?,
            )),
        };
        Some(if lookups.is_empty() {
            shortcut
        } else {
            Shortcut::WithLookups(lookups, Box::new(shortcut))
        })
    }

    /// Whether nothing but its transaction could keep it from being made.
    pub fn is_sure(&self, parameters: &[Value], context: &Context) -> bool {
        matches!(self, Shortcut::Increment(it)
            if it.steady.is_empty() && !it.has_triggers && it.plan.prepare(parameters, context).is_some())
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
            Shortcut::Increment(increment) => increment.run(host, parameters, outputs).await,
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

fn has_statement_trigger(layout: &TableLayout) -> bool {
    layout.table.triggers.iter().any(|it| it.may_fire() && it.on_update && !it.for_each_row)
}

impl Incrementing {
    fn of(
        modify: &Modify,
        lock: &Lock,
        outputs: &[Expr],
        lookups: &mut Lookups,
    ) -> Option<Incrementing> {
        let (layout, row) = (&modify.layout, lock.only_row.clone().filter(|it| it.is_alone)?);
        let (mut update, mut outputs) = (RowUpdate::find(modify, lock)?, outputs.to_vec());
        let does = IncrementPlan::does_beside_triggers;
        layout.is_served_by(&[Event::Update], &update.assigned(), does).then_some(())?;
        update.follow_after_triggers(layout, &modify.assigned())?;
        update.each_expr_mut().for_each(|it| lookups.replace_in(it));
        let steady = SteadyColumns::take_out(&mut update, lock, &mut outputs)?;
        let is_by_key_alone = row.index.is_none() && lock.recheck.len() == row.key.len();
        Some(Incrementing {
            layout: layout.clone(),
            row,
            plan: IncrementPlan::new(&update).filter(IncrementPlan::adds)?,
            habit: is_by_key_alone.then(Arc::default),
            is_deferred: modify.of.table.defers_increments(),
            steady,
            outputs,
            has_triggers: layout.may_fire_for(Event::Update, &modify.assigned()),
            after_triggers: update.after_triggers,
        })
    }

    /// As if the UPDATE had named the partition that `arm` reads, with that one's own checks and indexes.
    fn of_partition(
        modify: &Modify,
        lock: &Lock,
        arm: &Node,
        outputs: &[Expr],
        lookups: &mut Lookups,
    ) -> Option<Incrementing> {
        let (Kind::Scan(scan), [target]) = (&arm.kind, &lock.targets[..]) else { return None };
        let partition = modify.of.partition();
        let (of, layout) = (scan.of.clone(), modify.layout.leaves.get(&scan.of.table.id)?.clone());
        if modify.action.assignments().iter().any(|it| it.1.reads(|slot| Some(slot) == partition))
            || has_statement_trigger(&layout)
        {
            return None;
        }
        let lock =
            Lock { targets: vec![LockTarget { of: of.clone(), ..target.clone() }], ..lock.clone() };
        let mut locking = Kind::Lock(Box::new(lock)).over([arm.clone()]);
        skip_snapshot(&mut locking, true);
        let Kind::Lock(lock) = &locking.kind else { unreachable!("it was just made") };
        let own =
            Incrementing::of(&Modify { of, layout, ..modify.clone() }, lock, outputs, lookups)?;
        Some(Incrementing { is_deferred: modify.of.table.defers_increments(), ..own })
    }

    /// As [`Shortcut::run`].
    async fn run(
        &self,
        host: &mut dyn Host,
        given: &[Value],
        outputs: &mut Vec<Value>,
    ) -> Result<bool> {
        let Incrementing { layout, row, plan, habit, is_deferred, steady, .. } = self;
        let (table, transaction) = (&layout.table, host.transaction());
        let is_plain = self.outputs.is_empty() && steady.is_empty() && !self.has_triggers;
        if !transaction.may_escrow()
            || !is_plain && !Switch::OtherIncrements.is_on()
            || self.has_triggers && (host.is_replica() || host.confines_code() || host.audits_calls())
            // Only then can it run again if a function that it is to call has just been replaced.
            || !self.after_triggers.is_empty() && !transaction.may_assume_rows()
        {
            return Ok(false);
        }
        let at =
            match locate(table, row, &Inputs::new(&[], given, host.context()), transaction).await {
                Ok(Location::At(at)) => at,
                Err(error) if error.engine.is_some() => return Err(error),
                _ => return Ok(false),
            };
        let may_recall = !steady.is_empty() && transaction.may_assume_increment(&at);
        let with_seen = match steady.is_empty() {
            true => None,
            false
                if let Some(all) = may_recall.then(|| steady.recall(&at.key, given)).flatten() =>
            {
                Some(all)
            }
            false => {
                steady.remember(&at.key, None);
                // A lock would bring the row in one round trip, so a second pays only where writers meet.
                if !transaction.is_contended(&at, *is_deferred) {
                    return Ok(false);
                }
                let seen = Box::pin(transaction.glance(&at)).await?;
                let Some(all) = seen.and_then(|it| steady.parameters(table, given, &it)) else {
                    return Ok(false);
                };
                Some(all)
            }
        };
        let parameters = with_seen.as_deref().unwrap_or(given);
        let (mut values, mut calls) = (Vec::new(), Vec::new());
        let prepared = plan.prepare(parameters, host.context()).and_then(|mut increment| {
            let inputs = Inputs::new(&[], parameters, host.context());
            with_seen.iter().try_for_each(|all| steady.guard(all, &mut increment))?;
            self.outputs
                .iter()
                .try_for_each(|it| inputs.value(it).ok().map(|it| values.push(it)))?;
            self.after_triggers
                .iter()
                .try_for_each(|it| it.prepare(layout, &inputs, &mut calls))?;
            Some(increment)
        });
        with_seen
            .iter()
            .for_each(|all| steady.remember(&at.key, prepared.as_ref().map(|_| &all[..])));
        let Some(increment) = prepared else { return Ok(false) };
        if row.index.is_none() && transaction.foresee_refusal(&at, &increment).await? {
            return Ok(false);
        }
        habit.iter().for_each(|habit| transaction.note_habit(table.tree, habit));
        if !calls.is_empty() {
            transaction.expect_commit(false);
        }
        let is_made = IncrementPlan::make(host, table, &at, increment, *is_deferred).await?;
        tidepool_catalog::usage::Path::by_key(table, row.index).count(1, is_made.into());
        if is_made {
            outputs.append(&mut values);
            for call in calls {
                Box::pin(call.make(layout, host)).await?;
            }
        }
        Ok(is_made)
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
            if let (Action::Update(_), Kind::Lock(lock)) = (&modify.action, &mut input.kind) {
                lock.forecast = IncrementPlan::forecast(modify, lock).map(Arc::new);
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
