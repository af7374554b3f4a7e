//! The register: a copy of every connection's temporary definitions, which no catalog loads.
//!
//! DROP looks here for what others still need, and so does the search for ids that are free.
//!
//! ```text
//! key = the connection's number: 8 bytes, then the object's id: 4 bytes
//! row = keeper: integer, database: integer, the ids of its grounds: bytes, definition: bytes,
//!       and if its texts may name columns: the definition of each ground, as it was then
//! ```
//!
//! **Invariant:** the commit that makes a temporary object rest on something writes its row, and is inside
//! that thing's table lock. So whoever has closed the lock finds the row. A row may outlast its object
//! for a moment, and counts for nothing once its keeper has left the cluster.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidepool_base::{Change, Field, Incarnation, Key, KeyRange, Row, TreeId};
use tidepool_txn::{Engine, EngineError, Premise, RowKey, Transaction, Write};
use tidepool_types::Result;

use super::{Heirloom, lasting_grounds, with_old_grounds};
use crate::stored::{self, TEMPORARY_OBJECTS};
use crate::{Catalog, CatalogSession, Errand, Object, ObjectId};

/// A client that has just hung up expects its objects to be gone. They go in the background.
const TIME_TO_LEAVE: Duration = Duration::from_millis(100);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

pub(crate) struct Entry {
    key: Key,
    pub(super) database: ObjectId,
    grounds: Vec<ObjectId>,
    definition: Row,
    /// The grounds as its texts spell them. Its connection respells those only when it next works.
    spellings: Vec<Row>,
}

fn decode(definition: &[u8]) -> Result<Object> {
    stored::decode(definition)?.ok_or_else(stored::unreadable)
}

impl Entry {
    pub fn object(&self) -> Result<Object> {
        decode(&self.definition)
    }

    fn registrant(&self) -> TreeId {
        TreeId(self.key.first_chunk().copied().map_or(0, u64::from_be_bytes))
    }

    pub(super) fn heirloom(&self) -> Heirloom {
        let object = ObjectId(self.key.last_chunk().copied().map_or(0, u32::from_be_bytes));
        Heirloom { registrant: self.registrant(), object }
    }

    pub(super) fn is_owned_by(&self, catalog: &Catalog, role: ObjectId) -> bool {
        catalog.heir_of(self.heirloom()).map_or_else(|| self.names_as_owner(role), |it| it == role)
    }

    fn names_as_owner(&self, role: ObjectId) -> bool {
        self.grounds.contains(&role)
            && self.object().is_ok_and(|it| it.access().is_some_and(|it| it.owner == role))
    }
}

fn row_key(registrant: TreeId, id: ObjectId) -> RowKey {
    let key = [&registrant.0.to_be_bytes()[..], &id.0.to_be_bytes()].concat();
    RowKey { tree: TEMPORARY_OBJECTS, key: key[..].into() }
}

fn encode(catalog: &Catalog, object: &Object, keeper: Incarnation) -> Row {
    let grounds = lasting_grounds(catalog, object.id());
    let ids = Vec::from_iter(grounds.iter().flat_map(|it| it.id().0.to_be_bytes()));
    let may_name_columns =
        !object.texts().is_empty() && grounds.iter().any(|it| !it.columns().is_empty());
    let spelled = grounds.iter().filter(|it| may_name_columns && !it.is_shared());
    let definitions = Vec::from_iter([object].into_iter().chain(spelled).map(|object| {
        let Change::Put(definition) = stored::change(object.id(), Some(object)) else {
            unreachable!("it is not dropped")
        };
        definition
    }));
    let place = [keeper.0, catalog.own_database().0].map(|it| Field::Integer(it.into()));
    let definitions = definitions.iter().map(|it| Field::Bytes(it));
    place.into_iter().chain([Field::Bytes(&ids)]).chain(definitions).collect()
}

/// Every row that counts. It deletes the others.
pub(crate) async fn entries(engine: &Rc<dyn Engine>) -> Result<Vec<Entry>, EngineError> {
    let (errand, mut rest) = (Errand::begin(engine)?, Some(KeyRange::default()));
    let (snapshot, mut entries, mut dead) = (errand.snapshot().await?, Vec::new(), Vec::new());
    while let Some(rows) = errand.scan(TEMPORARY_OBJECTS, &mut rest, snapshot, 256).await? {
        for (key, row) in rows.iter() {
            match tidepool_base::Fields::of(row).collect::<Vec<_>>()[..] {
                [
                    Field::Integer(keeper),
                    Field::Integer(database),
                    Field::Bytes(grounds),
                    Field::Bytes(definition),
                    ref spellings @ ..,
                ] if !engine.has_left(Incarnation(keeper as u32)) => {
                    let grounds =
                        grounds.as_chunks().0.iter().map(|&it| ObjectId(u32::from_be_bytes(it)));
                    let spellings = spellings.iter().filter_map(|field| match *field {
                        Field::Bytes(ground) => Some(ground.into()),
                        _ => None,
                    });
                    entries.push(Entry {
                        key: key.into(),
                        database: ObjectId(database as u32),
                        grounds: grounds.collect(),
                        definition: definition.into(),
                        spellings: spellings.collect(),
                    })
                }
                _ => dead.push(deletion(RowKey { tree: TEMPORARY_OBJECTS, key: key.into() })),
            }
        }
    }
    if !dead.is_empty() {
        _ = errand.commit(dead).await;
    }
    Ok(entries)
}

fn deletion(row: RowKey) -> Write {
    Write { row, change: Change::Delete, claim: Premise::Any }
}

/// Emptying a table gives it other trees, which are nothing to others.
fn without_trees(object: &Object) -> Object {
    let mut object = object.clone();
    if let Object::Table(table) = &mut object {
        let table = std::sync::Arc::make_mut(table);
        table.trees_mut().for_each(|tree| *tree = TreeId::default());
        table.rebuilds = 0;
    }
    object
}

impl CatalogSession {
    /// Writes the rows of the temporary objects among `changes`, which make `after` of `before`.
    pub(crate) fn register(
        &self,
        transaction: &Transaction,
        changes: &BTreeMap<ObjectId, Option<&Object>>,
        before: &Catalog,
        after: &Catalog,
    ) -> Result<()> {
        for object in
            changes.values().flatten().filter(|it| it.is_temporary() && it.schema().is_some())
        {
            if before.object(object.id()).map(without_trees) != Some(without_trees(object)) {
                let known = self.temporary.borrow().registrant;
                let registrant = known.map_or_else(|| self.cache.engine.new_tree(), Ok)?;
                self.temporary.borrow_mut().registrant = Some(registrant);
                let row = encode(after, object, transaction.id().node);
                transaction.put(&row_key(registrant, object.id()), row)?;
            }
        }
        Ok(())
    }

    /// After a commit, so that dropping a temporary table needs no room on the disks. What fails is
    /// left for the next.
    pub(crate) async fn tidy_register(&self) {
        if self.temporary.borrow().misregistered.is_empty() || self.current().await.is_err() {
            return;
        }
        let write = |id: &ObjectId| {
            let (catalog, temporary) = (self.last_seen(), self.temporary.borrow());
            let row = row_key(temporary.registrant?, *id);
            Some(match catalog.object(*id).zip(temporary.keeper) {
                Some((object, keeper)) => {
                    let change = Change::Put(encode(&catalog, object, keeper));
                    Write { row, change, claim: Premise::Any }
                }
                None => deletion(row),
            })
        };
        let due = std::mem::take(&mut self.temporary.borrow_mut().misregistered);
        let writes = Vec::from_iter(due.iter().filter_map(write));
        if !writes.is_empty() && commit(&self.cache.engine, writes).await.is_err() {
            self.temporary.borrow_mut().misregistered.extend(due);
        }
    }

    /// For the end of the connection.
    pub(crate) fn leave_register(&self) {
        let (temporary, engine) = (self.temporary.borrow(), self.cache.engine.clone());
        let (Some(registrant), Some(spawn)) = (temporary.registrant, &self.cache.spawner) else {
            return;
        };
        let ids = temporary.objects.keys().chain(&temporary.misregistered);
        let rows = Vec::from_iter(ids.map(|&id| row_key(registrant, id)));
        spawn(Box::pin(async move {
            while !rows.is_empty()
                && commit(&engine, rows.iter().cloned().map(deletion).collect()).await.is_err()
            {
                tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
            }
        }));
    }

    /// The rows of other connections, if any of them is wanted, and stays.
    async fn others(
        &self,
        transaction: &Transaction,
        is_wanted: impl Fn(&Entry) -> bool,
    ) -> Result<Vec<Entry>> {
        let own = self.temporary.borrow().registrant;
        let read = async || {
            let mut all = entries(&self.cache.engine).await?;
            all.retain(|entry| Some(entry.registrant()) != own);
            // This transaction may have disowned it.
            all.retain(|it| {
                !transaction
                    .has_touched_key(&RowKey { tree: TEMPORARY_OBJECTS, key: it.key.clone() })
            });
            Ok::<_, tidepool_types::SqlError>(all)
        };
        if !read().await?.iter().any(is_wanted) {
            return Ok(Vec::new());
        }
        transaction.wait_for(tokio::time::sleep(TIME_TO_LEAVE)).await?;
        read().await
    }

    /// Each object of another connection that rests on one of these, with a catalog in which its texts mean
    /// what they did. That has its connection's temporary objects in place of this one's.
    pub async fn catalogs_resting_on(
        &self,
        transaction: &Transaction,
        ids: &[ObjectId],
    ) -> Result<Vec<(ObjectId, Arc<Catalog>)>> {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let catalog = self.last_seen();
        // One that has lost a ground has gone with it, though its connection has yet to notice.
        let is_live = |entry: &&Entry| {
            let is_former_owner =
                |id| entry.names_as_owner(id) && catalog.heir_of(entry.heirloom()).is_some();
            entry.database == catalog.own_database()
                && entry
                    .grounds
                    .iter()
                    .all(|&id| catalog.object(id).is_some() || is_former_owner(id))
        };
        let is_wanted = |it: &Entry| is_live(&it) && it.grounds.iter().any(|id| ids.contains(id));
        let (entries, mut catalogs) = (self.others(transaction, is_wanted).await?, Vec::new());
        for theirs in entries.chunk_by(|left, right| left.registrant() == right.registrant()) {
            if theirs.iter().any(is_wanted) {
                transaction.breathe().await?;
                let own =
                    catalog.objects().filter(|it| it.is_temporary()).map(|it| (it.id(), None));
                let objects =
                    theirs.iter().filter(is_live).map(Entry::object).collect::<Result<Vec<_>>>()?;
                let objects = objects.into_iter().chain([super::temporary_schema().into()]);
                let present = catalog.with(own.chain(objects.map(|it| (it.id(), Some(it)))));
                for entry in theirs.iter().filter(|it| is_wanted(it)) {
                    transaction.breathe().await?;
                    let old =
                        entry.spellings.iter().map(|it| decode(it)).collect::<Result<Vec<_>>>()?;
                    let then = match old.is_empty() {
                        true => present.clone(),
                        false => with_old_grounds(&present, old.iter(), []),
                    };
                    catalogs.push((entry.object()?.id(), then));
                }
            }
        }
        Ok(catalogs)
    }

    /// The temporary objects of other connections that a role owns, in any database.
    pub async fn others_owned_by(
        &self,
        transaction: &Transaction,
        role: ObjectId,
    ) -> Result<Vec<Object>> {
        let catalog = self.last_seen();
        let entries = self.others(transaction, |entry| entry.is_owned_by(&catalog, role)).await?;
        entries
            .iter()
            .filter(|entry| entry.is_owned_by(&catalog, role))
            .map(Entry::object)
            .collect()
    }

    /// Lets these roles be dropped in spite of their temporary objects in this database, which then go too.
    pub async fn disown_others(&self, transaction: &Transaction, roles: &[ObjectId]) -> Result<()> {
        for entry in entries(&self.cache.engine).await? {
            if entry.database == self.cache.database
                && roles.iter().any(|&it| entry.is_owned_by(&self.last_seen(), it))
            {
                transaction.delete(&RowKey { tree: TEMPORARY_OBJECTS, key: entry.key })?;
            }
        }
        Ok(())
    }
}

async fn commit(engine: &Rc<dyn Engine>, writes: Vec<Write>) -> Result<bool, EngineError> {
    Errand::begin(engine)?.commit(writes).await
}
