//! Giving up the cached pages of a tree that has been dropped.
//!
//! Only the stores are told of a drop, and usually that is enough: no one asks for the tree again,
//! and its pages age out of the caches. But a commit's installs may still be on their way. If one
//! has to cross a page that is not cached, the stores say "dropped", and it never reaches its lock.
//!
//! The lock can't just be cleared, since an old snapshot could then read that page without the
//! commit. So the node that turns such an operation away tells all others. Each of them passes the
//! news on to all, *then* clears the tree's locks, and runs no more operations on the tree. Messages
//! keep their order, so whoever gets a page without its locks, or loads it after its eviction, has
//! heard already. A node that joins later has no snapshot from before the drop, and a new era has
//! neither old snapshots nor locks.

use rustc_hash::FxHashSet;
use tidepool_base::TreeId;

use crate::{Action, Message, Operation, Outcome, PageCache, REPLAY_NUMBER};

/// The trees whose pages have been given up in this era. It takes a race to get here, so they are few.
#[derive(Default)]
pub struct DroppedTrees(FxHashSet<TreeId>);

impl DroppedTrees {
    #[inline]
    pub fn has(&self, tree: TreeId) -> bool {
        !self.0.is_empty() && self.0.contains(&tree)
    }
}

impl PageCache {
    /// Answers an operation on a tree that no longer exists.
    pub(crate) fn refuse_dropped(&mut self, operation: Operation) {
        let tree = operation.page.tree;
        let outcome = match operation.action {
            Action::FetchRoute => {
                let route = Message::Route { page: operation.page, copy: None };
                return self.outbox.send(operation.transaction.node, route);
            }
            Action::Survey { links, .. } => {
                let surveyed = Message::Surveyed { tree, links, next: None };
                return self.outbox.send(operation.transaction.node, surveyed);
            }
            Action::Detour(detour) => return self.refuse_dropped(detour.operation),
            Action::Install { .. } | Action::Fill { .. } => Outcome::Installed,
            Action::Release { .. } => Outcome::Released,
            _ => Outcome::TreeDropped,
        };
        let ends_a_lock = matches!(outcome, Outcome::Installed | Outcome::Released)
            || matches!(operation.action, Action::Cancel { .. });
        // A replay may come to thousands of dropped trees, and has no locks.
        if ends_a_lock && operation.transaction.number != REPLAY_NUMBER {
            self.outbox.send(self.me, Message::TreeDropped { tree });
        }
        self.outbox.answer(operation.caller(), outcome);
    }

    pub(crate) fn give_up_tree(&mut self, tree: TreeId) {
        if !self.dropped.0.insert(tree) {
            return;
        }
        for &node in self.homes.everyone().iter().filter(|&&node| node != self.me) {
            self.outbox.send(node, Message::TreeDropped { tree });
        }
        for index in 0..self.cache.owned.len() {
            if self.cache.id(index).tree == tree {
                self.turn_waiters_away(index);
            }
        }
    }

    /// Clears the locks of a page whose tree has been given up.
    pub(crate) fn turn_waiters_away(&mut self, index: usize) {
        let locks = std::mem::take(&mut self.cache.owned[index].contents.locks);
        locks.into_waiting().for_each(|operation| self.refuse_dropped(operation));
    }
}
