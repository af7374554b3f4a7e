//! Which trees a database has, for tools that copy or check them without knowing tables.

use std::collections::{BTreeMap, BTreeSet};

use tidepool_base::{Change, Row, TreeId};
pub use tidepool_txn::standby_mark;
use tidepool_txn::{RowKey, TableLock};
use tidepool_types::Result;

use crate::stored::{self, GARBAGE, OBJECT_IDS, OBJECTS, TRANSACTION_NUMBERS};
use crate::{Database, Errand, Index, LiveTrees, Object, ObjectId, Table};

/// The reserved trees whose rows must last. All are empty until the first DDL.
pub const CATALOG_TREES: [TreeId; 6] =
    [TreeId::PREPARED, TreeId::OUTCOMES, TreeId::SPILLS, OBJECTS, OBJECT_IDS, TRANSACTION_NUMBERS];

pub const RESTORE_STATE: TreeId = TreeId::RESTORE_STATE;

/// While this row is there, the cluster is one of some sites that were paired on purpose.
pub fn pairing_row() -> RowKey {
    RowKey { tree: RESTORE_STATE, key: b"pairing"[..].into() }
}

/// What a standby must close to make these changes. Its users only read, so as at the first site they are
/// kept out only of what they could not go on reading.
pub async fn table_locks_of_changes(
    errand: &Errand,
    changes: &[(RowKey, Change)],
) -> Result<Vec<TableLock>> {
    let decode =
        |row: Option<&Row>| row.map(|it| stored::decode(it)).transpose().map(Option::flatten);
    let mut table_locks = BTreeSet::new();
    for (row, change) in changes.iter().filter(|(row, _)| row.tree == OBJECTS) {
        let ([database, id], kind) = row.key.as_chunks() else { continue };
        let [database, id] = [database, id].map(|it| ObjectId(u32::from_be_bytes(*it)));
        let read =
            async |id| decode(errand.read(stored::row_key(database, id), None).await?.as_ref());
        let old = if kind.is_empty() { read(id).await? } else { None };
        let new = match change {
            Change::Put(new) if kind.is_empty() => decode(Some(new))?,
            _ => None,
        };
        let disturbs = old
            .as_ref()
            .is_some_and(|old| !new.as_ref().is_some_and(|new| admits_readers(old, new)));
        // No one is inside the latter, but closing it raises the schema version.
        table_locks.insert(if disturbs { id.table_lock() } else { id.definition_lock() });
        // A reader of a partitioned table sees the same partitions throughout.
        let parents = [parent_of(&old), parent_of(&new)];
        for mut above in parents.into_iter().filter(|_| parents[0] != parents[1]) {
            while let Some(parent) = above {
                table_locks.insert(parent.table_lock());
                above = parent_of(&read(parent).await?);
            }
        }
    }
    Ok(table_locks.into_iter().collect())
}

fn parent_of(object: &Option<Object>) -> Option<ObjectId> {
    let Some(Object::Table(table)) = object else { return None };
    table.partition.as_ref().map(|partition| partition.parent)
}

/// Whether a query that was planned for `old` may go on.
fn admits_readers(old: &Object, new: &Object) -> bool {
    if let (Object::Table(old), Object::Table(new)) = (old, new) {
        let is_kept = |index: &Index| {
            new.index(index.id).is_some_and(|it| it.tree == index.tree && it.ready >= index.ready)
        };
        let for_readers = |table: &Table| Table {
            indexes: Vec::new(),
            checks: Vec::new(),
            foreign_keys: Vec::new(),
            triggers: Vec::new(),
            transitions: Vec::new(),
            copied_members: Vec::new(),
            ignores_foreign_keys: false,
            ..table.essence()
        };
        return old.indexes.iter().filter(|it| it.ready).all(is_kept)
            && for_readers(old) == for_readers(new);
    }
    let [old, new] = [old, new].map(|object| {
        let mut object = object.clone();
        *object.comment_mut() = None;
        object.access_mut().into_iter().for_each(|access| access.grants.clear());
        object
    });
    old == new
}

/// Every tree that has rows at some snapshot and may still be needed. Any other tree that is needed later gets all its rows later.
#[derive(Debug, serde::Serialize, serde::Deserialize)]
pub struct Inventory {
    /// For people.
    pub names: BTreeMap<TreeId, String>,
    /// Those that may be freed at any time.
    unpublished: BTreeSet<TreeId>,
}

impl Inventory {
    pub async fn take(errand: &Errand) -> Result<Inventory> {
        let reserved = CATALOG_TREES.into_iter().chain([GARBAGE]);
        let mut names = BTreeMap::from_iter(reserved.map(|tree| (tree, "the catalog".to_owned())));
        let on_named = |tree, name| _ = names.insert(tree, name);
        let trees = LiveTrees::read(errand, errand.snapshot().await?, on_named).await?;
        let mut unpublished = trees.unnamed();
        unpublished.retain(|&tree| trees.is_kept(tree));
        names.extend(unpublished.iter().map(|&tree| (tree, "(unpublished)".into())));
        Ok(Inventory { names, unpublished })
    }

    /// A tree loses its name before it is freed. So one that was found freed before this was taken, and has a name here, is lost.
    pub fn published_name(&self, tree: TreeId) -> Option<&str> {
        self.names.get(&tree).filter(|_| !self.unpublished.contains(&tree)).map(String::as_str)
    }
}

/// The definition in a row of [`OBJECTS`], if it has one.
pub fn object_in(row: &[u8]) -> Result<Option<Object>> {
    stored::decode(row)
}

/// Each object that lies in a lasting schema, with the names of its database, its schema and itself. `rows` are all of [`OBJECTS`].
pub fn named_objects<'a>(
    rows: impl Iterator<Item = (&'a [u8], &'a [u8])>,
) -> Result<Vec<([String; 3], Object)>> {
    let mut databases = BTreeMap::from(Database::built_in().map(|it| (it.id, it.name)));
    let (mut schemas, mut members) = (BTreeMap::new(), Vec::new());
    for (key, row) in rows {
        match stored::subject_of(key).zip(stored::decode(row)?) {
            Some((_, Object::Database(it))) => _ = databases.insert(it.id, it.name.clone()),
            Some((at, Object::Schema(it))) => _ = schemas.insert(at, it.name.clone()),
            Some(((database, _), object)) => members.push((database, object)),
            None => {}
        }
    }
    let named = |(database, object): (ObjectId, Object)| {
        let id = object.schema()?;
        let built_in = (id == ObjectId::PUBLIC_SCHEMA).then_some("public");
        let schema = schemas.get(&(database, id)).map(String::as_str).or(built_in)?;
        Some(([databases.get(&database)?, schema, object.name()].map(str::to_owned), object))
    };
    Ok(members.into_iter().filter_map(named).collect())
}
