//! What the equalities of a join imply.

use tidepool_types::Comparison;

use crate::expr::{Expr, Operation, Slot, Slots};

/// Turns `a.tenant = b.tenant AND b.tenant = $1` into `a.tenant = $1 AND b.tenant = $1`. Each table can
/// then be read by that key, whichever comes first. `joined` are the slots of all the join's tables.
pub fn spread_constants(conditions: &mut [Expr], joined: &Slots) {
    let is_fixed = |expr: &Expr| expr.is_plain() && !expr.reads_any(joined);
    let mut fixed: Vec<(Slot, Expr)> = (conditions.iter().flat_map(equalities))
        .filter(|(slot, value)| joined.contains(slot) && is_fixed(value))
        .map(|(slot, value)| (slot, value.clone()))
        .collect();
    while let Some((slot, value)) = fixed.pop() {
        for condition in conditions.iter_mut() {
            let partner =
                equalities(condition).find(|it| it.0 == slot).and_then(|it| it.1.as_slot());
            if let Some(partner) = partner.filter(|it| joined.contains(it)) {
                *condition =
                    Operation::Compare(Comparison::Equal).of([Expr::Slot(partner), value.clone()]);
                fixed.push((partner, value.clone()));
            }
        }
    }
}

pub fn equalities(condition: &Expr) -> impl Iterator<Item = (Slot, &Expr)> {
    let equal = condition.comparisons().filter(|it| it.1 == Comparison::Equal);
    equal.filter_map(|(left, _, right)| Some((left.as_slot()?, right)))
}
