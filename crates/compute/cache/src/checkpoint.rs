//! Writing changes to the stored pages, a few seconds behind, so that logs can be trimmed.
//!
//! There is no checkpoint as an event. Each page is written when its oldest unsaved change is due,
//! usually as a delta, so the cost follows the bytes changed and not the pages touched.

use std::time::Duration;

use tidepool_base::storage::{PageVersion, PageWrite, StorageCommand};
use tidepool_base::{Key, PageId, Timestamp, planted, prefetch};
use tidepool_btree::{Horizon, Leaf};

use crate::contents::{Stored, Unsaved, next_version};
use crate::pool::{Owned, Pool, Writing};
use crate::site::Site;

const MAX_WRITES_IN_FLIGHT: usize = 2048;
/// Or an eighth of the cache, if that is more. A write has a copy of its page for each store, beside the cache.
const MAX_BYTES_IN_FLIGHT: usize = 8 << 20;
/// Bounds the pause that one step of upkeep can cause, to a few milliseconds.
const MAX_WRITES_PER_UPKEEP: usize = 640;
/// A page whose rows have all changed takes as long as many others.
const LOOSE_BYTES_PER_WRITE: usize = 2048;
const TIDIED_PER_UPKEEP: usize = 64;
/// A page with this much unpruned history is written sooner, and so pruned.
const HOT_LOOSE_BYTES: usize = 32 << 10;
/// So is one with this many new links. If they were lost, a replay would have to walk past them.
const HOT_LINKS: u32 = 4;
const HOT_LAG: Duration = Duration::from_millis(250);

impl Pool {
    /// Notes that the page at `index` has changed, by the commit at `timestamp` or otherwise.
    pub fn note_change(&mut self, site: &Site, index: usize, timestamp: Option<Timestamp>) {
        let id = self.id(index);
        let checkpoints = &mut self.checkpoints;
        // The watermark is a mark that thousands of pages can share. Only a replay lies below it.
        let mark = match timestamp {
            // A newcomer has yet to hear of it. Until it has, no log is trimmed past the start of this epoch.
            Some(timestamp)
                if checkpoints.watermark == Timestamp::ZERO && timestamp.epoch() >= site.epoch =>
            {
                Timestamp::start_of(timestamp.epoch())
            }
            Some(timestamp) if timestamp > checkpoints.watermark => checkpoints.watermark,
            Some(_) => Timestamp::ZERO,
            None => Timestamp::MAX,
        };
        let contents = &mut self.owned[index].contents;
        contents.stored.unsaved_links += u32::from(timestamp.is_none());
        let is_hot = contents.stored.unsaved_links > HOT_LINKS
            || contents.page.leaf().is_some_and(|leaf| leaf.loose_bytes() > HOT_LOOSE_BYTES);
        // Until a replayed page is written no log is trimmed, and the next recovery would replay it all again.
        let is_urgent = is_hot || mark == Timestamp::ZERO && !planted!(replayed_page_waits);
        let lag = site.config.checkpoint_lag.min(if is_urgent { HOT_LAG } else { Duration::MAX });
        let due = site.now + lag;
        match &mut contents.unsaved {
            None if is_hot || mark == Timestamp::ZERO => {
                checkpoints.track(id, *contents.unsaved.insert(Unsaved { mark, due }))
            }
            None => {
                contents.unsaved = Some(Unsaved { mark, due });
                checkpoints.hold(mark);
                checkpoints.rota.add_routine(due, id);
            }
            Some(unsaved) if mark < unsaved.mark || due < unsaved.due => {
                checkpoints.release(unsaved.mark);
                *unsaved = Unsaved { mark: mark.min(unsaved.mark), due: due.min(unsaved.due) };
                checkpoints.track(id, *unsaved);
            }
            Some(_) => {}
        }
        if contents.page.size_bytes() > site.config.page_bytes {
            self.want_split(index);
        }
        self.recharge(index);
    }

    pub fn write_due_pages(&mut self, site: &mut Site) {
        let is_hurried = self.checkpoints.is_hurried || site.now < self.checkpoints.hurried_until;
        self.checkpoints.rota.begin_step(site.now, &site.config, is_hurried);
        let (mut written, mut postponed) = (0, Vec::new());
        let share = site.config.most_writes_after_replay.div_ceil(site.homes.shard_count().max(1));
        let most_in_flight = match self.checkpoints.has_replayed_pages() {
            true => share.min(MAX_WRITES_IN_FLIGHT),
            false => MAX_WRITES_IN_FLIGHT,
        };
        while written < MAX_WRITES_PER_UPKEEP
            && self.checkpoints.writes_in_flight.len() < most_in_flight
            && self.has_room_for_bytes(site)
            && let batch = self.checkpoints.rota.take_due()
            && !batch.is_empty()
        {
            self.warm_pages(batch.iter().map(|&(_, id)| (id, None)));
            for (due, id) in batch {
                let Some((index, _, owned)) = self.owned.get_full(&id) else { continue };
                let is_free = owned.writing.is_none() && owned.departing_to.is_none();
                if owned.contents.unsaved.is_none_or(|unsaved| unsaved.due != due) {
                    continue;
                } else if is_free && self.has_room_for_bytes(site) && self.make_fit(site, index) {
                    let loose = |leaf: &Leaf| leaf.loose_bytes() + leaf.intents().memory_bytes();
                    written += 1 + self.owned[index].contents.page.leaf().map_or(0, loose)
                        / LOOSE_BYTES_PER_WRITE;
                    self.write(site, index);
                } else {
                    postponed.push((due, id));
                }
            }
        }
        postponed.into_iter().for_each(|(due, id)| self.checkpoints.rota.add_punctual(due, id));
    }

    pub fn write_if_there_is_room(&mut self, site: &mut Site, index: usize) {
        if self.checkpoints.writes_in_flight.len() < MAX_WRITES_IN_FLIGHT
            && self.make_fit(site, index)
        {
            self.write(site, index);
        }
    }

    /// For a write that no one awaits. Pages of the usual size are bounded by their number alone.
    pub fn has_room_for_bytes(&self, site: &Site) -> bool {
        self.unusual_bytes_in_flight(site) < MAX_BYTES_IN_FLIGHT.max(site.config.cache_bytes / 8)
    }

    /// Whether it is over its budget while the stores are taking wide pages. That holds also between the end of
    /// one write and the start of the next.
    pub fn is_clogged(&self, site: &Site) -> bool {
        self.memory_bytes() > site.config.cache_bytes
            && self.unusual_bytes_in_flight(site) >= MAX_BYTES_IN_FLIGHT / 4
    }

    fn unusual_bytes_in_flight(&self, site: &Site) -> usize {
        let usual_bytes = self.checkpoints.writes_in_flight.len() * site.config.page_bytes;
        self.checkpoints.bytes_in_flight.saturating_sub(usual_bytes)
    }

    pub fn is_oversized(&self, site: &Site, index: usize) -> bool {
        self.owned[index].contents.page.memory_bytes() > site.config.max_page_bytes
    }

    /// Whether the page can be written now. If not, it waits for the watermark, its split or its rows.
    fn make_fit(&mut self, site: &Site, index: usize) -> bool {
        if self.owned[index].hollow.is_some() {
            return !self.owned[index].is_filling();
        } else if self.is_oversized(site, index) {
            self.owned[index].contents.stored.takes_deltas = false;
            self.prune(site, index);
            if self.owned[index].contents.page.size_bytes() > site.config.max_page_bytes / 2 {
                self.want_split(index);
            }
        }
        !self.is_oversized(site, index)
    }

    fn write(&mut self, site: &mut Site, index: usize) {
        let id = self.id(index);
        let owned = &mut self.owned[index];
        assert!(owned.writing.is_none() && owned.departing_to.is_none());
        let unsaved = owned.contents.unsaved.take().expect("only dirty pages are written");
        owned.writing = Some(Writing { mark: unsaved.mark, split: None });

        let (page, stored) = (&mut owned.contents.page, &mut owned.contents.stored);
        let is_hollow = owned.hollow.is_some();
        let delta = (is_hollow || stored.has_room_for_delta(&site.config, id))
            .then(|| page.take_delta())
            .flatten()
            .filter(|it| is_hollow || stored.delta_bytes + it.len() < 4 * site.config.page_bytes);
        stored.comes_and_goes = false;
        if delta.is_none() || page.leaf().is_some_and(Leaf::wants_prune) {
            self.prune(site, index);
        }
        let Some(delta) = delta else { return self.write_image(site, index) };
        let stored = &mut self.owned[index].contents.stored;
        let base = stored.version;
        stored.version = next_version(base, site.epoch);
        stored.deltas += 1;
        stored.delta_bytes += delta.len();
        let version = stored.version;
        self.send_write(site, id, version, PageWrite::Delta { base, bytes: delta.into() });
    }

    pub fn write_image(&mut self, site: &mut Site, index: usize) {
        assert!(self.owned[index].hollow.is_none());
        let image = self.owned[index].contents.page.take_image();
        self.replace_stored(site, index, image);
    }

    /// Writes `image` as the next version of the page at `index`.
    pub fn replace_stored(&mut self, site: &mut Site, index: usize, image: Vec<u8>) {
        let stored = &mut self.owned[index].contents.stored;
        *stored = Stored::after_image(next_version(stored.version, site.epoch));
        let version = stored.version;
        self.send_write(site, self.id(index), version, PageWrite::Image(image.into()));
    }

    pub fn send_write(
        &mut self,
        site: &mut Site,
        page: PageId,
        version: PageVersion,
        write: PageWrite,
    ) {
        let (count, bytes) = match &write {
            PageWrite::Image(bytes) => (&mut site.counters.images_written, bytes),
            PageWrite::Delta { bytes, .. } => (&mut site.counters.deltas_written, bytes),
        };
        *count += 1;
        site.counters.page_bytes_written += bytes.len() as u64;
        self.checkpoints.begin_write(page, bytes.len());
        site.outbox.storage.push_back(StorageCommand::WritePage { page, version, write });
    }

    /// The image also takes the changes made since the delta. Their mark stays held, which costs
    /// one empty delta later and is simpler than being exact.
    pub fn handle_page_needs_image(&mut self, site: &mut Site, id: PageId) {
        self.checkpoints.end_write(id);
        let index = self.owned.get_index_of(&id).expect("a page being written stays put");
        if !self.put_off_image(index) {
            self.write_image(site, index);
        }
    }

    /// The caller sees to it that the page has no unsaved changes, or gets an image next.
    pub fn prune(&mut self, site: &Site, index: usize) {
        if self.owned[index].hollow.is_some() {
            return;
        }
        let tree = self.id(index).tree;
        let is_waived = site.waivers.covers(tree);
        // The keys of a retired neighbour may still lack theirs.
        let may_forget = !site.pending.may_have(tree) || planted!(heir_forgets_past_pending_writes);
        let contents = &mut self.owned[index].contents;
        let (leaf, has_writer) =
            (contents.page.leaf_mut(), |key: &Key| is_waived || contents.locks.has_writer(key));
        if let Some((leaf, horizon)) = leaf.zip(self.checkpoints.horizon_of(site, tree)) {
            leaf.prune_beside_writers(horizon, may_forget, has_writer);
            if leaf.memory_bytes() > site.config.max_page_bytes {
                // Snapshots give way. Those that need what is dropped will be too old.
                let watermark = Horizon { through: self.checkpoints.watermark, pinned: Vec::new() };
                leaf.prune_beside_writers(&watermark, may_forget, has_writer);
            }
            self.recharge(index);
        }
        self.note_if_deserted(site, index);
    }

    /// Prunes what was too new to prune when its page was last written.
    pub fn tidy(&mut self, site: &Site) {
        let (hand, count) = (self.checkpoints.tidying_hand, self.owned.len());
        let indexes = (1..=TIDIED_PER_UPKEEP.min(count)).map(|step| (hand + step) % count);
        indexes.clone().for_each(|index| prefetch::<Owned>(&self.owned[index]));
        for index in indexes {
            self.checkpoints.tidying_hand = index;
            let owned = &self.owned[index];
            if owned.contents.page.has_intents() {
                self.chores.with_intents.push(self.id(index));
            }
            let is_clean = owned.contents.unsaved.is_none() && owned.writing.is_none();
            let is_loose = |leaf: &Leaf| leaf.loose_bytes() > 0 && leaf.wants_prune();
            if is_clean && owned.contents.page.leaf().is_some_and(is_loose) {
                self.prune(site, index);
            }
        }
    }

    pub fn want_split(&mut self, index: usize) {
        if !std::mem::replace(&mut self.owned[index].wants_split, true) {
            self.chores.to_split.push(self.id(index));
        }
    }

    pub fn note_if_deserted(&mut self, site: &Site, index: usize) {
        if let Some(since) = self.owned[index].contents.page.deserted_since() {
            self.chores.note_deserted(since, self.id(index));
        }
        self.note_if_shrunk(site, index);
    }
}
