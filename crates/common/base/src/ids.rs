//! Typed ids. None is ever reused.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$documentation:meta])* $name:ident($inner:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

id! {
    /// Numbers the memberships of the cluster, from 1.
    Epoch(u32)
}

id! {
    /// One life of one shard, from its node's joining to its eviction, and the name of its log. A
    /// node goes by the number of its first shard. The control plane numbers them from 1.
    Incarnation(u32)
}

id! {
    /// A store. The first are numbered in the order of the list that `init` is given, and later ones as they join.
    StoreId(u16)
}

id! {
    /// Drawn at random when a cluster is created, to tell apart clusters that share a secret.
    ClusterId(u64)
}

id! {
    /// A B-link tree: one table or index. Every id names a tree, which is empty until written.
    TreeId(u64)
}

id! {
    /// A place in the one order of all commits: an epoch, then a counter.
    Timestamp(u64)
}

impl Epoch {
    /// How many high bits of a timestamp hold it.
    pub const BITS: u32 = 20;
    /// A site that takes over skips so many, since the old one may have gone through more than its archive shows.
    pub const TAKEOVER_MARGIN: u32 = 64;
}

impl Incarnation {
    /// How many low bits of a unique number name the incarnation. The counter lies above them.
    pub const BITS: u32 = 22;

    /// The `counter`th number that this incarnation alone may hand out, with no coordination.
    pub fn unique_number(self, counter: u64) -> u64 {
        assert!(self.0 < 1 << Self::BITS && counter < 1 << (64 - Self::BITS));
        (counter + 1) << Self::BITS | u64::from(self.0)
    }
}

impl TreeId {
    /// Ids below this are never handed out, so the catalog can give them fixed meanings.
    pub const FIRST_UNRESERVED: TreeId = TreeId(1024);
    /// Holds no rows. Its keys are locked by transactions that close a table lock.
    pub const TABLE_LOCKS: TreeId = TreeId(0);
    /// Holds no rows either.
    pub const ADVISORY_LOCKS: TreeId = TreeId(17);
    /// Lists the trees that no definition names. A commit drops one by listing it with an empty row.
    pub const GARBAGE: TreeId = TreeId(3);
    /// Has the records of prepared transactions.
    pub const PREPARED: TreeId = TreeId(7);
    /// Has a row for each big transaction that has committed.
    pub const OUTCOMES: TreeId = TreeId(8);
    /// Says where big transactions have left intents.
    pub const SPILLS: TreeId = TreeId(9);
    /// The state of the change feed, and its slots.
    pub const FEED: TreeId = TreeId(12);
    /// Has no pages. Writes to it carry events for the change feed, and are only logged. They come last in a commit, and claim nothing.
    pub const EVENTS: TreeId = TreeId(13);
    /// How far a restore, a standby or a backup has come. It is about this cluster, so it is never restored.
    pub const RESTORE_STATE: TreeId = TreeId(Self::FIRST_UNRESERVED.0 - 1);
}

impl Timestamp {
    const COUNTER_BITS: u32 = 64 - Epoch::BITS;
    pub const PER_EPOCH: u64 = 1 << Self::COUNTER_BITS;
    pub const ZERO: Timestamp = Timestamp(0);
    pub const MAX: Timestamp = Timestamp(u64::MAX);

    /// Above every commit of earlier epochs, and below every commit of this one.
    pub fn start_of(epoch: Epoch) -> Timestamp {
        assert!(epoch.0 < 1 << Epoch::BITS);
        Timestamp(u64::from(epoch.0) << Self::COUNTER_BITS)
    }

    pub fn epoch(self) -> Epoch {
        Epoch((self.0 >> Self::COUNTER_BITS) as u32)
    }

    pub fn previous(self) -> Timestamp {
        Timestamp(self.0.saturating_sub(1))
    }
}

/// A page. The tree is part of the id, so that stores can drop a whole tree at once.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageId {
    pub tree: TreeId,
    pub number: u64,
}

impl PageId {
    /// A well-mixed hash that is the same in every process and release: placement depends on it.
    pub fn stable_hash(self) -> u64 {
        let mix = |mut bits: u64| {
            bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
            bits ^ bits >> 31
        };
        mix(mix(self.tree.0).wrapping_add(self.number))
    }
}

impl fmt::Debug for PageId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl fmt::Display for PageId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.tree, self.number)
    }
}

/// A transaction, named by the node that runs it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransactionId {
    pub node: Incarnation,
    pub number: u64,
}

impl TransactionId {
    /// A prepared transaction runs on no node. `number` must be unique for ever.
    pub fn of_prepared(number: u64) -> TransactionId {
        TransactionId { node: Incarnation(0), number }
    }

    #[inline]
    pub fn is_prepared(self) -> bool {
        self.node == Incarnation(0)
    }
}

impl fmt::Debug for TransactionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl fmt::Display for TransactionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.node, self.number)
    }
}
