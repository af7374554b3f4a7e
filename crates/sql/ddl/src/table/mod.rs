//! CREATE TABLE, ALTER TABLE and CREATE INDEX.
//!
//! Creating a table is altering an empty one. Each step reads the definition from the catalog,
//! brings the rows into line with its change, and puts the definition back.

mod alter;
mod column;
mod constraint;
mod create;
mod index;
mod truncate;

pub use alter::constraint_named;
pub use column::{check_collation, check_column_type};
pub use constraint::duplicate_constraint;
pub use create::output_columns;
use tidepool_catalog::Table;
use tidepool_query::{Expression, NodeEnum, Purpose, ast};
use tidepool_types::{Result, Type, bail, sql_error};

use crate::context::Ddl;
use crate::syntax::strings;
use crate::text::{self, Kind};

pub fn position_of(table: &Table, column: &str) -> Result<u16> {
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
    ) -> Result<(Expression, String)> {
        let bind = |node, purpose| {
            Expression::for_table(node, &self.environment(), table, purpose, wanted)
        };
        let mut text = tidepool_query::deparse_expression(node)?;
        let mut settled = None;
        if let Some(trial) =
            bind(node, Purpose::Transform).ok().filter(|it| !it.unsettled_literals().is_empty())
        {
            text = text::settle_literals(&text, trial.unsettled_literals(), self.host.context())?;
            settled = Some(tidepool_query::parse_expression(&text)?);
        }
        let expression = bind(settled.as_ref().unwrap_or(node), purpose)?;
        self.rely_on(expression.dependencies()).await?;
        let catalog = self.catalog();
        let mut qualify = text::qualifier(&catalog, &self.path);
        let text = text::edit_expression(&text, |mention| {
            match (mention.kind, &mention.parts[..]) {
                // Without the table's name, the text survives renaming the table.
                (Kind::Column, [.., owner, column])
                    if *owner == table.name && !column.is_empty() =>
                {
                    Some(mention.spell(&[column]))
                }
                _ => qualify(mention),
            }
        })?;
        Ok((expression, text))
    }

    /// Compiles an expression that the catalog keeps.
    pub fn compile(
        &self,
        table: &Table,
        text: &str,
        purpose: Purpose,
        wanted: Option<&Type>,
    ) -> Result<Expression> {
        let node = tidepool_query::parse_expression(text)?;
        Expression::for_table(&node, &self.trusted_environment(), table, purpose, wanted)
    }
}
