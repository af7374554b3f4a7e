//! Finding out in few round trips what one new row collides with.

use tidepool_base::Key;
use tidepool_catalog::{Index, Upkeep};
use tidepool_txn::{Isolation, LockMode, RowKey, Source, Transaction};
use tidepool_types::{Result, Value};

use super::TableWriter;
use crate::Host;
use crate::node::Conflict;

impl TableWriter {
    /// Whether each unique key of a new row at `at` would take a request of its own.
    pub(super) fn would_lock_singly(&self, host: &dyn Host, at: &RowKey) -> bool {
        let transaction = host.transaction();
        !transaction.may_assume()
            && self.layout.table.indexes.iter().any(|index| index.unique)
            && !transaction.has_spilled()
            && !transaction.has_touched_key(at)
    }

    /// Takes the locks that storing the row is about to, with one request if none is busy.
    pub(super) async fn lock_keys_of(
        &self,
        host: &mut dyn Host,
        at: &RowKey,
        row: &[Value],
    ) -> Result<()> {
        let mut keys = vec![at.clone()];
        for (position, index) in self.layout.table.indexes.iter().enumerate() {
            let shape = &self.layout.indexes[position];
            // An expression may fail or wait, and that must come before the wait for a later key.
            if !shape.predicate.is_empty() || !shape.parts.iter().all(|it| it.as_slot().is_some()) {
                break;
            } else if index.unique && index.upkeep == Upkeep::Full {
                keys.extend(self.arbiter_key(host, Some(position), row).await?);
            }
        }
        lock_while_free(host.transaction(), keys).await
    }

    /// For new rows whose `undrawn` columns are still to be filled. Locks their other keys while those are free,
    /// and returns how many of the first rows are thus sure not to wait.
    pub(crate) async fn lock_rows_while_free<'r>(
        &mut self,
        host: &mut dyn Host,
        rows: impl Iterator<Item = &'r [Value]>,
        undrawn: &[usize],
    ) -> Result<usize> {
        let layout = self.named.clone();
        let table = &layout.table;
        let is_wanted = |index: Option<usize>| {
            let columns = index.map_or(table.key_columns(), |at| &table.indexes[at].reads);
            columns.iter().all(|&column| !undrawn.contains(&column.into()))
        };
        let unique = layout.indexes.iter().zip(&table.indexes).filter(|it| it.1.unique);
        let mut inputs = unique.flat_map(|(shape, _)| shape.parts.iter().chain(&shape.predicate));
        let are_keys_known = !self.is_routing()
            && layout.generated.is_empty()
            && table.exclusions.is_empty()
            && inputs.all(|it| it.is_plain());
        let (mut keys, mut ends) = (Vec::new(), Vec::new());
        for row in rows.take_while(|_| are_keys_known) {
            keys.extend(self.unique_keys(host, [row], is_wanted).await?);
            ends.push(keys.len());
        }
        let transaction = host.transaction();
        // One that it has touched may be taken, and lead to a wait for that row.
        keys.truncate(keys.iter().take_while(|key| !transaction.has_touched_key(key)).count());
        lock_while_free(transaction, keys.clone()).await?;
        let free = keys.iter().take_while(|key| transaction.has_found_free(key)).count();
        Ok(ends.partition_point(|&end| end <= free))
    }

    /// For an upsert by a unique index: the row that had the key a moment ago. Only that row's lock can tell
    /// whether it still has. The entry is not locked, which would take a second request to undo.
    pub(crate) async fn likely_conflict(
        &self,
        host: &mut dyn Host,
        conflict: &Conflict,
        row: &[Value],
    ) -> Result<Option<Key>> {
        let [index @ Some(_)] = self.arbiters(conflict)?[..] else { return Ok(None) };
        if conflict.update.is_none() || host.transaction().isolation() != Isolation::ReadCommitted {
            return Ok(None);
        }
        let Some(at) = self.arbiter_key(host, index, row).await? else { return Ok(None) };
        host.transaction().observe(Source::Rows).await?;
        let Some(entry) = host.transaction().glance(&at).await? else { return Ok(None) };
        Ok(Some(Index::table_key_of(&at.key, &entry)?.into()))
    }
}

/// Locks keys to be inserted, up to the first that is taken or busy. It never waits.
pub(super) async fn lock_while_free(
    transaction: &Transaction,
    mut keys: Vec<RowKey>,
) -> Result<()> {
    keys.retain(|key| !transaction.has_touched_key(key));
    transaction.lock_free(&keys, LockMode::NoKeyUpdate).await?;
    let free = keys.iter().take_while(|key| transaction.has_found_free(key)).count();
    Ok(transaction.unlock_all_unused(&keys[free..]).await?)
}
