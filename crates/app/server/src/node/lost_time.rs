//! Noticing that the machine was paused with its uptime, on which the lease runs.
//!
//! Its time of day is then set forward, by the hypervisor or by NTP. Slewing moves both clocks alike, so only such a step
//! changes their difference. An operator's step looks the same, and costs the wait for one renewal. A step back costs nothing.
//! `journal/clocks-that-stop.md` says what this adds to confirmations.

use rustix::time::{ClockId, clock_gettime};
use tidepool_base::Moment;

/// In nanoseconds. Twice this is well within the voters' margin for a slow clock.
const TOLERANCE: i128 = 2_000_000;
const READINGS: usize = 3;

/// How far the time of day is ahead of an `uptime` that was just read. A thread that lost its core in between gets too much.
pub(super) fn lead_of_day(uptime: Moment) -> i128 {
    let day = clock_gettime(ClockId::Realtime);
    let uptime = (uptime - Moment::ZERO).as_nanos() as i128;
    i128::from(day.tv_sec) * 1_000_000_000 + i128::from(day.tv_nsec) - uptime
}

pub(super) struct LostTime {
    lead: i128,
}

impl LostTime {
    pub fn new(read_lead: impl FnMut() -> i128) -> LostTime {
        let readings = std::iter::repeat_with(read_lead).take(READINGS);
        LostTime { lead: readings.min().expect("there are readings") }
    }

    /// Whether the time of day has been set forward since the last call.
    pub fn has_grown(&mut self, lead: i128, read_lead: impl FnMut() -> i128) -> bool {
        if (lead - self.lead).abs() <= TOLERANCE {
            return false;
        }
        let before = std::mem::replace(self, LostTime::new(read_lead));
        self.lead - before.lead > TOLERANCE / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: i128 = 1_000_000_000;

    #[test]
    fn each_step_forward_counts_once_even_after_a_step_back() {
        let mut lost = LostTime::new(|| 0);
        let seen = [0, 3, 3, -60, -57, -57].map(|it| lost.has_grown(it * SECOND, || it * SECOND));
        assert_eq!(seen, [false, true, false, false, true, false]);
    }

    #[test]
    fn small_steps_add_up() {
        let mut lost = LostTime::new(|| 0);
        let seen = [TOLERANCE, 2 * TOLERANCE].map(|lead| lost.has_grown(lead, || lead));
        assert_eq!(seen, [false, true]);
    }

    #[test]
    fn a_thread_that_is_held_up_between_the_clocks_sees_no_step() {
        let mut readings = [SECOND, 0, SECOND].into_iter();
        assert!(!LostTime::new(|| 0).has_grown(SECOND, || readings.next().unwrap()));
    }
}
