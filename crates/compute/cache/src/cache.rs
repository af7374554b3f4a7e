//! The pages in this node's memory: loading them, and keeping within the budget.

use std::collections::VecDeque;
use std::time::Duration;

use indexmap::IndexMap;
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};
use tidepool_base::storage::{PageVersion, StorageCommand, StoredPage};
use tidepool_base::{Incarnation, Moment, PageId, Timestamp};
use tidepool_btree::Page;

use crate::checkpoint::Writing;
use crate::floor::Traces;
use crate::locks::LockTable;
use crate::placement::Usage;
use crate::{Message, Operation, PageCache};

const MAX_LOADS_IN_FLIGHT: usize = 512;
/// Bounds the pause that one call of `evict` can cause.
const MAX_EVICTION_STEPS: usize = 512;
/// So that a stream of pages that are used once has to go round several times to displace others.
const MAX_USES: u8 = 8;

/// What the stores have of a page.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Stored {
    /// Of the last write that was begun.
    pub version: PageVersion,
    pub deltas: u32,
    pub delta_bytes: usize,
    pub unsaved_links: u32,
    /// Whether that version plus the unsaved changes is the page, so that a delta will do.
    pub takes_deltas: bool,
    /// It was loaded into a cache that is evicting, and has not been written since.
    pub comes_and_goes: bool,
}

/// Changes that no write of the page has taken yet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Unsaved {
    /// They all lie above this. Links, which are only hints, leave it at the maximum.
    pub mark: Timestamp,
    #[serde(skip)]
    pub due: Moment,
}

/// All that moves when a page changes hands.
#[derive(Debug, Serialize, Deserialize)]
pub struct Contents {
    pub(crate) page: Page,
    pub(crate) locks: LockTable,
    pub(crate) stored: Stored,
    pub(crate) unsaved: Option<Unsaved>,
    pub(crate) usage: Usage,
    pub(crate) traces: Traces,
    /// And has not moved since (`relink.rs`).
    pub(crate) is_made_in_bulk: bool,
    /// Clocks don't compare across nodes, so moments travel as distances from now.
    pub(crate) due_in: Duration,
    pub(crate) window_age: Duration,
}

impl Contents {
    pub(crate) fn new(page: Page, stored: Stored) -> Contents {
        Contents {
            page,
            locks: LockTable::default(),
            stored,
            unsaved: None,
            usage: Usage::default(),
            traces: Traces::default(),
            is_made_in_bulk: false,
            due_in: Duration::ZERO,
            window_age: Duration::MAX,
        }
    }
}

/// A page that this node alone may write.
pub struct Owned {
    pub contents: Contents,
    pub writing: Option<Writing>,
    pub wants_split: bool,
    /// Where it goes once its home agrees.
    pub departing_to: Option<Incarnation>,
    /// The nodes that may have copies. While `is_revoking`, those that have yet to answer.
    pub sharers: Vec<Incarnation>,
    pub last_copied: Moment,
    pub is_revoking: bool,
    /// Operations that wait for a revocation, or for a split.
    pub deferred: Vec<Operation>,
    /// Rises with each use, and falls as the clock's hand comes by.
    uses: u8,
    charged_bytes: usize,
}

impl Owned {
    /// Whether a read right may be granted now.
    pub fn may_share(&self) -> bool {
        self.can_move() && !self.is_revoking && self.contents.locks.is_empty()
    }

    #[inline]
    pub fn note_use(&mut self) {
        self.uses = MAX_USES.min(self.uses + 1);
    }

    /// Whether nothing is under way that ties the page to this node.
    pub fn can_move(&self) -> bool {
        self.writing.is_none() && self.departing_to.is_none() && !self.wants_split
    }

    /// Whether a split is sure to be tried, on this node.
    pub fn will_split(&self) -> bool {
        let is_splitting = self.writing.as_ref().is_some_and(|writing| writing.split.is_some());
        is_splitting || self.wants_split && self.departing_to.is_none()
    }

    fn memory_bytes(&self) -> usize {
        size_of::<Owned>() + self.contents.page.memory_bytes()
    }
}

struct Copy {
    page: Page,
    is_referenced: bool,
}

#[derive(Default)]
pub struct Cache {
    pub owned: IndexMap<PageId, Box<Owned>, FxBuildHasher>,
    copies: IndexMap<PageId, Box<Copy>, FxBuildHasher>,
    /// Pages that are this node's but not here yet: being read, or being made by a split.
    pub awaited: FxHashMap<PageId, Vec<Operation>>,
    loads_in_flight: usize,
    loads_queued: VecDeque<PageId>,
    pub bytes: usize,
    /// The clock's hand, over the owned pages and then the copies.
    hand: usize,
    last_eviction: Option<Moment>,
}

impl Cache {
    pub fn memory_bytes(&self) -> usize {
        self.bytes
    }

    pub fn copied_pages(&self) -> impl ExactSizeIterator<Item = PageId> {
        self.copies.keys().copied()
    }

    /// Brings the count of bytes up to date after the page at `index` has changed.
    pub fn recharge(&mut self, index: usize) {
        let owned = &mut self.owned[index];
        self.bytes = self.bytes + owned.memory_bytes() - owned.charged_bytes;
        owned.charged_bytes = owned.memory_bytes();
    }

    pub fn insert(&mut self, id: PageId, contents: Contents) -> usize {
        let owned = Owned {
            contents,
            writing: None,
            wants_split: false,
            departing_to: None,
            sharers: Vec::new(),
            last_copied: Moment::ZERO,
            is_revoking: false,
            deferred: Vec::new(),
            uses: 0,
            charged_bytes: 0,
        };
        let (index, previous) = self.owned.insert_full(id, Box::new(owned));
        assert!(previous.is_none() && !self.copies.contains_key(&id), "page {id} came twice");
        self.recharge(index);
        index
    }

    /// The last page takes over the index.
    pub fn remove(&mut self, index: usize) -> (PageId, Contents) {
        let (id, owned) = self.owned.swap_remove_index(index).expect("the index is in use");
        assert!(owned.writing.is_none() && owned.sharers.is_empty(), "page {id} left too soon");
        self.bytes -= owned.charged_bytes;
        (id, owned.contents)
    }

    pub fn id(&self, index: usize) -> PageId {
        *self.owned.get_index(index).expect("the index is in use").0
    }

    pub fn insert_copy(&mut self, id: PageId, page: Page) {
        self.remove_copy(id);
        self.bytes += page.memory_bytes();
        self.copies.insert(id, Box::new(Copy { page, is_referenced: true }));
    }

    pub fn remove_copy(&mut self, id: PageId) {
        self.bytes -= self.copies.swap_remove(&id).map_or(0, |copy| copy.page.memory_bytes());
    }

    pub fn remove_copies(&mut self) {
        self.bytes -=
            self.copies.drain(..).map(|(_, copy)| copy.page.memory_bytes()).sum::<usize>();
    }

    pub fn use_copy(&mut self, id: PageId) -> Option<&Page> {
        let copy = self.copies.get_mut(&id)?;
        copy.is_referenced = true;
        Some(&copy.page)
    }
}

impl PageCache {
    /// Reads a page that no one owns. Only its home does this, so two nodes never do at once.
    pub(crate) fn load(&mut self, mut operation: Operation) {
        operation.waited_for_store = true;
        self.cache.loads_queued.push_back(operation.page);
        self.cache.awaited.insert(operation.page, vec![operation]);
        self.start_loads();
    }

    fn start_loads(&mut self) {
        while self.cache.loads_in_flight < MAX_LOADS_IN_FLIGHT
            && let Some(page) = self.cache.loads_queued.pop_front()
        {
            self.cache.loads_in_flight += 1;
            self.counters.store_reads += 1;
            self.outbox.storage.push_back(StorageCommand::ReadPage { page });
        }
    }

    pub(crate) fn handle_page_read(&mut self, id: PageId, found: StoredPage) {
        self.cache.loads_in_flight -= 1;
        self.start_loads();
        if !self.repeat_if_in_doubt(id, &found) {
            self.finish_load(id, found);
        }
    }

    pub(crate) fn finish_load(&mut self, id: PageId, found: StoredPage) {
        let waiting = self.cache.awaited.remove(&id).expect("the page was asked for");
        let ends_in_cut = matches!(&found, StoredPage::Present { bytes, deltas: 0, .. } if Page::is_cut_image(bytes));
        let contents = match found {
            StoredPage::Present { version, bytes, deltas } => {
                // The stores have checked the bytes, so this is a bug or a newer release's page.
                let page = Page::load(&bytes, self.checkpoints.horizon.as_ref())
                    .unwrap_or_else(|why| panic!("page {id}: {why}"));
                let is_recent = |last| self.now - last < self.config.checkpoint_lag;
                let comes_and_goes = self.cache.last_eviction.is_some_and(is_recent);
                let stored = Stored { deltas, comes_and_goes, ..Stored::after_image(version) };
                Contents::new(page, stored)
            }
            StoredPage::Absent => {
                let page = Page::initial(id.number)
                    .unwrap_or_else(|| panic!("page {id} is linked, yet the stores never had it"));
                Contents::new(page, Stored::default())
            }
            StoredPage::Dropped => {
                waiting.into_iter().for_each(|operation| self.refuse_dropped(operation));
                if self.is_open {
                    self.tell_home_of_eviction(id);
                } else if self.listed {
                    self.vanished.push(id);
                }
                return;
            }
        };
        if self.may_have_been_retired(&contents) {
            return self.write_before_use(id, contents, waiting);
        }
        let index = self.cache.insert(id, contents);
        self.floors.note_look(&mut self.cache.owned[index].contents.traces);
        if self.cache.owned[index].memory_bytes() > self.config.max_page_bytes {
            self.prune(index);
        }
        self.note_if_deserted(index);
        if ends_in_cut {
            self.note_change(index, None);
        }
        waiting.into_iter().for_each(|operation| self.dispatch(operation));
    }

    pub(crate) fn tell_home_of_eviction(&mut self, page: PageId) {
        let home = self.homes.of(page);
        if home != self.me {
            self.outbox.send(home, Message::Evicted { page });
        }
    }

    /// A clock: the hand passes over a page that has been used more than once, starts the write
    /// of one that is dirty, and takes one that is neither.
    pub(crate) fn evict(&mut self) {
        let routes = self.routes.memory_bytes().min(self.config.cache_bytes / 4);
        let budget = self.config.cache_bytes - routes;
        let steps = MAX_EVICTION_STEPS.min(self.cache.owned.len() + self.cache.copies.len());
        for _ in 0..steps {
            let cache = &mut self.cache;
            if cache.bytes <= budget {
                return;
            }
            cache.hand = (cache.hand + 1) % (cache.owned.len() + cache.copies.len());
            let index = cache.hand;
            if let Some(index) = index.checked_sub(cache.owned.len()) {
                let (&id, copy) = cache.copies.get_index_mut(index).expect("the hand is in range");
                if !std::mem::take(&mut copy.is_referenced) {
                    cache.remove_copy(id);
                }
                continue;
            }
            let owned = &mut cache.owned[index];
            let is_in_use = !owned.can_move() || !owned.contents.locks.is_empty();
            if owned.uses > 1 || is_in_use {
                owned.uses -= u8::from(owned.uses > 1);
                continue;
            }
            if owned.contents.unsaved.is_some() {
                self.write_if_there_is_room(index);
            } else if !owned.sharers.is_empty() {
                self.revoke_copies(index);
            } else {
                let (id, _) = cache.remove(index);
                cache.last_eviction = Some(self.now);
                self.counters.evictions += 1;
                self.tell_home_of_eviction(id);
            }
        }
    }
}
