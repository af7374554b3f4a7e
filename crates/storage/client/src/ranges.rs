//! Sets of numbers that are mostly consecutive: the entries of a log, the fenced incarnations.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Encoded as a list of ranges. An empty range, which `rangemap` would panic at, changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Range<u64>>", into = "Vec<Range<u64>>")]
pub struct RangeSet(rangemap::RangeSet<u64>);

impl RangeSet {
    pub fn only(number: u64) -> RangeSet {
        let mut set = RangeSet::default();
        set.insert(number);
        set
    }

    pub fn count(&self) -> u64 {
        self.ranges().map(|range| range.end - range.start).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().cloned()
    }

    pub fn contains(&self, number: u64) -> bool {
        self.0.contains(&number)
    }

    /// The least number from `start` on that is not in the set.
    pub fn first_missing(&self, start: u64) -> u64 {
        self.0.get(&start).map_or(start, |range| range.end)
    }

    /// Returns whether the set grew.
    pub fn insert(&mut self, number: u64) -> bool {
        self.insert_range(number..number.saturating_add(1))
    }

    pub fn insert_range(&mut self, new: Range<u64>) -> bool {
        let grows = self.first_missing(new.start) < new.end;
        if grows {
            self.0.insert(new);
        }
        grows
    }

    pub fn merge(&mut self, other: &RangeSet) -> bool {
        other.ranges().fold(false, |grew, range| self.insert_range(range) | grew)
    }

    pub fn remove_range(&mut self, gone: Range<u64>) {
        if !gone.is_empty() {
            self.0.remove(gone);
        }
    }

    pub fn without(&self, other: &RangeSet) -> RangeSet {
        let mut rest = self.clone();
        other.ranges().for_each(|range| rest.remove_range(range));
        rest
    }
}

impl From<Vec<Range<u64>>> for RangeSet {
    fn from(ranges: Vec<Range<u64>>) -> RangeSet {
        RangeSet(ranges.into_iter().filter(|range| !range.is_empty()).collect())
    }
}

impl From<RangeSet> for Vec<Range<u64>> {
    fn from(set: RangeSet) -> Vec<Range<u64>> {
        set.0.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every set within 0..7 against every range, with a bit mask as the model.
    #[test]
    fn behaves_like_a_set() {
        let of = |bits: u32| {
            let mut set = RangeSet::default();
            (0..8).filter(|bit| bits >> bit & 1 == 1).for_each(|bit| assert!(set.insert(bit)));
            set
        };
        for bits in 0..128 {
            for (start, end) in (0..8).flat_map(|start| (0..8).map(move |end| (start, end))) {
                let mask = (start..end).fold(0, |mask, bit| mask | 1 << bit);
                let (mut more, mut fewer) = (of(bits), of(bits));
                assert_eq!(more.insert_range(start..end), bits | mask != bits);
                assert_eq!(more, of(bits | mask));
                fewer.remove_range(start..end);
                assert_eq!(fewer, of(bits & !mask));
                let run = (bits >> start).trailing_ones();
                assert_eq!(of(bits).first_missing(start), start + u64::from(run));
            }
        }
    }
}
