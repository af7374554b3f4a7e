//! Keeping the journal small and sound: cleaning, freeing dead segments, and scrubbing.
//!
//! All of it is done in small steps between batches. Cleaning earns its budget from the writes that
//! make it necessary, so it keeps up with any load and never comes in bursts.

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
        self.clean(journal, contents, config.transfer_bytes / 4);
        self.scrub(now, config, journal);
        if now < self.next_survey {
            return false;
        }
        self.next_survey = now + SURVEY_INTERVAL;
        self.dead_segments = journal.dead_segments();
        if self.cleaning.is_none() {
            let victims = journal.choose_victims(config.space_percent);
            let has_work = victims.iter().any(|victim| !self.dead_segments.contains(victim));
            self.cleaning = has_work.then_some(Cleaning { victims, cursor: 0 });
        }
        !self.dead_segments.is_empty()
    }

    pub fn clean(&mut self, journal: &mut Journal, contents: &mut dyn Contents, budget: usize) {
        let Some(Cleaning { victims, cursor }) = self.cleaning.take() else { return };
        let before = journal.unsynced_bytes();
        let next = contents.relocate(journal, &victims, cursor, budget);
        journal.counters.cleaned_bytes += (journal.unsynced_bytes() - before) as u64;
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
