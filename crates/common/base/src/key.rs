//! Keys: byte strings in byte order. SQL encodes its values so that the two orders agree.

use std::borrow::Borrow;
use std::fmt;
use std::ops::Deref;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tinyvec::TinyVec;

/// A key. Short ones, which are nearly all, need no allocation, and are cloned in one move.
#[derive(Clone, PartialEq, Eq)]
pub struct Key(TinyVec<[u8; 28]>);

impl Default for Key {
    #[inline]
    fn default() -> Key {
        Key::from(&[][..])
    }
}

impl Key {
    pub const MAX_BYTES: usize = 2704;

    #[inline]
    pub fn new() -> Key {
        Key::default()
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    #[inline]
    pub fn push(&mut self, byte: u8) {
        self.0.push(byte);
    }

    #[inline]
    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    /// Appends an integer: a byte for its sign and length, and then its significant bytes.
    #[inline]
    pub fn push_integer(&mut self, number: i64, is_descending: bool) {
        // Inverting the number inverts every byte.
        let number = if is_descending { !number } else { number };
        let skipped = (number ^ number >> 63).leading_zeros() as usize / 8;
        let length = 8 - skipped as u8;
        self.push(if number < 0 { 0x7f - length } else { 0x80 + length });
        self.extend_from_slice(&number.to_be_bytes()[skipped..]);
    }

    /// The key of a row whose primary key is one integer.
    pub fn of_integer(number: i64) -> Key {
        let mut key = Key::new();
        key.push_integer(number, false);
        key
    }

    /// Cuts a key that is far too long to be stored. It still is, and it compares with every stored
    /// key as it did before.
    #[inline]
    pub fn shorten(&mut self) {
        const KEPT_BYTES: usize = 4 * Key::MAX_BYTES;
        if self.len() > KEPT_BYTES {
            *self = Key::from(&self[..KEPT_BYTES]);
        }
    }

    /// The least key above this one.
    pub fn successor(&self) -> Key {
        let mut next = Key::from(&self[..]);
        next.push(0);
        next
    }

    /// The least key above all that start with this one, if there is one.
    pub fn prefix_end(&self) -> Option<Key> {
        let last = self.iter().rposition(|&byte| byte != u8::MAX)?;
        let mut end = Key::from(&self[..=last]);
        end.0[last] += 1;
        Some(end)
    }
}

impl From<&[u8]> for Key {
    #[inline]
    fn from(bytes: &[u8]) -> Key {
        // The library would make the array, and then fill it, a byte at a time.
        let mut inline = [0; 28];
        let Some(start) = inline.get_mut(..bytes.len()) else {
            return Key(TinyVec::Heap(bytes.to_vec()));
        };
        start.copy_from_slice(bytes);
        Key(TinyVec::Inline(tinyvec::ArrayVec::from_array_len(inline, bytes.len())))
    }
}

impl Deref for Key {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Borrow<[u8]> for Key {
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl Ord for Key {
    fn cmp(&self, other: &Key) -> std::cmp::Ordering {
        self[..].cmp(&other[..])
    }
}

impl PartialOrd for Key {
    fn partial_cmp(&self, other: &Key) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl std::hash::Hash for Key {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self[..].hash(state);
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("x")?;
        self.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

impl Serialize for Key {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Key, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Key::from)
    }
}

/// The keys from `start` up to, but not including, `end`. The default is all keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    pub start: Key,
    pub end: Option<Key>,
}

impl KeyRange {
    pub fn only(key: Key) -> KeyRange {
        KeyRange { end: Some(key.successor()), start: key }
    }

    pub fn with_prefix(prefix: Key) -> KeyRange {
        KeyRange { end: prefix.prefix_end(), start: prefix }
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        *self.start <= *key && self.ends_after(key)
    }

    pub fn ends_after(&self, key: &[u8]) -> bool {
        self.end.as_deref().is_none_or(|end| key < end)
    }

    pub fn is_empty(&self) -> bool {
        !self.ends_after(&self.start)
    }

    pub fn intersection(&self, other: &KeyRange) -> KeyRange {
        KeyRange {
            start: (&self.start).max(&other.start).clone(),
            end: self.end.iter().chain(&other.end).min().cloned(),
        }
    }
}
