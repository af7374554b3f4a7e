//! Casts between types, and fitting a value to a type's modifier.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::boxed::bits::Bits;
use crate::boxed::{mac_address, money};
use crate::builtin::{hstore, range};
use crate::datetime::{self, DAY};
use crate::format::bytes;
use crate::{
    Array, Boxed, Category, Context, Interval, Json, Network, Numeric, Record, RecordType, Result,
    SqlError, TimeZone, Type, Typmod, Value, Volatility, bail, float, integer, sql_error,
};

/// Where a cast is wanted. Each allows all that the ones before it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CastContext {
    Implicit,
    Assignment,
    /// PL/pgSQL's assignment, which goes through text if there is no assignment cast.
    Procedural,
    Explicit,
}

/// Converts values of one type to another, and fits them to its modifier.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cast {
    pub from: Type,
    pub to: Type,
    pub context: CastContext,
    /// The result is only compared, so a date may lie beyond the last timestamp.
    pub is_compared: bool,
}

impl Cast {
    /// From [`Type::Unknown`], whose values are text, there is a cast to every type.
    pub fn find(from: &Type, to: &Type, context: CastContext) -> Option<Cast> {
        // Between numbers it does the same whether it is written or implied, and so is the same cast.
        let is_alike = [from, to].iter().all(|it| it.category() == Category::Numeric)
            && context != CastContext::Procedural;
        exists(from, to, context).then(|| Cast {
            from: from.clone(),
            to: to.clone(),
            context: if is_alike { CastContext::Explicit } else { context },
            is_compared: false,
        })
    }

    /// Whether it returns every value as it is, as `int4` to `int8` and `varchar` to `text` do.
    pub fn is_identity(&self) -> bool {
        use Type::*;
        let unchanged = match (&self.from, &self.to) {
            (Int2, Int4 | Int8) | (Int4 | Oid, Int8) | (Record(_), Record(None)) => true,
            (Text | Varchar(_) | Name | Char | Unknown | NodeTree, Text | Varchar(_)) => true,
            (Record(from), Record(to)) => from == to,
            (from, to) => from.same_as(to),
        };
        unchanged && (self.to.typmod() == Typmod::NONE || self.from == self.to)
    }

    pub fn volatility(&self) -> Volatility {
        use Type::*;
        let [from, to] = [&self.from, &self.to].map(|side| side.element().unwrap_or(side));
        let depends_on_settings = |side: &Type| {
            side.is_object_name()
                || matches!(
                    side.range_type().map_or(side.category(), |it| it.subtype().category()),
                    Category::DateTime | Category::Timespan | Category::Enum | Category::Composite
                )
        };
        let stable = match (from, to) {
            _ if from.same_as(to) => false,
            (Citext, _) => return Cast::between(&Text, to).volatility(),
            (_, Citext) => return Cast::between(from, &Text).volatility(),
            (TimestampTz(_), _) | (_, TimestampTz(_) | TimeTz(_)) => true,
            (Time(_) | TimeTz(_), _) if to.is_string() => false,
            _ if to.is_string() => depends_on_settings(from) || matches!(from, Record(_)),
            _ => {
                to.is_object_name()
                    || (from.is_string() || *from == Unknown) && depends_on_settings(to)
            }
        };
        if stable { Volatility::Stable } else { Volatility::Immutable }
    }

    /// Whether PostgreSQL calls it stable though no setting has a say here. It takes no definition that
    /// relies on such a cast, so it could not restore a dump with one.
    pub fn is_stable_in_postgresql(&self) -> bool {
        use Type::*;
        let is_text = |side: &Type| side.is_string() || *side == Citext;
        let has_parts = |side: &Type| side.element().is_some() || side.range_type().is_some();
        match (&self.from, &self.to) {
            (from, to) if *from == Unknown || from.same_as(to) => false,
            (Array(from), Array(to)) => Cast::between(from, to).is_stable_in_postgresql(),
            (Money, _) | (_, Money) => true,
            (from, to) if is_text(from) => has_parts(to) || *to == Xml,
            (from, to) => is_text(to) && has_parts(from),
        }
    }

    /// For asking about a cast that is known to exist.
    pub(crate) fn between(from: &Type, to: &Type) -> Cast {
        let (from, to) = (from.clone(), to.clone());
        Cast { from, to, context: CastContext::Explicit, is_compared: false }
    }

    /// Whether a valid literal means the same on every connection and at every moment, as
    /// `'2027-01-01 12:00Z'` does and `'today'` does not.
    pub fn reads_alike_everywhere(&self, literal: &Value) -> bool {
        if self.volatility() == Volatility::Immutable {
            return true;
        }
        let here = self.apply(literal.clone(), &Context::default());
        here.is_ok()
            && other_contexts().all(|elsewhere| self.apply(literal.clone(), &elsewhere) == here)
    }

    /// Whether a literal is valid under some settings, as `'25/12/2027'` is.
    pub fn reads_somewhere(&self, literal: &Value) -> bool {
        self.volatility() != Volatility::Immutable
            && other_contexts().any(|elsewhere| self.apply(literal.clone(), &elsewhere).is_ok())
    }

    #[inline]
    pub fn apply(&self, value: Value, context: &Context) -> Result<Value> {
        match value {
            Value::Null => Ok(Value::Null),
            Value::Int(number) if self.from.is_integer() && self.to.is_integer() => {
                integer::fitted(Some(number), &self.to).map(Value::Int)
            }
            // Money takes these at nearly every write.
            Value::Int(number)
                if let (true, Type::Numeric(to)) = (self.from.is_integer(), &self.to) =>
            {
                Numeric::from(number).fitted(*to).map(Value::Numeric)
            }
            Value::Numeric(number) if let Type::Numeric(to) = self.to => {
                number.fitted(to).map(Value::Numeric)
            }
            Value::Numeric(number) if self.to.is_integer() => {
                number.to_integer(&self.to).map(Value::Int)
            }
            Value::Date(days) if self.is_compared && datetime::is_past_timestamps(days) => {
                Ok(match self.to {
                    Type::TimestampTz(_) => Value::TimestampTz(datetime::TIMESTAMPS.end),
                    _ => Value::Timestamp(datetime::TIMESTAMPS.end),
                })
            }
            _ => fit(
                convert(value, &self.from, &self.to, self.context, context)?,
                &self.to,
                self.context,
            ),
        }
    }
}

/// Between them, these differ from the default in all that can change what a literal means.
fn other_contexts() -> impl Iterator<Item = Context> {
    [crate::FieldOrder::Dmy, crate::FieldOrder::Ymd].into_iter().map(|order| Context {
        time_zone: TimeZone::fixed(datetime::MINUTE).unwrap_or_default(),
        styles: crate::Styles {
            order,
            interval: crate::IntervalStyle::SqlStandard,
            ..Default::default()
        },
        transaction_time: DAY + datetime::HOUR,
        ..Context::default()
    })
}

pub(crate) fn exists(from: &Type, to: &Type, context: CastContext) -> bool {
    let least = least_context(from, to);
    context == CastContext::Procedural || least.is_some_and(|least| least <= context)
}

/// PostgreSQL's `pg_cast`, and its rules for arrays, records and casts through text.
fn least_context(from: &Type, to: &Type) -> Option<CastContext> {
    use CastContext::*;
    use Type::*;
    let width = |number: &Type| {
        [Int2, Int4, Int8, Type::NUMERIC, Float4, Float8]
            .iter()
            .position(|known| known.same_as(number))
    };
    let is_oid = |side: &Type| *side == Oid || side.is_object_name();
    if let (Some(from), Some(to)) = (width(from), width(to)) {
        return Some(if from <= to { Implicit } else { Assignment });
    }
    Some(match (from, to) {
        _ if from.same_as(to) => Implicit,
        (Unknown, _) => Implicit,
        (Record(Some(from)), Record(Some(to))) if !from.is_anonymous() && !to.is_anonymous() => {
            return None;
        }
        (Record(_), Record(_)) => Implicit,
        (Array(_) | Int2Vector | OidVector, Array(element)) => {
            return least_context(from.element()?, element);
        }
        (Text | Varchar(_) | Bpchar(_), Text | Varchar(_) | Bpchar(_) | Name) => Implicit,
        (Name | Char | NodeTree, Text) | (Text | Varchar(_), RegClass) => Implicit,
        (Text | Varchar(_) | Bpchar(_), Char) => Assignment,
        (Int2 | Int4 | Int8 | Oid, _) if is_oid(to) => Implicit,
        (_, Oid) if is_oid(from) => Implicit,
        (RegProc, RegProcedure) | (RegProcedure, RegProc) => Implicit,
        (_, Int4 | Int8) if is_oid(from) => Assignment,
        (Int4, Bool | Char) | (Bool | Char, Int4) => Explicit,

        (Date, Timestamp(_)) | (Date | Timestamp(_), TimestampTz(_)) | (Time(_), Interval(_)) => {
            Implicit
        }
        (Timestamp(_) | TimestampTz(_), Date | Time(_) | Timestamp(_)) | (Interval(_), Time(_)) => {
            Assignment
        }
        (Json, Jsonb) | (Jsonb, Json) => Assignment,
        (Cidr, Inet) | (Time(_), TimeTz(_)) => Implicit,
        (Inet, Cidr) | (TimeTz(_), Time(_)) | (TimestampTz(_), TimeTz(_)) => Assignment,
        (Bit(_) | VarBit(_), Bit(_) | VarBit(_)) | (MacAddr, MacAddr8) | (MacAddr8, MacAddr) => {
            Implicit
        }
        (Int4 | Int8, Bit(_)) | (Bit(_), Int4 | Int8) | (Xid8, Xid) => Explicit,
        (Int4 | Int8 | Numeric(_), Money) | (Money, Numeric(_)) => Assignment,
        (Range(from), Multirange(to)) if from == to => Explicit,
        (Hstore, Json | Jsonb) | (Shape(_), Shape(_)) => Explicit,
        (Array(element), Hstore) if **element == Text => Explicit,
        (Citext, Text | Varchar(_)) => Implicit,
        (_, Citext) => Assignment,
        (Jsonb, _) if *to == Bool || width(to).is_some() => Explicit,
        _ if to.is_string() => Assignment,
        _ if from.is_string() || *from == Citext => Explicit,
        _ => return None,
    })
}

/// Leaves the modifier of `to` to [`fit`].
pub(crate) fn convert(
    value: Value,
    from: &Type,
    to: &Type,
    how: CastContext,
    context: &Context,
) -> Result<Value> {
    let zone = &context.time_zone;
    let through_text = |value: &Value| {
        let text = value.to_text(context);
        Value::check_size(text.len())?;
        Value::parse_unfitted(&text, &to.without_typmod(), context)
    };
    Ok(match (&value, to) {
        (Value::Array(array), Type::OidVector) => Value::vector(array.elements.clone()),
        (Value::Null, _) | (_, Type::Record(None)) if *from != Type::Unknown || value.is_null() => {
            value
        }
        (Value::Record(record), Type::Record(Some(to))) => {
            convert_record(record, to, how, context)?
        }
        _ if from.same_as(to) => value,
        _ if how == CastContext::Procedural && !exists(from, to, CastContext::Assignment) => {
            through_text(&value)?
        }
        (_, Type::Citext) => Boxed::Citext(
            convert(value, from, &Type::Text, CastContext::Explicit, context)?.as_str()?.into(),
        )
        .into(),
        _ if let Some(converted) = convert_boxed(&value, to)? => converted,
        (Value::Int(number), _) if !to.is_string() => convert_integer(*number, from, to, context)?,
        (Value::Object(object), _) if !to.is_string() => {
            convert_integer(object.oid.into(), &Type::Oid, to, context)?
        }
        (Value::Text(text), Type::Int4) if *from == Type::Char => {
            Value::Int(text.bytes().next().unwrap_or(0).into())
        }
        (Value::Text(_), Type::Text | Type::Varchar(_)) => value,
        // Only a literal's bare number takes its unit from the modifier: `interval '3' day`.
        (Value::Text(text), _) if *from == Type::Unknown => {
            Value::parse_unfitted(text, to, context)?
        }
        (Value::Bpchar(text), _) if to.is_string() => {
            Value::parse_unfitted(text.trim_end_matches(' '), to, context)?
        }
        (Value::Bool(truth), Type::Int4) => Value::Int((*truth).into()),
        (Value::Bool(truth), Type::Text | Type::Varchar(_) | Type::Bpchar(_)) => {
            Value::parse_unfitted(&truth.to_string(), to, context)?
        }
        (Value::Float4(_) | Value::Float8(_), _) if to.is_integer() => {
            integer::fitted(float::to_integer(value.as_float()?), to)?.into()
        }
        (Value::Float4(number), Type::Float8) => Value::Float8((*number).into()),
        (Value::Float8(number), Type::Float4) => {
            float::checked(*number as f32, number.is_infinite(), *number == 0.0)?.into()
        }
        (Value::Float4(number), Type::Numeric(_)) => {
            Numeric::from_float((*number).into(), f32::DIGITS as usize)?.into()
        }
        (Value::Float8(number), Type::Numeric(_)) => {
            Numeric::from_float(*number, f64::DIGITS as usize)?.into()
        }
        (Value::Numeric(number), _) if to.is_integer() => number.to_integer(to)?.into(),
        (Value::Date(days), Type::Timestamp(_)) => {
            Value::Timestamp(datetime::date_to_timestamp(*days)?)
        }
        (Value::Date(days), Type::TimestampTz(_)) => {
            Value::TimestampTz(zone.to_instant(datetime::date_to_timestamp(*days)?)?)
        }
        (Value::Timestamp(local), Type::TimestampTz(_)) => {
            Value::TimestampTz(zone.to_instant(*local)?)
        }
        (Value::Timestamp(local), Type::Date) => Value::Date(datetime::timestamp_to_date(*local)),
        (Value::Timestamp(local), Type::Time(_)) if !datetime::is_finite(*local) => Value::Null,
        (Value::Timestamp(local), Type::Time(_)) => Value::Time(local.rem_euclid(DAY)),
        (Value::TimestampTz(instant), Type::Timestamp(_) | Type::Date | Type::Time(_)) => {
            convert(Value::Timestamp(zone.to_local(*instant)?), &Type::TIMESTAMP, to, how, context)?
        }
        (Value::TimeTz(micros, _), Type::Time(_)) => Value::Time(*micros),
        (Value::Time(micros), Type::TimeTz(_)) => {
            let local = zone.to_local(context.transaction_time)?.div_euclid(DAY) * DAY + micros;
            Value::zoned_time(*micros, local - zone.to_instant(local)?)
        }
        (Value::TimestampTz(instant), Type::TimeTz(_)) if !datetime::is_finite(*instant) => {
            Value::Null
        }
        (Value::TimestampTz(instant), Type::TimeTz(_)) => {
            Value::zoned_time(zone.to_local(*instant)?.rem_euclid(DAY), zone.offset_at(*instant))
        }
        (Value::Network(network), Type::Cidr) => Value::Network(network.to_cidr()),
        (Value::Network(network), Type::Inet) => {
            Value::Network(Network { is_cidr: false, ..*network })
        }
        (Value::Network(network), Type::Text | Type::Varchar(_) | Type::Bpchar(_)) => {
            through_text(&Value::Network(Network { is_cidr: true, ..*network }))?
        }
        (Value::Time(micros), Type::Interval(_)) => Interval::from_micros(*micros).into(),
        (Value::Interval(interval), Type::Time(_)) => Value::Time(interval.micros.rem_euclid(DAY)),
        (Value::Jsonb(document), _) if *to == Type::Bool || to.category() == Category::Numeric => {
            match &**document {
                Json::Bool(truth) if *to == Type::Bool => Value::Bool(*truth),
                Json::Number(number) if *to != Type::Bool => {
                    convert(number.clone().into(), &Type::NUMERIC, to, how, context)?
                }
                other => bail!(
                    INVALID_PARAMETER_VALUE,
                    "cannot cast jsonb {} to type {to}",
                    other.kind().replace("number", "numeric")
                ),
            }
        }
        (Value::Array(array), Type::Array(element)) => {
            let from = from.element().unwrap_or(from);
            map_elements(array, |value| convert(value, from, element, how, context))?
        }
        _ => through_text(&value)?,
    })
}

/// The casts to and from [`Boxed`] values that do not go through text.
fn convert_boxed(value: &Value, to: &Type) -> Result<Option<Value>> {
    let boxed = if let Value::Boxed(boxed) = value { Some(&**boxed) } else { None };
    Ok(Some(match (value, boxed, to) {
        (Value::Int(number), _, Type::Bit(length)) => {
            Boxed::Bits(Bits::of_integer(*number, length.0.max(1) as usize)?).into()
        }
        (_, Some(Boxed::Bits(bits)), Type::Int4 | Type::Int8) => bits.to_integer(to)?.into(),
        (Value::Int(dollars), _, Type::Money) => money::checked(dollars.checked_mul(100))?,
        (Value::Numeric(dollars), _, Type::Money) => {
            Boxed::Money(dollars.multiply(&100.into())?.to_integer(&Type::Int8)?).into()
        }
        (_, Some(Boxed::Money(cents)), Type::Numeric(_)) => Numeric::new((*cents).into(), 2).into(),
        (_, Some(Boxed::MacAddress(bytes)), Type::MacAddr8) => {
            Boxed::MacAddress(mac_address::widened(bytes)).into()
        }
        (_, Some(Boxed::MacAddress(bytes)), Type::MacAddr) => {
            Boxed::MacAddress(mac_address::narrowed(bytes)?).into()
        }
        (_, Some(Boxed::Xid8(id)), Type::Xid) => (*id as u32).into(),
        (_, Some(Boxed::Ranges(_)), Type::Multirange(_)) => range::to_multirange(value)?,
        (_, Some(Boxed::Hstore(_)), Type::Json) => hstore::to_json(value, false)?,
        (_, Some(Boxed::Hstore(pairs)), Type::Jsonb) => pairs.to_json(false).into_value()?,
        (_, Some(Boxed::Xml(text)), Type::Text | Type::Varchar(_)) => Value::Text(text.clone()),
        (_, Some(Boxed::Xml(text)), Type::Bpchar(_)) => Value::Bpchar(text[..].into()),
        (Value::Array(array), _, Type::Hstore) => hstore::from_array(array)?,
        (_, Some(Boxed::Shape(_)), Type::Shape(_)) => {
            return Err(SqlError::unsupported("a cast from one shape to another"));
        }
        _ => return Ok(None),
    }))
}

fn convert_integer(number: i64, from: &Type, to: &Type, context: &Context) -> Result<Value> {
    // Between oids and the narrower integers, the bits stay and the sign is read anew.
    let oid = || {
        if *from == Type::Int8 {
            integer::fitted(Some(number), &Type::Oid).map(|oid| oid as u32)
        } else {
            Ok(number as u32)
        }
    };
    Ok(match to {
        Type::Int4 if *from == Type::Oid => (number as i32).into(),
        Type::Int2 | Type::Int4 | Type::Int8 => integer::fitted(Some(number), to)?.into(),
        Type::Float4 => (number as f32).into(),
        Type::Float8 => (number as f64).into(),
        Type::Numeric(_) => Numeric::from(number).into(),
        Type::Bool => (number != 0).into(),

        Type::Char => match i8::try_from(number) {
            Ok(byte) => bytes::to_char(byte as u8)?,
            Err(_) => bail!(NUMERIC_VALUE_OUT_OF_RANGE, "\"char\" out of range"),
        },
        Type::Oid => oid()?.into(),
        _ => context.object_numbered(to, oid()?),
    })
}

fn convert_record(
    record: &Record,
    to: &Arc<RecordType>,
    how: CastContext,
    context: &Context,
) -> Result<Value> {
    let cannot = |detail: String| {
        sql_error!(CANNOT_COERCE, "cannot cast type record to {}", to.name).with_detail(detail)
    };
    if record.values.len() != to.fields.len() {
        let amount = if record.values.len() < to.fields.len() { "few" } else { "many" };
        return Err(cannot(format!("Input has too {amount} columns.")));
    }
    let types = record.of.fields.iter().zip(&to.fields);
    let values = record.values.iter().zip(types).map(|(value, ((_, from), (name, to)))| {
        let cast = Cast::find(from, to, how).ok_or_else(|| {
            cannot(format!("Cannot cast type {from} to {to} in column \"{name}\"."))
        })?;
        cast.apply(value.clone(), context)
    });
    Ok(Value::record(to.clone(), values.collect::<Result<_>>()?))
}

fn map_elements(array: &Array, change: impl Fn(Value) -> Result<Value>) -> Result<Value> {
    let mut bytes = 0;
    let elements = array.elements.iter().map(|element| {
        let changed = change(element.clone())?;
        bytes += changed.size_bytes();
        Value::check_size(bytes).map(|()| changed)
    });
    let elements = elements.collect::<Result<_>>()?;
    Ok(array.with_elements(elements).into())
}

/// Pads, cuts or rounds a value of the type as its modifier demands.
#[inline]
pub(crate) fn fit(value: Value, of: &Type, how: CastContext) -> Result<Value> {
    let typmod = of.typmod();
    if typmod == Typmod::NONE {
        return Ok(value);
    }
    let length = typmod.length().unwrap_or(0);
    Ok(match (&value, of) {
        (Value::Numeric(number), _) => number.fitted(typmod)?.into(),
        (Value::Text(text), _) if text.len() > length => shortened(text, length, of, how)?.into(),
        (Value::Bpchar(text), _) => {
            let kept = shortened(text, length, of, how)?;
            Value::Bpchar((kept.to_owned() + &" ".repeat(length - kept.chars().count())).into())
        }
        (Value::Boxed(_), _) => value.as_bits()?.fitted(of, how)?,
        (Value::Time(micros), _) => Value::Time(datetime::rounded(*micros, typmod)),
        (Value::TimeTz(micros, east), _) => {
            Value::TimeTz(datetime::rounded(*micros, typmod), *east)
        }
        (Value::Timestamp(micros), _) => Value::Timestamp(datetime::rounded(*micros, typmod)),
        (Value::TimestampTz(micros), _) => Value::TimestampTz(datetime::rounded(*micros, typmod)),
        (Value::Interval(interval), _) => interval.fitted(typmod).into(),
        (Value::Array(array), Type::Array(element)) => {
            map_elements(array, |value| fit(value, element, how))?
        }
        _ => value,
    })
}

/// Only an explicit cast may cut off anything but spaces.
fn shortened<'text>(
    text: &'text str,
    length: usize,
    of: &Type,
    how: CastContext,
) -> Result<&'text str> {
    let (kept, cut) =
        text.split_at(text.char_indices().nth(length).map_or(text.len(), |(end, _)| end));
    if how != CastContext::Explicit && cut.bytes().any(|byte| byte != b' ') {
        bail!(STRING_DATA_RIGHT_TRUNCATION, "value too long for type {}", of.to_sql());
    }
    Ok(kept)
}
