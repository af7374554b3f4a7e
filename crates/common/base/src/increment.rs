//! What a commit does to a row, including additions that commute.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Field, Fields, Row};

/// One transaction's net write to one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Put(Row),
    Delete,
    /// What an increment does to whatever row is there.
    Edit(Edits),
}

impl From<Option<&[u8]>> for Change {
    /// The change that leaves this row, or none.
    fn from(row: Option<&[u8]>) -> Change {
        row.map_or(Change::Delete, |row| Change::Put(row.into()))
    }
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

    pub fn digits(self) -> i128 {
        self.digits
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

    pub fn checked_sub(self, other: Amount) -> Option<Amount> {
        self.checked_add(other.negated())
    }

    pub fn negated(self) -> Amount {
        Amount { digits: -self.digits, scale: self.scale }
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

/// A change to the field at position `column`, made without reading it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// An integer field takes only whole amounts.
    Add { column: u16, amount: Amount },
    /// To the only field of `value`. These don't commute: the later timestamp wins.
    Set { column: u16, value: Row },
}

pub type Edits = SmallVec<[Edit; 1]>;

impl Edit {
    pub fn column(&self) -> u16 {
        let (Edit::Add { column, .. } | Edit::Set { column, .. }) = self;
        *column
    }

    /// What it adds, unless it sets.
    pub fn amount(&self) -> Option<Amount> {
        match self {
            Edit::Add { amount, .. } => Some(*amount),
            Edit::Set { .. } => None,
        }
    }

    /// The row after `edits`, or `None` if a field is missing, is no number or overflows.
    pub fn apply_all(edits: &[Edit], row: &[u8]) -> Option<Row> {
        let mut result = Row::with_capacity(row.len() + 2);
        if let [edit] = edits {
            let mut start = 0;
            for _ in 0..edit.column() {
                start += Fields::of(&row[start..]).first_bytes();
            }
            let (before, rest) = row.split_at(start);
            let (old, after) = rest.split_at(Fields::of(rest).first_bytes());
            result.push_encoded(before);
            result.push(edit.apply(Fields::of(old).next()?)?);
            result.push_encoded(after);
            return Some(result);
        }
        let (mut fields, mut applied) = (Fields::of(row), 0);
        for (column, encoded) in std::iter::from_fn(|| fields.next_encoded()).enumerate() {
            let mut own =
                edits.iter().filter(|each| usize::from(each.column()) == column).peekable();
            if own.peek().is_none() {
                result.push_encoded(encoded);
                continue;
            }
            let old = Fields::of(encoded).next()?;
            result.push(
                own.inspect(|_| applied += 1).try_fold(old, |field, edit| edit.apply(field))?,
            );
        }
        (applied == edits.len()).then_some(result)
    }

    /// Appends this to `edits`, or merges it into the last one of its column.
    pub fn append_to(&self, edits: &mut Edits) {
        let last = edits.iter_mut().rfind(|last| last.column() == self.column());
        match (last, self) {
            (Some(last), Edit::Set { .. }) => last.clone_from(self),
            (Some(Edit::Add { amount: sum, .. }), Edit::Add { amount, .. })
                if let Some(total) = sum.checked_add(*amount) =>
            {
                *sum = total
            }
            _ => edits.push(self.clone()),
        }
    }

    /// Whether it sets a column that `increment` adds to or guards.
    pub fn overwrites_what_matters_to(&self, increment: &Increment) -> bool {
        let Edit::Set { column, .. } = *self else { return false };
        increment.guards.iter().any(|guard| guard.column() == Some(column))
            || increment.edits.iter().any(|it| it.column() == column && it.amount().is_some())
    }

    /// Beyond its own size.
    pub fn heap_bytes(&self) -> usize {
        if let Edit::Set { value, .. } = self { value.len() } else { 0 }
    }

    fn apply<'a>(&'a self, field: Field<'a>) -> Option<Field<'a>> {
        let amount = match self {
            Edit::Add { amount, .. } => *amount,
            Edit::Set { value, .. } => return value.fields().next(),
        };
        if let (Field::Integer(number), 0) = (field, amount.scale) {
            return (i128::from(number) + amount.digits).try_into().ok().map(Field::Integer);
        }
        let Amount { digits, scale } = Amount::of(field)?.checked_add(amount)?;
        match field {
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
    /// The whole row has about so many bytes at most. Increments that overlap with this one may add a few.
    NoWiderThan {
        bytes: u32,
    },
}

impl Guard {
    pub fn column(&self) -> Option<u16> {
        match *self {
            Guard::AtLeast { column, .. }
            | Guard::AtMost { column, .. }
            | Guard::Equals { column, .. } => Some(column),
            Guard::NoWiderThan { .. } => None,
        }
    }

    /// The same condition, for the row that a further increment leaves.
    fn moved_by(&self, next: &Increment) -> Option<Guard> {
        let mut moved = self.clone();
        if let Guard::AtLeast { column, units } | Guard::AtMost { column, units } = &mut moved {
            *units = units.checked_add(next.units_added_to(*column))?;
        }
        Some(moved)
    }

    /// Whether it holds of a row to which its increment has been made.
    pub fn holds(&self, row: &[u8]) -> bool {
        let field = self.column().and_then(|column| Fields::of(row).nth(column.into()));
        let number = || field.and_then(Amount::of).map(Amount::units);
        match self {
            Guard::AtLeast { units, .. } => number().is_some_and(|found| found >= *units),
            Guard::AtMost { units, .. } => number().is_some_and(|found| found <= *units),
            Guard::Equals { value, .. } => field == value.fields().next(),
            Guard::NoWiderThan { bytes } => row.len() <= *bytes as usize,
        }
    }
}

/// Edits to a row that may be made only if its guards hold, however the increments of other
/// transactions end. The range of `i64` and the limits of [`Amount`] are guarded implicitly.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Increment {
    pub edits: Edits,
    pub guards: Vec<Guard>,
}

impl Increment {
    /// The row that it leaves, if it may be made to this one.
    pub fn apply(&self, row: &[u8]) -> Option<Row> {
        let edited = Edit::apply_all(&self.edits, row)?;
        self.guards.iter().all(|guard| guard.holds(&edited)).then_some(edited)
    }

    /// One that a row admits only if it admits this and then `next`, and that leaves the same. There is none if either
    /// sets a column that the other adds to or guards.
    pub fn then(&self, next: &Increment) -> Option<Increment> {
        if self.sets_what_matters_to(next) || next.sets_what_matters_to(self) {
            return None;
        }
        let mut both = Increment { edits: self.edits.clone(), guards: Vec::new() };
        next.edits.iter().for_each(|edit| edit.append_to(&mut both.edits));
        for guard in &self.guards {
            both.add_guard(guard.moved_by(next)?);
        }
        for edit in &self.edits {
            let (Some(amount), column) = (edit.amount(), edit.column()) else { continue };
            if both.edits.iter().filter(|it| it.column() == column).count() > 1 {
                return None;
            }
            // The implicit range holds of the first value and the last, and so of any between them.
            if amount.units().signum() * next.units_added_to(column).signum() < 0 {
                let most = match amount.scale {
                    0 => Amount::from(i64::MAX).units(),
                    _ => Amount::MAX_UNITS,
                };
                let range = match amount.digits() > 0 {
                    true => Guard::AtMost { column, units: most },
                    false => Guard::AtLeast { column, units: -most },
                };
                both.add_guard(range.moved_by(next)?);
            }
        }
        next.guards.iter().for_each(|guard| both.add_guard(guard.clone()));
        Some(both)
    }

    /// Whether it sets a column that `other` adds to or guards.
    fn sets_what_matters_to(&self, other: &Increment) -> bool {
        self.edits.iter().any(|edit| edit.overwrites_what_matters_to(other))
    }

    fn units_added_to(&self, column: u16) -> i128 {
        let own = self.edits.iter().filter(|edit| edit.column() == column);
        own.filter_map(Edit::amount).map(Amount::units).sum()
    }

    /// Of two bounds on one side of a column, it keeps the tighter.
    fn add_guard(&mut self, guard: Guard) {
        use Guard::{AtLeast, AtMost};
        for known in self.guards.iter_mut().filter(|it| it.column() == guard.column()) {
            match (known, &guard) {
                (AtLeast { units, .. }, AtLeast { units: new, .. }) => *units = (*units).max(*new),
                (AtMost { units, .. }, AtMost { units: new, .. }) => *units = (*units).min(*new),
                (known, _) if *known == guard => {}
                _ => continue,
            }
            return;
        }
        self.guards.push(guard);
    }
}
