//! Sets of numbers that are mostly consecutive: the entries of a log, the fenced incarnations.

use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize};

/// Sorted, non-empty ranges, with a gap between each and the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct RangeSet(Vec<Range<u64>>);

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
        self.first_missing(number) > number
    }

    /// The least number from `start` on that is not in the set.
    pub fn first_missing(&self, start: u64) -> u64 {
        match self.0.get(self.0.partition_point(|range| range.end <= start)) {
            Some(range) if range.start <= start => range.end,
            _ => start,
        }
    }

    /// Returns whether the set grew.
    pub fn insert(&mut self, number: u64) -> bool {
        self.insert_range(number..number.saturating_add(1))
    }

    pub fn insert_range(&mut self, mut new: Range<u64>) -> bool {
        if self.first_missing(new.start) >= new.end {
            return false;
        }
        let first = self.0.partition_point(|range| range.end < new.start);
        let last = self.0.partition_point(|range| range.start <= new.end);
        if first < last {
            new = new.start.min(self.0[first].start)..new.end.max(self.0[last - 1].end);
        }
        self.0.splice(first..last, [new]);
        true
    }

    pub fn merge(&mut self, other: &RangeSet) -> bool {
        other.ranges().fold(false, |grew, range| self.insert_range(range) | grew)
    }

    pub fn remove_range(&mut self, gone: Range<u64>) {
        let first = self.0.partition_point(|range| range.end <= gone.start);
        let last = self.0.partition_point(|range| range.start < gone.end);
        if first < last && !gone.is_empty() {
            let rests = [self.0[first].start..gone.start, gone.end..self.0[last - 1].end];
            self.0.splice(first..last, rests.into_iter().filter(|rest| !rest.is_empty()));
        }
    }

    pub fn without(&self, other: &RangeSet) -> RangeSet {
        let mut rest = self.clone();
        other.ranges().for_each(|range| rest.remove_range(range));
        rest
    }
}

impl<'de> Deserialize<'de> for RangeSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<RangeSet, D::Error> {
        let ranges = Vec::<Range<u64>>::deserialize(deserializer)?;
        let orderly = ranges.iter().all(|range| !range.is_empty())
            && ranges.windows(2).all(|pair| pair[0].end < pair[1].start);
        orderly.then_some(RangeSet(ranges)).ok_or_else(|| serde::de::Error::custom("bad ranges"))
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
