//! Guessing where the keys of a tail will go, so that it can be split before they come.

use tidepool_base::Key;

use crate::Page;

/// How far keys rise while they fill one page. The first 16 bytes of a key are read as a number,
/// which suits counters, timestamps and UUIDs that start with the time. An integer's key grows by a byte at 256, 65,536
/// and so on, which would be a jump. So a key that starts with a positive integer is read as if that had all eight.
#[derive(Clone, Copy, Debug)]
pub struct Stride {
    width: u128,
    /// No fence needs to be longer than the keys are.
    key_bytes: usize,
    is_of_integers: bool,
}

impl Stride {
    /// `measured`, unless that is so far off that one odd leaf may be to blame.
    pub fn toward(self, measured: Stride) -> Stride {
        let width = measured.width.clamp(self.width.div_ceil(4), self.width.saturating_mul(2));
        Stride { width, ..measured }
    }

    pub fn ratio_to(self, other: Stride) -> f64 {
        self.width as f64 / other.width as f64
    }

    pub fn leaves_between(self, lower: &[u8], higher: &[u8]) -> f64 {
        self.number_of(higher).saturating_sub(self.number_of(lower)) as f64 / self.width as f64
    }

    fn number_of(self, key: &[u8]) -> u128 {
        match integer_bytes(key).filter(|_| self.is_of_integers) {
            Some(length) => number_of(&key[1..]) >> (8 * (8 - length)),
            None => number_of(key),
        }
    }

    fn key_of(self, number: u128) -> Key {
        let bytes = &number.to_be_bytes()[..self.key_bytes];
        if !self.is_of_integers {
            return Key::from(bytes);
        }
        let mut key = Key::of_integer((number >> 64) as i64);
        bytes[8..].iter().for_each(|&byte| key.push(byte));
        key
    }
}

impl Page {
    pub fn has_keys(&self) -> bool {
        self.leaf().is_some_and(|leaf| leaf.sizes().next().is_some())
    }

    /// A leaf's, in order.
    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        self.leaf().into_iter().flat_map(|leaf| leaf.sizes().map(|(key, ..)| key))
    }

    /// Measured on this leaf's rows. It leaves an eighth of each page free for a wrong guess.
    pub fn stride(&self, page_bytes: usize) -> Option<Stride> {
        let mut rows = self.leaf()?.sizes();
        let (first, ..) = rows.next()?;
        let (last, bytes) = rows.fold((first, 0), |(_, sum), (key, size, _)| (key, sum + size));
        let length = integer_bytes(first).and(integer_bytes(last));
        let key_bytes = length.map_or(last.len(), |length| last.len() + 7 - length).min(16);
        let stride = Stride { width: 0, key_bytes, is_of_integers: length.is_some() };
        let rise = stride.number_of(last).checked_sub(stride.number_of(first))?;
        let per_byte = rise.checked_div(bytes as u128)?;
        let width = per_byte.checked_mul((page_bytes - page_bytes / 8) as u128)?;
        (width > 0).then_some(Stride { width, ..stride })
    }

    /// The lower fences of `count` leaves that follow this one's rows, if its range has room.
    pub fn keys_ahead(&self, stride: Stride, count: usize) -> Option<Vec<Key>> {
        let last = self.leaf()?.sizes().last().map_or(&self.range.start[..], |(key, ..)| key);
        let mut number = stride.number_of(last);
        let mut keys = Vec::with_capacity(count);
        for _ in 0..count {
            number = number.checked_add(stride.width)?;
            keys.push(stride.key_of(number));
        }
        keys.dedup();
        keys.retain(|key| **key > *last);
        (keys.is_sorted() && self.range.ends_after(keys.last()?)).then_some(keys)
    }
}

/// If the key may start with a positive integer: its length, without the byte that says so ([`Key::push_integer`]).
fn integer_bytes(key: &[u8]) -> Option<usize> {
    let length = usize::from(key.first()?.checked_sub(0x80)?);
    ((1..=8).contains(&length) && key.len() > length).then_some(length)
}

fn number_of(key: &[u8]) -> u128 {
    u128::from_be_bytes(std::array::from_fn(|index| key.get(index).copied().unwrap_or(0)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fences_stay_even_where_an_integer_gains_a_byte() {
        let stride = Stride { width: 300 << 64, key_bytes: 8, is_of_integers: true };
        for before in [100, 65_400, (1 << 24) - 1, (1 << 32) - 299] {
            let (lower, higher) = (Key::of_integer(before), Key::of_integer(before + 300));
            assert_eq!(stride.key_of(stride.number_of(&lower) + stride.width), higher);
            assert_eq!(stride.leaves_between(&lower, &higher), 1.0);
        }
    }
}
