//! The [trials](super::trial) of other stores, on whose unproved disks a replica's own copy rests.
//!
//! A store that has handed over its seats can't stop them any more, and may be gone for good. So **whoever takes a
//! seat also takes over the trials of its sources,** and judges them by the counts that it hears:
//!
//! - those that its sources have saved, with companions in this slice;
//! - a new one, if it copies from a former holder that has restarted while a peer is booting too.
//!
//! A peer that is named in one, and copies from the successor, keeps it as well. If both disks of such a trial
//! turn out to have been bad, each keeper takes its doubts back, and so waits for an operator.

use std::collections::BTreeMap;

use tidepool_base::{StoreId, planted};
use tidepool_store_client::protocol::Progress;

use super::Replica;
use super::progress::Counts;
use super::share::Share;
use crate::peer::Word;
use crate::record::{Doubts, Record, SourceTrial, Start, Trial};

const MAX_SOURCE_TRIALS: usize = 64;

/// Oldest first.
#[derive(Default)]
pub(super) struct SourceTrials {
    all: Vec<SourceTrial>,
    has_record: bool,
}

/// The disks that one boot of a successor has swept before they were proved.
#[derive(Default)]
pub(super) struct Unproved {
    former: Option<(StoreId, Start)>,
    peers: BTreeMap<StoreId, Start>,
}

impl SourceTrials {
    pub fn new(all: Vec<SourceTrial>) -> SourceTrials {
        SourceTrials { has_record: !all.is_empty(), all }
    }

    pub fn record(&self) -> Option<Record> {
        self.has_record.then(|| Record::SourceTrials(self.all.clone()))
    }

    /// The stores whose word it needs, since each knows best what its own disk was worth.
    pub fn parties(&self) -> impl Iterator<Item = StoreId> {
        self.all.iter().flat_map(|it| it.trial.companions.keys().copied().chain([it.store]))
    }

    /// A source whose disk was bad, though its companion's was too.
    pub fn shared_loss(&self) -> Option<StoreId> {
        self.all.iter().find(|it| it.trial.bad_companions().next().is_some()).map(|it| it.store)
    }

    pub fn forget_shared_losses(&mut self) {
        self.all.iter_mut().for_each(|it| it.trial.forget_shared_losses());
        self.all.retain(|it| !it.trial.companions.is_empty());
    }

    /// For a message of `peer`, which has counted up to `count`. Returns whether that is news.
    pub fn hear(
        &mut self,
        peer: StoreId,
        (start, earlier): (Start, &[Start]),
        count: Progress,
    ) -> bool {
        let mut has_news = false;
        for SourceTrial { store, trial } in &mut self.all {
            if *store == peer {
                if trial.run.is_none() && start.count == trial.start.count && count > start.count {
                    (trial.run, has_news) = (Some(count.boot), true);
                }
                has_news |= trial.start.hear_of(start, earlier);
            } else if let Some(known) = trial.companions.get_mut(&peer) {
                has_news |= known.hear_of(start, earlier);
            }
        }
        has_news
    }

    /// Returns whether some count shows one more disk to have been old.
    pub fn judge(&mut self, counts: &Counts) -> bool {
        let mut has_news = false;
        for SourceTrial { store, trial } in &mut self.all {
            has_news |= trial.start.judge(counts.heard_of(*store), trial.run);
            has_news |= trial.judge_companions(counts);
        }
        has_news
    }

    /// Returns whether it is news. A loss that is known already has stopped the copy, or has been accepted.
    fn keep(&mut self, SourceTrial { store, mut trial }: SourceTrial) -> bool {
        trial.forget_shared_losses();
        let is_same = |it: &&mut SourceTrial| {
            (it.store, it.trial.start.process) == (store, trial.start.process)
        };
        if let Some(known) = self.all.iter_mut().find(is_same) {
            let Trial { start, companions, .. } = &known.trial;
            trial.companions.retain(|peer, it| {
                !companions.contains_key(peer) && !start.doubts.shares_a_loss_with(it.doubts)
            });
            known.trial.companions.extend(&trial.companions);
            return !trial.companions.is_empty();
        } else if trial.companions.is_empty() {
            return false;
        }
        self.all.push(SourceTrial { store, trial });
        self.all.drain(..self.all.len().saturating_sub(MAX_SOURCE_TRIALS));
        self.has_record = true;
        true
    }
}

impl Replica {
    pub(super) fn keep_source_trials(&mut self, trials: impl IntoIterator<Item = SourceTrial>) {
        let mut has_news = false;
        for trial in trials.into_iter().filter(|_| !planted!(successor_forgets_its_sources)) {
            has_news |= self.source_trials.keep(trial);
        }
        if has_news {
            self.save_standing();
        }
    }
}

impl Share {
    /// What `peer` must keep if it goes on to copy this slice.
    pub fn trials_for(&self, replica: &Replica, peer: StoreId) -> Vec<SourceTrial> {
        let seat = self.placement.seat_of(peer);
        let kept = replica.source_trials.all.iter();
        if seat.is_none_or(|seat| self.placement.former_in(seat).is_none()) {
            // In another process, even the same count may be that of a disk which was put back since.
            let start = replica.attendance.get(peer).map(|it| it.start).filter(|it| it.is_on_trial);
            let names_it = |it: &&SourceTrial| {
                let named = it.trial.companions.get(&peer);
                named.zip(start).is_some_and(|(named, start)| named.process == start.process)
            };
            return kept.filter(names_it).cloned().collect();
        }
        let has_part = |store: &StoreId| self.placement.role_of(*store).is_some();
        let own = replica.trials.served_from(replica.counts.has_served).map(|trial| {
            let mut trial = trial.clone();
            trial.companions.retain(|companion, _| has_part(companion));
            SourceTrial { store: replica.config.me, trial }
        });
        let kept =
            kept.filter(|it| has_part(&it.store) || it.trial.companions.keys().any(has_part));
        own.filter(|it| !it.trial.companions.is_empty()).chain(kept.cloned()).collect()
    }

    /// For each answer in a sweep of a successor's boot.
    pub fn note_source(&mut self, start: Start, (source, doubts, word): (StoreId, Doubts, &Word)) {
        if word.serves {
            return;
        }
        let former = self.placement.former_in(self.seat).filter(|it| it.store == source);
        let unproved = &mut self.catch_up.unproved;
        match former {
            Some(former) if word.standing.generation != Some(former.generation) => {
                let doubts = if start.doubts.any() { start.doubts } else { Doubts::LOST_DATA };
                unproved.former = Some((source, Start { doubts, ..start }));
            }
            // It has caught up since that start, so its disk is proved.
            Some(_) if start.doubts.any() => {}
            Some(_) => unproved.former = Some((source, start)),
            None if start.is_on_trial => _ = unproved.peers.insert(source, start),
            None if doubts.any() => _ = unproved.peers.insert(source, Start { doubts, ..start }),
            None => {}
        }
    }

    /// Once it has copied all, and before it is a source itself.
    pub fn keep_trial_of_former(&mut self, replica: &mut Replica) {
        let Unproved { former, peers: companions } = std::mem::take(&mut self.catch_up.unproved);
        replica.keep_source_trials(former.map(|(store, start)| SourceTrial {
            store,
            trial: Trial { start, run: None, companions },
        }));
    }
}
