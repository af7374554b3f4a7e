//! Reading no more than a LIMIT needs, through sorts, windows, groups and UNION ALL.
//!
//! [`Demand::most`] says that only so many rows will be read, of those that meet the conditions, once they are
//! in the demanded order. **A plan may then leave out the rows that can't be among those.** An operator passes
//! that on only if it drops no row of its own.

use tidepool_types::{Comparison, Function, KeyOrder, Type, Value};

use super::Demand;
use super::assumptions::Question;
use super::rewrite::{Planner, passing, substitute, summed, unordered};
use crate::expr::{Expr, Operation, Slots};
use crate::node::{Aggregate, FrameEdge, Kind, Node, SortKey, Window, WindowCall, WindowFunction};

/// A larger tree is not planned in several ways.
const MAX_REPLANNED_NODES: usize = 32;
const MAX_TRIED_PREFIXES: usize = 3;
/// A guess at the rows that tie in the first keys of an order.
const LIKELY_TIES: f64 = 10.0;

/// A tree as it was bound, with the conditions on its rows.
pub(super) type Input = (Node, Vec<Expr>);

pub(super) struct Sorted {
    pub node: Node,
    /// If it reads in order, and stops when it has enough rows: what it costs if it never has.
    pub walk_cost: Option<f64>,
}

impl Planner<'_> {
    pub(super) fn plan_sort(
        &self,
        keys: Vec<SortKey>,
        keep: Vec<Expr>,
        input: Node,
        conditions: Vec<Expr>,
        demand: &Demand,
    ) -> Node {
        let ordered = keys.starts_with(&demand.order);
        let (rows, most) = if ordered { (demand.rows, demand.most.clone()) } else { (None, None) };
        let wanted = Demand { order: keys, rows, most };
        let spare = (wanted.most.is_some() && self.may_replan(&input))
            .then(|| (input.clone(), conditions.clone()));
        let mut sorted = self.in_order(keep, (input, conditions), spare.as_ref(), &wanted);
        if let Some(spare) = spare {
            sorted.node = self.with_fallback(sorted.node, sorted.walk_cost, spare, &wanted);
        }
        sorted.node.estimate.ordered = ordered;
        sorted.node
    }

    /// `spare` is a copy of the input, if that may be planned again.
    pub(super) fn in_order(
        &self,
        keep: Vec<Expr>,
        (input, conditions): Input,
        spare: Option<&Input>,
        wanted: &Demand,
    ) -> Sorted {
        let mut node = self.plan(input, conditions, wanted);
        if node.estimate.ordered {
            let walk_cost = Some(node.estimate.cost);
            return Sorted { node: self.rely_on_order(node, wanted.clone()), walk_cost };
        }
        let partly =
            spare.and_then(|(input, conditions)| self.first_ties(input, conditions, wanted));
        let (cost, mut walk_cost) = (|node: &Node| wanted.cost_of(node.estimate), None);
        if let Some(partly) = partly.filter(|it| cost(it) < cost(&node)) {
            (walk_cost, node) = (Some(partly.inputs[0].estimate.cost), partly);
        }
        let cost = cost(&node);
        node = passing(Kind::Sort { keys: wanted.order.clone(), keep }, node);
        node.estimate.cost = cost;
        Sorted { node, walk_cost }
    }

    /// If an index has the first keys of the order: the first rows by those, and all that tie with the last.
    fn first_ties(&self, input: &Node, conditions: &[Expr], demand: &Demand) -> Option<Node> {
        (1..demand.order.len().min(1 + MAX_TRIED_PREFIXES)).rev().find_map(|length| {
            let order = demand.order[..length].to_vec();
            let ties = Vec::from_iter(order.iter().map(|key| key.expr.clone()));
            let mut prefix = Demand { order, rows: demand.rows, most: None };
            let planned = self.plan(input.clone(), conditions.to_vec(), &prefix);
            if !planned.estimate.ordered || !ties.iter().all(Expr::is_plain) {
                return None;
            }
            prefix.rows = Some(demand.rows? + self.rows_of_each(&ties, &planned));
            Some(limited(
                Kind::Limit { count: demand.most.clone()?, offset: Expr::NULL, ties },
                planned,
                &prefix,
            ))
        })
    }

    /// Nested limits would each try their own ways, in exponential time.
    fn may_replan(&self, node: &Node) -> bool {
        let (mut nodes, mut has_choices) = (0, false);
        node.for_each(&mut |node| {
            nodes += 1;
            has_choices |=
                matches!(node.kind, Kind::Limit { .. } | Kind::Sort { .. } | Kind::Aggregate(_));
        });
        nodes <= MAX_REPLANNED_NODES
            && !has_choices
            && !node.is_volatile()
            && self.effort.may_try_more()
    }

    fn rows_of_each(&self, keys: &[Expr], planned: &Node) -> f64 {
        self.estimator
            .distinct(keys)
            .map_or(LIKELY_TIES, |groups| (planned.estimate.rows / groups).max(1.0))
    }

    /// If an index has the groups in the demanded order: the rows of only the first few.
    pub(super) fn first_groups(
        &self,
        aggregate: &Aggregate,
        input: &Node,
        conditions: &[Expr],
        demand: &Demand,
    ) -> Option<Node> {
        let count =
            demand.most.clone().filter(|_| aggregate.sets.len() == 1 && self.may_replan(input))?;
        if aggregate.sets[0].len() != aggregate.keys.len() {
            return None;
        }
        let mut order = order_of_input(aggregate, demand);
        if demand.order.is_empty() {
            let first = aggregate.keys.first().filter(|it| it.1.is_plain());
            order
                .extend(first.map(|it| SortKey { expr: it.1.clone(), order: KeyOrder::ASCENDING }));
        }
        (1..=order.len().min(MAX_TRIED_PREFIXES)).rev().find_map(|length| {
            let keys = Vec::from_iter(order[..length].iter().map(|key| key.expr.clone()));
            let mut prefix =
                Demand { order: order[..length].to_vec(), rows: demand.rows, most: None };
            let planned = self.plan(input.clone(), conditions.to_vec(), &prefix);
            prefix.rows = Some(demand.rows? * self.rows_of_each(&keys, &planned));
            planned.estimate.ordered.then(|| {
                limited(Kind::FirstGroups { count: count.clone(), keys }, planned, &prefix)
            })
        })
    }

    /// The same where HAVING keeps only a `share` of the groups, so that no one knows how many are needed: the rows of
    /// all, in order. The groups then come in that order too, and are read only as far as they are asked for.
    pub(super) fn ordered_groups(
        &self,
        aggregate: &Aggregate,
        input: &Node,
        conditions: &[Expr],
        demand: &Demand,
        share: f64,
    ) -> Option<Node> {
        let (order, groups) = (order_of_input(aggregate, demand), demand.rows? / share.max(1e-9));
        let keys = Vec::from_iter(order.iter().map(|key| key.expr.clone()));
        if keys.is_empty()
            || !aggregate.keys.iter().all(|key| keys.contains(&key.1))
            || !aggregate.can_stream()
            || !self.may_replan(input)
        {
            return None;
        }
        let mut wanted = Demand { order, rows: Some(groups), most: None };
        let planned = self.plan(input.clone(), conditions.to_vec(), &wanted);
        wanted.rows = Some(groups * self.rows_of_each(&keys, &planned));
        let all = Kind::FirstGroups { count: Expr::NULL, keys };
        planned.estimate.ordered.then(|| limited(all, planned, &wanted))
    }

    /// Each arm gives its own first rows.
    pub(super) fn plan_append(
        &self,
        arms: Vec<Node>,
        conditions: Vec<Expr>,
        demand: &Demand,
    ) -> Node {
        let is_plain = demand.order.iter().all(|key| key.expr.is_plain());
        let plan_arm = |arm: Node| match &demand.most {
            Some(most) if !demand.order.is_empty() && is_plain && !arm.is_volatile() => {
                let keep = vec![most.clone(), Expr::NULL];
                let sorted =
                    self.plan_sort(demand.order.clone(), keep, arm, conditions.clone(), demand);
                limited(
                    Kind::Limit { count: most.clone(), offset: Expr::NULL, ties: Vec::new() },
                    sorted,
                    demand,
                )
            }
            _ => self.plan(arm, conditions.clone(), &demand.unordered()),
        };
        summed(Kind::Append, arms.into_iter().map(plan_arm).collect())
    }

    /// A condition on the partition's keys keeps or drops whole partitions, so it may come first.
    pub(super) fn plan_window(
        &self,
        window: Box<Window>,
        input: Node,
        conditions: Vec<Expr>,
        demand: &Demand,
    ) -> Node {
        let (mut filled, mut is_volatile) = (input.filled(), input.is_volatile());
        let kind = Kind::Window(window.clone());
        kind.add_filled_to(&mut filled);
        kind.each_expr(&mut |expr| is_volatile |= expr.is_volatile());
        let is_of_partition = |condition: &Expr| {
            let mut rest = condition.clone();
            let is_key = |part: &Expr| window.partition.contains(part) && part.is_plain();
            rest.replace(&mut |part| is_key(part).then_some(Expr::NULL));
            !is_volatile && !rest.reads_any(&filled) && self.keeps_groups_whole(condition, &is_key)
        };
        let (below, above): (Vec<_>, Vec<_>) = conditions.into_iter().partition(is_of_partition);
        // A window with no keys has no Sort of its own. All its rows are peers, however its input is sorted.
        let keys = window.sort_keys();
        if !matches!(&input.kind, Kind::Sort { keys: sorted, .. } if *sorted == keys) {
            return self.filtered(
                unordered(passing(kind, self.plan(input, below, &Demand::default()))),
                above,
            );
        }
        let (ordered, ties) = (
            keys.starts_with(&demand.order),
            Vec::from_iter(keys.iter().map(|it| it.expr.clone())),
        );
        let reach = window.calls.iter().try_fold(0, |most, call| Some(rows_ahead(call)?.max(most)));
        let numbered = above
            .iter()
            .find_map(|it| last_number(it, &window, &filled))
            .filter(|_| reach == Some(0));
        let rows = match &numbered {
            Some(count) => {
                self.estimator.oracle.size(Question::Count(count.clone())).or(Some(LIKELY_TIES))
            }
            None => demand.rows,
        };
        let most = numbered.or(demand.most.clone().filter(|_| ordered && above.is_empty()));
        let most = most.zip(reach).and_then(|(most, reach)| match reach {
            0 => Some(most),
            _ => rows_read(&most, &Expr::Constant(Value::Int(reach))),
        });
        let mut planned = match most.filter(|_| !is_volatile && ties.iter().all(Expr::is_plain)) {
            Some(count) => {
                let first =
                    Demand { order: Vec::new(), rows: rows.map(|it| it.max(1.0)), most: None };
                limited(
                    Kind::Limit { count, offset: Expr::NULL, ties },
                    self.plan(input, below, &first),
                    &first,
                )
            }
            None => self.plan(input, below, &Demand::default()),
        };
        planned.estimate.ordered = ordered && !demand.order.is_empty();
        self.filtered(passing(kind, planned), above)
    }
}

/// As much of the demanded order as is by the groups' keys.
fn order_of_input(aggregate: &Aggregate, demand: &Demand) -> Vec<SortKey> {
    let as_key = |key: &SortKey| {
        aggregate.keys.iter().find(|it| Some(it.0) == key.expr.as_slot())?;
        let expr = substitute(&key.expr, &aggregate.keys, &Slots::new())?;
        Some(SortKey { expr, order: key.order })
    };
    demand.order.iter().map_while(as_key).collect()
}

/// `count + offset`, where NULL is no limit and no offset, and without overflow.
pub(super) fn rows_read(count: &Expr, offset: &Expr) -> Option<Expr> {
    if *count == Expr::NULL || !count.is_plain() || !offset.is_plain() {
        return None;
    }
    let number = |number| Expr::Constant(Value::Int(number));
    let bounded = |expr: Expr| Operation::Least.of([expr, number(1 << 61)]);
    if *offset == Expr::NULL {
        return Some(count.clone());
    }
    let plus = Function::operator("+", Some(&Type::Int8), &Type::Int8).ok()?;
    let offset = Operation::Coalesce.of([offset.clone(), number(0)]);
    Some(Operation::Function(Box::new(plus)).of([bounded(count.clone()), bounded(offset)]))
}

/// An operator that stops reading `input` after about the demanded rows.
pub(super) fn limited(kind: Kind, input: Node, demand: &Demand) -> Node {
    let rows = input.estimate.rows.min(demand.rows.unwrap_or(f64::MAX));
    let share = if reads_all_first(&input) { 1.0 } else { rows / input.estimate.rows };
    let mut node = unordered(passing(kind, input));
    node.estimate.rows = rows;
    node.estimate.cost *= share.min(1.0);
    node
}

/// Whether all of a plan's input is read before its first row comes out.
pub(super) fn reads_all_first(node: &Node) -> bool {
    if let Kind::Fallback { .. } = node.kind {
        return reads_all_first(&node.inputs[0]);
    }
    matches!(node.kind, Kind::Sort { .. } | Kind::Aggregate(_) | Kind::Window(_))
        || node.inputs.iter().any(reads_all_first)
}

/// If the condition is like `row_number() OVER (ORDER BY ...) <= 40`: how many rows, and their peers, can meet it.
fn last_number(condition: &Expr, window: &Window, filled: &Slots) -> Option<Expr> {
    let is_number = |it: &Expr| {
        let mut calls = window.calls.iter().filter(|call| Some(call.output) == it.as_slot());
        calls.any(|call| matches!(call.function, WindowFunction::RowNumber | WindowFunction::Rank))
    };
    let (.., last) = condition.comparisons().find(|(number, test, last)| {
        let is_upper =
            matches!(test, Comparison::Less | Comparison::LessOrEqual | Comparison::Equal);
        is_upper && is_number(number) && last.is_plain() && !last.reads_any(filled)
    })?;
    window
        .partition
        .is_empty()
        .then(|| Operation::Greatest.of([last.clone(), Expr::Constant(Value::Int(0))]))
}

/// On how many rows after the current one's peers its value depends, if that is known.
fn rows_ahead(call: &WindowCall) -> Option<i64> {
    use WindowFunction::*;
    let count = |it: &Expr| it.as_constant()?.as_int().ok().filter(|count| *count >= 0);
    match call.function {
        RowNumber | Rank | DenseRank => Some(0),
        Lag => call.arguments.get(1).map_or(Some(1), count).map(|_| 0),
        Lead => call.arguments.get(1).map_or(Some(1), count),
        PercentRank | CumeDist | Ntile => None,
        FirstValue | LastValue | NthValue | Aggregate(_) => {
            matches!(call.frame.end, FrameEdge::Current | FrameEdge::Offset { preceding: true, .. })
                .then_some(0)
        }
    }
}
