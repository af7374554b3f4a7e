//! The commonest expressions, evaluated for a whole [`Batch`] at a time, with no [`Value`] made.
//!
//! **Invariant:** a kernel gives just what the evaluator would, or else `None`, and the evaluator then does the
//! page. So it knows nothing of errors, of numbers beyond 64 bits, or of columns that a row lacks.
//! `tests/sql/fragments.rs` compares the two.

use tidepool_base::Field;
use tidepool_types::{Comparison, Numeric, Type, Value, is_like};

use super::batch::Batch;
use crate::expr::{Arithmetic, Expr, Operation};

const NULL: i64 = i64::MIN;
const MAX_SCALE: u8 = 18;
const DAY_MICROS: i64 = 86_400_000_000;
/// Every date between these is a timestamp too.
const TIMESTAMP_DAYS: (i64, i64) = (-2_000_000, 100_000_000);

/// The type of a column.
pub type Types<'a> = &'a dyn Fn(usize) -> Option<&'a Type>;

/// An expression whose values are stored as integers, or as a numeric's digits.
pub struct Number {
    kind: Kind,
    term: Term,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Bool,
    Int,
    Numeric,
    Date,
    Timestamp,
    TimestampTz,
}

enum Term {
    Column(usize),
    /// With its scale.
    Constant(i64, u8),
    /// With the least and greatest result.
    Arithmetic(Arithmetic, Box<[Number; 2]>, (i64, i64)),
}

/// The values of a [`Number`], one for each selected row, all of one scale.
pub struct Numbers {
    kind: Kind,
    digits: Vec<i64>,
    scale: u8,
}

pub enum Test {
    Compare(Comparison, [Number; 2]),
    /// With whether it wants NULL.
    IsNull(usize, bool),
    Text(usize, TextTest),
    /// OR if true, and AND if false.
    Either(bool, Vec<Test>),
}

pub enum TextTest {
    Compare(Comparison, Box<[u8]>),
    IsAmong(Vec<Box<[u8]>>),
    /// With whether it wants a match.
    Like(Box<[u8]>, bool),
}

impl Kind {
    fn of(data_type: &Type) -> Option<Kind> {
        Some(match data_type {
            Type::Bool => Kind::Bool,
            Type::Int2 | Type::Int4 | Type::Int8 => Kind::Int,
            Type::Numeric(_) => Kind::Numeric,
            Type::Date => Kind::Date,
            Type::Timestamp(_) => Kind::Timestamp,
            Type::TimestampTz(_) => Kind::TimestampTz,
            _ => return None,
        })
    }
}

impl Number {
    pub fn of(expr: &Expr, types: Types<'_>) -> Option<Number> {
        let any = (NULL + 1, i64::MAX);
        let (kind, term) = match (expr, expr.arguments()) {
            (Expr::Slot(slot), _) => (Kind::of(types(slot.0)?)?, Term::Column(slot.0)),
            (Expr::Constant(value), _) => return Number::constant(value),
            (Expr::Apply(Operation::Integer(arithmetic, function), _), [left, right]) => {
                let (sides, range) =
                    (Number::pair(left, right, types)?, function.result.integer_range()?);
                (sides[0].kind, Term::Arithmetic(*arithmetic, sides.into(), range))
            }
            (Expr::Apply(Operation::Function(function), _), [left, right]) => {
                let arithmetic = match function.name {
                    "+" => Arithmetic::Add,
                    "-" => Arithmetic::Subtract,
                    "*" => Arithmetic::Multiply,
                    _ => return None,
                };
                let sides =
                    Number::pair(left, right, types).filter(|it| it[0].kind == Kind::Numeric)?;
                (Kind::Numeric, Term::Arithmetic(arithmetic, sides.into(), any))
            }
            (Expr::Apply(Operation::Cast(cast), _), [inner]) => {
                let inner = Number::of(inner, types)?;
                let times = |inner, factor, range| {
                    let factor = Number { kind: Kind::Int, term: Term::Constant(factor, 0) };
                    Term::Arithmetic(Arithmetic::Multiply, [inner, factor].into(), range)
                };
                match (inner.kind, Kind::of(&cast.to)?) {
                    (Kind::Int, Kind::Int) => {
                        (Kind::Int, times(inner, 1, cast.to.integer_range()?))
                    }
                    (Kind::Int, _) if cast.to == Type::NUMERIC => {
                        (Kind::Numeric, times(inner, 1, any))
                    }
                    (Kind::Date, Kind::Timestamp) => {
                        let range = (TIMESTAMP_DAYS.0 * DAY_MICROS, TIMESTAMP_DAYS.1 * DAY_MICROS);
                        (Kind::Timestamp, times(inner, DAY_MICROS, range))
                    }
                    _ => return None,
                }
            }
            _ => return None,
        };
        Some(Number { kind, term })
    }

    /// Of one kind.
    fn pair(left: &Expr, right: &Expr, types: Types<'_>) -> Option<[Number; 2]> {
        Some([Number::of(left, types)?, Number::of(right, types)?])
            .filter(|it| it[0].kind == it[1].kind)
    }

    fn constant(value: &Value) -> Option<Number> {
        let (kind, (digits, scale)) = match value {
            Value::Bool(truth) => (Kind::Bool, (i64::from(*truth), 0)),
            Value::Int(number) => (Kind::Int, (*number, 0)),
            Value::Numeric(number) => (Kind::Numeric, number.small()?),
            Value::Date(days) => (Kind::Date, (i64::from(*days), 0)),
            Value::Timestamp(micros) => (Kind::Timestamp, (*micros, 0)),
            Value::TimestampTz(micros) => (Kind::TimestampTz, (*micros, 0)),
            _ => return None,
        };
        (digits != NULL && scale <= MAX_SCALE)
            .then_some(Number { kind, term: Term::Constant(digits, scale) })
    }

    pub fn evaluate(&self, batch: &mut Batch<'_>) -> Option<Numbers> {
        let (digits, scale) = match &self.term {
            Term::Column(column) => read_column(batch, *column, self.kind == Kind::Numeric)?,
            Term::Constant(digits, scale) => (batch.column_of(*digits), *scale),
            Term::Arithmetic(arithmetic, sides, range) => {
                let (mut left, mut right) = (sides[0].evaluate(batch)?, sides[1].evaluate(batch)?);
                let scale = match arithmetic {
                    Arithmetic::Multiply => left.scale + right.scale,
                    _ => left.align(&mut right)?,
                };
                let (results, others) = (&mut left.digits, right.digits.iter().copied());
                match arithmetic {
                    Arithmetic::Add => combine(results, others, *range, i64::checked_add),
                    Arithmetic::Subtract => combine(results, others, *range, i64::checked_sub),
                    Arithmetic::Multiply => combine(results, others, *range, i64::checked_mul),
                    Arithmetic::Divide => combine(results, others, *range, i64::checked_div),
                    Arithmetic::Remainder => combine(results, others, *range, i64::checked_rem),
                }?;
                batch.recycle(right.digits);
                (left.digits, scale)
            }
        };
        (scale <= MAX_SCALE).then_some(Numbers { kind: self.kind, digits, scale })
    }
}

fn read_column(batch: &mut Batch<'_>, column: usize, is_numeric: bool) -> Option<(Vec<i64>, u8)> {
    batch.locate(column);
    let (mut all, mut common) = (batch.column_of(NULL), None);
    for (row, place) in batch.selected().zip(&mut all) {
        *place = match batch.field(row, column)? {
            Field::Null => continue,
            Field::Integer(number) if !is_numeric => number,
            Field::Decimal { digits, scale }
                if is_numeric && *common.get_or_insert(scale) == scale =>
            {
                digits.try_into().ok()?
            }
            _ => return None,
        };
        if *place == NULL {
            return None;
        }
    }
    Some((all, common.unwrap_or(0)))
}

#[inline]
fn combine(
    results: &mut [i64],
    others: impl Iterator<Item = i64>,
    (least, greatest): (i64, i64),
    operation: impl Fn(i64, i64) -> Option<i64>,
) -> Option<()> {
    for (result, other) in results.iter_mut().zip(others) {
        *result = match *result == NULL || other == NULL {
            true => NULL,
            false => operation(*result, other)
                .filter(|it| (least.max(NULL + 1)..=greatest).contains(it))?,
        };
    }
    Some(())
}

impl Numbers {
    pub fn recycle(self, batch: &mut Batch<'_>) {
        batch.recycle(self.digits);
    }

    /// Brings both to the greater of their scales, and returns that.
    fn align(&mut self, other: &mut Numbers) -> Option<u8> {
        let scale = self.scale.max(other.scale);
        for lesser in [self, other].into_iter().filter(|it| it.scale < scale) {
            let factors = std::iter::repeat(10_i64.pow((scale - lesser.scale).into()));
            combine(&mut lesser.digits, factors, (NULL, i64::MAX), i64::checked_mul)?;
        }
        Some(scale)
    }

    /// For the selected row in this place.
    #[inline(always)]
    pub fn value(&self, place: usize) -> Value {
        match (self.digits[place], self.kind) {
            (NULL, _) => Value::Null,
            (number, Kind::Bool) => Value::Bool(number != 0),
            (number, Kind::Int) => Value::Int(number),
            (digits, Kind::Numeric) => Value::Numeric(Numeric::new(digits.into(), self.scale)),
            (days, Kind::Date) => Value::Date(days as i32),
            (micros, Kind::Timestamp) => Value::Timestamp(micros),
            (micros, Kind::TimestampTz) => Value::TimestampTz(micros),
        }
    }

    /// For each of so many groups, the sum of its digits and how many are not NULL. Then the scale.
    pub fn sums(&self, groups: &[u32], count: usize) -> (Vec<(i128, i64)>, u8) {
        let mut sums = vec![(0, 0); count];
        for (&digits, &group) in self.digits.iter().zip(groups).filter(|it| *it.0 != NULL) {
            if let Some((sum, count)) = sums.get_mut(group as usize) {
                (*sum, *count) = (*sum + i128::from(digits), *count + 1);
            }
        }
        (sums, self.scale)
    }
}

impl Test {
    pub fn of(condition: &Expr, types: Types<'_>) -> Option<Test> {
        const MAX_LISTED: usize = 16;
        let is = |inner, truth: bool| Number::pair(inner, &Expr::Constant(truth.into()), types);
        let text_column = |expr: &Expr| {
            expr.as_slot()
                .map(|it| it.0)
                .filter(|&it| matches!(types(it), Some(Type::Text | Type::Varchar(_))))
        };
        let bytes = |value: &Value| {
            if let Value::Text(text) = value { Some(text.as_bytes().into()) } else { None }
        };
        let Expr::Apply(operation, arguments) = condition else {
            return Some(Test::Compare(Comparison::Equal, is(condition, true)?));
        };
        Some(match (operation, &arguments[..]) {
            (Operation::Compare(comparison), [left, Expr::Constant(text @ Value::Text(_))]) => {
                Test::Text(text_column(left)?, TextTest::Compare(*comparison, bytes(text)?))
            }
            (Operation::Compare(comparison), [left, right]) => {
                Test::Compare(*comparison, Number::pair(left, right, types)?)
            }
            (Operation::InSorted, [left, Expr::Constant(Value::Array(list))])
                if list.elements.len() <= MAX_LISTED =>
            {
                let list = list.elements.iter().map(bytes).collect::<Option<_>>()?;
                Test::Text(text_column(left)?, TextTest::IsAmong(list))
            }
            (Operation::Function(function), [left, Expr::Constant(pattern)])
                if ["~~", "!~~"].contains(&function.name) =>
            {
                Test::Text(
                    text_column(left)?,
                    TextTest::Like(bytes(pattern)?, function.name == "~~"),
                )
            }
            (Operation::IsNull, [Expr::Slot(slot)]) => {
                Test::IsNull(types(slot.0).and(Some(slot.0))?, true)
            }
            (Operation::Not, [inner]) => match Test::of(inner, types)? {
                Test::IsNull(column, wanted) => Test::IsNull(column, !wanted),
                Test::Compare(comparison, sides) => Test::Compare(comparison.negated(), sides),
                Test::Text(..) | Test::Either(..) => return None,
            },
            (Operation::And | Operation::Or, parts) => {
                let parts = parts.iter().map(|part| Test::of(part, types));
                Test::Either(matches!(operation, Operation::Or), parts.collect::<Option<_>>()?)
            }
            _ => return None,
        })
    }

    /// For each selected row, whether it is true.
    pub fn verdicts(&self, batch: &mut Batch<'_>) -> Option<Vec<bool>> {
        match self {
            Test::Compare(comparison, [left, right]) => {
                let (mut left, mut right) = (left.evaluate(batch)?, right.evaluate(batch)?);
                left.align(&mut right)?;
                use std::cmp::Ordering::{Equal, Greater, Less};
                let [less, equal, greater] = [Less, Equal, Greater].map(|it| comparison.holds(it));
                let holds = |(&left, &right): (&i64, &i64)| {
                    let is_so =
                        less & (left < right) | equal & (left == right) | greater & (left > right);
                    is_so & (left != NULL) & (right != NULL)
                };
                let verdicts = left.digits.iter().zip(&right.digits).map(holds).collect();
                [left, right].into_iter().for_each(|it| it.recycle(batch));
                Some(verdicts)
            }
            Test::Either(is_or, parts) => {
                let mut all = vec![!is_or; batch.len()];
                for part in parts {
                    let verdicts = all.iter_mut().zip(part.verdicts(batch)?);
                    verdicts
                        .for_each(|(all, one)| *all = if *is_or { *all | one } else { *all & one });
                }
                Some(all)
            }
            Test::IsNull(column, wanted) => {
                each_field(batch, *column, |field| Some((field == Field::Null) == *wanted))
            }
            Test::Text(column, test) => each_field(batch, *column, |field| match field {
                Field::Bytes(text) => test.holds(text),
                _ => (field == Field::Null).then_some(false),
            }),
        }
    }
}

#[inline]
fn each_field(
    batch: &mut Batch<'_>,
    column: usize,
    test: impl Fn(Field<'_>) -> Option<bool>,
) -> Option<Vec<bool>> {
    batch.locate(column);
    let mut verdicts = vec![false; batch.len()];
    for (row, verdict) in batch.selected().zip(&mut verdicts) {
        *verdict = test(batch.field(row, column)?)?;
    }
    Some(verdicts)
}

impl TextTest {
    #[inline]
    fn holds(&self, text: &[u8]) -> Option<bool> {
        /// A kernel does not look at the clock.
        const MAX_LIKE_STEPS: usize = 8 << 10;
        Some(match self {
            TextTest::Compare(Comparison::Equal, other) => *text == **other,
            TextTest::Compare(comparison, other) => comparison.holds(text.cmp(other)),
            TextTest::IsAmong(list) => list.iter().any(|other| **other == *text),
            TextTest::Like(pattern, _) if pattern.len() * text.len() > MAX_LIKE_STEPS => {
                return None;
            }
            TextTest::Like(pattern, wanted) => is_like(text, pattern, true).ok()? == *wanted,
        })
    }
}
