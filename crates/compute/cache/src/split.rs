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

use rustc_hash::FxHashMap;
use tidepool_base::storage::{PageVersion, PageWrite};
use tidepool_base::{Key, KeyRange, PageId, Timestamp, planted};
use tidepool_btree::{Link, Page, ROOT};

use crate::config::{Config, Placement};
use crate::contents::{Contents, Stored, next_version};
use crate::handover::Moves;
use crate::message::{Action, Message, Operation};
use crate::pool::{Cuts, Pool, Writing};
use crate::relink::RecentLinks;
use crate::runs::PageNumbers;
use crate::sharers::Revoked;
use crate::site::Site;
use crate::tail::{Ahead, Tails};

/// A split into this many pages is a bulk load, whose pages no node is about to use.
const BULK_PIECES: usize = 16;

/// Fewer come of rows in no order, unless they are the last.
const ORDERED_PIECES: usize = 4;

struct Split {
    pieces: Vec<Link>,
    /// Writes and registrations of step 1 that are still in flight.
    steps_left: usize,
    /// The right link with which the last piece was written.
    right: Option<u64>,
    version: PageVersion,
    ahead: Option<Ahead>,
    /// Its pieces are about to be filled, each to many times its size.
    is_for_gaps: bool,
}

pub fn fills_many_leaves(action: &Action, config: &Config) -> bool {
    let bytes = match action {
        Action::Fill { rows, .. } => rows.size_bytes(),
        Action::Intend { intents, .. } => {
            intents.iter().map(|(key, row)| key.len() + row.len()).sum()
        }
        _ => return false,
    };
    bytes >= ORDERED_PIECES * config.page_bytes
}

/// What is left to do when a page has been cut.
pub struct Finished {
    pub level: u8,
    /// For its parent.
    pub links: Vec<Link>,
    /// The operations that have waited for it.
    pub again: Vec<Operation>,
}

/// A page of step 1.
struct Piece {
    of: PageId,
    is_registered: bool,
}

#[derive(Default)]
pub struct Splits {
    under_way: FxHashMap<PageId, Split>,
    pieces: FxHashMap<PageId, Piece>,
    numbers: PageNumbers,
    pub recent: RecentLinks,
    pub tails: Tails,
}

impl Splits {
    /// The page whose split is making this one, if any is.
    pub fn source_of(&self, piece: PageId) -> Option<PageId> {
        self.pieces.get(&piece).map(|piece| piece.of)
    }

    /// Starts a split that is wanted, or else puts it off. Returns the operations that waited for
    /// one which turns out to be needless.
    pub fn try_split(&mut self, site: &mut Site, pool: &mut Pool, id: PageId) -> Vec<Operation> {
        let found = pool.owned.get_full(&id).filter(|(.., owned)| owned.wants_split);
        let Some((index, _, owned)) = found else { return Vec::new() };
        if owned.hollow.is_some() {
            pool.want_rows(index);
        } else if !owned.sharers.is_empty() {
            pool.revoke(site, index, Revoked::All);
        } else if owned.writing.is_none() && owned.departing_to.is_none() {
            return self.start_split(site, pool, index);
        }
        pool.chores.to_split.push(id);
        Vec::new()
    }

    fn start_split(&mut self, site: &mut Site, pool: &mut Pool, index: usize) -> Vec<Operation> {
        let id = pool.id(index);
        let page_bytes = site.config.page_bytes;
        let owned = &mut pool.owned[index];
        owned.wants_split = false;
        owned.contents.stored.takes_deltas &= owned.contents.unsaved.is_none();
        let was_stretched = owned.contents.page.size_bytes() > page_bytes;
        pool.prune(site, index);
        let ahead = self.tails.look_ahead(site, pool, index);
        let owned = &mut pool.owned[index];
        let page = &mut owned.contents.page;
        let mut starts = page.split_keys(page_bytes);
        starts.extend(ahead.iter().flat_map(|ahead| ahead.keys.iter().cloned()));
        let has_shrunk = was_stretched && page.size_bytes() <= page_bytes - page_bytes / 8;
        // All of it might go to one piece, which could then not be written.
        let has_long_history = page.memory_bytes() > site.config.max_page_bytes
            && page.leaf().is_some_and(|leaf| leaf.loose_bytes() > site.config.max_page_bytes / 2);
        let is_for_gaps = owned.contents.locks.gap_starts().nth(1).is_some()
            && owned.deferred.iter().any(|it| fills_many_leaves(&it.action, &site.config));
        if (starts.is_empty() || has_shrunk) && !is_for_gaps || has_long_history {
            return std::mem::take(&mut owned.deferred);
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
        // Leaves that are made ahead of their rows are to spread the load of a tail.
        let is_ordered = page.leaf().is_some()
            && ahead.is_none()
            && !is_for_gaps
            && (page.right.is_none() || starts.len() >= ORDERED_PIECES);
        let (mut left, mut pieces) = (id, Vec::new());
        for (start, offset) in starts.into_iter().zip(1..) {
            left.number = match is_ordered {
                true => self.numbers.after(
                    site,
                    left,
                    owned.contents.usage.place.saturating_add(offset),
                ),
                false => self.numbers.any(site),
            };
            pieces.push(Link { start, page: left.number });
        }

        let images: Vec<_> = cut(page, &pieces).map(|mut piece| piece.take_image()).collect();
        page.mark_saved(&KeyRange { start: pieces[0].start.clone(), end: None });
        let mark = match owned.contents.unsaved.take() {
            Some(unsaved) => unsaved.mark,
            None => {
                pool.checkpoints.hold(Timestamp::MAX);
                Timestamp::MAX
            }
        };
        let version = next_version(PageVersion::default(), site.epoch);
        let mut steps_left = pieces.len();
        for (link, image) in pieces.iter().zip(images) {
            let page = PageId { number: link.page, ..id };
            let home = site.homes.of(page);
            if home != site.me {
                steps_left += 1;
                site.outbox.send(home, Message::Register { page });
            }
            self.pieces.insert(page, Piece { of: id, is_registered: home == site.me });
            pool.awaited.insert(page, Vec::new());
            pool.send_write(site, page, version, PageWrite::Image(image.into()));
        }
        let right = pool.owned[index].contents.page.right;
        let split = Some(Box::new(Cuts(pieces.iter().map(|piece| piece.start.clone()).collect())));
        self.under_way.insert(id, Split { pieces, steps_left, right, version, ahead, is_for_gaps });
        pool.owned[index].writing = Some(Writing { mark, split });
        Vec::new()
    }

    pub fn handle_registered(&mut self, site: &mut Site, pool: &mut Pool, id: PageId) {
        let piece = self.pieces.get_mut(&id).expect("the page is being made");
        assert!(!std::mem::replace(&mut piece.is_registered, true));
        self.count_step(site, pool, id);
    }

    /// A new epoch's directory is made from lists that include the pieces.
    pub fn register_all_pieces(&mut self, site: &mut Site, pool: &mut Pool) {
        let waiting = self.pieces.iter().filter(|(_, piece)| !piece.is_registered);
        for id in waiting.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.handle_registered(site, pool, id);
        }
    }

    /// A piece has been written, or registered.
    pub fn count_step(&mut self, site: &mut Site, pool: &mut Pool, piece: PageId) {
        let id = self.pieces[&piece].of;
        let (index, _, owned) = pool.owned.get_full_mut(&id).expect("it stays put");
        let split = self.under_way.get_mut(&id).expect("the page is splitting");
        split.steps_left -= 1;
        if split.steps_left == 0 {
            let page = &mut owned.contents.page;
            let image = remainder(id, page, &split.pieces).take_cut_image();
            page.mark_saved(&KeyRange {
                start: Key::new(),
                end: Some(split.pieces[0].start.clone()),
            });
            pool.replace_stored(site, index, image);
        }
    }

    /// Step 3.
    pub fn finish_split(
        &mut self,
        site: &mut Site,
        pool: &mut Pool,
        moves: &mut Moves,
        index: usize,
    ) -> Finished {
        let id = pool.id(index);
        let Split { pieces, right, version, ahead, is_for_gaps, .. } =
            self.under_way.remove(&id).expect("the page was splitting");
        site.counters.splits += 1;
        let owned = &mut pool.owned[index];
        owned.wants_split = false;
        let old = &mut owned.contents;
        assert_eq!(old.page.right, right, "page {id} has absorbed another while it split");
        let level = old.page.level();
        let (reads, mut again) = old.locks.take_unqueued();
        again.append(&mut owned.deferred);
        again.iter_mut().for_each(|operation| _ = readdress(operation, &pieces));
        let mut made: Vec<_> = cut(&old.page, &pieces)
            .map(|page| Contents {
                unsaved: old.unsaved.filter(|_| page.leaf().is_none_or(|leaf| leaf.has_unsaved())),
                usage: old.usage.inherited(site.now, pieces.len()),
                traces: if planted!(early_after_split) { Default::default() } else { old.traces },
                is_made_in_bulk: pieces.len() >= BULK_PIECES,
                ..Contents::new(
                    page,
                    Stored { outranks_ghosts: true, ..Stored::after_image(version) },
                )
            })
            .collect();
        for (contents, offset) in
            made.iter_mut().zip((1..).step_by(if is_for_gaps { 2 * BULK_PIECES } else { 1 }))
        {
            contents.usage.place = old.usage.place.saturating_add(offset);
        }
        for (link, contents) in pieces.iter().zip(&mut made).rev() {
            contents.locks = old.locks.split_off(&link.start, link.page);
        }
        for mut reader in reads {
            let piece = readdress(&mut reader.operation, &pieces);
            piece.map_or(&mut *old, |index| &mut made[index]).locks.resume_read(reader, site);
        }
        old.page = remainder(id, &old.page, &pieces);
        // Each would otherwise find out by a wasted hop. A hint waits for a frame that goes anyway.
        if let ([link], None) = (&pieces[..], &ahead) {
            for visitor in old.usage.visitors(site.homes.staying()).filter(|&it| it != site.me) {
                site.outbox
                    .send(visitor, Message::Hint { tree: id.tree, level, link: link.clone() });
            }
        }
        old.usage = old.usage.inherited(site.now, pieces.len());
        let goes_home = match site.config.placement {
            Placement::Pages => false,
            Placement::Operations => true,
            Placement::Adaptive => {
                ahead.is_some()
                    || is_for_gaps
                    || pieces.len() >= BULK_PIECES
                    || old.usage.main_user(site.homes.shard_count()).is_none()
            }
        };
        pool.note_change(site, index, None);

        let ids: Vec<_> = pieces.iter().map(|link| PageId { number: link.page, ..id }).collect();
        for (&piece, contents) in ids.iter().zip(made) {
            self.pieces.remove(&piece);
            again.extend(pool.awaited.remove(&piece).expect("the page was reserved"));
            pool.adopt(site, piece, contents);
        }
        if let Some(ahead) = ahead {
            self.tails.start_watching(site, pool, id, &pieces, ahead);
        }
        for piece in ids.into_iter().chain([id]) {
            let index = pool.owned.get_index_of(&piece).expect("it was just made");
            if pool.owned[index].contents.page.size_bytes() > site.config.page_bytes {
                pool.want_split(index);
            } else if goes_home && site.is_open && piece != id && !self.tails.watches(piece) {
                moves.start_move(site, pool, index, site.homes.of(piece));
            }
        }
        let links = if id.number == ROOT { Vec::new() } else { pieces };
        if links.len() >= BULK_PIECES {
            self.recent.remember(site.now, id.tree, level, &links);
        }
        Finished { level, links, again }
    }
}

/// Sends a waiting operation to the piece that has its key, if one has, and says which that is.
fn readdress(operation: &mut Operation, pieces: &[Link]) -> Option<usize> {
    let position = operation.action.position().expect("only keyed operations wait");
    let index = pieces.partition_point(|it| position.reaches(&it.start)).checked_sub(1)?;
    operation.page.number = pieces[index].page;
    Some(index)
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
