//! The settings that new sessions start with: ALTER DATABASE and ALTER ROLE ... SET.

use tidepool_catalog::{Database, LOGIN_RULES, ObjectId, Role};
use tidepool_query::Host;
use tidepool_query::ast::{self, RoleSpecType, VariableSetKind};
use tidepool_types::{Result, SqlError, bail, sql_error};

use super::{definitions, login_rules};
use crate::audit::Classes;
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
        let own = login.settings.iter().filter(|it| it.0 != LOGIN_RULES).map(|it| (&it.0, &it.1));
        let is_vouched = |database, name: &str| {
            login.superuser
                || login.vouched_settings.iter().any(|it| it.0 == database && it.1 == name)
        };
        let here = Some(catalog.own_database());
        let stored = (in_database(ObjectId::EVERYONE).map(|it| (it, true)))
            .chain(own.map(|it| (it, is_vouched(None, it.0))))
            .chain(in_database(login.id).map(|it| (it, is_vouched(here, it.0))));
        for ((name, value), is_vouched) in stored {
            let kept = if is_vouched { None } else { self.keep_audited(name, value) };
            let value = kept.as_ref().unwrap_or(value);
            if let Err(problem) = self.settings.start_with(self.context.styles, name, value) {
                self.settings.stale.push(problem);
            }
        }
        for (name, value) in startup {
            self.settings.check_privilege(&name.to_ascii_lowercase(), self.login.role.id)?;
            self.settings.start_with(self.context.styles, name, value)?;
        }
        self.apply_settings();
        Ok(())
    }

    /// A client takes no notice before it has been told that it is logged in.
    pub fn warn_of_stale_settings(&mut self) {
        for problem in std::mem::take(&mut self.settings.stale) {
            self.notice(Severity::Warning, &problem);
        }
    }

    /// A setting that the role may have stored itself only adds to the audit trail. This is its value, if it would take away.
    fn keep_audited(&mut self, name: &str, value: &str) -> Option<String> {
        let setting = name.to_ascii_lowercase();
        let old: &str = self.settings.initial.get(&*setting)?;
        let kept = match &*setting {
            "pgaudit.log" if !Classes::covers(value, old) => Classes::union([old, value]),
            "pgaudit.role" if !old.is_empty() && old != value => {
                let further = self.catalog.last_seen().role_named(value).map(|it| it.id);
                self.settings.further_auditors.extend(further);
                old.to_owned()
            }
            _ => return None,
        };
        let user = &self.login.role.name;
        tracing::warn!(user, setting, "ignored an exemption, until a superuser stores it again");
        Some(kept)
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
            let database = self.catalog.current().await?.database_named(&alter.database)?.id;
            self.vouch_for(id, Some(database), alter.setstmt.as_ref()).await?;
            return Ok(Outcome::done("ALTER ROLE"));
        }
        if let Some(set) = alter
            .setstmt
            .as_ref()
            .filter(|it| id == ObjectId::FIRST_ROLE && login_rules::is_named(&it.name))
        {
            return self.set_login_rules(set).await.map(|()| Outcome::done("ALTER ROLE"));
        }
        let catalog = self.catalog.close_definition(self.transaction(), id).await?;
        let Some(role) = catalog.role(id) else {
            return Err(SqlError::unsupported("ALTER ROLE ALL without IN DATABASE"));
        };
        let mut role = Role::clone(role);
        self.change_defaults(&mut role.settings, alter.setstmt.as_ref())?;
        self.catalog.put(role);
        self.vouch_for(id, None, alter.setstmt.as_ref()).await?;
        Ok(Outcome::done("ALTER ROLE"))
    }

    /// For a role's setting that has just been stored. One of the audit trail's can only be a superuser's doing.
    async fn vouch_for(
        &mut self,
        role: ObjectId,
        database: Option<ObjectId>,
        set: Option<&ast::VariableSetStmt>,
    ) -> Result<()> {
        let key = set.map(|it| it.name.to_ascii_lowercase()).unwrap_or_default();
        if !key.starts_with("pgaudit.") || role == ObjectId::EVERYONE {
            return Ok(());
        }
        let (catalog, entry) =
            (self.catalog.close_definition(self.transaction(), role).await?, (database, key));
        if let Some(role) = catalog.role(role).filter(|it| !it.vouched_settings.contains(&entry)) {
            let mut role = Role::clone(role);
            role.vouched_settings.push(entry);
            self.catalog.put(role);
        }
        Ok(())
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
            self.settings.check_privilege_to_store(&name.to_ascii_lowercase(), self.binder.role())
        };
        may_set(&set.name)?;
        match set.kind() {
            VariableSetKind::VarResetAll => {
                values.retain(|it| it.0 == LOGIN_RULES || may_set(&it.0).is_err())
            }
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
