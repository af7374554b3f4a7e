//! Temporary objects. README.md says how they differ from others.

mod heirlooms;
pub(crate) mod register;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use tidepool_base::{Incarnation, TreeId};
use tidepool_txn::{EngineError, Transaction};
use tidepool_types::{EnumLabel, sql_error};
use tidepool_types::{Result, SqlError};

pub use self::heirlooms::Heirloom;
use crate::{
    Catalog, CatalogSession, Grantable, Object, ObjectId, OnCommit, Privileges, Returns, Schema,
    Table,
};

/// Given the catalog as some stale temporary objects knew it, the present one, and their ids: says what
/// becomes of them, and of those that go with them. It takes the binder, which lies above this crate.
pub type Mender = Rc<
    dyn Fn(Arc<Catalog>, Arc<Catalog>, &[ObjectId]) -> Option<BTreeMap<ObjectId, Option<Object>>>,
>;

/// A connection's temporary objects, as of its last commit.
#[derive(Default)]
pub(crate) struct Temporary {
    pub objects: BTreeMap<ObjectId, Object>,
    /// For each, the lasting objects that it rests on, as they were then. Others can't change it,
    /// so it is mended here once their DDL has changed those.
    grounds: BTreeMap<ObjectId, Vec<Object>>,
    /// A catalog from before this version may lack grounds that the connection itself has just made.
    pub version: tidepool_txn::SchemaVersion,
    mender: Option<Mender>,
    /// Tells its rows in the register from those of other connections.
    registrant: Option<TreeId>,
    /// The objects whose rows in the register are out of date, or are to be deleted.
    misregistered: BTreeSet<ObjectId>,
    /// Those that mending has left without an object. A cursor may still read one.
    loose_trees: Vec<TreeId>,
    /// Their trees last as long as this incarnation of the node does.
    keeper: Option<Incarnation>,
    /// The edition of a committed catalog, and that catalog with the objects added.
    overlaid: Option<(u64, Arc<Catalog>)>,
    has_tried_mending: bool,
}

impl Temporary {
    pub fn is_idle(&self) -> bool {
        self.objects.is_empty() && self.misregistered.is_empty()
    }

    pub fn may_be_stale_in(&self, committed: &Catalog) -> bool {
        let is_known = |it: &&(u64, Arc<Catalog>)| it.0 == committed.edition();
        self.overlaid
            .as_ref()
            .filter(is_known)
            .is_none_or(|it| !it.1.stale.is_empty() && !self.has_tried_mending)
    }

    pub fn lay_over(&mut self, committed: Arc<Catalog>, may_mend: bool) -> Arc<Catalog> {
        if may_mend {
            self.mend(&committed);
        }
        match &self.overlaid {
            _ if self.objects.is_empty() => committed,
            Some((base, overlaid)) if *base == committed.edition() && !may_mend => overlaid.clone(),
            _ => {
                let own = self.as_owned_in(&committed).into_iter().map(|(id, it)| (id, Some(it)));
                let mut overlaid = committed.overlaid(own.collect());
                overlaid.stale = self.stale_in(&committed);
                let overlaid = Arc::new(overlaid);
                self.overlaid = Some((committed.edition(), overlaid.clone()));
                self.has_tried_mending = may_mend;
                overlaid
            }
        }
    }

    /// Its objects, with the owners that REASSIGN OWNED has given them.
    fn as_owned_in(&self, committed: &Catalog) -> BTreeMap<ObjectId, Object> {
        let mut objects = self.objects.clone();
        for (heirloom, heir) in committed.heirlooms() {
            if Some(heirloom.registrant) == self.registrant {
                objects.entry(heirloom.object).and_modify(|it| it.set_owner(heir));
            }
        }
        objects
    }

    /// What can't be mended stays stale.
    fn mend(&mut self, committed: &Catalog) {
        let stale = Vec::from_iter(self.stale_in(committed));
        let Some(mender) = self.mender.as_ref().filter(|_| !stale.is_empty()) else { return };
        let put = |object: &Object| (object.id(), Some(object.clone()));
        let grounds = stale.iter().flat_map(|id| &self.grounds[id]);
        let objects = self.as_owned_in(committed);
        let before = with_old_grounds(committed, grounds, objects.values());
        let after = committed.with(objects.values().map(put));
        let (Some(changes), Some(keeper)) = (mender(before, after.clone(), &stale), self.keeper)
        else {
            return;
        };
        let (old_trees, mended) = (self.trees(), after.with(changes.clone()));
        self.misregistered.extend(changes.keys());
        self.apply(changes.iter().map(|(&id, it)| (id, it.as_ref())).collect(), &mended, keeper);
        let kept = self.trees();
        self.loose_trees.extend(old_trees.into_iter().filter(|tree| !kept.contains(tree)));
    }

    fn stale_in(&self, committed: &Catalog) -> BTreeSet<ObjectId> {
        let is_stale = |object: &&Object| {
            let grounds = self.grounds.get(&object.id()).into_iter().flatten();
            grounds
                .into_iter()
                .any(|old| committed.object(old.id()).is_none_or(|new| !survives(object, old, new)))
        };
        self.objects.values().filter(is_stale).map(Object::id).collect()
    }

    /// `seen` is the catalog with the changes.
    pub fn apply(
        &mut self,
        changes: BTreeMap<ObjectId, Option<&Object>>,
        seen: &Catalog,
        keeper: Incarnation,
    ) {
        for (id, object) in changes {
            match object.filter(|object| object.is_temporary()) {
                Some(object) => _ = self.objects.insert(id, object.clone()),
                None => self.misregistered.extend(self.objects.remove(&id).map(|_| id)),
            }
        }
        // With only the schema left, the connection can share plans with the others again.
        if self.objects.len() == 1 {
            self.objects.clear();
        }
        self.grounds.retain(|id, _| self.objects.contains_key(id));
        for &id in self.objects.keys().filter(|id| !seen.stale.contains(id)) {
            self.grounds.insert(id, lasting_grounds(seen, id));
        }
        (self.keeper, self.overlaid) = ((!self.objects.is_empty()).then_some(keeper), None);
    }

    /// A node that has lost its lease comes back as another, and may have lost the trees too.
    #[inline]
    pub fn check(&self, transaction: &Transaction) -> Result<()> {
        if self.keeper.is_some_and(|keeper| keeper != transaction.id().node) {
            let mut error = SqlError::from(EngineError::Terminated);
            error.message = "terminating connection because its temporary tables were lost".into();
            return Err(error);
        }
        Ok(())
    }

    pub fn trees(&self) -> Vec<TreeId> {
        self.objects.values().flat_map(Object::trees).chain(self.loose_trees.clone()).collect()
    }
}

/// The catalog with some temporary objects, and with their grounds as they knew them.
fn with_old_grounds<'a>(
    present: &Catalog,
    grounds: impl Iterator<Item = &'a Object> + Clone,
    temporary: impl IntoIterator<Item = &'a Object>,
) -> Arc<Catalog> {
    // Another object may have taken a ground's old name.
    let names = BTreeSet::from_iter(grounds.clone().map(|it| (it.schema(), it.name())));
    let usurpers = present.objects().filter(|object| {
        let indexes = present.table(object.id()).into_iter().flat_map(|it| it.index_names());
        let mut own = indexes.map(|it| it.1).chain([object.name()]);
        !object.is_shared() && own.any(|name| names.contains(&(object.schema(), name)))
    });
    let kept = grounds.chain(temporary).map(|object| (object.id(), Some(object.clone())));
    present.with(usurpers.map(|it| (it.id(), None)).chain(kept))
}

/// Whether a temporary object is as good as it was, now that `old` has become `new`.
fn survives(temporary: &Object, old: &Object, new: &Object) -> bool {
    let texts = temporary.texts();
    let may_grow = match temporary {
        Object::View(view) => view.widths.iter().any(|width| width.0 == old.id()),
        Object::Table(table) => table.policies.is_empty(),
        _ => false,
    };
    match (old, new) {
        _ if texts.is_empty() || new.is_spelled_like(old) => true,
        (Object::Enum(old), Object::Enum(new))
            if (old.schema, &old.name) == (new.schema, &new.name) =>
        {
            let labels = old.definition.labels.iter();
            let is_kept = |old: &&Arc<EnumLabel>| {
                new.definition
                    .labels
                    .iter()
                    .any(|it| (it.order, &it.name) == (old.order, &old.name))
            };
            // A label with a quote in it is spelled otherwise.
            labels.filter(|it| !is_kept(it)).all(|label| {
                !label.name.contains(['\'', '"', '\\'])
                    && texts.iter().all(|it| !it.1.contains(&*label.name))
            })
        }
        _ => may_grow && new.has_names_of(old),
    }
}

/// Also those of the temporary objects that it names.
fn lasting_grounds(catalog: &Catalog, id: ObjectId) -> Vec<Object> {
    let (mut named, mut waiting) = (BTreeSet::new(), vec![id]);
    while let Some(id) = waiting.pop() {
        if named.insert(id)
            && let Some(object) = catalog.object(id).filter(|it| it.is_temporary())
        {
            waiting.extend(named_by(catalog, object));
        }
    }
    let access = catalog.object(id).and_then(Object::access);
    named.extend(access.iter().flat_map(|it| it.grants.iter().map(|it| it.0).chain([it.owner])));
    let grounds = catalog.grounds_of(named).into_iter().filter_map(|id| catalog.object(id));
    grounds.filter(|it| !it.is_temporary()).cloned().collect()
}

impl Catalog {
    /// Fails for a temporary object that may no longer mean what it did. It can only be dropped.
    #[inline]
    pub fn require_fresh(&self, id: ObjectId) -> Result<()> {
        match self.stale.get(&id).and_then(|&id| self.object(id)) {
            None => Ok(()),
            Some(stale) => Err(sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "temporary {} \"{}\" depends on an object that another session has changed or dropped",
                stale.kind(),
                stale.name()
            )
            .with_hint("Drop it, and create it again.")),
        }
    }
}

impl CatalogSession {
    pub fn has_temporary(&self) -> bool {
        self.last_seen().schema(ObjectId::TEMPORARY_SCHEMA).is_some()
    }

    /// Makes the temporary schema, unless there is one.
    pub fn open_temporary_schema(&self, mender: Mender) {
        self.temporary.borrow_mut().mender = Some(mender);
        if !self.has_temporary() {
            self.put(temporary_schema());
        }
    }

    /// DISCARD TEMP.
    pub fn drop_temporary(&self) {
        for object in self.last_seen().objects().filter(|object| object.is_temporary()) {
            self.remove(object.id());
        }
    }

    /// Fails if what others will see relies on what only this connection has.
    pub fn check_nothing_outlasts_temporary(&self) -> Result<()> {
        let catalog = self.last_seen();
        let is_temporary = |id| catalog.object(id).is_some_and(Object::is_temporary);
        // Only what this transaction has changed can have come to do so.
        let committed = self.cache().last_seen();
        let mut lasting = catalog
            .objects()
            .filter(|it| !it.is_temporary() && committed.object(it.id()) != Some(it));
        if self.has_temporary()
            && lasting.any(|object| named_by(&catalog, object).any(is_temporary))
        {
            return Err(SqlError::unsupported("a lasting object that depends on a temporary one"));
        }
        Ok(())
    }

    /// Does what ON COMMIT says, as the transaction's last DDL.
    pub(crate) fn end_temporary_work(&self, transaction: &Transaction) -> Result<()> {
        let catalog = self.last_seen();
        let mut doomed = Vec::new();
        for table in catalog.tables() {
            let may_have_rows =
                || transaction.has_touched(table.tree) || self.is_listed_tree(table.tree);
            match table.on_commit {
                OnCommit::Drop => doomed.push(table.id),
                OnCommit::DeleteRows if may_have_rows() => {
                    let mut emptied = Table::clone(table);
                    for tree in emptied.trees_mut() {
                        *tree = self.new_tree()?;
                    }
                    self.put(emptied);
                }
                OnCommit::DeleteRows | OnCommit::PreserveRows => {}
            }
        }
        // Views may name each other in a circle.
        let mut removed = BTreeSet::new();
        while let Some(id) = doomed.pop() {
            if !removed.insert(id) {
                continue;
            }
            tidepool_types::check_interrupt()?;
            self.remove(id);
            doomed.extend(catalog.sequences_owned_by(id).map(|sequence| sequence.id));
            doomed.extend(catalog.views().filter(|it| it.depends_on.contains(&id)).map(|it| it.id));
        }
        Ok(())
    }
}

fn temporary_schema() -> Schema {
    let mut access = Grantable::Schema.first_access(ObjectId::FIRST_ROLE);
    access.grant(ObjectId::EVERYONE, Privileges::USAGE | Privileges::CREATE);
    Schema {
        id: ObjectId::TEMPORARY_SCHEMA,
        name: crate::TEMPORARY_SCHEMA_NAME.to_owned(),
        access,
        comment: None,
    }
}

pub(crate) fn named_by(catalog: &Catalog, object: &Object) -> impl Iterator<Item = ObjectId> {
    let mut named = Vec::from_iter(object.texts().iter().flat_map(|text| text.2).copied());
    let mut copy = object.clone();
    named.extend(
        copy.types_mut()
            .into_iter()
            .map(|of| catalog.definition_of(of).unwrap_or(ObjectId(of.oid()))),
    );
    match object {
        Object::Table(table) => {
            named.extend(
                table
                    .columns
                    .iter()
                    .flat_map(|it| [it.domain, it.default.as_ref().and_then(|it| it.sequence())])
                    .flatten(),
            );
            named.extend(table.columns.iter().filter_map(|it| it.collation).map(ObjectId::from));
            let parts = table.indexes.iter().flat_map(|index| &index.parts);
            named.extend(parts.filter_map(|it| it.collation).map(ObjectId::from));
            named.extend(table.triggers.iter().map(|it| it.function));
        }
        Object::View(view) => {
            named.extend(view.columns.iter().filter_map(|it| it.domain));
            named.extend(view.triggers.iter().map(|it| it.function));
        }
        Object::Sequence(sequence) => named.extend(sequence.owned_by.map(|owner| owner.0)),
        Object::Function(function) => {
            named.extend(function.uses().chain(function.result_domain));
            named.extend(function.parameters.iter().filter_map(|it| it.domain));
            if let Returns::RowOf(relation) = function.returns {
                named.push(relation);
            }
        }
        _ => {}
    }
    named.into_iter()
}
