//! Sorted entries in one allocation: the bulk of every page.
//!
//! ```text
//! entry = kind:2 bits, key length:14 bits | stamp:u64 | key | row
//! ```

use serde::{Deserialize, Serialize};

const HEADER_BYTES: usize = 10;
const KEY_LENGTH_BITS: u16 = 14;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Row,
    /// A row with no earlier version, so that older snapshots know that they see nothing.
    FirstRow,
    Deleted,
}

#[derive(Clone, Copy, Debug)]
pub struct Entry<'page> {
    pub key: &'page [u8],
    pub kind: Kind,
    /// A leaf keeps the row's timestamp here, an inner page the child's number.
    pub stamp: u64,
    pub row: &'page [u8],
}

impl<'page> Entry<'page> {
    pub fn live_row(self) -> Option<&'page [u8]> {
        (self.kind != Kind::Deleted).then_some(self.row)
    }

    pub fn size_of(key: &[u8], row: &[u8]) -> usize {
        size_of::<u32>() + HEADER_BYTES + key.len() + row.len()
    }

    fn header(&self) -> [u8; HEADER_BYTES] {
        assert!(self.key.len() < 1 << KEY_LENGTH_BITS, "a key of {} bytes", self.key.len());
        let first = (self.kind as u16) << KEY_LENGTH_BITS | self.key.len() as u16;
        let mut header = [0; HEADER_BYTES];
        header[..2].copy_from_slice(&first.to_le_bytes());
        header[2..].copy_from_slice(&self.stamp.to_le_bytes());
        header
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct Packed {
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    /// Where each entry ends.
    ends: Vec<u32>,
}

impl Packed {
    pub fn with_capacity(entries: usize, bytes: usize) -> Packed {
        Packed { bytes: Vec::with_capacity(bytes), ends: Vec::with_capacity(entries) }
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.ends[..])
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.capacity() + self.ends.capacity() * size_of::<u32>()
    }

    #[inline]
    fn start(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |before| self.ends[before] as usize)
    }

    #[inline]
    pub fn get(&self, index: usize) -> Entry<'_> {
        parse(&self.bytes[self.start(index)..self.ends[index] as usize])
            .expect("entries are checked when a page is decoded")
    }

    /// The index of the first entry whose key is not below `key`.
    pub fn lower_bound(&self, key: &[u8]) -> usize {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            if self.get(middle).key < key {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        low
    }

    pub fn search(&self, key: &[u8]) -> Result<usize, usize> {
        let index = self.lower_bound(key);
        if index < self.len() && self.get(index).key == key { Ok(index) } else { Err(index) }
    }

    pub fn find(&self, key: &[u8]) -> Option<Entry<'_>> {
        self.search(key).ok().map(|index| self.get(index))
    }

    /// The caller keeps the keys in order.
    pub fn push(&mut self, entry: Entry<'_>) {
        self.bytes.extend_from_slice(&entry.header());
        self.bytes.extend_from_slice(entry.key);
        self.bytes.extend_from_slice(entry.row);
        self.ends.push(self.bytes.len().try_into().expect("a page is smaller than 4 GiB"));
    }

    pub fn extend_from(&mut self, other: &Packed, indexes: std::ops::Range<usize>) {
        let (from, to) = (other.start(indexes.start), other.start(indexes.end));
        let shift = (self.bytes.len() as u32).wrapping_sub(from as u32);
        self.bytes.extend_from_slice(&other.bytes[from..to]);
        self.ends.extend(other.ends[indexes].iter().map(|end| end.wrapping_add(shift)));
    }

    pub fn slice(&self, indexes: std::ops::Range<usize>) -> Packed {
        let bytes = self.start(indexes.end) - self.start(indexes.start);
        let mut slice = Packed::with_capacity(indexes.len(), bytes);
        slice.extend_from(self, indexes);
        slice
    }

    pub fn insert(&mut self, index: usize, entry: Entry<'_>) {
        let bytes = self.bytes.len() + Entry::size_of(entry.key, entry.row);
        let mut grown = Packed::with_capacity(self.len() + 1, bytes);
        grown.extend_from(self, 0..index);
        grown.push(entry);
        grown.extend_from(self, index..self.len());
        *self = grown;
    }

    /// Overwrites an entry with one of the same key and size. A changed balance nearly always
    /// is, which saves copying the page.
    pub fn overwrite(&mut self, index: usize, entry: Entry<'_>) {
        let (start, end) = (self.start(index), self.ends[index] as usize);
        self.bytes[start..start + HEADER_BYTES].copy_from_slice(&entry.header());
        self.bytes[start + HEADER_BYTES + entry.key.len()..end].copy_from_slice(entry.row);
    }
}

#[inline]
fn parse(bytes: &[u8]) -> Option<Entry<'_>> {
    let (first, rest) = bytes.split_first_chunk()?;
    let (stamp, rest) = rest.split_first_chunk()?;
    let first = u16::from_le_bytes(*first);
    let (key, row) = rest.split_at_checked(usize::from(first) % (1 << KEY_LENGTH_BITS))?;
    let kind = match first >> KEY_LENGTH_BITS {
        0 => Kind::Row,
        1 => Kind::FirstRow,
        _ => Kind::Deleted,
    };
    Some(Entry { key, kind, stamp: u64::from_le_bytes(*stamp), row })
}

#[derive(Deserialize)]
struct Unchecked {
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    ends: Vec<u32>,
}

impl TryFrom<Unchecked> for Packed {
    type Error = &'static str;

    fn try_from(Unchecked { bytes, ends }: Unchecked) -> Result<Packed, Self::Error> {
        let mut start = 0;
        for &end in &ends {
            bytes.get(start..end as usize).and_then(parse).ok_or("malformed entry")?;
            start = end as usize;
        }
        if start != bytes.len() {
            return Err("bytes after the last entry");
        }
        Ok(Packed { bytes, ends })
    }
}
