//! The trees that were dropped. There may be millions, so they are kept as ranges.

use serde::{Deserialize, Serialize};
use tidepool_base::{Incarnation, TreeId};
use tidepool_store_client::RangeSet;

/// Has about one range for each tree that is *not* in it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TreeSet(RangeSet);

/// The trees that one node made in a row get consecutive places.
fn place_of(tree: TreeId) -> u64 {
    tree.0.rotate_right(Incarnation::BITS)
}

impl TreeSet {
    pub fn contains(&self, tree: TreeId) -> bool {
        self.0.contains(place_of(tree))
    }

    /// Returns whether the set grew.
    pub fn insert(&mut self, tree: TreeId) -> bool {
        self.0.insert(place_of(tree))
    }

    /// Returns the trees that are new to it, if any are.
    pub fn merge(&mut self, other: &TreeSet) -> Option<TreeSet> {
        let new = other.0.without(&self.0);
        self.0.merge(&new).then_some(TreeSet(new))
    }
}
