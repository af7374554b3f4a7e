//! Finding the conditions that an inverted (GIN) index can help with.

use tidepool_types::Search;

use super::assumptions::Oracle;
use crate::expr::{Expr, Operation};
use crate::node::{Scan, TermSearch};

/// They stay in the scan's filter, and so keep whatever slots and subqueries they read alive.
pub(super) fn searches(scan: &Scan, conditions: &[Expr], oracle: &Oracle<'_>) -> Vec<TermSearch> {
    let mut found = Vec::new();
    for (position, (index, shape)) in scan.of.table.indexes.iter().zip(&*scan.indexes).enumerate() {
        if shape.is_unreadable
            || !(index.ready
                && shape.is_inverted
                && !shape.is_doubtful
                && oracle.implies(conditions, &shape.predicate))
        {
            continue;
        }
        for (operator, column, value) in conditions.iter().filter_map(as_search) {
            let is_fixed = !value.reads(|slot| scan.of.contains(slot)) && value.is_plain();
            let part = shape.parts.iter().position(|part| part == column);
            let part = part.filter(|&part| {
                let part = &index.parts[part];
                is_fixed && Search::serves(operator, &part.data_type, part.operator_class.is_none())
            });
            found.extend(part.map(|part| TermSearch {
                index: position,
                part,
                operator,
                value: value.clone(),
            }));
        }
    }
    found
}

fn as_search(condition: &Expr) -> Option<(&'static str, &Expr, &Expr)> {
    let (Expr::Apply(Operation::Function(operator), _), [left, right]) =
        (condition, condition.arguments())
    else {
        return None;
    };
    Some(if operator.name == "<@" { ("@>", right, left) } else { (operator.name, left, right) })
}
