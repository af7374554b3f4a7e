//! Which trees a database has, for tools that copy or check them without knowing tables.

use std::collections::BTreeMap;

use tidepool_base::{KeyRange, Timestamp, TreeId};
use tidepool_types::Result;

use crate::stored::{self, GARBAGE, OBJECT_IDS, OBJECTS, TRANSACTION_NUMBERS};
use crate::{Errand, Object};

/// The reserved trees whose rows must last. All are empty until the first DDL.
pub const CATALOG_TREES: [TreeId; 3] = [OBJECTS, OBJECT_IDS, TRANSACTION_NUMBERS];

/// Every tree that has rows at `snapshot` and may still be needed, with a name for people. Any
/// other tree that is needed later gets all its rows later.
pub async fn inventory(errand: &Errand, snapshot: Timestamp) -> Result<BTreeMap<TreeId, String>> {
    let mut trees = BTreeMap::from(CATALOG_TREES.map(|tree| (tree, "the catalog".to_owned())));
    let mut rest = Some(KeyRange::default());
    while let Some(rows) = errand.scan(GARBAGE, &mut rest, snapshot, 256).await? {
        // A tree with a keeper is a temporary table's, which nothing lasting can come to name.
        let unkept = rows.iter().filter(|(_, keeper)| keeper.is_empty());
        let listed = unkept.filter_map(|(key, _)| key.try_into().ok());
        trees.extend(listed.map(|key| (TreeId(u64::from_be_bytes(key)), "(unpublished)".into())));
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
