//! Which trees are alive. Backups, restores, standbys, their promotion, the garbage collector and `check` all ask here.
//!
//! Those that a definition or a prepared transaction names, and those that a later commit may name: the ones that are listed
//! while a load fills them, and the ones that a big transaction has spilled to. A tree that is none of these is never taken up again.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidepool_base::{Change, Key, KeyRange, RowBatch, Timestamp, TreeId};
use tidepool_txn::prepared::Heading;
use tidepool_txn::{RowKey, noted_tree};
use tidepool_types::Result;

use crate::stored::{self, GARBAGE, OBJECTS};
use crate::{CATALOG_TREES, Errand, Object, listed_tree};

/// A cluster's list of unnamed trees. A standby stores the first site's apart, since its own is for its own garbage.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Listed {
    /// Being filled, or dropped and not yet freed.
    unkept: BTreeSet<TreeId>,
    /// Their rows are not copied.
    temporary: BTreeSet<TreeId>,
}

#[derive(Clone, Default)]
pub struct LiveTrees {
    by_object: BTreeMap<Key, Vec<TreeId>>,
    named: BTreeSet<TreeId>,
    /// By the key of each prepared transaction that has made any.
    prepared: BTreeMap<Key, Vec<TreeId>>,
    pub listed: Listed,
    /// The keys of the notes that say where intents are.
    spilled: BTreeMap<TreeId, BTreeSet<Key>>,
}

impl LiveTrees {
    /// The trees whose rows tell. Whoever starts from stored rows must [add](Self::add) those of all.
    pub const SOURCES: [TreeId; 4] = [OBJECTS, TreeId::PREPARED, GARBAGE, TreeId::SPILLS];

    /// `on_named` hears of each tree that a row names, with a name for people.
    pub(crate) async fn read(
        errand: &Errand,
        snapshot: Timestamp,
        mut on_named: impl FnMut(TreeId, String),
    ) -> Result<LiveTrees> {
        let mut trees = LiveTrees::default();
        for source in LiveTrees::SOURCES {
            let mut rest = Some(KeyRange::default());
            while let Some(rows) = errand.scan(source, &mut rest, snapshot, 256).await? {
                trees
                    .apply(rows.iter().map(|(key, row)| (source, key, Some(row))), &mut on_named)?;
            }
        }
        Ok(trees)
    }

    pub fn add(&mut self, source: TreeId, rows: &RowBatch) -> Result<()> {
        self.apply(rows.iter().map(|(key, row)| (source, key, Some(row))), |_, _| {}).map(drop)
    }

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
    ) -> Result<Vec<TreeId>> {
        let rows = writes.map(|(at, change)| match change {
            Change::Put(row) => (at.tree, &at.key[..], Some(&row[..])),
            Change::Delete | Change::Edit(_) => (at.tree, &at.key[..], None),
        });
        self.apply(rows, |_, _| {})
    }

    fn apply<'a>(
        &mut self,
        rows: impl Iterator<Item = (TreeId, &'a [u8], Option<&'a [u8]>)>,
        mut on_named: impl FnMut(TreeId, String),
    ) -> Result<Vec<TreeId>> {
        let (mut loosened, mut newly_named) = (Vec::new(), Vec::new());
        for (source, key, row) in rows {
            let mut trees = Vec::new();
            for (tree, name) in
                row.map_or(Ok(Vec::new()), |row| trees_named_by(source, key, row))?
            {
                trees.push(tree);
                on_named(tree, name);
            }
            match source {
                OBJECTS => {
                    let before = self.by_object.remove(key).unwrap_or_default();
                    loosened.extend(before.into_iter().filter(|tree| self.named.remove(tree)));
                    newly_named.extend_from_slice(&trees);
                    self.by_object.extend((!trees.is_empty()).then(|| (key.into(), trees)));
                }
                TreeId::PREPARED => {
                    loosened.extend(self.prepared.remove(key).into_iter().flatten());
                    self.prepared.extend((!trees.is_empty()).then(|| (key.into(), trees)));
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
                        notes.insert(key.into());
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

/// The trees that a row of `source` names, each with a name for people.
pub fn trees_named_by(source: TreeId, key: &[u8], row: &[u8]) -> Result<Vec<(TreeId, String)>> {
    Ok(match source {
        OBJECTS if let Some(object) = stored::decode(row)? => {
            let indexes = if let Object::Table(table) = &object { &table.indexes[..] } else { &[] };
            let name_of = |tree| match indexes.iter().find(|index| index.tree == tree) {
                Some(index) => index.name.clone(),
                None => object.name().to_owned(),
            };
            object.trees().into_iter().map(|tree| (tree, name_of(tree))).collect()
        }
        TreeId::PREPARED if let Some(name) = Heading::name_in(key) => {
            let name = format!("the prepared transaction {:?}", String::from_utf8_lossy(name));
            let trees = Heading::decode(row).label.new_trees;
            trees.into_iter().map(|tree| (tree, name.clone())).collect()
        }
        _ => Vec::new(),
    })
}
