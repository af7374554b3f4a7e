//! At most one node may write a page, and no read right outlives a conflicting grant.

use rustc_hash::FxHashMap;
use tidepool_node::LiveShard;

use crate::check::{Verdict, require};
use crate::world::World;

impl World {
    /// An evicted node may go on believing that it owns pages. It has no lease and is fenced.
    pub(super) fn check_ownership(&self) -> Verdict {
        let nodes = self.nodes.iter().flat_map(|process| process.shards());
        let members: Vec<&LiveShard> =
            nodes.filter(|node| self.membership.has(node.incarnation())).collect();
        let holdings =
            || members.iter().flat_map(|node| node.held_pages().map(move |held| (node, held)));

        let mut owners = FxHashMap::default();
        for (node, held) in holdings().filter(|(_, held)| !held.is_copy) {
            let other = owners.insert(held.page, (node.incarnation(), held.has_writers));
            let name = node.incarnation();
            require!(
                other.is_none(),
                "ownership",
                self.now(),
                "{name} and {other:?} own page {}",
                held.page
            );
            require!(
                !self.stored_pages.is_in_doubt(held.page),
                "retired",
                self.now(),
                "{name} uses page {}, whose retirement may be on one store",
                held.page
            );
        }
        let copies =
            holdings().filter(|(_, held)| held.is_copy).map(|(node, held)| (node, held.page));
        let listed = members.iter().filter(|node| node.cache().is_open());
        let listed = listed.flat_map(|node| node.cache().listed_copies().map(move |it| (node, it)));
        for (node, page) in copies.chain(listed) {
            let owner = owners.get(&page);
            require!(
                owner.is_none_or(|&(_, has_writers)| !has_writers),
                "ownership",
                self.now(),
                "{} has a copy of page {}, which {owner:?} has locked for writing",
                node.incarnation(),
                page
            );
        }
        for (tree, range) in members.iter().flat_map(|node| node.cache().vacancies()) {
            require!(
                !members.iter().any(|node| node.cache().has_rows_in(tree, &range)),
                "ownership",
                self.now(),
                "a node takes {range:?} of tree {tree} to be vacant, which has a row"
            );
        }
        Ok(())
    }
}
