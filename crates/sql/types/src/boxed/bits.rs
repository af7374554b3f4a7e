//! `bit` and `bit varying`.

use std::fmt::{self, Write};

use serde::{Deserialize, Serialize};

use crate::format::binary::{take_bytes, take_word};
use crate::{Boxed, CastContext, Result, SqlError, SqlState, Type, Value, bail};

/// From the left.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bits(pub(crate) Vec<bool>);

impl Bits {
    /// Binary digits, or hexadecimal ones after an `x`.
    pub(crate) fn parse(text: &str) -> Result<Bits> {
        let (digits, size, kind) = match text.strip_prefix(['x', 'X']) {
            Some(digits) => (digits, 4, "hexadecimal"),
            None => (text.strip_prefix(['b', 'B']).unwrap_or(text), 1, "binary"),
        };
        Value::check_size(digits.len() * size)?;
        let mut bits = Vec::with_capacity(digits.len() * size);
        for letter in digits.chars() {
            let Some(digit) = letter.to_digit(1 << size) else {
                bail!(INVALID_TEXT_REPRESENTATION, "\"{letter}\" is not a valid {kind} digit");
            };
            bits.extend((0..size).rev().map(|place| digit >> place & 1 == 1));
        }
        Ok(Bits(bits))
    }

    /// The last bits of a number, with copies of its sign if more are wanted.
    pub(crate) fn of_integer(number: i64, length: usize) -> Result<Bits> {
        Value::check_size(length)?;
        Ok(Bits((0..length).rev().map(|place| number >> place.min(63) & 1 == 1).collect()))
    }

    pub(crate) fn to_integer(&self, of: &Type) -> Result<i64> {
        let number = self.0.iter().fold(0_i64, |number, &bit| number << 1 | i64::from(bit));
        match (of, self.0.len()) {
            (Type::Int4, ..=32) => Ok((number as i32).into()),
            (Type::Int8, ..=64) => Ok(number),
            _ => bail!(NUMERIC_VALUE_OUT_OF_RANGE, "{of} out of range"),
        }
    }

    /// Only an explicit cast may cut or pad.
    pub(crate) fn fitted(&self, of: &Type, how: CastContext) -> Result<Value> {
        let (own, wanted) = (self.0.len(), of.typmod().0 as usize);
        let length = if let Type::VarBit(_) = of { own.min(wanted) } else { wanted };
        match of {
            _ if own == length || how == CastContext::Explicit => Value::check_size(length)?,
            Type::VarBit(_) => {
                bail!(STRING_DATA_RIGHT_TRUNCATION, "bit string too long for type {}", of.to_sql())
            }
            _ => {
                return Err(unequal(format!(
                    "bit string length {own} does not match type {}",
                    of.to_sql()
                )));
            }
        }
        Bits::value(self.0.iter().copied().chain(std::iter::repeat(false)).take(length))
    }

    pub(crate) fn value(bits: impl IntoIterator<Item = bool>) -> Result<Value> {
        Value::from(Boxed::Bits(Bits(bits.into_iter().collect()))).within_limits()
    }

    /// `&`, `|` or `#`, which errors call by `name`.
    pub(crate) fn combined(
        &self,
        other: &Bits,
        name: &str,
        combine: fn(bool, bool) -> bool,
    ) -> Result<Value> {
        if self.0.len() != other.0.len() {
            return Err(unequal(format!("cannot {name} bit strings of different sizes")));
        }
        Bits::value(self.0.iter().zip(&other.0).map(|(left, right)| combine(*left, *right)))
    }

    pub(crate) fn from_binary(input: &mut &[u8]) -> Result<Bits> {
        let Ok(length) = usize::try_from(take_word(input)?) else {
            bail!(INVALID_BINARY_REPRESENTATION, "invalid length in external bit string");
        };
        Value::check_size(length)?;
        let bytes = take_bytes(input, length.div_ceil(8))?;
        Ok(Bits((0..length).map(|at| bytes[at / 8] >> (7 - at % 8) & 1 == 1).collect()))
    }

    pub(crate) fn to_binary(&self) -> Vec<u8> {
        let byte =
            |bits: &[bool]| (0..).zip(bits).map(|(at, &bit)| u8::from(bit) << (7 - at)).sum::<u8>();
        (self.0.len() as u32).to_be_bytes().into_iter().chain(self.0.chunks(8).map(byte)).collect()
    }
}

fn unequal(message: String) -> SqlError {
    SqlError::new(SqlState::STRING_DATA_LENGTH_MISMATCH, message)
}

impl fmt::Display for Bits {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|&bit| formatter.write_char(if bit { '1' } else { '0' }))
    }
}
