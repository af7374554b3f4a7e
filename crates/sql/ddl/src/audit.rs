//! Tells the audit trail which columns DDL is about to look at. It goes through rows without a plan, which would do that.

use tidepool_catalog::{ForeignKey, Index, ObjectId, Privileges, StoredSql, Table};
use tidepool_query::{Expression, Purpose, Reach, RelationUse};
use tidepool_types::Result;

use crate::context::Ddl;

/// Also those that it reads as a part of the whole row.
pub fn columns_used(table: &Table, expression: &Expression) -> Vec<u16> {
    table.live_columns().map(|it| it.0).filter(|&it| expression.uses_column(it)).collect()
}

impl Ddl<'_> {
    pub async fn audit_columns(&mut self, table: &Table, columns: &[u16]) -> Result<()> {
        if columns.is_empty() || self.session.is_blank_tree(&self.transaction, table.tree) {
            return Ok(());
        }
        let (privilege, columns) = (Privileges::SELECT, Some(columns.to_vec()));
        let used = RelationUse { relation: table.id, privilege, columns };
        self.host.audit(Reach::Definition, &[used]).await
    }

    pub async fn audit_foreign_key(&mut self, table: &Table, key: &ForeignKey) -> Result<()> {
        if !self.session.is_blank_tree(&self.transaction, table.tree) {
            self.audit_columns(table, &key.columns).await?;
            self.audit_columns(&*self.table(key.parent)?, &key.parent_columns).await?;
        }
        Ok(())
    }

    pub async fn audit_indexes(&mut self, table: &Table, indexes: &[ObjectId]) -> Result<()> {
        let indexes = table.indexes.iter().filter(|it| indexes.contains(&it.id));
        let columns = Vec::from_iter(indexes.flat_map(|it| self.columns_of_index(table, it)));
        self.audit_columns(table, &columns).await
    }

    pub fn columns_of_index(&self, table: &Table, index: &Index) -> Vec<u16> {
        let in_texts = index.texts().flat_map(|it| self.columns_in(table, it, Purpose::Index));
        in_texts.chain(index.reads.iter().chain(&index.included).copied()).collect()
    }

    /// Those that decide whether a row belongs in this partition.
    pub fn columns_of_bounds(&self, table: &Table) -> Vec<u16> {
        let (catalog, mut columns) = (self.catalog(), Vec::new());
        for parent in catalog.ancestors_of(table.id) {
            let reads = parent.partitioning.iter().flat_map(|it| &it.reads);
            columns.extend(
                reads.filter_map(|&at| Some(table.column_named(&parent.column(at).name)?.0)),
            );
        }
        columns
    }

    /// All of them if it can't be bound.
    pub fn columns_in(&self, table: &Table, text: &StoredSql, purpose: Purpose) -> Vec<u16> {
        match self.compile(table, text, purpose, None) {
            Ok(expression) => columns_used(table, &expression),
            Err(_) => table.live_columns().map(|it| it.0).collect(),
        }
    }
}
