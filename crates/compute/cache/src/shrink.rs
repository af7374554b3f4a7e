//! Giving back the stores' space after rows are deleted.
//!
//! A deletion is stored as a delta, so at first the stored page grows. The rows can go once no
//! snapshot sees them, which is seconds or hours later, and by then the leaf may have been evicted.
//! So a leaf that has lost much is remembered, visited again when its time comes, and written as
//! an image. Forgetting one costs only space, until it is next loaded.

use tidepool_base::Timestamp;

use crate::pool::Pool;
use crate::site::Site;

impl Pool {
    fn shrunk_since(&self, site: &Site, index: usize) -> Option<Timestamp> {
        self.owned[index].contents.page.leaf()?.shrunk_since(site.config.page_bytes / 4)
    }

    pub fn note_if_shrunk(&mut self, site: &Site, index: usize) {
        if let Some(since) = self.shrunk_since(site, index) {
            let start = self.owned[index].contents.page.range.start.clone();
            self.chores.note_shrunk(since, self.id(index), start);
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
            _ => self.note_if_shrunk(site, index),
        }
    }
}
