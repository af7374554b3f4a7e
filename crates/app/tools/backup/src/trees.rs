//! Which of the first site's trees a standby keeps up.
//!
//! Those that the catalog names, and those that are being filled, since a later commit may name them.
//! Not a temporary table's, nor one that has been dropped.

use std::collections::{BTreeMap, BTreeSet};

use tidepool_base::{Change, Key, TreeId};
use tidepool_catalog::{CATALOG_TREES, GARBAGE, OBJECTS, listed_tree, trees_named_by};
use tidepool_txn::RowKey;

use crate::Error;

#[derive(Default)]
pub(crate) struct Trees {
    by_object: BTreeMap<Key, Vec<TreeId>>,
    named: BTreeSet<TreeId>,
    pub filling: BTreeSet<TreeId>,
}

impl Trees {
    pub fn is_kept(&self, tree: TreeId) -> bool {
        CATALOG_TREES.contains(&tree) || self.named.contains(&tree) || self.filling.contains(&tree)
    }

    /// Follows the writes of one commit, and returns the trees that are no longer kept.
    pub fn follow<'a>(
        &mut self,
        writes: impl Iterator<Item = (&'a RowKey, &'a Change)>,
    ) -> Result<Vec<TreeId>, Error> {
        let (mut ended, mut listed, mut newly_named) = (BTreeSet::new(), Vec::new(), Vec::new());
        for (RowKey { tree, key }, change) in writes {
            match (*tree, change) {
                (OBJECTS, Change::Put(row)) => {
                    let trees = trees_named_by(OBJECTS, row)
                        .map_err(|it| Error::Catalog(it.to_string()))?;
                    newly_named.extend(&trees);
                    ended.extend(self.by_object.insert(key.clone(), trees).unwrap_or_default());
                }
                (OBJECTS, _) => ended.extend(self.by_object.remove(key).unwrap_or_default()),
                (GARBAGE, Change::Put(keeper)) if keeper.is_empty() => {
                    listed.extend(listed_tree(key))
                }
                (GARBAGE, _) => {
                    ended.extend(listed_tree(key).filter(|it| self.filling.contains(it)))
                }
                _ => {}
            }
        }
        // The commit that drops a table lists its trees too.
        self.filling.extend(listed);
        for tree in &ended {
            self.filling.remove(tree);
            self.named.remove(tree);
        }
        for tree in newly_named {
            ended.remove(&tree);
            self.filling.remove(&tree);
            self.named.insert(tree);
        }
        Ok(ended.into_iter().collect())
    }
}
