//! The settings that new sessions start with: ALTER DATABASE and ALTER ROLE ... SET.
//!
//! ```text
//! key = the role's id, or 0 for the database
//! row = (name: bytes, value: bytes)*
//! ```

use tidepool_base::{Field, Row};
use tidepool_catalog::{DATABASE, ObjectId, SETTING_DEFAULTS};
use tidepool_query::Host;
use tidepool_query::ast::{self, RoleSpecType, VariableSetKind};
use tidepool_txn::{Isolation, LockMode, RowKey, Transaction};
use tidepool_types::{Result, SqlError, bail, sql_error};

use super::{Values, definitions};
use crate::shared::despite_recovery;
use crate::{Outcome, Session, Severity};

impl Session {
    pub(crate) async fn load_settings(&mut self, startup: &[(String, String)]) -> Result<()> {
        let stored = despite_recovery(async || {
            let engine = self.thread.catalog.engine().clone();
            let reader = Transaction::begin(engine, Isolation::ReadCommitted)?;
            Ok(reader.view().get_all(&[ObjectId::EVERYONE, self.login.id].map(row_key)).await?)
        });
        for (name, value) in stored.await?.iter().flat_map(|row| decode(row.as_ref())) {
            if let Err(problem) = self.start_with(&name, &value) {
                self.notice(Severity::Warning, &problem);
            }
        }
        for (name, value) in startup {
            self.check_privilege(&name.to_ascii_lowercase(), self.login.id)?;
            self.start_with(name, value)?;
        }
        self.apply_settings();
        Ok(())
    }

    fn start_with(&mut self, name: &str, value: &str) -> Result<()> {
        let value = self.normalize(definitions::find(name)?, value)?;
        self.settings.initial.insert(name.to_ascii_lowercase(), value);
        Ok(())
    }

    pub(crate) async fn alter_database(
        &mut self,
        alter: &ast::AlterDatabaseSetStmt,
    ) -> Result<Outcome> {
        check_database(&alter.dbname)?;
        if !self.catalog.current().await?.is_superuser(self.scope.role) {
            bail!(INSUFFICIENT_PRIVILEGE, "must be owner of database {DATABASE}");
        }
        self.change_defaults(ObjectId::EVERYONE, alter.setstmt.as_ref()).await?;
        Ok(Outcome::done("ALTER DATABASE"))
    }

    pub(crate) async fn alter_role(&mut self, alter: &ast::AlterRoleSetStmt) -> Result<Outcome> {
        if !alter.database.is_empty() {
            check_database(&alter.database)?;
        }
        let catalog = self.catalog.current().await?;
        let role = match alter.role.as_ref().map(|role| (role.roletype(), &role.rolename)) {
            None => ObjectId::EVERYONE,
            Some((RoleSpecType::RolespecCurrentRole | RoleSpecType::RolespecCurrentUser, _)) => {
                self.scope.role
            }
            Some((RoleSpecType::RolespecSessionUser, _)) => self.session_role(),
            Some((_, name)) => {
                let missing = || sql_error!(UNDEFINED_OBJECT, "role \"{name}\" does not exist");
                catalog.role_named(name).ok_or_else(missing)?.id
            }
        };
        if role != self.scope.role && !catalog.is_superuser(self.scope.role) {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied");
        }
        self.change_defaults(role, alter.setstmt.as_ref()).await?;
        Ok(Outcome::done("ALTER ROLE"))
    }

    async fn change_defaults(
        &mut self,
        role: ObjectId,
        set: Option<&ast::VariableSetStmt>,
    ) -> Result<()> {
        let (set, key) = (set.expect("the grammar requires a SET"), row_key(role));
        let mut values =
            decode(self.transaction().lock_newest(&key, LockMode::Update).await?.row.as_ref());
        let name = set.name.to_ascii_lowercase();
        self.check_privilege(&name, self.scope.role)?;
        match (set.kind(), self.value_of(set)?) {
            (VariableSetKind::VarResetAll, _) => {
                values.retain(|name, _| self.check_privilege(name, self.scope.role).is_err());
            }
            (VariableSetKind::VarSetMulti, _) => {
                return Err(SqlError::unsupported(format_args!("SET {name} here")));
            }
            (_, None) => drop(values.remove(&name)),
            (_, Some(value)) => {
                self.normalize(definitions::find(&name)?, &value)?;
                values.insert(name, value);
            }
        }
        let fields = values.iter().flat_map(|(name, value)| [name, value]);
        Ok(self.transaction().put(&key, fields.map(|it| Field::Bytes(it.as_bytes())).collect())?)
    }
}

fn check_database(name: &str) -> Result<()> {
    if name != DATABASE {
        bail!(INVALID_CATALOG_NAME, "database \"{name}\" does not exist");
    }
    Ok(())
}

fn row_key(role: ObjectId) -> RowKey {
    RowKey { tree: SETTING_DEFAULTS, key: role.0.to_be_bytes()[..].into() }
}

fn decode(row: Option<&Row>) -> Values {
    let mut texts = row.into_iter().flat_map(Row::fields).filter_map(|field| match field {
        Field::Bytes(bytes) => Some(String::from_utf8_lossy(bytes).into_owned()),
        _ => None,
    });
    std::iter::from_fn(|| texts.next().zip(texts.next())).collect()
}
