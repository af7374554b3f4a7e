//! CREATE, ALTER and DROP DATABASE.
//!
//! All DDL enters its database's table lock. So whoever closes that, and then the table locks of
//! the database's objects, has it to itself, to copy or to drop. PREPARE enters its writers' lock, which only a drop closes.

use std::sync::Arc;

use tidepool_catalog::{
    Collation, Database, Object, ObjectId, Role, renumbered, sequence_position,
};
use tidepool_catalog::{DefaultGrants, NewIds, linked};
use tidepool_query::{Execution, Plan, ast};
use tidepool_txn::{EngineError, TableLockMode};
use tidepool_types::{Result, SqlError, bail, quote_literal, sql_error};

use crate::context::Ddl;
use crate::context::Found;
use crate::syntax::{self, each, option_boolean, option_text, refuse};

/// How long other sessions get to leave a database, as in PostgreSQL, and in how many looks.
const PATIENCE_SECONDS: f64 = 5.0;
const LOOKS: u32 = 100;

impl Ddl<'_> {
    pub async fn create_database(&mut self, statement: &ast::CreatedbStmt) -> Result<()> {
        let (catalog, mut options) = (self.catalog(), syntax::options(&statement.options)?);
        options.retain(|option| option.arg.is_some());
        let named = |name: &str| {
            options.iter().find(|it| it.defname == name).map(|it| option_text(it)).transpose()
        };
        self.require_database_creator()?;
        let owner = match named("owner")? {
            Some(rolename) => {
                let roletype = ast::RoleSpecType::RolespecCstring.into();
                self.role_for(&ast::RoleSpec { roletype, rolename, location: -1 }).await?
            }
            None => self.role,
        };
        if !catalog.is_superuser(self.role) && !catalog.is_member(self.role, owner) {
            bail!(INSUFFICIENT_PRIVILEGE, "must be member of role \"{}\"", catalog.name_of(owner));
        }
        let template = named("template")?.unwrap_or("template1".to_owned());
        let template = catalog.database_named(&template).map_err(|mut error| {
            error.message.insert_str(0, "template ");
            error
        })?;
        if !template.is_template && !catalog.acts_as(self.role, template.access.owner) {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied to copy database \"{}\"",
                template.name
            );
        }
        self.take_database_name(&statement.dbname).await?;
        let mut database = Database {
            locale: template.locale.clone(),
            collation: template.collation,
            ..Database::new(self.session.new_id().await?, &statement.dbname, owner)
        };
        let provider = named("locale_provider")?.map(|it| it.to_lowercase());
        let uses_icu =
            provider.as_ref().map_or(template.collation.locale().is_some(), |it| it == "icu");
        match (uses_icu, named("icu_locale")?) {
            _ if provider.as_ref().is_some_and(|it| it != "icu" && it != "libc") => {
                bail!(
                    INVALID_OBJECT_DEFINITION,
                    "unrecognized locale provider: {}",
                    provider.unwrap_or_default()
                )
            }
            (true, Some(locale)) => {
                database.collation =
                    Collation::named(&format!("{}-x-icu", locale.replace('_', "-")))?
            }
            (true, None) if template.collation.locale().is_none() => {
                bail!(INVALID_PARAMETER_VALUE, "ICU locale must be specified")
            }
            (true, None) => {}
            (false, Some(_)) => bail!(
                INVALID_OBJECT_DEFINITION,
                "ICU locale cannot be specified unless locale provider is ICU"
            ),
            (false, None) => database.collation = Collation::DEFAULT,
        }
        // What its checks and partial indexes hold of its rows may depend on the order of text.
        if database.collation != template.collation && template.name != "template0" {
            return Err(sql_error!(
                INVALID_PARAMETER_VALUE,
                "new locale is incompatible with that of the template database"
            )
            .with_hint(
                "Use the same locale as in the template database, or use template0 as template.",
            ));
        }
        let settled = ["owner", "template", "locale_provider", "icu_locale"];
        for option in options.iter().filter(|it| !settled.contains(&it.defname.as_str())) {
            apply_first_option(&mut database, option)?;
        }
        let (objects, new_ids) = self.copy_of(template, owner).await?;
        self.copy_default_grants(template.id, database.id, &new_ids).await?;
        self.session.populate(database.id, &objects);
        self.session.put(database);
        Ok(())
    }

    pub fn require_database_creator(&self) -> Result<()> {
        if self.catalog().role(self.role).is_some_and(|it| it.superuser || it.can_create_databases)
        {
            return Ok(());
        }
        bail!(INSUFFICIENT_PRIVILEGE, "permission denied to create database")
    }

    async fn take_database_name(&self, name: &str) -> Result<()> {
        if self.close_name(ObjectId::default(), name).await?.database_named(name).is_ok() {
            bail!(DUPLICATE_DATABASE, "database \"{name}\" already exists");
        }
        Ok(())
    }

    /// The template's objects and rows, under new ids and in new trees.
    async fn copy_of(
        &mut self,
        template: &Database,
        owner: ObjectId,
    ) -> Result<(Vec<Object>, NewIds)> {
        let is_empty = |all: &[Object]| all.iter().all(|it| it.id() < ObjectId::FIRST_UNRESERVED);
        let mut objects = self.session.cache().objects_of(template.id).await?;
        if !is_empty(&objects) {
            objects = self.close_database(template, false).await?;
        }
        let roles: Vec<_> = self.session.current().await?.roles().map(|role| role.id).collect();
        // One that has been dropped meanwhile had no part in the template.
        for role in &roles {
            self.transaction.enter(role.table_lock()).await?;
        }
        let originals = linked(&objects);
        let (mut copies, new_ids) =
            renumbered(objects.clone(), &roles, async || self.session.new_id().await).await?;
        for (object, copy) in objects.iter().zip(&mut copies) {
            match (&originals[&object.id()], copy) {
                (Object::Table(original), Object::Table(copy)) => {
                    self.copy_rows(original, Arc::make_mut(copy), &new_ids).await?
                }
                (Object::Sequence(original), Object::Sequence(sequence)) => {
                    let origin = sequence_position(self.transaction.engine(), original).await?;
                    let sequence = Arc::make_mut(sequence);
                    (sequence.origin, sequence.tree) = (origin, self.session.new_tree()?);
                }
                (_, Object::Schema(schema))
                    if schema.id == ObjectId::PUBLIC_SCHEMA
                        && schema.access.owner == template.access.owner =>
                {
                    Arc::make_mut(schema).access.set_owner(owner);
                }
                _ => {}
            }
        }
        Ok((copies, new_ids))
    }

    /// Default privileges are kept with the roles that they are for.
    async fn copy_default_grants(
        &self,
        from: ObjectId,
        to: ObjectId,
        new_ids: &NewIds,
    ) -> Result<()> {
        let copy = |old: &DefaultGrants| {
            let schema = match old.schema {
                Some(id) if id >= ObjectId::FIRST_UNRESERVED => Some(*new_ids.get(&id)?),
                built_in => built_in,
            };
            (old.database == from).then(|| DefaultGrants { database: to, schema, ..old.clone() })
        };
        for role in self
            .catalog()
            .roles()
            .filter(|it| it.default_grants.iter().any(|it| it.database == from))
        {
            let catalog = self.session.close_definition(&self.transaction, role.id).await?;
            if let Some(old) = catalog.role(role.id) {
                let mut role = Role::clone(old);
                role.default_grants.extend(old.default_grants.iter().filter_map(copy));
                self.session.put(role);
            }
        }
        Ok(())
    }

    /// Waits until no other session uses a database, keeps them out, and returns its objects.
    async fn close_database(
        &mut self,
        database: &Database,
        is_forced: bool,
    ) -> Result<Vec<Object>> {
        self.see_off_sessions(database, is_forced).await?;
        let prepared = tidepool_txn::list_prepared(self.transaction.engine()).await?;
        let detail = match prepared.iter().filter(|it| it.1.label.database == database.id.0).count()
        {
            0 => None,
            1 => Some("There is 1 prepared transaction using the database.".to_owned()),
            count => Some(format!("There are {count} prepared transactions using the database.")),
        };
        detail.map_or(Ok(()), |detail| Err(in_use(database).with_detail(detail)))?;
        self.close(database.id).await?;
        for object in self.session.cache().objects_of(database.id).await? {
            if !object.trees().is_empty() {
                self.transaction
                    .hold_table_lock(object.id().table_lock(), TableLockMode::Exclusive, true)
                    .await?;
            }
        }
        // A bulk load may have given a table new trees meanwhile.
        self.session.cache().objects_of(database.id).await
    }

    async fn see_off_sessions(&mut self, database: &Database, is_forced: bool) -> Result<()> {
        // A lone server in a test has no such view.
        if self.catalog().relation_in(ObjectId::SYSTEM_SCHEMA, "pg_stat_activity").is_none() {
            return Ok(());
        }
        let deed = if is_forced { "pg_catalog.pg_terminate_backend(pid)" } else { "pid" };
        let others = format!(
            "SELECT {deed} FROM pg_catalog.pg_stat_activity WHERE datname = {} AND pid <> pg_catalog.pg_backend_pid()",
            quote_literal(&database.name)
        );
        let pause = format!("SELECT pg_catalog.pg_sleep({})", PATIENCE_SECONDS / f64::from(LOOKS));
        for _ in 0..LOOKS {
            if self.count_rows(&others).await? == 0 {
                return Ok(());
            }
            self.count_rows(&pause).await?;
        }
        Err(in_use(database))
    }

    async fn count_rows(&mut self, query: &str) -> Result<u64> {
        let plan =
            Plan::new(&tidepool_query::parse(query)?[0].node, &self.environment(), &[], None)?;
        let mut execution = Execution::new(plan, Vec::new());
        while execution.next(self.host).await?.is_some() {}
        Ok(execution.row_count())
    }

    /// Closes the definition of a database that the role owns. Its users need not wait.
    pub async fn own_database(&self, name: &str) -> Result<Database> {
        let mut closed = None;
        loop {
            let database = Database::clone(self.catalog().database_named(name)?);
            self.require_owner(Found { id: database.id, holder: database.id })?;
            if closed.replace(database.id) == Some(database.id) {
                return Ok(database);
            }
            self.session.close_definition(&self.transaction, database.id).await?;
        }
    }

    pub async fn drop_database(&mut self, statement: &ast::DropdbStmt) -> Result<()> {
        if let Err(missing) = self.catalog().database_named(&statement.dbname) {
            return self.fail_unless(statement.missing_ok, missing);
        }
        let database = self.own_database(&statement.dbname).await?;
        if database.is_template {
            bail!(WRONG_OBJECT_TYPE, "cannot drop a template database");
        }
        if database.id == self.catalog().own_database() {
            bail!(OBJECT_IN_USE, "cannot drop the currently open database");
        }
        refuse(database.id == ObjectId::FIRST_DATABASE, "dropping the first database")?;
        let is_forced = each!(statement.options, DefElem).any(|it| it.defname == "force");
        let objects = self.close_database(&database, is_forced).await?;
        for role in self
            .catalog()
            .roles()
            .filter(|role| role.default_grants.iter().any(|it| it.database == database.id))
        {
            let catalog = self.session.close_definition(&self.transaction, role.id).await?;
            if let Some(mut role) = catalog.role(role.id).map(|role| Role::clone(role)) {
                role.default_grants.retain(|it| it.database != database.id);
                self.session.put(role);
            }
        }
        let preparing = database.id.writers_lock();
        match self.transaction.hold_table_lock(preparing, TableLockMode::Exclusive, false).await {
            Err(EngineError::WouldWait) => {
                let detail = "There is a prepared transaction using the database.";
                return Err(in_use(&database).with_detail(detail));
            }
            outcome => outcome?,
        };
        self.session.remove_database(database.id, objects);
        Ok(())
    }

    pub async fn alter_database(&mut self, statement: &ast::AlterDatabaseStmt) -> Result<()> {
        let mut database = self.own_database(&statement.dbname).await?;
        for option in syntax::options(&statement.options)? {
            apply_option(&mut database, option)?;
        }
        if !database.allows_connections
            && [self.catalog().own_database(), ObjectId::FIRST_DATABASE].contains(&database.id)
        {
            bail!(INVALID_PARAMETER_VALUE, "cannot disallow connections for current database");
        }
        self.session.put(database);
        Ok(())
    }

    pub async fn rename_database(&mut self, old: &str, new: &str) -> Result<()> {
        let database = self.own_database(old).await?;
        self.require_database_creator()?;
        self.take_database_name(new).await?;
        if database.id == self.catalog().own_database() {
            bail!(FEATURE_NOT_SUPPORTED, "current database cannot be renamed");
        }
        refuse(database.id == ObjectId::FIRST_DATABASE, "renaming the first database")?;
        self.see_off_sessions(&database, false).await?;
        self.session.put(Database { name: new.to_owned(), ..database });
        Ok(())
    }
}

/// An option that only CREATE DATABASE takes, or else any other.
fn apply_first_option(database: &mut Database, option: &ast::DefElem) -> Result<()> {
    let value = option_text(option)?;
    let plain = value.replace(['-', '_'], "").to_lowercase();
    match option.defname.as_str() {
        "encoding" => refuse(
            !["utf8", "unicode", "6"].contains(&plain.as_str()),
            format_args!("encoding \"{value}\""),
        ),
        name @ ("locale" | "lc_collate" | "lc_ctype") => {
            refuse(
                !["c", "posix", "c.utf8"].contains(&plain.as_str()),
                format_args!("locale \"{value}\""),
            )?;
            if name != "lc_ctype" {
                database.locale = value;
            }
            Ok(())
        }

        "strategy" => Ok(()),
        _ => apply_option(database, option),
    }
}

fn apply_option(database: &mut Database, option: &ast::DefElem) -> Result<()> {
    match option.defname.as_str() {
        "allow_connections" => database.allows_connections = option_boolean(option)?,
        "is_template" => database.is_template = option_boolean(option)?,
        "connection_limit" => {
            refuse(option_text(option)? != "-1", "CONNECTION LIMIT for a database")?
        }
        "tablespace" => refuse(option_text(option)? != "pg_default", "a tablespace")?,
        name @ ("oid" | "collation_version" | "icu_locale") => {
            return Err(SqlError::unsupported(format_args!("the database option {name}")));
        }
        name => {
            return Err(
                sql_error!(SYNTAX_ERROR, "option \"{name}\" not recognized").at(option.location)
            );
        }
    }
    Ok(())
}

fn in_use(database: &Database) -> tidepool_types::SqlError {
    let name = &database.name;
    tidepool_types::sql_error!(
        OBJECT_IN_USE,
        "database \"{name}\" is being accessed by other users"
    )
}
