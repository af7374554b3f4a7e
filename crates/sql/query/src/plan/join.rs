//! The order and the method of joins.
//!
//! Joins are flattened into a list of leaves (`join_graph.rs`). From each promising first leaf, the cheapest
//! next one is added until all are in, and the cheapest of those orders wins. A full join, or one with
//! effects, keeps its place, and is a leaf of the joins around it.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::rc::Rc;

use tidepool_types::Comparison;

use super::Demand;
use super::access::ROUND_TRIP_COST;
use super::ahead::can_read_ahead;
use super::equalities::{equalities, spread_constants};
use super::guards::guarded;
use super::join_filters::{LEAST_ROWS_TO_FILTER, rows_scanned};
use super::join_graph::{JoinGraph, Source, is_select_list, may_flatten};
use super::rewrite::Planner;
use crate::expr::{Expr, Operation, Slots};
use crate::node::{Estimate, Join, JoinKind, JoinMethod, Kind, Node, Subquery, SubqueryForm};

/// With more leaves than this, only the smallest few are tried as the first.
const MAX_STARTS: usize = 6;
/// A larger leaf is planned just once, or views of views would take exponential time.
const MAX_REPLANNED_SOURCES: usize = 5;
pub(super) const HASH_BUILD_COST: f64 = 2.0;

/// A guess at the rows that share one value of a join's key.
const LIKELY_MATCHES: f64 = 10.0;
/// How much cheaper the join's conditions must make the right side, to count as using a key.
pub(super) const KEYED_SAVING: f64 = 4.0;
/// How much cheaper a hash table must look, for the chance that the left side has fewer rows or the
/// right side more than it seems.
const HASH_MARGIN: f64 = 2.0;
/// A hash table of more rows must be free to spill, which loses the order of the left side.
const SURELY_FITS_ROWS: f64 = 1000.0;
/// About how many matches are fetched where only the first counts.
const PROBED_ROWS: f64 = 4.0;
/// Whoever looks for rows without a match expects some.
const LEAST_UNMATCHED_SHARE: f64 = 0.1;

/// One side of a join.
struct Leaf {
    /// As it was bound, with the conditions on it alone, if it may be planned again and rerun.
    bound: Option<(Node, Vec<Expr>)>,
    /// Planned with just those conditions.
    planned: Node,
    filled: Slots,
    outer: Slots,
    kind: JoinKind,
    /// Unless it is an inner one: the conditions of its own join, and what they read of other leaves.
    on: Vec<Expr>,
    awaited: Slots,
    /// Its plans with the conditions of some join, which most orders share.
    searches: RefCell<Vec<(Vec<Expr>, Rc<Node>)>>,
}

/// A way to begin.
struct Start {
    first: Node,
    /// The leaf that is then dealt with.
    leaf: Option<usize>,
    /// More conditions on the other leaves.
    on: Vec<Expr>,
}

/// How to join one more leaf, and the estimate after that.
pub(super) struct Step {
    pub join: Join,
    /// `None` for the leaf's own plan.
    right: Option<Rc<Node>>,
    /// For the rows that come out.
    after: Vec<Expr>,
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
        mut conditions: Vec<Expr>,
        demand: &Demand,
    ) -> Node {
        let (mut right, mut left) = (inputs.remove(1), inputs.remove(0));
        if join.kind == JoinKind::Full && self.is_required(&left, &conditions) {
            join.kind = JoinKind::Left;
        } else if join.kind == JoinKind::Full && self.is_required(&right, &conditions) {
            (join.kind, left, right) = (JoinKind::Left, right, left);
        }
        if join.kind == JoinKind::Left && self.is_required(&right, &conditions) {
            join.kind = JoinKind::Inner;
        }
        let mut node = Kind::Join(join.clone()).over([left, right]);
        if !may_flatten(&node) {
            let on = join.conditions.into_iter().flat_map(Expr::into_conjuncts).collect();
            let sides = [node.inputs.remove(0), node.inputs.remove(0)];
            return self.plan_left_first(join.kind, sides, on, conditions, demand);
        }
        let mut graph = JoinGraph::default();
        self.flatten(node, &mut conditions, &mut graph);
        let volatile = graph.conditions.extract_if(.., |it| it.is_volatile()).collect();
        graph.conditions.extend(conditions);
        let guards =
            self.take_guards(&mut graph.conditions, graph.sources.iter().map(|it| &it.node));
        self.filtered(guarded(self.plan_graph(graph, demand), guards), volatile)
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
        let mut right = self.leaf(right, own, &Demand::default());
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

    /// One that is planned only once is planned for `demand`.
    fn leaf(&self, node: Node, conditions: Vec<Expr>, demand: &Demand) -> Leaf {
        let (filled, outer) = (node.filled(), node.outer_slots());
        let mut sources = 0;
        count_sources(&node, self.subqueries, &mut sources);
        let bound = (sources <= MAX_REPLANNED_SOURCES && !node.is_volatile())
            .then(|| (node.clone(), conditions.clone()));
        let planned = self.plan(
            node,
            conditions,
            &if bound.is_some() { Demand::default() } else { demand.clone() },
        );
        let (on, awaited, searches) = Default::default();
        Leaf { bound, planned, filled, outer, kind: JoinKind::Inner, on, awaited, searches }
    }

    fn plan_graph(
        &self,
        JoinGraph { sources, mut conditions }: JoinGraph,
        demand: &Demand,
    ) -> Node {
        let filled = Vec::from_iter(sources.iter().map(|it| it.node.filled()));
        let all: Slots = filled.iter().flatten().copied().collect();
        spread_constants(&mut conditions, &all);
        // A subquery that is run for each row waits for the place with the fewest, unless it may give some table a key.
        // But it may be what keeps a row from a function that has effects, or that would fail on it.
        let may_be_guarded =
            |it: &Source| it.node.is_volatile() || !it.node.outer_slots().is_disjoint(&all);
        let may_put_off =
            conditions.iter().any(Expr::has_subquery) && !sources.iter().any(may_be_guarded);
        let is_put_off = |it: &mut Expr| {
            let may_join = filled.iter().filter(|own| it.reads_any(own)).count() > 1
                && it.comparisons().any(|it| it.1 == Comparison::Equal);
            !may_join
                && it.any(&mut |part| {
                    part.subquery().is_some_and(|id| self.subqueries[id].correlated)
                        && part.reads_any(&all)
                })
        };
        let put_off = Vec::from_iter(
            conditions.extract_if(.., |it| may_put_off && it.has_subquery() && is_put_off(it)),
        );
        let demands =
            Vec::from_iter(filled.iter().map(|own| demand_on(own, &all, &conditions, demand)));
        let mut leaves = Vec::new();
        for ((Source { node, kind, mut on }, filled), demand) in
            sources.into_iter().zip(&filled).zip(&demands)
        {
            // A condition that reads no leaf goes to the first.
            let (others, shared) =
                (&all - filled, if kind == JoinKind::Inner { &mut conditions } else { &mut on });
            let mut own = Vec::from_iter(shared.extract_if(.., |it| !it.reads_any(&others)));
            own.extend(shared.iter().filter_map(|it| implied_without(it, &others)));
            let mut leaf = self.leaf(node, own, demand);
            leaf.outer.retain(|slot| all.contains(slot));
            let awaited =
                on.iter().flat_map(Expr::slots).filter(|slot| others.contains(slot)).collect();
            leaves.push(Leaf { kind, on, awaited, ..leaf });
        }

        let may_start =
            |at: &usize| leaves[*at].outer.is_empty() && leaves[*at].kind == JoinKind::Inner;
        let mut starts: Vec<usize> = (0..leaves.len()).filter(may_start).collect();
        // The rows that a set in the target list makes of one row stay together.
        starts.retain(|&at| at == 0 || !is_select_list(leaves[at].planned.first_source()));
        starts.sort_by(|&a, &b| {
            leaves[a].planned.estimate.rows.total_cmp(&leaves[b].planned.estimate.rows)
        });
        let most_starts = if leaves.len() > 4 * MAX_STARTS { 1 } else { MAX_STARTS };
        starts.truncate(most_starts);
        // With filters from all the others, the largest table may be the best to start with.
        let scanned = |at: &usize| rows_scanned(&leaves[*at].planned) as u64;
        let largest = (0..leaves.len()).filter(may_start).max_by_key(scanned);
        let largest = largest.filter(|at| scanned(at) >= LEAST_ROWS_TO_FILTER);
        starts.extend(largest.filter(|at| !starts.contains(at)));
        let is_volatile = leaves.iter().any(|leaf| leaf.planned.is_volatile());
        let from_inside = (0..leaves.len())
            .filter(|_| !is_volatile)
            .filter_map(|at| self.start_inside(&leaves[at], at));
        let starts = starts.into_iter().map(|at| Start {
            first: self.first(&leaves[at], &demands[at]),
            leaf: Some(at),
            on: Vec::new(),
        });
        let orders = starts.chain(from_inside.take(most_starts)).map(|start| {
            let (mut steps, first) =
                (self.steps(&leaves, &start, &conditions, demand), start.first);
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
        let preferences = self.estimator.preferences();
        let objections = |(estimate, first, steps): &(Estimate, Node, Vec<(usize, Step)>)| {
            let to_steps = steps.iter().map(|(at, step)| {
                let right = step.right.as_deref().unwrap_or(&leaves[*at].planned);
                preferences.objections_to_join(&step.join, right)
            });
            to_steps.sum::<usize>()
                + preferences.objections_to_source(first)
                + preferences.objections_to_order(demand, estimate.ordered)
        };
        let best = orders.into_iter().min_by(|left, right| {
            objections(left).cmp(&objections(right)).then(cost(left.0).total_cmp(&cost(right.0)))
        });
        let (_, mut first, mut steps) = best.expect("the first leaf of FROM reads no other");
        for condition in put_off {
            let ready = steps.iter().rposition(|it| condition.reads_any(&leaves[it.0].filled));
            let places = steps[ready.unwrap_or(0)..].iter_mut().rev().map(|it| &mut it.1);
            match places.min_by(|a, b| a.estimate.rows.total_cmp(&b.estimate.rows)) {
                Some(step) if ready.is_some() || step.estimate.rows <= first.estimate.rows => {
                    step.after.push(condition)
                }
                _ => first = self.filtered(first, vec![condition]),
            }
        }
        steps.into_iter().fold(first, |left, (at, step)| {
            step.apply(left, std::mem::take(&mut leaves[at].planned))
        })
    }

    /// Most joins keep the order of their left side, so the first leaf can meet the demand.
    fn first(&self, leaf: &Leaf, demand: &Demand) -> Node {
        let mut first = match leaf.bound.as_ref().filter(|_| !demand.order.is_empty()) {
            Some((node, conditions)) => self.plan(node.clone(), conditions.clone(), demand),
            None => leaf.planned.clone(),
        };
        first.estimate.ordered &= !demand.order.is_empty();
        first
    }

    /// An EXISTS or IN that few rows meet may start from its keys. If it has other conditions too, it is still joined later.
    fn start_inside(&self, leaf: &Leaf, at: usize) -> Option<Start> {
        if leaf.kind != JoinKind::Semi || !leaf.outer.is_empty() {
            return None;
        }
        let (keys, others) = hash_keys(leaf.on.clone(), &leaf.awaited, &leaf.filled);
        let mut may_repeat = leaf.bound.is_some();
        leaf.planned.for_each(&mut |it| may_repeat &= !matches!(it.kind, Kind::ReadCte { .. }));
        let are_plain = keys.iter().all(|(left, right)| left.is_plain() && right.is_plain());
        (!keys.is_empty() && are_plain && (others.is_empty() || may_repeat)).then(|| {
            let (first, on) = self.distinct_keys(&leaf.planned, keys);
            Start { first, leaf: others.is_empty().then_some(at), on }
        })
    }

    fn steps(
        &self,
        leaves: &[Leaf],
        start: &Start,
        conditions: &[Expr],
        demand: &Demand,
    ) -> Vec<(usize, Step)> {
        let mut rest: Vec<usize> = (0..leaves.len()).filter(|&at| Some(at) != start.leaf).collect();
        let to_come: Slots = rest.iter().flat_map(|&at| &leaves[at].filled).copied().collect();
        let conditions = Vec::from_iter(
            conditions.iter().chain(&start.on).map(|it| (&it.slots() & &to_come, it)),
        );
        let (mut filled, mut is_volatile) =
            (&start.first.filled() - &to_come, start.first.is_volatile());
        filled.extend(start.leaf.iter().flat_map(|&at| &leaves[at].filled));
        let mut estimate = start.first.estimate;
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
            let ready = rest.iter().filter(|&&at| {
                leaves[at].outer.is_subset(&filled) && leaves[at].awaited.is_subset(&filled)
            });
            let mut candidates: Vec<_> =
                ready.map(|&at| (at, conditions_for(&leaves[at]))).collect();
            // A LATERAL item that adds no rows may drop some, and so guards a function with effects that is written after it.
            let is_guard = |at: &usize| {
                !leaves[*at].outer.is_empty() && leaves[*at].planned.estimate.rows <= 1.0
            };
            if let Some(guard) = candidates.iter().map(|it| it.0).find(is_guard) {
                candidates.retain(|it| it.0 <= guard || !leaves[it.0].planned.is_volatile());
            }
            // First those that may drop rows, then the outer joins as they were written, and last the cross products.
            let may_drop = |(at, on): &(usize, Vec<Expr>)| {
                !on.is_empty() || !leaves[*at].kind.wants_every_match()
            };
            if candidates.iter().any(may_drop) {
                candidates.retain(may_drop);
                // A function with effects is not called for rows that EXISTS or IN will drop.
                let only_drops = |it: &(usize, _)| !leaves[it.0].kind.wants_every_match();
                if candidates.iter().any(only_drops)
                    && candidates.iter().any(|it| leaves[it.0].planned.is_volatile())
                {
                    candidates.retain(only_drops);
                }
            } else if let Some(outer) =
                candidates.iter().position(|it| leaves[it.0].kind == JoinKind::Left)
            {
                candidates = vec![candidates.swap_remove(outer)];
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
            let candidates =
                candidates.into_iter().map(|(at, on)| (at, self.add(&left, &leaves[at], on)));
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

    /// `conditions` are those of the graph that can be tried from then on.
    fn add(&self, left: &Left<'_>, leaf: &Leaf, conditions: Vec<Expr>) -> Step {
        if leaf.kind == JoinKind::Inner {
            return self.step(leaf.kind, left, leaf, conditions);
        }
        let mut step = self.step(leaf.kind, left, leaf, leaf.on.clone());
        let share = self.estimator.selectivity(&conditions).max(LEAST_UNMATCHED_SHARE);
        step.estimate.rows = (step.estimate.rows * share).max(1.0);
        Step { after: conditions, ..step }
    }

    fn search(&self, leaf: &Leaf, (node, own): &(Node, Vec<Expr>), on: Vec<Expr>) -> Rc<Node> {
        if let Some(known) = leaf.searches.borrow().iter().find(|it| it.0 == on) {
            return known.1.clone();
        }
        let planned =
            Rc::new(self.plan(node.clone(), [&own[..], &on].concat(), &Demand::default()));
        leaf.searches.borrow_mut().push((on, planned.clone()));
        planned
    }

    /// The cheaper of running the right side for each left row, and keeping it in a hash table.
    fn step(&self, kind: JoinKind, left: &Left<'_>, right: &Leaf, mut on: Vec<Expr>) -> Step {
        on.sort_by_key(Expr::may_wait);
        let (rows, own) = (left.estimate.rows, right.planned.estimate);
        // What an OR says of one table has thinned that out already.
        let implied = |condition: &Expr| {
            let is_or = matches!(condition, Expr::Apply(Operation::Or, _));
            let sides = [left.filled, &right.filled]
                .into_iter()
                .filter(|_| is_or && kind == JoinKind::Inner);
            let shares = sides.filter_map(|others| implied_without(condition, others));
            let counted: f64 = shares.map(|it| self.estimator.selectivity([&it])).product();
            if counted < 1.0 { counted.max(self.estimator.selectivity([condition])) } else { 1.0 }
        };
        let mut matches =
            own.rows * self.estimator.selectivity(&on) / on.iter().map(implied).product::<f64>();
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
        if let Some(bound) = right.bound.as_ref().filter(|_| !on.is_empty()) {
            let (conditions, movable): (Vec<_>, Vec<_>) =
                on.into_iter().partition(Expr::is_volatile);
            let planned = self.search(right, bound, movable);
            let is_lookup =
                matches!(&planned.kind, Kind::Scan(scan) if scan.only_entry().is_some());
            let is_batched = !left.is_volatile && (is_lookup || can_read_ahead(&planned));
            let method =
                if is_batched && is_lookup { JoinMethod::Lookup } else { JoinMethod::Nested };
            let mut each = planned.estimate.cost;
            if is_batched {
                each -= round_trips(planned.first_source()) * ROUND_TRIP_COST;
            }
            if !kind.wants_every_match() {
                each = each.min(2.0 * ROUND_TRIP_COST + each * PROBED_ROWS / planned.estimate.rows);
            }
            if !is_known {
                each *= (LIKELY_MATCHES / planned.estimate.rows).min(1.0);
            }
            let cost = ROUND_TRIP_COST + rows * each.max(1.0);
            // Reading by key needs no memory, however large the right side really is.
            let uses_key = is_lookup || planned.estimate.cost * KEYED_SAVING < own.cost;
            let is_sized = right.filled.iter().any(|slot| self.estimator.knows(&Expr::Slot(*slot)));
            matches = matches.min(planned.estimate.rows);
            let (join, preferences) =
                (Join { kind, method, conditions }, self.estimator.preferences());
            let is_better = match (preferences.objections_to_join(&join, &planned))
                .cmp(&preferences.objections_to_join(&best.1, &right.planned))
            {
                Ordering::Equal => {
                    uses_key && (!is_sized || left.is_limited || cost <= HASH_MARGIN * best.0)
                }
                objections => objections.is_lt(),
            };
            if is_better {
                best = (cost.min(best.0), join, Some(planned));
            }
        }
        let rows = match kind {
            JoinKind::Inner => (rows * matches).max(1.0),
            JoinKind::Left | JoinKind::Full => rows * matches.max(1.0),
            JoinKind::Semi if is_known => (rows * matches.min(1.0)).max(1.0),
            JoinKind::Anti if is_known => {
                (rows * (1.0 - matches).max(LEAST_UNMATCHED_SHARE)).max(1.0)
            }
            JoinKind::Semi | JoinKind::Anti => (rows / 2.0).max(1.0),
        };
        let reorders = matches!(best.1.method, JoinMethod::Hash { keeps_order: false, .. });
        let estimate = Estimate {
            rows,
            cost: left.estimate.cost + best.0,
            ordered: left.estimate.ordered && !reorders,
        };
        Step { join: best.1, right: best.2, after: Vec::new(), estimate }
    }
}

/// The demand in terms of one leaf's slots, where the joins' equalities allow that. Otherwise none.
fn demand_on(own: &Slots, all: &Slots, conditions: &[Expr], demand: &Demand) -> Demand {
    let mut demand = demand.clone();
    for key in &mut demand.order {
        let mut pairs = conditions.iter().flat_map(equalities).filter(|it| own.contains(&it.0));
        if let Some((slot, _)) = pairs.find(|it| *it.1 == key.expr && !key.expr.reads_any(own)) {
            key.expr = Expr::Slot(slot);
        }
    }
    let is_foreign = |slot| all.contains(&slot) && !own.contains(&slot);
    match demand.order.is_empty() || demand.order.iter().any(|key| key.expr.reads(is_foreign)) {
        true => Demand::default(),
        false => demand,
    }
}

/// With those of its subqueries, which may become joins. It stops counting once there are too many to plan again.
fn count_sources(node: &Node, subqueries: &[Subquery], count: &mut usize) {
    node.for_each(&mut |node| *count += usize::from(node.inputs.is_empty()));
    node.for_each(&mut |node| {
        let Kind::Filter(conditions) = &node.kind else { return };
        for condition in conditions {
            condition.for_each(&mut |part| {
                if let Some(id) = part.subquery()
                    && *count <= MAX_REPLANNED_SOURCES
                    && !matches!(subqueries[id].form, SubqueryForm::Scalar | SubqueryForm::Array)
                {
                    count_sources(&subqueries[id].node, subqueries, count);
                }
            });
        }
    });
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
        let (right, estimate) = (self.right.map_or(right, Rc::unwrap_or_clone), self.estimate);
        let joined = Node { estimate, ..Kind::Join(self.join).over([left, right]) };
        Node { estimate, ..joined.filtered(self.after) }
    }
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
