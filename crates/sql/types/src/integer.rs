//! Integers: their ranges and their spellings.

use crate::format::{invalid_syntax, trim_spaces};
use crate::{Result, Type, bail, sql_error};

/// Checks the result of an operation that gives `None` on overflow against the range of a type.
#[inline]
pub(crate) fn fitted(number: Option<i64>, of: &Type) -> Result<i64> {
    let (least, greatest) = of.integer_range().unwrap_or((0, u32::MAX.into()));
    match number {
        Some(number) if (least..=greatest).contains(&number) => Ok(number),
        _ if of.is_integer() => bail!(NUMERIC_VALUE_OUT_OF_RANGE, "{of} out of range"),
        _ => bail!(NUMERIC_VALUE_OUT_OF_RANGE, "OID out of range"),
    }
}

/// Reads an integer type or an oid.
pub(crate) fn parse(text: &str, of: &Type) -> Result<i64> {
    let number = match text.parse() {
        Ok(number) => Some(number),
        Err(_) => {
            let (negative, unsigned) = split_sign(trim_spaces(text));
            if !is_digits(unsigned) {
                return Err(invalid_syntax(of, text));
            }
            let magnitude = unsigned.parse::<i128>().ok();
            magnitude
                .and_then(|magnitude| if negative { -magnitude } else { magnitude }.try_into().ok())
        }
    };
    let number = match number {
        // A negative oid stands for the unsigned number with the same bits.
        Some(number @ -0x8000_0000..0) if !of.is_integer() => Some(number + (1 << 32)),
        _ => number,
    };
    fitted(number, of).map_err(|_| {
        sql_error!(NUMERIC_VALUE_OUT_OF_RANGE, "value \"{text}\" is out of range for type {of}")
    })
}

/// Up to 18 digits, perhaps after a minus. They mean the same in every encoding.
#[inline]
pub(crate) fn read_plain(bytes: &[u8]) -> Option<i64> {
    let (sign, digits) = bytes.strip_prefix(b"-").map_or((1, bytes), |rest| (-1, rest));
    let mut digits = (1..=18).contains(&digits.len()).then_some(digits)?.iter();
    let add =
        |sum: i64, byte: &u8| byte.is_ascii_digit().then(|| sum * 10 + i64::from(byte - b'0'));
    Some(sign * digits.try_fold(0, add)?)
}

/// Whether there is a minus, and the rest.
pub(crate) fn split_sign(text: &str) -> (bool, &str) {
    (text.starts_with('-'), text.strip_prefix(['+', '-']).unwrap_or(text))
}

/// One or more digits, and nothing else.
pub(crate) fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}
