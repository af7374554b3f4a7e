//! Exact decimal numbers, with PostgreSQL's rules for the scale of every result.
//!
//! A number is `digits` × 10^-`scale`, and prints with exactly `scale` decimals. Money fits in 64
//! bits of digits and is computed in 128 without allocating; anything larger is a [`Decimal`].

mod decimal;
mod narrow;
mod text;
mod transcendental;

use std::borrow::Cow;
use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::ToPrimitive;
use serde::{Deserialize, Serialize};

pub(crate) use self::decimal::{Decimal, Rounding};
use self::narrow::Narrow;
use crate::error::check_work;
use crate::{Result, SqlError, Type, Typmod, bail, sql_error};

const MAX_SCALE: i32 = 16383;
const MAX_WHOLE_DIGITS: i32 = 131_072;
/// Inexact results keep at least this many significant digits, and at most this many decimals.
const MIN_SIGNIFICANT_DIGITS: i32 = 16;
const MAX_INEXACT_SCALE: i32 = 1000;
/// All that an `i64` holds.
const POWERS_OF_TEN: [i64; 19] = {
    let (mut all, mut exponent) = ([1; _], 1);
    while exponent < all.len() {
        all[exponent] = all[exponent - 1] * 10;
        exponent += 1;
    }
    all
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Numeric(Form);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Form {
    /// The scale is at most 18, so that two of these can be aligned in an `i128`.
    Small {
        digits: i64,
        scale: u8,
    },
    Big(Arc<Decimal>),
    NegativeInfinity,
    Infinity,
    NaN,
}

impl Numeric {
    pub const ZERO: Numeric = Numeric(Form::Small { digits: 0, scale: 0 });
    pub const NAN: Numeric = Numeric(Form::NaN);
    pub const INFINITY: Numeric = Numeric(Form::Infinity);
    pub const NEGATIVE_INFINITY: Numeric = Numeric(Form::NegativeInfinity);

    /// `digits` × 10^-`scale`.
    #[inline]
    pub fn new(digits: i128, scale: u8) -> Numeric {
        match i64::try_from(digits) {
            Ok(digits) if scale <= 18 => Numeric(Form::Small { digits, scale }),
            _ => Numeric(Form::Big(Arc::new(Decimal::new(digits, scale.into())))),
        }
    }

    /// Its digits and scale, if it is kept in those.
    #[inline(always)]
    pub fn small(&self) -> Option<(i64, u8)> {
        if let Form::Small { digits, scale } = self.0 { Some((digits, scale)) } else { None }
    }

    /// The inverse of [`Numeric::new`], for numbers that fit.
    pub fn to_parts(&self) -> Option<(i128, u8)> {
        match &self.0 {
            Form::Small { digits, scale } => Some(((*digits).into(), *scale)),
            Form::Big(big) => Some((big.digits.to_i128()?, big.scale.try_into().ok()?)),
            _ => None,
        }
    }

    pub(crate) fn from_decimal(decimal: Decimal) -> Result<Numeric> {
        if decimal.scale > MAX_SCALE || decimal.has_more_whole_digits_than(MAX_WHOLE_DIGITS) {
            return Err(overflow());
        }
        let decimal =
            if decimal.scale < 0 { decimal.rescaled(0, Rounding::Nearest) } else { decimal };
        Ok(Numeric(match decimal.digits.to_i64() {
            Some(digits) if decimal.scale <= 18 => {
                Form::Small { digits, scale: decimal.scale as u8 }
            }
            // One array or document may hold thousands, and each may take milliseconds.
            _ => crate::check_interrupt().map(|()| Form::Big(Arc::new(decimal)))?,
        }))
    }

    /// `None` for NaN and the infinities.
    pub(crate) fn decimal(&self) -> Option<Cow<'_, Decimal>> {
        match &self.0 {
            Form::Small { digits, scale } => {
                Some(Cow::Owned(Decimal::new(*digits, (*scale).into())))
            }
            Form::Big(big) => Some(Cow::Borrowed(big)),
            _ => None,
        }
    }

    pub fn is_nan(&self) -> bool {
        matches!(self.0, Form::NaN)
    }

    pub fn is_finite(&self) -> bool {
        matches!(self.0, Form::Small { .. } | Form::Big(_))
    }

    pub fn is_zero(&self) -> bool {
        self.is_finite() && self.signum() == 0
    }

    /// -1, 0 or 1; 0 for NaN.
    pub fn signum(&self) -> i64 {
        match &self.0 {
            Form::Small { digits, .. } => digits.signum(),
            Form::Big(big) => big.signum(),
            Form::NegativeInfinity => -1,
            Form::Infinity => 1,
            Form::NaN => 0,
        }
    }

    pub fn scale(&self) -> Option<i32> {
        match &self.0 {
            Form::Small { scale, .. } => Some((*scale).into()),
            _ => self.decimal().map(|decimal| decimal.scale),
        }
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        if let Form::Big(big) = &self.0 { 56 + big.digits.bits() as usize / 8 } else { 0 }
    }

    /// What it counts for against limits on size. A few bytes can stand for thousands of zeros,
    /// and the time to print a number grows with the square of its length.
    pub(crate) fn weight_bytes(&self) -> usize {
        let Form::Big(big) = &self.0 else { return 0 };
        let bytes = self.heap_bytes();
        bytes + big.scale as usize + bytes * bytes / 1024
    }

    /// Both numbers' digits at the greater of their scales, if both are small.
    #[inline]
    fn aligned(&self, other: &Numeric) -> Option<(i128, i128, u8)> {
        let (Form::Small { digits: left, scale: a }, Form::Small { digits: right, scale: b }) =
            (&self.0, &other.0)
        else {
            return None;
        };
        let scale = *a.max(b);
        let widen = |digits: i64, from: u8| {
            i128::from(digits) * i128::from(10_i64.pow((scale - from).into()))
        };
        Some((widen(*left, *a), widen(*right, *b), scale))
    }

    fn narrowly(
        &self,
        other: &Numeric,
        operation: impl FnOnce(Narrow, Narrow) -> Option<Narrow>,
    ) -> Option<Numeric> {
        operation(Narrow::of(self)?, Narrow::of(other)?).map(Numeric::from)
    }

    /// What floats do with NaN and the infinities, numerics do too.
    fn with_specials(&self, other: &Numeric, operation: fn(f64, f64) -> f64) -> Numeric {
        let watchdog = |number: &Numeric| match number.0 {
            Form::NaN => f64::NAN,
            Form::Infinity => f64::INFINITY,
            Form::NegativeInfinity => f64::NEG_INFINITY,
            _ => number.signum() as f64,
        };
        match operation(watchdog(self), watchdog(other)) {
            f64::INFINITY => Numeric::INFINITY,
            f64::NEG_INFINITY => Numeric::NEGATIVE_INFINITY,
            0.0 => Numeric::ZERO,
            _ => Numeric::NAN,
        }
    }

    pub fn negated(&self) -> Numeric {
        match &self.0 {
            Form::Small { digits, scale } => Numeric::new(-i128::from(*digits), *scale),
            Form::Big(big) => Numeric(Form::Big(Arc::new(big.negated()))),
            _ => Numeric::ZERO.with_specials(self, |zero, number| zero - number),
        }
    }

    pub fn abs(&self) -> Numeric {
        if self.signum() < 0 { self.negated() } else { self.clone() }
    }

    pub fn add(&self, other: &Numeric) -> Result<Numeric> {
        if let Some((left, right, scale)) = self.aligned(other) {
            return Ok(Numeric::new(left + right, scale));
        } else if let Some(sum) = self.narrowly(other, Narrow::plus) {
            return Ok(sum);
        }
        match (self.decimal(), other.decimal()) {
            (Some(left), Some(right)) => Numeric::from_decimal(left.plus(&right)),
            _ => Ok(self.with_specials(other, |left, right| left + right)),
        }
    }

    pub fn subtract(&self, other: &Numeric) -> Result<Numeric> {
        self.add(&other.negated())
    }

    pub fn multiply(&self, other: &Numeric) -> Result<Numeric> {
        if let (Form::Small { digits: left, scale: a }, Form::Small { digits: right, scale: b }) =
            (&self.0, &other.0)
        {
            return Ok(Numeric::new(i128::from(*left) * i128::from(*right), a + b));
        } else if let Some(product) = self.narrowly(other, Narrow::times) {
            return Ok(product);
        }
        let (Some(left), Some(right)) = (self.decimal(), other.decimal()) else {
            return Ok(self.with_specials(other, |left, right| left * right));
        };
        let product = left.times(&right);
        Numeric::from_decimal(product.rescaled(product.scale.min(MAX_SCALE), Rounding::Nearest))
    }

    pub fn divide(&self, other: &Numeric) -> Result<Numeric> {
        if let Some(quotient) = self.narrowly(other, Narrow::over) {
            return Ok(quotient);
        }
        self.quotient(other, |left, right| {
            left.over(right, division_scale(left, right), Rounding::Nearest)
        })
    }

    /// `div()`.
    pub fn divide_whole(&self, other: &Numeric) -> Result<Numeric> {
        self.quotient(other, |left, right| left.over(right, 0, Rounding::TowardZero))
    }

    fn quotient(
        &self,
        other: &Numeric,
        divide: fn(&Decimal, &Decimal) -> Decimal,
    ) -> Result<Numeric> {
        match (self.decimal(), other.decimal()) {
            _ if other.is_zero() && !self.is_nan() => Err(division_by_zero()),
            (Some(left), Some(right)) => Numeric::from_decimal(divide(&left, &right)),
            _ => Ok(self.with_specials(other, |left, right| left / right)),
        }
    }

    pub fn remainder(&self, other: &Numeric) -> Result<Numeric> {
        match (self.decimal(), other.decimal()) {
            _ if other.is_zero() && !self.is_nan() => Err(division_by_zero()),
            (Some(left), Some(right)) => Numeric::from_decimal(left.combine(&right, |a, b| a % b)),
            (Some(_), None) if !other.is_nan() => Ok(self.clone()),
            _ => Ok(Numeric::NAN),
        }
    }

    pub(crate) fn gcd(&self, other: &Numeric) -> Result<Numeric> {
        self.with_whole_digits(other, |left, right| left.gcd(&right))
    }

    pub(crate) fn lcm(&self, other: &Numeric) -> Result<Numeric> {
        self.with_whole_digits(other, |left, right| left.lcm(&right))
    }

    fn with_whole_digits(
        &self,
        other: &Numeric,
        operation: fn(BigInt, BigInt) -> BigInt,
    ) -> Result<Numeric> {
        let bytes = self.heap_bytes().max(other.heap_bytes());
        check_work(bytes, bytes)?;
        match (self.decimal(), other.decimal()) {
            (Some(left), Some(right)) => Numeric::from_decimal(left.combine(&right, operation)),
            _ => Ok(Numeric::NAN),
        }
    }

    /// To `scale` decimals, halves away from zero. A negative scale rounds to tens, hundreds...
    pub fn round(&self, scale: i32) -> Result<Numeric> {
        self.rescaled(scale, Rounding::Nearest)
    }

    pub(crate) fn rescaled(&self, scale: i32, rounding: Rounding) -> Result<Numeric> {
        if let Some((digits, own)) = self.small()
            && let Some(exact) = Numeric::exactly_at(digits, own, scale)
        {
            return Ok(exact);
        } else if self.scale().is_none_or(|current| current == scale) {
            return Ok(self.clone());
        }
        if let Some(rescaled) = Narrow::of(self).and_then(|it| it.rescaled(scale, rounding)) {
            return Ok(rescaled.into());
        }
        let scale = scale.clamp(-MAX_WHOLE_DIGITS - 1, MAX_SCALE);
        let rescale =
            |decimal: Cow<Decimal>| Numeric::from_decimal(decimal.rescaled(scale, rounding));
        self.decimal().map_or(Ok(self.clone()), rescale)
    }

    /// A small number at another scale, if it stays small and loses nothing.
    #[inline]
    fn exactly_at(digits: i64, own: u8, scale: i32) -> Option<Numeric> {
        let scale = u8::try_from(scale).ok().filter(|&it| it <= 18)?;
        let factor = POWERS_OF_TEN[usize::from(own.abs_diff(scale))];
        let digits = match scale >= own {
            true => digits.checked_mul(factor)?,
            false => (digits % factor == 0).then(|| digits / factor)?,
        };
        Some(Numeric(Form::Small { digits, scale }))
    }

    /// Without zeros at the end of its decimals.
    pub fn trimmed(&self) -> Numeric {
        if let Form::Small { mut digits, mut scale } = self.0 {
            while scale > 0 && digits % 10 == 0 {
                (digits, scale) = (digits / 10, scale - 1);
            }
            return Numeric(Form::Small { digits, scale });
        }
        let trim = |decimal: Cow<Decimal>| {
            let (digits, point) = decimal.significant_digits();
            self.round((digits.len() as i32 - point).max(0)).ok()
        };
        self.decimal().and_then(trim).unwrap_or_else(|| self.clone())
    }

    /// Rounds it for a `numeric(precision, scale)`, or fails if it is too large for that.
    pub fn fitted(&self, typmod: Typmod) -> Result<Numeric> {
        let Some((precision, scale)) = typmod.precision_and_scale() else {
            return Ok(self.clone());
        };
        let rounded = self.round(scale)?;
        let whole_digits = precision - scale;
        let fits = match &rounded.0 {
            Form::Small { digits, .. } => {
                let allowed = POWERS_OF_TEN.get((precision - scale.min(0)) as usize);
                allowed.is_none_or(|&allowed| digits.unsigned_abs() < allowed as u64)
            }
            Form::Big(big) => !big.has_more_whole_digits_than(whole_digits),
            special => matches!(special, Form::NaN),
        };
        if fits {
            return Ok(rounded);
        }
        let rule = match whole_digits {
            _ if !self.is_finite() => "cannot hold an infinite value".into(),
            0 => "must round to an absolute value less than 1".into(),
            _ => format!("must round to an absolute value less than 10^{whole_digits}"),
        };
        Err(sql_error!(NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow")
            .with_detail(format!("A field with precision {precision}, scale {scale} {rule}.")))
    }

    /// Rounds it to an integer of the given type.
    pub fn to_integer(&self, of: &Type) -> Result<i64> {
        if !self.is_finite() {
            let what = if self.is_nan() { "NaN" } else { "infinity" };
            bail!(FEATURE_NOT_SUPPORTED, "cannot convert {what} to {of}");
        }
        let whole = self.round(0)?.to_parts().and_then(|(digits, _)| digits.try_into().ok());
        crate::integer::fitted(whole, of)
    }

    /// Keeps as many significant digits as the float's type is always good for: 6 or 15.
    pub(crate) fn from_float(number: f64, digits: usize) -> Result<Numeric> {
        Ok(Numeric::parse(&format!("{number:.*e}", digits - 1))?.trimmed())
    }

    /// The nearest float, infinite if it is too large.
    pub fn to_f64(&self) -> f64 {
        self.to_string().parse().unwrap_or(f64::NAN)
    }

    /// NaN sorts above infinity.
    pub(crate) fn rank(&self) -> i8 {
        match self.0 {
            Form::NegativeInfinity => -2,
            Form::Infinity => 2,
            Form::NaN => 3,
            _ => self.signum() as i8,
        }
    }
}

pub(crate) fn division_scale(dividend: &Decimal, divisor: &Decimal) -> i32 {
    let least = dividend.scale.max(divisor.scale);
    quotient_scale(dividend.leading_group(), divisor.leading_group(), least)
}

/// PostgreSQL estimates a quotient's size from the operands' first digits in base 10000, which is
/// why the scale moves in steps of four.
fn quotient_scale(dividend: (i32, u16), divisor: (i32, u16), least: i32) -> i32 {
    let weight = dividend.0 - divisor.0 - i32::from(dividend.1 <= divisor.1);
    inexact_scale(weight * 4, &[]).max(least).min(MAX_INEXACT_SCALE)
}

/// For a result of about 10^`magnitude`: enough digits, and no fewer decimals than any operand.
fn inexact_scale(magnitude: i32, operands: &[&Decimal]) -> i32 {
    let scales = operands.iter().map(|operand| operand.scale);
    scales.fold(MIN_SIGNIFICANT_DIGITS - magnitude, i32::max).clamp(0, MAX_INEXACT_SCALE)
}

fn overflow() -> SqlError {
    sql_error!(NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format")
}

pub(crate) fn division_by_zero() -> SqlError {
    sql_error!(DIVISION_BY_ZERO, "division by zero")
}

impl From<i64> for Numeric {
    fn from(digits: i64) -> Numeric {
        Numeric(Form::Small { digits, scale: 0 })
    }
}

impl Ord for Numeric {
    fn cmp(&self, other: &Numeric) -> Ordering {
        if let Some((left, right, _)) = self.aligned(other) {
            return left.cmp(&right);
        }
        self.rank().cmp(&other.rank()).then_with(|| match (self.decimal(), other.decimal()) {
            (Some(left), Some(right)) => left.compare(&right),
            _ => Ordering::Equal,
        })
    }
}

impl PartialOrd for Numeric {
    fn partial_cmp(&self, other: &Numeric) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Numeric {
    fn eq(&self, other: &Numeric) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Numeric {}

impl Hash for Numeric {
    fn hash<H: Hasher>(&self, state: &mut H) {
        // The number modulo a prime, which trailing zeros don't change.
        const PRIME: u64 = (1 << 31) - 1;
        const TENTH: u64 = 1_503_238_553;
        let (mut residue, mut scale) = match &self.0 {
            Form::Small { digits, scale } => (digits.unsigned_abs() % PRIME, u32::from(*scale)),
            Form::Big(big) => {
                ((big.digits.magnitude() % PRIME).to_u64().unwrap_or(0), big.scale as u32)
            }
            _ => (0, 0),
        };
        let mut factor = TENTH;
        while scale > 0 {
            if scale % 2 == 1 {
                residue = residue * factor % PRIME;
            }
            (factor, scale) = (factor * factor % PRIME, scale / 2);
        }
        (residue, self.rank()).hash(state);
    }
}
