//! COPY FROM STDIN and COPY TO STDOUT. The connection carries the bytes.

mod chunks;
mod format;
mod input;
mod output;
mod records;

pub use chunks::store_chunks;
pub use input::CopyIn;
pub use output::CopyOut;
use tidepool_catalog::{Column, ColumnDefault};
use tidepool_query::ast;
use tidepool_types::{Result, bail};

use crate::syntax::strings;

/// The positions of the columns that a COPY names, or else of all that are not generated.
fn copied_columns(statement: &ast::CopyStmt, table: &str, columns: &[Column]) -> Result<Vec<u16>> {
    let live = || (0..).zip(columns).filter(|(_, column)| !column.dropped);
    let is_generated =
        |column: &Column| matches!(column.default, Some(ColumnDefault::Generated(_)));
    if statement.attlist.is_empty() {
        return Ok(live()
            .filter(|(_, column)| !is_generated(column))
            .map(|(position, _)| position)
            .collect());
    }
    let mut positions = Vec::new();
    for name in strings(&statement.attlist) {
        match live().find(|(_, column)| column.name == name) {
            None => {
                bail!(UNDEFINED_COLUMN, "column \"{name}\" of relation \"{table}\" does not exist")
            }
            Some((_, column)) if is_generated(column) => {
                bail!(INVALID_COLUMN_REFERENCE, "column \"{name}\" is a generated column")
            }
            Some((position, _)) if positions.contains(&position) => {
                bail!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once")
            }
            Some((position, _)) => positions.push(position),
        }
    }
    Ok(positions)
}
