//! For how long a store's first thread works at a stretch. Meanwhile it sends no heartbeat, and grants no lease.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Builder;

use crate::metrics::Exposition;

const LONG_STEP_MICROSECONDS: u64 = 2000;

static BEGAN: AtomicU64 = AtomicU64::new(0);
static LONG_STEPS: AtomicU64 = AtomicU64::new(0);
static LONG_MICROSECONDS: AtomicU64 = AtomicU64::new(0);

pub(super) fn meter(event_loop: &mut Builder) {
    event_loop.on_thread_unpark(|| BEGAN.store(thread_microseconds(), Relaxed));
    event_loop.on_thread_park(|| {
        let taken = thread_microseconds().saturating_sub(BEGAN.load(Relaxed));
        if taken > LONG_STEP_MICROSECONDS {
            LONG_STEPS.fetch_add(1, Relaxed);
            LONG_MICROSECONDS.fetch_add(taken, Relaxed);
        }
    });
}

pub(super) fn export(metrics: &mut Exposition) {
    let help = "Times that the control plane's thread has worked for over 2 ms at a stretch.";
    metrics.counter("control_long_steps_total", help, LONG_STEPS.load(Relaxed));
    let time = LONG_MICROSECONDS.load(Relaxed);
    metrics.counter("control_long_step_microseconds_total", "Its time in them.", time);
}

/// Time without a core does not count, since that says nothing about the work.
fn thread_microseconds() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}
