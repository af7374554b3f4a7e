//! Aggregates, sorts and windows among workers.

use super::Appetite;
use super::spread::{Part, Place, Spreader};
use crate::execute::come_together;
use crate::expr::Expr;
use crate::node::{Aggregate, AggregateCall, Kind, Node, Phase, Route};
use crate::plan::rewrite::passing;

impl Spreader<'_, '_> {
    /// Either each group's rows are brought to one worker, or each worker groups its own and the states are.
    pub(super) fn spread_aggregate(&mut self, mut node: Node, appetite: Appetite) -> Part {
        let is_lazy = super::appetite_for(&node, 0, appetite) == Some(Appetite::First);
        self.compute_subqueries_first(&mut node);
        let work = super::survey::own_work(&node, &self.serial.subqueries);
        let input = self.spread_input(&mut node, appetite);
        self.serve_subqueries(&node.kind, None);
        let Kind::Aggregate(aggregate) = &node.kind else { unreachable!("it was matched") };
        let is_divisible = |call: &AggregateCall| {
            call.order.is_empty() && call.function.accumulator().is_some_and(|it| it.is_divisible())
        };
        let ignores_order =
            |call: &AggregateCall| is_divisible(call) || call.distinct || !call.order.is_empty();
        let input = if aggregate.calls.iter().all(ignores_order) && !is_lazy {
            input.in_any_order()
        } else {
            input
        };
        let input = self.evened_out(input, work);

        let in_every_set = |at: &usize| aggregate.sets.iter().all(|set| set.contains(at));
        let common = (0..aggregate.keys.len()).filter(in_every_set).map(|at| &aggregate.keys[at]);
        let (slots, keys): (Vec<_>, Vec<_>) =
            common.filter(|key| key.1.is_plain()).cloned().unzip();
        let least_groups =
            keys.iter().filter_map(|key| self.estimator.distinct([key])).fold(1.0, f64::max);
        let rows = input.node.estimate.rows;
        // Each value of a DISTINCT call must be counted by just one worker.
        let mut distinct =
            aggregate.calls.iter().filter(|call| call.distinct).map(|call| &call.arguments);
        let counted = distinct.next().cloned();
        let may_divide = aggregate.calls.iter().all(is_divisible)
            && distinct.all(|other| Some(other) == counted.as_ref())
            && counted.iter().flatten().all(Expr::is_plain);
        let is_better_whole = match counted {
            Some(_) => least_groups >= 8.0 * self.workers,
            None => {
                least_groups * self.workers > rows / 2.0
                    && !self.is_small(least_groups)
                    && !self.estimator.parallelism().is_forced
                    && !come_together(&Vec::from_iter(&keys), &input.node)
            }
        };

        let mut input = if input.dealt_by(&keys).is_some() {
            input
        } else if input.is_spread() && may_divide && (keys.is_empty() || !is_better_whole) {
            // Else each worker would make nearly a group of each row, for each of the sets.
            let is_many = |key: &&Expr| {
                let values = self.estimator.distinct([*key]).filter(|it| !self.is_small(*it));
                aggregate.sets.len() > 1 && values.is_some_and(|it| it * self.workers > rows / 8.0)
            };
            let finest =
                aggregate.keys.iter().map(|key| &key.1).find(is_many).map(|key| vec![key.clone()]);
            let route =
                counted.or(finest).filter(|it| input.dealt_by(it).is_none()).map(Route::Hash);
            let input = route.into_iter().fold(input, |it, route| self.exchange(it, route));
            return self.in_two_phases(input, node);
        } else if !keys.is_empty()
            && input.may_move()
            && (input.is_spread() || !self.is_small(work / self.workers))
        {
            self.exchange(input, Route::Hash(keys.clone()))
        } else {
            self.at_first(input)
        };
        if let Some(positions) = input.dealt_by(&keys) {
            input.place = Place::Spread(
                positions.into_iter().map(|at| vec![Expr::Slot(slots[at])]).collect(),
            );
        }
        let is_ordered = is_lazy && !input.is_spread();
        Part { is_ordered, ..input.below(node).in_any_order() }
    }

    /// In a node of their own, which may have its rows dealt by other keys than those of the groups.
    fn compute_subqueries_first(&mut self, node: &mut Node) {
        let Kind::Aggregate(Aggregate { keys, calls, .. }) = &mut node.kind else { return };
        let unfiltered =
            calls.iter_mut().filter(|call| call.filter.is_none() && call.order.is_empty());
        let mut columns = Vec::new();
        for expr in
            keys.iter_mut().map(|key| &mut key.1).chain(unfiltered.flat_map(|it| &mut it.arguments))
        {
            if expr.any(&mut |it| {
                it.subquery().is_some_and(|id| self.serial.subqueries[id].correlated)
            }) {
                let slot = self.new_slot("subquery");
                columns.push((slot, std::mem::replace(expr, Expr::Slot(slot))));
            }
        }
        if !columns.is_empty() {
            let mut project = passing(Kind::Project(columns), node.inputs.remove(0));
            let moved = project.kind.subqueries();
            project.read_ahead.extend(
                node.read_ahead.extract_if(.., |it| it.0.is_some_and(|id| moved.contains(&id))),
            );
            project.keys_ahead.extend(node.keys_ahead.extract_if(.., |id| moved.contains(id)));
            node.inputs.push(project);
        }
    }

    fn in_two_phases(&mut self, input: Part, mut node: Node) -> Part {
        let (set, estimate) = (self.new_slot("set"), node.estimate);
        let Kind::Aggregate(partial) = &mut node.kind else { unreachable!("it was matched") };
        let of_states = |call: &AggregateCall| {
            let arguments = vec![Expr::Slot(call.output)];
            AggregateCall { arguments, filter: None, distinct: false, ..call.clone() }
        };
        let last = Aggregate {
            keys: partial.keys.iter().map(|key| (key.0, Expr::Slot(key.0))).collect(),
            calls: partial.calls.iter().map(of_states).collect(),
            sets: partial.sets.clone(),
            groupings: std::mem::take(&mut partial.groupings),
            shares_input_slots: true,
            phase: Phase::Final(set),
        };
        partial.phase = Phase::Partial(set);
        let keys = Vec::from_iter(last.keys.iter().map(|key| key.1.clone()));
        let route = if keys.is_empty() { Route::First } else { Route::Hash(keys) };
        let states = self.exchange(input.below(node).in_any_order(), route);
        states.below(Node { estimate, ..Kind::Aggregate(last).over([]) })
    }

    /// Rows that agree in `together` are first brought to one worker, where that is possible.
    pub(super) fn spread_sort(
        &mut self,
        mut node: Node,
        appetite: Appetite,
        together: &[Expr],
    ) -> Part {
        let is_needless = matches!(node.kind, Kind::Presorted(_));
        if is_needless && appetite != Appetite::First {
            release_order(&mut node.inputs[0]);
        }
        let mut input = self.spread_input(&mut node, appetite);
        let (Kind::Sort { keys, .. } | Kind::Presorted(keys)) = &node.kind else {
            unreachable!("it was matched")
        };
        let keys = keys.clone();
        if is_needless && (input.is_ordered && !input.is_spread() || input.order.starts_with(&keys))
        {
            return input;
        } else if is_needless {
            node.kind = Kind::Sort { keys: keys.clone(), keep: Vec::new() };
        }
        input = input.in_any_order();
        let is_worth_moving =
            input.is_spread() || !self.is_small(input.node.estimate.rows / self.workers);
        if !together.is_empty() && input.dealt_by(together).is_none() && is_worth_moving {
            input = self.exchange(input, Route::Hash(together.to_vec()));
        }
        let order = if input.is_spread() { keys } else { Vec::new() };
        Part { order, is_ordered: true, ..input.below(node) }
    }

    /// For a window or DISTINCT ON, which each take the sorted rows of one group at a time.
    pub(super) fn spread_by_groups(&mut self, mut node: Node, appetite: Appetite) -> Part {
        let mut keys = match &node.kind {
            Kind::Window(window) => window.partition.clone(),
            Kind::Distinct(keys) => keys.clone(),
            _ => unreachable!("it was matched"),
        };
        keys.retain(Expr::is_plain);
        let input = match node.inputs[0].kind {
            Kind::Sort { .. } | Kind::Presorted(_) => {
                self.spread_sort(node.inputs.remove(0), appetite, &keys)
            }
            _ => self.spread_input(&mut node, appetite),
        };
        self.serve_subqueries(&input.node.kind, None);
        let input = if input.dealt_by(&keys).is_some() {
            input
        } else if input.is_spread() && !keys.is_empty() {
            self.exchange(input, Route::Hash(keys))
        } else {
            self.at_first(input)
        };
        input.below(node)
    }
}

/// Lets the scan be shared whose order has stood in for a sort, unless something on the way relies on it too.
fn release_order(node: &mut Node) {
    match &mut node.kind {
        Kind::Scan(scan) => scan.keeps_order = false,
        Kind::Partitions(_) => node.inputs.iter_mut().for_each(release_order),
        Kind::Filter(_) | Kind::Project(_) | Kind::Join(_) => {
            crate::parse::with_room(|| release_order(&mut node.inputs[0]));
        }
        _ => {}
    }
}
