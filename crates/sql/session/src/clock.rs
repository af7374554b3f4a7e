//! The time of day.

use std::time::SystemTime;

use tidepool_types::timestamp_from_unix_micros;

/// As a `timestamptz`.
pub(crate) fn now() -> i64 {
    let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    timestamp_from_unix_micros(since_1970.as_micros() as i64)
}
