//! How a node that is not a member finds out which other nodes it reaches.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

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

    pub fn has_reached(&self, now: Moment, name: &str, member: Option<Incarnation>) -> bool {
        let answered = self.calls.get(&(name.to_owned(), member)).and_then(|it| it.answered);
        answered.is_some_and(|at| now - at < self.scaled(LIFE))
    }

    fn scaled(&self, time: Duration) -> Duration {
        if self.is_strict { time / STRICTNESS } else { time }
    }
}
