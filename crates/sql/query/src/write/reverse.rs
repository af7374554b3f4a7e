//! Keeps up an index that has a reverse tree, whose old entries are looked up and not computed.

use smallvec::SmallVec;
use tidepool_base::{Row, TreeId};
use tidepool_catalog::{EntryList, IndexEntry, Upkeep};
use tidepool_txn::{LockMode, RowKey};
use tidepool_types::{Result, Value};

use super::{TableLayout, TableWriter};
use crate::Host;

impl TableLayout {
    /// [`Self::index_entries`], and what the index's reverse tree is to hold for them, if anything.
    pub async fn listed_entries(
        &self,
        host: &mut dyn Host,
        position: usize,
        row: &[Value],
        table_key: &[u8],
    ) -> Result<(SmallVec<[IndexEntry; 1]>, Option<EntryList>)> {
        let index = &self.table.indexes[position];
        if index.reverse_tree.is_none() {
            return Ok((self.index_entries(host, position, row, table_key).await?, None));
        }
        let Some(parts) = Box::pin(self.index_parts(host, position, row)).await? else {
            return Ok(Default::default());
        };
        let entries: SmallVec<_> = match index.is_inverted() {
            true => index.term_entries(&parts, table_key)?.into(),
            false => [index.entry(&self.table, &parts, table_key)?].into(),
        };
        let keys = Vec::from_iter(entries.iter().map(|entry| entry.key.clone()));
        let list = EntryList { keys, exclusion_lock: self.exclusion_lock(position, &parts) };
        Ok((entries, Some(list).filter(|list| !list.keys.is_empty())))
    }

    /// Whether an index would be given the very same values. Equal ones, such as 1.0 and 1.00, won't do.
    pub(super) fn has_same_inputs(&self, position: usize, old: &[Value], new: &[Value]) -> bool {
        let columns = self.indexed_columns(position);
        let [old, new] = [old, new].map(|row| {
            let mut fields = Row::new();
            columns.iter().for_each(|&at| row[at].write_field(&mut fields));
            fields
        });
        old == new
    }
}

impl TableWriter {
    /// Takes out the entries of the row at `old`, and adds those of `new`, given with its key.
    pub(super) async fn replace_listed(
        &self,
        host: &mut dyn Host,
        (position, reverse_tree): (usize, TreeId),
        old: Option<&RowKey>,
        new: Option<(&[u8], &[Value])>,
    ) -> Result<()> {
        let index = &self.layout.table.indexes[position];
        let list_at = |key: &[u8]| RowKey { tree: reverse_tree, key: key.into() };
        let (entries, after) = match new.filter(|_| index.upkeep == Upkeep::Full) {
            Some((key, row)) => self.layout.listed_entries(host, position, row, key).await?,
            None => Default::default(),
        };
        let mut kept = Vec::new();
        if let Some(old) = old {
            let (transaction, place) = (host.transaction(), list_at(&old.key));
            let stored = transaction.lock_newest(&place, LockMode::NoKeyUpdate).await?.row;
            let before = EntryList::decode(stored.as_ref());
            let staying = after.as_ref().filter(|_| new.is_some_and(|new| *new.0 == *old.key));
            if staying == Some(&before) {
                return Ok(());
            }
            if let Some(key) = before.exclusion_lock {
                transaction
                    .lock_newest(&RowKey { tree: index.tree, key }, LockMode::Update)
                    .await?;
            }
            for key in before.keys {
                if staying.is_some_and(|list| list.keys.binary_search(&key).is_ok()) {
                    kept.push(key);
                    continue;
                }
                let at = RowKey { tree: index.tree, key };
                if index.unique {
                    // So that whoever inserts the same value waits for the outcome.
                    transaction.lock_newest(&at, LockMode::Update).await?;
                }
                transaction.delete(&at)?;
            }
            if stored.is_some() {
                transaction.delete(&place)?;
            }
        }
        if let Some(((key, row), list)) = new.zip(after) {
            for entry in entries.into_iter().filter(|it| kept.binary_search(&it.key).is_err()) {
                self.add_entry(host, position, entry, row).await?;
            }
            host.transaction().put(&list_at(key), list.encode()?)?;
        }
        Ok(())
    }
}
