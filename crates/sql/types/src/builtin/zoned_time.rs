//! `time with time zone`.

use super::{Builtin, missing, scalar};
use crate::datetime::{self, DAY, SECOND};
use crate::{Result, TimeZone, Value};

pub(super) const TABLE: &[Builtin] = &[
    scalar("+", "timetz, interval -> timetz", |args, _| {
        moved(&args[0], args[1].as_interval()?.micros % DAY)
    }),
    scalar("+", "interval, timetz -> timetz", |args, _| {
        moved(&args[1], args[0].as_interval()?.micros % DAY)
    }),
    scalar("-", "timetz, interval -> timetz", |args, _| {
        moved(&args[0], -(args[1].as_interval()?.micros % DAY))
    }),
    scalar("+", "date, timetz -> timestamptz", |args, _| instant(&args[0], &args[1])),
    scalar("+", "timetz, date -> timestamptz", |args, _| instant(&args[1], &args[0])),
    scalar("timezone", "text, timetz -> timetz", |args, context| {
        let offset = TimeZone::find(args[0].as_str()?)?.offset_at(context.transaction_time);
        let (micros, own) = parts(&args[1])?;
        Ok(Value::zoned_time((micros - own + offset).rem_euclid(DAY), offset))
    })
    .stable(),
    missing("timezone", "interval, timetz -> timetz"),
    missing("extract", "text, timetz -> numeric"),
    missing("date_part", "text, timetz -> float8"),
    missing("overlaps", "timetz, timetz, timetz, timetz -> bool"),
];

/// The time and its offset, in microseconds.
fn parts(value: &Value) -> Result<(i64, i64)> {
    match *value {
        Value::TimeTz(micros, east) => Ok((micros, i64::from(east) * SECOND)),
        _ => Err(value.is_not("a time with a zone")),
    }
}

fn moved(time: &Value, distance: i64) -> Result<Value> {
    let (micros, offset) = parts(time)?;
    Ok(Value::zoned_time((micros + distance).rem_euclid(DAY), offset))
}

fn instant(date: &Value, time: &Value) -> Result<Value> {
    let (midnight, (micros, offset)) =
        (datetime::date_to_timestamp(date.as_date()?)?, parts(time)?);
    if !datetime::is_finite(midnight) {
        return Ok(Value::TimestampTz(midnight));
    }
    datetime::checked_timestamp(midnight.checked_add(micros - offset)).map(Value::TimestampTz)
}
