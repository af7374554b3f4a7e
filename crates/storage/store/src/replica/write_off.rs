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
//! death costs A a catch-up, and nothing more.

use std::time::Duration;

use tidepool_base::{Moment, StoreId, planted};
use tidepool_store_client::protocol::is_written_off;
use tidepool_store_client::{COPIES, Seat};

use super::Replica;
use super::catch_up::Stage;
use crate::peer::{Answer, Body};
use crate::record::Standing;

/// What a replica has noticed of its peers, by seat.
pub(super) struct Attendance {
    last_heard: [Moment; COPIES],
    refuses_calls: [bool; COPIES],
    pub has_heard_a_peer: bool,
    last_heartbeat: Moment,
}

impl Attendance {
    pub fn new(now: Moment) -> Attendance {
        Attendance {
            last_heard: [now; COPIES],
            refuses_calls: [false; COPIES],
            has_heard_a_peer: false,
            last_heartbeat: now,
        }
    }

    pub fn hear(&mut self, now: Moment, seat: Seat) {
        (self.last_heard[seat], self.refuses_calls[seat]) = (now, false);
        self.has_heard_a_peer = true;
    }
}

pub(super) fn boot_after(boot: u64) -> u64 {
    (boot | 1).saturating_add(1)
}

impl Replica {
    /// Reports how the last call to `store` went: whether its machine said that nothing listens.
    pub fn handle_call_outcome(&mut self, store: StoreId, is_refused: bool) {
        let Some(seat) = self.seat_of_peer(store) else { return };
        let was_refused = std::mem::replace(&mut self.attendance.refuses_calls[seat], is_refused);
        if is_refused && !was_refused {
            self.catch_up.compare_afresh();
        }
    }

    pub(super) fn seat_of_peer(&self, store: StoreId) -> Option<Seat> {
        let layout = self.config.layout;
        layout
            .peers_of(self.config.me)
            .find(|peer| *peer == store)
            .map(|_| layout.place_of(store).1)
    }

    /// Comparisons may be minutes apart, so they can't show who is alive.
    pub(super) fn send_heartbeats(&mut self, now: Moment) {
        let is_due = now - self.attendance.last_heartbeat >= self.heartbeat_interval();
        if is_due && self.catch_up.stage > Stage::Introducing && !planted!(no_store_heartbeats) {
            self.attendance.last_heartbeat = now;
            for peer in self.config.layout.peers_of(self.config.me) {
                self.send_to_peer(peer, 0, Body::Answer(Answer::Noted));
            }
        }
    }

    pub(super) fn heartbeat_interval(&self) -> Duration {
        self.config.silence_limit / 10
    }

    /// Whether a question to this peer would only hold up those to the other.
    pub(super) fn is_absent(&self, store: StoreId) -> bool {
        self.seat_of_peer(store).is_some_and(|seat| {
            self.attendance.refuses_calls[seat] || self.missed_seat() == Some(seat)
        })
    }

    /// The peer that seems dead, if only one does.
    pub(super) fn missed_seat(&self) -> Option<Seat> {
        let Attendance { last_heard, refuses_calls, .. } = &self.attendance;
        let mut missed = self.other_seats().filter(|&seat| {
            refuses_calls[seat] || self.now - last_heard[seat] >= self.config.silence_limit
        });
        missed.next().filter(|_| missed.next().is_none())
    }

    /// Step 1, given whom a peer that serves has said that it misses.
    pub(super) fn write_off(&mut self, now: Moment, theirs: Option<Seat>) {
        let agreed = self.missed_seat().filter(|seat| theirs == Some(*seat));
        if let Some(seat) = agreed.filter(|_| self.catch_up.stage == Stage::Serving) {
            let mut boots = self.standing.boots;
            boots[seat] |= 1;
            self.learn_boots(now, boots);
        }
    }

    /// The seat that a sweep of `peer` would let this replica stand in for.
    pub(super) fn written_off_beside(&self, peer: StoreId) -> Option<Seat> {
        let seat = self.seat_of_peer(peer)?;
        self.other_seats()
            .find(|&third| third != seat && is_written_off(self.standing.boots[third]))
    }

    /// Step 2 is complete.
    pub(super) fn stand_in_for(&mut self, seat: Seat) {
        if self.standing.stands_in_for.replace(seat) != Some(seat) {
            let store = self.store_in(seat);
            tracing::info!(lane = %self.lane, %store, "holds all that a dead store acknowledged");
            self.save_standing();
        }
    }

    /// The peer that a boot can do without, judging by what the other has just said. This replica's
    /// own word is its disk's, and so counts only if the group's one bad disk is known to be the other's.
    pub(super) fn dispensable_beside(&self, peer: &Standing) -> Option<StoreId> {
        let seat = self.written_off_beside(peer.store)?;
        let is_covered = |it: &Standing| {
            it.stands_in_for == Some(seat) && it.boots[seat] == self.standing.boots[seat]
        };
        let is_trusted = peer.has_lost_data && !self.standing.has_lost_data;
        (is_covered(peer) || (is_trusted && is_covered(&self.standing)))
            .then(|| self.store_in(seat))
    }

    pub(super) fn store_in(&self, seat: Seat) -> StoreId {
        self.config.layout.store_at(self.config.layout.place_of(self.config.me).0, seat)
    }

    fn other_seats(&self) -> impl Iterator<Item = Seat> {
        self.config.layout.seats().filter(|seat| *seat != self.seat)
    }
}
