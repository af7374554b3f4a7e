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
//! heard already. Snapshots outlive an era, so each node remembers the news for good.
//!
//! A recovery may still lose it on its way, and a replay sends none. That leaves no lock, but may leave a
//! page without a commit, and no one who relies on the page reads it. A statement holds its table's lock,
//! which keeps the tree from being dropped. A backup holds none, but its base counts only from a
//! snapshot after its last read, in which no catalog names the tree.

use tidepool_base::TreeId;

use crate::message::Message;
use crate::pool::Pool;
use crate::site::Site;

impl Pool {
    pub fn give_up_tree(&mut self, site: &mut Site, tree: TreeId) {
        if !site.dropped.0.insert(tree) {
            return;
        }
        site.quarantines.forget(tree);
        for &node in site.homes.everyone().iter().filter(|&&node| node != site.me) {
            site.outbox.send(node, Message::TreeDropped { tree });
        }
        for index in 0..self.owned.len() {
            if self.id(index).tree == tree {
                self.turn_waiters_away(site, index);
            }
        }
    }

    /// Clears the locks of a page whose tree has been given up.
    pub fn turn_waiters_away(&mut self, site: &mut Site, index: usize) {
        let locks = std::mem::take(&mut self.owned[index].contents.locks);
        locks.into_waiting().for_each(|operation| site.refuse(operation));
    }
}
