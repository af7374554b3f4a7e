//! Whom to evict when members that all reach the stores can't all reach each other.
//!
//! Complaints are the edges of a graph, and evictions must cover them. An edge has no direction:
//! when A doesn't hear B, either of them may be at fault.

use std::collections::BTreeMap;

use tidepool_base::{Incarnation, Moment};

use crate::timing::{COMPLAINT_LIFE, COMPLAINT_STANDING};

#[derive(Default)]
pub(crate) struct Suspicions {
    complaints: BTreeMap<[Incarnation; 2], Complaint>,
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
        }
    }

    /// The member that best explains the complaints, once one of them has been kept up.
    ///
    /// Only complaints between `renewing` members count. One that has stopped renewing explains
    /// all complaints about it, and will be evicted for that.
    pub fn culprit(
        &mut self,
        now: Moment,
        renewing: impl Fn(Incarnation) -> bool,
    ) -> Option<Incarnation> {
        self.complaints.retain(|pair, complaint| {
            now - complaint.last < COMPLAINT_LIFE && pair.iter().all(|&member| renewing(member))
        });
        let involving =
            |member| self.complaints.keys().filter(|pair| pair.contains(&member)).count();
        let standing =
            self.complaints.iter().filter(|(_, c)| c.last - c.first >= COMPLAINT_STANDING);
        // Of equals the youngest goes: it has the least in its cache.
        standing.flat_map(|(pair, _)| *pair).max_by_key(|&member| (involving(member), member))
    }
}
