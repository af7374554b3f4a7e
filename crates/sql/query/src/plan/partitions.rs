//! Reading a partitioned table: a plan for each partition, and the tests that choose among them.
//!
//! Most statements' values are parameters, so partitions are pruned when the scan starts. Those that
//! constants rule out are not even planned.

use std::collections::{BTreeMap, BTreeSet};

use tidepool_catalog::{ObjectId, Restriction, Strategy};
use tidepool_txn::TableLock;
use tidepool_types::{Comparison, Value};

use super::Demand;
use super::equalities::equalities;
use super::rewrite::Planner;
use crate::expr::{Expr, Operation, Slot};
use crate::node::{Estimate, Kind, Node, PartitionScan, Program, Scan, SortKey, TableSlots};
use crate::partitions::{KeyTest, Partitions, Relation};

/// Of the conditions, of which each partition's scan has a copy, in all.
const MAX_COPIED_SIZE: usize = 2_000_000;

impl Planner<'_> {
    pub(super) fn plan_partitions(
        &self,
        scan: &Scan,
        partitions: &Partitions,
        conditions: Vec<Expr>,
        demand: &Demand,
    ) -> Node {
        let of = &scan.of;
        // Above them, a subquery can be run for the rows of all partitions together.
        let is_for_each_row = &mut |it: &Expr| self.is_run_for_each_row(it, of);
        // Which partition a row came from is known only above the partitions' own scans.
        let (mut above, mut conditions): (Vec<_>, Vec<_>) =
            conditions.into_iter().partition(|it| {
                it.reads(|slot| Some(slot) == of.partition()) || it.any(is_for_each_row)
            });
        let (mut tests, bounds) = (Vec::new(), super::widening::narrow_bounds(&conditions, of));
        for part in partitions.routers.values().flat_map(|router| &router.key) {
            if tests.iter().all(|test: &KeyTest| test.part != *part) {
                tests.extend(
                    conditions.iter().chain(&bounds).filter_map(|it| test_in(it, part, of)),
                );
            }
        }
        let constant = |test| Some((test, KeyTest::constant(test)?));
        let mut leaves =
            partitions.prune(of.table.id, &Vec::from_iter(tests.iter().filter_map(constant)));
        leaves.sort_unstable();
        if leaves.len() > 1 {
            above.extend(take_large(&mut conditions, MAX_COPIED_SIZE / leaves.len(), of));
        }

        let plan_arm = |id: &ObjectId| {
            let leaf = &partitions.leaves[id];
            let mut indexes = leaf.indexes.clone();
            indexes.iter_mut().for_each(|index| index.shift(of.first));
            let of = TableSlots { table: leaf.table.clone(), first: of.first, partitions: None };
            let arm = Scan { of, indexes: indexes.into(), ..scan.clone() };
            self.estimator.within(&scan.of, *id, || self.plan_scan(arm, conditions.clone(), demand))
        };
        let arms: Vec<Node> =
            leaves.iter().take_while(|_| self.effort.may_go_on()).map(plan_arm).collect();
        let is_late = |test: &&KeyTest| test.value.as_constant().is_none();
        let share = match tests.iter().find(is_late).map(|test| test.relation) {
            Some(Relation::Compares(Comparison::Equal)) => 1.0 / arms.len().max(1) as f64,
            Some(_) => 0.5,
            None => 1.0,
        };
        let total = |part: fn(&Estimate) -> f64| {
            (arms.iter().map(|arm| part(&arm.estimate)).sum::<f64>() * share).max(1.0)
        };
        let ordered = demand.order.iter().all(|key| key.expr.is_plain())
            && !demand.order.iter().any(|key| key.expr.reads(|slot| Some(slot) == of.partition()))
            && arms.iter().all(|arm| arm.estimate.ordered);
        // Those that are started together wait once.
        let together = arms
            .iter()
            .filter(|arm| matches!(&arm.kind, Kind::Scan(it) if it.access.is_keyed()))
            .count();
        let saved = (together as f64 * share - 1.0).max(0.0) * super::access::ROUND_TRIP_COST;
        let estimate =
            Estimate { rows: total(|it| it.rows), cost: total(|it| it.cost) - saved, ordered };
        let order = if ordered { demand.order.clone() } else { Vec::new() };
        let places =
            order.first().and_then(|key| places_in(partitions, of, key)).unwrap_or_default();
        let kind = Kind::Partitions(Box::new(PartitionScan {
            of: of.clone(),
            leaves,
            row_use: scan.row_use,
            tests,
            order,
            places,
        }));
        self.filtered(Node { estimate, ..kind.over(arms) }, above)
    }
}

/// Takes out the conditions for which there is no `room`. A list of rows leaves a list of values for each column.
fn take_large(conditions: &mut Vec<Expr>, mut room: usize, of: &TableSlots) -> Vec<Expr> {
    let mut fits = |it: &Expr| room.checked_sub(it.size()).map(|rest| room = rest).is_some();
    let large = Vec::from_iter(conditions.extract_if(.., |it| !fits(it)));
    for condition in &large {
        let Expr::Apply(Operation::Or, choices) = condition else { continue };
        let lists = choices[0].slots().into_iter().filter_map(|column| {
            let values: Vec<_> = choices
                .iter()
                .map(|it| value_in(it, column, of).cloned())
                .collect::<Option<_>>()?;
            let constants: Option<BTreeSet<_>> =
                values.iter().map(|it| it.as_constant().cloned()).collect();
            Some(match constants {
                // Its copies share the array.
                Some(all) => Operation::InSorted
                    .of([Expr::Slot(column), Expr::Constant(Value::array(Vec::from_iter(all)))]),
                None => {
                    let test = Box::new(Operation::Compare(Comparison::Equal));
                    Operation::Quantified { test, all: false }
                        .of([Expr::Slot(column), Operation::Array.of(values)])
                }
            })
        });
        conditions.extend(lists.filter(&mut fits));
    }
    large
}

/// The one value that a column has wherever `condition` holds.
fn value_in<'e>(condition: &'e Expr, column: Slot, of: &TableSlots) -> Option<&'e Expr> {
    if let Expr::Apply(Operation::And, parts) = condition {
        return parts.iter().find_map(|part| value_in(part, column, of));
    }
    let is_fixed = |value: &Expr| value.is_plain() && !value.reads(|slot| of.contains(slot));
    equalities(condition).find(|it| it.0 == column && is_fixed(it.1)).map(|it| it.1)
}

/// Adds the partitions that a statement enters as it starts, when DDL can still make it bind again. Those that its
/// parameters choose are entered by each run, so that DDL on the others does not hold it up.
pub fn enter_partitions(program: &Program, table_locks: &mut Vec<TableLock>) {
    let mut all = BTreeMap::new();
    program.for_each(&mut |node| {
        if let Kind::Partitions(scan) = &node.kind
            && !is_parameterized(scan)
        {
            for &leaf in &scan.leaves {
                let strongest = all.entry(leaf).or_insert(scan.row_use);
                *strongest = scan.row_use.max(*strongest);
            }
        }
    });
    table_locks.extend(all.into_iter().flat_map(|(leaf, row_use)| row_use.table_locks(leaf)));
}

pub(super) fn parameterized_scans(program: &Program) -> Vec<PartitionScan> {
    let mut scans = Vec::new();
    program.for_each(&mut |node| match &node.kind {
        Kind::Partitions(scan) if is_parameterized(scan) => scans.push(PartitionScan::clone(scan)),
        _ => {}
    });
    scans
}

fn is_parameterized(scan: &PartitionScan) -> bool {
    scan.tests.iter().any(|test| test.constant().is_none() && !test.value.reads(|_| true))
}

/// If the table is partitioned by ranges of just this key: the order in which those come.
fn places_in(
    partitions: &Partitions,
    of: &TableSlots,
    key: &SortKey,
) -> Option<BTreeMap<ObjectId, usize>> {
    let router = partitions.routers.get(&of.table.id)?;
    let [Expr::Slot(column)] = router.key[..] else { return None };
    if router.table.partitioning.as_ref()?.strategy != Strategy::Range
        || key.expr != Expr::Slot(of.column(column.0))
    {
        return None;
    }
    let mut ranges = router.map.candidates(&[Restriction::default()]);
    ranges.retain(|id| Some(*id) != router.map.default_partition());
    if key.order.descending {
        ranges.reverse();
    }
    Some(ranges.into_iter().zip(0..).collect())
}

impl KeyTest {
    fn constant(&self) -> Option<Value> {
        self.value.as_constant().cloned()
    }
}

/// What a condition says of one part of a partition key, if anything.
fn test_in(condition: &Expr, part: &Expr, of: &TableSlots) -> Option<KeyTest> {
    let mut own = part.clone();
    own.replace(&mut |it| it.as_slot().map(|slot| Expr::Slot(Slot(of.first.0 + slot.0))));
    let is_fixed = |value: &Expr| value.is_plain() && !value.reads(|slot| of.contains(slot));
    let compared = |condition: &Expr| {
        let found = condition.comparisons().find(|it| *it.0 == own && is_fixed(it.2));
        found.map(|(_, test, value)| (test, value.clone()))
    };
    let (relation, value) = match (condition, condition.arguments()) {
        _ if *condition == own => (Relation::Compares(Comparison::Equal), Expr::TRUE),
        (Expr::Apply(Operation::IsNull, _), [value]) if *value == own => {
            (Relation::IsNull, Expr::NULL)
        }
        (Expr::Apply(Operation::Or, _), choices) => {
            let equal = |it| compared(it).filter(|it| it.0 == Comparison::Equal).map(|it| it.1);
            let values: Option<Vec<_>> = choices.iter().map(equal).collect();
            (Relation::IsAmong, Operation::Array.of(values?))
        }
        _ if let Some(list) = super::keys::listed_values(condition, &own) => {
            (Relation::IsAmong, Some(list.clone()).filter(is_fixed)?)
        }
        _ => compared(condition).map(|(test, value)| (Relation::Compares(test), value))?,
    };
    Some(KeyTest { part: part.clone(), relation, value })
}
