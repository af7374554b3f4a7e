//! Whether DDL concerns a transaction that has used definitions ahead of a lock.
//!
//! A node knows nothing of definitions. So SQL hashes all that can be asked of a catalog into *topics*. A commit of DDL
//! tells every shard which topics it changes, and a transaction says which it may have asked about.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};

use crate::SchemaVersion;

const TOPIC_BITS: u32 = 15;
const WORDS: usize = (1 << TOPIC_BITS) / 64;

/// Topics that hash alike only cause needless work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TopicHash(u16);

impl TopicHash {
    #[inline]
    pub fn of(topic: u64) -> TopicHash {
        // Fibonacci hashing, because every node and release must agree.
        TopicHash((topic.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - TOPIC_BITS)) as u16)
    }
}

/// It only grows, and only its own thread adds to it.
#[derive(Debug)]
pub struct TopicSet([AtomicU64; WORDS]);

impl Default for TopicSet {
    fn default() -> TopicSet {
        TopicSet([const { AtomicU64::new(0) }; WORDS])
    }
}

impl TopicSet {
    #[inline]
    pub fn insert(&self, topic: TopicHash) {
        if !self.contains(topic) {
            let (word, bit) = self.find(topic);
            word.fetch_or(bit, Relaxed);
        }
    }

    pub fn insert_all(&self) {
        self.0.iter().for_each(|word| word.store(u64::MAX, Relaxed));
    }

    #[inline]
    pub fn contains(&self, topic: TopicHash) -> bool {
        let (word, bit) = self.find(topic);
        word.load(Relaxed) & bit != 0
    }

    #[inline]
    fn find(&self, TopicHash(hash): TopicHash) -> (&AtomicU64, u64) {
        (&self.0[usize::from(hash / 64) % WORDS], 1 << (hash % 64))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChangedTopic {
    /// `None` for what all databases share.
    pub database: Option<u32>,
    pub topic: TopicHash,
}

/// What a commit that has closed table locks does to the definitions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Redefinition {
    #[default]
    Anything,
    /// No more than [`Self::MOST_TOPICS`].
    Of(Vec<ChangedTopic>),
}

impl Redefinition {
    pub const NOTHING: Redefinition = Redefinition::Of(Vec::new());
    pub const MOST_TOPICS: usize = 1024;
}

impl FromIterator<ChangedTopic> for Redefinition {
    fn from_iter<I: IntoIterator<Item = ChangedTopic>>(changed: I) -> Redefinition {
        let mut changed = Vec::from_iter(changed);
        changed.sort_unstable();
        changed.dedup();
        if changed.len() > Self::MOST_TOPICS { Self::Anything } else { Self::Of(changed) }
    }
}

/// The definitions that a transaction may have used.
#[derive(Clone, Debug, Default)]
pub enum Reliance {
    #[default]
    Everything,
    Database(u32),
    /// Of that database.
    Topics(u32, Arc<TopicSet>),
}

impl Reliance {
    pub fn includes(&self, changed: ChangedTopic) -> bool {
        let is_in = |own: &u32| changed.database.is_none_or(|it| it == *own);
        match self {
            Reliance::Everything => true,
            Reliance::Database(own) => is_in(own),
            Reliance::Topics(own, topics) => is_in(own) && topics.contains(changed.topic),
        }
    }

    pub fn widen_to_database(&mut self) {
        if let Reliance::Topics(database, _) = *self {
            *self = Reliance::Database(database);
        }
    }

    /// Makes it cover a later one of the same transaction too.
    pub fn cover(&mut self, later: &Reliance) {
        match (&*self, later) {
            (Reliance::Topics(_, own), Reliance::Topics(_, other)) if Arc::ptr_eq(own, other) => {}
            _ => self.widen_to_database(),
        }
    }
}

/// That nothing which a transaction relies on has been redefined since a version.
#[derive(Clone, Debug, Default)]
pub struct SchemaPremise {
    pub version: SchemaVersion,
    pub reliance: Reliance,
    /// An earlier run has waited long, and this one has its place in the queue.
    pub has_place: bool,
}
