//! A keeper's pending writes of one tree, in the order of their keys.

use std::cmp::Ordering;
use std::ops::Range;

use tidepool_base::{Key, KeyRange};

use super::writes::{PendingWrite, PendingWrites};

const PREFIX_BYTES: usize = 16;
/// An answer goes in parts of about this size, so that it holds up no link.
const PART_BYTES: usize = 256 << 10;

/// Most comparisons need only this, and so miss no cache.
struct Slot {
    prefix: [u64; 2],
    key_bytes: u16,
    is_taken: bool,
    offset: u32,
}

#[derive(Default)]
pub struct Kept {
    bytes: Vec<u8>,
    slots: Vec<Slot>,
    is_sorted: bool,
    taken: usize,
}

impl Kept {
    pub fn add(&mut self, writes: &PendingWrites) {
        let mut rest = &writes.0[..];
        while !rest.is_empty() {
            let offset = self.bytes.len() + writes.0.len() - rest.len();
            let write;
            (write, rest) = PendingWrite::first_of(rest);
            self.slots.push(Slot {
                prefix: prefix_of(write.key),
                key_bytes: write.key.len().try_into().unwrap_or(u16::MAX),
                is_taken: false,
                offset: offset.try_into().expect("a keeper's budget is far smaller"),
            });
        }
        self.bytes.extend_from_slice(&writes.0);
        self.is_sorted = false;
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.len() + self.slots.len() * size_of::<Slot>()
    }

    pub fn left(&self) -> usize {
        self.slots.len() - self.taken
    }

    fn sort(&mut self) {
        if !std::mem::replace(&mut self.is_sorted, true) {
            let key = |slot: &Slot| write_at(&self.bytes, slot).key;
            self.slots.sort_unstable_by(|one, other| match one.prefix.cmp(&other.prefix) {
                Ordering::Equal
                    if usize::from(one.key_bytes.min(other.key_bytes)) > PREFIX_BYTES =>
                {
                    key(one).cmp(key(other))
                }
                order => order.then(one.key_bytes.cmp(&other.key_bytes)),
            });
        }
    }

    /// All its keys lie in this.
    pub fn span(&mut self) -> KeyRange {
        self.sort();
        let key = |place: usize| Key::from(write_at(&self.bytes, &self.slots[place]).key);
        KeyRange { start: key(0), end: Some(key(self.slots.len() - 1).successor()) }
    }

    /// They stay as they are until more writes are added.
    pub fn places(&mut self, range: &KeyRange) -> Range<usize> {
        self.sort();
        let place = |key: &[u8]| {
            let prefix = prefix_of(key);
            self.slots.partition_point(|slot| {
                slot.prefix
                    .cmp(&prefix)
                    .then_with(|| write_at(&self.bytes, slot).key.cmp(key))
                    .is_lt()
            })
        };
        let start = place(&range.start);
        start..range.end.as_deref().map_or(self.slots.len(), place).max(start)
    }

    /// Those that no page is known to have.
    pub fn within(&mut self, range: &KeyRange) -> Vec<PendingWrites> {
        let (places, mut parts) = (self.places(range), Vec::<Vec<u8>>::new());
        for slot in self.slots[places].iter().filter(|slot| !slot.is_taken) {
            if parts.last().is_none_or(|part| part.len() >= PART_BYTES) {
                parts.push(Vec::new());
            }
            write_at(&self.bytes, slot).append_to(parts.last_mut().expect("there is one"));
        }
        parts.into_iter().map(|part| PendingWrites(part.into())).collect()
    }

    pub fn note_taken(&mut self, range: &KeyRange) {
        let places = self.places(range);
        for slot in &mut self.slots[places] {
            self.taken += usize::from(!std::mem::replace(&mut slot.is_taken, true));
        }
    }

    /// Drops the places that are taken from the start of `places`, and returns the key of the next.
    pub fn next_key(&self, places: &mut Range<usize>) -> Option<Key> {
        places.start = places.clone().find(|&place| !self.slots[place].is_taken)?;
        Some(write_at(&self.bytes, &self.slots[places.start]).key.into())
    }

    /// With those that are taken, which may be installed again.
    pub fn into_writes(self) -> PendingWrites {
        PendingWrites(self.bytes.into())
    }
}

fn write_at<'a>(bytes: &'a [u8], slot: &Slot) -> PendingWrite<'a> {
    PendingWrite::first_of(&bytes[slot.offset as usize..]).0
}

#[inline]
fn prefix_of(key: &[u8]) -> [u64; 2] {
    let (mut padded, length) = ([0; PREFIX_BYTES], key.len().min(PREFIX_BYTES));
    padded[..length].copy_from_slice(&key[..length]);
    let number = u128::from_be_bytes(padded);
    [(number >> 64) as u64, number as u64]
}

#[cfg(test)]
mod tests {
    use tidepool_base::Timestamp;

    use super::*;

    #[test]
    fn a_range_has_just_its_keys_though_they_differ_only_in_zeros_or_beyond_the_prefix() {
        let stems = [0, 1, 15, 16, 17, 40].map(|length| vec![0; length]);
        let ends = [&[][..], &[0], &[1], &[0, 2]];
        let mut keys =
            Vec::from_iter(stems.iter().rev().flat_map(|it| ends.map(|end| [it, end].concat())));
        let (mut kept, mut bytes) = (Kept::default(), Vec::new());
        for key in &keys {
            PendingWrite { key, timestamp: Timestamp(1), change: &[] }.append_to(&mut bytes);
        }
        kept.add(&PendingWrites(bytes.into()));
        keys.sort();
        assert!(keys.iter().all(|key| kept.span().contains(key)));

        let found = |kept: &mut Kept, range: &KeyRange| {
            let parts = kept.within(range);
            Vec::from_iter(parts.iter().flat_map(|it| it.iter()).map(|it| it.key.to_vec()))
        };
        let range =
            |start: &[u8], end: &[u8]| KeyRange { start: start.into(), end: Some(end.into()) };
        for range in keys.iter().flat_map(|start| keys.iter().map(|end| range(start, end))) {
            let expected = keys.iter().filter(|key| range.contains(key));
            assert!(found(&mut kept, &range).iter().eq(expected), "{range:?}");
        }
        let taken = range(&keys[3], &keys[11]);
        (0..2).for_each(|_| kept.note_taken(&taken));
        keys.retain(|key| !taken.contains(key));
        assert_eq!((kept.left(), found(&mut kept, &KeyRange::default())), (keys.len(), keys));
    }
}
