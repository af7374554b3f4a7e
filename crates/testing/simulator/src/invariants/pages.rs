//! What the stores have promised of each page, as the nodes heard it. No read may go back on it.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tidepool_base::storage::{PageVersion, PageWrite, StorageCommand, StorageEvent, StoredPage};
use tidepool_base::{Change, Incarnation, PageId, Timestamp};
use tidepool_btree::{FIRST_LEAF, Leaf, Page, Position, ROOT};
use tidepool_txn::RowKey;

use super::intents::{Outcomes, intent_of};
use crate::check::{Verdict, require};
use crate::time::Time;

#[derive(Default)]
pub struct StoredPages {
    /// Those that have been appended.
    pub(super) outcomes: Outcomes,
    promised: FxHashMap<PageId, (PageVersion, Bytes)>,
    /// The newest that a writer was told of. A version that was only found may be the lower of two
    /// ghosts, and so must not be relied on until it has been written again.
    acknowledged: FxHashMap<PageId, Bytes>,
    /// Retirements that were begun, and are not known to have reached a quorum or been outranked.
    in_doubt: FxHashMap<PageId, PageVersion>,
    /// When the last read of each page began, whose it was, and what it found.
    last_read: FxHashMap<PageId, (Time, Incarnation, Option<PageVersion>)>,
    /// With when each read began, and what had been promised by then.
    reading: FxHashMap<(Incarnation, PageId), (Time, Option<PageVersion>)>,
    writing: FxHashMap<(Incarnation, PageId), (Time, PageVersion, PageWrite)>,
}

impl StoredPages {
    pub(super) fn observe_command(
        &mut self,
        now: Time,
        node: Incarnation,
        command: &StorageCommand,
    ) {
        match command {
            StorageCommand::ReadPage { page } => {
                let least = self.promised.get(page).map(|promised| promised.0);
                self.reading.insert((node, *page), (now, least));
            }
            StorageCommand::WritePage { page, version, write } => {
                if let PageWrite::Image(bytes) = write
                    && Page::is_cut_image(bytes)
                    && Page::from_stored(bytes).is_ok_and(|page| page.retired().is_some())
                    && self.promised.get(page).is_none_or(|promised| promised.0 < *version)
                    // Every version that can outrank an acknowledged retirement is retired too.
                    && !self.is_retired(*page)
                {
                    let highest = self.in_doubt.entry(*page).or_default();
                    *highest = (*version).max(*highest);
                }
                let previous = self.writing.insert((node, *page), (now, *version, write.clone()));
                assert!(previous.is_none(), "node {node} has two writes of page {page} in flight");
            }
            _ => {}
        }
    }

    pub(super) fn observe_event(
        &mut self,
        now: Time,
        node: Incarnation,
        event: &StorageEvent,
    ) -> Verdict {
        match event {
            StorageEvent::PageRead { page, stored } => {
                let (began, least) =
                    self.reading.remove(&(node, *page)).expect("the page was being read");
                match stored {
                    StoredPage::Present { version, bytes, .. } => {
                        require!(
                            Some(*version) >= least,
                            "stale page",
                            now,
                            "page {page} was {least:?}, and is {version:?}"
                        );
                        let is_changed = self
                            .promised
                            .get(page)
                            .is_some_and(|it| it.0 == *version && it.1 != bytes);
                        require!(
                            !is_changed,
                            "stale page",
                            now,
                            "page {page} has two contents as {version:?}"
                        );
                        self.promise(*page, *version, bytes.clone());
                        self.last_read.insert(*page, (began, node, Some(*version)));
                    }
                    StoredPage::Absent => {
                        require!(
                            least.is_none(),
                            "stale page",
                            now,
                            "page {page} was {least:?}, and is absent"
                        );
                        self.last_read.insert(*page, (began, node, None));
                    }
                    StoredPage::Dropped => {}
                }
            }
            StorageEvent::PageWritten { page } => {
                let (_, version, write) =
                    self.writing.remove(&(node, *page)).expect("the page was being written");
                if self.in_doubt.get(page).is_some_and(|&ghost| ghost <= version) {
                    self.in_doubt.remove(page);
                }
                match write {
                    PageWrite::Image(bytes) => self.promise(*page, version, bytes),
                    PageWrite::Delta { base, bytes } => {
                        if let Some((_, before)) = self.promised.get(page).filter(|it| it.0 == base)
                        {
                            self.promise(*page, version, [&before[..], &bytes].concat().into());
                        }
                    }
                }
                if let Some((_, bytes)) = self.promised.get(page).filter(|it| it.0 == version) {
                    self.acknowledged.insert(*page, bytes.clone());
                }
            }
            StorageEvent::PageNeedsImage { page } => drop(self.writing.remove(&(node, *page))),
            _ => {}
        }
        Ok(())
    }

    pub fn is_writing(&self, node: Incarnation) -> bool {
        self.writing.keys().any(|&(writer, _)| writer == node)
    }

    pub(super) fn write_began(&self, node: Incarnation, page: PageId) -> Time {
        self.writing[&(node, page)].0
    }

    /// Who has read the page since `node` began to write it, and did not find that write.
    pub(super) fn reader_that_missed(
        &self,
        node: Incarnation,
        page: PageId,
    ) -> Option<Incarnation> {
        let (written, version, _) = self.writing[&(node, page)];
        let &(read, reader, found) = self.last_read.get(&page)?;
        (read > written && reader != node && found < Some(version)).then_some(reader)
    }

    fn promise(&mut self, page: PageId, version: PageVersion, bytes: Bytes) {
        if self.promised.get(&page).is_none_or(|promised| promised.0 < version) {
            self.promised.insert(page, (version, bytes));
        }
    }

    pub(super) fn is_in_doubt(&self, page: PageId) -> bool {
        self.in_doubt.contains_key(&page)
    }

    pub fn is_retired(&self, page: PageId) -> bool {
        let stored = self.acknowledged.get(&page).and_then(|bytes| Page::from_stored(bytes).ok());
        stored.is_some_and(|page| page.retired().is_some())
    }

    /// Whether a recovery from the stored pages alone would find this write.
    pub(super) fn have(&self, row: &RowKey, timestamp: Timestamp, change: &Change) -> bool {
        let Some(intent) = intent_of(change) else {
            return self.have_change(row, timestamp, |_| false);
        };
        let is_pending = |leaf: &Leaf| {
            leaf.intents()
                .at(&row.key)
                .iter()
                .any(|it| it.writer == intent.writer && it.timestamp >= timestamp)
        };
        match self.outcomes.of(&intent) {
            Some(Some(committed)) => self.have_change(row, committed, is_pending),
            Some(None) => true,
            None => self.have_change(row, timestamp, |leaf| {
                is_pending(leaf) || leaf.newest(&row.key).1 > timestamp
            }),
        }
    }

    fn have_change(
        &self,
        row: &RowKey,
        timestamp: Timestamp,
        or_else: impl Fn(&Leaf) -> bool,
    ) -> bool {
        let (mut number, position) = (ROOT, Position::At(&row.key));
        let mut is_on_chain = false;
        loop {
            let page = match self.acknowledged.get(&PageId { tree: row.tree, number }) {
                Some(bytes) => Page::from_stored(bytes).ok(),
                None => Page::initial(number),
            };
            let Some(mut page) = page else { return false };
            match page.retired() {
                // A leaf further left may have absorbed it.
                Some(_) if !is_on_chain => {
                    (number, is_on_chain) = (FIRST_LEAF, true);
                    continue;
                }
                Some(retired) if page.range.contains(&row.key) => {
                    let has_it = |rows: &Leaf| rows.newest(&row.key).1 >= timestamp;
                    return page.bequest().map_or(timestamp <= retired.forgotten, has_it);
                }
                _ => {}
            }
            number = match (page.step_right(position), page.inner()) {
                (Some(right), _) => right.page,
                (None, Some(inner)) => inner.link(inner.index_for(position)).1,
                // A leaf declines a write that it has already.
                (None, None) => {
                    let leaf = page.leaf_mut().expect("it is not an inner page");
                    return or_else(leaf) || !leaf.install(&row.key, timestamp, Change::Delete);
                }
            };
        }
    }
}
