//! Values as keys: bytes whose order is the values' order.
//!
//! ```text
//! column  = 0x00 | 0xff              NULL, first or last
//!         | 0x80+n byte{n}           an integer >= 0, in its n significant bytes
//!         | 0x7f-n byte{n}           an integer < 0
//!         | 0x02 escaped* 0x00       a string of bytes, with 0 as 1 1 and 1 as 1 2
//! ```
//!
//! Every type maps to an integer or a string, so a column's end can be found without its type.
//! A descending column has every byte inverted.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use tidepool_base::Key;

use super::field;
use crate::value::{float_order, zoned_order};
use crate::{Json, Numeric, Result, SqlError, Type, Value, sql_error};

const NULL_FIRST: u8 = 0x00;
const NULL_LAST: u8 = 0xff;
const STRING: u8 = 0x02;
const ESCAPE: u8 = 0x01;
const END: u8 = 0x00;

/// How one column of an index sorts. The default is ASC NULLS LAST.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyOrder {
    pub descending: bool,
    pub nulls_first: bool,
}

impl KeyOrder {
    pub const ASCENDING: KeyOrder = KeyOrder { descending: false, nulls_first: false };

    pub fn compare(self, left: &Value, right: &Value) -> Ordering {
        let reversed =
            if left.is_null() || right.is_null() { self.nulls_first } else { self.descending };
        if reversed { right.cmp(left) } else { left.cmp(right) }
    }

    fn mask(self) -> u8 {
        if self.descending { 0xff } else { 0 }
    }
}

impl Value {
    /// Appends bytes that sort as the value does, and that no other value's bytes start with.
    /// Equal values give equal bytes, and all integer types are encoded alike. NULL is the single
    /// byte 0x00 if it comes first and 0xff if last; no other value starts with either.
    pub fn write_key(&self, order: KeyOrder, key: &mut Key) {
        let mut writer = Writer { key, mask: order.mask() };
        match self {
            Value::Int(number)
            | Value::Time(number)
            | Value::Timestamp(number)
            | Value::TimestampTz(number) => writer.integer(*number),
            Value::Null => key.push(if order.nulls_first { NULL_FIRST } else { NULL_LAST }),
            Value::Void => writer.integer(0),
            Value::Bool(truth) => writer.integer((*truth).into()),
            Value::Float4(number) => writer.integer(float_order((*number).into())),
            Value::Float8(number) => writer.integer(float_order(*number)),
            Value::Date(days) => writer.integer((*days).into()),
            Value::Object(object) => writer.integer(object.oid.into()),
            Value::Enum(label) => writer.integer(label.order),
            Value::Text(text) => writer.string(text.as_bytes()),
            Value::Bpchar(text) => writer.string(text.trim_end_matches(' ').as_bytes()),
            Value::Json(text) => writer.string(text.as_bytes()),
            Value::Bytea(bytes) => writer.string(bytes),
            Value::Uuid(bytes) => writer.string(bytes),
            Value::Network(network) => writer.string(&network.sort_key()),
            Value::TimeTz(micros, east) => writer.integer(zoned_order(*micros, *east)),
            Value::Interval(interval) => writer.nested(|inner| {
                inner.integer((interval.span() >> 32) as i64);
                inner.integer((interval.span() as u32).into());
            }),
            Value::Numeric(number) => writer.nested(|inner| inner.numeric(number)),
            Value::Jsonb(document) => writer.nested(|inner| {
                inner.integer((!document.sorts_first()).into());
                inner.json(document);
            }),
            Value::Array(array) => writer.nested(|inner| {
                inner.values(&array.elements);
                array.shape_key().into_iter().for_each(|number| inner.integer(number));
            }),
            Value::Boxed(boxed) => writer.string(&boxed.sort_key()),
            Value::Record(record) => writer.nested(|inner| inner.values(&record.values)),
        }
    }

    /// Takes one value off the front of a key. Only for types that [`Type::survives_key`].
    pub fn read_key(key: &mut &[u8], of: &Type, order: KeyOrder) -> Result<Value> {
        if !of.survives_key() {
            return Err(SqlError::internal(format_args!("type {of} cannot be read from a key")));
        }
        let column = take_column(key, order)?;
        let mut bytes = column.iter().map(|byte| byte ^ order.mask());
        let value = match bytes.next() {
            None | Some(NULL_FIRST | NULL_LAST) => Some(Value::Null),
            Some(STRING) => {
                let mut string = Vec::with_capacity(column.len());
                while let Some(byte @ ESCAPE..) = bytes.next() {
                    string.push(if byte == ESCAPE {
                        bytes.next().unwrap_or(1).wrapping_sub(1)
                    } else {
                        byte
                    });
                }
                field::from_bytes(&string, of)
            }
            Some(tag) => field::from_integer(
                bytes.fold(-i64::from(tag < 0x80), |number, byte| number << 8 | i64::from(byte)),
                of,
            ),
        };
        value.ok_or_else(malformed)
    }

    /// Steps over one value of any type at the front of a key.
    pub fn skip_key(key: &mut &[u8], _of: &Type, order: KeyOrder) -> Result<()> {
        take_column(key, order).map(drop)
    }
}

impl Type {
    /// Whether a key tells all about the value. It does not tell 1.0 from 1.00, for example.
    pub fn survives_key(&self) -> bool {
        use Type::*;
        self.is_integer()
            || matches!(
                self,
                Bool | Oid
                    | Text
                    | Varchar(_)
                    | Name
                    | Char
                    | Bytea
                    | Uuid
                    | Date
                    | Time(_)
                    | Timestamp(_)
                    | TimestampTz(_)
                    | Enum(_)
            )
    }
}

fn malformed() -> SqlError {
    sql_error!(DATA_CORRUPTED, "a stored key is malformed")
}

fn take_column<'key>(key: &mut &'key [u8], order: KeyOrder) -> Result<&'key [u8]> {
    let length = key.first().and_then(|tag| match tag ^ order.mask() {
        NULL_FIRST | NULL_LAST => Some(0),
        STRING => key.iter().position(|byte| byte ^ order.mask() == END),
        tag @ 0x80..=0x88 => Some(usize::from(tag - 0x80)),
        tag @ 0x77..=0x7f => Some(usize::from(0x7f - tag)),
        _ => None,
    });
    length.and_then(|length| key.split_off(..=length)).ok_or_else(malformed)
}

struct Writer<'key> {
    key: &'key mut Key,
    mask: u8,
}

impl Writer<'_> {
    fn byte(&mut self, byte: u8) {
        self.key.push(byte ^ self.mask);
    }

    #[inline]
    fn integer(&mut self, number: i64) {
        self.key.push_integer(number, self.mask != 0);
    }

    fn string(&mut self, bytes: &[u8]) {
        self.byte(STRING);
        if self.mask == 0 && bytes.iter().copied().min() > Some(ESCAPE) {
            self.key.extend_from_slice(bytes);
            return self.byte(END);
        }
        for &byte in bytes {
            if byte <= ESCAPE {
                self.byte(ESCAPE);
                self.byte(byte + 1);
            } else {
                self.byte(byte);
            }
        }
        self.byte(END);
    }

    /// Escaping keeps order, so any sequence of ordered parts can pass as one string.
    fn nested(&mut self, write: impl FnOnce(&mut Writer<'_>)) {
        let mut parts = Key::new();
        write(&mut Writer { key: &mut parts, mask: 0 });
        self.string(&parts);
    }

    fn values(&mut self, values: &[Value]) {
        values.iter().for_each(|value| value.write_key(KeyOrder::ASCENDING, self.key));
        self.byte(END);
    }

    /// Its sign, its power of ten and its digits, the last two inverted if it is negative.
    fn numeric(&mut self, number: &Numeric) {
        self.byte(0x80_u8.wrapping_add_signed(number.rank()));
        if let Some(decimal) = number.decimal() {
            let (digits, point) = decimal.significant_digits();
            let mut magnitude =
                Writer { key: self.key, mask: if number.signum() < 0 { 0xff } else { 0 } };
            magnitude.integer(point.into());
            magnitude.string(digits.as_bytes());
        }
    }

    fn json(&mut self, json: &Json) {
        self.integer(json.rank().into());
        match json {
            Json::Null => {}
            Json::String(text) => self.string(text.as_bytes()),
            Json::Number(number) => self.numeric(number),
            Json::Bool(truth) => self.integer((*truth).into()),
            Json::Array(elements) => {
                self.integer(elements.len() as i64);
                elements.iter().for_each(|element| self.json(element));
            }
            Json::Object(members) => {
                self.integer(members.len() as i64);
                for (key, value) in members {
                    self.string(key.as_bytes());
                    self.json(value);
                }
            }
        }
    }
}
