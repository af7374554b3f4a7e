//! Which hash joins of a chain filter the scans below them, and what the chain then costs. See
//! `execute/join_filters.rs`.

use super::join::{HASH_BUILD_COST, Step};
use super::rewrite::Planner;
use crate::bloom;
use crate::expr::Expr;
use crate::node::{Join, JoinKind, JoinMethod, Kind, Node};

/// A join with no scan of this many rows gains too little to read its right sides first.
pub const LEAST_ROWS_TO_FILTER: u64 = 20_000;
/// A filter that passes more than this is not worth making.
const MAX_PASSED_SHARE: f64 = 0.7;
/// What a row costs that its page's owner drops, beside one that reaches the reader.
const DROPPED_ROW_COST: f64 = 0.2;
/// Beside such rows, a short scan for each left row was measured to cost this much more than is estimated.
const RANGE_SURCHARGE: f64 = 2.5;

/// About how many rows the pages' owners sift for a node, if it is a scan that they can filter.
pub fn rows_scanned(node: &Node) -> f64 {
    match &node.kind {
        Kind::Scan(scan) if scan.access.index.is_none() && !scan.reads_whole_keys() => {
            node.estimate.cost
        }
        Kind::Partitions(_) if node.inputs.iter().all(|input| rows_scanned(input) > 0.0) => {
            node.estimate.cost
        }
        _ => 0.0,
    }
}

/// For a node of which filters leave the share `kept`.
fn cost_of(node: &Node, kept: f64) -> f64 {
    match rows_scanned(node) {
        0.0 => node.estimate.cost,
        scanned => scanned * DROPPED_ROW_COST + node.estimate.rows * kept,
    }
}

impl Planner<'_> {
    /// `steps` join their leaves to `first`, in that order.
    pub(super) fn add_filters(&self, first: &Node, mut steps: Vec<(&Node, &mut Step)>) {
        // Leaf 0 is the first. For each, the share of its rows that filters leave. And for each that
        // has a filter, the leaf that it thins out, and by what share.
        let (mut kept, mut effects) = (vec![1.0; steps.len() + 1], vec![None; steps.len() + 1]);
        for at in (1..=steps.len()).rev() {
            let (earlier, [(leaf, step), ..]) = steps.split_at_mut(at - 1) else { unreachable!() };
            let Join {
                kind: JoinKind::Inner,
                method: JoinMethod::Hash { keys, filters_left, .. },
                ..
            } = &mut step.join
            else {
                continue;
            };
            let rows = leaf.estimate.rows * kept[at];
            let effect = |(left, _): &(Expr, Expr)| {
                let (slot, distinct) = (left.as_slot()?, self.estimator.distinct([left])?);
                let is_hashed = |step: &Step| {
                    step.join.kind == JoinKind::Inner
                        && matches!(step.join.method, JoinMethod::Hash { .. })
                };
                let hashed = earlier.iter().map(|(leaf, step)| is_hashed(step).then_some(*leaf));
                let has_slot =
                    |leaf: Option<&Node>| leaf.and_then(|it| it.scan_behind(slot)).is_some();
                Some((
                    std::iter::once(Some(first)).chain(hashed).position(has_slot)?,
                    rows / distinct,
                ))
            };
            let best = keys.iter().filter_map(effect).min_by(|a, b| a.1.total_cmp(&b.1));
            effects[at] =
                best.filter(|it| it.1 <= MAX_PASSED_SHARE && rows <= bloom::MAX_KEYS as f64);
            if let Some((target, share)) = effects[at] {
                (*filters_left, kept[target]) = (true, kept[target] * share);
            }
        }

        let (mut unfiltered, mut cost) = (first.estimate, cost_of(first, kept[0]));
        for (at, (leaf, step)) in (1..).zip(steps) {
            let effects = effects[at..].iter().flatten().filter(|(target, _)| *target < at);
            let share: f64 = effects.map(|(_, share)| share).product();
            cost += match &step.join.method {
                JoinMethod::Hash { keys, .. } if !keys.is_empty() => {
                    let probes = unfiltered.rows.max(step.estimate.rows * kept[at]) * share;
                    cost_of(leaf, kept[at])
                        + leaf.estimate.rows * kept[at] * HASH_BUILD_COST
                        + probes
                }
                JoinMethod::Nested => {
                    (step.estimate.cost - unfiltered.cost) * share * RANGE_SURCHARGE
                }
                _ => (step.estimate.cost - unfiltered.cost) * share,
            };
            unfiltered = step.estimate;
            step.estimate.cost = cost;
        }
    }
}
