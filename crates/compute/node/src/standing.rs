//! A shard's standing in the cluster: which members it knows, and whether it may serve.

use std::collections::BTreeMap;
use std::time::Duration;

use tidepool_base::control::View;
use tidepool_base::{Epoch, Incarnation, Moment};

pub const NO_LEASE: &str = "it has no lease from the stores";
pub const EVICTED: &str = "it was evicted from the cluster";
pub const LEAVING: &str = "it is shutting down";
pub const NO_LOG: &str = "a quorum of stores is not syncing its log";
pub const UNHEARD_PEER: &str = "it does not hear another node, and neither has been evicted";

/// For this long after the lease has run out, answers wait for it to come back. Then all transactions fail.
const LEASE_GRACE: Duration = Duration::from_millis(1500);
const LONGEST_TICK: Duration = Duration::from_millis(25);

/// How far the change to the newest epoch has got (`recovery/membership.rs`).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Entering,
    Sealing,
    Listing,
    Replaying,
    Relocking,
    Open,
}

impl Step {
    pub fn waiting_for(self) -> Option<&'static str> {
        match self {
            Step::Entering | Step::Listing | Step::Relocking => {
                Some("it is waiting for the other nodes")
            }
            Step::Sealing => Some("it is waiting for the stores to fence evicted nodes"),
            Step::Replaying => Some("the cluster is replaying its logs"),
            Step::Open => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    Staying,
    HandingOver,
    Finished,
}

pub struct Standing {
    pub view: View,
    /// For each of the view's former shards: the first epoch that this one saw without it, and when.
    pub former_since: BTreeMap<Incarnation, (Epoch, Moment)>,
    pub step: Step,
    /// When the shard was last open.
    pub closed_at: Moment,
    /// For how long it has been in this era at least, unless that is the cluster's first.
    pub since_eviction: Duration,
    last_tick: Moment,
    pub lease_until: Moment,
    pub departure: Departure,
    pub is_demoted: bool,
    pub is_abandoned: bool,
}

impl Standing {
    pub fn new(now: Moment) -> Standing {
        Standing {
            view: View::default(),
            former_since: BTreeMap::new(),
            step: Step::Entering,
            closed_at: now,
            since_eviction: Duration::MAX,
            last_tick: now,
            lease_until: Moment::ZERO,
            departure: Departure::Staying,
            is_demoted: false,
            is_abandoned: false,
        }
    }

    pub fn enter(&mut self, me: Incarnation, view: View, now: Moment) {
        self.is_demoted = view.member_with(me).is_some_and(|it| it.is_demoted());
        if self.is_open() {
            self.closed_at = now;
        }
        if view.era > self.view.era.max(Epoch(1)) {
            (self.since_eviction, self.last_tick) = (Duration::ZERO, now);
        }
        let since = |log| (log, self.former_since.get(&log).copied().unwrap_or((view.epoch, now)));
        self.former_since = view.former.iter().copied().map(since).collect();
        (self.view, self.step) = (view, Step::Entering);
    }

    /// Leases allow for a clock that jumps ahead, so a long gap counts for little.
    pub fn note_tick(&mut self, now: Moment) {
        let gap = now - std::mem::replace(&mut self.last_tick, now);
        self.since_eviction = self.since_eviction.saturating_add(gap.min(LONGEST_TICK));
    }

    pub fn has_given_up_on_lease(&self, now: Moment) -> bool {
        self.lease_until == Moment::ZERO || now >= self.lease_until + LEASE_GRACE
    }

    pub fn is_open(&self) -> bool {
        self.step == Step::Open
    }

    /// There is none only while every member is leaving.
    pub fn coordinator(&self) -> Option<Incarnation> {
        self.view.staying_shards().next()
    }
}
