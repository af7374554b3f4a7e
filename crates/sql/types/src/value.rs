//! Values. Each knows how to compare and print itself; only storage and casts need its [`Type`].
//!
//! [`Type`]: crate::Type

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::datetime::SECOND;
use crate::{
    Array, Boxed, EnumLabel, Json, Network, Numeric, Oid, RecordType, Result, SqlError, Type,
};

/// A string that is cheap to clone, and needs no allocation up to 23 bytes.
pub type Text = smol_str::SmolStr;

/// `Eq`, `Ord` and `Hash` are those of GROUP BY and ORDER BY, among values of one type: NULL equals
/// NULL and sorts last, and 1.0 equals 1.00.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Value {
    #[default]
    Null,
    Void,
    Bool(bool),
    /// Every integer type, `oid` and `xid`.
    Int(i64),
    Float4(f32),
    Float8(f64),
    Numeric(Numeric),
    /// `text`, `varchar`, `name`, `"char"` and `unknown`.
    Text(Text),
    /// `character(n)`, whose trailing spaces don't count.
    Bpchar(Arc<str>),
    Bytea(Arc<[u8]>),
    /// Days since 2000-01-01. The least and greatest are the infinities, here and in timestamps.
    Date(i32),
    /// Microseconds since midnight.
    Time(i64),
    /// Microseconds since 2000-01-01.
    Timestamp(i64),
    TimestampTz(i64),
    Interval(Interval),
    Uuid([u8; 16]),
    Json(Arc<str>),
    Jsonb(Arc<Json>),
    /// `regclass` and its kin.
    Object(Arc<ObjectName>),
    Enum(Arc<EnumLabel>),
    Array(Arc<Array>),
    Record(Arc<Record>),
    Network(Network),
    /// Microseconds since midnight, and seconds east of Greenwich.
    TimeTz(i64, i32),
    Boxed(Arc<Boxed>),
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ObjectName {
    pub oid: Oid,
    pub name: Text,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    #[serde(with = "crate::shared_types::mention")]
    pub of: Arc<RecordType>,
    pub values: Vec<Value>,
}

impl Value {
    /// The largest string, array or document that a function will build.
    pub const MAX_BYTES: usize = 64 << 20;

    pub fn text(text: impl AsRef<str>) -> Value {
        Value::Text(Text::new(text))
    }

    pub fn array(elements: Vec<Value>) -> Value {
        Array::starting_at(1, elements).into()
    }

    pub(crate) fn zoned_time(micros: i64, offset: i64) -> Value {
        Value::TimeTz(micros, (offset / SECOND) as i32)
    }

    /// An `int2vector` or `oidvector`.
    pub fn vector(elements: Vec<Value>) -> Value {
        Array { is_vector: true, ..Array::starting_at(0, elements) }.into()
    }

    pub fn record(of: Arc<RecordType>, values: Vec<Value>) -> Value {
        Value::Record(Arc::new(Record { of, values }))
    }

    /// A `regclass` or one of its kin.
    pub fn object(oid: Oid, name: impl Into<Text>) -> Value {
        Value::Object(Arc::new(ObjectName { oid, name: name.into() }))
    }

    /// Gives each `regclass` and its kin in it, at any depth, the name that `name_of` has for its type and itself.
    pub fn rename_objects(&mut self, of: &Type, name_of: &impl Fn(&Type, &ObjectName) -> Text) {
        match self {
            Value::Object(object) => *self = Value::object(object.oid, name_of(of, object)),
            Value::Array(array) if let Some(of) = of.element().filter(|it| it.names_objects()) => {
                Arc::make_mut(array)
                    .elements
                    .iter_mut()
                    .for_each(|it| it.rename_objects(of, name_of))
            }
            Value::Record(record) if of.names_objects() => {
                let fields =
                    Arc::make_mut(record).values.iter_mut().zip(of.fields().unwrap_or_default());
                fields.for_each(|(value, (_, of))| value.rename_objects(of, name_of));
            }
            _ => {}
        }
    }

    #[inline]
    pub fn is_null(&self) -> bool {
        matches!(self, Value::Null)
    }

    /// A clone, with no call for the commonest kinds.
    #[inline(always)]
    pub fn copied(&self) -> Value {
        match self {
            Value::Int(number) => Value::Int(*number),
            Value::Numeric(number) => Value::Numeric(number.clone()),
            _ => self.clone(),
        }
    }

    /// An assignment, with no call to drop the commonest kinds.
    #[inline(always)]
    pub fn set(&mut self, value: Value) {
        if self.is_surely_flat() {
            std::mem::forget(std::mem::replace(self, value));
        } else {
            *self = value;
        }
    }

    /// True only if it owns no memory.
    #[inline(always)]
    fn is_surely_flat(&self) -> bool {
        use Value::{Bool, Date, Float8, Int, Null, Timestamp, TimestampTz};
        matches!(
            self,
            Null | Bool(_) | Int(_) | Float8(_) | Date(_) | Timestamp(_) | TimestampTz(_)
        ) || matches!(self, Value::Numeric(number) if number.small().is_some())
    }

    /// Whether it passes a WHERE.
    #[inline]
    pub fn is_true(&self) -> bool {
        matches!(self, Value::Bool(true))
    }

    // The binder has checked every type, so these fail, with XX000, only on NULL or after a bug.

    #[inline]
    pub fn as_bool(&self) -> Result<bool> {
        if let Value::Bool(truth) = self { Ok(*truth) } else { Err(self.is_not("a boolean")) }
    }

    #[inline]
    pub fn as_int(&self) -> Result<i64> {
        match self {
            Value::Int(number) => Ok(*number),
            Value::Object(object) => Ok(object.oid.into()),
            _ => Err(self.is_not("an integer")),
        }
    }

    pub fn as_float(&self) -> Result<f64> {
        match self {
            Value::Float4(number) => Ok((*number).into()),
            Value::Float8(number) => Ok(*number),
            _ => Err(self.is_not("a float")),
        }
    }

    pub fn as_numeric(&self) -> Result<&Numeric> {
        if let Value::Numeric(number) = self { Ok(number) } else { Err(self.is_not("a numeric")) }
    }

    pub fn as_str(&self) -> Result<&str> {
        match self {
            Value::Text(text) => Ok(text),
            Value::Bpchar(text) | Value::Json(text) => Ok(text),
            Value::Boxed(boxed) if let Boxed::Citext(text) = &**boxed => Ok(text),
            _ => Err(self.is_not("a string")),
        }
    }

    pub fn as_bytes(&self) -> Result<&[u8]> {
        if let Value::Bytea(bytes) = self { Ok(bytes) } else { self.as_str().map(str::as_bytes) }
    }

    pub fn as_array(&self) -> Result<&Array> {
        if let Value::Array(array) = self { Ok(array) } else { Err(self.is_not("an array")) }
    }

    pub fn as_record(&self) -> Result<&Record> {
        if let Value::Record(record) = self { Ok(record) } else { Err(self.is_not("a record")) }
    }

    pub fn as_jsonb(&self) -> Result<&Json> {
        if let Value::Jsonb(document) = self { Ok(document) } else { Err(self.is_not("a jsonb")) }
    }

    pub fn as_interval(&self) -> Result<Interval> {
        if let Value::Interval(interval) = self {
            Ok(*interval)
        } else {
            Err(self.is_not("an interval"))
        }
    }

    pub fn as_date(&self) -> Result<i32> {
        if let Value::Date(days) = self { Ok(*days) } else { Err(self.is_not("a date")) }
    }

    /// Of a time or either timestamp.
    pub fn as_micros(&self) -> Result<i64> {
        match self {
            Value::Time(micros) | Value::Timestamp(micros) | Value::TimestampTz(micros) => {
                Ok(*micros)
            }
            _ => Err(self.is_not("a time")),
        }
    }

    pub(crate) fn check_size(bytes: usize) -> Result<()> {
        if bytes > Value::MAX_BYTES {
            crate::bail!(PROGRAM_LIMIT_EXCEEDED, "a value may take at most 64 MiB");
        }
        Ok(())
    }

    /// For a row that is being written out for a client. Its values may all share one string.
    #[inline]
    pub fn check_row_size(bytes: usize) -> Result<()> {
        if bytes > 4 * Value::MAX_BYTES {
            crate::bail!(PROGRAM_LIMIT_EXCEEDED, "result row is too large");
        }
        Ok(())
    }

    /// Quoting makes a string only a few times as long, but it can be applied again and again.
    #[inline]
    pub fn not_too_long(self) -> Result<Value> {
        match &self {
            Value::Text(text) => Value::check_size(text.len()).map(|()| self),
            Value::Bytea(bytes) => Value::check_size(bytes.len()).map(|()| self),
            _ => Ok(self),
        }
    }

    /// For an array or record that a query has put together. Printing one doubles the quotes
    /// within it, at every level of nesting.
    pub fn within_limits(self) -> Result<Value> {
        let doublings = self.nesting().saturating_sub(2).min(32);
        Value::check_size(self.size_bytes().saturating_mul(1 << doublings)).map(|()| self)
    }

    fn nesting(&self) -> u32 {
        let parts = match self {
            Value::Array(array) => &array.elements,
            Value::Record(record) => &record.values,
            _ => return 0,
        };
        1 + parts.iter().map(Value::nesting).max().unwrap_or(0)
    }

    #[cold]
    pub(crate) fn is_not(&self, expected: &str) -> SqlError {
        SqlError::internal(format_args!("expected {expected}, found {self:?}"))
    }

    /// About how much memory it holds, for budgets.
    #[inline]
    pub fn size_bytes(&self) -> usize {
        if self.is_surely_flat() { size_of::<Value>() } else { self.weigh() }
    }

    fn weigh(&self) -> usize {
        let total = |values: &[Value]| 48 + values.iter().map(Value::size_bytes).sum::<usize>();
        size_of::<Value>()
            + match self {
                Value::Text(text) if text.is_heap_allocated() => 16 + text.len(),
                Value::Bpchar(text) | Value::Json(text) => 16 + text.len(),
                Value::Bytea(bytes) => 16 + bytes.len(),
                Value::Numeric(number) => number.weight_bytes(),
                Value::Jsonb(document) => document.measure().0,
                Value::Array(array) => total(&array.elements),
                Value::Record(record) => total(&record.values),
                Value::Boxed(boxed) => boxed.size_bytes(),
                _ => 0,
            }
    }

    #[inline(always)]
    pub fn compare_unless_null(&self, other: &Value) -> Option<Ordering> {
        match (self, other) {
            (Value::Int(left), Value::Int(right)) => Some(left.cmp(right)),
            (Value::Date(left), Value::Date(right)) => Some(left.cmp(right)),
            (Value::Null, _) | (_, Value::Null) => None,
            _ => Some(self.compare_slowly(other)),
        }
    }

    fn compare_slowly(&self, other: &Value) -> Ordering {
        use Value::*;
        match (self, other) {
            (Null, _) | (_, Null) => self.is_null().cmp(&other.is_null()),
            (Bool(left), Bool(right)) => left.cmp(right),
            (Float4(left), Float4(right)) => {
                float_order((*left).into()).cmp(&float_order((*right).into()))
            }
            (Float8(left), Float8(right)) => float_order(*left).cmp(&float_order(*right)),
            (Numeric(left), Numeric(right)) => left.cmp(right),
            (Text(left), Text(right)) => left.cmp(right),
            (Bpchar(left), Bpchar(right)) => {
                left.trim_end_matches(' ').cmp(right.trim_end_matches(' '))
            }
            (Bytea(left), Bytea(right)) => left.cmp(right),
            (Date(left), Date(right)) => left.cmp(right),
            (Time(left), Time(right))
            | (Timestamp(left), Timestamp(right))
            | (TimestampTz(left), TimestampTz(right)) => left.cmp(right),
            (Interval(left), Interval(right)) => left.span().cmp(&right.span()),
            (Network(left), Network(right)) => left.sort_key().cmp(&right.sort_key()),
            (TimeTz(left, left_east), TimeTz(right, right_east)) => {
                zoned_order(*left, *left_east).cmp(&zoned_order(*right, *right_east))
            }
            (Uuid(left), Uuid(right)) => left.cmp(right),
            (Json(left), Json(right)) => left.cmp(right),
            (Jsonb(left), Jsonb(right)) => left.compare_documents(right),
            (Int(_) | Object(_), Int(_) | Object(_)) => {
                self.as_int().ok().cmp(&other.as_int().ok())
            }
            (Enum(left), Enum(right)) => left.order.cmp(&right.order),
            (Array(left), Array(right)) => left
                .elements
                .cmp(&right.elements)
                .then_with(|| left.shape_key().cmp(&right.shape_key())),
            (Boxed(left), Boxed(right)) => left.sort_key().cmp(&right.sort_key()),
            (Record(left), Record(right)) => left.values.cmp(&right.values),
            // Sorting must not panic, so even values of different types have a consistent order.
            _ => self.kind().cmp(&other.kind()),
        }
    }

    fn kind(&self) -> u64 {
        let mut hasher = rustc_hash::FxHasher::default();
        let like = if let Value::Object(_) = self { &Value::Int(0) } else { self };
        std::mem::discriminant(like).hash(&mut hasher);
        hasher.finish()
    }
}

/// Of two times at one instant, the more easterly comes first.
pub(crate) fn zoned_order(micros: i64, east: i32) -> i64 {
    ((micros - i64::from(east) * SECOND) << 20) - i64::from(east)
}

/// A float's place in PostgreSQL's order, where -0 equals 0 and NaN is greatest.
pub(crate) fn float_order(number: f64) -> i64 {
    match number.abs().to_bits() as i64 {
        _ if number.is_nan() => i64::MAX,
        magnitude if number < 0.0 => -magnitude,
        magnitude => magnitude,
    }
}

impl Interval {
    /// In microseconds, taking a month as 30 days: how intervals compare.
    pub fn span(self) -> i128 {
        let days = i128::from(self.months) * 30 + i128::from(self.days);
        days * 86_400_000_000 + i128::from(self.micros)
    }
}

impl Ord for Value {
    #[inline]
    fn cmp(&self, other: &Value) -> Ordering {
        match (self, other) {
            (Value::Int(left), Value::Int(right)) => left.cmp(right),
            _ => self.compare_slowly(other),
        }
    }
}

impl PartialOrd for Value {
    #[inline]
    fn partial_cmp(&self, other: &Value) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Value {
    #[inline]
    fn eq(&self, other: &Value) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Value {}

impl Hash for Value {
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self {
            Value::Null | Value::Void => state.write_u8(0xa5),
            Value::Bool(truth) => truth.hash(state),
            Value::Int(number)
            | Value::Time(number)
            | Value::Timestamp(number)
            | Value::TimestampTz(number) => number.hash(state),
            Value::Float4(number) => float_order((*number).into()).hash(state),
            Value::Float8(number) => float_order(*number).hash(state),
            Value::Numeric(number) => number.hash(state),
            Value::Text(text) => text.hash(state),
            Value::Bpchar(text) => text.trim_end_matches(' ').hash(state),
            Value::Bytea(bytes) => bytes.hash(state),
            Value::Date(days) => days.hash(state),
            Value::Interval(interval) => interval.span().hash(state),
            Value::Uuid(bytes) => bytes.hash(state),
            Value::Network(network) => network.sort_key().hash(state),
            Value::TimeTz(micros, east) => (micros, east).hash(state),
            Value::Json(text) => text.hash(state),
            Value::Jsonb(document) => document.hash(state),
            Value::Object(object) => i64::from(object.oid).hash(state),
            Value::Enum(label) => label.order.hash(state),
            Value::Array(array) => array.elements.hash(state),
            Value::Record(record) => record.values.hash(state),
            Value::Boxed(boxed) => boxed.sort_key().hash(state),
        }
    }
}

macro_rules! conversions {
    ($($from:ty => $variant:ident,)*) => {$(
        impl From<$from> for Value {
            #[inline]
            fn from(value: $from) -> Value {
                Value::$variant(value.into())
            }
        }
    )*};
}

conversions! {
    bool => Bool,
    i16 => Int,
    i32 => Int,
    i64 => Int,
    u32 => Int,
    f32 => Float4,
    f64 => Float8,
    Numeric => Numeric,
    &str => Text,
    &String => Text,
    String => Text,
    Text => Text,
    Vec<u8> => Bytea,
    Interval => Interval,
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Value {
        value.map_or(Value::Null, Into::into)
    }
}
