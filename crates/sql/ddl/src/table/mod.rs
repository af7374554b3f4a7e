//! CREATE TABLE, ALTER TABLE and CREATE INDEX.
//!
//! Creating a table is altering an empty one. Each step reads the definition from the catalog,
//! brings the rows into line with its change, and puts the definition back.

mod alter;
mod annotate;
mod column;
mod constraint;
mod create;
mod exclusion;
mod index;
mod inherit;
mod truncate;

pub use alter::{constraint_named, is_concurrent_detach, switches_triggers};
pub use column::check_column_type;
pub(crate) use column::refuse_system_name;
pub use constraint::duplicate_constraint;
pub use create::output_columns;
pub use index::{check_key_type, is_concurrent_reindex};
use tidepool_catalog::{StoredSql, Table};
use tidepool_query::{Expression, NodeEnum, Purpose, ast};
use tidepool_types::{Result, Type, bail, sql_error};

use crate::context::Ddl;
use crate::printing::{MAX_PRINTED_BYTES, Printer};
use crate::settle::Form;
use crate::syntax::strings;
use crate::text::{self, Kind};

pub fn position_of(table: &Table, column: &str) -> Result<u16> {
    column::refuse_system_column(column)?;
    let missing = || {
        sql_error!(
            UNDEFINED_COLUMN,
            "column \"{column}\" of relation \"{}\" does not exist",
            table.name
        )
    };
    table.column_named(column).map(|found| found.0).ok_or_else(missing)
}

/// The columns in a list of names. `place` ends the error for one that is missing.
fn positions_of(table: &Table, names: &[ast::Node], place: &str) -> Result<Vec<u16>> {
    let position = |name| match table.column_named(name) {
        Some((position, _)) => Ok(position),
        None => bail!(UNDEFINED_COLUMN, "column \"{name}\"{place} does not exist"),
    };
    strings(names).into_iter().map(position).collect()
}

impl Ddl<'_> {
    /// Checks an expression over a table's row, and returns it along with the text to keep.
    pub async fn admit_expression(
        &self,
        table: &Table,
        node: &NodeEnum,
        purpose: Purpose,
        wanted: Option<&Type>,
    ) -> Result<(Expression, StoredSql)> {
        let bind = |node: &NodeEnum, purpose| {
            Expression::for_table(node, &self.environment(), table, purpose, wanted)
        };
        // Until its literals are settled, it may not be as immutable as its purpose demands.
        let trial = match purpose {
            Purpose::Index | Purpose::Generated => Purpose::Transform,
            other => other,
        };
        bind(node, trial).or_else(|_| bind(node, purpose))?;
        let resolve = |text: &str| {
            Ok(bind(&tidepool_query::parse_expression(text)?, trial)?.resolution().clone())
        };
        let written = tidepool_query::deparse_expression(node)?;
        let form = match purpose {
            Purpose::Default | Purpose::Trigger | Purpose::Policy => Form::Expression,
            Purpose::Check | Purpose::Index | Purpose::Generated | Purpose::Transform => {
                Form::Compared
            }
        };
        let mut stored = self.settle(&written, form, resolve).await?;
        let has_subquery = purpose == Purpose::Policy && stored.contains("SELECT");
        stored.text =
            text::edit_expression(&stored, |mention| match (mention.kind, &mention.parts[..]) {
                // Without the table's name, the text can be copied to another table.
                (Kind::Column, [.., owner, column])
                    if *owner == table.name
                        && !column.is_empty()
                        && purpose != Purpose::Trigger
                        && !has_subquery =>
                {
                    Some(text::dotted([column.as_str()]))
                }
                _ => None,
            })?;
        let compiled = self.compile(table, &stored, purpose, wanted)?;
        // PostgreSQL's form is kept only if it binds to the very same expression.
        let printed = self.printed(table, &stored, trial, wanted).ok().filter(|printed| {
            self.compile(table, printed, purpose, wanted).is_ok_and(|it| it.is_same_as(&compiled))
        });
        Ok((compiled, printed.unwrap_or(stored)))
    }

    fn printed(
        &self,
        table: &Table,
        stored: &StoredSql,
        purpose: Purpose,
        wanted: Option<&Type>,
    ) -> Result<StoredSql> {
        if stored.len() > MAX_PRINTED_BYTES {
            return Ok(stored.clone());
        }
        let environment = &self.trusted_environment();
        let bind =
            |part: &NodeEnum| Expression::type_of_part(part, stored, environment, table, purpose);
        let node = tidepool_query::parse_expression(stored)?;
        let text = Printer { environment, bind: &bind }.whole(&node, wanted)?;
        Ok(StoredSql { text, uses: stored.uses.clone() })
    }

    /// [`Self::compile`], with the rights of whoever will run it.
    pub fn compile_to_run(
        &self,
        table: &Table,
        text: &StoredSql,
        purpose: Purpose,
        wanted: &Type,
    ) -> Result<Expression> {
        Expression::for_stored(text, &self.environment(), table, purpose, Some(wanted))
    }

    /// Compiles an expression that the catalog keeps.
    pub fn compile(
        &self,
        table: &Table,
        text: &StoredSql,
        purpose: Purpose,
        wanted: Option<&Type>,
    ) -> Result<Expression> {
        Expression::for_stored(text, &self.trusted_environment(), table, purpose, wanted)
    }
}
