//! [`Catalog`]: all definitions as of one moment.

use std::collections::BTreeSet;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use tidepool_txn::{ChangedTopic, Redefinition, Reliance, TableLock};
use tidepool_types::{Result, SqlError, SqlState, Type};

use crate::definitions::{Changes, Definitions, Kind, Topic, topics};
use crate::stamp::{Stamp, unused_number};
use crate::{
    Composite, Database, DefinedCollation, Domain, Enum, Extension, ForeignKey, Function, Object,
    ObjectId, Privileges, Publication, Range, Role, Schema, SearchPath, Sequence, Table, View,
    VirtualTable,
};

/// Whatever has a name among a schema's tables.
#[derive(Clone, Copy, Debug)]
pub enum Relation<'catalog> {
    Table(&'catalog Arc<Table>),
    View(&'catalog Arc<View>),
    Sequence(&'catalog Arc<Sequence>),
    /// The primary key or a secondary index of this table.
    Index(&'catalog Arc<Table>, ObjectId),
    Virtual(&'catalog Arc<VirtualTable>),
}

impl<'catalog> Relation<'catalog> {
    pub fn id(self) -> ObjectId {
        match self {
            Relation::Table(table) => table.id,
            Relation::View(view) => view.id,
            Relation::Sequence(sequence) => sequence.id,
            Relation::Index(_, index) => index,
            Relation::Virtual(table) => table.id,
        }
    }

    pub fn schema(self) -> ObjectId {
        match self {
            Relation::Table(table) | Relation::Index(table, _) => table.schema,
            Relation::View(view) => view.schema,
            Relation::Sequence(sequence) => sequence.schema,
            Relation::Virtual(table) => table.schema,
        }
    }

    /// With those that have been dropped. `None` for what has no row type.
    pub fn columns(self) -> Option<&'catalog [crate::Column]> {
        match self {
            Relation::Table(table) => Some(&table.columns),
            Relation::View(view) => Some(&view.columns),
            Relation::Virtual(table) => Some(&table.columns),
            Relation::Sequence(_) | Relation::Index(..) => None,
        }
    }

    pub fn name(self) -> &'catalog str {
        match self {
            Relation::Table(table) => &table.name,
            Relation::View(view) => &view.name,
            Relation::Sequence(sequence) => &sequence.name,
            Relation::Index(table, id) => {
                table.index_names().find(|index| index.0 == id).map_or("", |index| index.1)
            }
            Relation::Virtual(table) => &table.name,
        }
    }
}

/// An immutable view of every definition, so that binding a statement needs no request.
#[derive(Debug)]
pub struct Catalog {
    database: ObjectId,
    stamp: Stamp,
    edition: u64,
    /// Read only through [`Self::object`] and [`Self::about`], which tell the stamp.
    definitions: Arc<Definitions>,
    virtual_tables: Arc<[Arc<VirtualTable>]>,
    /// The temporary objects that rest on what another connection has since changed or dropped.
    pub(crate) stale: BTreeSet<ObjectId>,
    /// See [`Self::is_too_new`].
    pub(crate) too_new: BTreeSet<ObjectId>,
    /// See [`Self::present`].
    pub(crate) present: Option<Arc<Catalog>>,
    /// Made when a foreign key first needs one.
    pub(crate) partition_maps: parking_lot::Mutex<FxHashMap<ObjectId, Arc<crate::PartitionMap>>>,
    /// Gathered when first asked for, since ORMs ask for each table's in turn.
    pub(crate) comments: std::sync::OnceLock<Vec<crate::system::Comment>>,
}

/// See [`Catalog::succeeded_by`]. An object that has changed is in both lists, as it was and as it is.
pub(crate) struct Succession<'a> {
    pub catalog: Catalog,
    pub gone: Vec<&'a Object>,
    pub come: Vec<&'a Object>,
}

const _: () = {
    const fn is_shareable<T: Send + Sync>() {}
    is_shareable::<(Catalog, crate::Statistics, crate::Viewer)>()
};

impl Catalog {
    pub(crate) fn empty(database: ObjectId, virtual_tables: Arc<[Arc<VirtualTable>]>) -> Catalog {
        Catalog::new(database, Stamp::new(), Arc::default(), virtual_tables)
    }

    fn new(
        database: ObjectId,
        stamp: Stamp,
        definitions: Arc<Definitions>,
        virtual_tables: Arc<[Arc<VirtualTable>]>,
    ) -> Catalog {
        Catalog {
            database,
            stamp,
            edition: unused_number(),
            definitions,
            virtual_tables,
            stale: Default::default(),
            too_new: Default::default(),
            present: None,
            partition_maps: Default::default(),
            comments: Default::default(),
        }
    }

    /// A thread's next committed catalog, unless it would be the same.
    pub(crate) fn succeeded_by<'a>(&'a self, new: &'a Arc<Definitions>) -> Option<Succession<'a>> {
        let gone = Vec::from_iter(self.definitions.unlike(new));
        let come = Vec::from_iter(new.unlike(&self.definitions));
        if gone.is_empty() && come.is_empty() {
            return None;
        }
        let stamp = self.stamp.hand_on(gone.iter().chain(&come).flat_map(|it| topics(it)));
        let catalog = Catalog::new(self.database, stamp, new.clone(), self.virtual_tables.clone());
        Some(Succession { catalog, gone, come })
    }

    /// The catalog that decides rights: itself, unless it is that of an older snapshot (`shown.rs`).
    pub(crate) fn present(&self) -> &Catalog {
        self.present.as_deref().unwrap_or(self)
    }

    /// The objects that only one of the two has, or that they have in different forms.
    pub(crate) fn ids_unlike(&self, other: &Definitions) -> impl Iterator<Item = ObjectId> {
        let differing = self.definitions.unlike(other).chain(other.unlike(&self.definitions));
        BTreeSet::from_iter(differing.map(Object::id)).into_iter()
    }

    /// Whether it differs from an earlier one in anything that a transaction may have used. Only tables have locks by which to tell.
    /// A new object may be one that it has missed, if that is on its search path or beside one of its tables.
    pub(crate) fn concerns_users_of(
        &self,
        then: &Catalog,
        path: &SearchPath,
        entered: &[TableLock],
    ) -> bool {
        let uses = |table: ObjectId| entered.contains(&table.table_lock());
        let (old, new) = (&then.definitions, &self.definitions);
        let is_used = |table: &Table| {
            uses(table.id) || table.partition.as_ref().is_some_and(|it| uses(it.parent))
        };
        let is_only_analyzed = |old: &Table, new: &Table| {
            let mut analyzed = old.clone();
            analyzed.annotations.analyses = new.annotations.analyses;
            analyzed.annotations.rows = new.annotations.rows;
            analyzed == *new
        };
        let mut schemas = self.schemas_to_search(path, None);
        let tables = entered.iter().filter_map(|it| old.get(ObjectId(it.id as u32)));
        schemas.extend(tables.filter(|it| uses(it.id())).filter_map(Object::schema));
        let is_in_sight = |it: &Object| it.schema().is_none_or(|id| schemas.contains(&id));
        self.ids_unlike(old).any(|id| match (old.get(id), new.get(id)) {
            (Some(Object::Table(old)), Some(Object::Table(new))) if is_only_analyzed(old, new) => {
                false
            }
            (Some(Object::Table(old)), Some(Object::Table(new))) => {
                is_used(old)
                    || is_used(new)
                    || (&old.name, old.schema, &old.listings)
                        != (&new.name, new.schema, &new.listings)
            }
            (Some(Object::Table(old)), None) => is_used(old),
            (None, Some(Object::Schema(_))) => false,
            (None, Some(Object::Table(new))) if is_used(new) => true,
            (None, new) => new.is_some_and(is_in_sight),
            (Some(_), _) => true,
        })
    }

    /// What a commit of these changes does to the answers of every thread's catalog.
    pub(crate) fn redefinition_by(&self, changes: Changes) -> Redefinition {
        let (old, new) = (&self.definitions, &self.overlaid(changes).definitions);
        let changed = old.unlike(new).chain(new.unlike(old)).filter(|it| !it.is_temporary());
        let topics_of = |object: &Object| {
            let database = (!object.is_shared()).then_some(self.database.0);
            topics(object).into_iter().map(move |it| ChangedTopic { database, topic: it.hashed() })
        };
        changed.flat_map(topics_of).collect()
    }

    /// All that it has been asked, and will be.
    pub(crate) fn reliance(&self) -> Reliance {
        Reliance::Topics(self.database.0, self.stamp.asked.clone())
    }

    /// The same, with other notes of what it is asked.
    pub(crate) fn noting_in(&self, asked: Arc<tidepool_txn::TopicSet>) -> Catalog {
        let (definitions, virtual_tables) = (self.definitions.clone(), self.virtual_tables.clone());
        Catalog::new(self.database, Stamp::noting_in(asked), definitions, virtual_tables)
    }

    /// With a connection's own changes.
    pub(crate) fn overlaid(&self, mut changes: Changes) -> Catalog {
        crate::type_links::link_own(&self.definitions, &mut changes);
        let definitions = Arc::new(self.definitions.with(changes));
        Catalog::new(self.database, Stamp::new(), definitions, self.virtual_tables.clone())
    }

    /// With changes that were read from their rows.
    pub(crate) fn with_stored(&self, mut changes: Changes) -> Catalog {
        crate::type_links::link_stored(&self.definitions, &mut changes);
        let definitions = Arc::new(self.definitions.with(changes));
        Catalog::new(self.database, Stamp::new(), definitions, self.virtual_tables.clone())
    }

    /// With some objects put or removed, for trying out a change. No plan may be kept for it.
    pub fn with(
        &self,
        changes: impl IntoIterator<Item = (ObjectId, Option<Object>)>,
    ) -> Arc<Catalog> {
        let mut all = Changes::new();
        all.extend(changes);
        Arc::new(self.overlaid(all))
    }

    pub fn emptied(&self) -> Arc<Catalog> {
        Arc::new(Catalog::empty(self.database, Arc::new([])))
    }

    /// What was bound against a catalog with this stamp is good for this one. Read it with no wait since the binding.
    #[inline]
    pub fn stamp(&self) -> u64 {
        self.stamp.number()
    }

    /// No other catalog has this.
    pub(crate) fn edition(&self) -> u64 {
        self.edition
    }

    /// Whether an index was filled after the snapshot of the transaction whose catalog this is.
    pub fn is_too_new(&self, index: ObjectId) -> bool {
        self.too_new.contains(&index)
    }

    /// The database whose definitions these are.
    pub fn own_database(&self) -> ObjectId {
        self.database
    }

    /// That of text which names none.
    pub fn default_collation(&self) -> crate::Collation {
        self.database(self.database).map_or(crate::Collation::DEFAULT, |it| it.collation)
    }

    pub fn database_name(&self) -> &str {
        self.name_of(self.database)
    }

    pub fn database_named(&self, name: &str) -> Result<&Arc<Database>> {
        let missing = || {
            SqlError::new(
                SqlState::INVALID_CATALOG_NAME,
                format!("database \"{name}\" does not exist"),
            )
        };
        self.databases().find(|database| database.name == name).ok_or_else(missing)
    }

    fn about(&self, topic: Topic) -> impl DoubleEndedIterator<Item = &Object> {
        self.stamp.note(topic);
        self.definitions.about(topic)
    }

    /// Of those that have the name, while a change is being tried out, the last counts.
    fn named<'a, T>(
        &'a self,
        schema: ObjectId,
        name: &str,
        pick: impl Fn(&'a Object) -> Option<T>,
    ) -> Option<T> {
        self.about(Topic::name(schema, name)).rev().filter(|it| it.name() == name).find_map(pick)
    }

    pub(crate) fn temporary_objects(&self) -> impl Iterator<Item = &Object> {
        self.about(Topic::Temporary)
    }

    /// The types that come with another object, such as an extension, each with its schema.
    pub(crate) fn implied_types(&self) -> impl Iterator<Item = (Type, ObjectId)> {
        let extensions = self.extensions();
        let added =
            extensions.flat_map(|it| Type::of_extension(&it.name).map(|of| (of, it.schema)));
        added.chain(self.ranges().map(|range| (range.multirange(), range.schema)))
    }

    /// In order of id, which is that of creation until the ids have gone round.
    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        self.about(Topic::All)
    }

    pub fn object(&self, id: ObjectId) -> Option<&Object> {
        self.stamp.note(Topic::Object(id));
        self.definitions.get(id)
    }

    pub fn virtual_tables(&self) -> &Arc<[Arc<VirtualTable>]> {
        &self.virtual_tables
    }

    pub fn relation(&self, id: ObjectId) -> Option<Relation<'_>> {
        match self.object(id) {
            Some(Object::Table(table)) => Some(Relation::Table(table)),
            Some(Object::View(view)) => Some(Relation::View(view)),
            Some(Object::Sequence(sequence)) => Some(Relation::Sequence(sequence)),
            Some(_) => None,
            None => match self.tables_about(Topic::TableOfIndex(id)).last() {
                Some(table) => Some(Relation::Index(table, id)),
                None => {
                    self.virtual_tables.iter().find(|each| each.id == id).map(Relation::Virtual)
                }
            },
        }
    }

    /// The foreign keys whose parent is this table, each with its child.
    pub fn references_to(
        &self,
        parent: ObjectId,
    ) -> impl Iterator<Item = (&Arc<Table>, &ForeignKey)> {
        self.tables_about(Topic::ReferencesTo(parent)).flat_map(move |child| {
            let keys = child.foreign_keys.iter().filter(move |key| key.parent == parent);
            keys.map(move |key| (child, key))
        })
    }

    /// In order of id.
    pub fn partitions_of(&self, parent: ObjectId) -> impl Iterator<Item = &Arc<Table>> {
        self.tables_about(Topic::PartitionsOf(parent))
    }

    fn tables_about(&self, topic: Topic) -> impl Iterator<Item = &Arc<Table>> {
        self.about(topic)
            .filter_map(|it| if let Object::Table(table) = it { Some(table) } else { None })
    }

    pub fn sequences_owned_by(&self, table: ObjectId) -> impl Iterator<Item = &Arc<Sequence>> {
        self.about(Topic::SequencesOf(table)).filter_map(|it| self.sequence(it.id()))
    }

    pub fn schema_named(&self, name: &str) -> Option<&Arc<Schema>> {
        match name {
            "pg_temp" => self.schema(ObjectId::TEMPORARY_SCHEMA),
            _ => self.named(ObjectId::default(), name, |it| self.schema(it.id())),
        }
    }

    pub fn role_named(&self, name: &str) -> Option<&Arc<Role>> {
        self.named(ObjectId::default(), name, |it| self.role(it.id()))
    }

    /// The name of a schema, role or other object that is known to exist.
    pub fn name_of(&self, id: ObjectId) -> &str {
        self.object(id).map_or("", Object::name)
    }

    pub fn relation_in(&self, schema: ObjectId, name: &str) -> Option<Relation<'_>> {
        let own = self.about(Topic::name(schema, name)).rev().find_map(|object| match object {
            Object::Table(table) if table.name != name => {
                Some(Relation::Index(table, table.index_names().find(|it| it.1 == name)?.0))
            }
            _ => self.relation(object.id()).filter(|it| it.name() == name),
        });
        own.or_else(|| {
            let mut all = self.virtual_tables.iter();
            all.rfind(|it| it.schema == schema && it.name == name).map(Relation::Virtual)
        })
    }

    /// An enum, domain, composite or range type.
    pub fn type_in(&self, schema: ObjectId, name: &str) -> Option<&Object> {
        use Object::{Composite, Domain, Enum, Range};
        self.named(schema, name, |it| {
            matches!(it, Enum(_) | Domain(_) | Composite(_) | Range(_)).then_some(it)
        })
    }

    pub fn functions_in(&self, schema: ObjectId, name: &str) -> Vec<&Arc<Function>> {
        let named = self.about(Topic::name(schema, name)).filter(|it| it.name() == name);
        named.filter_map(|it| self.function(it.id())).collect()
    }

    pub fn extension_named(&self, name: &str) -> Option<&Arc<Extension>> {
        self.extensions().find(|extension| extension.name == name)
    }

    pub fn collation(&self, id: ObjectId) -> Option<&Arc<DefinedCollation>> {
        if let Object::Collation(found) = self.object(id)? { Some(found) } else { None }
    }

    pub fn collations(&self) -> impl Iterator<Item = &Arc<DefinedCollation>> {
        self.about(Topic::Kind(Kind::Collation))
            .filter_map(|it| if let Object::Collation(found) = it { Some(found) } else { None })
    }

    /// The queries of all views, materialized or not.
    pub fn queries(&self) -> impl Iterator<Item = &View> {
        self.objects().filter_map(Object::query)
    }

    pub fn is_superuser(&self, role: ObjectId) -> bool {
        self.role(role).is_some_and(|role| role.superuser)
    }

    /// Whether `role` may SET ROLE to `group`, leaving superusers aside.
    pub fn is_member(&self, role: ObjectId, group: ObjectId) -> bool {
        self.reaches(role, group, false)
    }

    pub fn login_rules(&self) -> Option<&str> {
        let settings = &self.role(ObjectId::FIRST_ROLE)?.settings;
        settings.iter().find(|it| it.0 == crate::LOGIN_RULES).map(|it| &*it.1)
    }

    /// Whether `role` has the privileges of `group` as it is.
    pub fn acts_as(&self, role: ObjectId, group: ObjectId) -> bool {
        self.is_superuser(role) || group == ObjectId::EVERYONE || self.reaches(role, group, true)
    }

    /// Visits each role once, since there can be exponentially many paths to it.
    fn reaches(&self, role: ObjectId, group: ObjectId, by_inheriting: bool) -> bool {
        let (mut next, mut unvisited, mut seen) = (Some(role), Vec::new(), FxHashSet::default());
        while let Some(id) = next {
            if id == group {
                return true;
            }
            if let Some(role) = self.role(id).filter(|role| role.inherits || !by_inheriting) {
                unvisited.extend(role.member_of.iter().filter(|&&above| seen.insert(above)));
            }
            next = unvisited.pop();
        }
        false
    }

    /// What `role` may do to an object.
    pub fn privileges(&self, role: ObjectId, object: ObjectId) -> Privileges {
        if self.is_superuser(role) {
            return Privileges::ALL;
        }
        let Some(access) = self.object(object).and_then(Object::access) else {
            return match self.relation(object) {
                Some(Relation::Virtual(_)) => Privileges::SELECT,
                _ => Privileges::NONE,
            };
        };
        let grants = access.grants.iter().filter(|grant| self.acts_as(role, grant.0));
        let (reading, writing) = match self.object(object) {
            Some(Object::Schema(_)) => (Privileges::USAGE, Privileges::USAGE),
            Some(Object::Sequence(_)) => (Privileges::SELECT, Privileges::UPDATE),
            Some(Object::Table(_) | Object::View(_)) => {
                (Privileges::SELECT, Privileges::INSERT | Privileges::UPDATE | Privileges::DELETE)
            }
            _ => (Privileges::NONE, Privileges::NONE),
        };
        let implied = [(ObjectId::READ_ALL_DATA, reading), (ObjectId::WRITE_ALL_DATA, writing)];
        let implied = implied.iter().filter(|grant| self.acts_as(role, grant.0));
        grants.chain(implied).fold(Privileges::NONE, |all, grant| all | grant.1)
    }

    /// The tables that have triggers, and such views in the shape of tables.
    pub fn trigger_holders(&self) -> impl Iterator<Item = Arc<Table>> {
        let views = self.views().filter(|view| !view.triggers.is_empty());
        self.tables()
            .filter(|table| !table.triggers.is_empty())
            .cloned()
            .chain(views.map(|view| view.as_table().into()))
    }

    /// BEFORE, AFTER or INSTEAD OF.
    pub fn timing_of(&self, holder: &Table, trigger: &crate::Trigger) -> &'static str {
        match trigger.before {
            _ if self.view(holder.id).is_some() => "INSTEAD OF",
            true => "BEFORE",
            false => "AFTER",
        }
    }

    /// The tables that inherit from it directly.
    pub fn children_of<'c>(&'c self, table: &'c Table) -> impl Iterator<Item = &'c Arc<Table>> {
        table.children.iter().filter_map(|&id| self.table(id))
    }

    /// Fails as PostgreSQL does unless `role` has all of `wanted`.
    pub fn require(&self, role: ObjectId, object: ObjectId, wanted: Privileges) -> Result<()> {
        if self.privileges(role, object).contains(wanted) {
            return Ok(());
        }
        Err(self.permission_denied(object))
    }

    pub fn permission_denied(&self, object: ObjectId) -> SqlError {
        let (kind, name) = match self.object(object) {
            Some(object) => (object.kind(), object.name()),
            None => ("table", self.relation(object).map_or("", Relation::name)),
        };
        SqlError::new(
            SqlState::INSUFFICIENT_PRIVILEGE,
            format!("permission denied for {kind} {name}"),
        )
    }
}

macro_rules! lookups {
    ($($one:ident, $all:ident: $kind:ident;)*) => {
        impl Catalog {$(
            pub fn $one(&self, id: ObjectId) -> Option<&Arc<$kind>> {
                match self.object(id)? {
                    Object::$kind(found) => Some(found),
                    _ => None,
                }
            }

            pub fn $all(&self) -> impl Iterator<Item = &Arc<$kind>> {
                self.about(Topic::Kind(Kind::$kind)).filter_map(|object| match object {
                    Object::$kind(found) => Some(found),
                    _ => None,
                })
            }
        )*}
    };
}

lookups! {
    schema, schemas: Schema;
    table, tables: Table;
    view, views: View;
    sequence, sequences: Sequence;
    function, functions: Function;
    enumeration, enums: Enum;
    domain, domains: Domain;
    composite, composites: Composite;
    extension, extensions: Extension;
    role, roles: Role;
    database, databases: Database;
    range, ranges: Range;
    publication, publications: Publication;
}
