//! Pages that need attention later. They are noted as they change, and may have changed again or gone
//! by the time that their turn comes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidepool_base::{Key, Moment, PageId, Timestamp};

/// Each detour in a run of retired leaves walks along it until that is absorbed, so the work grows with
/// the square of its length. A shard therefore retires no more while this many have yet to find their heirs.
const MAX_HEIRLESS: usize = 32;
/// Word of an heir may be lost, or go to another owner of the retired page.
const PATIENCE_FOR_HEIRS: Duration = Duration::from_secs(2);
/// A leaf that finds no room in a list is noticed when it is next loaded.
const MAX_NOTED: usize = 1 << 20;

#[derive(Default)]
pub struct Chores {
    pub to_split: Vec<PageId>,
    pub with_intents: Vec<PageId>,
    /// Hollow pages whose reads have not been started (`hollow.rs`). These stay put.
    pub to_fill: Vec<PageId>,
    /// Leaves that had no rows, by their last deletions (`retire.rs`).
    deserted: BTreeSet<(Timestamp, PageId)>,
    /// Leaves that had lost many, likewise, each with its lower fence (`shrink.rs`).
    shrunk: BTreeMap<(Timestamp, PageId), Key>,
    /// The leaves that this shard has retired and that are not known to be absorbed, and when.
    pub heirless: BTreeMap<PageId, Moment>,
}

impl Chores {
    pub fn note_deserted(&mut self, since: Timestamp, page: PageId) {
        if self.deserted.len() < MAX_NOTED {
            self.deserted.insert((since, page));
        }
    }

    /// How many more leaves may be retired now.
    pub fn room_to_retire(&mut self, now: Moment) -> usize {
        self.heirless.retain(|_, retired| now - *retired < PATIENCE_FOR_HEIRS);
        MAX_HEIRLESS.saturating_sub(self.heirless.len())
    }

    /// Some of the leaves whose deletions all lie at or below `limit`.
    pub fn due_deserted(&self, limit: Timestamp, most: usize) -> Vec<(Timestamp, PageId)> {
        let due = self.deserted.iter().take_while(|(since, _)| *since <= limit);
        due.take(most).copied().collect()
    }

    pub fn forget_deserted(&mut self, since: Timestamp, page: PageId) {
        self.deserted.remove(&(since, page));
    }

    pub fn note_shrunk(&mut self, since: Timestamp, page: PageId, start: Key) {
        if self.shrunk.len() < MAX_NOTED {
            self.shrunk.insert((since, page), start);
        }
    }

    /// The next leaf whose deletions all lie at or below `limit`.
    pub fn take_shrunk(&mut self, limit: Timestamp) -> Option<(PageId, Key)> {
        let first = self.shrunk.first_entry().filter(|it| it.key().0 <= limit)?;
        let ((_, page), start) = first.remove_entry();
        Some((page, start))
    }
}
