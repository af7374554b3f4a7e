//! What a replica's disk was worth at its start, and whose disks were taken on trust at the same time.
//!
//! A disk is *on trial* until all of its seats have caught up. Peers that are on trial together are *companions*:
//! each copies from a disk that is not proved yet. **If both disks turn out to have been bad, however late,
//! those copies do not count.** Both stores take their doubts back, and so wait for an operator.
//! So a replica saves its last few trials that had companions, and judges each again whenever it learns more.

use std::collections::BTreeMap;

use tidepool_base::{Moment, StoreId, planted};
use tidepool_store_client::map::Role;
use tidepool_store_client::protocol::Progress;

use super::Replica;
use super::catch_up::Stage;
use super::progress::was_skipped;
use crate::record::{Doubts, Record, Start, Trial};

const MAX_EARLIER_TRIALS: usize = 16;

#[derive(Default)]
pub(super) struct Trials {
    pub current: Trial,
    pub began: Moment,
    /// Oldest first.
    earlier: Vec<Trial>,
    has_record: bool,
}

impl Trial {
    fn bad_companions(&self) -> impl Iterator<Item = StoreId> {
        let is_bad = |it: &Start| self.start.doubts.shares_a_loss_with(it.doubts);
        self.companions.iter().filter_map(move |(peer, it)| is_bad(it).then_some(*peer))
    }

    fn forget_shared_losses(&mut self) {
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
        Trials { current, began, earlier, has_record }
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

    /// A peer beside which it has served from a bad disk, though that peer's was bad too.
    pub fn shared_loss(&self) -> Option<StoreId> {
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

    pub(super) fn hear_starts(&mut self, peer: StoreId, start: Start, earlier: &[Start]) {
        self.attendance.of(self.now, peer).start = start;
        let mut has_news = false;
        for trial in self.trials.all_mut() {
            let is_open = trial.run.is_none() && trial.start.is_on_trial;
            let Some(known) = trial.companions.get_mut(&peer) else { continue };
            let before = known.doubts;
            // After the trial, the same count in another process may be that of a disk which was put back since.
            let same_disk = Some(&start).filter(|it| is_open && it.count == known.count);
            let same_process =
                earlier.iter().chain([&start]).find(|it| it.process == known.process);
            same_disk.into_iter().chain(same_process).for_each(|it| known.doubts.add(it.doubts));
            has_news |= known.doubts != before;
        }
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
