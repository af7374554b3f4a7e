//! GRANT and REVOKE of privileges on objects.

use tidepool_catalog::{Grantable, Object, ObjectId, Privileges};
use tidepool_query::ast;
use tidepool_query::ast::ObjectType::*;
use tidepool_types::{Result, bail, sql_error};

use crate::context::{ANY_RELATION, Ddl};
use crate::syntax::{each, kind_name, refuse, strings};

impl Ddl<'_> {
    pub async fn grant(&mut self, statement: &ast::GrantStmt) -> Result<()> {
        refuse(statement.grant_option && statement.is_grant, "WITH GRANT OPTION")?;
        if let Some(grantor) = &statement.grantor
            && self.role_for(grantor).await? != self.role
        {
            bail!(FEATURE_NOT_SUPPORTED, "grantor must be current user");
        }
        let grantees = self.grantees(statement).await?;
        if statement.is_grant
            && statement.privileges.len() > 1
            && each!(statement.privileges, AccessPriv).any(|it| it.priv_name == "maintain")
        {
            self.notices.push(sql_error!(
                WARNING,
                "the privilege MAINTAIN is not supported, and is left out"
            ));
        }

        for id in self.objects_granted(statement)? {
            let (catalog, object) = (self.catalog(), self.object(id)?);
            let Some(kind) = object.grantable() else { continue };
            let privileges = privileges_in(statement, kind)?;
            if !object.access().is_some_and(|access| catalog.acts_as(self.role, access.owner)) {
                if catalog.privileges(self.role, id) == Privileges::NONE {
                    return Err(catalog.permission_denied(id));
                }
                let deed = if statement.is_grant { "were granted" } else { "could be revoked" };
                self.notices.push(sql_error!(
                    WARNING,
                    "no privileges {deed} for \"{}\"",
                    object.name()
                ));
                continue;
            }
            // As in PostgreSQL, this does not wait for the object's users: their next statements
            // see the change. Every other change to the definition closes this table lock too.
            let mut object = self
                .session
                .close_definition(&self.transaction, id)
                .await
                .and_then(|_| self.object(id))?;
            // It may have been given away meanwhile.
            if !object.access().is_some_and(|it| self.catalog().acts_as(self.role, it.owner)) {
                return Err(catalog.permission_denied(id));
            }
            let Some(access) = object.access_mut().filter(|_| !statement.grant_option) else {
                continue;
            };
            access.change(statement.is_grant, &grantees, privileges);
            change_columns(&mut object, statement, &grantees, privileges)?;
            self.session.put(object);
        }
        Ok(())
    }

    pub async fn grantees(&self, statement: &ast::GrantStmt) -> Result<Vec<ObjectId>> {
        self.roles_listed(&statement.grantees).await
    }

    /// Roles, or PUBLIC.
    pub async fn roles_listed(&self, list: &[ast::Node]) -> Result<Vec<ObjectId>> {
        let mut grantees = Vec::new();
        for grantee in each!(list, RoleSpec) {
            grantees.push(match grantee.roletype() {
                ast::RoleSpecType::RolespecPublic => ObjectId::EVERYONE,
                _ => self.role_for(grantee).await?,
            });
        }
        let mut seen = std::collections::BTreeSet::new();
        grantees.retain(|&grantee| seen.insert(grantee));
        Ok(grantees)
    }

    fn objects_granted(&self, statement: &ast::GrantStmt) -> Result<Vec<ObjectId>> {
        let (catalog, kind) = (self.catalog(), statement.objtype());
        let mut ids = Vec::new();
        if statement.targtype() == ast::GrantTargetType::AclTargetAllInSchema {
            for name in strings(&statement.objects) {
                let schema = self.schema_for(name, Privileges::USAGE)?;
                let is_of_kind = |object: &Object| match object {
                    Object::Table(_) | Object::View(_) => kind == ObjectTable,
                    Object::Sequence(_) => kind == ObjectSequence,
                    Object::Function(function) if function.is_procedure => {
                        matches!(kind, ObjectProcedure | ObjectRoutine)
                    }
                    Object::Function(_) => matches!(kind, ObjectFunction | ObjectRoutine),
                    _ => false,
                };
                ids.extend(
                    catalog
                        .objects()
                        .filter(|it| it.schema() == Some(schema) && is_of_kind(it))
                        .map(Object::id),
                );
            }
            return Ok(ids);
        }
        for name in statement.objects.iter().filter_map(|name| name.node.as_ref()) {
            let found = self.find(if kind == ObjectTable { ANY_RELATION } else { kind }, name)?;
            if found.id != found.holder {
                bail!(WRONG_OBJECT_TYPE, "an index has no privileges");
            }
            refuse(catalog.object(found.id).is_none(), "GRANT or REVOKE on a system catalog")?;
            ids.push(found.id);
        }
        Ok(ids)
    }
}

/// Applies the privileges that list columns. Revoking one `on_table` takes it from each column too.
fn change_columns(
    object: &mut Object,
    statement: &ast::GrantStmt,
    grantees: &[ObjectId],
    on_table: Privileges,
) -> Result<()> {
    let mut on_columns = each!(statement.privileges, AccessPriv).filter(|it| !it.cols.is_empty());
    let Object::Table(table) = object else {
        return refuse(on_columns.next().is_some(), "a privilege on the columns of a view");
    };
    let table = std::sync::Arc::make_mut(table);
    let mut changes = Vec::new();
    if !statement.is_grant {
        changes.extend(table.live_columns().map(|(position, _)| (position, on_table)));
    }
    let all = Privileges::SELECT | Privileges::INSERT | Privileges::UPDATE | Privileges::REFERENCES;
    for written in on_columns {
        let name = &written.priv_name;
        let privileges = if name.is_empty() { Some(all) } else { Privileges::named(name) };
        let Some(privileges) = privileges.filter(|&it| all.contains(it)) else {
            bail!(
                INVALID_GRANT_OPERATION,
                "invalid privilege type {} for column",
                name.to_uppercase()
            );
        };
        for column in strings(&written.cols) {
            changes.push((crate::table::position_of(table, column)?, privileges));
        }
    }
    for (position, privileges) in changes {
        tidepool_types::check_interrupt()?;
        let grants = &mut table.columns[usize::from(position)].grants;
        let mut access =
            tidepool_catalog::Access { owner: table.access.owner, grants: std::mem::take(grants) };
        access.change(statement.is_grant, grantees, privileges);
        *grants = access.grants;
    }
    Ok(())
}

pub fn privileges_in(statement: &ast::GrantStmt, kind: Grantable) -> Result<Privileges> {
    let all = kind.all_privileges();
    let mut privileges = if statement.privileges.is_empty() { all } else { Privileges::NONE };
    for written in each!(statement.privileges, AccessPriv) {
        if !written.cols.is_empty() {
            if kind == Grantable::Table
                && statement.targtype() == ast::GrantTargetType::AclTargetObject
            {
                continue;
            }
            bail!(INVALID_GRANT_OPERATION, "column privileges are only valid for relations");
        }
        let name = &written.priv_name;
        match Privileges::named(name) {
            Some(privilege) if all.contains(privilege) => privileges = privileges | privilege,
            Some(_) => {
                let kind = kind_name(statement.objtype()).to_lowercase();
                bail!(
                    INVALID_GRANT_OPERATION,
                    "invalid privilege type {} for {kind}",
                    name.to_uppercase()
                )
            }
            // Only owners have it. A newer dump lists it with what is left of ALL, which goes without it too.
            None if name == "maintain" => refuse(
                statement.is_grant && statement.privileges.len() == 1,
                "the privilege MAINTAIN",
            )?,
            None => bail!(SYNTAX_ERROR, "unrecognized privilege type \"{name}\""),
        }
    }
    Ok(privileges)
}
