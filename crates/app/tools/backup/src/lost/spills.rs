//! The writes of lost large transactions, which were logged long before their commits, and perhaps before the failover.

use std::collections::{BTreeMap, BTreeSet};

use tidepool_base::{Change, Timestamp, TreeId};
use tidepool_txn::RowKey;

use super::MOST_HELD_BYTES;
use crate::changes::{Changes, size_bytes};
use crate::large::Outcomes;

#[derive(Default)]
pub(super) struct Spills {
    by_commit: BTreeMap<Timestamp, Spill>,
    bytes: usize,
}

#[derive(Default)]
pub(super) struct Spill {
    pub changes: Changes,
    /// The trees of those that found no room.
    pub omitted: BTreeSet<TreeId>,
}

impl Spills {
    /// Intents come in the order of the log.
    pub fn add(&mut self, outcomes: &Outcomes, row: RowKey, intent: Change) {
        let decoded = outcomes.decode(Timestamp::ZERO, intent);
        let Some((commit, change)) = decoded.filter(|it| it.0 != Timestamp::MAX) else { return };
        let (spill, bytes) = (self.by_commit.entry(commit).or_default(), size_bytes(&row, &change));
        if self.bytes + bytes > MOST_HELD_BYTES {
            spill.changes.by_key.remove(&row);
            spill.omitted.insert(row.tree);
        } else {
            self.bytes += bytes;
            spill.changes.set(row, change);
        }
    }

    pub fn take(&mut self, commit: Timestamp) -> Spill {
        self.by_commit.remove(&commit).unwrap_or_default()
    }
}
