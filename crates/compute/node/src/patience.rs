//! How long the parts of a chain wait for each other.
//!
//! A writer that waits for a lock comes to suspect that it is waiting for one of its own followers, and withdraws its offers.
//! Under overload everything takes longer. With a fixed limit all writers would then withdraw, all
//! followers would run again, and the overload would feed itself. So the limit follows the usual commit.
//!
//! That includes waits for predecessors, which the limit itself bounds. So it has a ceiling, as the sequencer's times do. Each
//! is a number of *trips*: the time of the quickest recent commit, which has waited for nothing but the network and a sync.

use std::time::Duration;

use tidepool_base::{Moment, Shortcut, planted};

const LEAST: Duration = Duration::from_millis(25);
const COMMITS_TO_WAIT: u32 = 8;
const MOST_TRIPS_TO_WAIT: u32 = 25;
/// A holder whose commit is in hand needs about five.
const TRIPS_UNTIL_STALL: u32 = 12;
/// On a quicker network, the scheduler's delays count for more than the trips.
const SHORTEST_TRIP: Duration = Duration::from_millis(8);
/// A slower commit is a stall, and no measure of anything.
const LONGEST_TRIP: Duration = Duration::from_millis(150);
const TRIP_WINDOW: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Patience {
    /// A moving average.
    usual_commit: Duration,
    /// The quickest commit of this window, and of the last one that had any.
    quickest: [Duration; 2],
    window_end: Moment,
    /// The round trip to the nearest peer, which is known before any commit.
    network: Duration,
}

impl Patience {
    /// For any commit, from when its record was sent until that was durable.
    pub fn note_logged(&mut self, now: Moment, took: Duration) {
        if now >= self.window_end {
            (self.quickest, self.window_end) = ([took, self.quickest[0]], now + TRIP_WINDOW);
        }
        self.quickest[0] = self.quickest[0].min(took);
    }

    /// For one that went by way of the sequencer.
    pub fn note_commit(&mut self, took: Duration) {
        let took = took.min(self.trips(MOST_TRIPS_TO_WAIT));
        self.usual_commit = (self.usual_commit * 31 + took) / 32;
    }

    pub fn note_network(&mut self, round_trip: Option<Duration>) {
        self.network = round_trip.unwrap_or_default();
    }

    pub fn trips(&self, count: u32) -> Duration {
        self.trip().max(SHORTEST_TRIP) * count
    }

    fn trip(&self) -> Duration {
        match Shortcut::MeasuredPatience.is_on() && !planted!(chains_have_fixed_limits) {
            true => self.quickest[0].min(self.quickest[1]).min(LONGEST_TRIP),
            false => Duration::ZERO,
        }
    }

    pub fn for_lock(&self) -> Duration {
        (self.usual_commit * COMMITS_TO_WAIT).clamp(LEAST, self.trips(MOST_TRIPS_TO_WAIT))
    }

    /// For how many reports a row may stand still, and its holder be waiting for nothing but the network.
    pub fn for_stall(&self, round_interval: Duration) -> u32 {
        let trip = self.trips(1).max(self.network);
        let reports = (trip * TRIPS_UNTIL_STALL).div_duration_f32(round_interval.max(trip));
        (reports.ceil() as u32).max(2)
    }

    /// For one whose followers would go with it. The average is slow to learn of a network that has become slower.
    pub fn for_offer(&self) -> Duration {
        self.for_lock().max(self.trip() * COMMITS_TO_WAIT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ceiling_follows_the_quickest_commit_and_not_the_queue() {
        let (mut patience, mut now) = (Patience::default(), Moment::ZERO);
        let mut after_commits_of = |millis: [u64; 2]| {
            for took in millis.map(Duration::from_millis).into_iter().cycle().take(400) {
                now += Duration::from_millis(10);
                patience.note_logged(now, took);
                patience.note_commit(took);
            }
            patience.for_offer().as_millis()
        };
        assert_eq!(after_commits_of([1, 5000]), 200);
        assert_eq!(after_commits_of([70, 5000]), 1750);
        assert_eq!(after_commits_of([1, 1]), 25);
    }
}
