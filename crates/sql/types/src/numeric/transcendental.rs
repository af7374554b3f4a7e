//! Roots, logarithms and powers of numerics.
//!
//! The scale of each result is chosen as PostgreSQL chooses it, from an estimate of its size. The
//! digits are computed with a wide margin and rounded once.

use std::f64::consts::{LN_10, LOG10_E};

use num_bigint::BigInt;
use num_traits::{Signed, Zero};

use super::decimal::power_of_ten;
use super::{
    Decimal, MAX_WHOLE_DIGITS, MIN_SIGNIFICANT_DIGITS, Numeric, Rounding, division_by_zero,
    inexact_scale, overflow,
};
use crate::{Result, bail, check_interrupt};

const GUARD_DIGITS: i32 = 30;
/// e to this power is where PostgreSQL gives up.
const MAX_EXPONENT: f64 = 6000.0;

impl Numeric {
    pub(crate) fn sqrt(&self) -> Result<Numeric> {
        if self.signum() < 0 {
            bail!(
                INVALID_ARGUMENT_FOR_POWER_FUNCTION,
                "cannot take square root of a negative number"
            );
        }
        let Some(number) = self.decimal() else { return Ok(self.clone()) };
        let scale = inexact_scale(number.leading_group().0 * 2 + 1, &[&number]);
        Numeric::from_decimal(number.square_root(scale))
    }

    pub(crate) fn exp(&self) -> Result<Numeric> {
        let Some(number) = self.decimal() else { return Ok(self.max(&Numeric::ZERO).clone()) };
        let estimate = self.to_f64();
        let magnitude = (estimate * LOG10_E).clamp(-2000.0, 2000.0) as i32;
        rounded_exp(&number, estimate, inexact_scale(magnitude, &[&number]))
    }

    pub(crate) fn ln(&self) -> Result<Numeric> {
        self.check_has_logarithm()?;
        let Some(number) = self.decimal() else { return Ok(self.clone()) };
        let scale = inexact_scale(ln_magnitude(&number), &[&number]);
        Numeric::from_decimal(ln(&number, scale + GUARD_DIGITS)?.rescaled(scale, Rounding::Nearest))
    }

    pub(crate) fn log(&self, base: &Numeric) -> Result<Numeric> {
        if self.is_nan() || base.is_nan() {
            return Ok(Numeric::NAN);
        }
        base.check_has_logarithm()?;
        self.check_has_logarithm()?;
        let (Some(number), Some(base)) = (self.decimal(), base.decimal()) else {
            return Ok(self.with_specials(base, |number, base| number / base));
        };
        let (magnitude, base_magnitude) = (ln_magnitude(&number), ln_magnitude(&base));
        let scale = inexact_scale(magnitude - base_magnitude, &[&number, &base]);
        let working = scale + GUARD_DIGITS - 2 * base_magnitude.min(0);
        let divisor = ln(&base, working)?;
        if divisor.digits.is_zero() {
            return Err(division_by_zero());
        }
        Numeric::from_decimal(ln(&number, working)?.over(&divisor, scale, Rounding::Nearest))
    }

    fn check_has_logarithm(&self) -> Result<()> {
        match self.rank() {
            0 => bail!(INVALID_ARGUMENT_FOR_LOGARITHM, "cannot take logarithm of zero"),
            ..0 => {
                bail!(INVALID_ARGUMENT_FOR_LOGARITHM, "cannot take logarithm of a negative number")
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn power(&self, exponent: &Numeric) -> Result<Numeric> {
        let is_whole = exponent.trimmed().scale().is_none_or(|scale| scale == 0);
        crate::float::check_power(
            self.is_zero(),
            self.signum() < 0,
            exponent.signum() < 0,
            is_whole,
        )?;
        let (Some(base), Some(power)) = (self.decimal(), exponent.decimal()) else {
            return Numeric::from_float(self.to_f64().powf(exponent.to_f64()), 15);
        };
        if is_whole && let Ok(whole) = exponent.to_integer(&crate::Type::Int4) {
            return whole_power(&base, whole);
        }
        if self.is_zero() {
            return Ok(Numeric::new(0, MIN_SIGNIFICANT_DIGITS as u8));
        }
        let is_one = self.abs() == 1.into();
        let is_odd = !exponent.remainder(&2.into())?.is_zero();
        let base = Decimal::new(base.digits.abs(), base.scale);
        // The estimate is as coarse as PostgreSQL's, so that the two choose the same scale.
        let coarse = (8 - ln_magnitude(&base)).max(0);
        let rough = ln(&base, coarse + GUARD_DIGITS)?.rescaled(coarse, Rounding::Nearest);
        let rough = rough.times(&power).rescaled(coarse, Rounding::Nearest);
        let estimate = rough.signum() as f64 * 10_f64.powf(rough.approximate_log10());
        let magnitude = (estimate.clamp(-MAX_EXPONENT, MAX_EXPONENT) * LOG10_E) as i32;
        let scale = inexact_scale(magnitude, &[&base, &power]);
        let result = if estimate.abs() < MAX_EXPONENT && !is_one {
            let working = scale + magnitude.max(0) + power.approximate_log10().max(0.0) as i32;
            rounded_exp(&ln(&base, working + GUARD_DIGITS)?.times(&power), estimate, scale)?
        } else {
            rounded_exp(&rough, estimate, scale)?
        };
        Ok(if self.signum() < 0 && is_odd { result.negated() } else { result })
    }
}

fn whole_power(base: &Decimal, exponent: i64) -> Result<Numeric> {
    let magnitude = exponent as f64 * base.approximate_log10();
    if magnitude > f64::from(MAX_WHOLE_DIGITS) {
        return Err(overflow());
    }
    let scale = inexact_scale(0, &[base]);
    if magnitude + 1.0 < -f64::from(scale) {
        return Numeric::from_decimal(Decimal::new(0, scale));
    }
    let wanted = scale + magnitude.max(0.0) as i32 + GUARD_DIGITS;
    let shortened = |number: Decimal| {
        let excess = (number.digits.bits() * 3 / 10) as i32 - wanted;
        number.rescaled(number.scale - excess.max(0), Rounding::Nearest)
    };
    let one = Decimal::new(1, 0);
    let mut result = one.clone();
    for bit in (0..32).rev() {
        check_interrupt()?;
        result = shortened(result.times(&result));
        if exponent.unsigned_abs() >> bit & 1 == 1 {
            result = shortened(result.times(base));
        }
        if result.digits.is_zero() {
            result.scale = 0;
        }
    }
    Numeric::from_decimal(match exponent {
        ..0 => one.over(&result, scale, Rounding::Nearest),
        _ => result.rescaled(scale, Rounding::Nearest),
    })
}

/// About the power of ten of ln(`number`).
fn ln_magnitude(number: &Decimal) -> i32 {
    let distance = number.plus(&Decimal::new(-1, 0));
    match distance.significant_digits() {
        (digits, _) if digits.is_empty() => 0,
        (digits, point) if point < 0 || point == 0 && digits == "1" => point - 1,
        _ => (number.approximate_log10() * LN_10).abs().log10() as i32,
    }
}

/// Of a positive number, good to nearly `scale` decimals.
fn ln(number: &Decimal, scale: i32) -> Result<Decimal> {
    let tens = number.approximate_log10().round() as i32;
    let near_one = Decimal::new(number.digits.clone(), number.scale + tens);
    let mut result = ln_near_one(near_one.rescaled(scale, Rounding::Nearest).digits, scale)?;
    if tens != 0 {
        result += ln_near_one(power_of_ten(scale + 1), scale)? * tens;
    }
    Ok(Decimal::new(result, scale))
}

/// In fixed point. Square roots bring x close to 1, where ln x = 2 atanh((x - 1) / (x + 1)).
fn ln_near_one(mut number: BigInt, scale: i32) -> Result<BigInt> {
    const ROOTS: u8 = 8;
    let one = power_of_ten(scale);
    for _ in 0..ROOTS {
        check_interrupt()?;
        number = (number * &one).sqrt();
    }
    let mut power: BigInt = (&number - &one) * &one / (&number + &one);
    let square = &power * &power / &one;
    let mut sum = BigInt::ZERO;
    for divisor in (1_u32..).step_by(2) {
        check_interrupt()?;
        if power.is_zero() {
            break;
        }
        sum += &power / divisor;
        power = power * &square / &one;
    }
    Ok(sum << (ROOTS + 1))
}

/// In fixed point. Halving brings x close to 0, where the series is short; squaring undoes that.
fn rounded_exp(number: &Decimal, estimate: f64, scale: i32) -> Result<Numeric> {
    const HALVINGS: u8 = 20;
    if estimate.abs() >= MAX_EXPONENT {
        return if estimate > 0.0 {
            Err(overflow())
        } else {
            Numeric::from_decimal(Decimal::new(0, scale))
        };
    }
    let working = scale + (estimate * LOG10_E).max(0.0) as i32 + GUARD_DIGITS;
    let one = power_of_ten(working);
    let small = number.rescaled(working, Rounding::Nearest).digits / (1 << HALVINGS);
    let (mut sum, mut term) = (BigInt::ZERO, one.clone());
    for count in 1_u32.. {
        check_interrupt()?;
        if term.is_zero() {
            break;
        }
        sum += &term;
        term = term * &small / &one / count;
    }
    for _ in 0..HALVINGS {
        sum = &sum * &sum / &one;
    }
    Numeric::from_decimal(Decimal::new(sum, working).rescaled(scale, Rounding::Nearest))
}
