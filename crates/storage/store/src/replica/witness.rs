//! Telling its count to stores that hold other slices, so that an old disk shows when none of its peers can tell.
//!
//! Every heartbeat carries the count. The holders of one slice are the replica's *witnesses*, and hear it far more
//! often. **A witness may only refuse a boot:** its count lags, so a disk that matches it may still be old. All
//! that it can do is to set *has lost data*.
//!
//! A boot beside a peer that is not whole waits until two witnesses have spoken. That costs nothing, since no
//! node can work without two stores of every slice.

use std::time::Duration;

use tidepool_base::{StoreId, planted};
use tidepool_store_client::COPIES;
use tidepool_store_client::protocol::Progress;

use super::Replica;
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

    /// `counts` are by store.
    pub(super) fn hear_counts(&mut self, sender: StoreId, counts: Vec<Progress>) {
        if planted!(witness_ignored) && !self.is_partner(sender) {
            return;
        }
        self.learn_progress((0..self.map.stores.len() as u16).map(StoreId).zip(counts));
        if self.map.stores.len() > COPIES {
            self.counts.save_soon(self.now);
        }
    }

    /// A store that has yet to say what it knows of this disk, unless enough have.
    pub(super) fn awaited_witness(&self) -> Option<StoreId> {
        let mut silent =
            self.counts.witnesses.iter().copied().filter(|it| !self.attendance.has_heard(*it));
        silent.next().filter(|_| silent.next().is_some() && !planted!(witness_not_awaited))
    }

    /// The holders of the slice that has the fewest of its partners.
    pub(super) fn choose_witnesses(&self) -> Vec<StoreId> {
        let (me, placements) = (self.config.me, self.map.placements(self.lane));
        if self.map.members().count() <= COPIES {
            return Vec::new();
        }
        let in_turn = placements.iter().cycle().skip(me.0.into()).take(placements.len());
        let farthest = in_turn.min_by_key(|it| {
            (it.seat_of(me).is_some(), it.holders().filter(|store| self.is_partner(*store)).count())
        });
        farthest.into_iter().flat_map(|it| it.holders()).filter(|store| *store != me).collect()
    }

    fn is_partner(&self, store: StoreId) -> bool {
        self.holders().any(|share| share.placement.seat_of(store).is_some())
    }
}
