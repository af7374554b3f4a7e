//! A shard's ticks, from a timer of the kernel's.
//!
//! With one of the event loop's own, each sleep would have a timeout. The kernel then sets the hardware's timer
//! before the sleep and again after it, which takes a virtual machine 4 to 7 µs, thousands of times a second.

use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::vitals::Load;

const TICK: Duration = Duration::from_millis(5);
const LONGEST_TICK: Duration = Duration::from_millis(80);
/// A thread is *starved* if it waits for a core for this share of the time, and so many times as long as it runs.
const STARVED: (f64, f64) = (0.1, 8.0);

pub(super) struct Ticker {
    timer: AsyncFd<OwnedFd>,
    next: Instant,
    interval: Duration,
}

impl Ticker {
    /// The first tick comes at once.
    #[allow(unsafe_code, reason = "tokio can't tell that the descriptor is owned")]
    pub fn new() -> std::io::Result<Ticker> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        // SAFETY: an owned descriptor stays open, and the same, until it is dropped.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Ticker { timer, next: Instant::now(), interval: TICK })
    }

    /// A starved thread without clients at work ticks less often. The ticks of dozens of threads could
    /// otherwise take all that a busy host gives the node, and leave nothing for making links or renewing the lease.
    pub fn follow(&mut self, load: Load) {
        let is_starved = load.waited > STARVED.0.max(load.ran * STARVED.1);
        let factor = if is_starved && load.requests < 1.0 { 2.0 } else { 0.9 };
        self.interval = self.interval.mul_f64(factor).clamp(TICK, LONGEST_TICK);
    }

    /// The timer runs only meanwhile, so that it doesn't wake a thread that dozes.
    pub async fn tick(&mut self) {
        // Zero would stop it.
        self.set(self.next.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1)));
        self.timer.readable().await.expect("the event loop is running").clear_ready();
        self.next = Instant::now() + self.interval;
    }

    fn set(&self, delay: Duration) {
        let it_value = delay.try_into().expect("it is short");
        let once = Itimerspec { it_value, it_interval: Default::default() };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once).expect("it is a timer");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_starved_thread_without_requests_ticks_less_often() {
        let mut ticker = Ticker::new().unwrap();
        let after = |(ran, waited, requests)| {
            (0..30).for_each(|_| ticker.follow(Load { ran, waited, requests, ..Load::default() }));
            ticker.interval
        };
        let loads = [(0.01, 0.9, 0.0), (0.01, 0.9, 5.0), (0.3, 0.6, 0.0), (0.001, 0.02, 0.0)];
        assert_eq!(loads.map(after), [LONGEST_TICK, TICK, TICK, TICK]);
    }
}
