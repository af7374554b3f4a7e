//! Which partition has a key, and which may have the keys that meet some conditions.
//!
//! Bounds and keys are compared as bytes. Each part of a key is a tag and then the value as an index
//! would hold it, so that MINVALUE and MAXVALUE, which are just tags, sort around all values.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_base::Key;
use tidepool_types::{Comparison, KeyOrder, Result, Type, Value, bail, partition_hash, sql_error};

use super::{PartitionBound, Partitioning, RangeEdge, Strategy, decode};
use crate::{ObjectId, Table};

pub(super) const BELOW_ALL: u8 = 0;
pub(super) const VALUE: u8 = 1;
pub(super) const ABOVE_ALL: u8 = 2;
/// Lists of values are multiplied out up to this many keys. Beyond it they prune nothing.
const MAX_COMBINATIONS: usize = 4096;

/// The bounds of one table's own partitions.
#[derive(Debug, Serialize, Deserialize)]
pub struct PartitionMap {
    pub(super) strategy: Strategy,
    pub(super) types: Vec<Type>,
    /// By first key, each with the key after its last. A listed value is a range of one key.
    pub(super) ranges: BTreeMap<Key, (Key, ObjectId)>,
    /// By modulus and remainder.
    pub(super) buckets: BTreeMap<(u32, u32), ObjectId>,
    /// In ascending order.
    moduli: Vec<u32>,
    pub(super) default: Option<ObjectId>,
    listed: Vec<(tidepool_base::Row, ObjectId)>,
}

/// What a statement's conditions say of one part of the key.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Restriction {
    /// It is one of these, which may include NULL.
    pub among: Option<Vec<Value>>,
    /// It compares so with each of these.
    pub bounds: Vec<(Comparison, Value)>,
    /// It is not NULL, even if the others leave that open.
    pub is_not_null: bool,
}

impl PartitionMap {
    pub fn new<'t>(of: &Partitioning, partitions: impl Iterator<Item = &'t Arc<Table>>) -> Self {
        let mut map = PartitionMap {
            strategy: of.strategy,
            types: of.key.iter().map(|part| part.data_type.clone()).collect(),
            ranges: BTreeMap::new(),
            buckets: BTreeMap::new(),
            moduli: Vec::new(),
            default: None,
            listed: Vec::new(),
        };
        for table in partitions {
            table.partition.iter().for_each(|partition| map.add(table.id, &partition.bound));
        }
        map
    }

    pub fn add(&mut self, id: ObjectId, bound: &PartitionBound) {
        match *bound {
            PartitionBound::Default => self.default = Some(id),
            PartitionBound::Hash { modulus, remainder } => {
                self.buckets.insert((modulus, remainder), id);
                if let Err(place) = self.moduli.binary_search(&modulus) {
                    self.moduli.insert(place, modulus);
                }
            }
            _ => {
                if let PartitionBound::List(values) = bound {
                    self.listed.extend(values.iter().map(|value| (value.clone(), id)));
                }
                let ranges = self.ranges_of(bound).into_iter();
                self.ranges.extend(ranges.map(|(start, end)| (start, (end, id))));
            }
        }
    }

    /// For LIST: each value, with its partition.
    pub fn listed_values(&self) -> impl Iterator<Item = (Value, ObjectId)> {
        self.listed.iter().map(|(value, id)| (decode(value, &self.types[0]), *id))
    }

    pub fn default_partition(&self) -> Option<ObjectId> {
        self.default
    }

    /// The partition that rows with this key belong in.
    pub fn find(&self, key: &[Value]) -> Option<ObjectId> {
        let found = match self.strategy {
            Strategy::Hash => {
                let hash = partition_hash(key);
                let bucket = |&modulus: &u32| (modulus, (hash % u64::from(modulus)) as u32);
                self.moduli.iter().find_map(|modulus| self.buckets.get(&bucket(modulus))).copied()
            }
            Strategy::Range if key.iter().any(Value::is_null) => None,
            _ => {
                let key = encode(key);
                let before = self.ranges.range::<Key, _>((Unbounded, Included(&key))).next_back();
                before.map(|(_, range)| range).filter(|(end, _)| key < *end).map(|range| range.1)
            }
        };
        found.or(self.default)
    }

    /// The partitions that may hold rows which meet a restriction for each part of the key. They
    /// come in the order of their bounds, and may repeat.
    pub fn candidates(&self, restrictions: &[Restriction]) -> Vec<ObjectId> {
        let mut prefixes = vec![Vec::new()];
        for values in restrictions.iter().map_while(|restriction| restriction.among.as_ref()) {
            if prefixes.len() * values.len() > MAX_COMBINATIONS {
                break;
            }
            let longer = |prefix: Vec<Value>| {
                values.iter().map(move |value| [&prefix[..], std::slice::from_ref(value)].concat())
            };
            prefixes = prefixes.into_iter().flat_map(longer).collect();
        }
        prefixes.sort();
        let mut found = Vec::new();
        for prefix in prefixes {
            match restrictions.get(prefix.len()) {
                None => found.extend(self.find(&prefix)),
                Some(_) if self.strategy == Strategy::Hash => {
                    return self.buckets.values().copied().collect();
                }
                Some(_) => {
                    self.add_candidates_within(&prefix, &restrictions[prefix.len()..], &mut found)
                }
            }
        }
        found
    }

    /// For the keys that start with `prefix`, and whose other parts meet `rest`.
    fn add_candidates_within(
        &self,
        prefix: &[Value],
        rest: &[Restriction],
        found: &mut Vec<ObjectId>,
    ) {
        let (mut start, mut end) = (encode(prefix), after(encode(prefix)));
        // No value lies below MINVALUE.
        start.push(VALUE);
        for (test, value) in &rest[0].bounds {
            let mut at = encode(prefix.iter().chain([value]));
            match test {
                Comparison::Less => end = end.min(at),
                Comparison::LessOrEqual => end = end.min(after(at)),
                Comparison::Greater => start = start.max(after(at)),
                Comparison::GreaterOrEqual => {
                    if rest.len() > 1 {
                        at.push(VALUE);
                    }
                    start = start.max(at)
                }
                Comparison::Equal | Comparison::NotEqual => {}
            }
        }
        if start >= end {
            return;
        }
        // A key with a NULL in any part lies in the default partition, whatever its first parts are.
        let is_never_null = rest.iter().all(|it| it.is_not_null || !it.bounds.is_empty())
            && !prefix.iter().any(Value::is_null);
        let mut covered = start.clone();
        for (first, (last, id)) in self.overlapping(&start, &end) {
            found.push(*id);
            if *first <= covered {
                covered = last.clone();
            }
        }
        found.extend(self.default.filter(|_| covered < end || !is_never_null));
    }

    fn overlapping<'m>(
        &'m self,
        start: &Key,
        end: &Key,
    ) -> impl Iterator<Item = (&'m Key, &'m (Key, ObjectId))> + use<'m> {
        let before = self.ranges.range::<Key, _>((Unbounded, Excluded(start))).next_back();
        let within = self.ranges.range::<Key, _>((Included(start), Excluded(end)));
        before.filter(|(_, (last, _))| last > start).into_iter().chain(within)
    }

    /// A partition that takes some of the keys of `bound` already. Fails if no partition named
    /// `name` could have that bound.
    pub fn rival_of(&self, name: &str, bound: &PartitionBound) -> Result<Option<ObjectId>> {
        match *bound {
            PartitionBound::Default => Ok(self.default),
            PartitionBound::Hash { modulus, remainder } => {
                let fits = |&it: &u32| it.max(modulus).is_multiple_of(it.min(modulus));
                if !self.moduli.iter().all(fits) {
                    bail!(
                        INVALID_OBJECT_DEFINITION,
                        "every hash partition modulus must be a factor of the next larger modulus"
                    );
                }
                let collides = |&(other, its): &(u32, u32)| {
                    its % other.min(modulus) == remainder % other.min(modulus)
                };
                Ok(self.buckets.iter().find(|(bucket, _)| collides(bucket)).map(|(_, id)| *id))
            }
            _ => {
                let ranges = self.ranges_of(bound);
                if ranges.iter().any(|(start, end)| start >= end) {
                    return Err(sql_error!(
                        INVALID_OBJECT_DEFINITION,
                        "empty range bound specified for partition \"{name}\""
                    ));
                }
                let rival = |(start, end): &(Key, Key)| self.overlapping(start, end).next();
                Ok(ranges.iter().find_map(rival).map(|(_, range)| range.1))
            }
        }
    }

    fn ranges_of(&self, bound: &PartitionBound) -> Vec<(Key, Key)> {
        let edge = |edges: &[RangeEdge]| {
            let mut key = Key::new();
            for (edge, of) in edges.iter().zip(&self.types) {
                match edge {
                    RangeEdge::Value(value) => key.extend_from_slice(&encode([&decode(value, of)])),
                    RangeEdge::Min => key.push(BELOW_ALL),
                    RangeEdge::Max => key.push(ABOVE_ALL),
                }
            }
            key
        };
        match bound {
            PartitionBound::Range { from, to } => vec![(edge(from), edge(to))],
            PartitionBound::List(values) => {
                let keys = values.iter().map(|value| encode([&decode(value, &self.types[0])]));
                keys.map(|key| (key.clone(), after(key))).collect()
            }
            PartitionBound::Default | PartitionBound::Hash { .. } => Vec::new(),
        }
    }
}

pub(super) fn encode<'v>(values: impl IntoIterator<Item = &'v Value>) -> Key {
    let mut key = Key::new();
    for value in values {
        key.push(VALUE);
        value.write_key(KeyOrder::ASCENDING, &mut key);
    }
    key
}

/// Above every key that starts with these parts, and below all other greater ones.
pub(super) fn after(mut prefix: Key) -> Key {
    prefix.push(ABOVE_ALL);
    prefix
}
