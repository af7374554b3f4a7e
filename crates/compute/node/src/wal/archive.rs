//! Reading a live log for a backup or the feed. `retention.rs` sees that it still has what they need.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidepool_base::Timestamp;
use tidepool_base::storage::LogIndex;

use crate::wal::Log;

/// About the most that the first answer to a backup holds. All logs may give one at once.
const FIRST_PAGE_BYTES: usize = 4 << 20;
/// Each answer has a new link, which takes many round trips to get up to speed.
const LATER_PAGE_BYTES: usize = 12 << 20;
/// About the most of a shelf that is read at a time.
const SHELVED_BYTES_AT_ONCE: usize = 32 << 20;

/// Some of a log's entries that have a record in the span which was asked for. Those above the watermark may not be durable.
#[derive(Debug, Serialize, Deserialize)]
pub struct LogExcerpt {
    /// These come first, and must be read from the stores.
    pub shelved: Range<LogIndex>,
    pub entries: Vec<Bytes>,
    /// Where to go on, if there are more.
    pub next: Option<LogIndex>,
    /// The end of the span, which is earlier than was asked if much is shelved.
    pub through: Timestamp,
}

impl Log {
    /// Of the commits above `after` and at or below `through`, starting at the entry `from`.
    pub fn excerpt(&self, after: Timestamp, mut through: Timestamp, from: LogIndex) -> LogExcerpt {
        let (mut shelved, mut bytes) = (None::<Range<LogIndex>>, 0);
        let unwanted = self.shelf.entries().partition_point(|it| it.newest <= after);
        let first = self.first_untrimmed() + unwanted as u64;
        for (index, entry) in (first..).zip(self.shelf.entries().range(unwanted..)) {
            if index >= from && entry.oldest <= through {
                shelved.get_or_insert(index..index).end = index + 1;
                bytes += entry.size.bytes();
                if bytes >= SHELVED_BYTES_AT_ONCE {
                    through = through.min(entry.newest);
                }
            }
        }
        let (mut entries, mut bytes, mut next) = (Vec::new(), 0, None);
        for (index, entry) in (self.first_in_memory..).zip(&self.entries) {
            if index >= from && entry.outline.newest > after && entry.outline.oldest <= through {
                if bytes >= if from == 0 { FIRST_PAGE_BYTES } else { LATER_PAGE_BYTES } {
                    next = Some(index);
                    break;
                }
                bytes += entry.bytes.len();
                entries.push(entry.bytes.clone());
            }
        }
        LogExcerpt { shelved: shelved.unwrap_or_default(), entries, next, through }
    }
}
