//! Which of the first site's trees a copy needs.
//!
//! Those that the catalog or a prepared transaction names, and those that a later commit may name: the ones that are listed
//! while a load fills them, and the ones that a big transaction has spilled to. A tree is freed once it
//! is none of these. The first site never takes such a tree up again, so no later turn writes to it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidepool_base::{Change, Key, TreeId};
use tidepool_catalog::{CATALOG_TREES, GARBAGE, OBJECTS, listed_tree, trees_named_by};
use tidepool_txn::prepared::Heading;
use tidepool_txn::{RowKey, noted_tree};

use crate::Error;

/// The first site's list of unnamed trees. A standby's own list is for its own garbage.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Listed {
    /// Being filled, or dropped and not yet freed.
    unkept: BTreeSet<TreeId>,
    /// Their rows are not copied.
    temporary: BTreeSet<TreeId>,
}

#[derive(Clone, Default)]
pub(crate) struct Trees {
    by_object: BTreeMap<Key, Vec<TreeId>>,
    named: BTreeSet<TreeId>,
    /// By the key of each prepared transaction that has made any.
    prepared: BTreeMap<Key, Vec<TreeId>>,
    pub listed: Listed,
    /// The keys of the notes that say where intents are.
    spilled: BTreeMap<TreeId, BTreeSet<Key>>,
}

impl Trees {
    pub fn is_named(&self, tree: TreeId) -> bool {
        CATALOG_TREES.contains(&tree)
            || self.named.contains(&tree)
            || self.prepared.values().any(|trees| trees.contains(&tree))
    }

    pub fn is_kept(&self, tree: TreeId) -> bool {
        self.is_alive(tree) && !self.listed.temporary.contains(&tree)
    }

    /// Only a tree that has lost its name, or never gets one, has increments while it has none. It
    /// may be half read, and lack their rows.
    pub fn keeps(&self, row: &RowKey, change: &Change) -> bool {
        match change {
            Change::Edit(_) => self.is_named(row.tree),
            Change::Put(_) | Change::Delete => self.is_kept(row.tree),
        }
    }

    fn is_alive(&self, tree: TreeId) -> bool {
        self.is_named(tree)
            || self.listed.unkept.contains(&tree)
            || self.listed.temporary.contains(&tree)
            || self.spilled.contains_key(&tree)
    }

    /// Those that are garbage if no more commits come.
    pub fn unnamed(&self) -> BTreeSet<TreeId> {
        let Listed { unkept, temporary } = &self.listed;
        let all = unkept.iter().chain(temporary).chain(self.spilled.keys());
        all.copied().filter(|&tree| !self.is_named(tree)).collect()
    }

    /// Follows the writes of one commit, and returns the trees that can now be freed.
    pub fn follow<'a>(
        &mut self,
        writes: impl Iterator<Item = (&'a RowKey, &'a Change)>,
    ) -> Result<Vec<TreeId>, Error> {
        let (mut loosened, mut newly_named) = (Vec::new(), Vec::new());
        for (RowKey { tree, key }, change) in writes {
            let row = if let Change::Put(row) = change { Some(row) } else { None };
            match *tree {
                OBJECTS => {
                    let before = self.by_object.remove(key).unwrap_or_default();
                    loosened.extend(before.into_iter().filter(|tree| self.named.remove(tree)));
                    if let Some(row) = row {
                        let trees = trees_named_by(OBJECTS, row)
                            .map_err(|it| Error::Catalog(it.to_string()))?;
                        newly_named.extend_from_slice(&trees);
                        self.by_object.insert(key.clone(), trees);
                    }
                }
                TreeId::PREPARED if Heading::name_in(key).is_some() => {
                    loosened.extend(self.prepared.remove(key).into_iter().flatten());
                    let trees = row.map(|row| Heading::decode(row).label.new_trees);
                    self.prepared
                        .extend(trees.filter(|it| !it.is_empty()).map(|it| (key.clone(), it)));
                }
                GARBAGE if let Some(tree) = listed_tree(key) => {
                    let Listed { unkept, temporary } = &mut self.listed;
                    if unkept.remove(&tree) | temporary.remove(&tree) {
                        loosened.push(tree);
                    }
                    if let Some(keeper) = row {
                        if keeper.is_empty() { unkept } else { temporary }.insert(tree);
                    }
                }
                TreeId::SPILLS if let Some(tree) = noted_tree(key) => {
                    let notes = self.spilled.entry(tree).or_default();
                    if row.is_some() {
                        notes.insert(key.clone());
                    } else if notes.remove(key) {
                        loosened.push(tree);
                    }
                    if notes.is_empty() {
                        self.spilled.remove(&tree);
                    }
                }
                _ => {}
            }
        }
        self.named.extend(newly_named);
        loosened.retain(|&tree| !self.is_alive(tree));
        Ok(loosened)
    }
}
