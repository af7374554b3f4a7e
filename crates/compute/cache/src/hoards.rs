//! Letting a transaction's reads pass over its own locks.
//!
//! A batch may lock any number of new keys on one page, which has no rows yet by which to split. Each of its reads there must
//! find the other writers in its range. So the page lists the few keys that others have to do with.
//!
//! **Invariant.** A hoard lists every key of its page that another transaction holds for writing, or waits for.

use tidepool_base::{Key, KeyMap, TransactionId};

use crate::row_locks::RowLocks;

/// Fewer locks than this are simply walked.
const LEAST_LOCKS: usize = 64;
const MOST_HOARDS: usize = 8;

#[derive(Debug, Default)]
pub struct Hoards(Vec<Hoard>);

#[derive(Debug)]
struct Hoard {
    transaction: TransactionId,
    keys_of_others: KeyMap<()>,
}

impl Hoards {
    pub fn keys_of_others(&self, transaction: TransactionId) -> Option<&KeyMap<()>> {
        Some(&self.0.iter().find(|it| it.transaction == transaction)?.keys_of_others)
    }

    /// For a read that has walked past so many of its own locks.
    pub fn note_walk(&mut self, transaction: TransactionId, locks: usize, rows: &KeyMap<RowLocks>) {
        if locks < LEAST_LOCKS || self.keys_of_others(transaction).is_some() {
            return;
        }
        let is_shared = |row: &RowLocks| {
            !row.waiters.is_empty()
                || !row.bookings.is_empty()
                || row.holders.iter().any(|it| it.transaction != transaction)
        };
        let mut keys_of_others = KeyMap::default();
        for (key, _) in rows.iter().filter(|(_, row)| is_shared(row)) {
            keys_of_others.get_or_insert_with(key, || ());
        }
        self.0.truncate(MOST_HOARDS - 1);
        self.0.insert(0, Hoard { transaction, keys_of_others });
    }

    /// Comes before a transaction is granted a key, or waits for it.
    #[inline]
    pub fn note_request(&mut self, transaction: TransactionId, key: &Key) {
        for hoard in self.0.iter_mut().filter(|it| it.transaction != transaction) {
            hoard.keys_of_others.get_or_insert_with(key, || ());
        }
    }

    /// For a key that has become free, on a page where so many others are not.
    #[inline]
    pub fn note_free(&mut self, key: &Key, locked_keys: usize) {
        self.0.retain_mut(|hoard| {
            hoard.keys_of_others.remove(key);
            locked_keys >= LEAST_LOCKS
        });
    }
}
