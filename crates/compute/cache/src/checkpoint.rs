//! Writing changes to the stored pages, a few seconds behind, so that logs can be trimmed.
//!
//! There is no checkpoint as an event. Each page is written when its oldest unsaved change is due,
//! usually as a delta, so the cost follows the bytes changed and not the pages touched.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use tidepool_base::storage::{PageVersion, PageWrite, StorageCommand};
use tidepool_base::{Moment, PageId, Timestamp, prefetch};
use tidepool_btree::{Horizon, Leaf};

use crate::PageCache;
use crate::cache::{Owned, Stored, Unsaved};
use crate::split::Split;
use crate::warming::{BATCH, Batch};

const MAX_WRITES_IN_FLIGHT: usize = 2048;
/// Bounds the pause that one step of upkeep can cause, to a few milliseconds.
const MAX_WRITES_PER_UPKEEP: usize = 640;
const TIDIED_PER_UPKEEP: usize = 64;
/// A page with this much unpruned history is written sooner, and so pruned.
const HOT_LOOSE_BYTES: usize = 32 << 10;
/// So is one with this many new links. If they were lost, a replay would have to walk past them.
const HOT_LINKS: u32 = 4;
const HOT_LAG: Duration = Duration::from_millis(250);

/// A write in flight, which holds the mark of the changes that it took.
pub struct Writing {
    pub mark: Timestamp,
    pub split: Option<Box<Split>>,
}

#[derive(Default)]
pub struct Checkpoints {
    /// Every commit at or below this has been installed everywhere.
    watermark: Timestamp,
    /// How far pages may prune. There is none while logs are replayed.
    pub horizon: Option<Horizon>,
    is_hurried: bool,
    /// Counts the marks of unsaved changes, writes in flight and pages in transit.
    marks: BTreeMap<Timestamp, usize>,
    /// Marks of pages that have reached their new owners, which one more report must count.
    pub handed_over: Vec<Timestamp>,
    /// Entries are stale if the page is gone, or due at another time.
    due: BinaryHeap<Reverse<(Moment, PageId)>>,
    pub writes_in_flight: usize,
    tidying_hand: usize,
}

impl Checkpoints {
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
        self.due.push(Reverse((unsaved.due, page)));
    }

    /// Whether logs that are trimmed through there keep every change that this node has to save. A
    /// mark of zero is a replay's or a newcomer's, and says nothing of its change's timestamp.
    pub fn allows_trim_through(&self, saved_through: Timestamp) -> bool {
        self.marks.range(..saved_through).all(|(&mark, _)| mark == Timestamp::ZERO)
    }

    fn take_due(&mut self, by: Moment) -> Batch<(Moment, PageId)> {
        let next = || Some(PeekMut::pop(self.due.peek_mut().filter(|next| next.0.0 <= by)?).0);
        std::iter::from_fn(next).take(BATCH).collect()
    }

    /// For a new era: whatever was in transit is lost, and the caller holds the rest again.
    pub fn forget_marks(&mut self) {
        self.marks.clear();
        self.handed_over.clear();
        self.horizon = None;
    }
}

impl PageCache {
    /// Takes in what the last round of reports found. If `is_hurried`, some log is getting long.
    pub fn set_horizon(&mut self, watermark: Timestamp, horizon: Horizon, is_hurried: bool) {
        self.checkpoints.watermark = self.checkpoints.watermark.max(watermark);
        self.checkpoints.horizon = Some(horizon);
        self.checkpoints.is_hurried = is_hurried;
    }

    /// For this node's report: as far as its pages go, every commit through this one is stored.
    pub fn report_saved(&mut self) -> Timestamp {
        let checkpoints = &mut self.checkpoints;
        let oldest = checkpoints.marks.keys().next().copied().unwrap_or(Timestamp::MAX);
        for mark in std::mem::take(&mut checkpoints.handed_over) {
            checkpoints.release(mark);
        }
        oldest.min(checkpoints.watermark)
    }

    /// Notes that the page at `index` has changed, by the commit at `timestamp` or otherwise.
    pub(crate) fn note_change(&mut self, index: usize, timestamp: Option<Timestamp>) {
        let id = self.cache.id(index);
        let checkpoints = &mut self.checkpoints;
        // The watermark is a mark that thousands of pages can share. Only a replay lies below it.
        let mark = match timestamp {
            Some(timestamp) if timestamp > checkpoints.watermark => checkpoints.watermark,
            Some(_) => Timestamp::ZERO,
            None => Timestamp::MAX,
        };
        let contents = &mut self.cache.owned[index].contents;
        contents.stored.unsaved_links += u32::from(timestamp.is_none());
        let is_hot = contents.stored.unsaved_links > HOT_LINKS
            || contents.page.leaf().is_some_and(|leaf| leaf.loose_bytes() > HOT_LOOSE_BYTES);
        let lag = self.config.checkpoint_lag.min(if is_hot { HOT_LAG } else { Duration::MAX });
        let due = self.now + lag;
        match &mut contents.unsaved {
            None => checkpoints.track(id, *contents.unsaved.insert(Unsaved { mark, due })),
            Some(unsaved) if mark < unsaved.mark || due < unsaved.due => {
                checkpoints.release(unsaved.mark);
                *unsaved = Unsaved { mark: mark.min(unsaved.mark), due: due.min(unsaved.due) };
                checkpoints.track(id, *unsaved);
            }
            Some(_) => {}
        }
        if contents.page.size_bytes() > self.config.page_bytes {
            self.want_split(index);
        }
        self.cache.recharge(index);
    }

    pub(crate) fn write_due_pages(&mut self) {
        let early = if self.checkpoints.is_hurried {
            self.config.checkpoint_lag * 7 / 8
        } else {
            Duration::ZERO
        };
        let (mut written, mut postponed) = (0, Vec::new());
        while written < MAX_WRITES_PER_UPKEEP
            && self.checkpoints.writes_in_flight < MAX_WRITES_IN_FLIGHT
            && let batch = self.checkpoints.take_due(self.now + early)
            && !batch.is_empty()
        {
            self.warm_pages(batch.iter().map(|&(_, id)| (id, None)));
            for (due, id) in batch {
                let Some((index, _, owned)) = self.cache.owned.get_full(&id) else { continue };
                let is_free = owned.writing.is_none() && owned.departing_to.is_none();
                if owned.contents.unsaved.is_none_or(|unsaved| unsaved.due != due) {
                    continue;
                } else if is_free && self.make_fit(index) {
                    self.write(index);
                    written += 1;
                } else {
                    postponed.push(Reverse((due, id)));
                }
            }
        }
        self.checkpoints.due.extend(postponed);
    }

    pub(crate) fn write_if_there_is_room(&mut self, index: usize) {
        if self.checkpoints.writes_in_flight < MAX_WRITES_IN_FLIGHT && self.make_fit(index) {
            self.write(index);
        }
    }

    pub(crate) fn is_oversized(&self, index: usize) -> bool {
        self.cache.owned[index].contents.page.memory_bytes() > self.config.max_page_bytes
    }

    /// Whether the page can be written now. If not, it waits for the watermark or for its split.
    fn make_fit(&mut self, index: usize) -> bool {
        if self.is_oversized(index) {
            self.cache.owned[index].contents.stored.takes_deltas = false;
            self.prune(index);
            if self.cache.owned[index].contents.page.size_bytes() > self.config.max_page_bytes / 2 {
                self.want_split(index);
            }
        }
        !self.is_oversized(index)
    }

    fn write(&mut self, index: usize) {
        let id = self.cache.id(index);
        let owned = &mut self.cache.owned[index];
        assert!(owned.writing.is_none() && owned.departing_to.is_none());
        let unsaved = owned.contents.unsaved.take().expect("only dirty pages are written");
        owned.writing = Some(Writing { mark: unsaved.mark, split: None });

        // A page that is loaded for each change pays for its deltas each time, here and in a store.
        let comes_and_goes = std::mem::take(&mut owned.contents.stored.comes_and_goes);
        let usual = self.config.deltas_per_image / if comes_and_goes { 3 } else { 1 };
        // Pages that are written in step would otherwise all need their images at once.
        let most_deltas = usual / 2 + (id.stable_hash() >> 32) as u32 % (usual + 1);
        let (page, stored) = (&mut owned.contents.page, &mut owned.contents.stored);
        let delta = (stored.takes_deltas && stored.deltas < most_deltas)
            .then(|| page.take_delta())
            .flatten()
            .filter(|delta| stored.delta_bytes + delta.len() < 4 * self.config.page_bytes);
        if delta.is_none() || page.leaf().is_some_and(Leaf::wants_prune) {
            self.prune(index);
        }
        let Some(delta) = delta else { return self.write_image(index) };
        let stored = &mut self.cache.owned[index].contents.stored;
        let base = stored.version;
        stored.version = next_version(base, self.epoch);
        stored.deltas += 1;
        stored.delta_bytes += delta.len();
        let version = stored.version;
        self.send_write(id, version, PageWrite::Delta { base, bytes: delta.into() });
    }

    fn write_image(&mut self, index: usize) {
        let image = self.cache.owned[index].contents.page.take_image();
        self.replace_stored(index, image);
    }

    /// Writes `image` as the next version of the page at `index`.
    pub(crate) fn replace_stored(&mut self, index: usize, image: Vec<u8>) {
        let stored = &mut self.cache.owned[index].contents.stored;
        *stored = Stored::after_image(next_version(stored.version, self.epoch));
        let version = stored.version;
        self.send_write(self.cache.id(index), version, PageWrite::Image(image.into()));
    }

    pub(crate) fn send_write(&mut self, page: PageId, version: PageVersion, write: PageWrite) {
        let (count, bytes) = match &write {
            PageWrite::Image(bytes) => (&mut self.counters.images_written, bytes),
            PageWrite::Delta { bytes, .. } => (&mut self.counters.deltas_written, bytes),
        };
        *count += 1;
        self.counters.page_bytes_written += bytes.len() as u64;
        self.checkpoints.writes_in_flight += 1;
        self.outbox.storage.push_back(StorageCommand::WritePage { page, version, write });
    }

    pub(crate) fn handle_page_written(&mut self, id: PageId) {
        self.checkpoints.writes_in_flight -= 1;
        let Some((index, _, owned)) = self.cache.owned.get_full_mut(&id) else {
            return self.handle_awaited_page_written(id);
        };
        let Writing { mark, split } = owned.writing.take().expect("the page was being written");
        match split {
            Some(split) => self.finish_split(index, *split),
            None => {
                std::mem::take(&mut owned.deferred).into_iter().for_each(|it| self.dispatch(it))
            }
        }
        self.checkpoints.release(mark);
    }

    /// The image also takes the changes made since the delta. Their mark stays held, which costs
    /// one empty delta later and is simpler than being exact.
    pub(crate) fn handle_page_needs_image(&mut self, id: PageId) {
        self.checkpoints.writes_in_flight -= 1;
        let index = self.cache.owned.get_index_of(&id).expect("a page being written stays put");
        self.write_image(index);
    }

    /// The caller sees to it that the page has no unsaved changes, or gets an image next.
    pub(crate) fn prune(&mut self, index: usize) {
        let leaf = self.cache.owned[index].contents.page.leaf_mut();
        if let Some((leaf, horizon)) = leaf.zip(self.checkpoints.horizon.as_ref()) {
            leaf.prune(horizon);
            if leaf.memory_bytes() > self.config.max_page_bytes {
                // Snapshots give way. Those that need what is dropped will be too old.
                leaf.prune(&Horizon { through: self.checkpoints.watermark, pinned: Vec::new() });
            }
            self.cache.recharge(index);
        }
        self.note_if_deserted(index);
    }

    /// Prunes what was too new to prune when its page was last written.
    pub(crate) fn tidy(&mut self) {
        let (hand, count) = (self.checkpoints.tidying_hand, self.cache.owned.len());
        let indexes = (1..=TIDIED_PER_UPKEEP.min(count)).map(|step| (hand + step) % count);
        indexes.clone().for_each(|index| prefetch::<Owned>(&self.cache.owned[index]));
        for index in indexes {
            self.checkpoints.tidying_hand = index;
            let owned = &self.cache.owned[index];
            let is_clean = owned.contents.unsaved.is_none() && owned.writing.is_none();
            let is_loose = |leaf: &Leaf| leaf.loose_bytes() > 0 && leaf.wants_prune();
            if is_clean && owned.contents.page.leaf().is_some_and(is_loose) {
                self.prune(index);
            }
        }
    }
}

impl Stored {
    pub fn after_image(version: PageVersion) -> Stored {
        Stored { version, takes_deltas: true, ..Stored::default() }
    }
}

/// A dead owner may have left a later counter on one store. The new epoch outranks it.
pub fn next_version(last: PageVersion, epoch: tidepool_base::Epoch) -> PageVersion {
    PageVersion { epoch: epoch.max(last.epoch), counter: last.counter + 1 }
}
