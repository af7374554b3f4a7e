//! Which casts leave a stored value as it is, so that a column can change its type without a rewrite.

use crate::{Cast, Context, Type, Typmod};

/// What a cast leaves unchanged, for every value. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Unchanged {
    Nothing,
    /// Its bytes in a row.
    Field,
    /// Its bytes in an index, and so which values it equals.
    Key,
    /// What every expression makes of it.
    Meaning,
}

impl Cast {
    /// Such a cast never fails either.
    pub fn leaves_unchanged(&self, context: &Context) -> Unchanged {
        unchanged(&self.from, &self.to, context)
    }
}

fn unchanged(from: &Type, to: &Type, context: &Context) -> Unchanged {
    use Type::*;
    let (kept, fits) = match (from, to) {
        _ if from == to => return Unchanged::Meaning,
        // An array's key and field are made of its elements'.
        (Array(from), Array(to)) => return unchanged(from, to, context),
        (Text | Varchar(_), Text | Varchar(_)) => (Unchanged::Meaning, is_long_enough(from, to)),
        (VarBit(_), VarBit(_)) => (Unchanged::Meaning, is_long_enough(from, to)),
        (Bit(_), VarBit(_)) => (Unchanged::Key, is_long_enough(from, to)),
        (Numeric(old), Numeric(new)) => {
            let both = old.precision_and_scale().zip(new.precision_and_scale());
            (Unchanged::Meaning, both.is_some_and(|(old, new)| old.1 == new.1 && old.0 <= new.0))
        }
        (Time(old), Time(new))
        | (TimeTz(old), TimeTz(new))
        | (Timestamp(old), Timestamp(new))
        | (TimestampTz(old), TimestampTz(new)) => {
            (Unchanged::Meaning, digits(*old) <= digits(*new))
        }
        (Timestamp(old), TimestampTz(new)) | (TimestampTz(old), Timestamp(new))
            if context.time_zone.is_utc() =>
        {
            (Unchanged::Key, digits(*old) <= digits(*new))
        }
        (Interval(old), Interval(new)) => (Unchanged::Meaning, finest(*old) <= finest(*new)),
        _ if from.same_as(to) => (Unchanged::Meaning, false),
        (Int2, Int4 | Int8) | (Int4 | Oid, Int8) | (Cidr, Inet) => (Unchanged::Key, true),
        (Name | Char, Text | Varchar(_)) => (Unchanged::Key, false),
        (Text | Varchar(_), Citext | Bpchar(_)) | (Citext | Xml, Text | Varchar(_)) => {
            (Unchanged::Field, false)
        }
        _ => return Unchanged::Nothing,
    };
    if fits || to.typmod() == Typmod::NONE { kept } else { Unchanged::Nothing }
}

fn is_long_enough(from: &Type, to: &Type) -> bool {
    from.typmod() != Typmod::NONE && from.typmod().0 <= to.typmod().0
}

fn digits(typmod: Typmod) -> u32 {
    typmod.fractional_digits().unwrap_or(6)
}

/// Orders the modifiers of `interval` by the least unit that they keep.
fn finest(typmod: Typmod) -> (usize, u32) {
    // The bits of SECOND, MINUTE, HOUR, DAY and MONTH.
    let has = |bit: &i32| typmod.0 >> 16 & 1 << bit != 0;
    match [12, 11, 10, 3, 1].iter().position(has) {
        Some(0) => (5, digits(typmod)),
        unit => (unit.map_or(0, |it| 5 - it), 0),
    }
}
