//! What operators keep rows in, and the budget that bounds it.
//!
//! Rows lie end to end in one vector, so that a million of them are freed in one step and not a
//! million: nothing may hold the thread for long.

use std::cell::Cell;
use std::hash::BuildHasher;
use std::rc::Rc;

use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;
use tidepool_types::{Result, SqlError, Value, sql_error};

pub struct Budget {
    limit_bytes: usize,
    used_bytes: Cell<usize>,
}

/// A share of a statement's budget, given back when it is dropped.
pub struct Reservation {
    budget: Rc<Budget>,
    bytes: usize,
}

impl Budget {
    pub fn new(limit_bytes: usize) -> Rc<Budget> {
        Rc::new(Budget { limit_bytes, used_bytes: Cell::new(0) })
    }
}

impl Reservation {
    pub fn new(budget: Rc<Budget>) -> Reservation {
        Reservation { budget, bytes: 0 }
    }

    pub fn add(&mut self, bytes: usize) -> Result<()> {
        let Budget { limit_bytes, used_bytes } = &*self.budget;
        self.bytes += bytes;
        used_bytes.set(used_bytes.get() + bytes);
        if used_bytes.get() > *limit_bytes { Err(out_of_memory(*limit_bytes)) } else { Ok(()) }
    }

    /// Counts a row, and the word or two that refer to it.
    pub fn add_values(&mut self, values: &[Value]) -> Result<()> {
        self.add(16 + values.iter().map(Value::size_bytes).sum::<usize>())
    }

    pub fn release(&mut self) {
        let used = &self.budget.used_bytes;
        used.set(used.get() - std::mem::take(&mut self.bytes));
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.release();
    }
}

pub fn out_of_memory(limit_bytes: usize) -> SqlError {
    sql_error!(OUT_OF_MEMORY, "out of memory")
        .with_detail(format!("A statement may hold at most {} kB of rows.", limit_bytes >> 10))
        .with_hint(
            "Raise work_mem, or add an index that gives the order or the join that it needs.",
        )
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
