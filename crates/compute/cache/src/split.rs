//! Splitting a page, with no log record.
//!
//! 1. The new pages are written to the stores, and entered in the directory. Nothing links to them.
//! 2. The old page is written, cut short and linking to them. That one write is the split.
//! 3. The page is cut in memory, and the parent is told.
//!
//! Until step 3 the page stays whole, stays here, and goes on taking locks and installs. After a
//! crash at any point, the stores have either the wide page or the cut one with all its pieces,
//! and the logs replay onto either by key. A root keeps its number, so all of it moves into the
//! new pages and it becomes their parent.
//!
//! Step 2 may reach one store only, be missed by the next owner, and be found by the one after.
//! So that write is marked as a *cut*, and is *repeated* by whoever loads it in a later era. One
//! more write follows it, however empty, to show that it had reached a quorum. See `README.md`.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tidepool_base::storage::{PageVersion, PageWrite, StoredPage};
use tidepool_base::{Key, KeyRange, PageId, Timestamp};
use tidepool_btree::{Link, Page, ROOT};

use crate::cache::{Contents, Stored};
use crate::checkpoint::{Writing, next_version};
use crate::relink::RecentLinks;
use crate::tail::Ahead;
use crate::{Message, PageCache, Placement};

/// A split into this many pages is a bulk load, whose pages no node is about to use.
const BULK_PIECES: usize = 16;

pub struct Split {
    pieces: Vec<Link>,
    /// Writes and registrations of step 1 that are still in flight.
    steps_left: usize,
    /// The right link with which the last piece was written.
    right: Option<u64>,
    version: PageVersion,
    ahead: Option<Ahead>,
}

impl Split {
    pub fn cuts(&self, range: &KeyRange) -> bool {
        self.pieces.iter().any(|piece| piece.start > range.start && range.ends_after(&piece.start))
    }
}

/// A page of step 1.
struct Piece {
    of: PageId,
    is_registered: bool,
}

#[derive(Default)]
pub struct Splits {
    wanted: Vec<PageId>,
    pieces: FxHashMap<PageId, Piece>,
    pages_made: u64,
    pub recent: RecentLinks,
    /// Pages that are being written before they are used, each as it will then be stored.
    repeating: FxHashMap<PageId, StoredPage>,
}

impl PageCache {
    pub(crate) fn want_split(&mut self, index: usize) {
        if !std::mem::replace(&mut self.cache.owned[index].wants_split, true) {
            self.splits.wanted.push(self.cache.id(index));
        }
    }

    pub(crate) fn start_splits(&mut self) {
        for id in std::mem::take(&mut self.splits.wanted) {
            let Some((index, _, owned)) = self.cache.owned.get_full(&id) else { continue };
            if !owned.wants_split {
                continue;
            }
            if !owned.sharers.is_empty() {
                self.revoke_copies(index);
            } else if owned.writing.is_none() && owned.departing_to.is_none() {
                self.start_split(index);
                continue;
            }
            self.splits.wanted.push(id);
        }
    }

    fn start_split(&mut self, index: usize) {
        let id = self.cache.id(index);
        let page_bytes = self.config.page_bytes;
        let owned = &mut self.cache.owned[index];
        owned.wants_split = false;
        owned.contents.stored.takes_deltas &= owned.contents.unsaved.is_none();
        let was_stretched = owned.contents.page.size_bytes() > page_bytes;
        self.prune(index);
        let ahead = self.look_ahead(index);
        let owned = &mut self.cache.owned[index];
        let page = &mut owned.contents.page;
        let mut starts = page.split_keys(page_bytes);
        starts.extend(ahead.iter().flat_map(|ahead| ahead.keys.iter().cloned()));
        let has_shrunk = was_stretched && page.size_bytes() <= page_bytes - page_bytes / 8;
        // All of it might go to one piece, which could then not be written.
        let has_long_history = page.memory_bytes() > self.config.max_page_bytes
            && page.leaf().is_some_and(|leaf| leaf.loose_bytes() > self.config.max_page_bytes / 2);
        if starts.is_empty() || has_shrunk || has_long_history {
            let deferred = std::mem::take(&mut owned.deferred);
            return deferred.into_iter().for_each(|operation| self.dispatch(operation));
        }
        // A page for each gap, so that many nodes fill them at once.
        starts.extend(
            owned.contents.locks.gap_starts().filter(|&start| *start > page.range.start).cloned(),
        );
        starts.sort_unstable();
        starts.dedup();
        if id.number == ROOT {
            starts.insert(0, Key::new());
        }
        let numbers = (self.splits.pages_made..).map(|counter| self.me.unique_number(counter));
        self.splits.pages_made += starts.len() as u64;
        let pieces: Vec<_> =
            starts.into_iter().zip(numbers).map(|(start, page)| Link { start, page }).collect();

        let images: Vec<_> = cut(page, &pieces).map(|mut piece| piece.take_image()).collect();
        page.mark_saved(&KeyRange { start: pieces[0].start.clone(), end: None });
        let mark = match owned.contents.unsaved.take() {
            Some(unsaved) => unsaved.mark,
            None => {
                self.checkpoints.hold(Timestamp::MAX);
                Timestamp::MAX
            }
        };
        let version = next_version(PageVersion::default(), self.epoch);
        let mut steps_left = pieces.len();
        for (link, image) in pieces.iter().zip(images) {
            let page = PageId { number: link.page, ..id };
            let home = self.homes.of(page);
            if home != self.me {
                steps_left += 1;
                self.outbox.send(home, Message::Register { page });
            }
            self.splits.pieces.insert(page, Piece { of: id, is_registered: home == self.me });
            self.cache.awaited.insert(page, Vec::new());
            self.send_write(page, version, PageWrite::Image(image.into()));
        }
        let right = self.cache.owned[index].contents.page.right;
        let split = Some(Box::new(Split { pieces, steps_left, right, version, ahead }));
        self.cache.owned[index].writing = Some(Writing { mark, split });
    }

    pub(crate) fn handle_registered(&mut self, id: PageId) {
        let piece = self.splits.pieces.get_mut(&id).expect("the page is being made");
        assert!(!std::mem::replace(&mut piece.is_registered, true));
        self.count_step(id);
    }

    /// A new epoch's directory is made from lists that include the pieces.
    pub(crate) fn register_all_pieces(&mut self) {
        let waiting = self.splits.pieces.iter().filter(|(_, piece)| !piece.is_registered);
        for id in waiting.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.handle_registered(id);
        }
    }

    /// If what was loaded is a cut that a dead owner may have overruled, starts to write it again.
    pub(crate) fn repeat_if_in_doubt(&mut self, id: PageId, found: &StoredPage) -> bool {
        let StoredPage::Present { version, bytes, deltas: 0 } = found else { return false };
        let is_in_doubt = version.epoch < self.era && Page::is_cut_image(bytes);
        if is_in_doubt {
            self.write_and_load(id, next_version(*version, self.epoch), bytes.clone());
        }
        is_in_doubt
    }

    /// For an awaited page, which enters the cache once this image is on a quorum.
    pub(crate) fn write_and_load(&mut self, id: PageId, version: PageVersion, bytes: Bytes) {
        let stored = StoredPage::Present { version, bytes: bytes.clone(), deltas: 0 };
        self.splits.repeating.insert(id, stored);
        self.send_write(id, version, PageWrite::Image(bytes));
    }

    /// For a page that is not in the cache yet: a piece, or a repeated cut.
    pub(crate) fn handle_awaited_page_written(&mut self, id: PageId) {
        match self.splits.repeating.remove(&id) {
            Some(stored) => self.finish_load(id, stored),
            None => self.count_step(id),
        }
    }

    fn count_step(&mut self, piece: PageId) {
        let id = self.splits.pieces[&piece].of;
        let (index, _, owned) = self.cache.owned.get_full_mut(&id).expect("it stays put");
        let split = owned.writing.as_mut().and_then(|writing| writing.split.as_mut());
        let split = split.expect("the page is splitting");
        split.steps_left -= 1;
        if split.steps_left == 0 {
            let page = &mut owned.contents.page;
            let image = remainder(id, page, &split.pieces).take_cut_image();
            page.mark_saved(&KeyRange {
                start: Key::new(),
                end: Some(split.pieces[0].start.clone()),
            });
            self.replace_stored(index, image);
        }
    }

    pub(crate) fn finish_split(&mut self, index: usize, split: Split) {
        let Split { pieces, right, version, ahead, .. } = split;
        let id = self.cache.id(index);
        self.counters.splits += 1;
        let owned = &mut self.cache.owned[index];
        owned.wants_split = false;
        let old = &mut owned.contents;
        assert_eq!(old.page.right, right, "page {id} has absorbed another while it split");
        let level = old.page.level();
        let mut again = old.locks.take_unqueued();
        again.append(&mut owned.deferred);
        for operation in &mut again {
            let position = operation.action.position().expect("only keyed operations wait");
            if let Some(index) =
                pieces.partition_point(|it| position.reaches(&it.start)).checked_sub(1)
            {
                operation.page.number = pieces[index].page;
            }
        }
        let mut made: Vec<_> = cut(&old.page, &pieces)
            .map(|page| Contents {
                unsaved: old.unsaved.filter(|_| page.leaf().is_none_or(|leaf| leaf.has_unsaved())),
                usage: old.usage.inherited(self.now),
                traces: old.traces,
                is_made_in_bulk: pieces.len() >= BULK_PIECES,
                ..Contents::new(page, Stored::after_image(version))
            })
            .collect();
        for (link, contents) in pieces.iter().zip(&mut made).rev() {
            contents.locks = old.locks.split_off(&link.start, link.page);
        }
        old.page = remainder(id, &old.page, &pieces);
        old.usage = old.usage.inherited(self.now);
        let goes_home = match self.config.placement {
            Placement::Pages => false,
            Placement::Operations => true,
            Placement::Adaptive => {
                ahead.is_some()
                    || pieces.len() >= BULK_PIECES
                    || old.usage.main_user(self.homes.node_count()).is_none()
            }
        };
        self.note_change(index, None);

        let ids: Vec<_> = pieces.iter().map(|link| PageId { number: link.page, ..id }).collect();
        for (&piece, contents) in ids.iter().zip(made) {
            self.splits.pieces.remove(&piece);
            again.extend(self.cache.awaited.remove(&piece).expect("the page was reserved"));
            self.adopt(piece, contents);
        }
        if let Some(ahead) = ahead {
            self.start_watching(id, &pieces, ahead);
        }
        for piece in ids.into_iter().chain([id]) {
            let index = self.cache.owned.get_index_of(&piece).expect("it was just made");
            if self.cache.owned[index].contents.page.size_bytes() > self.config.page_bytes {
                self.want_split(index);
            } else if goes_home && self.is_open && piece != id && !self.tails.watches(piece) {
                self.start_move(index, self.homes.of(piece));
            }
        }
        if id.number != ROOT {
            if pieces.len() >= BULK_PIECES {
                self.splits.recent.remember(self.now, id.tree, level, &pieces);
            }
            pieces.into_iter().for_each(|link| self.add_link(id.tree, level, link));
        }
        again.into_iter().for_each(|operation| self.dispatch(operation));
    }
}

/// Copies of the parts of `page` that become new pages.
fn cut(page: &Page, pieces: &[Link]) -> impl Iterator<Item = Page> {
    pieces.iter().enumerate().map(|(index, piece)| {
        let (end, right) = match pieces.get(index + 1) {
            Some(next) => (Some(next.start.clone()), Some(next.page)),
            None => (page.range.end.clone(), page.right),
        };
        page.slice(KeyRange { start: piece.start.clone(), end }, right)
    })
}

/// What is left under the old number.
fn remainder(id: PageId, page: &Page, pieces: &[Link]) -> Page {
    if id.number == ROOT {
        return Page::root(page.level() + 1, pieces);
    }
    let range = KeyRange { start: page.range.start.clone(), end: Some(pieces[0].start.clone()) };
    page.slice(range, Some(pieces[0].page))
}
