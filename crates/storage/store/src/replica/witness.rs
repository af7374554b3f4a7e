//! Telling its count to stores that hold other slices, so that an old disk shows when none of its peers can tell.
//!
//! Every heartbeat carries the count. The replica's *witnesses* hear it far more often. **A witness may only
//! refuse a boot:** its count lags, so a disk that matches it may still be old.
//!
//! Any one of them may be the only one that knows. So a boot beside a peer that is not whole waits for all, but for
//! those that their own peers have written off. In a cold start that costs nothing, since those peers wait too.
//! But only the disks on trial say who is written off. So if one of them is known to be bad, and no peer serves, it waits for all.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidepool_base::{StoreId, planted};
use tidepool_store_client::COPIES;
use tidepool_store_client::map::{FEW_STORES, Placement};
use tidepool_store_client::protocol::{Progress, is_written_off};

use super::Replica;
use super::share::Share;
use crate::peer::Body;

/// While the count rises. With the wait before a witness saves it, this bounds a silent loss.
const REPORT_INTERVAL: Duration = Duration::from_millis(40);

impl Replica {
    pub(super) fn report_to_witnesses(&mut self) {
        let (own, (then, told)) = (self.progress_to_tell(false), self.counts.last_report);
        if own > told && self.now - then >= REPORT_INTERVAL {
            self.counts.last_report = (self.now, own);
            self.counts
                .witnesses
                .clone()
                .into_iter()
                .for_each(|store| self.send_to_peer(store, Body::Count));
        }
    }

    /// `counts` are by store, and the `earlier` ones of runs that have ended.
    pub(super) fn hear_counts(
        &mut self,
        sender: StoreId,
        counts: Vec<Progress>,
        earlier: Vec<(StoreId, Progress)>,
    ) {
        if planted!(witness_ignored) && !self.is_partner(sender) {
            return;
        }
        self.learn_progress((0..self.map.stores.len() as u16).map(StoreId).zip(counts));
        self.learn_progress(earlier);
        if self.map.stores.len() > COPIES {
            self.counts.save_soon(self.now);
        }
    }

    /// See [`Config::hearing`](crate::Config::hearing).
    pub(super) fn is_hearing_nodes(&self) -> bool {
        self.now - self.trials.began < self.config.hearing
    }

    /// A store that may yet show this disk to be old. `at_work` is the share that asks.
    pub(super) fn awaited_witness(&self, at_work: &Share) -> Option<StoreId> {
        if self.doubts.has_lost_data || planted!(witness_not_awaited) {
            return None;
        }
        let has_lost_data = |(_, peer)| {
            self.attendance
                .get(peer)
                .is_some_and(|it| it.start.is_on_trial && it.start.doubts.has_lost_data)
        };
        let needs_all = at_work.peers().any(has_lost_data) && !at_work.has_serving_peer();
        self.counts.witnesses.iter().copied().find(|&witness| {
            !self.has_word_of(witness)
                && !self.attendance.get(witness).is_some_and(|it| it.is_given_up)
                && (needs_all || self.is_needed_by_its_peers(witness, at_work))
        })
    }

    /// Counts are passed on, so it is enough that another store has heard it since this one started.
    fn has_word_of(&self, witness: StoreId) -> bool {
        self.attendance.has_heard(witness)
            || self.attendance.reports().any(|(came, report)| {
                let since_start = *came - self.trials.began;
                report.silences.iter().any(|&(of, silence)| of == witness && silence < since_start)
            })
    }

    /// Whether it has a seat, and is not known to be written off.
    fn is_needed_by_its_peers(&self, store: StoreId, at_work: &Share) -> bool {
        let placements = self.map.placements(self.lane);
        let own =
            self.shares().chain([at_work]).map(|it| (it.slice, it.placement.revision, it.standing));
        let words = self.attendance.reports().flat_map(|(_, report)| &report.words);
        // In a handover the seat's number may still be the former holder's.
        let seats = self.map.seats_of(self.lane, store);
        let settled = seats.filter(|&(slice, seat)| placements[slice].former_in(seat).is_none());
        let mut latest = BTreeMap::from_iter(settled.map(|(slice, seat)| (slice, (seat, 0))));
        for (slice, revision, standing) in
            own.chain(words.map(|it| (it.slice, it.revision, it.standing)))
        {
            if let Some((seat, boot)) = latest.get_mut(&slice)
                && revision == placements[slice].revision
            {
                *boot = standing.boots[*seat].max(*boot);
            }
        }
        !latest.is_empty() && !latest.values().any(|(_, boot)| is_written_off(*boot))
    }

    /// Among few stores, all others. Among many, the holders of the slices that have the fewest of its partners,
    /// until each of its own slices has three outside it. With whole slices it hears who is written off.
    pub(super) fn choose_witnesses(&self) -> Vec<StoreId> {
        let (me, placements) = (self.config.me, self.map.placements(self.lane));
        let mut witnesses = BTreeSet::new();
        match self.map.members().count() {
            count if count <= COPIES => {}
            count if count <= FEW_STORES => witnesses.extend(self.map.members().map(|it| it.0)),
            _ => {
                let in_turn = placements.iter().cycle().skip(me.0.into()).take(placements.len());
                let mut farthest: Vec<&Placement> = in_turn.collect();
                farthest.sort_by_cached_key(|it| {
                    (
                        it.seat_of(me).is_some(),
                        it.holders().filter(|it| self.is_partner(*it)).count(),
                    )
                });
                for placement in farthest {
                    witnesses.extend(placement.holders());
                    let outside = |share: &Share| {
                        witnesses
                            .iter()
                            .filter(|it| share.placement.seat_of(**it).is_none())
                            .count()
                    };
                    if self.holders().all(|share| outside(share) >= COPIES) {
                        break;
                    }
                }
            }
        }
        witnesses.into_iter().filter(|store| *store != me).collect()
    }

    fn is_partner(&self, store: StoreId) -> bool {
        self.holders().any(|share| share.placement.seat_of(store).is_some())
    }
}
