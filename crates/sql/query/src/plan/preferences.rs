//! What `enable_seqscan` and its kin ask of the planner. As in PostgreSQL, it still does what has no alternative.

use super::Demand;
use crate::node::{Access, Join, JoinMethod, Kind, Node};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Preferences {
    pub avoids_table_scans: bool,
    pub avoids_index_scans: bool,
    /// Of inverted indexes, which PostgreSQL reads by a bitmap.
    pub avoids_searches: bool,
    pub avoids_sorts: bool,
    pub avoids_hash_joins: bool,
    pub avoids_nested_loops: bool,
    /// `enable_partition_pruning` and `constraint_exclusion` are off. That only decides which partitions may refuse a write.
    pub avoids_pruning: bool,
    pub avoids_exclusion: bool,
    /// `cursor_tuple_fraction`: the share of its rows that a cursor is planned for.
    pub cursor_share: f64,
}

impl Preferences {
    /// `is_whole` says that it visits all rows, and in no order that was asked for.
    pub(super) fn objections_to_access(&self, access: &Access, is_whole: bool) -> usize {
        if !access.searches.is_empty() {
            return usize::from(self.avoids_searches);
        }
        usize::from(self.avoids_table_scans && is_whole)
            + usize::from(self.avoids_index_scans && (access.index.is_some() || !is_whole))
    }

    pub(super) fn objections_to_order(&self, demand: &Demand, is_ordered: bool) -> usize {
        usize::from(self.avoids_sorts && !demand.order.is_empty() && !is_ordered)
    }

    /// With those to the plan of its right side.
    pub(super) fn objections_to_join(&self, join: &Join, right: &Node) -> usize {
        let is_hashed = matches!(&join.method, JoinMethod::Hash { keys, .. } if !keys.is_empty());
        usize::from(if is_hashed { self.avoids_hash_joins } else { self.avoids_nested_loops })
            + self.objections_to_source(right)
    }

    pub(super) fn objections_to_source(&self, node: &Node) -> usize {
        let Kind::Scan(scan) = &node.first_source().kind else { return 0 };
        let is_partial = scan.index().is_some_and(|it| it.predicate.is_some());
        let is_whole = !(scan.access.is_keyed() || is_partial || node.estimate.ordered);
        self.objections_to_access(&scan.access, is_whole)
    }
}
