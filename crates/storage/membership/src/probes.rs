//! How a node that is not a member finds out which other nodes it reaches.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidepool_base::control::Member;
use tidepool_base::{Incarnation, Moment};

const INTERVAL: Duration = Duration::from_millis(500);
/// How long an answer counts.
const LIFE: Duration = Duration::from_secs(2);
/// On probation both are so many times shorter, so that a link which drops for a moment is noticed.
const STRICTNESS: u32 = 4;

/// A call to make, as one would to open a link.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Probe {
    pub name: String,
    pub address: String,
    /// Who must answer. Any node of the cluster may if there is none: the callee is no member either.
    pub member: Option<Incarnation>,
}

#[derive(Default)]
pub(crate) struct Probes {
    calls: BTreeMap<(String, Option<Incarnation>), Calls>,
    due: VecDeque<Probe>,
    pub is_strict: bool,
}

#[derive(Default)]
struct Calls {
    next: Moment,
    answered: Option<Moment>,
}

impl Probes {
    /// Makes the call, unless it was made lately.
    pub fn keep_calling(
        &mut self,
        now: Moment,
        name: &str,
        address: &str,
        member: Option<Incarnation>,
    ) {
        self.calls.retain(|_, calls| now < calls.next + LIFE);
        let interval = self.scaled(INTERVAL);
        let calls = self.calls.entry((name.to_owned(), member)).or_default();
        if now >= calls.next {
            calls.next = now + interval;
            self.due.push_back(Probe {
                name: name.to_owned(),
                address: address.to_owned(),
                member,
            });
        }
    }

    pub fn has_due(&self) -> bool {
        !self.due.is_empty()
    }

    pub fn poll(&mut self) -> Option<Probe> {
        self.due.pop_front()
    }

    pub fn handle_answer(&mut self, now: Moment, probe: Probe) {
        self.calls.entry((probe.name, probe.member)).and_modify(|it| it.answered = Some(now));
    }

    /// A demoted member is known to stall, which must not count against a caller on probation.
    pub fn has_reached_member(&self, now: Moment, member: &Member) -> bool {
        let life = if member.is_demoted() { LIFE } else { self.scaled(LIFE) };
        self.last_answer(&member.name, Some(member.incarnation)).is_some_and(|at| now - at < life)
    }

    pub fn has_reached_outsider(&self, now: Moment, name: &str) -> bool {
        self.last_answer(name, None).is_some_and(|at| now - at < self.scaled(LIFE))
    }

    fn last_answer(&self, name: &str, member: Option<Incarnation>) -> Option<Moment> {
        self.calls.get(&(name.to_owned(), member))?.answered
    }

    fn scaled(&self, time: Duration) -> Duration {
        if self.is_strict { time / STRICTNESS } else { time }
    }
}

#[cfg(test)]
mod tests {
    use tidepool_base::control::{Duty, Slowness};

    use super::*;

    #[test]
    fn on_probation_only_a_demoted_member_may_stall() {
        let duties = [Duty::Full, Duty::Demoted(Slowness::Delay { millis: 50 })];
        let reached = duties.map(|duty| {
            let member = Member { duty, ..Member::default() };
            let mut probes = Probes { is_strict: true, ..Probes::default() };
            probes.keep_calling(Moment::ZERO, &member.name, "", Some(member.incarnation));
            let probe = probes.poll().unwrap();
            probes.handle_answer(Moment::ZERO, probe);
            probes.has_reached_member(Moment::ZERO + crate::timing::LONGEST_PATIENCE, &member)
        });
        assert_eq!(reached, [false, true]);
    }
}
