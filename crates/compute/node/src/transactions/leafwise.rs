//! Gathering a large request's locks and installs into one operation for each leaf (`cache/src/leafwise.rs`).

use std::ops::Range;

use tidepool_cache::Location;
use tidepool_protocol::{RowKey, Write};

use super::commit::Place;
use crate::services::Services;

/// Fewer on one leaf go one by one. They are likely to be scattered entries of an index, which a hollow page can take.
const LEAST_PER_LEAF: usize = 4;

pub fn least_per_leaf(shard: &Services) -> usize {
    LEAST_PER_LEAF.min(shard.config.least_rows_per_gap).max(2)
}

pub fn ascends(one: &RowKey, next: &RowKey) -> bool {
    one.tree == next.tree && one.key < next.key
}

/// Among keys that ascend: the places of those that share a leaf with the last, and where that is.
pub fn last_leaf<T>(
    shard: &Services,
    all: &[T],
    row_of: impl Fn(&T) -> &RowKey,
) -> Option<(Range<usize>, Location)> {
    let last = row_of(all.last()?);
    let (fence, location) = shard.cache.locate(last.tree, &last.key)?;
    let count = all.iter().rev().take_while(|it| *row_of(it).key >= *fence).count();
    Some((all.len() - count..all.len(), location)).filter(|_| count >= least_per_leaf(shard))
}

/// How many of a commit's next writes are locked one by one on the same leaf, in order.
pub(super) fn neighbours(
    places: &[Place],
    writes: &[Write],
    suits: impl Fn(&Write) -> bool,
) -> usize {
    let Location { page, node } = places[0].location;
    let belongs = |&(index, (place, write)): &(usize, (&Place, &Write))| {
        (place.rows, place.location.page, place.location.node) == (1, page, node)
            && writes[..index].last().is_none_or(|last| ascends(&last.row, &write.row))
            && suits(write)
    };
    places.iter().zip(writes).enumerate().take_while(belongs).count()
}
