//! What a name means. Every relation, type and function is looked up here, schema by schema.
//!
//! Nothing is found in a schema that the path's role may not use. The path passes such a schema
//! over, and a name that spells it out is denied.

use std::sync::Arc;

use tidepool_types::{Result, SqlError, Type, bail, sql_error};

use crate::{Catalog, Extension, Function, Object, ObjectId, Privileges, Relation, Schema};

/// The schemas in which to look for a name that has none, in order. Some may not exist.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SearchPath {
    names: Arc<[String]>,
    /// Who looks. `None` for stored SQL, whose author's rights were checked when it was written.
    role: Option<ObjectId>,
}

impl SearchPath {
    /// Reads the value of the setting `search_path`.
    pub fn parse(setting: &str) -> SearchPath {
        let names = crate::names::split_identifiers(setting, ',').unwrap_or_default();
        SearchPath { names: names.into(), role: Some(ObjectId::FIRST_ROLE) }
    }

    /// For SQL that the catalog keeps. A name without a schema is a built-in, whoever reads it.
    pub fn stored() -> SearchPath {
        SearchPath { names: Arc::default(), role: None }
    }

    pub fn starting_with(&self, schema: &str) -> SearchPath {
        let names = [schema.to_owned()].into_iter().chain(self.names.iter().cloned());
        SearchPath { names: names.collect(), role: self.role }
    }

    pub fn for_role(self, role: ObjectId) -> SearchPath {
        SearchPath { role: Some(role), ..self }
    }

    pub fn names(&self) -> &[String] {
        &self.names
    }
}

impl Default for SearchPath {
    fn default() -> SearchPath {
        SearchPath::parse("public")
    }
}

/// What the name of a type stands for.
#[derive(Clone, Debug)]
pub struct FoundType {
    pub schema: ObjectId,
    /// Of a domain, its base.
    pub data_type: Type,
    pub domain: Option<ObjectId>,
    /// The type, table or view that has this very name. A multirange, for one, has none.
    pub object: Option<ObjectId>,
}

pub const TEMPORARY_SCHEMA_NAME: &str = "pg_temp_1";

impl Catalog {
    /// The schemas to look in for `schema`.name, in order. The temporary schema and
    /// `pg_catalog` come first unless the path places them.
    pub fn schemas_to_search(&self, path: &SearchPath, schema: Option<&str>) -> Vec<ObjectId> {
        if let Some(schema) = schema {
            return self.usable_schema(path, schema).into_iter().collect();
        }
        let mut found: Vec<_> = self.usable_schemas(path).collect();
        if !found.contains(&ObjectId::SYSTEM_SCHEMA) {
            found.insert(0, ObjectId::SYSTEM_SCHEMA);
        }
        let has_temporary = path.role.and(self.schema(ObjectId::TEMPORARY_SCHEMA)).is_some();
        if has_temporary && !found.contains(&ObjectId::TEMPORARY_SCHEMA) {
            found.insert(0, ObjectId::TEMPORARY_SCHEMA);
        }
        found
    }

    /// The same for a name that is called. Anyone may make temporary objects, so a call never
    /// finds one by way of the path.
    pub fn schemas_for_call(&self, path: &SearchPath, schema: Option<&str>) -> Vec<ObjectId> {
        let mut found = self.schemas_to_search(path, schema);
        found.retain(|&id| schema.is_some() || id != ObjectId::TEMPORARY_SCHEMA);
        found
    }

    /// Where new objects go: the first schema of the path that exists and may be used.
    pub fn current_schema(&self, path: &SearchPath) -> Option<&Arc<Schema>> {
        self.schema(self.usable_schemas(path).next()?)
    }

    /// As `current_schemas()` gives them.
    pub fn schemas_in_force(&self, path: &SearchPath, with_implicit: bool) -> Vec<&str> {
        let first = self.begins_with_temporary(path).then_some(ObjectId::TEMPORARY_SCHEMA);
        let listed = first.into_iter().chain(self.usable_schemas(path));
        let mut seen = std::collections::BTreeSet::new();
        let listed = Vec::from_iter(listed.filter(|&id| seen.insert(id)));
        let searched = self.schemas_to_search(path, None).into_iter();
        let implicit = searched.filter(|id| with_implicit && !seen.contains(id));
        let name = |id| match id {
            ObjectId::TEMPORARY_SCHEMA => TEMPORARY_SCHEMA_NAME,
            _ => self.name_of(id),
        };
        implicit.chain(listed).map(name).collect()
    }

    /// Whether new objects go to the temporary schema, which counts even before its first use.
    pub fn begins_with_temporary(&self, path: &SearchPath) -> bool {
        let is_temporary = |name: &str| ["pg_temp", TEMPORARY_SCHEMA_NAME].contains(&name);
        let counts =
            |name: &&String| is_temporary(name) || self.schema_in_path(path, name).is_some();
        path.names.iter().find(counts).is_some_and(|name| is_temporary(name))
    }

    pub(crate) fn usable_schemas(&self, path: &SearchPath) -> impl Iterator<Item = ObjectId> {
        path.names.iter().filter_map(|name| self.schema_in_path(path, name))
    }

    fn schema_in_path(&self, path: &SearchPath, name: &str) -> Option<ObjectId> {
        match name {
            // The role may be renamed, and another take its name, while the path is in use.
            "$user" => self.usable_schema(path, &self.role(path.role?)?.name),
            name => self.usable_schema(path, name),
        }
    }

    fn usable_schema(&self, path: &SearchPath, name: &str) -> Option<ObjectId> {
        let id = self.schema_named(name)?.id;
        let may_use = |role| self.privileges(role, id).contains(Privileges::USAGE);
        path.role.is_none_or(may_use).then_some(id)
    }

    /// Fails if a name spells out a schema that exists and may not be used.
    pub fn require_schema(&self, path: &SearchPath, schema: Option<&str>) -> Result<()> {
        match schema.and_then(|name| self.schema_named(name)) {
            Some(it) if self.usable_schema(path, &it.name).is_none() => {
                Err(self.permission_denied(it.id))
            }
            _ => Ok(()),
        }
    }

    /// The parts of a dotted name: its schema, if it has one, and itself.
    pub fn split_name<'n>(&self, parts: &[&'n str]) -> Result<(Option<&'n str>, &'n str)> {
        match *parts {
            [name] => Ok((None, name)),
            [schema, name] => Ok((Some(schema), name)),
            [database, schema, name] if database == self.database_name() => {
                Ok((Some(schema), name))
            }
            [_, _, _] => Err(SqlError::unsupported("a reference to another database")),
            _ => {
                let name = parts.join(".");
                bail!(SYNTAX_ERROR, "improper qualified name (too many dotted names): {name}")
            }
        }
    }

    pub fn find_relation(
        &self,
        path: &SearchPath,
        schema: Option<&str>,
        name: &str,
    ) -> Option<Relation<'_>> {
        self.schemas_to_search(path, schema).into_iter().find_map(|id| self.relation_in(id, name))
    }

    /// Like [`Catalog::find_relation`], with PostgreSQL's errors.
    pub fn resolve_relation(
        &self,
        path: &SearchPath,
        schema: Option<&str>,
        name: &str,
    ) -> Result<Relation<'_>> {
        if let Some(relation) = self.find_relation(path, schema, name) {
            return Ok(relation);
        }
        self.require_schema(path, schema)?;
        if crate::system::is_missing(schema, name) {
            return Err(SqlError::unsupported(format_args!("the system catalog {name}")));
        }
        let prefix = schema.map(|schema| format!("{schema}.")).unwrap_or_default();
        bail!(UNDEFINED_TABLE, "relation \"{prefix}{name}\" does not exist")
    }

    /// Resolves a name as written in a string, as in `nextval('bank."Ids"')` or a `regclass`.
    pub fn resolve_relation_text(&self, path: &SearchPath, text: &str) -> Result<Relation<'_>> {
        let parts = crate::names::split_identifiers(text, '.');
        let parts = parts.filter(|parts| (1..=3).contains(&parts.len()));
        let parts = parts.ok_or_else(|| sql_error!(INVALID_NAME, "invalid name syntax"))?;
        let (schema, name) = self.split_name(&Vec::from_iter(parts.iter().map(String::as_str)))?;
        self.resolve_relation(path, schema, name)
    }

    /// The type of this name in one schema, of whichever kind.
    pub fn type_named_in(&self, schema: ObjectId, name: &str) -> Result<Option<FoundType>> {
        let found = |data_type, object: Option<ObjectId>| {
            let domain = object.filter(|&id| self.domain(id).is_some());
            FoundType { schema, data_type, domain, object }
        };
        if schema == ObjectId::SYSTEM_SCHEMA
            && let Some(built_in) = Type::from_name(name)?
        {
            return Ok(Some(found(built_in, None)));
        }
        let defined = self.type_in(schema, name).and_then(|it| Some((it.data_type()?, it.id())));
        let row = || {
            let relation = self.relation_in(schema, name)?.id();
            Some((self.row_type_of(relation)?, relation))
        };
        Ok(defined.or_else(row).map(|(of, id)| found(of, Some(id))).or_else(|| {
            let implied = self.implied_types().find(|it| it.1 == schema && it.0.name() == name);
            implied.map(|it| found(it.0, None))
        }))
    }

    pub fn find_type(
        &self,
        path: &SearchPath,
        schema: Option<&str>,
        name: &str,
    ) -> Result<Option<FoundType>> {
        self.require_schema(path, schema)?;
        self.first_type(self.schemas_to_search(path, schema), name)
    }

    /// `_name` is PostgreSQL's own name for the array of a type, which drivers ask for.
    pub fn find_array_type(
        &self,
        path: &SearchPath,
        schema: Option<&str>,
        name: &str,
    ) -> Option<Type> {
        let element = self.find_type(path, schema, name.strip_prefix('_')?).ok()??;
        (element.object.is_some() && element.domain.is_none()).then(|| element.data_type.array())
    }

    /// A type whose name is called: a cast, or the constructor of a range.
    pub fn find_called_type(
        &self,
        path: &SearchPath,
        schema: Option<&str>,
        name: &str,
    ) -> Option<FoundType> {
        self.first_type(self.schemas_for_call(path, schema), name).ok()?
    }

    fn first_type(&self, schemas: Vec<ObjectId>, name: &str) -> Result<Option<FoundType>> {
        schemas.into_iter().find_map(|id| self.type_named_in(id, name).transpose()).transpose()
    }

    /// The extension that has a function of this name.
    pub fn find_extension(
        &self,
        path: &SearchPath,
        schema: Option<&str>,
        function: &str,
    ) -> Option<&Arc<Extension>> {
        let extension = self.extension_named(tidepool_types::Function::extension_of(function)?)?;
        self.schemas_for_call(path, schema).contains(&extension.schema).then_some(extension)
    }

    /// The catalog's overloads, but for those hidden by one with the same inputs in an earlier
    /// schema. A call ranks them together with the built-ins.
    pub fn find_functions(
        &self,
        path: &SearchPath,
        schema: Option<&str>,
        name: &str,
    ) -> Result<Vec<&Arc<Function>>> {
        self.find_functions_that(path, schema, name, |_| true)
    }

    /// The same, as if there were only those that fit.
    pub fn find_functions_that(
        &self,
        path: &SearchPath,
        schema: Option<&str>,
        name: &str,
        fits: impl Fn(&Function) -> bool,
    ) -> Result<Vec<&Arc<Function>>> {
        self.require_schema(path, schema)?;
        let mut found: Vec<&Arc<Function>> = Vec::new();
        for schema in self.schemas_for_call(path, schema) {
            for function in self.functions_in(schema, name) {
                let hides = |earlier: &&Arc<Function>| {
                    earlier.has_inputs_of(function) && earlier.has_domains_of(function)
                };
                if fits(function) && !found.iter().any(hides) {
                    found.push(function);
                }
            }
        }
        Ok(found)
    }

    /// The enum, domain, composite or range type that a name means, if it means one.
    pub fn find_defined_type(
        &self,
        path: &SearchPath,
        schema: Option<&str>,
        name: &str,
    ) -> Option<&Object> {
        let object = self.object(self.find_type(path, schema, name).ok()??.object?)?;
        object.data_type().map(|_| object)
    }
}
