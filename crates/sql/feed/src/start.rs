//! A new slot's starting point: a snapshot, and the position before which lie just the commits that it sees.

use std::collections::BTreeSet;

use tidepool_base::{Key, Timestamp, TreeId};
use tidepool_catalog::{Errand, FEED_LOCK};
use tidepool_txn::intent::WriterId;
use tidepool_txn::{LockMode, RowKey, TableLockMode, Transaction, WaitPolicy};
use tidepool_types::Result;

use crate::reader::Chunks;
use crate::record::{Bytes, Chunk, Record, Unpacked};
use crate::segments::{pause, scan};
use crate::{HeldSlot, Lsn, current_position, stored_position};

impl HeldSlot {
    /// Waits for the transactions that the stream may have only a part of: those that have renewed a table or spilled.
    /// Returns a position before which there is no commit that a snapshot taken afterwards would miss.
    pub async fn await_earlier_writers(&self, transaction: &Transaction) -> Result<Lsn> {
        current_position(&self.engine).await?;
        transaction.hold_table_lock(FEED_LOCK, TableLockMode::Outwait, true).await?;
        let errand = Errand::begin(&self.engine)?;
        let notes = RowKey { tree: TreeId::SPILLS, key: Key::new() };
        let writer_of = |key: &[u8], _: &[u8]| {
            Ok(key.first_chunk().map(|it| WriterId(u64::from_be_bytes(*it))))
        };
        let writers = scan(&errand, notes, errand.snapshot().await?, writer_of).await?;
        drop(errand);
        let errand = Errand::begin(&self.engine)?;
        for writer in BTreeSet::from_iter(writers.into_iter().flatten()) {
            while errand
                .lock_all(vec![writer.outcome_key()], LockMode::KeyShare, WaitPolicy::Peek)
                .await?[0]
                .is_none()
            {
                pause().await?;
            }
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
        self.read().await.map(|_| start)
    }
}
