//! Rewrites a table, or builds some of its indexes, behind its closed table lock.

use std::sync::Arc;

use tidepool_catalog::{ColumnDefault, ObjectId, Table};
use tidepool_query::{Expression, IndexProgress, TableLayout};
use tidepool_types::{Result, SqlError, SqlState, Value, sql_error};

use super::filler::{Activity, Filler, Runs};
use crate::context::Ddl;

/// How a rewrite comes by a column's new values.
pub enum Conversion {
    None,
    /// The column is new, and each row gets its default or generated value.
    Default(u16),
    /// Each of these columns is computed from the old row.
    Expressions(Vec<(u16, Expression)>),
    /// Each column has the values of the old one at this position, or none.
    Rearranged(Vec<Option<u16>>),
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
        self.session.note_renewal(&self.transaction, vec![old.clone()], None).await?;
        self.host.debug(format_args!("rewriting table \"{}\"", table.name));
        let layout = self.layout_for_rewriting(&table, &conversion)?;
        // A column's own sequence was checked when it was bound, and gives the same to any role.
        let is_default_called = matches!(conversion, Conversion::Default(at)
            if matches!(table.column(at).default, Some(ColumnDefault::Expression(_))));
        let (mut runs, mut rows) = (Runs::new(&table), self.rows_of(old));
        let mut filler = Filler::new(table, Activity::Indexing);
        while let Some((_, values)) = rows.next().await? {
            if let Conversion::Rearranged(sources) = &conversion {
                let value = |at: &Option<u16>| at.map(|at| values[usize::from(at)].clone());
                *values = sources.iter().map(|at| value(at).unwrap_or_default()).collect();
            }
            values.resize(filler.table.columns.len(), Value::Null);
            if let Conversion::Expressions(conversions) = &conversion {
                let before = values.clone();
                for (position, expression) in conversions {
                    values[usize::from(*position)] = match expression.needs_host() {
                        true => {
                            self.as_caller(old, async |host| {
                                expression.evaluate(host, &before).await
                            })
                            .await?
                        }
                        false => expression.evaluate(self.host, &before).await?,
                    };
                }
                let columns = filler.table.columns.iter().zip(&mut *values);
                columns
                    .filter(|(column, _)| column.dropped)
                    .for_each(|(_, value)| *value = Value::Null);
            }
            if is_default_called {
                self.as_caller(old, async |host| layout.fill_defaults(host, values).await).await?;
            } else {
                layout.fill_defaults(self.host, values).await?;
            }
            let validity = layout.validate(self.host, values).await;
            validity.map_err(|error| as_alteration_error(&filler.table, error))?;
            runs.add_row(self, &layout, values).await?;
            filler.relieve(self, &mut runs).await?;
        }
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
        let layout = self.layout_of(&table)?;
        let positions: Vec<usize> =
            (0..table.indexes.len()).filter(|&at| built.contains(&table.indexes[at].id)).collect();
        let (mut runs, mut rows) = (Runs::new(&table), self.rows_of(&table));
        let index = built.first().copied().unwrap_or_default();
        let mut progress = IndexProgress::start(table.id, index, false);
        let mut filler = Filler::new(table, Activity::Indexing);
        while let Some((key, values)) = rows.next().await? {
            for &position in &positions {
                runs.add_entry(self, &layout, position, values, key).await?;
            }
            filler.relieve(self, &mut runs).await?;
            (progress.rows, progress.bytes) = (progress.rows + 1, rows.bytes);
            if progress.rows % 1024 == 1 {
                self.host.show_progress(progress);
            }
        }
        filler.publish(self, runs).await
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
