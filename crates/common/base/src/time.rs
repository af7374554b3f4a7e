//! Time as state machines see it: handed in, never read.

use std::ops::{Add, AddAssign, Sub};
use std::time::Duration;

/// A reading of one process's monotonic clock. Moments of different processes don't compare.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Moment(u64);

impl Moment {
    pub const ZERO: Moment = Moment(0);

    pub const fn from_nanos(nanos: u64) -> Moment {
        Moment(nanos)
    }

    /// No earlier than [`Moment::ZERO`].
    pub fn before(self, duration: Duration) -> Moment {
        Moment(self.0.saturating_sub(duration.as_nanos().try_into().unwrap_or(u64::MAX)))
    }

    pub const fn as_nanos(self) -> u64 {
        self.0
    }
}

impl Add<Duration> for Moment {
    type Output = Moment;

    fn add(self, duration: Duration) -> Moment {
        Moment(self.0.saturating_add(duration.as_nanos().try_into().unwrap_or(u64::MAX)))
    }
}

impl AddAssign<Duration> for Moment {
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

/// Zero if `earlier` is in fact later.
impl Sub for Moment {
    type Output = Duration;

    fn sub(self, earlier: Moment) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}
