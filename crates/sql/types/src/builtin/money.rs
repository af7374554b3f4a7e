//! Arithmetic on `money`. Dividing by an integer cuts off; anything with a float rounds.

use super::{Builtin, aggregate, scalar, value};
use crate::aggregate::{Fold, State};
use crate::boxed::money::checked;
use crate::numeric::division_by_zero;
use crate::{Accumulator, Result, Value, float};

const BOTH: &str = "money, money -> money";
const BY_NUMBER: &str = "money, int2 -> money; money, int4 -> money; money, int8 -> money; \
    money, float4 -> money; money, float8 -> money";
const OF_NUMBER: &str = "int2, money -> money; int4, money -> money; int8, money -> money; \
    float4, money -> money; float8, money -> money";

pub(super) const TABLE: &[Builtin] = &[
    scalar("+", BOTH, |args, _| checked(args[0].as_money()?.checked_add(*args[1].as_money()?))),
    scalar("-", BOTH, |args, _| checked(args[0].as_money()?.checked_sub(*args[1].as_money()?))),
    scalar("*", BY_NUMBER, |args, _| multiply(*args[0].as_money()?, &args[1])),
    scalar("*", OF_NUMBER, |args, _| multiply(*args[1].as_money()?, &args[0])),
    scalar("/", BY_NUMBER, |args, _| match (*args[0].as_money()?, &args[1]) {
        (_, Value::Int(0)) => Err(division_by_zero()),
        (cents, Value::Int(divisor)) => checked(cents.checked_div(*divisor)),
        (cents, divisor) => {
            checked(float::to_integer(float::divide(cents as f64, divisor.as_float()?)?))
        }
    }),
    scalar("/", "money, money -> float8", |args, _| {
        value(float::divide(*args[0].as_money()? as f64, *args[1].as_money()? as f64)?)
    }),
    scalar("cashlarger", BOTH, |args, _| Ok(args[0].clone().max(args[1].clone()))),
    scalar("cashsmaller", BOTH, |args, _| Ok(args[0].clone().min(args[1].clone()))),
    aggregate("sum", "money -> money", || Accumulator::new(State::Fold(Fold::Sum, Value::Null))),
];

fn multiply(cents: i64, factor: &Value) -> Result<Value> {
    checked(match factor {
        Value::Int(factor) => cents.checked_mul(*factor),
        _ => float::to_integer(float::multiply(cents as f64, factor.as_float()?)?),
    })
}
