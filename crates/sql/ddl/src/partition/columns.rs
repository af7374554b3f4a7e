//! Keeping a partition's columns the same as its parent's, position by position.

use tidepool_catalog::{Column, ColumnDefault, IndexSource, ObjectId, Table};
use tidepool_query::ast::AlterTableType::*;
use tidepool_query::{NodeEnum, ast};
use tidepool_types::{Result, bail};

use crate::bulk::Conversion;
use crate::context::Ddl;
use crate::syntax::{inner, refuse, strings};

impl Ddl<'_> {
    /// For a table that is to be attached. If it differs from its parent only in which columns have
    /// been dropped, it is rewritten with the parent's positions.
    pub(super) async fn align_columns(
        &mut self,
        parent: &Table,
        id: ObjectId,
        below: &[ObjectId],
    ) -> Result<()> {
        let table = self.table(id)?;
        check_columns(parent, &table)?;
        let places = |table: &Table| -> Vec<Option<String>> {
            table.columns.iter().map(|it| (!it.dropped).then(|| it.name.clone())).collect()
        };
        if places(parent) == places(&table) {
            return Ok(());
        }
        refuse(
            !places(parent).into_iter().flatten().eq(places(&table).into_iter().flatten()),
            "attaching a table whose columns are in another order than its parent's",
        )?;
        self.follow().await?;
        for &each in below.iter().chain([&id]) {
            self.rearrange(each, parent).await?;
        }
        // The columns have other positions, but the same names in the same order.
        self.followed = self.session.step_count();
        Ok(())
    }

    async fn rearrange(&mut self, id: ObjectId, model: &Table) -> Result<()> {
        let (catalog, old) = (self.catalog(), self.table(id)?);
        let is_named = catalog.references_to(id).next().is_some()
            || catalog.sequences_owned_by(id).next().is_some()
            || catalog.queries().any(|view| view.depends_on.contains(&id));
        refuse(
            is_named,
            "attaching a table that others depend on, after it or its parent has dropped a column,",
        )?;
        let source =
            |it: &Column| old.column_named(&it.name).filter(|_| !it.dropped).map(|it| it.0);
        let sources: Vec<Option<u16>> = model.columns.iter().map(source).collect();
        let mut table = Table::clone(&old);
        table.columns = (model.columns.iter().zip(&sources))
            .map(|(column, source)| source.map_or(column, |at| old.column(at)).clone())
            .collect();
        let numbering = tidepool_catalog::numbering_of(&old.columns) + 1;
        table.columns.iter_mut().for_each(|column| column.numbering = numbering);
        for position in positions_mut(&mut table) {
            let moved = sources.iter().position(|source| *source == Some(*position));
            *position = moved.expect("definitions name only live columns") as u16;
        }
        self.rewrite(&old, table, Conversion::Rearranged(sources)).await
    }

    /// Gives a partition the columns that have just been added to its parent.
    pub(super) async fn inherit_columns(&mut self, parent: &Table, id: ObjectId) -> Result<()> {
        let known = self.table(id)?.columns.len();
        for (position, column) in (0..).zip(&parent.columns).skip(known) {
            if let Some(ColumnDefault::Identity { .. }) = column.default {
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "cannot recursively add identity column to table that has child tables"
                );
            }
            let old = self.table(id)?;
            let mut table = Table::clone(&old);
            table.columns.push(Column { not_null: false, grants: Vec::new(), ..column.clone() });
            self.fill_new_column(&old, table).await?;
            if column.not_null {
                self.set_not_null(id, position).await?;
            }
        }
        Ok(())
    }

    /// Fails if the command would make a partition differ from its parent in a way that it may not.
    pub fn check_partition_command(
        &self,
        table: &Table,
        command: &ast::AlterTableCmd,
        is_only: bool,
    ) -> Result<()> {
        let (catalog, name) = (self.catalog(), command.name.as_str());
        let parent = catalog.ancestors_of(table.id).next();
        let position = table.column_named(name).map(|column| column.0);
        let is_key = |it: &Table| {
            it.partitioning.as_ref().zip(position).is_some_and(|(key, at)| key.reads.contains(&at))
        };
        let below = catalog.descendants_of(table.id);
        let keyed = below.iter().map(|it| &***it).chain([table]).find(|it| is_key(it));
        let verb = if command.subtype() == AtDropColumn { "drop" } else { "alter" };
        let leaves_out = is_only && !below.is_empty();
        let is_nullable_below = |name: &str| {
            below.iter().any(|it| it.column_named(name).is_some_and(|it| !it.1.not_null))
        };
        let is_partial = match (command.subtype(), inner(&command.def)) {
            (AtSetNotNull, _) => is_nullable_below(name),
            (AtAddConstraint, Some(NodeEnum::Constraint(added))) => match added.contype() {
                ast::ConstrType::ConstrCheck => true,
                ast::ConstrType::ConstrPrimary => {
                    strings(&added.keys).into_iter().any(is_nullable_below)
                }
                ast::ConstrType::ConstrForeign if table.partitioning.is_some() && is_only => {
                    bail!(
                        WRONG_OBJECT_TYPE,
                        "cannot use ONLY for foreign key on partitioned table \"{}\"",
                        table.name
                    )
                }
                _ => false,
            },
            (AtAlterConstraint, Some(NodeEnum::AtalterConstraint(change))) => {
                let is_copy = (table.foreign_keys.iter())
                    .any(|key| key.name == change.conname && table.origin_of(key.id).is_some());
                refuse(is_copy, "altering a partition's copy of a constraint")?;
                false
            }
            _ => false,
        };
        if leaves_out && is_partial {
            bail!(INVALID_TABLE_DEFINITION, "constraint must be added to child tables too");
        }
        refuse(leaves_out && command.subtype() == AtDropExpression, "DROP EXPRESSION with ONLY")?;
        refuse(
            command.subtype() == AtDropExpression
                && below.iter().any(|it| it.partitioning.is_some()),
            "DROP EXPRESSION on a table with subpartitions",
        )?;
        match (command.subtype(), parent, keyed) {
            (AtDropExpression, Some(parent), _)
                if position.is_some_and(|at| {
                    matches!(parent.column(at).default, Some(ColumnDefault::Generated(_)))
                }) =>
            {
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "cannot drop generation expression from inherited column"
                )
            }
            (AtAddColumn, Some(_), _) => {
                bail!(WRONG_OBJECT_TYPE, "cannot add column to a partition")
            }
            (AtDropColumn | AtAlterColumnType, Some(_), _) if position.is_some() => {
                bail!(INVALID_TABLE_DEFINITION, "cannot {verb} inherited column \"{name}\"")
            }
            (AtDropColumn | AtAlterColumnType, _, Some(keyed)) => bail!(
                INVALID_TABLE_DEFINITION,
                "cannot {verb} column \"{name}\" because it is part of the partition key of relation \"{}\"",
                keyed.name
            ),
            (AtDropNotNull, Some(parent), _)
                if position.is_some_and(|at| parent.column(at).not_null) =>
            {
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "column \"{name}\" is marked NOT NULL in parent table"
                )
            }
            (AtDropConstraint, ..)
                if table
                    .constraint_names()
                    .any(|it| it.1 == name && table.origin_of(it.0).is_some()) =>
            {
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "cannot drop inherited constraint \"{name}\" of relation \"{}\"",
                    table.name
                )
            }
            // A key's copies go with it, in spite of ONLY.
            (AtDropConstraint, ..) if table.checks.iter().all(|it| it.name != name) => Ok(()),
            (
                AtAddColumn | AtDropColumn | AtAlterColumnType | AtDropConstraint | AtDropNotNull,
                ..,
            ) if leaves_out => {
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "cannot change only the partitioned table when partitions exist"
                )
            }
            _ => Ok(()),
        }
    }
}

fn check_columns(parent: &Table, table: &Table) -> Result<()> {
    let extra = table.live_columns().find(|(_, it)| parent.column_named(&it.name).is_none());
    if let Some((_, Column { name, .. })) = extra {
        let (table, parent) = (&table.name, &parent.name);
        bail!(
            DATATYPE_MISMATCH,
            "table \"{table}\" contains column \"{name}\" not found in parent \"{parent}\""
        );
    }
    for (_, wanted) in parent.live_columns() {
        let name = &wanted.name;
        let is_generated = |it: &Column| matches!(it.default, Some(ColumnDefault::Generated(_)));
        match table.column_named(name).map(|column| column.1) {
            None => bail!(DATATYPE_MISMATCH, "child table is missing column \"{name}\""),
            Some(own) if (&own.data_type, own.domain) != (&wanted.data_type, wanted.domain) => {
                bail!(
                    DATATYPE_MISMATCH,
                    "child table \"{}\" has different type for column \"{name}\"",
                    table.name
                )
            }
            Some(own) if wanted.not_null && !own.not_null => {
                bail!(DATATYPE_MISMATCH, "column \"{name}\" in child table must be marked NOT NULL")
            }
            Some(own) if is_generated(wanted) && own.default != wanted.default => {
                bail!(
                    DATATYPE_MISMATCH,
                    "column \"{name}\" in child table must be a generated column"
                )
            }
            Some(_) => {}
        }
    }
    Ok(())
}

/// Every mention of one of the table's own columns by its position.
fn positions_mut(table: &mut Table) -> Vec<&mut u16> {
    let (mut positions, mut parts) = (Vec::new(), Vec::new());
    for key in table.primary_key.iter_mut() {
        positions.extend(key.columns.iter_mut().chain(&mut key.included));
    }
    for index in &mut table.indexes {
        positions.extend(index.reads.iter_mut().chain(&mut index.included));
        parts.extend(&mut index.parts);
    }
    if let Some(partitioning) = &mut table.partitioning {
        positions.extend(&mut partitioning.reads);
        parts.extend(&mut partitioning.key);
    }
    positions.extend(parts.into_iter().filter_map(|part| match &mut part.source {
        IndexSource::Column(position) => Some(position),
        IndexSource::Expression(_) => None,
    }));
    let policies = table.policies.iter_mut().flat_map(|policy| &mut policy.reads);
    positions.extend(policies.filter(|it| it.0 == table.id).map(|it| &mut it.1));
    positions.extend(
        table
            .listings
            .iter_mut()
            .flat_map(|it| it.columns.iter_mut().flatten().chain(&mut it.reads)),
    );
    positions.extend(table.checks.iter_mut().flat_map(|check| &mut check.reads));
    positions.extend(table.foreign_keys.iter_mut().flat_map(|key| &mut key.columns));
    positions.extend(table.triggers.iter_mut().flat_map(|trigger| &mut trigger.update_columns));
    positions
}
