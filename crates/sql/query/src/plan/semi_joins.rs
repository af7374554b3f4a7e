//! EXISTS, NOT EXISTS and IN as joins, which may look each row up, or start from the subquery's rows.

use std::collections::BTreeSet;

use tidepool_types::{Comparison, KeyOrder, Value};

use super::estimate::Listed;
use super::join::KEYED_SAVING;
use super::join_filters::LEAST_ROWS_TO_FILTER;
use super::rewrite::{MAX_ESTIMATED_NODES, Planner, passing, unordered};
use super::{Demand, prune, simplify};
use crate::expr::{Expr, Operation, Slots};
use crate::node::{Aggregate, JoinKind, Kind, Node, SortKey, Subquery, SubqueryForm};
use crate::parse::with_room;

/// Each makes the tree deeper, which a flat list of conditions must not do without bound.
const MAX_JOINS_FROM_A_FILTER: usize = 64;
/// An IN whose subquery costs less stays as it is. Its rows are made once, and can serve as a list of keys.
const CHEAP_SET_COST: f64 = 2000.0;
/// So does one with fewer rows, in a part that is run again and again.
const SMALL_SET_ROWS: f64 = 1000.0;

impl Planner<'_> {
    /// Joins to `input` the subqueries that may be, and returns the other conditions.
    pub(super) fn join_subqueries(
        &self,
        own: Vec<Expr>,
        input: &mut Node,
        above: &[Expr],
    ) -> Vec<Expr> {
        let mut own = Vec::from_iter(own.into_iter().flat_map(Expr::into_conjuncts));
        if !own.iter().any(Expr::has_subquery) {
            return own;
        }
        let (filled, mut joins) = (input.filled(), 0);
        let is_rerun = own.iter().chain(above).any(|it| it.reads(|slot| !filled.contains(&slot)));
        own.retain(|condition| {
            let join = (joins < MAX_JOINS_FROM_A_FILTER)
                .then(|| self.as_join(condition, &filled, is_rerun));
            let Some((kind, right, on)) = join.flatten() else { return true };
            (*input, joins) = (std::mem::take(input).joined(kind, right, on), joins + 1);
            false
        });
        own
    }

    /// Only if nothing but some of the subquery's conditions read the `outer` slots.
    fn as_join(
        &self,
        condition: &Expr,
        outer: &Slots,
        is_rerun: bool,
    ) -> Option<(JoinKind, Node, Vec<Expr>)> {
        let (kind, test) = match condition {
            Expr::Apply(Operation::Not, inner) => (JoinKind::Anti, &inner[0]),
            other => (JoinKind::Semi, other),
        };
        let id = test.subquery().filter(|_| test.reads_any(outer) && !test.is_volatile())?;
        let subquery = &self.subqueries[id];
        let is_exists = matches!(subquery.form, SubqueryForm::Exists);
        // NOT IN is no anti join, because of its NULLs.
        if subquery.node.is_volatile()
            || !is_exists && (kind == JoinKind::Anti || !subquery.is_membership())
        {
            return None;
        }
        let pairs = test.arguments().iter().zip(&subquery.outputs);
        let mut on = Vec::from_iter(
            pairs.map(|(operand, output)| equal(operand.clone(), Expr::Slot(*output))),
        );
        let mut right = self.tidied(subquery)?;
        if !is_exists && !subquery.correlated {
            let listed = self.estimator.listed(id).or_else(|| self.measure_set(id, &right, &on))?;
            if !listed.is_better_searched || is_rerun && listed.rows < SMALL_SET_ROWS {
                return None;
            }
        }
        while match &right.kind {
            Kind::Limit { count: Expr::Constant(Value::Int(1..)), offset, .. } => {
                is_exists && *offset == Expr::NULL
            }
            kind => matches!(kind, Kind::Sort { .. }),
        } {
            right = right.inputs.remove(0);
        }
        let are_plain = on.iter().all(Expr::is_plain);
        pull_up(&mut right, outer, &mut on);
        (are_plain && right.outer_slots().is_disjoint(outer)).then_some((kind, right, on))
    }

    fn tidied(&self, subquery: &Subquery) -> Option<Node> {
        let mut node = subquery.node.clone();
        prune::prune(&mut node, &subquery.outputs.iter().copied().collect());
        simplify::simplify_tree(&mut node).ok()?;
        self.estimator.oracle.decide_tree(&mut node);
        Some(node)
    }

    fn measure_set(&self, id: usize, node: &Node, on: &[Expr]) -> Option<Listed> {
        let mut nodes = 0;
        node.for_each(&mut |_| nodes += 1);
        if !self.estimator.has_statistics() || nodes > MAX_ESTIMATED_NODES {
            return None;
        }
        let [whole, search] =
            [&[], on].map(|it| self.plan(node.clone(), it.to_vec(), &Demand::default()).estimate);
        let distinct = self.estimator.distinct(on.iter().map(|it| &it.arguments()[1]));
        let listed = Listed {
            rows: whole.rows.min(distinct.unwrap_or(f64::MAX)).max(1.0),
            is_better_searched: whole.cost > CHEAP_SET_COST.max(search.cost * KEYED_SAVING)
                && !self.scans_for_each_row(node),
        };
        self.estimator.note_listed(id, listed);
        Some(listed)
    }

    /// Whether it has a correlated subquery with no key to go by. One scan serves many of its rows, but only if they are made together.
    fn scans_for_each_row(&self, node: &Node) -> bool {
        let mut ids = BTreeSet::new();
        node.for_each(&mut |it| {
            it.kind.each_expr(&mut |expr| expr.for_each(&mut |part| ids.extend(part.subquery())))
        });
        let subqueries = ids.into_iter().map(|id| &self.subqueries[id]);
        let repeated =
            subqueries.filter(|it| it.correlated && matches!(it.form, SubqueryForm::Scalar));
        let cost = |tree| self.plan(tree, Vec::new(), &Demand::default()).estimate.cost;
        repeated
            .filter_map(|it| self.tidied(it))
            .any(|tree| cost(tree) >= LEAST_ROWS_TO_FILTER as f64)
    }

    /// The distinct values that a semi join's right side has for some `keys`, each given as the left and the right expression.
    /// Also the conditions of an inner join with those, which keeps once each left row that has such values.
    pub(super) fn distinct_keys(&self, right: &Node, keys: Vec<(Expr, Expr)>) -> (Node, Vec<Expr>) {
        let distinct = self.estimator.distinct(keys.iter().map(|key| &key.1));
        let mut aggregate = Aggregate { shares_input_slots: true, ..Aggregate::default() };
        let mut on = Vec::new();
        for (left, right) in keys {
            // The right side's own slots are overwritten if the semi join, or a lock, runs it again.
            let slot = self.estimator.slot_for(&right);
            on.push(equal(left, Expr::Slot(slot)));
            if aggregate.keys.iter().all(|key| key.0 != slot) {
                aggregate.keys.push((slot, right));
            }
        }
        aggregate.sets.push((0..aggregate.keys.len()).collect());
        // Statements that lock rows in one order don't deadlock.
        let order = aggregate.keys.iter().filter(|_| self.locks_rows);
        let order = order
            .map(|key| SortKey { expr: Expr::Slot(key.0), order: KeyOrder::ASCENDING })
            .collect();
        let mut node = unordered(passing(Kind::Aggregate(aggregate), right.clone()));
        node.estimate.cost += super::join::HASH_BUILD_COST * right.estimate.rows;
        node.estimate.rows = right.estimate.rows.min(distinct.unwrap_or(f64::MAX)).max(1.0);
        (Node { estimate: node.estimate, ..node.sorted(order) }, on)
    }
}

fn equal(left: Expr, right: Expr) -> Expr {
    Operation::Compare(Comparison::Equal).of([left, right])
}

/// Takes out the conditions that read the `outer` slots, where they may as well be tried on the node's own rows.
fn pull_up(node: &mut Node, outer: &Slots, pulled: &mut Vec<Expr>) {
    let (conditions, inputs) = match &mut node.kind {
        Kind::Filter(conditions) => (Some(conditions), 1),
        Kind::Join(join) => match join.kind {
            JoinKind::Inner => (Some(&mut join.conditions), 2),
            JoinKind::Full => return,
            _ => (None, 1),
        },
        // What is computed could fail on the rows that it would then meet.
        Kind::Project(columns) if columns.iter().all(|it| it.1.arguments().is_empty()) => (None, 1),
        _ => return,
    };
    if node.inputs.last().is_some_and(super::join_graph::is_select_list) {
        return;
    }
    node.inputs[..inputs].iter_mut().for_each(|input| with_room(|| pull_up(input, outer, pulled)));
    if let Some(conditions) = conditions {
        *conditions = conditions.drain(..).flat_map(Expr::into_conjuncts).collect();
        pulled.extend(conditions.extract_if(.., |it| it.reads_any(outer)));
    }
}
