//! Keeping Raft's configuration to the voters that the map names, without the dead ones.
//!
//! A voter that boots must hear every other that it may have made a quorum with. Once a dead one is
//! out, one store's death and another's restart don't stop the cluster. Two voters need each other
//! whether or not a dead third is listed, so nothing is given up. That holds only of a dead one. So a
//! voter that any other reaches stays, or is put back.
//!
//! The map names another voter only after some seconds. A second death meanwhile would stop two for good, so a learner
//! makes them three at once, until those that are named are back.
//!
//! Among few stores all others are learners, so that one is up to date when it is made a voter. A leader could not keep up
//! its heartbeats to many.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use openraft::async_runtime::WatchReceiver;
use openraft::{ChangeMembers, EmptyNode, ServerState};
use tidepool_base::StoreId;
use tidepool_store_client::COPIES;
use tokio::time::{sleep, timeout};

use crate::Raft;
use crate::peers::Call;
use crate::plane::Plane;

const POLL: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(1);
/// A voter that has answered within a few heartbeats is there.
const RECENTLY: Duration = Duration::from_millis(200);
/// One that is only paused or cut off would be missed if another died just as it came back. So
/// silence counts for death only after as long as it does for logs and pages.
const SILENCE_LIMIT: Duration = Duration::from_secs(5);

/// `None` before `init`, and while they change.
pub(crate) fn settled_voters(raft: &Raft) -> Option<BTreeSet<u16>> {
    let metrics = raft.metrics();
    match &metrics.borrow_watched().membership_config.membership().get_joint_config()[..] {
        [voters] => Some(voters.clone()),
        _ => None,
    }
}

impl Plane {
    pub async fn follow_attendance(self: Arc<Self>, raft: Raft) {
        let mut leads_since = Instant::now();
        loop {
            sleep(POLL).await;
            if raft.metrics().borrow_watched().state != ServerState::Leader {
                leads_since = Instant::now();
            } else if let Some(change) = self.wanted_change(&raft, leads_since).await {
                tracing::info!(?change, "changing the control plane's members");
                timeout(PATIENCE, raft.change_membership(change, true)).await.ok();
            } else if !self.named_voters().contains(&self.me().0) {
                self.step_down().await;
            }
        }
    }

    pub fn is_there(&self, store: u16) -> bool {
        let (last_answer, refuses_calls) = self.peers.get(StoreId(store)).attendance();
        store == self.me().0
            || (!refuses_calls && last_answer.is_some_and(|at| at.elapsed() < RECENTLY))
    }

    async fn wanted_change(
        &self,
        raft: &Raft,
        leads_since: Instant,
    ) -> Option<ChangeMembers<u16, EmptyNode>> {
        let stored = raft.metrics().borrow_watched().membership_config.clone();
        let voters = BTreeSet::from_iter(stored.membership().voter_ids());
        let nodes = BTreeSet::from_iter(stored.membership().nodes().map(|(store, _)| *store));
        let (map, are_few) = (self.map(), self.are_few());
        let members = map.members().filter(|(_, entry)| are_few || entry.votes);
        let members = BTreeSet::from_iter(members.map(|(store, _)| store.0));
        let (new, gone) = (&members - &nodes, &(&nodes - &members) - &voters);
        let settled = settled_voters(raft);
        match self
            .wanted_voters(&voters, &nodes, leads_since)
            .await
            .filter(|it| it.is_subset(&nodes))
        {
            Some(wanted) if settled.as_ref() != Some(&wanted) => Some(wanted.into()),
            _ if settled.is_none() || members.is_empty() => None,
            _ if !new.is_empty() => Some(ChangeMembers::AddNodes(BTreeMap::from_iter(
                new.into_iter().map(|it| (it, EmptyNode {})),
            ))),
            _ => (!gone.is_empty()).then_some(ChangeMembers::RemoveNodes(gone)),
        }
    }

    /// `None` unless most of them are there. A leader that is to go first hands over.
    async fn wanted_voters(
        &self,
        voters: &BTreeSet<u16>,
        nodes: &BTreeSet<u16>,
        leads_since: Instant,
    ) -> Option<BTreeSet<u16>> {
        let (named, me) = (self.named_voters(), self.me().0);
        let (mut wanted, mut spare, mut are_all_in) = (BTreeSet::from([me]), BTreeSet::new(), true);
        for &store in named.union(voters).filter(|store| **store != me) {
            let peer = self.peers.get(StoreId(store));
            let ((last_answer, refuses_calls), process) = (peer.attendance(), peer.process());
            let silence = last_answer.map_or(leads_since, |at| at.max(leads_since)).elapsed();
            let is_missed = refuses_calls || silence >= SILENCE_LIMIT;
            // One that has restarted meanwhile may have found itself a voter, and said that it is ready.
            if is_missed
                && !self.is_reached_by_another(store, voters).await?
                && peer.process() == process
            {
                continue;
            } else if !named.contains(&store) {
                spare.insert(store);
            } else if is_missed || voters.contains(&store) || self.is_there(store) {
                wanted.insert(store);
            } else {
                are_all_in = false;
            }
        }
        // Those that the map no longer names stay until their successors are in.
        wanted.extend(spare.iter().filter(|_| !are_all_in));
        let learners = nodes.difference(&named).filter(|it| self.is_there(**it));
        for &substitute in spare.iter().chain(learners) {
            wanted.extend((wanted.len() < COPIES).then_some(substitute));
        }
        let there = wanted.iter().filter(|store| self.is_there(**store)).count();
        (there >= 2 && 2 * there > wanted.len()).then_some(wanted)
    }

    /// `None` if no other voter can be asked.
    async fn is_reached_by_another(&self, store: u16, voters: &BTreeSet<u16>) -> Option<bool> {
        let others = voters.iter().filter(|it| **it != self.me().0 && self.is_there(**it));
        let peers = Vec::from_iter(others.map(|other| self.peers.get(StoreId(*other))));
        let asking =
            Vec::from_iter(peers.iter().map(|it| it.call::<bool>(Call::Reaches(StoreId(store)))));
        join_all(asking).await.into_iter().flatten().max()
    }
}
