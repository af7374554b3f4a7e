//! The empty leaves that this shard may skip without asking (`queue.rs`).

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tidepool_base::{Key, KeyRange, PageId, TreeId};

/// A node may forget a vacancy at any time, and beyond this many it does.
const MAX_VACANCIES: usize = 16_384;

/// The leaves that this node knows to have no rows.
#[derive(Default)]
pub struct Vacancies {
    /// Where each ends, by where it starts.
    ranges: BTreeMap<(TreeId, Key), Key>,
    starts: FxHashMap<PageId, Key>,
}

impl Vacancies {
    pub fn insert(&mut self, page: PageId, KeyRange { start, end }: KeyRange) {
        if let Some(end) = end.filter(|_| self.starts.len() < MAX_VACANCIES) {
            self.starts.insert(page, start.clone());
            self.ranges.insert((page.tree, start), end);
        }
    }

    pub fn remove(&mut self, page: PageId) {
        if let Some(start) = self.starts.remove(&page) {
            self.ranges.remove(&(page.tree, start));
        }
    }

    /// The first key from `key` on that may have a row, unless that is `key` itself.
    pub fn skip(&self, tree: TreeId, key: &Key) -> Option<Key> {
        let (first, end) = self.ranges.range(..=(tree, key.clone())).next_back()?;
        if first.0 != tree || end <= key {
            return None;
        }
        let mut reached = end;
        for ((of, start), end) in self.ranges.range(first..).skip(1) {
            if *of != tree || start > reached {
                break;
            }
            reached = reached.max(end);
        }
        Some(reached.clone())
    }
}
