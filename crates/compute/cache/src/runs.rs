//! Giving neighbouring leaves one home.
//!
//! A home goes by a hash of the page's number, so a range of a hundred rows would lie at three or four shards, and
//! cost two frames for each. But whoever splits a page may choose the numbers. So the leaves that a tree gets in the order
//! of their keys, at its tail or by a bulk load, come in *runs* with one home, and the runs go round the shards in turn.
//!
//! A small tree is likely to be hot, and must be spread finely, so runs grow with the tree. All this is only a hint. A
//! change of members breaks up some runs, and a leaf that is split in two elsewhere gets whatever home falls to it.

use tidepool_base::{Incarnation, PageId};

use crate::directory::Homes;
use crate::site::Site;

/// A range of a few leaves then lies at 1.2 shards. Longer runs would gain little, and gather more of a hot range.
const MAX_LEAVES_PER_RUN: u32 = 16;
/// Runs grow no faster than leaves every shard this many.
const LEAST_RUNS_PER_SHARD: u32 = 4;
/// For each shard. A shard that has no bucket is never found.
const MAX_TRIES: usize = 16;

/// Hands out the numbers of a shard's new pages.
#[derive(Default)]
pub struct PageNumbers {
    used: u64,
}

impl PageNumbers {
    pub fn any(&mut self, site: &Site) -> u64 {
        self.used += 1;
        site.me.unique_number(self.used - 1)
    }

    /// For the leaf that comes right after `left`, and has `place` leaves before it.
    pub fn after(&mut self, site: &Site, left: PageId, place: u32) -> u64 {
        let home = home_after(&site.homes, site.homes.of(left), place);
        let mut numbers = std::iter::repeat_with(|| self.any(site));
        let is_at_home = |&number: &u64| site.homes.of(PageId { number, ..left }) == home;
        let found = numbers.by_ref().take(MAX_TRIES * site.homes.node_count()).find(is_at_home);
        found.unwrap_or_else(|| self.any(site))
    }
}

fn home_after(homes: &Homes, left: Incarnation, place: u32) -> Incarnation {
    let shards = homes.with_homes();
    if !starts_run(place, shards.len() as u32) {
        return left;
    }
    shards[shards.partition_point(|&shard| shard <= left) % shards.len()]
}

fn starts_run(place: u32, shards: u32) -> bool {
    let longest = (place / (LEAST_RUNS_PER_SHARD * shards)).clamp(1, MAX_LEAVES_PER_RUN);
    place.is_multiple_of(1 << longest.ilog2())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tree_of_any_size_is_spread_evenly_and_a_large_one_in_long_runs() {
        let (mut shares, mut shard, mut runs) = ([0u32; 24], 0, 0);
        for place in 1..=24_000 {
            runs += u32::from(starts_run(place, 24));
            shard = (shard + usize::from(starts_run(place, 24))) % 24;
            shares[shard] += 1;
            let (most, fair) = (shares.iter().max().unwrap(), place.div_ceil(24));
            assert!(*most <= fair + fair / 4, "{shares:?}");
        }
        assert!(runs < 24_000 / 12, "{runs}");
    }
}
