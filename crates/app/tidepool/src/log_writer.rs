//! Writing the log without depending on it.
//!
//! Standard error may be a pipe whose reader has stalled, or a file on a disk that has, or that is full. So a thread
//! of its own does the writing. Whoever logs a line waits until it is written, which keeps the log complete
//! when the process dies, but only for a moment. After that no one waits until the writer has caught up.
//!
//! Lines with the target `audit` are never dropped. Their sessions limit them: see `audit/room.rs` in `tidepool-session`.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, Write};
use std::panic::PanicHookInfo;
use std::sync::{Condvar, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use tidepool_base::log_progress::LogLine;
use tracing::Metadata;
use tracing_subscriber::fmt::MakeWriter;

const PATIENCE: Duration = Duration::from_millis(200);
/// For a record of the audit trail. Its session then waits on, and leaves the thread to others.
const BRIEF_PATIENCE: Duration = Duration::from_millis(1);
/// For what may be the process's last line.
const LAST_PATIENCE: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// In a stall, ordinary lines beyond this are dropped, and counted.
const MAX_BACKLOG_BYTES: usize = 16 << 20;

static WRITER: OnceLock<LogWriter> = OnceLock::new();

#[derive(Default)]
pub struct LogWriter {
    state: Mutex<State>,
    has_work: Condvar,
    has_written: Condvar,
}

#[derive(Default)]
struct State {
    backlog: Vec<u8>,
    /// Those of the backlog that are not for the audit.
    ordinary_bytes: usize,
    dropped_lines: u64,
    is_stalled: bool,
}

impl LogWriter {
    pub fn start() -> io::Result<&'static LogWriter> {
        std::thread::Builder::new()
            .name("log".to_owned())
            .spawn(|| WRITER.wait().keep_writing())?;
        std::panic::set_hook(Box::new(report_panic));
        Ok(WRITER.get_or_init(LogWriter::default))
    }

    fn keep_writing(&self) -> ! {
        loop {
            let state = self.has_work.wait_while(self.state(), |state| state.backlog.is_empty());
            let mut state = state.unwrap_or_else(PoisonError::into_inner);
            let (lines, last) = (std::mem::take(&mut state.backlog), LogLine::last_queued());
            state.ordinary_bytes = 0;
            drop(state);
            write_until_taken(&lines);
            let mut state = self.state();
            last.note_written();
            state.is_stalled &= !state.backlog.is_empty();
            let dropped =
                if state.is_stalled { 0 } else { std::mem::take(&mut state.dropped_lines) };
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

/// Writes to standard error. If that is a log, its stall does not keep the process from ending.
pub fn say_last(text: &str) {
    let Some(log) = WRITER.get() else { return eprintln!("{text}") };
    let mut state = log.state();
    state.backlog.extend(text.bytes().chain([b'\n']));
    LogLine::queue();
    log.has_work.notify_one();
    drop(state);
    flush();
}

/// Waits for the lines so far, unless the log has stalled.
pub fn flush() {
    let Some(log) = WRITER.get() else { return };
    let (state, last) = (log.state(), LogLine::last_queued());
    drop(log.has_written.wait_timeout_while(state, LAST_PATIENCE, |_| !last.is_written()));
}

fn report_panic(panic: &PanicHookInfo<'_>) {
    let (thread, trace) = (std::thread::current(), Backtrace::capture());
    let text = format!("thread '{}' {panic}", thread.name().unwrap_or("<unnamed>"));
    match trace.status() {
        BacktraceStatus::Captured => say_last(&format!("{text}\n{trace}")),
        _ => say_last(&text),
    }
}

/// A log that refuses lines, as on a full disk, counts as stalled.
fn write_until_taken(mut lines: &[u8]) {
    while !lines.is_empty() {
        match io::stderr().write(lines) {
            Ok(taken @ 1..) => lines = &lines[taken..],
            _ => std::thread::sleep(RETRY_PAUSE),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Ordinary,
    Audit,
    /// Of the audit trail.
    Record,
}

pub struct LineWriter(&'static LogWriter, Kind);

impl MakeWriter<'_> for &'static LogWriter {
    type Writer = LineWriter;

    fn make_writer(&self) -> LineWriter {
        LineWriter(self, Kind::Ordinary)
    }

    fn make_writer_for(&self, event: &Metadata<'_>) -> LineWriter {
        let kind = match (event.target(), event.fields().field("record")) {
            ("audit", Some(_)) => Kind::Record,
            ("audit", None) => Kind::Audit,
            _ => Kind::Ordinary,
        };
        LineWriter(self, kind)
    }
}

/// Each call brings a whole line.
impl Write for LineWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let LineWriter(log, kind) = *self;
        let mut state = log.state();
        if kind == Kind::Ordinary {
            if state.is_stalled && state.ordinary_bytes > MAX_BACKLOG_BYTES {
                state.dropped_lines += 1;
                return Ok(line.len());
            }
            state.ordinary_bytes += line.len();
        }
        state.backlog.extend_from_slice(line);
        let queued = LogLine::queue();
        log.has_work.notify_one();
        let is_pending = |state: &mut State| !queued.is_written() && !state.is_stalled;
        let patience = if kind == Kind::Record { BRIEF_PATIENCE } else { PATIENCE };
        let waited = log.has_written.wait_timeout_while(state, patience, is_pending);
        let (mut state, outcome) = waited.unwrap_or_else(PoisonError::into_inner);
        state.is_stalled |= outcome.timed_out() && kind != Kind::Record;
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
