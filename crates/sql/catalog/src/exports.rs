//! Exported snapshots. One may be imported only while its exporter is open, or any role could read
//! the past: rows that were deleted before it was given the right to their table, say.
//!
//! So the exporter holds a shared lock on a key that stands for the snapshot, and an importer looks
//! whether someone does.

use tidepool_base::{Key, Timestamp};
use tidepool_txn::{LockMode, RowKey, Transaction, WaitPolicy};
use tidepool_types::Result;

use crate::stored::TRANSACTION_NUMBERS;
use crate::{CatalogSession, Errand};

/// The keys of `transaction_ids.rs` come before these.
const EXPORTS: u8 = 10;

impl CatalogSession {
    pub async fn export_snapshot(&self, transaction: &Transaction) -> Result<Timestamp> {
        let snapshot = transaction.export_snapshot().await?;
        let key = self.export_key(snapshot);
        transaction.lock_newest(&key, LockMode::Share).await?;
        transaction.keep_lock(&key);
        self.draft.borrow_mut().has_exported_snapshot = true;
        Ok(snapshot)
    }

    /// Returns false unless an open transaction of this database has exported the snapshot.
    pub async fn import_snapshot(
        &self,
        transaction: &Transaction,
        snapshot: Timestamp,
    ) -> Result<bool> {
        let (errand, key) = (Errand::begin(transaction.engine())?, self.export_key(snapshot));
        let is_held =
            errand.lock_all(vec![key], LockMode::Update, WaitPolicy::Peek).await?[0].is_none();
        let is_imported = is_held && transaction.import_snapshot(snapshot).await?;
        if is_imported {
            // A dump's worker goes by the names that its leader was shown.
            self.shown_at(snapshot, None).await?;
        }
        Ok(is_imported)
    }

    fn export_key(&self, snapshot: Timestamp) -> RowKey {
        let parts =
            [&[EXPORTS][..], &self.cache.database.0.to_be_bytes(), &snapshot.0.to_be_bytes()];
        RowKey { tree: TRANSACTION_NUMBERS, key: Key::from(&parts.concat()[..]) }
    }
}
