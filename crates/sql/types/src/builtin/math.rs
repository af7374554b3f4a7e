//! Arithmetic and mathematical functions on floats and numerics.

use std::f64::consts::PI;

use num_bigint::BigInt;

use super::{Builtin, scalar, value};
use crate::numeric::{Decimal, Rounding};
use crate::{Context, Numeric, Result, Type, Value, bail, float, integer};

const REALS: &str = "float4, float4 -> float4";
const DOUBLES: &str =
    "float4, float8 -> float8; float8, float4 -> float8; float8, float8 -> float8";
const DOUBLE: &str = "float8 -> float8";
const NUMERICS: &str = "numeric, numeric -> numeric";
const NUMERIC: &str = "numeric -> numeric";

pub(super) const TABLE: &[Builtin] = &[
    scalar("+", REALS, |args, _| reals(args, float::add)),
    scalar("-", REALS, |args, _| reals(args, float::subtract)),
    scalar("*", REALS, |args, _| reals(args, float::multiply)),
    scalar("/", REALS, |args, _| reals(args, float::divide)),
    scalar("+", DOUBLES, |args, _| doubles(args, float::add)),
    scalar("-", DOUBLES, |args, _| doubles(args, float::subtract)),
    scalar("*", DOUBLES, |args, _| doubles(args, float::multiply)),
    scalar("/", DOUBLES, |args, _| doubles(args, float::divide)),
    scalar("power pow ^", "float8, float8 -> float8", |args, _| doubles(args, float::power)),
    scalar("+", "float4 -> float4; float8 -> float8; numeric -> numeric", |args, _| {
        Ok(args[0].clone())
    }),
    scalar("-", "float4 -> float4", |args, _| value(-args[0].as_float()? as f32)),
    scalar("abs @", "float4 -> float4", |args, _| value(args[0].as_float()?.abs() as f32)),
    scalar("-", DOUBLE, |args, _| value(-args[0].as_float()?)),
    scalar("abs @", DOUBLE, |args, _| value(args[0].as_float()?.abs())),
    scalar("ceil ceiling", DOUBLE, |args, _| value(args[0].as_float()?.ceil())),
    scalar("floor", DOUBLE, |args, _| value(args[0].as_float()?.floor())),
    scalar("round", DOUBLE, |args, _| value(args[0].as_float()?.round_ties_even())),
    scalar("trunc", DOUBLE, |args, _| value(args[0].as_float()?.trunc())),
    scalar("sign", DOUBLE, |args, _| {
        value(args[0].as_float()?.partial_cmp(&0.0).map_or(0.0, |sign| f64::from(sign as i8)))
    }),
    scalar("sqrt |/", DOUBLE, |args, _| match args[0].as_float()? {
        ..0.0 => bail!(
            INVALID_ARGUMENT_FOR_POWER_FUNCTION,
            "cannot take square root of a negative number"
        ),
        number => value(number.sqrt()),
    }),
    scalar("exp", DOUBLE, |args, _| {
        let number = args[0].as_float()?;
        value(float::checked(number.exp(), number.is_infinite(), number.is_infinite())?)
    }),
    scalar("ln", DOUBLE, |args, _| logarithm(args, f64::ln)),
    scalar("log log10", DOUBLE, |args, _| logarithm(args, f64::log10)),
    scalar("pi", "-> float8", |_, _| value(PI)),
    scalar("degrees", DOUBLE, |args, _| value(float::divide(args[0].as_float()?, PI / 180.0)?)),
    scalar("radians", DOUBLE, |args, _| value(float::multiply(args[0].as_float()?, PI / 180.0)?)),
    scalar("sin", DOUBLE, |args, _| of_angle(args, f64::sin)),
    scalar("cos", DOUBLE, |args, _| of_angle(args, f64::cos)),
    scalar("tan", DOUBLE, |args, _| of_angle(args, f64::tan)),
    scalar("cot", DOUBLE, |args, _| of_angle(args, |angle| angle.tan().recip())),
    scalar("asin", DOUBLE, |args, _| of_angle(args, f64::asin)),
    scalar("acos", DOUBLE, |args, _| of_angle(args, f64::acos)),
    scalar("atan", DOUBLE, |args, _| of_angle(args, f64::atan)),
    scalar("atan2", "float8, float8 -> float8", |args, _| doubles(args, |y, x| Ok(y.atan2(x)))),
    scalar("sinh", DOUBLE, |args, _| within_domain(args, f64::sinh)),
    scalar("cosh", DOUBLE, |args, _| within_domain(args, f64::cosh)),
    scalar("tanh", DOUBLE, |args, _| within_domain(args, f64::tanh)),
    scalar("random", "-> float8", |_, context| {
        value((random_bits(context) >> 75) as f64 / (1_u64 << 53) as f64)
    })
    .volatile(),
    scalar("width_bucket", "anycompatible, anycompatiblearray -> int4", |args, _| {
        let thresholds = super::array::flat(&args[1])?;
        if thresholds.iter().any(Value::is_null) {
            bail!(NULL_VALUE_NOT_ALLOWED, "thresholds array must not contain NULLs");
        }
        // Bisects as PostgreSQL does, which shows if the thresholds are out of order.
        let (mut low, mut high) = (0, thresholds.len());
        while low < high {
            let middle = low.midpoint(high);
            (low, high) =
                if args[0] < thresholds[middle] { (low, middle) } else { (middle + 1, high) };
        }
        value(low as i64)
    }),
    scalar("+", NUMERICS, |args, _| numerics(args, Numeric::add)),
    scalar("-", NUMERICS, |args, _| numerics(args, Numeric::subtract)),
    scalar("*", NUMERICS, |args, _| numerics(args, Numeric::multiply)),
    scalar("/", NUMERICS, |args, _| numerics(args, Numeric::divide)),
    scalar("div", NUMERICS, |args, _| numerics(args, Numeric::divide_whole)),
    scalar("mod %", NUMERICS, |args, _| numerics(args, Numeric::remainder)),
    scalar("power pow ^", NUMERICS, |args, _| numerics(args, Numeric::power)),
    scalar("gcd", NUMERICS, |args, _| numerics(args, Numeric::gcd)),
    scalar("lcm", NUMERICS, |args, _| numerics(args, Numeric::lcm)),
    scalar("log", NUMERICS, |args, _| numerics(args, |base, number| number.log(base))),
    scalar("log log10", NUMERIC, |args, _| value(args[0].as_numeric()?.log(&10.into())?)),
    scalar("ln", NUMERIC, |args, _| value(args[0].as_numeric()?.ln()?)),
    scalar("exp", NUMERIC, |args, _| value(args[0].as_numeric()?.exp()?)),
    scalar("sqrt", NUMERIC, |args, _| value(args[0].as_numeric()?.sqrt()?)),
    scalar("-", NUMERIC, |args, _| value(args[0].as_numeric()?.negated())),
    scalar("abs @", NUMERIC, |args, _| value(args[0].as_numeric()?.abs())),
    scalar("sign", NUMERIC, |args, _| match args[0].as_numeric()? {
        number if number.is_nan() => value(Numeric::NAN),
        number => value(Numeric::from(number.signum())),
    }),
    scalar("ceil ceiling", NUMERIC, |args, _| rescaled(args, Rounding::Up)),
    scalar("floor", NUMERIC, |args, _| rescaled(args, Rounding::Down)),
    scalar("round", "numeric, int4? -> numeric", |args, _| rescaled(args, Rounding::Nearest)),
    scalar("trunc", "numeric, int4? -> numeric", |args, _| rescaled(args, Rounding::TowardZero)),
    scalar("scale", "numeric -> int4", |args, _| value(args[0].as_numeric()?.scale())),
    scalar("min_scale", "numeric -> int4", |args, _| {
        value(args[0].as_numeric()?.trimmed().scale())
    }),
    scalar("trim_scale", NUMERIC, |args, _| value(args[0].as_numeric()?.trimmed())),
    scalar("factorial", "int8 -> numeric", |args, _| match args[0].as_int()? {
        ..0 => bail!(NUMERIC_VALUE_OUT_OF_RANGE, "factorial of a negative number is undefined"),
        32178.. => bail!(NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format"),
        last => value(Numeric::from_decimal(Decimal::new((2..=last).product::<BigInt>(), 0))?),
    }),
    scalar(
        "width_bucket",
        "numeric, numeric, numeric, int4 -> int4; float8, float8, float8, int4 -> int4",
        width_bucket,
    ),
];

fn reals(args: &[Value], operation: fn(f32, f32) -> Result<f32>) -> Result<Value> {
    value(operation(args[0].as_float()? as f32, args[1].as_float()? as f32)?)
}

fn doubles(args: &[Value], operation: fn(f64, f64) -> Result<f64>) -> Result<Value> {
    value(operation(args[0].as_float()?, args[1].as_float()?)?)
}

fn numerics(args: &[Value], operation: fn(&Numeric, &Numeric) -> Result<Numeric>) -> Result<Value> {
    value(operation(args[0].as_numeric()?, args[1].as_numeric()?)?)
}

fn rescaled(args: &[Value], rounding: Rounding) -> Result<Value> {
    let scale = args.get(1).map_or(Ok(0), Value::as_int)?;
    value(args[0].as_numeric()?.rescaled(scale as i32, rounding)?)
}

fn logarithm(args: &[Value], function: fn(f64) -> f64) -> Result<Value> {
    match args[0].as_float()? {
        0.0 => bail!(INVALID_ARGUMENT_FOR_LOGARITHM, "cannot take logarithm of zero"),
        ..0.0 => {
            bail!(INVALID_ARGUMENT_FOR_LOGARITHM, "cannot take logarithm of a negative number")
        }
        number => value(function(number)),
    }
}

fn within_domain(args: &[Value], function: fn(f64) -> f64) -> Result<Value> {
    let number = args[0].as_float()?;
    let result = function(number);
    if result.is_nan() && !number.is_nan() {
        bail!(NUMERIC_VALUE_OUT_OF_RANGE, "input is out of range");
    }
    value(result)
}

/// PostgreSQL drops the sign of a NaN here, which shows in binary format.
fn of_angle(args: &[Value], function: fn(f64) -> f64) -> Result<Value> {
    if args[0].as_float()?.is_nan() { value(f64::NAN) } else { within_domain(args, function) }
}

fn random_bits(context: &Context) -> u128 {
    u128::from_le_bytes(context.random_bytes())
}

fn width_bucket(args: &[Value], _: &Context) -> Result<Value> {
    let (operand, from, to, count) = (&args[0], &args[1], &args[2], args[3].as_int()?);
    let [x, start, end] = [operand, from, to]
        .map(|number| number.as_float().or_else(|_| number.as_numeric().map(Numeric::to_f64)));
    let (x, start, end) = (x?, start?, end?);
    if count <= 0 || x.is_nan() || !start.is_finite() || !end.is_finite() || from == to {
        bail!(
            INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION,
            "width_bucket needs a positive count, a number, and two different finite bounds"
        );
    }
    let before = match (operand, from, to) {
        _ if operand.cmp(from) == from.cmp(to) => -1,
        _ if operand.cmp(to) != from.cmp(to) => count,
        (Value::Numeric(x), Value::Numeric(start), Value::Numeric(end)) => {
            let scaled = x.subtract(start)?.multiply(&count.into())?;
            scaled
                .divide(&end.subtract(start)?)?
                .rescaled(0, Rounding::Down)?
                .to_integer(&Type::Int8)?
        }
        // Halved, so that no difference overflows.
        _ => match count as f64 * (x / 2.0 - start / 2.0) / (end / 2.0 - start / 2.0) + 1.0 {
            // Rounding has carried it past the last bucket, and PostgreSQL 15 wraps around.
            2_147_483_648.0.. => {
                return Err(crate::SqlError::unsupported("width_bucket with this many buckets"));
            }
            bucket => bucket as i64 - 1,
        },
    };
    value(integer::fitted(Some(before + 1), &Type::Int4)?)
}
