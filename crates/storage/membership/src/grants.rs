//! One voter's part in the leases. It needs no leader, no disk and no other voter.
//!
//! **Invariant: while a grant of this voter may be running, the voter helps to commit nothing that would void it.** That is the
//! eviction of its node, or a change to voters among whom a majority could do so without any that granted.
//!
//! A lease takes a quorum's grants, and an eviction a quorum's acknowledgments. Some voter is in both.

use std::collections::{BTreeMap, BTreeSet};

use tidepool_base::{ClusterId, Incarnation, Moment, StoreId, planted};

use crate::electorate::majorities_meet;
use crate::message::Grant;
use crate::timing::lease_wait;
use crate::{Electorate, State};

pub(crate) struct Grantor {
    pub me: StoreId,
    /// The state if all of the voter's log were committed.
    logged: State,
    pub electorate: Electorate,
    /// When the last grant to each node is surely over.
    granted: BTreeMap<Incarnation, Moment>,
    /// The same, by the voters that the grants named.
    granted_among: BTreeMap<Vec<BTreeSet<StoreId>>, Moment>,
    /// When all that an earlier process of this store may have granted is over. Grants are never written down.
    presumed: Option<Moment>,
    surrendered: BTreeSet<Incarnation>,
}

impl Grantor {
    pub fn new(me: StoreId) -> Grantor {
        Grantor {
            me,
            logged: State::default(),
            electorate: Electorate::default(),
            granted: BTreeMap::new(),
            granted_among: BTreeMap::new(),
            presumed: None,
            surrendered: BTreeSet::new(),
        }
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.logged.cluster
    }

    pub fn handle_log(&mut self, now: Moment, logged: &State, electorate: Electorate) {
        let has_had_members = logged.last_incarnation > Incarnation::default()
            && !planted!(booted_voter_forgets_grants);
        self.presumed.get_or_insert(if has_had_members { now + lease_wait() } else { now });
        self.granted.retain(|_, until| now < *until);
        self.granted_among.retain(|_, until| now < *until);
        self.surrendered.retain(|&node| logged.member(node).is_some());
        self.logged.clone_from(logged);
        self.electorate = electorate;
    }

    /// Answers a renewal that was sent at `sent_nanos` on the node's clock. `revision` is the last that is known to be committed.
    pub fn grant(
        &mut self,
        now: Moment,
        incarnation: Incarnation,
        sent_nanos: u64,
        revision: u64,
    ) -> Option<Grant> {
        let cluster = self.logged.cluster.filter(|_| self.logged.member(incarnation).is_some())?;
        if self.surrendered.contains(&incarnation) {
            return None;
        }
        self.granted.insert(incarnation, now + lease_wait());
        self.granted_among.insert(self.electorate.sets.clone(), now + lease_wait());
        let (voter, electorate) = (self.me, self.electorate.clone());
        Some(Grant { cluster, incarnation, sent_nanos, revision, voter, electorate })
    }

    /// The incarnation will never answer again, so its grants are as good as over.
    pub fn handle_surrender(&mut self, incarnation: Incarnation) {
        self.granted.remove(&incarnation);
        self.surrendered.extend(self.logged.member(incarnation).map(|_| incarnation));
    }

    pub fn is_over(&self, now: Moment, incarnation: Incarnation) -> bool {
        self.has_outlived_its_past(now)
            && self.granted.get(&incarnation).is_none_or(|until| now >= *until)
    }

    pub fn are_all_over(&self, now: Moment) -> bool {
        self.has_outlived_its_past(now) && self.granted.values().all(|until| now >= *until)
    }

    fn has_outlived_its_past(&self, now: Moment) -> bool {
        self.presumed.is_some_and(|until| now >= until)
    }

    pub fn may_acknowledge(&self, now: Moment) -> bool {
        let is_spared =
            |&node: &Incarnation| self.logged.member(node).is_some() || self.is_over(now, node);
        let still_counts = |(among, until): (&Vec<BTreeSet<StoreId>>, &Moment)| {
            let meets = |set| among.iter().any(|former| majorities_meet(former, set));
            now >= *until || self.electorate.sets.iter().all(meets)
        };
        self.has_outlived_its_past(now)
            && (self.granted.keys().all(is_spared) || planted!(eviction_does_not_wait))
            && self.granted_among.iter().all(still_counts)
    }
}
