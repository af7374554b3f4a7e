//! Writing off a dead peer, so that either of the other two can boot without it.
//!
//! Say that A is dead and B restarts. B can't trust its disk, and C may lack writes that A and B
//! acknowledged together, so B would wait for A. To prevent that, B and C act as soon as both miss A:
//!
//! 1. They raise A's boot number to an odd one, which no boot has. That voids A as a boot would:
//!    no acknowledgment of A's counts together with one that B or C gives from then on.
//! 2. Each sweeps the other. It then holds all that was acknowledged before step 1, and every later
//!    quorum includes it. So it *stands in* for A, and saves that fact.
//!
//! A returns by an ordinary boot, whose announcement to both ends this. So a wrong guess about A's
//! death costs A a catch-up, and nothing more. If one of the two has died meanwhile, see [`super::warrant`].

use tidepool_base::{StoreId, mark, planted};
use tidepool_store_client::Seat;
use tidepool_store_client::protocol::is_written_off;

use super::Replica;
use super::catch_up::{CatchUp, Stage, Step};
use super::share::Share;
use crate::peer::Word;
use crate::record::{Doubts, ShareStanding};

pub(super) fn boot_after(boot: u64) -> u64 {
    (boot | 1).saturating_add(1)
}

impl Replica {
    /// The stores that it stands in for, in every slice that it shares with them.
    pub(super) fn stood_in_for(&self) -> Vec<StoreId> {
        let absent = |it: &Share| Some(it.placement.seats.get(it.standing.stands_in_for?)?.store);
        let mut stores = Vec::from_iter(self.holders().filter_map(absent));
        stores.sort_unstable();
        stores.dedup();
        stores.retain(|&store| {
            self.holders()
                .all(|it| it.placement.seat_of(store).is_none() || absent(it) == Some(store))
        });
        stores
    }
}

impl Share {
    /// Whether a question to this peer would only hold up those to the other.
    pub fn is_absent(&self, replica: &Replica, store: StoreId) -> bool {
        match self.placement.seat_of(store) {
            Some(seat) => replica.refuses_calls(store) || self.missed_seat(replica) == Some(seat),
            None => !replica.is_in_touch_with(store),
        }
    }

    /// The peer that seems dead, if only one does.
    pub fn missed_seat(&self, replica: &Replica) -> Option<Seat> {
        let mut missed = self.peers().filter(|(_, peer)| replica.seems_dead(*peer));
        missed.next().filter(|_| missed.next().is_none()).map(|(seat, _)| seat)
    }

    /// Step 1, given whom a peer that serves has said that it misses.
    pub fn write_off(&mut self, replica: &mut Replica, theirs: Option<Seat>) {
        let agreed = theirs.filter(|seat| self.missed_seat(replica) == Some(*seat));
        if let Some(seat) = agreed.filter(|_| self.catch_up.stage == Stage::Serving) {
            let mut boots = self.standing.boots;
            boots[seat] |= 1;
            self.learn_boots(replica, boots);
        }
    }

    /// The seat that a sweep of `peer` would let this replica stand in for.
    pub fn written_off_beside(&self, peer: StoreId) -> Option<Seat> {
        let seat = self.placement.seat_of(peer)?;
        let mut others = self.peers().map(|(third, _)| third);
        others.find(|&third| third != seat && is_written_off(self.standing.boots[third]))
    }

    /// Step 2 is complete.
    pub fn stand_in_for(&mut self, replica: &mut Replica, seat: Seat) {
        if self.standing.stands_in_for.replace(seat) != Some(seat) {
            let (store, slice) = (self.placement.seats[seat].store, self.slice);
            tracing::info!(lane = %replica.lane, slice, %store, "holds all that a dead store acknowledged");
            self.note_cover();
            replica.save_standing();
        }
    }

    /// A peer may find out that it has lost data only after it has answered. It is then asked again.
    pub fn reconsider(
        &mut self,
        replica: &Replica,
        peer: (StoreId, Doubts),
        theirs: &ShareStanding,
    ) {
        let CatchUp { plan, spared, .. } = &self.catch_up;
        if spared.is_none()
            && matches!(plan.front(), Some(Step::Introduce(_)))
            && !plan.contains(&Step::Introduce(peer.0))
            && self.dispensable_beside(replica, peer, theirs).is_some()
            && !planted!(peer_asked_only_once)
        {
            self.catch_up.abandon_step();
            self.catch_up.plan.push_front(Step::Introduce(peer.0));
        }
    }

    /// For the answer to an announcement that has left out a seat. That may have returned beside the
    /// store whose word is not relied on, so the arbiters for such a return are asked next.
    pub fn plan_check_of_word(&mut self, replica: &Replica, peer: StoreId, word: &Word) {
        let (Some(spared), Some(seat)) = (self.catch_up.spared, self.placement.seat_of(peer))
        else {
            return;
        };
        let is_theirs = word.standing.stands_in_for == Some(spared)
            && word.standing.boots[spared] == self.standing.boots[spared];
        let panel = if is_theirs { word.panels[self.seat] } else { self.panels.named[seat] };
        mark!(word_checked_with_arbiters, panel.arbiters().next().is_some());
        // An arbiter that has got a seat since can't trust its own copy of the register.
        let absent = self.placement.seats[spared].store;
        let arbiters = panel.arbiters().map(|it| if it == replica.config.me { absent } else { it });
        let arbiters = arbiters.filter(|_| !planted!(word_needs_no_arbiter));
        self.plan_consultations(replica, 1, arbiters);
    }

    /// The seat that a boot can do without, judging by what the other peer has just said. This replica's
    /// own word is its disk's, and so counts only if the slice's one bad disk is known to be the other's.
    pub fn dispensable_beside(
        &self,
        replica: &Replica,
        (peer, doubts): (StoreId, Doubts),
        theirs: &ShareStanding,
    ) -> Option<Seat> {
        let seat = self.written_off_beside(peer)?;
        let is_covered = |it: &ShareStanding| {
            it.stands_in_for == Some(seat) && it.boots[seat] == self.standing.boots[seat]
        };
        let is_trusted = doubts.has_lost_data && !replica.doubts.has_lost_data;
        (is_covered(theirs) || (is_trusted && is_covered(&self.standing))).then_some(seat)
    }
}
