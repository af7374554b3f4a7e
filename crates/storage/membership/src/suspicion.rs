//! Whom to evict when members that all reach the stores can't all reach each other.
//!
//! Complaints are the edges of a graph, and evictions must cover them. An edge has no direction:
//! when A doesn't hear B, either of them may be at fault.
//!
//! The past tells them apart. After a machine has stalled, TCP brings its links back one at a time,
//! and for a while only one complaint may be left. But all its peers have complained about that
//! machine lately, and they have had trouble with no other. So a complaint that is over still
//! counts for a few seconds, though only one that stands can cause an eviction.

use std::collections::BTreeMap;

use tidepool_base::{Incarnation, Moment};

use crate::timing::{COMPLAINT_LIFE, COMPLAINT_STANDING, TROUBLE_MEMORY};

type Pair = [Incarnation; 2];

#[derive(Default)]
pub(crate) struct Suspicions {
    complaints: BTreeMap<Pair, Complaint>,
    /// When each pair last had a complaint.
    past: BTreeMap<Pair, Moment>,
    /// When each member was last slow to renew, or to get answers from the stores.
    faltered: BTreeMap<Incarnation, Moment>,
}

struct Complaint {
    first: Moment,
    last: Moment,
}

impl Suspicions {
    pub fn record(&mut self, now: Moment, from: Incarnation, about: Incarnation) {
        if from != about {
            let pair = [from.min(about), from.max(about)];
            self.complaints.entry(pair).or_insert(Complaint { first: now, last: now }).last = now;
            self.past.insert(pair, now);
        }
    }

    pub fn note_faltering(&mut self, now: Moment, member: Incarnation) {
        self.faltered.insert(member, now);
    }

    /// A member whose lease ran out explains all that was said about it.
    pub fn forget(&mut self, member: Incarnation) {
        self.past.retain(|pair, _| !pair.contains(&member));
    }

    /// The member that best explains the complaints, once one of them has been kept up.
    ///
    /// Only complaints between `renewing` members can stand. One that has stopped renewing will be
    /// evicted for that.
    pub fn culprit(
        &mut self,
        now: Moment,
        renewing: impl Fn(Incarnation) -> bool,
    ) -> Option<Incarnation> {
        self.past.retain(|_, last| now - *last < TROUBLE_MEMORY);
        self.faltered.retain(|_, last| now - *last < TROUBLE_MEMORY);
        self.complaints.retain(|pair, complaint| {
            now - complaint.last < COMPLAINT_LIFE && pair.iter().all(|&member| renewing(member))
        });
        // A complaint that still lives is in both.
        let pairs = || self.complaints.keys().chain(self.past.keys());
        let blame = |member| pairs().filter(|pair| pair.contains(&member)).count();
        let standing =
            self.complaints.iter().filter(|(_, c)| c.last - c.first >= COMPLAINT_STANDING);
        // Of equals the youngest goes: it has the least in its cache.
        standing
            .flat_map(|(pair, _)| *pair)
            .max_by_key(|&member| (blame(member), self.faltered.contains_key(&member), member))
    }
}
