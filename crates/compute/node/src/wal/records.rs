//! Handling an entry by whole records, without decoding their changes.

use bytes::Bytes;
use tidepool_base::Timestamp;
use tidepool_protocol::RowKey;

use crate::wal::LoggedWrites;

/// The timestamps of some records.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    pub oldest: Timestamp,
    pub newest: Timestamp,
}

impl Span {
    pub const NONE: Span = Span { oldest: Timestamp::MAX, newest: Timestamp::ZERO };
    pub const ALL: Span = Span { oldest: Timestamp::ZERO, newest: Timestamp::MAX };

    pub fn with(self, other: Span) -> Span {
        Span { oldest: self.oldest.min(other.oldest), newest: self.newest.max(other.newest) }
    }

    pub fn meets(self, after: Timestamp, through: Timestamp) -> bool {
        self.newest > after && self.oldest <= through
    }
}

struct Record {
    timestamp: Timestamp,
    first_row: RowKey,
    /// Its place in the entry.
    end: usize,
}

/// Up to the first that is unreadable.
fn records(entry: &Bytes) -> impl Iterator<Item = Record> {
    let mut writes = LoggedWrites::of(entry.clone());
    std::iter::from_fn(move || {
        let first = writes.skim(|_, tree, it| (it.timestamp, RowKey { tree, key: it.key.into() }));
        let (timestamp, first_row) = first.ok()?;
        while writes.record.2 > 0 {
            writes.skim(|_, _, _| ()).ok()?;
        }
        Some(Record { timestamp, first_row, end: entry.len() - writes.rest.len() })
    })
}

impl LoggedWrites {
    /// What is unreadable may have any timestamp.
    pub fn span(entry: &Bytes) -> Span {
        let (span, end) = records(entry).fold((Span::NONE, 0), |(span, _), it| {
            (span.with(Span { oldest: it.timestamp, newest: it.timestamp }), it.end)
        });
        if end == entry.len() { span } else { Span::ALL }
    }

    /// The entry without the records whose first write is to such a row. What is unreadable stays.
    pub fn leave_out(entry: Bytes, is_unwanted: impl Fn(&RowKey) -> bool) -> Bytes {
        let (mut kept, mut start, mut copied) = (Vec::new(), 0, 0);
        for Record { first_row, end, .. } in records(&entry) {
            if is_unwanted(&first_row) {
                kept.push(&entry[copied..start]);
                copied = end;
            }
            start = end;
        }
        kept.push(&entry[copied..]);
        if copied == 0 { entry } else { kept.concat().into() }
    }

    /// Into entries of about that size, which can be decoded side by side.
    pub fn cut(entry: Bytes, bytes: usize) -> Vec<Bytes> {
        let (mut parts, mut start) = (Vec::new(), 0);
        for Record { end, .. } in records(&entry) {
            if end - start >= bytes {
                parts.push(entry.slice(std::mem::replace(&mut start, end)..end));
            }
        }
        parts.push(entry.slice(start..));
        parts
    }
}
