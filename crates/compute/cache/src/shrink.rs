//! Giving back the stores' space after rows are deleted.
//!
//! A deletion is stored as a delta, so at first the stored page grows. The rows can go once no
//! snapshot sees them, which is seconds or hours later, and by then the leaf may have been evicted.
//! So a leaf that has lost much is remembered, visited again when its time comes, and written as
//! an image, or merged if little is left (`retire.rs`). Forgetting one costs only space, until it is next loaded.

use tidepool_base::Timestamp;

use crate::pool::Pool;
use crate::retire::sparse_bytes;
use crate::site::Site;

impl Pool {
    fn shrunk_since(&self, site: &Site, index: usize) -> Option<Timestamp> {
        self.owned[index].contents.page.leaf()?.shrunk_since(site.config.page_bytes / 4)
    }

    pub fn note_if_shrunk(&mut self, site: &Site, index: usize) {
        let (id, page) = (self.id(index), &self.owned[index].contents.page);
        // Only a fresh deletion makes it worth a look, so the pieces of a split are left in peace.
        let has_deleted =
            page.leaf().and_then(|leaf| leaf.shrunk_since(1)).is_some() && page.may_come_to_merge();
        let sparse_since = has_deleted.then(|| page.sparse_since(sparse_bytes(&site.config, id)));
        if let Some(since) = sparse_since.flatten().or_else(|| self.shrunk_since(site, index)) {
            self.chores.note_shrunk(since, id, page.range.start.clone());
        }
    }

    /// The visit, to a leaf that still has rows.
    pub fn rewrite_if_shrunk(&mut self, site: &Site, index: usize) {
        let oldest_snapshot = self.checkpoints.horizon.as_ref().map(|it| it.oldest_snapshot());
        match self.shrunk_since(site, index) {
            Some(since) if Some(since) <= oldest_snapshot => {
                self.owned[index].contents.stored.takes_deltas = false;
                self.note_change(site, index, None);
            }
            Some(_) => self.note_if_shrunk(site, index),
            None => {}
        }
    }
}
