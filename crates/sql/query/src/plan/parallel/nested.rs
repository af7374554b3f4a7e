//! Subqueries, CTEs and the right sides of nested loops, among workers.
//!
//! What is run for each row is run by the worker that has the row. But if it has no key to find its rows by, each worker
//! would read all of a table. So the workers share that scan too, and deal its rows and the outer ones by the same key.

use super::spread::{Part, Place, Spreader};
use super::{Appetite, appetite_of};
use crate::expr::{Expr, Slots};
use crate::node::{Cte, Kind, Node, Route, Subquery};
use crate::parse::{with_deep_stack, with_room};

/// The rows that some trees are run for, while it is still open where those go.
pub(super) struct Outer {
    part: Option<Part>,
    filled: Slots,
    /// What they have been dealt by, for one of the trees.
    keys: Vec<Expr>,
}

impl Spreader<'_, '_> {
    /// `node` is to have `input` as its first. Any that it still has are run for each row.
    pub(super) fn ready_for_each_row(&mut self, input: Part, node: &mut Node, work: f64) -> Part {
        let mut filled = input.node.filled();
        node.inputs.iter().for_each(|inner| filled = &filled - &inner.filled());
        let mut outer = Outer { filled, part: Some(input), keys: Vec::new() };
        node.inputs.iter_mut().for_each(|inner| self.serve_inner(inner, &mut Some(&mut outer)));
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
                self.serve_inner(&mut node, &mut outer.as_deref_mut().filter(|_| is_only_user));
            } else {
                let part = self.spread(node, appetite_of(&subquery));
                node = self.everywhere(part);
            }
            self.fragment.subqueries[id] = Subquery { node, ..subquery };
        }
    }

    /// For a tree that any worker may run, any number of times.
    pub(super) fn serve_inner(&mut self, node: &mut Node, outer: &mut Option<&mut Outer>) {
        while let Kind::With(_) | Kind::Presorted(_) = node.kind {
            *node = node.inputs.remove(0);
        }
        self.serve_subqueries(&node.kind, None);
        node.inputs.iter_mut().for_each(|input| with_room(|| self.serve_inner(input, outer)));
        match &node.kind {
            Kind::ReadCte { .. } => {
                let part = self.spread_cte_reader(std::mem::take(node), Appetite::All);
                *node = reread(self.everywhere(part));
            }
            Kind::Repeated(repeated) => {
                let rows = self.spread(std::mem::take(&mut node.inputs[1]), Appetite::All);
                let pairs = outer
                    .as_deref_mut()
                    .filter(|_| rows.is_spread())
                    .map(|it| self.deal_outer(it, &repeated.keys));
                node.inputs[1] = match pairs.filter(|it| !it.is_empty()) {
                    _ if !rows.is_spread() => rows.node,
                    None => reread(self.everywhere(rows)),
                    Some(pairs) => {
                        let source =
                            outer.as_mut().and_then(|it| it.part.as_mut()).expect("it was dealt");
                        self.add_filters(
                            &mut source.node,
                            &rows.node,
                            pairs.iter().map(|it| (&it.1, &it.0)),
                            false,
                        );
                        let own = pairs.into_iter().map(|pair| pair.0).collect();
                        reread(self.exchange(rows, Route::Hash(own)).node)
                    }
                };
            }
            _ => {}
        }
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

fn reread(mut node: Node) -> Node {
    if let Kind::Exchange(exchange) = &mut node.kind {
        exchange.is_reread = true;
    }
    node
}
