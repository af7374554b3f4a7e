//! Pages, each a chain of pieces in the journal: an image, then the deltas appended to it.
//!
//! A piece's payload is its version and its number of deltas, in postcard's encoding, and then its
//! bytes. So the index needs only the newest version, and 12 bytes for each piece. Any run of
//! pieces can be rewritten as one, which is how they are moved, and how a chain is kept short.
//!
//! Each piece is a read of the disk, with two exceptions. An empty delta, which every split leaves
//! behind, has an empty payload. And while nodes read pages, small deltas stay in memory.

use std::collections::BTreeSet;
use std::ops::Range;

use smallvec::SmallVec;
use tidepool_base::storage::PageVersion;
use tidepool_base::{Incarnation, PageId, TreeId};
use tidepool_store_client::Slice;
use tidepool_store_client::protocol::{PageCopy, Piece, Request, Response};

use super::index::Index;
use super::page_sweep::{self, Comparison};
use super::section::Page;
use super::{Contents, Cursor, Doomed, Holdings, Sweep, SweepOf};
use crate::journal::{Journal, Location, Position};
use crate::peer::{Answer, Body, Question};
use crate::record::{Former, Record};
use crate::tree_set::TreeSet;
use crate::{Config, FileId};

/// How many pages one step of background work may look at.
pub(super) const STEP_PAGES: usize = 4096;
/// What a visit to a section counts for, besides its pages.
const PAGES_PER_SECTION_VISIT: usize = 128;
/// A page that a node reads has its deltas joined if that took more reads of the disk than this,
const MAX_PIECES_READ: usize = 2;
/// or if it is in more pieces than this, wherever they are.
const MAX_PIECES: usize = 16;
/// But not into a batch of this size: the reads of a recovery are not to wait for so much writing.
const MAX_JOINING_BYTES: usize = 128 << 10;

const MAX_KEPT_DELTA_BYTES: usize = 2 << 10;
/// Where all pages in use stay in the nodes' caches, copies of deltas would be a waste. So each read
/// earns the right to keep some, and only so much of that right is saved up.
const KEPT_DELTAS_PER_READ: usize = 64;
const MAX_DELTAS_TO_KEEP: usize = 1 << 20;

type Chain = SmallVec<[Location; 32]>;

pub(super) struct Pages {
    pub(super) index: Index,
    is_suspicious: bool,
    deltas_to_keep: usize,
    losses: u64,
}

/// A piece's version, its number of deltas, and its bytes. An empty one has the lowest version.
fn read_piece(journal: &mut Journal, location: Location) -> Option<((PageVersion, u32), &[u8])> {
    match location.is_empty() {
        true => Some(((PageVersion::default(), 1), &[])),
        false => postcard::take_from_bytes(journal.read(location)?).ok(),
    }
}

/// Appends the bytes of consecutive pieces. Returns a version that has just those bytes, and the
/// number of deltas.
fn read_run(
    journal: &mut Journal,
    run: &[Location],
    bytes: &mut Vec<u8>,
) -> Option<(PageVersion, u32)> {
    run.iter().try_fold((PageVersion::default(), 0_u32), |(reached, total), location| {
        let ((version, deltas), payload) = read_piece(journal, *location)?;
        bytes.extend_from_slice(payload);
        Some((version.max(reached), total.saturating_add(deltas)))
    })
}

fn size_of_run(run: &[Location]) -> usize {
    run.iter().map(|location| location.size_bytes()).sum()
}

/// The position in `chain` after the piece that ends at `version`. A peer is seldom far behind, so
/// the search starts at the end.
fn position_after(
    journal: &mut Journal,
    chain: &[Location],
    version: PageVersion,
) -> Option<usize> {
    for (position, location) in chain.iter().enumerate().rev().filter(|(_, it)| !it.is_empty()) {
        let ((reached, _), _) = read_piece(journal, *location)?;
        if reached <= version {
            return (reached == version).then_some(position + 1);
        }
    }
    None
}

impl Pages {
    pub fn new(config: &Config) -> Pages {
        Pages { index: Index::new(config), is_suspicious: false, deltas_to_keep: 0, losses: 0 }
    }

    /// What the index says of a page.
    pub(super) fn summary(&mut self, journal: &mut Journal, id: PageId) -> PageCopy {
        match self.index.dropped().contains(id.tree) {
            true => PageCopy::Dropped,
            false => self.index.page(journal, id).map_or(PageCopy::Absent, |page| page.summary()),
        }
    }

    /// Returns whether the replica now holds the piece's version or a later one.
    pub(super) fn write(&mut self, journal: &mut Journal, id: PageId, piece: &Piece) -> bool {
        let Piece { base, version, deltas, ref bytes } = *piece;
        let replaces = base.is_none().then(|| self.former(journal, id)).flatten();
        match self.summary(journal, id) {
            summary if summary.covers(version) => return true,
            PageCopy::Lost(lost) if lost > version => return false,
            summary if base.is_some_and(|base| summary != PageCopy::Held(base)) => return false,
            _ => {}
        }
        let record = Record::Piece { page: id, base, version, replaces };
        self.append(journal, &record, base.is_some(), (version, deltas), bytes);
        true
    }

    /// Gives up the page's bytes, but remembers that it reached `version`.
    pub(super) fn lose(&mut self, journal: &mut Journal, id: PageId, version: PageVersion) {
        let replaces = self.former(journal, id);
        self.index.change(journal, &Record::PageLost { page: id, version, replaces }, &[]);
        self.losses += 1;
        self.is_suspicious = true;
    }

    pub(super) fn drop_trees(&mut self, journal: &mut Journal, trees: &TreeSet) {
        if let Some(news) = self.index.drop_trees(trees) {
            journal.note(&Record::TreeRangesDropped(news));
        }
    }

    fn former(&mut self, journal: &mut Journal, id: PageId) -> Option<Former> {
        self.index.page(journal, id).map(|page| page.as_former())
    }

    fn append(
        &mut self,
        journal: &mut Journal,
        record: &Record,
        is_delta: bool,
        heading: (PageVersion, u32),
        bytes: &[u8],
    ) {
        let mut buffer = [0; 24];
        let heading = match is_delta && bytes.is_empty() {
            true => &[][..],
            false => postcard::to_slice(&heading, &mut buffer).expect("three numbers fit"),
        };
        let location = self.index.change(journal, record, &[heading, bytes]);
        if is_delta && self.deltas_to_keep > 0 && (1..=MAX_KEPT_DELTA_BYTES).contains(&bytes.len())
        {
            self.deltas_to_keep -= 1;
            journal.keep(location);
        }
    }

    fn replace_run(
        &mut self,
        journal: &mut Journal,
        page: PageId,
        run: &[Location],
        heading: (PageVersion, u32),
        bytes: &[u8],
    ) {
        let record = Record::Rewritten { page, first: run[0], last: run[run.len() - 1] };
        let is_delta = self.index.page(journal, page).is_some_and(|it| it.pieces[0] != run[0]);
        self.append(journal, &record, is_delta, heading, bytes);
    }

    /// For a node. A page that stays in some cache is never read. One that is read is likely to
    /// come and go, and to gain a delta each time.
    fn read_whole(&mut self, journal: &mut Journal, id: PageId) -> PageCopy {
        let PageCopy::Held(version) = self.summary(journal, id) else {
            return self.summary(journal, id);
        };
        let chain = Chain::from_slice(&self.index.page(journal, id).expect("it is held").pieces);
        let mut bytes = Vec::with_capacity(size_of_run(&chain));
        let image = read_run(journal, &chain[..1], &mut bytes);
        let image_bytes = bytes.len();
        let Some(((_, joined), (_, loose))) = image.zip(read_run(journal, &chain[1..], &mut bytes))
        else {
            self.lose(journal, id, version);
            return PageCopy::Lost(version);
        };
        let has_room = journal.open_bytes() < MAX_JOINING_BYTES && !journal.is_short();
        let reads = chain.iter().filter(|piece| journal.is_only_on_disk(**piece)).count();
        self.deltas_to_keep = MAX_DELTAS_TO_KEEP.min(self.deltas_to_keep + KEPT_DELTAS_PER_READ);
        if has_room && (reads > MAX_PIECES_READ || chain.len() > MAX_PIECES) {
            self.replace_run(journal, id, &chain[1..], (version, loose), &bytes[image_bytes..]);
        }
        let deltas = joined.saturating_add(loose);
        PageCopy::Sent(Piece { base: None, version, deltas, bytes: bytes.into() })
    }

    /// For a peer: only what follows the version `known`, if one of the page's pieces ends there.
    fn read_after(
        &mut self,
        journal: &mut Journal,
        id: PageId,
        known: Option<PageVersion>,
    ) -> PageCopy {
        let version = match self.summary(journal, id) {
            PageCopy::Held(version) if Some(version) > known => version,
            summary => return summary,
        };
        let chain = &self.index.page(journal, id).expect("it is held").pieces;
        let base_position = known.and_then(|known| position_after(journal, chain, known));
        let wanted = &chain[base_position.unwrap_or(0)..];
        let mut bytes = Vec::with_capacity(size_of_run(wanted));
        let Some((_, deltas)) = read_run(journal, wanted, &mut bytes) else {
            self.lose(journal, id, version);
            return PageCopy::Lost(version);
        };
        // The piece that ends at `known` may have taken in an empty delta, which still counts.
        let (base, deltas) = (base_position.and(known), deltas.max(base_position.is_some().into()));
        PageCopy::Sent(Piece { base, version, deltas, bytes: bytes.into() })
    }

    fn fetch(
        &mut self,
        journal: &mut Journal,
        wanted: &[(PageId, Option<PageVersion>)],
        mut budget: usize,
    ) -> Vec<PageCopy> {
        let mut copies = Vec::new();
        for &(id, known) in wanted {
            if budget == 0 {
                break;
            }
            let copy = self.read_after(journal, id, known);
            if let PageCopy::Sent(piece) = &copy {
                budget = budget.saturating_sub(piece.bytes.len());
            }
            copies.push(copy);
        }
        copies
    }

    fn rewrite(&mut self, journal: &mut Journal, id: PageId, run: &[Location]) {
        let Some(page) = self.index.page(journal, id).filter(|page| !page.pieces.is_empty()) else {
            return;
        };
        let (version, mut bytes) = (page.version, Vec::with_capacity(size_of_run(run)));
        let is_last = page.pieces.last() == run.last();
        match read_run(journal, run, &mut bytes) {
            Some((_, deltas)) if is_last => {
                self.replace_run(journal, id, run, (version, deltas), &bytes);
            }
            Some(heading) => self.replace_run(journal, id, run, heading, &bytes),
            None => self.lose(journal, id, version),
        }
    }
}

/// Which pieces of a chain to rewrite, so that none is left in a victim. The later deltas go along,
/// or each of them would soon cost a move of its own. With no space for that, only the doomed do.
fn runs_to_move(
    chain: &[Location],
    victims: &BTreeSet<FileId>,
    is_short: bool,
) -> SmallVec<[Range<usize>; 1]> {
    let newest_victim = victims.last().copied();
    let is_doomed =
        |at: &Location| Some(at.segment) <= newest_victim && victims.contains(&at.segment);
    let (mut runs, mut next) = (SmallVec::new(), 0);
    while let Some(start) = (next..chain.len()).find(|position| is_doomed(&chain[*position])) {
        next = start + chain[start..].iter().take_while(|at| !is_short || is_doomed(at)).count();
        runs.push(start..next);
    }
    runs
}

impl Contents for Pages {
    fn pages_in(&self, tree: TreeId) -> Vec<u64> {
        self.index.pages_in(tree)
    }

    fn replay(&mut self, journal: &mut Journal, record: Record, location: Location) {
        // What is still in use is counted afterwards, section by section.
        journal.release(location);
        self.index.replay(record, location);
    }

    fn finish_replay(&mut self) {
        self.index.finish_replay();
    }

    fn checkpoint(&self, journal: &mut Journal) {
        journal.note(&Record::TreeRangesDropped(self.index.dropped().clone()));
    }

    fn locate_index(&self, journal: &Journal, request: &Request, wanted: &mut Vec<Location>) {
        if let Request::ReadPage { page, .. } | Request::WritePage { page, .. } = *request {
            wanted.extend(self.index.tables_to_load(page).iter().filter(|it| journal.covers(**it)));
        }
    }

    fn locate_index_for_peer(&self, journal: &Journal, body: &Body) -> Vec<Location> {
        let sections = page_sweep::sections_for(&self.index, body).into_iter();
        let tables = sections.flat_map(|first| self.index.tables_to_load(first));
        tables.copied().filter(|table| journal.covers(*table)).collect()
    }

    fn locate(&mut self, journal: &mut Journal, request: &Request, wanted: &mut Vec<Location>) {
        if let Request::ReadPage { page, with_bytes: true } = *request {
            wanted.extend(self.index.page(journal, page).into_iter().flat_map(|it| &it.pieces));
        }
    }

    fn locate_answer(
        &mut self,
        journal: &mut Journal,
        question: &Question,
        mut budget: usize,
    ) -> Vec<Location> {
        let Question::FetchPages(pages) = question else { return Vec::new() };
        let mut wanted = Vec::new();
        for &(id, known) in pages {
            let Some(page) = self.index.page(journal, id) else { continue };
            // Each piece raises the counter by one or more. The one that the asker has is read too.
            let missing =
                known.map_or(u64::MAX, |it| page.version.counter.saturating_sub(it.counter));
            let first = page.pieces.len().saturating_sub(missing.saturating_add(1) as usize);
            wanted.extend(&page.pieces[first..]);
            let sent = page.pieces.len().saturating_sub(missing as usize);
            budget = budget.saturating_sub(size_of_run(&page.pieces[sent..]));
            if budget == 0 {
                break;
            }
        }
        wanted
    }

    fn is_settled(&mut self, journal: &mut Journal, request: &Request) -> bool {
        let Request::ReadPage { page, .. } = *request else { return false };
        let last_piece = self.index.page(journal, page).map(|page| page.pieces.last().copied());
        // That a page is lost or dropped has no place in the journal to judge by.
        let is_synced = last_piece.is_none_or(|last| last.is_some_and(|it| journal.is_synced(it)));
        is_synced && !self.index.dropped().contains(page.tree) && !self.index.has_lost_table()
    }

    fn has_no_use_for(&mut self, journal: &mut Journal, id: PageId, version: PageVersion) -> bool {
        self.summary(journal, id).covers(version)
    }

    fn serve(
        &mut self,
        journal: &mut Journal,
        _caller: Incarnation,
        request: Request,
        has_room: bool,
    ) -> Option<Response> {
        Some(match request {
            Request::Fence => Response::Done,
            Request::ReadPage { page, with_bytes } => {
                Response::Page(match with_bytes && has_room {
                    true => self.read_whole(journal, page),
                    false => self.summary(journal, page),
                })
            }
            Request::WritePage { page, piece, .. } if self.write(journal, page, &piece) => {
                Response::Done
            }
            Request::WritePage { .. } => {
                self.is_suspicious = true;
                Response::Lacking
            }
            Request::DropTree { tree } => {
                if self.index.drop_tree(tree) {
                    journal.note(&Record::TreesDropped(vec![tree]));
                }
                Response::Done
            }
            _ => return None,
        })
    }

    fn take_suspicion(&mut self) -> bool {
        std::mem::take(&mut self.is_suspicious) | self.index.take_found_loss()
    }

    fn take_amnesia(&mut self, journal: &mut Journal) -> bool {
        self.index.take_lost_table(journal)
    }

    fn answer(
        &mut self,
        journal: &mut Journal,
        slice: Slice,
        question: Question,
        budget: usize,
        level: Position,
    ) -> Option<Answer> {
        let index = &mut self.index;
        Some(match question {
            Question::ComparePages { from, until, digests } => Comparison::of(
                index, slice, from, until, &digests, false,
            )
            .list(index, journal, |_| true),
            Question::CompareRecent { from, until, digests } => {
                let is_recent =
                    |it: &Page| it.pieces.last().is_some_and(|at| at.position() >= level);
                Comparison::of(index, slice, from, until, &digests, true)
                    .list(index, journal, is_recent)
            }
            Question::FetchPages(wanted) => Answer::Pages(self.fetch(journal, &wanted, budget)),
            Question::ListDropped => Answer::Dropped(index.dropped().clone()),
            _ => return None,
        })
    }

    fn question(
        &mut self,
        journal: &mut Journal,
        sweep: &mut Sweep,
        are_all_answered: bool,
    ) -> Option<Question> {
        let SweepOf::Pages(sweep) = &mut sweep.0 else { return None };
        sweep.question(&mut self.index, journal, are_all_answered)
    }

    fn absorb(
        &mut self,
        journal: &mut Journal,
        sweep: &mut Sweep,
        question: Question,
        answer: Answer,
    ) {
        if let SweepOf::Pages(sweep) = &mut sweep.0 {
            sweep.absorb(self, journal, question, answer);
        }
    }

    fn next_lost_pages(
        &mut self,
        journal: &mut Journal,
        slice: Slice,
        cursor: &mut Cursor,
    ) -> Vec<(PageId, PageVersion)> {
        let mut lost = Vec::new();
        while lost.len() < STEP_PAGES {
            let found = self.index.tallies_in(slice, cursor.page()).find(|it| it.1.lost_pages > 0);
            let next = found.and_then(|(first, ..)| {
                let pages = self.index.open(journal, first)?.pages.as_ref()?.iter();
                let pages = pages.filter(|(_, page)| page.pieces.is_empty());
                lost.extend(pages.map(|(&number, it)| (PageId { number, ..first }, it.version)));
                self.index.section_after(first)
            });
            *cursor = next.map(Cursor::at).unwrap_or_default();
            if next.is_none() {
                break;
            }
        }
        lost.retain(|(id, _)| self.index.slice_of(*id) == slice);
        lost
    }

    fn losses(&self) -> u64 {
        self.losses
    }

    fn lower_loss(
        &mut self,
        journal: &mut Journal,
        page: PageId,
        lost: PageVersion,
        remains: Option<PageVersion>,
    ) {
        if self.summary(journal, page) == PageCopy::Lost(lost) {
            self.index.change(journal, &Record::LossLowered { page, lost, remains }, &[]);
            self.is_suspicious = true;
        }
    }

    fn find_doomed(
        &mut self,
        journal: &mut Journal,
        victims: &BTreeSet<FileId>,
        cursor: Cursor,
        budget: usize,
        doomed: &mut Doomed,
    ) -> Option<Cursor> {
        let (mut from, mut found_bytes, mut seen_pages) = (cursor.page(), 0, 0);
        while seen_pages < STEP_PAGES && found_bytes < budget {
            let first = self.index.tallies(self.index.section_of(from)).next()?.0;
            let start = if self.index.section_of(from) == first { from } else { first };
            let mut numbers = self.index.rest_of_section(start);
            let section = self.index.open(journal, first).expect("it was just found");
            let (pages, items_before) =
                (section.pages.as_ref().expect("it is open"), doomed.items.len());
            while let Some(number) = (found_bytes < budget).then(|| numbers.next()).flatten() {
                let Some(page) = pages.get(&number) else { continue };
                seen_pages += 1;
                let runs = runs_to_move(&page.pieces, victims, journal.is_short());
                doomed.items.extend(runs.first().map(|_| Cursor::at(PageId { number, ..first })));
                for run in runs {
                    found_bytes += size_of_run(&page.pieces[run.clone()]);
                    doomed.locations.extend(&page.pieces[run]);
                }
            }
            seen_pages += PAGES_PER_SECTION_VISIT;
            section.is_referenced |= doomed.items.len() > items_before;
            if let Some(number) = numbers.next() {
                return Some(Cursor::at(PageId { number, ..first }));
            }
            found_bytes += self.index.move_table(journal, first, victims);
            from = self.index.section_after(first)?;
        }
        Some(Cursor::at(from))
    }

    fn relocate(&mut self, journal: &mut Journal, victims: &BTreeSet<FileId>, item: Cursor) {
        let Some(page) = self.index.page(journal, item.page()) else { return };
        let chain = Chain::from_slice(&page.pieces);
        for run in runs_to_move(&chain, victims, journal.is_short()) {
            self.rewrite(journal, item.page(), &chain[run]);
        }
    }

    fn take_inventory(
        &mut self,
        journal: &mut Journal,
        cursor: Cursor,
        budget: usize,
    ) -> Option<Cursor> {
        self.index.take_inventory(journal, cursor.page(), budget).map(Cursor::at)
    }

    fn hold(&mut self, _journal: &mut Journal, holdings: Holdings) {
        self.index.hold(holdings);
    }

    fn locate_review(&mut self, journal: &Journal) -> Option<Vec<Location>> {
        let mut tables = self.index.locate_review()?;
        tables.retain(|table| journal.covers(*table));
        Some(tables)
    }

    fn review(&mut self, journal: &mut Journal) {
        self.index.review(journal);
    }

    fn tidy(&mut self, journal: &mut Journal) {
        self.index.evict(journal);
        journal.keep_at_most(self.index.spare_bytes());
    }

    fn is_counted(&self) -> bool {
        self.index.is_counted()
    }

    fn has_losses_in(&self, slice: Slice) -> bool {
        let mut tallies = self.index.tallies_in(slice, Cursor::default().page());
        self.count().1 > 0 && tallies.any(|(_, tally, _)| tally.lost_pages > 0)
    }

    fn count(&self) -> (u64, u64) {
        self.index.count()
    }

    fn memory_bytes(&self) -> usize {
        self.index.memory_bytes()
    }
}
