//! A database that a move has closed takes no write, whoever asks and however.
//!
//! `tidepool import` and `tidepool go-back` leave a setting on the database, and say in their own sessions that they may pass.

use pg_query::NodeEnum;
use pg_query::protobuf::ObjectType;
use tidepool_catalog::{Database, ObjectId};
use tidepool_types::{Result, bail};

use crate::Session;

const FENCE: &str = "tidepool_import.fence";
const PASS: &str = "tidepool_import.passes_fence";

impl Session {
    pub(crate) fn is_fenced_off(&self) -> bool {
        let is_closed = self
            .thread
            .catalog
            .look(|it| it.database(self.login.database).is_some_and(|it| is_closed(it)));
        is_closed && self.login.address.is_some() && self.settings.chosen(PASS) != Some("on")
    }

    pub(crate) fn refuse_if_fenced_off(&self, command: &str) -> Result<()> {
        if self.is_fenced_off() {
            bail!(
                READ_ONLY_SQL_TRANSACTION,
                "cannot execute {command}, since a cutover or go-back has closed this database"
            );
        }
        Ok(())
    }
}

fn is_closed(database: &Database) -> bool {
    let setting = |name| {
        let found = database.settings.iter().find(|it| it.0 == ObjectId::EVERYONE && it.1 == name);
        found.map(|it| it.2.as_str())
    };
    match setting(FENCE) {
        Some("while_read_only") => setting("default_transaction_read_only") == Some("on"),
        other => other == Some("on"),
    }
}

/// Whether it changes only what all databases share, and so may come from a closed one.
pub(crate) fn is_about_the_cluster(node: &NodeEnum) -> bool {
    use NodeEnum::*;
    match node {
        GrantStmt(it) => it.objtype() == ObjectType::ObjectDatabase,
        AlterOwnerStmt(it) => it.object_type() == ObjectType::ObjectDatabase,
        RenameStmt(it) => {
            matches!(it.rename_type(), ObjectType::ObjectDatabase | ObjectType::ObjectRole)
        }
        CreatedbStmt(_) | DropdbStmt(_) | AlterDatabaseStmt(_) | AlterDatabaseSetStmt(_) => true,
        CreateRoleStmt(_) | DropRoleStmt(_) | AlterRoleStmt(_) | AlterRoleSetStmt(_) => true,
        GrantRoleStmt(_) | AlterSystemStmt(_) => true,
        _ => false,
    }
}
