//! The clock that drivers hand to state machines.

use rustix::time::{ClockId, clock_gettime};
use tidepool_base::Moment;

/// Unlike [`std::time::Instant`], it goes on while the machine is suspended, as a lease must.
pub fn now() -> Moment {
    let time = clock_gettime(ClockId::Boottime);
    Moment::from_nanos(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}
