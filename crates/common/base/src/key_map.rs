//! An ordered map that nearly always has one or two entries, and now and then a million.
//!
//! A B-tree's first node has room for eleven, and so costs kilobytes and several cache misses where
//! one entry would cost a line or two. This starts as a sorted vector.

use std::collections::BTreeMap;
use std::ops::Bound;

use either::Either::{Left, Right};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Key, KeyRange, prefetch};

/// A vector that would grow beyond this becomes a B-tree, which bounds what an insert moves.
const MAX_VECTOR_BYTES: usize = 4096;

#[derive(Clone, Debug)]
pub struct KeyMap<V>(Entries<V>);

#[derive(Clone, Debug)]
enum Entries<V> {
    Few(Vec<(Key, V)>),
    Many(BTreeMap<Key, V>),
}

use Entries::{Few, Many};

impl<V> Default for KeyMap<V> {
    fn default() -> KeyMap<V> {
        KeyMap(Few(Vec::new()))
    }
}

impl<V> KeyMap<V> {
    const MAX_FEW: usize = MAX_VECTOR_BYTES / size_of::<(Key, V)>();

    pub fn len(&self) -> usize {
        match &self.0 {
            Few(few) => few.len(),
            Many(many) => many.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn get(&self, key: &[u8]) -> Option<&V> {
        match &self.0 {
            Few(few) => search(few, key).ok().map(|index| &few[index].1),
            Many(many) => many.get(key),
        }
    }

    pub fn get_mut(&mut self, key: &[u8]) -> Option<&mut V> {
        match &mut self.0 {
            Few(few) => search(few, key).ok().map(|index| &mut few[index].1),
            Many(many) => many.get_mut(key),
        }
    }

    pub fn get_or_insert_with(&mut self, key: &Key, make: impl FnOnce() -> V) -> &mut V {
        if let Few(few) = &mut self.0
            && few.len() >= Self::MAX_FEW
        {
            self.0 = Many(few.drain(..).collect());
        }
        match &mut self.0 {
            Few(few) => {
                let index = search(few, key).unwrap_or_else(|index| {
                    if few.len() == few.capacity() {
                        few.reserve_exact(few.len().max(1));
                    }
                    few.insert(index, (key.clone(), make()));
                    index
                });
                &mut few[index].1
            }
            Many(many) => many.entry(key.clone()).or_insert_with(make),
        }
    }

    /// Returns whether the key was there.
    pub fn remove(&mut self, key: &[u8]) -> bool {
        let was_there = match &mut self.0 {
            Few(few) => search(few, key).map(|index| few.remove(index)).is_ok(),
            Many(many) => many.remove(key).is_some(),
        };
        self.free_if_empty();
        was_there
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&Key, &mut V) -> bool) {
        match &mut self.0 {
            Few(few) => few.retain_mut(|(key, value)| keep(key, value)),
            Many(many) => many.retain(keep),
        }
        self.free_if_empty();
    }

    fn free_if_empty(&mut self) {
        if self.is_empty() {
            *self = KeyMap::default();
        }
    }

    /// Takes out the entries from `start` on.
    pub fn split_off(&mut self, start: &[u8]) -> KeyMap<V> {
        let mut rest = KeyMap(match &mut self.0 {
            Few(few) => Few(few.split_off(place(few, start))),
            Many(many) => Many(many.split_off(start)),
        });
        self.free_if_empty();
        rest.free_if_empty();
        rest
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&Key, &V)> {
        match &self.0 {
            Few(few) => Left(few.iter().map(|(key, value)| (key, value))),
            Many(many) => Right(many.iter()),
        }
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.range_mut(&KeyRange::default()).map(|(_, value)| value)
    }

    pub fn range<'a>(
        &'a self,
        range: &KeyRange,
    ) -> impl DoubleEndedIterator<Item = (&'a Key, &'a V)> + use<'a, V> {
        match &self.0 {
            Few(few) => Left(few[places(few, range)].iter().map(|(key, value)| (key, value))),
            Many(many) => Right(many.range::<[u8], _>(range.bounds())),
        }
    }

    pub fn range_mut<'a>(
        &'a mut self,
        range: &KeyRange,
    ) -> impl Iterator<Item = (&'a Key, &'a mut V)> + use<'a, V> {
        match &mut self.0 {
            Few(few) => {
                let places = places(few, range);
                Left(few[places].iter_mut().map(|(key, value)| (&*key, value)))
            }
            Many(many) => Right(many.range_mut::<[u8], _>(range.bounds())),
        }
    }

    /// Starts to load the entries, if they are few.
    #[inline]
    pub fn prefetch(&self) {
        if let Few(few) = &self.0 {
            prefetch(&few[..]);
        }
    }

    pub fn keep_warm(&self) {
        if let Few(few) = &self.0 {
            crate::keep_warm(&few[..]);
        }
    }
}

impl KeyRange {
    /// For a B-tree's `range`, which must not end before it starts.
    pub fn bounds(&self) -> (Bound<&[u8]>, Bound<&[u8]>) {
        let end = self.end.as_ref().map(|end| &end.max(&self.start)[..]);
        (Bound::Included(&self.start), end.map_or(Bound::Unbounded, Bound::Excluded))
    }
}

fn search<V>(few: &[(Key, V)], key: &[u8]) -> Result<usize, usize> {
    few.binary_search_by(|(found, _)| found[..].cmp(key))
}

fn place<V>(few: &[(Key, V)], key: &[u8]) -> usize {
    let (Ok(index) | Err(index)) = search(few, key);
    index
}

fn places<V>(few: &[(Key, V)], range: &KeyRange) -> std::ops::Range<usize> {
    let start = if range.start.is_empty() { 0 } else { place(few, &range.start) };
    start..range.end.as_ref().map_or(few.len(), |end| place(few, end).max(start))
}

impl<V> FromIterator<(Key, V)> for KeyMap<V> {
    fn from_iter<I: IntoIterator<Item = (Key, V)>>(entries: I) -> KeyMap<V> {
        let entries = Vec::from_iter(entries);
        let is_few = entries.len() <= Self::MAX_FEW && entries.is_sorted_by(|a, b| a.0 < b.0);
        KeyMap(if is_few { Few(entries) } else { Many(entries.into_iter().collect()) })
    }
}

impl<V: Serialize> Serialize for KeyMap<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de, V: Deserialize<'de>> Deserialize<'de> for KeyMap<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<KeyMap<V>, D::Error> {
        Vec::<(Key, V)>::deserialize(deserializer).map(KeyMap::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Large values, so that the map changes its form at a dozen entries.
    type Value = [u64; 32];

    #[test]
    fn it_agrees_with_a_b_tree_in_both_its_forms() {
        let (mut map, mut model) = (KeyMap::<Value>::default(), BTreeMap::new());
        let key = |number: u64| Key::from(&[(number * 37 % 41) as u8][..]);
        for step in 0..2000 {
            match step % 97 {
                0 => assert!(map.split_off(&key(step)).iter().eq(&model.split_off(&key(step)))),
                50 => {
                    map.retain(|_, _| false);
                    model.clear();
                }
                _ if step % 3 == 0 => {
                    assert_eq!(map.remove(&key(step / 2)), model.remove(&key(step / 2)).is_some());
                }
                _ => assert_eq!(
                    map.get_or_insert_with(&key(step), || [step; 32]),
                    model.entry(key(step)).or_insert([step; 32])
                ),
            }
            let range = KeyRange { start: key(step * 5), end: Some(key(step * 7)) };
            assert!(map.range(&range).rev().eq(model.range::<[u8], _>(range.bounds()).rev()));
            assert_eq!(map.get(&key(step * 11)), model.get(&key(step * 11)));
        }
    }
}
