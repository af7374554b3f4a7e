//! ALTER TABLE, which also serves for the common forms of ALTER INDEX, SEQUENCE and VIEW.

use tidepool_catalog::{Column, ColumnDefault, Enabled, ObjectId, ReplicaIdentity, Table};
use tidepool_query::ast::AlterTableType::{self, *};
use tidepool_query::{NodeEnum, ast};
use tidepool_types::{Result, SqlError, bail, sql_error};

use super::annotate::check_compression;
use super::position_of;
use crate::context::{ANY_RELATION, Ddl, Found};
use crate::drop::Part;
use crate::syntax::{self, cascades, each, inner, refuse, required};
use crate::trigger::pending_triggers;

impl Ddl<'_> {
    pub async fn alter_table(
        &mut self,
        statement: &ast::AlterTableStmt,
        is_alone: bool,
    ) -> Result<()> {
        if is_concurrent_detach(statement) && !is_alone {
            bail!(
                ACTIVE_SQL_TRANSACTION,
                "ALTER TABLE ... DETACH CONCURRENTLY cannot run inside a transaction block"
            );
        }
        refuse(statement.objtype() == ast::ObjectType::ObjectType, "changing a composite type")?;
        let kind = match statement.objtype() {
            ast::ObjectType::ObjectTable => ANY_RELATION,
            kind => kind,
        };
        let name = NodeEnum::RangeVar(required(&statement.relation)?.clone());
        let found = self.close_named(kind, &name).await;
        let Some(found) = self.if_exists(statement.missing_ok, found)? else { return Ok(()) };
        // A view's options decide what its readers see.
        if self.catalog().view(found.id).is_some() {
            self.close(found.id).await?;
        }
        let mut commands: Vec<_> = each!(statement.cmds, AlterTableCmd).collect();
        commands.sort_by_key(|command| pass(command));
        if self.session.has_events_on(found.id) {
            return Err(pending_triggers("ALTER TABLE", self.catalog().name_of(found.id)));
        }
        let original = self.plain_table(found.id).ok();
        let is_only = !required(&statement.relation)?.inh;
        // The tables that a change to a column is made in, each as it was at first.
        let mut family = Vec::from_iter(original.clone());
        if let Some(table) = &original {
            // A check that is still owed would go with the partition's copy of its constraint.
            let drops = commands.iter().any(|it| it.subtype() == AtDropConstraint);
            for below in self.catalog().descendants_of(table.id) {
                if drops && self.session.has_deferred_on(below.id, |_| true) {
                    return Err(pending_triggers("ALTER TABLE", &below.name));
                }
            }
            for command in &commands {
                self.check_partition_command(table, command, is_only)?;
                self.check_inheritance_command(table, command, is_only)?;
            }
            if !is_only && commands.iter().any(|command| reaches_partitions(command)) {
                self.require_owner_of_descendants(table.id)?;
            }
            if commands.iter().any(|command| descends(command, is_only)) {
                for id in self.close_descendants(table.id).await? {
                    family.push(self.table(id)?);
                }
            }
        }
        for commands in commands.chunk_by(|left, right| pass(left) == pass(right)) {
            match &original {
                Some(_) if commands[0].subtype() == AtAlterColumnType => {
                    let changes = commands.iter().filter_map(|command| match inner(&command.def) {
                        Some(NodeEnum::ColumnDef(column)) => {
                            Some((command.name.as_str(), &**column))
                        }
                        _ => None,
                    });
                    let changes: Vec<_> = changes.collect();
                    let mut has_new_values = false;
                    for table in &family {
                        has_new_values |= self.change_types(table, &changes).await?;
                    }
                    // Only now do all the partitions have the new values.
                    for table in &family {
                        for (name, _) in &changes {
                            let position = position_of(&*self.table(table.id)?, name)?;
                            self.recheck_foreign_keys(table.id, position, has_new_values).await?;
                        }
                    }
                }
                _ => {
                    for command in commands {
                        let before = self.plain_table(found.id).ok();
                        self.alter(found, command).await?;
                        for table in family.iter().skip(1).filter(|_| descends(command, is_only)) {
                            self.alter(Found { id: table.id, holder: table.id }, command).await?;
                        }
                        if let Some(before) = before {
                            self.pass_down(&before, is_only).await?;
                        }
                        self.follow().await?;
                        if switches_triggers(command) && !is_only {
                            let name = Some(command.name.as_str()).filter(|it| !it.is_empty());
                            self.enable_copies(found.id, name).await?;
                            self.switch_keys_of_partitions(found.id, command.subtype())?;
                        }
                    }
                }
            }
        }
        Ok(())
    }

    async fn alter(&mut self, found: Found, command: &ast::AlterTableCmd) -> Result<()> {
        let (id, name) = (found.id, command.name.as_str());
        match (command.subtype(), inner(&command.def)) {
            (AtAttachPartition, Some(NodeEnum::PartitionCmd(command))) => {
                match id == found.holder {
                    true => self.rearranging(async |ddl| ddl.attach_named(id, command).await).await,
                    false => self.attach_index(id, found.holder, command).await,
                }
            }
            (AtDetachPartition, Some(NodeEnum::PartitionCmd(command))) => {
                self.detach(id, command).await
            }
            // An index belongs to whoever owns its table.
            (AtChangeOwner, _) if id != found.holder => Ok(()),
            (AtChangeOwner, _) => self.change_owner(id, required(&command.newowner)?).await,
            (action @ (AtSetRelOptions | AtResetRelOptions), Some(NodeEnum::List(list)))
                if let Some(view) = self.catalog().view(id) =>
            {
                let mut view = tidepool_catalog::View::clone(view);
                crate::view::set_options(&mut view, &list.items, action == AtResetRelOptions)?;
                self.put_view(view)
            }
            (action @ (AtSetRelOptions | AtResetRelOptions), Some(NodeEnum::List(list))) => {
                if action == AtResetRelOptions
                    && each!(list.items, DefElem).any(|it| it.arg.is_some())
                {
                    bail!(SYNTAX_ERROR, "RESET must not include values for parameters");
                }
                self.set_storage_parameters(found, &list.items, action == AtResetRelOptions)
            }
            (AtSetTableSpace, _) => refuse(name != "pg_default", "a tablespace"),
            (AtClusterOn | AtDropCluster | AtSetLogged | AtSetUnLogged | AtReplicaIdentity, _) => {
                self.annotate(found, command).await
            }
            (AtDropOids, _) => Ok(()),
            (
                AtEnableRowSecurity | AtDisableRowSecurity | AtForceRowSecurity
                | AtNoForceRowSecurity,
                _,
            ) => self.set_row_security(found.id, command.subtype()),
            (AtSetStatistics, _) if id != found.holder => {
                refuse(true, "SET STATISTICS on an index")
            }
            (AtColumnDefault, _) if self.catalog().view(id).is_some() => {
                refuse(true, "a default for a view's column")
            }
            _ if self.plain_table(id).is_err() => {
                let name = self.catalog().relation(id).map(|relation| relation.name().to_owned());
                bail!(
                    WRONG_OBJECT_TYPE,
                    "this ALTER action cannot be performed on relation \"{}\"",
                    name.unwrap_or_default()
                )
            }
            (AtAddColumn, Some(NodeEnum::ColumnDef(column))) => {
                self.add_column(id, column, command.missing_ok).await
            }

            (AtDropColumn, _) => match position_of(&*self.table(id)?, name) {
                Ok(position) => {
                    self.drop_parts(vec![Part::Column(id, position)], cascades(command.behavior()))
                        .await
                }
                Err(error) => self.fail_unless(command.missing_ok, error),
            },
            (AtAddConstraint, Some(NodeEnum::Constraint(constraint))) => {
                self.add_constraint(id, constraint).await
            }
            (AtDropConstraint, _) if self.session.has_deferred_on(id, |_| true) => {
                Err(pending_triggers("ALTER TABLE", &self.table(id)?.name))
            }
            (AtDropConstraint, _) => match constraint_named(&*self.table(id)?, name) {
                Ok(constraint) => {
                    self.drop_parts(
                        vec![Part::Member(id, constraint)],
                        cascades(command.behavior()),
                    )
                    .await
                }
                Err(error) => self.fail_unless(command.missing_ok, error),
            },
            (AtValidateConstraint, _) => self.validate_constraint(id, name).await,
            (AtAlterConstraint, Some(NodeEnum::AtalterConstraint(change))) => {
                self.alter_constraint(id, change)
            }
            (AtSetNotNull, _) => self.set_not_null(id, position_of(&*self.table(id)?, name)?).await,
            (AtEnableAlwaysTrig, _) => self.enable_triggers(id, Some(name), Enabled::Always),
            (AtEnableReplicaTrig, _) => self.enable_triggers(id, Some(name), Enabled::Replica),
            (AtEnableTrig, _) => self.enable_triggers(id, Some(name), Enabled::Origin),
            (AtDisableTrig, _) => self.enable_triggers(id, Some(name), Enabled::Never),
            (AtEnableTrigUser, _) => self.enable_triggers(id, None, Enabled::Origin),
            (AtDisableTrigUser, _) => self.enable_triggers(id, None, Enabled::Never),
            (action @ (AtEnableTrigAll | AtDisableTrigAll), _) => {
                let enables = action == AtEnableTrigAll;
                self.switch_foreign_keys(&*self.table(id)?, enables)?;
                self.enable_triggers(
                    id,
                    None,
                    if enables { Enabled::Origin } else { Enabled::Never },
                )
            }
            (AtSetCompression, Some(NodeEnum::String(method))) => {
                let table = self.table(id)?;
                check_compression(&method.sval, &table.column(position_of(&table, name)?).data_type)
            }
            (AtSetStatistics | AtSetOptions | AtResetOptions | AtSetStorage, _) => {
                position_of(&*self.table(id)?, name).map(drop)
            }
            (
                AtColumnDefault | AtDropNotNull | AtAddIdentity | AtSetIdentity | AtDropIdentity
                | AtDropExpression,
                _,
            ) => self.alter_column(id, command).await,
            (other, _) => Err(unsupported(other)),
        }
    }

    /// ENABLE or DISABLE TRIGGER ALL, for the keys at either end of which the table is.
    fn switch_foreign_keys(&self, table: &Table, enables: bool) -> Result<()> {
        let catalog = self.catalog();
        let has_keys =
            !table.foreign_keys.is_empty() || catalog.references_into(table.id).next().is_some();
        if has_keys && !catalog.is_superuser(self.role) {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied: a foreign key's trigger is a system trigger"
            );
        }
        let ignores_foreign_keys = has_keys && !enables;
        // Rails says this of every table, twice, whenever it loads fixtures.
        if ignores_foreign_keys != table.ignores_foreign_keys {
            self.session.put(Table { ignores_foreign_keys, ..table.clone() });
        }
        Ok(())
    }

    /// A table has one switch for all its keys. So a partition with keys of its own, which its
    /// parent's command is not about, goes on enforcing them all.
    fn switch_keys_of_partitions(&self, id: ObjectId, action: ast::AlterTableType) -> Result<()> {
        let catalog = self.catalog();
        let ancestors = || catalog.ancestors_of(id).map(|it| it.id).chain([id]);
        for table in catalog.descendants_of(id) {
            let has_own = table.foreign_keys.iter().any(|key| {
                let declaring = catalog.declaration_of(table, key.id).0.id;
                ancestors().all(|it| it != declaring)
            }) || (catalog.references_into(table.id))
                .any(|(_, key)| ancestors().all(|it| it != key.parent));
            match action {
                AtEnableTrigAll if table.ignores_foreign_keys => {
                    self.switch_foreign_keys(table, true)?
                }
                AtDisableTrigAll if !has_own => self.switch_foreign_keys(table, false)?,
                _ => {}
            }
        }
        Ok(())
    }

    /// Before a table and its partitions get another foreign key, at either end. In PostgreSQL that
    /// one would be enforced, while the others are not.
    pub fn refuse_if_ignoring_keys(&self, id: ObjectId) -> Result<()> {
        let catalog = self.catalog();
        let mut family = catalog.descendants_of(id).into_iter().chain(catalog.table(id));
        match family.find(|it| it.ignores_foreign_keys) {
            Some(table) => Err(SqlError::unsupported(format_args!(
                "a new foreign key while the triggers of \"{}\" are disabled",
                table.name
            ))
            .with_hint("Use ALTER TABLE ... ENABLE TRIGGER ALL first.")),
            None => Ok(()),
        }
    }

    fn set_storage_parameters(
        &self,
        found: Found,
        written: &[ast::Node],
        resets: bool,
    ) -> Result<()> {
        let mut table = Table::clone(&*self.table(found.holder)?);
        let index = table.indexes.iter_mut().find(|index| index.id == found.id);
        let options = match (index, &mut table.primary_key) {
            (Some(index), _) => &mut index.options,
            (_, Some(key)) if key.id == found.id => &mut key.options,
            _ => &mut table.options,
        };
        let is_written = |name| each!(written, DefElem).any(|option| option.defname == name);
        options.retain(|kept| !kept.split('=').take(1).map(str::to_owned).any(is_written));
        if !resets {
            options.extend(syntax::storage_parameters(written)?);
        }
        self.session.put(table);
        Ok(())
    }

    async fn alter_column(&mut self, id: ObjectId, command: &ast::AlterTableCmd) -> Result<()> {
        let mut table = Table::clone(&*self.table(id)?);
        let position = position_of(&table, &command.name)?;
        let mut column: Column = table.column(position).clone();
        let subject = format!("column \"{}\" of relation \"{}\"", column.name, table.name);
        match (command.subtype(), column.default.clone(), inner(&command.def)) {
            (AtColumnDefault | AtDropNotNull, Some(ColumnDefault::Identity { .. }), _) => {
                bail!(SYNTAX_ERROR, "{subject} is an identity column")
            }
            (AtColumnDefault, Some(ColumnDefault::Generated(_)), _) => {
                bail!(SYNTAX_ERROR, "{subject} is a generated column")
            }
            (AtColumnDefault, _, Some(node)) => {
                column.default = self.default_from(&table, position, node).await?
            }
            (AtColumnDefault, _, None)
            | (AtDropExpression, Some(ColumnDefault::Generated(_)), _) => {
                (column.default, column.is_virtual) = (None, false)
            }
            (AtDropExpression, ..) => {
                let error = sql_error!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "{subject} is not a stored generated column"
                );
                return self.fail_unless(command.missing_ok, error);
            }
            (AtDropNotNull, ..) if table.key_columns().contains(&position) => {
                bail!(INVALID_TABLE_DEFINITION, "column \"{}\" is in a primary key", column.name)
            }
            (AtDropNotNull, ..)
                if let ReplicaIdentity::Index(index) = table.annotations.replica_identity
                    && table.index(index).is_some_and(|it| it.reads.contains(&position)) =>
            {
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "column \"{}\" is in index used as replica identity",
                    column.name
                )
            }
            (AtDropNotNull, ..) => column.not_null = false,
            (AtAddIdentity, ..) if !column.not_null => {
                bail!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "{subject} must be declared NOT NULL before identity can be added"
                )
            }
            (AtAddIdentity, None, Some(NodeEnum::Constraint(identity))) => {
                column.default = Some(self.identity_from(&table, position, identity).await?);
            }
            (AtAddIdentity, ..) => {
                bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{subject} already has a default value")
            }
            (
                AtSetIdentity,
                Some(ColumnDefault::Identity { sequence, mut always }),
                Some(NodeEnum::List(options)),
            ) => {
                if let Some(option) =
                    each!(options.items, DefElem).find(|option| option.defname == "generated")
                {
                    always = syntax::option_integer(option)? == i64::from(b'a');
                }
                self.reconfigure_sequence(sequence, &options.items).await?;
                column.default = Some(ColumnDefault::Identity { sequence, always });
            }
            (AtDropIdentity, Some(ColumnDefault::Identity { sequence, .. }), _) => {
                self.close(sequence).await?;
                let own = Part::Default(id, position);
                if let Some(user) =
                    self.dependencies().users_of(sequence)?.into_iter().find(|it| *it != own)
                {
                    let catalog = self.catalog();
                    let (user, name) = (user.describe(&catalog), catalog.name_of(sequence));
                    bail!(
                        DEPENDENT_OBJECTS_STILL_EXIST,
                        "cannot drop sequence {name} because {user} depends on it"
                    );
                }
                self.session.remove(sequence);
                column.default = None;
            }
            _ => {
                let error = sql_error!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "{subject} is not an identity column"
                );
                return self.fail_unless(command.missing_ok, error);
            }
        }
        table.columns[usize::from(position)] = column;
        self.session.put(table);
        Ok(())
    }

    async fn validate_constraint(&mut self, id: ObjectId, name: &str) -> Result<()> {
        let old = self.table(id)?;
        constraint_named(&old, name)?;
        let mut table = Table::clone(&old);
        if let Some(check) = table.checks.iter_mut().find(|check| check.name == name) {
            if !std::mem::replace(&mut check.validated, true) {
                self.validate_old_check(&old, check).await?;
            }
        } else if let Some(key) = table.foreign_keys.iter_mut().find(|key| key.name == name) {
            if !std::mem::replace(&mut key.validated, true) {
                self.validate_old_key(&old, key).await?;
            }
        } else {
            bail!(
                WRONG_OBJECT_TYPE,
                "constraint \"{name}\" of relation \"{}\" is not a foreign key or check constraint",
                old.name
            );
        }
        self.session.put(table);
        Ok(())
    }

    fn alter_constraint(&mut self, id: ObjectId, change: &ast::AtAlterConstraint) -> Result<()> {
        refuse(
            change.alter_enforceability || change.alter_inheritability,
            "this form of ALTER CONSTRAINT",
        )?;
        let mut table = Table::clone(&*self.table(id)?);
        let constraint = constraint_named(&table, &change.conname)?;
        let Some(key) = table.foreign_keys.iter_mut().find(|key| key.id == constraint) else {
            bail!(
                WRONG_OBJECT_TYPE,
                "constraint \"{}\" of relation \"{}\" is not a foreign key constraint",
                change.conname,
                table.name
            );
        };
        (key.deferrable, key.initially_deferred) = (change.deferrable, change.initdeferred);
        self.session.put(table);
        Ok(())
    }
}

pub fn constraint_named(table: &Table, name: &str) -> Result<ObjectId> {
    match table.constraint_names().find(|constraint| constraint.1 == name) {
        Some((id, _)) => Ok(id),
        None => bail!(
            UNDEFINED_OBJECT,
            "constraint \"{name}\" of relation \"{}\" does not exist",
            table.name
        ),
    }
}

/// Whether the command is run on each partition too. Others reach them by [`Ddl::pass_down`].
fn descends(command: &ast::AlterTableCmd, is_only: bool) -> bool {
    match command.subtype() {
        AtAlterColumnType | AtSetNotNull | AtDropNotNull | AtDropExpression => true,
        AtColumnDefault => !is_only,
        _ => false,
    }
}

pub fn is_concurrent_detach(statement: &ast::AlterTableStmt) -> bool {
    each!(statement.cmds, AlterTableCmd)
        .any(|it| matches!(inner(&it.def), Some(NodeEnum::PartitionCmd(it)) if it.concurrent))
}

fn reaches_partitions(command: &ast::AlterTableCmd) -> bool {
    let is_listed =
        [AtAddColumn, AtDropColumn, AtAddConstraint, AtDropConstraint].contains(&command.subtype());
    // As in PostgreSQL, a foreign key is the parent's own affair.
    let adds_foreign_key = matches!(inner(&command.def), Some(NodeEnum::Constraint(it))
        if command.subtype() == AtAddConstraint && it.contype() == ast::ConstrType::ConstrForeign);
    is_listed && !adds_foreign_key || descends(command, false)
}

pub fn switches_triggers(command: &ast::AlterTableCmd) -> bool {
    matches!(
        command.subtype(),
        AtEnableTrig
            | AtEnableAlwaysTrig
            | AtEnableReplicaTrig
            | AtDisableTrig
            | AtEnableTrigAll
            | AtDisableTrigAll
            | AtEnableTrigUser
            | AtDisableTrigUser
    )
}

/// As in PostgreSQL, one statement's commands run by kind, and only then in the order written.
fn pass(command: &ast::AlterTableCmd) -> u8 {
    match command.subtype() {
        AtDropColumn | AtDropConstraint | AtDropNotNull | AtDropIdentity | AtDropExpression => 0,
        AtColumnDefault if command.def.is_none() => 0,
        AtAlterColumnType => 1,
        AtAddColumn => 2,
        AtSetNotNull => 3,
        AtAddConstraint if is_key(inner(&command.def)) => 4,
        AtAddConstraint | AtColumnDefault | AtAddIdentity => 5,
        _ => 6,
    }
}

fn is_key(constraint: Option<&NodeEnum>) -> bool {
    use ast::ConstrType::{ConstrPrimary, ConstrUnique};
    matches!(constraint, Some(NodeEnum::Constraint(it)) if matches!(it.contype(), ConstrPrimary | ConstrUnique))
}

fn unsupported(command: AlterTableType) -> SqlError {
    SqlError::unsupported(match command {
        AtDetachPartitionFinalize => "DETACH PARTITION FINALIZE",
        AtAddInherit | AtDropInherit => "table inheritance",
        _ => {
            return SqlError::unsupported(format_args!(
                "ALTER TABLE {}",
                command.as_str_name().trim_start_matches("AT_")
            ));
        }
    })
}
