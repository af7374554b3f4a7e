//! Getting a processor soon after waking, on a machine whose processors are all busy.
//!
//! The log's thread sleeps three times in each round: for requests, for its write, and for the
//! disk's flush. By default it then waits for some other thread to use up a slice of milliseconds.

use std::time::Duration;

const SLICE: Duration = Duration::from_micros(100);

/// From Linux 6.12 on, a thread with shorter slices goes first. It gets no larger a share, so this
/// needs no privilege. Older kernels ignore it.
#[allow(unsafe_code, reason = "no library wraps sched_setattr for ordinary threads")]
pub fn prefer_short_slices() {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
        sched_priority: 0,
        sched_runtime: SLICE.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads the attributes, and they say how long they are.
    if unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } != 0 {
        tracing::debug!(error = %std::io::Error::last_os_error(), "could not shorten the slices");
    }
}
