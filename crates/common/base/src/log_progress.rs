//! How far the process's log has come, for whoever must not go on before a line is written.

use std::sync::atomic::{AtomicU64, Ordering};

static QUEUED: AtomicU64 = AtomicU64::new(0);
static WRITTEN: AtomicU64 = AtomicU64::new(0);

/// A line of the log, by its number.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogLine(u64);

impl LogLine {
    /// For the log's writer, as it takes a line in.
    pub fn queue() -> LogLine {
        LogLine(QUEUED.fetch_add(1, Ordering::SeqCst) + 1)
    }

    /// For the log's writer, once it has written this line and all before it.
    pub fn note_written(self) {
        WRITTEN.store(self.0, Ordering::SeqCst);
    }

    pub fn last_queued() -> LogLine {
        LogLine(QUEUED.load(Ordering::SeqCst))
    }

    pub fn is_written(self) -> bool {
        WRITTEN.load(Ordering::SeqCst) >= self.0
    }
}
