//! Which locks the write of a row is going to take beside that row's own, so that those of many rows can be asked for at once.
//!
//! No answer depends on this: each write still takes its locks, and errors are left for its turn.

use tidepool_catalog::Upkeep;
use tidepool_txn::{LockMode, RowKey, Transaction};
use tidepool_types::{Result, Value};

use super::TableLayout;
use crate::Host;
use crate::expr::Expr;

/// The locks of some rows' writes, in their order.
#[derive(Default)]
pub(crate) struct Turns {
    locks: Vec<Vec<(RowKey, LockMode)>>,
}

impl TableLayout {
    /// Whether a row's keys follow from its values, and nothing else that could wait comes between two rows.
    pub(crate) fn has_known_turns(&self) -> bool {
        let table = &self.table;
        let unique = self.indexes.iter().zip(&table.indexes).filter(|it| it.1.unique);
        let mut inputs = unique.flat_map(|(shape, _)| shape.parts.iter().chain(&shape.predicate));
        inputs.all(Expr::is_plain)
            && self.generated.is_empty()
            && table.exclusions.is_empty()
            && !table.triggers.iter().any(|it| it.before && it.for_each_row)
            && !self.constraints().chain(&self.trigger_conditions).any(Expr::calls_volatile)
            && table.indexes.iter().all(|it| it.deferrable.is_none() && it.upkeep == Upkeep::Full)
    }

    pub(crate) fn is_in_unique_key(&self, column: u16) -> bool {
        let mut unique = self.table.indexes.iter().filter(|it| it.unique);
        self.table.key_columns().contains(&column) || unique.any(|it| it.reads.contains(&column))
    }

    /// The row's key in the table and in each unique index, where it has one. `None` if one can't be made.
    pub(crate) async fn keys_of(
        &self,
        host: &mut dyn Host,
        row: &[Value],
    ) -> Option<Vec<Option<RowKey>>> {
        let table = &self.table;
        let mut keys = vec![table.key_of(row).ok()?.map(|key| RowKey { tree: table.tree, key })];
        for (position, index) in table.indexes.iter().enumerate().filter(|it| it.1.unique) {
            let entry = self.index_entry(host, position, row, &[]).await.ok()?;
            keys.push(
                entry
                    .filter(|it| it.may_collide)
                    .map(|it| RowKey { tree: index.tree, key: it.key }),
            );
        }
        Some(keys)
    }
}

impl Turns {
    /// Those of each turn.
    pub fn keys(&self) -> Vec<Vec<RowKey>> {
        self.locks.iter().map(|turn| turn.iter().map(|it| it.0.clone()).collect()).collect()
    }

    pub fn push(&mut self, locks: Vec<(RowKey, LockMode)>) {
        self.locks.push(locks);
    }

    /// Adds a write to the last turn, and says whether it could. Without `new` the row is deleted.
    pub async fn add_change(
        &mut self,
        host: &mut dyn Host,
        layout: &TableLayout,
        (at, old): (&RowKey, &[Value]),
        new: Option<&[Value]>,
    ) -> bool {
        let Some(before) = layout.keys_of(host, old).await else { return false };
        let after = match new {
            Some(new) => layout.keys_of(host, new).await,
            None => Some(vec![None; before.len()]),
        };
        let Some(after) = after else { return false };
        let (is_moving, turn) = (before[0] != after[0], self.locks.len() - 1);
        let locks = &mut self.locks[turn];
        if before != after {
            locks.push((at.clone(), LockMode::Delete));
        }
        // Each entry names its row's key.
        for (old, new) in before.into_iter().zip(after).filter(|it| is_moving || it.0 != it.1) {
            let new = new.filter(|it| {
                Some(it) != old.as_ref() && !host.transaction().assumes_new_keys_free()
            });
            locks.extend(old.map(|it| (it, LockMode::Delete)));
            locks.extend(new.map(|it| (it, LockMode::NoKeyUpdate)));
        }
        true
    }

    /// Drops the last turn, whose locks can't all be told.
    pub fn pop(&mut self) {
        self.locks.pop();
    }

    /// Gives back the locks of all but the first turns.
    pub async fn keep_first(&self, count: usize, transaction: &Transaction) -> Result<()> {
        let (kept, later) = self.locks.split_at(count);
        Ok(transaction.unlock_all_but(kept, later.iter().flatten().map(|it| &it.0)).await?)
    }

    /// See [`Transaction::lock_in_turn`].
    pub async fn lock(&self, transaction: &Transaction) -> Result<usize> {
        Ok(transaction.lock_in_turn(&self.locks).await?)
    }
}
