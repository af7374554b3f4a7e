//! CREATE TABLE, with LIKE and AS.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidepool_catalog::{
    Catalog, Column, ColumnDefault, Grantable, Index, Object, ObjectId, OnCommit, Privileges, Table,
};
use tidepool_query::ast::ConstrType;
use tidepool_query::{
    Environment, Event, Execution, NodeEnum, Plan, TableLayout, TableWriter, ast,
};
use tidepool_types::{Result, Type, Value, bail};

use super::column::{check_column_type, constraints_of};
use crate::bulk::Loader;
use crate::context::Ddl;
use crate::syntax::{self, Name, each, inner, refuse, required, strings};

impl Ddl<'_> {
    pub async fn create_table(&mut self, statement: &ast::CreateStmt) -> Result<()> {
        let parent = statement.inh_relations.first().and_then(|name| name.node.as_ref());
        let (parent, inherited) =
            if statement.partbound.is_some() { (parent, None) } else { (None, parent) };
        refuse(statement.of_typename.is_some(), "a typed table")?;
        check_placement(&statement.access_method, &statement.tablespacename)?;
        if statement.partspec.is_some() && !statement.tablespacename.is_empty() {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "cannot specify default tablespace for partitioned relations"
            );
        }

        let Some(id) = self
            .new_table(
                &statement.relation,
                &statement.options,
                statement.oncommit(),
                statement.if_not_exists,
            )
            .await?
        else {
            return Ok(());
        };
        let parent = match parent {
            Some(name) => Some(self.model(self.close_parent(name).await?.id, |_| {}).await?),
            None => None,
        };
        if let Some(parent) = &parent {
            self.take_columns_of(id, parent)?;
        }
        if let Some(name) = inherited {
            self.inherit_from(id, name, statement).await?;
        }
        // A column's expressions and constraints may name columns that come after it.
        let mut constraints = Vec::new();
        let (mut models, mut required_columns, mut named) =
            (Vec::new(), Vec::new(), BTreeSet::new());
        for element in statement.table_elts.iter().filter_map(|element| element.node.as_ref()) {
            match element {
                NodeEnum::ColumnDef(column) => {
                    if parent.is_none() {
                        self.declare_column(id, column).await?;
                    } else if !named.insert(&column.colname) {
                        let name = &column.colname;
                        bail!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once");
                    }
                    let is_identity = each!(column.constraints, Constraint)
                        .any(|it| it.contype() == ast::ConstrType::ConstrIdentity);
                    refuse(parent.is_some() && is_identity, "an identity column of a partition")?;
                    constraints.extend(constraints_of(column)?);
                }
                // The `pg_dump` of PostgreSQL 18 writes this for a column that only the child makes NOT NULL.
                NodeEnum::Constraint(constraint)
                    if inherited.is_some() && constraint.contype() == ConstrType::ConstrNotnull =>
                {
                    refuse(constraint.is_no_inherit, "NO INHERIT")?;
                    required_columns.extend(strings(&constraint.keys));
                }
                NodeEnum::Constraint(constraint) => {
                    constraints.push(ast::Constraint::clone(constraint))
                }
                NodeEnum::TableLikeClause(like) => models.push(self.copy_columns(id, like).await?),
                _ => {}
            }
        }
        for column in each!(statement.table_elts, ColumnDef) {
            self.define_column(id, column).await?;
        }
        for name in required_columns {
            self.set_not_null(id, super::position_of(&*self.table(id)?, name)?).await?;
        }
        if let Some(written) = &statement.partspec {
            self.partition_by(id, written).await?;
        }
        if let Some((parent, bound)) = parent.zip(statement.partbound.as_ref()) {
            self.attach(&parent, id, bound).await?;
        }
        let before = self.table(id)?;
        constraints.sort_by_key(|constraint| constraint.contype() != ConstrType::ConstrPrimary);
        constraints.iter_mut().for_each(|constraint| constraint.skip_validation = false);
        // A foreign key may refer to a key that LIKE brings.
        let (foreign, own): (Vec<_>, Vec<_>) =
            constraints.iter().partition(|it| it.contype() == ConstrType::ConstrForeign);
        let mut inherited = Vec::from_iter(&before.checks);
        for constraint in own {
            if !self.repeats_key(id, constraint)?
                && !self.merges_check(&before, constraint, &mut inherited).await?
            {
                self.add_constraint(id, constraint).await?;
            }
        }
        for model in models {
            self.copy_constraints(id, model).await?;
        }
        for constraint in foreign {
            self.add_constraint(id, constraint).await?;
        }
        self.pass_down(&before, false).await
    }

    async fn new_table(
        &mut self,
        relation: &Option<ast::RangeVar>,
        options: &[ast::Node],
        on_commit: ast::OnCommitAction,
        is_excused: bool,
    ) -> Result<Option<ObjectId>> {
        let (options, unlogged) =
            (syntax::storage_parameters(options)?, required(relation)?.relpersistence == "u");
        let name = Name::of(relation)?;
        let schema = self.home_for(name).await?;
        if unlogged && schema == ObjectId::TEMPORARY_SCHEMA {
            bail!(
                INVALID_TABLE_DEFINITION,
                "only temporary relations may be created in temporary schemas"
            );
        }
        let on_commit = match on_commit {
            ast::OnCommitAction::OncommitNoop => OnCommit::PreserveRows,
            _ if schema != ObjectId::TEMPORARY_SCHEMA => {
                bail!(INVALID_TABLE_DEFINITION, "ON COMMIT can only be used on temporary tables")
            }
            ast::OnCommitAction::OncommitDrop => OnCommit::Drop,
            ast::OnCommitAction::OncommitDeleteRows => OnCommit::DeleteRows,
            _ => OnCommit::PreserveRows,
        };
        if !self.take_name(schema, name.name, is_excused).await? {
            return Ok(None);
        }
        let id = self.session.new_id().await?;
        let access = self.first_access(self.role, Grantable::Table, Some(schema)).await?;
        let table = Table::new(id, schema, name.name.to_owned(), self.session.new_tree()?, access);
        self.session.put(Table { on_commit, options, unlogged, ..table });
        Ok(Some(id))
    }

    pub async fn new_table_into(
        &mut self,
        into: &ast::IntoClause,
        is_excused: bool,
    ) -> Result<Option<ObjectId>> {
        check_placement(&into.access_method, &into.table_space_name)?;

        self.new_table(&into.rel, &into.options, into.on_commit(), is_excused).await
    }

    /// PostgreSQL folds a nameless UNIQUE into an earlier key of the statement that is just like it.
    fn repeats_key(&self, id: ObjectId, constraint: &ast::Constraint) -> Result<bool> {
        let table = self.table(id)?;
        let are_named = |columns: &[u16], names| {
            columns.iter().map(|&at| &table.column(at).name).eq(strings(names))
        };
        let is_same = |key: ObjectId, columns: &[u16], included: &[u16]| {
            table.origin_of(key).is_none()
                && are_named(columns, &constraint.keys)
                && are_named(included, &constraint.including)
        };
        let is_same_index = |it: &Index| {
            (it.unique && it.is_constraint && it.nulls_distinct)
                && it.plain_columns().is_some_and(|columns| is_same(it.id, &columns, &it.included))
        };
        let is_plain = constraint.conname.is_empty()
            && !constraint.nulls_not_distinct
            && !constraint.deferrable;
        Ok(constraint.contype() == ConstrType::ConstrUnique
            && is_plain
            && (table.primary_key.iter().any(|it| is_same(it.id, &it.columns, &it.included))
                || table.indexes.iter().any(is_same_index)))
    }

    async fn copy_columns(&mut self, id: ObjectId, like: &ast::TableLikeClause) -> Result<Model> {
        let source = self.enter_relation(&like.relation, false).await?;
        if source == id {
            bail!(UNDEFINED_TABLE, "relation \"{}\" does not exist", self.table(id)?.name);
        }
        self.catalog().require(self.role, source, Privileges::SELECT)?;
        self.rely_on(&[source]).await?;
        refuse(self.catalog().table(source).is_none(), "LIKE of anything but a table")?;
        let mut model = Model {
            source: self.model(source, |it| Model::trim(it, like.options)).await?,
            including: like.options,
            positions: Vec::new(),
        };
        for source in &model.source.columns {
            model.positions.push(self.table(id)?.columns.len() as u16);
            if source.dropped {
                continue;
            }
            let mut column = Column::new(source.name.clone(), source.data_type.clone());
            (column.not_null, column.domain) = (source.not_null, source.domain);
            (column.collation, column.is_virtual) = (source.collation, source.is_virtual);
            column.comment = source.comment.clone().filter(|_| model.includes(Model::COMMENTS));
            column.default =
                source.default.clone().filter(|it| model.includes(Model::option_for(it)));
            let (mut table, position) = self.append_column(id, column)?;
            if let Some(ColumnDefault::Identity { sequence: old, always }) =
                table.column(position).default
            {
                let sequence = self.create_owned_sequence(&table, position, &[]).await?;
                self.copy_sequence_options(old, sequence);
                table.columns[usize::from(position)].default =
                    Some(ColumnDefault::Identity { sequence, always });
            }
            self.session.put(table);
        }
        Ok(model)
    }

    fn copy_sequence_options(&self, from: ObjectId, to: ObjectId) {
        let catalog = self.catalog();
        let (Some(from), Some(to)) = (catalog.sequence(from), catalog.sequence(to)) else { return };
        let mut copy = tidepool_catalog::Sequence::clone(to);
        (copy.start, copy.increment, copy.cache) = (from.start, from.increment, from.cache);
        (copy.minimum, copy.maximum, copy.cycles) = (from.minimum, from.maximum, from.cycles);
        copy.origin.last_value = from.start;
        self.session.put(copy);
    }

    async fn copy_constraints(&mut self, id: ObjectId, model: Model) -> Result<()> {
        let moved = |columns: &[u16]| {
            columns.iter().map(|&at| model.positions[usize::from(at)]).collect::<Vec<_>>()
        };
        for check in model.source.checks.iter().filter(|_| model.includes(Model::CONSTRAINTS)) {
            self.add_stored_check(id, &check.name, check.expression.clone(), true).await?;
        }
        if !model.includes(Model::INDEXES) {
            return Ok(());
        }
        if let Some(key) = &model.source.primary_key {
            self.add_primary_key(
                id,
                "",
                moved(&key.columns),
                moved(&key.included),
                key.options.clone(),
            )
            .await?;
            let copy = self.table(id)?.primary_key.as_ref().map(|it| it.id);
            self.copy_index_comment(id, &model, key.id, copy)?;
        }
        for mut index in model.source.indexes.iter().cloned() {
            for part in &mut index.parts {
                if let Some(column) = part.column() {
                    part.source = tidepool_catalog::IndexSource::Column(moved(&[column])[0]);
                }
            }
            (index.reads, index.included) = (moved(&index.reads), moved(&index.included));
            index.name.clear();
            index.comment.take_if(|_| !model.includes(Model::COMMENTS) || index.is_constraint);
            let original = index.id;
            match model.source.exclusion(original) {
                Some(operators) => self.add_exclusion_index(id, index, operators.to_vec()).await?,
                None => self.add_index(id, index).await?,
            }
            let copy = self.table(id)?.indexes.last().map(|it| it.id);
            self.copy_index_comment(id, &model, original, copy)?;
        }
        Ok(())
    }

    /// Of a key, LIKE copies the comment on the index and not that on the constraint.
    fn copy_index_comment(
        &self,
        id: ObjectId,
        model: &Model,
        original: ObjectId,
        copy: Option<ObjectId>,
    ) -> Result<()> {
        let comment =
            model.source.annotations.key_index_comments.iter().find(|it| it.0 == original);
        if let Some(((_, text), copy)) =
            comment.zip(copy).filter(|_| model.includes(Model::COMMENTS))
        {
            let mut table = Table::clone(&*self.table(id)?);
            table.annotations.key_index_comments.push((copy, text.clone()));
            self.session.put(table);
        }
        Ok(())
    }

    /// Returns how many rows it stored, unless it did not run the query.
    pub async fn create_table_as(
        &mut self,
        into: &ast::IntoClause,
        query: &NodeEnum,
        if_not_exists: bool,
    ) -> Result<Option<u64>> {
        refuse(!matches!(query, NodeEnum::SelectStmt(_)), "CREATE TABLE AS EXECUTE")?;

        // The query must not find the table that it is about to fill.
        let plan = self.plan(query).await;
        self.fill_new_table(into, plan, &[], if_not_exists).await
    }

    pub async fn fill_new_table(
        &mut self,
        into: &ast::IntoClause,
        plan: Result<Arc<Plan>>,
        inputs: &[Value],
        if_not_exists: bool,
    ) -> Result<Option<u64>> {
        let Some(id) = self.new_table_into(into, if_not_exists).await? else { return Ok(None) };
        let plan = plan?;
        let too_many = "too many column names were specified";
        let mut columns = output_columns(&self.catalog(), &plan, &into.col_names, too_many)?;
        for (column, output) in columns.iter_mut().zip(plan.columns().unwrap_or_default()) {
            if let Some(domain) = output.domain.and_then(|id| self.catalog().domain(id).cloned()) {
                (column.domain, column.data_type) = (Some(domain.id), domain.base.clone());
            }
        }
        for column in columns {
            let defined = column.domain.or(self.catalog().definition_of(&column.data_type));
            self.rely_on(&Vec::from_iter(
                defined.into_iter().chain(column.collation.map(Into::into)),
            ))
            .await?;
            self.require_usage(&column.data_type, column.domain)?;
            self.session.put(self.append_column(id, column)?.0);
        }
        if into.skip_data {
            return Ok(None);
        }
        match plan.calls_volatile_function() {
            true => self.store_rows_singly(id, plan, inputs).await.map(Some),
            false => self.store_rows(id, plan, inputs).await.map(Some),
        }
    }

    /// [`Self::store_rows`] for a query whose functions may look at the rows that it has made so far.
    async fn store_rows_singly(
        &mut self,
        id: ObjectId,
        plan: Arc<Plan>,
        inputs: &[Value],
    ) -> Result<u64> {
        let layout = TableLayout::for_own_query(&self.environment(), &self.table(id)?)?;
        let _in_use = self.session.start_using(&[id.table_lock()].into());
        let (mut writer, mut rows) = (TableWriter::new(layout), 0);
        let mut execution = Execution::new(plan, inputs.to_vec());
        writer.begin(self.host, Event::Insert).await?;
        while let Some(row) = execution.next(self.host).await? {
            rows += u64::from(Box::pin(writer.insert(self.host, &mut row.to_vec())).await?);
        }
        writer.finish(self.host).await.map(|()| rows)
    }

    /// Adds a query's rows to a table, and counts them.
    pub async fn store_rows(
        &mut self,
        id: ObjectId,
        plan: Arc<Plan>,
        inputs: &[Value],
    ) -> Result<u64> {
        let table = self.table(id)?;
        let layout = TableLayout::for_own_query(&self.environment(), &table)?;
        let admits_readers = !self.session.has_to_itself(&self.transaction, id);
        let mut loader = Loader::new(self, layout, plan.calls_functions() || admits_readers);
        let mut execution = Execution::new(plan, inputs.to_vec());
        let mut values = Vec::new();
        while let Some(row) = execution.next(self.host).await? {
            values.clear();
            values.extend_from_slice(row);
            loader.push(self, &mut values).await?;
        }
        Ok(loader.finish(self, false).await?.rows)
    }

    /// Plans a query, and enters its table locks.
    pub async fn plan(&self, query: &NodeEnum) -> Result<Arc<Plan>> {
        self.enter_plan(|environment| Plan::new(query, environment, &[], None)).await
    }

    pub async fn enter_plan(
        &self,
        make: impl Fn(&Environment) -> Result<Arc<Plan>>,
    ) -> Result<Arc<Plan>> {
        loop {
            let environment = self.environment();
            let plan = make(&environment)?;
            if !plan.parameters().is_empty() {
                bail!(UNDEFINED_PARAMETER, "there is no parameter $1");
            }
            let catalog = self.session.enter(&self.transaction, plan.table_locks()).await?;
            if catalog.stamp() == environment.viewer.catalog.stamp() {
                return Ok(plan);
            }
        }
    }

    pub async fn create_table_from(
        &mut self,
        statement: &ast::CreateTableAsStmt,
    ) -> Result<Option<u64>> {
        let query = *required(&inner(&statement.query))?;
        self.create_table_as(required(&statement.into)?, query, statement.if_not_exists).await
    }
}

/// The columns of a table or view that holds a query's result. `names` renames the first ones.
pub fn output_columns(
    catalog: &Catalog,
    plan: &Plan,
    names: &[ast::Node],
    too_many: &str,
) -> Result<Vec<Column>> {
    let (outputs, names) = (plan.columns().unwrap_or_default(), strings(names));
    if names.len() > outputs.len() {
        bail!(SYNTAX_ERROR, "{too_many}");
    }
    let mut columns: Vec<Column> = Vec::new();
    for (position, output) in outputs.iter().enumerate() {
        let name =
            names.get(position).map_or_else(|| output.name.to_string(), |name| (*name).to_owned());
        if columns.iter().any(|earlier| earlier.name == name) {
            bail!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once");
        }
        let data_type =
            if output.data_type == Type::Unknown { Type::Text } else { output.data_type.clone() };
        check_column_type(&name, &data_type)?;
        if output.has_two_collations {
            let error = tidepool_types::sql_error!(
                INDETERMINATE_COLLATION,
                "no collation was derived for column \"{name}\" with collatable type {data_type}"
            );
            return Err(error.with_hint("Use the COLLATE clause to set the collation explicitly."));
        }
        let domain =
            output.origin.and_then(|(relation, position)| match catalog.object(relation)? {
                Object::Table(table) => table.column(position).domain,
                other => other.query()?.columns.get(usize::from(position))?.domain,
            });
        columns.push(Column {
            domain,
            collation: output.collation,
            ..Column::new(name, data_type)
        });
    }
    Ok(columns)
}

fn check_placement(method: &str, tablespace: &str) -> Result<()> {
    refuse(!["", "heap"].contains(&method), format_args!("table access method \"{method}\""))?;
    refuse(!["", "pg_default"].contains(&tablespace), "a tablespace")
}

/// The table of a LIKE clause.
struct Model {
    source: std::sync::Arc<Table>,
    including: u32,
    /// Where each of its columns is in the new table.
    positions: Vec<u16>,
}

impl Model {
    const COMMENTS: u32 = 1;
    const CONSTRAINTS: u32 = 1 << 2;
    const DEFAULTS: u32 = 1 << 3;
    const GENERATED: u32 = 1 << 4;
    const IDENTITY: u32 = 1 << 5;
    const INDEXES: u32 = 1 << 6;

    /// Takes out what LIKE with these options leaves behind.
    fn trim(table: &mut Table, including: u32) {
        table.triggers.clear();
        table.partitioning = None;
        table.checks.retain(|_| including & Model::CONSTRAINTS != 0);
        table.indexes.retain(|_| including & Model::INDEXES != 0);
        for column in &mut table.columns {
            column.default.take_if(|default| including & Model::option_for(default) == 0);
        }
    }

    fn option_for(default: &ColumnDefault) -> u32 {
        match default {
            ColumnDefault::Identity { .. } => Model::IDENTITY,
            ColumnDefault::Generated(_) => Model::GENERATED,
            _ => Model::DEFAULTS,
        }
    }

    fn includes(&self, what: u32) -> bool {
        self.including & what != 0
    }
}
