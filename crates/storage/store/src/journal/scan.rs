//! Reading whole segments: to replay them at boot, and to scrub them.

use std::collections::BTreeMap;

use crc32c::crc32c;

use super::batch::{ALIGNMENT, HEADER_BYTES, Header};
use super::{Journal, Location, Segment, failed};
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

    /// Checks the next batch, and returns its size. `None` at the end of the pass.
    pub fn scrub(&mut self, scrub: &mut Scrub) -> Option<u64> {
        let (&file, segment) = self.segments.range(scrub.segment..).next()?;
        let offset = if file == scrub.segment { scrub.offset } else { 0 };
        *scrub = Scrub { segment: FileId(file.0 + 1), offset: 0 };
        if offset >= segment.length || segment.is_damaged {
            return Some(0);
        }
        let header = self.load_header(file, offset).filter(|header| {
            self.has_intact_payloads(*header)
                && self.has_checksum(
                    file,
                    header.directory_offset(),
                    header.directory_bytes,
                    header.directory_checksum,
                )
        });
        match header {
            Some(header) => *scrub = Scrub { segment: file, offset: header.end() },
            None => self.condemn(file, offset),
        }
        Some(header.map_or(0, |header| header.end() - offset))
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
        self.has_checksum(segment, header.payloads_offset(), payload_bytes, payloads_checksum)
    }

    fn has_checksum(&mut self, file: FileId, offset: u64, length: u32, checksum: u32) -> bool {
        self.load(file, offset, length as usize).is_some_and(|bytes| crc32c(bytes) == checksum)
    }
}
