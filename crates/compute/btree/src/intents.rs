//! The intents on a leaf's keys: logged like its rows, but no part of them until they are resolved.
//!
//! They are a set, so they too may be installed twice and in any order.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidepool_base::{Key, KeyRange, Row, Timestamp};
use tidepool_protocol::LockMode;
use tidepool_protocol::intent::{Covered, Intent, Step, Undone, Version, WriterId};

/// An intent in its leaf.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pending {
    pub key: Key,
    /// Of the batch that logged it.
    pub timestamp: Timestamp,
    pub writer: WriterId,
    pub mode: LockMode,
    /// If not, it is only a lock.
    pub writes: bool,
    /// What its row would add to the leaf's size.
    pub(crate) growth_bytes: u32,
    /// See [`crate::history::Version::saved`].
    pub(crate) saved: bool,
    /// Its writer is known to hold no locks any more.
    #[serde(skip)]
    pub(crate) is_released: bool,
    pub(crate) encoded: Row,
}

impl Pending {
    /// `None` only in a damaged page.
    pub(crate) fn intent(&self) -> Option<Intent<'_>> {
        Intent::decode(&self.encoded)
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Pending>() + self.encoded.len()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Intents {
    /// By key, timestamp and writer.
    list: Vec<Pending>,
    pub(crate) memory_bytes: usize,
    pub(crate) growth_bytes: usize,
    /// The newest commit that has been resolved here. An older snapshot can't be told which intents there were.
    pub(crate) resolved_through: Timestamp,
    /// Some have gone since the last image, which no delta can say.
    pub(crate) need_image: bool,
}

impl Intents {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    /// Whether the stored page may still have some that have gone.
    pub fn need_image(&self) -> bool {
        self.need_image
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn all(&self) -> &[Pending] {
        &self.list
    }

    pub fn at(&self, key: &[u8]) -> &[Pending] {
        let rest = &self.list[self.first_from(key)..];
        &rest[..rest.iter().take_while(|it| *it.key == *key).count()]
    }

    pub fn within(&self, range: &KeyRange) -> &[Pending] {
        &self.list[self.places(range)]
    }

    /// Whether one of them may be a lock that is in the way of this one.
    pub fn may_block(&self, key: &[u8], mode: LockMode) -> bool {
        self.at(key).iter().any(|it| !it.is_released && it.mode.conflicts_with(mode))
    }

    fn first_from(&self, key: &[u8]) -> usize {
        self.list.partition_point(|it| *it.key < *key)
    }

    fn places(&self, range: &KeyRange) -> std::ops::Range<usize> {
        let start = self.first_from(&range.start);
        start..range.end.as_ref().map_or(self.list.len(), |end| self.first_from(end).max(start))
    }

    /// Adds one unless it is there already. One that `is_whole` replaces its writer's earlier ones.
    pub(crate) fn insert(&mut self, new: Pending, is_whole: bool) -> bool {
        fn rank(it: &Pending) -> (&[u8], Timestamp, WriterId) {
            (&it.key, it.timestamp, it.writer)
        }
        let place = match self.list.last().is_none_or(|last| last.key < new.key) {
            true => Err(self.list.len()),
            false => self.list.binary_search_by_key(&rank(&new), rank),
        };
        let Err(place) = place else { return false };
        let earlier =
            self.list[..place].iter().rev().take_while(|it| is_whole && it.key == new.key);
        let (first, writer) = (place - earlier.count(), new.writer);
        self.memory_bytes += new.memory_bytes();
        self.growth_bytes += new.growth_bytes as usize;
        self.list.insert(place, new);
        self.remove(first..place, |it| it.writer == writer);
        true
    }

    /// Says whether there were any.
    pub(crate) fn remove_at(&mut self, key: &[u8], is_meant: impl Fn(&Pending) -> bool) -> bool {
        let (first, count) = (self.first_from(key), self.list.len());
        self.remove(first..first + self.at(key).len(), is_meant);
        self.need_image |= self.list.len() < count;
        self.list.len() < count
    }

    fn remove(&mut self, places: std::ops::Range<usize>, is_meant: impl Fn(&Pending) -> bool) {
        for removed in self.list.extract_if(places, |it| is_meant(it)) {
            self.memory_bytes -= removed.memory_bytes();
            self.growth_bytes -= removed.growth_bytes as usize;
        }
    }

    pub(crate) fn take_if(&mut self, is_taken: impl Fn(&Pending) -> bool) -> Vec<Pending> {
        let mut taken = std::mem::take(&mut self.list);
        self.list = taken.extract_if(.., |it| !is_taken(it)).collect();
        self.need_image |= !taken.is_empty();
        self.measure();
        taken
    }

    pub(crate) fn release_all_of(&mut self, writer: WriterId) {
        self.list.iter_mut().for_each(|it| it.is_released |= it.writer == writer);
    }

    /// Marks those in `range` as saved, and yields those that were not.
    pub(crate) fn take_unsaved(&mut self, range: &KeyRange) -> impl Iterator<Item = &Pending> {
        let places = self.places(range);
        self.list[places].iter_mut().filter(|it| !it.saved).map(|it| {
            it.saved = true;
            &*it
        })
    }

    pub(crate) fn slice(&self, range: &KeyRange) -> Intents {
        let mut slice = Intents { list: self.within(range).to_vec(), ..*self };
        slice.measure();
        slice
    }

    pub(crate) fn measure(&mut self) {
        self.memory_bytes = self.list.iter().map(Pending::memory_bytes).sum();
        self.growth_bytes = self.list.iter().map(|it| it.growth_bytes as usize).sum();
    }
}

pub(crate) fn by_key(intents: &[Pending]) -> impl DoubleEndedIterator<Item = &[Pending]> {
    intents.chunk_by(|one, next| one.key == next.key)
}

/// Among one key's intents: a writer's last write below a step, and when that was logged.
pub(crate) fn last_write<'a>(
    intents: &'a [Pending],
    writer: WriterId,
    below: Step,
    undone: &Undone,
) -> Option<(Timestamp, Version<'a>)> {
    for pending in intents.iter().rev().filter(|it| it.writer == writer) {
        let intent = pending.intent()?;
        let write = intent.last_write(below, undone);
        if write.is_some() || intent.is_whole {
            return Some((pending.timestamp, write?));
        }
    }
    None
}

/// A row with some of its key's intents, if there are any.
pub(crate) fn cover<'a>(
    row: Version<'a>,
    pending: impl Iterator<Item = &'a Pending>,
) -> Option<Row> {
    let mut intents = SmallVec::<[Intent<'a>; 1]>::new();
    for mut intent in pending.filter_map(Pending::intent) {
        if let Some(earlier) = intents.iter().position(|it| it.writer == intent.writer) {
            intent = intents.remove(earlier).then(intent);
        }
        intents.push(intent);
    }
    (!intents.is_empty()).then(|| Covered { row, intents }.encode())
}
