//! Each type's input and output function.

use std::fmt::{self, Write};

use super::{bytes, composite, invalid_syntax, trim_spaces, written};
use crate::datetime::{self, Style};
use crate::{
    Boxed, CastContext, Context, Interval, Json, Network, Numeric, Result, SqlError, Type, Value,
    bail, cast, float, integer, json,
};

pub(super) const MAX_NAME_BYTES: usize = 63;

impl Value {
    /// The type's input function. It applies the type's modifier as an assignment does.
    pub fn parse(text: &str, of: &Type, context: &Context) -> Result<Value> {
        cast::fit(Value::parse_unfitted(text, of, context)?, of, CastContext::Assignment)
    }

    /// [`Self::parse`], for text in the client's encoding.
    #[inline]
    pub fn parse_sent(bytes: &[u8], of: &Type, context: &Context) -> Result<Value> {
        match (of, integer::read_plain(bytes)) {
            (Type::Int8, Some(number)) => Ok(Value::Int(number)),
            (Type::Int4, Some(number)) if i32::try_from(number).is_ok() => Ok(Value::Int(number)),
            (Type::Numeric(typmod), Some(number)) => {
                Numeric::from(number).fitted(*typmod).map(Value::Numeric)
            }
            _ => Value::parse(&context.client_encoding.decode(bytes)?, of, context),
        }
    }

    pub(crate) fn parse_unfitted(text: &str, of: &Type, context: &Context) -> Result<Value> {
        Ok(match of {
            Type::Xid => Value::Int((crate::boxed::transaction::parse_id(text) as u32).into()),
            Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid => {
                Value::Int(integer::parse(text, of)?)
            }
            Type::Text
            | Type::Varchar(_)
            | Type::Unknown
            | Type::NodeTree
            | Type::Cstring
            | Type::RefCursor => text.into(),
            Type::AclItem => {
                return Err(crate::SqlError::unsupported("reading an aclitem from text"));
            }
            Type::AnyElement
            | Type::AnyArray
            | Type::AnyNonArray
            | Type::AnyEnum
            | Type::AnyCompatible
            | Type::AnyCompatibleArray
            | Type::AnyCompatibleNonArray
            | Type::AnyRange
            | Type::AnyMultirange
            | Type::AnyCompatibleRange
            | Type::AnyCompatibleMultirange => {
                bail!(FEATURE_NOT_SUPPORTED, "cannot accept a value of type {of}")
            }
            Type::Bpchar(_) => Value::Bpchar(text.into()),
            Type::Name => text[..text.floor_char_boundary(MAX_NAME_BYTES)].into(),
            Type::Char => parse_char(text)?,
            Type::Bool => Value::Bool(parse_bool(text).ok_or_else(|| invalid_syntax(of, text))?),
            Type::Float4 => Value::Float4(float::parse(text, of)?),
            Type::Float8 => Value::Float8(float::parse(text, of)?),
            Type::Numeric(_) => Value::Numeric(Numeric::parse(text)?),
            Type::Tid => return Err(crate::SqlError::unsupported("a tid that is written out")),
            Type::Bytea => bytes::parse(text)?.into(),
            Type::Date => Value::Date(datetime::parse::date(text, context)?),
            Type::Time(_) => Value::Time(datetime::parse::time(text, context)?),
            Type::Timestamp(_) => {
                Value::Timestamp(datetime::parse::timestamp(text, false, context)?)
            }
            Type::TimestampTz(_) => {
                Value::TimestampTz(datetime::parse::timestamp(text, true, context)?)
            }
            // In the standard, a leading sign is that of every field, unless another has its own.
            Type::Interval(typmod)
                if context.styles.interval == crate::IntervalStyle::SqlStandard
                    && let Some(rest) = text.trim_start().strip_prefix('-')
                    && !rest.contains('+')
                    && !rest.contains(" -") =>
            {
                Value::Interval(Interval::parse(rest, *typmod)?.negated()?)
            }
            Type::Interval(typmod) => Value::Interval(Interval::parse(text, *typmod)?),
            Type::Ltree => crate::builtin::ltree::read_path(text)?,
            Type::Lquery => crate::builtin::ltree::read_pattern(text)?,
            Type::JsonPath => crate::json::path::Path::parse(text)?.to_string().into(),
            Type::Uuid => Value::Uuid(parse_uuid(text).ok_or_else(|| invalid_syntax(of, text))?),
            Type::Json => json::parse::validate(text).map(|()| Value::Json(text.into()))?,
            Type::Jsonb => Json::parse(text)?.into_value()?,
            Type::RegClass
            | Type::RegType
            | Type::RegProc
            | Type::RegProcedure
            | Type::RegNamespace
            | Type::RegConfig
            | Type::RegRole => context.object_named(of, text)?,
            Type::Enum(definition) => {
                crate::check_interrupt()?;
                match definition.labels.iter().find(|label| label.name == text) {
                    Some(label) => label.to_value()?,
                    None => bail!(
                        INVALID_TEXT_REPRESENTATION,
                        "invalid input value for enum {of}: \"{text}\""
                    ),
                }
            }
            Type::Int2Vector | Type::OidVector => {
                let element = of.element().unwrap_or(of);
                let elements = text
                    .split_ascii_whitespace()
                    .map(|number| Value::parse(number, element, context));
                Value::vector(elements.collect::<Result<_>>()?)
            }
            Type::Array(element) => composite::parse_array(text, element, context)?,
            Type::Record(Some(record)) if !record.is_anonymous() => {
                composite::parse_record(text, record, context)?
            }
            Type::Record(_) => bail!(
                FEATURE_NOT_SUPPORTED,
                "input of anonymous composite types is not implemented"
            ),
            Type::Void => Value::Void,
            Type::Inet | Type::Cidr => Value::Network(Network::parse(text, of)?),
            Type::TimeTz(_) => {
                let (micros, offset) = datetime::parse::zoned_time(text, context)?;
                Value::zoned_time(micros, offset)
            }
            Type::Trigger => return Err(SqlError::unsupported("a value of type trigger")),
            _ => Boxed::parse(text, of, context)?.into(),
        })
    }

    /// Appends the type's output. NULL appends nothing.
    pub fn write_text(&self, output: &mut Vec<u8>, context: &Context) {
        struct Bytes<'output>(&'output mut Vec<u8>);
        impl Write for Bytes<'_> {
            fn write_str(&mut self, text: &str) -> fmt::Result {
                self.0.extend_from_slice(text.as_bytes());
                Ok(())
            }
        }
        self.write(&mut Bytes(output), context).expect("writing to memory cannot fail");
    }

    pub fn to_text(&self, context: &Context) -> String {
        written(|output| self.write(output, context))
    }

    pub(crate) fn write(&self, output: &mut dyn Write, context: &Context) -> fmt::Result {
        match self {
            Value::Null | Value::Void => Ok(()),
            Value::Bool(truth) => output.write_char(if *truth { 't' } else { 'f' }),
            Value::Int(number) => output.write_str(itoa::Buffer::new().format(*number)),
            Value::Float4(number) => float::write(output, *number, f32::DIGITS as i32),
            Value::Float8(number) => float::write(output, *number, f64::DIGITS as i32),
            Value::Numeric(number) => write!(output, "{number}"),
            Value::Text(text) => output.write_str(text),
            Value::Bpchar(text) | Value::Json(text) => output.write_str(text),
            Value::Bytea(bytes) => write!(output, "\\x{}", bytes::to_hex(bytes)),
            Value::Date(days) => context.styles.write_date(output, *days),
            Value::Time(micros) => datetime::write_time(output, micros.unsigned_abs()),
            Value::Timestamp(micros) => context.styles.write_timestamp(output, *micros, None),
            Value::TimestampTz(micros) => {
                context.styles.write_timestamp(output, *micros, Some(&context.time_zone))
            }
            Value::Network(network) => write!(output, "{network}"),
            Value::TimeTz(micros, east) => {
                datetime::write_time(output, micros.unsigned_abs())?;
                datetime::write_offset(output, i64::from(*east) * datetime::SECOND, Style::Sql)
            }
            Value::Interval(interval) => context.styles.interval.write(output, *interval),
            Value::Uuid(bytes) => {
                let hex = bytes::to_hex(bytes);
                output.write_str(
                    &[&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-"),
                )
            }
            Value::Jsonb(document) => document.write(output, None),
            Value::Object(object) => output.write_str(&context.present_name(object)),
            Value::Enum(label) => output.write_str(&label.name),
            Value::Boxed(boxed) => boxed.write(output, context),
            Value::Array(array) => composite::write_array(output, array, context),
            Value::Record(record) => composite::write_record(output, record, context),
        }
    }
}

/// Any prefix of a word that tells it from the others will do.
pub fn parse_bool(text: &str) -> Option<bool> {
    const WORDS: [(&str, bool); 8] = [
        ("true", true),
        ("yes", true),
        ("on", true),
        ("1", true),
        ("false", false),
        ("no", false),
        ("off", false),
        ("0", false),
    ];
    let text = trim_spaces(text);
    let mut matches = WORDS.iter().filter(|(word, _)| {
        word.get(..text.len()).is_some_and(|prefix| prefix.eq_ignore_ascii_case(text))
    });
    matches.next().filter(|_| matches.next().is_none()).map(|(_, truth)| *truth)
}

/// A `"char"` is one byte, which may be written in octal.
fn parse_char(text: &str) -> Result<Value> {
    let octal = text.strip_prefix('\\').filter(|digits| digits.len() == 3);
    let escaped = octal.and_then(|digits| u8::from_str_radix(digits, 8).ok());
    bytes::to_char(escaped.or(text.bytes().next()).unwrap_or(0))
}

/// 32 hex digits, perhaps in braces, and perhaps with a hyphen after any group of four.
fn parse_uuid(text: &str) -> Option<[u8; 16]> {
    let bare = text.strip_prefix('{').map_or(Some(text), |rest| rest.strip_suffix('}'))?;
    let (mut uuid, mut rest) = ([0; 16], bare.as_bytes());
    for (position, byte) in uuid.iter_mut().enumerate() {
        if position > 0 && position % 2 == 0 {
            rest = rest.strip_prefix(b"-").unwrap_or(rest);
        }
        let mut digit = || char::from(*rest.split_off_first()?).to_digit(16);
        *byte = (digit()? << 4 | digit()?) as u8;
    }
    rest.is_empty().then_some(uuid)
}
