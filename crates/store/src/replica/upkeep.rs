//! Keeping the journal small and sound: cleaning, freeing dead segments, and scrubbing.
//!
//! All of it is done in small steps between batches. Cleaning moves a share of what the nodes
//! write, and the share grows with the excess of the files. So it settles at the pace that the load
//! needs, instead of coming in bursts that page writes would have to wait out.

use std::collections::BTreeSet;
use std::time::Duration;

use tidepool_base::Moment;

use crate::contents::Contents;
use crate::journal::{Journal, Scrub};
use crate::{Config, FileId};

const SURVEY_INTERVAL: Duration = Duration::from_millis(100);
const SCRUB_PAUSE: Duration = Duration::from_secs(2);
/// A batch costs the scrub at least this much: it is three reads, however small.
const MIN_SCRUB_BYTES: u64 = 4 << 10;

pub(super) struct Upkeep {
    next_survey: Moment,
    cleaning: Option<Cleaning>,
    /// Bytes to move for every hundred that are written.
    cleaning_percent: usize,
    written_since_tick: usize,
    moved_in_batch: usize,
    /// To be removed once the batch that repeats their records is synced.
    pub dead_segments: Vec<FileId>,
    scrub: Scrub,
    next_scrub: Moment,
}

struct Cleaning {
    victims: BTreeSet<FileId>,
    cursor: usize,
}

impl Upkeep {
    pub fn new(now: Moment) -> Upkeep {
        Upkeep {
            next_survey: now,
            cleaning: None,
            cleaning_percent: 0,
            written_since_tick: 0,
            moved_in_batch: 0,
            dead_segments: Vec::new(),
            scrub: Scrub::default(),
            next_scrub: now + SCRUB_PAUSE,
        }
    }

    /// Returns whether segments have died, so that the caller must write a checkpoint.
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
        self.scrub(now, config, journal);
        if now < self.next_survey {
            return false;
        }
        self.next_survey = now + SURVEY_INTERVAL;
        self.dead_segments = journal.dead_segments();
        let allowed = journal.allowed_bytes(config.space_percent);
        let excess_percent = 100 * journal.file_bytes().saturating_sub(allowed) / allowed;
        self.cleaning_percent = (5 + 2 * excess_percent as usize).min(400);
        if self.cleaning.is_none() {
            let victims = journal.choose_victims(allowed);
            let has_work = victims.iter().any(|victim| !self.dead_segments.contains(victim));
            self.cleaning = has_work.then_some(Cleaning { victims, cursor: 0 });
        }
        !self.dead_segments.is_empty()
    }

    /// Adds its share to a batch that is about to be written.
    pub fn join_batch(&mut self, journal: &mut Journal, contents: &mut dyn Contents) {
        let written = journal.unsynced_bytes().saturating_sub(self.moved_in_batch);
        self.written_since_tick += written;
        self.clean(journal, contents, written * self.cleaning_percent / 100);
        self.moved_in_batch = 0;
    }

    fn clean(&mut self, journal: &mut Journal, contents: &mut dyn Contents, budget: usize) {
        let Some(Cleaning { victims, cursor }) = self.cleaning.take_if(|_| budget > 0) else {
            return;
        };
        let before = journal.unsynced_bytes();
        let next = contents.relocate(journal, &victims, cursor, budget);
        let moved = journal.unsynced_bytes() - before;
        self.moved_in_batch += moved;
        journal.counters.cleaned_bytes += moved as u64;
        self.cleaning = next.map(|cursor| Cleaning { victims, cursor });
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
