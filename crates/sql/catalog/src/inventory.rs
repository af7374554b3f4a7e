//! Which trees a database has, for tools that copy or check them without knowing tables.

use std::collections::{BTreeMap, BTreeSet};

use tidepool_base::{Change, KeyRange, Row, Timestamp, TreeId};
use tidepool_txn::{RowKey, TableLock};
use tidepool_types::Result;

use crate::stored::{self, GARBAGE, OBJECT_IDS, OBJECTS, TRANSACTION_NUMBERS};
use crate::{Errand, Object, ObjectId};

/// The reserved trees whose rows must last. All are empty until the first DDL.
pub const CATALOG_TREES: [TreeId; 5] =
    [TreeId::OUTCOMES, TreeId::UNSWEPT, OBJECTS, OBJECT_IDS, TRANSACTION_NUMBERS];

/// How far a restore, a standby or a backup has come. It is about this cluster, so it is never restored.
pub const RESTORE_STATE: TreeId = TreeId(TreeId::FIRST_UNRESERVED.0 - 1);

/// While this row is there, the cluster is a standby, and its sessions only read.
pub fn standby_mark() -> RowKey {
    RowKey { tree: RESTORE_STATE, key: b"standby"[..].into() }
}

/// What whoever makes these changes must close, in that order. As for DDL, that is the table lock of
/// each definition, and first those of a partition's ancestors, old and new.
pub async fn table_locks_of_changes(
    errand: &Errand,
    changes: &[(RowKey, Change)],
) -> Result<Vec<TableLock>> {
    let parent_in = |row: Option<&Row>| -> Result<Option<ObjectId>> {
        let Some(Some(Object::Table(table))) = row.map(|it| stored::decode(it)).transpose()? else {
            return Ok(None);
        };
        Ok(table.partition.as_ref().map(|partition| partition.parent))
    };
    let (mut table_locks, mut seen) = (Vec::new(), BTreeSet::new());
    for (row, change) in changes.iter().filter(|(row, _)| row.tree == OBJECTS) {
        let ([database, id], []) = row.key.as_chunks() else { continue };
        let [database, id] = [database, id].map(|it| ObjectId(u32::from_be_bytes(*it)));
        let new = if let Change::Put(new) = change { Some(new) } else { None };
        let (mut unseen, mut found) = (Vec::from_iter(parent_in(new)?), Vec::new());
        unseen.push(id);
        while let Some(id) = unseen.pop() {
            if seen.insert((database, id)) {
                found.push(id.table_lock());
                let old = errand.read(stored::row_key(database, id), None).await?;
                unseen.extend(parent_in(old.as_ref())?);
            }
        }
        table_locks.extend(found.into_iter().rev());
    }
    Ok(table_locks)
}

/// Every tree that has rows at `snapshot` and may still be needed, with a name for people. Any
/// other tree that is needed later gets all its rows later.
pub async fn inventory(errand: &Errand, snapshot: Timestamp) -> Result<BTreeMap<TreeId, String>> {
    let mut trees = BTreeMap::from(CATALOG_TREES.map(|tree| (tree, "the catalog".to_owned())));
    trees.insert(GARBAGE, "the catalog".to_owned());
    let mut rest = Some(KeyRange::default());
    while let Some(rows) = errand.scan(GARBAGE, &mut rest, snapshot, 256).await? {
        // A tree with a keeper is a temporary table's, which nothing lasting can come to name.
        let unkept = rows.iter().filter(|(_, keeper)| keeper.is_empty());
        let listed = unkept.filter_map(|(key, _)| crate::listed_tree(key));
        trees.extend(listed.map(|tree| (tree, "(unpublished)".into())));
    }
    // A big transaction may be spilling to a table that it has yet to commit.
    let mut rest = Some(KeyRange::default());
    while let Some(rows) = errand.scan(TreeId::UNSWEPT, &mut rest, snapshot, 256).await? {
        let spilled = rows.iter().filter_map(|(key, _)| tidepool_txn::unswept_tree(key));
        trees.extend(spilled.map(|tree| (tree, "(unpublished)".into())));
    }
    for object in stored::load_all(errand, snapshot).await?.into_iter().map(|(_, object)| object) {
        trees.extend(object.trees().into_iter().map(|tree| (tree, object.name().to_owned())));
        if let Object::Table(table) = object {
            trees.extend(table.indexes.iter().map(|index| (index.tree, index.name.clone())));
        }
    }
    Ok(trees)
}

/// The trees that a row of one of the [`CATALOG_TREES`] refers to.
pub fn trees_named_by(tree: TreeId, row: &[u8]) -> Result<Vec<TreeId>> {
    let object = if tree == OBJECTS { stored::decode(row)? } else { None };
    Ok(object.map(|object| object.trees()).unwrap_or_default())
}
