//! Floats: their spellings, and the errors that PostgreSQL raises where IEEE 754 would go on.

use std::fmt::{self, LowerExp};
use std::str::FromStr;

use num_bigint::BigInt;
use num_traits::Float;

use crate::format::{invalid_syntax, trim_spaces};
use crate::{Result, SqlError, Type, bail};

pub(crate) fn parse<F: Float + FromStr>(text: &str, of: &Type) -> Result<F> {
    let trimmed = trim_spaces(text);
    let Ok(number) = trimmed.parse::<F>() else {
        return Err(match crate::integer::split_sign(trimmed).1.get(..2) {
            Some("0x" | "0X") => SqlError::unsupported("hexadecimal input for floats"),
            _ => invalid_syntax(of, text),
        });
    };
    let mantissa = trimmed.split(['e', 'E']).next().unwrap_or_default();
    if (number.is_infinite() || number.is_zero())
        && mantissa.contains(|digit| matches!(digit, '1'..='9'))
    {
        bail!(NUMERIC_VALUE_OUT_OF_RANGE, "\"{text}\" is out of range for type {of}");
    }
    Ok(number)
}

/// Prints the fewest digits that read back as the same float, with an exponent if the number is
/// below 10^-4 or at least 10^`plain_digits`.
pub(crate) fn write<F>(output: &mut dyn fmt::Write, number: F, plain_digits: i32) -> fmt::Result
where
    F: Float + FromStr + LowerExp,
{
    if number.is_nan() {
        return output.write_str("NaN");
    }
    if number.is_sign_negative() {
        output.write_char('-')?;
    }
    if number.is_infinite() {
        return output.write_str("Infinity");
    }
    let (digits, exponent) = shortest(number.abs());
    if !(-4..plain_digits).contains(&exponent) {
        let (first, rest) = digits.split_at(1);
        let point = if rest.is_empty() { "" } else { "." };
        return write!(output, "{first}{point}{rest}e{exponent:+03}");
    }
    match usize::try_from(exponent + 1) {
        Ok(whole) if whole >= digits.len() => write!(output, "{digits:0<whole$}"),
        Ok(whole @ 1..) => write!(output, "{}.{}", &digits[..whole], &digits[whole..]),
        _ => write!(output, "0.{}{digits}", "0".repeat((-exponent - 1) as usize)),
    }
}

/// The digits, and the power of ten of the first. Rust's own choice differs from PostgreSQL's in
/// two ways: it rounds a tie up instead of to even, and it accepts a decimal that lies exactly
/// halfway to the next float.
fn shortest<F: Float + FromStr + LowerExp>(number: F) -> (String, i32) {
    let split = |scientific: &str| {
        let (mantissa, exponent) = scientific.split_once('e').unwrap_or((scientific, "0"));
        (mantissa.replace('.', ""), exponent.parse::<i32>().unwrap_or(0))
    };
    let fewest = split(&format!("{number:e}"));
    if is_halfway(number, &fewest) {
        let mut longer = (fewest.0.len()..17).map(|decimals| format!("{number:.decimals$e}"));
        let found = longer
            .find(|text| text.parse().ok() == Some(number) && !is_halfway(number, &split(text)));
        return found.map_or(fewest, |text| split(&text));
    }
    let to_even = format!("{number:.*e}", fewest.0.len() - 1);
    if to_even.parse().ok() == Some(number) { split(&to_even) } else { fewest }
}

fn is_halfway<F: Float>(number: F, (digits, exponent): &(String, i32)) -> bool {
    let (mantissa, twos, _) = number.integer_decode();
    let (1.., Ok(tens), Ok(digits)) =
        (twos, u32::try_from(exponent + 1 - digits.len() as i32), digits.parse::<BigInt>())
    else {
        return false;
    };
    let distance = digits * BigInt::from(10).pow(tens) - (BigInt::from(mantissa) << twos);
    *distance.magnitude() == num_bigint::BigUint::from(1_u8) << (twos - 1)
}

/// Refuses an infinity or a zero that the operands don't account for.
pub(crate) fn checked<F: Float>(result: F, may_be_infinite: bool, may_be_zero: bool) -> Result<F> {
    if result.is_infinite() && !may_be_infinite {
        bail!(NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
    }
    if result.is_zero() && !may_be_zero {
        bail!(NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: underflow");
    }
    Ok(result)
}

pub(crate) fn add<F: Float>(left: F, right: F) -> Result<F> {
    checked(left + right, left.is_infinite() || right.is_infinite(), true)
}

/// Adding the negation would flip the sign of a NaN, which the binary format shows.
pub(crate) fn subtract<F: Float>(left: F, right: F) -> Result<F> {
    checked(left - right, left.is_infinite() || right.is_infinite(), true)
}

pub(crate) fn multiply<F: Float>(left: F, right: F) -> Result<F> {
    checked(
        left * right,
        left.is_infinite() || right.is_infinite(),
        left.is_zero() || right.is_zero(),
    )
}

pub(crate) fn divide<F: Float>(left: F, right: F) -> Result<F> {
    if right.is_zero() && !left.is_nan() {
        return Err(crate::numeric::division_by_zero());
    }
    checked(left / right, left.is_infinite(), left.is_zero() || right.is_infinite())
}

pub(crate) fn power(base: f64, exponent: f64) -> Result<f64> {
    check_power(
        base == 0.0,
        base < 0.0,
        exponent < 0.0,
        exponent.is_nan() || exponent.floor() == exponent,
    )?;
    let infinite = base.is_infinite() || exponent.is_infinite();
    checked(base.powf(exponent), infinite, infinite || base == 0.0)
}

pub(crate) fn check_power(
    zero_base: bool,
    negative_base: bool,
    negative_exponent: bool,
    whole_exponent: bool,
) -> Result<()> {
    if zero_base && negative_exponent {
        bail!(INVALID_ARGUMENT_FOR_POWER_FUNCTION, "zero raised to a negative power is undefined");
    }
    if negative_base && !whole_exponent {
        bail!(
            INVALID_ARGUMENT_FOR_POWER_FUNCTION,
            "a negative number raised to a non-integer power yields a complex result"
        );
    }
    Ok(())
}

/// Rounds halves to even, as a cast does.
pub(crate) fn to_integer(number: f64) -> Option<i64> {
    num_traits::ToPrimitive::to_i64(&number.round_ties_even())
}
