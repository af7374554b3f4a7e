//! Fetching the pages that a peer has in a newer version.
//!
//! The sections of the index are cut into stretches. For each the peer lists those whose
//! digests differ, and the newer pages are fetched while further ones are compared. A page that
//! was fetched stays up to date, because the nodes' writes arrive all along.
//!
//! A short stop under load leaves nearly every section different, in a few pages each. So a boot
//! first makes a pass in which the peer lists only what it has written lately. Few digests differ after
//! that. They still have the last word, since the disk may be older than the peer thinks.

use std::collections::{BTreeMap, VecDeque};

use tidepool_base::storage::PageVersion;
use tidepool_base::{PageId, planted};
use tidepool_store_client::Slice;
use tidepool_store_client::protocol::PageCopy;

use super::Purpose;
use super::index::{FIRST_PAGE, Index};
use super::pages::Pages;
use super::section::Page;
use crate::journal::Journal;
use crate::peer::{Answer, Body, Question};

const SECTIONS_PER_QUESTION: usize = 1024;
const PAGES_PER_QUESTION: usize = 1024;
const PAGES_PER_LISTING: usize = 16 << 10;
/// How many pages are looked at for a listing of the recent ones.
const PAGES_PER_SEARCH: usize = 8 * PAGES_PER_LISTING;
/// The comparing waits for the fetching once it is this many pages ahead.
const MAX_WANTED: usize = 8 * PAGES_PER_QUESTION;
/// After a restart under load nearly every section differs, and a listing takes a round trip.
const MAX_COMPARISONS: usize = 4;

/// The sections from one up to another, or up to the end.
type Stretch = (PageId, Option<PageId>);

#[derive(Default)]
pub(super) struct PageSweep {
    slice: Slice,
    purpose: Purpose,
    /// It is in the first pass, for recent pages only.
    is_skimming: bool,
    /// Where the next stretch starts, until all have been begun.
    next: Option<PageId>,
    /// What is left of those whose listings were cut short, and how many are being listed.
    unfinished: Vec<Stretch>,
    comparing: usize,
    /// How many of the peer's sections have been compared, and how many it has.
    progress: (usize, usize),
    /// Each page with the version that the peer listed.
    wanted: VecDeque<(PageId, PageVersion)>,
    /// The same for those that have been asked for.
    asked: BTreeMap<PageId, PageVersion>,
    has_begun: bool,
    /// Whether the last question has been asked, and whether it has been answered.
    is_ending: bool,
    is_complete: bool,
}

/// Whether an intact copy of `version` would be an improvement on `ours`.
fn would_improve(ours: &PageCopy, version: PageVersion) -> bool {
    match *ours {
        PageCopy::Absent => true,
        PageCopy::Held(held) => held < version,
        PageCopy::Lost(lost) => lost <= version,
        PageCopy::Dropped | PageCopy::Sent(_) => false,
    }
}

/// The peer's side: the start of a stretch of sections, as far as one listing goes.
pub(super) struct Comparison {
    slice: Slice,
    /// Those whose digest the asker does not have too.
    differing: Vec<PageId>,
    compared: usize,
    next: Option<PageId>,
}

impl Comparison {
    pub fn of(
        index: &Index,
        slice: Slice,
        from: PageId,
        until: Option<PageId>,
        their_digests: &[(PageId, [u8; 8])],
        is_for_recent: bool,
    ) -> Comparison {
        let most_pages = if is_for_recent { PAGES_PER_SEARCH } else { PAGES_PER_LISTING };
        let mut comparison = Comparison { slice, differing: Vec::new(), compared: 0, next: until };
        let (is_asked_for, mut pages) = (|first| until.is_none_or(|until| first < until), 0);
        for (first, tally, digest) in
            index.tallies_in(slice, from).take_while(|it| is_asked_for(it.0))
        {
            let is_theirs =
                |it: u64| their_digests.binary_search(&(first, it.to_le_bytes())).is_ok();
            if pages >= most_pages {
                comparison.next = Some(first);
                break;
            } else if !is_theirs(digest) && !is_theirs(tally.digest) {
                pages += tally.pages as usize;
                comparison.differing.push(first);
            }
            comparison.compared += 1;
        }
        comparison
    }

    /// The `wanted` pages of the sections that differ.
    pub fn list(
        self,
        index: &mut Index,
        journal: &mut Journal,
        wanted: impl Fn(&Page) -> bool,
    ) -> Answer {
        let Comparison { slice, differing, compared, next } = self;
        let mut pages = Vec::new();
        for first in differing {
            let held = index.open(journal, first).and_then(|section| section.pages.as_ref());
            let held = held.expect("it was just found").iter().filter(|(_, page)| wanted(page));
            let start = pages.len();
            pages.extend(held.map(|(&number, page)| (PageId { number, ..first }, page.summary())));
            // Pages that were made in a row often lie in a row, and are then read together.
            pages[start..].sort_unstable_by_key(|(id, _)| id.number);
        }
        pages.retain(|(id, _)| index.slice_of(*id) == slice);
        journal.counters.listed_pages += pages.len() as u64;
        Answer::Listing { pages, next, compared, total: index.sections_per_slice() }
    }
}

/// The sections that a peer's message will open.
pub(super) fn sections_for(index: &Index, body: &Body) -> Vec<PageId> {
    let mut sections = match body {
        Body::Question {
            word, question: Question::ComparePages { from, until, digests }, ..
        } => Comparison::of(index, word.slice, *from, *until, digests, false).differing,
        Body::Question {
            word, question: Question::CompareRecent { from, until, digests }, ..
        } => Comparison::of(index, word.slice, *from, *until, digests, true).differing,
        Body::Answer { answer: Answer::Listing { pages, .. }, .. } => {
            pages.iter().map(|(id, _)| index.section_of(*id)).collect()
        }
        _ => Vec::new(),
    };
    sections.dedup();
    sections
}

impl PageSweep {
    pub fn new(slice: Slice, purpose: Purpose) -> PageSweep {
        let is_skimming = purpose == Purpose::Resume && !planted!(recent_pages_not_first);
        PageSweep { slice, purpose, is_skimming, next: Some(FIRST_PAGE), ..PageSweep::default() }
    }

    pub fn question(
        &mut self,
        index: &mut Index,
        journal: &mut Journal,
        are_all_answered: bool,
    ) -> Option<Question> {
        // A full store that has missed a drop has no room to get as far as the last question.
        if !std::mem::replace(&mut self.has_begun, true) && journal.is_short() {
            return Some(Question::ListDropped);
        }
        let may_compare = self.comparing < MAX_COMPARISONS && self.wanted.len() < MAX_WANTED;
        if let Some((from, until)) = may_compare.then(|| self.next_stretch(index)).flatten() {
            self.comparing += 1;
            let digests = (index.tallies_in(self.slice, from).take(SECTIONS_PER_QUESTION))
                .take_while(|(first, ..)| until.is_none_or(|until| *first < until))
                .map(|(first, _, digest)| (first, digest.to_le_bytes()));
            let digests = digests.collect();
            return Some(match self.is_skimming {
                true => Question::CompareRecent { from, until, digests },
                false => Question::ComparePages { from, until, digests },
            });
        } else if !self.wanted.is_empty() {
            let wanted = self.wanted.drain(..self.wanted.len().min(PAGES_PER_QUESTION));
            let wanted = wanted.map(|(id, listed)| {
                self.asked.insert(id, listed);
                let held = index.page(journal, id).filter(|page| !page.pieces.is_empty());
                (id, held.map(|page| page.version))
            });
            return Some(Question::FetchPages(wanted.collect()));
        } else if self.is_skimming && are_all_answered && !planted!(recent_pages_trusted) {
            (self.is_skimming, self.next, self.progress) = (false, Some(FIRST_PAGE), (0, 0));
            return self.question(index, journal, are_all_answered);
        }
        // Last, because a tree that is dropped meanwhile vanishes from the listings.
        self.is_ending |= are_all_answered;
        (are_all_answered && !self.is_complete).then_some(Question::ListDropped)
    }

    pub fn absorb(
        &mut self,
        pages: &mut Pages,
        journal: &mut Journal,
        question: Question,
        answer: Answer,
    ) {
        match (question, answer) {
            (
                Question::ComparePages { from, until, .. }
                | Question::CompareRecent { from, until, .. },
                answer,
            ) => {
                self.absorb_listing(pages, journal, (from, until), answer);
            }
            (Question::FetchPages(asked), answer) => {
                let copies = if let Answer::Pages(copies) = answer { copies } else { Vec::new() };
                for &(id, _) in asked.iter().skip(copies.len()).rev() {
                    self.asked
                        .remove(&id)
                        .into_iter()
                        .for_each(|it| self.wanted.push_front((id, it)));
                }
                for ((id, _), copy) in asked.into_iter().zip(copies) {
                    let Some(listed) = self.asked.remove(&id) else { continue };
                    match copy {
                        _ if pages.index.slice_of(id) != self.slice => {}
                        // The deltas don't fit if a node's write has moved our copy on meanwhile.
                        PageCopy::Sent(piece) if !pages.write(journal, id, &piece) => {
                            self.consider(
                                pages,
                                journal,
                                id,
                                &PageCopy::Held(listed.min(piece.version)),
                            );
                        }
                        copy => self.consider(pages, journal, id, &copy),
                    }
                }
            }
            (Question::ListDropped, Answer::Dropped(trees)) => {
                pages.drop_trees(journal, &trees);
                self.is_complete = self.is_ending;
            }
            _ => {}
        }
    }

    fn next_stretch(&mut self, index: &Index) -> Option<Stretch> {
        self.unfinished.pop().or_else(|| {
            let from = self.next.take()?;
            self.next =
                index.tallies_in(self.slice, from).nth(SECTIONS_PER_QUESTION).map(|it| it.0);
            Some((from, self.next))
        })
    }

    fn absorb_listing(
        &mut self,
        pages: &mut Pages,
        journal: &mut Journal,
        (from, until): Stretch,
        answer: Answer,
    ) {
        self.comparing -= 1;
        let Answer::Listing { pages: listed, next, compared, total } = answer else {
            return self.unfinished.push((from, until));
        };
        self.unfinished.extend(next.filter(|_| next != until).map(|next| (next, until)));
        self.progress = (self.progress.0.saturating_add(compared), total);
        listed.into_iter().for_each(|(id, theirs)| self.consider(pages, journal, id, &theirs));
    }

    pub fn percent(&self) -> u8 {
        let (compared, total) = self.progress;
        let of_pass = (compared.saturating_mul(100) / total.max(1)).min(100) as u8;
        match self.purpose {
            Purpose::Resume => of_pass / 2 + if self.is_skimming { 0 } else { 50 },
            _ => of_pass,
        }
    }

    fn consider(
        &mut self,
        pages: &mut Pages,
        journal: &mut Journal,
        id: PageId,
        theirs: &PageCopy,
    ) {
        let ours = pages.summary(journal, id);
        match *theirs {
            _ if pages.index.slice_of(id) != self.slice => {}
            PageCopy::Held(version) if would_improve(&ours, version) => {
                self.wanted.push_back((id, version));
            }
            PageCopy::Lost(lost)
                if self.purpose == Purpose::Recover
                    && ours != *theirs
                    && would_improve(&ours, lost) =>
            {
                pages.lose(journal, id, lost);
            }
            _ => {}
        }
    }
}
