//! What the clients asked and heard, and what the nodes wrote to their logs.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use tidepool_base::storage::{LogIndex, PageWrite, StorageCommand, StorageEvent, StoredPage};
use tidepool_base::{Change, Incarnation, Timestamp, TransactionId, TreeId};
use tidepool_txn::{Commit, EngineError, LockedRow, Premise, Reply, Request, RowKey, WaitPolicy};

use crate::time::{NEVER, Time, millis, seconds};

#[derive(Default)]
pub struct History {
    pub transactions: Vec<Attempt>,
    pub logs: BTreeMap<Incarnation, Log>,
    pub dropped_trees: BTreeMap<TreeId, Time>,
    /// The tree of which the stores said that they had lost a page, from then until it must serve again.
    pub lost_page: Option<(TreeId, Range<Time>)>,
    /// Until then no fault was harsh enough to excuse an eviction or an error.
    pub fair_until: Time,
    /// The stores whose disks have been full, and when that began and ended.
    pub full_disks: Vec<(usize, Range<Time>)>,
    /// The stores that have crashed or booted in place, from then until they served again.
    pub dead_stores: Vec<(usize, Range<Time>)>,
    /// The stores that have been paused or cut off, and when that began and ended.
    pub silent_stores: Vec<(usize, Range<Time>)>,
    pub slow_spells: Vec<SlowSpell>,
    /// When each node was told to leave.
    pub leaving: BTreeMap<Incarnation, Time>,
    pub evicted: BTreeMap<Incarnation, Time>,
    /// When each transaction was last seen to wait for a lock.
    pub seen_waiting: BTreeMap<TransactionId, Time>,
}

/// A time throughout which one node was slow.
pub struct SlowSpell {
    pub process: usize,
    pub shards: Vec<Incarnation>,
    pub time: Range<Time>,
    /// What other nodes sent to it meanwhile, and when.
    pub frames: Vec<(Time, Bytes)>,
}

/// One transaction, as its client saw it.
pub struct Attempt {
    pub id: TransactionId,
    pub calls: Vec<Call>,
    pub released_snapshots: Vec<Timestamp>,
}

#[derive(Debug)]
pub struct Call {
    pub request: Request,
    pub asked: Time,
    pub cancelled: Option<Time>,
    /// [`NEVER`] if the client gave up or its node crashed.
    pub answered: Time,
    pub result: Option<Result<Reply, EngineError>>,
}

impl Attempt {
    pub fn commit(&self) -> Option<(&Commit, &Call)> {
        match self.calls.last()? {
            call @ Call { request: Request::Commit(commit), .. } => Some((commit, call)),
            _ => None,
        }
    }

    /// Records an `Acquire` that was granted as the locks and reservations that it stands for, so
    /// that every rule about those applies to it.
    pub fn split_last_call(&mut self) {
        let call = self.calls.pop().expect("a call was recorded");
        let (Request::Acquire(needs), Some(Ok(Reply::Locked(found)))) = (call.request, call.result)
        else {
            panic!("only a granted Acquire has parts")
        };
        assert_eq!(needs.len(), found.len());
        for ((row, mode, premise), found) in needs.into_iter().zip(found) {
            let (request, reply) = match premise {
                Premise::Fetch | Premise::Incumbent | Premise::FetchUnlessTaken => (
                    Request::Lock { rows: vec![row], mode, wait: WaitPolicy::Wait },
                    Reply::Locked(vec![found]),
                ),
                Premise::Allows { increment, is_exclusive } => {
                    let increment = std::sync::Arc::unwrap_or_clone(increment);
                    (Request::Reserve { row, increment, is_exclusive }, Reply::Reserved)
                }
                _ => (Request::Acquire(vec![(row, mode, premise)]), Reply::Locked(vec![found])),
            };
            self.calls.push(Call { request, result: Some(Ok(reply)), ..call });
        }
    }

    /// The rows that it asked for as a successor and got, each with its call.
    pub fn followed_rows(&self) -> impl Iterator<Item = (&RowKey, &LockedRow, &Call)> {
        self.calls.iter().filter_map(|call| match (&call.request, call.reply()?) {
            (Request::Acquire(needs), Reply::Locked(found)) => match (&needs[..], &found[..]) {
                ([(row, _, Premise::Successor { .. })], [Some(found)]) => Some((row, found, call)),
                _ => None,
            },
            _ => None,
        })
    }

    pub fn unlocks(&self, row: &RowKey, after: Time) -> bool {
        let mut later = self.calls.iter().filter(|call| call.asked > after);
        later.any(|call| matches!(&call.request, Request::Unlock(rows) if rows.contains(row)))
    }

    /// The transaction held its locks and table locks at least until then. Later, a recovery may have
    /// taken them without its client's knowing.
    pub fn surely_alive_until(&self) -> Time {
        let mut served = self.calls.iter().filter(|call| call.reply().is_some());
        served.next_back().map_or(Time::ZERO, |call| call.asked)
    }
}

impl Call {
    pub fn reply(&self) -> Option<&Reply> {
        self.result.as_ref()?.as_ref().ok()
    }

    pub fn error(&self) -> Option<EngineError> {
        self.result.as_ref()?.as_ref().err().copied()
    }

    pub fn outcome(&self) -> &'static str {
        match &self.result {
            None => "nothing",
            Some(Ok(Reply::Committed)) => "committed",
            Some(Ok(Reply::Refused | Reply::RefusedInPlace | Reply::TurnedAway(_))) => "refused",
            Some(Ok(_)) => "another reply",
            Some(Err(EngineError::ReadsChanged)) => "reads changed",
            Some(Err(EngineError::SnapshotTooOld)) => "snapshot too old",
            Some(Err(EngineError::Recovery)) => "recovery",
            Some(Err(EngineError::Cascade)) => "cascade",
            Some(Err(EngineError::Deadlock)) => "deadlock",
            Some(Err(EngineError::WouldWait)) => "would wait",
            Some(Err(EngineError::Cancelled)) => "cancelled",
            Some(Err(EngineError::NotServing(_))) => "not serving",
            Some(Err(EngineError::OutcomeUnknown(_))) => "outcome unknown",
            Some(Err(_)) => "another error",
        }
    }
}

impl History {
    /// The only tree that may be refused for a lost page at that time.
    pub fn excused_tree(&self, time: Time) -> Option<TreeId> {
        self.lost_page.as_ref().filter(|it| it.1.contains(&time)).map(|it| it.0)
    }

    pub fn calls(&self) -> impl Iterator<Item = (&Attempt, &Call)> {
        self.transactions
            .iter()
            .flat_map(|attempt| attempt.calls.iter().map(move |call| (attempt, call)))
    }

    /// Whether two stores are full, or one is and another is away, or that was so lately
    /// that a node may not know better.
    pub fn lacks_space(&self, at: Time) -> bool {
        let is_recent =
            |time: &Range<Time>| time.start < at && at.saturating_sub(seconds(2)) < time.end;
        let full = || self.full_disks.iter().filter(|(_, time)| is_recent(time)).map(|it| it.0);
        let dead = || self.dead_stores.iter().filter(|(_, time)| is_recent(time)).map(|it| it.0);
        // Nodes give a store a second, which may have begun just before it fell silent.
        let is_long = |time: &Range<Time>| time.end.min(at) - time.start > millis(900);
        let silences = self.silent_stores.iter();
        let silent = silences.filter(|(_, time)| is_recent(time) && is_long(time)).map(|it| it.0);
        full().any(|one| full().chain(dead()).chain(silent.clone()).any(|other| one != other))
    }

    pub fn log(&mut self, log: Incarnation) -> &mut Log {
        self.logs.entry(log).or_default()
    }
}

/// Every entry that one incarnation tried to append, trimmed or not.
#[derive(Default)]
pub struct Log {
    pub entries: Vec<Entry>,
    pub durable_end: LogIndex,
    pub trimmed_before: LogIndex,
    /// Where a reader found the sealed log to end.
    pub sealed_end: Option<LogIndex>,
}

pub struct Entry {
    pub bytes: Bytes,
    pub records: Vec<Record>,
    pub appended: Time,
    /// When a quorum had synced it or a seal took it in, or [`NEVER`].
    pub durable: Time,
}

#[derive(Debug)]
pub struct Record {
    pub transaction: TransactionId,
    pub timestamp: Timestamp,
    pub writes: Vec<(RowKey, Change)>,
}

impl Log {
    pub fn append(&mut self, now: Time, bytes: Bytes, records: Vec<Record>) {
        self.entries.push(Entry { bytes, records, appended: now, durable: NEVER });
    }

    pub fn end(&self) -> LogIndex {
        self.entries.len() as LogIndex
    }

    pub fn mark_durable(&mut self, now: Time, end: LogIndex) {
        while self.durable_end < end {
            self.entries[self.durable_end as usize].durable = now;
            self.durable_end += 1;
        }
    }
}

/// Prints no more of a value than a reader can take in.
pub struct Brief<T>(pub T);

impl<T: fmt::Debug> fmt::Display for Brief<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        const MOST_CHARACTERS: usize = 700;
        let text = format!("{:?}", self.0);
        match text.get(..MOST_CHARACTERS) {
            Some(start) => write!(formatter, "{start}…"),
            None => formatter.write_str(&text),
        }
    }
}

/// For the trace, without the bytes.
pub fn brief_command(command: &StorageCommand) -> String {
    match command {
        StorageCommand::Append { index, .. } => format!("Append {index}"),
        StorageCommand::WritePage { page, version, write } => {
            let kind = if matches!(write, PageWrite::Image(_)) { "image" } else { "delta" };
            format!("WritePage {page}, {kind} {}.{}", version.epoch, version.counter)
        }
        StorageCommand::ReadPage { page } => format!("ReadPage {page}"),
        other => format!("{other:?}"),
    }
}

pub fn brief_event(event: &StorageEvent) -> String {
    match event {
        StorageEvent::LogRead { log, entries, next } => {
            format!("LogRead {log}, {} entries, next {next:?}", entries.len())
        }
        StorageEvent::PageRead { page, stored: StoredPage::Present { version, .. } } => {
            format!("PageRead {page}, {}.{}", version.epoch, version.counter)
        }
        StorageEvent::PageRead { page, stored } => format!("PageRead {page}, {stored:?}"),
        StorageEvent::PageWritten { page } => format!("PageWritten {page}"),
        other => format!("{other:?}"),
    }
}
