//! Waiting for the disk, as work that any thread can do.
//!
//! A job holds all that it needs and decides nothing. One that reads may find that its segment has
//! been recycled meanwhile, so only the replica says what a bad checksum means.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use crc32c::crc32c;
use rustc_hash::FxHashMap;

use super::batch::{self, Batch, HEADER_BYTES, Header, UNMARKED_HEADER_BYTES};
use super::{Location, failed};
use crate::{Disk, FileId, StoreError};

/// For one job. A sync of the log waits behind all that is in the disk's queue, so the cleaner or a
/// catch-up must not put thousands of reads there.
const MAX_READS_AT_ONCE: usize = 8;
/// Payloads this close are read in one go, since a read costs far more than its bytes do.
const MAX_GAP_BYTES: usize = 8 << 10;
const MAX_STRETCH_BYTES: u32 = 128 << 10;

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

    fn verify(&mut self, stretch: &Stretch) {
        for &at in stretch.payloads {
            let start = stretch.place.start + (at.offset - stretch.offset) as usize;
            if batch::verified_payload(at, &self.bytes[start..][..at.size_bytes()]).is_some() {
                self.starts.insert(at, start);
            }
        }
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
                Outcome::Fetched { number, payloads: fetch(disk, locations) }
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
    if batch.offset == 0 {
        disk.note_begun(batch.segment);
    }
    Ok(Written::Synced)
}

/// Payloads of one segment that are read together, with the gaps between them.
struct Stretch<'job> {
    segment: FileId,
    offset: u32,
    payloads: &'job [Location],
    /// Its place in [`Fetched::bytes`].
    place: Range<usize>,
}

fn stretches(sorted: &[Location]) -> Vec<Stretch<'_>> {
    let end_of = |at: &Location| at.offset as usize + at.size_bytes();
    let is_near = |one: &Location, next: &Location| {
        one.segment == next.segment
            && one.offset / MAX_STRETCH_BYTES == next.offset / MAX_STRETCH_BYTES
            && next.offset as usize <= end_of(one) + MAX_GAP_BYTES
    };
    let mut end = 0;
    let stretches = sorted.chunk_by(is_near).map(|payloads| {
        let (Location { segment, offset, .. }, start) = (payloads[0], end);
        end += payloads.iter().map(end_of).max().unwrap_or(0) - offset as usize;
        Stretch { segment, offset, payloads, place: start..end }
    });
    stretches.collect()
}

/// What the kernel lacks is asked for several at a time, so that the disk works in parallel.
fn fetch(disk: &dyn Disk, mut locations: Vec<Location>) -> Fetched {
    locations.sort_unstable_by_key(|at| (at.segment, at.offset));
    locations.dedup();
    let stretches = stretches(&locations);
    let bytes = vec![0; stretches.last().map_or(0, |last| last.place.end)];
    let (mut fetched, mut missed) = (Fetched { bytes, ..Fetched::default() }, Vec::new());
    fetched.starts.reserve(locations.len());
    for (position, stretch) in stretches.iter().enumerate() {
        let (buffer, offset) = (&mut fetched.bytes[stretch.place.clone()], stretch.offset.into());
        let is_last = position + 1 == stretches.len();
        if stretches.len() > 1 && disk.read_if_cached(stretch.segment, offset, buffer) {
            fetched.verify(stretch);
        } else {
            if !(is_last && missed.is_empty()) {
                disk.expect(stretch.segment, offset, buffer.len());
            }
            missed.push(stretch);
        }
        if missed.len() == MAX_READS_AT_ONCE || is_last {
            for stretch in missed.drain(..) {
                let buffer = &mut fetched.bytes[stretch.place.clone()];
                if disk.read(stretch.segment, stretch.offset.into(), buffer).is_ok() {
                    fetched.verify(stretch);
                }
            }
        }
    }
    fetched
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
    let mut lengths = [HEADER_BYTES, UNMARKED_HEADER_BYTES].into_iter();
    let length = lengths.find(|&it| disk.read(segment, offset, &mut bytes[..it]).is_ok())?;
    let header = Header::decode(segment, offset, &bytes[..length])?;
    buffer.resize(header.payload_bytes as usize + header.directory_bytes as usize, 0);
    disk.read(segment, header.payloads_offset(), buffer).ok()?;
    let (payloads, directory) = buffer.split_at(header.payload_bytes as usize);
    (crc32c(payloads) == header.payloads_checksum && crc32c(directory) == header.directory_checksum)
        .then(|| header.end())
}
