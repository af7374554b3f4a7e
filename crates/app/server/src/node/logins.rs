//! Spreads a storm of logins over a few seconds, while the node is busy with the clients that it has.
//!
//! A login costs as much as several transfers, and so do the first statements of its session.

use std::time::Duration;

use tidepool_base::Moment;

/// The share of the threads' time that regular clients' SQL must take. Their messages take as much again.
const BUSY: f64 = 0.15;
/// For each thread.
const INTERVAL: Duration = Duration::from_millis(20);
const BURST: u32 = 16;
/// Well within the time that drivers allow.
const LONGEST_DELAY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Logins {
    /// When the next would have its turn, if none had come in a burst.
    next_turn: Moment,
}

impl Logins {
    /// `share` is that of regular clients, summed over the threads.
    pub fn delay(&mut self, now: Moment, threads: usize, share: f64) -> Duration {
        if share < BUSY * threads as f64 {
            return Duration::ZERO;
        }
        let delay = (self.next_turn - now).saturating_sub(INTERVAL * BURST);
        if delay > LONGEST_DELAY {
            return LONGEST_DELAY.mul_f64(rand::random());
        }
        self.next_turn = self.next_turn.max(now) + INTERVAL / threads as u32;
        delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_storm_on_a_busy_node_is_spread_out() {
        let delays = |share| {
            let mut logins = Logins::default();
            Vec::from_iter((0..5000).map(|_| logins.delay(Moment::ZERO, 2, share)))
        };
        assert!(delays(0.1).iter().all(Duration::is_zero));
        let busy = delays(1.0);
        assert!(busy[..32].iter().all(Duration::is_zero) && busy[300] > LONGEST_DELAY / 2);
        assert!(busy.iter().all(|delay| *delay <= LONGEST_DELAY));
    }
}
