//! An append-only journal of records, in numbered segments. Nothing is ever updated in place.
//!
//! Records gather in one batch, which [`Journal::commit`] writes and syncs with one call each. So
//! at most one batch is ever unsynced. The journal knows how much of each segment is still in use,
//! because whoever holds a [`Location`] releases it; it doesn't know what the records mean.

mod batch;
mod scan;
mod space;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

use serde::{Deserialize, Serialize};

use self::batch::Batch;
pub(crate) use self::scan::Scrub;
use crate::record::Record;
use crate::{Counters, Disk, FileId, StoreError};

/// Counted with each live payload, for its record in the directory. Were it too low, a journal of
/// tiny payloads would seem to be mostly garbage however often it was cleaned.
const RECORD_BYTES: u64 = 40;

/// Where a payload lies, with its checksum. Of length zero if the record has none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Location {
    pub segment: FileId,
    offset: u32,
    length: u32,
}

impl Location {
    pub fn size_bytes(self) -> usize {
        self.length as usize
    }

    fn live_bytes(self) -> u64 {
        if self.length == 0 { 0 } else { u64::from(self.length) + RECORD_BYTES }
    }
}

#[derive(Clone, Copy, Default)]
struct Segment {
    /// Up to the end of its last synced batch.
    length: u64,
    live_bytes: u64,
    /// Something in it failed its checksum, so it is cleaned whatever that costs.
    is_damaged: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Commit {
    Synced,
    /// Try again later, and append nothing until then.
    DiskFull,
}

pub(crate) struct Journal {
    disk: Box<dyn Disk>,
    segment_bytes: u64,
    segments: BTreeMap<FileId, Segment>,
    /// The sums over `segments`.
    file_bytes: u64,
    live_bytes: u64,
    /// Where a boot would start, in a journal that takes inventories. Later segments must stay.
    replay_start: Option<FileId>,
    /// Space that is held back for the day when the disk is full, and whether some is missing.
    reserve_bytes: u64,
    is_short: bool,
    batch: Batch,
    has_created_head: bool,
    buffer: Vec<u8>,
    /// An error while reading that is not the data's fault. The next commit reports it.
    failure: Option<StoreError>,
    pub counters: Counters,
}

fn failed(action: &'static str, segment: FileId) -> impl FnOnce(io::Error) -> StoreError {
    move |source| StoreError::Segment { action, segment: segment.0, source }
}

/// Whether the bytes are gone, as opposed to the process being unable to get at them.
fn is_damage(error: &io::Error) -> bool {
    const EIO: i32 = 5;
    matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::NotFound)
        || error.raw_os_error() == Some(EIO)
}

impl Journal {
    /// Hands `replay` every intact record, in order, from the start of the last inventory if it
    /// `takes_inventories`. New records go to a new segment.
    pub fn open(
        mut disk: Box<dyn Disk>,
        segment_bytes: u64,
        takes_inventories: bool,
        mut replay: impl FnMut(&mut Journal, Record, Location),
    ) -> Result<Journal, StoreError> {
        let mut files = disk.list().map_err(StoreError::List)?;
        files.sort_unstable();
        let head = FileId(files.last().map_or(1, |(last, _)| last.0 + 1));
        let mut journal = Journal {
            disk,
            segment_bytes,
            segments: BTreeMap::from([(head, Segment::default())]),
            file_bytes: 0,
            live_bytes: 0,
            replay_start: None,
            reserve_bytes: 0,
            is_short: false,
            batch: Batch::new(head),
            has_created_head: false,
            buffer: Vec::new(),
            failure: None,
            counters: Counters::default(),
        };
        if takes_inventories {
            let start = journal.skip_to_inventory(&files)?;
            files.retain(|(file, _)| *file >= start);
            journal.replay_start = Some(start);
        }
        for (file, file_bytes) in files {
            journal.replay_segment(file, file_bytes, &mut |journal, record, location| {
                journal.count(location);
                replay(journal, record, location);
            })?;
        }
        journal.file_bytes = journal.segments.values().map(|segment| segment.length).sum();
        journal.top_up_reserve();
        journal.failure.take().map_or(Ok(journal), Err)
    }

    pub fn note(&mut self, record: &Record) {
        self.batch.push(record, &[]);
    }

    /// Appends a record whose payload is the concatenation of `parts`.
    pub fn append(&mut self, record: &Record, parts: &[&[u8]]) -> Location {
        let location = self.batch.push(record, parts);
        self.count(location);
        location
    }

    /// Whether a location that was written down earlier lies in what the journal now has.
    pub fn covers(&self, location: Location) -> bool {
        let length = match self.segments.get(&location.segment) {
            Some(_) if location.segment == self.batch.segment => self.batch.payloads_end(),
            Some(segment) => segment.length,
            None => 0,
        };
        location.size_bytes() >= batch::CHECKSUM_BYTES
            && u64::from(location.offset) + u64::from(location.length) <= length
    }

    /// Takes a payload for live until it is released.
    pub fn count(&mut self, location: Location) {
        self.segment(location.segment).live_bytes += location.live_bytes();
        self.live_bytes += location.live_bytes();
    }

    /// Takes nothing for live, until it is counted again.
    pub fn release_all(&mut self) {
        self.segments.values_mut().for_each(|segment| segment.live_bytes = 0);
        self.live_bytes = 0;
    }

    pub fn release(&mut self, location: Location) {
        self.segment(location.segment).live_bytes -= location.live_bytes();
        self.live_bytes -= location.live_bytes();
    }

    pub fn wants_hints(&self) -> bool {
        self.disk.wants_hints()
    }

    /// Says that a payload is about to be read.
    pub fn expect(&mut self, location: Location) {
        if self.batch.payload(location).is_none() {
            self.disk.expect(location.segment, location.offset.into(), location.size_bytes());
        }
    }

    /// The payload, or `None` if it is damaged.
    pub fn read(&mut self, location: Location) -> Option<&[u8]> {
        if self.batch.payload(location).is_some() {
            return self.batch.payload(location);
        }
        let Location { segment, offset, length } = location;
        self.counters.reads += 1;
        let stored = self.load(segment, offset.into(), length as usize);
        if stored.and_then(|stored| batch::verified_payload(location, stored)).is_none() {
            self.condemn(segment, offset.into());
            return None;
        }
        Some(&self.buffer[batch::CHECKSUM_BYTES..length as usize])
    }

    pub fn has_unsynced(&self) -> bool {
        !self.batch.is_empty() || self.failure.is_some()
    }

    pub fn unsynced_bytes(&self) -> usize {
        self.batch.size_bytes()
    }

    /// After an error the journal must not be used again. In particular a failed sync is never
    /// retried: the kernel has dropped the dirty pages, and would report success.
    pub fn commit(&mut self) -> Result<Commit, StoreError> {
        if let Some(failure) = self.failure.take() {
            return Err(failure);
        }
        let head = self.batch.segment;
        if !self.batch.is_empty() {
            while let Err(error) = self.write_batch() {
                if error.kind() != ErrorKind::StorageFull {
                    return Err(failed("write", head)(error));
                } else if !self.draw_on_reserve() {
                    return Ok(Commit::DiskFull);
                }
            }
            self.disk.sync(head).map_err(failed("sync", head))?;
            self.counters.syncs += 1;
            let written = self.batch.finish().len() as u64;
            self.counters.written_bytes += written;
            self.file_bytes += written;
            self.batch.advance();
            self.segment(head).length = self.batch.offset.into();
        }
        self.close_head_if_due();
        Ok(Commit::Synced)
    }

    /// Only a closed segment can be cleaned, so a damaged one is closed early.
    fn close_head_if_due(&mut self) {
        let Segment { length, is_damaged, .. } = *self.segment(self.head());
        if self.batch.is_empty() && (length >= self.segment_bytes || is_damaged) {
            let next = self.head().0.checked_add(1).expect("segment numbers last for decades");
            let next = FileId(next);
            (self.batch.segment, self.batch.offset, self.has_created_head) = (next, 0, false);
            self.segments.insert(next, Segment::default());
        }
    }

    /// The segment that is being written.
    pub fn head(&self) -> FileId {
        self.batch.segment
    }

    /// Declares that a boot needs no record from before the segment `start`.
    pub fn finish_inventory(&mut self, start: FileId) {
        let lengths = self.segments.range(..start).map(|(file, segment)| (*file, segment.length));
        self.note(&Record::Inventory { start, lengths: lengths.collect() });
        self.replay_start = Some(start);
    }

    pub fn file_bytes(&self) -> u64 {
        self.file_bytes
    }

    pub fn live_bytes(&self) -> u64 {
        self.live_bytes
    }

    pub fn has_damage(&self) -> bool {
        self.segments.values().any(|segment| segment.is_damaged)
    }

    fn write_batch(&mut self) -> io::Result<()> {
        let (head, offset) = (self.batch.segment, self.batch.offset);
        let bytes = self.batch.finish();
        if !self.has_created_head {
            self.disk.create(head)?;
            self.has_created_head = true;
        }
        self.disk.write(head, offset.into(), bytes)
    }

    /// Reads into the front of `self.buffer`.
    fn load(&mut self, segment: FileId, offset: u64, length: usize) -> Option<&[u8]> {
        const KEPT_BYTES: usize = 4 << 20;
        if self.buffer.len() < length || self.buffer.len() > length.max(KEPT_BYTES) {
            self.buffer = vec![0; length];
        }
        match self.disk.read(segment, offset, &mut self.buffer[..length]) {
            Ok(()) => return Some(&self.buffer[..length]),
            Err(error) if is_damage(&error) => {}
            Err(error) => self.failure = Some(failed("read", segment)(error)),
        }
        None
    }

    fn condemn(&mut self, segment: FileId, offset: u64) {
        self.counters.checksum_failures += 1;
        if !std::mem::replace(&mut self.segment(segment).is_damaged, true) {
            tracing::warn!(segment = segment.0, offset, "found damaged data");
        }
        self.close_head_if_due();
    }

    fn segment(&mut self, file: FileId) -> &mut Segment {
        self.segments.get_mut(&file).expect("a segment outlives what is in it")
    }
}
