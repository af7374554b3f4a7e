//! When one thread's requests are due, at a fixed rate.
//!
//! They arrive at random moments, and go to whichever client has been free for longest. While none is, they
//! fall behind, and that counts as waiting.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::Exp1;
use tokio::sync::oneshot;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

/// A thread with several requests in this time works in rounds, and is deaf to its sockets in between. Otherwise
/// each answer would wake it, at the server's expense and often on the server's core. A wait then looks longer by
/// a round on average, and never shorter.
const ROUND: Duration = Duration::from_micros(400);
const LEAST_REQUESTS_IN_A_ROUND: u32 = 2;

pub(crate) struct Schedule {
    /// The mean time between requests.
    interval: Duration,
    /// When the latest request that a client has taken on is due, counted from the start.
    last_due: Cell<Duration>,
    /// In order.
    waiting: RefCell<VecDeque<(Instant, oneshot::Sender<()>)>>,
}

impl Schedule {
    pub fn new(interval: Duration) -> Schedule {
        Schedule { interval, last_due: Cell::default(), waiting: RefCell::default() }
    }

    pub fn next_due(&self, start: Instant, random: &mut SmallRng) -> Instant {
        self.last_due.update(|due| due + self.interval.mul_f64(random.sample(Exp1)));
        start + self.last_due.get()
    }

    pub async fn wait_until(&self, due: Instant) {
        if !self.has_rounds() {
            return sleep_until(due).await;
        }
        let (ring, bell) = oneshot::channel();
        self.waiting.borrow_mut().push_back((due, ring));
        bell.await.expect("rounds go on while anyone waits");
    }

    /// Runs beside the clients, none of which waits for a moment after `end`.
    pub async fn keep_rounds(&self, end: Instant) {
        while self.has_rounds() {
            let began = Instant::now();
            let take_due = || self.waiting.borrow_mut().pop_front_if(|(due, _)| *due <= began);
            std::iter::from_fn(take_due).for_each(|(_, ring)| _ = ring.send(()));
            if began >= end {
                return;
            }
            // The first sends the requests and finds the answers, and the second takes those.
            yield_now().await;
            yield_now().await;
            std::thread::sleep(ROUND.saturating_sub(began.elapsed()));
        }
    }

    fn has_rounds(&self) -> bool {
        self.interval * LEAST_REQUESTS_IN_A_ROUND <= ROUND
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn rounds_start_every_request_and_none_early() {
        let (schedule, start) = (&Schedule::new(ROUND / 8), Instant::now());
        let end = start + 100 * ROUND;
        let client = async |seed| {
            let mut random = SmallRng::seed_from_u64(seed);
            while let due = schedule.next_due(start, &mut random)
                && due < end
            {
                if due > Instant::now() {
                    schedule.wait_until(due).await;
                }
                assert!(Instant::now() >= due);
            }
        };
        crate::block_on(async { tokio::join!(client(1), client(2), schedule.keep_rounds(end)) });
    }
}
