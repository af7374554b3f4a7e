//! A Bloom filter of a leaf's keys, which can tell without the leaf that a key is new to it.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use tidepool_base::Timestamp;

use crate::Leaf;

/// With a byte for each key of a full leaf, one new key in forty is taken for an old one.
const PROBES: u32 = 5;
const MAX_KEYS: usize = 1024;

pub struct KeyFilter {
    bits: Box<[u8]>,
    /// No key that it excludes was written after this.
    pub forgotten: Timestamp,
}

impl KeyFilter {
    /// With room for the keys that the leaf will have at `page_bytes`. `None` if it has intents.
    pub fn of(leaf: &Leaf, page_bytes: usize) -> Option<KeyFilter> {
        let keys = leaf.keys().size_hint().0 * page_bytes / leaf.size_bytes().max(1);
        let bits = vec![0; keys.clamp(8, MAX_KEYS)].into();
        KeyFilter { bits, forgotten: leaf.forgotten() }.with(leaf)
    }

    /// Adds the keys of a leaf that has only the changes since. `None` if it has intents.
    pub fn with(mut self, leaf: &Leaf) -> Option<KeyFilter> {
        for key in leaf.keys() {
            self.probes(key).for_each(|(byte, bit)| self.bits[byte] |= bit);
        }
        leaf.intents.is_empty().then_some(self)
    }

    /// Whether the leaf certainly has no version of the key, not even a deletion.
    pub fn excludes(&self, key: &[u8]) -> bool {
        self.probes(key).any(|(byte, bit)| self.bits[byte] & bit == 0)
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<KeyFilter>() + self.bits.len()
    }

    fn probes(&self, key: &[u8]) -> impl Iterator<Item = (usize, u8)> + use<> {
        let (mut hash, bits) = (FxBuildHasher.hash_one(key), 8 * self.bits.len() as u64);
        (0..PROBES).map(move |_| {
            hash = (hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let bit = ((hash >> 32) * bits) >> 32;
            (bit as usize / 8, 1 << (bit % 8))
        })
    }
}
