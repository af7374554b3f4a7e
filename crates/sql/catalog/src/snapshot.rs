//! [`Catalog`]: all definitions as of one moment.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use tidepool_types::{Result, SqlError, SqlState, Type};

use crate::{
    Composite, Database, DefinedCollation, Domain, Enum, Extension, ForeignKey, Function, Object,
    ObjectId, Privileges, Range, Role, Schema, Sequence, Table, View, VirtualTable,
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
    stamp: u64,
    objects: BTreeMap<ObjectId, Object>,
    virtual_tables: Arc<[Arc<VirtualTable>]>,
    schemas: FxHashMap<String, ObjectId>,
    roles: FxHashMap<String, ObjectId>,
    names: FxHashMap<ObjectId, Names>,
    tables_by_index: FxHashMap<ObjectId, ObjectId>,
    children_by_parent: FxHashMap<ObjectId, Vec<ObjectId>>,
    partitions_by_parent: FxHashMap<ObjectId, Vec<ObjectId>>,
    /// The types that come with another object, such as an extension, each with its schema.
    pub(crate) implied_types: Vec<(Type, ObjectId)>,
    /// The temporary objects that rest on what another connection has since changed or dropped.
    pub(crate) stale: std::collections::BTreeSet<ObjectId>,
    /// See [`Self::is_too_new`].
    pub(crate) too_new: std::collections::BTreeSet<ObjectId>,
    /// Made when a foreign key first needs one.
    pub(crate) partition_maps: parking_lot::Mutex<FxHashMap<ObjectId, Arc<crate::PartitionMap>>>,
    /// Gathered when first asked for, since ORMs ask for each table's in turn.
    pub(crate) comments: std::sync::OnceLock<Vec<crate::system::Comment>>,
}

const _: () = {
    const fn is_shareable<T: Send + Sync>() {}
    is_shareable::<(Catalog, crate::Statistics, crate::Viewer)>()
};

/// The names within one schema.
#[derive(Debug, Default)]
struct Names {
    relations: FxHashMap<String, ObjectId>,
    types: FxHashMap<String, ObjectId>,
    functions: FxHashMap<String, Vec<ObjectId>>,
}

impl Catalog {
    pub(crate) fn new(
        database: ObjectId,
        stamp: u64,
        objects: BTreeMap<ObjectId, Object>,
        virtual_tables: Arc<[Arc<VirtualTable>]>,
    ) -> Catalog {
        let mut schemas = FxHashMap::default();
        let mut roles = FxHashMap::default();
        let mut names = FxHashMap::<ObjectId, Names>::default();
        let mut tables_by_index = FxHashMap::default();
        let mut children_by_parent = FxHashMap::<ObjectId, Vec<ObjectId>>::default();
        let mut partitions_by_parent = FxHashMap::<ObjectId, Vec<ObjectId>>::default();
        let mut implied_types = Vec::new();
        for table in virtual_tables.iter() {
            names.entry(table.schema).or_default().relations.insert(table.name.clone(), table.id);
        }
        for (&id, object) in &objects {
            let name = object.name().to_owned();
            let names = names.entry(object.schema().unwrap_or_default()).or_default();
            match object {
                Object::Schema(_) if object.is_temporary() => {
                    schemas.extend([(name, id), ("pg_temp".to_owned(), id)])
                }
                Object::Schema(_) => _ = schemas.insert(name, id),
                Object::Role(_) => _ = roles.insert(name, id),
                Object::Enum(_) | Object::Domain(_) | Object::Composite(_) => {
                    _ = names.types.insert(name, id)
                }
                Object::Range(range) => {
                    names.types.insert(name, id);
                    implied_types.push((range.multirange(), range.schema));
                }
                Object::Extension(it) => {
                    implied_types.extend(Type::of_extension(&name).map(|of| (of, it.schema)))
                }
                Object::Collation(_) | Object::Database(_) => {}
                Object::Function(_) => names.functions.entry(name).or_default().push(id),
                Object::View(_) | Object::Sequence(_) => _ = names.relations.insert(name, id),
                Object::Table(table) => {
                    names.relations.insert(name, id);
                    for (index, name) in table.index_names() {
                        names.relations.insert(name.to_owned(), index);
                        tables_by_index.insert(index, id);
                    }
                    if let Some(partition) = &table.partition {
                        partitions_by_parent.entry(partition.parent).or_default().push(id);
                    }
                    for key in &table.foreign_keys {
                        let children = children_by_parent.entry(key.parent).or_default();
                        if children.last() != Some(&id) {
                            children.push(id);
                        }
                    }
                }
            }
        }
        Catalog {
            database,
            stamp,
            objects,
            virtual_tables,
            schemas,
            roles,
            names,
            tables_by_index,
            children_by_parent,
            partitions_by_parent,
            implied_types,
            stale: Default::default(),
            too_new: Default::default(),
            partition_maps: Default::default(),
            comments: Default::default(),
        }
    }

    /// With some objects put or removed, for trying out a change. No plan may be kept for it.
    pub fn with(
        &self,
        changes: impl IntoIterator<Item = (ObjectId, Option<Object>)>,
    ) -> Arc<Catalog> {
        let mut objects = self.objects.clone();
        for (id, object) in changes {
            match object {
                Some(object) => objects.insert(id, object),
                None => objects.remove(&id),
            };
        }
        crate::type_links::link_again(&mut objects);
        Arc::new(Catalog::new(self.database, 0, objects, self.virtual_tables.clone()))
    }

    pub fn emptied(&self) -> Arc<Catalog> {
        Arc::new(Catalog::new(self.database, 0, BTreeMap::new(), Arc::new([])))
    }

    /// Two catalogs of one thread with the same stamp hold the same definitions, so what was
    /// bound against one is good for the other.
    pub fn stamp(&self) -> u64 {
        self.stamp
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

    pub(crate) fn by_id(&self) -> &BTreeMap<ObjectId, Object> {
        &self.objects
    }

    /// In order of id, which is that of creation until the ids have gone round.
    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        self.objects.values()
    }

    pub fn object(&self, id: ObjectId) -> Option<&Object> {
        self.objects.get(&id)
    }

    pub fn virtual_tables(&self) -> &Arc<[Arc<VirtualTable>]> {
        &self.virtual_tables
    }

    pub fn relation(&self, id: ObjectId) -> Option<Relation<'_>> {
        match self.objects.get(&id) {
            Some(Object::Table(table)) => Some(Relation::Table(table)),
            Some(Object::View(view)) => Some(Relation::View(view)),
            Some(Object::Sequence(sequence)) => Some(Relation::Sequence(sequence)),
            Some(_) => None,
            None => match self.tables_by_index.get(&id) {
                Some(&table) => Some(Relation::Index(self.table(table)?, id)),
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
        let children = self.children_by_parent.get(&parent).into_iter().flatten();
        children.filter_map(|&child| self.table(child)).flat_map(move |child| {
            let keys = child.foreign_keys.iter().filter(move |key| key.parent == parent);
            keys.map(move |key| (child, key))
        })
    }

    /// In order of id.
    pub fn partitions_of(&self, parent: ObjectId) -> impl Iterator<Item = &Arc<Table>> {
        let ids = self.partitions_by_parent.get(&parent).into_iter().flatten();
        ids.filter_map(|&id| self.table(id))
    }

    pub fn sequences_owned_by(&self, table: ObjectId) -> impl Iterator<Item = &Arc<Sequence>> {
        self.sequences()
            .filter(move |sequence| sequence.owned_by.is_some_and(|owner| owner.0 == table))
    }

    pub fn schema_named(&self, name: &str) -> Option<&Arc<Schema>> {
        self.schema(*self.schemas.get(name)?)
    }

    pub fn role_named(&self, name: &str) -> Option<&Arc<Role>> {
        self.role(*self.roles.get(name)?)
    }

    /// The name of a schema, role or other object that is known to exist.
    pub fn name_of(&self, id: ObjectId) -> &str {
        self.object(id).map_or("", Object::name)
    }

    pub fn relation_in(&self, schema: ObjectId, name: &str) -> Option<Relation<'_>> {
        self.relation(*self.names.get(&schema)?.relations.get(name)?)
    }

    /// An enum, domain or composite type.
    pub fn type_in(&self, schema: ObjectId, name: &str) -> Option<&Object> {
        self.object(*self.names.get(&schema)?.types.get(name)?)
    }

    pub fn functions_in(&self, schema: ObjectId, name: &str) -> Vec<&Arc<Function>> {
        let ids = self.names.get(&schema).and_then(|names| names.functions.get(name));
        ids.into_iter().flatten().filter_map(|&id| self.function(id)).collect()
    }

    pub fn extension_named(&self, name: &str) -> Option<&Arc<Extension>> {
        self.extensions().find(|extension| extension.name == name)
    }

    pub fn collation(&self, id: ObjectId) -> Option<&Arc<DefinedCollation>> {
        if let Object::Collation(found) = self.objects.get(&id)? { Some(found) } else { None }
    }

    pub fn collations(&self) -> impl Iterator<Item = &Arc<DefinedCollation>> {
        self.objects()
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
                match self.objects.get(&id)? {
                    Object::$kind(found) => Some(found),
                    _ => None,
                }
            }

            pub fn $all(&self) -> impl Iterator<Item = &Arc<$kind>> {
                self.objects.values().filter_map(|object| match object {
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
}
