//! A new slot's starting point: a snapshot, and the position before which lie just the commits that it sees.

use tidepool_base::Timestamp;
use tidepool_catalog::feed_lock;
use tidepool_txn::{TableLockMode, Transaction, list_prepared};
use tidepool_types::Result;

use crate::reader::Chunks;
use crate::record::{Bytes, Chunk, Record, Unpacked};
use crate::segments::pause;
use crate::{HeldSlot, Lsn, current_position, stored_position};

impl HeldSlot {
    /// Waits for the transactions that the stream may have only a part of: those that have written in its database.
    /// Returns a position before which there is no commit that a snapshot taken afterwards would miss.
    pub async fn await_earlier_writers(&self, transaction: &Transaction) -> Result<Lsn> {
        current_position(&self.engine).await?;
        let database = self.read().await?.definition.database;
        let mut prepared = list_prepared(&self.engine).await?;
        transaction.hold_table_lock(feed_lock(database), TableLockMode::Outwait, true).await?;
        // One from before format 12 has not entered that lock.
        prepared.retain(|(_, heading)| heading.label.database == database.0);
        while !prepared.is_empty() {
            pause().await?;
            let left = list_prepared(&self.engine).await?;
            prepared.retain(|(_, own)| left.iter().any(|(_, it)| it.prepared == own.prepared));
        }
        stored_position(&self.engine).await
    }

    /// Makes the slot begin with the first commit above `snapshot`, which is not before `earliest`.
    pub async fn start_after(&self, snapshot: Timestamp, earliest: Lsn) -> Result<Lsn> {
        let end = current_position(&self.engine).await?;
        let (mut chunks, mut start) = (Chunks::seek(self, earliest).await?, earliest);
        'search: while start < end {
            for row in chunks.fetch(self).await? {
                let chunk = Chunk::from_row(&row)?;
                let mut records = Unpacked::new(chunk.compressed)?;
                records.take::<Vec<Bytes<'_>>>()?;
                start = chunk.start;
                while !records.is_used_up() {
                    match records.take::<Record<'_>>()? {
                        Record::Begin(begin) if begin.timestamp > snapshot => break 'search,
                        record => start.0 += record.width(),
                    }
                }
            }
        }
        self.update(|slot| (slot.confirmed, slot.is_ready) = (start, true)).await?;
        Ok(start)
    }
}
