//! What a session says to its client.

use std::borrow::Cow;
use std::rc::Rc;
use std::time::Duration;

use smallvec::SmallVec;
use tidepool_query::{OutputColumn, Pending};
use tidepool_txn::Verified;
use tidepool_types::{Context, Encoding, Result, SqlError, Value};

pub type Columns = Rc<[OutputColumn]>;

/// The other end of the connection. Nothing reaches it before a flush.
///
/// The defaults are for a client within this process, which takes each row as it comes and wants no more.
pub trait Client {
    /// Told the settings that concern the connection itself, whenever any may have changed.
    fn configure(&self, _encoding: Encoding, _keepalive: Keepalive) {}

    fn describe_rows(&self, _columns: &[OutputColumn], _formats: &Formats) {}

    fn row(
        &self,
        values: &[Value],
        columns: &[OutputColumn],
        formats: &Formats,
        context: &Context,
    ) -> Result<()>;

    fn notice(&self, _severity: Severity, _notice: &SqlError) {}

    /// The request has done something that no rollback undoes. Until its end, errors must pass through [`crate::after_commit`].
    fn note_commit(&self) {}

    /// Whether that has been noted of the present request.
    fn has_committed(&self) -> bool {
        false
    }

    fn start_copy_out(&self, _is_binary: bool, _columns: usize) {}

    fn copy_data(&self, _data: &[u8]) {}

    fn end_copy_out(&self) {}

    /// Whether the session must flush before it goes on: much is unsent, or a notice is, on which the
    /// client may be waiting.
    fn is_due(&self) -> bool {
        false
    }

    /// Takes back the running statement's rows and notices, as far as they are unsent.
    fn retract_statement(&self) {}

    /// How much output is held back.
    fn unsent_bytes(&self) -> usize {
        0
    }

    /// Takes back all of that but the first `bytes`.
    fn retract_to(&self, _bytes: usize) {}

    fn flush(&self, _verified: Verified) -> Pending<'_, ()> {
        Box::pin(async { Ok(()) })
    }
}

/// When a silent client counts as gone: after `idle`, and then `count` probes that are `interval` apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Keepalive {
    pub idle: Duration,
    pub interval: Duration,
    pub count: u32,
}

impl Default for Keepalive {
    fn default() -> Keepalive {
        Keepalive { idle: Duration::from_secs(30), interval: Duration::from_secs(10), count: 3 }
    }
}

/// Which of a list of values are in binary format.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Formats {
    #[default]
    Text,
    Binary,
    Each(SmallVec<[bool; 16]>),
}

impl Formats {
    pub fn is_binary(&self, position: usize) -> bool {
        match self {
            Formats::Text => false,
            Formats::Binary => true,
            Formats::Each(each) => each.get(position) == Some(&true),
        }
    }

    /// How many values there must be, unless any number will do.
    pub fn count(&self) -> Option<usize> {
        if let Formats::Each(each) = self { Some(each.len()) } else { None }
    }
}

/// How a statement ended, short of an error.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Complete(Tag),
    /// It has more rows than were asked for.
    Suspended,
    /// There was no statement.
    Empty,
    /// It goes on with [`crate::Session::copy_data`].
    CopyIn {
        is_binary: bool,
        columns: usize,
    },
}

/// What was done, such as `UPDATE 1`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tag {
    pub command: Cow<'static, str>,
    pub rows: Option<u64>,
}

impl Outcome {
    pub(crate) fn done(command: impl Into<Cow<'static, str>>) -> Outcome {
        Outcome::Complete(Tag { command: command.into(), rows: None })
    }

    pub(crate) fn counted(command: &'static str, rows: u64) -> Outcome {
        Outcome::Complete(Tag { command: command.into(), rows: Some(rows) })
    }

    /// For DDL's tag, which is `SELECT n` if it has filled a table.
    pub(crate) fn of_definition(tag: impl Into<Cow<'static, str>>) -> Outcome {
        let tag = tag.into();
        match tag.strip_prefix("SELECT ").and_then(|rows| rows.parse().ok()) {
            Some(rows) => Outcome::counted("SELECT", rows),
            None => Outcome::done(tag),
        }
    }

    pub(crate) fn rows(&self) -> u64 {
        if let Outcome::Complete(Tag { rows: Some(rows), .. }) = self { *rows } else { 0 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Status {
    Idle,
    InTransaction,
    Failed,
}

/// Of a message that is not an error, least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Severity {
    Debug,
    Log,
    Notice,
    Warning,
    /// Always sent, whatever `client_min_messages` says.
    Info,
}

impl Severity {
    pub fn label(self) -> &'static str {
        match self {
            Severity::Debug => "DEBUG",
            Severity::Log => "LOG",
            Severity::Notice => "NOTICE",
            Severity::Warning => "WARNING",
            Severity::Info => "INFO",
        }
    }

    pub(crate) fn named(name: &str) -> Option<Severity> {
        let all = [Self::Debug, Self::Log, Self::Notice, Self::Warning, Self::Info];
        let name = name.trim_end_matches(|letter: char| letter.is_ascii_digit());
        all.into_iter().find(|each| each.label().eq_ignore_ascii_case(name))
    }
}
