//! Writing to a leaf without reading it.
//!
//! Each new row adds an entry to some leaf of every index, and in a large index that leaf is seldom
//! cached. Yet the entry needs none of the leaf's rows. It needs the fences, to know that the key
//! belongs there, a place for its lock, and the stored version, for its delta to build on.
//!
//! So a home that evicts such a leaf keeps its *outline*, which is just that. The next *blind* write
//! makes a *hollow* page of it: an owned leaf like any other, but with only the changes since. Any
//! operation that needs more waits while the page is *filled* from the stores. `README.md` has the
//! argument.
//!
//! An insert into a unique index must also know that its key is new. So the outline of a leaf that was once read for
//! such an insert has a filter of its keys.

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use tidepool_base::storage::{PageVersion, StoredPage};
use tidepool_base::{Change, Key, KeyRange, PageId, Shortcut, Timestamp, mark, planted};
use tidepool_btree::{Body, KeyFilter, Leaf, Link, Page, Position};
use tidepool_protocol::Premise;

use crate::config::Config;
use crate::contents::{Contents, Stored};
use crate::floor::Traces;
use crate::listing::Sweep;
use crate::loads::Loads;
use crate::message::{Action, Operation, REPLAY_NUMBER};
use crate::pool::{Owned, Pool};
use crate::site::Site;

/// A page that has this much in loose versions is busy enough to be cached whole.
const MAX_LOOSE_BYTES: usize = 8 << 10;
/// About as much memory as a few pages have.
const MAX_DROPPED_PER_STEP: usize = 256;

/// What is kept of a leaf when it is evicted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Remnant {
    Nothing,
    Outline,
    OutlineWithKeys,
}

impl Remnant {
    /// What would have spared the operation a read. Most inserts go to a tail, which gets none once it is evicted.
    #[inline]
    pub fn for_operation(operation: &Operation) -> Remnant {
        match &operation.action {
            Action::Lock { want, .. } if want.mode.writes() => match want.premise {
                Premise::Any => Remnant::Outline,
                Premise::Absent | Premise::AbsentSince(_) | Premise::FetchUnlessTaken
                    if operation.waited_for_store =>
                {
                    Remnant::OutlineWithKeys
                }
                _ => Remnant::Nothing,
            },
            _ => Remnant::Nothing,
        }
    }

    fn with(keys: &Option<Box<KeyFilter>>) -> Remnant {
        if keys.is_some() { Remnant::OutlineWithKeys } else { Remnant::Outline }
    }
}

/// A clean leaf without its rows.
struct Outline {
    range: KeyRange,
    right: Option<u64>,
    version: PageVersion,
    deltas: u32,
    delta_bytes: u32,
    row_bytes: u32,
    traces: Traces,
    keys: Option<Box<KeyFilter>>,
    /// It comes of a hollow page, so the hand passes over it once.
    has_served: bool,
}

impl Outline {
    fn memory_bytes(&self) -> usize {
        let fences = std::iter::once(&self.range.start).chain(&self.range.end);
        let long_fences = fences.map(|key| key.len()).filter(|bytes| *bytes >= size_of::<Key>());
        // The map adds a hash and a slot.
        size_of::<(PageId, Outline)>()
            + 16
            + long_fences.sum::<usize>()
            + self.keys.as_ref().map_or(0, |it| it.memory_bytes())
    }
}

/// Of pages whose home is this shard, and which no one has owned since.
#[derive(Default)]
pub struct Outlines {
    by_page: IndexMap<PageId, Outline, FxBuildHasher>,
    pub bytes: usize,
    hand: usize,
    /// It drops those that have another home now (`epoch.rs`).
    pub sweep: Sweep,
    /// Whether one has spared a read since the clock's hand last came round.
    has_served: bool,
    /// What they may take beyond a third of the cache.
    bonus_bytes: usize,
}

impl Outlines {
    /// Returns what kind it was.
    pub fn forget(&mut self, id: PageId) -> Remnant {
        self.take(id).map_or(Remnant::Nothing, |outline| Remnant::with(&outline.keys))
    }

    pub fn is_empty(&self) -> bool {
        self.by_page.is_empty()
    }

    pub fn fences_around(&self, id: PageId, key: &[u8]) -> Option<KeyRange> {
        self.by_page.get(&id).map(|it| &it.range).filter(|it| it.contains(key)).cloned()
    }

    /// As [`Page::step_right`]. After a split, each shard's stale route would otherwise cost a read.
    pub fn step_right(&self, id: PageId, position: Position<'_>) -> Option<Link> {
        let Outline { range, right, .. } = self.by_page.get(&id)?;
        let start = range.end.as_ref().filter(|end| position.reaches(end))?.clone();
        Some(Link { start, page: (*right)? })
    }

    pub fn begin_sweep(&mut self) {
        self.sweep = Sweep::of(self.by_page.len());
    }

    pub fn continue_sweep(&mut self, most: usize, is_kept: impl Fn(PageId) -> bool) {
        for index in self.sweep.step(self.by_page.len(), most) {
            let id = *self.by_page.get_index(index).expect("the sweep is in range").0;
            if !is_kept(id) {
                self.forget(id);
            }
        }
    }

    /// For each turn of the clock. An outline spares a read for a twentieth of a page's memory. So while they are in use, they
    /// take the room of pages that are read only once. They leave the `busy_bytes` of other pages, and room for those to grow.
    pub fn review_share(&mut self, cache_bytes: usize, route_bytes: usize, busy_bytes: usize) {
        let left =
            (route_bytes + busy_bytes + busy_bytes / 8 + cache_bytes / 8).max(cache_bytes / 4);
        let most = cache_bytes.saturating_sub(left + cache_bytes / 3);
        self.bonus_bytes = match std::mem::take(&mut self.has_served) {
            true => most,
            false => most.min(self.bonus_bytes - self.bonus_bytes.div_ceil(16)),
        };
    }

    /// Drops a few, if they have more than their share. Many never serve, such as those of a tail's leaves.
    pub fn shrink(&mut self, cache_bytes: usize) {
        for _ in 0..MAX_DROPPED_PER_STEP {
            if self.bytes <= cache_bytes / 3 + self.bonus_bytes {
                return;
            }
            self.hand = (self.hand + 1) % self.by_page.len();
            let (&id, outline) = self.by_page.get_index_mut(self.hand).expect("it is in range");
            if !std::mem::take(&mut outline.has_served) {
                self.forget(id);
            }
        }
    }

    fn take(&mut self, id: PageId) -> Option<Outline> {
        self.by_page.swap_remove(&id).inspect(|outline| self.bytes -= outline.memory_bytes())
    }

    fn insert(&mut self, id: PageId, outline: Outline) {
        self.bytes += outline.memory_bytes();
        assert!(self.by_page.insert(id, outline).is_none(), "page {id} was owned and outlined");
    }
}

pub struct Hollow {
    /// The size of the rows that it lacks.
    row_bytes: usize,
    /// Of those rows.
    keys: Option<Box<KeyFilter>>,
    /// It takes no operation and starts no write until it is filled.
    pub is_filling: bool,
    /// The stores have refused its delta, so the write in flight waits for the rows.
    owes_image: bool,
}

/// Whether this is a writer's lock whose outcome the stored rows can't change.
fn needs_no_rows(action: &Action, keys: Option<&KeyFilter>) -> bool {
    let Action::Lock { key, want, .. } = action else { return false };
    let is_untouched_since = |since| {
        let is_new = keys.is_some_and(|it| it.forgotten <= since && it.excludes(key));
        mark!(key_known_to_be_new_without_its_leaf, is_new);
        is_new
    };
    want.mode.writes()
        && match want.premise {
            Premise::Any => true,
            Premise::Absent => is_untouched_since(Timestamp::MAX),
            Premise::AbsentSince(since) => is_untouched_since(since),
            // Its answer says when the key may last have been written.
            Premise::FetchUnlessTaken => is_untouched_since(Timestamp::ZERO),
            _ => false,
        }
}

impl Owned {
    /// Whether the action would do just the same on the whole page. No one ever waits in a hollow
    /// page's table of locks, so a release there sets nothing going.
    pub fn runs_hollow(&self, config: &Config, id: PageId, action: &Action) -> bool {
        let Some(hollow) = self.hollow.as_ref().filter(|it| !it.is_filling) else { return false };
        let Contents { page, locks, stored, .. } = &self.contents;
        let has_room = |bytes: usize| {
            hollow.row_bytes + page.size_bytes() + bytes <= config.page_bytes
                && page.leaf().is_some_and(|leaf| leaf.loose_bytes() < MAX_LOOSE_BYTES)
        };
        match action {
            Action::Lock { key, .. } => {
                // A version here may be the replay of one that the whole page has forgotten.
                let is_vacant = |leaf: &Leaf| leaf.is_vacant(&KeyRange::only(key.clone()));
                let keys = hollow.keys.as_deref().filter(|_| page.leaf().is_some_and(is_vacant));
                needs_no_rows(action, keys)
                    && locks.is_free(key)
                    && stored.has_room_for_delta(config, id)
            }
            Action::Install { key, change: Change::Put(row), .. } => {
                has_room(Leaf::size_of_row(key, row))
            }
            Action::Intend { intents, .. } => {
                has_room(intents.iter().map(|(key, it)| Leaf::size_of_row(key, it)).sum())
            }
            Action::Release { .. } | Action::Advance { .. } => true,
            Action::Read { .. } if planted!(hollow_page_is_read) => true,
            _ => false,
        }
    }
}

impl Pool {
    /// For a page that is being evicted.
    pub fn keep_outline(&mut self, site: &Site, id: PageId, owned: Owned) {
        let Owned { contents: Contents { page, stored, traces, .. }, hollow, .. } = owned;
        // A version from an earlier era may yet be outranked by a ghost, with other fences.
        // But no one else has had a hollow page since its version was certain.
        let is_certain =
            stored.takes_deltas && (stored.version.epoch >= site.era || hollow.is_some());
        if owned.remnant != Remnant::Nothing
            && is_certain
            && Shortcut::HollowPages.is_on()
            && site.homes.of(id) == site.me
            && let Some(leaf) = page.leaf()
        {
            let row_bytes = page.size_bytes() + hollow.as_ref().map_or(0, |it| it.row_bytes);
            let has_served = hollow.is_some();
            let keys = match hollow {
                Some(hollow) if planted!(filter_lacks_new_keys) => hollow.keys.map(|it| *it),
                Some(hollow) => hollow.keys.and_then(|keys| keys.with(leaf)),
                None if owned.remnant == Remnant::Outline => None,
                None => KeyFilter::of(leaf, site.config.page_bytes),
            };
            let outline = Outline {
                range: page.range,
                right: page.right,
                version: stored.version,
                deltas: stored.deltas,
                delta_bytes: stored.delta_bytes as u32,
                row_bytes: row_bytes as u32,
                traces,
                keys: keys.map(Box::new),
                has_served,
            };
            self.outlines.insert(id, outline);
            self.outlines.shrink(site.config.cache_bytes);
        }
    }

    /// For an operation on a page that no one owns. Makes a hollow page for it, if that will do.
    pub fn revive(&mut self, site: &mut Site, operation: &Operation) -> Option<usize> {
        let (id, Action::Lock { key, .. } | Action::Install { key, .. }) =
            (operation.page, &operation.action)
        else {
            return None;
        };
        let outline = self.outlines.by_page.get(&id)?;
        let is_blind = needs_no_rows(&operation.action, outline.keys.as_deref())
            || site.waivers.covers_install(operation)
            || operation.transaction.number == REPLAY_NUMBER;
        if !is_blind || !outline.range.contains(key) {
            return None;
        }
        let Outline { range, right, version, deltas, delta_bytes, row_bytes, traces, keys, .. } =
            self.outlines.take(id)?;
        let page = Page { range, right, body: Body::Leaf(Leaf::default()) };
        let stored =
            Stored { deltas, delta_bytes: delta_bytes as usize, ..Stored::after_image(version) };
        let index = self.insert(id, Contents { traces, ..Contents::new(page, stored) });
        self.owned[index].remnant = Remnant::with(&keys);
        self.owned[index].hollow = Some(Hollow {
            row_bytes: row_bytes as usize,
            keys,
            is_filling: false,
            owes_image: false,
        });
        site.counters.reads_spared += 1;
        self.outlines.has_served = true;
        Some(index)
    }

    /// Returns whether the page at `index` is hollow, and so has yet to be filled.
    pub fn want_rows(&mut self, index: usize) -> bool {
        let Some(hollow) = &mut self.owned[index].hollow else { return false };
        if !std::mem::replace(&mut hollow.is_filling, true) {
            self.chores.to_fill.push(self.id(index));
        }
        true
    }

    /// Returns whether the page, whose delta the stores have refused, must be filled first.
    pub fn put_off_image(&mut self, index: usize) -> bool {
        self.owned[index].hollow.iter_mut().for_each(|hollow| hollow.owes_image = true);
        self.want_rows(index)
    }

    /// A read waits for the page's write, so that there is no doubt about the version that it finds.
    pub fn start_fills(&mut self, site: &mut Site, loads: &mut Loads) {
        let owned = &self.owned;
        let is_ready = |id: &mut PageId| {
            let owned = &owned[&*id];
            owned.writing.is_none() || owned.hollow.as_ref().is_some_and(|it| it.owes_image)
        };
        self.chores.to_fill.extract_if(.., is_ready).for_each(|id| loads.read(site, id));
    }

    /// Returns the operations that may go on.
    pub fn fill(&mut self, site: &mut Site, index: usize, found: StoredPage) -> Vec<Operation> {
        let (id, owned) = (self.id(index), &mut self.owned[index]);
        let hollow = owned.hollow.take().expect("only a hollow page is read while it is owned");
        let StoredPage::Present { version, bytes, .. } = found else {
            panic!("page {id} was stored, and is now {found:?}");
        };
        let Contents { page, stored, unsaved, .. } = &mut owned.contents;
        // A delta that was refused may have reached one store.
        let refused = u64::from(hollow.owes_image);
        assert!(version <= stored.version && stored.version.counter - version.counter <= refused);
        // It is not pruned as it is loaded, since the horizon may have passed changes that it lacks.
        let whole = Page::from_stored(&bytes).unwrap_or_else(|why| panic!("page {id}: {why}"));
        assert_eq!((&whole.range, whole.right), (&page.range, page.right), "page {id}");
        let changes = std::mem::replace(page, whole);
        let leaves = page.leaf_mut().zip(changes.leaf());
        leaves.map(|(leaf, changes)| leaf.add_changes_of(changes)).expect("both are leaves");

        if unsaved.is_none() || hollow.owes_image {
            self.prune(site, index);
        }
        if hollow.owes_image {
            self.write_image(site, index);
        }
        self.recharge(index);
        std::mem::take(&mut self.owned[index].deferred)
    }

    /// For a hollow page whose tree turns out to be dropped. Returns the operations to refuse.
    pub fn discard_hollow(&mut self, site: &mut Site, index: usize) -> Vec<Operation> {
        // Its changes are never stored, so no one may read the page again.
        self.give_up_tree(site, self.id(index).tree);
        let writing = self.owned[index].writing.take().map(|writing| writing.mark);
        let (_, Owned { contents, deferred, .. }) = self.remove_owned(index);
        let marks = contents.unsaved.map(|unsaved| unsaved.mark).into_iter().chain(writing);
        marks.for_each(|mark| self.checkpoints.release(mark));
        deferred
    }
}
