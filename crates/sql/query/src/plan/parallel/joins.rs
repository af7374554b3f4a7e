//! Joins among workers. A hash join's right side goes to every worker, or else both sides are dealt by their keys.

use super::Appetite;
use super::spread::{Part, Place, Spreader};
use crate::expr::Expr;
use crate::node::{Join, JoinKind, JoinMethod, KeyFilter, Kind, Node, Route};

/// What it costs to send a row to one worker, beside putting it in a hash table.
const EXCHANGE_WORK: f64 = 0.5;
/// A hash table of more rows outgrows a core's cache, and each probe then costs this much more.
const CACHED_ROWS: f64 = 20_000.0;
const MISS_WORK: f64 = 0.4;
/// A filter that is likely to pass more than this is not made.
const MAX_PASSED_SHARE: f64 = 0.6;
const LEAST_ROWS_TO_FILTER: f64 = 20_000.0;

impl Spreader<'_, '_> {
    pub(super) fn spread_join(&mut self, mut node: Node, appetite: Appetite, work: f64) -> Part {
        let left = self.spread_input(&mut node, appetite);
        let Kind::Join(Join {
            kind,
            method: JoinMethod::Hash { keys, keeps_order, filters_left },
            ..
        }) = &mut node.kind
        else {
            let mut left = self.ready_for_each_row(left, &mut node, appetite, work);
            forget_overwritten(&mut left, &node.inputs[0]);
            return left.below(node);
        };
        let kind = *kind;
        let mut left =
            if *keeps_order || appetite == Appetite::First { left } else { left.in_any_order() };
        let mut right = self.spread(node.inputs.remove(0), Appetite::All).in_any_order();
        let plain = keys.iter().filter(|(left, right)| left.is_plain() && right.is_plain());
        let (left_keys, right_keys): (Vec<_>, Vec<_>) = plain.cloned().unzip();

        let (left_rows, right_rows) = (left.node.estimate.rows, right.node.estimate.rows);
        let drops_left = matches!(kind, JoinKind::Inner | JoinKind::Semi);
        // A filter drops most of those without a match before they are sent.
        let left_rows =
            if drops_left { left_rows.min(1.5 * node.estimate.rows) } else { left_rows };
        let misses = if right_rows > CACHED_ROWS { left_rows } else { 0.0 };
        let mut choices = [left.dealt_by(&left_keys), right.dealt_by(&right_keys)];
        if right_rows > left_rows {
            choices.reverse();
        }
        let chosen =
            choices.into_iter().flatten().next().unwrap_or_else(|| (0..left_keys.len()).collect());
        let route_for = |part: &Part, keys: &[Expr]| {
            let keys = Vec::from_iter(chosen.iter().map(|&at| keys[at].clone()));
            let is_there = matches!(&part.place, Place::Spread(dealt)
                if dealt.len() == keys.len() && dealt.iter().zip(&keys).all(|(equal, key)| equal.contains(key)));
            (!is_there).then_some(Route::Hash(keys))
        };
        let routes = [route_for(&left, &left_keys), route_for(&right, &right_keys)];
        let moved: f64 = routes
            .iter()
            .zip([left_rows, right_rows])
            .filter_map(|(it, rows)| it.as_ref().and(Some(rows)))
            .sum();
        let is_dealt = !left_keys.is_empty()
            && left.may_move()
            && match left.is_spread() && kind != JoinKind::Full {
                true => {
                    moved * EXCHANGE_WORK < right_rows * (self.workers - 1.0) + misses * MISS_WORK
                        && !self.is_small(right_rows)
                }
                false => !self.is_small(work),
            };

        if is_dealt {
            let [left_route, right_route] = routes;
            left = left_route.into_iter().fold(left, |it, route| self.exchange(it, route));
            right = right_route.into_iter().fold(right, |it, route| self.exchange(it, route));
        } else {
            left = if kind == JoinKind::Full { left } else { self.evened_out(left, work) };
            if left.is_spread() && kind != JoinKind::Full {
                // Only an exchange makes its filter in time for an earlier stage.
                if *filters_left && !right.is_spread() {
                    right.place = Place::First;
                }
                right = Part::unordered(self.everywhere(right), Place::Anywhere);
            } else if left.place != Place::Anywhere || right.place != Place::Anywhere {
                (left, right) = (self.at_first(left), self.at_first(right));
            }
        }

        let is_sent = matches!(right.node.kind, Kind::Exchange(_));
        let pairs = || right_keys.iter().zip(&left_keys);
        if !(drops_left
            && self.add_filters(&mut right.node, &mut left.node, pairs(), *filters_left))
            && kind != JoinKind::Full
        {
            self.add_filters(
                &mut left.node,
                &mut right.node,
                pairs().map(|(right, left)| (left, right)),
                false,
            );
        }
        *filters_left &= !is_sent && !is_dealt;

        forget_overwritten(&mut left, &right.node);
        match (&mut left.place, kind) {
            (Place::Spread(dealt), JoinKind::Full) => dealt.clear(),
            (Place::Spread(dealt), JoinKind::Inner) => {
                for equal in dealt {
                    let more =
                        pairs().filter(|pair| equal.contains(pair.1)).map(|pair| pair.0.clone());
                    equal.extend(Vec::from_iter(more));
                }
            }
            _ => {}
        }
        node.inputs.push(right.node);
        left.below(node)
    }

    /// Has the scans behind `target` drop the rows that match none of `source`, if that is an exchange. Each pair
    /// is a key of the source and one of the target. Returns whether any will.
    pub(super) fn add_filters<'k>(
        &mut self,
        source: &mut Node,
        target: &mut Node,
        pairs: impl Iterator<Item = (&'k Expr, &'k Expr)>,
        is_known_to_pay: bool,
    ) -> bool {
        let mut is_joined = false;
        source.for_each(&mut |node| is_joined |= matches!(node.kind, Kind::Join(_)));
        let Kind::Exchange(exchange) = &mut source.kind else { return false };
        for (key, other) in pairs {
            let Some((scan, slot)) = other.as_slot().and_then(|slot| target.scan_behind(slot))
            else {
                continue;
            };
            let (rows, scan_rows) = (source.estimate.rows, scan.estimate.rows);
            let values = self.estimator.distinct([other]).unwrap_or(scan_rows);
            // After a join, there is no telling how few different keys are left.
            let pays = rows <= MAX_PASSED_SHARE * if is_joined { scan_rows } else { values };
            if is_known_to_pay
                || pays && scan_rows >= LEAST_ROWS_TO_FILTER
                || self.estimator.parallelism().is_forced
            {
                let (stream, _) = (self.new_number(), self.new_number());
                exchange.filters.push(KeyFilter { stream, key: key.clone(), slot });
                let arms = Vec::from_iter(
                    std::iter::once(scan).chain(&scan.inputs).map(std::ptr::from_ref),
                );
                target.for_each_mut(&mut |node| {
                    if let (true, Kind::Scan(arm)) =
                        (arms.contains(&std::ptr::from_ref(node)), &mut node.kind)
                    {
                        arm.key_filters.push(stream);
                    }
                });
            }
        }
        !exchange.filters.is_empty()
    }
}

/// A left side may begin with the keys of this very right side, in the same slots.
fn forget_overwritten(left: &mut Part, right: &Node) {
    if let Place::Spread(dealt) = &mut left.place {
        let filled = right.filled();
        dealt.iter_mut().for_each(|equal| equal.retain(|it| !it.reads_any(&filled)));
    }
}
