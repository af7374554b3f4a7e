//! A node's lease, which it puts together from the voters' grants.
//!
//! **Invariant: the node may serve at some moment only if grants that run until then make a quorum in the eyes of each
//! voter among them.** So one voter that has heard of a new voter, or of a new process in an old one's place, keeps
//! those who have not from renewing the lease for ever.

use std::collections::BTreeMap;

use tidepool_base::storage::Reach;
use tidepool_base::{Moment, StoreId, planted};

use crate::Electorate;
use crate::message::Grant;
use crate::timing::{LEASE, LONGEST_LAPSE, LONGEST_ROUND_TRIP};

pub(crate) struct Lease {
    pub until: Moment,
    /// The same, or when the node joined if it has had none.
    lapses_at: Moment,
    /// Those that would add to it: until when they run, and among whom they count.
    grants: BTreeMap<StoreId, (Moment, Electorate)>,
}

pub(crate) fn is_timely(now: Moment, sent_nanos: u64) -> bool {
    now - Moment::from_nanos(sent_nanos).min(now) <= LONGEST_ROUND_TRIP
}

impl Lease {
    pub fn new(now: Moment) -> Lease {
        Lease { until: Moment::ZERO, lapses_at: now, grants: BTreeMap::new() }
    }

    /// A node without a lease can no more commit than one without its log.
    pub fn reach(&self, now: Moment) -> Reach {
        if now < self.until {
            Reach::Prompt
        } else if now < self.lapses_at + LONGEST_LAPSE {
            Reach::Slow
        } else {
            Reach::Lost
        }
    }

    /// Returns whether the lease has got longer.
    pub fn add(&mut self, now: Moment, grant: Grant) -> bool {
        if !is_timely(now, grant.sent_nanos) && !planted!(lease_counts_from_arrival) {
            return false;
        }
        let sent = Moment::from_nanos(grant.sent_nanos).min(now);
        let until = if planted!(lease_counts_from_arrival) { now } else { sent } + LEASE;
        if self.grants.get(&grant.voter).is_none_or(|(newest, _)| until >= *newest) {
            self.grants.insert(grant.voter, (until, grant.electorate));
        }
        let ends = self.grants.values().map(|(until, _)| *until);
        let later = ends.filter(|&end| end > self.until && self.has_quorum(end)).max();
        self.until = later.unwrap_or(self.until);
        self.lapses_at = self.lapses_at.max(self.until);
        self.grants.retain(|_, (until, _)| *until > self.until);
        later.is_some()
    }

    fn has_quorum(&self, end: Moment) -> bool {
        let running = self.grants.iter().filter(|(_, (until, _))| *until >= end);
        let mut voters: BTreeMap<_, _> =
            running.map(|(voter, (_, among))| (*voter, among)).collect();
        loop {
            let is_content = |among: &Electorate| {
                let is_same = |store, it: &Electorate| {
                    it.processes.get(&store) == among.processes.get(&store)
                };
                among.is_quorum(|store| voters.get(&store).is_some_and(|it| is_same(store, it)))
                    || planted!(one_grant_makes_a_lease)
            };
            match voters.iter().find(|(_, among)| !is_content(among)) {
                Some((&voter, _)) => voters.remove(&voter),
                None => return !voters.is_empty(),
            };
        }
    }
}
