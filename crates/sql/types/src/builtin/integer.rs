//! Arithmetic on integers. All widths compute in 64 bits, then check the result's own range.

use num_integer::Integer;

use super::{Builtin, scalar, value};
use crate::numeric::division_by_zero;
use crate::{Context, Result, Type, Value, integer};

const GIVING_INT2: &str = "int2, int2 -> int2";
const GIVING_INT4: &str = "int2, int4 -> int4; int4, int2 -> int4; int4, int4 -> int4";
const GIVING_INT8: &str = "int2, int8 -> int8; int4, int8 -> int8; \
    int8, int2 -> int8; int8, int4 -> int8; int8, int8 -> int8";
const SAME_WIDTH: &str = "int2, int2 -> int2; int4, int4 -> int4; int8, int8 -> int8";
const UNARY: &str = "int2 -> int2; int4 -> int4; int8 -> int8";

pub(super) const TABLE: &[Builtin] = &[
    scalar("+", GIVING_INT2, add::<16>),
    scalar("+", GIVING_INT4, add::<32>),
    scalar("+", GIVING_INT8, add::<64>),
    scalar("-", GIVING_INT2, subtract::<16>),
    scalar("-", GIVING_INT4, subtract::<32>),
    scalar("-", GIVING_INT8, subtract::<64>),
    scalar("*", GIVING_INT2, multiply::<16>),
    scalar("*", GIVING_INT4, multiply::<32>),
    scalar("*", GIVING_INT8, multiply::<64>),
    scalar("/", GIVING_INT2, divide::<16>),
    scalar("/", GIVING_INT4, divide::<32>),
    scalar("/", GIVING_INT8, divide::<64>),
    scalar("-", "int2 -> int2", negate::<16>),
    scalar("-", "int4 -> int4", negate::<32>),
    scalar("-", "int8 -> int8", negate::<64>),
    scalar("abs @", "int2 -> int2", abs::<16>),
    scalar("abs @", "int4 -> int4", abs::<32>),
    scalar("abs @", "int8 -> int8", abs::<64>),
    scalar("<<", "int2, int4 -> int2", shift_left::<16>),
    scalar("<<", "int4, int4 -> int4", shift_left::<32>),
    scalar("<<", "int8, int4 -> int8", shift_left::<64>),
    scalar(">>", "int2, int4 -> int2", shift_right::<16>),
    scalar(">>", "int4, int4 -> int4", shift_right::<32>),
    scalar(">>", "int8, int4 -> int8", shift_right::<64>),
    scalar("gcd", "int4, int4 -> int4", gcd::<32>),
    scalar("gcd", "int8, int8 -> int8", gcd::<64>),
    scalar("lcm", "int4, int4 -> int4", lcm::<32>),
    scalar("lcm", "int8, int8 -> int8", lcm::<64>),
    scalar("mod %", SAME_WIDTH, |args, _| {
        value(args[0].as_int()?.wrapping_rem(divisor(&args[1])?))
    }),
    scalar("&", SAME_WIDTH, |args, _| value(args[0].as_int()? & args[1].as_int()?)),
    scalar("|", SAME_WIDTH, |args, _| value(args[0].as_int()? | args[1].as_int()?)),
    scalar("#", SAME_WIDTH, |args, _| value(args[0].as_int()? ^ args[1].as_int()?)),
    scalar("~", UNARY, |args, _| value(!args[0].as_int()?)),
    scalar("+", UNARY, |args, _| value(args[0].as_int()?)),
    scalar("to_hex", "int4 -> text", |args, _| value(format!("{:x}", args[0].as_int()? as i32))),
    scalar("to_hex", "int8 -> text", |args, _| value(format!("{:x}", args[0].as_int()?))),
];

#[inline]
fn fitted<const BITS: u32>(number: Option<i64>) -> Result<Value> {
    let of = match BITS {
        16 => &Type::Int2,
        32 => &Type::Int4,
        _ => &Type::Int8,
    };
    integer::fitted(number, of).map(Value::Int)
}

fn divisor(argument: &Value) -> Result<i64> {
    Some(argument.as_int()?).filter(|divisor| *divisor != 0).ok_or_else(division_by_zero)
}

fn add<const BITS: u32>(args: &[Value], _: &Context) -> Result<Value> {
    fitted::<BITS>(args[0].as_int()?.checked_add(args[1].as_int()?))
}

fn subtract<const BITS: u32>(args: &[Value], _: &Context) -> Result<Value> {
    fitted::<BITS>(args[0].as_int()?.checked_sub(args[1].as_int()?))
}

fn multiply<const BITS: u32>(args: &[Value], _: &Context) -> Result<Value> {
    fitted::<BITS>(args[0].as_int()?.checked_mul(args[1].as_int()?))
}

fn divide<const BITS: u32>(args: &[Value], _: &Context) -> Result<Value> {
    fitted::<BITS>(args[0].as_int()?.checked_div(divisor(&args[1])?))
}

fn negate<const BITS: u32>(args: &[Value], _: &Context) -> Result<Value> {
    fitted::<BITS>(args[0].as_int()?.checked_neg())
}

fn abs<const BITS: u32>(args: &[Value], _: &Context) -> Result<Value> {
    fitted::<BITS>(args[0].as_int()?.checked_abs())
}

fn gcd<const BITS: u32>(args: &[Value], _: &Context) -> Result<Value> {
    fitted::<BITS>(i128::from(args[0].as_int()?).gcd(&args[1].as_int()?.into()).try_into().ok())
}

fn lcm<const BITS: u32>(args: &[Value], _: &Context) -> Result<Value> {
    fitted::<BITS>(i128::from(args[0].as_int()?).lcm(&args[1].as_int()?.into()).try_into().ok())
}

/// As in C on x86: the distance wraps at the width of an `int` or a `long`, and bits fall off.
fn shift_distance<const BITS: u32>(argument: &Value) -> Result<u32> {
    Ok(argument.as_int()? as u32 % BITS.max(32))
}

fn shift_left<const BITS: u32>(args: &[Value], _: &Context) -> Result<Value> {
    let shifted = args[0].as_int()? << shift_distance::<BITS>(&args[1])?;
    value(shifted << (64 - BITS) >> (64 - BITS))
}

fn shift_right<const BITS: u32>(args: &[Value], _: &Context) -> Result<Value> {
    value(args[0].as_int()? >> shift_distance::<BITS>(&args[1])?)
}
