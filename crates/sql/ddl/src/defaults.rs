//! ALTER DEFAULT PRIVILEGES, and the privileges that a new object starts with.

use tidepool_catalog::{Access, DefaultGrants, Grantable, ObjectId, Privileges, Role};
use tidepool_query::ast::ObjectType::*;
use tidepool_query::{NodeEnum, ast};
use tidepool_types::{Result, bail};

use crate::context::Ddl;
use crate::grant::privileges_in;
use crate::syntax::{self, each, inner, refuse, required, strings};

impl Ddl<'_> {
    /// For an object that `owner` creates in `schema`.
    pub async fn first_access(
        &self,
        owner: ObjectId,
        kind: Grantable,
        schema: Option<ObjectId>,
    ) -> Result<Access> {
        let catalog = self.catalog();
        let defaults = catalog.role(owner).into_iter().flat_map(|role| &role.default_grants);
        let defaults = defaults.filter(|it| it.database == catalog.own_database());
        let find = |schema| defaults.clone().find(|it| it.kind == kind && it.schema == schema);
        let mut access = find(None)
            .map_or_else(|| kind.first_access(owner), |everywhere| everywhere.access.clone());
        for &(grantee, privileges) in find(schema).iter().flat_map(|there| &there.access.grants) {
            access.grant(grantee, privileges);
        }
        self.rely_on(&access.grants.iter().map(|grant| grant.0).collect::<Vec<_>>()).await?;
        Ok(access)
    }

    pub async fn alter_default_privileges(
        &mut self,
        statement: &ast::AlterDefaultPrivilegesStmt,
    ) -> Result<()> {
        let action = required(&statement.action)?;
        refuse(action.grant_option, "a grant option")?;
        let kind = match action.objtype() {
            ObjectTable => Grantable::Table,
            ObjectSequence => Grantable::Sequence,
            ObjectFunction => Grantable::Function,
            ObjectType => Grantable::Type,
            ObjectSchema => Grantable::Schema,
            _ => return refuse(true, "a large object"),
        };
        let (mut owners, mut schemas) = (vec![self.role], vec![None]);
        for option in syntax::options(&statement.options)? {
            let Some(NodeEnum::List(list)) = inner(&option.arg) else { continue };
            if option.defname == "schemas" {
                let named = strings(&list.items)
                    .into_iter()
                    .map(|name| self.schema_for(name, Privileges::NONE).map(Some));
                schemas = named.collect::<Result<_>>()?;
                continue;
            }
            owners.clear();
            for role in each!(list.items, RoleSpec) {
                owners.push(self.role_for(role).await?);
            }
        }
        if kind == Grantable::Schema && schemas != [None] {
            bail!(
                INVALID_GRANT_OPERATION,
                "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS"
            );
        }
        let (grantees, privileges) = (self.grantees(action).await?, privileges_in(action, kind)?);
        for owner in owners {
            if !self.catalog().is_superuser(self.role)
                && !self.catalog().is_member(self.role, owner)
            {
                bail!(
                    INSUFFICIENT_PRIVILEGE,
                    "must be member of role \"{}\"",
                    self.catalog().name_of(owner)
                );
            }
            let catalog = self.session.close_definition(&self.transaction, owner).await?;
            let Some(mut role) = catalog.role(owner).map(|role| Role::clone(role)) else {
                continue;
            };
            for &schema in &schemas {
                // What is set for one schema is added to what is set for all.
                let neutral = if schema.is_some() {
                    Access { owner, grants: Vec::new() }
                } else {
                    kind.first_access(owner)
                };
                let old = role
                    .default_grants
                    .extract_if(.., |it| {
                        (it.database, it.kind, it.schema) == (catalog.own_database(), kind, schema)
                    })
                    .next();
                let mut access = old.map_or_else(|| neutral.clone(), |old| old.access);
                access.change(action.is_grant, &grantees, privileges);
                let is_neutral = access.grants.len() == neutral.grants.len()
                    && access.grants.iter().all(|grant| neutral.grants.contains(grant));
                role.default_grants.extend((!is_neutral).then_some(DefaultGrants {
                    database: catalog.own_database(),
                    kind,
                    schema,
                    access,
                }));
            }
            self.session.put(role);
        }
        Ok(())
    }
}
