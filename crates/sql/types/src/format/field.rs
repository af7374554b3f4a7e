//! Values as the fields of a stored row.

use std::sync::Arc;

use tidepool_base::{Amount, Field, Fields, Row};

use super::binary::{interval_bytes, take_interval, take_zoned_time, zoned_time_bytes};
use crate::{
    Array, Boxed, Context, Dimension, Json, Network, Numeric, Result, Type, Value, bail, sql_error,
};

impl Value {
    /// Appends one field. Integers, and numerics that fit, are fields that escrow can add to.
    #[inline]
    pub fn write_field(&self, row: &mut Row) {
        match self {
            Value::Int(number) | Value::TimestampTz(number) => row.push(Field::Integer(*number)),
            Value::Numeric(number) if let Some((digits, scale)) = number.small() => {
                row.push(Field::Decimal { digits: digits.into(), scale })
            }
            _ => self.write_other_field(row),
        }
    }

    /// What its field is likely to take, or a little more.
    #[inline]
    pub fn field_bytes(&self) -> usize {
        match self {
            Value::Text(text) => text.len() + 3,
            Value::Bpchar(text) => text.len() + 3,
            Value::Uuid(bytes) => bytes.len() + 2,
            Value::Timestamp(_) | Value::TimestampTz(_) => 9,
            _ => 7,
        }
    }

    fn write_other_field(&self, row: &mut Row) {
        match self {
            Value::Null => row.push(Field::Null),
            Value::Int(number)
            | Value::Time(number)
            | Value::Timestamp(number)
            | Value::TimestampTz(number) => row.push(Field::Integer(*number)),
            Value::Bool(truth) => row.push(Field::Integer((*truth).into())),
            Value::Date(days) => row.push(Field::Integer((*days).into())),
            Value::Enum(label) => row.push(Field::Integer(label.order)),
            Value::Numeric(number) => match number.to_parts() {
                Some((digits, scale)) => row.push(Field::Decimal { digits, scale }),
                None => row.push(Field::Bytes(number.to_string().as_bytes())),
            },
            Value::Void => row.push(Field::Bytes(&[])),
            Value::Float4(number) => row.push(Field::Bytes(&number.to_le_bytes())),
            Value::Float8(number) => row.push(Field::Bytes(&number.to_le_bytes())),
            Value::Text(text) => row.push(Field::Bytes(text.as_bytes())),
            Value::Bpchar(text) | Value::Json(text) => row.push(Field::Bytes(text.as_bytes())),
            Value::Bytea(bytes) => row.push(Field::Bytes(bytes)),
            Value::Interval(interval) => row.push(Field::Bytes(&interval_bytes(*interval))),
            Value::Uuid(bytes) => row.push(Field::Bytes(bytes)),
            Value::Network(network) => row.push(Field::Bytes(&network.to_binary())),
            Value::TimeTz(micros, east) => {
                row.push(Field::Bytes(&zoned_time_bytes(*micros, *east)))
            }
            Value::Jsonb(document) => row.push(Field::Bytes(document.to_string().as_bytes())),
            Value::Object(object) => write_nested(
                row,
                Field::Integer(object.oid.into()),
                &[Value::Text(object.name.clone())],
            ),
            Value::Array(array) if array.inner.is_empty() => {
                write_nested(row, Field::Integer(array.lower.into()), &array.elements)
            }
            Value::Array(array) => {
                let bounds =
                    array.dimensions().into_iter().flat_map(|it| [it.lower, it.length as i32]);
                let header: Vec<u8> = bounds.flat_map(i32::to_be_bytes).collect();
                write_nested(row, Field::Bytes(&header), &array.elements)
            }
            Value::Record(record) => write_nested(row, Field::Integer(0), &record.values),
            Value::Boxed(boxed) => row.push(Field::Bytes(&boxed.to_binary())),
        }
    }

    /// [`Self::from_field`], in place of an older value. A scan does this for each column of each row.
    #[inline(always)]
    pub fn set_from_field(&mut self, field: Field<'_>, of: &Type) -> Result<()> {
        match (field, of) {
            (Field::Integer(number), Type::Int8 | Type::Int4 | Type::Int2) => {
                self.set(Value::Int(number))
            }
            (Field::Integer(micros), Type::TimestampTz(_)) => self.set(Value::TimestampTz(micros)),
            (Field::Integer(days), Type::Date) if let Ok(days) = days.try_into() => {
                self.set(Value::Date(days))
            }
            (Field::Decimal { digits, scale }, Type::Numeric(_)) => {
                self.set(Value::Numeric(Numeric::new(digits, scale)))
            }
            _ => self.set_from_other_field(field, of)?,
        }
        Ok(())
    }

    fn set_from_other_field(&mut self, field: Field<'_>, of: &Type) -> Result<()> {
        match (field, of, &*self) {
            // Codes and flags often repeat, and each would take an allocation.
            (Field::Bytes(bytes), Type::Bpchar(_), Value::Bpchar(last))
                if last.as_bytes() == bytes => {}
            _ => self.set(Value::from_field(field, of)?),
        }
        Ok(())
    }

    #[inline]
    pub fn from_field(field: Field<'_>, of: &Type) -> Result<Value> {
        let value = match field {
            Field::Null => Some(Value::Null),
            Field::Integer(number) => from_integer(number, of),
            Field::Decimal { digits, scale } => {
                matches!(of, Type::Numeric(_)).then(|| Numeric::new(digits, scale).into())
            }
            Field::Bytes(bytes) => from_bytes(bytes, of),
        };
        value.ok_or_else(|| sql_error!(DATA_CORRUPTED, "a stored value is not of type {of}"))
    }

    /// Whether its field may be text, which a parser reads.
    #[inline]
    pub fn may_be_parsed(&self) -> bool {
        use Value::{Array, Boxed, Jsonb, Numeric, Record};
        matches!(self, Array(_) | Boxed(_) | Jsonb(_) | Record(_))
            || matches!(self, Numeric(number) if number.small().is_none())
    }

    /// Fails unless `field`, which this value has written, can be read again. Those of the larger
    /// kinds are read by parsers, whose limits a computed value may have passed.
    pub fn check_readable(&self, field: Field<'_>, of: &Type) -> Result<()> {
        if self.may_be_parsed()
            && matches!(field, Field::Bytes(_))
            && Value::from_field(field, of).is_err()
        {
            crate::check_interrupt()?;
            bail!(PROGRAM_LIMIT_EXCEEDED, "this value of type {of} is too large to be stored");
        }
        Ok(())
    }

    /// An integer or numeric, if it is small enough for escrow.
    pub fn to_amount(&self) -> Option<Amount> {
        match self {
            Value::Int(number) => Some((*number).into()),
            Value::Numeric(number) => {
                number.to_parts().and_then(|(digits, scale)| Amount::new(digits, scale))
            }
            _ => None,
        }
    }
}

/// A row within a field: a header, then the values.
fn write_nested(row: &mut Row, header: Field<'_>, values: &[Value]) {
    let mut nested = Row::new();
    nested.push(header);
    values.iter().for_each(|value| value.write_field(&mut nested));
    row.push(Field::Bytes(&nested));
}

#[inline]
pub(super) fn from_integer(number: i64, of: &Type) -> Option<Value> {
    Some(match of {
        Type::Int8 | Type::Int4 | Type::Int2 | Type::Oid | Type::Xid => Value::Int(number),
        Type::Bool => Value::Bool(number != 0),
        Type::Numeric(_) => Value::Numeric(number.into()),
        Type::Date => Value::Date(number.try_into().ok()?),
        Type::Time(_) => Value::Time(number),
        Type::Timestamp(_) => Value::Timestamp(number),
        Type::TimestampTz(_) => Value::TimestampTz(number),
        Type::Enum(definition) => {
            Value::Enum(definition.labels.iter().find(|label| label.order == number)?.clone())
        }
        _ => return None,
    })
}

pub(super) fn from_bytes(mut bytes: &[u8], of: &Type) -> Option<Value> {
    let text = || str::from_utf8(bytes).ok();
    Some(match of {
        Type::Text
        | Type::Varchar(_)
        | Type::Name
        | Type::Char
        | Type::Unknown
        | Type::NodeTree
        | Type::AclItem
        | Type::JsonPath
        | Type::Ltree
        | Type::Lquery
        | Type::RefCursor => text()?.into(),
        Type::Bpchar(_) => Value::Bpchar(text()?.into()),
        Type::Json => Value::Json(text()?.into()),
        Type::Xml => Boxed::Xml(text()?.into()).into(),
        Type::Jsonb => Value::Jsonb(Arc::new(Json::parse_stored(text()?).ok()?)),
        Type::Numeric(_) => Numeric::parse(text()?).ok()?.into(),
        Type::Float4 => f32::from_le_bytes(bytes.try_into().ok()?).into(),
        Type::Float8 => f64::from_le_bytes(bytes.try_into().ok()?).into(),
        Type::Bytea | Type::Tid => Value::Bytea(bytes.into()),
        Type::Uuid => Value::Uuid(bytes.try_into().ok()?),
        Type::Interval(_) => take_interval(&mut bytes).ok()?.into(),
        Type::Void => Value::Void,
        Type::Inet | Type::Cidr => Value::Network(Network::from_binary(bytes, of).ok()?),
        Type::TimeTz(_) => take_zoned_time(&mut bytes).ok()?,
        _ if of.is_boxed() => Boxed::from_binary(&mut bytes, of, &Context::default()).ok()?.into(),
        _ => return from_nested(Fields::of(bytes), of),
    })
}

fn from_nested(mut fields: Fields<'_>, of: &Type) -> Option<Value> {
    let header = fields.next()?;
    if let Some(element) = of.element() {
        let elements =
            fields.map(|field| Value::from_field(field, element).ok()).collect::<Option<_>>()?;
        let array = match header {
            Field::Integer(lower) => Array::starting_at(lower.try_into().ok()?, elements),
            Field::Bytes(bounds) => {
                let dimension = |&pair: &[u8; 8]| {
                    let pair = i64::from_be_bytes(pair);
                    Dimension { lower: (pair >> 32) as i32, length: pair as u32 as usize }
                };
                let dimensions = Vec::from_iter(bounds.as_chunks().0.iter().map(dimension));
                Array::fitted(&dimensions, elements).ok()?
            }
            _ => return None,
        };
        return Some(Array { is_vector: !matches!(of, Type::Array(_)), ..array }.into());
    }
    let Field::Integer(header) = header else { return None };
    if let Type::Record(Some(record)) = of {
        let values = record
            .fields
            .iter()
            .map(|(_, of)| Value::from_field(fields.next().unwrap_or(Field::Null), of).ok());
        return Some(Value::record(record.clone(), values.collect::<Option<_>>()?));
    }
    let Field::Bytes(name) = fields.next().filter(|_| of.is_object_name())? else { return None };
    Some(Value::object(header.try_into().ok()?, str::from_utf8(name).ok()?))
}
