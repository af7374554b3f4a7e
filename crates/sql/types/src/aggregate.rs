//! The running states of aggregates.

use serde::{Deserialize, Serialize};

use crate::boxed::money;
use crate::builtin::{bits, range};
use crate::json::convert::{to_json, to_key};
use crate::numeric::{Rounding, division_scale};
use crate::regression::Regression;
use crate::{
    Array, Boxed, Context, Interval, Json, Numeric, Result, SqlError, Type, Value, bail, float,
    integer,
};

/// The state of one aggregate over one group. DISTINCT, FILTER and ORDER BY are the caller's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Accumulator {
    /// The rows that were not skipped.
    count: i64,
    state: State,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum State {
    Count,
    /// No number of rows that a table can hold overflows 128 bits.
    IntegerSum(i128, Total),
    /// An aggregate that combines values two at a time, starting with the first.
    Fold(Fold, Value),
    /// The sum of the values, and of their squares.
    ExactSpread(Spread, Numeric, Numeric),
    /// The sum of the values, and of their squared distances from the mean (Youngs and Cramer).
    FloatSpread(Spread, f64, f64),
    /// The values, and their size in bytes.
    Array(#[serde(with = "crate::shared_types")] Vec<Value>, usize),
    Joined(Joined, Vec<u8>),
    /// The same as `Array`, for values that are arrays themselves.
    Arrays(#[serde(with = "crate::shared_types")] Vec<Value>, usize),
    Regression(Regression, Box<crate::regression::Sums>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Total {
    Int8,
    Numeric,
    Average,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Fold {
    First,
    Least,
    Greatest,
    Sum,
    Average,
    FloatSum,
    BitAnd,
    BitOr,
    BitXor,
    /// Of ranges.
    Union,
    Intersection,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Spread {
    Mean,
    Variance { sample: bool },
    Deviation { sample: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Joined {
    Text,
    Bytea,
    JsonArray { binary: bool },
    JsonObject { binary: bool },
}

impl Accumulator {
    pub(crate) fn new(state: State) -> Accumulator {
        Accumulator { count: 0, state }
    }

    /// Takes one row's arguments, none for `count(*)`. It skips NULLs itself where SQL does.
    #[inline]
    pub fn add(&mut self, arguments: &[Value], context: &Context) -> Result<()> {
        match (&mut self.state, arguments) {
            (
                State::Array(..)
                | State::Arrays(..)
                | State::Joined(Joined::JsonArray { .. } | Joined::JsonObject { .. }, _),
                _,
            ) => self.add_slowly(arguments, context)?,
            (_, [Value::Null, ..]) => return Ok(()),
            (State::Regression(..), [_, Value::Null]) => return Ok(()),
            (State::Count, _) => {}
            (State::IntegerSum(sum, _), [Value::Int(number)]) => *sum += i128::from(*number),
            (State::Fold(fold, state), [value]) => fold.combine(state, value)?,
            _ => self.add_slowly(arguments, context)?,
        }
        self.count += 1;
        Ok(())
    }

    /// Whether a sum of integers or numerics, with their number, is as good to it as they are.
    pub fn takes_sums(&self) -> bool {
        matches!(
            self.state,
            State::Count | State::IntegerSum(..) | State::Fold(Fold::Sum | Fold::Average, _)
        )
    }

    /// For so many values, none of them NULL, that add up to `digits` × 10^-`scale`.
    pub fn add_sum(&mut self, digits: i128, scale: u8, count: i64) -> Result<()> {
        match &mut self.state {
            State::IntegerSum(sum, _) => *sum += digits,
            State::Fold(fold, sum) if count > 0 => {
                fold.combine(sum, &Numeric::new(digits, scale).into())?
            }
            _ => {}
        }
        self.count += count;
        Ok(())
    }

    fn add_slowly(&mut self, arguments: &[Value], context: &Context) -> Result<()> {
        match (&mut self.state, arguments) {
            (State::ExactSpread(_, sum, squares), [value]) => {
                let number = if let Value::Int(number) = value {
                    &Numeric::from(*number)
                } else {
                    value.as_numeric()?
                };
                // Its square would be rounded, and the result could then round the other way.
                if number.scale().is_some_and(|scale| scale > 8191) {
                    return Err(SqlError::unsupported(
                        "the variance of numbers with over 8191 decimals",
                    ));
                }
                *sum = sum.add(number)?;
                *squares = number
                    .multiply(number)
                    .and_then(|square| squares.add(&square))
                    .map_err(|error| match error.state {
                        crate::SqlState::NUMERIC_VALUE_OUT_OF_RANGE => {
                            SqlError::unsupported("the variance of numbers this large")
                        }
                        _ => error,
                    })?;
            }
            (State::FloatSpread(_, sum, squares), [value]) => {
                let (number, before) = (value.as_float()?, self.count as f64);
                *sum = float::add(*sum, number)?;
                let distance = number * (before + 1.0) - *sum;
                *squares = match self.count {
                    // A NaN keeps its sign, which shows in binary format.
                    1.. if number.is_nan() => *squares + number,
                    _ if !sum.is_finite() => f64::NAN,
                    0 => 0.0,
                    _ => float::checked(
                        *squares + distance * distance / ((before + 1.0) * before),
                        false,
                        true,
                    )?,
                };
            }
            (State::Array(elements, bytes) | State::Arrays(elements, bytes), [value]) => {
                *bytes += value.size_bytes();
                Value::check_size(*bytes)?;
                Array::check_length(elements.len() + 1)?;
                elements.push(value.clone());
            }
            (State::Regression(_, sums), [y, x]) => {
                sums.add(self.count as f64, x.as_float()?, y.as_float()?)?
            }
            (State::Joined(joined, bytes), _) => {
                joined.append(bytes, arguments, self.count == 0, context)?;
                Value::check_size(bytes.len())?;
            }
            _ => return Err(SqlError::internal("an aggregate got the wrong arguments")),
        }
        Ok(())
    }

    /// Whether parts of a group may be accumulated apart, in any order, and merged. Sums of floats
    /// may not: the same rows would give answers that depend on where their pages are.
    pub fn is_mergeable(&self) -> bool {
        match self.state {
            State::Count | State::IntegerSum(..) | State::ExactSpread(..) => true,
            State::Fold(fold, _) => fold != Fold::FloatSum,
            State::FloatSpread(..)
            | State::Regression(..)
            | State::Array(..)
            | State::Arrays(..)
            | State::Joined(..) => false,
        }
    }

    /// Whether workers may share a group. As in PostgreSQL, the last digits of a float then vary.
    pub fn is_divisible(&self) -> bool {
        self.is_mergeable() || matches!(self.state, State::Fold(..) | State::FloatSpread(..))
    }

    pub fn merge(&mut self, other: &Accumulator) -> Result<()> {
        match (&mut self.state, &other.state) {
            (State::Count, State::Count) => {}
            (State::IntegerSum(sum, _), State::IntegerSum(more, _)) => *sum += more,
            (State::Fold(fold, state), State::Fold(_, value)) => fold.combine(state, value)?,
            (State::ExactSpread(_, sum, squares), State::ExactSpread(_, more, more_squares)) => {
                *sum = sum.add(more)?;
                *squares = squares.add(more_squares)?;
            }
            (State::FloatSpread(_, sum, squares), State::FloatSpread(_, more, more_squares)) => {
                let (own, others) = (self.count as f64, other.count as f64);
                let distance = if own * others > 0.0 { *sum / own - more / others } else { 0.0 };
                let between = own * others * distance * distance / (own + others).max(1.0);
                *sum = float::add(*sum, *more)?;
                *squares = match sum.is_finite() {
                    true => float::checked(*squares + more_squares + between, false, true)?,
                    false => f64::NAN,
                };
            }
            _ => return Err(SqlError::internal("these aggregates cannot be merged")),
        }
        self.count += other.count;
        Ok(())
    }

    /// The state, for [`Self::merge_part`]. The commonest are plain numbers.
    pub fn to_part(&self) -> Result<Value> {
        Ok(match &self.state {
            _ if self.count == 0 => Value::Null,
            State::Count => Value::Int(self.count),
            State::IntegerSum(sum, Total::Int8 | Total::Numeric)
                if let Ok(sum) = i64::try_from(*sum) =>
            {
                Value::Int(sum)
            }
            State::Fold(fold, value) if *fold != Fold::Average => value.copied(),
            _ => postcard::to_stdvec(self).map_err(SqlError::internal)?.into(),
        })
    }

    #[inline]
    pub fn merge_part(&mut self, part: &Value) -> Result<()> {
        match (&mut self.state, part) {
            (_, Value::Null) => return Ok(()),
            (State::Count, Value::Int(count)) => self.count += count - 1,
            (State::IntegerSum(sum, _), Value::Int(more)) => *sum += i128::from(*more),
            (State::Fold(fold, state), _) if *fold != Fold::Average => fold.combine(state, part)?,
            _ => {
                return self
                    .merge(&postcard::from_bytes(part.as_bytes()?).map_err(SqlError::internal)?);
            }
        }
        self.count += 1;
        Ok(())
    }

    /// The result so far. More rows may follow, as in a window.
    pub fn finish(&self) -> Result<Value> {
        let count = self.count;
        Ok(match &self.state {
            State::Count | State::Regression(Regression::Count, _) => count.into(),
            _ if count == 0 => Value::Null,
            State::IntegerSum(sum, Total::Int8) => {
                integer::fitted((*sum).try_into().ok(), &Type::Int8)?.into()
            }
            State::IntegerSum(sum, Total::Numeric) => Numeric::new(*sum, 0).into(),
            State::IntegerSum(sum, Total::Average) => {
                Numeric::new(*sum, 0).divide(&count.into())?.into()
            }
            State::Fold(Fold::Average, Value::Interval(sum)) => {
                sum.scaled(|field| field / count as f64)?.into()
            }
            State::Fold(Fold::Average, sum) => sum.as_numeric()?.divide(&count.into())?.into(),
            State::Fold(_, value) => value.clone(),
            State::ExactSpread(spread, sum, squares) => {
                spread.of_exact(count, sum, squares)?.into()
            }
            State::FloatSpread(spread, sum, squares) => {
                spread.of_floats(count, *sum, *squares).into()
            }
            State::Regression(wanted, sums) => sums.finish(*wanted, count as f64).into(),
            State::Array(elements, _) => Value::array(elements.clone()),
            State::Arrays(arrays, _) => Array::gathered(arrays)?,
            State::Joined(joined, bytes) => joined.finish(bytes)?,
        })
    }

    pub fn size_bytes(&self) -> usize {
        size_of::<Self>()
            + match &self.state {
                State::Fold(_, value) => value.size_bytes(),
                State::Array(_, bytes) | State::Arrays(_, bytes) => *bytes,
                State::Joined(_, bytes) => bytes.len(),
                _ => 0,
            }
    }
}

impl Fold {
    #[inline]
    fn combine(self, state: &mut Value, value: &Value) -> Result<()> {
        if let (Fold::Sum | Fold::Average, Value::Numeric(sum), Value::Numeric(more)) =
            (self, &mut *state, value)
            && let (Some((digits, scale)), Some((more, same))) = (sum.small(), more.small())
            && scale == same
        {
            *sum = Numeric::new(i128::from(digits) + i128::from(more), scale);
            return Ok(());
        }
        self.combine_slowly(state, value)
    }

    fn combine_slowly(self, state: &mut Value, value: &Value) -> Result<()> {
        // Among equals that print differently, PostgreSQL keeps the later number and the earlier
        // string or array.
        let wins_ties = matches!(
            value,
            Value::Numeric(_)
                | Value::Float4(_)
                | Value::Float8(_)
                | Value::Interval(_)
                | Value::Boxed(_)
        );
        *state = match (self, &*state, value) {
            (_, _, Value::Null) => return Ok(()),
            (Fold::Union, Value::Null, _) => range::to_multirange(value)?,
            (_, Value::Null, _) => value.clone(),
            (Fold::Union, left, right) => {
                Value::from(Boxed::Ranges(range::union(left.as_ranges()?, right.as_ranges()?)))
                    .within_limits()?
            }
            (Fold::First, ..) => return Ok(()),
            (Fold::Intersection, left, right) => range::intersection(left, right)?,
            (Fold::BitAnd | Fold::BitOr | Fold::BitXor, left, Value::Boxed(_)) => {
                bits::combine(self, left, value)?
            }
            (Fold::Sum, left, Value::Boxed(_)) => {
                money::checked(left.as_money()?.checked_add(*value.as_money()?))?
            }
            (Fold::Least | Fold::Greatest, ..) => match value.cmp(state) {
                std::cmp::Ordering::Equal if wins_ties => value.clone(),
                order if order.is_ne() && order.is_lt() == (self == Fold::Least) => value.clone(),
                _ => return Ok(()),
            },
            (Fold::BitAnd, left, right) => (left.as_int()? & right.as_int()?).into(),
            (Fold::BitOr, left, right) => (left.as_int()? | right.as_int()?).into(),
            (Fold::BitXor, left, right) => (left.as_int()? ^ right.as_int()?).into(),
            (_, Value::Float4(left), Value::Float4(right)) => float::add(*left, *right)?.into(),
            (_, Value::Float8(left), Value::Float8(right)) => float::add(*left, *right)?.into(),
            (_, Value::Interval(left), Value::Interval(right)) => {
                Interval::plus(*left, *right)?.into()
            }
            (_, left, right) => left.as_numeric()?.add(right.as_numeric()?)?.into(),
        };
        Ok(())
    }
}

impl Spread {
    /// What the sum of squared distances is divided by, unless that is zero.
    fn degrees_of_freedom(self, count: i64) -> Option<i64> {
        let sample =
            matches!(self, Spread::Variance { sample: true } | Spread::Deviation { sample: true });
        Some(count - i64::from(sample)).filter(|degrees| *degrees > 0)
    }

    fn of_floats(self, count: i64, sum: f64, squares: f64) -> Option<f64> {
        let variance = squares / self.degrees_of_freedom(count)? as f64;
        Some(match self {
            Spread::Mean => sum / count as f64,
            Spread::Variance { .. } => variance,
            Spread::Deviation { .. } => variance.sqrt(),
        })
    }

    fn of_exact(self, count: i64, sum: &Numeric, squares: &Numeric) -> Result<Option<Numeric>> {
        let Some(degrees) = self.degrees_of_freedom(count) else { return Ok(None) };
        let dividend = squares.multiply(&count.into())?.subtract(&sum.multiply(sum)?)?;
        let divisor = Numeric::from(count).multiply(&degrees.into())?;
        let (Some(dividend), Some(divisor)) = (dividend.decimal(), divisor.decimal()) else {
            return Ok(Some(Numeric::NAN));
        };
        if dividend.signum() <= 0 {
            return Ok(Some(Numeric::ZERO));
        }
        let scale = division_scale(&dividend, &divisor);
        let variance = dividend.over(&divisor, scale, Rounding::Nearest);
        let is_deviation = matches!(self, Spread::Deviation { .. });
        Numeric::from_decimal(if is_deviation { variance.square_root(scale) } else { variance })
            .map(Some)
    }
}

impl Joined {
    fn append(
        self,
        bytes: &mut Vec<u8>,
        arguments: &[Value],
        is_first: bool,
        context: &Context,
    ) -> Result<()> {
        match (self, arguments) {
            (Joined::JsonArray { .. }, [value]) => {
                let separator = if matches!(value, Value::Array(_) | Value::Record(_)) {
                    ", \n "
                } else {
                    ", "
                };
                bytes.extend(if is_first { "" } else { separator }.bytes());
                bytes.extend(to_json(value, context).bytes());
            }
            (Joined::JsonObject { .. }, [Value::Null, _]) => {
                bail!(INVALID_PARAMETER_VALUE, "field name must not be null")
            }

            (Joined::JsonObject { .. }, [key, value]) => {
                let separator = if is_first { "" } else { ", " };
                bytes.extend(
                    format!("{separator}{} : {}", to_key(key, context)?, to_json(value, context))
                        .bytes(),
                );
            }
            (_, [value, separator]) => {
                if !is_first && !separator.is_null() {
                    bytes.extend(separator.as_bytes()?);
                }
                bytes.extend(value.as_bytes()?);
            }
            _ => return Err(SqlError::internal("an aggregate got the wrong arguments")),
        }
        Ok(())
    }

    fn finish(self, bytes: &[u8]) -> Result<Value> {
        let text = || String::from_utf8_lossy(bytes);
        let (document, binary) = match self {
            Joined::Text => return Ok(Value::text(text())),
            Joined::Bytea => return Ok(Value::Bytea(bytes.into())),
            Joined::JsonArray { binary } => (format!("[{}]", text()), binary),
            Joined::JsonObject { binary } => (format!("{{ {} }}", text()), binary),
        };
        if binary { Json::parse(&document)?.into_value() } else { Ok(Value::Json(document.into())) }
    }
}
