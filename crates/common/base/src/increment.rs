//! What a commit does to a row, including additions that commute.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Field, Fields, Row};

/// One transaction's net write to one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Put(Row),
    Delete,
    Add(SmallVec<[Addition; 1]>),
}

/// An exact number small enough for escrow: at most 12 decimals, and below 10^24.
///
/// Within those limits every amount is a whole number of *units* of 10^-12, and a hundred
/// amounts can be summed in an `i128`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(i128, u8)")]
// The alignment of `i128` would add a third to every unfolded change.
#[repr(C, packed(8))]
pub struct Amount {
    digits: i128,
    scale: u8,
}

impl Amount {
    pub const MAX_SCALE: u8 = 12;
    pub const MAX_UNITS: i128 = 10_i128.pow(36) - 1;

    /// `digits` × 10^-`scale`, if that is within the limits.
    pub fn new(digits: i128, scale: u8) -> Option<Amount> {
        let limit = POWERS_OF_TEN.get(usize::from(scale))? * 10_i128.pow(24);
        (digits.unsigned_abs() < limit as u128).then_some(Amount { digits, scale })
    }

    pub fn of(field: Field<'_>) -> Option<Amount> {
        match field {
            Field::Integer(number) => Some(number.into()),
            Field::Decimal { digits, scale } => Amount::new(digits, scale),
            Field::Null | Field::Bytes(_) => None,
        }
    }

    pub fn scale(self) -> u8 {
        self.scale
    }

    pub fn units(self) -> i128 {
        self.digits_at(Self::MAX_SCALE)
    }

    /// The sum, with the greater of the two scales, as in PostgreSQL.
    pub fn checked_add(self, other: Amount) -> Option<Amount> {
        let scale = self.scale.max(other.scale);
        Amount::new(self.digits_at(scale).checked_add(other.digits_at(scale))?, scale)
    }

    fn digits_at(self, scale: u8) -> i128 {
        self.digits * POWERS_OF_TEN[usize::from(scale - self.scale)]
    }
}

impl From<i64> for Amount {
    fn from(number: i64) -> Amount {
        Amount { digits: number.into(), scale: 0 }
    }
}

impl TryFrom<(i128, u8)> for Amount {
    type Error = &'static str;

    fn try_from((digits, scale): (i128, u8)) -> Result<Amount, Self::Error> {
        Amount::new(digits, scale).ok_or("the amount is out of range")
    }
}

const POWERS_OF_TEN: [i128; Amount::MAX_SCALE as usize + 1] = {
    let mut powers = [1; Amount::MAX_SCALE as usize + 1];
    let mut exponent = 1;
    while exponent < powers.len() {
        powers[exponent] = 10 * powers[exponent - 1];
        exponent += 1;
    }
    powers
};

/// Adds `amount` to the field at position `column`. An integer field takes only whole amounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addition {
    pub column: u16,
    pub amount: Amount,
}

impl Addition {
    /// The row after `additions`, or `None` if a field is missing, is no number or overflows.
    pub fn apply_all(additions: &[Addition], row: &[u8]) -> Option<Row> {
        let mut result = Row::with_capacity(row.len() + 2);
        let mut applied = 0;
        for (column, mut field) in Fields::of(row).enumerate() {
            for addition in additions.iter().filter(|each| usize::from(each.column) == column) {
                field = addition.apply(field)?;
                applied += 1;
            }
            result.push(field);
        }
        (applied == additions.len()).then_some(result)
    }

    fn apply(self, field: Field<'_>) -> Option<Field<'static>> {
        let Amount { digits, scale } = Amount::of(field)?.checked_add(self.amount)?;
        match field {
            Field::Integer(_) if scale == 0 => digits.try_into().ok().map(Field::Integer),
            Field::Integer(_) => None,
            _ => Some(Field::Decimal { digits, scale }),
        }
    }
}

/// A condition on the row *after* an increment. SQL derives these from CHECK constraints, the
/// statement's WHERE and the column's type.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Guard {
    /// The field is a number of at least this many units (see [`Amount::units`]).
    AtLeast {
        column: u16,
        units: i128,
    },
    AtMost {
        column: u16,
        units: i128,
    },
    /// The field, which is null or bytes, equals the only field of `value`.
    Equals {
        column: u16,
        value: Row,
    },
}

/// Additions to a row that may be made only if its guards hold, however the increments of other
/// transactions end. The range of `i64` and the limits of [`Amount`] are guarded implicitly.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Increment {
    pub additions: SmallVec<[Addition; 1]>,
    pub guards: Vec<Guard>,
}
