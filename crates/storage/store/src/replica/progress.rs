//! Telling an old disk by what others have heard from it.
//!
//! A replica counts the batches that it writes while it serves, and puts the count in each of them
//! and in all that it says. Other stores and nodes keep the highest count that they have heard for each
//! store, and pass it on. No count is told before it is synced. So a replica that hears of
//! a higher one than it started with, and did not tell that itself, knows that its disk was old.
//!
//! A run on an old disk counts under a higher number than the run that it has forgotten. So a store also keeps where
//! each other's last few runs ended, and tells that one in every message.

use std::collections::BTreeMap;
use std::time::Duration;

use tidepool_base::{Moment, StoreId, planted};
use tidepool_store_client::COPIES;
use tidepool_store_client::protocol::Progress;

use super::Replica;
use crate::journal::Position;
use crate::record::{Record, Start};

/// What is heard of the peers is saved after this long, and at the start of each segment.
const SAVE_INTERVAL: Duration = Duration::from_millis(100);
/// How far a store that serves is thought to be behind another, at most.
const MOST_LAG: Duration = Duration::from_secs(1);
/// So many low bits of a run's number are drawn, so that two runs from the same state of a disk differ.
const RUN_BITS: u32 = 20;
const RUNS_KEPT: usize = 12;
/// Of its own. Those on an old disk must not push out the forgotten ones before they are told back.
const RUNS_TOLD: usize = RUNS_KEPT / 2 - 1;

/// Whether `heard` was counted on from the state `had` of a disk, and not by the `run` that started on that state.
pub(super) fn was_skipped(heard: Progress, had: Progress, run: u64) -> bool {
    heard > had && heard.boot != run && heard.boot >> RUN_BITS <= run >> RUN_BITS
}

#[derive(Default)]
pub(super) struct Counts {
    me: StoreId,
    /// Its own, as of the last sealed batch and the last synced one.
    sealed: Progress,
    synced: Progress,
    /// The number that it counts under, once it has served.
    run: u64,
    pub has_served: bool,
    own: Runs,
    others: BTreeMap<StoreId, Other>,
    /// Where the journal was when it was opened.
    start: Position,
    unsaved_since: Option<Moment>,
    /// More is unsaved than each store's latest count.
    has_unsaved_runs: bool,
    pub witnesses: Vec<StoreId>,
    pub last_report: (Moment, Progress),
}

#[derive(Default)]
struct Other {
    runs: Runs,
    /// Where this journal was at two moments when that count rose, the older first.
    levels: [(Moment, Position); 2],
}

/// The highest count of each of a store's last few runs, oldest first.
#[derive(Default)]
struct Runs(Vec<Progress>);

impl Runs {
    fn latest(&self) -> Progress {
        self.0.last().copied().unwrap_or_default()
    }

    fn last(&self, count: usize) -> &[Progress] {
        &self.0[self.0.len().saturating_sub(count)..]
    }

    /// Returns whether it is news.
    fn hear(&mut self, heard: Progress) -> bool {
        match self.0.binary_search_by_key(&heard.boot, |it| it.boot) {
            Ok(run) if heard > self.0[run] => self.0[run] = heard,
            Err(run) if heard > Progress::default() && (run > 0 || self.0.len() < RUNS_KEPT) => {
                self.0.insert(run, heard);
                self.0.drain(..self.0.len().saturating_sub(RUNS_KEPT));
            }
            _ => return false,
        }
        true
    }
}

impl Counts {
    pub fn new(me: StoreId) -> Counts {
        Counts { me, ..Counts::default() }
    }

    pub fn replay(&mut self, store: StoreId, count: Progress) {
        match store == self.me {
            true => {
                self.sealed = count;
                self.own.hear(count);
            }
            false => _ = self.others.entry(store).or_default().runs.hear(count),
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

    /// Where each of a store's last few runs has got to.
    pub fn heard_of(&self, store: StoreId) -> &[Progress] {
        match store == self.me {
            true => &self.own.0,
            false => self.others.get(&store).map_or(&[], |it| &it.runs.0),
        }
    }

    /// Where its own earlier runs ended, and those of `peer`.
    pub fn earlier_for(&self, peer: StoreId) -> Vec<(StoreId, Progress)> {
        let theirs = self.others.get(&peer).map(|it| (peer, it.runs.last(RUNS_KEPT)));
        let both = theirs.into_iter().chain([(self.me, self.own.last(RUNS_TOLD))]);
        both.flat_map(|(store, runs)| runs.iter().rev().skip(1).map(move |it| (store, *it)))
            .collect()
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
            other => other.map(|other| other.runs.latest()).unwrap_or_default(),
        };
        (0..self.map.stores.len() as u16).map(StoreId).map(count_of).collect()
    }

    pub(super) fn learn_progress(&mut self, counts: impl IntoIterator<Item = (StoreId, Progress)>) {
        for (store, heard) in counts {
            if store == self.config.me {
                self.hear_own_count(heard);
                continue;
            }
            let other = self.counts.others.entry(store).or_default();
            let (latest, levels) = (other.runs.latest(), &mut other.levels);
            if other.runs.hear(heard) {
                self.counts.has_unsaved_runs |= heard.boot != latest.boot;
                self.counts.unsaved_since.get_or_insert(self.now);
                if heard > latest && self.now - levels[1].0 >= MOST_LAG {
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
        let Start { count: had, doubts, .. } = self.trials.current.start;
        let is_forgotten = heard > counts.sealed || (heard > had && heard.boot != counts.run);
        if is_forgotten && !doubts.has_lost_data && !planted!(old_disk_unnoticed) {
            self.note_old_disk();
        }
        self.judge_earlier_starts(heard);
    }

    pub(super) fn is_progress_due(&self) -> bool {
        self.counts.unsaved_since.is_some_and(|since| self.now - since >= SAVE_INTERVAL)
    }

    /// For the batch that is about to be sealed.
    pub(super) fn note_progress(&mut self) {
        self.counts.sealed = self.progress_of_open_batch();
        let has_all = self.is_progress_due() || self.journal.is_at_segment_start();
        self.counts.unsaved_since.take_if(|_| has_all);
        let has_runs = has_all
            && (std::mem::take(&mut self.counts.has_unsaved_runs)
                || self.journal.is_at_segment_start());
        let Counts { own, others, sealed, .. } = &mut self.counts;
        own.hear(*sealed);
        let others = others.iter().take_while(|_| has_all).map(|(store, it)| (*store, &it.runs));
        let counts = others.chain([(self.config.me, &*own)]).flat_map(|(store, runs)| {
            runs.last(if has_runs { RUNS_KEPT } else { 1 }).iter().map(move |count| (store, *count))
        });
        for (store, count) in counts {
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
