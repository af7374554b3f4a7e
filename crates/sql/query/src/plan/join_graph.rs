//! A tree of joins as a list of sources, which may be joined in any order that their conditions allow.
//!
//! **Invariant:** a left, semi or anti join deals with each left row by itself, and by just the slots that its own conditions and
//! its right side read. So it may come anywhere after the sources of those, and any other condition anywhere after all that it reads.

use super::implication::{becomes_null, rejects_nulls};
use super::rewrite::Planner;
use crate::expr::Expr;
use crate::node::{JoinKind, Kind, Node};
use crate::parse::with_room;

#[derive(Default)]
pub(super) struct JoinGraph {
    /// The first is an inner one.
    pub sources: Vec<Source>,
    /// Those of WHERE and of the inner joins.
    pub conditions: Vec<Expr>,
}

pub(super) struct Source {
    pub node: Node,
    pub kind: JoinKind,
    /// Empty for an inner one.
    pub on: Vec<Expr>,
}

impl Planner<'_> {
    /// Each of the node's rows must also meet the conditions `above`, which are not added.
    pub(super) fn flatten(&self, mut node: Node, above: &mut Vec<Expr>, graph: &mut JoinGraph) {
        if !may_flatten(&node) {
            return graph.sources.push(Source { node, kind: JoinKind::Inner, on: Vec::new() });
        }
        let (kind, own) = match node.kind {
            Kind::Join(join)
                if join.kind == JoinKind::Left && self.is_required(&node.inputs[1], above) =>
            {
                (JoinKind::Inner, join.conditions)
            }
            Kind::Join(join) => (join.kind, join.conditions),
            Kind::Filter(own) => {
                (JoinKind::Inner, self.join_subqueries(own, &mut node.inputs[0], above))
            }
            _ => unreachable!("nothing else is flattened"),
        };
        let own = Vec::from_iter(own.into_iter().flat_map(Expr::into_conjuncts));
        let (right, known) = (node.inputs.pop_if(|_| kind != JoinKind::Inner), above.len());
        if matches!(kind, JoinKind::Inner | JoinKind::Semi) {
            above.extend(own.iter().filter(|it| !it.is_volatile()).cloned());
        }
        node.inputs.into_iter().for_each(|input| with_room(|| self.flatten(input, above, graph)));
        above.truncate(known);
        match right {
            Some(node) => graph.sources.push(Source { node, kind, on: own }),
            None => graph.conditions.extend(own),
        }
    }

    /// Whether the conditions drop the rows in which an outer join has found nothing on this side.
    pub(super) fn is_required(&self, side: &Node, conditions: &[Expr]) -> bool {
        let filled = side.filled();
        let is_null = |part: &Expr| part.as_slot().is_some_and(|slot| filled.contains(&slot));
        // NULL is IN nothing.
        let seeks_null = |it: &Expr| {
            let set = it.subquery().map(|id| &self.subqueries[id]).filter(|it| it.is_membership());
            !it.is_volatile()
                && set.is_some_and(|set| {
                    it.arguments()
                        .iter()
                        .take(set.outputs.len())
                        .any(|it| becomes_null(it, &is_null))
                })
        };
        conditions.iter().any(|it| rejects_nulls(it, &is_null) || seeks_null(it))
    }
}

pub(super) fn may_flatten(node: &Node) -> bool {
    match &node.kind {
        Kind::Join(join) if join.kind == JoinKind::Inner => {
            !must_come_last(&node.inputs[0], &node.inputs[1])
        }
        Kind::Join(join) => join.kind != JoinKind::Full && !node.is_volatile(),
        Kind::Filter(conditions) => !conditions.iter().any(Expr::is_volatile),
        _ => false,
    }
}

pub(super) fn is_select_list(node: &Node) -> bool {
    matches!(&node.kind, Kind::Functions { calls, .. } if calls[0].is_in_select_list)
}

/// The sets of a select list are made for just the rows that FROM and WHERE give. For a row that a
/// later join would drop, they could fail or have effects.
fn must_come_last(left: &Node, right: &Node) -> bool {
    let mut has_join = false;
    if is_select_list(right) {
        left.for_each(&mut |node| {
            has_join |= matches!(node.kind, Kind::Join(_));
            has_join |=
                matches!(&node.kind, Kind::Filter(all) if all.iter().any(Expr::has_subquery));
        });
    }
    has_join || is_select_list(right) && right.is_volatile()
}
