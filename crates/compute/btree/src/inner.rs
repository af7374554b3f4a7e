//! An inner page: links to the pages one level down. Links are hints. One may be missing, which
//! costs a step to the right, but none is ever wrong, since a page's lower fence never moves.
//! One may lead to a retired page, which costs a detour.

use serde::{Deserialize, Serialize};
use tidepool_base::{Key, KeyRange};

use crate::Position;
use crate::packed::{Builder, Entry, Kind, Packed, Step};

/// A page, by its lower fence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    pub start: Key,
    pub page: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inner {
    /// Leaves are at level 0.
    level: u8,
    /// The first key is the page's own lower fence.
    links: Packed,
}

impl Inner {
    pub fn new(level: u8, links: &[Link]) -> Inner {
        assert!(level > 0 && !links.is_empty());
        let mut packed = Builder::default();
        links.iter().for_each(|link| packed.push(entry(link)));
        Inner { level, links: packed.finish() }
    }

    pub fn level(&self) -> u8 {
        self.level
    }

    pub fn link_count(&self) -> usize {
        self.links.len()
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.links.size_bytes()
    }

    /// The lower fence and number of a child.
    pub fn link(&self, index: usize) -> (&[u8], u64) {
        let entry = self.links.get(index);
        (entry.key, entry.stamp)
    }

    /// The last link that starts at or before `position`.
    pub fn index_for(&self, position: Position<'_>) -> usize {
        match position {
            Position::At(key) => self.links.search(key).unwrap_or_else(|after| after - 1),
            Position::Before(key) => self.links.lower_bound(key).saturating_sub(1),
            Position::End => self.links.len() - 1,
        }
    }

    #[inline]
    pub(crate) fn prefetch(&self, key: &[u8], step: Step) {
        self.links.prefetch(key, step);
    }

    /// Adds a link unless it is there already.
    pub fn insert(&mut self, link: &Link) -> bool {
        let Err(index) = self.links.search(&link.start) else { return false };
        self.links.insert(index, entry(link));
        true
    }

    /// Removes a link if it is there, unless it is the first, which the keys below the next need.
    pub fn remove(&mut self, link: &Link) -> bool {
        let Ok(index @ 1..) = self.links.search(&link.start) else { return false };
        if self.link(index).1 != link.page {
            return false;
        }
        let mut links = Builder::with_capacity(self.links.len(), self.links.size_bytes());
        links.extend_from(&self.links, 0..index);
        links.extend_from(&self.links, index + 1..self.links.len());
        self.links = links.finish();
        true
    }

    pub(crate) fn sizes(&self) -> impl Iterator<Item = (&[u8], usize)> {
        (0..self.links.len())
            .map(|index| self.link(index).0)
            .map(|key| (key, Entry::size_of(key, &[])))
    }

    pub(crate) fn slice(&self, range: &KeyRange) -> Inner {
        let start = self.links.search(&range.start).expect("an inner page is cut at a link");
        let end = range.end.as_ref().map_or(self.links.len(), |end| self.links.lower_bound(end));
        Inner { level: self.level, links: self.links.slice(start..end) }
    }
}

fn entry(link: &Link) -> Entry<'_> {
    Entry { key: &link.start, kind: Kind::Row, stamp: link.page, row: &[] }
}
