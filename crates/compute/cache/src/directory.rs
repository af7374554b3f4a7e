//! The directory: pages hash to buckets and buckets to nodes. A page's *home* knows who owns it,
//! and is the only node that may read it from the stores.

use std::hash::Hasher;

use rustc_hash::{FxHashMap, FxHasher};
use tidepool_base::control::Member;
use tidepool_base::{Incarnation, PageId, TreeId};

use crate::message::Operation;

/// With 24 nodes, shares then differ by a few per cent.
const BUCKETS: u64 = 8192;
const MAX_OWNER_HINTS: usize = 1 << 18;

/// Which node is home to which bucket, in one epoch.
#[derive(Default)]
pub struct Homes {
    everyone: Vec<Incarnation>,
    /// The shards of the members that are not leaving.
    staying: Vec<Incarnation>,
    buckets: Vec<u16>,
}

impl Homes {
    /// Rendezvous hashing by name and thread: a change of members moves only the buckets
    /// that it must, and a node that comes back gets its old ones.
    pub fn new(members: &[Member]) -> Homes {
        let staying = || members.iter().filter(|member| !member.leaving);
        let seed = |member: &Member, index| {
            let mut hasher = FxHasher::default();
            hasher.write(member.name.as_bytes());
            TreeId(hasher.finish().wrapping_add(u64::from(index)))
        };
        let seeds: Vec<_> =
            staying().flat_map(|it| (0..it.shards).map(move |index| seed(it, index))).collect();
        let winner = |number| {
            (0..seeds.len() as u16).max_by_key(|&index| {
                PageId { tree: seeds[usize::from(index)], number }.stable_hash()
            })
        };
        Homes {
            everyone: members.iter().flat_map(Member::shards).collect(),
            staying: staying().flat_map(Member::shards).collect(),
            buckets: (0..BUCKETS).filter_map(winner).collect(),
        }
    }

    #[inline]
    pub fn of(&self, page: PageId) -> Incarnation {
        self.staying[usize::from(self.buckets[(page.stable_hash() % BUCKETS) as usize])]
    }

    pub fn is_staying(&self, node: Incarnation) -> bool {
        self.staying.binary_search(&node).is_ok()
    }

    pub fn staying(&self) -> &[Incarnation] {
        &self.staying
    }

    pub fn everyone(&self) -> &[Incarnation] {
        &self.everyone
    }

    pub fn node_count(&self) -> usize {
        self.staying.len()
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

    /// Forgets everything, and returns the operations that were waiting.
    pub fn clear(&mut self) -> impl Iterator<Item = Operation> {
        self.entries.drain().flat_map(|(_, entry)| match entry {
            Entry::Owner(_) => Vec::new(),
            Entry::Moving(operations) => operations,
        })
    }
}
