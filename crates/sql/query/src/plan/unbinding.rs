//! One pass over its tables, in place of a tree that probes them for each outer row.
//!
//! A probe goes to another shard, and costs as much as a hundred rows that a worker scans at home. So from some number of
//! outer rows on, the pass is cheaper. The plan has both, and the workers choose when they have counted those rows.

use super::estimate::Estimator;
use crate::expr::Expr;
use crate::node::{
    Access, Estimate, Join, JoinKind, JoinMethod, KeyTerm, Kind, Node, Program, Repeated, Scan,
    SortKey,
};
use crate::parse::with_room;
use crate::partitions::Relation;
use crate::plan::repeated::split_filter;
use tidepool_types::{Comparison, KeyOrder};

/// As measured, in scanned rows.
const RANGE_WORK: f64 = 120.0;
const KEY_WORK: f64 = 25.0;
const KEPT_ROW_WORK: f64 = 4.0;
const MAX_JOINS: usize = 4;
const LEAST_RUNS_TO_KEEP: f64 = 256.0;
const MAX_KEPT_ROWS: f64 = 20_000.0;

pub(super) struct Unbound {
    /// It reads no outer slot.
    pub all_rows: Node,
    /// What picks those of one outer row.
    pub picking: Repeated,
    /// What they must be sorted by.
    pub order: Vec<SortKey>,
    work: f64,
    work_of_a_probe: f64,
}

impl Unbound {
    /// How many outer rows make it pay, if each has so many matches.
    pub fn break_even(&self, matches: f64) -> f64 {
        let all_kept = self.work + self.all_rows.estimate.rows * KEPT_ROW_WORK;
        let saved = (self.work_of_a_probe - matches * KEPT_ROW_WORK).max(1.0);
        (self.work / saved).min(all_kept / self.work_of_a_probe)
    }
}

impl Estimator<'_> {
    /// `is_limited` says that only the first rows of each probe are read.
    pub(super) fn unbind(&self, node: &Node, is_limited: bool) -> Option<Unbound> {
        let mut joins = 0;
        node.for_each(&mut |it| joins += usize::from(matches!(it.kind, Kind::Join(_))));
        let mut unbound = (joins <= MAX_JOINS).then(|| self.unbind_node(node, is_limited))??;
        let mut needs_order = is_limited;
        node.for_each(&mut |it| {
            needs_order |= matches!(&it.kind, Kind::Scan(it) if it.keeps_order)
        });
        if needs_order {
            unbound.order = order_of(node)?;
        }
        (!unbound.picking.keys.is_empty() && unbound.all_rows.outer_slots().is_empty())
            .then_some(unbound)
    }

    fn unbind_node(&self, node: &Node, is_limited: bool) -> Option<Unbound> {
        match &node.kind {
            Kind::Scan(scan) => self.unbind_scan(node, scan),
            Kind::Repeated(_) => self.unbind_node(&node.inputs[0], is_limited),
            Kind::Partitions(scan) => {
                let unbind_arm =
                    |(arm, leaf)| self.within(&scan.of, leaf, || self.unbind_node(arm, is_limited));
                let arms: Vec<_> = node
                    .inputs
                    .iter()
                    .zip(scan.leaves.iter().copied())
                    .map(unbind_arm)
                    .collect::<Option<_>>()?;
                let picking = Some(arms.first()?.picking.clone())
                    .filter(|it| arms.iter().all(|arm| arm.picking == *it))?;
                let mut whole = scan.clone();
                let late =
                    Vec::from_iter(whole.tests.extract_if(.., |test| test.value.reads(|_| true)));
                whole.order.clear();
                let probed = match late.len() {
                    _ if late
                        .iter()
                        .any(|it| it.relation == Relation::Compares(Comparison::Equal)) =>
                    {
                        1
                    }
                    0 if !is_limited => arms.len(),
                    1 if !is_limited => arms.len().div_ceil(2),
                    _ => arms.len().min(2),
                };
                let total = |part: fn(&Unbound) -> f64| arms.iter().map(part).sum::<f64>();
                let work_of_a_probe =
                    total(|it| it.work_of_a_probe) * probed as f64 / arms.len() as f64;
                let (rows, work) = (total(|it| it.all_rows.estimate.rows), total(|it| it.work));
                let all_rows = Kind::Partitions(whole)
                    .over(Vec::from_iter(arms.into_iter().map(|it| it.all_rows)));
                Some(Unbound {
                    all_rows: estimated(all_rows, rows, work),
                    picking,
                    order: Vec::new(),
                    work,
                    work_of_a_probe,
                })
            }
            Kind::Join(join) if join.kind != JoinKind::Full => self.unbind_join(node, join),
            _ => None,
        }
    }

    fn unbind_scan(&self, node: &Node, scan: &Scan) -> Option<Unbound> {
        // A list or an OR that the index answers is no longer in the filter.
        let is_all_in_filter = scan.access.choices.is_empty()
            && scan.access.equal.iter().all(|it| matches!(it, KeyTerm::Value(_) | KeyTerm::Null));
        if !is_all_in_filter || !(self.has_sample(&scan.of) || self.parallelism().is_forced) {
            return None;
        }
        let (picking, filter) = split_filter(scan);
        let (mut is_aimed, table_rows) = (false, self.rows_of(&scan.of));
        scan.access.each_expr(&mut |expr| is_aimed |= expr.reads(|_| true) || !expr.is_plain());
        let (access, work) = match is_aimed {
            true => (Access::default(), table_rows),
            false => (scan.access.clone(), node.estimate.cost),
        };
        let rows = work.min(table_rows * self.selectivity(&filter));
        let fetched = scan
            .access
            .index
            .filter(|it| !scan.is_covered_by(*it))
            .map_or(0.0, |_| node.estimate.rows);
        let work_of_a_probe = fetched * KEY_WORK
            + if scan.reads_whole_keys() { KEY_WORK } else { RANGE_WORK.max(node.estimate.cost) };
        let whole = Scan { access, filter, keeps_order: false, ..scan.clone() };
        Some(Unbound {
            all_rows: estimated(Kind::Scan(Box::new(whole)).over([]), rows, work),
            picking,
            order: Vec::new(),
            work,
            work_of_a_probe,
        })
    }

    /// Only if the outer row picks among the left rows alone.
    fn unbind_join(&self, node: &Node, join: &Join) -> Option<Unbound> {
        let (left, right) =
            (self.unbind_node(&node.inputs[0], false)?, self.unbind_node(&node.inputs[1], false)?);
        let mut keys =
            Vec::from_iter(right.picking.keys.into_iter().map(|(own, left)| (left, own)));
        let mut probes = node.inputs[0].estimate.rows;
        if let JoinMethod::Hash { keys: own, .. } = &join.method {
            keys.extend_from_slice(own);
            probes = 1.0;
        }
        let conditions = [&right.picking.conditions[..], &join.conditions].concat();
        let are_plain =
            keys.iter().flat_map(|it| [&it.0, &it.1]).chain(&conditions).all(Expr::is_plain);
        if keys.is_empty() || !are_plain {
            return None;
        }
        let [left_rows, right_rows] = [&left.all_rows, &right.all_rows].map(|it| it.estimate.rows);
        let work = left.work + right.work + (left_rows + right_rows) * KEPT_ROW_WORK;
        // Only a tree's first scan is started for many outer rows at once.
        let work_of_a_probe = left.work_of_a_probe + RANGE_WORK + probes * right.work_of_a_probe;
        let method = JoinMethod::Hash { keys, keeps_order: false, filters_left: false };
        let joined = Kind::Join(Join { kind: join.kind, method, conditions })
            .over([left.all_rows, right.all_rows]);
        let rows = left_rows * node.estimate.rows / node.inputs[0].estimate.rows.max(1.0);
        Some(Unbound {
            all_rows: estimated(joined, rows, work),
            picking: left.picking,
            order: Vec::new(),
            work,
            work_of_a_probe,
        })
    }
}

pub(super) fn limits_input(node: &Node, is_limited: bool) -> bool {
    match node.kind {
        Kind::Limit { .. } | Kind::FirstGroups { .. } => true,
        Kind::Sort { .. } | Kind::Aggregate(_) => false,
        _ => is_limited,
    }
}

/// Without workers: a subquery that is run for many rows keeps a small table in memory.
pub(super) fn keep_small_tables(program: &mut Program, estimator: &Estimator<'_>) {
    fn keep(node: &mut Node, runs: f64, estimator: &Estimator<'_>) {
        match &node.kind {
            Kind::Scan(scan) if estimator.rows_of(&scan.of) <= runs.min(MAX_KEPT_ROWS) => {
                let is_bounded = scan
                    .access
                    .lower
                    .iter()
                    .chain(&scan.access.upper)
                    .any(|it| it.0.reads(|_| true));
                if let Some(Unbound { all_rows, picking, order, .. }) = estimator.unbind(node, true)
                    && !(is_bounded && has_long_chains(&all_rows, &picking, estimator))
                {
                    let (estimate, inputs) =
                        (node.estimate, [std::mem::take(node), all_rows.sorted(order)]);
                    *node = Node { estimate, ..Kind::Repeated(picking).over(inputs) };
                }
            }
            Kind::Partitions(_) | Kind::Repeated(_) => {}
            _ => node
                .inputs
                .iter_mut()
                .take(1)
                .for_each(|it| with_room(|| keep(it, runs, estimator))),
        }
    }
    let mut busy = Vec::new();
    program.for_each(&mut |node| {
        if let Some(input) = node.inputs.first().filter(|it| it.estimate.rows >= LEAST_RUNS_TO_KEEP)
        {
            busy.extend(node.kind.subqueries().into_iter().map(|id| (id, input.estimate.rows)));
        }
    });
    for (id, runs) in busy {
        let subquery = &mut program.subqueries[id];
        if subquery.correlated && !subquery.node.is_volatile() {
            keep(&mut subquery.node, runs, estimator);
            super::prune::prune(&mut subquery.node, &subquery.outputs.iter().copied().collect());
        }
    }
}

/// Whether to try the conditions on each row that has one key costs more than a probe, which goes straight to its bound.
fn has_long_chains(all_rows: &Node, picking: &Repeated, estimator: &Estimator<'_>) -> bool {
    let keys = estimator.distinct(picking.keys.iter().map(|it| &it.0));
    keys.is_some_and(|keys| all_rows.estimate.rows / keys > RANGE_WORK)
}

fn estimated(node: Node, rows: f64, cost: f64) -> Node {
    Node { estimate: Estimate { rows: rows.max(1.0), cost, ordered: false }, ..node }
}

/// The order in which a probe gives its rows, if it is a scan's.
fn order_of(node: &Node) -> Option<Vec<SortKey>> {
    let scan = match &node.kind {
        Kind::Partitions(scan) => return Some(scan.order.clone()),
        Kind::Repeated(_) => return order_of(&node.inputs[0]),
        Kind::Scan(scan) => scan,
        _ => return None,
    };
    let of_index = scan.access.index.into_iter().flat_map(|index| {
        let orders = scan.of.table.indexes[index].parts.iter().map(|part| part.order());
        scan.indexes[index].parts.iter().cloned().zip(orders)
    });
    let of_table = scan
        .of
        .table
        .key_columns()
        .iter()
        .map(|&at| (Expr::Slot(scan.of.column(at)), KeyOrder::ASCENDING));
    let turned = |(expr, KeyOrder { descending, nulls_first }): (Expr, _)| {
        let [descending, nulls_first] =
            [descending, nulls_first].map(|it| it != scan.access.reverse);
        expr.is_plain().then_some(SortKey { expr, order: KeyOrder { descending, nulls_first } })
    };
    of_index.chain(of_table).map(turned).collect()
}
