//! The directory: pages hash to buckets, buckets to nodes, and a node's pages to its shards. A page's
//! *home* knows who owns it, and is the only shard that may read it from the stores.

use std::cell::Cell;
use std::hash::Hasher;
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHasher};
use tidepool_base::control::Member;
use tidepool_base::{Incarnation, PageId, TreeId};

use crate::message::Operation;

/// The fullest of 24 nodes then has a few per cent more than its share, and of 250 a fifth more.
const BUCKETS: usize = 1 << 16;
/// Among so many, the coordinator has more to do for the others than its share of the pages would give it.
const LEAST_SHARDS_TO_SPARE_ONE: usize = 12;
const MAX_OWNER_HINTS: usize = 1 << 18;

/// Which shard is home to which page, in one epoch.
///
/// Buckets go to nodes by rendezvous hashing on their names: a change of members moves only the
/// buckets that it must, and a node that comes back gets its old ones. A bucket's node is worked out
/// when it is first needed, so the cluster is not closed meanwhile. In a large cluster the coordinator, which is the first
/// shard that stays, is home to nothing.
#[derive(Default)]
pub struct Homes {
    everyone: Vec<Incarnation>,
    /// The shards of the members that are neither leaving nor demoted.
    staying: Vec<Incarnation>,
    nodes: Vec<Node>,
    are_alike: bool,
    /// An index into `nodes`, from 1, or 0 until it is needed.
    buckets: Vec<Cell<u16>>,
}

struct Node {
    seed: TreeId,
    first_shard: Incarnation,
    shards: u16,
    /// How many of them, the last ones, are homes.
    homes: u16,
}

impl Homes {
    pub fn new(members: &[Member]) -> Homes {
        let staying = || members.iter().filter(|member| member.is_staying());
        let shards = Vec::from_iter(staying().flat_map(Member::shards));
        let spared = shards.first().copied().filter(|_| shards.len() >= LEAST_SHARDS_TO_SPARE_ONE);
        let node = |member: &Member| {
            let mut hasher = FxHasher::default();
            hasher.write(member.name.as_bytes());
            let seed = TreeId(hasher.finish());
            let homes = member.shards - u16::from(Some(member.incarnation) == spared);
            Node { seed, first_shard: member.incarnation, shards: member.shards, homes }
        };
        let nodes = Vec::from_iter(staying().map(node));
        let weights = || nodes.iter().map(|node| node.homes).filter(|&homes| homes > 0);
        Homes {
            everyone: members.iter().flat_map(Member::shards).collect(),
            staying: shards,
            are_alike: weights().min() == weights().max(),
            nodes,
            buckets: vec![Cell::new(0); BUCKETS],
        }
    }

    /// Takes over the buckets that `former` has worked out. Only a newcomer can win one from a node that stays.
    pub fn inherit(&mut self, former: &Homes) {
        let place_of = |node: &Node| {
            self.nodes
                .iter()
                .position(|it| (it.first_shard, it.homes) == (node.first_shard, node.homes))
        };
        let places = Vec::from_iter(former.nodes.iter().map(place_of));
        let newcomers =
            Vec::from_iter((0..self.nodes.len()).filter(|&it| !places.contains(&Some(it))));
        for (bucket, known) in former.buckets.iter().enumerate() {
            if let Some(holder) = known.get().checked_sub(1).and_then(|it| places[usize::from(it)])
                && self.are_alike == former.are_alike
            {
                self.draw(bucket, newcomers.iter().copied().chain([holder]));
            }
        }
    }

    #[inline]
    pub fn of(&self, page: PageId) -> Incarnation {
        let hash = page.stable_hash();
        let bucket = hash as usize % BUCKETS;
        let node = match self.buckets[bucket].get() {
            0 => self.draw(bucket, 0..self.nodes.len()),
            known => known,
        };
        let node = &self.nodes[usize::from(node - 1)];
        let first_home = node.first_shard.0 + u32::from(node.shards - node.homes);
        Incarnation(first_home + (((hash >> 32) * u64::from(node.homes)) >> 32) as u32)
    }

    /// Each of the `rivals` draws a lot, which is weighted by its homes unless all have as many.
    #[cold]
    fn draw(&self, bucket: usize, rivals: impl Iterator<Item = usize>) -> u16 {
        let lot = |node: &Node| {
            let hash = PageId { tree: node.seed, number: bucket as u64 }.stable_hash();
            let fraction = (hash >> 11) as f64 / (1u64 << 53) as f64;
            // The standard library's logarithm may differ between machines.
            if self.are_alike { fraction } else { libm::log(fraction) / f64::from(node.homes) }
        };
        let rivals = rivals.filter(|&place| self.nodes[place].homes > 0);
        let lots = rivals.map(|place| (place as u16 + 1, lot(&self.nodes[place])));
        let (winner, _) =
            lots.max_by(|a, b| a.1.total_cmp(&b.1).then(a.0.cmp(&b.0))).expect("some node stays");
        self.buckets[bucket].set(winner);
        winner
    }

    pub fn is_staying(&self, node: Incarnation) -> bool {
        self.staying.binary_search(&node).is_ok()
    }

    pub fn staying(&self) -> &[Incarnation] {
        &self.staying
    }

    /// The shards that are home to any page.
    pub fn with_homes(&self) -> &[Incarnation] {
        &self.staying[usize::from(self.staying.len() >= LEAST_SHARDS_TO_SPARE_ONE)..]
    }

    pub fn everyone(&self) -> &[Incarnation] {
        &self.everyone
    }

    pub fn shard_count(&self) -> usize {
        self.staying.len()
    }

    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }

    /// The shards of the same node, this one included, if it is staying.
    pub fn siblings(&self, shard: Incarnation) -> Range<Incarnation> {
        let after = self.nodes.partition_point(|node| node.first_shard <= shard);
        let range = |node: &Node| {
            node.first_shard..Incarnation(node.first_shard.0 + u32::from(node.shards))
        };
        let siblings = self.nodes[..after].last().map(range).filter(|it| it.contains(&shard));
        siblings.unwrap_or(shard..Incarnation(shard.0 + 1))
    }
}

/// Pages that last answered from somewhere other than their home.
#[derive(Default)]
pub struct OwnerHints(FxHashMap<PageId, Incarnation>);

impl OwnerHints {
    #[inline]
    pub fn likely_owner(&self, page: PageId) -> Option<Incarnation> {
        self.0.get(&page).copied()
    }

    #[inline]
    pub fn note(&mut self, page: PageId, away_from_home: Option<Incarnation>) {
        match away_from_home {
            Some(owner) => self.0.insert(page, owner),
            None => self.0.remove(&page),
        };
    }

    pub fn shrink(&mut self) {
        if self.0.len() > MAX_OWNER_HINTS {
            self.0.clear();
        }
    }
}

pub enum Entry {
    Owner(Incarnation),
    /// On its way between two other nodes. Operations wait here, so that none has to chase it.
    Moving(Vec<Operation>),
}

/// The pages of this node's buckets that are in other nodes' caches.
#[derive(Default)]
pub struct Directory {
    entries: FxHashMap<PageId, Entry>,
}

impl Directory {
    pub fn get_mut(&mut self, page: PageId) -> Option<&mut Entry> {
        self.entries.get_mut(&page)
    }

    pub fn insert(&mut self, page: PageId, owner: Incarnation) {
        let previous = self.entries.insert(page, Entry::Owner(owner));
        assert!(previous.is_none(), "page {page} has two owners");
    }

    pub fn remove(&mut self, page: PageId, owner: Incarnation) {
        let previous = self.entries.remove(&page);
        assert!(
            matches!(previous, Some(Entry::Owner(known)) if known == owner),
            "node {owner} gave up page {page} without owning it"
        );
    }

    pub fn start_move(&mut self, page: PageId, owner: Incarnation) {
        self.remove(page, owner);
        self.entries.insert(page, Entry::Moving(Vec::new()));
    }

    /// Returns the operations that waited for the new owner.
    pub fn finish_move(&mut self, page: PageId, owner: Incarnation) -> Vec<Operation> {
        match self.entries.insert(page, Entry::Owner(owner)) {
            Some(Entry::Moving(operations)) => operations,
            _ => panic!("page {page} arrived at node {owner} without having left anywhere"),
        }
    }

    /// For an entry that it may have kept from an earlier epoch.
    pub fn confirm(&mut self, page: PageId, owner: Incarnation) {
        let previous = self.entries.insert(page, Entry::Owner(owner));
        let is_same = |entry| matches!(entry, Entry::Owner(known) if known == owner);
        assert!(previous.is_none_or(is_same), "page {page} has two owners");
    }

    /// For an entry that it may have dropped with an earlier epoch.
    pub fn forget(&mut self, page: PageId, owner: Incarnation) {
        if self.entries.contains_key(&page) {
            self.remove(page, owner);
        }
    }

    /// Also forgets the pages that are moving, and returns the operations that waited for those.
    pub fn retain(&mut self, is_kept: impl Fn(PageId) -> bool) -> Vec<Operation> {
        let mut waiting = Vec::new();
        self.entries.retain(|&page, entry| match entry {
            Entry::Owner(_) => is_kept(page),
            Entry::Moving(operations) => {
                waiting.append(operations);
                false
            }
        });
        waiting
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn members(shards: impl IntoIterator<Item = u16>) -> Vec<Member> {
        let mut next = 1;
        let member = |(number, shards): (usize, u16)| {
            let incarnation = Incarnation(next);
            next += u32::from(shards);
            Member { incarnation, shards, name: format!("node{number}"), ..Member::default() }
        };
        shards.into_iter().enumerate().map(member).collect()
    }

    fn pages(count: usize) -> impl Iterator<Item = PageId> {
        (0..count as u64).map(|number| PageId { tree: TreeId(7), number })
    }

    #[test]
    fn a_thousand_shards_get_even_shares_and_the_coordinator_none() {
        for shards in [vec![32; 32], vec![10; 100], vec![1, 24], vec![2, 4, 4, 8, 32]] {
            let homes = Homes::new(&members(shards.clone()));
            let mut shares = vec![0; homes.everyone().len()];
            pages(4000 * shares.len()).for_each(|it| shares[homes.of(it).0 as usize - 1] += 1);
            assert_eq!(shares.remove(0), 0);
            assert!(shares.iter().all(|share| (3300..4700).contains(share)), "{shards:?}");
        }
    }

    #[test]
    fn inherited_homes_are_those_that_a_newcomer_works_out() {
        for all in [members([4; 6]), members([4, 4, 4, 4, 9, 1])] {
            let mut former = Homes::default();
            for range in [1..4, 0..4, 0..5, 2..6, 0..6, 0..3] {
                let (mut heir, fresh) = (Homes::new(&all[range.clone()]), Homes::new(&all[range]));
                heir.inherit(&former);
                assert!(pages(50_000).all(|page| heir.of(page) == fresh.of(page)));
                former = heir;
            }
        }
    }

    #[test]
    fn a_node_that_joins_takes_pages_and_no_others_move() {
        for shards in [[4, 4, 4, 4], [4, 4, 4, 9], [1, 8, 3, 2]] {
            let members = members(shards);
            let (before, after) = (Homes::new(&members[..3]), Homes::new(&members));
            for page in pages(100_000).filter(|&page| before.of(page) != after.of(page)) {
                assert!(after.of(page) >= members[3].incarnation);
            }
        }
    }
}
