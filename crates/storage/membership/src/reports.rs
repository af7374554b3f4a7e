//! What members say of each other and of themselves with each renewal, and what most of them agree on.
//!
//! One report proves nothing, since a node that is slow or cut off finds all its peers so.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidepool_base::control::View;
use tidepool_base::{Incarnation, Moment};

use crate::timing::REPORT_LIFE;

/// How one node hears another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerReport {
    pub peer: Incarnation,
    /// The mean of its last few answers. There is none at first, or while the link carries bulk.
    pub round_trip: Option<Duration>,
    /// Of the last packets that it was sent.
    pub loss_per_mille: u16,
}

/// How a node's own threads have fared lately.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strain {
    /// How late its shards were on average, while the process was running.
    pub lag: Duration,
    /// In each second: how long its threads ran, and how long they waited for a core.
    pub ran: Duration,
    pub waited: Duration,
    /// With its clients' results, or with a load's rows, log and pages.
    pub fills_its_link: bool,
}

/// All that one node has observed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observations {
    /// In order of incarnation.
    pub peers: Vec<PeerReport>,
    pub strain: Strain,
}

impl Observations {
    fn of(&self, peer: Incarnation) -> Option<&PeerReport> {
        Some(&self.peers[self.peers.binary_search_by_key(&peer, |it| it.peer).ok()?])
    }
}

/// The newest from each member, and when it came.
#[derive(Default)]
pub(crate) struct Reports(BTreeMap<Incarnation, (Moment, Observations)>);

impl Reports {
    pub fn record(&mut self, now: Moment, from: Incarnation, observations: Observations) {
        self.0.insert(from, (now, observations));
    }

    pub fn forget_old(&mut self, now: Moment) {
        self.0.retain(|_, (arrived, _)| now - *arrived < REPORT_LIFE);
    }

    pub fn made_by(&self, member: Incarnation) -> &[PeerReport] {
        self.0.get(&member).map_or(&[], |(_, it)| &it.peers)
    }

    pub fn strain(&self, member: Incarnation) -> Option<Strain> {
        self.0.get(&member).map(|(_, it)| it.strain)
    }

    /// The most that a majority of the other staying members report of this one, if a majority do.
    pub fn agreed<T: Ord>(
        &self,
        view: &View,
        member: Incarnation,
        measure: impl Fn(&PeerReport) -> Option<T>,
    ) -> Option<T> {
        let judges =
            || view.members.iter().filter(|it| it.is_staying() && it.incarnation != member);
        let said = judges().filter_map(|it| measure(self.0.get(&it.incarnation)?.1.of(member)?));
        let mut said = Vec::from_iter(said);
        said.sort_unstable();
        said.into_iter().nth_back(judges().count() / 2)
    }
}
