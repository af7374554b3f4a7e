//! Paces a storm of logins, so that it takes only the time that the node's clients leave.
//!
//! A login costs as much as a dozen transfers, half of that for TLS. Both its cost and the time to spare are measured
//! when its turn comes, so nothing here outlasts a busy moment.

use std::cell::Cell;
use std::time::Duration;

use tidepool_base::Moment;
use tidepool_net::now;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

/// Of each thread's time, logins get this much however busy it is.
const LEAST_SHARE: f64 = 0.05;
/// With their messages, regular clients take about this many times what their SQL does.
const WITH_MESSAGES: f64 = 5.0;
/// One that has loaded the catalog, or lost its core, must not pass for the rule.
const COSTS: (Duration, Duration) = (Duration::from_micros(50), Duration::from_millis(2));
/// So much unused time may be caught up with. It covers a timer's lateness.
const SLACK: Duration = Duration::from_millis(10);
/// For how long a busy moment counts. A thread's own figure falls in each wait for the log.
const MEMORY: Duration = Duration::from_millis(100);
/// Most drivers allow 10 s or more for a login.
const LONGEST_DELAY: Duration = Duration::from_secs(8);

/// A login's time, on average over the last few dozen.
#[derive(Clone, Copy, Default)]
pub(super) struct LoginCost {
    time: Duration,
    logins: f64,
}

impl LoginCost {
    pub fn count_login(&mut self) {
        const KEPT: f64 = 63.0 / 64.0;
        *self = LoginCost { time: self.time.mul_f64(KEPT), logins: self.logins * KEPT + 1.0 };
    }

    pub fn add(&mut self, time: Duration) {
        self.time += time.min(COSTS.1);
    }

    pub fn each(self) -> Duration {
        self.time.div_f64(self.logins.max(1.0))
    }
}

/// How things stand on the node's threads.
pub(super) struct Conditions {
    pub threads: usize,
    /// Of their time, on average.
    pub share_of_regulars: f64,
    pub login_cost: Duration,
}

#[derive(Default)]
pub(super) struct Logins {
    /// It is fair, and so a queue.
    line: Mutex<()>,
    pace: Cell<Pace>,
}

#[derive(Clone, Copy, Default)]
struct Pace {
    next_turn: Moment,
    /// The regulars' share, smoothed, and when it was last seen.
    share: (f64, Moment),
}

impl Logins {
    pub async fn wait_for_turn(&self, conditions: impl Fn() -> Conditions) {
        let in_turn = async {
            let _first = self.line.lock().await;
            let mut pace = self.pace.get();
            let delay = pace.take_turn(now(), &conditions());
            if !delay.is_zero() {
                sleep(delay).await;
            }
            // One that has left the queue meanwhile leaves its turn to the next, so no debt piles up.
            self.pace.set(pace);
        };
        // Those that came together must not all run out of patience together.
        _ = timeout(LONGEST_DELAY.mul_f64(rand::random_range(0.5..1.0)), in_turn).await;
    }
}

impl Pace {
    /// Returns how long until the turn.
    fn take_turn(&mut self, now: Moment, conditions: &Conditions) -> Duration {
        let kept = (-(now - self.share.1).div_duration_f64(MEMORY)).exp();
        self.share = (self.share.0 * kept + conditions.share_of_regulars * (1.0 - kept), now);
        let spare =
            (1.0 - WITH_MESSAGES * self.share.0).max(LEAST_SHARE) * conditions.threads as f64;
        let delay = (self.next_turn - now).saturating_sub(SLACK);
        let interval = conditions.login_cost.clamp(COSTS.0, COSTS.1).div_f64(spare);
        self.next_turn = self.next_turn.max(now) + interval;
        delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_storm_gets_the_time_that_is_left_now() {
        let (mut pace, mut now) = (Pace::default(), Moment::ZERO + Duration::from_secs(1));
        let mut a_second = |share_of_regulars, micros| {
            let login_cost = Duration::from_micros(micros);
            let (conditions, end) = (
                Conditions { threads: 2, share_of_regulars, login_cost },
                now + Duration::from_secs(10),
            );
            let turns = std::iter::from_fn(|| {
                now = now + pace.take_turn(now, &conditions);
                (now < end).then_some(())
            });
            turns.count() as f64 / 10.0
        };
        // The queue never empties.
        for (share, micros, expected) in
            [(0.5, 1000, 100.0), (0.5, 250, 400.0), (0.0, 1000, 2000.0), (0.1, 1000, 1000.0)]
        {
            let rate = a_second(share, micros);
            assert!((rate / expected - 1.0).abs() < 0.05, "{rate} for {expected}");
        }
    }
}
