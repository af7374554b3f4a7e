//! A section of the page index: where the pieces of up to 1,024 pages lie.
//!
//! They are pages that one node made in a row for one tree. So those that are still being written
//! share few sections, and those of old history share the rest. A section is saved as a *table*, a
//! payload like any other, and is in memory only while it is in use.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidepool_base::storage::PageVersion;
use tidepool_base::{Incarnation, PageId, TreeId};
use tidepool_store_client::protocol::PageCopy;

use crate::journal::{Journal, Location};
use crate::record::{Record, Tally};

#[derive(Serialize, Deserialize)]
pub(super) struct Page {
    pub version: PageVersion,
    /// Empty if the page is lost.
    pub pieces: SmallVec<[Location; 1]>,
}

impl Page {
    pub fn summary(&self) -> PageCopy {
        match self.pieces.is_empty() {
            true => PageCopy::Lost(self.version),
            false => PageCopy::Held(self.version),
        }
    }

    fn digest(&self, id: PageId) -> u64 {
        let fold = |hash, number| PageId { tree: TreeId(hash), number }.stable_hash();
        let epoch = u64::from(self.version.epoch.0) << 1 | u64::from(self.pieces.is_empty());
        fold(fold(id.stable_hash(), epoch), self.version.counter)
    }
}

/// What one record does to a page. `at` is the record's payload.
#[derive(Clone, Copy)]
pub(super) enum Change {
    Piece { base: Option<PageVersion>, version: PageVersion, at: Location },
    Lost { version: PageVersion },
    Rewritten { first: Location, last: Location, at: Location },
}

impl Change {
    pub fn of(record: &Record, at: Location) -> Option<(PageId, Change)> {
        match *record {
            Record::Piece { page, base, version } => {
                Some((page, Change::Piece { base, version, at }))
            }
            Record::PageLost { page, version } => Some((page, Change::Lost { version })),
            Record::Rewritten { page, first, last } => {
                Some((page, Change::Rewritten { first, last, at }))
            }
            _ => None,
        }
    }

    /// Returns whether it fits. In a replay it may not, if a batch before it was damaged.
    fn apply(self, page: &mut Page, release: impl FnMut(Location)) -> bool {
        match self {
            Change::Piece { base: None, version, at } if page.version <= version => {
                std::mem::take(&mut page.pieces).into_iter().for_each(release);
                page.pieces.push(at);
                page.version = version;
            }
            Change::Piece { base: Some(base), version, at }
                if page.summary() == PageCopy::Held(base) && base < version =>
            {
                page.pieces.push(at);
                page.version = version;
            }
            Change::Lost { version } if page.version <= version => {
                std::mem::take(&mut page.pieces).into_iter().for_each(release);
                page.version = version;
            }
            Change::Rewritten { first, last, at } => {
                let position = |wanted| page.pieces.iter().position(|each| *each == wanted);
                let run = position(first).zip(position(last));
                let Some((first, last)) = run.filter(|(first, last)| first <= last) else {
                    return false;
                };
                page.pieces.drain(first..=last).for_each(release);
                page.pieces.insert(first, at);
            }
            _ => return false,
        }
        true
    }
}

impl Tally {
    fn add(&mut self, id: PageId, page: &Page) {
        self.digest ^= page.digest(id);
        self.pages += 1;
        self.lost_pages += u32::from(page.pieces.is_empty());
        self.pieces += page.pieces.len() as u32;
    }

    fn remove(&mut self, id: PageId, page: &Page) {
        self.digest ^= page.digest(id);
        self.pages -= 1;
        self.lost_pages -= u32::from(page.pieces.is_empty());
        self.pieces -= page.pieces.len() as u32;
    }
}

pub(super) struct Section {
    pub tally: Tally,
    pub table: Option<Location>,
    /// By number. `None` while it is only on disk.
    pub pages: Option<FxHashMap<u64, Page>>,
    /// It differs from its table.
    pub is_dirty: bool,
    /// The journal takes its table and its pieces for live.
    pub is_counted: bool,
    /// It is known to hold no page that was dropped or has moved away.
    pub is_purged: bool,
    pub is_referenced: bool,
}

impl Section {
    /// One that is not in memory, and is empty unless it has a table.
    pub fn stored(tally: Tally, table: Option<Location>) -> Section {
        Section {
            tally,
            table,
            pages: None,
            is_dirty: table.is_none(),
            is_counted: false,
            is_purged: false,
            is_referenced: false,
        }
    }

    /// An estimate, for tables and lists that are two thirds full.
    pub fn memory_bytes(&self) -> usize {
        let Tally { pages, pieces, .. } = self.tally;
        let bytes = pages as usize * size_of::<(u64, Page)>()
            + pieces.saturating_sub(pages) as usize * size_of::<Location>();
        if self.pages.is_some() { bytes * 3 / 2 } else { 0 }
    }

    /// Brings it into memory. Returns false, and leaves it empty, if its table is unreadable.
    pub fn load(&mut self, journal: &mut Journal, first: PageId) -> bool {
        let entries = match self.table {
            None => Some(Vec::new()),
            Some(table) if !journal.covers(table) => None,
            Some(table) => (journal.read(table))
                .and_then(|bytes| postcard::from_bytes::<Vec<(u64, Page)>>(bytes).ok()),
        };
        let is_intact = entries.is_some();
        let number = |(offset, page): (u64, Page)| {
            (first.number | offset.rotate_left(Incarnation::BITS), page)
        };
        let pages: FxHashMap<u64, Page> =
            entries.unwrap_or_default().into_iter().map(number).collect();
        self.tally = Tally::default();
        pages.iter().for_each(|(&number, page)| self.tally.add(PageId { number, ..first }, page));
        self.pages = Some(pages);
        if !is_intact {
            (self.table, self.is_dirty) = (None, true);
        }
        is_intact
    }

    pub fn save(&mut self, journal: &mut Journal, first: PageId) {
        assert!(self.is_counted, "the old table is released");
        let pages = self.pages.as_ref().expect("a section is saved from memory");
        let entry = |(number, page): (&u64, _)| {
            ((number - first.number).rotate_right(Incarnation::BITS), page)
        };
        let entries: Vec<(u64, &Page)> = pages.iter().map(entry).collect();
        let room = Vec::with_capacity(self.memory_bytes() / 2);
        let bytes = postcard::to_extend(&entries, room).expect("memory is writable");
        let table = journal.append(&Record::Table { section: first, tally: self.tally }, &[&bytes]);
        self.table.replace(table).into_iter().for_each(|old| journal.release(old));
        self.is_dirty = false;
    }

    /// The one way in which a page changes. Returns whether the change fits.
    pub fn apply(&mut self, id: PageId, change: Change, release: impl FnMut(Location)) -> bool {
        let pages = self.pages.as_mut().expect("a section is changed in memory");
        let may_create = matches!(change, Change::Piece { base: None, .. } | Change::Lost { .. });
        let page = match pages.get_mut(&id.number) {
            Some(page) => {
                self.tally.remove(id, page);
                page
            }
            None if may_create => pages
                .entry(id.number)
                .or_insert(Page { version: PageVersion::default(), pieces: SmallVec::new() }),
            None => return false,
        };
        let fits = change.apply(page, release);
        self.tally.add(id, page);
        self.is_dirty = true;
        fits
    }

    /// Tells the journal what is in use. A page with a piece in no segment is lost. That takes a
    /// disk which has forgotten something, unless the page is about to be purged.
    pub fn count(&mut self, journal: &mut Journal, first: PageId) {
        for (&number, page) in self.pages.as_mut().expect("a section is counted in memory") {
            if !page.pieces.iter().all(|piece| journal.covers(*piece)) {
                self.tally.remove(PageId { number, ..first }, page);
                page.pieces.clear();
                self.tally.add(PageId { number, ..first }, page);
                self.is_dirty = true;
            }
            page.pieces.iter().for_each(|piece| journal.count(*piece));
        }
        self.table.into_iter().for_each(|table| journal.count(table));
        self.is_counted = true;
    }

    pub fn purge(&mut self, journal: &mut Journal, tree: TreeId, keeps: impl Fn(PageId) -> bool) {
        let pages = self.pages.as_mut().expect("a section is purged in memory");
        for (number, page) in pages.extract_if(|&number, _| !keeps(PageId { tree, number })) {
            self.tally.remove(PageId { tree, number }, &page);
            page.pieces.into_iter().for_each(|piece| journal.release(piece));
            self.is_dirty = true;
        }
        pages.shrink_to(2 * pages.len());
        self.is_purged = true;
    }
}
