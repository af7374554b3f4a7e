//! Keeping the logs for a backup that has not copied them yet.
//!
//! A hold lowers what this node reports as saved. Trimming and retiring follow the least of all
//! reports, so one node's hold keeps every log in the cluster. Bulk work goes at the backup's pace. Ordinary
//! commits come first, though: a hold lapses if it is not renewed, and one that has stopped moving is
//! dropped before they fill any log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidepool_base::storage::LogIndex;
use tidepool_base::{Incarnation, Moment, Timestamp};

use crate::wal::Log;

const HOLD_LIFE: Duration = Duration::from_secs(30);
/// A backup that has moved on this lately is about to make room again, so a full log waits for it.
const STRIDE: Duration = Duration::from_secs(2);
/// About the most that one answer to a backup holds.
const PAGE_BYTES: usize = 4 << 20;
const MOST_FOREBEARS: usize = 256;

/// One unbroken hold on the logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Witness {
    pub node: Incarnation,
    since_nanos: u64,
}

/// A hold, as a node tells it to one that has just joined.
#[derive(Debug, Serialize, Deserialize)]
pub struct HoldReport {
    pub holder: u64,
    after: Timestamp,
    since_renewed: Duration,
    /// Its own comes first.
    witnesses: Vec<Witness>,
}

impl HoldReport {
    pub fn continues(&self, earlier: &HoldReport) -> bool {
        self.holder == earlier.holder && self.witnesses.first() == earlier.witnesses.first()
    }
}

struct Hold {
    after: Timestamp,
    since: Moment,
    renewed: Moment,
    moved: Moment,
    /// For how long it had not been renewed when it was copied.
    head_start: Duration,
    /// Holds that lasted until this one had begun. It vouches for all that they would.
    forebears: BTreeSet<Witness>,
}

impl Hold {
    fn new(now: Moment, after: Timestamp) -> Hold {
        let (head_start, forebears) = Default::default();
        Hold { after, since: now, renewed: now, moved: now, head_start, forebears }
    }

    fn witnesses(&self, node: Incarnation) -> Vec<Witness> {
        let own = Witness { node, since_nanos: self.since.as_nanos() };
        [own].into_iter().chain(self.forebears.iter().copied()).collect()
    }
}

#[derive(Default)]
pub struct Holds(BTreeMap<u64, Hold>);

impl Holds {
    /// For this node's report: no commit above this may leave the logs.
    pub fn limit(&mut self, now: Moment, some_log_is_full: bool) -> Timestamp {
        self.0.retain(|_, hold| {
            now - hold.renewed + hold.head_start < HOLD_LIFE
                && (!some_log_is_full || now - hold.moved < STRIDE)
        });
        self.0.values().map(|hold| hold.after).min().unwrap_or(Timestamp::MAX)
    }

    /// Starts or renews a hold, and returns the witnesses that it has kept every commit above `after`.
    pub fn hold(
        &mut self,
        now: Moment,
        me: Incarnation,
        holder: u64,
        after: Timestamp,
    ) -> Vec<Witness> {
        let hold = self.0.entry(holder).or_insert(Hold::new(now, after));
        // Another run has moved it on, so some of those commits may be gone.
        if after < hold.after {
            return Hold::new(now, after).witnesses(me);
        }
        (hold.renewed, hold.head_start) = (now, Duration::ZERO);
        if after > hold.after {
            (hold.after, hold.moved) = (after, now);
        }
        hold.witnesses(me)
    }

    /// Copies a peer's hold, which lapses no later for that. Returns since when it has had its own.
    pub fn copy(&mut self, now: Moment, peers: &HoldReport) -> Moment {
        let new = Hold { head_start: peers.since_renewed, ..Hold::new(now, peers.after) };
        self.0.entry(peers.holder).or_insert(new).since
    }

    /// For a hold of a peer's that had no break from before it was copied until after.
    pub fn inherit(&mut self, peers: &HoldReport, own_since: Moment) {
        if let Some(hold) = self.0.get_mut(&peers.holder).filter(|it| it.since == own_since) {
            hold.after = hold.after.max(peers.after);
            hold.forebears.extend(&peers.witnesses);
            while hold.forebears.len() > MOST_FOREBEARS {
                hold.forebears.pop_first();
            }
        }
    }

    pub fn reports(&self, now: Moment, me: Incarnation) -> Vec<HoldReport> {
        let report = |(&holder, hold): (&u64, &Hold)| HoldReport {
            holder,
            after: hold.after,
            since_renewed: now - hold.renewed + hold.head_start,
            witnesses: hold.witnesses(me),
        };
        self.0.iter().map(report).collect()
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
