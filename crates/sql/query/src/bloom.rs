//! A Bloom filter of one of a hash join's keys, with which a scan drops rows that would find no match.
//!
//! It is sent to the pages' owners, which may be of another release. So its hash is its own, and it
//! knows only the kinds of value that are equal exactly if their bits are. Any other value passes.

use serde::{Deserialize, Serialize};
use tidepool_types::Value;

/// With three bits set for each, about one key in a hundred then passes in error.
const BITS_PER_KEY: usize = 12;
pub const MAX_KEYS: usize = 1 << 19;

#[derive(Debug, Serialize, Deserialize)]
pub struct BloomFilter {
    /// Unique in the cluster, for ever.
    pub id: u64,
    /// Of all its keys. `None` if it has none.
    kind: Option<Kind>,
    /// A key's bits all lie in one of these.
    words: Vec<[u8; 8]>,
    /// If it was made in parts: where each starts among the words, and its length.
    parts: Vec<(u32, u32)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Kind {
    Int,
    Date,
    Uuid,
    Text,
    /// The keys are of the type of the column that it is for.
    Any,
}

impl BloomFilter {
    /// `None` if there are too many keys, or of a kind that it doesn't know.
    pub fn of<'k>(id: u64, keys: impl ExactSizeIterator<Item = &'k Value>) -> Option<BloomFilter> {
        let count = Some(keys.len()).filter(|count| *count <= MAX_KEYS)?;
        let words = vec![[0; 8]; 16 + count * BITS_PER_KEY / 64];
        let mut filter = BloomFilter { id, kind: None, words, parts: Vec::new() };
        for key in keys.filter(|key| !key.is_null()) {
            let (_, hash) = hash(key).filter(|it| *filter.kind.get_or_insert(it.0) == it.0)?;
            let (place, bits) = filter.bits(hash);
            filter.words[place] = (u64::from_le_bytes(filter.words[place]) | bits).to_le_bytes();
        }
        Some(filter)
    }

    /// False only if the value equals none of the keys.
    #[inline]
    pub fn may_have(&self, value: &Value) -> bool {
        match hash(value) {
            _ if value.is_null() || self.kind.is_none() => false,
            Some((kind, hash)) if self.kind == Some(Kind::Any) || self.kind == Some(kind) => {
                let (place, bits) = self.bits(hash);
                self.words.get(place).is_none_or(|word| u64::from_le_bytes(*word) & bits == bits)
            }
            _ => true,
        }
    }

    pub fn size_bytes(&self) -> usize {
        size_of::<BloomFilter>() + size_of_val(&self.words[..])
    }

    /// From what [`part_of`] has made of the keys that [`part_for`] gives each.
    pub fn of_parts(id: u64, all: &[Vec<u8>]) -> BloomFilter {
        let (mut words, mut parts) = (Vec::new(), Vec::new());
        for (part, _) in all.iter().map(|bytes| bytes.as_chunks()) {
            parts.push((words.len() as u32, part.len() as u32));
            words.extend_from_slice(part);
        }
        BloomFilter { id, kind: Some(Kind::Any), words, parts }
    }

    #[inline]
    fn bits(&self, hash: u64) -> (usize, u64) {
        let part = self.parts.get(part_for(hash, self.parts.len())).copied();
        let (start, length) = part.unwrap_or((0, self.words.len() as u32));
        let (place, bits) = bits_among(hash, length as usize);
        (start as usize + place, bits)
    }
}

#[inline]
fn bits_among(hash: u64, words: usize) -> (usize, u64) {
    let place = ((hash >> 32) * words as u64) >> 32;
    (place as usize, 1 << (hash & 63) | 1 << (hash >> 6 & 63) | 1 << (hash >> 12 & 63))
}

/// It goes by bits that nothing else does.
#[inline]
pub fn part_for(hash: u64, parts: usize) -> usize {
    ((hash >> 18 & 0x3fff) as usize * parts) >> 14
}

/// The words for some keys, given the bytes of their hashes.
pub fn part_of(hashes: &[u8]) -> Vec<u8> {
    let (hashes, _) = hashes.as_chunks();
    let mut words = vec![0_u64; 2 + hashes.len() * BITS_PER_KEY / 64];
    for hash in hashes {
        let (place, bits) = bits_among(u64::from_le_bytes(*hash), words.len());
        words[place] |= bits;
    }
    words.into_iter().flat_map(u64::to_le_bytes).collect()
}

/// `None` for a value that every filter passes.
#[inline]
pub fn hash_of(value: &Value) -> Option<u64> {
    hash(value).map(|(_, hash)| hash)
}

#[inline]
fn hash(value: &Value) -> Option<(Kind, u64)> {
    let of_bytes = |bytes: &[u8]| {
        let word = |part: &[u8]| part.iter().fold(0, |word, byte| word << 8 | u64::from(*byte));
        bytes.chunks(8).fold(0, |hash, part| mix(hash ^ word(part)))
    };
    Some(match value {
        Value::Int(number) => (Kind::Int, mix(*number as u64)),
        Value::Date(days) => (Kind::Date, mix(*days as u64)),
        Value::Uuid(bytes) => (Kind::Uuid, of_bytes(bytes)),
        Value::Text(text) => (Kind::Text, of_bytes(text.as_bytes())),
        _ => return None,
    })
}

/// Spreads every bit of the number over all the others.
fn mix(number: u64) -> u64 {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let spread = number.wrapping_mul(ODD);
    let spread = (spread ^ spread >> 32).wrapping_mul(ODD);
    spread ^ spread >> 29
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_all_its_keys_and_few_others() {
        let keys: Vec<_> = (0..10_000).map(|number| Value::Int(number * 32)).collect();
        let filter = BloomFilter::of(1, keys.iter()).unwrap();
        assert!(keys.iter().all(|key| filter.may_have(key)));
        let strays = (0..10_000).filter(|number| filter.may_have(&Value::Int(number * 32 + 1)));
        assert!(strays.count() < 300);
        assert!(!filter.may_have(&Value::Null) && filter.may_have(&Value::Float8(0.5)));
    }

    #[test]
    fn fuzz_filters() {
        tidepool_fuzz::decoder::<BloomFilter>(|filter| _ = filter.may_have(&Value::Int(1)));
    }
}
