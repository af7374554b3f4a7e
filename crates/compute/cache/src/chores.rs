//! Pages that need attention later. They are noted as they change, and may have changed again or gone
//! by the time that their turn comes.

use std::collections::{BTreeMap, BTreeSet};

use tidepool_base::{Key, PageId, Timestamp};

const MAX_RETIREMENTS_PER_ROUND: usize = 128;
/// A leaf that finds no room in a list is noticed when it is next loaded.
const MAX_NOTED: usize = 1 << 20;

#[derive(Default)]
pub struct Chores {
    pub to_split: Vec<PageId>,
    /// Hollow pages whose reads have not been started (`hollow.rs`). These stay put.
    pub to_fill: Vec<PageId>,
    /// Leaves that had no rows, by their last deletions (`retire.rs`).
    deserted: BTreeSet<(Timestamp, PageId)>,
    /// Leaves that had lost many, likewise, each with its lower fence (`shrink.rs`).
    shrunk: BTreeMap<(Timestamp, PageId), Key>,
}

impl Chores {
    pub fn note_deserted(&mut self, since: Timestamp, page: PageId) {
        if self.deserted.len() < MAX_NOTED {
            self.deserted.insert((since, page));
        }
    }

    /// One round's worth of the leaves whose deletions all lie at or below `limit`.
    pub fn due_deserted(&self, limit: Timestamp) -> Vec<(Timestamp, PageId)> {
        let due = self.deserted.iter().take_while(|(since, _)| *since <= limit);
        due.take(MAX_RETIREMENTS_PER_ROUND).copied().collect()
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
