//! Keeping a node in a crash loop from using up the cluster's epochs and incarnations.
//!
//! There are about a million epochs, and each life of a node takes two. Restarted once a second, a
//! node would end the cluster within a week. So each name may join [`BURST`] times at will, and
//! after that once in each [`INTERVAL`], which makes the epochs last five years of such a loop.

use std::collections::BTreeMap;
use std::time::Duration;

use tidepool_base::Moment;

const BURST: u32 = 256;
const INTERVAL: Duration = Duration::from_secs(300);

/// Every keeper counts the joins that it sees, so a new leader knows them too.
#[derive(Default)]
pub(crate) struct JoinRation {
    /// By name: when its joins so far will have been paid for, at one in each interval.
    paid_at: BTreeMap<String, Moment>,
}

impl JoinRation {
    pub fn allows(&self, now: Moment, name: &str) -> bool {
        self.paid_at.get(name).is_none_or(|paid_at| *paid_at - now < INTERVAL * BURST)
    }

    pub fn charge(&mut self, now: Moment, name: &str) {
        self.paid_at.retain(|_, paid_at| *paid_at > now);
        *self.paid_at.entry(name.to_owned()).or_insert(now) += INTERVAL;
        if !self.allows(now, name) {
            tracing::warn!(name, "a node keeps restarting; it may join only every five minutes");
        }
    }
}
