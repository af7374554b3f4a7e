//! Spelling a scan's conditions so that keys can be found in them: `NOT (a >= b)` is `a < b`.

use tidepool_types::{Comparison, Value};

use crate::expr::{Expr, Operation};
use crate::parse::with_room;

/// Conditions that are all true of just the same rows, with the same parts in the same order.
pub(super) fn without_negations(conditions: Vec<Expr>) -> Vec<Expr> {
    conditions.into_iter().flat_map(|it| having(it, true).into_conjuncts()).collect()
}

/// A condition that is true just if this one has the value `truth`.
pub(super) fn having(condition: Expr, truth: bool) -> Expr {
    use Operation::{And, Compare, Is, Not, Or, Quantified};
    if let Some((inner, value)) = truth_test(&condition) {
        return with_room(|| having(inner.clone(), value == truth));
    }
    with_room(|| match condition {
        Expr::Apply(Not, mut inner) => having(inner.remove(0), !truth),
        Expr::Apply(Is(value), mut inner) if truth && is_spelled_out(&inner[0]) => {
            having(inner.remove(0), value)
        }
        Expr::Apply(joint @ (And | Or), parts) => {
            let joint = if (joint == And) == truth { And } else { Or };
            joint.of(Vec::from_iter(parts.into_iter().map(|it| having(it, truth))))
        }
        same if truth => same,
        Expr::Apply(Compare(test), sides) => Compare(test.negated()).of(sides),
        Expr::Apply(Quantified { test, all }, sides) if let Compare(test) = *test => {
            Quantified { test: Box::new(Compare(test.negated())), all: !all }.of(sides)
        }
        other => other.negated(),
    })
}

/// `c = true` is `c`, and `c = false` its negation.
fn truth_test(condition: &Expr) -> Option<(&Expr, bool)> {
    condition.comparisons().find_map(|it| match it {
        (inner, Comparison::Equal, Expr::Constant(Value::Bool(value))) if is_spelled_out(inner) => {
            Some((inner, *value))
        }
        _ => None,
    })
}

/// Whether it is a condition with parts to look into, and not a column or a call.
pub fn is_spelled_out(condition: &Expr) -> bool {
    use Operation::{And, Compare, InSorted, IsNull, Not, Or, Quantified};
    matches!(
        condition,
        Expr::Apply(And | Or | Not | IsNull | Compare(_) | Quantified { .. } | InSorted, _)
    )
}
