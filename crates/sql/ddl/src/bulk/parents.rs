//! Checks a foreign key for many rows at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidepool_catalog::{ForeignKey, Table};
use tidepool_txn::{LockMode, RowKey, View};
use tidepool_types::{Result, SqlError, Value};

use super::TableRows;
use crate::context::Ddl;

const BATCH_KEYS: usize = 4096;

/// The parent rows that some child rows need.
pub struct Parents {
    child: Table,
    key: ForeignKey,
    parent: Arc<Table>,
    /// With the values that ask for each.
    needed: BTreeMap<RowKey, Vec<Value>>,
}

impl Parents {
    pub fn new(child: &Table, key: &ForeignKey, parent: Arc<Table>) -> Parents {
        Parents { child: child.clone(), key: key.clone(), parent, needed: BTreeMap::new() }
    }

    pub fn note(&mut self, row: &[Value]) -> Result<()> {
        if let Some(values) = self.key.reference_in(&self.child, row)? {
            self.needed.insert(self.key.parent_row(&self.parent, &values), values);
        }
        Ok(())
    }

    pub fn is_full(&self) -> bool {
        self.needed.len() >= BATCH_KEYS
    }

    /// Checks the parents of all `rows`: as `view` sees them, or else behind their closed table lock.
    pub async fn read_all(
        mut self,
        ddl: &Ddl<'_>,
        mut rows: TableRows,
        view: Option<&View>,
    ) -> Result<()> {
        while let Some((_, values)) = rows.next().await? {
            self.note(values)?;
            if self.is_full() {
                self.read(ddl, view).await?;
            }
        }
        self.read(ddl, view).await
    }

    async fn read(&mut self, ddl: &Ddl<'_>, view: Option<&View>) -> Result<()> {
        let view = view.cloned().unwrap_or_else(|| ddl.transaction.latest_view());
        let (rows, values): (Vec<_>, Vec<_>) = std::mem::take(&mut self.needed).into_iter().unzip();
        match view.get_all(&rows).await?.iter().position(Option::is_none) {
            Some(missing) => Err(self.violation(ddl, &values[missing])),
            None => Ok(()),
        }
    }

    /// Checks that they exist, and keeps them from being deleted.
    pub async fn lock(&mut self, ddl: &Ddl<'_>) -> Result<()> {
        let (rows, values): (Vec<_>, Vec<_>) = std::mem::take(&mut self.needed).into_iter().unzip();
        ddl.transaction.lock_all(&rows, LockMode::KeyShare).await?;
        for (row, values) in rows.iter().zip(&values) {
            if !ddl.transaction.require(row).await? {
                return Err(self.violation(ddl, values));
            }
        }
        Ok(())
    }

    fn violation(&self, ddl: &Ddl<'_>, values: &[Value]) -> SqlError {
        let error =
            self.key.missing_parent(&ddl.catalog(), &self.child, values, ddl.host.context());
        ddl.session.discreetly(self.child.id, error)
    }
}
