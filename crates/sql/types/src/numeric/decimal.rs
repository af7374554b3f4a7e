//! Finite decimals of any size, without SQL's limits or special values.

use std::cmp::Ordering;
use std::f64::consts::LOG2_10;

use num_bigint::{BigInt, Sign};
use num_integer::Integer;
use num_traits::{Signed, Zero};
use serde::{Deserialize, Serialize};

/// `digits` × 10^-`scale`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Decimal {
    pub digits: BigInt,
    pub scale: i32,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Rounding {
    /// Halves go away from zero.
    Nearest,
    TowardZero,
    Up,
    Down,
}

impl Rounding {
    pub(super) fn divide<T: Integer + Signed>(self, dividend: &T, divisor: &T) -> T {
        match self {
            Rounding::TowardZero => dividend.div_rem(divisor).0,
            Rounding::Up => dividend.div_ceil(divisor),
            Rounding::Down => dividend.div_floor(divisor),
            Rounding::Nearest => {
                let (quotient, remainder) = dividend.div_rem(divisor);
                if remainder.abs() < divisor.abs() - remainder.abs() {
                    return quotient;
                }
                quotient + dividend.signum() * divisor.signum()
            }
        }
    }
}

pub(super) fn power_of_ten(exponent: i32) -> BigInt {
    BigInt::from(10).pow(exponent.max(0) as u32)
}

impl Decimal {
    pub fn new(digits: impl Into<BigInt>, scale: i32) -> Decimal {
        Decimal { digits: digits.into(), scale }
    }

    pub fn signum(&self) -> i64 {
        match self.digits.sign() {
            Sign::Minus => -1,
            Sign::NoSign => 0,
            Sign::Plus => 1,
        }
    }

    pub fn negated(&self) -> Decimal {
        Decimal::new(-&self.digits, self.scale)
    }

    pub fn rescaled(&self, scale: i32, rounding: Rounding) -> Decimal {
        let digits = match scale - self.scale {
            _ if self.digits.is_zero() => BigInt::ZERO,
            shift @ 0.. => &self.digits * power_of_ten(shift),
            shift => rounding.divide(&self.digits, &power_of_ten(-shift)),
        };
        Decimal { digits, scale }
    }

    /// Applies an operation on integers to both numbers' digits, at the greater scale.
    pub fn combine(&self, other: &Decimal, operation: fn(BigInt, BigInt) -> BigInt) -> Decimal {
        let scale = self.scale.max(other.scale);
        let digits = |number: &Decimal| number.rescaled(scale, Rounding::Nearest).digits;
        Decimal::new(operation(digits(self), digits(other)), scale)
    }

    pub fn plus(&self, other: &Decimal) -> Decimal {
        self.combine(other, |left, right| left + right)
    }

    /// Of two numbers with the same sign. Their lengths mostly settle it, which spares bringing
    /// them to one scale.
    pub fn compare(&self, other: &Decimal) -> Ordering {
        let log2 = |it: &Decimal| it.digits.bits() as f64 - f64::from(it.scale) * LOG2_10;
        let gap = (log2(self) - log2(other)) * self.signum() as f64;
        if gap.abs() > 2.0 {
            gap.total_cmp(&0.0)
        } else if self.scale == other.scale {
            self.digits.cmp(&other.digits)
        } else {
            self.plus(&other.negated()).signum().cmp(&0)
        }
    }

    pub fn times(&self, other: &Decimal) -> Decimal {
        Decimal::new(&self.digits * &other.digits, self.scale + other.scale)
    }

    /// The divisor must not be zero.
    pub fn over(&self, divisor: &Decimal, scale: i32, rounding: Rounding) -> Decimal {
        let shift = scale + divisor.scale - self.scale;
        let dividend = &self.digits * power_of_ten(shift);
        Decimal::new(rounding.divide(&dividend, &(&divisor.digits * power_of_ten(-shift))), scale)
    }

    /// Of its absolute value, rounded to nearest.
    pub fn square_root(&self, scale: i32) -> Decimal {
        let widened = self.rescaled(2 * (scale + 1), Rounding::TowardZero).digits;
        Decimal::new(widened.magnitude().sqrt(), scale + 1).rescaled(scale, Rounding::Nearest)
    }

    /// Whether its absolute value is at least 10^`count`.
    pub fn has_more_whole_digits_than(&self, count: i32) -> bool {
        let allowed = i64::from(count) + i64::from(self.scale);
        // A decimal digit holds more than three bits, which settles nearly every case for free.
        if self.digits.is_zero() || self.digits.bits() as i64 <= allowed * 3 {
            return false;
        }
        *self.digits.magnitude() >= *power_of_ten(allowed.max(0) as i32).magnitude()
    }

    /// Its digits without zeros at either end, and how many places stand before the point: it is
    /// ±0.`digits` × 10^`point`. Zero has no digits.
    pub fn significant_digits(&self) -> (String, i32) {
        let mut digits = self.digits.magnitude().to_string();
        let point = if self.digits.is_zero() { 0 } else { digits.len() as i32 - self.scale };
        digits.truncate(digits.trim_end_matches('0').len());
        (digits, point)
    }

    /// Its digits in base 10000, PostgreSQL's own, and the power of 10000 of the first.
    pub fn groups(&self) -> (Vec<u16>, i32) {
        let (digits, point) = self.significant_digits();
        if digits.is_empty() {
            return (Vec::new(), 0);
        }
        let padded = "0".repeat((-point).rem_euclid(4) as usize) + &digits;
        let group = |chunk: &[u8]| {
            (0..4).fold(0, |group, place| {
                group * 10 + chunk.get(place).map_or(0, |digit| u16::from(digit - b'0'))
            })
        };
        (padded.as_bytes().chunks(4).map(group).collect(), (point - 1).div_euclid(4))
    }

    /// The weight and value of its first digit in base 10000.
    pub fn leading_group(&self) -> (i32, u16) {
        let (groups, weight) = self.groups();
        (weight, groups.first().copied().unwrap_or(0))
    }

    /// Of its absolute value, which may be far outside the range of floats.
    pub fn approximate_log10(&self) -> f64 {
        let (digits, point) = self.significant_digits();
        let leading = &digits[..digits.len().min(16)];
        let shift = point - leading.len() as i32;
        leading.parse::<f64>().map_or(0.0, |leading| leading.log10() + f64::from(shift))
    }
}
