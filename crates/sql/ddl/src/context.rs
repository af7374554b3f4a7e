//! What every DDL statement needs: finding objects, closing their table locks, and taking names.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use tidepool_base::planted;
use tidepool_catalog::{
    Catalog, CatalogSession, Excluded, Function, MAX_NAME_BYTES, Object, ObjectId, Parameter,
    Place, Privileges, Relation, SearchPath, Table,
};
use tidepool_query::Acting;
use tidepool_query::{Environment, Host, NodeEnum, ast};
use tidepool_txn::Transaction;
use tidepool_types::{Result, SqlError, SqlState, Type, bail, sql_error};

use crate::syntax::{Name, each, kind_name, name_parts, refuse};

/// One DDL statement in progress.
pub struct Ddl<'a> {
    pub host: &'a mut dyn Host,
    pub transaction: Transaction,
    pub session: Rc<CatalogSession>,
    pub role: ObjectId,
    pub path: SearchPath,
    pub notices: Vec<SqlError>,
    /// How many of the transaction's steps the kept texts are in line with. See [`Self::follow`].
    pub followed: usize,
    /// Whom the statement keeps out of the objects that it names, and of the partitions that it reaches.
    pub excluded: Excluded,
    /// See [`Self::rearranging`].
    pub is_rearranging: bool,
    /// The columns that the statement has added and no row has a field for, each with its table's tree.
    pub unfilled: Vec<(tidepool_base::TreeId, u16)>,
    /// If it only prints definitions, those that it goes by in place of the newest.
    pub shown: Option<Arc<Catalog>>,
    /// In which the statement's locations lie.
    pub text: &'a str,
}

/// What a name in a statement stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Found {
    pub id: ObjectId,
    /// The object whose definition holds it, and whose table lock guards it: an index's table.
    pub holder: ObjectId,
}

pub(crate) fn trusted(mut environment: Environment) -> Environment {
    (environment.viewer.role, environment.viewer.path) =
        (ObjectId::FIRST_ROLE, SearchPath::stored());
    environment.confinement = tidepool_query::Confinement::Off;
    environment
}

impl<'a> Ddl<'a> {
    pub fn new(host: &'a mut dyn Host) -> Ddl<'a> {
        let viewer = host.environment().viewer;
        Ddl {
            transaction: host.transaction().clone(),
            session: host.catalog_session().clone(),
            role: viewer.role,
            path: viewer.path,
            notices: Vec::new(),
            followed: host.catalog_session().step_count(),
            excluded: Excluded::Everyone,
            is_rearranging: false,
            unfilled: Vec::new(),
            shown: None,
            text: "",
            host,
        }
    }

    /// For the start of a statement.
    pub async fn begin(host: &'a mut dyn Host) -> Result<Ddl<'a>> {
        let ddl = Ddl::new(host);
        ddl.session.hide_from_open_queries(&ddl.transaction);
        ddl.session.check_temporary(&ddl.transaction)?;
        ddl.transaction.make_final().await?;
        Ok(ddl)
    }

    /// True of every object whose table lock the transaction holds.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.shown.clone().unwrap_or_else(|| self.session.last_seen())
    }

    pub fn environment(&self) -> Environment {
        let mut environment = self.host.environment();
        environment.viewer.catalog = self.catalog();
        environment.viewer.path = self.path.clone();
        environment
    }

    /// For looking into what is already in the catalog, whoever's privileges made it. What is bound
    /// so must not be run if it may call a user's function.
    pub fn trusted_environment(&self) -> Environment {
        trusted(self.environment())
    }

    /// Does work that binds and runs a table's expressions. Their functions are its owner's to
    /// write, and must not get the rights of a superuser who merely rebuilds or checks it.
    pub async fn as_owner<T>(
        &mut self,
        table: &Table,
        work: impl AsyncFnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.require_trust(table, has_domain(table), |_| true)?;
        self.acting_as(table.access.owner, Acting::Restricted, work).await
    }

    /// The same, for work that runs only the expressions of these indexes.
    pub async fn as_owner_of_indexes<T>(
        &mut self,
        table: &Table,
        indexes: &[ObjectId],
        work: impl AsyncFnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.require_trust(table, false, |place| {
            matches!(place, Place::IndexPart(id, _) | Place::IndexPredicate(id) if indexes.contains(&id))
        })?;
        self.acting_as(table.access.owner, Acting::Restricted, work).await
    }

    /// For a foreign key that a partition gets from its parent. If the partition is detached, the key's
    /// actions run as its owner, and with them what the parent's owner wrote.
    pub fn require_trust_for_actions(&self, table: &Table) -> Result<()> {
        self.require_trust(table, has_domain(table) || !table.triggers.is_empty(), |_| true)
    }

    /// A parent's owner writes the functions in its partitions' indexes, but need not own those.
    fn require_trust(
        &self,
        table: &Table,
        has_other_code: bool,
        is_run: impl Fn(Place) -> bool,
    ) -> Result<()> {
        let (catalog, object) = (self.catalog(), Object::from(table.clone()));
        let is_code =
            |id: &ObjectId| catalog.function(*id).is_some() || catalog.domain(*id).is_some();
        if has_other_code
            || object.texts().iter().any(|text| is_run(text.0) && text.2.iter().any(is_code))
        {
            self.require_owner(Found { id: table.id, holder: table.id })?;
        }
        Ok(())
    }

    /// Does work that runs as the statement's role, as in PostgreSQL, unless the session confines code.
    pub async fn confining<T>(
        &mut self,
        owner: ObjectId,
        work: impl AsyncFnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let is_confined = self.host.confine(owner);
        let outcome = work(self).await;
        if is_confined {
            self.host.resume_own_role();
        }
        outcome
    }

    /// Within [`Self::as_owner`], runs what the statement itself says with the statement's rights.
    pub async fn as_caller<T>(
        &mut self,
        table: &Table,
        work: impl AsyncFnOnce(&mut dyn Host) -> T,
    ) -> T {
        self.host.resume_own_role();
        let outcome = work(self.host).await;
        self.host.act_as(table.access.owner, Acting::Restricted);
        outcome
    }

    /// Does work that names an index only because it turns one into another, or copies a parent's.
    /// As in PostgreSQL, that needs no right to create in the schema.
    pub async fn rearranging<T>(&mut self, work: impl AsyncFnOnce(&mut Self) -> T) -> T {
        let before = std::mem::replace(&mut self.is_rearranging, true);
        let outcome = work(self).await;
        self.is_rearranging = before;
        outcome
    }

    /// All that `work` binds in [`Self::environment`], and all that it runs, has the role's rights.
    pub async fn acting_as<T>(
        &mut self,
        role: ObjectId,
        acting: Acting,
        work: impl AsyncFnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.host.act_as(role, acting);
        let outcome = work(self).await;
        self.host.resume_own_role();
        outcome
    }

    pub fn notify(&mut self, message: String) {
        self.notices.push(SqlError::new(SqlState::SUCCESSFUL_COMPLETION, message));
    }

    /// Fails with `error`, or only notes it if the statement said IF EXISTS or IF NOT EXISTS.
    pub fn fail_unless(&mut self, is_excused: bool, mut error: SqlError) -> Result<()> {
        if !is_excused {
            return Err(error);
        }
        error.message.push_str(", skipping");
        if !error.message.contains("already") {
            error.state = SqlState::SUCCESSFUL_COMPLETION;
        }
        self.notices.push(error);
        Ok(())
    }

    pub fn object(&self, id: ObjectId) -> Result<Object> {
        self.catalog().object(id).cloned().ok_or_else(dropped_concurrently)
    }

    pub fn table(&self, id: ObjectId) -> Result<Arc<Table>> {
        match self.object(id)? {
            Object::Table(table) => Ok(table),
            other => bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a table", other.name()),
        }
    }

    /// A table that is not a materialized view.
    pub fn plain_table(&self, id: ObjectId) -> Result<Arc<Table>> {
        let table = self.table(id)?;
        if table.materialized.is_some() {
            bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a table", table.name);
        }
        Ok(table)
    }

    /// Closes an object's table lock, and returns its definition.
    pub async fn close(&self, id: ObjectId) -> Result<Object> {
        self.session.close(&self.transaction, id).await?;
        self.object(id)
    }

    /// The same, for an object that the role must own, also after it has waited.
    pub async fn close_own(&self, id: ObjectId) -> Result<Object> {
        self.require_owner(Found { id, holder: id })?;
        let object = self.close(id).await?;
        self.require_owner(Found { id, holder: id }).map(|()| object)
    }

    pub async fn close_table(&self, id: ObjectId) -> Result<Arc<Table>> {
        self.close(id).await?;
        self.table(id)
    }

    pub async fn lock_table(&self, id: ObjectId, excluded: Excluded) -> Result<Arc<Table>> {
        self.session.lock(&self.transaction, id, excluded).await?;
        self.table(id)
    }

    /// [`Self::rely_on`] a table whose rows it is about to read, and on all its partitions.
    pub async fn rely_on_rows_of(&self, id: ObjectId) -> Result<()> {
        let (mut family, mut next) = (vec![id], 0);
        self.rely_on(&family).await?;
        while let Some(&id) = family.get(next) {
            let catalog = self.session.enter(&self.transaction, &[id.table_lock()]).await?;
            family.extend(catalog.partitions_of(id).map(|table| table.id));
            next += 1;
        }
        Ok(())
    }

    pub fn is_index(&self, id: ObjectId) -> bool {
        matches!(self.catalog().relation(id), Some(tidepool_catalog::Relation::Index(..)))
    }

    /// Keeps objects that a new definition names from changing until the commit.
    pub async fn rely_on(&self, ids: &[ObjectId]) -> Result<()> {
        let before = self.catalog();
        // ALTER INDEX ... RENAME leaves the table open, so an index's name has a lock of its own.
        for index in ids.iter().filter(|&&id| self.is_index(id)) {
            self.transaction.enter(index.table_lock()).await?;
        }
        let ids: Vec<_> = ids.iter().copied().filter(|&id| before.object(id).is_some()).collect();
        for id in &ids {
            before.require_fresh(*id)?;
            self.transaction.enter(id.table_lock()).await?;
        }
        let after = self.session.current().await?;
        match ids.iter().all(|&id| after.object(id).is_some()) {
            true => Ok(()),
            false => Err(dropped_concurrently()),
        }
    }

    /// [`Self::rely_on`] all that a table's definition names, before that is copied. `trim` takes out the parts that won't be.
    pub async fn model(&self, id: ObjectId, trim: impl Fn(&mut Table)) -> Result<Arc<Table>> {
        let mut entered = BTreeSet::new();
        loop {
            // Whoever it waits for may rename or drop one, and change the definition to match.
            let mut copied = Table {
                policies: Vec::new(),
                listings: Vec::new(),
                materialized: None,
                ..Table::clone(&*self.table(id)?)
            };
            trim(&mut copied);
            let mut open = self.catalog().grounds_of_definition(&copied.into());
            open.retain(|&ground| entered.insert(ground));
            if open.is_empty() {
                return self.table(id);
            }
            // In the order in which a DROP closes them.
            for ground in open.iter().filter(|&&it| it != id).chain([&id]) {
                self.transaction.enter(ground.table_lock()).await?;
            }
            self.session.current().await?;
        }
    }

    /// A type, and the domain if it names one.
    pub async fn resolve_type(&self, name: &ast::TypeName) -> Result<(Type, Option<ObjectId>)> {
        let found = tidepool_query::resolve_declared_type(&self.environment(), name)?;
        match found.1.or(self.catalog().source_of(&found.0)) {
            Some(id) => self.rely_on(&[id]).await?,
            None => return Ok(found),
        }
        self.require_usage(&found.0, found.1)?;
        tidepool_query::resolve_declared_type(&self.environment(), name)
    }

    /// The right to use a type, or the domain over it, in a definition.
    pub fn require_usage(&self, data_type: &Type, domain: Option<ObjectId>) -> Result<()> {
        let defined = domain
            .or(self.catalog().definition_of(data_type))
            .filter(|_| data_type.extension().is_none());
        defined.map_or(Ok(()), |id| self.catalog().require(self.role, id, Privileges::USAGE))
    }

    pub fn require_owner(&self, found: Found) -> Result<()> {
        let catalog = self.catalog();
        if found.holder < ObjectId::FIRST_UNRESERVED
            && found.holder != ObjectId::PUBLIC_SCHEMA
            && catalog.database(found.holder).is_none()
        {
            let name = catalog.relation(found.id).map_or(catalog.name_of(found.id), Relation::name);
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied: \"{name}\" is a system catalog");
        }
        let object = self.object(found.holder)?;
        if object.access().is_some_and(|access| catalog.acts_as(self.role, access.owner)) {
            return Ok(());
        }
        bail!(INSUFFICIENT_PRIVILEGE, "must be owner of {} {}", object.kind(), object.name())
    }

    /// Finds an object that the role owns, and locks it as far as [`Self::excluded`] says.
    pub async fn close_named(&self, kind: ast::ObjectType, name: &NodeEnum) -> Result<Found> {
        self.close_if(kind, name, Ddl::require_owner).await
    }

    pub async fn close_if(
        &self,
        kind: ast::ObjectType,
        name: &NodeEnum,
        is_allowed: impl Fn(&Self, Found) -> Result<()>,
    ) -> Result<Found> {
        self.lock_if(self.excluded, kind, name, is_allowed).await
    }

    /// While this waits, the name can come to mean something else, so it looks again.
    pub async fn lock_if(
        &self,
        excluded: Excluded,
        kind: ast::ObjectType,
        name: &NodeEnum,
        is_allowed: impl Fn(&Self, Found) -> Result<()>,
    ) -> Result<Found> {
        let mut closed = None;
        loop {
            let found = self.find(kind, name)?;
            is_allowed(self, found)?;
            if closed == Some(found) {
                return Ok(found);
            }
            self.session.lock(&self.transaction, found.holder, excluded).await?;
            closed = Some(found);
        }
    }

    /// Like [`Self::close_named`], for a relation of any kind.
    pub async fn close_relation(&self, relation: &Option<ast::RangeVar>) -> Result<Found> {
        let name = NodeEnum::RangeVar(crate::syntax::required(relation)?.clone());
        self.close_named(ANY_RELATION, &name).await
    }

    /// Finds a relation, and enters its table lock, and its writers' too if `is_writing`. While this waits
    /// the name can come to mean something else, so it looks again. A role that may not read or add
    /// any of its columns is denied first, since the locks would outlast a savepoint.
    pub async fn enter_relation(
        &self,
        relation: &Option<ast::RangeVar>,
        is_writing: bool,
    ) -> Result<ObjectId> {
        let name = NodeEnum::RangeVar(crate::syntax::required(relation)?.clone());
        let mut entered = None;
        loop {
            let (found, catalog) = (self.find(ANY_RELATION, &name)?, self.catalog());
            let needed = if is_writing { Privileges::INSERT } else { Privileges::SELECT };
            if !catalog.privileges_on_any_column(self.role, found.id).contains(needed) {
                catalog.require(self.role, found.id, needed)?;
            }
            if entered.replace(found) == Some(found)
                || planted!(sql_copy_skips_domain_check) && is_writing
            {
                return Ok(found.id);
            }
            if is_writing {
                self.transaction.enter(found.holder.writers_lock()).await?;
            }
            self.transaction.enter(found.holder.table_lock()).await?;
            self.session.current().await?;
        }
    }

    /// Turns the error for a missing object into a notice, if the statement said IF EXISTS.
    pub fn if_exists<T>(&mut self, is_excused: bool, found: Result<T>) -> Result<Option<T>> {
        const MISSING: [SqlState; 4] = [
            SqlState::UNDEFINED_TABLE,
            SqlState::UNDEFINED_OBJECT,
            SqlState::UNDEFINED_FUNCTION,
            SqlState::INVALID_SCHEMA_NAME,
        ];
        match found {
            Ok(found) => Ok(Some(found)),
            Err(error) => {
                self.fail_unless(is_excused && MISSING.contains(&error.state), error).map(|()| None)
            }
        }
    }

    pub fn find(&self, kind: ast::ObjectType, node: &NodeEnum) -> Result<Found> {
        use ast::ObjectType::*;
        let catalog = self.catalog();
        let is_relation = matches!(
            kind,
            ANY_RELATION | ObjectTable | ObjectView | ObjectMatview | ObjectSequence | ObjectIndex
        );
        let is_other = matches!(
            kind,
            ObjectSchema
                | ObjectDatabase
                | ObjectType
                | ObjectDomain
                | ObjectExtension
                | ObjectPublication
                | ObjectCollation
                | ObjectFunction
                | ObjectProcedure
                | ObjectRoutine
                | ObjectAggregate
        );
        refuse(!is_relation && !is_other, format_args!("an object of kind {}", kind_name(kind)))?;
        let name = Name::from_parts(&name_parts(node))?;
        if let Some(schema) = name.schema.filter(|schema| *schema != "pg_temp") {
            self.schema_for(schema, Privileges::USAGE)?;
        }
        let id = match (kind, node) {
            _ if is_relation => return self.find_relation(kind, name),
            (ObjectDatabase, _) => catalog.database_named(name.name)?.id,
            (ObjectPublication, _) => catalog.publication_named(name.name)?.id,
            (ObjectSchema, _) => self.schema_for(name.name, Privileges::NONE)?,
            (ObjectExtension, _) => match catalog.extensions().find(|it| it.name == name.name) {
                Some(found) => found.id,
                None if name.name == "plpgsql" => {
                    return Err(SqlError::unsupported("changing the extension plpgsql"));
                }
                None => bail!(UNDEFINED_OBJECT, "extension \"{name}\" does not exist"),
            },
            (ObjectCollation, _) => {
                catalog.resolve_collation(&self.path, name.schema, name.name)?.id()
            }
            (ObjectType | ObjectDomain, _) => {
                let Some(found) = catalog.find_type(&self.path, name.schema, name.name)? else {
                    bail!(UNDEFINED_OBJECT, "type \"{name}\" does not exist")
                };
                match found.object.filter(|&id| catalog.relation(id).is_none()) {
                    _ if kind == ObjectDomain && found.domain.is_none() => {
                        bail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a domain")
                    }
                    Some(id) => id,
                    None if found.object.is_some() => {
                        bail!(WRONG_OBJECT_TYPE, "{name} is a table's row type")
                    }
                    None => {
                        return Err(SqlError::unsupported(format_args!(
                            "changing type {name} by itself"
                        )));
                    }
                }
            }
            (
                ObjectFunction | ObjectProcedure | ObjectRoutine | ObjectAggregate,
                NodeEnum::ObjectWithArgs(function),
            ) => self.find_function(kind, name, function)?.id,
            _ => return Err(SqlError::internal("a function is named without its arguments")),
        };
        Ok(Found { id, holder: id })
    }

    fn find_relation(&self, kind: ast::ObjectType, name: Name<'_>) -> Result<Found> {
        use ast::ObjectType::*;
        let catalog = self.catalog();
        let noun = if kind == ANY_RELATION {
            "relation".to_owned()
        } else {
            kind_name(kind).to_lowercase()
        };
        let relation = match catalog.find_relation(&self.path, name.schema, name.name) {
            Some(relation) => relation,

            None => bail!(UNDEFINED_TABLE, "{noun} \"{name}\" does not exist"),
        };
        let (actual, holder) = match relation {
            Relation::Table(table) if table.materialized.is_some() => (ObjectMatview, table.id),
            Relation::Table(_) | Relation::Virtual(_) => (ObjectTable, relation.id()),
            Relation::View(view) => (ObjectView, view.id),
            Relation::Sequence(sequence) => (ObjectSequence, sequence.id),
            Relation::Index(table, _) => (ObjectIndex, table.id),
        };
        if kind != ANY_RELATION && kind != actual {
            let article = if kind == ObjectIndex { "an" } else { "a" };
            bail!(WRONG_OBJECT_TYPE, "\"{}\" is not {article} {noun}", name.name);
        }
        Ok(Found { id: relation.id(), holder })
    }

    fn find_function(
        &self,
        kind: ast::ObjectType,
        name: Name<'_>,
        written: &ast::ObjectWithArgs,
    ) -> Result<Arc<Function>> {
        let (catalog, environment) = (self.catalog(), self.environment());
        let noun = match kind {
            ast::ObjectType::ObjectProcedure => "procedure",
            ast::ObjectType::ObjectAggregate => "aggregate",
            _ => "function",
        };
        let types = each!(written.objargs, TypeName)
            .map(|name| tidepool_query::resolve_declared_type(&environment, name));
        let types = types.collect::<Result<Vec<_>>>()?;
        // As in the SQL standard, a list without modes may have the outputs too.
        let has_no_modes = each!(written.objfuncargs, FunctionParameter)
            .all(|it| it.mode() == ast::FunctionParameterMode::FuncParamDefault);
        let lost = self.domains_once_lost(each!(written.objargs, TypeName));
        let found =
            catalog.find_functions_that(&self.path, name.schema, name.name, |function| {
                let are_meant = |mut own: Vec<Parameter>| {
                    if !function.has_only_new_calls {
                        crate::function::restore_domains(
                            own.iter_mut(),
                            types.iter().map(|it| it.1),
                            &lost,
                        );
                    }
                    Parameter::are_of(own.iter(), &types)
                };
                let may_list_all = has_no_modes
                    && (kind == ast::ObjectType::ObjectRoutine
                        || noun == "procedure" && function.is_procedure);
                written.args_unspecified
                    || are_meant(function.inputs().cloned().collect())
                    || may_list_all && are_meant(function.parameters.clone())
            })?;
        let written_as = |(base, domain): &(Type, Option<ObjectId>)| {
            domain.map_or_else(|| base.to_string(), |id| catalog.name_of(id).to_owned())
        };
        let types = types.iter().map(written_as).collect::<Vec<_>>().join(", ");
        match found[..] {
            [] if written.args_unspecified => {
                bail!(UNDEFINED_FUNCTION, "could not find a {noun} named \"{name}\"")
            }
            [] => bail!(UNDEFINED_FUNCTION, "{noun} {name}({types}) does not exist"),
            [function]
                if kind != ast::ObjectType::ObjectRoutine
                    && function.is_procedure != (noun == "procedure") =>
            {
                bail!(WRONG_OBJECT_TYPE, "{name}({types}) is not a {noun}")
            }
            [function] if noun == "aggregate" && function.aggregation.is_none() => {
                bail!(WRONG_OBJECT_TYPE, "function {name}({types}) is not an aggregate")
            }
            [function] => Ok(function.clone()),
            _ => bail!(AMBIGUOUS_FUNCTION, "{noun} name \"{name}\" is not unique"),
        }
    }

    pub fn schema_for(&self, name: &str, wanted: Privileges) -> Result<ObjectId> {
        let catalog = self.catalog();
        let Some(schema) = catalog.schema_named(name) else {
            refuse(name == "pg_toast", "the schema pg_toast")?;
            bail!(INVALID_SCHEMA_NAME, "schema \"{name}\" does not exist");
        };
        catalog.require(self.role, schema.id, wanted)?;
        Ok(schema.id)
    }

    /// The schema that a new object goes into, which can't be dropped from now on.
    pub async fn home_for(&self, name: Name<'_>) -> Result<ObjectId> {
        let is_temporary = match name.schema {
            Some(schema) => ["pg_temp", tidepool_catalog::TEMPORARY_SCHEMA_NAME].contains(&schema),
            None => self.catalog().begins_with_temporary(&self.path),
        };
        if !is_temporary {
            return self.lasting_home_for(name).await;
        }
        self.host.require_unrestricted("create temporary table")?;
        let catalog = self.catalog();
        if catalog.require(self.role, catalog.own_database(), Privileges::TEMPORARY).is_err() {
            let database = catalog.database_name();
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied to create temporary tables in database \"{database}\""
            );
        }
        self.rely_on(&[self.role]).await?;
        self.session.open_temporary_schema(self.mender());
        Ok(ObjectId::TEMPORARY_SCHEMA)
    }

    /// The same, for an object that can't be temporary.
    pub async fn lasting_home_for(&self, name: Name<'_>) -> Result<ObjectId> {
        let catalog = self.catalog();
        let current = || catalog.current_schema(&self.path).map(|schema| schema.name.as_str());
        let Some(schema_name) = name.schema.or_else(current) else {
            bail!(INVALID_SCHEMA_NAME, "no schema has been selected to create in");
        };
        refuse(schema_name.starts_with("pg_temp"), "this object in the temporary schema")?;
        let schema = self.schema_for(schema_name, Privileges::CREATE)?;
        if [ObjectId::SYSTEM_SCHEMA, ObjectId::INFORMATION_SCHEMA].contains(&schema) {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied to create \"{schema_name}.{}\"",
                name.name
            );
        }
        self.rely_on(&[schema, self.role]).await?;
        Ok(schema)
    }

    /// Keeps others from taking a name until the commit.
    pub async fn close_name(&self, schema: ObjectId, name: &str) -> Result<Arc<Catalog>> {
        self.session.close_name(&self.transaction, schema, name).await
    }

    /// To own a table is not enough for putting an index or a sequence beside it.
    async fn close_relation_name(&self, schema: ObjectId, name: &str) -> Result<Arc<Catalog>> {
        if schema != ObjectId::TEMPORARY_SCHEMA && !self.is_rearranging {
            self.catalog().require(self.role, schema, Privileges::CREATE)?;
        }
        self.close_name(schema, name).await
    }

    /// Takes a name for a relation. Returns false if it is taken and that is excused.
    pub async fn take_name(
        &mut self,
        schema: ObjectId,
        name: &str,
        is_excused: bool,
    ) -> Result<bool> {
        let catalog = self.close_relation_name(schema, name).await?;
        if catalog.relation_in(schema, name).is_some() {
            self.fail_unless(
                is_excused,
                sql_error!(DUPLICATE_TABLE, "relation \"{name}\" already exists"),
            )?;
            return Ok(false);
        }
        match catalog.type_in(schema, name) {
            Some(Object::Composite(_)) => {
                bail!(DUPLICATE_TABLE, "relation \"{name}\" already exists")
            }
            Some(_) => bail!(DUPLICATE_OBJECT, "type \"{name}\" already exists"),
            None => Ok(true),
        }
    }

    /// Takes the name that PostgreSQL would make up for an index or sequence of `table`.
    pub async fn invent_name(&self, table: &Table, middle: &str, suffix: &str) -> Result<String> {
        let mut attempt = 0;
        loop {
            let name = compose_name(&table.name, middle, suffix, attempt);
            let catalog = self.close_relation_name(table.schema, &name).await?;
            if catalog.relation_in(table.schema, &name).is_none() && !table.has_constraint(&name) {
                return Ok(name);
            }
            attempt += 1;
        }
    }

    pub async fn role_for(&self, role: &ast::RoleSpec) -> Result<ObjectId> {
        let name = match role.roletype() {
            ast::RoleSpecType::RolespecPublic => "public",
            ast::RoleSpecType::RolespecCstring => &role.rolename,
            special => {
                let is_session = special == ast::RoleSpecType::RolespecSessionUser;
                let id = if is_session { self.host.session_role() } else { self.role };
                return self.rely_on(&[id]).await.map(|()| id);
            }
        };
        let Some(id) = self.catalog().role_named(name).map(|role| role.id) else {
            refuse(name.starts_with("pg_"), format_args!("the predefined role {name}"))?;
            bail!(UNDEFINED_OBJECT, "role \"{name}\" does not exist");
        };
        self.rely_on(&[id]).await?;
        Ok(id)
    }
}

/// In place of a kind of object: a table, view, sequence or index.
pub const ANY_RELATION: ast::ObjectType = ast::ObjectType::Undefined;

fn has_domain(table: &Table) -> bool {
    table.live_columns().any(|(_, column)| column.domain.is_some())
}

fn dropped_concurrently() -> SqlError {
    sql_error!(
        SERIALIZATION_FAILURE,
        "could not serialize access because an object was dropped concurrently"
    )
}

/// `table_middle_suffix`, numbered after the first attempt, with the longer parts cut to fit.
pub fn compose_name<'a>(
    mut table: &'a str,
    mut middle: &'a str,
    suffix: &str,
    attempt: u32,
) -> String {
    let suffix = if attempt == 0 { suffix.to_owned() } else { format!("{suffix}{attempt}") };
    let room = MAX_NAME_BYTES - suffix.len() - 1 - usize::from(!middle.is_empty());
    while table.len() + middle.len() > room {
        let longer = if table.len() > middle.len() { &mut table } else { &mut middle };
        *longer = &longer[..longer.floor_char_boundary(longer.len() - 1)];
    }
    [table, middle, &suffix]
        .into_iter()
        .filter(|part| !part.is_empty())
        .collect::<Vec<_>>()
        .join("_")
}
