//! An append-only journal of records, in numbered segments. Nothing is ever updated in place.
//!
//! Records gather in one batch, which [`Journal::commit`] writes and syncs with one call each. So
//! at most one batch is ever unsynced. The journal knows how much of each segment is still in use,
//! because whoever holds a [`Location`] releases it; it doesn't know what the records mean.

mod batch;
mod scan;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};

use self::batch::Batch;
pub(crate) use self::scan::Scrub;
use crate::record::Record;
use crate::{Counters, Disk, FileId, StoreError};

/// Counted with each live payload, for its record in the directory. Were it too low, a journal of
/// tiny payloads would seem to be mostly garbage however often it was cleaned.
const RECORD_BYTES: u64 = 40;

/// Where a payload lies, with its checksum. Of length zero if the record has none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    /// Hands `replay` every intact record, in order. New records go to a new segment.
    pub fn open(
        mut disk: Box<dyn Disk>,
        segment_bytes: u64,
        mut replay: impl FnMut(&mut Journal, Record, Location),
    ) -> Result<Journal, StoreError> {
        let mut files = disk.list().map_err(StoreError::List)?;
        files.sort_unstable();
        let head = FileId(files.last().map_or(1, |(last, _)| last.0 + 1));
        let mut journal = Journal {
            disk,
            segment_bytes,
            segments: BTreeMap::from([(head, Segment::default())]),
            batch: Batch::new(head),
            has_created_head: false,
            buffer: Vec::new(),
            failure: None,
            counters: Counters::default(),
        };
        for (file, file_bytes) in files {
            // A process that was killed leaves writes that can be read but are not durable.
            journal.disk.sync(file).map_err(failed("sync", file))?;
            journal.replay_segment(file, file_bytes, &mut replay);
        }
        journal.failure.take().map_or(Ok(journal), Err)
    }

    pub fn note(&mut self, record: &Record) {
        self.batch.push(record, &[]);
    }

    /// Appends a record whose payload is the concatenation of `parts`.
    pub fn append(&mut self, record: &Record, parts: &[&[u8]]) -> Location {
        let location = self.batch.push(record, parts);
        self.segment(location.segment).live_bytes += location.live_bytes();
        location
    }

    pub fn release(&mut self, location: Location) {
        self.segment(location.segment).live_bytes -= location.live_bytes();
    }

    /// The payload, or `None` if it is damaged.
    pub fn read(&mut self, location: Location) -> Option<&[u8]> {
        if self.batch.payload(location).is_some() {
            return self.batch.payload(location);
        }
        let Location { segment, offset, length } = location;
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
            match self.write_batch() {
                Err(error) if error.kind() == ErrorKind::StorageFull => {
                    return Ok(Commit::DiskFull);
                }
                result => result.map_err(failed("write", head))?,
            }
            self.disk.sync(head).map_err(failed("sync", head))?;
            self.counters.syncs += 1;
            self.counters.written_bytes += self.batch.finish().len() as u64;
            self.batch.advance();
            self.segment(head).length = self.batch.offset.into();
        }
        self.close_head_if_due();
        Ok(Commit::Synced)
    }

    /// Only a closed segment can be cleaned, so a damaged one is closed early.
    fn close_head_if_due(&mut self) {
        let head = self.batch.segment;
        let Segment { length, is_damaged, .. } = *self.segment(head);
        if self.batch.is_empty() && (length >= self.segment_bytes || is_damaged) {
            let next = FileId(head.0.checked_add(1).expect("segment numbers last for decades"));
            (self.batch.segment, self.batch.offset, self.has_created_head) = (next, 0, false);
            self.segments.insert(next, Segment::default());
        }
    }

    pub fn file_bytes(&self) -> u64 {
        self.segments.values().map(|segment| segment.length).sum()
    }

    pub fn live_bytes(&self) -> u64 {
        self.segments.values().map(|segment| segment.live_bytes).sum()
    }

    pub fn has_damage(&self) -> bool {
        self.segments.values().any(|segment| segment.is_damaged)
    }

    /// Segments without a live payload. Their other records must be repeated before they go.
    pub fn dead_segments(&self) -> Vec<FileId> {
        self.closed().filter(|(_, segment)| segment.live_bytes == 0).map(|(file, _)| file).collect()
    }

    pub fn remove(&mut self, file: FileId) -> Result<(), StoreError> {
        assert!(self.batch.is_empty(), "what replaces a segment is synced before it goes");
        let segment = self.segments.remove(&file).expect("a segment is removed once");
        assert_eq!(segment.live_bytes, 0);
        match self.disk.remove(file) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.map_err(failed("remove", file)),
        }
    }

    /// How large the files may be before they are cleaned.
    pub fn allowed_bytes(&self, space_percent: u64) -> u64 {
        const SLACK_SEGMENTS: u64 = 4;
        self.live_bytes() * space_percent / 100 + SLACK_SEGMENTS * self.segment_bytes
    }

    /// The damaged segments, and enough others to bring the files back within `allowed` bytes.
    /// They are ranked as in Rosenblum and Ousterhout's log-structured file system: an old segment
    /// is worth cleaning at a higher cost, since what is left in it will not die by itself.
    pub fn choose_victims(&self, allowed: u64) -> BTreeSet<FileId> {
        let is_damaged = |(file, segment): (FileId, &Segment)| segment.is_damaged.then_some(file);
        let mut victims: BTreeSet<FileId> = self.closed().filter_map(is_damaged).collect();
        let Some(excess) = self.file_bytes().checked_sub(allowed) else { return victims };

        let mut ranked: Vec<(u64, FileId, u64)> = (self.closed())
            .map(|(file, segment)| {
                let garbage = segment.length.saturating_sub(segment.live_bytes);
                let age = u64::from(self.batch.segment.0 - file.0);
                (1000 * garbage / (segment.length + segment.live_bytes + 1) * age, file, garbage)
            })
            .collect();
        // Finding what lives in the victims takes a pass over the index, so make it worthwhile.
        let mut wanted = excess.max(self.file_bytes() / 64);
        ranked.sort_unstable();
        while let Some((_, file, garbage)) = ranked.pop().filter(|_| wanted > 0) {
            victims.insert(file);
            wanted = wanted.saturating_sub(garbage);
        }
        victims
    }

    fn closed(&self) -> impl Iterator<Item = (FileId, &Segment)> {
        self.segments.range(..self.batch.segment).map(|(file, segment)| (*file, segment))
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
