//! The objects of a database other than tables. Each is one row of the catalog's tree.
//!
//! Expressions and queries are kept as SQL text ([`StoredSql`]), which the binder compiles when it needs them.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_base::{TreeId, planted};
use tidepool_txn::TableLock;
use tidepool_types::{Family, Type, Volatility, stored_form};

use crate::{
    Access, Catalog, Column, ColumnDefault, Composite, Database, DefinedCollation, Domain, Enum,
    Grantable, Publication, Range, Role, StoredSql, Table,
};

/// Names an object, index, constraint or trigger for good. Clients see it as an `oid`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(from = "Labelled", into = "Labelled")]
pub struct ObjectId(pub u32);

/// In a format that has names, an id can be told from other numbers. See [`crate::renumbered`].
#[derive(Serialize, Deserialize)]
struct Labelled {
    oid: u32,
}

impl From<ObjectId> for Labelled {
    fn from(id: ObjectId) -> Labelled {
        Labelled { oid: id.0 }
    }
}

impl From<Labelled> for ObjectId {
    fn from(labelled: Labelled) -> ObjectId {
        ObjectId(labelled.oid)
    }
}

impl ObjectId {
    /// As a grantee, every role.
    pub const EVERYONE: ObjectId = ObjectId(0);
    pub const FIRST_DATABASE: ObjectId = ObjectId(6);
    pub const FIRST_ROLE: ObjectId = ObjectId(10);
    /// `pg_monitor`, `pg_read_all_stats` and `pg_signal_backend`.
    pub const MONITOR: ObjectId = ObjectId(3373);
    pub const READ_ALL_STATISTICS: ObjectId = ObjectId(3375);
    pub const SIGNAL_BACKEND: ObjectId = ObjectId(4200);
    /// `pg_read_all_data` and `pg_write_all_data`.
    pub const READ_ALL_DATA: ObjectId = ObjectId(6181);
    pub const WRITE_ALL_DATA: ObjectId = ObjectId(6182);
    pub const SYSTEM_SCHEMA: ObjectId = ObjectId(11);
    pub const PUBLIC_SCHEMA: ObjectId = ObjectId(2200);
    pub const INFORMATION_SCHEMA: ObjectId = ObjectId(13000);
    /// Each connection has its own.
    pub const TEMPORARY_SCHEMA: ObjectId = ObjectId(16000);
    pub const FIRST_UNRESERVED: ObjectId = ObjectId(16384);

    /// Entered by whoever relies on the object's definition, and closed to change it.
    pub fn table_lock(self) -> TableLock {
        TableLock { space: crate::table_locks::OBJECTS, id: self.0.into() }
    }

    /// Entered as well by whoever writes to a table. Closing it lets the readers go on.
    pub fn writers_lock(self) -> TableLock {
        TableLock { space: crate::table_locks::WRITERS, id: self.0.into() }
    }
}

impl fmt::Display for ObjectId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Object {
    Schema(Arc<Schema>),
    Table(Arc<Table>),
    View(Arc<View>),
    Sequence(Arc<Sequence>),
    Function(Arc<Function>),
    Enum(Arc<Enum>),
    Role(Arc<Role>),
    Domain(Arc<Domain>),
    Composite(Arc<Composite>),
    Extension(Arc<Extension>),
    Database(Arc<Database>),
    Range(Arc<Range>),
    Collation(Arc<DefinedCollation>),
    Publication(Arc<Publication>),
}

/// Evaluates the same expression for whichever kind of definition an object holds.
macro_rules! on_any {
    ($object:expr, $definition:ident => $result:expr) => {
        match $object {
            Object::Schema($definition) => $result,
            Object::Table($definition) => $result,
            Object::View($definition) => $result,
            Object::Sequence($definition) => $result,
            Object::Function($definition) => $result,
            Object::Enum($definition) => $result,
            Object::Role($definition) => $result,
            Object::Domain($definition) => $result,
            Object::Composite($definition) => $result,
            Object::Extension($definition) => $result,
            Object::Database($definition) => $result,
            Object::Range($definition) => $result,
            Object::Collation($definition) => $result,
            Object::Publication($definition) => $result,
        }
    };
}

struct Placement<'object> {
    schema: &'object mut ObjectId,
    name: &'object mut String,
    access: &'object mut Access,
}

impl Object {
    pub fn id(&self) -> ObjectId {
        on_any!(self, definition => definition.id)
    }

    pub fn name(&self) -> &str {
        on_any!(self, definition => &definition.name)
    }

    /// What SQL calls this kind of object.
    pub fn kind(&self) -> &'static str {
        match self {
            Object::Schema(_) => "schema",
            Object::Table(table) if table.materialized.is_some() => "materialized view",
            Object::Table(_) => "table",
            Object::View(_) => "view",
            Object::Sequence(_) => "sequence",
            Object::Function(function) if function.is_procedure => "procedure",
            Object::Function(_) => "function",
            Object::Enum(_) | Object::Domain(_) | Object::Composite(_) | Object::Range(_) => "type",
            Object::Collation(_) => "collation",
            Object::Extension(_) => "extension",
            Object::Role(_) => "role",
            Object::Publication(_) => "publication",
            Object::Database(_) => "database",
        }
    }

    pub fn schema(&self) -> Option<ObjectId> {
        match self {
            Object::Table(table) => Some(table.schema),
            Object::View(view) => Some(view.schema),
            Object::Sequence(sequence) => Some(sequence.schema),
            Object::Function(function) => Some(function.schema),
            Object::Enum(enumeration) => Some(enumeration.schema),
            Object::Domain(domain) => Some(domain.schema),
            Object::Composite(composite) => Some(composite.schema),
            Object::Extension(extension) => Some(extension.schema),
            Object::Range(range) => Some(range.schema),
            Object::Collation(collation) => Some(collation.schema),
            Object::Schema(_) | Object::Publication(_) | Object::Role(_) | Object::Database(_) => {
                None
            }
        }
    }

    pub fn access(&self) -> Option<&Access> {
        match self {
            Object::Schema(schema) => Some(&schema.access),
            Object::Table(table) => Some(&table.access),
            Object::View(view) => Some(&view.access),
            Object::Sequence(sequence) => Some(&sequence.access),
            Object::Function(function) => Some(&function.access),
            Object::Enum(enumeration) => Some(&enumeration.access),
            Object::Domain(domain) => Some(&domain.access),
            Object::Composite(composite) => Some(&composite.access),
            Object::Extension(extension) => Some(&extension.access),
            Object::Range(range) => Some(&range.access),
            Object::Collation(collation) => Some(&collation.access),
            Object::Database(database) => Some(&database.access),
            Object::Publication(publication) => Some(&publication.access),
            Object::Role(_) => None,
        }
    }

    pub fn access_mut(&mut self) -> Option<&mut Access> {
        match self {
            Object::Schema(schema) => Some(&mut Arc::make_mut(schema).access),
            Object::Database(database) => Some(&mut Arc::make_mut(database).access),
            Object::Publication(it) => Some(&mut Arc::make_mut(it).access),
            Object::Role(_) => None,
            _ => self.placement_mut().map(|placement| placement.access),
        }
    }

    /// Hands it over, along with all that its owner had been granted on it or its columns.
    pub fn set_owner(&mut self, owner: ObjectId) {
        if let Object::Table(table) = self {
            let Table { columns, access, .. } = Arc::make_mut(table);
            for column in columns {
                let mut own =
                    Access { owner: access.owner, grants: std::mem::take(&mut column.grants) };
                own.set_owner(owner);
                column.grants = own.grants;
            }
        }
        self.access_mut().into_iter().for_each(|access| access.set_owner(owner));
    }

    /// `None` for a role or an extension.
    pub fn grantable(&self) -> Option<Grantable> {
        Some(match self {
            Object::Schema(_) => Grantable::Schema,
            Object::Database(_) => Grantable::Database,
            Object::Table(_) | Object::View(_) => Grantable::Table,
            Object::Sequence(_) => Grantable::Sequence,
            Object::Function(_) => Grantable::Function,
            Object::Enum(_) | Object::Domain(_) | Object::Composite(_) | Object::Range(_) => {
                Grantable::Type
            }
            Object::Role(_)
            | Object::Extension(_)
            | Object::Publication(_)
            | Object::Collation(_) => return None,
        })
    }

    pub fn comment(&self) -> Option<&str> {
        on_any!(self, definition => definition.comment.as_deref())
    }

    pub fn comment_mut(&mut self) -> &mut Option<String> {
        on_any!(self, definition => &mut Arc::make_mut(definition).comment)
    }

    /// Gives an object that lies in a schema another schema or name.
    pub fn relocate(&mut self, schema: ObjectId, name: &str) {
        if let Some(placement) = self.placement_mut() {
            (*placement.schema, *placement.name) = (schema, name.to_owned());
        }
    }

    fn placement_mut(&mut self) -> Option<Placement<'_>> {
        macro_rules! placement {
            ($definition:ident) => {{
                let it = Arc::make_mut($definition);
                Some(Placement {
                    schema: &mut it.schema,
                    name: &mut it.name,
                    access: &mut it.access,
                })
            }};
        }
        match self {
            Object::Table(table) => placement!(table),
            Object::View(view) => placement!(view),
            Object::Sequence(sequence) => placement!(sequence),
            Object::Function(function) => placement!(function),
            Object::Enum(enumeration) => placement!(enumeration),
            Object::Domain(domain) => placement!(domain),
            Object::Composite(composite) => placement!(composite),
            Object::Extension(extension) => placement!(extension),
            Object::Range(range) => placement!(range),
            Object::Collation(collation) => placement!(collation),
            Object::Schema(_) | Object::Publication(_) | Object::Role(_) | Object::Database(_) => {
                None
            }
        }
    }

    /// Whether it belongs to the whole cluster, and not to one database.
    pub fn is_shared(&self) -> bool {
        matches!(self, Object::Role(_) | Object::Database(_))
    }

    pub fn is_temporary(&self) -> bool {
        self.schema().unwrap_or(self.id()) == ObjectId::TEMPORARY_SCHEMA
    }

    /// What the values of an enum, domain or composite type are.
    pub fn data_type(&self) -> Option<Type> {
        match self {
            Object::Enum(enumeration) => Some(enumeration.data_type()),
            Object::Domain(domain) => Some(domain.base.clone()),
            Object::Composite(composite) => Some(composite.data_type()),
            Object::Range(range) => Some(range.data_type()),
            _ => None,
        }
    }

    /// The query of a view, materialized or not.
    pub fn query(&self) -> Option<&View> {
        match self {
            Object::View(view) => Some(view),
            Object::Table(table) => table.materialized.as_ref().map(|it| &it.view),
            _ => None,
        }
    }

    pub fn query_mut(&mut self) -> Option<&mut View> {
        match self {
            Object::View(view) => Some(Arc::make_mut(view)),
            Object::Table(table) => {
                Arc::make_mut(table).materialized.as_mut().map(|it| &mut it.view)
            }
            _ => None,
        }
    }

    /// The trees that hold the object's data.
    pub fn trees(&self) -> Vec<TreeId> {
        match self {
            Object::Table(table) => table.trees().collect(),
            Object::Sequence(sequence) => vec![sequence.tree],
            _ => Vec::new(),
        }
    }
}

macro_rules! object_from {
    ($($kind:ident),*) => {$(
        impl From<$kind> for Object {
            fn from(definition: $kind) -> Object {
                Object::$kind(Arc::new(definition))
            }
        }
    )*};
}

object_from!(
    Schema,
    Table,
    View,
    Sequence,
    Function,
    Enum,
    Role,
    Domain,
    Composite,
    Extension,
    Database,
    Range,
    Publication
);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Schema {
    pub id: ObjectId,
    pub name: String,
    pub access: Access,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub id: ObjectId,
    pub schema: ObjectId,
    pub name: String,
    /// A SELECT that names each relation with its schema. It runs with the owner's privileges.
    pub query: String,
    pub columns: Vec<Column>,
    /// The query's [`StoredSql::uses`].
    pub depends_on: Vec<ObjectId>,
    /// How many columns each of those relations had. The query does not see any added since.
    pub widths: Vec<(ObjectId, u16)>,
    pub options: ViewOptions,
    pub access: Access,
    pub comment: Option<String>,
    /// All are INSTEAD OF, and they are in order of name. They are stored beside the rest.
    #[serde(with = "stored_form::omitted")]
    pub triggers: Vec<crate::Trigger>,
    /// See [`View::listed_options`]. They are stored there too, but not by earlier releases.
    #[serde(with = "stored_form::omitted")]
    pub written_options: Vec<String>,
}

impl View {
    /// Its options as they were written, each as `name=value`.
    pub fn listed_options(&self) -> Vec<String> {
        if !self.written_options.is_empty() {
            return self.written_options.clone();
        }
        let ViewOptions { check, security_invoker, security_barrier } = self.options;
        let check = check
            .map(|cascades| if cascades { "check_option=cascaded" } else { "check_option=local" });
        let all = [
            security_invoker.then_some("security_invoker=true"),
            security_barrier.then_some("security_barrier=true"),
            check,
        ];
        all.into_iter().flatten().map(str::to_owned).collect()
    }

    /// Its columns and triggers, for the code that handles those of tables.
    pub fn as_table(&self) -> crate::Table {
        let (name, access) = (self.name.clone(), self.access.clone());
        let mut table = crate::Table::new(self.id, self.schema, name, Default::default(), access);
        (table.columns, table.triggers) = (self.columns.clone(), self.triggers.clone());
        table
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewOptions {
    /// WITH CHECK OPTION, and whether it is CASCADED.
    pub check: Option<bool>,
    /// The query runs with its reader's privileges.
    pub security_invoker: bool,
    /// No condition of a reader's sees a row that the view hides. It is stored beside the rest.
    #[serde(with = "stored_form::omitted")]
    pub security_barrier: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sequence {
    pub id: ObjectId,
    pub schema: ObjectId,
    pub name: String,
    /// Holds one row, the counter. ALTER SEQUENCE starts a new tree, so that it can roll back.
    pub tree: TreeId,
    /// What the counter reads while its tree is empty.
    pub origin: SequencePosition,
    pub data_type: Type,
    pub start: i64,
    pub increment: i64,
    pub minimum: i64,
    pub maximum: i64,
    pub cycles: bool,
    /// If above 1, the fewest values that a node draws at a time.
    pub cache: i64,
    /// Declared UNLOGGED. It is logged all the same. Stored like [`Function::is_original`].
    #[serde(skip)]
    pub unlogged: bool,
    /// The table and column that it is dropped with.
    pub owned_by: Option<(ObjectId, u16)>,
    pub access: Access,
    pub comment: Option<String>,
}

impl Sequence {
    /// One that the catalog keeps for itself.
    pub(crate) fn counter(tree: TreeId, maximum: i64) -> Sequence {
        let first = ObjectId::FIRST_UNRESERVED.0.into();
        Sequence {
            id: ObjectId::default(),
            schema: ObjectId::SYSTEM_SCHEMA,
            name: "internal counter".to_owned(),
            tree,
            origin: SequencePosition { last_value: first, is_called: false },
            data_type: Type::Int8,
            start: first,
            increment: 1,
            minimum: first,
            maximum,
            cycles: false,
            cache: 1,
            owned_by: None,
            access: Grantable::Sequence.first_access(ObjectId::FIRST_ROLE),
            unlogged: false,
            comment: None,
        }
    }

    /// Whether a later `nextval` gets a later value, on whichever node.
    pub fn is_ordered(&self) -> bool {
        self.cache == 1 && !planted!(sql_sequence_in_blocks)
    }

    /// Whether it is part of an identity column, and can't be dropped or given away on its own.
    pub fn is_identity(&self, catalog: &Catalog) -> bool {
        let column = self
            .owned_by
            .and_then(|(table, at)| catalog.table(table)?.columns.get(usize::from(at)));
        let default = column.and_then(|column| column.default.as_ref());
        matches!(default, Some(ColumnDefault::Identity { sequence, .. }) if *sequence == self.id)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequencePosition {
    pub last_value: i64,
    /// Whether `last_value` has been handed out, or is the next to be.
    pub is_called: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Function {
    pub id: ObjectId,
    pub schema: ObjectId,
    pub name: String,
    pub is_procedure: bool,
    /// If it is an aggregate, which has no body.
    pub aggregation: Option<Aggregation>,
    /// For one call of a polymorphic function: the types that stand for the polymorphic ones.
    #[serde(with = "stored_form::omitted")]
    pub instance: Vec<Type>,
    /// For one call: the collation of its arguments, which its variables take.
    #[serde(with = "stored_form::omitted")]
    pub collation: Option<crate::Collation>,
    /// For one call: the author of the confined code that makes it.
    #[serde(with = "stored_form::omitted")]
    pub caller: Option<ObjectId>,
    /// For one call: it may have no effect but its value.
    #[serde(with = "stored_form::omitted")]
    pub is_sealed: bool,
    /// For one call: it is declared IMMUTABLE, and may read tables all the same.
    #[serde(skip)]
    pub may_read: bool,
    /// It is known never to have been replaced or altered in what it does. It is stored after the rest, since expressions embed that.
    #[serde(skip)]
    pub is_original: bool,
    /// In the order declared. The columns of RETURNS TABLE come last.
    pub parameters: Vec<Parameter>,
    pub returns: Returns,
    pub result_domain: Option<ObjectId>,
    pub returns_set: bool,
    pub language: Language,
    pub body: String,
    /// If the body was written with RETURN or BEGIN ATOMIC: its [`StoredSql::uses`].
    pub body_uses: Option<Vec<ObjectId>>,
    /// It was written as RETURN, and is kept as SELECT.
    pub body_is_return: bool,
    /// The whole CREATE statement, which is what PL/pgSQL's parser takes.
    pub definition: String,
    pub volatility: Volatility,
    /// Returns null, without running, if any argument is null.
    pub strict: bool,
    pub security_definer: bool,
    /// SET clauses, as names and values.
    pub settings: Vec<(String, String)>,
    pub annotations: crate::FunctionAnnotations,
    pub access: Access,
    pub comment: Option<String>,
    /// False if a release before format 12 has defined it. See [`crate::OldCalls`].
    pub has_only_new_calls: bool,
}

impl Function {
    /// The parameters that a caller supplies, which tell overloaded functions apart.
    pub fn inputs(&self) -> impl Iterator<Item = &Parameter> {
        self.parameters.iter().filter(|parameter| parameter.mode.is_input())
    }

    /// What its parameters' defaults name, and its body if that is bound for good.
    pub fn uses(&self) -> impl Iterator<Item = ObjectId> {
        let defaults = self.parameters.iter().flat_map(|parameter| &parameter.default);
        let steps = self.aggregation.iter().flat_map(|it| it.finish.iter().chain([&it.transition]));
        let steps =
            steps.filter_map(|step| if let Callee::Defined(id) = step { Some(*id) } else { None });
        defaults
            .flat_map(|default| &default.uses)
            .chain(self.body_uses.iter().flatten())
            .copied()
            .chain(steps)
    }

    pub fn is_polymorphic(&self) -> bool {
        self.inputs().any(|input| input.data_type.is_polymorphic())
    }

    /// The function as one call sees it, given each argument's declared type and its actual one.
    pub fn instantiated<'a>(
        &self,
        arguments: impl Iterator<Item = (&'a Type, &'a Type)>,
    ) -> Function {
        let mut families = [(); 2].map(|()| Family { element: Some(Type::Text), range: None });
        for (declared, actual) in arguments.filter(|it| it.0.is_polymorphic()) {
            let family = &mut families[usize::from(declared.is_any_compatible())];
            family.element = declared.element_in(actual);
            if declared.is_any_range() {
                family.range = actual.range_type().cloned();
            }
        }
        let (mut function, mut instance) = (self.clone(), Vec::new());
        for of in function.types_mut().filter(|of| of.is_polymorphic()) {
            let actual = families[usize::from(of.is_any_compatible())].type_for(of);
            *of = actual.unwrap_or(Type::Text);
            instance.push(of.clone());
        }
        function.instance = instance;
        function
    }

    /// In an instance of `generic`, puts domains in place of the polymorphic types that stand for them.
    pub fn take_on_domains<'d>(
        &mut self,
        generic: &Function,
        domain_for: impl Fn(&Type) -> Option<&'d crate::Domain>,
    ) {
        for (own, declared) in self.parameters.iter_mut().zip(&generic.parameters) {
            if let Some(domain) = domain_for(&declared.data_type) {
                (own.data_type, own.domain) = (domain.base.clone(), Some(domain.id));
            }
        }
        if let Returns::Value(declared) = &generic.returns
            && let Some(domain) = domain_for(declared)
        {
            (self.returns, self.result_domain) =
                (Returns::Value(domain.base.clone()), Some(domain.id));
        }
    }

    pub(crate) fn types_mut(&mut self) -> impl Iterator<Item = &mut Type> {
        let result =
            if let Returns::Value(result) = &mut self.returns { Some(result) } else { None };
        let state = self.aggregation.as_mut().map(|it| &mut it.state);
        self.parameters.iter_mut().map(|it| &mut it.data_type).chain(result).chain(state)
    }

    /// Whether the two can't share a name in one schema. It goes by the base types of domains.
    pub fn has_inputs_of(&self, other: &Function) -> bool {
        self.inputs().count() == other.inputs().count()
            && self.inputs().zip(other.inputs()).all(|(own, other)| own.has_base(&other.data_type))
    }

    pub fn has_domains_of(&self, other: &Function) -> bool {
        self.inputs().map(|it| it.domain).eq(other.inputs().map(|it| it.domain))
    }

    pub fn outputs(&self) -> impl Iterator<Item = &Parameter> {
        self.parameters.iter().filter(|parameter| parameter.mode.is_output())
    }
}

/// How an aggregate folds a group's rows into a value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Aggregation {
    pub state: Type,
    /// The state before any row, as a literal.
    pub initial: Option<String>,
    /// Takes the state and a row's arguments, and gives the next state.
    pub transition: Callee,
    pub finish: Option<Callee>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Callee {
    BuiltIn(String),
    Defined(ObjectId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parameter {
    /// Empty if it has none.
    pub name: String,
    pub data_type: Type,
    pub domain: Option<ObjectId>,
    pub mode: ParameterMode,
    pub default: Option<StoredSql>,
}

impl Parameter {
    /// Whether they have just these types, each with its domain if it is one.
    pub fn are_of<'a>(
        mut parameters: impl Iterator<Item = &'a Parameter>,
        types: &[(Type, Option<ObjectId>)],
    ) -> bool {
        types.iter().all(|(base, domain)| {
            parameters.next().is_some_and(|it| it.has_base(base) && it.domain == *domain)
        }) && parameters.next().is_none()
    }

    /// An oid would not tell, since the arrays of all tables' rows share one.
    fn has_base(&self, base: &Type) -> bool {
        self.data_type.same_as(base)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ParameterMode {
    In,
    Out,
    InOut,
    Variadic,
    /// A column of RETURNS TABLE.
    Table,
}

impl ParameterMode {
    pub fn is_input(self) -> bool {
        matches!(self, Self::In | Self::InOut | Self::Variadic)
    }

    pub fn is_output(self) -> bool {
        matches!(self, Self::Out | Self::InOut | Self::Table)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Returns {
    Void,
    /// Also for a function with exactly one output parameter.
    Value(Type),
    /// A row of the output parameters, if there are any.
    Record,
    /// A row of this table or view.
    RowOf(ObjectId),
    Trigger,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Language {
    Sql,
    PlPgSql,
}

/// Its functions are built in, and can be called by way of its schema once it has been created.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Extension {
    pub id: ObjectId,
    pub schema: ObjectId,
    pub name: String,
    pub version: String,
    pub access: Access,
    pub comment: Option<String>,
}
