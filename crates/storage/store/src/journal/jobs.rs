//! Waiting for the disk, as work that any thread can do.
//!
//! A job holds all that it needs and decides nothing. One that reads may find that its segment has
//! been recycled meanwhile, so only the replica says what a bad checksum means.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use crc32c::crc32c;
use rustc_hash::FxHashMap;

use super::batch::{self, Batch, HEADER_BYTES, Header};
use super::{Location, failed};
use crate::{Disk, FileId, StoreError};

/// For one job. A sync of the log waits behind all that is in the disk's queue, so the cleaner or a
/// catch-up must not put thousands of reads there.
const MAX_READS_AT_ONCE: usize = 8;

/// Something that a [`Replica`](crate::Replica) wants of its disk.
pub struct Job {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) task: Task,
}

pub(super) enum Task {
    Write { batch: Arc<Batch>, creates_segment: bool },
    Fetch { number: u64, locations: Vec<Location> },
    Scrub { segment: FileId, range: Range<u64> },
}

/// For [`Replica::handle_done`](crate::Replica::handle_done).
pub struct Done(pub(crate) Outcome);

pub(crate) enum Outcome {
    Written(Result<Written, StoreError>),
    Fetched { number: u64, payloads: Fetched },
    Scrubbed(Scrubbed),
}

pub(crate) enum Written {
    Synced,
    DiskFull { has_segment: bool },
}

/// The batches from `start` up to `reached` are intact, and the one there is not if `is_damaged`.
pub(crate) struct Scrubbed {
    pub segment: FileId,
    pub start: u64,
    pub reached: u64,
    pub is_damaged: bool,
}

/// Payloads that have passed their checksums.
#[derive(Default)]
pub(crate) struct Fetched {
    bytes: Vec<u8>,
    starts: FxHashMap<Location, usize>,
}

impl Fetched {
    pub fn payload(&self, location: Location) -> Option<&[u8]> {
        let start = *self.starts.get(&location)?;
        Some(&self.bytes[start..][batch::CHECKSUM_BYTES..location.size_bytes()])
    }
}

impl Job {
    /// There is one write at a time, and replies wait for it. Reads may be many.
    pub fn is_write(&self) -> bool {
        matches!(self.task, Task::Write { .. })
    }

    /// Blocks.
    pub fn run(self) -> Done {
        let disk = &*self.disk;
        Done(match self.task {
            Task::Write { batch, creates_segment } => {
                Outcome::Written(write(disk, &batch, creates_segment))
            }
            Task::Fetch { number, locations } => {
                Outcome::Fetched { number, payloads: fetch(disk, &locations) }
            }
            Task::Scrub { segment, range } => Outcome::Scrubbed(scrub(disk, segment, range)),
        })
    }
}

fn write(disk: &dyn Disk, batch: &Batch, creates_segment: bool) -> Result<Written, StoreError> {
    let unless_full = |error: io::Error, has_segment| match error.kind() {
        ErrorKind::StorageFull => Ok(Written::DiskFull { has_segment }),
        _ => Err(failed("write", batch.segment)(error)),
    };
    if creates_segment && let Err(error) = disk.create(batch.segment) {
        return unless_full(error, false);
    } else if let Err(error) = disk.write(batch.segment, batch.offset.into(), batch.bytes()) {
        return unless_full(error, true);
    }
    disk.sync(batch.segment).map_err(failed("sync", batch.segment))?;
    Ok(Written::Synced)
}

/// What the kernel lacks is asked for several at a time, so that the disk works in parallel.
fn fetch(disk: &dyn Disk, locations: &[Location]) -> Fetched {
    let mut bytes = vec![0; locations.iter().map(|location| location.size_bytes()).sum()];
    let (mut starts, mut missed, mut end) = (FxHashMap::default(), Vec::new(), 0);
    starts.reserve(locations.len());
    for (position, &at) in locations.iter().enumerate() {
        let (start, buffer) = (end, &mut bytes[end..][..at.size_bytes()]);
        end += at.size_bytes();
        if !disk.read_if_cached(at.segment, at.offset.into(), buffer) {
            disk.expect(at.segment, at.offset.into(), at.size_bytes());
            missed.push((at, start));
        } else if batch::verified_payload(at, buffer).is_some() {
            starts.insert(at, start);
        }
        if missed.len() < MAX_READS_AT_ONCE && position + 1 < locations.len() {
            continue;
        }
        for (at, start) in missed.drain(..) {
            let buffer = &mut bytes[start..][..at.size_bytes()];
            if disk.read(at.segment, at.offset.into(), buffer).is_ok()
                && batch::verified_payload(at, buffer).is_some()
            {
                starts.insert(at, start);
            }
        }
    }
    Fetched { bytes, starts }
}

/// Checks the batches that start in `range`.
fn scrub(disk: &dyn Disk, segment: FileId, range: Range<u64>) -> Scrubbed {
    let (start, mut reached, mut buffer) = (range.start, range.start, Vec::new());
    disk.expect(segment, start, (range.end - start) as usize);
    while reached < range.end {
        match end_of_intact_batch(disk, segment, reached, &mut buffer) {
            Some(end) => reached = end,
            None => return Scrubbed { segment, start, reached, is_damaged: true },
        }
    }
    Scrubbed { segment, start, reached, is_damaged: false }
}

fn end_of_intact_batch(
    disk: &dyn Disk,
    segment: FileId,
    offset: u64,
    buffer: &mut Vec<u8>,
) -> Option<u64> {
    let mut bytes = [0; HEADER_BYTES];
    disk.read(segment, offset, &mut bytes).ok()?;
    let header = Header::decode(segment, offset, &bytes)?;
    buffer.resize(header.payload_bytes as usize + header.directory_bytes as usize, 0);
    disk.read(segment, header.payloads_offset(), buffer).ok()?;
    let (payloads, directory) = buffer.split_at(header.payload_bytes as usize);
    (crc32c(payloads) == header.payloads_checksum && crc32c(directory) == header.directory_checksum)
        .then(|| header.end())
}
