//! How the leader passes the cluster from one build to another.
//!
//! In a rollout it dismisses all members at once, when the last has finished its transactions. None of them then
//! waits for a recovery that follows another's departure. Nothing here bears on safety: a dismissal is an eviction.
//!
//! Any build may start a cluster that has no members, so that neither a full stop nor a successor that fails needs a
//! command. But an outage evicts everyone too, and one node of another build must not then lock out all the others.

use std::collections::BTreeSet;
use std::time::Duration;

use tidepool_base::{Build, Incarnation, Moment};

use crate::State;

/// Nodes send a request every 40 ms. After an outage all are heard again within a few of those.
const SUCCESSION_WAIT: Duration = Duration::from_millis(500);
/// Longer than a node takes to end the transactions that have not finished.
const DISMISSAL_PATIENCE: Duration = Duration::from_secs(3);
/// A node that joins later starts the recovery again. So the first waits this long for the others.
const GATHERING_PATIENCE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Succession {
    /// Since when only nodes of other builds than the favourite have been heard.
    unopposed_since: Option<Moment>,
    rollout: Option<Rollout>,
}

struct Rollout {
    began: Moment,
    members: usize,
    quiet: BTreeSet<Incarnation>,
    first_application: Option<Moment>,
}

impl Succession {
    pub fn follow(&mut self, now: Moment, state: &State) {
        if state.successor().is_none() {
            self.rollout = None;
        } else if self.rollout.is_none() {
            let (members, quiet) = (state.view.members.len(), BTreeSet::new());
            self.rollout = Some(Rollout { began: now, members, quiet, first_application: None });
        }
    }

    /// Call this for every request. Returns whether its node may be admitted.
    pub fn hear(&mut self, now: Moment, state: &State, build: Build, is_applying: bool) -> bool {
        if state.favourite().is_none_or(|it| it == build) || !state.is_open_to(build) {
            self.unopposed_since = None;
            return state.is_open_to(build);
        }
        is_applying && now - *self.unopposed_since.get_or_insert(now) >= SUCCESSION_WAIT
    }

    pub fn note_quiet(&mut self, member: Incarnation) {
        self.rollout.iter_mut().for_each(|rollout| _ = rollout.quiet.insert(member));
    }

    pub fn is_time_to_dismiss(
        &self,
        now: Moment,
        mut serving: impl Iterator<Item = Incarnation>,
    ) -> bool {
        self.rollout.as_ref().is_some_and(|rollout| {
            serving.all(|it| rollout.quiet.contains(&it))
                || now - rollout.began >= DISMISSAL_PATIENCE
        })
    }

    /// Whether so many applicants should wait for more.
    pub fn is_gathering(&mut self, now: Moment, applicants: usize) -> bool {
        self.rollout.as_mut().is_some_and(|rollout| {
            (1..rollout.members).contains(&applicants)
                && now - *rollout.first_application.get_or_insert(now) < GATHERING_PATIENCE
        })
    }
}
