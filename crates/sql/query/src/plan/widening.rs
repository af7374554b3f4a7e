//! Bounds on a column that is compared as a wider type, as in `booked >= now() - interval '30 days'`, or with a range.
//!
//! The comparison casts the column, which no index has. So it is given bounds in the column's own type that
//! **every row which meets the comparison lies within**. They choose keys and partitions, and the comparison
//! still decides each row.

use tidepool_types::{Cast, CastContext, Comparison, Context, RangeType, Result, Type, Value};

use crate::expr::{Expr, Operation};
use crate::node::TableSlots;

const DAY: i64 = 86_400_000_000;

/// What the conditions imply about the table's columns in their own types.
pub(super) fn narrow_bounds(conditions: &[Expr], of: &TableSlots) -> Vec<Expr> {
    use Comparison::*;
    let mut bounds = Vec::new();
    for (own, test, value) in conditions.iter().flat_map(Expr::comparisons) {
        let (Expr::Apply(Operation::Cast(cast), _), [column]) = (own, own.arguments()) else {
            continue;
        };
        let is_widening = match cast.from {
            Type::Date => cast.to == Type::TIMESTAMP || cast.to == Type::TIMESTAMPTZ,
            Type::Timestamp(_) => cast.to == Type::TIMESTAMPTZ,
            Type::Float4 => cast.to == Type::Float8,
            _ => false,
        };
        let is_own = |expr: &Expr| expr.reads(|slot| of.contains(slot));
        if !is_widening || !is_own(column) || is_own(value) || !value.is_plain() {
            continue;
        }
        let sides: &[_] = match test {
            Equal => &[GreaterOrEqual, LessOrEqual],
            NotEqual => &[],
            _ => &[test],
        };
        for &side in sides {
            let bound = Operation::Narrow(Box::new(cast.from.clone()), side).of([value.clone()]);
            let inclusive = if is_upper(side) { LessOrEqual } else { GreaterOrEqual };
            bounds.push(Operation::Compare(inclusive).of([column.clone(), bound]));
        }
    }
    for (own, range, subtype) in conditions.iter().filter_map(containment) {
        let is_own = |expr: &Expr| expr.reads(|slot| of.contains(slot));
        if is_own(own) && !is_own(range) && range.is_plain() {
            bounds.extend([GreaterOrEqual, LessOrEqual].map(|side| {
                let bound = Operation::Narrow(Box::new(subtype.clone()), side).of([range.clone()]);
                Operation::Compare(side).of([own.clone(), bound])
            }));
        }
    }
    bounds
}

/// Of `value <@ range`, for a built-in type of range or multirange.
fn containment(condition: &Expr) -> Option<(&Expr, &Expr, Type)> {
    let Expr::Apply(Operation::Function(operator), sides) = condition else { return None };
    let at = ["<@", "@>"].iter().position(|it| *it == operator.name)?;
    match (&operator.arguments[at], &operator.arguments[1 - at]) {
        (Type::Range(_) | Type::Multirange(_), _) => None,
        (_, Type::Range(of) | Type::Multirange(of)) if !matches!(of, RangeType::Defined(_)) => {
            Some((&sides[at], &sides[1 - at], of.subtype()))
        }
        _ => None,
    }
}

fn is_upper(test: Comparison) -> bool {
    matches!(test, Comparison::Less | Comparison::LessOrEqual)
}

/// An inclusive bound on the values of type `to` that pass `test` against `value` once they are widened, or that lie in it.
pub fn narrowed(value: &Value, to: &Type, test: Comparison, context: &Context) -> Result<Value> {
    let is_upper = is_upper(test);
    if let Ok(ranges) = value.as_ranges() {
        return ranges.limit(is_upper, context);
    }
    let step = match test {
        Comparison::Less => -1,
        Comparison::Greater => 1,
        _ => 0,
    };
    let local = match *value {
        Value::Null => return Ok(Value::Null),
        Value::Float8(number) if is_upper => return Ok(Value::Float4((number as f32).next_up())),
        Value::Float8(number) => return Ok(Value::Float4((number as f32).next_down())),
        Value::Timestamp(at) | Value::TimestampTz(at) if at.unsigned_abs() >= 1 << 62 => None,
        Value::Timestamp(at) => Some(at + step),
        Value::TimestampTz(at) => {
            offsets_around(at, context).map(|it| at + step + it[usize::from(is_upper)])
        }
        _ => None,
    };
    Ok(match (local, to) {
        (None, _) => Value::parse(if is_upper { "infinity" } else { "-infinity" }, to, context)?,
        (Some(at), Type::Date) => {
            Value::Date((at + if is_upper { 0 } else { DAY - 1 }).div_euclid(DAY) as i32)
        }
        (Some(at), _) => Value::Timestamp(at),
    })
}

/// The least and the greatest by which local time is ahead near this moment. Where clocks change, a later
/// local time can be an earlier moment. As in PostgreSQL, they are taken not to change twice in two days.
fn offsets_around(at: i64, context: &Context) -> Option<[i64; 2]> {
    let cast = Cast::find(&Type::TIMESTAMPTZ, &Type::TIMESTAMP, CastContext::Explicit)?;
    let mut extremes = [i64::MAX, i64::MIN];
    for near in (-2..=2).map(|days| at + days * DAY) {
        let Ok(Value::Timestamp(local)) = cast.apply(Value::TimestampTz(near), context) else {
            return None;
        };
        extremes = [extremes[0].min(local - near), extremes[1].max(local - near)];
    }
    Some(extremes)
}
