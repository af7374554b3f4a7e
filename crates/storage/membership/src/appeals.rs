//! Nodes that are kept out by members which they can't reach.
//!
//! A node joins only while it reaches every member. So a member that is cut off from all other
//! nodes, and happens to be the last one left, would keep them all out. A node that is kept out
//! therefore *appeals*: it tells the leader which members it can't reach. The leader introduces the
//! appellants to each other, and they say which of those they reach.
//!
//! The rule: if some appellants all reach each other, and outnumber the members in their way, those
//! members are evicted. Say that A serves alone, and B and C reach each other but not A. Then A
//! goes, and B and C join. If B and C don't reach each other either, A stays. Each such exchange
//! makes the cluster larger, so it can't go back and forth while the network stays as it is.
//!
//! A member that has lost the stores can't commit, so it counts for nothing. Once evicted, it does not
//! apply until it has them back.

use std::collections::{BTreeMap, BTreeSet};

use tidepool_base::{Incarnation, Moment, planted};

use crate::Identity;
use crate::message::Appeal;
use crate::timing::{APPEAL_LIFE, APPEAL_STANDING, HEAD_START, RENEWAL_INTERVAL};

#[derive(Default)]
pub(crate) struct Appeals {
    /// By name.
    appellants: BTreeMap<String, Appellant>,
    next_hearing: Moment,
    /// Until when each evicted name is refused, so that it can't come back before the appellants.
    ousted: BTreeMap<String, Moment>,
}

struct Appellant {
    appeal: Appeal,
    /// Since when it has missed the same members.
    since: Moment,
    last: Moment,
}

/// Appellants that all reach each other, and the members that some of them don't reach.
#[derive(Default)]
struct Faction<'a> {
    appeals: Vec<&'a Appeal>,
    obstacles: BTreeSet<Incarnation>,
}

impl Appeals {
    /// Returns the other appellants.
    pub fn record(&mut self, now: Moment, appeal: Appeal) -> Vec<Identity> {
        let name = appeal.identity.name.clone();
        let earlier = self.appellants.remove(&name);
        let since = earlier.filter(|it| it.appeal.unreached == appeal.unreached).map(|it| it.since);
        let others = self.appellants.values().map(|it| it.appeal.identity.clone()).collect();
        self.appellants.insert(name, Appellant { appeal, since: since.unwrap_or(now), last: now });
        others
    }

    /// The members that must give way. One that is not `renewing` will be evicted for that, and its
    /// appellants need only wait.
    pub fn hear(
        &mut self,
        now: Moment,
        renewing: impl Fn(Incarnation) -> bool,
        is_useful: impl Fn(Incarnation) -> bool,
    ) -> BTreeSet<Incarnation> {
        self.appellants.retain(|_, it| now - it.last < APPEAL_LIFE);
        self.ousted.retain(|_, until| now < *until);
        if now < self.next_hearing {
            return BTreeSet::new();
        }
        self.next_hearing = now + RENEWAL_INTERVAL;
        let standing = self.appellants.values().filter(|it| it.last - it.since >= APPEAL_STANDING);
        let mut appeals: Vec<_> = standing.map(|it| &it.appeal).collect();
        appeals.retain(|appeal| appeal.unreached.iter().all(|&member| renewing(member)));
        appeals.sort_by_key(|appeal| (appeal.unreached.len(), !appeal.reached.len()));

        // The best faction is a largest clique, which is hard to find. Real cuts are simple, though.
        while !appeals.is_empty() {
            let mut faction = Faction::default();
            appeals.retain(|appeal| faction.prevails(&is_useful) || !faction.take(appeal));
            if faction.prevails(&is_useful) {
                let obstacles = faction.obstacles;
                self.appellants.clear();
                return obstacles;
            }
        }
        BTreeSet::new()
    }

    pub fn note_ousted(&mut self, now: Moment, name: &str) {
        self.ousted.insert(name.to_owned(), now + HEAD_START);
    }

    pub fn allows(&self, name: &str) -> bool {
        !self.ousted.contains_key(name)
    }
}

impl<'a> Faction<'a> {
    /// Adds the appellant, if it and all the others reach each other.
    fn take(&mut self, appeal: &'a Appeal) -> bool {
        let reaches = |from: &Appeal, to: &Appeal| from.reached.contains(&to.identity.name);
        let fits = self.appeals.iter().all(|it| reaches(it, appeal) && reaches(appeal, it));
        if fits {
            self.appeals.push(appeal);
            self.obstacles.extend(&appeal.unreached);
        }
        fits
    }

    fn prevails(&self, is_useful: impl Fn(Incarnation) -> bool) -> bool {
        let counts = |member: &&Incarnation| is_useful(**member) || planted!(useless_member_stays);
        self.appeals.len() > self.obstacles.iter().filter(counts).count()
    }
}
