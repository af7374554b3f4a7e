//! Sorted entries in one allocation: the bulk of every page.
//!
//! ```text
//! entry = kind:2 bits, key length:14 bits | stamp:u64 | key | row
//! ```

use std::cmp::Ordering;
use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidepool_base::{Key, prefetch};

use crate::front_coding;

const HEADER_BYTES: usize = 10;
pub const KEY_LENGTH_BITS: u16 = 14;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Row,
    /// A row with no earlier version, so that older snapshots know that they see nothing.
    FirstRow,
    Deleted,
}

impl Kind {
    #[inline]
    pub fn from_bits(bits: u8) -> Kind {
        match bits {
            0 => Kind::Row,
            1 => Kind::FirstRow,
            _ => Kind::Deleted,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Entry<'page> {
    pub key: &'page [u8],
    pub kind: Kind,
    /// A leaf keeps the row's timestamp here, an inner page the child's number.
    pub stamp: u64,
    pub row: &'page [u8],
}

impl<'page> Entry<'page> {
    pub fn live_row(self) -> Option<&'page [u8]> {
        (self.kind != Kind::Deleted).then_some(self.row)
    }

    pub fn size_of(key: &[u8], row: &[u8]) -> usize {
        size_of::<u32>() + HEADER_BYTES + key.len() + row.len()
    }

    #[inline]
    fn header(&self) -> [u8; HEADER_BYTES] {
        assert!(self.key.len() < 1 << KEY_LENGTH_BITS, "a key of {} bytes", self.key.len());
        let first = (self.kind as u16) << KEY_LENGTH_BITS | self.key.len() as u16;
        let mut header = [0; HEADER_BYTES];
        header[..2].copy_from_slice(&first.to_le_bytes());
        header[2..].copy_from_slice(&self.stamp.to_le_bytes());
        header
    }
}

/// How far to go in loading a page ahead of its use. Each step needs what the one before loads, so
/// a caller takes all its pages through one step before the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Changes,
    Slots,
    Entry,
}

/// Entries being put together, in key order.
#[derive(Default)]
pub struct Builder {
    bytes: Vec<u8>,
    slots: Vec<Slot>,
}

#[derive(Clone, Copy, Debug)]
struct Slot {
    /// The four bytes of the key that follow the page's common prefix.
    head: u32,
    /// Where the entry ends.
    end: u32,
}

impl Builder {
    pub fn with_capacity(entries: usize, bytes: usize) -> Builder {
        Builder { bytes: Vec::with_capacity(bytes), slots: Vec::with_capacity(entries) }
    }

    #[inline]
    pub fn push(&mut self, entry: Entry<'_>) {
        self.bytes.extend_from_slice(&entry.header());
        self.bytes.extend_from_slice(entry.key);
        self.bytes.extend_from_slice(entry.row);
        let end = self.bytes.len().try_into().expect("a page is smaller than 4 GiB");
        self.slots.push(Slot { head: 0, end });
    }

    pub fn extend_from(&mut self, other: &Packed, indexes: Range<usize>) {
        let (from, to) = (other.start(indexes.start), other.start(indexes.end));
        let shift = (self.bytes.len() as u32).wrapping_sub(from as u32);
        self.bytes.extend_from_slice(&other.bytes[from..to]);
        let shifted = |slot: &Slot| Slot { head: 0, end: slot.end.wrapping_add(shift) };
        self.slots.extend(other.slots[indexes].iter().map(shifted));
    }

    pub fn finish(self) -> Packed {
        let mut packed = Packed { bytes: self.bytes, slots: self.slots, ..Packed::default() };
        let Some(last) = packed.len().checked_sub(1) else { return packed };
        let (first_key, last_key) = (packed.get(0).key, packed.get(last).key);
        let common = first_key.iter().zip(last_key).take_while(|(a, b)| a == b).count();
        packed.prefix = Key::from(&first_key[..common]);
        for index in 0..=last {
            packed.slots[index].head =
                head(packed.get(index).key.get(common..).unwrap_or_default());
        }
        packed.heads = (packed.slots[0].head, packed.slots[last].head);
        packed
    }
}

/// Most pages are cold when an operation reaches them, so a search is priced in cache misses. It
/// guesses the slot from the key's head, and reads only the entries whose heads match.
#[derive(Clone, Debug, Default)]
pub struct Packed {
    bytes: Vec<u8>,
    slots: Vec<Slot>,
    /// What all keys start with.
    prefix: Key,
    /// Of the first and the last slot.
    heads: (u32, u32),
}

impl Packed {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes.len() + self.len() * size_of::<u32>()
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.capacity() + self.slots.capacity() * size_of::<Slot>()
    }

    #[inline]
    fn start(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |before| self.slots[before].end as usize)
    }

    #[inline]
    pub fn get(&self, index: usize) -> Entry<'_> {
        parse(&self.bytes[self.start(index)..self.slots[index].end as usize])
            .expect("entries are checked when a page is decoded")
    }

    /// These entries, for a reader of them all. Their memory is asked for at once.
    pub fn loaded(&self, indexes: Range<usize>) -> impl Iterator<Item = Entry<'_>> {
        self.bytes[self.start(indexes.start)..self.start(indexes.end)]
            .chunks(4096)
            .take(2)
            .for_each(prefetch);
        indexes.map(|index| self.get(index))
    }

    /// The index of the first entry whose key is not below `key`.
    pub fn lower_bound(&self, key: &[u8]) -> usize {
        let (Ok(index) | Err(index)) = self.search(key);
        index
    }

    pub fn search(&self, key: &[u8]) -> Result<usize, usize> {
        let Some(suffix) = key.strip_prefix(&*self.prefix) else {
            return Err(if *key < *self.prefix { 0 } else { self.len() });
        };
        let head = head(suffix);
        let mut low = self.first_slot_from(head);
        let mut high = low + gallop(self.len() - low, |step| self.slots[low + step].head == head);
        while low < high {
            let middle = low.midpoint(high);
            match self.get(middle).key.cmp(key) {
                Ordering::Less => low = middle + 1,
                Ordering::Equal => return Ok(middle),
                Ordering::Greater => high = middle,
            }
        }
        Err(low)
    }

    fn first_slot_from(&self, head: u32) -> usize {
        let (first, last) = self.heads;
        if head <= first || head > last {
            return if head <= first { 0 } else { self.len() };
        }
        let guess = self.guess(head);
        if self.slots[guess].head < head {
            guess + gallop(self.len() - guess, |step| self.slots[guess + step].head < head)
        } else {
            guess - gallop(guess, |step| self.slots[guess - 1 - step].head >= head)
        }
    }

    /// For a head above the first slot's, and not above the last one's.
    #[inline]
    fn guess(&self, head: u32) -> usize {
        let (first, last) = self.heads;
        (u64::from(head - first) * (self.len() as u64 - 1) / u64::from(last - first)) as usize
    }

    #[inline]
    pub fn prefetch(&self, key: &[u8], step: Step) {
        let Some(head) = key.get(self.prefix.len()..).map(head) else { return };
        let (first, last) = self.heads;
        if step == Step::Slots && head > first && head <= last {
            let guess = self.guess(head);
            prefetch(&self.slots[guess.saturating_sub(8)..self.len().min(guess + 8)]);
        } else if step == Step::Entry && !self.slots.is_empty() {
            // A search for a key that is not there ends at the end of the entry before.
            let index = self.first_slot_from(head).min(self.len() - 1);
            let (start, end) = (self.start(index), self.slots[index].end as usize);
            prefetch(&self.bytes[start.saturating_sub(24)..end.min(start + 256)]);
        }
    }

    pub fn find(&self, key: &[u8]) -> Option<Entry<'_>> {
        self.search(key).ok().map(|index| self.get(index))
    }

    pub fn slice(&self, indexes: Range<usize>) -> Packed {
        let bytes = self.start(indexes.end) - self.start(indexes.start);
        let mut slice = Builder::with_capacity(indexes.len(), bytes);
        slice.extend_from(self, indexes);
        slice.finish()
    }

    pub fn insert(&mut self, index: usize, entry: Entry<'_>) {
        let (start, header) = (self.start(index), entry.header());
        let parts = [&header[..], entry.key, entry.row].concat();
        self.bytes.splice(start..start, parts.iter().copied());
        let suffix = entry.key.strip_prefix(&*self.prefix);
        self.slots
            .insert(index, Slot { head: head(suffix.unwrap_or_default()), end: start as u32 });
        self.slots[index..].iter_mut().for_each(|slot| slot.end += parts.len() as u32);
        self.heads = (self.slots[0].head, self.slots[self.len() - 1].head);
        if suffix.is_none() {
            let Packed { bytes, slots, .. } = std::mem::take(self);
            *self = Builder { bytes, slots }.finish();
        }
    }

    /// Overwrites an entry with one of the same key and size. A changed balance nearly always
    /// is, which saves copying the page.
    pub fn overwrite(&mut self, index: usize, entry: Entry<'_>) {
        let (start, end) = (self.start(index), self.slots[index].end as usize);
        self.bytes[start..start + HEADER_BYTES].copy_from_slice(&entry.header());
        self.bytes[start + HEADER_BYTES + entry.key.len()..end].copy_from_slice(entry.row);
    }
}

#[inline]
fn head(suffix: &[u8]) -> u32 {
    (0..4).fold(0, |head, index| head << 8 | u32::from(suffix.get(index).copied().unwrap_or(0)))
}

/// For how many of the first steps, out of `steps`, `holds` is true. It looks nearby first.
#[inline]
fn gallop(steps: usize, holds: impl Fn(usize) -> bool) -> usize {
    let (mut low, mut high) = (0, 0);
    while high < steps && holds(high) {
        (low, high) = (high + 1, 2 * high + 1);
    }
    high = high.min(steps);
    while low < high {
        let middle = low.midpoint(high);
        if holds(middle) { low = middle + 1 } else { high = middle }
    }
    low
}

#[inline]
fn parse(bytes: &[u8]) -> Option<Entry<'_>> {
    let (first, rest) = bytes.split_first_chunk()?;
    let (stamp, rest) = rest.split_first_chunk()?;
    let first = u16::from_le_bytes(*first);
    let (key, row) = rest.split_at_checked(usize::from(first) % (1 << KEY_LENGTH_BITS))?;
    let kind = Kind::from_bits((first >> KEY_LENGTH_BITS) as u8);
    Some(Entry { key, kind, stamp: u64::from_le_bytes(*stamp), row })
}

impl Serialize for Packed {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let entries = (0..self.len()).map(|index| self.get(index));
        let coded = front_coding::encode(entries, self.bytes.len());
        (self.len(), self.bytes.len(), serde_bytes::Bytes::new(&coded)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Packed {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Packed, D::Error> {
        let (count, bytes, coded) = <(usize, usize, &[u8])>::deserialize(deserializer)?;
        // The sizes are only hints, and a damaged one must not claim much memory.
        let mut packed =
            Builder::with_capacity(count.min(coded.len()), bytes.min(64 * coded.len()));
        front_coding::decode(coded, |entry| packed.push(entry))
            .ok_or_else(|| serde::de::Error::custom("malformed entries"))?;
        Ok(packed.finish())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn keys() -> impl Strategy<Value = Vec<u8>> {
        prop::collection::vec(prop_oneof![Just(0), Just(1), Just(255)], 0..9)
    }

    proptest! {
        #[test]
        fn a_search_agrees_with_a_sorted_list(
            prefix in keys(),
            suffixes in prop::collection::btree_set(keys(), 0..60),
            probes in prop::collection::vec((keys(), any::<bool>()), 1..30),
        ) {
            fn entry(key: &[u8]) -> Entry<'_> {
                Entry { key, kind: Kind::Row, stamp: 0, row: &[] }
            }
            let mut sorted: Vec<_> = suffixes.iter().map(|it| [&prefix[..], it].concat()).collect();
            let mut builder = Builder::default();
            sorted.iter().for_each(|key| builder.push(entry(key)));
            let mut packed = builder.finish();
            for (suffix, has_prefix) in probes {
                let key = if has_prefix { [&prefix[..], &suffix].concat() } else { suffix };
                assert_eq!(packed.search(&key), sorted.binary_search(&key));
                if let Err(index) = packed.search(&key) {
                    packed.insert(index, entry(&key));
                    sorted.insert(index, key);
                }
            }
            assert!(sorted.iter().enumerate().all(|(index, key)| packed.search(key) == Ok(index)));
        }
    }
}
