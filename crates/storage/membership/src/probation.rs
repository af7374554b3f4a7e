//! A node that keeps dying, or losing its links, comes back demoted.
//!
//! It has no transactions to keep, so it waits *outside* the view, where its next failure costs no one an epoch.
//! It is admitted once it has applied without a break for a while, which is longer after each failure.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidepool_base::Moment;

use crate::timing::{
    APPLICATION_GAP, FIRST_PROBATION, LONGEST_PROBATION, PROBATION_STEP, STEADY_LIFE,
};
use crate::{Application, State};

/// For operators: a node that is running, and is not admitted yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbationReport {
    pub name: String,
    pub failures: u32,
    pub time_left: Duration,
}

/// By name. Every keeper counts the evictions that it sees, so a new leader knows them too.
#[derive(Default)]
pub(crate) struct Probation(BTreeMap<String, Record>);

#[derive(Default)]
struct Record {
    /// In a row, each soon after the node's return from the last.
    failures: u32,
    /// When it was last admitted, evicted or kept out.
    last_event: Moment,
    trial: Option<Trial>,
}

/// An unbroken run of applications by one process.
struct Trial {
    token: u64,
    since: Moment,
}

impl Record {
    /// While it is running and kept out.
    fn time_left(&self, now: Moment) -> Option<Duration> {
        let trial = self.trial.as_ref().filter(|_| now - self.last_event < APPLICATION_GAP)?;
        let term = FIRST_PROBATION + PROBATION_STEP * self.failures.checked_sub(2)?;
        term.min(LONGEST_PROBATION).checked_sub(now - trial.since)
    }
}

impl Probation {
    pub fn follow(&mut self, now: Moment, before: &State, after: &State) {
        // One that stays away for long is taken to have been mended.
        self.0.retain(|_, record| now - record.last_event < STEADY_LIFE);
        let is_in = |state: &State, incarnation| state.member(incarnation).is_some();
        for gone in before.view.members.iter().filter(|it| !is_in(after, it.incarnation)) {
            if gone.is_leaving() || after.view.era == before.view.era {
                self.0.remove(&gone.name);
            } else {
                let record = self.0.entry(gone.name.clone()).or_default();
                (record.failures, record.last_event) = (record.failures + 1, now);
            }
        }
        for new in after.view.members.iter().filter(|it| !is_in(before, it.incarnation)) {
            self.0.entry(new.name.clone()).and_modify(|it| (it.last_event, it.trial) = (now, None));
        }
        // What ends every node is no fault of any.
        if after.view.members.is_empty() {
            self.0.clear();
        }
    }

    /// For an application that could be granted: how much longer it must wait, if at all.
    pub fn hear(
        &mut self,
        now: Moment,
        state: &State,
        application: &Application,
    ) -> Option<Duration> {
        let name = &application.identity.name;
        let others = self.reports(now).filter(|it| it.name != *name).count();
        let record = self.0.get_mut(name).filter(|it| now - it.last_event < STEADY_LIFE)?;
        if record.failures < 2 {
            return None;
        }
        let broken = record.trial.take_if(|_| now - record.last_event >= APPLICATION_GAP);
        record.failures += u32::from(broken.is_some());
        let trial = record.trial.get_or_insert(Trial { token: application.token, since: now });
        // Another process of that name neither breaks the trial nor keeps it going.
        if trial.token == application.token {
            record.last_event = now;
        }
        record.time_left(now).filter(|_| state.can_spare(others + 1, 0))
    }

    pub fn pardon(&mut self, name: &str) {
        self.0.remove(name);
    }

    /// This keeper was not listening for so long.
    pub fn forgive(&mut self, now: Moment, stall: Duration) {
        for record in self.0.values_mut().filter(|it| it.trial.is_some()) {
            record.last_event = now.min(record.last_event + stall);
        }
    }

    pub fn reports(&self, now: Moment) -> impl Iterator<Item = ProbationReport> {
        self.0.iter().filter_map(move |(name, record)| {
            let time_left = record.time_left(now)?;
            Some(ProbationReport { name: name.clone(), failures: record.failures, time_left })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Cluster {
        now: Moment,
        state: State,
        probation: Probation,
    }

    impl Cluster {
        fn of(nodes: u64) -> Cluster {
            Cluster {
                now: Moment::ZERO,
                state: State::of_nodes(nodes),
                probation: Probation::default(),
            }
        }

        fn change(&mut self, change: impl FnOnce(&mut State)) {
            let before = self.state.clone();
            change(&mut self.state);
            self.probation.follow(self.now, &before, &self.state);
        }

        /// Node 1 dies, and then runs for so many seconds. Returns how many it waited, if it was admitted.
        fn restart(&mut self, seconds: u64) -> Option<u64> {
            self.change(|state| state.evict(1));
            let (start, mut waited) = (self.now, None);
            let application = self.state.application(1, start.as_nanos() + 100);
            for _ in 0..10 * seconds {
                if waited.is_none()
                    && self.probation.hear(self.now, &self.state, &application).is_none()
                {
                    self.change(|state| state.join(application.clone()));
                    waited = Some((self.now - start).as_secs());
                }
                self.now += Duration::from_millis(100);
            }
            waited
        }
    }

    #[test]
    fn a_node_that_flaps_waits_longer_each_time_until_it_has_been_steady() {
        let mut cluster = Cluster::of(3);
        let waits = [3, 3, 3, 10, 10, 60, 60].map(|seconds| cluster.restart(seconds));
        assert_eq!(waits, [Some(0), None, None, Some(7), Some(8), Some(9), Some(0)]);
    }

    #[test]
    fn half_of_a_cluster_is_not_kept_waiting() {
        let mut cluster = Cluster::of(2);
        assert_eq!([3; 4].map(|seconds| cluster.restart(seconds)), [Some(0); 4]);
    }

    #[test]
    fn two_processes_of_one_name_do_not_keep_each_other_out() {
        let mut cluster = Cluster::of(3);
        cluster.restart(3);
        cluster.change(|state| state.evict(1));
        let refusals = (0..300).position(|turn| {
            cluster.now += Duration::from_millis(100);
            let application = cluster.state.application(1, 1000 + turn % 2);
            cluster.probation.hear(cluster.now, &cluster.state, &application).is_none()
        });
        assert_eq!(refusals, Some(51));
    }
}
