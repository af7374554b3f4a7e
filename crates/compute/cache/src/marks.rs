//! Which changes have yet to reach the stored pages, and so how far logs may be trimmed.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tidepool_base::{PageId, Timestamp};
use tidepool_btree::Horizon;

use crate::contents::Unsaved;
use crate::rota::Rota;

#[derive(Default)]
pub struct Checkpoints {
    /// Every commit at or below this has been installed everywhere.
    pub watermark: Timestamp,
    /// Every version of a page that the stores can still return has all commits through here.
    pub saved_through: Timestamp,
    /// How far pages may prune. There is none while logs are replayed.
    pub horizon: Option<Horizon>,
    pub is_hurried: bool,
    /// A rollout is near, and its pause lasts as long as the logs take to replay.
    pub hurried_until: tidepool_base::Moment,
    /// Counts the marks of unsaved changes, writes in flight and pages in transit.
    marks: BTreeMap<Timestamp, usize>,
    /// Marks of pages that have reached their new owners, which one more report must count.
    pub handed_over: Vec<Timestamp>,
    pub rota: Rota,
    /// Each with its size.
    pub writes_in_flight: FxHashMap<PageId, usize>,
    pub bytes_in_flight: usize,
    pub tidying_hand: usize,
}

impl Checkpoints {
    pub fn begin_write(&mut self, page: PageId, bytes: usize) {
        self.bytes_in_flight += bytes;
        self.bytes_in_flight -= self.writes_in_flight.insert(page, bytes).unwrap_or(0);
    }

    pub fn end_write(&mut self, page: PageId) {
        self.bytes_in_flight -= self.writes_in_flight.remove(&page).unwrap_or(0);
    }

    pub fn set_horizon(&mut self, watermark: Timestamp, horizon: Horizon, is_hurried: bool) {
        self.watermark = self.watermark.max(watermark);
        self.horizon = Some(horizon);
        self.is_hurried = is_hurried;
    }

    /// For this node's report: as far as its pages go, every commit through this one is stored.
    pub fn report_saved(&mut self) -> Timestamp {
        let oldest = self.marks.keys().next().copied().unwrap_or(Timestamp::MAX);
        for mark in std::mem::take(&mut self.handed_over) {
            self.release(mark);
        }
        oldest.min(self.watermark)
    }

    pub fn has_replayed_pages(&self) -> bool {
        self.marks.contains_key(&Timestamp::ZERO)
    }

    pub fn hold(&mut self, mark: Timestamp) {
        *self.marks.entry(mark).or_default() += 1;
    }

    pub fn release(&mut self, mark: Timestamp) {
        let count = self.marks.get_mut(&mark).expect("the mark is held");
        *count -= 1;
        if *count == 0 {
            self.marks.remove(&mark);
        }
    }

    pub fn track(&mut self, page: PageId, unsaved: Unsaved) {
        self.hold(unsaved.mark);
        self.rota.add_punctual(unsaved.due, page);
    }

    /// Whether logs that are trimmed through there keep every change that this node has to save. A
    /// mark of zero is a replay's or a newcomer's, and says nothing of its change's timestamp.
    pub fn allows_trim_through(&self, saved_through: Timestamp) -> bool {
        self.marks.range(..saved_through).all(|(&mark, _)| mark == Timestamp::ZERO)
    }

    /// For a new era: whatever was in transit is lost, and the caller holds the rest again.
    pub fn forget_marks(&mut self) {
        self.marks.clear();
        self.handed_over.clear();
        self.horizon = None;
    }
}
