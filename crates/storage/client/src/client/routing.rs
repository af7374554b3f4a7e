//! Turning commands into operations on the right slices.

use std::collections::BTreeMap;

use tidepool_base::storage::{LogIndex, StorageCommand, StorageEvent, Urgency};
use tidepool_base::{Incarnation, Moment, PageId};

use super::log_reading::LogReading;
use super::operation::{Conclusion, Notice, Operation};
use super::page_reading::PageReading;
use super::page_writing::PageWriting;
use super::sealing::Sealing;
use super::space::SettingAside;
use super::{OWN_LOG, QuorumClient};
use crate::map::Lot;
use crate::protocol::{Piece, Request};
use crate::{Lane, RangeSet};

#[derive(Default)]
pub(super) struct Seal {
    end: Option<LogIndex>,
    pub are_pages_fenced: bool,
    unanswered_commands: usize,
}

impl QuorumClient {
    pub fn handle_command(&mut self, now: Moment, command: StorageCommand) {
        if self.is_fenced {
            return;
        } else if self.map().cluster.is_none() {
            return self.waiting.push(command);
        }
        match command {
            StorageCommand::Append { index, entry } => {
                let request = self.own_log.append(index, entry);
                self.send_to_own_log(request);
            }
            StorageCommand::SetAside { bytes } => {
                let setting = Operation::SetAside(SettingAside::new(bytes));
                self.start(Lane::Log, Lot::of_log(self.me), setting);
            }
            StorageCommand::Confirm => {
                let notice = Notice::sparing(Request::Confirm, self.slow_to_confirm);
                let ticket = self.add_task(Lane::Log, Lot::of_log(self.me), notice);
                self.ask(ticket, self.slow_to_confirm.others());
            }
            StorageCommand::Trim { before } => {
                if let Some(request) = self.own_log.trim(before) {
                    self.send_to_own_log(request);
                }
            }
            StorageCommand::Seal { log } => self.seal(now, log),
            StorageCommand::Fence { writer } => _ = self.fenced.insert(writer.0.into()),
            StorageCommand::ReadLog { log, from } => {
                let end = self.sealed_end(log).expect("a log is sealed before it is read");
                self.read_log(now, log, from..end);
            }
            StorageCommand::DeleteLog { log } => self.delete_logs(&RangeSet::only(log.0.into())),
            StorageCommand::ReadPage { page } => {
                let lot = self.map().lot_of_page(page);
                let context = self.context(now, Lane::Page, self.map().slice_of(Lane::Page, lot));
                let reading = Box::new(PageReading::new(&context, page));
                self.start(Lane::Page, lot, Operation::ReadPage(reading));
            }
            StorageCommand::WritePage { page, version, write } => {
                let writing = PageWriting::new(now, page, Piece::of(version, write));
                self.start(Lane::Page, self.map().lot_of_page(page), Operation::WritePage(writing));
            }
            StorageCommand::Hasten { pages } => self.hasten(&pages),
            StorageCommand::DropTree { tree } => {
                self.broadcast(Lane::Page, Request::DropTree { tree }, None);
            }
        }
    }

    /// [`StorageCommand::ReadLog`] for entries that are known to be durable, which needs no seal. It needs the map.
    pub fn read_log(&mut self, now: Moment, log: Incarnation, entries: std::ops::Range<LogIndex>) {
        let context = self.context(now, Lane::Log, self.map().slice_of_log(log));
        let seat = context.choose(u64::from(self.me.0) + u64::from(log.0));
        let last_took = std::mem::take(&mut self.last_log_read);
        let reading = LogReading::new(&context, seat, log, entries, last_took);
        self.start(Lane::Log, Lot::of_log(log), Operation::ReadLog(reading));
    }

    pub fn sealed_end(&self, log: Incarnation) -> Option<LogIndex> {
        self.seals.get(&log)?.end
    }

    /// [`StorageCommand::DeleteLog`] for any number of logs at once.
    pub fn delete_logs(&mut self, logs: &RangeSet) {
        if self.map().cluster.is_none() {
            self.waiting_deletions.merge(logs);
        } else if !logs.is_empty() && !self.is_fenced {
            self.broadcast(Lane::Log, Request::DeleteLogs { logs: logs.clone() }, None);
        }
    }

    /// Starts what has waited for the first map.
    pub(super) fn resume(&mut self, now: Moment) {
        let deletions = std::mem::take(&mut self.waiting_deletions);
        self.delete_logs(&deletions);
        for command in std::mem::take(&mut self.waiting) {
            self.handle_command(now, command);
        }
    }

    pub(super) fn conclude(&mut self, conclusion: Conclusion) {
        match conclusion {
            Conclusion::Silent => {}
            Conclusion::Event(event) => self.events.push_back(event),
            Conclusion::Confirmed { by } => {
                self.slow_to_confirm = by.others();
                self.events.push_back(StorageEvent::Confirmed);
            }
            Conclusion::Settled { log, end } => {
                let notice = Notice::operation(Request::Settle { log, end });
                self.start(Lane::Log, Lot::of_log(log), notice);
                self.update_seal(log, |seal| seal.end = Some(end));
            }
        }
    }

    fn send_to_own_log(&mut self, request: Request) {
        let slice = self.own_slice();
        for seat in 0..self.map().placements(Lane::Log)[slice].seats.len() {
            let store = self.map().placements(Lane::Log)[slice].seats[seat].store;
            self.push(Lane::Log, store, OWN_LOG, request.clone());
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

    fn seal(&mut self, now: Moment, log: Incarnation) {
        assert_ne!(log, self.me, "a node does not seal its own log");
        let is_first = !self.seals.contains_key(&log);
        self.seals.entry(log).or_default().unanswered_commands += 1;
        if is_first {
            self.fenced.insert(log.0.into());
            let context = self.context(now, Lane::Log, self.map().slice_of_log(log));
            let sealing = Box::new(Sealing::new(&context, self.me, log, 1));
            self.start(Lane::Log, Lot::of_log(log), Operation::Seal(sealing));
            self.broadcast(Lane::Page, Request::Fence, Some(log));
        }
        self.update_seal(log, |_| {});
    }

    pub(super) fn update_seal(&mut self, log: Incarnation, update: impl FnOnce(&mut Seal)) {
        let seal = self.seals.get_mut(&log).expect("a seal is never forgotten");
        update(seal);
        if seal.end.is_some() && seal.are_pages_fenced {
            let count = std::mem::take(&mut seal.unanswered_commands);
            self.events.extend(std::iter::repeat_n(StorageEvent::Sealed { log }, count));
        }
    }
}
