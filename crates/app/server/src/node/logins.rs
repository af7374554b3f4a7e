//! Paces a storm of logins, so that it takes only the time that the node's clients leave.
//!
//! A login costs as much as a dozen transfers, half of that for TLS. Both its cost and the time to spare are measured
//! when its turn comes, so nothing here outlasts a busy moment.

use std::cell::RefCell;
use std::time::Duration;

use tidepool_base::Moment;
use tidepool_net::now;
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};

use super::line::{Line, Ticket};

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
/// The share of a client's timeout that must be left when its login begins. The same timeout may cover its first request.
const TIME_NEEDED: f64 = 0.9;

/// The time of a login or the like, on average over the last few dozen.
#[derive(Clone, Copy, Default)]
pub(super) struct Cost {
    time: Duration,
    count: f64,
}

impl Cost {
    pub fn count(&mut self) {
        const KEPT: f64 = 63.0 / 64.0;
        *self = Cost { time: self.time.mul_f64(KEPT), count: self.count * KEPT + 1.0 };
    }

    pub fn add(&mut self, time: Duration) {
        self.time += time.min(COSTS.1);
    }

    pub fn each(self) -> Duration {
        self.time.div_f64(self.count.max(1.0))
    }
}

/// How things stand on the node's threads.
pub(super) struct Conditions {
    pub threads: usize,
    /// Of their time, on average.
    pub share_of_regulars: f64,
    pub login_cost: Duration,
    /// Every thread has more logins waiting than it will soon begin.
    pub is_backed_up: bool,
}

#[derive(Default)]
pub(super) struct Logins {
    line: RefCell<Line<oneshot::Sender<()>>>,
    has_waiter: Notify,
}

/// A place in the line. If it is dropped before its turn, its client has gone.
struct Waiter<'a>(&'a Logins, Ticket);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.line.borrow_mut().give_up(now(), self.1);
    }
}

#[derive(Clone, Copy, Default)]
struct Pace {
    next_turn: Moment,
    /// The regulars' share, smoothed, and when it was last seen.
    share: (f64, Moment),
}

impl Logins {
    pub async fn wait_for_turn(&self) {
        let (call, turn) = oneshot::channel();
        let waiter = Waiter(self, self.line.borrow_mut().join(now(), call));
        self.has_waiter.notify_one();
        // Those that came together must not all run out of patience together.
        _ = timeout(LONGEST_DELAY.mul_f64(rand::random_range(0.5..1.0)), turn).await;
        self.line.borrow_mut().remove(waiter.1);
    }

    /// Gives the waiters their turns.
    pub async fn keep_calling(&self, conditions: impl Fn() -> Conditions) {
        let mut pace = Pace::default();
        loop {
            while self.line.borrow().first_arrival().is_none() {
                self.has_waiter.notified().await;
            }
            let mut next_pace = pace;
            let conditions = conditions();
            // They would wait there instead, where no one notices that a client has gone.
            if conditions.is_backed_up {
                sleep(SLACK / 2).await;
                continue;
            }
            let delay = next_pace.take_turn(now(), &conditions);
            if !delay.is_zero() {
                sleep(delay).await;
            }
            // If all have left meanwhile, the turn is the next one's, so no debt piles up.
            let next = self.line.borrow_mut().call(now(), |timeout| timeout.mul_f64(TIME_NEEDED));
            if let Some((_, call)) = next {
                pace = next_pace;
                _ = call.send(());
            }
        }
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
                Conditions { threads: 2, share_of_regulars, login_cost, is_backed_up: false },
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
