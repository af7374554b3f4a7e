//! Keeping the journal small and sound: cleaning, inventories, freeing dead segments, and
//! scrubbing.
//!
//! All of it is done in small steps between batches. Cleaning moves a share of what the nodes
//! write, and the share grows with the excess of the files. So it settles at the pace that the load
//! needs, instead of coming in bursts that page writes would have to wait out.

use std::collections::BTreeSet;
use std::time::Duration;

use tidepool_base::Moment;

use crate::contents::{Contents, Cursor, Doomed};
use crate::journal::{Job, Journal, Location, Scrub, Scrubbed};
use crate::{Config, FileId};

const SURVEY_INTERVAL: Duration = Duration::from_millis(100);
const SCRUB_PAUSE: Duration = Duration::from_secs(2);
/// One job of the scrub does as much as is allowed in this time.
const SCRUB_STEP: Duration = Duration::from_millis(20);
/// An inventory is due when a boot would replay this many times what the last one wrote, which
/// keeps both small while few pages are in use.
const REPLAY_PER_INVENTORY: u64 = 8;
/// An inventory has a line for every section, so a large store takes them less often.
const FILE_BYTES_PER_REPLAYED_BYTE: u64 = 64;
/// Bytes of inventory for every hundred that are written, while one is under way.
const INVENTORY_PERCENT: usize = 50;

pub(super) struct Upkeep {
    next_survey: Moment,
    cleaning: Option<Cleaning>,
    /// Bytes to move for every hundred that are written.
    cleaning_percent: usize,
    /// What cleaning may move by now, and has not.
    cleaning_credit: usize,
    inventory: Option<Inventory>,
    /// What the inventory that is under way has written, or else the last one.
    inventory_bytes: u64,
    written_since_tick: usize,
    /// The part of the open batch that is the upkeep's own.
    added_to_batch: usize,
    /// To be removed once the batch that repeats their records is synced.
    dead_segments: Vec<FileId>,
    /// `None` while a job has it.
    scrub: Option<Scrub>,
    next_scrub: Moment,
}

struct Cleaning {
    victims: BTreeSet<FileId>,
    /// `None` once all that they hold has been found.
    cursor: Option<Cursor>,
    /// Items whose payloads are being fetched.
    fetching: Option<Vec<Cursor>>,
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
            cleaning_credit: 0,
            inventory: None,
            inventory_bytes: 0,
            written_since_tick: 0,
            added_to_batch: 0,
            dead_segments: Vec::new(),
            scrub: Some(Scrub::default()),
            next_scrub: now + SCRUB_PAUSE,
        }
    }

    /// When old records are about to be forgotten, this repeats those that have no payload, and has
    /// the replica repeat its standing.
    pub fn tick(
        &mut self,
        now: Moment,
        config: &Config,
        journal: &mut Journal,
        contents: &mut dyn Contents,
    ) {
        contents.tidy(journal);
        let written = std::mem::take(&mut self.written_since_tick);
        self.allow_cleaning(config, (config.transfer_bytes / 2).saturating_sub(written));
        self.take_inventory(journal, contents, (config.transfer_bytes / 8).saturating_sub(written));
        if now < self.next_survey {
            return;
        }
        self.next_survey = now + SURVEY_INTERVAL;
        journal.forget_lapsed_set_asides(now);
        journal.top_up_reserve();
        let has_finished = self.plan_inventory(config, journal);
        if contents.is_counted() {
            self.plan_cleaning(config, journal);
        }
        // Where there are inventories, a boot never replays a segment that can be removed.
        if has_finished || !(self.dead_segments.is_empty() || journal.takes_inventories()) {
            let before = journal.open_bytes();
            journal.owe_note();
            contents.checkpoint(journal);
            // It counts as a part of the inventory, or each could call for the next.
            self.inventory_bytes +=
                u64::from(has_finished) * (journal.open_bytes() - before) as u64;
        }
    }

    /// Adds its share to a batch that is about to be written.
    pub fn join_batch(
        &mut self,
        config: &Config,
        journal: &mut Journal,
        contents: &mut dyn Contents,
    ) {
        let written = journal.open_bytes().saturating_sub(self.added_to_batch);
        self.written_since_tick += written;
        self.allow_cleaning(config, written * self.cleaning_percent / 100);
        self.take_inventory(journal, contents, written * INVENTORY_PERCENT / 100);
    }

    pub fn has_dead_segments(&self) -> bool {
        !self.dead_segments.is_empty()
    }

    /// Returns the segments that can go once the batch is synced.
    pub fn finish_batch(&mut self) -> Vec<FileId> {
        self.added_to_batch = 0;
        std::mem::take(&mut self.dead_segments)
    }

    /// Returns whether one has just been finished.
    fn plan_inventory(&mut self, config: &Config, journal: &mut Journal) -> bool {
        if let Some(finished) = self.inventory.take_if(|inventory| inventory.cursor.is_none()) {
            let before = journal.open_bytes();
            journal.finish_inventory(finished.start);
            self.inventory_bytes += (journal.open_bytes() - before) as u64;
            return true;
        }
        let tail = journal.tail();
        let is_due = match journal.is_short() {
            // The reserve is spent only on what wins back more.
            true => {
                let least = (2 * self.inventory_bytes).max(journal.segment_bytes() / 8);
                self.cleaning.is_none() && tail.garbage_bytes > least
            }
            false => {
                let share = journal.file_bytes() / FILE_BYTES_PER_REPLAYED_BYTE;
                let limit = share.max(config.least_replay_bytes).min(config.replay_bytes);
                // Or it would do nothing but take inventories, where their lines alone are many.
                let limit = limit.max(self.inventory_bytes * 3 / 2);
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
        let allowed = journal.allowed_bytes(config);
        // With files a twentieth too large, it moves more than the nodes write.
        let excess = journal.file_bytes().saturating_sub(allowed);
        self.cleaning_percent = (10 + 2500 * excess / allowed).min(400) as usize;
        if self.cleaning.is_none() {
            let victims = journal.choose_victims(allowed);
            let is_alive = |victim| self.dead_segments.binary_search(victim).is_err();
            self.cleaning = (victims.iter().any(is_alive)).then(|| Cleaning {
                victims,
                cursor: Some(Cursor::default()),
                fetching: None,
            });
        }
    }

    fn allow_cleaning(&mut self, config: &Config, bytes: usize) {
        self.cleaning_credit = (self.cleaning_credit + bytes).min(config.transfer_bytes);
    }

    /// Starts a step of cleaning, if one is due. [`Upkeep::move_doomed`] will read what it returns.
    pub fn find_doomed(
        &mut self,
        journal: &mut Journal,
        contents: &mut dyn Contents,
    ) -> Option<Vec<Location>> {
        let cleaning = self.cleaning.as_mut().filter(|it| it.fetching.is_none())?;
        // The victims may have been chosen while there was space.
        let Some(cursor) = cleaning.cursor.filter(|_| journal.can_afford(&cleaning.victims)) else {
            self.cleaning = None;
            return None;
        };
        let budget = Some(std::mem::take(&mut self.cleaning_credit)).filter(|it| *it > 0)?;
        let (before, mut doomed) = (journal.open_bytes(), Doomed::default());
        cleaning.cursor =
            contents.find_doomed(journal, &cleaning.victims, cursor, budget, &mut doomed);
        cleaning.fetching = Some(doomed.items);
        self.count_cleaned(journal, before);
        Some(doomed.locations)
    }

    pub fn move_doomed(&mut self, journal: &mut Journal, contents: &mut dyn Contents) {
        let cleaning = self.cleaning.as_mut().expect("cleaning waits for its fetch");
        let (before, items) = (journal.open_bytes(), cleaning.fetching.take().unwrap_or_default());
        items.into_iter().for_each(|item| contents.relocate(journal, &cleaning.victims, item));
        self.cleaning.take_if(|cleaning| cleaning.cursor.is_none());
        self.count_cleaned(journal, before);
    }

    pub fn give_up_cleaning(&mut self) {
        self.cleaning = None;
    }

    fn count_cleaned(&mut self, journal: &mut Journal, open_bytes_before: usize) {
        let moved = journal.open_bytes() - open_bytes_before;
        self.added_to_batch += moved;
        journal.counters.cleaned_bytes += moved as u64;
    }

    fn take_inventory(&mut self, journal: &mut Journal, contents: &mut dyn Contents, share: usize) {
        let Some(Inventory { cursor, debt_bytes, .. }) = &mut self.inventory else { return };
        let before = journal.open_bytes();
        if let Some(from) = cursor.filter(|_| share > *debt_bytes) {
            *cursor = contents.take_inventory(journal, from, share - *debt_bytes);
        }
        let written = journal.open_bytes() - before;
        *debt_bytes = (*debt_bytes + written).saturating_sub(share);
        self.added_to_batch += written;
        self.inventory_bytes += written as u64;
        journal.counters.inventory_bytes += written as u64;
    }

    pub fn scrub(&mut self, now: Moment, config: &Config, journal: &Journal) -> Option<Job> {
        let scrub = self.scrub.take_if(|_| now >= self.next_scrub)?;
        let bytes = config.scrub_bytes_per_second * SCRUB_STEP.as_millis() as u64 / 1000;
        let job = journal.scrub(&scrub, bytes);
        self.next_scrub = now;
        if job.is_none() {
            (self.scrub, self.next_scrub) = (Some(Scrub::default()), now + SCRUB_PAUSE);
        }
        job
    }

    pub fn finish_scrub(&mut self, config: &Config, journal: &mut Journal, scrubbed: Scrubbed) {
        let bytes = scrubbed.reached - scrubbed.start;
        self.next_scrub += Duration::from_micros(bytes * 1_000_000 / config.scrub_bytes_per_second);
        self.scrub = Some(journal.finish_scrub(scrubbed));
    }
}
