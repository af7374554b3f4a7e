//! Keeping the times of day that SQL reads in causal order, though the machines' clocks differ.
//!
//! Each frame carries the latest time that its node has given out or heard of, as with Lamport's clocks. A row goes
//! from one holder to the next by frames, so the next one's node has heard of all that the last one read.
//! A node in between may have a wrong clock, and can't know that. So it also passes on the latest time that it takes for wrong.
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
    /// The latest that it has heard of among those that are too far from this machine's clock, either way.
    distant: AtomicI64,
    distant_heard_at: AtomicI64,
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

    pub(super) fn for_frame(&self) -> [i64; 2] {
        [self.latest(), self.distant.load(SeqCst)]
    }

    /// Takes in another node's [`Self::for_frame`].
    pub(super) fn hear_frame(&self, [latest, distant]: [i64; 2]) {
        self.hear(latest);
        if distant >= self.latest() {
            self.hear(distant);
        }
        let Some(now) = self.clock.map(|read| read()) else { return };
        let is_distant = |time: i64| time.abs_diff(now) > MAX_LEAD_MICROS as u64;
        let known = self.distant.load(SeqCst);
        if is_distant(latest) && latest > known {
            self.distant_heard_at.store(now, SeqCst);
            self.distant.fetch_max(latest, SeqCst);
        } else if known > 0 && is_distant(self.distant_heard_at.load(SeqCst)) {
            // If it was right, all clocks have passed it. If not, they must not come to heed it one day.
            _ = self.distant.compare_exchange(known, 0, SeqCst, SeqCst);
        }
    }

    fn latest(&self) -> i64 {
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
        let time = TimeOfDay { clock: Some(|| 100), ..TimeOfDay::default() };
        time.hear(500);
        assert_eq!([100, 600, 550].map(|reading| time.order(reading)), [501, 600, 600]);
        time.hear(2 * MAX_LEAD_MICROS);
        assert_eq!(time.order(700), 700);
    }

    #[test]
    fn a_time_gets_through_a_node_whose_clock_is_wrong() {
        const NOW: i64 = 100 * MAX_LEAD_MICROS;
        let with_clock = |clock| TimeOfDay { clock: Some(clock), ..TimeOfDay::default() };
        for wrong in [(|| 2 * NOW) as fn() -> i64, || NOW / 2] {
            let [right, between, behind] = [|| NOW, wrong, || NOW - 1000].map(with_clock);
            between.order(wrong());
            right.order(NOW);
            between.hear_frame(right.for_frame());
            behind.hear_frame(between.for_frame());
            assert_eq!(behind.order(NOW - 1000), NOW + 1);
        }
    }

    #[test]
    fn a_reading_from_before_the_clock_was_corrected_is_forgotten() {
        let time = TimeOfDay {
            clock: Some(|| 100),
            latest: (2 * MAX_LEAD_MICROS).into(),
            ..TimeOfDay::default()
        };
        time.hear(500);
        assert_eq!(time.follow(100), 501);
    }
}
