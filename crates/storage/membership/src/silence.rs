//! For how long each member has been silent, and how much of that is too much.
//!
//! None of this bears on safety. It trades the stall when a machine dies against the eviction of one that was only held up.
//! On a quiet host a silence of a quarter of a second means trouble. On a host that keeps all its processes waiting now
//! and then, it may not. So the patience grows with the delays that *most* members have had lately, which a few
//! bad nodes can't bring about. It also grows for one member while many of its own renewals are late.
//! A demoted one has all there is: it is known to be slow, and its silence costs the others less than a recovery would.
//! So has one that has lately reported a queue of its own threads for cores, since its renewals stand in that queue too.

use std::collections::BTreeMap;
use std::time::Duration;

use tidepool_base::control::View;
use tidepool_base::{Incarnation, Moment};

use crate::reports::Strain;
use crate::timing::{EXPIRY_SPREAD, LONGEST_PATIENCE, RENEWAL_GAP};

/// A longer gap between two ticks means that this process was not listening.
const LONGEST_TICK: Duration = Duration::from_millis(40);
/// Delays have a long tail: the worst of a member's is many times the usual worst (`journal/leases-from-the-voters.md`).
const TAIL: u32 = 10;
const DELAY_HALF_LIFE: Duration = Duration::from_secs(20);
/// One stall counts for this much more than those before it, at most. It may have been an operator's doing.
const FIRST_DELAY: Duration = Duration::from_millis(40);
/// A renewal that is later than this has met more than the usual jitter of timers.
const JITTER: Duration = Duration::from_millis(5);
/// So a member whose every other renewal is late gets the longest patience, and one stall gets it no more.
const UNSTEADY_TAIL: u32 = 75;
/// So many threads that wait for a core at once, on average, and so many times those that run, are a queue.
const QUEUE_FOR_CORES: (Duration, u32) = (Duration::from_secs(3), 4);
/// It comes back without warning, whenever an epoch or a large statement wakes them all.
const QUEUE_MEMORY: Duration = Duration::from_secs(20);

pub(crate) struct Silences {
    /// A shorter one never costs a node its membership.
    tolerated: Duration,
    /// How long this process has been listening. Time in which it was held up counts against no one.
    listened: Duration,
    last_tick: Option<Moment>,
    members: BTreeMap<Incarnation, Attendance>,
    /// The delay that more than half of the members have had lately.
    common_delay: Duration,
}

struct Attendance {
    /// In terms of `listened`.
    heard: Duration,
    last_renewal: Option<Moment>,
    /// By how much its renewals have been late at worst. That fades.
    delay: Duration,
    /// The mean delay of its last renewals, of which none counts for more than [`FIRST_DELAY`].
    unsteadiness: Duration,
    is_demoted: bool,
    /// In terms of `listened`.
    lacks_cores_until: Duration,
}

impl Silences {
    pub fn new(tolerated: Duration) -> Silences {
        let (listened, last_tick, members, common_delay) = Default::default();
        Silences { tolerated, listened, last_tick, members, common_delay }
    }

    /// Returns for how long this process was not listening.
    pub fn handle_tick(&mut self, now: Moment) -> Duration {
        let gap = now - self.last_tick.replace(now).unwrap_or(now);
        let listened = gap.min(LONGEST_TICK);
        self.listened += listened;
        let fading = 1.0 - std::f64::consts::LN_2 * listened.div_duration_f64(DELAY_HALF_LIFE);
        self.members.values_mut().for_each(|it| it.delay = it.delay.mul_f64(fading.max(0.0)));
        let mut delays = Vec::from_iter(self.members.values().map(|it| it.delay));
        delays.sort_unstable();
        self.common_delay =
            delays.iter().nth_back(delays.len() / 2).map_or(self.common_delay, |it| *it);
        gap - listened
    }

    pub fn follow(&mut self, view: &View) {
        self.members.retain(|&incarnation, _| view.member_with(incarnation).is_some());
        let (heard, delay) = (self.listened, self.common_delay);
        for member in &view.members {
            let newcomer = Attendance {
                heard,
                last_renewal: None,
                delay,
                unsteadiness: Duration::ZERO,
                is_demoted: false,
                lacks_cores_until: Duration::ZERO,
            };
            self.members.entry(member.incarnation).or_insert(newcomer).is_demoted =
                member.is_demoted();
        }
    }

    pub fn handle_renewal(&mut self, now: Moment, incarnation: Incarnation, strain: Strain) {
        let Some(member) = self.members.get_mut(&incarnation) else { return };
        let gap = now - member.last_renewal.replace(now).unwrap_or(now);
        let delay = gap.saturating_sub(RENEWAL_GAP);
        member.delay = delay.clamp(member.delay, member.delay + FIRST_DELAY);
        let counted = delay.saturating_sub(JITTER).min(FIRST_DELAY);
        let memory = if counted > member.unsteadiness { 16 } else { 64 };
        member.unsteadiness = (member.unsteadiness * (memory - 1) + counted) / memory;
        member.heard = self.listened;
        if strain.waited >= QUEUE_FOR_CORES.0 && strain.waited / QUEUE_FOR_CORES.1 > strain.ran {
            member.lacks_cores_until = self.listened + QUEUE_MEMORY;
        }
    }

    /// Since its last renewal.
    pub fn of(&self, incarnation: Incarnation) -> Duration {
        self.members.get(&incarnation).map_or(Duration::ZERO, |it| self.listened - it.heard)
    }

    pub fn patience_with(&self, incarnation: Incarnation) -> Duration {
        let is_slow = |it: &Attendance| it.is_demoted || self.listened < it.lacks_cores_until;
        let own = self.members.get(&incarnation).map(|it| match is_slow(it) {
            true => LONGEST_PATIENCE,
            false => it.unsteadiness * UNSTEADY_TAIL,
        });
        self.patience().max(own.unwrap_or_default().min(LONGEST_PATIENCE))
    }

    /// How long after its last renewal a member is evicted that has been steady.
    pub fn patience(&self) -> Duration {
        self.least_patience().max((self.common_delay * TAIL).min(LONGEST_PATIENCE))
    }

    /// A node may fall silent just before a renewal is due, and our clock may be the faster.
    fn least_patience(&self) -> Duration {
        (self.tolerated + RENEWAL_GAP).mul_f64(1.04)
    }

    /// Whether a member that is not yet `due` for eviction fell silent just after the first that is, and may still be waited for.
    pub fn is_another_nearly_due(&self, is_due: impl Fn(Incarnation) -> bool) -> bool {
        let longest =
            |due| self.members.keys().filter(|it| is_due(**it) == due).map(|it| self.of(*it)).max();
        let (Some(first), Some(next)) = (longest(true), longest(false)) else { return false };
        first <= next + EXPIRY_SPREAD && first < self.patience() + EXPIRY_SPREAD + LONGEST_TICK
    }

    /// Whether it has missed enough renewals for this voter to bear the leader out.
    pub fn is_missing(&self, incarnation: Incarnation) -> bool {
        self.of(incarnation) >= self.tolerated
    }

    /// If so, the fault is more likely the network's, or this store's.
    pub fn are_most_missing(&self) -> bool {
        let missing = self.members.keys().filter(|&&it| self.of(it) >= self.tolerated / 2);
        missing.count() > self.members.len() / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::State;
    use crate::timing::TOLERATED_SILENCE;

    #[test]
    fn a_queue_for_cores_earns_a_node_patience_for_a_while() {
        let mut silences = Silences::new(TOLERATED_SILENCE);
        silences.follow(&State::of_nodes(3).view);
        for (node, millis) in [(1, [300, 20_000]), (2, [8000, 8000]), (3, [50, 900])] {
            let [ran, waited] = millis.map(Duration::from_millis);
            let strain = Strain { ran, waited, ..Strain::default() };
            silences.handle_renewal(Moment::ZERO, Incarnation(node), strain);
        }
        let spared =
            |it: &Silences| [1, 2, 3].map(|n| it.patience_with(Incarnation(n)) > it.patience());
        assert_eq!(spared(&silences), [true, false, false]);
        for tick in 0..=500 {
            silences.handle_tick(Moment::ZERO + LONGEST_TICK * tick);
        }
        assert_eq!(spared(&silences), [false; 3]);
    }
}
