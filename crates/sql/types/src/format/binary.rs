//! PostgreSQL's binary format: each type's send and receive function.

use std::sync::Arc;

use super::bytes;
use crate::datetime::{self, DAY};
use crate::{
    Array, Boxed, CastContext, Context, Dimension, Encoding, Interval, Network, Numeric,
    RecordType, Result, SqlError, Type, Value, bail, cast, sql_error,
};

const JSONB_VERSION: u8 = 1;

/// Text from a client, which must be UTF-8 and hold no zero byte.
pub fn checked_utf8(bytes: &[u8]) -> Result<&str> {
    let bad = match str::from_utf8(bytes) {
        Ok(text) if !bytes.contains(&0) => return Ok(text),
        Ok(_) => 0,
        Err(error) => bytes[error.valid_up_to()],
    };
    bail!(CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\": 0x{bad:02x}")
}

impl Value {
    /// A parameter or COPY field in binary format.
    pub fn from_binary(mut bytes: &[u8], of: &Type, context: &Context) -> Result<Value> {
        let input = &mut bytes;
        let value = match of {
            Type::Int8 => i64::from_be_bytes(take(input)?).into(),
            Type::Int4 => i32::from_be_bytes(take(input)?).into(),
            Type::Int2 => i16::from_be_bytes(take(input)?).into(),
            Type::Oid | Type::Xid => u32::from_be_bytes(take(input)?).into(),
            Type::Bool => Value::Bool(take(input)? != [0]),
            Type::Char => bytes::to_char(u8::from_be_bytes(take(input)?))?,
            Type::Float4 => f32::from_be_bytes(take(input)?).into(),
            Type::Float8 => f64::from_be_bytes(take(input)?).into(),
            Type::Numeric(_) => Numeric::from_binary(std::mem::take(input))?.into(),
            Type::Tid => return Err(crate::SqlError::unsupported("a tid that is written out")),
            Type::Bytea => Value::Bytea(std::mem::take(input).into()),
            Type::Uuid => Value::Uuid(take(input)?),
            Type::Inet | Type::Cidr => {
                Value::Network(Network::from_binary(std::mem::take(input), of)?)
            }
            Type::TimeTz(_) => take_zoned_time(input)?,
            Type::Date => match i32::from_be_bytes(take(input)?) {
                days if datetime::is_finite_date(days) => {
                    Value::Date(datetime::checked_date(days.into())?)
                }
                infinite => Value::Date(infinite),
            },
            Type::Time(_) => match i64::from_be_bytes(take(input)?) {
                micros @ 0..=DAY => Value::Time(micros),
                _ => return Err(datetime::out_of_range("time")),
            },
            Type::Timestamp(_) => Value::Timestamp(take_timestamp(input)?),
            Type::TimestampTz(_) => Value::TimestampTz(take_timestamp(input)?),
            Type::Interval(_) => take_interval(input)?.into(),
            Type::Array(_) | Type::Int2Vector | Type::OidVector => take_array(input, of, context)?,
            Type::Record(Some(record)) => take_record(input, record, context)?,
            Type::Jsonb | Type::JsonPath | Type::Ltree | Type::Lquery
                if take(input)? != [JSONB_VERSION] =>
            {
                bail!(INVALID_BINARY_REPRESENTATION, "unsupported jsonb version number")
            }
            _ if of.is_boxed() && *of != Type::Citext => {
                let (encoding, given) = (context.client_encoding, *input);
                let boxed = Boxed::from_binary(input, of, context).map(Value::from);
                encoding.check_unconverted(|| match &boxed {
                    Ok(value) => value.to_text(context).to_string(),
                    Err(_) => String::from_utf8_lossy(given).into_owned(),
                })?;
                boxed?
            }
            _ if of.is_object_name() => {
                context.object_numbered(of, u32::from_be_bytes(take(input)?))
            }
            _ => {
                let text = context.client_encoding.decode(std::mem::take(input))?;
                if *of == Type::Name && text.len() > super::text::MAX_NAME_BYTES {
                    bail!(NAME_TOO_LONG, "identifier too long");
                }
                Value::parse_unfitted(&text, of, context)?
            }
        };
        if !input.is_empty() {
            bail!(INVALID_BINARY_REPRESENTATION, "incorrect binary data format for type {of}");
        }
        cast::fit(value, of, CastContext::Assignment)
    }

    /// Appends the binary format, without a length. NULL appends nothing.
    pub fn write_binary(&self, of: &Type, encoding: Encoding, output: &mut Vec<u8>) -> Result<()> {
        let start = output.len();
        match self {
            Value::Null | Value::Void => {}
            Value::Int(number) => match of {
                Type::Int8 => output.extend(number.to_be_bytes()),
                Type::Int2 => output.extend((*number as i16).to_be_bytes()),
                _ => output.extend((*number as i32).to_be_bytes()),
            },
            Value::Bool(truth) => output.push((*truth).into()),
            Value::Float4(number) => output.extend(number.to_be_bytes()),
            Value::Float8(number) => output.extend(number.to_be_bytes()),
            Value::Numeric(number) => number.write_binary(output),
            Value::Text(text) if matches!(of, Type::JsonPath | Type::Ltree | Type::Lquery) => {
                output.extend([JSONB_VERSION].iter().chain(text.as_bytes()));
                encoding.encode_from(start, output)?;
            }
            Value::Text(text) if *of == Type::Char => output.push(text.bytes().next().unwrap_or(0)),
            Value::Bytea(_) => output.extend(self.as_bytes()?),
            Value::Text(_) | Value::Bpchar(_) | Value::Json(_) => {
                output.extend(self.as_bytes()?);
                encoding.encode_from(start, output)?;
            }
            Value::Date(days) => output.extend(days.to_be_bytes()),
            Value::Time(micros) | Value::Timestamp(micros) | Value::TimestampTz(micros) => {
                output.extend(micros.to_be_bytes())
            }
            Value::Interval(interval) => output.extend(interval_bytes(*interval)),
            Value::Uuid(bytes) => output.extend(bytes),
            Value::Network(network) => output.extend(network.to_binary()),
            Value::TimeTz(micros, east) => output.extend(zoned_time_bytes(*micros, *east)),
            Value::Jsonb(document) => {
                output.push(JSONB_VERSION);
                output.extend(document.to_string().bytes());
                encoding.encode_from(start, output)?;
            }
            Value::Boxed(boxed) if let Boxed::Citext(text) = &**boxed => {
                output.extend(text.bytes());
                encoding.encode_from(start, output)?;
            }
            Value::Boxed(boxed) => {
                encoding.check_unconverted(|| self.to_text(&Context::default()).to_string())?;
                match &**boxed {
                    Boxed::Xml(text) => output.extend(super::xml::shown(text).bytes()),
                    _ => output.extend(boxed.to_binary()),
                }
            }
            Value::Object(object) => output.extend(object.oid.to_be_bytes()),
            Value::Enum(label) => {
                output.extend(label.name.bytes());
                encoding.encode_from(start, output)?;
            }
            Value::Array(array) => {
                let element = of.element().ok_or_else(|| self.is_not(&of.to_string()))?;
                let has_nulls = array.elements.iter().any(Value::is_null);
                let dimensions = array.dimensions();
                let header = [dimensions.len() as i32, has_nulls.into(), element.oid() as i32];
                let bounds = dimensions.iter().flat_map(|it| [it.length as i32, it.lower]);
                output.extend(header.into_iter().chain(bounds).flat_map(i32::to_be_bytes));
                array
                    .elements
                    .iter()
                    .try_for_each(|value| put_with_length(value, element, encoding, output))?;
            }
            Value::Record(record) => {
                output.extend((record.values.len() as i32).to_be_bytes());
                for (at, ((_, field), value)) in
                    record.of.fields.iter().zip(&record.values).enumerate()
                {
                    output.extend(record.of.oid_of_field(at).to_be_bytes());
                    put_with_length(value, field, encoding, output)?;
                }
            }
        }
        Ok(())
    }
}

fn insufficient_data() -> SqlError {
    sql_error!(PROTOCOL_VIOLATION, "insufficient data left in message")
}

#[inline]
pub(crate) fn take<const LENGTH: usize>(input: &mut &[u8]) -> Result<[u8; LENGTH]> {
    let (bytes, rest) = input.split_first_chunk().ok_or_else(insufficient_data)?;
    *input = rest;
    Ok(*bytes)
}

pub(crate) fn take_word(input: &mut &[u8]) -> Result<i32> {
    take(input).map(i32::from_be_bytes)
}

pub(crate) fn take_bytes<'a>(input: &mut &'a [u8], length: usize) -> Result<&'a [u8]> {
    input.split_off(..length).ok_or_else(insufficient_data)
}

fn take_timestamp(input: &mut &[u8]) -> Result<i64> {
    let micros = i64::from_be_bytes(take(input)?);
    if datetime::is_finite(micros) { datetime::checked_timestamp(Some(micros)) } else { Ok(micros) }
}

pub(super) fn interval_bytes(interval: Interval) -> [u8; 16] {
    let Interval { months, days, micros } = interval;
    (u128::from(micros as u64) << 64 | u128::from(days as u32) << 32 | u128::from(months as u32))
        .to_be_bytes()
}

pub(super) fn take_interval(input: &mut &[u8]) -> Result<Interval> {
    Ok(Interval {
        micros: i64::from_be_bytes(take(input)?),
        days: take_word(input)?,
        months: take_word(input)?,
    })
}

pub(super) fn zoned_time_bytes(micros: i64, east: i32) -> Vec<u8> {
    [&micros.to_be_bytes()[..], &(-east).to_be_bytes()].concat()
}

pub(super) fn take_zoned_time(input: &mut &[u8]) -> Result<Value> {
    match (i64::from_be_bytes(take(input)?), take_word(input)?) {
        (micros @ 0..=DAY, west @ -604_800..=604_800) => Ok(Value::TimeTz(micros, -west)),
        _ => Err(datetime::out_of_range("time")),
    }
}

fn take_array(input: &mut &[u8], of: &Type, context: &Context) -> Result<Value> {
    let element = of.element().unwrap_or(of);
    let (dimensions, _flags, oid) = (take_word(input)?, take_word(input)?, take_word(input)?);
    if oid as u32 != element.oid() {
        bail!(
            DATATYPE_MISMATCH,
            "binary data has array element type {oid} instead of expected {} ({element})",
            element.oid()
        );
    }
    if dimensions < 0 {
        bail!(INVALID_BINARY_REPRESENTATION, "invalid number of dimensions: {dimensions}");
    }
    Array::check_dimensions(dimensions as usize)?;
    let dimension =
        |_| Ok(Dimension { length: take_word(input)? as usize, lower: take_word(input)? });
    let dimensions = (0..dimensions).map(dimension).collect::<Result<Vec<_>>>()?;
    let length = Array::size_of(&dimensions)?;
    let elements =
        (0..length).map(|_| take_with_length(input, element, context)).collect::<Result<_>>()?;
    let is_vector = !matches!(of, Type::Array(_));
    Value::from(Array { is_vector, ..Array::shaped(&dimensions, elements)? }).within_limits()
}

fn take_record(input: &mut &[u8], of: &Arc<RecordType>, context: &Context) -> Result<Value> {
    let count = take_word(input)?;
    if count as usize != of.fields.len() {
        bail!(DATATYPE_MISMATCH, "wrong number of columns: {count}, expected {}", of.fields.len());
    }
    let values = of.fields.iter().enumerate().map(|(at, (name, field))| {
        if take_word(input)? as u32 != of.oid_of_field(at) {
            bail!(DATATYPE_MISMATCH, "binary data for column \"{name}\" is not of type {field}");
        }
        take_with_length(input, field, context)
    });
    Ok(Value::record(of.clone(), values.collect::<Result<_>>()?))
}

pub(crate) fn take_with_length(input: &mut &[u8], of: &Type, context: &Context) -> Result<Value> {
    match take_word(input)? {
        -1 => Ok(Value::Null),
        length => Value::from_binary(take_bytes(input, length as usize)?, of, context),
    }
}

pub(crate) fn put_with_length(
    value: &Value,
    of: &Type,
    encoding: Encoding,
    output: &mut Vec<u8>,
) -> Result<()> {
    output.extend((-1_i32).to_be_bytes());
    if !value.is_null() {
        let start = output.len();
        value.write_binary(of, encoding, output)?;
        let length = (output.len() - start) as i32;
        output[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
    Ok(())
}
