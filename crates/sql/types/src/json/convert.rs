//! SQL values as JSON: `to_json` and `to_jsonb`.

use std::fmt::{self, Write};

use super::{Json, write_string};
use crate::datetime::{Style, write_timestamp};
use crate::{Boxed, Context, Dimension, Result, Type, Value, bail};

pub(crate) fn to_json(value: &Value, context: &Context) -> String {
    crate::format::written(|output| write(output, value, ",", context))
}

pub(crate) fn to_jsonb(value: &Value, context: &Context) -> Result<Json> {
    match value {
        Value::Null => Ok(Json::Null),
        Value::Text(text) => Ok(Json::String(text.clone())),
        Value::Jsonb(document) => Ok(Json::clone(document)),
        _ => Json::parse(&to_json(value, context)),
    }
}

/// `separator` goes between the outermost elements or members.
pub(crate) fn write(
    output: &mut dyn Write,
    value: &Value,
    separator: &str,
    context: &Context,
) -> fmt::Result {
    let mut timestamp = |micros: i64, zone| {
        output.write_char('"')?;
        write_timestamp(output, micros, zone, Style::Json)?;
        output.write_char('"')
    };
    match value {
        Value::Timestamp(micros) => timestamp(*micros, None),
        Value::Date(_) => write_string(output, &value.to_text(&Context::default())),
        Value::TimestampTz(micros) => timestamp(*micros, Some(&context.time_zone)),
        Value::Null => output.write_str("null"),
        Value::Bool(truth) => write!(output, "{truth}"),
        Value::Int(_) | Value::Json(_) | Value::Jsonb(_) => value.write(output, context),
        Value::Float4(number) if number.is_finite() => value.write(output, context),
        Value::Float8(number) if number.is_finite() => value.write(output, context),
        Value::Numeric(number) if number.is_finite() => value.write(output, context),
        Value::Array(array) => {
            write_list(output, &array.elements, &array.inner, separator, context)
        }
        Value::Boxed(boxed) if let Boxed::Hstore(pairs) = &**boxed => {
            pairs.to_json(false).write(output, None)
        }
        Value::Record(record) => {
            output.write_char('{')?;
            for (index, ((name, of), field)) in
                record.of.fields.iter().zip(&record.values).enumerate()
            {
                output.write_str(if index == 0 { "" } else { separator })?;
                write_string(output, name)?;
                output.write_char(':')?;
                match (of, field) {
                    (Type::Oid | Type::Xid, Value::Int(oid)) => write!(output, "\"{oid}\"")?,
                    _ => write(output, field, ",", context)?,
                }
            }
            output.write_char('}')
        }
        _ => write_string(output, &value.to_text(context)),
    }
}

fn write_list(
    output: &mut dyn Write,
    elements: &[Value],
    inner: &[Dimension],
    separator: &str,
    context: &Context,
) -> fmt::Result {
    output.write_char('[')?;
    for (index, item) in elements.chunks(inner.iter().map(|it| it.length).product()).enumerate() {
        output.write_str(if index == 0 { "" } else { separator })?;
        match inner {
            [] => write(output, &item[0], ",", context)?,
            [_, deeper @ ..] => write_list(output, item, deeper, ",", context)?,
        }
    }
    output.write_char(']')
}

/// A scalar as the key of an object, in quotes.
pub(crate) fn to_key(value: &Value, context: &Context) -> Result<String> {
    if let Value::Array(_) | Value::Record(_) | Value::Json(_) | Value::Jsonb(_) = value {
        bail!(INVALID_PARAMETER_VALUE, "key value must be scalar, not array, composite, or json");
    }
    let json = to_json(value, context);
    Ok(if json.starts_with('"') { json } else { format!("\"{json}\"") })
}
