//! Which build's nodes the leader admits to a cluster that has no members.
//!
//! Any build may start such a cluster, so that a full stop needs no command. But an outage evicts everyone too,
//! and one node that was restarted with another build must not then lock out all the others.

use std::time::Duration;

use tidepool_base::{Build, Moment};

use crate::State;

/// Nodes send a request every 40 ms. After an outage all are heard again within a few of those.
const SUCCESSION_WAIT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Succession {
    /// Since when only nodes of other builds than the last have been heard.
    unopposed_since: Option<Moment>,
}

impl Succession {
    /// Call this for every request. Returns whether its node may be admitted.
    pub fn hear(&mut self, now: Moment, state: &State, build: Build, is_applying: bool) -> bool {
        if state.build().is_none_or(|last| last == build) || !state.is_open_to(build) {
            self.unopposed_since = None;
            return state.is_open_to(build);
        }
        is_applying && now - *self.unopposed_since.get_or_insert(now) >= SUCCESSION_WAIT
    }
}
