//! Fetching the pages that a peer has in a newer version.
//!
//! The buckets are taken in order. For each stretch the peer lists the buckets whose digests
//! differ, and the newer pages are fetched before the next stretch is compared. A page that was
//! fetched stays up to date, because the nodes' writes arrive all along.

use std::collections::VecDeque;

use tidepool_base::PageId;
use tidepool_base::storage::PageVersion;
use tidepool_quorum::protocol::PageCopy;

use super::Purpose;
use super::pages::Pages;
use crate::journal::Journal;
use crate::peer::{Answer, Question};

const BUCKETS_PER_QUESTION: usize = 256;
const PAGES_PER_QUESTION: usize = 1024;

#[derive(Default)]
pub(super) struct PageSweep {
    purpose: Purpose,
    next_bucket: usize,
    /// Each page with the version that the peer listed.
    wanted: VecDeque<(PageId, PageVersion)>,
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

impl PageSweep {
    pub fn new(purpose: Purpose) -> PageSweep {
        PageSweep { purpose, ..PageSweep::default() }
    }

    pub fn question(&self, pages: &Pages) -> Option<Question> {
        if !self.wanted.is_empty() {
            let wanted = self.wanted.iter().take(PAGES_PER_QUESTION);
            let wanted = wanted.map(|&(id, _)| match pages.summary(id) {
                PageCopy::Held(version) => (id, Some(version)),
                _ => (id, None),
            });
            Some(Question::FetchPages(wanted.collect()))
        } else if self.next_bucket < pages.digests().len() && self.purpose == Purpose::MoveIn {
            Some(Question::ListMoving { first_bucket: self.next_bucket })
        } else if self.next_bucket < pages.digests().len() {
            let digests = pages.digests().skip(self.next_bucket).take(BUCKETS_PER_QUESTION);
            Some(Question::ComparePages {
                first_bucket: self.next_bucket,
                digests: digests.collect(),
            })
        } else {
            // Last, because a tree that is dropped meanwhile vanishes from the listings.
            (!self.is_complete).then_some(Question::ListDropped)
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
                Answer::Listing { buckets, pages: listed },
            ) => {
                self.next_bucket += buckets.min(pages.digests().len() - self.next_bucket);
                listed
                    .into_iter()
                    .for_each(|(id, theirs)| self.consider(pages, journal, id, &theirs));
            }
            (Question::FetchPages(asked), Answer::Pages(copies)) => {
                for copy in copies.into_iter().take(asked.len()) {
                    let (id, listed) = self.wanted.pop_front().expect("what is asked is wanted");
                    match copy {
                        _ if !pages.keeps(id) => {}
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

    pub fn percent(&self, buckets: usize) -> u8 {
        (100 * self.next_bucket / buckets) as u8
    }

    fn consider(
        &mut self,
        pages: &mut Pages,
        journal: &mut Journal,
        id: PageId,
        theirs: &PageCopy,
    ) {
        let ours = pages.summary(id);
        match *theirs {
            _ if !pages.keeps(id) => {}
            PageCopy::Held(version) if would_improve(&ours, version) => {
                self.wanted.push_back((id, version));
            }
            PageCopy::Lost(version)
                if self.purpose != Purpose::Compare
                    && ours != *theirs
                    && would_improve(&ours, version) =>
            {
                pages.lose(journal, id, version);
            }
            _ => {}
        }
    }
}
