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

const TICK: Duration = Duration::from_millis(5);

pub(super) struct Ticker {
    timer: AsyncFd<OwnedFd>,
    next: Instant,
}

impl Ticker {
    /// The first tick comes at once.
    #[allow(unsafe_code, reason = "tokio can't tell that the descriptor is owned")]
    pub fn new() -> std::io::Result<Ticker> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        // SAFETY: an owned descriptor stays open, and the same, until it is dropped.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Ticker { timer, next: Instant::now() })
    }

    /// The timer runs only meanwhile, so that it doesn't wake a thread that dozes.
    pub async fn tick(&mut self) {
        // Zero would stop it.
        self.set(self.next.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1)));
        self.timer.readable().await.expect("the event loop is running").clear_ready();
        self.next = Instant::now() + TICK;
    }

    fn set(&self, delay: Duration) {
        let it_value = delay.try_into().expect("it is short");
        let once = Itimerspec { it_value, it_interval: Default::default() };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once).expect("it is a timer");
    }
}
