//! UUIDs, formatting, and what little of the catalogs' functions needs no catalog.

use super::{Builtin, missing, scalar, value};
use crate::datetime::timestamp_to_date;
use crate::template::{number, read_datetime, write_datetime};
use crate::{Context, Numeric, Oid, Result, Type, Typmod, Value};

pub(super) const TABLE: &[Builtin] = &[
    scalar("gen_random_uuid uuidv4", "-> uuid", |_, context| uuid(context.random_bytes(), 4))
        .volatile(),
    // `aclitem` stands in for overloads on shapes that we lack, which make calls ambiguous.
    missing("?|", "aclitem, aclitem -> bool"),
    missing("@>", "aclitem[], aclitem -> bool"),
    scalar(
        "to_char",
        "timestamp, text -> text; timestamptz, text -> text; interval, text -> text",
        |args, context| value(write_datetime(&args[0], args[1].as_str()?, context)?),
    )
    .stable(),
    scalar("to_char", "int4, text -> text; int8, text -> text", |args, _| {
        value(number::write(&args[0].as_int()?.into(), args[1].as_str()?)?)
    })
    .stable(),
    scalar("to_char", "numeric, text -> text", |args, _| {
        value(number::write(args[0].as_numeric()?, args[1].as_str()?)?)
    })
    .stable(),
    scalar("to_char", "float4, text -> text", |args, _| {
        value(number::write_float(args[0].as_float()?, f32::DIGITS, args[1].as_str()?)?)
    })
    .stable(),
    scalar("to_char", "float8, text -> text", |args, _| {
        value(number::write_float(args[0].as_float()?, f64::DIGITS, args[1].as_str()?)?)
    })
    .stable(),
    scalar("to_timestamp", "text, text -> timestamptz", |args, context| {
        let (local, offset) = read_datetime(args[0].as_str()?, args[1].as_str()?)?;
        Ok(Value::TimestampTz(
            offset
                .map_or_else(|| context.time_zone.to_instant(local), |offset| Ok(local - offset))?,
        ))
    })
    .stable(),
    scalar("to_date", "text, text -> date", |args, _| {
        Ok(Value::Date(timestamp_to_date(read_datetime(args[0].as_str()?, args[1].as_str()?)?.0)))
    })
    .stable(),
    scalar("to_number", "text, text -> numeric", |args, _| {
        value(number::read(args[0].as_str()?, args[1].as_str()?)?)
    })
    .stable(),
    scalar("format_type", "oid, int4 -> text", format_type).stable().taking_nulls(),
    scalar("pg_size_pretty", "int8 -> text", |args, _| size_pretty(&args[0].as_int()?.into())),
    scalar("pg_size_pretty", "numeric -> text", |args, _| size_pretty(args[0].as_numeric()?)),
];

pub(super) fn uuid(mut bytes: [u8; 16], version: u8) -> Result<Value> {
    bytes[6] = bytes[6] & 0x0f | version << 4;
    bytes[8] = bytes[8] & 0x3f | 0x80;
    Ok(Value::Uuid(bytes))
}

fn format_type(args: &[Value], context: &Context) -> Result<Value> {
    let Value::Int(oid) = args[0] else { return Ok(Value::Null) };
    match (Type::from_oid(oid as Oid), &args[1]) {
        (Some(builtin), Value::Int(typmod)) => {
            value(builtin.with_typmod(Typmod((*typmod).max(-1) as i32)).to_sql())
        }
        (Some(builtin), _) => value(builtin.to_string()),
        (None, _) if oid == 0 => value("-"),
        (None, _) => value(
            context
                .names
                .as_ref()
                .and_then(|names| names.name_of(&Type::RegType, oid as Oid))
                .unwrap_or("???".into()),
        ),
    }
}

/// Moves to the next unit once there would be more than about 10,240 of this one.
fn size_pretty(bytes: &Numeric) -> Result<Value> {
    if bytes.abs() < 10_240.into() {
        return value(format!("{bytes} bytes"));
    }
    let mut halves = bytes.divide_whole(&512.into())?;
    let mut units = ["kB", "MB", "GB", "TB"].as_slice();
    while halves.abs() >= 20_479.into() && units.split_off_first().is_some() {
        halves = halves.divide_whole(&1024.into())?;
    }
    let rounded = halves.add(&halves.signum().into())?.divide_whole(&2.into())?;
    value(format!("{rounded} {}", units.first().unwrap_or(&"PB")))
}
