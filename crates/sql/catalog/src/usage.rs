//! How much each table and index has been used since the process started, for `pg_stat_all_tables` and its kin.
//!
//! Each thread counts by itself, and only a reader of the counts ever competes for its lock. Attempts that fail or run again count too,
//! but for the writes of dry runs.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tidepool_txn::Transaction;

use crate::{Event, ObjectId, Table};

/// Dropped relations are never taken out, so a thread that has met so many starts afresh.
const MOST_RELATIONS: usize = 1 << 17;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RelationUsage {
    /// For a table, those that use no key.
    pub scans: u64,
    pub rows_read: u64,
    pub inserted: u64,
    pub updated: u64,
    pub deleted: u64,
}

type Counts = Arc<Mutex<FxHashMap<ObjectId, RelationUsage>>>;

static ALL: Mutex<Vec<Counts>> = Mutex::new(Vec::new());

thread_local! {
    static OWN: Counts = {
        let counts = Counts::default();
        ALL.lock().push(counts.clone());
        counts
    };
}

/// Those of all threads.
pub fn read() -> Vec<(ObjectId, RelationUsage)> {
    let all = ALL.lock().clone();
    sum(all.iter().flat_map(|it| it.lock().clone()))
}

pub fn reset() {
    ALL.lock().iter().for_each(|it| it.lock().clear());
}

/// One for each relation.
pub fn sum(all: impl Iterator<Item = (ObjectId, RelationUsage)>) -> Vec<(ObjectId, RelationUsage)> {
    let mut sums = std::collections::BTreeMap::<_, RelationUsage>::new();
    for (id, RelationUsage { scans, rows_read, inserted, updated, deleted }) in all {
        let sum = sums.entry(id).or_default();
        sum.scans += scans;
        sum.rows_read += rows_read;
        sum.inserted += inserted;
        sum.updated += updated;
        sum.deleted += deleted;
    }
    sums.into_iter().collect()
}

#[inline]
fn count(id: ObjectId, change: impl FnOnce(&mut RelationUsage)) {
    OWN.with(|own| {
        let own = &mut *own.lock();
        if own.len() >= MOST_RELATIONS {
            own.clear();
        }
        change(own.entry(id).or_default());
    });
}

#[inline]
pub fn count_write(transaction: &Transaction, table: &Table, event: Event) {
    if !table.is_temporary() && transaction.counts_write() {
        count(table.id, |it| match event {
            Event::Insert => it.inserted += 1,
            Event::Delete => it.deleted += 1,
            _ => it.updated += 1,
        });
    }
}

/// What a read is counted for, if for anything.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Path {
    relation: Option<ObjectId>,
}

impl Path {
    /// By an index, or else by the primary key.
    #[inline]
    pub fn by_key(table: &Table, index: Option<usize>) -> Path {
        let key =
            index.map(|at| table.indexes[at].id).or(table.primary_key.as_ref().map(|it| it.id));
        Path { relation: Some(key.unwrap_or(table.id)).filter(|_| !table.is_temporary()) }
    }

    pub fn whole(table: &Table) -> Path {
        Path { relation: Some(table.id).filter(|_| !table.is_temporary()) }
    }

    #[inline]
    pub fn count(self, scans: usize, rows: usize) {
        if let Some(id) = self.relation.filter(|_| scans + rows > 0) {
            count(id, |it| {
                it.scans += scans as u64;
                it.rows_read += rows as u64;
            });
        }
    }
}
