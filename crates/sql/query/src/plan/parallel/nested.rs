//! Subqueries, CTEs and the right sides of nested loops, among workers.
//!
//! What is run for each row is run by the worker that has the row. Where one pass over its tables is cheaper than all those
//! runs, the workers share that pass, and deal its rows and the outer ones by the same key.

use super::spread::{Part, Place, Spreader};
use super::{Appetite, appetite_of};
use crate::expr::{Expr, Slots};
use crate::node::{Cte, JoinMethod, Kind, Node, Repeated, Route, Subquery, Threshold};
use crate::parse::{with_deep_stack, with_room};
use crate::plan::unbinding::{Unbound, limits_input};

/// Estimates after a few joins are often too low by this much.
const FEARED_ERROR: f64 = 100.0;

/// The rows that some trees are run for, while it is still open where those go.
pub(super) struct Outer {
    part: Option<Part>,
    filled: Slots,
    /// What they have been dealt by, for one of the trees.
    keys: Vec<Expr>,
    /// How many of them to be ready for.
    most_rows: f64,
}

impl Spreader<'_, '_> {
    /// `node` is to have `input` as its first. Any that it still has are run for each row.
    pub(super) fn ready_for_each_row(
        &mut self,
        mut input: Part,
        node: &mut Node,
        appetite: Appetite,
        work: f64,
    ) -> Part {
        let mut is_dear = !node.inputs.is_empty();
        node.kind.each_expr(&mut |expr| is_dear |= expr.may_wait());
        if appetite == Appetite::First && is_dear {
            // Only one worker can know when there are rows enough.
            input = Part { is_ordered: true, ..self.at_first(input) };
        }
        let mut filled = input.node.filled();
        node.inputs.iter().for_each(|inner| filled = &filled - &inner.filled());
        let is_lookup =
            matches!(&node.kind, Kind::Join(it) if matches!(it.method, JoinMethod::Lookup));
        let most_rows = input.node.estimate.rows * if is_lookup { 1.0 } else { FEARED_ERROR };
        let mut outer = Outer { filled, part: Some(input), keys: Vec::new(), most_rows };
        node.inputs
            .iter_mut()
            .for_each(|inner| self.serve_inner(inner, false, &mut Some(&mut outer)));
        if let (Kind::Join(join), Some(Kind::Repeated(_)), true) =
            (&mut node.kind, node.inputs.first().map(|it| &it.kind), is_lookup)
        {
            (join.method, node.read_ahead) = (JoinMethod::Nested, vec![(None, 1)]);
        }
        self.serve_subqueries(&node.kind, Some(&mut outer));
        let input = outer.part.expect("it is always put back");
        if outer.keys.is_empty() { self.evened_out(input, work) } else { input }
    }

    /// Readies the subqueries of one node, for whichever workers will run it.
    pub(super) fn serve_subqueries(&mut self, kind: &Kind, mut outer: Option<&mut Outer>) {
        for id in kind.subqueries() {
            if self.met_subqueries.contains(&id) {
                continue;
            }
            self.met_subqueries.push(id);
            let mut subquery = with_deep_stack(|| self.serial.subqueries[id].clone());
            let mut node = std::mem::take(&mut subquery.node);
            if subquery.correlated {
                let is_only_user = self.findings.subquery_users.get(&id) == Some(&1);
                self.serve_inner(
                    &mut node,
                    false,
                    &mut outer.as_deref_mut().filter(|_| is_only_user),
                );
            } else {
                let part = self.spread(node, appetite_of(&subquery));
                node = self.everywhere(part);
            }
            self.fragment.subqueries[id] = Subquery { node, ..subquery };
        }
    }

    /// For a tree that any worker may run, any number of times. `is_limited` says that only its first rows are read.
    pub(super) fn serve_inner(
        &mut self,
        node: &mut Node,
        is_limited: bool,
        outer: &mut Option<&mut Outer>,
    ) {
        while let Kind::With { .. } | Kind::Presorted(_) = node.kind {
            *node = node.inputs.remove(0);
        }
        if let Some((picking, all_rows)) = self.share_pass(node, is_limited, outer) {
            if let Kind::Repeated(_) = node.kind {
                *node = node.inputs.remove(0);
            }
            node.for_each(&mut |part| self.serve_subqueries(&part.kind, None));
            let probe = std::mem::take(node);
            *node = Node {
                estimate: probe.estimate,
                ..Kind::Repeated(picking).over([probe, all_rows])
            };
            return;
        }
        self.serve_subqueries(&node.kind, None);
        let is_limited = match node.kind {
            Kind::Repeated(_) => return,
            Kind::Partitions(_) => {
                return node.for_each(&mut |it| self.serve_subqueries(&it.kind, None));
            }
            Kind::ReadCte { .. } => {
                let part = self.spread_cte_reader(std::mem::take(node), Appetite::All);
                return *node = reread(self.everywhere(part), None);
            }
            _ => limits_input(node, is_limited),
        };
        for input in &mut node.inputs {
            with_room(|| self.serve_inner(input, is_limited, outer));
        }
    }

    /// If it may pay: all the rows that a tree could give for the outer rows at hand, and what picks those of one.
    fn share_pass(
        &mut self,
        node: &Node,
        is_limited: bool,
        outer: &mut Option<&mut Outer>,
    ) -> Option<(Repeated, Node)> {
        let has_no_key = matches!(node.kind, Kind::Repeated(_));
        let unbound =
            (has_no_key || outer.is_some()).then(|| self.estimator.unbind(node, is_limited))??;
        let least_rows = unbound.break_even(node.estimate.rows)
            * self.estimator.parallelism().reluctance.min(1.0);
        if !has_no_key && outer.as_ref().is_none_or(|it| it.most_rows < least_rows) {
            return None;
        }
        let Unbound { all_rows, picking, order, .. } = unbound;
        if self.is_small(all_rows.estimate.cost) {
            return Some((picking, all_rows.sorted(order)));
        }
        let pairs = outer.as_mut().map_or(Vec::new(), |it| self.deal_outer(it, &picking.keys));
        if pairs.is_empty() && !has_no_key {
            return None;
        }
        let (mut rows, mut route, mut condition) =
            (self.spread(all_rows, Appetite::All), Route::Everyone, None);
        if let Some(dealt) =
            outer.as_mut().and_then(|it| it.part.as_mut()).filter(|_| !pairs.is_empty())
        {
            self.add_filters(
                &mut dealt.node,
                &mut rows.node,
                pairs.iter().map(|it| (&it.1, &it.0)),
                false,
            );
            let Kind::Exchange(exchange) = &mut dealt.node.kind else {
                unreachable!("it was dealt")
            };
            let tally = *exchange.tally.get_or_insert_with(|| self.new_number());
            condition = Some(Threshold { tally, rows: least_rows as u64 }).filter(|_| !has_no_key);
            route = Route::Hash(pairs.into_iter().map(|pair| pair.0).collect());
        }
        rows.order = if rows.is_spread() { order.clone() } else { Vec::new() };
        rows.node = Node { estimate: rows.node.estimate, ..rows.node.sorted(order) };
        Some((picking, reread(self.exchange(rows, route).node, condition)))
    }

    /// Each pair is a key of a table and one of the outer row. Returns those that the outer rows are then dealt by.
    fn deal_outer(&mut self, outer: &mut Outer, pairs: &[(Expr, Expr)]) -> Vec<(Expr, Expr)> {
        if outer.keys.is_empty() && outer.part.as_ref().is_some_and(Part::may_move) {
            let keys =
                pairs.iter().map(|pair| &pair.1).filter(|key| key.slots().is_subset(&outer.filled));
            outer.keys = keys.cloned().collect();
            let part = outer.part.take_if(|_| !outer.keys.is_empty());
            let dealt = part.map(|part| self.exchange(part, Route::Hash(outer.keys.clone())));
            outer.part = outer.part.take().or(dealt);
        }
        let pair_with = |key: &Expr| pairs.iter().find(|pair| pair.1 == *key).cloned();
        outer.keys.iter().map(pair_with).collect::<Option<_>>().unwrap_or_default()
    }

    /// Each worker keeps the rows of a CTE that it has made itself.
    pub(super) fn spread_cte_reader(&mut self, node: Node, appetite: Appetite) -> Part {
        let Kind::ReadCte { id, outputs, .. } = &node.kind else { unreachable!("it was matched") };
        if !self.met_ctes.contains_key(id) {
            let mut cte = with_deep_stack(|| self.serial.ctes[*id].clone());
            let part = self.spread(std::mem::take(&mut cte.node), appetite);
            let part = if part.is_ordered && part.is_spread() { self.at_first(part) } else { part };
            self.met_ctes.insert(*id, (part.place, part.is_ordered));
            self.fragment.ctes[*id] = Cte { node: part.node, ..cte };
        }
        let (mut place, is_ordered) = self.met_ctes[id].clone();
        if let Place::Spread(dealt) = &mut place {
            for equal in dealt {
                let columns = self.serial.ctes[*id].outputs.iter().zip(outputs);
                let copies = columns.filter(|it| equal.contains(&Expr::Slot(*it.0)));
                *equal = copies.map(|it| Expr::Slot(*it.1)).collect();
            }
        }
        Part { is_ordered, ..Part::unordered(node, place) }
    }
}

fn reread(mut node: Node, condition: Option<Threshold>) -> Node {
    if let Kind::Exchange(exchange) = &mut node.kind {
        (exchange.is_reread, exchange.condition) = (true, condition);
    }
    node
}
