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
/// So many bytes of bulk in so long fill a link. Sockets take them in bursts, and send them well after.
const FULL_LINK: (f64, Duration) = ((2 << 20) as f64, Duration::from_secs(1));

#[derive(Default)]
pub(super) struct StrainGauge {
    last_reading: Moment,
    lag: Duration,
    congested_bytes: u64,
    /// The recent ones of those.
    fading_bytes: f64,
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
        let before = std::mem::replace(
            &mut self.congested_bytes,
            tidepool_net::congestion::congested_bytes(),
        );
        self.fading_bytes *= 1.0 - interval.div_duration_f64(FULL_LINK.1);
        self.fading_bytes += (self.congested_bytes - before) as f64;
        Strain { lag: self.lag, ran, waited, fills_its_link: self.fading_bytes >= FULL_LINK.0 }
    }
}
