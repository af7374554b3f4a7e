//! The values of the less common types, each kept behind one pointer.
//!
//! A transfer pays nothing for them: [`Value`] stays small, and its hot paths have one more arm.
//! A type here gives its text, its binary format and a sort key. It is stored in its binary format,
//! and compared, hashed and indexed by its sort key.

pub(crate) mod bits;
pub(crate) mod hstore;
pub(crate) mod mac_address;
pub(crate) mod money;
pub(crate) mod range;
pub(crate) mod shape;
pub(crate) mod transaction;

use std::fmt::{self, Write};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_base::Key;

use self::bits::Bits;
use self::hstore::Hstore;
use self::range::Ranges;
use self::shape::Shape;
pub use self::transaction::Snapshot;
use crate::format::binary::take;
use crate::format::xml;
use crate::search::query::Query;
use crate::search::syntax::Dialect;
use crate::search::vector::Vector;
use crate::{Context, Result, SqlError, Text, Type, Value, checked_utf8, letters};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Boxed {
    /// A range or a multirange.
    Ranges(Ranges),
    /// `bit` and `bit varying`.
    Bits(Bits),
    /// In cents.
    Money(i64),
    /// Of six bytes or eight.
    MacAddress(Vec<u8>),
    Xid8(u64),
    Lsn(u64),
    /// `pg_snapshot` and `txid_snapshot`.
    Snapshot(Snapshot),
    Shape(Shape),
    /// Text that compares as its lower case does.
    Citext(Text),
    Hstore(Hstore),
    Vector(Vector),
    Query(Query),
    /// As it was written, which is what a cast to text gives. It is shown without its declaration.
    Xml(Text),
}

impl From<Boxed> for Value {
    fn from(boxed: Boxed) -> Value {
        Value::Boxed(Arc::new(boxed))
    }
}

/// Declares `Value::as_...` for the variants that hold one thing.
macro_rules! accessors {
    ($($name:ident: $variant:ident -> $result:ty;)*) => {
        impl Value {$(
            pub fn $name(&self) -> Result<&$result> {
                match self {
                    Value::Boxed(boxed) if let Boxed::$variant(inside) = &**boxed => Ok(inside),
                    _ => Err(self.is_not(stringify!($variant))),
                }
            }
        )*}
    };
}

accessors! {
    as_ranges: Ranges -> Ranges;
    as_bits: Bits -> Bits;
    as_money: Money -> i64;
    as_mac_address: MacAddress -> Vec<u8>;
    as_xid8: Xid8 -> u64;
    as_lsn: Lsn -> u64;
    as_snapshot: Snapshot -> Snapshot;
    as_shape: Shape -> Shape;
    as_hstore: Hstore -> Hstore;
    as_vector: Vector -> Vector;
    as_query: Query -> Query;
}

impl Type {
    pub(crate) fn is_boxed(&self) -> bool {
        use Type::*;
        matches!(
            self,
            Range(_)
                | Multirange(_)
                | Bit(_)
                | VarBit(_)
                | Money
                | MacAddr
                | MacAddr8
                | Xid8
                | Lsn
                | Snapshot
                | TxidSnapshot
                | Shape(_)
                | Citext
                | Hstore
                | TsVector
                | TsQuery
                | Xml
        )
    }
}

impl Boxed {
    pub(crate) fn parse(text: &str, of: &Type, context: &Context) -> Result<Boxed> {
        Ok(match of {
            Type::Range(of) => Boxed::Ranges(Ranges::parse_range(text, of, context)?),
            Type::Multirange(of) => Boxed::Ranges(Ranges::parse_multirange(text, of, context)?),
            Type::Bit(_) | Type::VarBit(_) => Boxed::Bits(Bits::parse(text)?),
            Type::Money => Boxed::Money(money::parse(text)?),
            Type::MacAddr | Type::MacAddr8 => Boxed::MacAddress(mac_address::parse(text, of)?),
            Type::Xid8 => Boxed::Xid8(transaction::parse_id(text)),
            Type::Lsn => Boxed::Lsn(transaction::parse_lsn(text)?),
            Type::Snapshot | Type::TxidSnapshot => Boxed::Snapshot(Snapshot::parse(text)?),
            Type::Shape(kind) => Boxed::Shape(Shape::parse(text, *kind)?),
            Type::Citext => Boxed::Citext(text.into()),
            Type::Hstore => Boxed::Hstore(Hstore::parse(text)?),
            Type::TsVector => Boxed::Vector(Vector::parse(text)?),
            Type::TsQuery => Boxed::Query(Query::parse(text, None, Dialect::Query)?),
            Type::Xml => xml::check(text, false).map(|()| Boxed::Xml(text.into()))?,
            _ => return Err(not_boxed(of)),
        })
    }

    pub(crate) fn write(&self, output: &mut dyn Write, context: &Context) -> fmt::Result {
        match self {
            Boxed::Ranges(ranges) => ranges.write(output, context),
            Boxed::Bits(bits) => write!(output, "{bits}"),
            Boxed::Money(cents) => money::write(output, *cents),
            Boxed::MacAddress(bytes) => mac_address::write(output, bytes),
            Boxed::Xid8(id) => write!(output, "{id}"),
            Boxed::Lsn(place) => write!(output, "{:X}/{:X}", place >> 32, *place as u32),
            Boxed::Snapshot(snapshot) => write!(output, "{snapshot}"),
            Boxed::Shape(shape) => write!(output, "{shape}"),
            Boxed::Citext(text) => output.write_str(text),
            Boxed::Hstore(pairs) => write!(output, "{pairs}"),
            Boxed::Vector(vector) => write!(output, "{vector}"),
            Boxed::Query(query) => write!(output, "{query}"),
            Boxed::Xml(text) => output.write_str(&xml::shown(text)),
        }
    }

    pub(crate) fn from_binary(input: &mut &[u8], of: &Type, context: &Context) -> Result<Boxed> {
        Ok(match of {
            Type::Range(of) => Boxed::Ranges(Ranges::from_binary(input, of, false, context)?),
            Type::Multirange(of) => Boxed::Ranges(Ranges::from_binary(input, of, true, context)?),
            Type::Bit(_) | Type::VarBit(_) => Boxed::Bits(Bits::from_binary(input)?),
            Type::Money => Boxed::Money(i64::from_be_bytes(take(input)?)),
            Type::MacAddr => Boxed::MacAddress(take::<6>(input)?.into()),
            Type::MacAddr8 if input.len() == 6 => {
                Boxed::MacAddress(mac_address::widened(&take::<6>(input)?))
            }
            Type::MacAddr8 => Boxed::MacAddress(take::<8>(input)?.into()),
            Type::Xid8 => Boxed::Xid8(u64::from_be_bytes(take(input)?)),
            Type::Lsn => Boxed::Lsn(u64::from_be_bytes(take(input)?)),
            Type::Snapshot | Type::TxidSnapshot => Boxed::Snapshot(Snapshot::from_binary(input)?),
            Type::Shape(kind) => Boxed::Shape(Shape::from_binary(input, *kind)?),
            Type::Citext => Boxed::Citext(checked_utf8(std::mem::take(input))?.into()),
            Type::Hstore => Boxed::Hstore(Hstore::from_binary(input)?),
            Type::TsVector => Boxed::Vector(Vector::from_binary(input)?),
            Type::TsQuery => Boxed::Query(Query::from_binary(input)?),
            Type::Xml => Boxed::parse(checked_utf8(std::mem::take(input))?, of, context)?,
            _ => return Err(not_boxed(of)),
        })
    }

    pub(crate) fn to_binary(&self) -> Vec<u8> {
        match self {
            Boxed::Ranges(ranges) => ranges.to_binary(),
            Boxed::Bits(bits) => bits.to_binary(),
            Boxed::Money(cents) => cents.to_be_bytes().into(),
            Boxed::MacAddress(bytes) => bytes.clone(),
            Boxed::Xid8(number) | Boxed::Lsn(number) => number.to_be_bytes().into(),
            Boxed::Snapshot(snapshot) => snapshot.to_binary(),
            Boxed::Shape(shape) => shape.to_binary(),
            Boxed::Citext(text) | Boxed::Xml(text) => text.as_bytes().into(),
            Boxed::Hstore(pairs) => pairs.to_binary(),
            Boxed::Vector(vector) => vector.to_binary(),
            Boxed::Query(query) => query.to_binary(),
        }
    }

    /// Bytes that sort as the value does, and are equal only for equal values.
    pub(crate) fn sort_key(&self) -> Key {
        match self {
            Boxed::Ranges(ranges) => ranges.sort_key(),
            Boxed::Bits(bits) => Key::from(bits.to_string().as_bytes()),
            Boxed::Money(cents) => Key::from(&(cents ^ i64::MIN).to_be_bytes()[..]),
            Boxed::Citext(text) => Key::from(letters::to_lower(text).as_bytes()),
            Boxed::Vector(vector) => Key::from(&vector.sort_key()[..]),
            Boxed::Query(query) => Key::from(&query.sort_key()[..]),
            _ => Key::from(&self.to_binary()[..]),
        }
    }

    pub(crate) fn size_bytes(&self) -> usize {
        size_of::<Boxed>()
            + match self {
                Boxed::Ranges(ranges) => ranges.size_bytes(),
                Boxed::Bits(bits) => bits.0.len(),
                Boxed::Snapshot(snapshot) => 8 * snapshot.running.len(),
                Boxed::Shape(shape) => 8 * shape.numbers.len(),
                Boxed::Citext(text) | Boxed::Xml(text) => text.len(),
                Boxed::Hstore(pairs) => pairs.size_bytes(),
                Boxed::Vector(vector) => 2 * vector.size_bytes() + 64 * vector.0.len(),
                Boxed::Query(query) => query.words().map(|word| 96 + word.lexeme.len()).sum(),
                Boxed::Money(_) | Boxed::MacAddress(_) | Boxed::Xid8(_) | Boxed::Lsn(_) => 0,
            }
    }
}

fn not_boxed(of: &Type) -> SqlError {
    SqlError::internal(format_args!("values of type {of} are not boxed"))
}
