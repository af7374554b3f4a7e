//! A leaf is retired only when its heir needs no replay below its last deletion, and has an heir
//! only when that is on a quorum. Breaking either takes a rare crash to show in a client's answer.

use tidepool_base::PageId;
use tidepool_btree::Page;

use crate::check::{Verdict, require};
use crate::world::World;

/// Each costs a walk down a stored tree.
const WRITES_SAMPLED_PER_LOG: usize = 3;

impl World {
    pub(super) fn check_image(&self, page: PageId, image: &[u8]) -> Verdict {
        let retired = Page::from_stored(image).expect("an image is well formed").retired();
        let is_dropped = self.history.dropped_trees.contains_key(&page.tree);
        let Some(retired) = retired.filter(|_| !is_dropped) else { return Ok(()) };
        require!(
            retired.heir.is_none() || self.stored_pages.is_retired(page),
            "retired",
            self.now(),
            "page {page} has an heir, yet a ghost may still outrank its retirement"
        );
        for log in self.history.logs.values() {
            let entries = log.entries.iter().take(log.durable_end as usize);
            let records = entries.skip(log.trimmed_before as usize).flat_map(|it| &it.records);
            let writes = (records.rev().filter(|record| record.timestamp <= retired.forgotten))
                .flat_map(|record| {
                    record.writes.iter().map(|(row, change)| (row, record.timestamp, change))
                })
                .filter(|(row, ..)| row.tree == page.tree);
            for (row, timestamp, change) in writes.take(WRITES_SAMPLED_PER_LOG) {
                require!(
                    self.stored_pages.have(row, timestamp, change),
                    "retired",
                    self.now(),
                    "page {page} was retired, but no stored page has {row:?} at {timestamp}"
                );
            }
        }
        Ok(())
    }
}
