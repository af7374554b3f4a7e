//! Choosing how to read one table. Costs are in rows read by a scan.

use tidepool_types::{Comparison, KeyOrder};

use super::Demand;
use super::keys::{Match, Matcher, listed_values};
use super::rewrite::{Planner, summed};
use crate::expr::{Expr, Operation, Slots};
use crate::node::{Access, Estimate, KeyTerm, Kind, Node, Scan, TableSlots};

/// A wait for other nodes, however many pages answer at once.
pub const ROUND_TRIP_COST: f64 = 40.0;
/// An operation on one page.
pub const PAGE_COST: f64 = 6.0;
/// A small table may have grown since it was sampled, and a scan of it should not look free.
const MIN_COSTED_ROWS: f64 = 1000.0;
/// Between two bounds of a key that are not known yet, there are seldom many rows.
const LIKELY_ROWS_BETWEEN: f64 = 1000.0;
/// What a scan of everything is charged for is as if the rows that it looks for were this rare.
const FEARED_SHARE: f64 = 0.02;
/// A range of an index that holds this much of the table is no narrower than the table.
const WIDE_SHARE: f64 = 0.3;
/// A guess at the share of rows that a search of an inverted index finds.
const SEARCHED_SHARE: f64 = 0.001;
/// Each choice of an OR that is scanned by itself must test all the earlier ones.
const MAX_APPENDED_CHOICES: usize = 16;
/// Each OR is tried together with all other conditions. Any more than these only filter the rows.
const MAX_TRIED_ORS: usize = 8;

/// With the gaps between them, so many ranges are read in one round trip.
const MAX_SKIPPED_VALUES: usize = 31;

/// The table's own tree or an index.
struct Path<'a> {
    index: Option<usize>,
    parts: Vec<(Expr, KeyOrder)>,
    is_unique: bool,
    predicate: &'a [Expr],
}

/// One way to read the table.
struct Candidate {
    access: Access,
    estimate: Estimate,
    /// The share of the table's rows that it visits.
    share: f64,
    /// The positions of the conditions that all those rows meet, and that are too long to try again.
    settled: Vec<usize>,
}

impl Planner<'_> {
    pub(super) fn plan_scan(&self, scan: Scan, mut conditions: Vec<Expr>, demand: &Demand) -> Node {
        let mut demand = demand.open_ended();
        for part in scan.indexes.iter().flat_map(|shape| &shape.parts) {
            let exprs =
                conditions.iter_mut().chain(demand.order.iter_mut().map(|key| &mut key.expr));
            exprs.for_each(|expr| self.estimator.oracle.respell(expr, part));
        }
        let demand = &demand;
        let may_append =
            |it: &Expr| is_either(it, &scan) && it.arguments().len() <= MAX_APPENDED_CHOICES;
        let avoids_indexes = self.estimator.preferences().avoids_index_scans;
        if scan.indexes.is_empty() || avoids_indexes || !conditions.iter().any(may_append) {
            return self.plan_path(scan, conditions, demand);
        }
        let whole = self.plan_path(scan.clone(), conditions.clone(), demand);
        let ors = (0..conditions.len()).filter(|&at| may_append(&conditions[at]));
        let parts = scan.indexes.iter().flat_map(|it| it.parts.iter().chain(&it.predicate));
        let mut keyed =
            Slots::from_iter(scan.of.table.key_columns().iter().map(|&at| scan.of.column(at)));
        parts.for_each(|part| part.add_slots_to(&mut keyed));
        let ors = ors.filter(|&at| all_choices_read(&conditions[at], &keyed)).take(MAX_TRIED_ORS);
        let appended =
            ors.filter_map(|at| self.plan_choices(&scan, &conditions, at, whole.estimate.rows));
        let objections = |node| self.estimator.preferences().objections_to_source(node);
        let penalty = if objections(&whole) > 0 { f64::INFINITY } else { 1.0 };
        let is_appended = |node: &Node| {
            [node].into_iter().chain(&node.inputs).any(|it| matches!(it.kind, Kind::Append))
        };
        let cost = |node: &Node| {
            demand.cost_of(node.estimate) * if is_appended(node) { 1.0 } else { penalty }
        };
        Vec::from_iter(appended)
            .into_iter()
            .fold(whole, |best, other| if cost(&other) < cost(&best) { other } else { best })
    }

    /// `source = 7 OR target = 7` as one scan for each choice, if each has a key to go by. A row comes
    /// from the first choice that it meets.
    fn plan_choices(&self, scan: &Scan, conditions: &[Expr], at: usize, rows: f64) -> Option<Node> {
        let mut shared = conditions.to_vec();
        let (either, mut arms) = (shared.remove(at), Vec::new());
        let is_for_each_row = &mut |it: &Expr| self.is_run_for_each_row(it, &scan.of);
        let above = Vec::from_iter(shared.extract_if(.., |it| it.any(is_for_each_row)));
        for choice in either.arguments() {
            self.effort.may_go_on().then_some(())?;
            let own = choice.clone().into_conjuncts().into_iter().chain(shared.clone());
            let arm = self.plan_path(scan.clone(), own.collect(), &Demand::default());
            let is_partial = |it: &Scan| it.index().is_some_and(|index| index.predicate.is_some());
            arms.push(Some(arm).filter(
                |it| matches!(&it.kind, Kind::Scan(it) if it.access.is_keyed() || is_partial(it)),
            )?);
            shared.push(Operation::Is(true).of([choice.clone()]).negated());
        }
        let all = summed(Kind::Append, arms);
        // One row of a sample stands for many, so the keys say more about rare values.
        let estimate =
            Estimate { rows: rows.min(all.estimate.rows), ordered: false, ..all.estimate };
        Some(Node { estimate, ..Node { estimate, ..all }.filtered(above) })
    }

    /// Whether it is a subquery that depends on the table's row.
    pub(super) fn is_run_for_each_row(&self, expr: &Expr, of: &TableSlots) -> bool {
        expr.subquery().is_some_and(|id| self.subqueries[id].correlated)
            && expr.reads(|slot| of.contains(slot))
    }

    fn plan_path(&self, mut scan: Scan, mut conditions: Vec<Expr>, demand: &Demand) -> Node {
        conditions.sort_by_key(Expr::may_wait);
        let (oracle, mut bounds) =
            (&self.estimator.oracle, super::widening::narrow_bounds(&conditions, &scan.of));
        bounds.extend(conditions.iter().filter_map(|it| equal_or_null(it, &scan.of)));
        let matcher = Matcher {
            scan: &scan,
            conditions: conditions.iter().chain(&bounds).collect(),
            estimator: self.estimator,
            subqueries: self.subqueries,
        };
        let table = &scan.of.table;
        let key = table
            .key_columns()
            .iter()
            .map(|&at| (Expr::Slot(scan.of.column(at)), KeyOrder::ASCENDING));
        let is_unique = table.primary_key.is_some();
        let primary = Path { index: None, parts: key.collect(), is_unique, predicate: &[] };

        let mut candidates = vec![self.consider(&matcher, &primary, &[], demand)];
        for (position, (index, shape)) in table.indexes.iter().zip(&*scan.indexes).enumerate() {
            if index.ready
                && !shape.is_unreadable
                && !shape.is_inverted
                && !shape.is_doubtful
                && oracle.implies(&conditions, &shape.predicate)
            {
                let parts =
                    shape.parts.iter().cloned().zip(index.parts.iter().map(|part| part.order()));
                let (is_unique, predicate) = (index.unique, &shape.predicate[..]);
                let path =
                    Path { index: Some(position), parts: parts.collect(), is_unique, predicate };
                candidates.push(self.consider(&matcher, &path, &primary.parts, demand));
            }
        }
        let searches = super::inverted::searches(&scan, &conditions, oracle);
        if !searches.is_empty() && !self.passes_over_searches.get() {
            let rows = SEARCHED_SHARE * self.estimator.rows_of(&scan.of).max(MIN_COSTED_ROWS);
            let estimate =
                Estimate { rows, cost: 3.0 * ROUND_TRIP_COST + rows * PAGE_COST, ordered: false };
            let access = Access { searches, ..Access::default() };
            candidates.push(Candidate {
                access,
                estimate,
                share: SEARCHED_SHARE,
                settled: Vec::new(),
            });
        }
        if let Some((search, rows)) = super::inverted::addresses(&matcher) {
            candidates.push(Candidate {
                access: Access { searches: vec![search], ..Access::default() },
                estimate: Estimate {
                    rows,
                    cost: ROUND_TRIP_COST + rows * PAGE_COST,
                    ordered: false,
                },
                share: (rows / self.estimator.rows_of(&scan.of)).min(0.99),
                settled: Vec::new(),
            });
        }
        let narrowest = candidates.iter().map(|it| it.share).fold(1.0, f64::min);
        let share = self.estimator.selectivity(&conditions).min(narrowest);
        let rows = (share * self.estimator.rows_of(&scan.of)).max(1.0);
        // A key that matches many rows today may match few tomorrow, or for other parameters. Reading by
        // it is never more than a few times worse than reading everything, and the reverse has no bound.
        let is_narrow =
            |it: &&Candidate| it.share < 1.0 && (it.share < WIDE_SHARE || !it.access.is_bounded());
        let has_equality = |it: &&Candidate| !it.access.equal.is_empty();
        let keyed =
            candidates.iter().filter(|it| is_narrow(it) || has_equality(it)).map(|it| it.share);
        let fear = keyed.reduce(f64::min).map_or(1.0, |share| (share / FEARED_SHARE).max(1.0));
        let cost = |it: &Candidate| {
            let is_whole = !it.access.is_keyed() && it.share >= 1.0;
            demand.cost_of(Estimate { rows, ..it.estimate }) * if is_whole { fear } else { 1.0 }
        };
        let preferences = self.estimator.preferences();
        let objections = |it: &Candidate| {
            let gives_order = it.estimate.ordered && !demand.order.is_empty();
            let is_whole = !it.access.is_keyed() && it.share >= 1.0 && !gives_order;
            preferences.objections_to_access(&it.access, is_whole)
                + preferences.objections_to_order(demand, it.estimate.ordered)
        };
        let best = candidates.into_iter().min_by(|left, right| {
            objections(left).cmp(&objections(right)).then(cost(left).total_cmp(&cost(right)))
        });
        let Candidate { access, estimate, settled, .. } = best.expect("the table's own tree");
        let kept = conditions.into_iter().enumerate().filter(|it| !settled.contains(&it.0));
        (scan.access, scan.filter) = (access, kept.map(|it| it.1).collect());
        // Above the scan, a subquery can be started for many rows at once.
        let is_many = scan.only_entry().is_none();
        let is_correlated =
            &mut |it: &Expr| it.subquery().is_some_and(|id| self.subqueries[id].correlated);
        let above: Vec<_> =
            scan.filter.extract_if(.., |it| is_many && it.any(is_correlated)).collect();
        let estimate = Estimate { rows, ..estimate };
        Node {
            estimate,
            ..Node { estimate, ..Kind::Scan(Box::new(scan)).over([]) }.filtered(above)
        }
    }

    /// `suffix` is what orders the entries that are equal in all of the path's parts.
    fn consider(
        &self,
        matcher: &Matcher<'_, '_>,
        path: &Path<'_>,
        suffix: &[(Expr, KeyOrder)],
        demand: &Demand,
    ) -> Candidate {
        let (scan, found) = (matcher.scan, matcher.keys(&path.parts));
        let position =
            |used: &Expr| matcher.conditions.iter().position(|it| std::ptr::eq(*it, used));
        let is_list = |(used, part): &(&&Expr, &(Expr, _))| listed_values(used, &part.0).is_some();
        let lists = found.used[..found.access.equal.len()].iter().zip(&path.parts).filter(is_list);
        let settled = lists.filter_map(|it| position(it.0)).collect();
        let is_point = is_by_whole_keys(path, &found.access);
        let is_single =
            is_point && found.access.equal.iter().all(|it| matches!(it, KeyTerm::Value(_)));
        let (share, mut ranges) = (self.share_of(scan, path, &found), found.ranges);
        let mut best =
            Candidate { access: found.access, estimate: Estimate::default(), share, settled };

        let is_promising = |it: &Expr| {
            is_either(it, scan)
                && all_choices_read(it, &path.parts.iter().flat_map(|it| it.0.slots()).collect())
        };
        let ors =
            matcher.conditions.iter().enumerate().filter(|it| !is_point && is_promising(it.1));
        for (at, either) in ors.take(MAX_TRIED_ORS) {
            let Some((choices, is_exact)) = matcher.choices(either, &path.parts) else { continue };
            // A long list is of like choices.
            let first = &choices[..choices.len().min(4)];
            let sum: f64 = first.iter().map(|choice| self.share_of(scan, path, choice)).sum();
            let narrowed = (sum * choices.len() as f64 / first.len() as f64).min(share);
            if narrowed < best.share || best.access.choices.is_empty() {
                ranges = choices.iter().map(|choice| choice.ranges).sum();
                let choices = choices.into_iter().map(|choice| choice.access).collect();
                best.access = Access { choices, ..Access::default() };
                (best.share, best.settled) = (narrowed, Vec::from_iter(is_exact.then_some(at)));
            }
        }

        if !best.access.is_keyed()
            && let Some((access, share)) = self.skip_first_part(matcher, path)
        {
            ranges = access.choices.len() as f64;
            (best.access, best.share) = (access, share);
        }

        let direction = match is_single {
            true => Some(false),
            false => matcher.direction(path.parts.iter().chain(suffix), &demand.order),
        };
        (best.access.index, best.access.reverse) = (path.index, direction == Some(true));
        let rows = self.estimator.rows_of(&scan.of).max(MIN_COSTED_ROWS);
        let visited = if is_point { ranges } else { (best.share * rows).max(2.0 * ranges) };
        let mut cost = ROUND_TRIP_COST + ranges * PAGE_COST + visited;
        if path.index.is_some_and(|index| !scan.is_covered_by(index)) {
            cost += ROUND_TRIP_COST + visited * PAGE_COST;
        }
        best.estimate = Estimate { rows: visited, cost, ordered: direction.is_some() };
        best
    }

    /// If only the later parts of a key are narrowed, and the first has few values: the narrow range under each of those, and the share
    /// of rows there. The gaps between the values are read whole, so a value that the sample lacks is found too.
    fn skip_first_part(&self, matcher: &Matcher<'_, '_>, path: &Path<'_>) -> Option<(Access, f64)> {
        let ((first, _), later) = path.parts.split_first()?;
        let found = Some(matcher.keys(later))
            .filter(|it| it.access.is_keyed() && !it.access.has_subquery())?;
        let (values, in_gaps) =
            self.estimator.common_values(first).filter(|it| it.0.len() <= MAX_SKIPPED_VALUES)?;
        let under = |term| {
            let mut access = found.access.clone();
            access.equal.insert(0, term);
            access
        };
        let gap = |lower, upper| Access { lower, upper, not_null: true, ..Access::default() };
        let (mut choices, mut last) = (vec![under(KeyTerm::Null)], None);
        for value in values.into_iter().map(Expr::Constant) {
            let edge = (value.clone(), false);
            choices.extend([
                gap(last.replace(edge.clone()), Some(edge)),
                under(KeyTerm::Value(value)),
            ]);
        }
        choices.push(gap(last, None));
        let share =
            in_gaps + self.estimator.selectivity(found.used.iter().copied().chain(path.predicate));
        (share < FEARED_SHARE)
            .then(|| (Access { choices, skips: true, ..Access::default() }, share))
    }

    /// The share of the table's rows that lie under some keys.
    fn share_of(&self, scan: &Scan, path: &Path<'_>, found: &Match<'_>) -> f64 {
        let rows = self.estimator.rows_of(&scan.of);
        if is_by_whole_keys(path, &found.access) {
            return (found.ranges / rows).min(1.0);
        }
        // A key that the index's own condition implies narrows it no further.
        let is_new = |it: &&Expr| {
            path.predicate.is_empty() || !super::implies(path.predicate, std::slice::from_ref(*it))
        };
        let mut share = self
            .estimator
            .selectivity(found.used.iter().copied().filter(is_new).chain(path.predicate));
        let next = path.parts.get(found.access.equal.len()).map(|part| &part.0);
        if let Some(part) = next.filter(|_| found.access.not_null && !found.access.is_bounded()) {
            let present = self.estimator.selectivity([&part.clone().null_test().negated()]);
            if present < WIDE_SHARE && path.predicate.is_empty() {
                return share * present;
            }
        }
        let is_open = |bound: &Option<(Expr, bool)>| {
            bound
                .as_ref()
                .zip(next)
                .is_some_and(|(bound, part)| !self.estimator.can_place(part, &bound.0))
        };
        if is_open(&found.access.lower) && is_open(&found.access.upper) {
            share = share.min(found.ranges * LIKELY_ROWS_BETWEEN / rows);
        }
        // Even if all of the sample is under these keys, they are to count as keys.
        if found.used.is_empty() && path.predicate.is_empty() { 1.0 } else { share.min(0.99) }
    }
}

/// Whether it is an OR whose parts may be evaluated more often, or sooner. Whatever in it may wait has one value for the whole scan.
fn is_either(condition: &Expr, scan: &Scan) -> bool {
    let waits_for_each_row = &mut |part: &Expr| {
        matches!(part, Expr::Apply(Operation::Deferred(_), _))
            && part.reads(|slot| scan.of.contains(slot))
    };
    matches!(condition, Expr::Apply(Operation::Or, _))
        && !condition.must_run()
        && !condition.any(waits_for_each_row)
}

/// What `column IS NOT DISTINCT FROM value` implies, in terms of keys. The value is one that can't fail.
fn equal_or_null(condition: &Expr, of: &TableSlots) -> Option<Expr> {
    let Expr::Apply(Operation::Same(test), sides) = condition else { return None };
    let is_own = |side: &Expr| side.reads(|slot| of.contains(slot));
    let (column, value) =
        (sides.iter().find(|it| is_own(it))?, sides.iter().find(|it| !is_own(it))?);
    let is_simple = matches!(value, Expr::Constant(_) | Expr::Parameter(_) | Expr::Slot(_));
    (is_simple && column.is_plain() && **test == Operation::Compare(Comparison::Equal)).then(|| {
        let equal = Operation::Compare(Comparison::Equal).of([column.clone(), value.clone()]);
        Operation::Or.of([equal, column.clone().null_test()])
    })
}

/// Of those that may be true.
fn all_choices_read(either: &Expr, slots: &Slots) -> bool {
    either
        .arguments()
        .iter()
        .all(|choice| choice.reads_any(slots) || choice.as_constant().is_some())
}

fn is_by_whole_keys(path: &Path<'_>, access: &Access) -> bool {
    path.is_unique && access.names_whole_keys(path.parts.len())
}
