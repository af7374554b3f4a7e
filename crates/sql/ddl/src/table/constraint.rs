//! Adding and validating constraints: primary keys, UNIQUE, CHECK and foreign keys.

use tidepool_catalog::{
    Check, ColumnDefault, Deferrable, Excluded, ForeignKey, ObjectId, PrimaryKey, Privileges,
    ReferentialAction, Relation, Table,
};
use tidepool_query::ast::ConstrType;
use tidepool_query::{NodeEnum, Purpose, ast};
use tidepool_types::{Cast, CastContext, Result, SqlError, Type, Value, bail, sql_error};

use super::index::{check_key_type, index_over};
use super::positions_of;
use crate::bulk::{Conversion, Parents, TableRows};
use crate::context::{ANY_RELATION, Ddl, compose_name};
use crate::syntax::{self, inner, refuse, required};

impl Ddl<'_> {
    pub(super) async fn add_constraint(
        &mut self,
        id: ObjectId,
        written: &ast::Constraint,
    ) -> Result<()> {
        let (table, name) = (self.table(id)?, written.conname.as_str());
        if table.has_constraint(name) && written.contype() != ConstrType::ConstrUnique {
            return Err(duplicate_constraint(&table, name));
        }
        match written.contype() {
            ConstrType::ConstrCheck => {
                refuse(!written.is_enforced, "NOT ENFORCED")?;
                let expression = inner(&written.raw_expr);
                refuse(written.is_no_inherit, "NO INHERIT")?;
                self.add_check(id, name, required(&expression)?, !written.skip_validation).await
            }
            ConstrType::ConstrPrimary | ConstrType::ConstrUnique => {
                self.add_key(&table, written).await
            }
            ConstrType::ConstrForeign => self.add_foreign_key(id, written).await,
            ConstrType::ConstrNotnull => bail!(SYNTAX_ERROR, "syntax error at or near \"NOT\""),
            _ => self.add_exclusion(&table, written).await,
        }
    }

    async fn add_key(&mut self, table: &Table, written: &ast::Constraint) -> Result<()> {
        refuse(written.without_overlaps, "WITHOUT OVERLAPS")?;
        refuse(!["", "pg_default"].contains(&written.indexspace.as_str()), "a tablespace")?;
        refuse(
            table.partitioning.is_some() && !written.indexspace.is_empty(),
            "a tablespace for a partitioned index",
        )?;
        let options = syntax::storage_parameters(&written.options)?;
        let is_primary = written.contype() == ConstrType::ConstrPrimary;
        refuse(written.deferrable && is_primary, "a deferrable primary key")?;
        if !written.indexname.is_empty() {
            refuse(written.deferrable, "a deferrable constraint USING INDEX")?;
            return self
                .rearranging(async |ddl| ddl.promote_index(table, written, is_primary).await)
                .await;
        }
        let columns = positions_of(table, &written.keys, " named in key")?;
        if let Some(twice) = (1..columns.len()).find(|&at| columns[..at].contains(&columns[at])) {
            let (name, kind) = (
                &table.column(columns[twice]).name,
                if is_primary { "primary key" } else { "unique" },
            );
            bail!(DUPLICATE_COLUMN, "column \"{name}\" appears twice in {kind} constraint");
        }
        let included = positions_of(table, &written.including, " named in key")?;
        if is_primary {
            // The table's own tree includes every column.
            return self
                .add_primary_key(table.id, &written.conname, columns, included, options)
                .await;
        }
        let mut index = index_over(table, &columns)?;
        (index.name, index.included, index.options) = (written.conname.clone(), included, options);
        (index.unique, index.is_constraint, index.nulls_distinct) =
            (!written.deferrable, true, !written.nulls_not_distinct);
        index.deferrable = Deferrable::new(written.deferrable, written.initdeferred);
        self.add_index(table.id, index).await
    }

    /// ADD CONSTRAINT ... USING INDEX.
    async fn promote_index(
        &mut self,
        table: &Table,
        written: &ast::Constraint,
        is_primary: bool,
    ) -> Result<()> {
        refuse(table.partitioning.is_some(), "ADD CONSTRAINT USING INDEX on a partitioned table")?;
        let old_name = &written.indexname;
        let name = if written.conname.is_empty() { old_name } else { &written.conname };
        let Some(at) = table.indexes.iter().position(|index| index.name == *old_name) else {
            match self.catalog().relation_in(table.schema, old_name) {
                None => bail!(UNDEFINED_OBJECT, "index \"{old_name}\" does not exist"),
                Some(Relation::Index(owner, _)) if owner.id == table.id => bail!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "index \"{old_name}\" is already associated with a constraint"
                ),
                Some(Relation::Index(..)) => bail!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "index \"{old_name}\" does not belong to table \"{}\"",
                    table.name
                ),
                Some(_) => bail!(WRONG_OBJECT_TYPE, "\"{old_name}\" is not an index"),
            }
        };
        let index = &table.indexes[at];
        if index.is_constraint || !index.ready {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "index \"{old_name}\" is invalid or already associated with a constraint"
            );
        }
        let is_sorted_plainly = index.parts.iter().all(|part| {
            let has_options = part.collation.is_some() || part.operator_class.is_some();
            !part.descending && !part.nulls_first && !has_options
        });
        let Some(columns) = index
            .plain_columns()
            .filter(|_| index.unique && index.predicate.is_none() && is_sorted_plainly)
        else {
            bail!(WRONG_OBJECT_TYPE, "\"{old_name}\" is not a plain unique index");
        };
        if name != old_name {
            let action = "ALTER TABLE / ADD CONSTRAINT USING INDEX";
            self.notify(format!("{action} will rename index \"{old_name}\" to \"{name}\""));
        }
        let mut changed = table.clone();
        if is_primary {
            let is_referenced =
                self.catalog().references_to(table.id).any(|(_, key)| key.parent_index == index.id);
            refuse(is_referenced, "making a primary key of an index that a foreign key uses")?;
            changed.indexes.remove(at);
            self.session.put(changed);
            return self
                .add_primary_key(
                    table.id,
                    name,
                    columns,
                    index.included.clone(),
                    index.options.clone(),
                )
                .await;
        }
        if name != old_name {
            self.take_name(table.schema, name, false).await?;
        }
        (changed.indexes[at].name, changed.indexes[at].is_constraint) = (name.clone(), true);
        self.session.put(changed);
        Ok(())
    }

    /// Moves the rows to a tree keyed by these columns, so that they are found in one step.
    pub async fn add_primary_key(
        &mut self,
        id: ObjectId,
        name: &str,
        columns: Vec<u16>,
        included: Vec<u16>,
        options: Vec<String>,
    ) -> Result<()> {
        let old = self.table(id)?;
        if old.primary_key.is_some() {
            bail!(
                INVALID_TABLE_DEFINITION,
                "multiple primary keys for table \"{}\" are not allowed",
                old.name
            );
        }
        let mut table = Table::clone(&old);
        for &position in &columns {
            check_key_type(&old.column(position).data_type)?;
            table.columns[usize::from(position)].not_null = true;
        }
        let name = match name {
            "" => self.invent_name(&old, "", "pkey").await?,
            _ => self.take_name(old.schema, name, false).await.map(|_| name.to_owned())?,
        };
        table.primary_key = Some(PrimaryKey {
            id: self.session.new_id().await?,
            name,
            columns,
            included,
            options,
            comment: None,
        });
        self.rewrite(&old, table, Conversion::None).await
    }

    pub(super) async fn add_check(
        &mut self,
        id: ObjectId,
        name: &str,
        node: &NodeEnum,
        validate: bool,
    ) -> Result<()> {
        let table = self.table(id)?;
        let (_, expression) =
            self.admit_expression(&table, node, Purpose::Check, Some(&Type::Bool)).await?;
        self.add_stored_check(id, name, expression, validate).await
    }

    /// Whether a new table declares a check that it inherits. Each of `inherited` may be declared once.
    pub(super) async fn merges_check(
        &mut self,
        table: &Table,
        written: &ast::Constraint,
        inherited: &mut Vec<&Check>,
    ) -> Result<bool> {
        let is_plain = written.contype() == ConstrType::ConstrCheck
            && written.is_enforced
            && !written.is_no_inherit;
        let at = inherited.iter().position(|it| is_plain && it.name == written.conname);
        let (Some(at), Some(node)) = (at, inner(&written.raw_expr)) else { return Ok(false) };
        let (_, expression) =
            self.admit_expression(table, node, Purpose::Check, Some(&Type::Bool)).await?;
        let Check { name, expression: same, .. } = inherited.remove(at);
        if expression == *same {
            self.notify(format!("merging constraint \"{name}\" with inherited definition"));
        }
        Ok(expression == *same)
    }

    pub(super) async fn add_stored_check(
        &mut self,
        id: ObjectId,
        name: &str,
        expression: tidepool_catalog::StoredSql,
        validate: bool,
    ) -> Result<()> {
        let mut table = Table::clone(&*self.table(id)?);
        let reads = self.compile(&table, &expression, Purpose::Check, Some(&Type::Bool))?.reads();
        let middle = if let [only] = reads[..] { table.column(only).name.as_str() } else { "" };
        let name = self.constraint_name(&table, name, middle, "check");
        let check = Check {
            id: self.session.new_id().await?,
            name,
            expression,
            reads,
            validated: validate,
            comment: None,
        };
        if validate {
            self.validate_check(&table, &check).await?;
        }
        table.checks.push(check);
        table.checks.sort_by(|left, right| left.name.cmp(&right.name));
        self.session.put(table);
        Ok(())
    }

    pub async fn validate_check(&mut self, table: &Table, check: &Check) -> Result<()> {
        self.validate_rows(table, check, self.rows_of(table)).await
    }

    /// For one that was added NOT VALID. Writers may go on: they keep it already, so one snapshot decides.
    pub async fn validate_old_check(&mut self, table: &Table, check: &Check) -> Result<()> {
        let view = self.transaction.latest_view();
        self.validate_rows(table, check, TableRows::seen_by(self, &view, table)).await
    }

    /// The same for a foreign key.
    pub async fn validate_old_key(&mut self, table: &Table, key: &ForeignKey) -> Result<()> {
        self.rely_on_rows_of(key.parent).await?;
        self.audit_foreign_key(table, key).await?;
        let view = self.transaction.latest_view();
        view.snapshot().await?;
        // The snapshot may have a partition that is younger than those.
        self.rely_on_rows_of(key.parent).await?;
        let parents = Parents::new(table, key, self.table(key.parent)?);
        parents.read_all(self, TableRows::seen_by(self, &view, table), Some(&view)).await?;
        self.require_visible_parents(table, key).await
    }

    async fn validate_rows(
        &mut self,
        table: &Table,
        check: &Check,
        rows: crate::bulk::TableRows,
    ) -> Result<()> {
        self.confining(table.access.owner, async |ddl| ddl.try_on_rows(table, check, rows).await)
            .await
    }

    async fn try_on_rows(
        &mut self,
        table: &Table,
        check: &Check,
        mut rows: crate::bulk::TableRows,
    ) -> Result<()> {
        let test = self.compile_to_run(table, &check.expression, Purpose::Check, &Type::Bool)?;
        self.audit_columns(table, &crate::audit::columns_used(table, &test)).await?;
        while let Some((_, values)) = rows.next().await? {
            let outcome = match test.evaluate_now(values, self.host.context())? {
                Some(outcome) => outcome,
                None => test.evaluate(self.host, values).await?,
            };
            if outcome == Value::Bool(false) {
                return Err(crate::bulk::violated_by_some_row(table, &check.name));
            }
        }
        Ok(())
    }

    pub fn constraint_name(
        &self,
        table: &Table,
        given: &str,
        middle: &str,
        suffix: &str,
    ) -> String {
        let catalog = self.catalog();
        let is_taken = |name: &str| {
            catalog.tables().any(|other| other.schema == table.schema && other.has_constraint(name))
        };
        let mut invented = (0..).map(|attempt| compose_name(&table.name, middle, suffix, attempt));
        if given.is_empty() {
            invented.find(|name| !is_taken(name)).unwrap_or_default()
        } else {
            given.to_owned()
        }
    }

    async fn add_foreign_key(&mut self, id: ObjectId, written: &ast::Constraint) -> Result<()> {
        refuse(written.fk_with_period || written.pk_with_period, "a foreign key with a PERIOD")?;
        refuse(!written.fk_del_set_cols.is_empty(), "ON DELETE SET with a list of columns")?;
        refuse(!written.is_enforced, "NOT ENFORCED")?;
        let parent = NodeEnum::RangeVar(required(&written.pktable)?.clone());
        let may_reference =
            |ddl: &Self, found: crate::context::Found| match ddl.catalog().table(found.id) {
                Some(_)
                    if ddl
                        .catalog()
                        .privileges_on_any_column(ddl.role, found.id)
                        .contains(Privileges::REFERENCES) =>
                {
                    Ok(())
                }
                Some(_) => Err(ddl.catalog().permission_denied(found.id)),
                None => bail!(
                    WRONG_OBJECT_TYPE,
                    "referenced relation \"{}\" is not a table",
                    syntax::name_parts(&parent).join(".")
                ),
            };
        let found = self.lock_if(Excluded::Writers, ANY_RELATION, &parent, may_reference).await?;
        let parent = self.plain_table(found.id)?;
        let mut table = Table::clone(&*self.table(id)?);
        if table.is_temporary() != parent.is_temporary() {
            let kind = if table.is_temporary() { "temporary" } else { "permanent" };
            bail!(
                INVALID_TABLE_DEFINITION,
                "constraints on {kind} tables may reference only {kind} tables"
            );
        }
        refuse(
            parent.on_commit != table.on_commit,
            "a foreign key between tables with different ON COMMIT",
        )?;
        let place = " referenced in foreign key constraint";
        let columns = positions_of(&table, &written.fk_attrs, place)?;
        let (parent_index, parent_columns) =
            referenced_key(&parent, positions_of(&parent, &written.pk_attrs, place)?)?;
        if !self.catalog().is_index_complete(parent.id, parent_index) {
            bail!(
                INVALID_FOREIGN_KEY,
                "there is no unique constraint matching given keys for referenced table \"{}\"",
                parent.name
            );
        }
        for &position in &parent_columns {
            self.catalog().require_on_column(
                self.role,
                &parent,
                position,
                Privileges::REFERENCES,
            )?;
        }
        if columns.len() != parent_columns.len() {
            bail!(
                INVALID_FOREIGN_KEY,
                "number of referencing and referenced columns for foreign key disagree"
            );
        }
        let key = ForeignKey {
            id: self.session.new_id().await?,
            name: self.constraint_name(
                &table,
                &written.conname,
                &syntax::strings(&written.fk_attrs).join("_"),
                "fkey",
            ),
            columns,
            parent: parent.id,
            parent_columns,
            parent_index,
            on_delete: action(&written.fk_del_action),
            on_update: action(&written.fk_upd_action),
            match_full: written.fk_matchtype == "f",
            deferrable: written.deferrable,
            initially_deferred: written.initdeferred,
            validated: !written.skip_validation,
            comment: None,
        };
        check_types(&table, &key, &parent)?;
        self.refuse_if_ignoring_keys(id)?;
        self.refuse_if_ignoring_keys(parent.id)?;
        if key.validated {
            self.validate_foreign_key(&table, &key).await?;
            self.require_visible_parents(&table, &key).await?;
        }
        table.foreign_keys.push(key);
        self.session.put(table);
        Ok(())
    }

    /// Keeps the parent's writers out, in place of locking every parent row.
    pub async fn validate_foreign_key(&mut self, table: &Table, key: &ForeignKey) -> Result<()> {
        let is_empty = |&at: &u16| self.value_in_all_rows(table, at) == Some(Value::Null);
        let mut columns = key.columns.iter();
        if if key.match_full { columns.all(is_empty) } else { columns.any(is_empty) } {
            return Ok(());
        }
        let parents =
            Parents::new(table, key, self.lock_table(key.parent, Excluded::Writers).await?);
        self.audit_foreign_key(table, key).await?;
        parents.read_all(self, self.rows_of(table), None).await
    }

    pub async fn set_constraints(&mut self, statement: &ast::ConstraintsSetStmt) -> Result<()> {
        let mut keys = if statement.constraints.is_empty() { vec![None] } else { Vec::new() };
        let catalog = self.catalog();
        for written in syntax::each!(statement.constraints, RangeVar) {
            let syntax::Name { schema, name } = syntax::Name::of_relation(written)?;
            let holders = |schema| {
                catalog.tables().filter(move |table| {
                    table.schema == schema
                        && (table.has_constraint(name)
                            || table.triggers.iter().any(|it| it.is_constraint && it.name == name))
                })
            };
            let Some(schema) = catalog
                .schemas_to_search(&self.path, schema)
                .into_iter()
                .find(|&schema| holders(schema).next().is_some())
            else {
                bail!(UNDEFINED_OBJECT, "constraint \"{name}\" does not exist");
            };
            for table in holders(schema) {
                let deferrable =
                    (table.foreign_keys.iter().map(|it| (&it.name, it.id, it.deferrability())))
                        .chain(table.indexes.iter().map(|it| (&it.name, it.id, it.deferrable)))
                        .chain(table.triggers.iter().map(|it| (&it.name, it.id, it.deferrable)));
                match deferrable.into_iter().find(|it| it.0 == name && it.2.is_some()) {
                    Some((_, id, _)) => {
                        // The partitions' copies follow, whatever their names.
                        let mut holders = vec![(table.id, id)];
                        while let Some((holder, id)) = holders.pop() {
                            keys.push(Some(id));
                            holders.extend(
                                catalog
                                    .partitions_of(holder)
                                    .filter_map(|it| Some((it.id, it.heir_of(id)?))),
                            );
                        }
                    }
                    None if statement.deferred => {
                        bail!(WRONG_OBJECT_TYPE, "constraint \"{name}\" is not deferrable")
                    }
                    None => {}
                }
            }
        }
        keys.into_iter().for_each(|key| self.session.set_deferred(key, statement.deferred));
        if !statement.deferred {
            tidepool_query::work_off_deferred(self.host, false).await?;
        }
        Ok(())
    }

    /// Checks the foreign keys at either end of which a column has changed its type.
    pub(super) async fn recheck_foreign_keys(
        &mut self,
        id: ObjectId,
        position: u16,
        has_new_values: bool,
    ) -> Result<()> {
        let (catalog, table) = (self.catalog(), self.table(id)?);
        let own = table
            .foreign_keys
            .iter()
            .filter(|key| key.columns.contains(&position))
            .map(|key| (&table, key));
        let others =
            catalog.references_to(id).filter(|(_, key)| key.parent_columns.contains(&position));
        for (child, key) in own.chain(others) {
            let child = self.close_table(child.id).await?;
            check_types(&child, key, &*self.close_table(key.parent).await?)?;
            if has_new_values && key.validated {
                self.validate_foreign_key(&child, key).await?;
            }
        }
        Ok(())
    }
}

pub fn duplicate_constraint(table: &Table, name: &str) -> SqlError {
    sql_error!(
        DUPLICATE_OBJECT,
        "constraint \"{name}\" for relation \"{}\" already exists",
        table.name
    )
}

/// The primary key or unique index over `columns`, which default to the primary key's.
fn referenced_key(parent: &Table, columns: Vec<u16>) -> Result<(ObjectId, Vec<u16>)> {
    let name = &parent.name;
    let primary = parent.primary_key.iter().map(|key| (key.id, key.columns.clone()));
    if columns.is_empty() {
        let missing = || {
            sql_error!(UNDEFINED_OBJECT, "there is no primary key for referenced table \"{name}\"")
        };
        return primary.into_iter().next().ok_or_else(missing);
    }
    let unique = parent
        .indexes
        .iter()
        .filter(|index| index.unique && index.ready && index.predicate.is_none());
    let mut keys = primary.chain(
        unique
            .clone()
            .filter(|it| !it.ignores_a_class())
            .filter_map(|index| Some((index.id, index.plain_columns()?))),
    );
    let is_over_columns = |key: &[u16]| {
        key.len() == columns.len() && key.iter().all(|column| columns.contains(column))
    };
    match keys.find(|(_, key)| is_over_columns(key)) {
        Some((id, _)) => Ok((id, columns)),
        None if let Some(index) = unique
            .clone()
            .find(|it| it.written_columns(parent).is_some_and(|key| is_over_columns(&key))) =>
        {
            Err(super::index::no_key_for_references(index))
        }
        None if parent
            .indexes
            .iter()
            .any(|it| it.deferrable.is_some() && is_over_columns(&it.reads)) =>
        {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot use a deferrable unique constraint for referenced table \"{name}\""
            )
        }
        None => bail!(
            INVALID_FOREIGN_KEY,
            "there is no unique constraint matching given keys for referenced table \"{name}\""
        ),
    }
}

/// A child's values are used in the parent's keys as they are, and the other way round.
fn check_types(child: &Table, key: &ForeignKey, parent: &Table) -> Result<()> {
    let is_text = |of: &Type| matches!(of, Type::Text | Type::Varchar(_));
    let writes_child =
        |action| !matches!(action, ReferentialAction::NoAction | ReferentialAction::Restrict);
    for (&own, &other) in key.columns.iter().zip(&key.parent_columns) {
        let (own, other) = (child.column(own), parent.column(other));
        let is_set = writes_child(key.on_update)
            || (writes_child(key.on_delete) && key.on_delete != ReferentialAction::Cascade);
        if is_set && matches!(own.default, Some(ColumnDefault::Generated(_))) {
            bail!(
                SYNTAX_ERROR,
                "invalid action for foreign key constraint containing generated column"
            );
        }
        let (from, to) = (&own.data_type, &other.data_type);
        if from.same_as(to)
            || (from.is_integer() && to.is_integer())
            || (is_text(from) && is_text(to))
        {
            continue;
        }
        refuse(
            Cast::find(from, to, CastContext::Implicit).is_some(),
            format_args!("a foreign key from {from} to {to}"),
        )?;
        let detail = format!(
            "Key columns \"{}\" and \"{}\" are of incompatible types: {from} and {to}.",
            own.name, other.name
        );
        return Err(sql_error!(
            DATATYPE_MISMATCH,
            "foreign key constraint \"{}\" cannot be implemented",
            key.name
        )
        .with_detail(detail));
    }
    Ok(())
}

fn action(code: &str) -> ReferentialAction {
    match code {
        "r" => ReferentialAction::Restrict,
        "c" => ReferentialAction::Cascade,
        "n" => ReferentialAction::SetNull,
        "d" => ReferentialAction::SetDefault,
        _ => ReferentialAction::NoAction,
    }
}
