//! The copies that a node's shards hold, where all its threads can read them.
//!
//! One shard holds the read right, pays for the memory, and is asked to give it up. Its siblings only
//! look. An owner whose sibling wants a copy holds one itself, and revokes that without a message.
//!
//! **Invariant.** A copy is listed only while its holder has the right. So a read that finds it counts as
//! made at that moment, however long it then takes: its snapshot was taken before, and any write that
//! the copy lacks is locked, and stamped, after.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tidepool_base::{Incarnation, PageId};
use tidepool_btree::Page;

use crate::floor::Round;

/// Enough that two threads seldom want the same.
const STRIPES: usize = 64;

pub struct Copy {
    pub page: Page,
    pub owner: Incarnation,
    pub came_at: Round,
    is_referenced: AtomicBool,
}

impl Copy {
    pub fn new(page: Page, owner: Incarnation, came_at: Round) -> Copy {
        Copy { page, owner, came_at, is_referenced: AtomicBool::new(true) }
    }

    #[inline]
    pub fn note_use(&self) {
        // Reading first spares the other threads' caches.
        if !self.is_referenced.load(Relaxed) {
            self.is_referenced.store(true, Relaxed);
        }
    }

    /// Whether it has been used since the last call.
    pub fn take_use(&self) -> bool {
        self.is_referenced.swap(false, Relaxed)
    }
}

/// Of one incarnation of a node.
pub struct SharedCopies(Box<[Stripe]>);

#[derive(Default)]
#[repr(align(128))]
struct Stripe(RwLock<FxHashMap<PageId, Arc<Copy>>>);

impl Default for SharedCopies {
    fn default() -> SharedCopies {
        SharedCopies(std::iter::repeat_with(Stripe::default).take(STRIPES).collect())
    }
}

impl SharedCopies {
    #[inline]
    pub(crate) fn get(&self, id: PageId) -> Option<Arc<Copy>> {
        self.stripe(id).read().get(&id).cloned()
    }

    pub(crate) fn list(&self, id: PageId, copy: &Arc<Copy>) {
        self.stripe(id).write().insert(id, copy.clone());
    }

    /// Leaves that of a sibling which was granted one too.
    pub(crate) fn unlist(&self, id: PageId, copy: &Arc<Copy>) {
        let mut stripe = self.stripe(id).write();
        if stripe.get(&id).is_some_and(|listed| Arc::ptr_eq(listed, copy)) {
            stripe.remove(&id);
        }
    }

    pub(crate) fn pages(&self) -> impl Iterator<Item = PageId> {
        self.0.iter().flat_map(|stripe| Vec::from_iter(stripe.0.read().keys().copied()))
    }

    #[inline]
    fn stripe(&self, id: PageId) -> &RwLock<FxHashMap<PageId, Arc<Copy>>> {
        &self.0[id.stable_hash() as usize % STRIPES].0
    }
}
