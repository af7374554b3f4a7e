//! A line in order of arrival, which passes over those who are about to give up.
//!
//! When a line is longer than its clients' timeout, its first has always waited for nearly all of that, and would give up
//! while being served. No client says what its timeout is. So the node notes after how long others have left, by whatever means.
//!
//! **Invariant.** No one is passed over unless another is served instead, nor after it has outlasted all who have left lately.

use std::collections::BTreeMap;
use std::time::Duration;

use tidepool_base::Moment;

/// Timers are late, and a cancel request takes time. One that has waited this many times a timeout does not have that timeout.
const OUTLASTED: f64 = 1.5;
/// A timeout is remembered for this long, and as long again as it is.
const MEMORY: Duration = Duration::from_secs(2);
/// Of a timeout, so that few are kept.
const SIGNIFICANT_BITS: u32 = 5;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ticket {
    pub arrival: Moment,
    number: u64,
}

pub(super) struct Line<Waiter> {
    waiters: BTreeMap<Ticket, Waiter>,
    arrivals: u64,
    /// The waits after which clients have given up, and until when each counts.
    timeouts: BTreeMap<Duration, Moment>,
}

impl<Waiter> Default for Line<Waiter> {
    fn default() -> Self {
        Line { waiters: BTreeMap::new(), arrivals: 0, timeouts: BTreeMap::new() }
    }
}

impl<Waiter> Line<Waiter> {
    pub fn first_arrival(&self) -> Option<Moment> {
        self.waiters.first_key_value().map(|(ticket, _)| ticket.arrival)
    }

    pub fn join(&mut self, now: Moment, waiter: Waiter) -> Ticket {
        self.arrivals += 1;
        let ticket = Ticket { arrival: now, number: self.arrivals };
        self.waiters.insert(ticket, waiter);
        ticket
    }

    pub fn remove(&mut self, ticket: Ticket) -> Option<Waiter> {
        self.waiters.remove(&ticket)
    }

    /// Does nothing for one that has left the line already.
    pub fn give_up(&mut self, now: Moment, ticket: Ticket) {
        if self.remove(ticket).is_some() {
            let millis = (now - ticket.arrival).as_millis() as u64;
            let dropped = (u64::BITS - millis.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
            let timeout = Duration::from_millis(millis >> dropped << dropped);
            self.timeouts.insert(timeout, now + MEMORY + timeout);
        }
    }

    pub fn call_first(&mut self) -> Option<(Ticket, Waiter)> {
        self.waiters.pop_first()
    }

    /// The first that can still be served in time, or else the last. `needs` tells how much of a timeout must be left for that.
    pub fn call(
        &mut self,
        now: Moment,
        needs: impl Fn(Duration) -> Duration,
    ) -> Option<(Ticket, Waiter)> {
        self.timeouts.retain(|_, until| now < *until);
        let mut next = *self.waiters.first_key_value()?.0;
        for &timeout in self.timeouts.keys().rev() {
            let longest_wait = timeout.saturating_sub(needs(timeout));
            if (longest_wait..timeout.mul_f64(OUTLASTED)).contains(&(now - next.arrival)) {
                let arrival = next.arrival + (now - next.arrival - longest_wait);
                let mut in_time = self.waiters.range(Ticket { arrival, number: u64::MAX }..);
                next = *in_time.next().or(self.waiters.last_key_value())?.0;
            }
        }
        self.waiters.remove_entry(&next)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn those_near_a_timeout_are_passed_over_until_they_outlast_it() {
        let at = |millis| Moment::ZERO + Duration::from_millis(millis);
        let order = |timeouts: &[u64], now: u64| {
            let mut line = Line::default();
            for &timeout in timeouts {
                let ticket = line.join(at(10_000 - timeout), 0);
                line.give_up(at(10_000), ticket);
            }
            for wait in [4_000, 2_000, 1_200, 900, 600, 10] {
                line.join(at(now - wait), wait);
            }
            Vec::from_iter(std::iter::from_fn(|| Some(line.call(at(now), |it| it / 4)?.1)))
        };
        assert_eq!(order(&[], 10_000), [4_000, 2_000, 1_200, 900, 600, 10]);
        assert_eq!(order(&[1_000], 10_000), [4_000, 2_000, 600, 10, 900, 1_200]);
        assert_eq!(order(&[1_000, 5_000], 10_000), [2_000, 600, 10, 900, 1_200, 4_000]);
        assert_eq!(order(&[1_000], 13_000), order(&[], 10_000));
    }
}
