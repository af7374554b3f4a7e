//! What a foreign key asks of rows, and PostgreSQL's words for when they fail it.

use tidepool_txn::RowKey;
use tidepool_types::{Context, Result, SqlError, Value, sql_error};

use crate::{Catalog, Deferrable, ForeignKey, IndexPart, ObjectId, Table, value_list};

impl ForeignKey {
    pub fn deferrability(&self) -> Option<Deferrable> {
        Deferrable::new(self.deferrable, self.initially_deferred)
    }

    /// The values by which a child's row refers to a parent, or `None` if a null excuses it.
    pub fn reference_in(&self, child: &Table, row: &[Value]) -> Result<Option<Vec<Value>>> {
        match self.values_to_check(row) {
            Some(values) if values.iter().any(Value::is_null) => Err(self.mixed_nulls(child)),
            reference => Ok(reference),
        }
    }

    /// The same for a check that comes later. Values with a null break MATCH FULL, if they last.
    pub fn values_to_check(&self, row: &[Value]) -> Option<Vec<Value>> {
        let values = self.columns.iter().map(|&position| &row[usize::from(position)]);
        let nulls = values.clone().filter(|value| value.is_null()).count();
        (nulls == 0 || self.match_full && nulls < self.columns.len())
            .then(|| values.cloned().collect())
    }

    pub(crate) fn mixed_nulls(&self, child: &Table) -> SqlError {
        self.child_error(child)
            .with_detail("MATCH FULL does not allow mixing of null and nonnull key values.")
    }

    /// The table that would hold the parent's row, and its index for the key. A unique key has all
    /// the columns that choose a partition. If none takes them, the row is missing from a table
    /// that has no rows.
    pub fn holder<'c>(
        &self,
        catalog: &'c Catalog,
        mut table: &'c Table,
        reference: &[Value],
    ) -> (&'c Table, ObjectId) {
        let mut index = self.parent_index;
        while let Some(partitioning) = &table.partitioning {
            let value_for = |part: &IndexPart| {
                let at =
                    self.parent_columns.iter().position(|&each| Some(each) == part.column())?;
                Some(reference[at].clone())
            };
            let key: Vec<_> = partitioning.key.iter().filter_map(value_for).collect();
            let partition = catalog
                .partition_map(table.id, partitioning)
                .find(&key)
                .and_then(|id| catalog.table(id));
            match partition.and_then(|it| Some((&**it, it.heir_of(index)?))) {
                Some(below) => (table, index) = below,
                None => break,
            }
        }
        (table, index)
    }

    /// The row that exists exactly if the parent does: its own, or its entry in a unique index.
    /// Deleting the parent or changing its key deletes that row, and no other update touches it in
    /// a way that a `KeyShare` lock minds.
    pub fn parent_row(&self, catalog: &Catalog, parent: &Table, reference: &[Value]) -> RowKey {
        let value_for = |column: u16| {
            self.parent_columns.iter().position(|&each| each == column).map(|at| &reference[at])
        };
        let (parent, index) = self.holder(catalog, parent, reference);
        match parent.index(index) {
            Some(index) => {
                let values = index.parts.iter().filter_map(|part| value_for(part.column()?));
                RowKey { tree: index.tree, key: index.key_from(values) }
            }
            None => {
                let values = parent.key_columns().iter().filter_map(|&column| value_for(column));
                RowKey { tree: parent.tree, key: Table::key_from(values) }
            }
        }
    }

    fn child_error(&self, child: &Table) -> SqlError {
        let (table, name) = (&child.name, &self.name);
        sql_error!(
            FOREIGN_KEY_VIOLATION,
            "insert or update on table \"{table}\" violates foreign key constraint \"{name}\""
        )
        .with_constraint(name)
    }

    pub fn missing_parent(
        &self,
        catalog: &Catalog,
        child: &Table,
        reference: &[Value],
        context: &Context,
    ) -> SqlError {
        let (columns, values) = (child.column_list(&self.columns), value_list(reference, context));
        let parent = catalog.name_of(self.parent);
        self.child_error(child)
            .with_detail(format!(
                "Key ({columns})=({values}) is not present in table \"{parent}\"."
            ))
            .with_table(catalog.name_of(child.schema), &child.name)
    }

    pub fn still_referenced(
        &self,
        catalog: &Catalog,
        child: &Table,
        reference: &[Value],
        context: &Context,
    ) -> SqlError {
        let columns =
            catalog.table(self.parent).map(|parent| parent.column_list(&self.parent_columns));
        let (columns, values) = (columns.unwrap_or_default(), value_list(reference, context));
        let (parent, name, table) = (catalog.name_of(self.parent), &self.name, &child.name);
        sql_error!(
            FOREIGN_KEY_VIOLATION,
            "update or delete on table \"{parent}\" violates foreign key constraint \"{name}\" on table \"{table}\""
        )
        .with_detail(format!("Key ({columns})=({values}) is still referenced from table \"{table}\"."))
        .with_table(catalog.name_of(child.schema), table)
        .with_constraint(name)
    }
}
