//! The time of day.

use std::time::UNIX_EPOCH;

use tidepool_types::timestamp_from_unix_micros;

/// As a `timestamptz`.
pub fn now() -> i64 {
    #[cfg(feature = "simulated-clock")]
    if let Some(now) = simulated::now() {
        return now;
    }
    // Through the C library, where a test can shift it.
    let time = UNIX_EPOCH.elapsed().unwrap_or_default();
    timestamp_from_unix_micros(time.as_micros() as i64)
}

/// Rows hold `now()`, so the real time would decide how well a page compresses, and with it a simulated run's course.
#[cfg(feature = "simulated-clock")]
pub(crate) mod simulated {
    use std::cell::Cell;

    /// In the year 2025.
    const START: i64 = 800_000_000_000_000;
    const MICROS_PER_READING: i64 = 137;

    thread_local! {
        static LAST_READING: Cell<Option<i64>> = const { Cell::new(None) };
    }

    /// From now on this thread's time of day starts afresh, and moves only by being read.
    pub fn start_simulated_clock() {
        LAST_READING.set(Some(START));
    }

    pub(super) fn now() -> Option<i64> {
        LAST_READING.set(LAST_READING.get().map(|last| last + MICROS_PER_READING));
        LAST_READING.get()
    }
}
