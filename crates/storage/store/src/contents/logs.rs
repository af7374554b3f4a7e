//! The logs of all nodes, interleaved in one journal so that they share each sync.
//!
//! A copy of a log may have gaps. A store that missed some appends acknowledges later ones at
//! once, and fills the gap from its peers in the background.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidepool_base::Incarnation;
use tidepool_base::storage::LogIndex;
use tidepool_store_client::protocol::{LogMarks, LogState, RUN_BYTES, Request, Response, Run};
use tidepool_store_client::{RangeSet, Slice};

use super::{Contents, Cursor, Doomed, Holdings, Sweep, SweepOf};
use crate::FileId;
use crate::journal::{Journal, Location, Position};
use crate::peer::{Answer, Question};
use crate::record::Record;

#[derive(Default)]
pub(super) struct Logs {
    logs: BTreeMap<Incarnation, Log>,
    deleted: RangeSet,
    is_suspicious: bool,
    holdings: Holdings,
}

#[derive(Default)]
struct Log {
    state: LogState,
    /// Its keys are `state.held`.
    entries: BTreeMap<LogIndex, Location>,
}

impl Log {
    fn place(&mut self, journal: &mut Journal, index: LogIndex, location: Location) {
        self.state.held.insert(index);
        self.state.lost.remove_range(index..index.saturating_add(1));
        if let Some(previous) = self.entries.insert(index, location) {
            journal.release(previous);
        }
    }

    fn write(&mut self, journal: &mut Journal, log: Incarnation, index: LogIndex, entry: &[u8]) {
        let record = Record::Entry { log, index, durable: self.state.marks.durable };
        let location = journal.append(&record, &[entry]);
        self.place(journal, index, location);
    }

    fn wants(&self, index: LogIndex) -> bool {
        index >= self.state.marks.trimmed
            && index < LogIndex::MAX
            && !self.state.held.contains(index)
    }

    fn mark(&mut self, journal: &mut Journal, marks: LogMarks) {
        self.state.marks = self.state.marks.merged(marks);
        self.discard(journal, 0..self.state.marks.trimmed);
    }

    fn lose(&mut self, journal: &mut Journal, entries: &RangeSet) {
        for range in entries.ranges() {
            self.discard(journal, range.clone());
            self.state.lost.insert_range(range.start.max(self.state.marks.trimmed)..range.end);
        }
    }

    fn discard(&mut self, journal: &mut Journal, range: std::ops::Range<LogIndex>) {
        let gone = self.entries.extract_if(range.clone(), |_, _| true);
        gone.for_each(|(_, location)| journal.release(location));
        self.state.held.remove_range(range.clone());
        self.state.lost.remove_range(range);
    }
}

impl Logs {
    pub(super) fn state(&self, log: Incarnation) -> LogState {
        match self.logs.get(&log) {
            Some(stored) => stored.state.clone(),
            None if self.deleted.contains(log.0.into()) => {
                LogState { marks: LogMarks::of_deleted(), ..LogState::default() }
            }
            None => LogState::default(),
        }
    }

    pub(super) fn mark(&mut self, journal: &mut Journal, log: Incarnation, marks: LogMarks) {
        let Some(stored) = self.log(log) else { return };
        let before = stored.state.marks;
        stored.mark(journal, marks);
        if stored.state.marks != before {
            journal.note(&Record::LogMarks { log, marks: stored.state.marks });
        }
    }

    pub(super) fn insert_run(&mut self, journal: &mut Journal, log: Incarnation, run: &Run) {
        let Some(stored) = self.log(log) else { return };
        for (index, entry) in (run.first..run.end()).zip(&run.entries) {
            if stored.wants(index) {
                stored.write(journal, log, index, entry);
            }
        }
    }

    pub(super) fn lose(&mut self, journal: &mut Journal, log: Incarnation, entries: RangeSet) {
        if let Some(stored) = self.log(log).filter(|_| !entries.is_empty()) {
            stored.lose(journal, &entries);
            journal.note(&Record::EntriesLost { log, entries });
            self.is_suspicious = true;
        }
    }

    pub(super) fn delete(&mut self, journal: &mut Journal, logs: &RangeSet) {
        if self.forget(journal, logs) {
            journal.note(&Record::LogsDeleted(self.deleted.clone()));
        }
    }

    /// `None` if it was deleted.
    fn log(&mut self, log: Incarnation) -> Option<&mut Log> {
        (!self.deleted.contains(log.0.into())).then(|| self.logs.entry(log).or_default())
    }

    fn forget(&mut self, journal: &mut Journal, logs: &RangeSet) -> bool {
        self.release(journal, |log| logs.contains(log.0.into()));
        self.deleted.merge(logs)
    }

    fn release(&mut self, journal: &mut Journal, is_gone: impl Fn(Incarnation) -> bool) {
        for (_, stored) in self.logs.extract_if(.., |log, _| is_gone(*log)) {
            stored.entries.into_values().for_each(|location| journal.release(location));
        }
    }

    fn append(
        &mut self,
        journal: &mut Journal,
        log: Incarnation,
        index: LogIndex,
        entry: &[u8],
        durable: LogIndex,
    ) -> Option<Response> {
        let stored = self.log(log)?;
        stored.state.marks.durable = stored.state.marks.durable.max(durable);
        let follows_gap = index > 0 && stored.wants(index - 1);
        if stored.wants(index) {
            stored.write(journal, log, index, entry);
        }
        let end = stored.state.held.first_missing(stored.state.marks.durable);
        self.is_suspicious |= follows_gap;
        Some(Response::Appended { end })
    }

    fn read_entry(
        &mut self,
        journal: &mut Journal,
        log: Incarnation,
        index: LogIndex,
    ) -> Option<Bytes> {
        let location = *self.logs.get(&log)?.entries.get(&index)?;
        let entry = journal.read(location).map(Bytes::copy_from_slice);
        if entry.is_none() {
            self.lose(journal, log, RangeSet::only(index));
        }
        entry
    }

    fn read(
        &mut self,
        journal: &mut Journal,
        log: Incarnation,
        wanted: std::ops::Range<LogIndex>,
        mut budget: usize,
    ) -> Run {
        let first = wanted.start.max(self.state(log).marks.trimmed);
        let mut run = Run { first, entries: Vec::new() };
        while budget > 0 && run.end() < wanted.end {
            let Some(entry) = self.read_entry(journal, log, run.end()) else { break };
            budget = budget.saturating_sub(entry.len() + 1);
            run.entries.push(entry);
        }
        run
    }
}

impl Contents for Logs {
    fn replay(&mut self, journal: &mut Journal, record: Record, location: Location) {
        match record {
            Record::Entry { log, index, durable } => match self.log(log) {
                Some(stored) if index >= stored.state.marks.trimmed => {
                    stored.state.marks.durable = stored.state.marks.durable.max(durable);
                    stored.place(journal, index, location);
                }
                _ => journal.release(location),
            },
            Record::EntriesLost { log, entries } => {
                self.log(log).into_iter().for_each(|stored| stored.lose(journal, &entries));
            }
            Record::LogMarks { log, marks } => {
                self.log(log).into_iter().for_each(|stored| stored.mark(journal, marks));
            }
            Record::LogsDeleted(logs) => drop(self.forget(journal, &logs)),
            _ => journal.release(location),
        }
    }

    fn checkpoint(&self, journal: &mut Journal) {
        journal.note(&Record::LogsDeleted(self.deleted.clone()));
        for (&log, Log { state, .. }) in &self.logs {
            journal.note(&Record::LogMarks { log, marks: state.marks });
            if !state.lost.is_empty() {
                journal.note(&Record::EntriesLost { log, entries: state.lost.clone() });
            }
        }
    }

    fn serve(
        &mut self,
        journal: &mut Journal,
        caller: Incarnation,
        request: Request,
        has_room: bool,
    ) -> Option<Response> {
        let none = LogMarks::default();
        let (log, marks) = match request {
            Request::Append { index, entry, durable } => {
                return self.append(journal, caller, index, &entry, durable);
            }
            Request::Trim { before } => {
                self.mark(journal, caller, LogMarks { trimmed: before, durable: before, ..none });
                return Some(Response::Trimmed { before });
            }
            Request::ReadLog { log, from, end } => {
                let budget = if has_room { RUN_BYTES } else { 0 };
                return Some(Response::Entries(self.read(journal, log, from..end, budget)));
            }
            Request::DeleteLogs { logs } => {
                self.delete(journal, &logs);
                return Some(Response::Done);
            }
            Request::Promise { log, ballot } => (log, LogMarks { promised: ballot, ..none }),
            Request::Copy { log, run } => {
                self.insert_run(journal, log, &run);
                (log, none)
            }
            Request::Accept { log, proposal } => {
                let is_outbid = proposal.ballot < self.state(log).marks.promised;
                let accepted = Some(proposal).filter(|_| !is_outbid);
                (log, LogMarks { promised: proposal.ballot, accepted, ..none })
            }
            Request::Settle { log, end } => (log, LogMarks { settled: Some(end), ..none }),
            _ => return None,
        };
        self.mark(journal, log, marks);
        Some(Response::Log(Box::new(self.state(log))))
    }

    fn take_suspicion(&mut self) -> bool {
        std::mem::take(&mut self.is_suspicious)
    }

    fn locate_answer(
        &mut self,
        _: &mut Journal,
        question: &Question,
        budget: usize,
    ) -> Vec<Location> {
        let &Question::FetchEntries { log, from, end } = question else { return Vec::new() };
        let entries = self.logs.get(&log).into_iter().flat_map(|it| it.entries.range(from..));
        let mut room = budget.div_ceil(4);
        let fitting = entries.take_while(|(index, location)| {
            let has_room = room > 0 && **index < end;
            room = room.saturating_sub(location.size_bytes());
            has_room
        });
        fitting.map(|(_, location)| *location).collect()
    }

    fn answer(
        &mut self,
        journal: &mut Journal,
        slice: Slice,
        question: Question,
        budget: usize,
        _level: Position,
    ) -> Option<Answer> {
        match question {
            Question::ListLogs => {
                let logs = self
                    .logs
                    .iter()
                    .filter(|(log, _)| self.holdings.map.slice_of_log(**log) == slice);
                let logs = logs.map(|(log, stored)| (*log, stored.state.clone()));
                Some(Answer::Logs { deleted: self.deleted.clone(), logs: logs.collect() })
            }
            Question::FetchEntries { log, from, end } => {
                // Appends wait while this is read, so it comes in smaller portions than pages do.
                let run = self.read(journal, log, from..end, budget.div_ceil(4));
                Some(Answer::Entries { run, state: self.state(log) })
            }
            _ => None,
        }
    }

    fn question(
        &mut self,
        _: &mut Journal,
        sweep: &mut Sweep,
        are_all_answered: bool,
    ) -> Option<Question> {
        let SweepOf::Logs(sweep) = &sweep.0 else { return None };
        sweep.question().filter(|_| are_all_answered)
    }

    fn absorb(
        &mut self,
        journal: &mut Journal,
        sweep: &mut Sweep,
        question: Question,
        answer: Answer,
    ) {
        if let SweepOf::Logs(sweep) = &mut sweep.0 {
            sweep.absorb(self, journal, question, answer);
        }
    }

    /// It needs no record. What a boot finds again of such a log is true, though it may not be all.
    fn hold(&mut self, journal: &mut Journal, holdings: Holdings) {
        self.release(journal, |log| !holdings.keeps(holdings.map.slice_of_log(log)));
        self.holdings = holdings;
    }

    /// Rarely has anything to do: entries are trimmed within seconds, unless a log is idle.
    fn find_doomed(
        &mut self,
        _journal: &mut Journal,
        victims: &BTreeSet<FileId>,
        cursor: Cursor,
        mut budget: usize,
        doomed: &mut Doomed,
    ) -> Option<Cursor> {
        let (&log, stored) =
            self.logs.range(Incarnation(u32::try_from(cursor.0).ok()?)..).next()?;
        for (&index, &location) in &stored.entries {
            if budget > 0 && victims.contains(&location.segment) {
                budget = budget.saturating_sub(location.size_bytes());
                doomed.items.push(Cursor(log.0.into(), index));
                doomed.locations.push(location);
            }
        }
        Some(Cursor(u64::from(log.0) + u64::from(budget > 0), 0))
    }

    fn relocate(
        &mut self,
        journal: &mut Journal,
        _: &BTreeSet<FileId>,
        Cursor(log, index): Cursor,
    ) {
        let log = Incarnation(log as u32);
        if let Some(entry) = self.read_entry(journal, log, index) {
            self.log(log).expect("it has an entry").write(journal, log, index, &entry);
        }
    }

    fn has_losses_in(&self, slice: Slice) -> bool {
        let mut damaged = self.logs.iter().filter(|(_, stored)| !stored.state.lost.is_empty());
        damaged.any(|(log, _)| self.holdings.map.slice_of_log(*log) == slice)
    }

    fn count(&self) -> (u64, u64) {
        let held: u64 = self.logs.values().map(|stored| stored.entries.len() as u64).sum();
        let lost = self.logs.values().map(|stored| stored.state.lost.count());
        let lost = lost.fold(0, u64::saturating_add);
        (held.saturating_add(lost), lost)
    }

    fn memory_bytes(&self) -> usize {
        let entries: usize = self.logs.values().map(|stored| stored.entries.len()).sum();
        2 * entries * size_of::<(LogIndex, Location)>()
    }
}
