//! An append-only journal of records, in numbered segments. Nothing is ever updated in place.
//!
//! Records gather in the *open* batch. That is *sealed*, written and synced, while the next one
//! gathers. So at most one batch on the disk is ever unsynced. The journal knows how much of each
//! segment is still in use, because whoever holds a [`Location`] releases it; it doesn't know what
//! the records mean.

mod batch;
mod boot;
mod format_3;
mod jobs;
mod kept;
mod scan;
mod space;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use self::batch::{Batch, Mark};
use self::jobs::Task;
pub use self::jobs::{Done, Job};
pub(crate) use self::jobs::{Fetched, Outcome, Scrubbed, Written};
use self::kept::Kept;
pub(crate) use self::scan::Scrub;
use self::space::Refusal;
pub(crate) use self::space::Space;
use crate::record::Record;
use crate::{Counters, Disk, FileId, StoreError};

/// Counted with each live payload, for its record in the directory. Were it too low, a journal of
/// tiny payloads would seem to be mostly garbage however often it was cleaned.
const RECORD_BYTES: u64 = 40;

/// Segments grow with the files, since about ten are held in reserve or wait to be used again.
const FILE_BYTES_PER_SEGMENT_BYTE: u64 = 128;

/// Where a payload lies, with its checksum. Of length zero if the record has none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Location {
    pub segment: FileId,
    offset: u32,
    length: u32,
}

/// A place in the journal. Later records have higher ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position(u32, u32);

impl Location {
    pub fn position(self) -> Position {
        Position(self.segment.0, self.offset)
    }

    pub fn size_bytes(self) -> usize {
        self.length as usize
    }

    /// Whether the payload has no bytes, and so need not be read.
    pub fn is_empty(self) -> bool {
        self.size_bytes() == batch::CHECKSUM_BYTES
    }

    fn live_bytes(self) -> u64 {
        if self.length == 0 { 0 } else { u64::from(self.length) + RECORD_BYTES }
    }
}

#[derive(Clone, Copy, Default)]
struct Segment {
    /// Up to the end of its last sealed batch.
    length: u64,
    live_bytes: u64,
    /// Something in it failed its checksum, so it is cleaned whatever that costs.
    is_damaged: bool,
}

/// Counts the batches since the boot, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BatchNumber(u64);

struct Sealed {
    batch: Arc<Batch>,
    creates_segment: bool,
}

pub(crate) struct Journal {
    disk: Arc<dyn Disk>,
    mark: Mark,
    segment_sizes: RangeInclusive<u64>,
    segments: BTreeMap<FileId, Segment>,
    /// The sums over `segments`.
    file_bytes: u64,
    live_bytes: u64,
    /// Where a boot would start, in a journal that takes inventories. Later segments must stay.
    replay_start: Option<FileId>,
    /// The boot found a segment missing, or shorter than it was written.
    is_incomplete: bool,
    /// Space that is held back for the day when the disk is full, and whether some is missing.
    reserve_bytes: u64,
    is_short: bool,
    /// What was left besides, at the last top-up.
    free_bytes: u64,
    refusal: Option<Refusal>,
    set_aside: BTreeMap<tidepool_base::Incarnation, space::SetAside>,
    batch: Batch,
    is_note_owed: bool,
    sealed: Option<Sealed>,
    synced: BatchNumber,
    /// What a job has read for the work that is being done.
    pub fetched: Fetched,
    kept: Kept,
    buffer: Vec<u8>,
    /// An error while reading that is not the data's fault. The next seal reports it.
    failure: Option<StoreError>,
    pub counters: Counters,
}

fn failed(action: &'static str, segment: FileId) -> impl FnOnce(io::Error) -> StoreError {
    move |source| StoreError::Segment { action, segment: segment.0, source }
}

/// Whether the bytes are gone, as opposed to the process being unable to get at them.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    const EIO: i32 = 5;
    matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::NotFound)
        || error.raw_os_error() == Some(EIO)
}

impl Journal {
    /// Hands `replay` every intact record, in order, from the start of the last inventory if it
    /// `takes_inventories`. New records go to a new segment. No client may be able to guess `secret`.
    pub fn open(
        disk: Box<dyn Disk>,
        segment_sizes: RangeInclusive<u64>,
        takes_inventories: bool,
        secret: u64,
        trusts_old_files: bool,
        replay: impl FnMut(&mut Journal, Record, Location),
    ) -> Result<Journal, StoreError> {
        let mut files = disk.list().map_err(StoreError::List)?;
        files.sort_unstable();
        let last = files.last().map(|(last, _)| *last).max(disk.last_begun());
        let head = FileId(last.map_or(1, |last| last.0 + 1));
        let mut journal = Journal {
            disk: disk.into(),
            mark: Mark(secret),
            segment_sizes,
            segments: BTreeMap::from([(head, Segment::default())]),
            file_bytes: 0,
            live_bytes: 0,
            replay_start: None,
            is_incomplete: false,
            reserve_bytes: 0,
            is_short: false,
            free_bytes: 0,
            refusal: None,
            set_aside: BTreeMap::new(),
            batch: Batch::new(head),
            is_note_owed: false,
            sealed: None,
            synced: BatchNumber(0),
            fetched: Fetched::default(),
            kept: Kept::default(),
            buffer: Vec::new(),
            failure: None,
            counters: Counters::default(),
        };
        if !trusts_old_files {
            journal.refuse_forgeable_ends(&files, *journal.segment_sizes.start())?;
        }
        journal.boot(&files, takes_inventories, replay)?;
        journal.file_bytes = journal.segments.values().map(|segment| segment.length).sum();
        journal.top_up_reserve();
        journal.failure.take().map_or(Ok(journal), Err)
    }

    pub fn note(&mut self, record: &Record) {
        self.batch.push(record, &[]);
    }

    /// Counts the open batch as holding a record that will be noted just before it is sealed.
    pub fn owe_note(&mut self) {
        self.is_note_owed = true;
    }

    pub fn is_note_owed(&self) -> bool {
        self.is_note_owed
    }

    /// Appends a record whose payload is the concatenation of `parts`.
    pub fn append(&mut self, record: &Record, parts: &[&[u8]]) -> Location {
        let location = self.batch.push(record, parts);
        self.count(location);
        location
    }

    /// Keeps a copy in memory of a payload that has just been appended, until it is released.
    pub fn keep(&mut self, location: Location) {
        let payload = self.batch.payload(location).expect("it is in the open batch");
        self.kept.insert(location, payload);
    }

    pub fn keep_at_most(&mut self, bytes: usize) {
        self.kept.shrink_to(bytes);
    }

    pub fn kept_bytes(&self) -> usize {
        self.kept.memory_bytes()
    }

    /// Whether reading it takes the disk, unless a job has fetched it.
    pub fn is_only_on_disk(&self, location: Location) -> bool {
        self.is_synced(location) && !location.is_empty() && self.kept.get(location).is_none()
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
        self.kept.remove(location);
        self.segment(location.segment).live_bytes -= location.live_bytes();
        self.live_bytes -= location.live_bytes();
    }

    /// Says that a payload is about to be read.
    pub fn expect(&self, location: Location) {
        if self.is_synced(location) {
            self.disk.expect(location.segment, location.offset.into(), location.size_bytes());
        }
    }

    /// A job that reads those of the payloads that are not in memory, if there are any. While its
    /// result is in [`Journal::fetched`], [`Journal::read`] does not wait for them.
    pub fn fetch(&self, number: u64, mut locations: Vec<Location>) -> Option<Job> {
        locations.retain(|location| self.is_only_on_disk(*location));
        (!locations.is_empty()).then(|| self.job(Task::Fetch { number, locations }))
    }

    /// The payload, or `None` if it is damaged.
    pub fn read(&mut self, location: Location) -> Option<&[u8]> {
        if !self.is_synced(location) {
            return self.unsynced_payload(location);
        } else if !self.is_only_on_disk(location) {
            return self.kept.get(location).or(Some(&[]));
        }
        self.counters.reads += 1;
        if self.fetched.payload(location).is_some() {
            return self.fetched.payload(location);
        }
        let Location { segment, offset, length } = location;
        let stored = self.load(segment, offset.into(), length as usize);
        if stored.and_then(|stored| batch::verified_payload(location, stored)).is_none() {
            self.condemn(segment, offset.into());
            return None;
        }
        Some(&self.buffer[batch::CHECKSUM_BYTES..length as usize])
    }

    pub fn is_synced(&self, location: Location) -> bool {
        (location.segment, location.offset) < self.synced_end()
    }

    /// Whether the open batch holds anything.
    pub fn wants_seal(&self) -> bool {
        !self.batch.is_empty() || self.is_note_owed || self.failure.is_some()
    }

    pub fn open_bytes(&self) -> usize {
        self.batch.size_bytes()
    }

    pub fn has_sealed(&self) -> bool {
        self.sealed.is_some()
    }

    pub fn last_synced(&self) -> BatchNumber {
        self.synced
    }

    /// The batch by whose sync all that has been appended is durable.
    pub fn last_used(&self) -> BatchNumber {
        BatchNumber(self.synced.0 + u64::from(self.has_sealed()) + u64::from(self.wants_seal()))
    }

    /// Closes the open batch, after whose sync the `leaving` segments are removed. After an error
    /// the journal must not be used again.
    pub fn seal(&mut self, leaving: &[FileId]) -> Result<(), StoreError> {
        assert!(self.sealed.is_none(), "one batch at a time is on its way to the disk");
        self.failure.take().map_or(Ok(()), Err)?;
        if self.is_at_segment_start() || !leaving.is_empty() {
            self.list_segments(leaving);
        }
        self.is_note_owed = false;
        let next = self.batch.finish(self.mark);
        let batch = std::mem::replace(&mut self.batch, next);
        self.counters.written_bytes += batch.bytes().len() as u64;
        self.file_bytes += batch.bytes().len() as u64;
        self.segment(batch.segment).length = self.batch.offset.into();
        self.sealed = Some(Sealed { creates_segment: batch.offset == 0, batch: Arc::new(batch) });
        self.close_head_if_due();
        Ok(())
    }

    /// A job that writes and syncs the sealed batch.
    pub fn write(&self) -> Job {
        let Sealed { batch, creates_segment } = self.sealed.as_ref().expect("a batch is sealed");
        self.job(Task::Write { batch: batch.clone(), creates_segment: *creates_segment })
    }

    /// If the disk was full, the batch stays sealed, and can be written again.
    pub fn finish_write(&mut self, written: &Written) {
        match (written, &mut self.sealed) {
            (Written::DiskFull { has_segment }, Some(sealed)) => {
                sealed.creates_segment &= !has_segment;
            }
            _ => {
                self.sealed.take().expect("a batch was being written");
                self.synced.0 += 1;
                self.counters.syncs += 1;
            }
        }
    }

    /// Only a closed segment can be cleaned, so a damaged one is closed early. So is one with much
    /// garbage, if space is short: no more data would come to fill it.
    fn close_head_if_due(&mut self) {
        let Segment { length, live_bytes, is_damaged } = *self.segment(self.head());
        let is_wasted = self.is_short && length > live_bytes + self.segment_bytes() / 8;
        if self.batch.is_empty() && (length >= self.segment_bytes() || is_damaged || is_wasted) {
            let next = self.head().0.checked_add(1).expect("segment numbers last for decades");
            (self.batch.segment, self.batch.offset) = (FileId(next), 0);
            self.segments.insert(FileId(next), Segment::default());
        }
    }

    /// How long a segment may now get.
    pub fn segment_bytes(&self) -> u64 {
        let share = (self.file_bytes / FILE_BYTES_PER_SEGMENT_BYTE / 2).next_power_of_two();
        share.clamp(*self.segment_sizes.start(), *self.segment_sizes.end())
    }

    fn synced_end(&self) -> (FileId, u32) {
        let first_unsynced = self.sealed.as_ref().map_or(&self.batch, |sealed| &sealed.batch);
        (first_unsynced.segment, first_unsynced.offset)
    }

    fn unsynced_payload(&self, location: Location) -> Option<&[u8]> {
        self.batch.payload(location).or_else(|| self.sealed.as_ref()?.batch.payload(location))
    }

    fn job(&self, task: Task) -> Job {
        Job { disk: self.disk.clone(), task }
    }

    /// Where the open batch begins.
    pub fn position(&self) -> Position {
        Position(self.batch.segment.0, self.batch.offset)
    }

    pub fn is_at_segment_start(&self) -> bool {
        self.batch.offset == 0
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
        self.is_incomplete || self.segments.values().any(|segment| segment.is_damaged)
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
