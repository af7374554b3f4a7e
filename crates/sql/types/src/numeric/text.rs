//! Numerics as text, and in PostgreSQL's binary format.

use std::borrow::Cow;
use std::fmt;

use num_bigint::BigInt;

use super::narrow::{Groups, Narrow};
use super::{Decimal, Form, MAX_SCALE, MAX_WHOLE_DIGITS, Numeric, Rounding, overflow};
use crate::format::{invalid_syntax, trim_spaces};
use crate::integer::{is_digits, split_sign};
use crate::{Result, Type, bail};

const POSITIVE: u16 = 0x0000;
const NEGATIVE: u16 = 0x4000;
const NAN: u16 = 0xc000;
const INFINITY: u16 = 0xd000;
const NEGATIVE_INFINITY: u16 = 0xf000;

impl Numeric {
    pub fn parse(text: &str) -> Result<Numeric> {
        let invalid = || invalid_syntax(&Type::NUMERIC, text);
        let trimmed = trim_spaces(text);
        let (negative, unsigned) = split_sign(trimmed);
        let number = if let Some(short) = Narrow::parse(unsigned) {
            short.into()
        } else if trimmed.eq_ignore_ascii_case("nan") {
            Numeric::NAN
        } else if ["inf", "infinity"].iter().any(|word| unsigned.eq_ignore_ascii_case(word)) {
            Numeric::INFINITY
        } else {
            parse_decimal(unsigned).ok_or_else(invalid)??
        };
        Ok(if negative { number.negated() } else { number })
    }

    pub(crate) fn write_binary(&self, output: &mut Vec<u8>) {
        let space = &mut Groups::default();
        if let Some((groups, weight)) = Narrow::of(self).and_then(|it| it.groups(space)) {
            return self.write_groups(groups.iter().rev(), weight, output);
        }
        let (groups, weight) = self.decimal().map(|decimal| decimal.groups()).unwrap_or_default();
        self.write_groups(groups.iter(), weight, output);
    }

    fn write_groups<'a>(
        &self,
        groups: impl ExactSizeIterator<Item = &'a u16>,
        weight: i32,
        output: &mut Vec<u8>,
    ) {
        let sign = match self.rank() {
            -2 => NEGATIVE_INFINITY,
            -1 => NEGATIVE,
            2 => INFINITY,
            3 => NAN,
            _ => POSITIVE,
        };
        // For an infinity, PostgreSQL sends the bits that happen to lie where the scale would.
        let scale = self.scale().unwrap_or(if self.is_nan() { 0 } else { 32 });
        let header = [groups.len() as u16, weight as u16, sign, scale as u16];
        output.extend(header.into_iter().chain(groups.copied()).flat_map(u16::to_be_bytes));
    }

    pub(crate) fn from_binary(bytes: &[u8]) -> Result<Numeric> {
        let (words, odd) = bytes.as_chunks();
        let (Some((header, groups)), []) = (words.split_first_chunk(), odd) else {
            bail!(INVALID_BINARY_REPRESENTATION, "invalid length in external \"numeric\" value");
        };
        let [count, weight, sign, scale] = header.map(u16::from_be_bytes);
        let groups = groups.iter().copied().map(u16::from_be_bytes);
        if groups.len() != usize::from(count)
            || groups.clone().any(|group| group > 9999)
            || i32::from(scale) > MAX_SCALE
        {
            bail!(INVALID_BINARY_REPRESENTATION, "invalid digits in external \"numeric\" value");
        }
        let exact_scale = 4 * (i32::from(count) - 1 - i32::from(weight as i16));
        let magnitude = || {
            let narrow = Narrow::from_groups(groups.clone(), exact_scale);
            if let Some(it) = narrow.and_then(|it| it.rescaled(scale.into(), Rounding::TowardZero))
            {
                return Ok(it.into());
            }
            let digits = groups.fold(BigInt::ZERO, |digits, group| digits * 10000 + group);
            let exact = Decimal::new(digits, exact_scale);
            Numeric::from_decimal(exact.rescaled(scale.into(), Rounding::TowardZero))
        };
        match sign {
            POSITIVE => magnitude(),
            NEGATIVE => Ok(magnitude()?.negated()),
            NAN => Ok(Numeric::NAN),
            INFINITY => Ok(Numeric::INFINITY),
            NEGATIVE_INFINITY => Ok(Numeric::NEGATIVE_INFINITY),
            _ => bail!(INVALID_BINARY_REPRESENTATION, "invalid sign in external \"numeric\" value"),
        }
    }
}

/// `None` if it is malformed, and an error if it is out of range.
fn parse_decimal(text: &str) -> Option<Result<Numeric>> {
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let (negative_exponent, exponent) = split_sign(exponent);
    let digits =
        if fraction.is_empty() { Cow::from(whole) } else { [whole, fraction].concat().into() };
    if !is_digits(&digits) || !is_digits(exponent) {
        return None;
    }
    let Ok(exponent @ ..0x4000_0000) = exponent.parse::<i32>() else {
        return Some(Err(overflow()));
    };
    let scale = fraction.len() as i32 + if negative_exponent { exponent } else { -exponent };
    Some(from_digits(&digits, scale))
}

fn from_digits(digits: &str, scale: i32) -> Result<Numeric> {
    if let (Ok(digits), Ok(scale)) = (digits.parse(), u8::try_from(scale)) {
        return Ok(Numeric::new(digits, scale));
    }
    // Converting is quadratic, so refuse what is surely too long before trying.
    if digits.trim_start_matches('0').len() > (MAX_WHOLE_DIGITS + MAX_SCALE) as usize {
        return Err(overflow());
    }
    let digits = BigInt::parse_bytes(digits.as_bytes(), 10).ok_or_else(overflow)?;
    Numeric::from_decimal(Decimal::new(digits, scale))
}

impl fmt::Display for Numeric {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut buffer = itoa::Buffer::new();
        let (digits, scale) = match &self.0 {
            Form::Small { digits, scale } => {
                (buffer.format(digits.unsigned_abs()), usize::from(*scale))
            }
            Form::Big(big) => (&*big.digits.magnitude().to_string(), big.scale as usize),
            Form::NegativeInfinity => return formatter.write_str("-Infinity"),
            Form::Infinity => return formatter.write_str("Infinity"),
            Form::NaN => return formatter.write_str("NaN"),
        };
        let sign = if self.signum() < 0 { "-" } else { "" };
        let (whole, fraction) = digits.split_at(digits.len().saturating_sub(scale));
        formatter.write_str(sign)?;
        formatter.write_str(if whole.is_empty() { "0" } else { whole })?;
        match scale {
            0 => Ok(()),
            _ if fraction.len() < scale => write!(formatter, ".{fraction:0>scale$}"),
            _ => formatter.write_str(".").and_then(|()| formatter.write_str(fraction)),
        }
    }
}
