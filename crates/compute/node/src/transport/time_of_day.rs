//! Keeping the times of day that SQL reads in causal order, though the machines' clocks differ.
//!
//! Each frame carries the latest time that its node has given out or heard of, as with Lamport's clocks. A row goes
//! from one holder to the next by frames, so the next one's node has heard of all that the last one read.
//!
//! If all nodes restart, the logs tell. **Invariant:** while the time of some commit is *recent*, so that a clock may yet
//! be behind it, an entry with that time or a later one is in a log that a recovery reads (`wal/mod.rs`, `coordinator/rounds.rs`).

use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::time::Duration;

/// A clock that is further ahead than this is wrong. To heed it would make the others stand still for as long.
pub const MAX_LEAD: Duration = Duration::from_secs(5);
const MAX_LEAD_MICROS: i64 = MAX_LEAD.as_micros() as i64;

#[derive(Default)]
pub struct TimeOfDay {
    /// This machine's. Without one, no time is taken for wrong.
    pub clock: Option<fn() -> i64>,
    /// In microseconds. Zero until SQL has read a time on some node.
    latest: AtomicI64,
}

impl TimeOfDay {
    /// What to give out for a reading of this machine's clock.
    pub fn order(&self, reading: i64) -> i64 {
        self.advance_to(reading);
        self.follow(reading)
    }

    /// The same, for a time that no other node needs to hear of.
    pub fn follow(&self, reading: i64) -> i64 {
        let latest = self.latest();
        if reading < latest && latest <= self.limit() { latest } else { reading }
    }

    pub(super) fn latest(&self) -> i64 {
        self.latest.load(SeqCst)
    }

    /// The latest time, unless every clock that can be right has passed it.
    pub(crate) fn recent(&self) -> Option<i64> {
        let is_recent = |&it: &i64| self.clock.is_none_or(|read| read() - it <= MAX_LEAD_MICROS);
        Some(self.latest()).filter(|&it| it > 0).filter(is_recent)
    }

    /// What this node gives out from now on is later.
    pub(crate) fn hear(&self, time: i64) {
        if time > 0 {
            self.advance_to(time.saturating_add(1));
        }
    }

    /// A wrong time would hide all right ones, so it is not taken, nor kept once this machine's clock is set back.
    fn advance_to(&self, time: i64) {
        _ = self.latest.fetch_update(SeqCst, SeqCst, |latest| {
            let limit = self.limit();
            (time <= limit && !(time..=limit).contains(&latest)).then_some(time)
        });
    }

    /// The latest time that can be right.
    fn limit(&self) -> i64 {
        self.clock.map_or(i64::MAX, |read| read() + MAX_LEAD_MICROS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_waits_for_one_that_is_a_little_ahead_but_not_for_a_wrong_one() {
        let time = TimeOfDay { clock: Some(|| 100), latest: 0.into() };
        time.hear(500);
        assert_eq!([100, 600, 550].map(|reading| time.order(reading)), [501, 600, 600]);
        time.hear(2 * MAX_LEAD_MICROS);
        assert_eq!(time.order(700), 700);
    }

    #[test]
    fn a_reading_from_before_the_clock_was_corrected_is_forgotten() {
        let time = TimeOfDay { clock: Some(|| 100), latest: (2 * MAX_LEAD_MICROS).into() };
        time.hear(500);
        assert_eq!(time.follow(100), 501);
    }
}
