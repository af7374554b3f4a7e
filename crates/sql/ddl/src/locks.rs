//! Whom each statement keeps out, which is no one that PostgreSQL lets in, and LOCK TABLE.
//!
//! `docs/schema-changes.md` has the same as a table.

use std::collections::BTreeSet;

use tidepool_catalog::{Excluded, ObjectId, Privileges, RowUse};
use tidepool_query::ast::AlterTableType::*;
use tidepool_query::{NodeEnum, ast};
use tidepool_txn::TableLockMode;
use tidepool_types::{Result, bail};

use crate::context::{ANY_RELATION, Ddl};
use crate::syntax::{each, inner, refuse};

/// Of what the statement names. Those of its parts that need more of an object take that themselves.
pub fn excluded_by(statement: &NodeEnum) -> Excluded {
    match statement {
        NodeEnum::AlterTableStmt(it) => {
            let each = each!(it.cmds, AlterTableCmd).map(|command| excluded_by_command(command));
            each.max().unwrap_or(Excluded::Everyone)
        }
        // An index of ONLY a partitioned table has no entries. Any other is locked further.
        NodeEnum::IndexStmt(_) | NodeEnum::CommentStmt(_) => Excluded::OtherDdl,
        NodeEnum::RenameStmt(it) if it.rename_type() == ast::ObjectType::ObjectIndex => {
            Excluded::OtherDdl
        }
        NodeEnum::ReindexStmt(it) if crate::table::is_concurrent_reindex(it) => Excluded::OtherDdl,
        NodeEnum::CreateTrigStmt(_) => Excluded::Writers,
        NodeEnum::RefreshMatViewStmt(it) if it.concurrent => Excluded::Writers,
        _ => Excluded::Everyone,
    }
}

fn excluded_by_command(command: &ast::AlterTableCmd) -> Excluded {
    match (command.subtype(), inner(&command.def)) {
        (
            AtSetStatistics | AtSetOptions | AtResetOptions | AtSetRelOptions | AtResetRelOptions
            | AtClusterOn | AtDropCluster | AtValidateConstraint | AtAttachPartition
            | AtDetachPartition,
            _,
        ) => Excluded::OtherDdl,
        (AtAddConstraint, Some(NodeEnum::Constraint(it)))
            if it.contype() == ast::ConstrType::ConstrForeign =>
        {
            Excluded::Writers
        }
        _ if crate::table::switches_triggers(command) => Excluded::Writers,
        _ => Excluded::Everyone,
    }
}

impl Ddl<'_> {
    /// Comes before a partition is detached or dropped. The users of its parent must be done with it, so that
    /// each sees the same rows throughout, but need not keep out of the other partitions.
    pub async fn outwait_users_of_partition(&self, id: ObjectId) -> Result<()> {
        let catalog = self.catalog();
        // Those users may be waiting for a partition that this transaction has closed already.
        if catalog.ancestors_of(id).next().is_none()
            || self.session.has_closed_relative(&self.transaction, id)
        {
            return Ok(());
        }
        for parent in catalog
            .ancestors_of(id)
            .filter(|it| !self.session.has_to_itself(&self.transaction, it.id))
        {
            self.session.outwait(&self.transaction, parent.id.table_lock()).await?;
        }
        self.session.outwait_long_users(&self.transaction, id).await
    }

    /// For DROP TABLE. Closes the partitions among `names` in the order in which queries enter them.
    pub async fn close_dropped_partitions(&self, names: &[ast::Node]) -> Result<()> {
        let found = names
            .iter()
            .filter_map(|it| self.find(ast::ObjectType::ObjectTable, it.node.as_ref()?).ok());
        let allowed = found.filter(|&found| self.require_dropper(found).is_ok());
        let (catalog, all) = (self.catalog(), BTreeSet::from_iter(allowed.map(|found| found.id)));
        // One that goes with its parent is closed after that.
        let leaves_parent = |id: &ObjectId| {
            catalog.ancestors_of(*id).next().is_some()
                && catalog.ancestors_of(*id).all(|it| !all.contains(&it.id))
        };
        let partitions = Vec::from_iter(all.iter().copied().filter(leaves_parent));
        for &id in &partitions {
            self.outwait_users_of_partition(id).await?;
        }
        for &id in &partitions {
            self.session.close(&self.transaction, id).await?;
        }
        Ok(())
    }

    pub async fn lock_tables(&mut self, statement: &ast::LockStmt, is_alone: bool) -> Result<()> {
        const ACCESS_SHARE: i32 = 1;
        const ROW_SHARE: i32 = 2;
        const ROW_EXCLUSIVE: i32 = 3;
        const SHARE_UPDATE_EXCLUSIVE: i32 = 4;
        const SHARE: i32 = 5;
        const SHARE_ROW_EXCLUSIVE: i32 = 6;
        const EXCLUSIVE: i32 = 7;
        if is_alone {
            bail!(NO_ACTIVE_SQL_TRANSACTION, "LOCK TABLE can only be used in transaction blocks");
        }
        let writing = Privileges::UPDATE | Privileges::DELETE | Privileges::TRUNCATE;
        let (excluded, enough) = match statement.mode {
            ACCESS_SHARE => (None, Privileges::SELECT),
            ROW_SHARE | ROW_EXCLUSIVE => (None, writing | Privileges::INSERT),
            SHARE_UPDATE_EXCLUSIVE => (Some(Excluded::OtherDdl), writing),
            SHARE | SHARE_ROW_EXCLUSIVE => (Some(Excluded::Writers), writing),
            EXCLUSIVE => (Some(Excluded::RowLockers), writing),
            _ => (Some(Excluded::Everyone), writing),
        };
        if statement.mode == ACCESS_SHARE {
            self.session.rely_on_shown();
        }
        let waits = !statement.nowait;
        for relation in each!(statement.relations, RangeVar) {
            let (name, mut locked) = (NodeEnum::RangeVar(relation.clone()), Vec::new());
            loop {
                let id = self.find(ANY_RELATION, &name)?.id;
                // While it waits, the name may pass to another table, and that may get other relatives.
                let family = if relation.inh { self.family_of(id) } else { vec![id] };
                if std::mem::replace(&mut locked, family) == locked {
                    break;
                }
                refuse(self.catalog().view(id).is_some(), "LOCK TABLE of a view")?;
                self.plain_table(id)?;
                if !self.catalog().privileges(self.role, self.table(id)?.id).intersects(enough) {
                    return Err(self.catalog().permission_denied(id));
                }
                for &each in &locked {
                    if let Some(excluded) = excluded {
                        self.session.lock_alone(&self.transaction, each, excluded, waits).await?;
                        continue;
                    }
                    let row_use = match statement.mode {
                        ROW_SHARE => RowUse::Lock,
                        ROW_EXCLUSIVE => RowUse::Write,
                        _ => RowUse::Read,
                    };
                    for lock in row_use.table_locks(each) {
                        self.transaction
                            .hold_table_lock(lock, TableLockMode::Shared, waits)
                            .await?;
                    }
                }
                self.session.current().await?;
            }
        }
        Ok(())
    }

    /// A table, and its partitions or those that inherit from it, at any depth.
    fn family_of(&self, id: ObjectId) -> Vec<ObjectId> {
        let (catalog, mut family, mut next) = (self.catalog(), vec![id], 0);
        while let Some(&id) = family.get(next) {
            let children = catalog.table(id).into_iter().flat_map(|it| catalog.children_of(it));
            family.extend(children.chain(catalog.partitions_of(id)).map(|below| below.id));
            next += 1;
        }
        family
    }
}
