//! What a replica's disk was worth at its start, and whose disks were taken on trust at the same time.
//!
//! A disk is *on trial* until all of its seats have caught up. Peers that are on trial together are *companions*:
//! each copies from a disk that is not proved yet. **If both disks turn out to have been bad, however late,
//! those copies do not count.** Both stores take their doubts back, and so wait for an operator.
//! So a replica saves its last few trials that had companions, and judges each again whenever it learns more.

use std::collections::BTreeMap;
use std::time::Duration;

use tidepool_base::{Moment, StoreId, planted};
use tidepool_store_client::map::Role;
use tidepool_store_client::protocol::Progress;

use super::Replica;
use super::catch_up::Stage;
use super::progress::{Counts, was_skipped};
use crate::record::{Doubts, Record, Start, Trial};

const MAX_EARLIER_TRIALS: usize = 16;
/// Counts rise with every message, which is too often to go through all trials.
const JUDGING_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Trials {
    pub current: Trial,
    pub began: Moment,
    /// Oldest first.
    earlier: Vec<Trial>,
    has_record: bool,
    last_judged: Moment,
}

impl Start {
    /// For what its store says of its present start, and of `earlier` ones. Returns whether that is news.
    pub(super) fn hear_of(&mut self, present: Start, earlier: &[Start]) -> bool {
        let before = self.doubts;
        let same_process = earlier.iter().chain([&present]).find(|it| it.process == self.process);
        same_process.into_iter().for_each(|it| self.doubts.add(it.doubts));
        self.doubts != before
    }

    /// By the counts of its store, which need not be there any more. Returns whether they newly show an old disk.
    /// A later run proves nothing unless the `run` is known that really went on from this start.
    pub(super) fn judge(&mut self, counts: &[Progress], run: Option<u64>) -> bool {
        let had = self.count;
        let is_forgotten = |&heard: &Progress| {
            (heard.boot == had.boot && heard > had)
                || run.is_some_and(|run| was_skipped(heard, had, run))
        };
        let is_news = !self.doubts.has_lost_data && counts.iter().any(is_forgotten);
        self.doubts.has_lost_data |= is_news;
        is_news
    }
}

impl Trial {
    pub(super) fn judge_companions(&mut self, counts: &Counts) -> bool {
        let mut has_news = false;
        for (peer, start) in &mut self.companions {
            has_news |= start.judge(counts.heard_of(*peer), None);
        }
        has_news
    }

    pub(super) fn bad_companions(&self) -> impl Iterator<Item = StoreId> {
        let is_bad = |it: &Start| self.start.doubts.shares_a_loss_with(it.doubts);
        self.companions.iter().filter_map(move |(peer, it)| is_bad(it).then_some(*peer))
    }

    pub(super) fn forget_shared_losses(&mut self) {
        self.companions.retain(|_, it| !self.start.doubts.shares_a_loss_with(it.doubts));
    }
}

impl Trials {
    pub fn new(start: Start, began: Moment, mut earlier: Vec<Trial>) -> Trials {
        let has_record = !earlier.is_empty();
        // The disk of a process that never served is on trial again.
        earlier.retain(|it| it.start.count != start.count);
        earlier.drain(..earlier.len().saturating_sub(MAX_EARLIER_TRIALS));
        earlier.iter_mut().for_each(|it| it.run = it.run.or(Some(start.count.boot)));
        let current = Trial { start, run: None, companions: BTreeMap::new() };
        Trials { current, began, earlier, has_record, last_judged: began }
    }

    /// `None` until it has had a companion, since the last release could not read it.
    pub fn record(&mut self) -> Option<Record> {
        let trials = Vec::from_iter(self.all().filter(|it| !it.companions.is_empty()).cloned());
        self.has_record |= !trials.is_empty();
        self.has_record.then_some(Record::Trials(trials))
    }

    pub fn bad_starts(&self) -> Vec<Start> {
        self.earlier.iter().map(|it| it.start).filter(|it| it.doubts.any()).collect()
    }

    /// Those on whose strength it has served.
    pub fn served_from(&self, has_served: bool) -> impl Iterator<Item = &Trial> {
        self.earlier.iter().chain(has_served.then_some(&self.current))
    }

    /// A peer beside which it has served from a bad disk, though that peer's was bad too.
    fn shared_loss(&self) -> Option<StoreId> {
        self.all().flat_map(Trial::bad_companions).next()
    }

    pub fn forget_shared_losses(&mut self) {
        self.all_mut().for_each(Trial::forget_shared_losses);
    }

    fn all(&self) -> impl Iterator<Item = &Trial> {
        self.earlier.iter().chain([&self.current])
    }

    fn all_mut(&mut self) -> impl Iterator<Item = &mut Trial> {
        self.earlier.iter_mut().chain([&mut self.current])
    }
}

impl Replica {
    pub(super) fn is_on_trial(&self) -> bool {
        self.trials.current.start.is_on_trial
    }

    /// For a peer whose answer has just shown that it is booting too. Any other message may be a stale one.
    pub(super) fn note_companion(&mut self, peer: StoreId) {
        let (ours, theirs) = (self.trials.current.start, self.attendance.of(self.now, peer).start);
        let is_founding = ours.count == Progress::default()
            && !self.was_empty
            && !ours.doubts.any()
            && theirs.count == Progress::default()
            && !theirs.doubts.any();
        // A loss that is known already stops the catch-up itself.
        if !is_founding
            && ours.is_on_trial
            && theirs.is_on_trial
            && !ours.doubts.shares_a_loss_with(theirs.doubts)
        {
            self.trials.current.companions.insert(peer, theirs);
        }
    }

    /// A store that had a bad disk at the same time as another, while its own copy rests on the two.
    pub(super) fn shared_loss(&self) -> Option<StoreId> {
        self.trials.shared_loss().or_else(|| self.source_trials.shared_loss())
    }

    /// For a message of `peer`, which has counted up to `count`.
    pub(super) fn hear_starts(
        &mut self,
        peer: StoreId,
        (start, earlier): (Start, &[Start]),
        count: Progress,
    ) {
        self.attendance.of(self.now, peer).start = start;
        let mut has_news = self.source_trials.hear(peer, (start, earlier), count);
        for trial in self.trials.all_mut() {
            let is_open = trial.run.is_none() && trial.start.is_on_trial;
            let Some(known) = trial.companions.get_mut(&peer) else { continue };
            let before = known.doubts;
            // After the trial, the same count in another process may be that of a disk which was put back since.
            let same_disk = Some(&start).filter(|it| is_open && it.count == known.count);
            same_disk.into_iter().for_each(|it| known.doubts.add(it.doubts));
            known.hear_of(start, earlier);
            has_news |= known.doubts != before;
        }
        if has_news {
            self.review_trials();
        }
    }

    /// A store tells what it learns of its own disk, but it may be dead, or removed.
    pub(super) fn judge_other_disks(&mut self) {
        if self.now - self.trials.last_judged < JUDGING_INTERVAL || planted!(late_count_ignored) {
            return;
        }
        self.trials.last_judged = self.now;
        // A trial that it keeps may name this store itself.
        let (me, own) = (self.config.me, self.trials.current.start);
        let mut has_news = self.source_trials.hear(me, (own, &self.trials.bad_starts()), own.count);
        has_news |= self.source_trials.judge(&self.counts);
        self.trials.all_mut().for_each(|trial| has_news |= trial.judge_companions(&self.counts));
        if has_news {
            self.review_trials();
        }
    }

    /// For a count of its own, which may show that an earlier process had started on an old disk.
    pub(super) fn judge_earlier_starts(&mut self, heard: Progress) {
        let is_refuted = |it: &&mut Trial| {
            !it.start.doubts.has_lost_data
                && it.run.is_some_and(|run| was_skipped(heard, it.start.count, run))
        };
        if let Some(trial) = self.trials.earlier.iter_mut().find(is_refuted) {
            trial.start.doubts.has_lost_data = true;
            self.review_trials();
        }
    }

    /// Someone has heard more from this store than its disk had at the start.
    pub(super) fn note_old_disk(&mut self) {
        if self.is_on_trial() {
            return self.note_damage();
        } else if planted!(late_count_ignored) {
            return;
        }
        // Alone it was harmless: the catch-up has mended it, but for the slices that it had handed over.
        self.trials.current.start.doubts.has_lost_data = true;
        self.for_each_share(|share, _| {
            if share.role == Role::Former && share.catch_up.stage < Stage::Serving {
                share.heed(Doubts::LOST_DATA);
            }
        });
        self.review_trials();
    }

    /// For a seat that an earlier process was given. The trial had gone by a map that was too old to have it.
    pub(super) fn reopen_trial(&mut self) {
        if !self.is_on_trial() && !planted!(old_map_clears_doubts) {
            self.trials.current.start.is_on_trial = true;
            if self.trials.current.start.doubts.any() {
                self.doubt(self.trials.current.start.doubts);
            }
        }
    }

    fn review_trials(&mut self) {
        self.attendance.has_news = true;
        self.save_standing();
        let verdict = |it: &Trial| Some((it.start.doubts, it.bad_companions().next()?));
        let verdict = self.trials.all().find_map(verdict);
        if let Some((doubts, peer)) = verdict {
            tracing::error!(lane = %self.lane, %peer, "it started on a bad disk, and so did this peer");
            self.doubt(doubts);
        } else if let Some(source) = self.source_trials.shared_loss() {
            tracing::error!(lane = %self.lane, %source, "it has copied from a bad disk, beside another");
            self.note_damage();
        }
    }

    /// Holds the doubts against its start too, if that is still on trial.
    pub(super) fn doubt_start(&mut self, doubts: Doubts) {
        if self.is_on_trial() {
            self.trials.current.start.doubts.add(doubts);
        }
        // The catch-up itself stops at such a peer, and may go on if that gets its real directory back.
        if !self.counts.has_served {
            self.trials.current.forget_shared_losses();
        }
    }
}
