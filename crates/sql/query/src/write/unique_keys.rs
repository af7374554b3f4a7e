//! Which keys a write will have to lock, as far as that can be told before it is made.

use std::sync::Arc;

use tidepool_catalog::Upkeep;
use tidepool_txn::RowKey;
use tidepool_types::{Result, Value};

use super::{TableLayout, TableWriter};
use crate::Host;
use crate::expr::Expr;

impl TableLayout {
    /// If so, a row may be written otherwise than its statement says, or not at all.
    pub(crate) fn has_before_row_trigger(&self) -> bool {
        self.table.triggers.iter().any(|it| it.before && it.for_each_row)
    }

    /// AFTER triggers wait for the end of the statement, but their conditions don't.
    pub(crate) fn runs_triggers_between_rows(&self) -> bool {
        self.has_before_row_trigger() || !self.trigger_conditions.iter().all(Expr::is_plain)
    }

    pub(crate) fn is_in_unique_key(&self, column: u16) -> bool {
        self.table.key_columns().contains(&column)
            || self.table.indexes.iter().any(|it| it.unique && it.reads.contains(&column))
    }

    /// Adds the keys at which another row would collide with this one, whose generated columns are still to be computed.
    /// `is_wanted` gets the index's position, or `None` for the primary key. An error is left for the write itself.
    pub(crate) async fn add_unique_keys(
        &self,
        host: &mut dyn Host,
        row: &[Value],
        is_wanted: impl Fn(Option<usize>) -> bool,
        keys: &mut Vec<RowKey>,
    ) {
        let table = &self.table;
        let are_given = |columns: &[u16]| !self.generated.iter().any(|it| columns.contains(&it.0));
        if is_wanted(None) && are_given(table.key_columns()) {
            keys.extend(
                table.key_of(row).ok().flatten().map(|key| RowKey { tree: table.tree, key }),
            );
        }
        for (position, index) in table.indexes.iter().enumerate().filter(|it| it.1.unique) {
            let shape = &self.indexes[position];
            if index.upkeep == Upkeep::Full
                && is_wanted(Some(position))
                && are_given(&index.reads)
                && shape.parts.iter().chain(&shape.predicate).all(|expr| expr.is_plain())
                && let Ok(Some(entry)) = self.index_entry(host, position, row, &[]).await
                && entry.may_collide
            {
                keys.push(RowKey { tree: index.tree, key: entry.key });
            }
        }
    }
}

impl TableWriter {
    /// The table that a new row will be stored in, unless it fits in none, or DDL has come between.
    pub(crate) async fn destination(
        &mut self,
        host: &mut dyn Host,
        row: &[Value],
    ) -> Result<Option<Arc<TableLayout>>> {
        let mut layout = self.named.clone();
        if self.is_routing() {
            let Ok(found) = Box::pin(self.routing.route(host, row)).await else { return Ok(None) };
            layout = found.clone();
            if !Box::pin(self.enter_partition(host, layout.table.id)).await? {
                return Ok(None);
            }
        }
        Ok(Some(layout))
    }

    /// The unique keys of these new rows, in order. None, if those of any row can't be told.
    pub(crate) async fn unique_keys<'r>(
        &mut self,
        host: &mut dyn Host,
        rows: impl IntoIterator<Item = &'r [Value]>,
        is_wanted: impl Fn(Option<usize>) -> bool + Copy,
    ) -> Result<Vec<RowKey>> {
        let mut keys = Vec::new();
        for row in rows {
            let is_certain = |it: &Arc<TableLayout>| {
                !it.has_before_row_trigger()
                    && !it.generated.iter().any(|column| it.is_in_unique_key(column.0))
            };
            match self.destination(host, row).await?.filter(is_certain) {
                Some(layout) => layout.add_unique_keys(host, row, is_wanted, &mut keys).await,
                None => return Ok(Vec::new()),
            }
        }
        Ok(keys)
    }

    /// Locks, in one round trip, the keys that inserting these rows is about to need.
    pub async fn lock_ahead<'r>(
        &mut self,
        host: &mut dyn Host,
        rows: impl IntoIterator<Item = &'r [Value]>,
    ) -> Result<()> {
        let keys = self.unique_keys(host, rows, |_| true).await?;
        Ok(host.transaction().lock_all_to_insert(&keys).await?)
    }
}
