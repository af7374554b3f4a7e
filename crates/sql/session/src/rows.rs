//! Who runs a statement, where its rows go, and how a cursor may move over them.

use tidepool_query::Spool;
use tidepool_types::{Result, SqlError, Value, sql_error};

use crate::client::{Columns, Formats};

/// Where a statement's rows go.
pub(crate) enum Sink<'a> {
    /// The simple protocol `describes` the rows first.
    Client {
        formats: &'a Formats,
        describes: bool,
    },
    Store(&'a mut StoredRows),
    Spool(&'a mut Spool, &'a mut Option<Columns>),
    Discard,
}

/// Who runs a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Caller {
    Client,
    /// A procedure or DO block that nothing keeps from ending the transaction.
    Procedure,
    Function,
}

/// A whole result, in memory.
#[derive(Default)]
pub(crate) struct StoredRows {
    pub columns: Option<Columns>,
    pub rows: Vec<Vec<Value>>,
    pub bytes: usize,
}

impl StoredRows {
    pub fn push(&mut self, row: &[Value], limit_bytes: usize) -> Result<()> {
        self.bytes += size_of::<Vec<Value>>() + row.iter().map(Value::size_bytes).sum::<usize>();
        if self.bytes > limit_bytes {
            return Err(too_large_to_keep());
        }
        self.rows.push(row.to_vec());
        Ok(())
    }
}

pub(crate) fn too_large_to_keep() -> SqlError {
    sql_error!(OUT_OF_MEMORY, "the result is too large to keep in memory")
        .with_hint("Read it in parts, or raise work_mem.")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Scroll {
    Unspecified,
    No,
    /// It keeps the rows that it has made.
    Yes,
}
