//! Rows, in a form that the owner of a page can add to without knowing the table.
//!
//! ```text
//! row     = field*
//! field   = 0                        null
//!         | 1 zigzag                 integer
//!         | 2 scale:u8 zigzag        decimal
//!         | 3 length:varint byte*    anything else
//! ```
//!
//! A row that starts with 0xff has no fields. It is an *intent*: what a large transaction
//! will write at a key if it commits.

use std::fmt;
use std::ops::Deref;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Key;

use crate::Varint;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Field<'row> {
    Null,
    Integer(i64),
    /// `digits` × 10^-`scale`.
    Decimal {
        digits: i128,
        scale: u8,
    },
    Bytes(&'row [u8]),
}

const INTENT_TAG: u8 = 0xff;

#[inline]
pub fn is_intent(row: &[u8]) -> bool {
    row.first() == Some(&INTENT_TAG)
}

/// An encoded row.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Row(Vec<u8>);

impl Row {
    pub const MAX_BYTES: usize = 16 << 20;

    pub fn new() -> Row {
        Row::default()
    }

    pub fn with_capacity(bytes: usize) -> Row {
        Row(Vec::with_capacity(bytes))
    }

    /// The start of an intent.
    pub fn intent(capacity_bytes: usize) -> Row {
        let mut row = Row::with_capacity(capacity_bytes);
        row.0.push(INTENT_TAG);
        row
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    #[inline]
    pub fn push(&mut self, field: Field<'_>) {
        let zigzag = |number: i128| (number << 1 ^ number >> 127) as u128;
        match field {
            Field::Null => self.0.push(0),
            Field::Integer(number) => {
                self.0.push(1);
                u64::put_varint((number << 1 ^ number >> 63) as u64, &mut self.0);
            }
            Field::Decimal { digits, scale } => {
                self.0.extend_from_slice(&[2, scale]);
                match u64::try_from(zigzag(digits)) {
                    Ok(narrow) => narrow.put_varint(&mut self.0),
                    Err(_) => zigzag(digits).put_varint(&mut self.0),
                }
            }
            Field::Bytes(bytes) => {
                self.0.push(3);
                put_bytes(&mut self.0, bytes);
            }
        }
    }

    /// Appends a field as another row has it: see [`Fields::next_encoded`].
    #[inline]
    pub fn push_encoded(&mut self, field: &[u8]) {
        self.0.extend_from_slice(field);
    }

    pub fn fields(&self) -> Fields<'_> {
        Fields::of(self)
    }
}

impl<'row> FromIterator<Field<'row>> for Row {
    fn from_iter<I: IntoIterator<Item = Field<'row>>>(fields: I) -> Row {
        let mut row = Row::new();
        fields.into_iter().for_each(|field| row.push(field));
        row
    }
}

impl From<&[u8]> for Row {
    fn from(encoded: &[u8]) -> Row {
        Row(encoded.to_vec())
    }
}

impl From<Vec<u8>> for Row {
    fn from(encoded: Vec<u8>) -> Row {
        Row(encoded)
    }
}

impl From<Row> for Vec<u8> {
    fn from(row: Row) -> Vec<u8> {
        row.0
    }
}

impl Deref for Row {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for Row {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut tuple = formatter.debug_tuple("");
        for field in self.fields() {
            match field {
                Field::Null => tuple.field(&format_args!("null")),
                Field::Integer(number) => tuple.field(&number),
                Field::Decimal { digits, scale } => tuple.field(&format_args!("{digits}e-{scale}")),
                Field::Bytes(bytes) if bytes.len() > 32 => {
                    tuple.field(&format_args!("{} bytes", bytes.len()))
                }
                Field::Bytes(bytes) => tuple.field(&format_args!("'{}'", bytes.escape_ascii())),
            };
        }
        tuple.finish()
    }
}

impl Serialize for Row {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Row {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Row, D::Error> {
        // A format for people has no bytes to lend.
        if deserializer.is_human_readable() {
            return Vec::<u8>::deserialize(deserializer).map(|bytes| Row::from(&bytes[..]));
        }
        <&[u8]>::deserialize(deserializer).map(Row::from)
    }
}

/// The fields of an encoded row, in order. Ends early at bytes that are not a field.
#[derive(Clone)]
pub struct Fields<'row>(&'row [u8]);

impl<'row> Fields<'row> {
    #[inline]
    pub fn of(encoded: &'row [u8]) -> Fields<'row> {
        Fields(encoded)
    }

    /// How many bytes the next field takes, or all that are left if they are no field. It doesn't work out numbers.
    #[inline(always)]
    pub fn first_bytes(&self) -> usize {
        // A number of up to eight bytes ends at the first of them whose top bit is clear.
        let number_bytes = |bytes: &[u8]| {
            let ends = !u64::from_le_bytes(*bytes.first_chunk()?) & 0x8080_8080_8080_8080;
            (ends != 0).then(|| ends.trailing_zeros() as usize / 8 + 1)
        };
        match self.0 {
            [0, ..] => 1,
            [1, number @ ..] if let Some(bytes) = number_bytes(number) => 1 + bytes,
            [2, _, number @ ..] if let Some(bytes) = number_bytes(number) => 2 + bytes,
            [3, length @ ..0x80, rest @ ..] => 2 + rest.len().min((*length).into()),
            _ => self.first_bytes_slowly(),
        }
    }

    #[inline]
    pub fn is_at_null(&self) -> bool {
        self.0.first() == Some(&0)
    }

    #[inline]
    pub fn next_encoded(&mut self) -> Option<&'row [u8]> {
        self.0.split_off(..self.first_bytes()).filter(|field| !field.is_empty())
    }

    fn first_bytes_slowly(&self) -> usize {
        let mut rest = self.clone();
        self.0.len() - rest.next().map_or(0, |_| rest.0.len())
    }
}

impl<'row> Iterator for Fields<'row> {
    type Item = Field<'row>;

    #[inline(always)]
    fn next(&mut self) -> Option<Field<'row>> {
        let input = &mut self.0;
        Some(match input.split_off_first()? {
            0 => Field::Null,
            1 => Field::Integer(take_signed(input)?.try_into().ok()?),
            2 => {
                let scale = *input.split_off_first()?;
                Field::Decimal { digits: take_signed(input)?, scale }
            }
            3 => Field::Bytes(take_bytes(input)?),
            _ => return None,
        })
    }

    /// A scan passes over most fields of most rows.
    #[inline(always)]
    fn nth(&mut self, skipped: usize) -> Option<Field<'row>> {
        for _ in 0..skipped {
            self.0 = &self.0[self.first_bytes()..];
        }
        self.next()
    }
}

#[inline(always)]
fn take_signed(input: &mut &[u8]) -> Option<i128> {
    match take_short_varint(input) {
        Some(bits) => Some(((bits >> 1) as i64 ^ -((bits & 1) as i64)).into()),
        None => take_wide_signed(input),
    }
}

#[cold]
fn take_wide_signed(input: &mut &[u8]) -> Option<i128> {
    u128::take_varint(input).map(|bits| (bits >> 1) as i128 ^ -((bits & 1) as i128))
}

/// One of up to 63 bits, as nearly all are. Any other is left where it is.
#[inline(always)]
fn take_short_varint(input: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for (index, byte) in input.iter().take(9).enumerate() {
        number |= u64::from(byte & 0x7f) << (7 * index);
        if *byte < 0x80 {
            *input = &input[index + 1..];
            return Some(number);
        }
    }
    None
}

/// Keys with their rows, packed into one allocation: what a scan returns.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowBatch {
    count: usize,
    packed: Row,
}

impl RowBatch {
    pub fn with_capacity(bytes: usize) -> RowBatch {
        RowBatch { count: 0, packed: Row::with_capacity(bytes) }
    }

    #[inline]
    pub fn push(&mut self, key: &[u8], row: &[u8]) {
        self.count += 1;
        put_bytes(&mut self.packed.0, key);
        put_bytes(&mut self.packed.0, row);
    }

    pub fn clear(&mut self) {
        self.count = 0;
        self.packed.clear();
    }

    pub fn reserve(&mut self, bytes: usize) {
        self.packed.0.reserve(bytes);
    }

    pub fn capacity_bytes(&self) -> usize {
        self.packed.0.capacity()
    }

    pub fn append(&mut self, other: RowBatch) {
        if self.packed.0.capacity() == 0 {
            *self = other;
        } else {
            self.count += other.count;
            self.packed.0.extend_from_slice(&other.packed);
        }
    }

    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn size_bytes(&self) -> usize {
        self.packed.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut offset = 0;
        std::iter::from_fn(move || self.next_from(&mut offset))
    }

    /// For readers that keep their place between calls. `offset` starts at 0.
    #[inline]
    pub fn next_from(&self, offset: &mut usize) -> Option<(&[u8], &[u8])> {
        let mut input = self.packed.get(*offset..)?;
        let entry = (take_bytes(&mut input)?, take_bytes(&mut input)?);
        *offset = self.packed.len() - input.len();
        Some(entry)
    }
}

impl fmt::Debug for RowBatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.iter().map(|(key, row)| (Key::from(key), Row::from(row)));
        formatter.debug_map().entries(rows).finish()
    }
}

#[inline]
fn put_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    u64::put_varint(bytes.len() as u64, output);
    output.extend_from_slice(bytes);
}

#[inline]
fn take_bytes<'input>(input: &mut &'input [u8]) -> Option<&'input [u8]> {
    let length = usize::try_from(take_short_varint(input)?).ok()?;
    input.split_off(..length)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fields_come_back_as_written() {
        let fields = [
            Field::Null,
            Field::Integer(i64::MIN),
            Field::Integer(-1),
            Field::Decimal { digits: i128::MAX, scale: 38 },
            Field::Bytes(b""),
            Field::Bytes(&[7; 300]),
        ];
        assert_eq!(Row::from_iter(fields).fields().collect::<Vec<_>>(), fields);
    }

    #[test]
    fn a_cut_row_ends_early() {
        let row = Row::from_iter([Field::Integer(1), Field::Bytes(b"holder")]);
        assert_eq!(Fields::of(&row[..row.len() - 1]).count(), 1);
    }
}
