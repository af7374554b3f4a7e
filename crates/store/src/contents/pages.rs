//! Pages, each a chain of pieces in the journal: an image, then the deltas appended to it.
//!
//! A piece's payload is its version and its number of deltas, in postcard's encoding, and then its
//! bytes. So the index needs only the newest version, and 12 bytes for each piece. Cleaning joins
//! a chain into one piece.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tidepool_base::storage::PageVersion;
use tidepool_base::{Incarnation, PageId, TreeId};
use tidepool_quorum::protocol::{PageCopy, Piece, Request, Response};
use tidepool_quorum::{Group, Spread};

use super::page_sweep::PageSweep;
use super::{Contents, Purpose};
use crate::journal::{Journal, Location};
use crate::peer::{Answer, Question};
use crate::record::Record;
use crate::{Config, FileId};

/// How many pages one step of background work may look at.
const STEP_PAGES: usize = 4096;

pub(super) struct Pages {
    group: Group,
    spread: Spread,
    /// Many small tables: none takes long to grow, and a pass over them can stop between any two.
    buckets: Vec<Bucket>,
    count: u64,
    lost: BTreeSet<PageId>,
    dropped: BTreeSet<TreeId>,
    /// Pages that were dropped or have moved away are freed by a pass over this many more buckets.
    unpurged_buckets: usize,
    next_purge: usize,
    is_suspicious: bool,
    sweep: PageSweep,
}

#[derive(Clone, Default)]
struct Bucket {
    pages: FxHashMap<PageId, Page>,
    /// The exclusive or of its pages' digests.
    digest: u64,
}

#[derive(Clone)]
struct Page {
    version: PageVersion,
    /// Empty if the page is lost.
    pieces: SmallVec<[Location; 1]>,
}

impl Page {
    fn digest(&self, id: PageId) -> u64 {
        let fold = |hash, number| PageId { tree: TreeId(hash), number }.stable_hash();
        let epoch = u64::from(self.version.epoch.0) << 1 | u64::from(self.pieces.is_empty());
        fold(fold(id.stable_hash(), epoch), self.version.counter)
    }

    fn summary(&self) -> PageCopy {
        if self.pieces.is_empty() {
            PageCopy::Lost(self.version)
        } else {
            PageCopy::Held(self.version)
        }
    }
}

fn is_kept(spread: Spread, group: Group, id: PageId) -> bool {
    spread.group_of_page(id) == group || spread.source_of_page(id) == Some(group)
}

/// A piece's version, its number of deltas, and its bytes.
fn read_piece(journal: &mut Journal, location: Location) -> Option<((PageVersion, u32), &[u8])> {
    postcard::take_from_bytes(journal.read(location)?).ok()
}

/// The position in `chain` after the piece that ends at `version`. A peer is seldom far behind, so
/// the search starts at the end.
fn position_after(
    journal: &mut Journal,
    chain: &[Location],
    version: PageVersion,
) -> Option<usize> {
    for (position, location) in chain.iter().enumerate().rev() {
        let ((reached, _), _) = read_piece(journal, *location)?;
        if reached <= version {
            return (reached == version).then_some(position + 1);
        }
    }
    None
}

impl Pages {
    pub fn new(config: &Config) -> Pages {
        assert!(config.buckets.is_power_of_two());
        Pages {
            group: config.layout.place_of(config.me).0,
            spread: Spread::over(config.layout),
            buckets: vec![Bucket::default(); config.buckets],
            count: 0,
            lost: BTreeSet::new(),
            dropped: BTreeSet::new(),
            unpurged_buckets: 0,
            next_purge: 0,
            is_suspicious: false,
            sweep: PageSweep::default(),
        }
    }

    pub(super) fn digests(&self) -> impl ExactSizeIterator<Item = [u8; 8]> {
        self.buckets.iter().map(|bucket| bucket.digest.to_le_bytes())
    }

    /// Whether the page belongs in this group, or is still on its way out of it.
    pub(super) fn keeps(&self, id: PageId) -> bool {
        is_kept(self.spread, self.group, id)
    }

    /// What the index says of a page.
    pub(super) fn summary(&self, id: PageId) -> PageCopy {
        match self.dropped.contains(&id.tree) {
            true => PageCopy::Dropped,
            false => self.page(id).map_or(PageCopy::Absent, Page::summary),
        }
    }

    /// Returns whether the replica now holds the piece's version or a later one.
    pub(super) fn write(&mut self, journal: &mut Journal, id: PageId, piece: &Piece) -> bool {
        match self.summary(id) {
            PageCopy::Dropped => return true,
            PageCopy::Held(version) if version >= piece.version => return true,
            PageCopy::Lost(version) if version > piece.version => return false,
            summary if piece.base.is_some_and(|base| summary != PageCopy::Held(base)) => {
                return false;
            }
            _ => self.append(journal, id, piece),
        }
        true
    }

    /// Gives up the page's bytes, but remembers that it reached `version`.
    pub(super) fn lose(&mut self, journal: &mut Journal, id: PageId, version: PageVersion) {
        journal.note(&Record::PageLost { page: id, version });
        self.place(journal, id, version, None, false);
        self.is_suspicious = true;
    }

    pub(super) fn drop_trees(&mut self, journal: &mut Journal, mut trees: Vec<TreeId>) {
        trees.retain(|tree| self.dropped.insert(*tree));
        if !trees.is_empty() {
            journal.note(&Record::TreesDropped(trees));
            self.unpurged_buckets = self.buckets.len();
        }
    }

    fn bucket_of(&self, id: PageId) -> usize {
        id.stable_hash() as usize & (self.buckets.len() - 1)
    }

    fn page(&self, id: PageId) -> Option<&Page> {
        self.buckets[self.bucket_of(id)].pages.get(&id)
    }

    fn append(&mut self, journal: &mut Journal, id: PageId, piece: &Piece) {
        let Piece { base, version, deltas, ref bytes } = *piece;
        let mut buffer = [0; 24];
        let prefix =
            postcard::to_slice(&(version, deltas), &mut buffer).expect("three numbers fit");
        let location = journal.append(&Record::Piece { page: id, base, version }, &[prefix, bytes]);
        self.place(journal, id, version, Some(location), base.is_some());
    }

    /// The one way in which a page of the index changes.
    fn place(
        &mut self,
        journal: &mut Journal,
        id: PageId,
        version: PageVersion,
        piece: Option<Location>,
        extends: bool,
    ) {
        let position = self.bucket_of(id);
        let Bucket { pages, digest } = &mut self.buckets[position];
        let page =
            pages.entry(id).and_modify(|page| *digest ^= page.digest(id)).or_insert_with(|| {
                self.count += 1;
                Page { version, pieces: SmallVec::new() }
            });
        assert!(version >= page.version, "page {id} never goes back");
        if !extends {
            std::mem::take(&mut page.pieces).into_iter().for_each(|old| journal.release(old));
            match piece {
                Some(_) => self.lost.remove(&id),
                None => self.lost.insert(id),
            };
        }
        page.version = version;
        page.pieces.extend(piece);
        *digest ^= page.digest(id);
    }

    /// Sends only what follows the version `known`, if one of the page's pieces ends there.
    fn read(&mut self, journal: &mut Journal, id: PageId, known: Option<PageVersion>) -> PageCopy {
        let version = match self.summary(id) {
            PageCopy::Held(version) if Some(version) > known => version,
            summary => return summary,
        };
        let chain = &self.page(id).expect("it is held").pieces;
        let base_position = known.and_then(|known| position_after(journal, chain, known));
        let wanted = &chain[base_position.unwrap_or(0)..];
        let mut bytes = Vec::with_capacity(wanted.iter().map(|at| at.size_bytes()).sum());
        let deltas = wanted.iter().try_fold(0, |total: u32, location| {
            let ((_, deltas), payload) = read_piece(journal, *location)?;
            bytes.extend_from_slice(payload);
            Some(total.saturating_add(deltas))
        });
        let Some(deltas) = deltas else {
            self.lose(journal, id, version);
            return PageCopy::Lost(version);
        };
        PageCopy::Sent(Piece {
            base: base_position.and(known),
            version,
            deltas,
            bytes: bytes.into(),
        })
    }

    /// The `wanted` pages of consecutive buckets, but not of those whose digest the asker has too.
    fn list(
        &self,
        first_bucket: usize,
        their_digests: impl Iterator<Item = Option<[u8; 8]>>,
        wanted: impl Fn(PageId) -> bool,
    ) -> Answer {
        let (mut buckets, mut seen_pages, mut pages) = (0, 0, Vec::new());
        for (bucket, their_digest) in self.buckets.iter().skip(first_bucket).zip(their_digests) {
            if seen_pages >= STEP_PAGES {
                break;
            } else if Some(bucket.digest.to_le_bytes()) != their_digest {
                let kept = bucket
                    .pages
                    .iter()
                    .filter(|(id, _)| !self.dropped.contains(&id.tree) && wanted(**id));
                pages.extend(kept.map(|(id, page)| (*id, page.summary())));
                seen_pages += bucket.pages.len();
            }
            buckets += 1;
        }
        Answer::Listing { buckets, pages }
    }
}

impl Contents for Pages {
    fn replay(&mut self, journal: &mut Journal, record: Record, location: Location) {
        match record {
            Record::Piece { page: id, base, version } => {
                // A delta without its base was overtaken by an image that is still to come.
                let fits = match (self.page(id), base) {
                    (page, None) => page.is_none_or(|page| page.version <= version),
                    (Some(page), Some(base)) => {
                        page.summary() == PageCopy::Held(base) && base < version
                    }
                    (None, Some(_)) => false,
                };
                match fits {
                    true => self.place(journal, id, version, Some(location), base.is_some()),
                    false => journal.release(location),
                }
            }
            Record::PageLost { page: id, version } => {
                if self.page(id).is_none_or(|page| page.version <= version) {
                    self.place(journal, id, version, None, false);
                }
            }
            Record::TreesDropped(trees) => {
                self.dropped.extend(trees);
                self.unpurged_buckets = self.buckets.len();
            }
            _ => journal.release(location),
        }
    }

    fn checkpoint(&self, journal: &mut Journal) {
        journal.note(&Record::TreesDropped(self.dropped.iter().copied().collect()));
        for &page in &self.lost {
            let version = self.page(page).expect("a lost page is in the index").version;
            journal.note(&Record::PageLost { page, version });
        }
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
                    true => self.read(journal, page, None),
                    false => self.summary(page),
                })
            }
            Request::WritePage { page, piece } if self.write(journal, page, &piece) => {
                Response::Done
            }
            Request::WritePage { .. } => {
                self.is_suspicious = true;
                Response::Lacking
            }
            Request::DropTree { tree } => {
                self.drop_trees(journal, vec![tree]);
                Response::Done
            }
            _ => return None,
        })
    }

    fn take_suspicion(&mut self) -> bool {
        std::mem::take(&mut self.is_suspicious)
    }

    fn answer(
        &mut self,
        journal: &mut Journal,
        question: Question,
        mut budget: usize,
    ) -> Option<Answer> {
        Some(match question {
            Question::ComparePages { first_bucket, digests } => {
                self.list(first_bucket, digests.into_iter().map(Some), |_| true)
            }
            Question::ListMoving { first_bucket } => {
                let is_leaving = |id| self.spread.source_of_page(id) == Some(self.group);
                self.list(first_bucket, std::iter::repeat(None), is_leaving)
            }
            Question::FetchPages(wanted) => {
                let copies = wanted.into_iter().map_while(|(id, known)| {
                    let copy = (budget > 0).then(|| self.read(journal, id, known))?;
                    if let PageCopy::Sent(piece) = &copy {
                        budget = budget.saturating_sub(piece.bytes.len());
                    }
                    Some(copy)
                });
                Answer::Pages(copies.collect())
            }
            Question::ListDropped => Answer::Dropped(self.dropped.iter().copied().collect()),
            _ => return None,
        })
    }

    fn start_sweep(&mut self, purpose: Purpose) {
        self.sweep = PageSweep::new(purpose);
    }

    fn question(&self) -> Option<Question> {
        self.sweep.question(self)
    }

    fn absorb(&mut self, journal: &mut Journal, question: Question, answer: Answer) {
        let mut sweep = std::mem::take(&mut self.sweep);
        sweep.absorb(self, journal, question, answer);
        self.sweep = sweep;
    }

    fn sweep_percent(&self) -> u8 {
        self.sweep.percent(self.buckets.len())
    }

    fn relocate(
        &mut self,
        journal: &mut Journal,
        victims: &BTreeSet<FileId>,
        mut cursor: usize,
        budget: usize,
    ) -> Option<usize> {
        let newest_victim = *victims.last()?;
        let (mut moved_bytes, mut seen_pages) = (0, 0);
        while seen_pages < STEP_PAGES {
            let pages = &self.buckets.get(cursor)?.pages;
            seen_pages += pages.len();
            let is_doomed = |page: &Page| {
                let segments = page.pieces.iter().map(|location| location.segment);
                segments
                    .take_while(|each| *each <= newest_victim)
                    .any(|each| victims.contains(&each))
            };
            let doomed = pages.iter().filter(|(_, page)| is_doomed(page)).map(|(id, _)| *id);
            for id in doomed.collect::<Vec<PageId>>() {
                if moved_bytes >= budget {
                    return Some(cursor);
                } else if let PageCopy::Sent(piece) = self.read(journal, id, None) {
                    moved_bytes += piece.bytes.len();
                    self.append(journal, id, &piece);
                }
            }
            cursor += 1;
        }
        Some(cursor)
    }

    fn respread(&mut self, spread: Spread) {
        self.spread = spread;
        if spread.has_grown() {
            self.unpurged_buckets = self.buckets.len();
        }
    }

    fn tidy(&mut self, journal: &mut Journal) {
        let mut seen_pages = 0;
        while self.unpurged_buckets > 0 && seen_pages < STEP_PAGES {
            self.unpurged_buckets -= 1;
            self.next_purge = (self.next_purge + 1) % self.buckets.len();
            let Bucket { pages, digest } = &mut self.buckets[self.next_purge];
            seen_pages += pages.len();
            let has_left = |id| self.spread.has_grown() && !is_kept(self.spread, self.group, id);
            for (id, page) in
                pages.extract_if(|id, _| self.dropped.contains(&id.tree) || has_left(*id))
            {
                *digest ^= page.digest(id);
                self.count -= 1;
                self.lost.remove(&id);
                page.pieces.into_iter().for_each(|location| journal.release(location));
            }
            pages.shrink_to(2 * pages.len());
        }
    }

    fn count(&self) -> (u64, u64) {
        (self.count, self.lost.len() as u64)
    }
}
