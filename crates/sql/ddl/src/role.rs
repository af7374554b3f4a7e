//! CREATE, ALTER and DROP ROLE, and membership in roles.

use std::sync::Arc;

use tidepool_catalog::{Database, Object, ObjectId, Privileges, Role, Verifier};
use tidepool_query::{NodeEnum, ast};
use tidepool_types::{Result, SqlError, Type, Value, bail, sql_error};

use crate::context::Ddl;
use crate::syntax::{self, each, inner, option_boolean, option_text, refuse, required};

/// Closed to change any membership, so that two changes can't make a cycle between them.
const MEMBERSHIPS: &str = "";

impl Ddl<'_> {
    fn require_role_manager(&self, role: Option<&Role>) -> Result<()> {
        let catalog = self.catalog();
        let may_manage = catalog.role(self.role).is_some_and(|own| own.can_create_roles);
        // Whoever could change a superuser, or a role that leads to one, could become one.
        let is_mighty = |role: &Role| {
            role.superuser
                || catalog.roles().any(|it| it.superuser && catalog.is_member(role.id, it.id))
        };
        if catalog.is_superuser(self.role) || (may_manage && !role.is_some_and(is_mighty)) {
            return Ok(());
        }
        bail!(INSUFFICIENT_PRIVILEGE, "permission denied to manage this role")
    }

    pub async fn create_role(&mut self, statement: &ast::CreateRoleStmt) -> Result<()> {
        self.require_role_manager(None)?;
        self.take_role_name(&statement.role).await?;
        let mut role = Role::new(self.session.new_id().await?, statement.role.clone());
        role.can_login = statement.stmt_type() == ast::RoleStmtType::RolestmtUser;
        self.configure_role(role, &statement.options, true).await
    }

    async fn take_role_name(&self, name: &str) -> Result<()> {
        if name.starts_with("pg_") {
            bail!(RESERVED_NAME, "role name \"{name}\" is reserved");
        }
        if self.close_name(ObjectId::default(), name).await?.role_named(name).is_some() {
            bail!(DUPLICATE_OBJECT, "role \"{name}\" already exists");
        }
        Ok(())
    }

    pub async fn alter_role(&mut self, statement: &ast::AlterRoleStmt) -> Result<()> {
        let id = self.role_for(required(&statement.role)?).await?;
        let is_own_password = id == self.role
            && each!(statement.options, DefElem).all(|option| option.defname == "password");
        let role = self.close_role_by_id(id, is_own_password).await?;
        if role.can_replicate && !is_own_password && !self.catalog().is_superuser(self.role) {
            bail!(INSUFFICIENT_PRIVILEGE, "must be superuser to alter replication roles");
        }
        self.configure_role(Role::clone(&role), &statement.options, statement.action >= 0).await
    }

    /// For dropping or renaming it, which waits for whoever is granting it something.
    pub async fn close_role(&self, name: &str) -> Result<Arc<Role>> {
        match self.catalog().role_named(name) {
            Some(role) => {
                self.require_changeable(role.id, false)?;
                self.close(role.id).await?;
                self.close_role_by_id(role.id, false).await
            }
            None if name.starts_with("pg_") => Err(tidepool_types::SqlError::unsupported(
                format_args!("the predefined role {name}"),
            )),
            None => bail!(UNDEFINED_OBJECT, "role \"{name}\" does not exist"),
        }
    }

    /// Closes only the role's definition. Anyone can enter its table lock, by granting it something.
    async fn close_role_by_id(&self, id: ObjectId, is_allowed: bool) -> Result<Arc<Role>> {
        self.require_changeable(id, is_allowed)?;
        self.session.close_definition(&self.transaction, id).await?;
        // It may have been made a superuser meanwhile.
        self.require_changeable(id, is_allowed)?;
        match self.object(id)? {
            Object::Role(role) => Ok(role),
            _ => Err(SqlError::internal("a role's id names another kind of object")),
        }
    }

    fn require_changeable(&self, id: ObjectId, is_allowed: bool) -> Result<()> {
        if id != ObjectId::FIRST_ROLE && id < ObjectId::FIRST_UNRESERVED {
            bail!(RESERVED_NAME, "role name \"{}\" is reserved", self.catalog().name_of(id));
        }
        if is_allowed {
            Ok(())
        } else {
            self.require_role_manager(self.catalog().role(id).map(|role| &**role))
        }
    }

    async fn configure_role(
        &mut self,
        mut role: Role,
        options: &[ast::Node],
        adds_members: bool,
    ) -> Result<()> {
        let mut memberships = Vec::new();
        for option in syntax::options(options)? {
            match (option.defname.as_str(), inner(&option.arg)) {
                ("password", None) => role.password = None,
                ("password", Some(_)) => {
                    role.password = self.verifier_for(&option_text(option)?)?
                }
                ("superuser", _) => role.superuser = option_boolean(option)?,
                ("canlogin", _) => role.can_login = option_boolean(option)?,
                ("createrole", _) => role.can_create_roles = option_boolean(option)?,
                ("inherit", _) => role.inherits = option_boolean(option)?,
                ("createdb", _) => role.can_create_databases = option_boolean(option)?,
                (name @ ("isreplication" | "bypassrls"), _) => {
                    let is_on = option_boolean(option)?;
                    let flag = match name {
                        "bypassrls" => &mut role.bypasses_row_security,
                        _ => &mut role.can_replicate,
                    };
                    if std::mem::replace(flag, is_on) != is_on
                        && !self.catalog().is_superuser(self.role)
                    {
                        bail!(
                            INSUFFICIENT_PRIVILEGE,
                            "must be superuser to change replication or bypassrls attributes"
                        );
                    }
                }
                ("connectionlimit", _) => {
                    let limit = option_text(option)?;
                    role.connection_limit = limit.parse().ok();
                    if role.connection_limit.is_none() && limit != "-1" {
                        bail!(INVALID_PARAMETER_VALUE, "invalid connection limit: {limit}");
                    }
                }
                ("validUntil", _) => {
                    let (text, context) = (option_text(option)?, self.host.context());
                    if let Value::TimestampTz(end) =
                        Value::parse(&text, &Type::TIMESTAMPTZ, context)?
                    {
                        role.valid_until = Some(end);
                    }
                }
                (name @ ("addroleto" | "rolemembers"), Some(NodeEnum::List(list))) => {
                    for other in each!(list.items, RoleSpec) {
                        let other = self.role_for(other).await?;
                        memberships.push(if name == "addroleto" {
                            (role.id, other)
                        } else {
                            (other, role.id)
                        });
                    }
                }
                (other, _) => refuse(true, format_args!("the role option {other}"))?,
            }
        }
        if role.superuser {
            self.require_role_manager(Some(&role))?;
        }
        if role.id == ObjectId::FIRST_ROLE && !role.superuser {
            bail!(INSUFFICIENT_PRIVILEGE, "the first role must stay a superuser");
        }
        // There is no other way in, such as PostgreSQL's single-user mode.
        let is_set = |name| each!(options, DefElem).any(|it| it.defname == name);
        let expires = role.valid_until.is_some_and(|end| end != i64::MAX);
        if role.id == ObjectId::FIRST_ROLE
            && (is_set("canlogin") && !role.can_login || is_set("validUntil") && expires)
        {
            bail!(INVALID_PARAMETER_VALUE, "the first role must stay able to log in");
        }
        if role.id == ObjectId::FIRST_ROLE && role.password.is_none() && is_set("password") {
            bail!(INVALID_PARAMETER_VALUE, "the first role must keep a password");
        }
        self.session.put(role);
        for (member, group) in memberships {
            self.set_membership(member, group, adds_members).await?;
        }
        Ok(())
    }

    fn verifier_for(&mut self, password: &str) -> Result<Option<Verifier>> {
        let is_md5 = password
            .strip_prefix("md5")
            .is_some_and(|hash| hash.len() == 32 && hash.bytes().all(|it| it.is_ascii_hexdigit()));
        refuse(is_md5, "an MD5 password")?;
        let verifier = Verifier::from_client(password, &self.host.context().random_bytes()[..16]);
        if password.is_empty() || (verifier.0 == password && verifier.accepts("")) {
            self.notify("empty string is not a valid password, clearing password".to_owned());
            return Ok(None);
        }
        Ok(Some(verifier))
    }

    pub async fn grant_role(&mut self, statement: &ast::GrantRoleStmt) -> Result<()> {
        refuse(!statement.opt.is_empty() && !statement.is_grant, "REVOKE of a role's options")?;
        for granted in each!(statement.granted_roles, AccessPriv) {
            let written = ast::RoleSpec {
                roletype: ast::RoleSpecType::RolespecCstring.into(),
                rolename: granted.priv_name.clone(),
                location: -1,
            };
            let group = self.role_for(&written).await?;
            for member in each!(statement.grantee_roles, RoleSpec) {
                let member = self.role_for(member).await?;
                // A newer dump spells out what every membership here has.
                for option in each!(statement.opt, DefElem) {
                    let usual = match &*option.defname {
                        "inherit" => self.catalog().role(member).is_some_and(|it| it.inherits),
                        "set" => true,
                        "admin" => false,
                        name => bail!(SYNTAX_ERROR, "unrecognized role option \"{name}\""),
                    };
                    refuse(option_boolean(option)? != usual, "GRANT of a role with options")?;
                }
                self.set_membership(member, group, statement.is_grant).await?;
            }
        }
        Ok(())
    }

    async fn set_membership(
        &mut self,
        member: ObjectId,
        group: ObjectId,
        is_member: bool,
    ) -> Result<()> {
        self.require_role_manager(self.catalog().role(group).map(|role| &**role))?;
        self.close_name(ObjectId::default(), MEMBERSHIPS).await?;
        let mut role = Role::clone(&*self.close_role_by_id(member, true).await?);
        let catalog = self.catalog();
        if is_member && catalog.is_member(group, member) {
            bail!(
                INVALID_GRANT_OPERATION,
                "role \"{}\" is a member of role \"{}\"",
                catalog.name_of(group),
                role.name
            );
        }
        role.member_of.retain(|&other| other != group);
        role.member_of.extend(is_member.then_some(group));
        self.session.put(role);
        Ok(())
    }

    pub async fn rename_role(&mut self, old: &str, new: &str) -> Result<()> {
        let role = self.close_role(old).await?;
        refuse(
            [self.role, self.host.session_role(), ObjectId::FIRST_ROLE].contains(&role.id),
            "renaming the current or the first role",
        )?;
        self.take_role_name(new).await?;
        self.session.put(Role { name: new.to_owned(), ..Role::clone(&role) });
        self.rename_auditor(old, new).await
    }

    /// Makes each stored `pgaudit.role` follow its role to a new name.
    async fn rename_auditor(&mut self, old: &str, new: &str) -> Result<()> {
        let is_old =
            |name: &str, value: &str| name.eq_ignore_ascii_case("pgaudit.role") && value == old;
        let catalog = self.catalog();
        let roles = catalog.roles().filter(|it| it.settings.iter().any(|it| is_old(&it.0, &it.1)));
        let databases =
            catalog.databases().filter(|it| it.settings.iter().any(|it| is_old(&it.1, &it.2)));
        for id in roles.map(|it| it.id).chain(databases.map(|it| it.id)) {
            let catalog = self.session.close_definition(&self.transaction, id).await?;
            if let Some(mut role) = catalog.role(id).map(|it| Role::clone(it)) {
                let stale = role.settings.iter_mut().filter(|it| is_old(&it.0, &it.1));
                stale.for_each(|it| it.1 = new.to_owned());
                self.session.put(role);
            } else if let Some(mut database) = catalog.database(id).map(|it| Database::clone(it)) {
                let stale = database.settings.iter_mut().filter(|it| is_old(&it.1, &it.2));
                stale.for_each(|it| it.2 = new.to_owned());
                self.session.put(database);
            }
        }
        Ok(())
    }

    pub async fn drop_roles(&mut self, statement: &ast::DropRoleStmt) -> Result<()> {
        self.require_role_manager(None)?;
        for written in each!(statement.roles, RoleSpec) {
            let found = self.close_role(&written.rolename).await;
            let Some(role) = self.if_exists(statement.missing_ok, found)? else { continue };
            if [self.role, self.host.session_role()].contains(&role.id) {
                bail!(OBJECT_IN_USE, "current user cannot be dropped");
            }
            let catalog = self.catalog();
            let bond = |object: &Object| {
                let access = object.access()?;
                let is_listed = |grants: &[(ObjectId, Privileges)]| {
                    grants.iter().any(|grant| grant.0 == role.id)
                };
                let is_granted = is_listed(&access.grants)
                    || matches!(object, Object::Table(table)
if table.live_columns().any(|it| is_listed(&it.1.grants)) || table.policies.iter().any(|it| it.roles.contains(&role.id)));
                let bond = if access.owner == role.id {
                    "owner of"
                } else {
                    is_granted.then_some("privileges for")?
                };
                Some(format!("{bond} {} {}", object.kind(), object.name()))
            };
            let mut bonds: Vec<String> = catalog.objects().filter_map(bond).collect();
            for (database, object) in self.session.cache().objects_everywhere().await? {
                if database != catalog.own_database()
                    && let Some(bond) = bond(&object)
                {
                    bonds.push(format!("{bond} in database {}", catalog.name_of(database)));
                }
            }
            for object in self.session.others_owned_by(&self.transaction, role.id).await? {
                bonds.push(format!("owner of {} {}", object.kind(), object.name()));
            }
            for defaults in catalog.roles().flat_map(|owner| &owner.default_grants) {
                let (access, is_live) = (
                    &defaults.access,
                    defaults.database != catalog.own_database()
                        || defaults.schema.is_none_or(|it| catalog.schema(it).is_some()),
                );
                if is_live
                    && (access.owner == role.id || access.granted_to(role.id) != Privileges::NONE)
                {
                    bonds.push(format!(
                        "default privileges of role {}",
                        catalog.name_of(access.owner)
                    ));
                }
            }
            if !bonds.is_empty() {
                let name = &role.name;
                return Err(sql_error!(
                    DEPENDENT_OBJECTS_STILL_EXIST,
                    "role \"{name}\" cannot be dropped because some objects depend on it"
                )
                .with_detail(bonds.join("\n")));
            }
            for member in catalog.roles().filter(|member| member.member_of.contains(&role.id)) {
                self.set_membership(member.id, role.id, false).await?;
            }
            for database in catalog.objects().filter_map(|it| catalog.database(it.id())) {
                if database.settings.iter().any(|it| it.0 == role.id) {
                    let catalog =
                        self.session.close_definition(&self.transaction, database.id).await?;
                    if let Some(mut database) =
                        catalog.database(database.id).map(|it| Database::clone(it))
                    {
                        database.settings.retain(|it| it.0 != role.id);
                        self.session.put(database);
                    }
                }
            }
            self.session.remove(role.id);
        }
        Ok(())
    }
}
