//! Adding again the links that a dead node may have taken with it.
//!
//! A link is a hint, and is not logged. A node that is cut off while it owns an inner page loses all
//! that are sent to it until its eviction: thousands, during a bulk load. A survey finds the pages
//! again, but only one after another. So whoever makes many pages at once remembers their links for
//! a while, and sends them again in a new era. Adding a link twice changes nothing.
//!
//! The maker may die too. But such pages go to their homes, and each home remembers the links to its
//! share. A survey then has only short stretches to walk, and many can walk at once.

use std::collections::VecDeque;
use std::time::Duration;

use tidepool_base::{Moment, PageId, TreeId};
use tidepool_btree::Link;

use crate::contents::Contents;

/// Several times what it takes to evict a node.
const MEMORY: Duration = Duration::from_secs(10);
const MAX_LINKS: usize = 1 << 15;

#[derive(Default)]
pub struct RecentLinks {
    /// Each with the level of the page that it leads to. The oldest is first.
    made: VecDeque<(Moment, TreeId, u8, Link)>,
    pub may_be_lost: bool,
}

impl RecentLinks {
    pub fn remember(&mut self, now: Moment, tree: TreeId, level: u8, links: &[Link]) {
        self.made.extend(links.iter().map(|link| (now, tree, level, link.clone())));
        self.forget_old(now);
    }

    /// For a page that has just come from another shard.
    pub fn remember_if_new(&mut self, now: Moment, id: PageId, contents: &mut Contents) {
        if std::mem::take(&mut contents.is_made_in_bulk) {
            let link = Link { start: contents.page.range.start.clone(), page: id.number };
            self.remember(now, id.tree, contents.page.level(), &[link]);
        }
    }

    /// The links to add again, once for each new era.
    pub fn take_lost(&mut self, now: Moment) -> Vec<(TreeId, u8, Link)> {
        if !std::mem::take(&mut self.may_be_lost) {
            return Vec::new();
        }
        self.forget_old(now);
        self.made.iter().map(|(_, tree, level, link)| (*tree, *level, link.clone())).collect()
    }

    fn forget_old(&mut self, now: Moment) {
        let old = self.made.partition_point(|&(made, ..)| now - made > MEMORY);
        self.made.drain(..old.max(self.made.len().saturating_sub(MAX_LINKS)));
    }
}
