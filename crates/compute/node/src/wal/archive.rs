//! Keeping the logs for a backup that has not copied them yet.
//!
//! A hold lowers what this node reports as saved. Trimming and retiring follow the least of all
//! reports, so one node's hold keeps every log in the cluster. Bulk work goes at the backup's pace. Ordinary
//! commits come first, though: a hold lapses if it is not renewed, and one that has stopped moving is
//! passed before they fill any log. It then keeps the entries only in the stores (`shelf.rs`), until it has caught up.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidepool_base::storage::LogIndex;
use tidepool_base::{Incarnation, Moment, Timestamp};

use crate::transport::message::Round;
use crate::wal::Log;

const HOLD_LIFE: Duration = Duration::from_secs(30);
/// A backup that has moved on this lately is about to make room again, so a full log waits for it.
const STRIDE: Duration = Duration::from_secs(2);
/// About the most that one answer to a backup holds.
const PAGE_BYTES: usize = 4 << 20;
/// About the most of a shelf that is read at a time.
const SHELVED_BYTES_AT_ONCE: usize = 32 << 20;
const MOST_FOREBEARS: usize = 256;

/// One unbroken hold on the logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Witness {
    pub node: Incarnation,
    since_nanos: u64,
}

impl Witness {
    /// Says only that the hold lasted until its node was evicted. No clock gets as far as that bit.
    pub fn until_eviction(self) -> Witness {
        Witness { since_nanos: self.since_nanos | 1 << 63, ..self }
    }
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
    /// How old it was at `renewed`, if it was then only copied or taken up again.
    head_start: Duration,
    /// Holds that lasted until this one had begun. It vouches for all that they would.
    forebears: BTreeSet<Witness>,
}

impl Hold {
    fn new(now: Moment, after: Timestamp) -> Hold {
        let (head_start, forebears) = Default::default();
        Hold { after, since: now, renewed: now, moved: now, head_start, forebears }
    }

    fn add_forebears(&mut self, witnesses: &[Witness]) {
        self.forebears.extend(witnesses);
        while self.forebears.len() > MOST_FOREBEARS {
            self.forebears.pop_first();
        }
    }

    fn witnesses(&self, node: Incarnation) -> Vec<Witness> {
        let own = Witness { node, since_nanos: self.since.as_nanos() };
        [own].into_iter().chain(self.forebears.iter().copied()).collect()
    }
}

#[derive(Default)]
pub struct Holds(BTreeMap<u64, Hold>);

impl Holds {
    /// For this node's report: above which no commit may count as saved, and above which none may leave the stores.
    pub(crate) fn limits(
        &mut self,
        now: Moment,
        lease_until: Moment,
        round: &Round,
        saved_through: Timestamp,
    ) -> [Timestamp; 2] {
        let is_passed = |hold: &Hold| {
            hold.after < saved_through || round.some_log_is_full && now - hold.moved >= STRIDE
        };
        self.0.retain(|_, hold| {
            now.min(lease_until) - hold.renewed + hold.head_start < HOLD_LIFE
                && !(round.some_shelf_is_full && is_passed(hold))
        });
        let keeping_up = self.0.values().filter(|hold| !is_passed(hold)).map(|hold| hold.after);
        [keeping_up.min(), self.0.values().map(|hold| hold.after).min()]
            .map(|least| least.unwrap_or(Timestamp::MAX))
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

    /// For a shard that gets a lease again. It could commit nothing in between, so that time does not count.
    pub(crate) fn outlast_lapse(&mut self, now: Moment, lease_ended: Moment) {
        for hold in self.0.values_mut() {
            hold.head_start += lease_ended - hold.renewed;
            hold.renewed = now;
        }
    }

    /// For a shard whose incarnation has ended. Its next one keeps the logs from its first report on.
    pub(crate) fn outlast_eviction(&mut self, me: Incarnation, lease_ended: Moment) {
        for hold in self.0.values_mut() {
            hold.forebears.retain(|it| *it == it.until_eviction());
            hold.add_forebears(&[hold.witnesses(me)[0].until_eviction()]);
            hold.head_start += lease_ended - hold.renewed;
        }
    }

    /// For that next incarnation. No backup could renew them in between, so that time does not count.
    pub(crate) fn take_up_again(&mut self, now: Moment) {
        for hold in self.0.values_mut() {
            (hold.since, hold.renewed, hold.moved) = (now, now, now);
        }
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
            hold.add_forebears(&peers.witnesses);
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
    pub first_untrimmed: LogIndex,
    /// No earlier entry has a record above `through`.
    pub bookmark: LogIndex,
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
                if bytes >= PAGE_BYTES {
                    next = Some(index);
                    break;
                }
                bytes += entry.bytes.len();
                entries.push(entry.bytes.clone());
            }
        }
        let passed = self.shelf.entries().partition_point(|it| it.newest <= through)
            + self.entries.partition_point(|it| it.outline.newest <= through);
        let (shelved, first_untrimmed) = (shelved.unwrap_or_default(), self.first_untrimmed());
        let bookmark = first_untrimmed + passed as u64;
        LogExcerpt { shelved, entries, next, through, first_untrimmed, bookmark }
    }
}
