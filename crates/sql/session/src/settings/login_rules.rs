//! Setting and showing the cluster's login rules.
//!
//! They are stored as a setting of the first role, which can't be dropped. So backups and standbys have them, and
//! `pg_dumpall` writes them as an ALTER ROLE that this file takes too.

use tidepool_catalog::{
    Catalog, Column, LOGIN_RULES, ObjectId, Role, Viewer, VirtualSource, VirtualTable,
};
use tidepool_logins::{Applicant, Rule, Rules, Token};
use tidepool_query::Host;
use tidepool_query::ast::{self, VariableSetKind};
use tidepool_types::{Result, SqlError, Type, Value, bail, sql_error};

use super::statements::constant;
use crate::{Outcome, Session, Severity};

const VIEW: ObjectId = ObjectId(15910);
/// What the cluster goes by while it has none, apart from certificates.
const IMPLIED: &str = "host all all all scram-sha-256";

pub(super) fn is_named(name: &str) -> bool {
    name.eq_ignore_ascii_case(LOGIN_RULES)
}

fn require_superuser(catalog: &Catalog, role: ObjectId) -> Result<()> {
    if !catalog.is_superuser(role) {
        bail!(INSUFFICIENT_PRIVILEGE, "must be superuser to see or change the login rules");
    }
    Ok(())
}

impl Session {
    pub(crate) async fn alter_system(&mut self, alter: &ast::AlterSystemStmt) -> Result<Outcome> {
        let set = alter.setstmt.as_ref().expect("the grammar requires a SET");
        if !is_named(&set.name) && set.kind() != VariableSetKind::VarResetAll {
            let error = SqlError::unsupported(format_args!("ALTER SYSTEM SET {}", set.name));
            return Err(error.with_hint("Use ALTER DATABASE or ALTER ROLE."));
        }
        self.set_login_rules(set).await.map(|()| Outcome::done("ALTER SYSTEM"))
    }

    pub(super) async fn set_login_rules(&mut self, set: &ast::VariableSetStmt) -> Result<()> {
        require_superuser(&*self.catalog.current().await?, self.binder.role())?;
        let text = match (set.kind(), &*set.args) {
            (VariableSetKind::VarSetValue, [text]) => Some(constant(text)?),
            (VariableSetKind::VarSetValue | VariableSetKind::VarSetCurrent, _) => {
                bail!(INVALID_PARAMETER_VALUE, "SET {LOGIN_RULES} takes one string")
            }
            _ => None,
        };
        let rules = text.as_deref().map(Rules::parse).transpose()?;
        let catalog =
            self.catalog.close_definition(self.transaction(), ObjectId::FIRST_ROLE).await?;
        rules.map_or(Ok(()), |it| self.guard_against_lockout(&catalog, &it))?;
        let mut role =
            Role::clone(catalog.role(ObjectId::FIRST_ROLE).expect("it can't be dropped"));
        role.settings.retain(|it| it.0 != LOGIN_RULES);
        role.settings.extend(text.map(|text| (LOGIN_RULES.to_owned(), text)));
        self.catalog.put(role);
        Ok(())
    }

    fn guard_against_lockout(&mut self, catalog: &Catalog, rules: &Rules) -> Result<()> {
        if !rules.may_admit_a_superuser(catalog) {
            let error = sql_error!(INVALID_PARAMETER_VALUE, "these login rules admit no superuser");
            return Err(
                error.with_hint(format!("To have no rules, use ALTER SYSTEM RESET {LOGIN_RULES}."))
            );
        }
        let (Some(client), Some(database)) =
            (self.login.address, catalog.database(self.login.database))
        else {
            return Ok(());
        };
        let (user, is_encrypted) = (
            self.settings.role_name(self.login.role.id),
            self.activity.lock().encryption.is_some(),
        );
        let applicant =
            Applicant { user: &user, database: &database.name, address: client.ip(), is_encrypted };
        if let Err(refusal) = rules.admitting(catalog, applicant) {
            let warning =
                sql_error!(WARNING, "this session could not log in again: {}", refusal.message);
            self.notice(
                Severity::Warning,
                &warning.with_hint("Keep it open until a superuser has logged in anew."),
            );
        }
        Ok(())
    }

    pub(super) async fn login_rules(&mut self) -> Result<String> {
        let catalog = self.catalog.current().await?;
        require_superuser(&catalog, self.binder.role())?;
        Ok(catalog.login_rules().unwrap_or_default().to_owned())
    }
}

pub(crate) fn login_rules_view() -> VirtualSource {
    let columns = [
        ("rule_number", Type::Int4),
        ("file_name", Type::Text),
        ("line_number", Type::Int4),
        ("type", Type::Text),
        ("database", Type::Text.array()),
        ("user_name", Type::Text.array()),
        ("address", Type::Text),
        ("netmask", Type::Text),
        ("auth_method", Type::Text),
        ("options", Type::Text.array()),
        ("error", Type::Text),
    ];
    VirtualTable {
        id: VIEW,
        schema: ObjectId::SYSTEM_SCHEMA,
        name: "pg_hba_file_rules".to_owned(),
        columns: columns.map(|(name, of)| Column::new(name.to_owned(), of)).into(),
        shows_catalog: false,
    }
    .with_rows(|viewer| Box::pin(async move { rows(&viewer) }))
}

fn rows(viewer: &Viewer) -> Result<Vec<Vec<Value>>> {
    require_superuser(&viewer.catalog, viewer.role)?;
    let text = viewer.catalog.login_rules();
    let names = |names: &[Token]| Value::array(names.iter().map(|it| (&it.text).into()).collect());
    let row = |(number, rule): (i32, Rule)| {
        let address = rule.network.map_or("all".to_owned(), |it| it.addr().to_string());
        vec![
            number.into(),
            Value::Null,
            text.map(|_| rule.line as i32).into(),
            (&rule.kind).into(),
            names(&rule.databases),
            names(&rule.users),
            (rule.kind != "local").then_some(address).into(),
            rule.network.map(|it| it.netmask().to_string()).into(),
            rule.method.name().into(),
            (!rule.options.is_empty())
                .then(|| Value::array(rule.options.iter().map(Value::from).collect()))
                .into(),
            Value::Null,
        ]
    };
    Ok((1..).zip(Rules::parse(text.unwrap_or(IMPLIED))?.0).map(row).collect())
}
