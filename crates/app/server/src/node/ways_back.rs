//! Keeping watch on the slots by which a PostgreSQL follows. One that has stopped must not be found on the day of the return.

use std::time::Instant;

use tidepool_feed::Standing;

/// `tidepool import --way-back` begins its slots' names with this.
const PREFIX: &str = "tidepool_way_back";
/// An hour of looks. A longer lag is then overstated while it shrinks.
const MOST_LENGTHS: usize = 3600;

/// What the last look found. Only the scribe looks.
#[derive(Default)]
pub(super) struct WaysBack {
    pub stopped: u64,
    /// The lengths of the stream that the hindmost has yet to confirm, and when each was first seen.
    unconfirmed: Vec<(u64, Instant)>,
}

impl WaysBack {
    pub fn learn(&mut self, mut slots: Vec<Standing>) {
        slots.retain(|it| it.name.starts_with(PREFIX));
        self.stopped = slots.iter().filter(|it| !it.is_read).count() as u64;
        let behind = slots.iter().filter(|it| it.confirmed < it.length);
        let Some(hindmost) = behind.min_by_key(|it| it.confirmed) else {
            return self.unconfirmed.clear();
        };
        self.unconfirmed.retain(|it| it.0 > hindmost.confirmed);
        match self.unconfirmed.get_mut(MOST_LENGTHS - 1) {
            Some(last) => last.0 = hindmost.length,
            None => self.unconfirmed.push((hindmost.length, Instant::now())),
        }
    }

    pub fn lag_seconds(&self) -> u64 {
        self.unconfirmed.first().map_or(0, |it| it.1.elapsed().as_secs())
    }
}
