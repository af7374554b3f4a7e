//! Logs and pages as a quorum makes them appear.
//!
//! A write first reaches one store, and later a second. If its writer dies or is fenced in
//! between, it lingers as a *ghost*, which any later read may find, or miss. The second store may
//! have missed the seal, and then takes the write, unless a read has told it of the fence.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tidepool_base::storage::{
    LogIndex, PageVersion, PageWrite, StorageCommand, StorageEvent, StoredPage,
};
use tidepool_base::{Incarnation, PageId, TreeId};

use super::{Answer, Caller, IdealEvent, route_from};
use crate::world::{Event, World};

#[derive(Default)]
pub struct Storage {
    logs: BTreeMap<Incarnation, Log>,
    pages: FxHashMap<PageId, Page>,
    dropped: BTreeSet<TreeId>,
    /// Pairs of a reader, and a writer that its reads fence.
    fences: BTreeSet<(Incarnation, Incarnation)>,
    /// While set, the stores renew leases but finish no reads or writes.
    pub stalled: bool,
    /// Its reads wait.
    pub lost: Option<PageId>,
}

#[derive(Default)]
struct Log {
    /// With whether a quorum has the entry.
    entries: BTreeMap<LogIndex, (Bytes, bool)>,
    durable_end: LogIndex,
    trimmed_before: LogIndex,
    sealed: bool,
}

#[derive(Default)]
struct Page {
    settled: Option<Image>,
    /// Newer than `settled`.
    ghosts: Vec<Image>,
    readers: BTreeSet<Incarnation>,
}

#[derive(Clone)]
struct Image {
    version: PageVersion,
    bytes: Bytes,
    deltas: u32,
}

#[derive(Debug)]
pub enum Step {
    Arrive(StorageCommand),
    SyncEntry(LogIndex),
    SyncPage(PageId, PageVersion),
}

impl Page {
    fn settle(&mut self, version: PageVersion) {
        if let Some(ghost) = self.ghosts.iter().find(|ghost| ghost.version == version) {
            self.settled = Some(ghost.clone());
            self.ghosts.retain(|ghost| ghost.version > version);
        }
    }

    fn images(&self) -> impl Iterator<Item = &Image> {
        self.settled.iter().chain(&self.ghosts)
    }
}

impl Storage {
    /// A log with entries that were neither trimmed nor deleted.
    pub fn any_log_in_use(&self) -> Option<Incarnation> {
        let mut logs = self.logs.iter();
        logs.find(|(_, log)| log.trimmed_before < log.durable_end).map(|(&name, _)| name)
    }

    fn is_sealed(&self, log: Incarnation) -> bool {
        self.logs.get(&log).is_some_and(|log| log.sealed)
    }

    fn refuses(&self, writer: Incarnation, step: &Step) -> bool {
        let has_fenced = |&reader: &Incarnation| self.fences.contains(&(reader, writer));
        match step {
            Step::SyncPage(page, _) => self.pages[page].readers.iter().any(has_fenced),
            _ => self.is_sealed(writer),
        }
    }
}

impl World {
    pub fn send_to_ideal_storage(&mut self, caller: Caller, command: StorageCommand) {
        if let StorageCommand::Seal { log: writer } | StorageCommand::Fence { writer } = command {
            self.ideal_storage.fences.insert((caller.incarnation, writer));
        }
        let delay = self.network.delay(route_from(caller.process));
        self.timeline
            .after(delay, Event::Ideal(IdealEvent::Storage(caller, Step::Arrive(command))));
    }

    pub(super) fn step_storage(&mut self, caller: Caller, step: Step) {
        let lost_percent = if matches!(step, Step::Arrive(_)) { 20 } else { 70 };
        if !self.is_running(caller) && self.random.percent(lost_percent) {
            return;
        }
        let is_lost = matches!(step, Step::Arrive(StorageCommand::ReadPage { page }) if self.ideal_storage.lost == Some(page));
        if self.ideal_storage.stalled || is_lost || self.network.is_cut(route_from(caller.process))
        {
            return self.retry_later(IdealEvent::Storage(caller, step));
        }
        let event = if self.ideal_storage.refuses(caller.incarnation, &step) {
            Some(StorageEvent::Fenced)
        } else {
            match step {
                Step::Arrive(command) => self.execute(caller, command),
                Step::SyncEntry(index) => self.sync_entry(caller.incarnation, index),
                Step::SyncPage(page, version) => {
                    // Now, since the writer will seldom live to hear it.
                    self.judge(self.check_late_write(caller.incarnation, page));
                    Some(self.sync_page(page, version))
                }
            }
        };
        if let Some(event) = event {
            self.answer(caller, Answer::Storage(event));
        }
    }

    fn execute(&mut self, caller: Caller, command: StorageCommand) -> Option<StorageEvent> {
        let own = caller.incarnation;
        match command {
            StorageCommand::Append { index, entry } => {
                self.ideal_log(own).entries.insert(index, (entry, false));
                self.sync_later(caller, Step::SyncEntry(index));
            }
            StorageCommand::Trim { before } => {
                let log = self.ideal_log(own);
                log.trimmed_before = log.trimmed_before.max(before);
            }
            StorageCommand::Seal { log } => {
                self.seal(log);
                return Some(StorageEvent::Sealed { log });
            }
            StorageCommand::Confirm => return Some(StorageEvent::Confirmed),
            StorageCommand::SetAside { .. } => {
                return Some(StorageEvent::SetAside { is_granted: true });
            }
            StorageCommand::Fence { .. } | StorageCommand::Hasten { .. } => {}
            StorageCommand::ReadLog { log, from } => return Some(self.read_log(log, from)),
            StorageCommand::DeleteLog { log } => self.delete_ideal_log(log),
            StorageCommand::ReadPage { page } => {
                self.ideal_storage.pages.entry(page).or_default().readers.insert(own);
                return Some(StorageEvent::PageRead { page, stored: self.read_page(page) });
            }
            StorageCommand::WritePage { page, version, write } => {
                return self.write_page(caller, page, version, write);
            }
            StorageCommand::DropTree { tree } => drop(self.ideal_storage.dropped.insert(tree)),
        }
        None
    }

    pub(super) fn delete_ideal_log(&mut self, log: Incarnation) {
        let log = self.ideal_log(log);
        log.trimmed_before = log.durable_end;
    }

    fn ideal_log(&mut self, log: Incarnation) -> &mut Log {
        self.ideal_storage.logs.entry(log).or_default()
    }

    fn sync_later(&mut self, caller: Caller, step: Step) {
        let delay = self.shape.disk.draw(&mut self.random);
        self.timeline.after(delay, Event::Ideal(IdealEvent::Storage(caller, step)));
    }

    fn sync_entry(&mut self, own: Incarnation, index: LogIndex) -> Option<StorageEvent> {
        let log = self.ideal_log(own);
        log.entries.get_mut(&index).expect("it arrived before").1 = true;
        let synced = |index: &LogIndex| log.entries.get(index).is_some_and(|entry| entry.1);
        let end = (log.durable_end..).take_while(synced).last()? + 1;
        log.durable_end = end;
        let now = self.timeline.stamp();
        self.history.log(own).mark_durable(now, end);
        Some(StorageEvent::Durable { end })
    }

    /// Entries that only one store has may fall on either side of the end.
    fn seal(&mut self, sealed: Incarnation) {
        let log = self.ideal_storage.logs.entry(sealed).or_default();
        if !std::mem::replace(&mut log.sealed, true) {
            while log.entries.contains_key(&log.durable_end) && self.random.percent(60) {
                log.durable_end += 1;
            }
            self.history.log(sealed).mark_durable(self.timeline.stamp(), log.durable_end);
        }
    }

    fn read_log(&mut self, read: Incarnation, from: LogIndex) -> StorageEvent {
        let most = self.random.scaled(1..=500) as LogIndex;
        let log = self.ideal_log(read);
        assert!(log.sealed, "log {read} was read before it was sealed");
        let start = from.max(log.trimmed_before).min(log.durable_end);
        let end = log.durable_end.min(start + most);
        let entries = log.entries.range(start..end).map(|(_, entry)| entry.0.clone()).collect();
        StorageEvent::LogRead { log: read, entries, next: (end < log.durable_end).then_some(end) }
    }

    fn read_page(&mut self, id: PageId) -> StoredPage {
        if self.ideal_storage.dropped.contains(&id.tree) {
            return StoredPage::Dropped;
        }
        let page = self.ideal_storage.pages.entry(id).or_default();
        if let Some(ghost) = self.random.pick_any(&page.ghosts)
            && self.random.percent(50)
        {
            page.settle(ghost.version);
        }
        match page.settled.clone() {
            Some(Image { version, bytes, deltas }) => {
                StoredPage::Present { version, bytes, deltas }
            }
            None => StoredPage::Absent,
        }
    }

    fn write_page(
        &mut self,
        caller: Caller,
        id: PageId,
        version: PageVersion,
        write: PageWrite,
    ) -> Option<StorageEvent> {
        let is_current = self.is_running(caller) && self.membership.has(caller.incarnation);
        let page = self.ideal_storage.pages.entry(id).or_default();
        assert!(
            page.images().all(|image| image.version != version),
            "page {id} was written twice as {version:?}"
        );
        if page.settled.as_ref().is_some_and(|settled| settled.version > version) {
            assert!(
                !is_current,
                "node {} wrote page {id} as {version:?}, too old",
                caller.incarnation
            );
            return None;
        }
        let image = match write {
            PageWrite::Image(bytes) => Image { version, bytes, deltas: 0 },
            PageWrite::Delta { base, bytes } => {
                let Some(base) = page.images().find(|image| image.version == base) else {
                    return Some(StorageEvent::PageNeedsImage { page: id });
                };
                let bytes = [&base.bytes[..], &bytes].concat().into();
                Image { version, bytes, deltas: base.deltas + 1 }
            }
        };
        // Only the store that it reached first had the delta's base.
        let stranded = image.deltas > 0 && self.random.percent(3);
        page.ghosts.push(image);
        if stranded {
            return Some(StorageEvent::PageNeedsImage { page: id });
        }
        self.sync_later(caller, Step::SyncPage(id, version));
        None
    }

    fn sync_page(&mut self, page: PageId, version: PageVersion) -> StorageEvent {
        self.ideal_storage.pages.entry(page).or_default().settle(version);
        StorageEvent::PageWritten { page }
    }
}
