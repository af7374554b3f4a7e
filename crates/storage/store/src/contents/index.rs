//! The index of pages: a map of sections, of which only those in use are in memory.
//!
//! An *inventory* goes over all sections, and gives each a record in the journal: a table if it has
//! changed, and else where its tables lie. A boot replays from where the last inventory began, and
//! loads no section. It then *reviews* them all in the background, to tell the journal what is in
//! use. No segment goes before that is done.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use tidepool_base::{PageId, TreeId};
use tidepool_store_client::{Lane, Slice};

use super::Holdings;
use super::section::{Change, Page, Section};
use crate::journal::{Journal, Location};
use crate::record::{Record, Tally};
use crate::tree_set::TreeSet;
use crate::{Config, FileId};

pub(super) const FIRST_PAGE: PageId = PageId { tree: TreeId(0), number: 0 };
/// How many pages one step of the review may look at.
const REVIEW_PAGES: u32 = 16 << 10;

pub(super) struct Index {
    section_mask: u64,
    budget_bytes: usize,
    /// Each under the first page that it spans. An empty one goes at the next review.
    sections: BTreeMap<PageId, Section>,
    ledger: Ledger,
    /// The sections during a replay, which needs no order and looks one up for each record.
    replayed: FxHashMap<PageId, Section>,
    review: Option<PageId>,
    wants_review: bool,
}

/// All that is shared between the sections.
struct Ledger {
    holdings: Holdings,
    dropped: TreeSet,
    pages: u64,
    lost_pages: u64,
    uncounted_sections: usize,
    /// The sections in memory, in the order in which they are considered for eviction.
    resident: VecDeque<PageId>,
    resident_bytes: usize,
    has_lost_table: bool,
    has_found_loss: bool,
}

impl Ledger {
    fn group_of(&self, id: PageId) -> usize {
        self.holdings.map.slice_of_page(id) % usize::from(self.holdings.map.page_groups)
    }

    fn enter(&mut self, section: &Section) {
        self.pages += u64::from(section.tally.pages);
        self.lost_pages += u64::from(section.tally.lost_pages);
        self.uncounted_sections += usize::from(!section.is_counted);
        self.resident_bytes += section.memory_bytes();
    }

    fn strike(&mut self, section: &Section) {
        self.pages -= u64::from(section.tally.pages);
        self.lost_pages -= u64::from(section.tally.lost_pages);
        self.uncounted_sections -= usize::from(!section.is_counted);
        self.resident_bytes -= section.memory_bytes();
    }

    fn load(&mut self, journal: &mut Journal, first: PageId, section: &mut Section) -> bool {
        self.resident.push_back(first);
        let is_intact = section.load(journal, first);
        self.has_lost_table |= !is_intact;
        is_intact
    }

    /// Makes the section fit for use.
    #[inline]
    fn open(&mut self, journal: &mut Journal, first: PageId, section: &mut Section) {
        section.is_referenced = section.pages.is_some();
        if section.pages.is_some() && section.is_counted && section.is_purged {
            return;
        }
        self.strike(section);
        let is_intact = section.pages.is_some() || self.load(journal, first, section);
        if !section.is_counted {
            section.count(journal, first);
        }
        let Ledger { holdings, dropped, .. } = &*self;
        let mut has_given_up_pages = false;
        if !section.is_purged {
            let (is_dropped, keeps_all) = (dropped.contains(first.tree), holdings.keeps_all());
            let keeps = |id| keeps_all || holdings.keeps(holdings.map.slice_of_page(id));
            let before = section.tally.pages;
            section.purge(journal, first.tree, |id| !is_dropped && keeps(id));
            has_given_up_pages = !is_dropped && section.tally.pages < before;
        }
        // The slice may come back, and a replay must not build its new pages on the old ones.
        if !is_intact || has_given_up_pages {
            section.save(journal, first);
        }
        if holdings.map.page_groups > 1 {
            section.digest_by_group(first.tree, holdings.map.page_groups.into(), |id| {
                self.group_of(id)
            });
        }
        self.has_found_loss |= section.tally.lost_pages > 0;
        self.enter(section);
    }

    fn unload(&mut self, section: &mut Section) {
        assert!(!section.is_dirty());
        self.resident_bytes -= section.memory_bytes();
        section.pages = None;
    }
}

impl Index {
    pub fn new(config: &Config) -> Index {
        Index {
            section_mask: config.section_mask,
            budget_bytes: config.index_bytes,
            sections: BTreeMap::new(),
            ledger: Ledger {
                holdings: Holdings::default(),
                dropped: TreeSet::default(),
                pages: 0,
                lost_pages: 0,
                uncounted_sections: 0,
                resident: VecDeque::new(),
                resident_bytes: 0,
                has_lost_table: false,
                has_found_loss: false,
            },
            replayed: FxHashMap::default(),
            review: None,
            wants_review: true,
        }
    }

    pub fn replay(&mut self, record: Record, location: Location) {
        let (first, section) = match record {
            Record::Table { section, tally, earlier } => {
                (section, Section::stored(tally, earlier.into_iter().chain([location])))
            }
            Record::TablesAt { section, tally, tables } => {
                (section, Section::stored(tally, tables))
            }
            Record::TreesDropped(trees) => {
                return trees.into_iter().for_each(|tree| _ = self.ledger.dropped.insert(tree));
            }
            Record::TreeRangesDropped(trees) => return drop(self.ledger.dropped.merge(&trees)),
            record => {
                let Some((id, change)) = Change::of(&record, location) else { return };
                let first = self.section_of(id);
                let section = self.replayed.entry(first).or_insert_with(empty_section);
                return section.replay(first, &record, id, change);
            }
        };
        self.replayed.insert(self.section_of(first), section);
    }

    pub fn finish_replay(&mut self) {
        let replayed = std::mem::take(&mut self.replayed).into_iter();
        let kept = replayed.filter(|(first, _)| !self.ledger.dropped.contains(first.tree));
        self.sections = kept.collect();
        self.sections.values().for_each(|section| self.ledger.enter(section));
    }

    pub fn slice_of(&self, id: PageId) -> Slice {
        self.ledger.holdings.map.slice_of_page(id)
    }

    pub fn hold(&mut self, holdings: Holdings) {
        let earlier = std::mem::replace(&mut self.ledger.holdings, holdings);
        let is_regrouped = earlier.map.page_groups != self.ledger.holdings.map.page_groups;
        if !is_regrouped && !self.ledger.holdings.lacks_some_of(&earlier) {
            return;
        }
        let holdings = &self.ledger.holdings;
        for (&first, section) in &mut self.sections {
            let is_lost = |slice| earlier.keeps(slice) && !holdings.keeps(slice);
            if is_regrouped || slices_in(holdings, first).any(is_lost) {
                (section.is_purged, section.group_digests) = (false, Box::default());
                self.wants_review = true;
            }
        }
    }

    pub fn dropped(&self) -> &TreeSet {
        &self.ledger.dropped
    }

    /// By slice. A section that spans several is shared out evenly among those that are kept.
    pub fn pages_in(&self, tree: TreeId) -> Vec<u64> {
        let holdings = &self.ledger.holdings;
        let mut counts = vec![0; holdings.kept.len().max(1)];
        let sections = PageId { tree, number: 0 }..=PageId { tree, number: u64::MAX };
        for (&first, section) in self.sections.range(sections) {
            let kept = slices_in(holdings, first).filter(|slice| holdings.keeps(*slice));
            let share = u64::from(section.tally.pages) / kept.clone().count().max(1) as u64;
            kept.for_each(|slice| counts[slice] += share);
        }
        counts
    }

    /// Returns whether that is news.
    pub fn drop_tree(&mut self, tree: TreeId) -> bool {
        let is_news = self.ledger.dropped.insert(tree);
        if is_news {
            let sections = PageId { tree, number: 0 }..=PageId { tree, number: u64::MAX };
            for (_, section) in self.sections.range_mut(sections) {
                (section.is_purged, self.wants_review) = (false, true);
            }
        }
        is_news
    }

    /// Returns those that are news.
    pub fn drop_trees(&mut self, trees: &TreeSet) -> Option<TreeSet> {
        let news = self.ledger.dropped.merge(trees)?;
        for (_, section) in self.sections.iter_mut().filter(|(it, _)| news.contains(it.tree)) {
            (section.is_purged, self.wants_review) = (false, true);
        }
        Some(news)
    }

    pub fn page(&mut self, journal: &mut Journal, id: PageId) -> Option<&mut Page> {
        self.open(journal, self.section_of(id))?.pages.as_mut()?.get_mut(&id.number)
    }

    /// What [`Index::page`] would have to read.
    pub fn tables_to_load(&self, id: PageId) -> &[Location] {
        let section = self.sections.get(&self.section_of(id));
        section.filter(|section| section.pages.is_none()).map_or(&[], |section| &section.tables)
    }

    /// Appends a record about a page, and applies it. The caller has seen to it that it fits.
    pub fn change(
        &mut self,
        journal: &mut Journal,
        record: &Record,
        payload: &[&[u8]],
    ) -> Location {
        let location = journal.append(record, payload);
        let (id, change) = Change::of(record, location).expect("the record is about a page");
        let (first, ledger) = (self.section_of(id), &mut self.ledger);
        let section = self.sections.entry(first).or_insert_with(|| {
            ledger.uncounted_sections += 1;
            empty_section()
        });
        ledger.open(journal, first, section);
        ledger.strike(section);
        let before = section.tally.digest;
        let fits = section.change(first, id, change, |old| journal.release(old));
        if !section.group_digests.is_empty() {
            section.group_digests[ledger.group_of(id)] ^= before ^ section.tally.digest;
        }
        assert!(fits, "page {id} never goes back, and has what a change builds on");
        ledger.enter(section);
        location
    }

    /// The first page of the section that spans `id`.
    pub fn section_of(&self, id: PageId) -> PageId {
        PageId { number: id.number & !self.section_mask, ..id }
    }

    /// The numbers of `id` and of the pages after it in its section.
    pub fn rest_of_section(&self, id: PageId) -> impl Iterator<Item = u64> + use<> {
        let (mask, first) = (self.section_mask, self.section_of(id).number);
        // With all other bits set, an increment carries from one bit of the mask to the next.
        let next = move |number: &u64| Some(first | (number | !mask).checked_add(1)? & mask);
        std::iter::successors(Some(id.number), next)
    }

    /// The sections that start at or after `from`, but not those of dropped trees.
    pub fn tallies(&self, from: PageId) -> impl Iterator<Item = (PageId, Tally)> {
        let tallies = self.sections.range(from..).map(|(first, section)| (*first, section.tally));
        tallies.filter(|(first, _)| !self.ledger.dropped.contains(first.tree))
    }

    /// Those of them that may have pages of `slice`. The second digest is of just those pages, if that is known.
    pub fn tallies_in(
        &self,
        slice: Slice,
        from: PageId,
    ) -> impl Iterator<Item = (PageId, Tally, u64)> {
        let Ledger { holdings, dropped, .. } = &self.ledger;
        let is_in = move |first: PageId| {
            !dropped.contains(first.tree) && slices_in(holdings, first).contains(&slice)
        };
        let group = slice % usize::from(holdings.map.page_groups.max(1));
        self.sections.range(from..).filter(move |(first, _)| is_in(**first)).map(
            move |(&first, it)| {
                (first, it.tally, it.group_digests.get(group).copied().unwrap_or(it.tally.digest))
            },
        )
    }

    pub fn section_after(&self, first: PageId) -> Option<PageId> {
        self.sections.range(first..).map(|(each, _)| *each).find(|each| *each != first)
    }

    /// An estimate.
    pub fn sections_per_slice(&self) -> usize {
        self.sections.len() / self.ledger.holdings.kept.iter().filter(|it| **it).count().max(1)
    }

    pub fn open(&mut self, journal: &mut Journal, first: PageId) -> Option<&mut Section> {
        let section = self.sections.get_mut(&first)?;
        self.ledger.open(journal, first, section);
        Some(section)
    }

    /// For passes over all sections: undoes the last `open`, if that had to load the section.
    /// While half of the budget is free it stays, so a boot's review also warms the index.
    fn close(&mut self, first: PageId) {
        let is_crowded = self.ledger.resident_bytes > self.budget_bytes / 2;
        let Some(section) = self.sections.get_mut(&first).filter(|_| is_crowded) else { return };
        let is_idle = !section.is_dirty() && !section.is_referenced;
        if self.ledger.resident.pop_back_if(|last| *last == first && is_idle).is_some() {
            self.ledger.unload(section);
        }
    }

    /// Ends the cleaner's visit to an open section. Returns how many bytes that moved.
    pub fn move_table(
        &mut self,
        journal: &mut Journal,
        first: PageId,
        victims: &BTreeSet<FileId>,
    ) -> usize {
        let section = self.sections.get_mut(&first).expect("the section is open");
        let before = journal.open_bytes();
        if section.tables.iter().any(|table| victims.contains(&table.segment)) {
            section.needs_whole_table = true;
            section.save(journal, first);
        }
        self.close(first);
        journal.open_bytes() - before
    }

    /// Gives sections their records, about `budget` bytes of them. Returns where to go on.
    pub fn take_inventory(
        &mut self,
        journal: &mut Journal,
        from: PageId,
        budget: usize,
    ) -> Option<PageId> {
        let limit = journal.open_bytes() + budget;
        for (&first, section) in self.sections.range_mut(from..) {
            if journal.open_bytes() >= limit {
                return Some(first);
            } else if self.ledger.dropped.contains(first.tree) {
                continue;
            }
            if section.is_dirty() {
                self.ledger.open(journal, first, section);
                section.save(journal, first);
            } else {
                let (tally, tables) = (section.tally, section.tables.to_vec());
                journal.note(&Record::TablesAt { section: first, tally, tables });
            }
        }
        None
    }

    /// The next few sections that are yet to be counted or purged, and where to go on after them.
    fn next_to_review(&self, from: PageId) -> (Vec<PageId>, Option<PageId>) {
        let (mut due, mut seen_pages) = (Vec::new(), 0);
        for (&first, section) in self.sections.range(from..) {
            if seen_pages >= REVIEW_PAGES {
                return (due, Some(first));
            }
            seen_pages += 4;
            if !section.is_counted || !section.is_purged || self.ledger.dropped.contains(first.tree)
            {
                seen_pages += section.tally.pages.min(REVIEW_PAGES);
                due.push(first);
            }
        }
        (due, None)
    }

    /// What the next step of the review would read, if one is due.
    pub fn locate_review(&mut self) -> Option<Vec<Location>> {
        if self.review.is_none() && std::mem::take(&mut self.wants_review) {
            self.review = Some(FIRST_PAGE);
        }
        let (due, _) = self.next_to_review(self.review?);
        Some(due.into_iter().flat_map(|first| self.tables_to_load(first)).copied().collect())
    }

    /// Counts and purges a few more sections.
    pub fn review(&mut self, journal: &mut Journal) {
        let Some((due, next)) = self.review.map(|from| self.next_to_review(from)) else { return };
        self.review = next;
        for first in due {
            let section = self.sections.get_mut(&first).expect("it was just found");
            self.ledger.open(journal, first, section);
            let is_dropped = self.ledger.dropped.contains(first.tree);
            if is_dropped || section.tally.pages == 0 {
                if !is_dropped {
                    let (tally, tables) = Default::default();
                    journal.note(&Record::TablesAt { section: first, tally, tables });
                    self.ledger.resident.pop_back_if(|last| *last == first);
                }
                section.tables.iter().for_each(|table| journal.release(*table));
                self.ledger.strike(section);
                self.sections.remove(&first);
            } else {
                self.close(first);
            }
        }
    }

    /// A clock. A section that has changed is saved first, if there is space for that.
    pub fn evict(&mut self, journal: &mut Journal) {
        let ledger = &mut self.ledger;
        for _ in 0..ledger.resident.len() {
            let is_crowded = ledger.resident_bytes > self.budget_bytes;
            let Some(first) = ledger.resident.pop_front_if(|_| is_crowded) else { return };
            // One that went and came back may be listed twice.
            let section = self.sections.get_mut(&first).filter(|section| section.pages.is_some());
            let Some(section) = section else { continue };
            let can_save = section.is_counted && !journal.is_short();
            if std::mem::take(&mut section.is_referenced) || (section.is_dirty() && !can_save) {
                ledger.resident.push_back(first);
                continue;
            } else if section.is_dirty() {
                section.save(journal, first);
            }
            ledger.unload(section);
        }
    }

    /// Whether a table has proved unreadable since this was last asked. Its pieces can't be
    /// released one by one, so all the others are counted afresh.
    pub fn take_lost_table(&mut self, journal: &mut Journal) -> bool {
        if self.ledger.has_lost_table {
            journal.release_all();
            self.sections.values_mut().for_each(|section| section.is_counted = false);
            (self.ledger.uncounted_sections, self.wants_review) = (self.sections.len(), true);
        }
        std::mem::take(&mut self.ledger.has_lost_table)
    }

    pub fn has_lost_table(&self) -> bool {
        self.ledger.has_lost_table
    }

    pub fn take_found_loss(&mut self) -> bool {
        std::mem::take(&mut self.ledger.has_found_loss)
    }

    pub fn is_counted(&self) -> bool {
        self.ledger.uncounted_sections == 0
    }

    /// How many pages there are, and how many of them are lost.
    pub fn count(&self) -> (u64, u64) {
        (self.ledger.pages, self.ledger.lost_pages)
    }

    /// What it leaves of its budget.
    pub fn spare_bytes(&self) -> usize {
        self.budget_bytes.saturating_sub(self.ledger.resident_bytes)
    }

    pub fn memory_bytes(&self) -> usize {
        self.ledger.resident_bytes + self.sections.len() * size_of::<(PageId, Section)>() * 3 / 2
    }
}

/// The slices that the pages of a section fall into: one for each of the map's `page_groups`.
fn slices_in(holdings: &Holdings, first: PageId) -> std::ops::Range<Slice> {
    if holdings.map.placements(Lane::Page).len() <= 1 {
        return 0..1;
    }
    let groups = usize::from(holdings.map.page_groups);
    let start = holdings.map.slice_of_page(first) / groups * groups;
    start..start + groups
}

fn empty_section() -> Section {
    Section::stored(Tally::default(), [])
}
