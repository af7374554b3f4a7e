//! Guessing where the keys of a tail will go, so that it can be split before they come.

use tidepool_base::Key;

use crate::Page;

/// How far keys rise while they fill one page. The first 16 bytes of a key are read as a number,
/// which suits counters, timestamps and UUIDs that start with the time.
#[derive(Clone, Copy, Debug)]
pub struct Stride {
    width: u128,
    /// No fence needs to be longer than the keys are.
    key_bytes: usize,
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
        number_of(higher).saturating_sub(number_of(lower)) as f64 / self.width as f64
    }
}

impl Page {
    pub fn has_keys(&self) -> bool {
        self.leaf().is_some_and(|leaf| leaf.sizes().next().is_some())
    }

    /// Measured on this leaf's rows. It leaves an eighth of each page free for a wrong guess.
    pub fn stride(&self, page_bytes: usize) -> Option<Stride> {
        let mut rows = self.leaf()?.sizes();
        let (first, ..) = rows.next()?;
        let (last, bytes) = rows.fold((first, 0), |(_, sum), (key, size, _)| (key, sum + size));
        let per_byte = (number_of(last) - number_of(first)).checked_div(bytes as u128)?;
        let width = per_byte.checked_mul((page_bytes - page_bytes / 8) as u128)?;
        (width > 0).then_some(Stride { width, key_bytes: last.len().min(16) })
    }

    /// The lower fences of `count` leaves that follow this one's rows, if its range has room.
    pub fn keys_ahead(&self, stride: Stride, count: usize) -> Option<Vec<Key>> {
        let last = self.leaf()?.sizes().last().map_or(&self.range.start[..], |(key, ..)| key);
        let mut number = number_of(last);
        let mut keys = Vec::with_capacity(count);
        for _ in 0..count {
            number = number.checked_add(stride.width)?;
            keys.push(Key::from(&number.to_be_bytes()[..stride.key_bytes]));
        }
        keys.dedup();
        keys.retain(|key| **key > *last);
        self.range.ends_after(keys.last()?).then_some(keys)
    }
}

fn number_of(key: &[u8]) -> u128 {
    u128::from_be_bytes(std::array::from_fn(|index| key.get(index).copied().unwrap_or(0)))
}
