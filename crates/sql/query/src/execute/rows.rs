//! What operators keep rows in.
//!
//! Rows lie end to end in one vector, so that a million of them are freed in one step and not a
//! million: nothing may hold the thread for long.

use std::hash::{Hash, Hasher};

use hashbrown::HashTable;
use rustc_hash::FxHasher;
use tidepool_types::{Result, Value};

use super::budget::Reservation;

/// A buffer up to this size is kept for an operator's next pass.
const MAX_KEPT_BYTES: usize = 4 << 10;

/// About how much memory some values hold.
pub fn weigh(values: &[Value]) -> usize {
    values.iter().map(Value::size_bytes).sum()
}

/// Empties a buffer, and frees it if it is large.
#[inline]
pub fn recycle<T>(buffer: &mut Vec<T>) {
    buffer.clear();
    if buffer.capacity() * size_of::<T>() > MAX_KEPT_BYTES {
        *buffer = Vec::new();
    }
}

/// Lets go of the values in a buffer of a fixed length.
#[inline]
pub fn blank(values: &mut [Value]) {
    values.iter_mut().for_each(|value| value.set(Value::Null));
}

/// Rows of one width, counted against the budget.
pub struct Rows {
    width: usize,
    count: usize,
    values: Vec<Value>,
    pub memory: Reservation,
}

impl Rows {
    pub fn new(width: usize, memory: Reservation) -> Rows {
        Rows { width, count: 0, values: Vec::new(), memory }
    }

    pub fn len(&self) -> usize {
        self.count
    }

    #[inline]
    pub fn push(&mut self, row: impl IntoIterator<Item = Value>) -> Result<()> {
        let start = self.values.len();
        self.values.extend(row);
        assert_eq!(self.values.len(), start + self.width);
        self.count += 1;
        self.memory.add_values(&self.values[start..])
    }

    #[inline]
    pub fn row(&self, index: usize) -> &[Value] {
        &self.values[index * self.width..][..self.width]
    }

    pub fn values(&self) -> &[Value] {
        &self.values
    }

    pub fn width(&self) -> usize {
        self.width
    }

    pub fn size_bytes(&self) -> usize {
        self.memory.bytes()
    }

    pub fn is_crowded(&self) -> bool {
        self.memory.is_crowded()
    }

    pub fn clear(&mut self) {
        self.count = 0;
        self.values.clear();
        self.memory.release();
    }

    pub fn recycle(&mut self) {
        self.clear();
        recycle(&mut self.values);
    }
}

/// Numbers distinct keys from zero, in the order in which they first come. NULL equals NULL.
pub struct KeyTable {
    width: usize,
    keys: Vec<Value>,
    entries: HashTable<Entry>,
}

struct Entry {
    hash: u64,
    number: u32,
    /// The key is one integer, and no other has its hash. So finding it takes no look at `keys`.
    is_exact: bool,
}

impl KeyTable {
    pub fn new(width: usize) -> KeyTable {
        KeyTable { width, keys: Vec::new(), entries: HashTable::new() }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn width(&self) -> usize {
        self.width
    }

    #[inline]
    pub fn key(&self, number: usize) -> &[Value] {
        &self.keys[number * self.width..][..self.width]
    }

    pub fn into_keys(self) -> Vec<Value> {
        self.keys
    }

    pub fn size_bytes(&self) -> usize {
        weigh(&self.keys)
    }

    pub fn clear(&mut self) {
        self.keys.clear();
        self.entries.clear();
    }

    pub fn recycle(&mut self) {
        recycle(&mut self.keys);
        match self.entries.capacity() * size_of::<Entry>() > MAX_KEPT_BYTES {
            true => self.entries = HashTable::new(),
            false => self.entries.clear(),
        }
    }

    #[inline]
    pub fn find(&self, key: &[Value]) -> Option<usize> {
        self.find_hashed(hash_of(key), key)
    }

    #[inline]
    fn find_hashed(&self, (hash, is_exact): (u64, bool), key: &[Value]) -> Option<usize> {
        let is_it = |known: &Entry| {
            known.hash == hash
                && (is_exact && known.is_exact || self.key(known.number as usize) == key)
        };
        self.entries.find(hash, is_it).map(|entry| entry.number as usize)
    }

    /// The key's number, and whether it is new.
    #[inline]
    pub fn intern(&mut self, key: &[Value]) -> (usize, bool) {
        debug_assert_eq!(key.len(), self.width);
        let hash = hash_of(key);
        self.find_hashed(hash, key).map_or_else(|| (self.add(hash, key), true), |it| (it, false))
    }

    fn add(&mut self, (hash, is_exact): (u64, bool), key: &[Value]) -> usize {
        let number = u32::try_from(self.len()).expect("a node's memory holds fewer keys");
        self.keys.extend(key.iter().map(Value::copied));
        self.entries.insert_unique(hash, Entry { hash, number, is_exact }, |known| known.hash);
        number as usize
    }

    #[inline]
    pub fn intern_within(
        &mut self,
        key: &[Value],
        memory: &mut Reservation,
    ) -> Result<(usize, bool)> {
        let (number, is_new) = self.intern(key);
        if is_new {
            memory.add_values(key)?;
        }
        Ok((number, is_new))
    }
}

/// With whether it is [exact](Entry::is_exact).
#[inline]
fn hash_of(key: &[Value]) -> (u64, bool) {
    // Each step can be undone, so no two numbers have one hash.
    let spread = |bits: u64| {
        let bits = (bits ^ bits >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        bits ^ bits >> 32
    };
    match key {
        [Value::Int(number)] => (spread(*number as u64), true),
        [Value::Object(object)] => (spread(object.oid.into()), true),
        _ => {
            let mut hasher = FxHasher::default();
            key.iter().for_each(|value| value.hash(&mut hasher));
            (spread(hasher.finish()), false)
        }
    }
}
