//! Bounds the size of a connection's temporary tables, which any role may make.
//!
//! Every write to them is charged. Deletions and overwrites make that too much, so when the charges
//! pass the limit the tables are measured, and only the measure can fail a statement.

use std::cell::Cell;

use tidepool_base::{KeyRange, TreeId};
use tidepool_txn::Transaction;
use tidepool_types::{Result, sql_error};

use crate::{CatalogSession, Object};

/// Tables that stay near the limit are measured again after this share of it has been written.
const SLACK_DIVISOR: u64 = 8;

#[derive(Default)]
pub(crate) struct Quota {
    limit_bytes: Cell<Option<u64>>,
    /// At least the tables' size, less the slack.
    charged_bytes: Cell<u64>,
}

impl CatalogSession {
    pub fn set_temporary_limit(&self, limit_bytes: Option<u64>) {
        self.temporary_quota.limit_bytes.set(limit_bytes);
    }

    /// Charges `bytes` that are about to be written to a temporary table. `unpublished_bytes` is
    /// what lies in trees that no definition names yet.
    pub async fn charge_temporary(
        &self,
        transaction: &Transaction,
        bytes: u64,
        unpublished_bytes: u64,
    ) -> Result<()> {
        let Quota { limit_bytes, charged_bytes } = &self.temporary_quota;
        charged_bytes.set(charged_bytes.get() + bytes);
        let Some(limit) = limit_bytes.get().filter(|&limit| charged_bytes.get() > limit) else {
            return Ok(());
        };
        let mut size = unpublished_bytes;
        for tree in self.temporary_trees() {
            let mut rows = transaction.latest_view().scan(tree, KeyRange::default(), false);
            while size <= limit
                && let Some(batch) = rows.next_batch(8192).await?
            {
                size += batch.size_bytes() as u64;
            }
        }
        if size > limit {
            let error = sql_error!(
                CONFIGURATION_LIMIT_EXCEEDED,
                "temporary tables exceed tidepool.temporary_table_limit ({}kB)",
                limit >> 10
            );
            return Err(error.with_hint("A superuser can raise it with ALTER ROLE ... SET."));
        }
        charged_bytes.set(size.min(limit - limit / SLACK_DIVISOR));
        Ok(())
    }

    pub(crate) async fn charge_commit(&self, transaction: &Transaction) -> Result<()> {
        if !self.temporary_trees().into_iter().any(|tree| transaction.has_touched(tree)) {
            return Ok(());
        }
        self.charge_temporary(transaction, transaction.written_bytes() as u64, 0).await
    }

    pub(crate) fn temporary_trees(&self) -> Vec<TreeId> {
        let catalog = self.last_seen();
        catalog.temporary_objects().flat_map(Object::trees).collect()
    }
}
