//! Spreads a storm of logins over a few seconds, while the node is busy with the clients that it has.
//!
//! A login costs as much as a dozen transfers, half of that for TLS. Its client's part costs several times more, which
//! matters where the two share a machine.

use std::time::Duration;

use tidepool_base::Moment;

/// The share of the threads' time that regular clients' SQL must take. Their messages take several times as much.
const BUSY: f64 = 0.05;
/// For each thread.
const INTERVAL: Duration = Duration::from_millis(35);
const BURST: u32 = 4;
/// Most drivers allow 10 s or more for a login. JDBC allows 5 s until the handshake, which has half of this.
const LONGEST_DELAY: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Logins {
    /// When the next would have its turn, if none had come in a burst.
    next_turn: Moment,
}

/// When each part of a login may begin.
pub(super) struct Turn {
    pub handshake: Moment,
    pub login: Moment,
}

impl Logins {
    /// `share` is that of regular clients, summed over the threads.
    pub fn take_turn(&mut self, now: Moment, threads: usize, share: f64) -> Turn {
        let delay = self.delay(now, threads, share);
        Turn { handshake: now + delay / 2, login: now + delay }
    }

    fn delay(&mut self, now: Moment, threads: usize, share: f64) -> Duration {
        let delay = (self.next_turn - now).saturating_sub(INTERVAL * BURST);
        // A storm that has begun takes time from the regulars, and must not pass for a lull.
        if share < BUSY * threads as f64 && delay.is_zero() {
            return Duration::ZERO;
        } else if delay > LONGEST_DELAY {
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
        assert!(delays(0.05).iter().all(Duration::is_zero));
        let busy = delays(1.0);
        assert!(busy[..8].iter().all(Duration::is_zero) && busy[300] > LONGEST_DELAY / 2);
        assert!(busy.iter().all(|delay| *delay <= LONGEST_DELAY));
    }
}
