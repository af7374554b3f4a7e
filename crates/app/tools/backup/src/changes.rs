//! The net effect of many commits: one change for each key.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use tidepool_base::{Change, Edit};
use tidepool_txn::RowKey;

#[derive(Default)]
pub(crate) struct Changes {
    pub by_key: BTreeMap<RowKey, Change>,
    /// Of all that was added, though it may have been merged since.
    pub added_bytes: usize,
}

/// A log adds to a row that is gone, or to a field that is no number.
pub(crate) struct Senseless;

impl Changes {
    pub fn add(&mut self, row: RowKey, change: Change) -> Result<(), Senseless> {
        self.added_bytes += size_bytes(&row, &change);
        match self.by_key.entry(row) {
            Entry::Vacant(entry) => _ = entry.insert(change),
            Entry::Occupied(mut entry) => {
                *entry.get_mut() = combine(entry.get(), change).ok_or(Senseless)?
            }
        }
        Ok(())
    }
}

/// About what it takes in a commit.
pub(crate) fn size_bytes(row: &RowKey, change: &Change) -> usize {
    64 + row.key.len() + if let Change::Put(row) = change { row.len() } else { 0 }
}

/// The one change that does what these two do in turn.
fn combine(earlier: &Change, later: Change) -> Option<Change> {
    let Change::Edit(edits) = later else { return Some(later) };
    match earlier {
        Change::Put(row) => Edit::apply_all(&edits, row).map(Change::Put),
        Change::Delete => None,
        Change::Edit(sums) => {
            let mut sums = sums.clone();
            edits.iter().for_each(|edit| edit.append_to(&mut sums));
            Some(Change::Edit(sums))
        }
    }
}
