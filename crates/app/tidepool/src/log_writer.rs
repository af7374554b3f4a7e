//! Writing the log without depending on it.
//!
//! Standard error may be a pipe whose reader has stalled, or a file on a disk that has. So a thread
//! of its own does the writing. Whoever logs a line waits until it is written, which keeps the log complete
//! when the process dies, but only for a moment. After that no one waits until the writer has caught up.

use std::io::{self, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tracing_subscriber::fmt::writer::BoxMakeWriter;

const PATIENCE: Duration = Duration::from_millis(200);
/// Lines beyond this are dropped, and counted.
const MAX_BACKLOG_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct LogWriter {
    state: Mutex<State>,
    has_work: Condvar,
    has_written: Condvar,
}

#[derive(Default)]
struct State {
    backlog: Vec<u8>,
    /// Counts of lines.
    queued: u64,
    written: u64,
    dropped: u64,
    is_stalled: bool,
}

impl LogWriter {
    pub fn start() -> io::Result<BoxMakeWriter> {
        let writer = Arc::new(LogWriter::default());
        let same = writer.clone();
        std::thread::Builder::new().name("log".to_owned()).spawn(move || same.keep_writing())?;
        Ok(BoxMakeWriter::new(writer))
    }

    fn keep_writing(&self) -> ! {
        loop {
            let state = self.has_work.wait_while(self.state(), |state| state.backlog.is_empty());
            let mut state = state.unwrap_or_else(PoisonError::into_inner);
            let (lines, through) = (std::mem::take(&mut state.backlog), state.queued);
            drop(state);
            // There is nowhere to complain that the log's disk is full.
            _ = io::stderr().write_all(&lines);
            let mut state = self.state();
            state.written = through;
            state.is_stalled &= state.queued > through;
            let dropped = if state.is_stalled { 0 } else { std::mem::take(&mut state.dropped) };
            drop(state);
            self.has_written.notify_all();
            if dropped > 0 {
                std::thread::spawn(move || {
                    tracing::warn!(dropped, "the log stalled, and lost lines")
                });
            }
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Each call brings a whole line.
impl Write for &LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut state = self.state();
        if state.backlog.len() > MAX_BACKLOG_BYTES {
            state.dropped += 1;
            return Ok(line.len());
        }
        state.backlog.extend_from_slice(line);
        state.queued += 1;
        self.has_work.notify_one();
        let number = state.queued;
        let is_pending = |state: &mut State| state.written < number && !state.is_stalled;
        let waited = self.has_written.wait_timeout_while(state, PATIENCE, is_pending);
        let (mut state, outcome) = waited.unwrap_or_else(PoisonError::into_inner);
        state.is_stalled |= outcome.timed_out();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
