//! A table's keys, divided as PostgreSQL's planner divides them to rule partitions out.
//!
//! [`PartitionMap::candidates`] is as sharp as it can be. This is no sharper than that planner, which takes each
//! condition by itself and keeps every listed value, span between two bounds or hash bucket that it touches.

use std::collections::BTreeSet;

use tidepool_base::Key;
use tidepool_types::{Comparison, Value};

use super::map::{ABOVE_ALL, BELOW_ALL, VALUE, after, encode};
use super::{PartitionMap, Strategy};
use crate::ObjectId;

/// Positions among a table's [`Regions`].
pub type RegionSet = BTreeSet<usize>;

pub struct Regions<'m> {
    map: &'m PartitionMap,
    /// For LIST each value, and for RANGE each bound, in order. A bound ends the region at its own position.
    edges: Vec<&'m Key>,
    /// Each region's partition. The last region is the rest: what only the default partition takes.
    owners: Vec<Option<ObjectId>>,
}

impl<'m> Regions<'m> {
    pub fn of(map: &'m PartitionMap) -> Regions<'m> {
        let (mut edges, mut owners) = (Vec::<&Key>::new(), Vec::new());
        for (start, (end, id)) in &map.ranges {
            if map.strategy == Strategy::List {
                edges.push(start);
            } else {
                if edges.last() != Some(&start) {
                    edges.push(start);
                    owners.push(map.default.filter(|_| start[0] != BELOW_ALL));
                }
                edges.push(end);
            }
            owners.push(Some(*id));
        }
        if map.strategy == Strategy::Range {
            owners.push(map.default.filter(|_| edges.last().is_none_or(|it| it[0] != ABOVE_ALL)));
        }
        owners.extend(map.buckets.values().copied().map(Some).chain([map.default]));
        Regions { map, edges, owners }
    }

    pub fn all(&self) -> RegionSet {
        (0..=self.rest()).collect()
    }

    /// In the order of their bounds, with the default partition last.
    pub fn partitions_in(&self, regions: &RegionSet) -> Vec<ObjectId> {
        let (mut found, mut seen) = (Vec::new(), BTreeSet::new());
        found
            .extend(regions.iter().filter_map(|&at| self.owners[at]).filter(|&id| seen.insert(id)));
        found.sort_by_key(|&id| Some(id) == self.map.default);
        found
    }

    /// Of a whole key, which may have NULLs.
    pub fn holding(&self, key: &[Value]) -> RegionSet {
        let place = match self.map.strategy {
            Strategy::Hash => {
                self.map.find(key).and_then(|id| self.owners.iter().position(|it| *it == Some(id)))
            }
            Strategy::List => self.edges.binary_search(&&encode(key)).ok(),
            Strategy::Range if key.iter().any(Value::is_null) => None,
            Strategy::Range => Some(self.edges_below(&after(encode(key)))),
        };
        RegionSet::from([place.unwrap_or(self.rest())])
    }

    pub fn without_null(&self) -> RegionSet {
        let null = encode([&Value::Null]);
        let is_null = |at: usize| self.edges.get(at) == Some(&&null);
        (0..=self.rest()).filter(|&at| !is_null(at)).collect()
    }

    /// Of the keys whose first parts compare so with these, none of which is NULL.
    pub fn compared(&self, test: Comparison, parts: &[Value]) -> RegionSet {
        let is_whole = parts.len() == self.map.types.len();
        match self.map.strategy {
            _ if is_whole && test == Comparison::Equal => self.holding(parts),
            Strategy::Hash => self.all(),
            Strategy::List => {
                let (key, mut regions) = (encode(parts), self.without_null());
                regions
                    .retain(|&at| self.edges.get(at).is_none_or(|it| test.holds((*it).cmp(&key))));
                regions
            }
            Strategy::Range => self.spans(test, encode(parts), is_whole),
        }
    }

    fn spans(&self, test: Comparison, mut key: Key, is_whole: bool) -> RegionSet {
        use Comparison::*;
        let (below, last) = (self.edges_below(&key), self.edges.len());
        let above = after(key.clone());
        let through = self.edges.partition_point(|it| **it < above || it.starts_with(&above));
        // PostgreSQL may stop at any of several bounds that start with the key, if one is the first or the last.
        let is_loose = below < through && (below == 0 || through == last);
        let span = match test {
            Equal => {
                key.push(VALUE);
                self.edges_below(&key).min(below + 1)..=through
            }
            NotEqual => return self.all(),
            Less if is_loose => 0..=through - 1,
            Less => 0..=below,
            LessOrEqual => 0..=through,
            Greater if is_loose => below + 1..=last,
            GreaterOrEqual if !is_whole => below..=last,
            Greater | GreaterOrEqual => through..=last,
        };
        span.chain((!is_whole).then(|| self.rest())).collect()
    }

    fn edges_below(&self, key: &Key) -> usize {
        self.edges.partition_point(|it| *it < key)
    }

    fn rest(&self) -> usize {
        self.owners.len() - 1
    }
}
