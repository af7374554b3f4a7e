//! Opening without a tree of which the stores have lost a page that the recovery needs.
//!
//! Such a page can take no replayed write and no lock. Only its fences could tell which keys are its own, so the whole tree is
//! *quarantined* for the rest of the era. Every operation on it is refused, where every operation passes (`dispatch.rs`).
//!
//! **Invariant.** A quarantine is begun by a shard that has yet to reach a barrier of the recovery, and each shard passes it on
//! before it refuses anything. So all know of it before any opens, and nothing reads or writes the tree in that era.
//!
//! Its leaves may lack logged writes, so they stay as in a replay: none is pruned, and no intent is resolved. The logs are kept,
//! and the next recovery installs all of them. If the page can be read after all, its reader brings that recovery about.

use serde::{Deserialize, Serialize};
use tidepool_base::{Incarnation, PageId, TreeId, mark, planted};
use tidepool_btree::Horizon;

use crate::marks::Checkpoints;
use crate::message::Message;
use crate::page_cache::PageCache;
use crate::site::Site;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quarantine {
    page: PageId,
    /// It goes on asking the stores for the page.
    reader: Incarnation,
    /// If not, the tree lacks only locks.
    lacks_writes: bool,
}

#[derive(Default)]
pub struct Quarantines(Vec<Quarantine>);

impl Quarantines {
    #[inline]
    pub fn has(&self, tree: TreeId) -> bool {
        self.0.iter().any(|it| it.page.tree == tree)
    }

    pub fn lack_writes(&self) -> bool {
        self.0.iter().any(|it| it.lacks_writes)
    }

    pub fn forget(&mut self, tree: TreeId) {
        self.0.retain(|it| it.page.tree != tree);
    }
}

impl Checkpoints {
    /// How far a tree's leaves may prune. There is none while they may lack some commit.
    pub fn horizon_of(&self, site: &Site, tree: TreeId) -> Option<&Horizon> {
        self.horizon
            .as_ref()
            .filter(|_| !site.quarantines.has(tree) || planted!(quarantined_leaf_is_pruned))
    }
}

impl Site {
    fn announce(&mut self, quarantine: Quarantine) {
        for &shard in self.homes.everyone().iter().filter(|&&shard| shard != self.me) {
            self.outbox.send(shard, Message::Quarantine(quarantine));
        }
    }

    /// In each epoch, for the newcomers.
    pub fn announce_quarantines(&mut self) {
        for quarantine in
            self.quarantines.0.clone().into_iter().filter(|_| !planted!(newcomer_misses_quarantine))
        {
            self.announce(quarantine);
        }
    }
}

impl PageCache {
    /// For a page that this shard is reading and that the stores have lost: whether a quarantine would let some operation end.
    /// A cluster is of no use without its reserved trees, so it waits for those.
    pub fn needs_quarantine(&self, page: PageId) -> bool {
        let deferred = self.pool.owned.get(&page).map(|owned| &owned.deferred);
        page.tree >= TreeId::FIRST_UNRESERVED
            && self.pool.awaited.get(&page).or(deferred).is_some_and(|waiting| !waiting.is_empty())
    }

    /// For a shard that the recovery still waits for.
    pub fn quarantine(&mut self, page: PageId, reader: Incarnation, is_replaying: bool) {
        let lacks_writes = is_replaying || self.site.pending.may_have(page.tree);
        self.handle_quarantine(Quarantine { page, reader, lacks_writes });
        self.deliver_own_messages();
    }

    pub(crate) fn handle_quarantine(&mut self, quarantine: Quarantine) {
        let PageCache { site, pool, .. } = self;
        let tree = quarantine.page.tree;
        if site.dropped.has(tree) || site.quarantines.0.contains(&quarantine) {
            return;
        }
        mark!(tree_is_quarantined);
        site.quarantines.0.push(quarantine);
        site.announce(quarantine);
        let mut awaited = Vec::from_iter(pool.awaited.iter_mut().filter(|it| it.0.tree == tree));
        // In order, so that a simulation repeats exactly.
        awaited.sort_unstable_by_key(|it| it.0.number);
        awaited.into_iter().flat_map(|it| std::mem::take(it.1)).for_each(|it| site.refuse(it));
        for index in 0..pool.owned.len() {
            if pool.id(index).tree == tree {
                pool.turn_waiters_away(site, index);
                std::mem::take(&mut pool.owned[index].deferred)
                    .into_iter()
                    .for_each(|it| site.refuse(it));
            }
        }
    }

    pub fn is_quarantined(&self, tree: TreeId) -> bool {
        self.site.quarantines.has(tree)
    }

    /// Whether a tree is quarantined for a page that no one is still asking for in vain.
    pub fn wants_new_era(&self) -> bool {
        let (site, pool) = (&self.site, &self.pool);
        site.quarantines.0.iter().any(|&Quarantine { page, reader, .. }| {
            let has_left = !site.homes.everyone().contains(&reader);
            let is_being_read = pool.awaited.contains_key(&page)
                || pool.owned.get(&page).is_some_and(|owned| owned.is_filling());
            (reader == site.me || has_left && site.is_home_of(page)) && !is_being_read
        })
    }
}
