//! The rows that lost commits replace. A log has neither the old row nor an increment's new one.

use std::collections::BTreeMap;

use tidepool_base::{Change, Edit, Key, Row, TreeId, is_intent};
use tidepool_txn::RowKey;

use super::MOST_HELD_BYTES;

const BYTES_PER_KEY: usize = 128;

/// All that is wanted must be named before the first write. Beyond its room, it forgets the largest tree.
#[derive(Default)]
pub(super) struct Images {
    trees: BTreeMap<TreeId, Tree>,
    bytes: usize,
}

#[derive(Default)]
struct Tree {
    rows: BTreeMap<Key, Option<Row>>,
    is_whole: bool,
    bytes: usize,
}

impl Images {
    pub fn want_tree(&mut self, tree: TreeId) {
        self.trees.entry(tree).or_default().is_whole = true;
    }

    pub fn want_row(&mut self, at: &RowKey) {
        if !self.trees.entry(at.tree).or_default().is_whole {
            self.set(at, None);
        }
    }

    /// `None` if it is not known.
    pub fn row(&self, at: &RowKey) -> Option<Option<&Row>> {
        let tree = self.trees.get(&at.tree)?;
        tree.rows.get(&at.key).map(Option::as_ref).or(tree.is_whole.then_some(None))
    }

    pub fn all_of(&self, tree: TreeId) -> Option<impl Iterator<Item = (&Key, &Row)>> {
        let rows = &self.trees.get(&tree).filter(|it| it.is_whole)?.rows;
        Some(rows.iter().filter_map(|(key, row)| Some((key, row.as_ref()?))))
    }

    /// An intent changes no row.
    pub fn apply(&mut self, at: &RowKey, change: &Change) {
        let Some(old) = self.row(at) else { return };
        match change {
            Change::Put(row) if is_intent(row) => {}
            Change::Put(row) => self.set(at, Some(row.clone())),
            Change::Delete => self.set(at, None),
            Change::Edit(edits) => match old.and_then(|old| Edit::apply_all(edits, old)) {
                None => self.forget(at.tree),
                row => self.set(at, row),
            },
        }
    }

    pub fn forget(&mut self, tree: TreeId) {
        self.bytes -= self.trees.remove(&tree).map_or(0, |it| it.bytes);
    }

    fn set(&mut self, at: &RowKey, row: Option<Row>) {
        let Some(tree) = self.trees.get_mut(&at.tree) else { return };
        let weigh = |row: &Option<Row>| {
            BYTES_PER_KEY + at.key.len() + row.as_ref().map_or(0, |it| it.len())
        };
        let added = weigh(&row);
        let removed = tree.rows.insert(at.key.clone(), row).as_ref().map_or(0, weigh);
        (tree.bytes, self.bytes) = (tree.bytes + added - removed, self.bytes + added - removed);
        if self.bytes > MOST_HELD_BYTES
            && let Some((&largest, _)) = self.trees.iter().max_by_key(|it| it.1.bytes)
        {
            self.forget(largest);
        }
    }
}
