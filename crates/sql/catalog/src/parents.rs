//! Getting at the row that a foreign key refers to, beside DDL on its table.

use std::sync::Arc;

use tidepool_txn::{RowKey, Transaction};
use tidepool_types::{Result, Value};

use crate::{Catalog, CatalogSession, ForeignKey, Index, Table};

impl ForeignKey {
    /// Enters `parent`, and the partition of it that would hold this reference's row, as one who locks rows there.
    pub async fn enter_holder(
        &self,
        session: &CatalogSession,
        transaction: &Transaction,
        parent: &Table,
        reference: &[Value],
    ) -> Result<Arc<Catalog>> {
        let mut entered = parent.id;
        loop {
            let locks = [entered.row_lockers_lock(), entered.table_lock()];
            let catalog = session.enter(transaction, &locks).await?;
            let holder = self.holder(&catalog, parent, reference).0.id;
            if std::mem::replace(&mut entered, holder) == holder {
                return Ok(catalog);
            }
        }
    }

    /// For a parent whose index entry the transaction's snapshot lacks. The index may be newer than that, so this
    /// finds the row by the newest entry, and requires both if the snapshot has the row under the same key.
    pub async fn require_past_new_index(
        &self,
        transaction: &Transaction,
        catalog: &Catalog,
        parent: &Table,
        reference: &[Value],
    ) -> Result<bool> {
        let (table, entry) = (
            self.holder(catalog, parent, reference).0,
            self.parent_row(catalog, parent, reference),
        );
        if entry.tree == table.tree || transaction.fixed_snapshot().is_none() {
            return Ok(false);
        }
        let (then, now) = (transaction.view(), transaction.latest_view());
        let Some(found) = now.get(&entry).await? else { return Ok(false) };
        let row = RowKey { tree: table.tree, key: Index::table_key_of(&entry.key, &found)?.into() };
        let Some(old) = then.get(&row).await? else { return Ok(false) };
        let mut values = Vec::with_capacity(table.columns.len());
        table.decode_row(&old, &mut values)?;
        let had_key = self.parent_columns.iter().map(|&at| &values[usize::from(at)]).eq(reference);
        Ok(had_key && then.require(&row).await? && now.require(&entry).await?)
    }
}
