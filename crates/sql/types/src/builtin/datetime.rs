//! Functions and operators on dates, times and intervals.

use super::{Builtin, missing, scalar, value};
use crate::datetime::parse::time_of_day;
use crate::datetime::{
    self, Civil, DAY, HOUR, MINUTE, SECOND, UNIX_EPOCH, checked_date, checked_timestamp, is_finite,
    is_finite_date, out_of_range, part,
};
use crate::numeric::division_by_zero;
use crate::{Context, Interval, Result, TimeZone, Value, bail, float, sql_error};

const SHIFTS: &str = "date, interval -> timestamp; timestamp, interval -> timestamp; \
    timestamptz, interval -> timestamptz; time, interval -> time; interval, interval -> interval";
const COMMUTED_SHIFTS: &str = "interval, date -> timestamp; interval, timestamp -> timestamp; \
    interval, timestamptz -> timestamptz; interval, time -> time";
const DIFFERENCES: &str = "timestamp, timestamp -> interval; timestamptz, timestamptz -> interval";
const INTERVAL: &str = "interval -> interval";

pub(super) const TABLE: &[Builtin] = &[
    scalar("now transaction_timestamp", "-> timestamptz", |_, context| {
        Ok(Value::TimestampTz(context.transaction_time))
    })
    .stable(),
    scalar("statement_timestamp", "-> timestamptz", |_, context| {
        Ok(Value::TimestampTz(context.statement_start()))
    })
    .stable(),
    scalar("clock_timestamp", "-> timestamptz", |_, context| {
        Ok(Value::TimestampTz(context.clock_time()))
    })
    .volatile(),
    scalar("+", "date, int4 -> date", |args, _| add_days(args[0].as_date()?, args[1].as_int()?)),
    scalar("+", "int4, date -> date", |args, _| add_days(args[1].as_date()?, args[0].as_int()?)),
    scalar("-", "date, int4 -> date", |args, _| add_days(args[0].as_date()?, -args[1].as_int()?)),
    scalar("-", "date, date -> int4", |args, _| match (args[0].as_date()?, args[1].as_date()?) {
        (later, earlier) if is_finite_date(later) && is_finite_date(earlier) => {
            value(later - earlier)
        }
        _ => bail!(DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates"),
    }),
    scalar("+", "date, time -> timestamp", |args, context| {
        shift(&args[0], Interval::from_micros(args[1].as_micros()?), context)
    }),
    scalar("+", "time, date -> timestamp", |args, context| {
        shift(&args[1], Interval::from_micros(args[0].as_micros()?), context)
    }),
    scalar("+", SHIFTS, |args, context| shift(&args[0], args[1].as_interval()?, context)).zoned(),
    scalar("+", COMMUTED_SHIFTS, |args, context| shift(&args[1], args[0].as_interval()?, context))
        .zoned(),
    scalar("-", SHIFTS, |args, context| {
        shift(&args[0], args[1].as_interval()?.negated()?, context)
    })
    .zoned(),
    scalar("-", DIFFERENCES, |args, _| {
        value(Interval::between(args[0].as_micros()?, args[1].as_micros()?)?)
    }),
    scalar("-", "time, time -> interval", |args, _| {
        value(Interval::from_micros(args[0].as_micros()? - args[1].as_micros()?))
    }),
    scalar("-", INTERVAL, |args, _| value(args[0].as_interval()?.negated()?)),
    scalar("*", "interval, float8 -> interval", |args, _| {
        multiply(args[0].as_interval()?, args[1].as_float()?)
    }),
    scalar("*", "float8, interval -> interval", |args, _| {
        multiply(args[1].as_interval()?, args[0].as_float()?)
    }),
    scalar("/", "interval, float8 -> interval", |args, _| match args[1].as_float()? {
        0.0 => Err(division_by_zero()),
        divisor => value(args[0].as_interval()?.scaled(|field| field / divisor)?),
    }),
    scalar("justify_hours", INTERVAL, |args, _| {
        value(args[0].as_interval()?.with_hours_justified()?)
    }),
    scalar("justify_days", INTERVAL, |args, _| {
        value(args[0].as_interval()?.with_days_justified()?)
    }),
    scalar("justify_interval", INTERVAL, |args, _| value(args[0].as_interval()?.justified()?)),
    scalar("age", DIFFERENCES, |args, context| {
        value(Interval::age(local(&args[0], context)?, local(&args[1], context)?)?)
    })
    .zoned(),
    scalar("age", "timestamp -> interval; timestamptz -> interval", |args, context| {
        let now = context.time_zone.to_local(context.transaction_time)?;
        value(Interval::age(now - now.rem_euclid(DAY), local(&args[0], context)?)?)
    })
    .stable(),
    missing("age", "xid -> int4"),
    scalar(
        "extract",
        "text, date -> numeric; text, time -> numeric; text, timestamp -> numeric; \
        text, timestamptz -> numeric; text, interval -> numeric",
        |args, context| value(part::extract(args[0].as_str()?, &args[1], context)?),
    )
    .zoned(),
    scalar(
        "date_part",
        "text, date -> float8; text, time -> float8; text, timestamp -> float8; \
        text, timestamptz -> float8; text, interval -> float8",
        |args, context| value(part::date_part(args[0].as_str()?, &args[1], context)?),
    )
    .zoned(),
    scalar(
        "date_trunc",
        "text, timestamp -> timestamp; text, timestamptz -> timestamptz; \
        text, interval -> interval",
        |args, context| part::truncate(args[0].as_str()?, &args[1], &context.time_zone),
    )
    .zoned(),
    scalar("date_trunc", "text, timestamptz, text -> timestamptz", |args, _| {
        part::truncate(args[0].as_str()?, &args[1], &zone(&args[2])?)
    }),
    scalar(
        "date_bin",
        "interval, timestamp, timestamp -> timestamp; \
        interval, timestamptz, timestamptz -> timestamptz",
        date_bin,
    ),
    scalar("isfinite", "date -> bool", |args, _| value(is_finite_date(args[0].as_date()?))),
    scalar("isfinite", "timestamp -> bool; timestamptz -> bool", |args, _| {
        value(is_finite(args[0].as_micros()?))
    }),
    scalar("isfinite", "interval -> bool", |_, _| value(true)),
    scalar(
        "timezone",
        "text, timestamptz -> timestamp; interval, timestamptz -> timestamp",
        |args, _| at_zone(args, TimeZone::to_local).map(Value::Timestamp),
    ),
    scalar(
        "timezone",
        "text, timestamp -> timestamptz; interval, timestamp -> timestamptz",
        |args, _| at_zone(args, TimeZone::to_instant).map(Value::TimestampTz),
    ),
    scalar("make_date", "int4, int4, int4 -> date", |args, _| {
        Ok(Value::Date(checked_date(make_date(args)?)?))
    }),
    scalar("make_time", "int4, int4, float8 -> time", |args, _| Ok(Value::Time(make_time(args)?))),
    scalar("make_timestamp", "int4, int4, int4, int4, int4, float8 -> timestamp", |args, _| {
        Ok(Value::Timestamp(checked_timestamp(Some(make_timestamp(args)?))?))
    }),
    scalar(
        "make_timestamptz",
        "int4, int4, int4, int4, int4, float8, text? -> timestamptz",
        make_timestamptz,
    )
    .stable(),
    scalar(
        "make_interval",
        "int4?, int4?, int4?, int4?, int4?, int4?, float8? -> interval",
        make_interval,
    ),
    scalar("to_timestamp", "float8 -> timestamptz", |args, _| {
        Ok(Value::TimestampTz(match args[0].as_float()? {
            f64::INFINITY => i64::MAX,
            f64::NEG_INFINITY => i64::MIN,
            seconds => checked_timestamp(float::to_integer(
                (seconds + (UNIX_EPOCH / SECOND) as f64) * 1e6,
            ))?,
        }))
    }),
    scalar(
        "overlaps",
        "timestamp, timestamp, timestamp, timestamp -> bool; \
        timestamptz, timestamptz, timestamptz, timestamptz -> bool",
        overlaps,
    )
    .taking_nulls(),
    scalar(
        "overlaps",
        "time, time, time, time -> bool; \
        timestamp, interval, timestamp, interval -> bool; \
        timestamptz, interval, timestamptz, interval -> bool; \
        timestamp, timestamp, timestamp, interval -> bool; \
        timestamptz, timestamptz, timestamptz, interval -> bool; \
        timestamp, interval, timestamp, timestamp -> bool; \
        timestamptz, interval, timestamptz, timestamptz -> bool; \
        time, time, time, interval -> bool; time, interval, time, time -> bool; \
        time, interval, time, interval -> bool",
        overlaps,
    )
    .zoned()
    .taking_nulls(),
];

fn add_days(date: i32, days: i64) -> Result<Value> {
    Ok(Value::Date(if is_finite_date(date) { checked_date(i64::from(date) + days)? } else { date }))
}

pub(super) fn shift(start: &Value, by: Interval, context: &Context) -> Result<Value> {
    Ok(match start {
        Value::Date(days) => {
            Value::Timestamp(by.added_to(datetime::date_to_timestamp(*days)?, None)?)
        }
        Value::Timestamp(local) => Value::Timestamp(by.added_to(*local, None)?),
        Value::TimestampTz(instant) => {
            Value::TimestampTz(by.added_to(*instant, Some(&context.time_zone))?)
        }
        Value::Time(micros) => Value::Time((micros + by.micros % DAY).rem_euclid(DAY)),
        _ => start.as_interval()?.plus(by)?.into(),
    })
}

fn multiply(interval: Interval, factor: f64) -> Result<Value> {
    value(interval.scaled(|field| field * factor)?)
}

/// What the connection's clock shows at either kind of timestamp.
fn local(timestamp: &Value, context: &Context) -> Result<i64> {
    match timestamp {
        Value::TimestampTz(instant) => context.time_zone.to_local(*instant),
        _ => timestamp.as_micros(),
    }
}

fn zone(name_or_offset: &Value) -> Result<TimeZone> {
    let Value::Interval(offset) = name_or_offset else {
        return TimeZone::find(name_or_offset.as_str()?);
    };
    if offset.months != 0 || offset.days != 0 {
        bail!(
            INVALID_PARAMETER_VALUE,
            "interval time zone \"{offset}\" must not include months or days"
        );
    }
    TimeZone::fixed(offset.micros)
        .ok_or_else(|| crate::SqlError::unsupported("a time zone offset of more than a day"))
}

fn at_zone(args: &[Value], convert: fn(&TimeZone, i64) -> Result<i64>) -> Result<i64> {
    let timestamp = args[1].as_micros()?;
    if is_finite(timestamp) { convert(&zone(&args[0])?, timestamp) } else { Ok(timestamp) }
}

fn date_bin(args: &[Value], _: &Context) -> Result<Value> {
    let (stride, timestamp, origin) =
        (args[0].as_interval()?, args[1].as_micros()?, args[2].as_micros()?);
    if !is_finite(timestamp) {
        return Ok(args[1].clone());
    }
    if !is_finite(origin) {
        return Err(out_of_range("origin"));
    }
    if stride.months != 0 {
        bail!(
            FEATURE_NOT_SUPPORTED,
            "timestamps cannot be binned into intervals containing months or years"
        );
    }
    if stride.span() <= 0 {
        bail!(DATETIME_FIELD_OVERFLOW, "stride must be greater than zero");
    }
    if timestamp.checked_sub(origin).is_none() || i64::try_from(stride.span()).is_err() {
        return Err(out_of_range("interval"));
    }
    let excess = (i128::from(timestamp) - i128::from(origin)).rem_euclid(stride.span());
    let start = checked_timestamp((i128::from(timestamp) - excess).try_into().ok())?;
    Ok(if let Value::Timestamp(_) = args[1] {
        Value::Timestamp(start)
    } else {
        Value::TimestampTz(start)
    })
}

/// A negative year is BC.
fn make_date(args: &[Value]) -> Result<i64> {
    let (year, month, day) = (args[0].as_int()?, args[1].as_int()?, args[2].as_int()?);
    let date = Civil { year: year + i64::from(year < 0), month, day };
    if year == 0 || !date.is_valid() {
        bail!(DATETIME_FIELD_OVERFLOW, "date field value out of range: {year}-{month:02}-{day:02}");
    }
    Ok(date.days())
}

fn make_time(args: &[Value]) -> Result<i64> {
    let (hours, minutes, seconds) = (args[0].as_int()?, args[1].as_int()?, args[2].as_float()?);
    let micros = float::to_integer(seconds * 1e6).filter(|micros| *micros <= MINUTE);
    micros.and_then(|micros| time_of_day(hours, minutes, micros)).ok_or_else(|| {
        sql_error!(
            DATETIME_FIELD_OVERFLOW,
            "time field value out of range: {hours}:{minutes:02}:{seconds:02}"
        )
    })
}

fn make_timestamp(args: &[Value]) -> Result<i64> {
    datetime::join(make_date(args)?, make_time(&args[3..])?)
}

fn make_timestamptz(args: &[Value], context: &Context) -> Result<Value> {
    let local = make_timestamp(args)?;
    let invalid =
        |zone: &str| sql_error!(INVALID_PARAMETER_VALUE, "invalid numeric time zone \"{zone}\"");
    Ok(Value::TimestampTz(match args.get(6).map(Value::as_str).transpose()? {
        None => context.time_zone.to_instant(local)?,
        // Here, unlike in AT TIME ZONE, a bare offset counts eastward.
        Some(offset) if offset.starts_with(['+', '-']) => {
            let midnight =
                datetime::parse::timestamp(&format!("2000-01-01 00:00{offset}"), true, context)
                    .map_err(|_| invalid(offset))?;
            checked_timestamp(local.checked_add(midnight))?
        }
        Some(digits) if digits.starts_with(char::is_numeric) => return Err(invalid(digits)),
        Some(name) => TimeZone::find(name)?.to_instant(local)?,
    }))
}

fn make_interval(args: &[Value], _: &Context) -> Result<Value> {
    let field = |index: usize| args.get(index).map_or(Ok(0), Value::as_int).map(i128::from);
    let seconds = args.get(6).map_or(Ok(0.0), Value::as_float)?;
    let micros = float::to_integer(float::multiply(seconds, 1e6)?)
        .ok_or_else(|| out_of_range("interval"))?;
    let clock = field(4)? * i128::from(HOUR) + field(5)? * i128::from(MINUTE) + i128::from(micros);
    value(Interval::checked(field(0)? * 12 + field(1)?, field(2)? * 7 + field(3)?, clock)?)
}

/// Periods are half-open, except that one of no length holds its instant. An unknown end leaves
/// the answer unknown only if it could change it.
fn overlaps(args: &[Value], context: &Context) -> Result<Value> {
    let period = |start: &Value, end: &Value| {
        let end = match end {
            Value::Interval(_) if start.is_null() => Value::Null,
            Value::Interval(length) => shift(start, *length, context)?,
            _ => end.clone(),
        };
        Ok::<_, crate::SqlError>((start.clone().min(end.clone()), start.clone().max(end)))
    };
    let (first, second) = (period(&args[0], &args[1])?, period(&args[2], &args[3])?);
    let (earlier, later) = if first.0 <= second.0 { (first, second) } else { (second, first) };
    let ends_are_known = !earlier.1.is_null() && !later.1.is_null();
    value(match later.0 {
        Value::Null => None,
        start if start == earlier.0 => ends_are_known.then_some(true),
        start if start < earlier.1 && !earlier.1.is_null() => Some(true),
        _ => ends_are_known.then_some(false),
    })
}
