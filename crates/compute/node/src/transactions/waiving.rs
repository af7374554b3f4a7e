//! A commit's part in the waivers of claims on index entries. `compute/cache/src/waivers.rs` has the rule.
//!
//! A commit relies on a waiver only from the moment when it has all its other locks. So a recall waits for nothing that
//! may be waiting for the reader's own locks. If it comes earlier, the commit makes its claims after all.

use smallvec::SmallVec;
use tidepool_base::{PageId, TreeId, planted};
use tidepool_protocol::Commit;

use crate::services::Services;
use crate::transactions::acquire::Item;
use crate::transactions::open::Transactions;
use crate::transactions::{Transaction, Work};

/// A commit with more claims than this gains little by a round trip less.
const MOST_WAIVED_CLAIMS: usize = 128;

impl Transaction {
    /// For a commit that is about to make its claims.
    pub fn waive_claims(&self, shard: &mut Services, commit: &Commit, claims: &mut [Item]) {
        let is_plain = commit.reads.is_none()
            && !commit.is_history
            // To redeem its locks would recall the waiver, and so wait for its own installs.
            && !self.phase.is_due()
            && !self.tables.has_closed_any()
            && self.role.writer().is_none()
            && !self.role.is_batch();
        if !is_plain || claims.len() > MOST_WAIVED_CLAIMS || !shard.traffic.favours_waivers() {
            return;
        }
        for claim in claims.iter_mut().filter(|claim| claim.is_blind()) {
            if shard.cache.may_waive(claim.row.tree)
                && let Some((_, location)) = shard.cache.locate(claim.row.tree, &claim.row.key)
                && shard
                    .cache
                    .has_lately_granted(PageId { tree: claim.row.tree, number: location.page })
            {
                claim.waive(location);
                shard.metrics.waived_claims += 1;
            }
        }
    }
}

/// For a commit that has just got its last lock: the trees whose recall waits for it from now on.
pub fn rely_on_waivers(shard: &Services, claims: &[Item]) -> SmallVec<[TreeId; 2]> {
    let trees = claims.iter().filter(|it| it.is_waived()).map(|it| it.row.tree);
    let stands = |tree| shard.cache.may_waive(tree) || planted!(recall_misses_late_claims);
    trees.inspect(|&tree| assert!(stands(tree), "it was recalled")).collect()
}

/// For the same commit. Later ones may waive their claims on the leaves that have answered it.
pub fn note_blind_grants(shard: &mut Services, claims: &[Item]) {
    if claims.len() > MOST_WAIVED_CLAIMS || !shard.traffic.favours_waivers() {
        return;
    }
    for claim in claims.iter().filter(|it| it.is_blind() && !it.is_waived()) {
        if let Some((_, location)) = claim.grant() {
            shard.cache.note_blind_grant(PageId { tree: claim.row.tree, number: location.page });
        }
    }
}

impl Transactions {
    /// Those in which a commit has yet to install a write that it has not claimed.
    pub fn trees_with_unclaimed_writes(&self) -> Vec<TreeId> {
        let mut trees = Vec::new();
        for transaction in self.iter() {
            if let Work::Committing(committing) = &transaction.work {
                trees.extend_from_slice(&committing.waived_trees);
            }
        }
        trees.sort_unstable();
        trees.dedup();
        trees
    }
}
