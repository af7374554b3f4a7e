//! A way back from a guess about the first few rows of an order.
//!
//! To walk an index in that order is quick if matches are common, and to find all matches and sort them if they are rare.
//! No sample tells where the matches lie, and none is kept of an inverted index. So the likelier plan gets an allowance of
//! page operations, and the other runs if that is spent (`execute/fallback.rs`).

use super::Demand;
use super::access::PAGE_COST;
use super::first_rows::Input;
use super::rewrite::{Planner, bound_sort, passing};
use crate::expr::Expr;
use crate::node::{Estimate, Kind, Node};

/// The rows of a plan are held until it has them all.
pub const MOST_FALLBACK_ROWS: usize = 1024;
/// A walk that costs less is over soon anyway.
const LEAST_RISKY_COST: f64 = 10_000.0;
/// Owners scan about so many rows in the time that one is fetched by its key.
const ROWS_PER_OPERATION: f64 = 48.0;
const LEAST_ALLOWANCE: f64 = 256.0;
/// A value that has overwhelmed a search is looked for among so many rows, for each that is wanted.
const ROWS_PER_COMMON_MATCH: f64 = 64.0;

impl Planner<'_> {
    pub(super) fn with_fallback(
        &self,
        chosen: Node,
        walk_cost: Option<f64>,
        input: Input,
        wanted: &Demand,
    ) -> Node {
        let (Some(rows), Some(count)) = (wanted.rows, &wanted.most) else { return chosen };
        let preferences = self.estimator.preferences();
        let mut calls_functions = false;
        chosen.for_each(&mut |it| {
            it.kind.each_expr(&mut |it| calls_functions |= it.calls_functions())
        });
        if self.locks_rows
            || calls_functions
            || preferences.avoids_sorts
            || rows > MOST_FALLBACK_ROWS as f64
            || count.reads(|_| true)
            || !self.estimator.has_statistics()
            || !chosen.outer_slots().is_empty()
            || !matches!(chosen.first_source().kind, Kind::Scan(_) | Kind::Partitions(_))
        {
            return chosen;
        }
        let estimate = chosen.estimate;
        let (mut plans, allowances) = match walk_cost {
            Some(whole) if whole >= LEAST_RISKY_COST => {
                let all = self.plan(input.0, input.1, &Demand::default());
                let cost = wanted.cost_of(Estimate { ordered: false, ..all.estimate });
                if whole < 2.0 * cost || preferences.objections_to_source(&all) > 0 {
                    return chosen;
                }
                let expected = wanted.cost_of(Estimate { ordered: true, ..estimate }) / PAGE_COST;
                // Only the time of a plain scan is known well enough to cut the walk short of what it should need.
                let is_plain_scan = matches!(&all.kind, Kind::Scan(it) if !it.access.is_keyed());
                let needed = if is_plain_scan { 0.0 } else { 2.0 * expected };
                let allowance = (cost / ROWS_PER_OPERATION).max(needed).max(LEAST_ALLOWANCE);
                let sort = Kind::Sort { keys: wanted.order.clone(), keep: Vec::new() };
                (vec![chosen, passing(sort, all)], vec![allowance as u64])
            }
            None if begins_with_search(&chosen) => {
                let before = self.passes_over_searches.replace(true);
                let walk = self.in_order(Vec::new(), input.clone(), Some(&input), wanted);
                self.passes_over_searches.set(before);
                if walk.walk_cost.is_none() {
                    return chosen;
                }
                let allowances =
                    [4.0, ROWS_PER_COMMON_MATCH].map(|it| (it * rows).max(LEAST_ALLOWANCE) as u64);
                (vec![chosen.clone(), walk.node, chosen], allowances.into())
            }
            _ => return chosen,
        };
        plans.iter_mut().for_each(|it| bound_sort(it, vec![count.clone(), Expr::NULL]));
        Node { estimate, ..Kind::Fallback { count: count.clone(), allowances }.over(plans) }
    }
}

fn begins_with_search(plan: &Node) -> bool {
    let mut found = false;
    plan.first_source().for_each(&mut |node| {
        found |= matches!(&node.kind, Kind::Scan(it) if it.access.searches.iter().any(|it| it.index.is_some()));
    });
    found
}
