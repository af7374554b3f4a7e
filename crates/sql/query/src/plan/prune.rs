//! Drops what nothing reads, and tells each operator which slots matter above it.

use crate::expr::{Expr, Slots};
use crate::node::{Kind, Node};
use crate::parse::with_room;
use crate::redo::Redo;

/// `needed` has all that is read above the node, whoever fills it.
pub fn prune(node: &mut Node, needed: &Slots) {
    with_room(|| {
        match &mut node.kind {
            Kind::Project(columns) => {
                columns.retain(|(slot, expr)| needed.contains(slot) || expr.is_volatile());
                if columns.is_empty() {
                    *node = node.inputs.remove(0);
                    return prune(node, needed);
                }
            }
            Kind::Aggregate(aggregate) => aggregate.calls.retain(|call| {
                let order = call.order.iter().map(|key| &key.expr);
                let mut parts = call.arguments.iter().chain(&call.filter).chain(order);
                needed.contains(&call.output) || parts.any(Expr::is_volatile)
            }),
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
                below.extend(node.inputs[1].outer_slots());
                return prune(&mut node.inputs[0], &below);
            }
            _ => {}
        }
        node.inputs.iter_mut().for_each(|input| prune(input, &below));
    });
}
