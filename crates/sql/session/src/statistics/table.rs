//! What each kind of statement has cost, as one thread counts it and as a cluster sums it up.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tidepool_catalog::ObjectId;

use super::text;

/// A thread keeps about this many, besides those of the statements that are prepared.
const MAX_ENTRIES: usize = 2000;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub calls: u64,
    pub rows: u64,
    pub total_micros: u64,
    pub least_micros: u64,
    pub most_micros: u64,
    squares: f64,
}

impl Usage {
    pub(crate) fn of_call(micros: u64, rows: u64) -> Usage {
        let (total_micros, least_micros, most_micros) = (micros, micros, micros);
        let squares = (micros as f64).powi(2);
        Usage { calls: 1, rows, total_micros, least_micros, most_micros, squares }
    }

    pub(crate) fn add(&mut self, other: &Usage) {
        if other.calls > 0 && (self.calls == 0 || other.least_micros < self.least_micros) {
            self.least_micros = other.least_micros;
        }
        self.most_micros = self.most_micros.max(other.most_micros);
        self.calls += other.calls;
        self.rows += other.rows;
        self.total_micros += other.total_micros;
        self.squares += other.squares;
    }

    pub fn mean_micros(&self) -> f64 {
        self.total_micros as f64 / self.calls as f64
    }

    pub fn deviation_micros(&self) -> f64 {
        (self.squares / self.calls as f64 - self.mean_micros().powi(2)).max(0.0).sqrt()
    }
}

/// A row of `pg_stat_statements`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatementUsage {
    pub role: ObjectId,
    pub database: ObjectId,
    pub query_id: i64,
    pub query: String,
    pub usage: Usage,
}

impl StatementUsage {
    /// One for each role, database and query, the costliest first.
    pub fn sum(all: impl IntoIterator<Item = StatementUsage>) -> Vec<StatementUsage> {
        let mut sums = FxHashMap::<_, StatementUsage>::default();
        for each in all {
            let sum = sums.entry((each.role, each.database, each.query_id));
            sum.and_modify(|sum| sum.usage.add(&each.usage)).or_insert(each);
        }
        let mut sums: Vec<_> = sums.into_values().filter(|it| it.usage.calls > 0).collect();
        sums.sort_by_key(|it| std::cmp::Reverse(it.usage.total_micros));
        sums
    }
}

/// A role, and the database that it works in.
pub(crate) type Caller = (ObjectId, ObjectId);

/// A prepared statement keeps hold of its entry, so counting a call takes no lookup. Only a reader of
/// the statistics ever competes for the lock.
pub(crate) struct Entry {
    pub caller: Caller,
    pub query_id: i64,
    pub query: String,
    pub usage: Mutex<Usage>,
}

/// One thread's entries.
#[derive(Default)]
pub(crate) struct Table(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    by_key: FxHashMap<(Caller, i64), Arc<Entry>>,
    /// How many the last eviction had to leave.
    held: usize,
}

impl Table {
    pub(crate) fn entry(&self, caller: Caller, statement: &str) -> Arc<Entry> {
        let (query_id, entries) = (text::query_id(statement), &mut *self.0.lock());
        if entries.by_key.len() >= MAX_ENTRIES + entries.held {
            entries.evict();
        }
        let new = || {
            let query = text::normalize(statement);
            Arc::new(Entry { caller, query_id, query, usage: Mutex::default() })
        };
        entries.by_key.entry((caller, query_id)).or_insert_with(new).clone()
    }

    pub fn read(&self) -> Vec<StatementUsage> {
        let entries: Vec<_> = self.0.lock().by_key.values().cloned().collect();
        let read = |entry: Arc<Entry>| {
            let Entry { caller: (role, database), query_id, ref query, ref usage } = *entry;
            StatementUsage { role, database, query_id, query: query.clone(), usage: *usage.lock() }
        };
        entries.into_iter().map(read).collect()
    }

    pub fn reset(&self) {
        self.0.lock().by_key.values().for_each(|entry| *entry.usage.lock() = Usage::default());
    }
}

impl Entries {
    /// Drops the cheapest quarter of those that no prepared statement holds.
    fn evict(&mut self) {
        let free = self.by_key.iter().filter(|(_, entry)| Arc::strong_count(entry) == 1);
        let mut free: Vec<_> = free.map(|(&key, it)| (it.usage.lock().total_micros, key)).collect();
        self.held = self.by_key.len() - free.len();
        free.sort_unstable();
        free[..free.len() / 4].iter().for_each(|(_, key)| drop(self.by_key.remove(key)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_cheap_statements_leaves_the_costly_one() {
        let (table, caller) = (Table::default(), (ObjectId::FIRST_ROLE, ObjectId::FIRST_DATABASE));
        table.entry(caller, "SELECT costly").usage.lock().add(&Usage::of_call(9000, 1));
        for number in 0..5 * MAX_ENTRIES {
            table
                .entry(caller, &format!("SELECT c{number}"))
                .usage
                .lock()
                .add(&Usage::of_call(5, 1));
        }
        let all = StatementUsage::sum(table.read());
        assert!(all.len() <= MAX_ENTRIES);
        assert_eq!(all[0].query, "SELECT costly");
    }
}
