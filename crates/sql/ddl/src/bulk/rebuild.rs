//! Rewrites a table, or builds some of its indexes, behind its closed table lock.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_catalog::{ColumnDefault, ObjectId, Table};
use tidepool_query::{Expression, IndexProgress, Purpose, TableLayout};
use tidepool_types::{Result, SqlError, SqlState, Value, sql_error};

use super::filler::{Activity, Filler, Runs, index_entries, whole_row};
use super::rows::TreeRows;
use crate::context::Ddl;

/// How a rewrite comes by a column's new values.
#[derive(Serialize, Deserialize)]
pub enum Conversion {
    None,
    /// The column is new, and each row gets its default or generated value.
    Default(u16),
    /// Each of these columns is computed from the old row.
    Expressions(Vec<(u16, Expression)>),
    /// Each column has the values of the old one at this position, or none.
    Rearranged(Vec<Option<u16>>),
}

/// What is made of each of a table's rows.
#[derive(Serialize, Deserialize)]
pub enum Recipe {
    Rows(Conversion),
    /// Only the entries of the indexes at these positions.
    Indexes(Vec<usize>),
    /// Those of all indexes, at the end of a load.
    LoadedIndexes,
    /// Only the row, as it is.
    Copy,
}

impl Ddl<'_> {
    /// Moves the rows of `old` to new trees, as `table` describes them, and stores that definition.
    pub async fn rewrite(
        &mut self,
        old: &Table,
        table: Table,
        conversion: Conversion,
    ) -> Result<()> {
        self.as_owner(old, async |ddl| ddl.move_rows(old, table, conversion).await).await
    }

    async fn move_rows(
        &mut self,
        old: &Table,
        mut table: Table,
        conversion: Conversion,
    ) -> Result<()> {
        self.renew_trees(&mut table)?;
        if self.session.is_blank_tree(&self.transaction, old.tree) {
            self.session.put(table);
            return Ok(());
        }
        // A new slot waits for it, since the table could not be copied at an earlier snapshot.
        if old.may_be_published() {
            self.session.feed_scope(&self.transaction).await?;
        }
        self.host.debug(format_args!("rewriting table \"{}\"", table.name));
        let layout = self.layout_for_rewriting(&table, &conversion)?;
        self.audit_columns(old, &self.columns_of_rewrite(old, layout.table(), &conversion)).await?;
        self.fill_trees((old, table), layout, Recipe::Rows(conversion), None).await
    }

    /// The columns of `old` that a rewrite does more with than to copy them. `table` has only the checks that it tries.
    fn columns_of_rewrite(&self, old: &Table, table: &Table, conversion: &Conversion) -> Vec<u16> {
        let mut columns = Vec::new();
        if table.key_columns() != old.key_columns() {
            columns.extend(table.key_columns());
        }
        columns.extend(table.indexes.iter().flat_map(|it| self.columns_of_index(table, it)));
        for check in &table.checks {
            columns.extend(self.columns_in(table, &check.expression, Purpose::Check));
        }
        for column in &table.columns {
            if let Some(ColumnDefault::Generated(text)) = &column.default {
                columns.extend(self.columns_in(table, text, Purpose::Generated));
            }
        }
        match conversion {
            Conversion::Expressions(all) => {
                columns.extend(all.iter().flat_map(|it| crate::audit::columns_used(old, &it.1)))
            }
            Conversion::Rearranged(sources) => {
                columns = columns.iter().filter_map(|&at| sources[usize::from(at)]).collect()
            }
            Conversion::None | Conversion::Default(_) => {}
        }
        columns
    }

    /// Fills the empty trees that a recipe makes, and stores the definition.
    pub(super) async fn fill_trees(
        &mut self,
        (old, mut table): (&Table, Table),
        layout: Arc<TableLayout>,
        recipe: Recipe,
        mut progress: Option<IndexProgress>,
    ) -> Result<()> {
        let (scanning, recipe) = (self.start_scanning(old), Arc::new(recipe));
        progress.into_iter().for_each(|it| self.host.show_progress(it));
        let is_built =
            Box::pin(self.build_with_workers((old, &mut table), (&layout, &recipe), progress))
                .await?;
        let (mut runs, mut filler) = (Runs::new(&table), Filler::new(table, recipe.activity()));
        let (mut rows, mut values) = (TreeRows::new(self, old.tree), Vec::new());
        while !is_built && let Some(row) = rows.next().await? {
            let keep = |tree: usize, key: &[u8], row: &[u8]| runs.0[tree].push(key, row);
            recipe.follow(self, (old, &layout), row, &mut values, keep).await?;
            filler.relieve(self, &mut runs).await?;
            if let Some(progress) = &mut progress {
                progress.rows += 1;
                progress.bytes += (row.0.len() + row.1.len()) as u64;
                if progress.rows % 1024 == 1 {
                    self.host.show_progress(*progress);
                }
            }
        }
        drop(scanning);
        filler.publish(self, runs).await
    }

    fn layout_for_rewriting(
        &self,
        table: &Table,
        conversion: &Conversion,
    ) -> Result<Arc<TableLayout>> {
        let mut table = Table { partition: None, partitioning: None, ..table.clone() };
        let (added, changed) = match conversion {
            Conversion::None | Conversion::Rearranged(_) => (None, &[][..]),
            Conversion::Default(position) => (Some(*position), &[][..]),
            Conversion::Expressions(conversions) => (None, &conversions[..]),
        };
        table.checks.retain(|check| {
            check.validated && changed.iter().any(|(at, _)| check.reads.contains(at))
        });
        // A value that stays is neither computed again, nor checked against its domain.
        for (at, column) in (0..).zip(&mut table.columns).filter(|(at, _)| Some(*at) != added) {
            column.default = None;
            column.domain = column.domain.filter(|_| changed.iter().any(|it| it.0 == at));
        }
        let given: Vec<u16> =
            table.live_columns().map(|column| column.0).filter(|&at| Some(at) != added).collect();
        let mut environment = self.environment();
        // A new column's default is the statement's own expression.
        if added.is_some() {
            environment.viewer.role = self.role;
        }
        TableLayout::new(&environment, &Arc::new(table), &given)
    }

    /// For index entries and triggers' conditions, which need no defaults.
    pub fn layout_of(&self, table: &Table) -> Result<Arc<TableLayout>> {
        self.layout_for_rewriting(table, &Conversion::None)
    }

    /// Fills the empty trees of the indexes `built`, and stores the definition.
    pub async fn fill_indexes(&mut self, table: Table, built: &[ObjectId]) -> Result<()> {
        let old = table.clone();
        self.as_owner_of_indexes(&old, built, async |ddl| ddl.index_rows(table, built).await).await
    }

    async fn index_rows(&mut self, table: Table, built: &[ObjectId]) -> Result<()> {
        if self.session.is_blank_tree(&self.transaction, table.tree) {
            self.session.put(table);
            return Ok(());
        }
        self.audit_indexes(&table, built).await?;
        let layout = self.layout_of(&table)?;
        let positions: Vec<usize> =
            (0..table.indexes.len()).filter(|&at| built.contains(&table.indexes[at].id)).collect();
        let progress =
            IndexProgress::start(table.id, built.first().copied().unwrap_or_default(), false);
        self.fill_trees((&table.clone(), table), layout, Recipe::Indexes(positions), Some(progress))
            .await
    }
}

impl Recipe {
    /// Whether it fills the tree with this position among the table's.
    pub fn fills(&self, tree: usize) -> bool {
        match self {
            Recipe::Rows(_) => true,
            Recipe::LoadedIndexes => tree > 0,
            Recipe::Copy => tree == 0,
            Recipe::Indexes(positions) => positions.iter().any(|index| index + 1 == tree),
        }
    }

    pub fn activity(&self) -> Activity {
        if let Recipe::LoadedIndexes = self { Activity::Inserting } else { Activity::Indexing }
    }

    /// Rows that get new hidden keys must get them in order.
    pub fn suits_workers(&self, old: &Table, layout: &TableLayout) -> bool {
        match self {
            Recipe::Indexes(positions) => {
                positions.iter().all(|&it| layout.is_index_self_contained(it))
            }
            Recipe::LoadedIndexes | Recipe::Copy => true,
            Recipe::Rows(Conversion::Expressions(all))
                if !all.iter().all(|it| it.1.is_self_contained()) =>
            {
                false
            }
            Recipe::Rows(_) => {
                layout.is_self_contained()
                    && (old.primary_key.is_none() || layout.table().primary_key.is_some())
            }
        }
    }

    /// Makes the entries for one row of `old`, as [`whole_row`] does. `values` is scratch space.
    pub async fn follow(
        &self,
        ddl: &mut Ddl<'_>,
        (old, layout): (&Table, &TableLayout),
        (key, row): (&[u8], &[u8]),
        values: &mut Vec<Value>,
        mut take: impl FnMut(usize, &[u8], &[u8]),
    ) -> Result<()> {
        values.clear();
        if !matches!(self, Recipe::Copy) {
            old.decode_row(row, values)?;
        }
        match self {
            Recipe::Copy => {
                take(0, key, row);
                Ok(())
            }
            Recipe::Indexes(_) | Recipe::LoadedIndexes => {
                for position in (0..layout.table().indexes.len()).filter(|it| self.fills(it + 1)) {
                    index_entries(ddl, layout, position, (key, values), &mut take).await?;
                }
                Ok(())
            }
            Recipe::Rows(conversion) => {
                conversion.apply(ddl, (old, layout), values).await?;
                let key = match layout.table().key_of(values)? {
                    Some(own) => own,
                    None if old.primary_key.is_none() => key.into(),
                    None => ddl.session.new_row_key()?,
                };
                whole_row(ddl, layout, values, &key, take).await
            }
        }
    }
}

impl Conversion {
    /// Turns a row of `old` into a valid one of the layout's table.
    async fn apply(
        &self,
        ddl: &mut Ddl<'_>,
        (old, layout): (&Table, &TableLayout),
        values: &mut Vec<Value>,
    ) -> Result<()> {
        let table = layout.table();
        if let Conversion::Rearranged(sources) = self {
            let value = |at: &Option<u16>| at.map(|at| values[usize::from(at)].clone());
            *values = sources.iter().map(|at| value(at).unwrap_or_default()).collect();
        }
        values.resize(table.columns.len(), Value::Null);
        if let Conversion::Expressions(conversions) = self {
            let before = values.clone();
            for (position, expression) in conversions {
                values[usize::from(*position)] = match expression.needs_host() {
                    true => {
                        ddl.as_caller(old, async |host| expression.evaluate(host, &before).await)
                            .await?
                    }
                    false => expression.evaluate(ddl.host, &before).await?,
                };
            }
            let columns = table.columns.iter().zip(&mut *values);
            columns
                .filter(|(column, _)| column.dropped)
                .for_each(|(_, value)| *value = Value::Null);
        }
        // A column's own sequence was checked when it was bound, and gives the same to any role.
        if matches!(*self, Conversion::Default(at) if matches!(table.column(at).default, Some(ColumnDefault::Expression(_))))
        {
            ddl.as_caller(old, async |host| layout.fill_defaults(host, values).await).await?;
        } else {
            layout.fill_defaults(ddl.host, values).await?;
        }
        layout.validate(ddl.host, values).await.map_err(|error| as_alteration_error(table, error))
    }
}

/// PostgreSQL words a broken constraint differently when the row is an old one.
fn as_alteration_error(table: &Table, error: SqlError) -> SqlError {
    let column = error.column.as_deref().and_then(|name| table.column_named(name));
    match (error.state, column, &error.constraint) {
        _ if error.table.as_ref() != Some(&table.name) => error,
        (SqlState::NOT_NULL_VIOLATION, Some((position, _)), _) => contains_nulls(table, position),
        (SqlState::CHECK_VIOLATION, _, Some(name)) => violated_by_some_row(table, name),
        _ => error,
    }
}

pub fn contains_nulls(table: &Table, position: u16) -> SqlError {
    let (column, table) = (&table.column(position).name, &table.name);
    sql_error!(
        NOT_NULL_VIOLATION,
        "column \"{column}\" of relation \"{table}\" contains null values"
    )
    .with_column(column)
}

pub fn violated_by_some_row(table: &Table, check: &str) -> SqlError {
    let table = &table.name;
    sql_error!(
        CHECK_VIOLATION,
        "check constraint \"{check}\" of relation \"{table}\" is violated by some row"
    )
    .with_constraint(check)
}
