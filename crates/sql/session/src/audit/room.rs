//! Waiting for the log, which drops no line of the audit however far it falls behind.
//!
//! Each login role has its own room for lines that are not yet written, so none can crowd out another's.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidepool_base::log_progress::LogLine;
use tidepool_catalog::ObjectId;
use tidepool_types::{Result, sql_error};
use tokio::time::Instant;

use crate::Session;

/// A line of any length is taken while its role has less than this waiting.
const ROOM_BYTES: usize = 4 << 20;
/// About what the time and the session's names add to a line.
const HEADING_BYTES: usize = 256;
const PATIENCE: Duration = Duration::from_secs(10);
const PAUSES: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(50));

/// By role: its last line, and the bytes that it has queued since all of its lines were last written.
static WAITING: Mutex<BTreeMap<ObjectId, (LogLine, usize)>> = Mutex::new(BTreeMap::new());

impl Session {
    /// Follows each line of the audit.
    pub(super) fn take_room(&self, bytes: usize) -> LogLine {
        let (line, waiting) = (LogLine::last_queued(), &mut *WAITING.lock());
        waiting.retain(|_, (last, _)| !last.is_written());
        let own = waiting.entry(self.login.role.id).or_default();
        *own = (line, own.1 + HEADING_BYTES + bytes);
        line
    }

    /// Comes before each, and before what it records.
    pub(crate) async fn await_room_in_log(&self, began: Instant) -> Result<()> {
        let has_room = |(last, bytes): &(LogLine, usize)| *bytes < ROOM_BYTES || last.is_written();
        self.await_log(began, || WAITING.lock().get(&self.login.role.id).is_none_or(has_room)).await
    }

    pub(super) async fn await_log(
        &self,
        began: Instant,
        is_ready: impl Fn() -> bool,
    ) -> Result<()> {
        while !is_ready() {
            self.interrupt().check()?;
            if began.elapsed() >= PATIENCE {
                return Err(sql_error!(IO_ERROR, "could not write the statement's audit record")
                    .with_detail("The node's log has stalled, or its disk is full."));
            }
            tokio::time::sleep((began.elapsed() / 4).clamp(PAUSES.0, PAUSES.1)).await;
        }
        Ok(())
    }
}
