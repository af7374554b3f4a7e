//! Giving back the stores' space after rows are deleted.
//!
//! A deletion is stored as a delta, so at first the stored page grows. The rows can go once no
//! snapshot sees them, which is seconds or hours later, and by then the leaf may have been evicted.
//! So a leaf that has lost much is remembered, visited again when its time comes, and written as
//! an image. Forgetting one costs only space, until it is next loaded.

use std::collections::BTreeMap;

use tidepool_base::{Key, PageId, Timestamp};

use crate::{Action, PageCache};

const MAX_VISITS_PER_ROUND: usize = 64;
const MAX_SHRUNK: usize = 1 << 20;

/// Each leaf by its last deletion, with its lower fence.
#[derive(Default)]
pub struct Shrunk(BTreeMap<(Timestamp, PageId), Key>);

impl PageCache {
    fn shrunk_since(&self, index: usize) -> Option<Timestamp> {
        self.cache.owned[index].contents.page.leaf()?.shrunk_since(self.config.page_bytes / 4)
    }

    pub(crate) fn note_if_shrunk(&mut self, index: usize) {
        if let Some(since) = self.shrunk_since(index).filter(|_| self.shrunk.0.len() < MAX_SHRUNK) {
            let start = self.cache.owned[index].contents.page.range.start.clone();
            self.shrunk.0.insert((since, self.cache.id(index)), start);
        }
    }

    /// Visits the leaves whose deletions all lie at or below `limit`.
    pub(crate) fn visit_shrunk_leaves(&mut self, limit: Timestamp) {
        for _ in 0..MAX_VISITS_PER_ROUND {
            let Some(first) = self.shrunk.0.first_entry().filter(|it| it.key().0 <= limit) else {
                return;
            };
            let ((_, id), start) = first.remove_entry();
            if self.homes.is_staying(self.me) {
                self.dispatch(self.errand(id, Action::Retire { start }));
            }
        }
    }

    /// The visit, to a leaf that still has rows.
    pub(crate) fn rewrite_if_shrunk(&mut self, index: usize) {
        let oldest_snapshot = self.checkpoints.horizon.as_ref().map(|it| it.oldest_snapshot());
        match self.shrunk_since(index) {
            Some(since) if Some(since) <= oldest_snapshot => {
                self.cache.owned[index].contents.stored.takes_deltas = false;
                self.note_change(index, None);
            }
            _ => self.note_if_shrunk(index),
        }
    }
}
