//! Keeping the logs for a backup that has not copied them yet.
//!
//! A hold lowers what this node reports as saved. Trimming and retiring follow the least of all
//! reports, so one node's hold keeps every log in the cluster. Bulk work goes at the backup's pace. Ordinary
//! commits come first, though: a hold lapses if it is not renewed, and one that has stopped moving is
//! dropped before they fill any log.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tidepool_base::storage::LogIndex;
use tidepool_base::{Moment, Timestamp};

use crate::wal::Log;

const HOLD_LIFE: Duration = Duration::from_secs(30);
/// A backup that has moved on this lately is about to make room again, so a full log waits for it.
const STRIDE: Duration = Duration::from_secs(2);
/// About the most that one answer to a backup holds.
const PAGE_BYTES: usize = 4 << 20;

struct Hold {
    after: Timestamp,
    since: Moment,
    renewed: Moment,
    moved: Moment,
}

#[derive(Default)]
pub struct Holds(BTreeMap<u64, Hold>);

impl Holds {
    /// For this node's report: no commit above this may leave the logs.
    pub fn limit(&mut self, now: Moment, some_log_is_full: bool) -> Timestamp {
        self.0.retain(|_, hold| {
            now - hold.renewed < HOLD_LIFE && (!some_log_is_full || now - hold.moved < STRIDE)
        });
        self.0.values().map(|hold| hold.after).min().unwrap_or(Timestamp::MAX)
    }

    /// Starts or renews a hold, and returns since when it has kept every commit above `after`.
    pub fn hold(&mut self, now: Moment, holder: u64, after: Timestamp) -> Moment {
        let new = Hold { after, since: now, renewed: now, moved: now };
        let hold = self.0.entry(holder).or_insert(new);
        // Another run has moved it on, so some of those commits may be gone.
        if after < hold.after {
            return now;
        }
        hold.renewed = now;
        if after > hold.after {
            (hold.after, hold.moved) = (after, now);
        }
        hold.since
    }

    pub fn holders(&self) -> Vec<u64> {
        self.0.keys().copied().collect()
    }

    /// Leaves alone a hold that another run has moved past `after`.
    pub fn release(&mut self, holder: u64, after: Timestamp) {
        self.0.retain(|name, hold| *name != holder || hold.after > after);
    }
}

impl Log {
    /// Some untrimmed entries of the log that have a record above `after`, starting at
    /// `from`, and where to go on if there are more. Records above the watermark may not be durable.
    pub fn logged_after(&self, after: Timestamp, from: LogIndex) -> (Vec<Bytes>, Option<LogIndex>) {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for (index, entry) in self.entries_after(after, from) {
            if bytes >= PAGE_BYTES {
                return (entries, Some(index));
            }
            bytes += entry.len();
            entries.push(entry.clone());
        }
        (entries, None)
    }
}
