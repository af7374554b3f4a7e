//! Measures how a node's own threads fare, so that one which is merely busy is not taken for slow.

use std::sync::Arc;
use std::time::Duration;

use tidepool_base::Moment;
use tidepool_node::Strain;

use super::hub::Hub;
use super::vitals::Load;

/// As long as its peers remember a late answer.
const MEMORY: Duration = Duration::from_millis(400);
/// A shard's ticks are this far apart when all is well.
const USUAL_GAP: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct StrainGauge {
    last_reading: Moment,
    lag: Duration,
}

impl StrainGauge {
    /// For a thread that runs no SQL, and means to call once in each `interval`.
    pub fn read(&mut self, now: Moment, interval: Duration, hubs: &[Arc<Hub>]) -> Strain {
        // What has held up this thread too is no work of the shards'.
        let pause = (now - std::mem::replace(&mut self.last_reading, now)).saturating_sub(interval);
        let ticking = hubs.iter().filter(|hub| !hub.vitals.is_dozing());
        let gap = ticking.map(|hub| hub.vitals.since_tick(now)).max().unwrap_or_default();
        let is_paused = pause > interval;
        let lag = if is_paused { Duration::ZERO } else { gap.saturating_sub(USUAL_GAP + pause) };
        let weight = interval.div_duration_f64(MEMORY);
        self.lag = self.lag.mul_f64(1.0 - weight) + lag.mul_f64(weight);
        let load = hubs.iter().fold(Load::default(), |sum, hub| sum + *hub.vitals.load.lock());
        let [ran, waited] = [load.ran, load.waited].map(Duration::from_secs_f64);
        Strain { lag: self.lag, ran, waited }
    }
}
