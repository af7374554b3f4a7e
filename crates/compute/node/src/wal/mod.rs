//! This node's log: group commit, and the untrimmed entries, kept in memory for a replay.
//!
//! ```text
//! entry  = time? record*
//! time   = microseconds no-transaction 0
//! record = timestamp transaction count (tree key change){count}
//! ```
//!
//! The coordinator's log also has the records that other nodes have forwarded. An entry starts with the latest
//! time of day while that is recent (`transport/time_of_day.rs`). To most readers that is a record without writes.

pub(crate) mod archive;
pub(crate) mod records;
pub(crate) mod retention;
mod shelf;
mod space;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use tidepool_base::storage::{LogIndex, StorageCommand};
use tidepool_base::{Change, Incarnation, Moment, Timestamp, TransactionId, TreeId};
use tidepool_btree::StoredChange;
use tidepool_cache::PendingWrite;
use tidepool_protocol::{RowKey, Write};

use self::shelf::{Outline, Shelf, Size};
use crate::encoding::encode;
use crate::transport::time_of_day::TimeOfDay;

/// What a write adds to a log record besides its key and row, at most.
const WRITE_OVERHEAD_BYTES: usize = 20;
const EDIT_BYTES: usize = 24;
/// While this many entries are being synced, commits collect into the next one.
const MAX_APPENDS_IN_FLIGHT: usize = 3;
const FULL_BATCH_BYTES: usize = 1 << 20;
/// A record above this size is *bulk*: part of a load, an index build or the like. Bulk records have
/// a share of the log of their own, so they wait for checkpoints and for the archive while ordinary
/// commits go on.
const BULK_RECORD_BYTES: usize = 32 << 10;
const SLOWEST_BYTES_PER_MILLISECOND: usize = 4 << 10;
/// Longer than a change waits for its page to be written.
const LONGEST_WITHOUT_TRIM: Duration = Duration::from_secs(15);
/// How many full logs a backup may fall behind. A start after a full stop reads the shelves too.
const LOGS_PER_SHELF: usize = 16;

pub fn record_bytes(write: &Write) -> usize {
    let change = match &write.change {
        Change::Put(row) => row.len(),
        Change::Delete => 0,
        Change::Edit(edits) => edits.iter().map(|it| EDIT_BYTES + it.heap_bytes()).sum(),
    };
    WRITE_OVERHEAD_BYTES + write.row.key.len() + change
}

pub fn is_bulk(writes: &[Write]) -> bool {
    writes.iter().map(record_bytes).sum::<usize>() > BULK_RECORD_BYTES
}

#[derive(Clone, Default)]
pub struct Entry {
    outline: Outline,
    pub bytes: Bytes,
    /// For an entry of this node's own, where each write was locked.
    pub owners: Vec<Incarnation>,
}

impl From<Bytes> for Entry {
    fn from(bytes: Bytes) -> Entry {
        Entry { bytes, ..Entry::default() }
    }
}

/// A record that is not known to be durable.
pub enum Appended {
    Own(u64),
    Forwarded(TransactionId, Timestamp),
    /// No record, but word for a follower on this node that those before are durable.
    Awaited(Incarnation, tidepool_cache::Verdict),
}

/// The writes of a record, for another node's log.
#[derive(Debug, Serialize, Deserialize)]
pub struct EncodedWrites {
    count: usize,
    bytes: Bytes,
}

impl EncodedWrites {
    pub fn of(writes: &[Write]) -> EncodedWrites {
        let mut bytes = Vec::with_capacity(writes.iter().map(record_bytes).sum());
        writes.iter().for_each(|write| encode(&(&write.row, &write.change), &mut bytes));
        EncodedWrites { count: writes.len(), bytes: bytes.into() }
    }
}

fn encode_record(at: Timestamp, by: TransactionId, writes: &[Write], bytes: &mut Vec<u8>) {
    encode(&(at, by, writes.len()), bytes);
    writes.iter().for_each(|write| encode(&(&write.row, &write.change), bytes));
}

fn encode_time(time_of_day: i64, bytes: &mut Vec<u8>) {
    encode_record(Timestamp(time_of_day as u64), TransactionId::default(), &[], bytes);
}

pub fn time_of_day_in(entry: &[u8]) -> Option<i64> {
    let (time, by, count): (Timestamp, TransactionId, usize) = postcard::from_bytes(entry).ok()?;
    (by == TransactionId::default() && count == 0).then_some(time.0 as i64)
}

#[derive(Default)]
pub struct Log {
    batch: Vec<u8>,
    batch_transactions: Vec<Appended>,
    batch_oldest: Option<Timestamp>,
    batch_newest: Timestamp,
    batch_owners: Vec<Incarnation>,
    batch_bulk_bytes: usize,
    /// Just before `first_in_memory`.
    shelf: Shelf,
    entries: VecDeque<Entry>,
    /// Copies of this node's records that are durable in the sequencer's log, one to an entry.
    forwarded: VecDeque<Entry>,
    /// Commits with a write that was not seen installed where it was locked. That includes those which a recovery has overtaken.
    pub strays: BTreeSet<Timestamp>,
    first_in_memory: LogIndex,
    /// As the stores were last told.
    trimmed_before: LogIndex,
    /// When it was last trimmed, or had nothing to trim.
    kept_up_at: Option<Moment>,
    /// Of `entries`.
    in_memory: Size,
    /// For each of the last entries that is not durable yet: since when, and whose it is.
    in_flight: VecDeque<(Moment, Vec<Appended>)>,
    pub appended_bytes: u64,
    /// While they are, only changes to the schema commit, so that tables can be dropped.
    pub stores_are_full: bool,
    pub space: space::Space,
}

impl Log {
    pub fn add(
        &mut self,
        timestamp: Timestamp,
        transaction: TransactionId,
        writes: &[Write],
        owners: impl Iterator<Item = Incarnation>,
    ) {
        let (start, most_bytes) = (self.batch.len(), writes.iter().map(record_bytes).sum());
        self.batch.reserve(most_bytes);
        encode_record(timestamp, transaction, writes, &mut self.batch);
        if most_bytes > BULK_RECORD_BYTES {
            self.batch_bulk_bytes += self.batch.len() - start;
        }
        self.batch_owners.extend(owners);
        self.batch_transactions.push(Appended::Own(transaction.number));
        self.note_in_batch(timestamp);
    }

    pub fn add_forwarded(
        &mut self,
        timestamp: Timestamp,
        transaction: TransactionId,
        writes: &EncodedWrites,
    ) {
        encode(&(timestamp, transaction, writes.count), &mut self.batch);
        self.batch.extend_from_slice(&writes.bytes);
        // This node doesn't see them installed, so no one vouches for them in a replay.
        self.batch_owners.extend(std::iter::repeat_n(Incarnation::default(), writes.count));
        self.batch_transactions.push(Appended::Forwarded(transaction, timestamp));
        self.note_in_batch(timestamp);
    }

    fn note_in_batch(&mut self, timestamp: Timestamp) {
        self.batch_oldest = Some(self.batch_oldest.map_or(timestamp, |it| it.min(timestamp)));
        self.batch_newest = self.batch_newest.max(timestamp);
    }

    /// Only this node knows where those writes are installed, so a replay leaves them to it.
    pub fn keep_forwarded(
        &mut self,
        timestamp: Timestamp,
        transaction: TransactionId,
        writes: &[Write],
        owners: impl Iterator<Item = Incarnation>,
    ) {
        let mut bytes = Vec::with_capacity(writes.iter().map(record_bytes).sum());
        encode_record(timestamp, transaction, writes, &mut bytes);
        let (bytes, owners) = (bytes.into(), owners.collect());
        let outline = Outline { oldest: timestamp, newest: timestamp, size: Size::default() };
        self.forwarded.push_back(Entry { outline, bytes, owners });
    }

    pub fn forwarded(&self) -> impl ExactSizeIterator<Item = &Entry> {
        self.forwarded.iter()
    }

    /// Keeps a verdict until all that has been added is durable. Returns false if it is already.
    pub fn await_all(&mut self, node: Incarnation, verdict: tidepool_cache::Verdict) -> bool {
        let batch = Some(&mut self.batch_transactions).filter(|batch| !batch.is_empty());
        let last = batch.or(self.in_flight.back_mut().map(|(_, records)| records));
        last.map(|records| records.push(Appended::Awaited(node, verdict))).is_some()
    }

    pub fn is_batch_full(&self) -> bool {
        self.batch.len() >= FULL_BATCH_BYTES
    }

    pub fn can_append(&self) -> bool {
        !self.batch.is_empty() && self.in_flight.len() < MAX_APPENDS_IN_FLIGHT
            || self.is_batch_full()
    }

    pub fn take_append(&mut self, now: Moment, time: &TimeOfDay) -> Option<StorageCommand> {
        if !self.can_append() {
            return None;
        }
        if let Some(time_of_day) = time.recent() {
            let records_bytes = self.batch.len();
            encode_time(time_of_day, &mut self.batch);
            let time_bytes = self.batch.len() - records_bytes;
            self.batch.rotate_right(time_bytes);
        }
        // Copying a huge record would hold up the node, and with it the renewal of its lease.
        let entry = match self.batch.len() > 2 * FULL_BATCH_BYTES {
            true => Bytes::from(std::mem::take(&mut self.batch)),
            false => Bytes::copy_from_slice(&self.batch),
        };
        let index = self.end();
        self.batch.clear();
        self.batch.shrink_to(FULL_BATCH_BYTES);
        self.appended_bytes += entry.len() as u64;
        let (newest, owners) = (self.batch_newest, std::mem::take(&mut self.batch_owners));
        self.batch_owners.reserve(owners.len().min(256));
        let bulk_bytes = std::mem::take(&mut self.batch_bulk_bytes);
        let size = Size { ordinary_bytes: entry.len() - bulk_bytes, bulk_bytes };
        let oldest = self.batch_oldest.take().expect("the batch has a record");
        self.in_memory.add(size);
        let outline = Outline { oldest, newest, size };
        self.entries.push_back(Entry { outline, bytes: entry.clone(), owners });
        self.in_flight.push_back((now, std::mem::take(&mut self.batch_transactions)));
        Some(StorageCommand::Append { index, entry })
    }

    pub fn end(&self) -> LogIndex {
        self.first_in_memory + self.entries.len() as u64
    }

    fn durable_end(&self) -> LogIndex {
        self.end() - self.in_flight.len() as u64
    }

    /// The next entry below `end` that was not known to be durable: when it was appended, and its transactions.
    pub fn take_durable(&mut self, end: LogIndex) -> Option<(Moment, Vec<Appended>)> {
        (self.durable_end() < end).then(|| self.in_flight.pop_front().expect("it was appended"))
    }

    pub fn waiting_since(&self) -> Option<Moment> {
        self.in_flight.front().map(|&(since, _)| since)
    }

    /// By how much longer than its size explains the oldest append has gone unanswered.
    pub fn overdue_by(&self, now: Moment) -> Duration {
        let Some(since) = self.waiting_since() else { return Duration::ZERO };
        let unanswered = self.entries.iter().rev().take(self.in_flight.len());
        let bytes: usize = unanswered.map(|entry| entry.bytes.len()).sum();
        now - (since + Duration::from_millis((bytes / SLOWEST_BYTES_PER_MILLISECOND) as u64))
    }

    pub fn is_drained(&self) -> bool {
        self.batch.is_empty() && self.in_flight.is_empty()
    }

    /// What counts towards its limits.
    fn size(&self) -> Size {
        let bulk_bytes = self.batch_bulk_bytes;
        let mut size = Size { ordinary_bytes: self.batch.len() - bulk_bytes, bulk_bytes };
        size.add(self.in_memory);
        size.add(self.shelf.counted());
        size
    }

    pub fn size_bytes(&self) -> usize {
        self.size().bytes()
    }

    pub fn ordinary_bytes(&self) -> usize {
        self.size().ordinary_bytes
    }

    pub fn untrimmed_bytes(&self) -> usize {
        self.size_bytes() + self.shelf.excused_bytes()
    }

    /// Whether the stores can keep no more for a backup that has fallen behind.
    pub fn is_shelf_full(&self, max_bytes: usize) -> bool {
        let lacks_space =
            self.stores_are_full || self.space.room.is_some_and(|room| room < max_bytes as u64);
        let most = if lacks_space { max_bytes / 2 } else { LOGS_PER_SHELF * max_bytes };
        self.shelf.excused_bytes() > most
    }

    /// Whether a commit of these writes may start, if ordinary records may take up `max_bytes`.
    pub fn has_room_for(&self, writes: &[Write], max_bytes: usize) -> bool {
        self.has_room(max_bytes) && (self.has_bulk_room(max_bytes) || !is_bulk(writes))
    }

    /// The feed's own commits can't wait for the log to be trimmed, but they can for its entries to be shelved.
    pub fn has_room_for_feed(&self, writes: &[Write], max_bytes: usize) -> bool {
        self.in_memory.bulk_bytes <= max_bytes / 2 * 3 || self.stores_are_full || !is_bulk(writes)
    }

    pub fn memory_bytes(&self) -> usize {
        self.in_memory.bytes()
    }

    pub fn has_room(&self, max_bytes: usize) -> bool {
        self.ordinary_bytes() <= max_bytes
    }

    pub fn has_bulk_room(&self, max_bytes: usize) -> bool {
        self.has_room(max_bytes) && self.size().bulk_bytes <= max_bytes / 2
    }

    pub fn entries(&self) -> impl ExactSizeIterator<Item = &Entry> {
        self.entries.iter()
    }

    /// Whether trimming has stopped, whatever the reason.
    pub fn is_stuck(&self, now: Moment) -> bool {
        !self.is_empty() && self.kept_up_at.is_some_and(|at| now - at > LONGEST_WITHOUT_TRIM)
    }

    fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.shelf.entries().is_empty()
    }

    /// Drops the entries that no one needs, and shelves those that are not to take up memory.
    pub fn trim(
        &mut self,
        now: Moment,
        marks: TrimMarks,
        max_bytes: usize,
        time: &TimeOfDay,
    ) -> Option<StorageCommand> {
        let is_saved = |entry: &mut Entry| entry.outline.newest <= marks.saved_through;
        while self.forwarded.pop_front_if(is_saved).is_some() {}
        while self.first_in_memory < self.durable_end() {
            // One step of the feed's may make any number of commits, and none is trimmed before its end.
            let is_crowded = self.in_memory.bulk_bytes > max_bytes;
            let may_go = |entry: &mut Entry| {
                is_saved(entry) || is_crowded && entry.outline.newest <= marks.in_pages_through
            };
            let Some(Entry { outline, .. }) = self.entries.pop_front_if(may_go) else { break };
            self.in_memory.subtract(outline.size);
            self.shelf.push(outline);
            self.first_in_memory += 1;
        }
        let has_moved = self.shelf.excuse_through(marks.saved_through);
        if has_moved || self.is_empty() || self.kept_up_at.is_none() {
            self.kept_up_at = Some(now);
        }
        self.strays = self.strays.split_off(&marks.saved_through);
        self.shelf.drop_through(marks.archived_through);
        // The last durable entry has the latest time of all.
        let kept_from = self.durable_end().saturating_sub(time.recent().is_some().into());
        let before = self.first_untrimmed().min(kept_from);
        (before > self.trimmed_before).then(|| {
            self.trimmed_before = before;
            StorageCommand::Trim { before }
        })
    }

    /// Where it would be trimmed without a backup, if that is further. The last durable entry has the latest time of all.
    pub fn replay_start(&self) -> Option<LogIndex> {
        let unsaved = self.first_untrimmed() + self.shelf.excused() as u64;
        (self.shelf.excused() > 0).then(|| unsaved.min(self.durable_end() - 1))
    }

    fn first_untrimmed(&self) -> LogIndex {
        self.first_in_memory - self.shelf.entries().len() as u64
    }
}

/// How far the logs' commits have come. Each mark is at or below the one before.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TrimMarks {
    pub in_pages_through: Timestamp,
    /// The feed has them too, and so has every backup that keeps up.
    pub saved_through: Timestamp,
    /// So has every other backup.
    pub archived_through: Timestamp,
}

impl TrimMarks {
    pub fn least(self, other: TrimMarks) -> TrimMarks {
        TrimMarks {
            in_pages_through: self.in_pages_through.min(other.in_pages_through),
            saved_through: self.saved_through.min(other.saved_through),
            archived_through: self.archived_through.min(other.archived_through),
        }
    }
}

#[derive(Clone, Debug)]
pub struct LoggedWrite {
    pub timestamp: Timestamp,
    pub transaction: TransactionId,
    pub row: RowKey,
    pub change: Change,
}

/// The writes of one entry, decoded one at a time.
#[derive(Default)]
pub struct LoggedWrites {
    rest: Bytes,
    /// The present record's timestamp and transaction, and how many of its writes are to come.
    record: (Timestamp, TransactionId, usize),
}

impl LoggedWrites {
    pub fn of(entry: Bytes) -> LoggedWrites {
        LoggedWrites { rest: entry, ..LoggedWrites::default() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.rest.is_empty()
    }

    fn take<T: serde::de::DeserializeOwned>(&mut self) -> postcard::Result<T> {
        let (value, rest) = postcard::take_from_bytes(&self.rest)?;
        self.rest.advance(self.rest.len() - rest.len());
        Ok(value)
    }

    /// Whose the next write is.
    #[inline]
    fn begin_write(&mut self) -> postcard::Result<(Timestamp, TransactionId)> {
        while self.record.2 == 0 {
            self.record = self.take()?;
        }
        self.record.2 -= 1;
        Ok((self.record.0, self.record.1))
    }

    fn take_write(&mut self) -> postcard::Result<LoggedWrite> {
        let (timestamp, transaction) = self.begin_write()?;
        let (row, change) = self.take()?;
        Ok(LoggedWrite { timestamp, transaction, row, change })
    }

    /// Shows the next write where it lies, which allocates nothing.
    #[inline]
    pub(crate) fn skim<T>(
        &mut self,
        show: impl FnOnce(TransactionId, TreeId, PendingWrite<'_>) -> T,
    ) -> postcard::Result<T> {
        let (timestamp, transaction) = self.begin_write()?;
        let ((tree, key), change) = postcard::take_from_bytes(&self.rest)?;
        let (_, rest) = postcard::take_from_bytes::<StoredChange<'_>>(change)?;
        let change = &change[..change.len() - rest.len()];
        let shown = show(transaction, tree, PendingWrite { key, timestamp, change });
        self.rest.advance(self.rest.len() - rest.len());
        Ok(shown)
    }
}

impl Iterator for LoggedWrites {
    type Item = postcard::Result<LoggedWrite>;

    fn next(&mut self) -> Option<Self::Item> {
        (!self.rest.is_empty()).then(|| self.take_write().inspect_err(|_| self.rest.clear()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_entries() {
        tidepool_fuzz::decoder(|record: (Timestamp, TransactionId, Vec<(RowKey, Change)>)| {
            let entry = Bytes::from(postcard::to_stdvec(&record).unwrap());
            assert_eq!(LoggedWrites::of(entry.clone()).flatten().count(), record.2.len());
            for damaged in [entry.slice(1..), entry.slice(..entry.len() / 2)] {
                LoggedWrites::of(damaged).for_each(drop);
            }
        });
    }

    #[test]
    fn records_are_left_out_whole_and_by_their_first_write() {
        let entry = |records: &[&[u8]]| {
            let write = |&key: &u8| Write {
                row: RowKey { tree: tidepool_base::TreeId::FEED, key: [key][..].into() },
                change: Change::Delete,
                claim: tidepool_protocol::Premise::Any,
            };
            let mut bytes = Vec::new();
            for keys in records {
                let writes = Vec::from_iter(keys.iter().map(write));
                encode_record(Timestamp::ZERO, TransactionId::default(), &writes, &mut bytes);
            }
            Bytes::from(bytes)
        };
        let thinned = |entry| LoggedWrites::leave_out(entry, |row| row.key[0] == b'x');
        assert_eq!(thinned(entry(&[b"xa", b"bx", b"x", b"xc", b"d"])), entry(&[b"bx", b"d"]));
        assert_eq!(thinned(entry(&[b"a", b"b"])), entry(&[b"a", b"b"]));
        let cut = |entry: Bytes| entry.slice(..entry.len() - 1);
        assert_eq!(thinned(cut(entry(&[b"x", b"ab"]))), cut(entry(&[b"ab"])));
    }

    #[test]
    fn the_last_entry_keeps_a_time_of_day_until_all_clocks_have_passed_it() {
        let time_at = |clock: fn() -> i64| {
            let mut time = TimeOfDay::default();
            time.clock = Some(clock);
            time.order(1000);
            time
        };
        let (soon, later) = (time_at(|| 4_000_000), time_at(|| 6_000_000));
        let row = RowKey { tree: tidepool_base::TreeId::FEED, key: [1][..].into() };
        let write = [Write { row, change: Change::Delete, claim: tidepool_protocol::Premise::Any }];
        let mut log = Log::default();
        for index in 0..2 {
            log.add(Timestamp(1 + index), TransactionId::default(), &write, std::iter::empty());
            log.take_append(Moment::ZERO, &soon);
            log.take_durable(index + 1);
        }
        let entry = log.entries().last().unwrap().bytes.clone();
        assert_eq!(time_of_day_in(&entry), Some(1000));
        let read = LoggedWrites::of(entry).map(|it| it.unwrap().timestamp);
        assert_eq!(Vec::from_iter(read), [Timestamp(2)]);

        let all = Timestamp::MAX;
        let marks = TrimMarks { in_pages_through: all, saved_through: all, archived_through: all };
        let trims = [&soon, &soon, &later].map(|it| log.trim(Moment::ZERO, marks, usize::MAX, it));
        let trim = |before| Some(StorageCommand::Trim { before });
        assert_eq!(trims, [trim(1), None, trim(2)]);
    }

    #[test]
    fn the_last_release_is_understood() {
        tidepool_fuzz::recorded::<(Timestamp, TransactionId, Vec<(RowKey, Change)>)>("log");
    }
}
