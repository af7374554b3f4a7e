//! A section of the page index: where the pieces of up to 1,024 pages lie.
//!
//! They are pages that one node made in a row for one tree. So those that are still being written
//! share few sections, and those of old history share the rest. A section is saved as a *table*, a
//! payload like any other, and is in memory only while it is in use.
//!
//! A large section with few changes is saved as a *patch*: a further table that lists only those.
//! So the cost of saving follows the writes, and not the number of pages that they are spread over.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidepool_base::storage::PageVersion;
use tidepool_base::{Incarnation, PageId, TreeId};
use tidepool_store_client::protocol::PageCopy;

use crate::journal::{Journal, Location};
use crate::record::{Former, Record, Tally};

/// Each is a read when the section is loaded.
const MAX_PATCHES: usize = 32;
/// About what a table takes for each page and each piece.
const TABLE_BYTES_PER_ITEM: usize = 8;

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

    pub fn as_former(&self) -> Former {
        Former { version: self.version, is_lost: self.pieces.is_empty() }
    }
}

fn digest(id: PageId, Former { version, is_lost }: Former) -> u64 {
    let fold = |hash, number| PageId { tree: TreeId(hash), number }.stable_hash();
    let epoch = u64::from(version.epoch.0) << 1 | u64::from(is_lost);
    fold(fold(id.stable_hash(), epoch), version.counter)
}

/// What one record does to a page. `at` is the record's payload.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Change {
    Piece { base: Option<PageVersion>, version: PageVersion, at: Location },
    Lost { version: PageVersion },
    Rewritten { first: Location, last: Location, at: Location },
    LossLowered { remains: Option<PageVersion> },
}

impl Change {
    pub fn of(record: &Record, at: Location) -> Option<(PageId, Change)> {
        match *record {
            Record::Piece { page, base, version, .. } => {
                Some((page, Change::Piece { base, version, at }))
            }
            Record::PageLost { page, version, .. } => Some((page, Change::Lost { version })),
            Record::Rewritten { page, first, last } => {
                Some((page, Change::Rewritten { first, last, at }))
            }
            Record::LossLowered { page, remains, .. } => {
                Some((page, Change::LossLowered { remains }))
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
            Change::LossLowered { remains } if page.pieces.is_empty() => {
                page.version = remains.unwrap_or_default();
            }
            _ => return false,
        }
        true
    }
}

/// The arithmetic wraps, since a replay may meet a change before the tally that it builds on.
impl Tally {
    fn add(&mut self, id: PageId, page: Former) {
        self.digest ^= digest(id, page);
        self.pages = self.pages.wrapping_add(1);
        self.lost_pages = self.lost_pages.wrapping_add(page.is_lost.into());
    }

    fn remove(&mut self, id: PageId, page: Former) {
        self.digest ^= digest(id, page);
        self.pages = self.pages.wrapping_sub(1);
        self.lost_pages = self.lost_pages.wrapping_sub(page.is_lost.into());
    }

    /// Takes the record's word for what the page was.
    fn follow(&mut self, record: &Record) {
        let lost_at = |version| Former { version, is_lost: true };
        let (id, before, after) = match *record {
            Record::Piece { page, base, version, replaces } => {
                let base = base.map(|version| Former { version, is_lost: false });
                (page, base.or(replaces), Some(Former { version, is_lost: false }))
            }
            Record::PageLost { page, version, replaces } => {
                (page, replaces, Some(lost_at(version)))
            }
            Record::LossLowered { page, lost, remains } => {
                (page, Some(lost_at(lost)), remains.map(lost_at))
            }
            _ => return,
        };
        before.into_iter().for_each(|before| self.remove(id, before));
        after.into_iter().for_each(|after| self.add(id, after));
    }
}

/// A page's number as a small one, for tables.
fn offset_of(number: u64, first: PageId) -> u64 {
    (number - first.number).rotate_right(Incarnation::BITS)
}

fn page_at(offset: u64, first: PageId) -> PageId {
    PageId { number: first.number | offset.rotate_left(Incarnation::BITS), ..first }
}

pub(super) struct Section {
    pub tally: Tally,
    /// A whole one, and then its patches.
    pub tables: SmallVec<[Location; 1]>,
    /// By number. `None` while it is only on disk.
    pub pages: Option<FxHashMap<u64, Page>>,
    /// Of the pages in memory.
    pieces: usize,
    /// The changes since the last table, as a patch has them.
    patch: Vec<u8>,
    /// A patch would not do, or would not be worth it.
    pub needs_whole_table: bool,
    /// The journal takes its tables and its pieces for live.
    pub is_counted: bool,
    /// It is known to hold no page that was dropped or has moved away.
    pub is_purged: bool,
    pub is_referenced: bool,
    /// Its digest for each of the map's `page_groups`, if there are several, once it has been opened.
    pub group_digests: Box<[u64]>,
}

impl Section {
    /// One that is not in memory, and is empty unless it has tables.
    pub fn stored(tally: Tally, tables: impl IntoIterator<Item = Location>) -> Section {
        let tables: SmallVec<_> = tables.into_iter().collect();
        Section {
            tally,
            needs_whole_table: tables.is_empty(),
            tables,
            pages: None,
            pieces: 0,
            patch: Vec::new(),
            is_counted: false,
            is_purged: false,
            is_referenced: false,
            group_digests: Box::default(),
        }
    }

    /// Whether it differs from its tables.
    pub fn is_dirty(&self) -> bool {
        self.needs_whole_table || !self.patch.is_empty()
    }

    /// An estimate, for tables and lists that are two thirds full.
    pub fn memory_bytes(&self) -> usize {
        let Some(pages) = self.pages.as_ref().map(FxHashMap::len) else { return 0 };
        let bytes = pages * size_of::<(u64, Page)>()
            + self.pieces.saturating_sub(pages) * size_of::<Location>();
        bytes * 3 / 2
    }

    /// For a boot: puts off the change until the section is loaded.
    pub fn replay(&mut self, first: PageId, record: &Record, id: PageId, change: Change) {
        self.tally.follow(record);
        self.add_to_patch(first, id, change);
    }

    /// Brings it into memory. Returns false, and leaves it empty, if a table is unreadable.
    pub fn load(&mut self, journal: &mut Journal, first: PageId) -> bool {
        self.clear();
        let is_intact = self.read_tables(journal, first).is_some();
        if !is_intact {
            self.clear();
            (self.tables, self.patch, self.needs_whole_table) = (SmallVec::new(), Vec::new(), true);
        }
        is_intact
    }

    pub fn save(&mut self, journal: &mut Journal, first: PageId) {
        assert!(self.is_counted, "the old tables are released");
        let patches = self.tables.iter().skip(1).map(|table| table.size_bytes());
        let is_patch = !self.needs_whole_table
            && patches.len() < MAX_PATCHES
            && patches.sum::<usize>() + self.patch.len() < self.table_bytes();
        let mut bytes = std::mem::take(&mut self.patch);
        if !is_patch {
            let pages = self.pages.as_ref().expect("a section is saved from memory").iter();
            let entries: Vec<_> = pages.map(|(&it, page)| (offset_of(it, first), page)).collect();
            bytes.clear();
            bytes = postcard::to_extend(&entries, bytes).expect("memory is writable");
            std::mem::take(&mut self.tables).into_iter().for_each(|old| journal.release(old));
        }
        let (tally, earlier) = (self.tally, self.tables.to_vec());
        let record = Record::Table { section: first, tally, earlier };
        self.tables.push(journal.append(&record, &[&bytes]));
        self.needs_whole_table = false;
    }

    /// The one way in which a page changes. Returns whether the change fits.
    pub fn change(
        &mut self,
        first: PageId,
        id: PageId,
        change: Change,
        release: impl FnMut(Location),
    ) -> bool {
        if self.needs_whole_table || self.patch.len() >= self.table_bytes() {
            (self.needs_whole_table, self.patch) = (true, Vec::new());
        } else {
            self.add_to_patch(first, id, change);
        }
        self.apply(id, change, release)
    }

    /// Tells the journal what is in use. A page with a piece in no segment is lost. That takes a
    /// disk which has forgotten something, unless the page is about to be purged.
    pub fn count(&mut self, journal: &mut Journal, first: PageId) {
        for (&number, page) in self.pages.as_mut().expect("a section is counted in memory") {
            if !page.pieces.iter().all(|piece| journal.covers(*piece)) {
                self.tally.remove(PageId { number, ..first }, page.as_former());
                self.pieces -= std::mem::take(&mut page.pieces).len();
                self.tally.add(PageId { number, ..first }, page.as_former());
                self.needs_whole_table = true;
            }
            page.pieces.iter().for_each(|piece| journal.count(*piece));
        }
        self.tables.iter().for_each(|table| journal.count(*table));
        self.is_counted = true;
    }

    pub fn purge(&mut self, journal: &mut Journal, tree: TreeId, keeps: impl Fn(PageId) -> bool) {
        let pages = self.pages.as_mut().expect("a section is purged in memory");
        for (number, page) in pages.extract_if(|&number, _| !keeps(PageId { tree, number })) {
            self.tally.remove(PageId { tree, number }, page.as_former());
            self.pieces -= page.pieces.len();
            page.pieces.into_iter().for_each(|piece| journal.release(piece));
            self.needs_whole_table = true;
        }
        pages.shrink_to(2 * pages.len());
        self.is_purged = true;
    }

    pub fn digest_by_group(
        &mut self,
        tree: TreeId,
        groups: usize,
        group_of: impl Fn(PageId) -> usize,
    ) {
        self.group_digests = vec![0; groups].into();
        for (&number, page) in self.pages.as_ref().expect("a section is digested in memory") {
            let id = PageId { tree, number };
            self.group_digests[group_of(id)] ^= digest(id, page.as_former());
        }
    }

    fn table_bytes(&self) -> usize {
        (self.tally.pages as usize + self.pieces) * TABLE_BYTES_PER_ITEM
    }

    fn clear(&mut self) {
        (self.pages, self.tally, self.pieces) = (Some(FxHashMap::default()), Tally::default(), 0);
    }

    fn add_to_patch(&mut self, first: PageId, id: PageId, change: Change) {
        postcard::to_io(&(offset_of(id.number, first), change), &mut self.patch)
            .expect("memory is writable");
    }

    fn read_tables(&mut self, journal: &mut Journal, first: PageId) -> Option<()> {
        let tables = self.tables.clone();
        tables.iter().all(|table| journal.covers(*table)).then_some(())?;
        if let Some((whole, patches)) = tables.split_first() {
            patches.iter().for_each(|patch| journal.expect(*patch));
            let entries: Vec<(u64, Page)> = postcard::from_bytes(journal.read(*whole)?).ok()?;
            let entries = entries.into_iter().map(|(at, page)| (page_at(at, first).number, page));
            let pages = self.pages.insert(entries.collect());
            for (&number, page) in pages.iter() {
                self.tally.add(PageId { number, ..first }, page.as_former());
                self.pieces += page.pieces.len();
            }
            for patch in patches {
                self.apply_patch(first, journal.read(*patch)?)?;
            }
        }
        let replayed = std::mem::take(&mut self.patch);
        self.apply_patch(first, &replayed)?;
        self.patch = replayed;
        Some(())
    }

    fn apply_patch(&mut self, first: PageId, mut patch: &[u8]) -> Option<()> {
        while !patch.is_empty() {
            let ((offset, change), rest) = postcard::take_from_bytes(patch).ok()?;
            self.apply(page_at(offset, first), change, |_| {});
            patch = rest;
        }
        Some(())
    }

    fn apply(&mut self, id: PageId, change: Change, release: impl FnMut(Location)) -> bool {
        let pages = self.pages.as_mut().expect("a section is changed in memory");
        let may_create = matches!(change, Change::Piece { base: None, .. } | Change::Lost { .. });
        let page = match pages.get_mut(&id.number) {
            Some(page) => {
                self.tally.remove(id, page.as_former());
                self.pieces -= page.pieces.len();
                page
            }
            None if may_create => pages
                .entry(id.number)
                .or_insert(Page { version: PageVersion::default(), pieces: SmallVec::new() }),
            None => return false,
        };
        let fits = change.apply(page, release);
        if fits && matches!(change, Change::LossLowered { remains: None }) {
            pages.remove(&id.number);
        } else {
            self.tally.add(id, page.as_former());
            self.pieces += page.pieces.len();
        }
        fits
    }
}
