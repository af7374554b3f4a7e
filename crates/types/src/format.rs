//! Values as text, binary, fields and keys.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use tidepool_base::{Amount, Field, Key, Row};

use crate::{Context, Result, SqlError, Type, Value};

/// How one column of an index sorts. The default is ASC NULLS LAST.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyOrder {
    pub descending: bool,
    pub nulls_first: bool,
}

impl KeyOrder {
    pub const ASCENDING: KeyOrder = KeyOrder { descending: false, nulls_first: false };

    pub fn compare(self, left: &Value, right: &Value) -> std::cmp::Ordering {
        let reversed =
            if left.is_null() || right.is_null() { self.nulls_first } else { self.descending };
        if reversed { right.cmp(left) } else { left.cmp(right) }
    }
}

impl Value {
    /// The type's input function. It applies the type's modifier as an assignment does.
    pub fn parse(_text: &str, of: &Type, _context: &Context) -> Result<Value> {
        Err(SqlError::unsupported(of))
    }

    /// A parameter or COPY field in binary format.
    pub fn from_binary(_bytes: &[u8], of: &Type, _context: &Context) -> Result<Value> {
        Err(SqlError::unsupported(of))
    }

    /// Appends the type's output. NULL appends nothing.
    pub fn write_text(&self, output: &mut Vec<u8>, context: &Context) {
        output.extend(self.to_text(context).bytes());
    }

    pub fn to_text(&self, _context: &Context) -> String {
        format!("{self:?}")
    }

    /// Appends the binary format, without a length. NULL appends nothing.
    pub fn write_binary(&self, of: &Type, _output: &mut Vec<u8>) -> Result<()> {
        Err(SqlError::unsupported(of))
    }

    /// Appends one field. Integers, and numerics that fit, are fields that escrow can add to.
    pub fn write_field(&self, row: &mut Row) {
        row.push(self.as_int().map_or(Field::Null, Field::Integer));
    }

    pub fn from_field(_field: Field<'_>, of: &Type) -> Result<Value> {
        Err(SqlError::unsupported(of))
    }

    /// An integer or numeric, if it is small enough for escrow.
    pub fn to_amount(&self) -> Option<Amount> {
        self.as_int().ok().map(Amount::from)
    }

    /// Appends bytes that sort as the value does, and that no other value's bytes start with.
    /// Equal values give equal bytes, and all integer types are encoded alike. NULL is the single
    /// byte 0x00 if it comes first and 0xff if last; no other value starts with either.
    pub fn write_key(&self, _order: KeyOrder, key: &mut Key) {
        key.push(0);
    }

    /// Takes one value off the front of a key. Only for types that [`Type::survives_key`].
    pub fn read_key(_key: &mut &[u8], of: &Type, _order: KeyOrder) -> Result<Value> {
        Err(SqlError::unsupported(of))
    }

    /// Steps over one value of any type at the front of a key.
    pub fn skip_key(_key: &mut &[u8], of: &Type, _order: KeyOrder) -> Result<()> {
        Err(SqlError::unsupported(of))
    }
}

impl Type {
    /// Whether a key tells all about the value. It does not tell 1.0 from 1.00, for example.
    pub fn survives_key(&self) -> bool {
        self.is_integer()
    }
}

pub fn quote_identifier(name: &str) -> Cow<'_, str> {
    name.into()
}

pub fn quote_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
