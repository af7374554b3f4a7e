//! Values between workers. The commonest kinds are written directly, which is several times as fast as serde.

use tidepool_types::{Numeric, Result, SqlError, Text, Value};

const NULL: u8 = 0;
const OTHER: u8 = 1;
const TEXT: u8 = 2;
/// These have the length of a number in their low bits.
const INT: u8 = 0x10;
const DATE: u8 = 0x20;
const NUMERIC: u8 = 0x30;

#[inline]
pub fn write(value: &Value, bytes: &mut Vec<u8>) -> Result<()> {
    match value {
        Value::Null => bytes.push(NULL),
        Value::Int(number) => write_number(INT, *number, bytes),
        Value::Date(days) => write_number(DATE, (*days).into(), bytes),
        Value::Numeric(number) if let Some((digits, scale)) = number.small() => {
            write_number(NUMERIC, digits, bytes);
            bytes.push(scale);
        }
        Value::Text(text) if let Ok(length) = u8::try_from(text.len()) => {
            bytes.extend([TEXT, length]);
            bytes.extend_from_slice(text.as_bytes());
        }
        _ => {
            bytes.push(OTHER);
            *bytes =
                postcard::to_extend(value, std::mem::take(bytes)).map_err(SqlError::internal)?;
        }
    }
    Ok(())
}

#[inline]
fn write_number(tag: u8, number: i64, bytes: &mut Vec<u8>) {
    let folded = (number << 1 ^ number >> 63) as u64;
    let (length, mut all) = (8 - folded.leading_zeros() as usize / 8, [0; 9]);
    all[0] = tag | length as u8;
    all[1..].copy_from_slice(&folded.to_le_bytes());
    bytes.extend_from_slice(&all);
    bytes.truncate(bytes.len() - 8 + length);
}

/// `None` if the bytes are not a value.
#[inline]
pub fn read(bytes: &mut &[u8]) -> Option<Value> {
    let tag = *bytes.split_off_first()?;
    Some(match tag & 0xf0 {
        INT => Value::Int(read_number(tag, bytes)?),
        DATE => Value::Date(read_number(tag, bytes)? as i32),
        NUMERIC => Numeric::new(read_number(tag, bytes)?.into(), *bytes.split_off_first()?).into(),
        _ if tag == NULL => Value::Null,
        _ if tag == TEXT => {
            let length = usize::from(*bytes.split_off_first()?);
            Value::Text(Text::new(str::from_utf8(bytes.split_off(..length)?).ok()?))
        }
        _ => {
            let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
            *bytes = rest;
            value
        }
    })
}

#[inline]
fn read_number(tag: u8, bytes: &mut &[u8]) -> Option<i64> {
    let (length, word) = (usize::from(tag & 0xf).min(8), bytes.first_chunk().copied());
    let own = bytes.split_off(..length)?;
    let folded = match word {
        Some(word) => u64::from_le_bytes(word) & !u64::MAX.unbounded_shl(8 * length as u32),
        None => own.iter().rev().fold(0, |number, byte| number << 8 | u64::from(*byte)),
    };
    Some((folded >> 1) as i64 ^ -((folded & 1) as i64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_come_back_exactly() {
        let numbers = [0, 1, -1, 127, -129, 1 << 40, i64::MAX, i64::MIN];
        let mut values = Vec::from(numbers.map(Value::Int));
        values.extend(numbers.map(|digits| Numeric::new(digits.into(), 2).into()));
        values.extend([0, 23, 255, 256].map(|length| Value::text("x".repeat(length))));
        values.extend([Value::Null, Value::Float8(-0.0), Value::Date(i32::MIN), Value::Int(300)]);
        let mut bytes = Vec::new();
        values.iter().for_each(|value| write(value, &mut bytes).unwrap());
        let rest = &mut &bytes[..];
        let back = Vec::from_iter(std::iter::from_fn(|| read(rest)));
        assert_eq!(format!("{back:?}"), format!("{values:?}"));
    }
}
