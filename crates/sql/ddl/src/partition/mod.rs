//! PARTITION BY, PARTITION OF, ATTACH and DETACH.
//!
//! Creating a partition is creating a table with its parent's columns, and attaching it. Attaching
//! closes only the parent's *definition*, so the parent's readers and writers go on. It also counts
//! the attachment there, by which a statement can tell that its snapshot has a partition which its
//! plan lacks. If there is a default partition, the new one takes keys from it, and its users must wait.
//! Detaching closes only the parent's definition too, and the partition itself.

mod bounds;
mod columns;
mod members;

use std::sync::Arc;

use tidepool_catalog::{
    ColumnDefault, Excluded, ObjectId, OnCommit, Partition, PartitionBound, PartitionMap, Table,
};
use tidepool_query::{NodeEnum, TableLayout, ast};
use tidepool_types::{Result, SqlError, bail, sql_error};

use crate::bulk::Parents;
use crate::context::Found;
use crate::context::{ANY_RELATION, Ddl};
use crate::syntax::{refuse, required};

impl Ddl<'_> {
    /// The table of PARTITION OF, whose definition is then closed.
    pub async fn close_parent(&self, name: &NodeEnum) -> Result<Arc<Table>> {
        self.table(
            self.lock_if(Excluded::OtherDdl, ANY_RELATION, name, Ddl::require_owner).await?.id,
        )
    }

    /// Locks a table's own partitions, as far as [`Self::excluded`] says. One may be dropped while this waits.
    pub async fn close_partitions(&self, id: ObjectId) -> Result<Vec<ObjectId>> {
        let listed = || Vec::from_iter(self.catalog().partitions_of(id).map(|table| table.id));
        for partition in listed() {
            self.session.lock(&self.transaction, partition, self.excluded).await?;
        }
        Ok(listed())
    }

    /// Closes the partitions at every level below a table. Each comes before its own.
    pub async fn close_descendants(&self, id: ObjectId) -> Result<Vec<ObjectId>> {
        let (mut found, mut next) = (self.close_partitions(id).await?, 0);
        while let Some(&partition) = found.get(next) {
            found.extend(self.close_partitions(partition).await?);
            next += 1;
        }
        Ok(found)
    }

    /// For a change to a table's columns or constraints, which is made in its partitions too.
    pub fn require_owner_of_descendants(&self, id: ObjectId) -> Result<()> {
        let catalog = self.catalog();
        let mut below = catalog.descendants_of(id).into_iter();
        below.try_for_each(|table| self.require_owner(Found { id: table.id, holder: table.id }))
    }

    /// Gives a new table, which has no columns yet, those of its parent.
    pub fn take_columns_of(&self, id: ObjectId, parent: &Table) -> Result<()> {
        let mut table = Table::clone(&*self.table(id)?);
        table.columns = parent.columns.clone();
        for column in &mut table.columns {
            (column.comment, column.grants) = Default::default();
            column.default.take_if(|default| matches!(default, ColumnDefault::Identity { .. }));
        }
        self.session.put(table);
        Ok(())
    }

    /// ALTER TABLE ... ATTACH PARTITION.
    pub async fn attach_named(
        &mut self,
        parent: ObjectId,
        command: &ast::PartitionCmd,
    ) -> Result<()> {
        let name = NodeEnum::RangeVar(required(&command.name)?.clone());
        let found =
            self.lock_if(Excluded::Everyone, ANY_RELATION, &name, Ddl::require_owner).await?;
        let id = self.plain_table(found.id)?.id;
        self.attach(&*self.model(parent, |_| {}).await?, id, required(&command.bound)?).await
    }

    /// Makes a table, whose table lock is closed, a partition.
    pub async fn attach(
        &mut self,
        parent: &Table,
        id: ObjectId,
        written: &ast::PartitionBoundSpec,
    ) -> Result<()> {
        let Some(partitioning) = &parent.partitioning else {
            bail!(INVALID_OBJECT_DEFINITION, "table \"{}\" is not partitioned", parent.name);
        };
        let bound = self.partition_bound(partitioning, written).await?;
        let table = self.table(id)?;
        self.check_attachable(parent, &table)?;
        let map = PartitionMap::new(partitioning, self.catalog().partitions_of(parent.id));
        if let Some(rival) = map.rival_of(&table.name, &bound)? {
            let (name, rival) = (&table.name, self.table(rival)?);
            let clash = match bound {
                PartitionBound::Default => "conflicts with existing default",
                _ => "would overlap",
            };
            bail!(
                INVALID_OBJECT_DEFINITION,
                "partition \"{name}\" {clash} partition \"{}\"",
                rival.name
            );
        }
        let below = self.close_descendants(id).await?;
        if !parent.foreign_keys.is_empty()
            || self.catalog().references_into(parent.id).next().is_some()
        {
            self.refuse_if_ignoring_keys(id)?;
        }
        self.align_columns(parent, id, &below).await?;
        let inherited = self.inherit_all(parent, id).await?;

        let mut table = Table::clone(&*self.table(id)?);
        table.partition = Some(Partition { parent: parent.id, bound, inherited });
        self.session.put(table);
        let mut counted = Table::clone(&*self.table(parent.id)?);
        counted.attachments += 1;
        self.session.put(counted);
        if let Some(stray) = self.find_stray(id, below, TableLayout::proves_bounds).await? {
            return Err(violated("partition constraint of relation", &stray));
        }
        if let Some(default) = map.default_partition()
            && let catalog = self.session.close(&self.transaction, default).await?
            && catalog.table(default).is_some()
        {
            let below = self.close_descendants(default).await?;
            let newcomer = self.table(id)?;
            let is_proved = |layout: &TableLayout| layout.proves_outside(&newcomer);
            if let Some(stray) = self.find_stray(default, below, is_proved).await? {
                return Err(violated("updated partition constraint for default partition", &stray));
            }
        }
        Ok(())
    }

    fn check_attachable(&self, parent: &Table, table: &Table) -> Result<()> {
        if table.partition.is_some() {
            bail!(WRONG_OBJECT_TYPE, "\"{}\" is already a partition", table.name);
        }
        if table.inherits.is_some() {
            bail!(WRONG_OBJECT_TYPE, "cannot attach inheritance child as partition");
        }
        if self.catalog().children_of(table).next().is_some() {
            bail!(WRONG_OBJECT_TYPE, "cannot attach inheritance parent as partition");
        }
        let catalog = self.catalog();
        let is_attached =
            |id| id == table.id || catalog.ancestors_of(id).any(|it| it.id == table.id);
        refuse(
            parent.foreign_keys.iter().any(|key| is_attached(key.parent)),
            "attaching a table that the parent's foreign key references",
        )?;
        if parent.id == table.id
            || self.catalog().ancestors_of(parent.id).any(|it| it.id == table.id)
        {
            bail!(DUPLICATE_TABLE, "circular inheritance not allowed");
        }
        if table.is_temporary() != parent.is_temporary() {
            let kind = |table: &Table| if table.is_temporary() { "temporary" } else { "permanent" };
            bail!(
                WRONG_OBJECT_TYPE,
                "cannot attach a {} relation as partition of {} relation \"{}\"",
                kind(table),
                kind(parent),
                parent.name
            );
        }
        refuse(table.on_commit != OnCommit::PreserveRows, "ON COMMIT for a partition")
    }

    /// A table, `top` or one `below` it, that has a row outside its bounds.
    async fn find_stray(
        &mut self,
        top: ObjectId,
        below: Vec<ObjectId>,
        is_proved: impl Fn(&TableLayout) -> bool,
    ) -> Result<Option<Arc<Table>>> {
        for id in below.into_iter().chain([top]) {
            let table = self.table(id)?;
            if table.partitioning.is_some()
                || self.session.is_blank_tree(&self.transaction, table.tree)
            {
                continue;
            }
            let all: Vec<u16> = table.live_columns().map(|column| column.0).collect();
            let layout = TableLayout::new(&self.environment(), &table, &all)?;
            if is_proved(&layout) {
                continue;
            }
            self.audit_columns(&table, &self.columns_of_bounds(&table)).await?;
            let mut rows = self.rows_of(&table);
            while let Some((_, values)) = rows.next().await? {
                if !layout.admits(self.host, values).await? {
                    return Ok(Some(table));
                }
            }
        }
        Ok(None)
    }

    /// The table keeps its rows, indexes and constraints, and loses its parent's triggers.
    pub async fn detach(&mut self, parent: ObjectId, command: &ast::PartitionCmd) -> Result<()> {
        let name = NodeEnum::RangeVar(required(&command.name)?.clone());
        let parent = self.table(parent)?;
        let Some(partitioning) = &parent.partitioning else {
            bail!(INVALID_OBJECT_DEFINITION, "table \"{}\" is not partitioned", parent.name);
        };
        if command.concurrent
            && PartitionMap::new(partitioning, self.catalog().partitions_of(parent.id))
                .default_partition()
                .is_some()
        {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot detach partitions concurrently when a default partition exists"
            );
        }
        let is_partition = |ddl: &Self, found: Found| {
            let (table, parent_name) = (ddl.table(found.id)?, &parent.name);
            if table.partition.as_ref().is_none_or(|it| it.parent != parent.id) {
                let name = &table.name;
                bail!(
                    UNDEFINED_TABLE,
                    "relation \"{name}\" is not a partition of relation \"{parent_name}\""
                );
            }
            Ok(())
        };
        let found = self.find(ANY_RELATION, &name)?;
        is_partition(self, found)?;
        self.outwait_users_of_partition(found.id).await?;
        let found = self.lock_if(Excluded::Everyone, ANY_RELATION, &name, is_partition).await?;
        let mut table = Table::clone(&*self.table(found.id)?);
        let partition = table.partition.take().expect("it was checked behind its table lock");
        let is_inherited = |id: &ObjectId| partition.inherited.iter().any(|it| it.own == *id);
        let mut lost = Vec::from_iter(table.triggers.iter().map(|it| it.id).filter(is_inherited));
        let (name, catalog) = (table.name.clone(), self.catalog());
        let leaving = catalog.descendants_of(table.id).into_iter().map(|it| &**it).chain([&table]);
        let leaving: Vec<_> = leaving.flat_map(Table::trees).collect();
        for (child, key) in catalog.references_into(parent.id) {
            let child = self.lock_table(child.id, Excluded::Writers).await?;
            let parents = Parents::new(&child, key, self.table(key.parent)?);
            self.audit_foreign_key(&child, key).await?;
            parents.refuse_any_in(self, self.rows_of(&child), &leaving).await.map_err(
                |mut error| {
                    if error.constraint.is_some() {
                        error.message = format!(
                            "removing partition \"{name}\" violates foreign key constraint \"{}\"",
                            key.name
                        );
                    }
                    error
                },
            )?;
        }
        // As in PostgreSQL, a deferred call goes with its trigger.
        self.session.put(table);
        for id in
            [found.id].into_iter().chain(catalog.descendants_of(found.id).iter().map(|it| it.id))
        {
            let (table, mut rest) = (self.table(id)?, self.object(id)?);
            let is_lost = |it: &ObjectId| {
                lost.contains(it) || table.origin_of(*it).is_some_and(|from| lost.contains(&from))
            };
            for trigger in Vec::from_iter(table.triggers.iter().map(|it| it.id).filter(is_lost)) {
                rest = crate::drop::Part::Member(id, trigger).taken_from(&rest)?.unwrap_or(rest);
                lost.push(trigger);
            }
            self.session.put(rest);
        }
        Ok(())
    }
}

fn violated(what: &str, table: &Table) -> SqlError {
    let verb = if what.starts_with("updated") { "would be" } else { "is" };
    sql_error!(CHECK_VIOLATION, "{what} \"{}\" {verb} violated by some row", table.name)
}
