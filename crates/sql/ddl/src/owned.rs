//! REASSIGN OWNED and DROP OWNED, which free a role for DROP ROLE.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidepool_catalog::{Object, ObjectId, Privileges, Role};
use tidepool_query::ast;
use tidepool_types::sql_error;
use tidepool_types::{Result, bail};

use crate::context::Ddl;
use crate::drop::Part;
use crate::syntax::{cascades, each, required};

impl Ddl<'_> {
    pub async fn reassign_owned(&mut self, statement: &ast::ReassignOwnedStmt) -> Result<()> {
        let heir = required(&statement.newrole)?;
        let heir_id = self.role_for(heir).await?;
        if !self.catalog().acts_as(self.role, heir_id) {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied to reassign objects");
        }
        let roles = self.roles_acted_as(&statement.roles).await?;
        for id in self.close_owned_by(&roles, |_| true).await? {
            self.change_owner(id, heir).await?;
        }
        self.session.reassign_others(&self.transaction, &roles, heir_id).await
    }

    pub async fn drop_owned(&mut self, statement: &ast::DropOwnedStmt) -> Result<()> {
        let roles = self.roles_acted_as(&statement.roles).await?;
        let owned = self.close_owned_by(&roles, |id| self.catalog().database(id).is_none()).await?;
        let parts = owned.into_iter().map(Part::Object).collect();
        self.drop_parts(parts, cascades(statement.behavior())).await?;
        self.session.disown_others(&self.transaction, &roles).await?;
        let database = self.catalog().own_database();
        let catalog = self.catalog();
        for object in catalog.objects() {
            // A privilege is revoked only by the owner who granted it.
            let is_owned = object.access().is_none_or(|it| catalog.acts_as(self.role, it.owner));
            let stripped = |object: &Object| without_grants(object, &roles, database);
            if stripped(object) == *object {
                continue;
            } else if !is_owned {
                let name = object.name();
                self.notices
                    .push(sql_error!(WARNING, "no privileges could be revoked for \"{name}\""));
                continue;
            }
            match object {
                Object::Table(table) if !table.policies.is_empty() => {
                    _ = self.close(table.id).await?
                }
                _ => _ = self.session.close_definition(&self.transaction, object.id()).await?,
            }
            self.session.put(stripped(&self.object(object.id())?));
        }
        Ok(())
    }

    async fn roles_acted_as(&self, written: &[ast::Node]) -> Result<Vec<ObjectId>> {
        let mut roles = Vec::new();
        for role in each!(written, RoleSpec) {
            let id = self.role_for(role).await?;
            if !self.catalog().acts_as(self.role, id) {
                bail!(INSUFFICIENT_PRIVILEGE, "permission denied to drop or reassign objects");
            }
            if id == ObjectId::FIRST_ROLE {
                let name = self.catalog().name_of(id).to_owned();
                bail!(
                    DEPENDENT_OBJECTS_STILL_EXIST,
                    "the objects of role {name} are required by the database system"
                );
            }
            roles.push(id);
        }
        Ok(roles)
    }

    /// While this waits for an object, that may be given to someone else.
    async fn close_owned_by(
        &self,
        roles: &[ObjectId],
        is_wanted: impl Fn(ObjectId) -> bool,
    ) -> Result<Vec<ObjectId>> {
        let mut closed = self.owned_by(roles);
        closed.retain(|&id| is_wanted(id));
        for &id in &closed {
            self.session.close(&self.transaction, id).await?;
        }
        let still_owned = BTreeSet::from_iter(self.owned_by(roles));
        closed.retain(|id| still_owned.contains(id));
        Ok(closed)
    }

    /// A column's sequence goes with its table.
    fn owned_by(&self, roles: &[ObjectId]) -> Vec<ObjectId> {
        let is_owned = |object: &&Object| {
            object.access().is_some_and(|access| roles.contains(&access.owner))
                && !matches!(object, Object::Sequence(it) if it.owned_by.is_some())
        };
        self.catalog().objects().filter(is_owned).map(Object::id).collect()
    }
}

/// The object, with no privilege or policy left for these roles.
fn without_grants(object: &Object, roles: &[ObjectId], database: ObjectId) -> Object {
    let mut object = object.clone();
    if let Some(access) = object.access_mut().filter(|access| !roles.contains(&access.owner)) {
        access.change(false, roles, Privileges::ALL);
    }
    match &mut object {
        Object::Table(table) => {
            let table = Arc::make_mut(table);
            table.columns.iter_mut().for_each(|it| it.grants.retain(|it| !roles.contains(&it.0)));
            table.policies.iter_mut().for_each(|it| it.roles.retain(|it| !roles.contains(it)));
            table.policies.retain(|policy| !policy.roles.is_empty());
        }
        Object::Role(role) => {
            let Role { id, default_grants, .. } = Arc::make_mut(role);
            default_grants.retain(|it| it.database != database || !roles.contains(id));
            let own = default_grants.iter_mut().filter(|it| it.database == database);
            own.for_each(|it| it.access.change(false, roles, Privileges::ALL));
            default_grants.retain(|it| it.schema.is_none() || !it.access.grants.is_empty());
        }
        _ => {}
    }
    object
}
