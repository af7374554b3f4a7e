//! `money`, as the locale C has it: dollars and cents.

use std::fmt::{self, Write};

use crate::format::{invalid_syntax, is_space};
use crate::{Boxed, Result, SqlError, Type, Value, sql_error};

/// `-$1,234.565` or `($5)`. A third decimal rounds the cents.
pub(crate) fn parse(text: &str) -> Result<i64> {
    fn after_symbol(text: &str) -> &str {
        let text = text.trim_start_matches(is_space);
        text.strip_prefix('$').unwrap_or(text).trim_start_matches(is_space)
    }
    let start = after_symbol(text);
    let rest = after_symbol(start.strip_prefix(['-', '+', '(']).unwrap_or(start));
    let (mut cents, mut decimals, mut end) = (0_i128, None, rest.len());
    for (at, byte) in rest.bytes().enumerate() {
        match (byte, decimals) {
            (b'0'..=b'9', None | Some(0 | 1)) => {
                cents = (cents * 10 + i128::from(byte - b'0')).min(1 << 80);
                decimals = decimals.map(|count| count + 1);
            }
            (b'.', None) => decimals = Some(0),
            (b',', _) => {}
            _ => {
                end = at;
                break;
            }
        }
    }
    cents += i128::from(rest[end..].starts_with(['5', '6', '7', '8', '9']));
    cents *= 10_i128.pow(2 - decimals.unwrap_or(0));
    let tail = rest[end..].trim_start_matches(|it: char| it.is_ascii_digit());
    if !tail.chars().all(|it| is_space(it) || ")-+$".contains(it)) {
        return Err(invalid_syntax(&Type::Money, text));
    }
    let is_negative = start.starts_with(['-', '(']) || tail.contains('-');
    i64::try_from(if is_negative { -cents } else { cents }).map_err(|_| {
        sql_error!(NUMERIC_VALUE_OUT_OF_RANGE, "value \"{text}\" is out of range for type money")
    })
}

pub(crate) fn write(output: &mut dyn Write, cents: i64) -> fmt::Result {
    output.write_str(if cents < 0 { "-$" } else { "$" })?;
    let dollars = (cents.unsigned_abs() / 100).to_string();
    for (at, digit) in dollars.char_indices() {
        if at > 0 && (dollars.len() - at).is_multiple_of(3) {
            output.write_char(',')?;
        }
        output.write_char(digit)?;
    }
    write!(output, ".{:02}", cents.unsigned_abs() % 100)
}

/// `None` stands for an overflow.
pub(crate) fn checked(cents: Option<i64>) -> Result<Value> {
    cents.map(|cents| Boxed::Money(cents).into()).ok_or_else(out_of_range)
}

fn out_of_range() -> SqlError {
    sql_error!(NUMERIC_VALUE_OUT_OF_RANGE, "money out of range")
}
