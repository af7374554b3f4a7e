//! What a replica's disk was worth at its start, and whose disks were taken on trust at the same time.
//!
//! A disk is *on trial* until all of its seats have caught up. Peers that are on trial together are *companions*:
//! each copies from a disk that is not proved yet. **If both disks turn out to have been bad, however late,
//! those copies do not count.** Both stores take their doubts back, and so wait for an operator.

use std::collections::BTreeMap;

use tidepool_base::{Moment, StoreId, planted};
use tidepool_store_client::map::Role;

use super::Replica;
use super::catch_up::Stage;
use crate::peer::Start;
use crate::record::Doubts;

#[derive(Default)]
pub(super) struct Trial {
    pub start: Start,
    pub began: Moment,
    companions: BTreeMap<StoreId, Start>,
}

impl Trial {
    pub fn new(start: Start, began: Moment) -> Trial {
        Trial { start, began, companions: BTreeMap::new() }
    }
}

impl Replica {
    pub(super) fn is_on_trial(&self) -> bool {
        self.trial.start.is_on_trial
    }

    /// For a peer whose answer has just shown that it is booting too. Any other message may be a stale one.
    pub(super) fn note_companion(&mut self, peer: StoreId) {
        let (ours, theirs) = (self.trial.start, self.attendance.of(self.now, peer).start);
        // A loss that is known already stops the catch-up itself.
        if ours.is_on_trial && theirs.is_on_trial && !ours.doubts.shares_a_loss_with(theirs.doubts)
        {
            self.trial.companions.insert(peer, theirs);
        }
    }

    pub(super) fn hear_start(&mut self, peer: StoreId, start: Start) {
        self.attendance.of(self.now, peer).start = start;
        let is_on_trial = self.is_on_trial();
        let Some(known) = self.trial.companions.get_mut(&peer) else { return };
        // After the trial, the same count in another process may be that of a disk which was put back since.
        if known.process == start.process || (is_on_trial && known.count == start.count) {
            known.doubts.add(start.doubts);
            self.review_companions();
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
        (self.trial.start.doubts.has_lost_data, self.attendance.has_news) = (true, true);
        self.for_each_share(|share, replica| {
            if share.role == Role::Former && share.catch_up.stage < Stage::Serving {
                share.heed(Doubts::LOST_DATA);
                replica.save_standing();
            }
        });
        self.review_companions();
    }

    /// For a seat that an earlier process was given. The trial had gone by a map that was too old to have it.
    pub(super) fn reopen_trial(&mut self) {
        if !self.is_on_trial() && !planted!(old_map_clears_doubts) {
            self.trial.start.is_on_trial = true;
            if self.trial.start.doubts.any() {
                self.doubt(self.trial.start.doubts);
            }
        }
    }

    fn review_companions(&mut self) {
        let doubts = self.trial.start.doubts;
        let bad =
            self.trial.companions.extract_if(.., |_, it| doubts.shares_a_loss_with(it.doubts));
        let peers = Vec::from_iter(bad.map(|(peer, _)| peer));
        if !peers.is_empty() {
            tracing::error!(lane = %self.lane, ?peers, "it started on a bad disk, and so did these");
            self.doubt(doubts);
        }
    }
}
