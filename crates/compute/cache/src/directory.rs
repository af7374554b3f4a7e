//! The directory: pages hash to buckets, buckets to nodes, and a node's pages to its shards. A page's
//! *home* knows who owns it, and is the only shard that may read it from the stores.

use std::cell::Cell;
use std::hash::Hasher;
use std::ops::Range;

use indexmap::IndexMap;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHasher};
use serde::{Deserialize, Serialize};
use tidepool_base::control::Member;
use tidepool_base::{Incarnation, PageId, TreeId};

use crate::listing::Sweep;
use crate::message::Operation;

/// The fullest of 24 nodes then has a few per cent more than its share, and of 250 a fifth more.
pub const BUCKETS: usize = 1 << 16;
/// Among so many, the coordinator has more to do for the others than its share of the pages would give it.
const LEAST_SHARDS_TO_SPARE_ONE: usize = 12;
const MAX_OWNER_HINTS: usize = 1 << 18;

/// Set in a bucket whose node had it in the last epoch, until the newcomers have drawn their lots.
const UNCHALLENGED: u16 = 1 << 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Bucket(u16);

impl Bucket {
    #[inline]
    pub fn of(page: PageId) -> Bucket {
        Bucket((page.stable_hash() as usize % BUCKETS) as u16)
    }

    pub fn all() -> impl Iterator<Item = Bucket> {
        (0..BUCKETS).map(|index| Bucket(index as u16))
    }

    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// What a change of homes may do to one shard's share of the pages.
pub struct Shift {
    pub may_win: bool,
    pub may_lose: bool,
}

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
    /// The places of the nodes that the last epoch lacked.
    newcomers: Vec<usize>,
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
            newcomers: Vec::new(),
            buckets: vec![Cell::new(0); BUCKETS],
        }
    }

    /// Takes over the buckets that `former` has worked out. Only a newcomer can win one from a node that stays.
    pub fn inherit(&mut self, former: &Homes, me: Incarnation) -> Shift {
        let place_of = |node: &Node| {
            self.nodes
                .iter()
                .position(|it| (it.first_shard, it.homes) == (node.first_shard, node.homes))
        };
        let places = Vec::from_iter(former.nodes.iter().map(place_of));
        self.newcomers.extend((0..self.nodes.len()).filter(|&it| !places.contains(&Some(it))));
        let are_lots_alike = self.are_alike == former.are_alike;
        if are_lots_alike {
            let flag = if self.newcomers.is_empty() { 0 } else { UNCHALLENGED };
            let kept = places.iter().map(|place| place.map_or(0, |it| flag | (it as u16 + 1)));
            let renumbered = Vec::from_iter([0].into_iter().chain(kept));
            for (bucket, known) in self.buckets.iter().zip(&former.buckets) {
                bucket.set(renumbered.get(usize::from(known.get())).copied().unwrap_or(0));
            }
        }
        let has_gaps = places.contains(&None) || !former.is_staying(me);
        Shift {
            may_win: self.is_staying(me) && (has_gaps || !are_lots_alike),
            may_lose: !self.is_staying(me) || !self.newcomers.is_empty() || !are_lots_alike,
        }
    }

    #[inline]
    pub fn of(&self, page: PageId) -> Incarnation {
        let hash = page.stable_hash();
        let Range { start, end } = self.of_bucket(Bucket((hash as usize % BUCKETS) as u16));
        Incarnation(start.0 + (((hash >> 32) * u64::from(end.0 - start.0)) >> 32) as u32)
    }

    #[inline]
    pub fn prefetch(&self, page: PageId) {
        self.buckets.get(Bucket::of(page).index()).inspect(|&it| tidepool_base::prefetch(it));
    }

    /// The shards among which its pages are divided.
    #[inline]
    pub fn of_bucket(&self, bucket: Bucket) -> Range<Incarnation> {
        let node = match self.buckets[bucket.index()].get() {
            0 => self.draw(bucket.index(), 0..self.nodes.len()),
            known @ 1..UNCHALLENGED => known,
            holder => {
                let holder = usize::from(holder - UNCHALLENGED - 1);
                self.draw(bucket.index(), self.newcomers.iter().copied().chain([holder]))
            }
        };
        let node = &self.nodes[usize::from(node - 1)];
        let end = node.first_shard.0 + u32::from(node.shards);
        Incarnation(end - u32::from(node.homes))..Incarnation(end)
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

pub enum Entry<'directory> {
    Owner(Incarnation),
    /// On its way between two other nodes. Operations wait here, so that none has to chase it.
    Moving(&'directory mut Vec<Operation>),
}

/// The pages of this node's buckets that are in other nodes' caches.
#[derive(Default)]
pub struct Directory {
    owners: IndexMap<PageId, Incarnation, FxBuildHasher>,
    moving: FxHashMap<PageId, Vec<Operation>>,
    /// It drops the entries of pages that have another home now (`epoch.rs`).
    pub sweep: Sweep,
}

impl Directory {
    pub fn get_mut(&mut self, page: PageId) -> Option<Entry<'_>> {
        let owner = self.owners.get(&page).copied().map(Entry::Owner);
        owner.or_else(|| self.moving.get_mut(&page).map(Entry::Moving))
    }

    pub fn insert(&mut self, page: PageId, owner: Incarnation) {
        assert!(!self.owners.contains_key(&page), "page {page} has two owners");
        self.confirm(page, owner);
    }

    pub fn remove(&mut self, page: PageId, owner: Incarnation) {
        let previous = self.owners.swap_remove(&page);
        assert!(previous == Some(owner), "node {owner} gave up page {page} without owning it");
    }

    pub fn start_move(&mut self, page: PageId, owner: Incarnation) {
        self.remove(page, owner);
        self.moving.insert(page, Vec::new());
    }

    /// Returns the operations that waited for the new owner.
    pub fn finish_move(&mut self, page: PageId, owner: Incarnation) -> Vec<Operation> {
        let Some(operations) = self.moving.remove(&page) else {
            panic!("page {page} arrived at node {owner} without having left anywhere");
        };
        self.insert(page, owner);
        operations
    }

    /// For an entry that it may have already.
    pub fn confirm(&mut self, page: PageId, owner: Incarnation) {
        let is_same = self.owners.insert(page, owner).is_none_or(|known| known == owner);
        assert!(is_same && !self.moving.contains_key(&page), "page {page} has two owners");
    }

    /// For an entry that it may have dropped with an earlier epoch.
    pub fn forget(&mut self, page: PageId, owner: Incarnation) {
        if self.owners.contains_key(&page) {
            self.remove(page, owner);
        }
    }

    /// Forgets the pages that are moving, and returns the operations that waited for those.
    pub fn call_off_moves(&mut self) -> impl Iterator<Item = Operation> + use<> {
        std::mem::take(&mut self.moving).into_values().flatten()
    }

    pub fn begin_sweep(&mut self) {
        self.sweep = Sweep::of(self.owners.len());
    }

    pub fn continue_sweep(&mut self, most: usize, is_kept: impl Fn(PageId) -> bool) {
        for index in self.sweep.step(self.owners.len(), most) {
            if !is_kept(*self.owners.get_index(index).expect("the sweep is in range").0) {
                self.owners.swap_remove_index(index);
            }
        }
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
                let me = all[2].incarnation;
                let shift = heir.inherit(&former, me);
                let was_mine = |page| former.is_staying(me) && former.of(page) == me;
                for page in pages(5000).filter(|&page| was_mine(page) != (fresh.of(page) == me)) {
                    assert!(if was_mine(page) { shift.may_lose } else { shift.may_win });
                }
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
