//! The key ranges that this shard knows to have no rows, and may skip without asking (`queue.rs`).

use std::ops::Range;

use rangemap::RangeSet;
use tidepool_base::{Key, KeyRange, TreeId, planted};

/// A shard may forget its vacancies at any time, and beyond this many it does.
const MAX_VACANCIES: usize = 4096;

/// Neighbours are joined, so a busy queue has one, however many leaves lie behind its head.
#[derive(Default)]
pub struct Vacancies(RangeSet<Bound>);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Bound(TreeId, Place);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    At(Key),
    End,
}

impl Place {
    fn key(&self) -> Option<Key> {
        match self {
            Place::At(key) => Some(key.clone()),
            Place::End => None,
        }
    }
}

fn bounds(tree: TreeId, KeyRange { start, end }: KeyRange) -> Range<Bound> {
    Bound(tree, Place::At(start))..Bound(tree, end.map_or(Place::End, Place::At))
}

impl Vacancies {
    pub fn insert(&mut self, tree: TreeId, range: KeyRange) {
        if self.0.len() == MAX_VACANCIES {
            self.0.clear();
        }
        if range.end.is_some() {
            self.0.insert(bounds(tree, range));
        }
    }

    pub fn remove(&mut self, tree: TreeId, range: KeyRange) {
        if !planted!(sql_vacancy_not_revoked) {
            self.0.remove(bounds(tree, range));
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (TreeId, KeyRange)> {
        self.0.iter().filter_map(|Range { start, end }| {
            Some((start.0, KeyRange { start: start.1.key()?, end: end.1.key() }))
        })
    }

    /// The first key from `key` on that may have a row, unless that is `key` itself.
    pub fn skip(&self, tree: TreeId, key: &Key) -> Option<Key> {
        self.0.get(&Bound(tree, Place::At(key.clone())))?.end.1.key()
    }
}
