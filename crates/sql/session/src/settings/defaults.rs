//! The settings that new sessions start with: ALTER DATABASE and ALTER ROLE ... SET.

use tidepool_catalog::{Database, ObjectId, Role};
use tidepool_query::Host;
use tidepool_query::ast::{self, RoleSpecType, VariableSetKind};
use tidepool_types::{Result, SqlError, bail, sql_error};

use super::definitions;
use crate::shared::despite_recovery;
use crate::{Outcome, Session, Severity};

impl Session {
    pub(crate) async fn load_settings(&mut self, startup: &[(String, String)]) -> Result<()> {
        let catalog = despite_recovery(async || self.catalog.current().await).await?;
        self.learn_whether_standby().await?;
        let login = self.login.role.clone();
        let in_database = |role: ObjectId| {
            let settings =
                catalog.database(catalog.own_database()).into_iter().flat_map(|it| &it.settings);
            settings.filter(move |it| it.0 == role).map(|it| (&it.1, &it.2))
        };
        let own = login.settings.iter().map(|it| (&it.0, &it.1));
        for (name, value) in in_database(ObjectId::EVERYONE).chain(own).chain(in_database(login.id))
        {
            if let Err(problem) = self.settings.start_with(self.context.styles, name, value) {
                self.notice(Severity::Warning, &problem);
            }
        }
        for (name, value) in startup {
            self.settings.check_privilege(&name.to_ascii_lowercase(), self.login.role.id)?;
            self.settings.start_with(self.context.styles, name, value)?;
        }
        self.apply_settings();
        Ok(())
    }

    pub(crate) async fn alter_database(
        &mut self,
        alter: &ast::AlterDatabaseSetStmt,
    ) -> Result<Outcome> {
        self.set_in_database(&alter.dbname, ObjectId::EVERYONE, alter.setstmt.as_ref()).await?;
        Ok(Outcome::done("ALTER DATABASE"))
    }

    pub(crate) async fn alter_role(&mut self, alter: &ast::AlterRoleSetStmt) -> Result<Outcome> {
        let catalog = self.catalog.current().await?;
        let id = match alter.role.as_ref().map(|role| (role.roletype(), &role.rolename)) {
            None => ObjectId::EVERYONE,
            Some((RoleSpecType::RolespecCurrentRole | RoleSpecType::RolespecCurrentUser, _)) => {
                self.binder.role()
            }
            Some((RoleSpecType::RolespecSessionUser, _)) => self.settings.session_role(),
            Some((_, name)) => {
                let missing = || sql_error!(UNDEFINED_OBJECT, "role \"{name}\" does not exist");
                catalog.role_named(name).ok_or_else(missing)?.id
            }
        };
        if id != self.binder.role() && !catalog.is_superuser(self.binder.role()) {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied");
        }
        if !alter.database.is_empty() {
            self.set_in_database(&alter.database, id, alter.setstmt.as_ref()).await?;
            return Ok(Outcome::done("ALTER ROLE"));
        }
        let catalog = self.catalog.close_definition(self.transaction(), id).await?;
        let Some(role) = catalog.role(id) else {
            return Err(SqlError::unsupported("ALTER ROLE ALL without IN DATABASE"));
        };
        let mut role = Role::clone(role);
        self.change_defaults(&mut role.settings, alter.setstmt.as_ref())?;
        self.catalog.put(role);
        Ok(Outcome::done("ALTER ROLE"))
    }

    async fn set_in_database(
        &mut self,
        name: &str,
        role: ObjectId,
        set: Option<&ast::VariableSetStmt>,
    ) -> Result<()> {
        let own = self.binder.role();
        let find = |catalog: &tidepool_catalog::Catalog| {
            let database = catalog.database_named(name)?;
            if role == ObjectId::EVERYONE && !catalog.acts_as(own, database.access.owner) {
                bail!(INSUFFICIENT_PRIVILEGE, "must be owner of database {name}");
            }
            Ok(Database::clone(database))
        };
        let id = find(&*self.catalog.current().await?)?.id;
        let mut database = find(&*self.catalog.close_definition(self.transaction(), id).await?)?;
        let mut values =
            database.settings.extract_if(.., |it| it.0 == role).map(|it| (it.1, it.2)).collect();
        self.change_defaults(&mut values, set)?;
        database.settings.extend(values.into_iter().map(|(name, value)| (role, name, value)));
        self.catalog.put(database);
        Ok(())
    }

    fn change_defaults(
        &self,
        values: &mut Vec<(String, String)>,
        set: Option<&ast::VariableSetStmt>,
    ) -> Result<()> {
        let set = set.expect("the grammar requires a SET");
        let may_set = |name: &str| {
            self.settings.check_privilege(&name.to_ascii_lowercase(), self.binder.role())
        };
        may_set(&set.name)?;
        match set.kind() {
            VariableSetKind::VarResetAll => values.retain(|it| may_set(&it.0).is_err()),
            VariableSetKind::VarSetMulti => {
                return Err(SqlError::unsupported(format_args!("SET {} here", set.name)));
            }
            _ => values.retain(|it| !it.0.eq_ignore_ascii_case(&set.name)),
        }
        if let Some(value) = self.value_of(set)? {
            let definition = definitions::find(&set.name)?;
            self.settings.normalize(self.context.styles, definition, &value)?;
            values.push((definition.map_or(set.name.as_str(), |it| it.name).to_owned(), value));
        }
        Ok(())
    }
}
