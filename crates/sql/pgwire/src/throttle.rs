//! Slows down whoever guesses passwords.
//!
//! After wrong passwords for a user from an address, the verdict on the next one is held back, for
//! longer each time. Up to a second, that goes for a right one too, or silence would tell a guesser to hang up at once and
//! go on. No one is ever locked out, since anyone could then lock out an application behind a proxy.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// For a right password. It is half of the shortest time limit that libpq allows.
const LONGEST_ADMISSION: Duration = Duration::from_secs(1);
const MEMORY: Duration = Duration::from_mins(15);
const MAX_SUSPECTS: usize = 10_000;

#[derive(Default)]
pub(crate) struct Throttle(Mutex<HashMap<(IpAddr, String), Failures>>);

struct Failures {
    count: u32,
    last: Instant,
}

impl Throttle {
    /// Notes an attempt, and says how long to keep its verdict from the client.
    pub fn judge(&self, now: Instant, address: IpAddr, user: &str, is_right: bool) -> Duration {
        let (suspects, key) = (&mut *self.0.lock(), (address, user.to_owned()));
        let recent = suspects.remove(&key).filter(|failures| now - failures.last < MEMORY);
        let earlier = recent.map_or(0, |failures| failures.count);
        if !is_right {
            if suspects.len() >= MAX_SUSPECTS {
                // Those with the most failures stay, so a flood of names does not clear a guesser.
                let mut counts: Vec<_> = suspects.values().map(|it| it.count).collect();
                let median = *counts.select_nth_unstable(MAX_SUSPECTS / 2).1;
                suspects.retain(|_, it| it.count > median && now - it.last < MEMORY);
            }
            suspects.insert(key, Failures { count: earlier.saturating_add(1), last: now });
        } else if earlier == 0 {
            return Duration::ZERO;
        }
        (FIRST_PAUSE * (1 << earlier.min(16))).min(if is_right {
            LONGEST_ADMISSION
        } else {
            LONGEST_PAUSE
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_guesser_waits_and_longer_each_time() {
        let (throttle, now) = (Throttle::default(), Instant::now());
        let [guesser, other] = [1, 2].map(|last| IpAddr::from([10, 0, 0, last]));
        let pauses: Vec<_> =
            (0..20).map(|_| throttle.judge(now, guesser, "clerk", false)).collect();
        assert!(pauses.is_sorted() && pauses[0] == FIRST_PAUSE && pauses[19] == LONGEST_PAUSE);
        assert_eq!(throttle.judge(now, other, "clerk", true), Duration::ZERO);
        for number in 0..2 * MAX_SUSPECTS {
            throttle.judge(now, guesser, &number.to_string(), false);
        }
        assert_eq!(throttle.judge(now, guesser, "clerk", false), LONGEST_PAUSE);
        assert_eq!(throttle.judge(now, guesser, "clerk", true), Duration::from_secs(1));
        assert_eq!(throttle.judge(now, guesser, "clerk", true), Duration::ZERO);
    }
}
