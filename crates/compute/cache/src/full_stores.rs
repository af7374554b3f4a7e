//! Getting by while the stores' disks are full.
//!
//! They then pass over writes of pages, which stay in flight. Mostly that only keeps the logs from being
//! trimmed. But some pages are written before they are used, and a hollow page is not filled during its
//! write. So the stores are told which writes are worth a part of their reserve.

use std::collections::BTreeMap;
use std::time::Duration;

use tidepool_base::PageId;
use tidepool_base::storage::{StorageCommand, Urgency};

use crate::message::{Action, Operation};
use crate::page_cache::PageCache;

const REVIEW_INTERVAL: Duration = Duration::from_millis(50);
/// If no more than this is unsaved, as after a DROP, then saving it is the way to free the logs' space.
const LAST_BYTES: usize = 1 << 20;

/// A retirement is the cache's own idea, and can wait. A drain can't, since the logs' space depends on it.
fn is_wanted(operation: &Operation) -> bool {
    match &operation.action {
        Action::Detour(detour) => is_wanted(&detour.operation),
        action => !matches!(action, Action::Retire { .. } | Action::RemoveLink { .. }),
    }
}

impl PageCache {
    /// To be called with every tick.
    pub fn note_space(&mut self, stores_have_space: bool) {
        let was_full = std::mem::replace(&mut self.site.stores_are_full, !stores_have_space);
        if !was_full && !stores_have_space {
            // Installs no longer wait for splits.
            let deferred = self.pool.owned.values_mut().flat_map(|it| it.deferred.drain(..));
            deferred.for_each(|operation| self.site.outbox.requeue(operation));
            self.deliver_own_messages();
        }
        if !stores_have_space && self.site.now >= self.next_hastening {
            self.next_hastening = self.site.now + REVIEW_INTERVAL;
            self.hasten_writes();
        }
    }

    fn hasten_writes(&mut self) {
        let in_flight = &self.pool.checkpoints.writes_in_flight;
        let are_last = self.pool.checkpoints.bytes_in_flight <= LAST_BYTES;
        let urgency_of = |&page: &PageId| match self.is_write_awaited(page) {
            true => Some((page, Urgency::Awaited)),
            false => are_last.then_some((page, Urgency::FreesLogs)),
        };
        let pages: BTreeMap<_, _> = in_flight.keys().filter_map(urgency_of).collect();
        if !pages.is_empty() {
            self.site.outbox.storage.push_back(StorageCommand::Hasten { pages });
        }
    }

    fn is_write_awaited(&self, page: PageId) -> bool {
        let page = self.splits.source_of(page).unwrap_or(page);
        let deferred = self.pool.owned.get(&page).map(|owned| &owned.deferred);
        deferred.or(self.pool.awaited.get(&page)).is_some_and(|it| it.iter().any(is_wanted))
    }
}
