//! UUIDs that begin with their time (RFC 9562), and reading a UUID's fields.

use super::other::uuid;
use super::{Builtin, scalar, value};
use crate::datetime::UNIX_EPOCH;
use crate::{Context, Function, Result, Type, Value, bail};

pub(super) const TICKS_FROM_1582_TO_1970: i64 = 122_192_928_000_000_000;
/// Twelve bits hold the fraction of the millisecond.
const STEPS_PER_MILLISECOND: i64 = 1 << 12;

pub(super) const TABLE: &[Builtin] = &[
    scalar("uuidv7", "-> uuid; interval -> uuid", version_7).volatile(),
    scalar("uuid_extract_version", "uuid -> int2", |args, _| {
        value(fields(&args[0])?.map(|(version, _)| version))
    }),
    scalar("uuid_extract_timestamp", "uuid -> timestamptz", |args, _| {
        let micros = match fields(&args[0])? {
            Some((1, head)) => {
                let ticks = head >> 32 | (head >> 16 & 0xffff) << 32 | (head & 0xfff) << 48;
                ticks as i64 / 10 - TICKS_FROM_1582_TO_1970 / 10
            }
            Some((7, head)) => (head >> 16) as i64 * 1000,
            _ => return Ok(Value::Null),
        };
        Ok(Value::TimestampTz(micros + UNIX_EPOCH))
    }),
];

/// A connection's values ascend, even if its clock stands still or goes back.
fn version_7(shift: &[Value], context: &Context) -> Result<Value> {
    let micros = context.clock_time() - UNIX_EPOCH;
    let steps =
        micros / 1000 * STEPS_PER_MILLISECOND + micros % 1000 * STEPS_PER_MILLISECOND / 1000;
    let steps = steps.max(context.last_uuid_steps.get() + 1);
    context.last_uuid_steps.set(steps);
    let mut millis = steps / STEPS_PER_MILLISECOND;
    if let [shift] = shift {
        let plus = Function::operator("+", Some(&Type::TIMESTAMPTZ), &Type::INTERVAL)?;
        let now = Value::TimestampTz(millis * 1000 + UNIX_EPOCH);
        let Value::TimestampTz(then) = plus.call(&[now, shift.clone()], context)? else {
            unreachable!("that is the operator's type")
        };
        millis = then.saturating_sub(UNIX_EPOCH).div_euclid(1000);
    }
    if !(0..1 << 48).contains(&millis) {
        bail!(DATETIME_FIELD_OVERFLOW, "timestamp out of range for UUID version 7");
    }
    let (head, mut bytes) =
        (millis << 16 | (steps % STEPS_PER_MILLISECOND), context.random_bytes());
    bytes[..8].copy_from_slice(&head.to_be_bytes());
    uuid(bytes, 7)
}

/// Its version and its first eight bytes, if it is of the RFC's variant.
fn fields(of: &Value) -> Result<Option<(i64, u64)>> {
    let Value::Uuid(bytes) = of else { return Err(of.is_not("a uuid")) };
    let head = (u128::from_be_bytes(*bytes) >> 64) as u64;
    Ok((bytes[8] & 0xc0 == 0x80).then_some(((bytes[6] >> 4).into(), head)))
}
