//! Keeping the logs for a backup that has not copied them yet.
//!
//! A hold lowers what this node reports as saved. Trimming and retiring follow the least of all
//! reports, so one node's hold keeps every log in the cluster. Commits come first, though: a hold
//! lapses if it is not renewed, and all holds are dropped before any log fills up.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tidepool_base::{Moment, Timestamp};

use crate::Node;
use crate::recovery::membership::Departure;

const HOLD_LIFE: Duration = Duration::from_secs(30);

struct Hold {
    after: Timestamp,
    since: Moment,
    renewed: Moment,
}

#[derive(Default)]
pub struct Holds(BTreeMap<u64, Hold>);

impl Holds {
    /// For this node's report: no commit above this may leave the logs.
    pub fn limit(&mut self, now: Moment, some_log_is_full: bool) -> Timestamp {
        self.0.retain(|_, hold| !some_log_is_full && now - hold.renewed < HOLD_LIFE);
        self.0.values().map(|hold| hold.after).min().unwrap_or(Timestamp::MAX)
    }
}

impl Node {
    /// Starts or renews the hold of backup number `holder` on all commits above `after`.
    ///
    /// Returns since when the hold has been in force without a break. That says something about the
    /// cluster only while every round counts this node's report, so otherwise it is `None`.
    pub fn hold_logs(&mut self, now: Moment, holder: u64, after: Timestamp) -> Option<Moment> {
        self.advance(now);
        let hold = self.holds.0.entry(holder).or_insert(Hold { after, since: now, renewed: now });
        (hold.after, hold.renewed) = (hold.after.max(after), now);
        let is_counted = self.departure == Departure::Staying && !self.is_abandoned;
        (is_counted && now < self.lease_until).then_some(hold.since)
    }

    pub fn release_logs(&mut self, holder: u64) {
        self.holds.0.remove(&holder);
    }

    /// Every commit at or below this is durable, and no more will be made there.
    pub fn watermark(&self) -> Timestamp {
        self.watermark
    }

    /// The untrimmed entries of this node's own log that have a record above `after`. Records
    /// above the watermark may not be durable.
    pub fn logged_after(&self, after: Timestamp) -> Vec<Bytes> {
        self.log.entries_after(after).collect()
    }
}
