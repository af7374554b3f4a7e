//! Seeing that a base has the whole of each tree that the log alone can't fill.
//!
//! That is any tree which had its name before the log began. The base shows it: it has the row that names the tree, and the
//! log has no write to that row from before it was read.

use std::collections::{BTreeMap, BTreeSet};

use tidepool_base::{Change, Key, Timestamp, TreeId};
use tidepool_catalog::{garbage_entry, trees_named_by};
use tidepool_server::Piece;
use tidepool_txn::prepared::{Body, Heading};
use tidepool_txn::{RowKey, noted_tree};

use crate::Error;

#[derive(Default)]
pub(crate) struct Coverage {
    /// The snapshot of each piece, by its first key.
    snapshots: BTreeMap<RowKey, Timestamp>,
    /// Where pieces have left off.
    sequels: Vec<RowKey>,
    /// The trees that are older than the log, by the row that names them.
    old_trees: BTreeMap<RowKey, Vec<TreeId>>,
}

impl Coverage {
    pub fn add(&mut self, piece: &Piece) -> Result<(), Error> {
        let at = |key| RowKey { tree: piece.tree, key };
        self.snapshots.insert(at(piece.start.clone()), piece.snapshot);
        self.sequels.extend(piece.next.clone().map(at));
        for (key, row) in piece.rows.iter() {
            for (tree, _) in trees_named_by(piece.tree, key, row).map_err(Error::of_catalog)? {
                self.old_trees.entry(at(key.into())).or_default().push(tree);
            }
        }
        Ok(())
    }

    /// Only for a base of an earlier release, which read no empty tree of a prepared transaction.
    ///
    /// A prepared transaction's writes are in its record. So its new trees are still empty, unless it has spilled to them, or
    /// a load has filled them, in which case the record takes them off the list of garbage. `catalog` is the whole base's.
    pub fn excuse_empty_trees(&mut self, catalog: &BTreeMap<RowKey, Change>) {
        let row = |at: &RowKey| match catalog.get(at)? {
            Change::Put(row) => Some(&row[..]),
            Change::Delete | Change::Edit(_) => None,
        };
        let notes = catalog.keys().filter(|at| at.tree == TreeId::SPILLS);
        let spilled = BTreeSet::from_iter(notes.filter_map(|at| noted_tree(&at.key)));
        for (at, trees) in self.old_trees.iter_mut().filter(|it| it.0.tree == TreeId::PREPARED) {
            let pieces: Option<Vec<_>> =
                row(at).and_then(|it| Heading::decode(it).piece_keys().iter().map(row).collect());
            let Some(pieces) = pieces else { continue };
            let writes = BTreeMap::from_iter(Body::decode(pieces.into_iter()).writes);
            let is_loaded = |tree| matches!(writes.get(&garbage_entry(tree)), Some(Change::Delete));
            trees.retain(|&tree| spilled.contains(&tree) || is_loaded(tree));
        }
    }

    /// For each write of the log, once all pieces have been added.
    pub fn follow(&mut self, timestamp: Timestamp, row: &RowKey) {
        if self.old_trees.contains_key(row) && self.has_seen(timestamp, row) {
            self.old_trees.remove(row);
        }
    }

    /// Whether the base was read after that write.
    pub fn has_seen(&self, timestamp: Timestamp, row: &RowKey) -> bool {
        let piece = self.snapshots.range(..=row).next_back();
        piece.is_some_and(|(start, &snapshot)| start.tree == row.tree && timestamp <= snapshot)
    }

    pub fn has_piece_of(&self, tree: TreeId) -> bool {
        self.snapshots.keys().any(|start| start.tree == tree)
    }

    /// The trees that were not read to their end. That does no harm if they have been dropped since.
    pub fn unfinished(&self) -> impl Iterator<Item = TreeId> {
        let starts =
            self.old_trees.values().flatten().map(|&tree| RowKey { tree, key: Key::new() });
        let wanted = starts.chain(self.sequels.iter().cloned());
        wanted.filter(|start| !self.snapshots.contains_key(start)).map(|start| start.tree)
    }
}
