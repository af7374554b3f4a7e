//! The clauses of CREATE and ALTER TABLE that are only recorded. See [`TableAnnotations`].
//!
//! [`TableAnnotations`]: tidepool_catalog::TableAnnotations

use tidepool_catalog::{ObjectId, ReplicaIdentity, Table};
use tidepool_query::ast::AlterTableType::*;
use tidepool_query::{NodeEnum, ast};
use tidepool_types::{Result, Type, bail};

use crate::context::{Ddl, Found};
use crate::syntax::inner;

impl Ddl<'_> {
    pub(super) async fn annotate(
        &mut self,
        found: Found,
        command: &ast::AlterTableCmd,
    ) -> Result<()> {
        if let action @ (AtSetLogged | AtSetUnLogged) = command.subtype()
            && let unlogged = action == AtSetUnLogged
            && self.catalog().table(found.holder).is_none_or(|it| it.unlogged != unlogged)
        {
            self.declare_sequences_unlogged(found.holder, unlogged).await?;
        }
        let Some(old) = self.catalog().table(found.holder).cloned() else { return Ok(()) };
        let mut table = Table::clone(&old);
        let annotations = &mut table.annotations;
        match (command.subtype(), inner(&command.def)) {
            (AtClusterOn | AtDropCluster, _) if old.partitioning.is_some() => {
                bail!(FEATURE_NOT_SUPPORTED, "cannot mark index clustered in partitioned table")
            }
            (AtClusterOn, _) => {
                annotations.clustered_on = Some(self.index_of(&old, &command.name)?)
            }
            (AtDropCluster, _) => annotations.clustered_on = None,
            (action @ (AtSetLogged | AtSetUnLogged), _) => {
                table.unlogged = action == AtSetUnLogged;
                self.check_persistence(&old, table.unlogged)?;
            }
            (AtReplicaIdentity, Some(NodeEnum::ReplicaIdentityStmt(identity))) => {
                annotations.replica_identity = match identity.identity_type.as_str() {
                    "n" => ReplicaIdentity::Nothing,
                    "f" => ReplicaIdentity::Full,
                    "i" => identity_by_index(&old, self.index_of(&old, &identity.name)?)?,
                    _ => ReplicaIdentity::Default,
                };
            }
            _ => {}
        }
        self.session.put(table);
        Ok(())
    }

    fn index_of(&self, table: &Table, name: &str) -> Result<ObjectId> {
        match table.index_names().find(|it| it.1 == name) {
            Some((id, _)) => Ok(id),
            None if self.catalog().relation_in(table.schema, name).is_some() => {
                bail!(WRONG_OBJECT_TYPE, "\"{name}\" is not an index for table \"{}\"", table.name)
            }
            None => bail!(
                UNDEFINED_OBJECT,
                "index \"{name}\" for table \"{}\" does not exist",
                table.name
            ),
        }
    }

    /// A logged table may not refer to an unlogged one.
    fn check_persistence(&self, table: &Table, is_unlogged: bool) -> Result<()> {
        let catalog = self.catalog();
        let others: Vec<ObjectId> = match is_unlogged {
            true => catalog.references_to(table.id).map(|it| it.0.id).collect(),
            false => table.foreign_keys.iter().map(|key| key.parent).collect(),
        };
        let mut others = others.into_iter().filter_map(|id| catalog.table(id));
        let (wanted, other) =
            if is_unlogged { ("unlogged", "logged") } else { ("logged", "unlogged") };
        match others.find(|it| it.id != table.id && it.unlogged != is_unlogged) {
            _ if table.is_temporary() => bail!(
                INVALID_TABLE_DEFINITION,
                "cannot change logged status of table \"{}\" because it is temporary",
                table.name
            ),
            Some(linked) => bail!(
                INVALID_TABLE_DEFINITION,
                "could not change table \"{}\" to {wanted} because it references {other} table \"{}\"",
                table.name,
                linked.name
            ),
            None => Ok(()),
        }
    }
}

fn identity_by_index(table: &Table, id: ObjectId) -> Result<ReplicaIdentity> {
    if let Some(index) = table.index(id) {
        let name = &index.name;
        if !index.is_declared_unique() {
            bail!(WRONG_OBJECT_TYPE, "cannot use non-unique index \"{name}\" as replica identity");
        }
        let is_plain = index.unique && index.predicate.is_none();
        let Some(columns) = index.written_columns(table).filter(|_| is_plain) else {
            bail!(FEATURE_NOT_SUPPORTED, "cannot use index \"{name}\" as replica identity");
        };
        if let Some(column) = columns.iter().map(|&at| table.column(at)).find(|it| !it.not_null) {
            bail!(
                WRONG_OBJECT_TYPE,
                "index \"{name}\" cannot be used as replica identity because column \"{}\" is nullable",
                column.name
            );
        }
    }
    Ok(ReplicaIdentity::Index(id))
}

/// Values are stored as they are, whichever method is named.
pub(super) fn check_compression(method: &str, data_type: &Type) -> Result<()> {
    match method {
        "" | "default" => Ok(()),
        _ if data_type.length() != -1 => {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "column data type {data_type} does not support compression"
            )
        }
        "pglz" | "lz4" => Ok(()),
        _ => bail!(INVALID_PARAMETER_VALUE, "invalid compression method \"{method}\""),
    }
}
