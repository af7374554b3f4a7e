//! The order and the method of joins.
//!
//! Inner joins are flattened into a list of leaves. From each promising first leaf, the cheapest
//! next one is added until all are in, and the cheapest of those orders wins. An outer join keeps
//! its place, and is a leaf of the joins around it.

use tidepool_types::Comparison;

use super::Demand;
use super::access::ROUND_TRIP_COST;
use super::ahead::can_read_ahead;
use super::equalities::{distinct_keys, spread_constants};
use super::implication::rejects_nulls;
use super::join_filters::{LEAST_ROWS_TO_FILTER, rows_scanned};
use super::rewrite::Planner;
use crate::expr::{Expr, Operation, Slots};
use crate::node::{Estimate, Join, JoinKind, JoinMethod, Kind, Node};

/// With more leaves than this, only the smallest few are tried as the first.
const MAX_STARTS: usize = 6;
/// A larger leaf is planned just once, or views of views would take exponential time.
const MAX_REPLANNED_SOURCES: usize = 4;
pub(super) const HASH_BUILD_COST: f64 = 2.0;

/// A guess at the rows that share one value of a join's key.
const LIKELY_MATCHES: f64 = 10.0;
/// How much cheaper the join's conditions must make the right side, to count as using a key.
const KEYED_SAVING: f64 = 4.0;
/// How much cheaper a hash table must look, for the chance that the left side has fewer rows or the
/// right side more than it seems.
const HASH_MARGIN: f64 = 2.0;
/// A hash table of more rows must be free to spill, which loses the order of the left side.
const SURELY_FITS_ROWS: f64 = 1000.0;

/// One side of a join.
struct Leaf {
    /// As it was bound, with the conditions on it alone, if it may be planned again and rerun.
    bound: Option<(Node, Vec<Expr>)>,
    /// Planned with just those conditions.
    planned: Node,
    filled: Slots,
    outer: Slots,
}

/// How to join one more leaf, and the estimate after that.
pub(super) struct Step {
    pub join: Join,
    /// `None` for the leaf's own plan.
    right: Option<Node>,
    pub estimate: Estimate,
}

/// What has been joined so far.
struct Left<'a> {
    filled: &'a Slots,
    estimate: Estimate,
    is_volatile: bool,
    /// Whether only the first few rows of the join may be read.
    is_limited: bool,
}

impl Planner<'_> {
    pub(super) fn plan_join(
        &self,
        mut join: Join,
        mut inputs: Vec<Node>,
        conditions: Vec<Expr>,
        demand: &Demand,
    ) -> Node {
        let (mut right, mut left) = (inputs.remove(1), inputs.remove(0));
        let is_required = |side: &Node| {
            let filled = side.filled();
            let is_null = |part: &Expr| part.as_slot().is_some_and(|slot| filled.contains(&slot));
            conditions.iter().any(|it| rejects_nulls(it, &is_null))
        };
        if join.kind == JoinKind::Full && is_required(&left) {
            join.kind = JoinKind::Left;
        } else if join.kind == JoinKind::Full && is_required(&right) {
            (join.kind, left, right) = (JoinKind::Left, right, left);
        }
        if join.kind == JoinKind::Left && is_required(&right) {
            join.kind = JoinKind::Inner;
        }
        if join.kind == JoinKind::Inner && !must_come_last(&left, &right) {
            let (mut leaves, mut all) = (Vec::new(), Vec::new());
            flatten(Kind::Join(join).over([left, right]), &mut leaves, &mut all);
            let (volatile, mut all): (Vec<_>, Vec<_>) =
                all.into_iter().partition(Expr::is_volatile);
            all.extend(conditions);
            return self.filtered(self.plan_inner(leaves, all, demand), volatile);
        }

        let on = Vec::from_iter(join.conditions.into_iter().flat_map(Expr::into_conjuncts));
        let from_inside = (join.kind == JoinKind::Semi)
            .then(|| self.plan_from_inside([&left, &right], &on, &conditions, demand));
        let plan = self.plan_left_first(join.kind, [left, right], on, conditions, demand);
        let cost = |node: &Node| demand.cost_of(node.estimate);
        from_inside.flatten().filter(|it| cost(it) * KEYED_SAVING < cost(&plan)).unwrap_or(plan)
    }

    /// An EXISTS that few rows meet, as a join that may start from those.
    fn plan_from_inside(
        &self,
        [left, right]: [&Node; 2],
        on: &[Expr],
        conditions: &[Expr],
        demand: &Demand,
    ) -> Option<Node> {
        // A lock may run the subquery again, which would overwrite the keys while the join needs them.
        if self.locks_rows
            || !may_replan(left)
            || !may_replan(right)
            || !on.iter().all(Expr::is_plain)
        {
            return None;
        }
        let (keys, on) = distinct_keys(right.clone(), on, &left.filled())?;
        let (mut leaves, mut all) = (Vec::new(), [&on, conditions].concat());
        flatten(left.clone(), &mut leaves, &mut all);
        leaves.push(keys);
        Some(self.plan_inner(leaves, all, demand))
    }

    /// For a join that keeps its sides as they are.
    fn plan_left_first(
        &self,
        kind: JoinKind,
        [left, right]: [Node; 2],
        on: Vec<Expr>,
        conditions: Vec<Expr>,
        demand: &Demand,
    ) -> Node {
        let (is_full, right_slots) = (kind == JoinKind::Full, right.filled());
        let (above, below) =
            conditions.into_iter().partition(|it| is_full || it.reads_any(&right_slots));
        let keeps_order =
            !is_full && !demand.order.iter().any(|key| key.expr.reads_any(&right_slots));
        let (filled, is_volatile) = (left.filled(), left.is_volatile());
        let mut left =
            self.plan(left, below, &if keeps_order { demand.clone() } else { Demand::default() });
        left.estimate.ordered &= keeps_order && !demand.order.is_empty();
        let (on, own): (Vec<_>, _) =
            on.into_iter().partition(|it| is_full || it.reads_any(&filled) || it.is_volatile());
        let mut right = self.leaf(right, own);
        right.bound.take_if(|_| is_full);
        let step = self.step(
            kind,
            &Left {
                filled: &filled,
                estimate: left.estimate,
                is_volatile,
                is_limited: demand.ends_early(left.estimate),
            },
            &right,
            on,
        );
        self.filtered(step.apply(left, right.planned), above)
    }

    fn leaf(&self, node: Node, conditions: Vec<Expr>) -> Leaf {
        let (filled, outer) = (node.filled(), node.outer_slots());
        let bound = may_replan(&node).then(|| (node.clone(), conditions.clone()));
        Leaf { bound, planned: self.plan(node, conditions, &Demand::default()), filled, outer }
    }

    fn plan_inner(&self, nodes: Vec<Node>, mut conditions: Vec<Expr>, demand: &Demand) -> Node {
        let all: Slots = nodes.iter().flat_map(Node::filled).collect();
        spread_constants(&mut conditions, &all);
        let mut leaves = Vec::new();
        for node in nodes {
            // A condition that reads no leaf goes to the first.
            let others = &all - &node.filled();
            let mut own: Vec<_> =
                conditions.extract_if(.., |condition| !condition.reads_any(&others)).collect();
            own.extend(conditions.iter().filter_map(|it| implied_without(it, &others)));
            let mut leaf = self.leaf(node, own);
            leaf.outer.retain(|slot| all.contains(slot));
            leaves.push(leaf);
        }
        // Above the joins a subquery runs for the fewest rows, and can be started for many at once.
        let is_correlated =
            |it: &Expr| it.subquery().is_some_and(|id| self.subqueries[id].correlated);
        let is_put_off = |it: &mut Expr| {
            it.any(&mut { is_correlated }) && it.comparisons().all(|it| it.1 != Comparison::Equal)
        };
        let above = conditions.extract_if(.., is_put_off).collect();
        let conditions: Vec<_> =
            conditions.into_iter().map(|it| (&it.slots() & &all, it)).collect();

        let mut starts: Vec<usize> =
            (0..leaves.len()).filter(|&at| leaves[at].outer.is_empty()).collect();
        // The rows that a set in the target list makes of one row stay together.
        starts.retain(|&at| at == 0 || !is_select_list(leaves[at].planned.first_source()));
        starts.sort_by(|&a, &b| {
            leaves[a].planned.estimate.rows.total_cmp(&leaves[b].planned.estimate.rows)
        });
        starts.truncate(if leaves.len() > 4 * MAX_STARTS { 1 } else { MAX_STARTS });
        // With filters from all the others, the largest table may be the best to start with.
        let scanned = |at: &usize| rows_scanned(&leaves[*at].planned) as u64;
        let largest =
            (0..leaves.len()).filter(|&at| leaves[at].outer.is_empty()).max_by_key(scanned);
        let largest = largest.filter(|at| scanned(at) >= LEAST_ROWS_TO_FILTER);
        starts.extend(largest.filter(|at| !starts.contains(at)));
        let orders = starts.into_iter().map(|start| {
            let first = self.first(&leaves[start], &all, demand);
            let mut steps = self.steps(&leaves, start, first.estimate, &conditions, demand);
            let is_volatile = leaves.iter().any(|leaf| leaf.planned.is_volatile());
            if largest.is_some() && !is_volatile && !demand.ends_early(first.estimate) {
                let steps = steps.iter_mut().map(|(at, step)| (&leaves[*at].planned, step));
                self.add_filters(&first, steps.collect());
            }
            (steps.last().map_or(first.estimate, |last| last.1.estimate), first, steps)
        });
        // The best guess at the rows holds for every order. With a worse one, a LIMIT would seem
        // to end the scan of a whole table early, although few of its rows find a match.
        let orders: Vec<_> = orders.collect();
        let rows = orders.iter().map(|order| order.0.rows).fold(f64::MAX, f64::min);
        let cost = |estimate| demand.cost_of(Estimate { rows, ..estimate });
        let best = orders.into_iter().min_by(|left, right| cost(left.0).total_cmp(&cost(right.0)));
        let (_, first, steps) = best.expect("the first leaf of FROM reads no other");
        let join = |left, (at, step): (usize, Step)| {
            step.apply(left, std::mem::take(&mut leaves[at].planned))
        };
        self.filtered(steps.into_iter().fold(first, join), above)
    }

    /// Most joins keep the order of its left side, so the first leaf can meet the demand.
    fn first(&self, leaf: &Leaf, all: &Slots, demand: &Demand) -> Node {
        let others = all - &leaf.filled;
        let can_order =
            !demand.order.is_empty() && !demand.order.iter().any(|it| it.expr.reads_any(&others));
        match leaf.bound.clone().filter(|_| can_order) {
            Some((node, conditions)) => self.plan(node, conditions, demand),
            None => Node {
                estimate: Estimate { ordered: false, ..leaf.planned.estimate },
                ..leaf.planned.clone()
            },
        }
    }

    fn steps(
        &self,
        leaves: &[Leaf],
        start: usize,
        mut estimate: Estimate,
        conditions: &[(Slots, Expr)],
        demand: &Demand,
    ) -> Vec<(usize, Step)> {
        let (mut filled, mut is_volatile) =
            (leaves[start].filled.clone(), leaves[start].planned.is_volatile());
        let mut rest: Vec<usize> = (0..leaves.len()).filter(|&at| at != start).collect();
        let mut steps = Vec::new();
        loop {
            let conditions_for = |leaf: &Leaf| -> Vec<Expr> {
                let is_ready = |read: &Slots| {
                    !read.is_disjoint(&leaf.filled)
                        && read
                            .iter()
                            .all(|slot| filled.contains(slot) || leaf.filled.contains(slot))
                };
                conditions.iter().filter(|it| is_ready(&it.0)).map(|it| it.1.clone()).collect()
            };
            let ready = rest.iter().filter(|&&at| leaves[at].outer.is_subset(&filled));
            let mut candidates: Vec<_> =
                ready.map(|&at| (at, conditions_for(&leaves[at]))).collect();
            if candidates.iter().any(|candidate| !candidate.1.is_empty()) {
                candidates.retain(|candidate| !candidate.1.is_empty());
            }
            // Any order will do for a statement that is about to fail.
            if tidepool_types::check_interrupt().is_err() {
                candidates.truncate(1);
            }
            let left = Left {
                filled: &filled,
                estimate,
                is_volatile,
                is_limited: demand.ends_early(estimate),
            };
            let candidates = candidates
                .into_iter()
                .map(|(at, on)| (at, self.step(JoinKind::Inner, &left, &leaves[at], on)));
            let price = |step: &Step| step.estimate.cost + step.estimate.rows;
            let Some((at, step)) = candidates.min_by(|a, b| price(&a.1).total_cmp(&price(&b.1)))
            else {
                assert!(rest.is_empty(), "a leaf reads only those before it in FROM");
                return steps;
            };
            rest.retain(|other| *other != at);
            filled.extend(&leaves[at].filled);
            is_volatile |= leaves[at].planned.is_volatile();
            estimate = step.estimate;
            steps.push((at, step));
        }
    }

    /// The cheaper of running the right side for each left row, and keeping it in a hash table.
    fn step(&self, kind: JoinKind, left: &Left<'_>, right: &Leaf, mut on: Vec<Expr>) -> Step {
        on.sort_by_key(Expr::may_wait);
        let (rows, own) = (left.estimate.rows, right.planned.estimate);
        let mut matches = own.rows * self.estimator.selectivity(&on);
        let mut is_known = false;
        // A keyed scan beside one row is not worth keeping, and a LIMIT may end it early.
        let is_read_once = rows <= 1.0
            && on.is_empty()
            && right.bound.is_some()
            && matches!(&right.planned.kind, Kind::Scan(scan) if scan.access.is_keyed());
        let is_run_for_each = is_select_list(&right.planned) && right.planned.is_volatile();
        let mut best = if right.outer.is_disjoint(left.filled) && !is_read_once && !is_run_for_each
        {
            let (keys, conditions) = hash_keys(on.clone(), left.filled, &right.filled);
            is_known = keys
                .iter()
                .any(|(left, right)| self.estimator.knows(left) || self.estimator.knows(right));
            matches =
                if keys.is_empty() || is_known { matches } else { matches.min(LIKELY_MATCHES) };
            let probes = if keys.is_empty() { own.rows } else { matches.max(1.0) };
            let cost = own.cost + own.rows * HASH_BUILD_COST + rows * probes;
            let keeps_order = left.estimate.ordered && own.rows <= SURELY_FITS_ROWS;
            (
                cost,
                Join {
                    kind,
                    method: JoinMethod::Hash { keys, keeps_order, filters_left: false },
                    conditions,
                },
                None,
            )
        } else {
            (
                rows * own.cost,
                Join { kind, method: JoinMethod::Nested, conditions: on.clone() },
                None,
            )
        };
        if let Some((node, mut pushed)) = right.bound.clone().filter(|_| !on.is_empty()) {
            let (conditions, movable): (Vec<_>, Vec<_>) =
                on.into_iter().partition(Expr::is_volatile);
            pushed.extend(movable);
            let planned = self.plan(node, pushed, &Demand::default());
            let is_lookup =
                matches!(&planned.kind, Kind::Scan(scan) if scan.only_entry().is_some());
            let is_batched = !left.is_volatile && (is_lookup || can_read_ahead(&planned));
            let method =
                if is_batched && is_lookup { JoinMethod::Lookup } else { JoinMethod::Nested };
            let mut each = planned.estimate.cost;
            if is_batched {
                each -= round_trips(planned.first_source()) * ROUND_TRIP_COST;
            }
            if !is_known {
                each *= (LIKELY_MATCHES / planned.estimate.rows).min(1.0);
            }
            let cost = ROUND_TRIP_COST + rows * each.max(1.0);
            // Reading by key needs no memory, however large the right side really is.
            let uses_key = is_lookup || planned.estimate.cost * KEYED_SAVING < own.cost;
            let is_sized = right.filled.iter().any(|slot| self.estimator.knows(&Expr::Slot(*slot)));
            matches = matches.min(planned.estimate.rows);
            if uses_key && (!is_sized || left.is_limited || cost <= HASH_MARGIN * best.0) {
                best = (cost.min(best.0), Join { kind, method, conditions }, Some(planned));
            }
        }
        let rows = match kind {
            JoinKind::Inner => (rows * matches).max(1.0),
            JoinKind::Left | JoinKind::Full => rows * matches.max(1.0),
            JoinKind::Semi | JoinKind::Anti => (rows / 2.0).max(1.0),
        };
        let reorders = matches!(best.1.method, JoinMethod::Hash { keeps_order: false, .. });
        let estimate = Estimate {
            rows,
            cost: left.estimate.cost + best.0,
            ordered: left.estimate.ordered && !reorders,
        };
        Step { join: best.1, right: best.2, estimate }
    }
}

fn is_select_list(node: &Node) -> bool {
    matches!(&node.kind, Kind::Functions { calls, .. } if calls[0].is_in_select_list)
}

/// The sets of a select list are made for just the rows that FROM and WHERE give. For a row that a
/// later join would drop, they could fail or have effects.
fn must_come_last(left: &Node, right: &Node) -> bool {
    let mut has_join = false;
    if is_select_list(right) {
        left.for_each(&mut |node| has_join |= matches!(node.kind, Kind::Join(_)));
    }
    has_join || is_select_list(right) && right.is_volatile()
}

fn may_replan(node: &Node) -> bool {
    let mut sources = 0;
    node.for_each(&mut |node| sources += usize::from(node.inputs.is_empty()));
    sources <= MAX_REPLANNED_SOURCES && !node.is_volatile()
}

/// Those that a scan's cost includes, and that many such scans can share.
fn round_trips(node: &Node) -> f64 {
    match &node.kind {
        Kind::Scan(scan) if scan.access.index.is_some_and(|index| !scan.is_covered_by(index)) => {
            2.0
        }
        _ => 1.0,
    }
}

impl Step {
    fn apply(self, left: Node, right: Node) -> Node {
        Node {
            estimate: self.estimate,
            ..Kind::Join(self.join).over([left, self.right.unwrap_or(right)])
        }
    }
}

/// Gathers the leaves and the conditions of inner joins, and of the plain subqueries among them.
fn flatten(node: Node, leaves: &mut Vec<Node>, conditions: &mut Vec<Expr>) {
    let is_movable = |condition: &Expr| {
        let is_exists = |it: &Expr| it.subquery().is_some();
        !condition.is_volatile()
            && !is_exists(condition)
            && !condition.arguments().iter().any(is_exists)
    };
    let own = match node.kind {
        Kind::Join(Join { kind: JoinKind::Inner, conditions, .. })
            if !must_come_last(&node.inputs[0], &node.inputs[1]) =>
        {
            conditions
        }
        Kind::Filter(own) if own.iter().all(is_movable) => own,
        _ => return leaves.push(node),
    };
    node.inputs.into_iter().for_each(|input| flatten(input, leaves, conditions));
    conditions.extend(own.into_iter().flat_map(Expr::into_conjuncts));
}

/// What an OR says of one table: `(a.x = 1 AND b.y = 2) OR (a.x = 3 AND b.y = 4)` has `a.x = 1 OR a.x = 3`.
/// That is tried on rows which the OR might never have met, so it keeps to what can't fail.
fn implied_without(condition: &Expr, others: &Slots) -> Option<Expr> {
    use Operation::{And, Compare, IsNull, Or, Quantified};
    let Expr::Apply(Or, choices) = condition else { return None };
    let may_fail = &mut |part: &Expr| match part {
        Expr::Apply(Quantified { test, .. }, _) => !matches!(**test, Compare(_)),
        Expr::Apply(operation, _) => !matches!(operation, Compare(_) | IsNull | Operation::Array),
        _ => false,
    };
    let own_part = |choice: &Expr| {
        let mut parts = choice.clone().into_conjuncts();
        parts.retain(|part| {
            !part.reads_any(others) && !part.slots().is_empty() && !part.any(may_fail)
        });
        if parts.len() > 1 { Some(And.of(parts)) } else { parts.pop() }
    };
    Some(Or.of(choices.iter().map(own_part).collect::<Option<Vec<_>>>()?))
}

/// The equalities between the two sides, and the other conditions.
fn hash_keys(conditions: Vec<Expr>, left: &Slots, right: &Slots) -> (Vec<(Expr, Expr)>, Vec<Expr>) {
    let (mut keys, mut others) = (Vec::new(), Vec::new());
    for condition in conditions {
        let only = |expr: &Expr, own, other| expr.reads_any(own) && !expr.reads_any(other);
        let key = (condition.comparisons())
            .find(|it| {
                it.1 == Comparison::Equal && only(it.0, left, right) && only(it.2, right, left)
            })
            .map(|it| (it.0.clone(), it.2.clone()));
        match key.filter(|_| !condition.is_volatile()) {
            Some(key) => keys.push(key),
            None => others.push(condition),
        }
    }
    (keys, others)
}
