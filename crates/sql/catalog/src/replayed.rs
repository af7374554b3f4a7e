//! The catalogs of all databases as of some commit, for one who follows the logs.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidepool_base::{Change, Timestamp};
use tidepool_txn::RowKey;
use tidepool_types::Result;

use crate::definitions::Changes;
use crate::stored::{self, OBJECTS, SHARED};
use crate::{Catalog, Errand, Object, ObjectId};

/// Only [the shared one](Self::shared) has the roles.
#[derive(Clone)]
pub struct ReplayedCatalogs(BTreeMap<ObjectId, Arc<Catalog>>);

/// Of a cluster that has stored nothing.
impl Default for ReplayedCatalogs {
    fn default() -> ReplayedCatalogs {
        let shared = catalog_of(SHARED, stored::built_in().filter(Object::is_shared));
        ReplayedCatalogs([(SHARED, shared)].into())
    }
}

impl ReplayedCatalogs {
    pub async fn load(errand: &Errand, snapshot: Timestamp) -> Result<ReplayedCatalogs> {
        let load = async |home| {
            let objects = stored::load(errand, snapshot, home).await;
            objects.map(|objects| catalog_of(home, objects.into_values()))
        };
        let (shared, mut all) = (load(SHARED).await?, BTreeMap::new());
        for database in shared.databases() {
            all.insert(database.id, load(database.id).await?);
        }
        all.insert(SHARED, shared);
        Ok(ReplayedCatalogs(all))
    }

    pub fn of(&self, database: ObjectId) -> Option<&Arc<Catalog>> {
        self.0.get(&database)
    }

    pub fn shared(&self) -> &Arc<Catalog> {
        &self.0[&SHARED]
    }

    /// The database and the object whose definition is stored there.
    pub fn defined_by(row: &RowKey) -> Option<(ObjectId, ObjectId)> {
        stored::subject_of(&row.key).filter(|it| stored::row_key(it.0, it.1) == *row)
    }

    /// The inverse of [`Self::defined_by`].
    pub fn row_of(database: ObjectId, id: ObjectId) -> RowKey {
        stored::row_key(database, id)
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<Catalog>> {
        self.0.values()
    }

    /// Follows the writes of one commit.
    pub fn apply<'a>(
        &mut self,
        writes: impl Iterator<Item = (&'a RowKey, &'a Change)>,
    ) -> Result<()> {
        let mut changes = BTreeMap::<ObjectId, Changes>::new();
        for (row, change) in writes.filter(|(row, _)| row.tree == OBJECTS) {
            let Some((home, id)) = ReplayedCatalogs::defined_by(row) else { continue };
            let object = if let Change::Put(row) = change { stored::decode(row)? } else { None };
            changes.entry(home).or_default().insert(id, object);
        }
        for (home, changes) in changes {
            let first = || catalog_of(home, stored::built_in().filter(|it| !it.is_shared()));
            let catalog = self.0.entry(home).or_insert_with(first);
            *catalog = Arc::new(catalog.with_stored(changes));
        }
        let living = Vec::from_iter(self.shared().databases().map(|it| it.id));
        self.0.retain(|home, _| *home == SHARED || living.contains(home));
        Ok(())
    }
}

fn catalog_of(home: ObjectId, objects: impl Iterator<Item = Object>) -> Arc<Catalog> {
    Catalog::empty(home, Arc::new([]))
        .with_stored(objects.map(|it| (it.id(), Some(it))).collect())
        .into()
}
