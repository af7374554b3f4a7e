//! Telling an old disk by what others have heard from it.
//!
//! A replica counts the batches that it writes while it serves, and puts the count in each of them
//! and in all that it says. Peers and nodes keep the highest count that they have heard for each
//! store, and pass it on. No count is told before it is synced. So a replica that boots, and hears of
//! a higher one than its disk has, knows that it has lost data.

use std::time::Duration;

use tidepool_base::{Moment, planted};
use tidepool_store_client::protocol::Progress;
use tidepool_store_client::{COPIES, Seat};

use super::Replica;
use super::catch_up::Stage;
use crate::journal::Position;
use crate::record::Record;

/// What is heard of the peers is saved after this long, and at the start of each segment.
const SAVE_INTERVAL: Duration = Duration::from_millis(100);
/// How far a store that serves is thought to be behind another, at most.
const MOST_LAG: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Counts {
    /// By seat. The replica's own is that of its last sealed batch.
    known: [Progress; COPIES],
    /// Its own as of the last synced batch.
    synced: Progress,
    /// Its own as it may have been told when it last stopped serving.
    promised: Progress,
    unsaved_since: Option<Moment>,
    /// By seat: where this journal was at two moments when that store's count rose, the older first.
    levels: [[(Moment, Position); 2]; COPIES],
}

impl Counts {
    pub fn replayed(known: [Progress; COPIES], own: Progress, head: Position) -> Counts {
        let levels = [[(Moment::ZERO, head); 2]; COPIES];
        Counts { known, synced: own, levels, ..Counts::default() }
    }

    /// For what it keeps as a witness, which waits for half of the usual time.
    pub fn save_soon(&mut self, now: Moment) {
        let since = Moment::ZERO + (now - Moment::ZERO).saturating_sub(SAVE_INTERVAL / 2);
        self.unsaved_since = Some(self.unsaved_since.map_or(since, |it| it.min(since)));
    }

    /// A guess at how much of this journal the store in `seat` has too. Its count rises only while it serves.
    pub fn last_level_with(&self, seat: Seat) -> Position {
        self.levels[seat][0].1
    }
}

impl Replica {
    /// For a frame that goes at once, or one that `is_held` until all that has gathered is synced.
    pub(super) fn progress_to_tell(&self, is_held: bool) -> [Progress; COPIES] {
        let mut told = self.counts.known;
        told[self.seat] = if is_held { self.progress_of_open_batch() } else { self.counts.synced };
        told
    }

    pub(super) fn learn_progress(&mut self, now: Moment, heard: [Progress; COPIES]) {
        for (seat, known) in self.counts.known.iter_mut().enumerate() {
            if seat != self.seat && heard[seat] > *known {
                *known = heard[seat];
                self.counts.unsaved_since.get_or_insert(now);
                let levels = &mut self.counts.levels[seat];
                if now - levels[1].0 >= MOST_LAG {
                    *levels = [levels[1], (now, self.journal.position())];
                }
            }
        }
        // Or its next boot could be taken for an earlier one, if the peers have forgotten too.
        if self.catch_up.stage == Stage::Introducing {
            self.catch_up.rumoured_boot = self.catch_up.rumoured_boot.max(heard[self.seat].boot);
        }
        let is_old =
            heard[self.seat] > self.counts.known[self.seat] && !planted!(old_disk_unnoticed);
        if is_old && self.catch_up.stage < Stage::Syncing && !self.standing.has_lost_data {
            self.standing.note_damage();
            self.save_standing();
            if self.catch_up.stage > Stage::Introducing {
                self.start_catching_up(now);
            }
        }
    }

    pub(super) fn is_progress_due(&self) -> bool {
        self.counts.unsaved_since.is_some_and(|since| self.now - since >= SAVE_INTERVAL)
    }

    /// For the batch that is about to be sealed.
    pub(super) fn note_progress(&mut self) {
        self.counts.known[self.seat] = self.progress_of_open_batch();
        let has_all = self.is_progress_due() || self.journal.is_at_segment_start();
        self.counts.unsaved_since.take_if(|_| has_all);
        for (seat, progress) in self.counts.known.into_iter().enumerate() {
            if seat == self.seat || has_all {
                self.journal.note(&Record::Progress(seat, progress));
            }
        }
        if has_all {
            self.witnessing.records().for_each(|record| self.journal.note(&record));
        }
    }

    /// Comes before it stops serving. Frames that are held have told the open batch's count.
    pub(super) fn promise_progress(&mut self) {
        self.counts.promised = self.progress_of_open_batch();
    }

    pub(super) fn confirm_progress(&mut self) {
        self.counts.synced = self.counts.known[self.seat];
    }

    /// A batch that has nothing but counts is not counted, or idle stores would keep each other writing.
    /// Nor is one of a boot that has yet to serve, which would hide what its disk had lacked.
    fn progress_of_open_batch(&self) -> Progress {
        let (own, boot) = (self.counts.known[self.seat], self.standing.boots[self.seat]);
        match self.catch_up.stage >= Stage::Syncing && self.journal.wants_seal() {
            true => Progress { boot, batches: own.batches + 1 },
            false => own.max(self.counts.promised),
        }
    }
}
