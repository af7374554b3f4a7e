//! Moves conditions, and the wish for an order, down to the scans that can use them.

use tidepool_types::{KeyOrder, Value};

use super::assumptions::Question;
use super::estimate::Estimator;
use super::first_rows::{limited, reads_all_first, rows_read};
use super::guards::guarded;
use super::keys::list_length;
use super::{Demand, prune, simplify};
use crate::expr::{Expr, Operation, Slot, Slots};
use crate::node::{Aggregate, Cte, Estimate, Kind, Node, SetCall, SortKey, Subquery};
use crate::parse::with_room;
use crate::redo::Redo;

/// A guess at the rows of a function, a CTE or a virtual table.
const UNKNOWN_ROWS: f64 = 100.0;
/// A guess at the rounds of a recursion, and at the rows of each.
const LIKELY_ROUNDS: f64 = 10.0;
/// A larger CTE is not planned twice.
pub(super) const MAX_ESTIMATED_NODES: usize = 32;
/// Substituting into a condition must not make it grow without bound.
const MAX_CONDITION_SIZE: usize = 400;
/// Each is looked for among all the parts of each side of an OR.
const MOST_COMMON_PARTS: usize = 64;

pub struct Planner<'a> {
    /// As the binder left them.
    pub subqueries: &'a [Subquery],
    pub estimator: &'a Estimator<'a>,
    /// Whether any part of the statement does.
    pub locks_rows: bool,
    /// For as many of the CTEs as have been estimated.
    pub cte_rows: Vec<f64>,
    /// See [`super::guards::guarded_ctes`].
    pub guarded_ctes: Vec<bool>,
    pub effort: super::effort::Effort,
    /// While it looks for a plan to fall back on: see `fallback.rs`.
    pub passes_over_searches: std::cell::Cell<bool>,
}

impl Planner<'_> {
    /// A plan for the rows of `node` that meet `conditions`, none of which is volatile. A slot
    /// that `node` doesn't fill is constant for as long as it runs.
    pub(super) fn plan(&self, node: Node, mut conditions: Vec<Expr>, demand: &Demand) -> Node {
        if !self.effort.may_go_on() {
            return Node { estimate: Estimate { rows: 1.0, cost: 1.0, ordered: true }, ..node };
        }
        let guards = match node.kind {
            // These run nothing by themselves, or hand such conditions on.
            Kind::Unit
            | Kind::Scan(_)
            | Kind::Filter(_)
            | Kind::Project(_)
            | Kind::Lock(_)
            | Kind::Sort { .. }
            | Kind::With { .. } => Vec::new(),
            _ => self.take_guards(&mut conditions, [&node].into_iter()),
        };
        guarded(with_room(|| self.plan_node(node, conditions, demand)), guards)
    }

    /// Each in its turn, since one may read those before it.
    pub(super) fn estimate_cte(&mut self, cte: &Cte) {
        let mut nodes = 0;
        cte.node.for_each(&mut |_| nodes += 1);
        let rows = if cte.outputs.is_empty() {
            // The last round of a recursion has no tree of its own.
            LIKELY_ROUNDS
        } else if nodes > MAX_ESTIMATED_NODES {
            UNKNOWN_ROWS
        } else {
            self.try_out(&cte.node, &cte.outputs, None).estimate.rows
        };
        self.cte_rows.push(rows);
    }

    /// A plan for a copy of the tree.
    fn try_out(&self, tree: &Node, outputs: &[Slot], rows: Option<f64>) -> Node {
        let mut node = tree.clone();
        prune::prune(&mut node, &outputs.iter().copied().collect());
        _ = simplify::simplify_tree(&mut node);
        self.estimator.oracle.decide_tree(&mut node);
        self.plan(node, Vec::new(), &Demand { rows, ..Demand::default() })
    }

    /// How many rows to plan a cursor for, if that spares its first row the wait for a sort.
    pub(super) fn rows_for_cursor(&self, root: &Node, outputs: &[Slot]) -> Option<f64> {
        let (mut nodes, mut sorts) = (0, false);
        root.for_each(&mut |it| {
            nodes += 1;
            sorts |= matches!(it.kind, Kind::Sort { .. });
        });
        // Each order of joins has its own estimate, so all the rows of one plan may pass for a part of another's.
        let share = self.estimator.preferences().cursor_share;
        if !sorts || share >= 1.0 || nodes > MAX_ESTIMATED_NODES {
            return None;
        }
        let whole = Some(self.try_out(root, outputs, None)).filter(reads_all_first)?;
        let rows = (whole.estimate.rows * share).max(1.0);
        (!reads_all_first(&self.try_out(root, outputs, Some(rows)))).then_some(rows)
    }

    fn rows_of_call(&self, call: &SetCall) -> f64 {
        let oracle = &self.estimator.oracle;
        let known = match (&call.call, call.call.arguments()) {
            _ if !call.returns_set => Some(1.0),
            (Expr::Apply(Operation::Function(it), _), [list]) if it.name == "unnest" => {
                Some(list_length(list, oracle))
            }
            (Expr::Apply(Operation::Function(it), _), [from, to])
                if it.name == "generate_series" =>
            {
                oracle.size(Question::Span(from.clone(), to.clone()))
            }
            _ => None,
        };
        known.unwrap_or(UNKNOWN_ROWS)
    }

    fn plan_node(&self, mut node: Node, mut conditions: Vec<Expr>, exact: &Demand) -> Node {
        let (plain, demand) = (Demand::default(), &exact.open_ended());
        let is_false = |it: &Expr| it.as_constant().is_some_and(|it| !it.is_true());
        if let Kind::Scan(scan) = &node.kind
            && !scan.has_condition_as_key()
        {
            conditions = super::negation::without_negations(conditions);
        }
        match std::mem::take(&mut node.kind) {
            scan @ Kind::Scan(_) if conditions.iter().any(is_false) => {
                conditions.retain(|it| !is_false(it));
                let none = Kind::Limit {
                    count: Expr::Constant(Value::Int(0)),
                    offset: Expr::NULL,
                    ties: Vec::new(),
                };
                let estimate = Estimate { rows: 1.0, cost: 1.0, ordered: true };
                Node { estimate, ..none.over([self.plan(scan.over([]), conditions, &plain)]) }
            }
            Kind::Scan(scan) if let Some(partitions) = scan.of.partitions.clone() => {
                self.plan_partitions(&scan, &partitions, conditions, demand)
            }
            Kind::Scan(scan) => self.plan_scan(*scan, conditions, demand),
            Kind::Filter(own) => self.plan_filter(own, node.inputs.remove(0), conditions, exact),
            Kind::Join(join) => self.plan_join(join, node.inputs, conditions, demand),
            Kind::Aggregate(aggregate) => {
                self.plan_aggregate(aggregate, node.inputs.remove(0), conditions, exact)
            }
            Kind::Project(columns) => {
                let (below, above) = substitute_all(conditions, &columns, &Slots::new());
                let order = demand.order.iter().map(|key| {
                    Some(SortKey {
                        expr: substitute(&key.expr, &columns, &Slots::new())?,
                        order: key.order,
                    })
                });
                let Some(order) = order.collect() else {
                    let input = self.plan(node.inputs.remove(0), below, &plain);
                    return self.filtered(unordered(passing(Kind::Project(columns), input)), above);
                };
                let may_stop = above.is_empty() && !columns.iter().any(|it| it.1.is_volatile());
                let most = exact.most.clone().filter(|_| may_stop);
                let input = self.plan(
                    node.inputs.remove(0),
                    below,
                    &Demand { order, rows: demand.rows, most },
                );
                self.filtered(passing(Kind::Project(columns), input), above)
            }
            Kind::Sort { keys, keep } => {
                self.plan_sort(keys, keep, node.inputs.remove(0), conditions, exact)
            }
            Kind::Window(window) => {
                self.plan_window(window, node.inputs.remove(0), conditions, exact)
            }
            Kind::Limit { count, offset, ties } => {
                let guess = |expr: &Expr| {
                    let known = || self.estimator.oracle.size(Question::Count(expr.clone()));
                    (*expr != Expr::NULL).then(|| known().unwrap_or(10.0).max(1.0))
                };
                let wanted = Demand {
                    order: Vec::new(),
                    rows: guess(&count).map(|it| it + guess(&offset).unwrap_or(0.0)),
                    most: rows_read(&count, &offset).filter(|_| ties.is_empty()),
                };
                let mut input = self.plan(node.inputs.remove(0), Vec::new(), &wanted);
                if ties.is_empty() && count.is_plain() && offset.is_plain() {
                    bound_sort(&mut input, vec![count.clone(), offset.clone()]);
                }
                let rows = input.estimate.rows.min(guess(&count).unwrap_or(f64::MAX));
                let mut limited = limited(Kind::Limit { count, offset, ties }, input, &wanted);
                limited.estimate.rows = rows;
                self.filtered(limited, conditions)
            }
            // The arms have rows that the result lacks, on which a condition must not fail.
            kind @ Kind::SetOperation { .. } => {
                let filled = node.filled();
                let (below, above): (Vec<_>, _) = conditions
                    .into_iter()
                    .partition(|it| it.is_plain() && is_leakproof(it, &filled));
                let arms = node.inputs.into_iter().map(|arm| self.plan(arm, below.clone(), &plain));
                self.filtered(summed(kind, arms.collect()), above)
            }
            Kind::Distinct(keys) => {
                let keyed: Slots = keys.iter().filter_map(Expr::as_slot).collect();
                let others = &node.inputs[0].filled() - &keyed;
                let is_key = |part: &Expr| keys.contains(part);
                let (below, above) = (conditions.into_iter())
                    .partition(|it| !it.reads_any(&others) && self.keeps_groups_whole(it, &is_key));
                let input = self.plan(node.inputs.remove(0), below, &demand.unordered());
                self.filtered(unordered(passing(Kind::Distinct(keys), input)), above)
            }
            Kind::Lock(mut lock) => {
                conditions.iter().for_each(|it| lock.repeat(Redo::Check(it.clone())));
                let input = self.plan(node.inputs.remove(0), conditions, &demand.unordered());
                unordered(passing(Kind::Lock(lock), input))
            }
            Kind::Barrier => {
                let guarded = node.filled();
                let (below, above): (_, Vec<_>) =
                    conditions.into_iter().partition(|it| is_leakproof(it, &guarded));
                self.filtered(self.plan(node.inputs.remove(0), below, demand), above)
            }
            with @ Kind::With { .. } => {
                passing(with, self.plan(node.inputs.remove(0), conditions, exact))
            }
            Kind::Append => self.plan_append(node.inputs, conditions, exact),
            kind => {
                let inputs =
                    node.inputs.into_iter().map(|input| self.plan(input, Vec::new(), &plain));
                let mut node = summed(kind, inputs.collect());
                if node.inputs.is_empty() {
                    let rows = match &node.kind {
                        Kind::Unit => 1.0,
                        Kind::Values { rows, .. } => rows.len() as f64,
                        Kind::Functions { calls, .. } => {
                            calls.iter().map(|it| self.rows_of_call(it)).fold(1.0, f64::max)
                        }
                        Kind::ReadCte { id, .. } => {
                            self.cte_rows.get(*id).copied().unwrap_or(UNKNOWN_ROWS)
                        }
                        _ => UNKNOWN_ROWS,
                    };
                    node.estimate =
                        Estimate { rows, cost: rows, ordered: matches!(node.kind, Kind::Unit) };
                }
                self.filtered(node, conditions)
            }
        }
    }

    pub(super) fn filtered(&self, input: Node, mut conditions: Vec<Expr>) -> Node {
        if conditions.is_empty() {
            return input;
        }
        conditions.sort_by_key(Expr::may_wait);
        let rows = (input.estimate.rows * self.estimator.selectivity(&conditions)).max(1.0);
        let mut node = passing(Kind::Filter(conditions), input);
        node.estimate.rows = rows;
        node
    }

    fn plan_filter(
        &self,
        own: Vec<Expr>,
        mut input: Node,
        conditions: Vec<Expr>,
        demand: &Demand,
    ) -> Node {
        let (mut pushed, mut volatile) = (Vec::new(), Vec::new());
        for condition in self.join_subqueries(own, &mut input, &conditions) {
            if condition.is_volatile() {
                volatile.push(condition);
            } else {
                pushed.extend(common_parts(&condition));
                pushed.push(condition);
            }
        }
        pushed.extend(conditions);
        let demand = if volatile.is_empty() { demand } else { &demand.open_ended() };
        self.filtered(self.plan(input, pushed, demand), volatile)
    }

    fn plan_aggregate(
        &self,
        aggregate: Aggregate,
        input: Node,
        conditions: Vec<Expr>,
        demand: &Demand,
    ) -> Node {
        let (below, above) = if aggregate.sets.len() == 1 && !aggregate.keys.is_empty() {
            let calls = aggregate.calls.iter().map(|call| call.output);
            let computed = calls.chain(aggregate.groupings.iter().map(|it| it.0)).collect();
            let is_key =
                |part: &Expr| aggregate.keys.iter().any(|key| Some(key.0) == part.as_slot());
            let (whole, splitting): (_, Vec<_>) =
                conditions.into_iter().partition(|it| self.keeps_groups_whole(it, &is_key));
            let (below, mut above) = substitute_all(whole, &aggregate.keys, &computed);
            above.extend(splitting);
            (below, above)
        } else {
            (Vec::new(), conditions)
        };
        let input = match self.extreme_rows(&aggregate, &input) {
            Some(few) => few,
            None => {
                let mut calls =
                    aggregate.calls.iter().flat_map(|it| it.arguments.iter().chain(&it.filter));
                let may_stop = !calls.any(Expr::is_volatile)
                    && !aggregate.keys.iter().any(|it| it.1.is_volatile());
                let few = match &above[..] {
                    _ if !may_stop => None,
                    [] => self.first_groups(&aggregate, &input, &below, demand),
                    _ if demand.rows.is_none() => None,
                    having => {
                        let share = self.estimator.selectivity(having);
                        self.ordered_groups(&aggregate, &input, &below, demand, share)
                    }
                };
                let all = self.plan(input, below, &Demand::default());
                few.filter(|it| it.estimate.cost < all.estimate.cost).unwrap_or(all)
            }
        };
        let groups = self.estimator.distinct(aggregate.keys.iter().map(|key| &key.1));
        let rows =
            groups.unwrap_or(input.estimate.rows / 10.0).clamp(1.0, input.estimate.rows.max(1.0));
        let ordered = !above.is_empty() && input.kind.orders_groups();
        let mut node = passing(Kind::Aggregate(aggregate), input);
        node.estimate = Estimate { rows, ordered, ..node.estimate };
        self.filtered(node, above)
    }

    /// If there are only `min` and `max`, each of something that an index has in order, then one
    /// row for each is input enough.
    fn extreme_rows(&self, aggregate: &Aggregate, input: &Node) -> Option<Node> {
        let (mut nodes, mut is_simple) = (0, true);
        input.for_each(&mut |it| {
            nodes += 1;
            is_simple &= matches!(
                it.kind,
                Kind::Scan(_) | Kind::Filter(_) | Kind::Project(_) | Kind::Append | Kind::Barrier
            );
        });
        if !aggregate.keys.is_empty()
            || aggregate.calls.is_empty()
            || !is_simple
            || !self.effort.may_try_more()
            || nodes > 8 * MAX_ESTIMATED_NODES
            || input.is_volatile()
        {
            return None;
        }
        let mut arms = Vec::new();
        for call in &aggregate.calls {
            let ("min" | "max", [argument], None) =
                (call.function.name, &call.arguments[..], &call.filter)
            else {
                return None;
            };
            let order = KeyOrder { descending: call.function.name == "max", nulls_first: false };
            let demand = Demand {
                order: vec![SortKey { expr: argument.clone(), order }],
                rows: Some(1.0),
                most: Some(Expr::Constant(Value::Int(1))),
            };
            if !argument.is_plain() {
                return None;
            }
            let first =
                self.plan(input.clone(), vec![argument.clone().null_test().negated()], &demand);
            if !first.estimate.ordered {
                arms.push(Some(first).filter(takes_first_of_each)?);
                continue;
            }
            let limit = Kind::Limit {
                count: Expr::Constant(Value::Int(1)),
                offset: Expr::NULL,
                ties: Vec::new(),
            };
            let estimate =
                Estimate { rows: 1.0, cost: demand.cost_of(first.estimate), ordered: false };
            arms.push(Node { estimate, ..limit.over([first]) });
        }
        Some(if arms.len() == 1 { arms.remove(0) } else { summed(Kind::Append, arms) })
    }
}

/// Whether it only compares the `guarded` slots, and so can't give their values away in an error.
fn is_leakproof(expr: &Expr, guarded: &Slots) -> bool {
    let Expr::Apply(operation, arguments) = expr else { return true };
    !expr.reads_any(guarded)
        || is_harmless(operation) && arguments.iter().all(|it| is_leakproof(it, guarded))
}

/// Whether it can't fail, whatever its operands.
pub(super) fn is_harmless(operation: &Operation) -> bool {
    match operation {
        Operation::Compare(_) | Operation::And | Operation::Or | Operation::Not => true,
        Operation::IsNull | Operation::Is(_) | Operation::InSorted => true,
        Operation::Quantified { test, .. } => matches!(**test, Operation::Compare(_)),
        Operation::Cast(cast) => cast.is_identity(),
        _ => false,
    }
}

/// An operator that gives about its input's rows, in their order.
pub(super) fn passing(kind: Kind, input: Node) -> Node {
    Node { estimate: input.estimate, ..kind.over([input]) }
}

pub(super) fn unordered(mut node: Node) -> Node {
    node.estimate.ordered = false;
    node
}

pub(super) fn summed(kind: Kind, inputs: Vec<Node>) -> Node {
    let total = |part: fn(&Estimate) -> f64| inputs.iter().map(|input| part(&input.estimate)).sum();
    let estimate =
        Estimate { rows: total(|it| it.rows), cost: total(|it| it.cost), ordered: false };
    Node { estimate, ..kind.over(inputs) }
}

/// `(a AND b) OR (a AND c)` also says `a`, which may be the condition of a join.
fn common_parts(condition: &Expr) -> Vec<Expr> {
    let Expr::Apply(Operation::Or, choices) = condition else { return Vec::new() };
    let mut common = choices[0].clone().into_conjuncts();
    let is_join = |it: &Expr| it.arguments().iter().all(|side| side.as_slot().is_some());
    common.retain(|part| part.is_plain() && is_join(part));
    common.truncate(MOST_COMMON_PARTS);
    for choice in &choices[1..] {
        if !common.is_empty() {
            let parts = choice.clone().into_conjuncts();
            common.retain(|part| parts.contains(part));
        }
    }
    common
}

/// Whether it is a UNION ALL that reads only the first rows of each arm.
fn takes_first_of_each(node: &Node) -> bool {
    match node.kind {
        Kind::Project(_) => takes_first_of_each(&node.inputs[0]),
        Kind::Append => node
            .inputs
            .iter()
            .all(|arm| matches!(arm.kind, Kind::Limit { .. }) && !reads_all_first(arm)),
        _ => false,
    }
}

/// Tells a sort just under a LIMIT how few rows it need keep.
pub(super) fn bound_sort(node: &mut Node, bound: Vec<Expr>) {
    match &mut node.kind {
        Kind::Project(_) => bound_sort(&mut node.inputs[0], bound),
        Kind::Sort { keep, .. } => *keep = bound,
        _ => {}
    }
}

/// `expr` in terms of what `columns` are computed from, unless it reads any of `opaque`.
pub(super) fn substitute(expr: &Expr, columns: &[(Slot, Expr)], opaque: &Slots) -> Option<Expr> {
    let source =
        |slot: Slot| columns.iter().find(|column| column.0 == slot).map(|column| &column.1);
    // A subquery reads slots itself, not through its arguments.
    let is_fixed = |slot| {
        source(slot)
            .is_some_and(|it| !it.is_plain() || (expr.has_subquery() && *it != Expr::Slot(slot)))
    };
    if expr.reads(is_fixed) || expr.reads_any(opaque) {
        return None;
    }
    let mut substituted = expr.clone();
    substituted.replace(&mut |part| source(part.as_slot()?).cloned());
    (substituted.size() <= MAX_CONDITION_SIZE.max(expr.size())).then_some(substituted)
}

/// The conditions that can go below, rewritten, and those that can't.
fn substitute_all(
    conditions: Vec<Expr>,
    columns: &[(Slot, Expr)],
    opaque: &Slots,
) -> (Vec<Expr>, Vec<Expr>) {
    let (mut below, mut above) = (Vec::new(), Vec::new());
    for condition in conditions {
        match substitute(&condition, columns, opaque) {
            Some(substituted) => below.push(substituted),
            None => above.push(condition),
        }
    }
    (below, above)
}
