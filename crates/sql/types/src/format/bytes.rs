//! Bytes as text: hex, and the older format with octal escapes.

use super::invalid_syntax;
use crate::{Result, SqlError, Type, Value, bail, sql_error};

/// The input of `bytea`.
pub(super) fn parse(text: &str) -> Result<Vec<u8>> {
    text.strip_prefix("\\x").map_or_else(|| from_escaped(text), from_hex)
}

pub(crate) fn to_hex(bytes: &[u8]) -> String {
    let digit = |nibble: u8| b"0123456789abcdef"[usize::from(nibble)];
    let pairs: Vec<_> = bytes.iter().map(|byte| [digit(byte >> 4), digit(byte & 15)]).collect();
    String::from_utf8(pairs.into_flattened()).expect("the digits are ASCII")
}

pub(crate) fn from_hex(text: &str) -> Result<Vec<u8>> {
    let value = |digit: char| {
        digit.to_digit(16).ok_or_else(|| {
            sql_error!(INVALID_PARAMETER_VALUE, "invalid hexadecimal digit: \"{digit}\"")
        })
    };
    let mut bytes = Vec::with_capacity(text.len() / 2);
    let mut digits = text.chars();
    while let Some(high) = digits.find(|digit| !matches!(digit, ' ' | '\t' | '\n' | '\r')) {
        let high = value(high)?;
        let Some(low) = digits.next() else {
            bail!(INVALID_PARAMETER_VALUE, "invalid hexadecimal data: odd number of digits");
        };
        bytes.push((high << 4 | value(low)?) as u8);
    }
    Ok(bytes)
}

pub(crate) fn to_escaped(bytes: &[u8]) -> String {
    let mut text = String::with_capacity(bytes.len());
    for &byte in bytes {
        match byte {
            0 | 0x80.. => text += &format!("\\{byte:03o}"),
            b'\\' => text += "\\\\",
            _ => text.push(byte.into()),
        }
    }
    text
}

pub(crate) fn from_escaped(text: &str) -> Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(text.len());
    let mut rest = text.as_bytes();
    loop {
        let byte;
        (byte, rest) = match rest {
            [] => return Ok(bytes),
            [b'\\', b'\\', rest @ ..] => (b'\\', rest),
            [b'\\', high @ b'0'..=b'3', middle @ b'0'..=b'7', low @ b'0'..=b'7', rest @ ..] => {
                ((high & 7) << 6 | (middle & 7) << 3 | low & 7, rest)
            }
            [b'\\', ..] => return Err(invalid_syntax(&Type::Bytea, text)),
            [byte, rest @ ..] => (*byte, rest),
        };
        bytes.push(byte);
    }
}

/// A value of type `"char"`, which is kept as text.
pub(crate) fn to_char(byte: u8) -> Result<Value> {
    match byte {
        0 => Ok("".into()),
        0x80.. => Err(SqlError::unsupported("a \"char\" that is not ASCII")),
        _ => Ok(char::from(byte).to_string().into()),
    }
}
