//! Tables whose rows are computed when they are read: `pg_catalog`, and views of the cluster.

use std::fmt;
use std::pin::Pin;
use std::sync::Arc;

use tidepool_types::{Result, Value};

use crate::{Catalog, Column, ObjectId, SearchPath, Table};

/// Who reads a virtual table or calls a catalog function.
#[derive(Clone, Debug)]
pub struct Viewer {
    pub catalog: Arc<Catalog>,
    pub role: ObjectId,
    pub path: SearchPath,
    /// The setting `row_security`. If it is off, a query that policies would limit fails instead.
    pub accepts_policies: bool,
    /// Whether IntervalStyle is `sql_standard`.
    pub has_standard_intervals: bool,
}

impl Viewer {
    /// Whether it may see the statements of `role`.
    pub fn may_watch(&self, role: ObjectId) -> bool {
        [role, ObjectId::READ_ALL_STATISTICS].iter().any(|&it| self.catalog.acts_as(self.role, it))
    }

    /// How many rows a condition has reached would tell of those that a policy or a view hides.
    pub fn may_count_rows_read(&self, table: &Table) -> bool {
        let lineage = || self.catalog.ancestors_of(table.id).map(|it| &**it).chain([table]);
        !lineage().any(|it| it.has_row_security)
            && (self.catalog.acts_as(self.role, ObjectId::READ_ALL_STATISTICS)
                || lineage().any(|it| self.catalog.may_read_every_row(self.role, it.id)))
    }
}

pub type PendingRows = Pin<Box<dyn Future<Output = Result<Vec<Vec<Value>>>>>>;

pub struct VirtualTable {
    pub id: ObjectId,
    pub schema: ObjectId,
    pub name: String,
    pub columns: Vec<Column>,
    /// Whether its rows come from the node's copy of the catalog.
    pub shows_catalog: bool,
}

/// A virtual table, and how one thread computes its rows.
pub struct VirtualSource {
    pub(crate) table: Arc<VirtualTable>,
    pub(crate) rows: Box<dyn Fn(Viewer) -> PendingRows>,
}

impl VirtualTable {
    /// In PostgreSQL, whose catalogs proper have the oids below 12,000.
    pub fn is_view(&self) -> bool {
        self.id.0 >= 12_000
    }

    /// `rows` gives a value for each column of each row.
    pub fn with_rows(self, rows: impl Fn(Viewer) -> PendingRows + 'static) -> VirtualSource {
        VirtualSource { table: Arc::new(self), rows: Box::new(rows) }
    }
}

impl fmt::Debug for VirtualTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "VirtualTable({})", self.name)
    }
}
