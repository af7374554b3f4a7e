//! Fetching the pages that a peer has in a newer version.
//!
//! The sections of the index are taken in order. For each stretch the peer lists those whose
//! digests differ, and the newer pages are fetched before the next stretch is compared. A page that
//! was fetched stays up to date, because the nodes' writes arrive all along.

use std::collections::{BTreeMap, VecDeque};

use tidepool_base::storage::PageVersion;
use tidepool_base::{PageId, StoreId};
use tidepool_store_client::protocol::PageCopy;

use super::Purpose;
use super::index::{FIRST_PAGE, Index};
use super::pages::{Pages, STEP_PAGES};
use crate::journal::Journal;
use crate::peer::{Answer, Question};

const SECTIONS_PER_QUESTION: usize = 1024;
const PAGES_PER_QUESTION: usize = 1024;

#[derive(Default)]
pub(super) struct PageSweep {
    purpose: Purpose,
    /// Where the next comparison starts, until all have been made.
    next: Option<PageId>,
    /// How many of the peer's sections have been compared, and how many it has.
    progress: (usize, usize),
    /// Each page with the version that the peer listed.
    wanted: VecDeque<(PageId, PageVersion)>,
    is_complete: bool,
}

/// For each moving page that some old store has lost: the newest version lost, and by which.
///
/// An acknowledged write is on two of the three, and all three are swept. So what only one has lost
/// is either had from another, or was never acknowledged and must not hide the version that was.
#[derive(Default)]
pub(super) struct SourceLosses(BTreeMap<PageId, (PageVersion, StoreId)>);

impl SourceLosses {
    /// Returns a version that two stores may both have held and lost.
    fn note(&mut self, id: PageId, source: StoreId, version: PageVersion) -> Option<PageVersion> {
        let newest = self.0.entry(id).or_insert((version, source));
        let shared = (newest.1 != source).then_some(version.min(newest.0));
        *newest = (version, source).max(*newest);
        shared
    }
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

/// The peer's side: the `wanted` pages of a stretch of sections, but not of those whose digest the
/// asker has too.
pub(super) fn list(
    index: &mut Index,
    journal: &mut Journal,
    from: PageId,
    until: Option<PageId>,
    their_digests: &[(PageId, [u8; 8])],
    wanted: impl Fn(&Index, PageId) -> bool,
) -> Answer {
    let (mut next, mut compared, mut seen_pages, mut differing) = (until, 0, 0, Vec::new());
    let is_asked_for = |first| until.is_none_or(|until| first < until);
    for (first, tally) in index.tallies(from).take_while(|(first, _)| is_asked_for(*first)) {
        if seen_pages >= STEP_PAGES {
            next = Some(first);
            break;
        } else if their_digests.binary_search(&(first, tally.digest.to_le_bytes())).is_err() {
            seen_pages += tally.pages as usize;
            differing.push(first);
        }
        compared += 1;
    }
    let mut pages = Vec::new();
    for first in differing {
        let held = index.open(journal, first).and_then(|section| section.pages.as_ref());
        let held = held.expect("it was just found").iter();
        pages.extend(held.map(|(&number, page)| (PageId { number, ..first }, page.summary())));
    }
    pages.retain(|(id, _)| wanted(index, *id));
    Answer::Listing { pages, next, compared, total: index.section_count() }
}

impl PageSweep {
    pub fn new(purpose: Purpose) -> PageSweep {
        PageSweep { purpose, next: Some(FIRST_PAGE), ..PageSweep::default() }
    }

    pub fn question(&self, index: &mut Index, journal: &mut Journal) -> Option<Question> {
        if !self.wanted.is_empty() {
            let wanted = self.wanted.iter().take(PAGES_PER_QUESTION).map(|&(id, _)| {
                let held = index.page(journal, id).filter(|page| !page.pieces.is_empty());
                (id, held.map(|page| page.version))
            });
            return Some(Question::FetchPages(wanted.collect()));
        }
        match self.next {
            Some(from) if matches!(self.purpose, Purpose::MoveIn(_)) => {
                Some(Question::ListMoving { from })
            }
            Some(from) => {
                let mut digests =
                    index.tallies(from).map(|(first, tally)| (first, tally.digest.to_le_bytes()));
                Some(Question::ComparePages {
                    from,
                    digests: digests.by_ref().take(SECTIONS_PER_QUESTION).collect(),
                    until: digests.next().map(|(first, _)| first),
                })
            }
            // Last, because a tree that is dropped meanwhile vanishes from the listings.
            None => (!self.is_complete).then_some(Question::ListDropped),
        }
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
                Question::ComparePages { .. } | Question::ListMoving { .. },
                Answer::Listing { pages: listed, next, compared, total },
            ) => {
                (self.next, self.progress) =
                    (next, (self.progress.0.saturating_add(compared), total));
                listed
                    .into_iter()
                    .for_each(|(id, theirs)| self.consider(pages, journal, id, &theirs));
            }
            (Question::FetchPages(asked), Answer::Pages(copies)) => {
                for copy in copies.into_iter().take(asked.len()) {
                    let (id, listed) = self.wanted.pop_front().expect("what is asked is wanted");
                    match copy {
                        _ if !pages.index.keeps(id) => {}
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
                pages.drop_trees(journal, trees);
                self.is_complete = true;
            }
            _ => {}
        }
    }

    pub fn percent(&self) -> u8 {
        let (compared, total) = self.progress;
        (compared.saturating_mul(100) / total.max(1)).min(100) as u8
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
            _ if !pages.index.keeps(id) => {}
            PageCopy::Held(version) if would_improve(&ours, version) => {
                self.wanted.push_back((id, version));
            }
            PageCopy::Lost(version) => {
                let lost = match self.purpose {
                    Purpose::Compare => None,
                    Purpose::Recover => Some(version),
                    Purpose::MoveIn(source) => pages.source_losses.note(id, source, version),
                };
                if let Some(lost) = lost
                    && ours != PageCopy::Lost(lost)
                    && would_improve(&ours, lost)
                {
                    pages.lose(journal, id, lost);
                }
            }
            _ => {}
        }
    }
}
