//! Telling an old disk by what others have heard from it.
//!
//! A replica counts the batches that it writes while it serves, and puts the count in each of them
//! and in all that it says. Other stores and nodes keep the highest count that they have heard for each
//! store, and pass it on. No count is told before it is synced. So a replica that hears of
//! a higher one than it started with, and did not tell that itself, knows that its disk was old.

use std::collections::BTreeMap;
use std::time::Duration;

use tidepool_base::{Moment, StoreId, planted};
use tidepool_store_client::COPIES;
use tidepool_store_client::protocol::Progress;

use super::Replica;
use crate::journal::Position;
use crate::peer::Start;
use crate::record::Record;

/// What is heard of the peers is saved after this long, and at the start of each segment.
const SAVE_INTERVAL: Duration = Duration::from_millis(100);
/// How far a store that serves is thought to be behind another, at most.
const MOST_LAG: Duration = Duration::from_secs(1);
/// So many low bits of a run's number are drawn, so that two runs from the same state of a disk differ.
const RUN_BITS: u32 = 20;

#[derive(Default)]
pub(super) struct Counts {
    me: StoreId,
    /// Its own, as of the last sealed batch and the last synced one.
    sealed: Progress,
    synced: Progress,
    /// The number that it counts under, once it has served.
    run: u64,
    has_served: bool,
    others: BTreeMap<StoreId, Other>,
    /// Where the journal was when it was opened.
    start: Position,
    unsaved_since: Option<Moment>,
    pub witnesses: Vec<StoreId>,
    pub last_report: (Moment, Progress),
}

#[derive(Default)]
struct Other {
    count: Progress,
    /// Where this journal was at two moments when that count rose, the older first.
    levels: [(Moment, Position); 2],
}

impl Counts {
    pub fn new(me: StoreId) -> Counts {
        Counts { me, ..Counts::default() }
    }

    pub fn replay(&mut self, store: StoreId, count: Progress) {
        match store == self.me {
            true => self.sealed = count,
            false => self.others.entry(store).or_default().count = count,
        }
    }

    pub fn finish_replay(&mut self, head: Position, seed: u64) {
        (self.synced, self.start) = (self.sealed, head);
        self.run = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - RUN_BITS);
        self.run_after(self.sealed);
    }

    fn run_after(&mut self, count: Progress) {
        let mask = (1 << RUN_BITS) - 1;
        self.run = self.run.max((count.boot | mask).saturating_add(1) | self.run & mask);
    }

    /// Batches are counted from the moment that a seat has caught up. Earlier ones would hide what the disk lacked.
    pub fn begin(&mut self) {
        self.has_served = true;
    }

    pub fn confirm(&mut self) {
        self.synced = self.sealed;
    }

    /// For what it keeps as a witness, which waits for half of the usual time.
    pub fn save_soon(&mut self, now: Moment) {
        let since = Moment::ZERO + (now - Moment::ZERO).saturating_sub(SAVE_INTERVAL / 2);
        self.unsaved_since = self.unsaved_since.map(|it| it.min(since));
    }

    /// A guess at how much of this journal `store` has too. Its count rises only while it serves.
    pub fn last_level_with(&self, store: StoreId) -> Position {
        self.others.get(&store).map_or(self.start, |other| other.levels[0].1.max(self.start))
    }
}

impl Replica {
    /// For a frame that goes at once, or one that `is_held` until all that has gathered is synced.
    pub(super) fn progress_to_tell(&self, is_held: bool) -> Progress {
        if is_held { self.progress_of_open_batch() } else { self.counts.synced }
    }

    /// By store, for a frame that is held.
    pub(super) fn counts_to_tell(&self) -> Vec<Progress> {
        let count_of = |store| match self.counts.others.get(&store) {
            _ if store == self.config.me => self.progress_of_open_batch(),
            other => other.map(|other| other.count).unwrap_or_default(),
        };
        (0..self.map.stores.len() as u16).map(StoreId).map(count_of).collect()
    }

    pub(super) fn learn_progress(&mut self, counts: impl IntoIterator<Item = (StoreId, Progress)>) {
        for (store, heard) in counts {
            if store == self.config.me {
                self.hear_own_count(heard);
                continue;
            }
            let Other { count, levels } = self.counts.others.entry(store).or_default();
            if heard > *count {
                *count = heard;
                self.counts.unsaved_since.get_or_insert(self.now);
                if self.now - levels[1].0 >= MOST_LAG {
                    *levels = [levels[1], (self.now, self.journal.position())];
                }
            }
        }
    }

    fn hear_own_count(&mut self, heard: Progress) {
        let counts = &mut self.counts;
        // Or this run could be taken for an earlier one, and its disk for old at every later boot.
        if heard > counts.sealed {
            counts.run_after(heard);
        }
        let Start { count: had, doubts, .. } = self.trial.start;
        let is_forgotten = heard > counts.sealed || (heard > had && heard.boot != counts.run);
        if is_forgotten && !doubts.has_lost_data && !planted!(old_disk_unnoticed) {
            self.note_old_disk();
        }
    }

    pub(super) fn is_progress_due(&self) -> bool {
        self.counts.unsaved_since.is_some_and(|since| self.now - since >= SAVE_INTERVAL)
    }

    /// For the batch that is about to be sealed.
    pub(super) fn note_progress(&mut self) {
        self.counts.sealed = self.progress_of_open_batch();
        let has_all = self.is_progress_due() || self.journal.is_at_segment_start();
        self.counts.unsaved_since.take_if(|_| has_all);
        let others =
            self.counts.others.iter().take_while(|_| has_all).map(|(id, it)| (*id, it.count));
        for (store, count) in others.chain([(self.config.me, self.counts.sealed)]) {
            self.journal.note(&Record::Progress(COPIES + usize::from(store.0), count));
        }
    }

    /// A batch that has nothing but counts is not counted, or idle stores would keep each other writing.
    fn progress_of_open_batch(&self) -> Progress {
        let Counts { sealed, run, has_served, .. } = self.counts;
        match has_served && self.journal.wants_seal() {
            true => Progress { boot: run, batches: sealed.batches.saturating_add(1) },
            false => sealed,
        }
    }
}
