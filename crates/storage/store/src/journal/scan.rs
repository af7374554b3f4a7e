//! Reading whole segments: to replay them at boot, and to scrub them.

use std::ops::Range;

use crc32c::crc32c;
use tidepool_base::planted;

use super::batch::{ALIGNMENT, HEADER_BYTES, Header, Mark, UNMARKED_HEADER_BYTES};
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
    /// Replays a segment up to its `known_end`. Without one it was the newest, and its last batch may
    /// have been torn by a crash, before anyone was told of it. That is checked whole, and dropped
    /// quietly if it fails. Anything else that is unreadable is damage.
    ///
    /// `journals_mark` is what the other segments have.
    pub(super) fn replay_segment(
        &mut self,
        file: FileId,
        file_bytes: u64,
        known_end: Option<u64>,
        journals_mark: Option<Mark>,
        replay: &mut impl FnMut(&mut Journal, Record, Location),
    ) -> Result<(), StoreError> {
        // A process that was killed leaves writes that can be read but are not durable.
        self.disk.sync(file).map_err(failed("sync", file))?;
        let end = file_bytes.min(known_end.unwrap_or(u64::MAX));
        self.disk.expect(file, 0, end as usize);
        self.segments.insert(file, Segment::default());
        let mark = self.load_header(file, 0).map_or(journals_mark, |first| first.mark);
        let mut next = self.find_header(file, 0..end, mark);
        while let Some(header) = next {
            let length = self.segment(file).length;
            let follows_gap = length != u64::from(header.offset);
            if follows_gap {
                self.condemn(file, length);
            }
            // Without a mark, what a search has found may be a client's bytes.
            if follows_gap && mark.is_none() {
                break;
            }
            next = self.find_header(file, header.end()..end, mark);
            let records = if header.end() <= end { self.load_records(header) } else { None };
            let may_be_torn = next.is_none() && known_end.is_none();
            if may_be_torn && (records.is_none() || !self.has_intact_payloads(header)) {
                break;
            } else if records.is_none() {
                self.condemn(file, length);
            }
            self.mark = mark.unwrap_or(self.mark);
            self.segment(file).length = header.end().min(end);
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

    /// The first header in `range` that has the `mark`, or any if there is none to go by.
    fn find_header(
        &mut self,
        file: FileId,
        Range { start, end }: Range<u64>,
        mark: Option<Mark>,
    ) -> Option<Header> {
        const STRIDE_BYTES: usize = 64 << 10;
        let is_ours = |header: &Header| {
            mark.is_none() || header.mark == mark || planted!(stale_bytes_replayed)
        };
        if start >= end {
            return None;
        } else if let Some(header) = self.load_header(file, start).filter(is_ours) {
            return Some(header);
        }
        (start..end).step_by(STRIDE_BYTES).find_map(|offset| {
            let length = (end - offset).min((STRIDE_BYTES + HEADER_BYTES) as u64) as usize;
            let bytes = self.load(file, offset, length)?;
            let decode = |at| Header::decode(file, offset + at as u64, &bytes[at..]);
            (0..length).step_by(ALIGNMENT).filter_map(decode).find(is_ours)
        })
    }

    pub(super) fn load_header(&mut self, file: FileId, offset: u64) -> Option<Header> {
        // A batch of format 3 may be shorter than a header is now.
        [HEADER_BYTES, UNMARKED_HEADER_BYTES]
            .into_iter()
            .find_map(|length| Header::decode(file, offset, self.load(file, offset, length)?))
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
