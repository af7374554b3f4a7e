//! CREATE EXTENSION. Nothing is loaded: the functions of those that we have are built in.

use tidepool_catalog::{Extension, Grantable, ObjectId};
use tidepool_query::ast;
use tidepool_types::{Result, SqlError, bail, sql_error};

use crate::context::Ddl;
use crate::syntax::{self, Name, option_text, refuse};

use tidepool_catalog::EXTENSIONS;

impl Ddl<'_> {
    pub async fn create_extension(&mut self, statement: &ast::CreateExtensionStmt) -> Result<()> {
        let name = statement.extname.as_str();
        let catalog = self.close_name(ObjectId::default(), name).await?;
        if name == "plpgsql" || catalog.extensions().any(|extension| extension.name == name) {
            let error = sql_error!(DUPLICATE_OBJECT, "extension \"{name}\" already exists");
            return self.fail_unless(statement.if_not_exists, error);
        }
        let Some((_, version, comment)) = EXTENSIONS.into_iter().find(|known| known.0 == name)
        else {
            return Err(SqlError::unsupported(format_args!("extension \"{name}\"")));
        };
        if catalog
            .require(self.role, catalog.own_database(), tidepool_catalog::Privileges::CREATE)
            .is_err()
        {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied to create extension \"{name}\"");
        }
        let mut schema = None;
        for option in syntax::options(&statement.options)? {
            match option.defname.as_str() {
                "schema" => schema = Some(option_text(option)?),
                "new_version" => {
                    refuse(option_text(option)? != version, format_args!("this version of {name}"))?
                }
                // CASCADE: they need no others.
                _ => {}
            }
        }
        let schema = match schema.as_deref() {
            Some("pg_catalog") => ObjectId::SYSTEM_SCHEMA,
            schema => self.lasting_home_for(Name { schema, name }).await?,
        };
        self.session.put(Extension {
            id: self.session.new_id().await?,
            schema,
            name: name.to_owned(),
            version: version.to_owned(),
            access: Grantable::Function.first_access(self.role),
            comment: Some(comment.to_owned()),
        });
        Ok(())
    }
}
