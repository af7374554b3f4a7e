//! CREATE SCHEMA, and the statements that look after the database as a whole.

use tidepool_catalog::{Grantable, ObjectId, Privileges, Schema};
use tidepool_query::{NodeEnum, ast};
use tidepool_types::{Result, bail, sql_error};

use crate::context::Ddl;

impl Ddl<'_> {
    pub async fn create_schema(&mut self, statement: &ast::CreateSchemaStmt) -> Result<()> {
        let owner = match &statement.authrole {
            Some(role) => self.role_for(role).await?,
            None => self.role,
        };
        let catalog = self.catalog();
        catalog.require(self.role, catalog.own_database(), Privileges::CREATE)?;
        if !catalog.is_superuser(self.role) && !catalog.is_member(self.role, owner) {
            bail!(INSUFFICIENT_PRIVILEGE, "must be member of role \"{}\"", catalog.name_of(owner));
        }
        let name = if statement.schemaname.is_empty() {
            catalog.name_of(owner)
        } else {
            &statement.schemaname
        };
        if self.take_schema_name(name, statement.if_not_exists).await? {
            let (id, access) = (
                self.session.new_id().await?,
                self.first_access(owner, Grantable::Schema, None).await?,
            );
            self.session.put(Schema { id, name: name.to_owned(), access, comment: None });
        }
        let path = self.path.starting_with(name).for_role(owner);
        let own =
            (std::mem::replace(&mut self.path, path), std::mem::replace(&mut self.role, owner));
        let outcome = self
            .acting_as(owner, tidepool_query::Acting::Freely, async |ddl| {
                ddl.create_elements(name, &statement.schema_elts).await
            })
            .await;
        (self.path, self.role) = own;
        outcome
    }

    /// They may be written in any order, so they are made by kind.
    async fn create_elements(&mut self, schema: &str, elements: &[ast::Node]) -> Result<()> {
        let mut sorted = Vec::new();
        for element in elements.iter().filter_map(|element| element.node.as_ref()) {
            let (rank, name) = match element {
                NodeEnum::CreateSeqStmt(it) => (0, &it.sequence),
                NodeEnum::CreateStmt(it) => (1, &it.relation),
                NodeEnum::ViewStmt(it) => (2, &it.view),
                NodeEnum::IndexStmt(it) => (3, &it.relation),
                NodeEnum::CreateTrigStmt(it) => (4, &it.relation),
                _ => (5, &None),
            };
            if let Some(other) = name
                .as_ref()
                .map(|it| it.schemaname.as_str())
                .filter(|it| !["", schema].contains(it))
            {
                bail!(
                    INVALID_SCHEMA_DEFINITION,
                    "CREATE specifies a schema ({other}) different from the one being created ({schema})"
                );
            }
            if name.as_ref().is_some_and(|it| it.relpersistence == "t") {
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "cannot create temporary relation in non-temporary schema"
                );
            }
            sorted.push((rank, element));
        }
        sorted.sort_by_key(|element| element.0);
        for (_, element) in sorted {
            Box::pin(crate::dispatch(self, element, "", false)).await?;
        }
        Ok(())
    }

    pub async fn take_schema_name(&mut self, name: &str, is_excused: bool) -> Result<bool> {
        let is_taken =
            self.close_name(ObjectId::default(), name).await?.schema_named(name).is_some();
        if name.starts_with("pg_") {
            return Err(sql_error!(RESERVED_NAME, "unacceptable schema name \"{name}\"")
                .with_detail("The prefix \"pg_\" is reserved for system schemas."));
        }
        if is_taken {
            self.fail_unless(
                is_excused,
                sql_error!(DUPLICATE_SCHEMA, "schema \"{name}\" already exists"),
            )?;
        }
        Ok(!is_taken)
    }
}
