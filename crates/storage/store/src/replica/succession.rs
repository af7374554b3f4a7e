//! Taking over a seat from another store. Healing, removal and rebalancing are all this one move.
//!
//! The successor first *copies ahead*, which proves nothing. Then the map gives it the seat, and the former
//! holder, once it hears of that, acknowledges no more. Now the successor must come to hold all that the seat
//! has acknowledged, and it answers no peer until it does. It has two ways, so any one other store may die meanwhile:
//!
//! - It **inherits** the former holder's boot, if that was serving when it lost the seat and has not restarted.
//!   It sweeps that store alone, and serves under the same number. To everyone else the boot has only moved to
//!   another machine. The map names the one run of the successor that may do this.
//! - It **boots** like a store with an empty disk, under a number of its new generation. That makes it the
//!   slice's one bad disk, so a peer's disk can't be taken on trust. Unless both peers are seen to serve, or one is known to
//!   hold all that the former holder acknowledged, it sweeps the former holder too.

use std::time::Duration;

use tidepool_base::{StoreId, mark, planted};
use tidepool_store_client::map::{Handover, Role, Version};
use tidepool_store_client::{COPIES, Seat};

use super::Replica;
use super::catch_up::{Stage, Step};
use super::share::Share;
use crate::peer::Word;
use crate::record::Doubts;

/// Slices are copied a few at a time, so that some are safe early.
const MAX_COPIES_AHEAD: usize = 2;
/// A sweep that took longer has left much behind, and is followed by another, up to so many.
const SHORT_SWEEP: Duration = Duration::from_secs(1);
const MAX_SWEEPS: u32 = 4;

#[derive(Default)]
pub(super) struct Succession {
    sweeps_ahead: u32,
    /// Drawn once it has copied ahead, and given up once it has served or chosen a boot.
    pub heir: Option<u64>,
    /// The same, but never given up.
    pub run: Option<u64>,
    /// While it served, for what it has lost.
    pub has_swept_former: bool,
    /// The last attempt was to inherit, so the next is to boot.
    has_tried_to_inherit: bool,
    is_known_to_peer: bool,
    /// By seat, as last heard.
    serving_peers: [bool; COPIES],
    is_former_covered: bool,
}

impl Succession {
    /// Returns whether the holder of that seat has begun or ceased to serve.
    pub fn hear(&mut self, seat: Seat, word: &Word, generation: Version) -> bool {
        self.is_known_to_peer = true;
        self.is_former_covered |= word.standing.covers == Some(generation);
        std::mem::replace(&mut self.serving_peers[seat], word.serves) != word.serves
    }
}

/// What the peers' answers in the sweeps of one boot have shown of their disks.
#[derive(Clone, Copy, Default)]
pub(super) struct Sources {
    has_lost_data: bool,
    /// By seat: whether every answer has said that it serves, and that it covers the former holder.
    serves: [Option<bool>; COPIES],
    covers: [Option<bool>; COPIES],
}

impl Share {
    /// Whether it has the seat, and has yet to catch up with the former holder.
    pub fn is_succeeding(&self) -> bool {
        self.predecessor().is_some()
    }

    /// Whether, as far as it is concerned, the seat's boot can be inherited.
    pub fn hands_over(&self) -> bool {
        match self.role {
            Role::Former => self.catch_up.stage == Stage::Serving,
            Role::Holder if self.catch_up.stage == Stage::Syncing => true,
            Role::Holder | Role::Successor => self.succession.heir.is_some(),
        }
    }

    pub fn predecessor(&self) -> Option<StoreId> {
        let former = self.placement.former_in(self.seat).filter(|_| self.is_new_in_seat());
        former.map(|former| former.store)
    }

    pub fn is_new_in_seat(&self) -> bool {
        let generation = self.tenure().generation;
        self.role == Role::Holder && generation > 0 && self.standing.generation != Some(generation)
    }

    /// Whether this process had the seat of `next` already, or was the one that copied ahead for it.
    pub fn leads_to(&self, next: &Share) -> bool {
        let is_heir =
            |it| matches!(it, Handover::Seated { heir, .. } if self.succession.heir == Some(heir));
        (self.role == Role::Holder && self.tenure() == next.tenure())
            || next.placement.handover.is_some_and(is_heir)
    }

    /// Whether the seat was given to this process, so that no earlier one has served in it.
    pub fn is_first_in_seat(&self) -> bool {
        let is_ours =
            |it| matches!(it, Handover::Seated { heir, .. } if self.succession.run == Some(heir));
        self.placement.handover.is_some_and(is_ours)
    }

    /// For a former holder that has restarted. Its disk may be the slice's bad one until this store serves.
    pub fn awaited_successor(&self) -> Option<StoreId> {
        let is_awaited = self.role == Role::Former && !self.succession.serving_peers[self.seat];
        is_awaited.then(|| self.tenure().store)
    }

    pub fn plan_copy_ahead(&mut self, replica: &Replica) -> Option<StoreId> {
        let is_copying = |it: &&Share| it.role == Role::Successor && it.catch_up.is_at_work();
        let is_due = self.succession.heir.is_none()
            && replica.shares().filter(is_copying).count() < MAX_COPIES_AHEAD;
        let present = self.placement.holders().filter(|it| replica.is_in_touch_with(*it));
        let present = Vec::from_iter(present.filter(|_| is_due));
        // Each successor has slices whose numbers are evenly apart, so the number alone would pick one source.
        let first = self.slice.count_ones() as usize;
        let last = present.iter().position(|it| Some(*it) == self.catch_up.last_swept);
        present.get(last.map_or(first, |last| last + 1).checked_rem(present.len())?).copied()
    }

    pub fn finish_copy_ahead(&mut self, replica: &mut Replica, taken: Duration) {
        self.succession.sweeps_ahead += 1;
        if taken <= SHORT_SWEEP || self.succession.sweeps_ahead >= MAX_SWEEPS {
            self.succession.heir = Some(replica.next_number());
            self.succession.run = self.succession.heir;
            replica.attendance.has_news = true;
        }
    }

    /// Whether it could take either way. Any one holder does for copying ahead, but a successor that was
    /// seated across a cut would leave the slice with two copies until that is mended.
    pub fn reaches_its_sources(&self, replica: &Replica) -> bool {
        let is_reached = |(seat, store): (Seat, StoreId)| {
            self.succession.serving_peers[seat] && replica.is_in_touch_with(store)
        };
        let may_inherit =
            is_reached((self.seat, self.tenure().store)) && self.peers().any(is_reached);
        may_inherit || self.peers().all(is_reached) || planted!(successor_seated_across_a_cut)
    }

    /// The steps of inheriting, if it is the turn of that way.
    pub fn plan_inheritance(&mut self, replica: &Replica) -> Option<[Step; 3]> {
        let has_tried = std::mem::take(&mut self.succession.has_tried_to_inherit);
        let former = self.testator(replica).filter(|_| !has_tried)?;
        self.succession.has_tried_to_inherit = true;
        Some([Step::Claim(former), Step::Sweep(former), Step::Serve])
    }

    /// The former holder, if this run may inherit from it.
    pub fn testator(&self, replica: &Replica) -> Option<StoreId> {
        let Some(Handover::Seated { heir, .. }) = self.placement.handover else { return None };
        let is_heir = self.succession.heir == Some(heir) && !planted!(seat_never_inherited);
        self.predecessor().filter(|former| is_heir && replica.is_in_touch_with(*former))
    }

    /// Whether the former holder's boot, as it says in `word`, can still be carried on.
    pub fn may_inherit(&mut self, word: &Word) -> bool {
        let latest = self.latest_boot(self.seat);
        self.succession.heir.take_if(|_| !word.serves || word.standing.boots[self.seat] < latest);
        self.succession.heir.is_some()
    }

    /// Until a peer knows of the handover, a former holder that forgets it could boot, and serve on.
    pub fn may_claim(&self) -> bool {
        self.succession.is_known_to_peer || planted!(heir_serves_unknown)
    }

    pub fn claim(&mut self, word: &Word) {
        mark!(seat_inherited);
        self.standing.boots[self.seat] = word.standing.boots[self.seat];
        self.catch_up.stage = Stage::Copying;
    }

    /// Whether the boot is likely to need the former holder. It then announces nothing before that has
    /// answered, so that its peers can still boot without this seat.
    pub fn expects_to_need_former(&self) -> bool {
        let Succession { serving_peers, is_former_covered, .. } = self.succession;
        !self.can_do_without_former(is_former_covered, |seat| serving_peers[seat])
    }

    pub fn do_both_peers_serve(&self) -> bool {
        self.peers().all(|(seat, _)| self.succession.serving_peers[seat])
    }

    pub fn has_serving_peer(&self) -> bool {
        self.peers().any(|(seat, _)| self.succession.serving_peers[seat])
    }

    /// It takes proof. A peer that has not answered may have the only other copy of something.
    fn can_do_without_former(&self, is_covered: bool, serves: impl Fn(Seat) -> bool) -> bool {
        is_covered
            || self.peers().all(|(seat, _)| serves(seat) || self.catch_up.spared == Some(seat))
            || planted!(successor_trusts_booting_peers)
    }

    /// For each answer in a sweep of a peer.
    pub fn judge_source(&mut self, peer: StoreId, word: &Word, has_lost_data: bool) {
        let Some(seat) = self.placement.seat_of(peer) else { return };
        let covers = word.standing.covers == Some(self.tenure().generation);
        let sources = &mut self.catch_up.sources;
        sources.serves[seat] = Some(word.serves && sources.serves[seat] != Some(false));
        sources.has_lost_data |= has_lost_data;
        sources.covers[seat] = Some(covers && sources.covers[seat] != Some(false));
    }

    /// Once the peers have been swept.
    pub fn needs_former(&self) -> bool {
        let Sources { serves, covers, .. } = self.catch_up.sources;
        let serves = |seat: Seat| serves[seat].unwrap_or(planted!(excused_boot_skips_former));
        let is_needed = !self.can_do_without_former(covers.contains(&Some(true)), serves);
        mark!(successor_needs_former_holder, is_needed);
        is_needed
    }

    /// Whether the former holder, as it says in `word`, and a peer may have lost the only copies of something.
    pub fn is_bereft_with_former(&self, word: &Word) -> bool {
        let generation = self.placement.former_in(self.seat).map(|former| former.generation);
        self.catch_up.sources.has_lost_data && word.standing.generation != generation
    }

    /// Whether it is known to lack something that its seat may have acknowledged.
    pub fn has_lost_data(&self, doubts: Doubts) -> bool {
        let generation = self.placement.former_in(self.seat).map(|former| former.generation);
        match self.role {
            Role::Holder => doubts.has_lost_data,
            Role::Former => {
                self.standing.generation != generation && !planted!(former_holder_hides_its_loss)
            }
            Role::Successor => false,
        }
    }

    /// Standing in ends when the seat boots again, but a former holder never will.
    pub fn note_cover(&mut self) {
        let is_handed_over = |seat: &Seat| self.placement.former_in(*seat).is_some();
        if let Some(seat) = self.standing.stands_in_for.filter(is_handed_over) {
            self.standing.covers = Some(self.placement.seats[seat].generation);
        }
    }
}
