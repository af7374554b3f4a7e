//! Turning commands into operations on the right groups, also while pages move to a new one.
//!
//! A page that is moving is written only to its new group, and only once a quorum of every old
//! group refuses nodes that have not heard of the move. It is read from the old group, written to
//! the new one, and read from there, which gives the newer of the two.

use std::collections::BTreeMap;

use tidepool_base::storage::{LogIndex, StorageCommand, StorageEvent, StoredPage, Urgency};
use tidepool_base::{Incarnation, Moment, PageId};

use super::log_reading::LogReading;
use super::operation::{Conclusion, Notice, Operation};
use super::page_reading::PageReading;
use super::page_writing::PageWriting;
use super::sealing::Sealing;
use super::{QuorumClient, Task};
use crate::protocol::{Piece, Request};
use crate::{Group, Lane, RangeSet, Spread};

pub(super) struct Seal {
    end: Option<LogIndex>,
    unfenced_groups: usize,
    unanswered_commands: usize,
}

impl QuorumClient {
    pub fn handle_command(&mut self, now: Moment, command: StorageCommand) {
        if self.is_fenced {
            return;
        }
        let Some(spread) = self.usable_spread().filter(|spread| !self.must_wait(*spread, &command))
        else {
            return self.waiting.push(command);
        };
        match command {
            StorageCommand::Append { index, entry } => {
                let request = self.own_log.append(index, entry);
                self.send_to_own_log(spread.group_of_log(self.me), request);
            }
            StorageCommand::Trim { before } => {
                if let Some(request) = self.own_log.trim(before) {
                    self.send_to_own_log(spread.group_of_log(self.me), request);
                }
            }
            StorageCommand::Seal { log } => self.seal(now, spread, log),
            StorageCommand::Fence { writer } => _ = self.fenced.insert(writer.0.into()),
            StorageCommand::ReadLog { log, from } => {
                let end = self.seals.get(&log).and_then(|seal| seal.end);
                let end = end.expect("a log is sealed before it is read");
                let group = spread.group_of_log(log);
                let context = self.context(now, Lane::Log, group);
                let seat = context.choose(u64::from(self.me.0) + u64::from(log.0));
                let reading = LogReading::new(&context, seat, log, from, end);
                self.start(Task::on_logs(group, Operation::ReadLog(reading)));
            }
            StorageCommand::DeleteLog { log } => self.delete_logs(&RangeSet::only(log.0.into())),
            StorageCommand::ReadPage { page } => match spread.source_of_page(page) {
                Some(source) => {
                    self.start(Task { is_moving: true, ..self.reading(now, source, page) })
                }
                None => self.start(self.reading(now, spread.group_of_page(page), page)),
            },
            StorageCommand::WritePage { page, version, write } => {
                let writing = PageWriting::new(now, page, Piece::of(version, write));
                self.start(Task::on_pages(
                    spread.group_of_page(page),
                    Operation::WritePage(writing),
                ));
            }
            StorageCommand::Hasten { pages } => self.hasten(&pages),
            StorageCommand::DropTree { tree } => {
                for group in spread.groups() {
                    let notice = Notice::operation(Request::DropTree { tree }, Conclusion::Silent);
                    self.start(Task::on_pages(group, notice));
                }
            }
        }
    }

    /// [`StorageCommand::DeleteLog`] for any number of logs at once.
    pub fn delete_logs(&mut self, logs: &RangeSet) {
        let Some(spread) = self.usable_spread() else {
            self.waiting_deletions.merge(logs);
            return;
        };
        for group in spread.log_groups().filter(|_| !logs.is_empty()) {
            let request = Request::DeleteLogs { logs: logs.clone() };
            self.start(Task::on_logs(group, Notice::operation(request, Conclusion::Silent)));
        }
    }

    /// How many stores the cluster has, if this client was told of too few, or of three for one. It
    /// is then of no further use.
    pub fn unlisted_stores(&self) -> Option<usize> {
        let outgrown = self.spread.filter(|spread| !spread.fits(self.config.layout));
        outgrown.map(Spread::store_count).or(self.other_layout)
    }

    pub(super) fn usable_spread(&self) -> Option<Spread> {
        self.spread.filter(|spread| spread.fits(self.config.layout))
    }

    /// Starts all work on pages again: stores that know of `spread` have ignored it.
    pub(super) fn respread(&mut self, now: Moment, spread: Spread) {
        self.spread = Some(spread);
        let mut tasks: Vec<_> = self.tasks.extract_if(|_, task| task.lane == Lane::Page).collect();
        tasks.sort_by_key(|(ticket, _)| *ticket);
        self.waiting.extend(tasks.into_iter().filter_map(|(_, task)| task.into_command()));
        self.channels[Lane::Page as usize].iter_mut().for_each(super::Channel::clear);
        if !spread.fits(self.config.layout) {
            return;
        }

        self.open_sources = spread.sources().count();
        for group in spread.sources() {
            let notice = Notice::operation(Request::Fence, Conclusion::SourceClosed);
            self.start(Task::on_pages(group, notice));
        }
        let unfenced = self.seals.iter().filter(|(_, seal)| seal.unfenced_groups > 0);
        for log in unfenced.map(|(log, _)| *log).collect::<Vec<_>>() {
            self.fence_pages(spread, log);
        }
        let deletions = std::mem::take(&mut self.waiting_deletions);
        self.delete_logs(&deletions);
        self.resume(now);
    }

    pub(super) fn conclude(&mut self, now: Moment, task: Task, conclusion: Conclusion) {
        match conclusion {
            Conclusion::Silent => {}
            Conclusion::Event(event) if task.is_moving => self.go_on_moving(now, event),
            Conclusion::Event(event) => self.events.push_back(event),
            Conclusion::SourceClosed => {
                self.open_sources -= 1;
                self.resume(now);
            }
            Conclusion::PagesFenced { log } => {
                self.update_seal(log, |seal| seal.unfenced_groups -= 1)
            }
            Conclusion::Settled { log, end } => {
                let notice = Notice::operation(Request::Settle { log, end }, Conclusion::Silent);
                self.start(Task::on_logs(task.group, notice));
                self.update_seal(log, |seal| seal.end = Some(end));
            }
        }
    }

    fn hasten(&mut self, pages: &BTreeMap<PageId, Urgency>) {
        let mut raised = Vec::new();
        for (&ticket, task) in &mut self.tasks {
            if let Operation::WritePage(writing) = &mut task.operation
                && let Some(&urgency) = pages.get(&writing.page).filter(|it| **it > writing.urgency)
            {
                writing.urgency = urgency;
                raised.push(ticket);
            }
        }
        raised.sort_unstable();
        raised.into_iter().for_each(|ticket| self.ask_all(ticket));
    }

    fn must_wait(&self, spread: Spread, command: &StorageCommand) -> bool {
        match *command {
            StorageCommand::ReadPage { page } | StorageCommand::WritePage { page, .. } => {
                self.open_sources > 0 && spread.source_of_page(page).is_some()
            }
            _ => false,
        }
    }

    fn resume(&mut self, now: Moment) {
        std::mem::take(&mut self.waiting)
            .into_iter()
            .for_each(|command| self.handle_command(now, command));
    }

    fn reading(&self, now: Moment, group: Group, page: PageId) -> Task {
        let reading = PageReading::new(&self.context(now, Lane::Page, group), page);
        Task::on_pages(group, Operation::ReadPage(Box::new(reading)))
    }

    /// Takes the read of a moving page to its next step.
    fn go_on_moving(&mut self, now: Moment, event: StorageEvent) {
        let newcomer = self.spread.and_then(Spread::newcomer).expect("pages are moving");
        match event {
            StorageEvent::PageRead {
                page,
                stored: StoredPage::Present { version, bytes, deltas },
            } => {
                let mut writing =
                    PageWriting::new(now, page, Piece { base: None, version, deltas, bytes });
                writing.urgency = Urgency::Awaited;
                self.start(Task {
                    is_moving: true,
                    ..Task::on_pages(newcomer, Operation::WritePage(writing))
                });
            }
            StorageEvent::PageRead { page, stored: StoredPage::Absent }
            | StorageEvent::PageWritten { page } => {
                self.start(self.reading(now, newcomer, page));
            }
            dropped => self.events.push_back(dropped),
        }
    }

    fn seal(&mut self, now: Moment, spread: Spread, log: Incarnation) {
        assert_ne!(log, self.me, "a node does not seal its own log");
        let fresh = Seal { end: None, unfenced_groups: 0, unanswered_commands: 0 };
        let is_first = !self.seals.contains_key(&log);
        self.seals.entry(log).or_insert(fresh).unanswered_commands += 1;
        if is_first {
            self.fenced.insert(log.0.into());
            let group = spread.group_of_log(log);
            let sealing = Sealing::new(&self.context(now, Lane::Log, group), self.me, log, 1);
            self.start(Task::on_logs(group, Operation::Seal(Box::new(sealing))));
            self.fence_pages(spread, log);
        }
        self.update_seal(log, |_| {});
    }

    fn fence_pages(&mut self, spread: Spread, log: Incarnation) {
        self.update_seal(log, |seal| seal.unfenced_groups = spread.groups().count());
        for group in spread.groups() {
            let notice = Notice::operation(Request::Fence, Conclusion::PagesFenced { log });
            self.start(Task::on_pages(group, notice));
        }
    }

    fn update_seal(&mut self, log: Incarnation, update: impl FnOnce(&mut Seal)) {
        let seal = self.seals.get_mut(&log).expect("a seal is never forgotten");
        update(seal);
        if seal.end.is_some() && seal.unfenced_groups == 0 {
            let count = std::mem::take(&mut seal.unanswered_commands);
            self.events.extend(std::iter::repeat_n(StorageEvent::Sealed { log }, count));
        }
    }
}

impl Task {
    fn on_logs(group: Group, operation: Operation) -> Task {
        Task { lane: Lane::Log, group, operation, is_moving: false }
    }

    fn on_pages(group: Group, operation: Operation) -> Task {
        Task { lane: Lane::Page, group, operation, is_moving: false }
    }

    /// The command that work on pages is for. Fences have none.
    fn into_command(self) -> Option<StorageCommand> {
        match self.operation {
            Operation::ReadPage(reading) => Some(StorageCommand::ReadPage { page: reading.page }),
            Operation::WritePage(PageWriting { page, .. }) if self.is_moving => {
                Some(StorageCommand::ReadPage { page })
            }
            Operation::WritePage(PageWriting { page, piece, .. }) => {
                Some(StorageCommand::WritePage {
                    page,
                    version: piece.version,
                    write: piece.into_write(),
                })
            }
            Operation::Notify(notice) => match notice.request {
                Request::DropTree { tree } => Some(StorageCommand::DropTree { tree }),
                _ => None,
            },
            Operation::ReadLog(_) | Operation::Seal(_) => None,
        }
    }
}
