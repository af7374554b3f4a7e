//! The pages in this shard's memory: the buffer pool.

use std::sync::Arc;

use indexmap::IndexMap;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use tidepool_base::{Incarnation, Key, KeyRange, Moment, PageId, Timestamp, mark, planted};

use crate::chores::Chores;
use crate::contents::Contents;

use crate::hollow::{Hollow, Outlines, Remnant};
use crate::listing::Census;
use crate::marks::Checkpoints;
use crate::message::Operation;
use crate::shared_copies::{Copy, SharedCopies};
use crate::sharers::Sharers;

/// So that a stream of pages that are used once has to go round several times to displace others.
const MAX_USES: u8 = 8;

/// A write in flight, which holds the mark of the changes that it took.
pub struct Writing {
    pub mark: Timestamp,
    pub split: Option<Box<Cuts>>,
}

/// Where a split that is under way cuts its page.
pub struct Cuts(pub Vec<Key>);

impl Cuts {
    pub fn cuts(&self, range: &KeyRange) -> bool {
        self.0.iter().any(|cut| *cut > range.start && range.ends_after(cut))
    }
}

/// A page that this node alone may write.
pub struct Owned {
    pub contents: Contents,
    pub writing: Option<Writing>,
    pub wants_split: bool,
    /// Where it goes once its home agrees.
    pub departing_to: Option<Incarnation>,
    pub sharers: Sharers,
    pub last_copied: Moment,
    /// Operations that wait for a revocation, for a split, or for the rows of a hollow page.
    pub deferred: Vec<Operation>,
    pub hollow: Option<Hollow>,
    pub remnant: Remnant,
    /// Rises with each use, and falls as the clock's hand comes by.
    pub uses: u8,
    charged_bytes: usize,
}

impl Owned {
    /// Whether a read right may be granted now.
    pub fn may_share(&self) -> bool {
        self.can_move()
            && !self.sharers.is_revoking()
            && self.contents.locks.has_only_shared()
            && (!self.contents.page.has_intents() || planted!(intent_page_is_copied))
    }

    #[inline]
    pub fn note_use(&mut self) {
        self.uses = MAX_USES.min(self.uses + 1);
    }

    /// Whether nothing is under way that ties the page to this node.
    pub fn can_move(&self) -> bool {
        self.writing.is_none()
            && self.departing_to.is_none()
            && !self.wants_split
            && !self.is_filling()
    }

    pub fn is_in_use(&self) -> bool {
        !self.can_move() || !self.contents.locks.is_empty()
    }

    pub fn is_filling(&self) -> bool {
        self.hollow.as_ref().is_some_and(|hollow| hollow.is_filling)
    }

    /// Whether a split is sure to be tried, on this node.
    pub fn will_split(&self) -> bool {
        let is_splitting = self.writing.as_ref().is_some_and(|writing| writing.split.is_some());
        is_splitting || self.wants_split && self.departing_to.is_none()
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Owned>() + self.contents.page.memory_bytes()
    }
}

#[derive(Default)]
pub struct Pool {
    pub owned: IndexMap<PageId, Box<Owned>, FxBuildHasher>,
    pub census: Census,
    pub copies: IndexMap<PageId, Arc<Copy>, FxBuildHasher>,
    /// If the shard has siblings.
    pub shared_copies: Option<Arc<SharedCopies>>,
    /// Pages that are this node's but not here yet: being read, or being made by a split.
    pub awaited: FxHashMap<PageId, Vec<Operation>>,
    pub outlines: Outlines,
    /// Without the outlines.
    pub bytes: usize,
    /// The clock's hand, over the owned pages and then the copies.
    pub hand: usize,
    /// Of the whole pages and copies that it has passed over in this turn, since they are in steady use.
    pub busy_bytes: usize,
    pub last_eviction: Option<Moment>,
    /// Pages on which some transaction may be waiting for a lock.
    pub contended: FxHashSet<PageId>,
    /// When those waits were last reported.
    pub last_report: Moment,
    pub checkpoints: Checkpoints,
    pub chores: Chores,
}

impl Pool {
    pub fn memory_bytes(&self) -> usize {
        self.bytes + self.outlines.bytes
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
            sharers: Sharers::default(),
            last_copied: Moment::ZERO,
            deferred: Vec::new(),
            hollow: None,
            remnant: self.outlines.forget(id),
            uses: 0,
            charged_bytes: 0,
        };
        let (index, previous) = self.owned.insert_full(id, Box::new(owned));
        assert!(previous.is_none() && !self.copies.contains_key(&id), "page {id} came twice");
        self.census.add(id);
        self.recharge(index);
        index
    }

    /// The last page takes over the index.
    pub fn remove(&mut self, index: usize) -> (PageId, Contents) {
        let (id, owned) = self.remove_owned(index);
        assert!(owned.hollow.is_none(), "page {id} left without its rows");
        assert!(owned.deferred.is_empty(), "page {id} left operations behind");
        (id, owned.contents)
    }

    pub fn remove_owned(&mut self, index: usize) -> (PageId, Owned) {
        let (id, owned) = self.owned.swap_remove_index(index).expect("the index is in use");
        assert!(owned.writing.is_none() && owned.sharers.is_empty(), "page {id} left too soon");
        self.bytes -= owned.charged_bytes;
        self.census.remove(id);
        (id, *owned)
    }

    pub fn id(&self, index: usize) -> PageId {
        *self.owned.get_index(index).expect("the index is in use").0
    }

    pub fn insert_copy(&mut self, id: PageId, copy: Copy) {
        self.remove_copy(id);
        self.bytes += copy.page.memory_bytes();
        let copy = Arc::new(copy);
        self.shared_copies.iter().for_each(|shared| shared.list(id, &copy));
        self.copies.insert(id, copy);
    }

    pub fn remove_copy(&mut self, id: PageId) {
        let Some(copy) = self.copies.swap_remove(&id) else { return };
        self.bytes -= copy.page.memory_bytes();
        if let Some(shared) = self.shared_copies.as_ref().filter(|_| !planted!(copy_stays_listed)) {
            shared.unlist(id, &copy);
        }
    }

    pub fn remove_copies(&mut self) {
        while let Some((&id, _)) = self.copies.last() {
            self.remove_copy(id);
        }
    }

    /// Its own copy, or for its own transactions a sibling's.
    #[inline]
    pub fn use_copy(&self, id: PageId, is_own: bool) -> Option<Arc<Copy>> {
        let of_sibling = || {
            let copy = self.shared_copies.as_ref().filter(|_| is_own)?.get(id)?;
            mark!(read_meets_copy_of_sibling);
            Some(copy)
        };
        self.copies.get(&id).cloned().or_else(of_sibling).inspect(|copy| copy.note_use())
    }
}
