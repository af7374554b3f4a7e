//! Keeping the journal small and sound: cleaning, inventories, freeing dead segments, and
//! scrubbing.
//!
//! All of it is done in small steps between batches. Cleaning moves a share of what the nodes
//! write, and the share grows with the excess of the files. So it settles at the pace that the load
//! needs, instead of coming in bursts that page writes would have to wait out.

use std::collections::BTreeSet;
use std::time::Duration;

use tidepool_base::Moment;

use crate::contents::{Contents, Cursor};
use crate::journal::{Journal, Scrub};
use crate::{Config, FileId};

const SURVEY_INTERVAL: Duration = Duration::from_millis(100);
const SCRUB_PAUSE: Duration = Duration::from_secs(2);
/// A batch costs the scrub at least this much: it is three reads, however small.
const MIN_SCRUB_BYTES: u64 = 4 << 10;
/// An inventory is due when a boot would replay this many times what the last one wrote, which
/// keeps both small while few pages are in use.
const REPLAY_PER_INVENTORY: u64 = 8;
/// Bytes of inventory for every hundred that are written, while one is under way.
const INVENTORY_PERCENT: usize = 50;

pub(super) struct Upkeep {
    next_survey: Moment,
    cleaning: Option<Cleaning>,
    /// Bytes to move for every hundred that are written.
    cleaning_percent: usize,
    inventory: Option<Inventory>,
    /// What the inventory that is under way has written, or else the last one.
    inventory_bytes: u64,
    written_since_tick: usize,
    /// The part of the open batch that is the upkeep's own.
    added_to_batch: usize,
    /// To be removed once the batch that repeats their records is synced.
    pub dead_segments: Vec<FileId>,
    scrub: Scrub,
    next_scrub: Moment,
}

struct Cleaning {
    victims: BTreeSet<FileId>,
    cursor: Cursor,
}

struct Inventory {
    start: FileId,
    /// `None` once all is written down.
    cursor: Option<Cursor>,
    /// A table is written whole, so a step may take more than it was allowed.
    debt_bytes: usize,
}

impl Upkeep {
    pub fn new(now: Moment) -> Upkeep {
        Upkeep {
            next_survey: now,
            cleaning: None,
            cleaning_percent: 0,
            inventory: None,
            inventory_bytes: 0,
            written_since_tick: 0,
            added_to_batch: 0,
            dead_segments: Vec::new(),
            scrub: Scrub::default(),
            next_scrub: now + SCRUB_PAUSE,
        }
    }

    /// Returns whether old records are about to be forgotten, so that the caller must repeat those
    /// that have no payload, in this batch.
    pub fn tick(
        &mut self,
        now: Moment,
        config: &Config,
        journal: &mut Journal,
        contents: &mut dyn Contents,
    ) -> bool {
        contents.tidy(journal);
        let written = std::mem::take(&mut self.written_since_tick);
        self.clean(journal, contents, (config.transfer_bytes / 2).saturating_sub(written));
        self.take_inventory(journal, contents, (config.transfer_bytes / 8).saturating_sub(written));
        self.scrub(now, config, journal);
        if now < self.next_survey {
            return false;
        }
        self.next_survey = now + SURVEY_INTERVAL;
        journal.top_up_reserve();
        let has_finished = self.plan_inventory(config, journal);
        if contents.is_counted() {
            self.plan_cleaning(config, journal);
        }
        has_finished || !self.dead_segments.is_empty()
    }

    /// Adds its share to a batch that is about to be written.
    pub fn join_batch(&mut self, journal: &mut Journal, contents: &mut dyn Contents) {
        let written = journal.unsynced_bytes().saturating_sub(self.added_to_batch);
        self.written_since_tick += written;
        self.clean(journal, contents, written * self.cleaning_percent / 100);
        self.take_inventory(journal, contents, written * INVENTORY_PERCENT / 100);
        self.added_to_batch = 0;
    }

    /// Returns whether one has just been finished.
    fn plan_inventory(&mut self, config: &Config, journal: &mut Journal) -> bool {
        if let Some(finished) = self.inventory.take_if(|inventory| inventory.cursor.is_none()) {
            let before = journal.unsynced_bytes();
            journal.finish_inventory(finished.start);
            self.inventory_bytes += (journal.unsynced_bytes() - before) as u64;
            return true;
        }
        let tail = journal.tail();
        let is_due = match journal.is_short() {
            // The reserve is spent only on what wins back more.
            true => {
                let least = (2 * self.inventory_bytes).max(config.page_segment_bytes / 4);
                self.cleaning.is_none() && tail.garbage_bytes > least
            }
            false => {
                // Or it would do nothing but take inventories, where their lines alone are many.
                let limit = config.replay_bytes.max(self.inventory_bytes * 3 / 2);
                tail.has_damage
                    || tail.bytes > limit.min(REPLAY_PER_INVENTORY * self.inventory_bytes)
            }
        };
        if is_due && self.inventory.is_none() {
            let cursor = Some(Cursor::default());
            self.inventory = Some(Inventory { start: journal.head(), cursor, debt_bytes: 0 });
            self.inventory_bytes = 0;
        }
        false
    }

    fn plan_cleaning(&mut self, config: &Config, journal: &mut Journal) {
        self.dead_segments = journal.dead_segments();
        let allowed = journal.allowed_bytes(config.space_percent);
        let excess_percent = 100 * journal.file_bytes().saturating_sub(allowed) / allowed;
        self.cleaning_percent = (5 + 2 * excess_percent as usize).min(400);
        if self.cleaning.is_none() {
            let victims = journal.choose_victims(allowed);
            let is_alive = |victim| self.dead_segments.binary_search(victim).is_err();
            self.cleaning = (victims.iter().any(is_alive))
                .then(|| Cleaning { victims, cursor: Cursor::default() });
        }
    }

    fn clean(&mut self, journal: &mut Journal, contents: &mut dyn Contents, budget: usize) {
        let Some(Cleaning { victims, cursor }) = self.cleaning.take_if(|_| budget > 0) else {
            return;
        };
        // The victims may have been chosen while there was space.
        if !journal.can_afford(&victims) {
            return;
        }
        let before = journal.unsynced_bytes();
        let next = contents.relocate(journal, &victims, cursor, budget);
        let moved = journal.unsynced_bytes() - before;
        self.added_to_batch += moved;
        journal.counters.cleaned_bytes += moved as u64;
        self.cleaning = next.map(|cursor| Cleaning { victims, cursor });
    }

    fn take_inventory(&mut self, journal: &mut Journal, contents: &mut dyn Contents, share: usize) {
        let Some(Inventory { cursor, debt_bytes, .. }) = &mut self.inventory else { return };
        let before = journal.unsynced_bytes();
        if let Some(from) = cursor.filter(|_| share > *debt_bytes) {
            *cursor = contents.take_inventory(journal, from, share - *debt_bytes);
        }
        let written = journal.unsynced_bytes() - before;
        *debt_bytes = (*debt_bytes + written).saturating_sub(share);
        self.added_to_batch += written;
        self.inventory_bytes += written as u64;
        journal.counters.inventory_bytes += written as u64;
    }

    fn scrub(&mut self, now: Moment, config: &Config, journal: &mut Journal) {
        const MAX_BURST: Duration = Duration::from_millis(20);
        if now - self.next_scrub > MAX_BURST {
            self.next_scrub += now - self.next_scrub - MAX_BURST;
        }
        while self.next_scrub <= now {
            self.next_scrub += match journal.scrub(&mut self.scrub) {
                Some(bytes) => Duration::from_nanos(
                    bytes.max(MIN_SCRUB_BYTES) * 1_000_000_000 / config.scrub_bytes_per_second,
                ),
                None => {
                    self.scrub = Scrub::default();
                    SCRUB_PAUSE
                }
            };
        }
    }
}
