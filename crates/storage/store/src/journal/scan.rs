//! Reading whole segments: to replay them at boot, and to scrub them.

use std::collections::BTreeMap;

use crc32c::crc32c;

use super::batch::{ALIGNMENT, HEADER_BYTES, Header};
use super::jobs::Task;
use super::{Job, Journal, Location, Scrubbed, Segment, failed};
use crate::record::Record;
use crate::{FileId, StoreError};

/// How far a pass over all segments has come.
pub(crate) struct Scrub {
    segment: FileId,
    offset: u64,
}

impl Default for Scrub {
    fn default() -> Scrub {
        Scrub { segment: FileId(0), offset: 0 }
    }
}

impl Journal {
    /// Finds the last inventory, takes its word for the segments before its start, and returns
    /// that start. Without one, all must be replayed.
    pub(super) fn skip_to_inventory(
        &mut self,
        files: &[(FileId, u64)],
    ) -> Result<FileId, StoreError> {
        let mut found = None;
        for &(file, file_bytes) in files.iter().rev() {
            self.replay_segment(file, file_bytes, &mut |_, record, _| {
                if let Record::Inventory { start, lengths } = record {
                    found = Some((start.min(file), BTreeMap::from_iter(lengths)));
                }
            })?;
            if found.is_some() {
                break;
            }
        }
        let Some((start, lengths)) = found else { return Ok(FileId(0)) };
        for &(file, file_bytes) in files.iter().take_while(|(file, _)| *file < start) {
            // One that is not listed had been removed, though not durably.
            let length = lengths.get(&file).copied().unwrap_or(0);
            self.segments
                .insert(file, Segment { length: length.min(file_bytes), ..Segment::default() });
            if file_bytes < length {
                self.condemn(file, file_bytes);
            }
        }
        Ok(start)
    }

    /// A segment's last batch may have been torn by a crash, before anyone was told of it. It is
    /// checked whole, and dropped quietly if it fails. Anything unreadable before it is damage.
    pub(super) fn replay_segment(
        &mut self,
        file: FileId,
        file_bytes: u64,
        replay: &mut impl FnMut(&mut Journal, Record, Location),
    ) -> Result<(), StoreError> {
        // A process that was killed leaves writes that can be read but are not durable.
        self.disk.sync(file).map_err(failed("sync", file))?;
        self.disk.expect(file, 0, file_bytes as usize);
        self.segments.insert(file, Segment::default());
        let mut next = self.find_header(file, 0, file_bytes);
        while let Some(header) = next {
            next = self.find_header(file, header.end(), file_bytes);
            let is_whole = header.end() <= file_bytes;
            let records = if is_whole { self.load_records(header) } else { None };
            let is_torn =
                next.is_none() && (records.is_none() || !self.has_intact_payloads(header));
            let length = self.segment(file).length;
            if length != u64::from(header.offset) || (records.is_none() && !is_torn) {
                self.condemn(file, length);
            }
            if is_torn {
                break;
            }
            self.segment(file).length = header.end();
            for (record, location) in records.into_iter().flatten() {
                replay(self, record, location);
            }
        }
        Ok(())
    }

    /// A job that checks about `bytes` more. `None` at the end of the pass.
    pub fn scrub(&self, scrub: &Scrub, bytes: u64) -> Option<Job> {
        let (last, synced_offset) = self.synced_end();
        let segments = self.segments.range(scrub.segment..).take_while(|(file, _)| **file <= last);
        segments.filter(|(_, segment)| !segment.is_damaged).find_map(|(&file, segment)| {
            let start = if file == scrub.segment { scrub.offset } else { 0 };
            let end = if file == last { synced_offset.into() } else { segment.length };
            let range = start..end.min(start + bytes);
            (!range.is_empty()).then(|| self.job(Task::Scrub { segment: file, range }))
        })
    }

    /// Returns where the pass goes on.
    pub fn finish_scrub(&mut self, scrubbed: Scrubbed) -> Scrub {
        let Scrubbed { segment, start, reached, is_damaged } = scrubbed;
        if is_damaged && self.segments.contains_key(&segment) {
            self.condemn(segment, reached);
        }
        // A pass that kept following the head would never end.
        let (last, synced_offset) = self.synced_end();
        let is_near_end = segment == last && u64::from(synced_offset) < 2 * reached - start;
        match is_near_end {
            true => Scrub { segment: FileId(segment.0 + 1), offset: 0 },
            false => Scrub { segment, offset: reached },
        }
    }

    /// The first header at or after `start`.
    fn find_header(&mut self, file: FileId, start: u64, file_bytes: u64) -> Option<Header> {
        const STRIDE_BYTES: usize = 64 << 10;
        if let Some(header) = self.load_header(file, start) {
            return Some(header);
        }
        (start..file_bytes).step_by(STRIDE_BYTES).find_map(|offset| {
            let length = (file_bytes - offset).min((STRIDE_BYTES + HEADER_BYTES) as u64) as usize;
            let bytes = self.load(file, offset, length)?;
            let mut positions = (0..length).step_by(ALIGNMENT);
            positions.find_map(|at| Header::decode(file, offset + at as u64, &bytes[at..]))
        })
    }

    fn load_header(&mut self, file: FileId, offset: u64) -> Option<Header> {
        Header::decode(file, offset, self.load(file, offset, HEADER_BYTES)?)
    }

    fn load_records(&mut self, header: Header) -> Option<Vec<(Record, Location)>> {
        let length = header.directory_bytes as usize;
        header.records(self.load(header.segment, header.directory_offset(), length)?)
    }

    fn has_intact_payloads(&mut self, header: Header) -> bool {
        let Header { segment, payload_bytes, payloads_checksum, .. } = header;
        let payloads = self.load(segment, header.payloads_offset(), payload_bytes as usize);
        payloads.is_some_and(|bytes| crc32c(bytes) == payloads_checksum)
    }
}
