//! What operators keep rows in.
//!
//! Rows lie end to end in one vector, so that a million of them are freed in one step and not a
//! million: nothing may hold the thread for long.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;
use tidepool_types::{Result, Value};

use super::budget::Reservation;

/// About how much memory some values hold.
pub fn weigh(values: &[Value]) -> usize {
    values.iter().map(Value::size_bytes).sum()
}

/// Rows of one width, counted against the budget.
pub struct Rows {
    width: usize,
    count: usize,
    values: Vec<Value>,
    memory: Reservation,
}

impl Rows {
    pub fn new(width: usize, memory: Reservation) -> Rows {
        Rows { width, count: 0, values: Vec::new(), memory }
    }

    pub fn len(&self) -> usize {
        self.count
    }

    pub fn push(&mut self, row: impl IntoIterator<Item = Value>) -> Result<()> {
        let start = self.values.len();
        self.values.extend(row);
        assert_eq!(self.values.len(), start + self.width);
        self.count += 1;
        self.memory.add_values(&self.values[start..])
    }

    pub fn row(&self, index: usize) -> &[Value] {
        &self.values[index * self.width..][..self.width]
    }

    pub fn rows(&self, part: std::ops::Range<usize>) -> &[Value] {
        &self.values[part.start * self.width..part.end * self.width]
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
}

/// Numbers distinct keys from zero, in the order in which they first come. NULL equals NULL.
pub struct KeyTable {
    width: usize,
    keys: Vec<Value>,
    /// Each key's hash and number.
    numbers: HashTable<(u64, usize)>,
}

impl KeyTable {
    pub fn new(width: usize) -> KeyTable {
        KeyTable { width, keys: Vec::new(), numbers: HashTable::new() }
    }

    pub fn len(&self) -> usize {
        self.numbers.len()
    }

    pub fn key(&self, number: usize) -> &[Value] {
        &self.keys[number * self.width..][..self.width]
    }

    pub fn into_keys(self) -> Vec<Value> {
        self.keys
    }

    pub fn find(&self, key: &[Value]) -> Option<usize> {
        self.find_hashed(FxBuildHasher.hash_one(key), key)
    }

    fn find_hashed(&self, hash: u64, key: &[Value]) -> Option<usize> {
        self.numbers.find(hash, |known| known.0 == hash && self.key(known.1) == key).map(|it| it.1)
    }

    /// The key's number, and whether it is new.
    pub fn intern(&mut self, key: &[Value]) -> (usize, bool) {
        debug_assert_eq!(key.len(), self.width);
        let (hash, number) = (FxBuildHasher.hash_one(key), self.len());
        if let Some(known) = self.find_hashed(hash, key) {
            return (known, false);
        }
        self.keys.extend_from_slice(key);
        self.numbers.insert_unique(hash, (hash, number), |known| known.0);
        (number, true)
    }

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
