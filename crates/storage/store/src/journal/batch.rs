//! The layout of a segment. All numbers are little-endian `u32`s, but the mark has 64 bits; checksums are CRC-32C.
//!
//! ```text
//! segment   = batch*                                each at a multiple of 8 bytes
//! batch     = header payload* directory
//! header    = segment offset payload-bytes directory-bytes
//!             payloads-checksum directory-checksum mark header-checksum
//! payload   = checksum byte*                        the checksum covers its location too
//! directory = (record payload-length)*              in postcard's encoding
//! ```
//!
//! A boot reads only headers and directories. A file is used again without being erased, so a boot
//! also meets old batches, and old payloads, whose bytes a client may have chosen. A header names its own
//! place, which tells it from the first, and has the journal's [`Mark`], which tells it from the second.
//! So the batch after a damaged one can be found.
//!
//! The headers of format 3 have no mark.

use crc32c::{crc32c, crc32c_append};

use super::Location;
use crate::FileId;
use crate::record::Record;

const WORDS_BYTES: usize = 24;
pub(super) const UNMARKED_HEADER_BYTES: usize = WORDS_BYTES + CHECKSUM_BYTES;
pub(super) const HEADER_BYTES: usize = UNMARKED_HEADER_BYTES + size_of::<Mark>();
pub(super) const CHECKSUM_BYTES: usize = 4;
pub(super) const ALIGNMENT: usize = 8;

/// A random number that never leaves the disk. A boot takes it from the start of a segment, where
/// no payload has ever been.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Mark(pub u64);

impl Mark {
    /// Zeros are what damage most often leaves, and anyone could guess them.
    pub fn in_damaged_header(bytes: &[u8]) -> Option<Mark> {
        let mark = u64::from_le_bytes(*bytes.get(WORDS_BYTES..)?.first_chunk()?);
        (mark != 0).then_some(Mark(mark))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Header {
    pub segment: FileId,
    pub offset: u32,
    pub payload_bytes: u32,
    pub directory_bytes: u32,
    pub payloads_checksum: u32,
    pub directory_checksum: u32,
    pub mark: Option<Mark>,
}

impl Header {
    /// `None` unless `bytes` start with an intact header that names this very place.
    pub fn decode(segment: FileId, offset: u64, bytes: &[u8]) -> Option<Header> {
        let (words, rest) = bytes.split_first_chunk::<WORDS_BYTES>()?;
        let word = |position: usize| u32::from_le_bytes(words.as_chunks().0[position]);
        if word(0) != segment.0 || u64::from(word(1)) != offset {
            return None;
        }
        let has_checksum = |header_bytes: usize| {
            let header = bytes.get(..header_bytes).and_then(|it| it.split_last_chunk());
            header.is_some_and(|(fields, checksum)| crc32c(fields).to_le_bytes() == *checksum)
        };
        let mark = match has_checksum(HEADER_BYTES) {
            true => Some(Mark(u64::from_le_bytes(*rest.first_chunk()?))),
            false => has_checksum(UNMARKED_HEADER_BYTES).then_some(None)?,
        };
        Some(Header {
            segment,
            offset: word(1),
            payload_bytes: word(2),
            directory_bytes: word(3),
            payloads_checksum: word(4),
            directory_checksum: word(5),
            mark,
        })
    }

    fn encode(self, bytes: &mut [u8]) {
        let words = [
            self.segment.0,
            self.offset,
            self.payload_bytes,
            self.directory_bytes,
            self.payloads_checksum,
            self.directory_checksum,
        ];
        let (fields, checksum) = bytes[..HEADER_BYTES].split_at_mut(HEADER_BYTES - CHECKSUM_BYTES);
        let Mark(mark) = self.mark.expect("format 3 is only read");
        fields[..WORDS_BYTES].copy_from_slice(words.map(u32::to_le_bytes).as_flattened());
        fields[WORDS_BYTES..].copy_from_slice(&mark.to_le_bytes());
        checksum.copy_from_slice(&crc32c(fields).to_le_bytes());
    }

    pub fn payloads_offset(self) -> u64 {
        u64::from(self.offset) + self.mark.map_or(UNMARKED_HEADER_BYTES, |_| HEADER_BYTES) as u64
    }

    pub fn directory_offset(self) -> u64 {
        self.payloads_offset() + u64::from(self.payload_bytes)
    }

    /// Where the next batch starts.
    pub fn end(self) -> u64 {
        (self.directory_offset() + u64::from(self.directory_bytes))
            .next_multiple_of(ALIGNMENT as u64)
    }

    /// The records of this batch, each with its payload's location, if `directory` is intact.
    pub fn records(self, mut directory: &[u8]) -> Option<Vec<(Record, Location)>> {
        if crc32c(directory) != self.directory_checksum {
            return None;
        }
        let mut records = Vec::new();
        let mut offset = u32::try_from(self.payloads_offset()).ok()?;
        while !directory.is_empty() {
            let ((record, length), rest) = postcard::take_from_bytes(directory).ok()?;
            if Record::has_payload(&record) != (length > 0) {
                return None;
            }
            records.push((record, Location { segment: self.segment, offset, length }));
            (directory, offset) = (rest, offset.checked_add(length)?);
        }
        (u64::from(offset) == self.directory_offset()).then_some(records)
    }
}

fn payload_checksum(location: Location, payload: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let place = location.segment.0.rotate_left(16) ^ location.offset;
    crc32c_append(place, payload).to_le_bytes()
}

/// What was stored at `location`, if `stored` is intact.
pub(super) fn verified_payload(location: Location, stored: &[u8]) -> Option<&[u8]> {
    let (checksum, payload) = stored.split_first_chunk()?;
    (*checksum == payload_checksum(location, payload)).then_some(payload)
}

/// The batch being gathered. Its place is known, so its payloads have their locations already.
pub(super) struct Batch {
    pub segment: FileId,
    pub offset: u32,
    /// Room for the header, then the payloads.
    bytes: Vec<u8>,
    directory: Vec<u8>,
}

impl Batch {
    pub fn new(segment: FileId) -> Batch {
        Batch { segment, offset: 0, bytes: vec![0; HEADER_BYTES], directory: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.directory.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes.len() + self.directory.len()
    }

    pub fn payloads_end(&self) -> u64 {
        self.offset_of(self.bytes.len()).into()
    }

    /// The payload is the concatenation of `parts`. With none, the record has no payload.
    pub fn push(&mut self, record: &Record, parts: &[&[u8]]) -> Location {
        let start = self.bytes.len();
        let mut location =
            Location { segment: self.segment, offset: self.offset_of(start), length: 0 };
        if !parts.is_empty() {
            self.bytes.extend_from_slice(&[0; CHECKSUM_BYTES]);
            parts.iter().for_each(|part| self.bytes.extend_from_slice(part));
            location.length = self.offset_of(self.bytes.len()) - location.offset;
            let (checksum, payload) = self.bytes[start..].split_at_mut(CHECKSUM_BYTES);
            checksum.copy_from_slice(&payload_checksum(location, payload));
        }
        postcard::to_io(&(record, location.length), &mut self.directory)
            .expect("memory is writable");
        location
    }

    /// The payload at `location`, if that lies in this batch.
    pub fn payload(&self, location: Location) -> Option<&[u8]> {
        let start = location.offset.checked_sub(self.offset)? as usize;
        let stored = self.bytes.get(start..).filter(|_| location.segment == self.segment)?;
        stored.get(CHECKSUM_BYTES..location.length as usize)
    }

    /// Fills in the header and adds the directory. Returns the batch that comes right after it.
    pub fn finish(&mut self, mark: Mark) -> Batch {
        let payloads = &self.bytes[HEADER_BYTES..];
        let header = Header {
            segment: self.segment,
            offset: self.offset,
            payload_bytes: payloads.len() as u32,
            directory_bytes: self.directory.len() as u32,
            payloads_checksum: crc32c(payloads),
            directory_checksum: crc32c(&self.directory),
            mark: Some(mark),
        };
        header.encode(&mut self.bytes);
        let mut next = Batch::new(self.segment);
        next.directory = std::mem::take(&mut self.directory);
        self.bytes.append(&mut next.directory);
        self.bytes.resize(self.bytes.len().next_multiple_of(ALIGNMENT), 0);
        next.offset = self.offset_of(self.bytes.len());
        next.bytes.reserve(self.bytes.len().min(1 << 20));
        next
    }

    /// What to write at the offset of a batch that is finished.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    fn offset_of(&self, position: usize) -> u32 {
        u32::try_from(self.offset as usize + position).expect("a segment stays far below 4 GiB")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_release_is_understood() {
        tidepool_fuzz::recorded::<Record>("store-journal");
    }
}
