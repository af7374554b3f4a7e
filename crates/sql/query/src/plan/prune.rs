//! Drops what nothing reads, and tells each operator which slots matter above it.

use super::equalities::equalities;
use crate::expr::{Expr, Slots};
use crate::node::{Join, JoinKind, Kind, Node};
use crate::parse::with_room;
use crate::redo::Redo;

/// `needed` has all that is read above the node, whoever fills it.
pub fn prune(node: &mut Node, needed: &Slots) {
    with_room(|| {
        match &mut node.kind {
            Kind::Project(columns) => {
                columns.retain(|(slot, expr)| needed.contains(slot) || expr.must_run());
                if columns.is_empty() {
                    *node = node.inputs.remove(0);
                    return prune(node, needed);
                }
            }
            Kind::Aggregate(aggregate) => aggregate.calls.retain(|call| {
                let order = call.order.iter().map(|key| &key.expr);
                let mut parts = call.arguments.iter().chain(&call.filter).chain(order);
                needed.contains(&call.output) || parts.any(Expr::must_run)
            }),
            Kind::Join(join) if is_needless(join, &node.inputs[1], needed) => {
                *node = node.inputs.remove(0);
                return prune(node, needed);
            }
            Kind::Lock(lock) => Redo::prune(&mut lock.redo, &mut needed.clone()),
            _ => {}
        }
        node.carried = needed.intersection(&node.filled()).copied().collect();
        let mut below = match node.kind {
            Kind::Aggregate(_) => Slots::new(),
            _ => needed.clone(),
        };
        node.kind.add_read_to(&mut below);
        match &mut node.kind {
            Kind::Scan(scan) => {
                let of = &scan.of;
                scan.columns =
                    below.range(of.first..of.key()).map(|slot| slot.0 - of.first.0).collect();
                if below.contains(&of.key()) && node.carried.last() != Some(&of.key()) {
                    node.carried.push(of.key());
                }
            }
            // The lock itself brings every column of its rows.
            Kind::Lock(lock) => below.retain(|slot| {
                !lock.targets.iter().any(|target| target.of.columns().contains(&slot.0))
            }),
            Kind::Join(_) => {
                prune(&mut node.inputs[1], &below);
                // The left side may begin with the keys of this very right side, and must not bring its slots back.
                below = &below - &node.inputs[1].filled();
                below.extend(node.inputs[1].outer_slots());
                return prune(&mut node.inputs[0], &below);
            }
            _ => {}
        }
        node.inputs.iter_mut().for_each(|input| prune(input, &below));
    });
}

/// Whether it is a left join that finds at most one row, of which nothing is read.
fn is_needless(join: &Join, right: &Node, needed: &Slots) -> bool {
    let (JoinKind::Left, Kind::Scan(scan)) = (join.kind, &right.kind) else { return false };
    let (of, table) = (&scan.of, &scan.of.table);
    if of.all().any(|slot| needed.contains(&slot)) || join.conditions.iter().any(Expr::is_volatile)
    {
        return false;
    }
    let is_given = |part: &Expr| {
        let mut all = join
            .conditions
            .iter()
            .flat_map(|it| match it {
                Expr::Apply(crate::expr::Operation::And, parts) => parts,
                only => std::slice::from_ref(only),
            })
            .flat_map(equalities);
        all.any(|(slot, value)| Some(slot) == part.as_slot() && !value.reads(|it| of.contains(it)))
    };
    let mut indexes = table.indexes.iter().zip(&*scan.indexes).filter(|(index, shape)| {
        let is_trusted =
            index.ready && !shape.is_unreadable && !shape.is_doubtful && of.partitions.is_none();
        index.unique && is_trusted && shape.predicate.is_empty()
    });
    of.has_valid_key() && table.key_columns().iter().all(|&at| is_given(&Expr::Slot(of.column(at))))
        || indexes.any(|(_, shape)| shape.parts.iter().all(is_given))
}
