//! Finding the conditions that an inverted (GIN) index can help with, and those that name rows by `ctid`.

use tidepool_types::{KeyOrder, Search};

use super::assumptions::Oracle;
use super::keys::Matcher;
use crate::expr::{Expr, Operation};
use crate::node::{KeyTerm, Scan, TermSearch};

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
                index: Some(position),
                part,
                operator,
                value: value.clone(),
            }));
        }
    }
    found
}

/// The `ctid`s that the conditions allow, and about how many those are.
pub(super) fn addresses(matcher: &Matcher<'_, '_>) -> Option<(TermSearch, f64)> {
    let found = matcher.keys(&[(Expr::Slot(matcher.scan.of.key()), KeyOrder::ASCENDING)]);
    let (operator, value) = match found.access.equal.into_iter().next()? {
        KeyTerm::Value(value) => ("= ANY", Operation::Array.of([value])),
        KeyTerm::AnyOf(array) => ("= ANY", array),
        KeyTerm::AnyOfSubquery { id, .. } if matcher.subqueries[id].outputs.len() == 1 => {
            ("IN", found.used[0].clone())
        }
        KeyTerm::AnyOfSubquery { .. } | KeyTerm::Null => return None,
    };
    Some((TermSearch { index: None, part: 0, operator, value }, found.ranges))
}

fn as_search(condition: &Expr) -> Option<(&'static str, &Expr, &Expr)> {
    let (Expr::Apply(Operation::Function(operator), _), [left, right]) =
        (condition, condition.arguments())
    else {
        return None;
    };
    Some(if operator.name == "<@" { ("@>", right, left) } else { (operator.name, left, right) })
}
