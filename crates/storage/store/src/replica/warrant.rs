//! A written-off store catches up from one peer, because the other is gone.
//!
//! A peer that serves, and stands in for this seat, holds all that the seat has ever acknowledged. Its word is a *warrant*. That
//! is *proved* once the boot has found no later number for the seat, and holds until either of the two boots again or this one serves.
//!
//! **Invariant: a boot leaves out a peer on a warrant only if that peer's own word for this seat can no longer be used.** Either
//! the peer had noted the boot before it went, which needs no fourth store, or arbiters do so in its place ([`super::register`]).
//! The sweep comes after that, so the warrant's giver was still serving then, and any later boot of it finds the return.

use tidepool_base::{StoreId, mark, planted};
use tidepool_store_client::map::Role;
use tidepool_store_client::{COPIES, Seat};

use super::Replica;
use super::catch_up::{Stage, Step};
use super::share::Share;
use super::waiver::Waiver;
use crate::peer::Word;
use crate::record::{Panel, Return};

/// They outlast a boot in place.
#[derive(Clone, Copy, Default)]
pub(super) struct Warrants {
    by_seat: [Option<Warrant>; COPIES],
    /// The boot number that both peers have noted, or else one and its arbiters.
    announced: Option<u64>,
}

#[derive(Clone, Copy)]
struct Warrant {
    /// Its giver, and that one's boot number.
    run: (StoreId, u64),
    write_off: u64,
    is_proved: bool,
    /// As the giver last told them.
    panels: [Panel; COPIES],
    panel_is_saved_by: [bool; COPIES],
}

/// The peers of a boot that goes by a warrant.
#[derive(Clone, Copy)]
pub(super) struct Detour {
    giver: Seat,
    pub left_out: Seat,
    /// The first arbiter to have saved the return, and its process.
    first_arbiter: Option<(StoreId, u64)>,
}

impl Share {
    /// For a word of the holder of another seat.
    pub fn hear_warrant(&mut self, seat: Seat, word: &Word) {
        let Word { standing, panels, panel_is_saved_by, .. } = *word;
        let run = (self.placement.seats[seat].store, standing.boots[seat]);
        let known = self.warrant_of(seat);
        let is_given = self.catch_up.stage == Stage::Introducing
            && standing.stands_in_for == Some(self.seat)
            && standing.boots[self.seat] == self.latest_boot(self.seat);
        if self.is_run_of(seat, run) {
            let (write_off, is_proved) = (standing.boots[self.seat], false);
            let given = Warrant { run, write_off, is_proved, panels, panel_is_saved_by };
            let known = known.map(|it| Warrant { panels, panel_is_saved_by, ..it });
            self.catch_up.warrants.by_seat[seat] =
                known.or(is_given.then_some(given)).filter(|_| word.is_whole);
        }
    }

    fn warrant_of(&self, seat: Seat) -> Option<Warrant> {
        self.catch_up.warrants.by_seat[seat].filter(|it| {
            let is_latest = it.write_off == self.latest_boot(self.seat);
            self.is_run_of(seat, it.run) && (it.is_proved || is_latest)
        })
    }

    /// Takes a detour if a peer is missed, and gives it up if that is back in time, or the warrant fails.
    pub fn review_detour(&mut self, replica: &mut Replica) {
        if self.role != Role::Holder || self.catch_up.stage >= Stage::Syncing {
            return;
        }
        let is_missed = |seat: Seat| replica.is_missed(self.placement.seats[seat].store);
        let is_open = |it: &Detour| is_missed(it.left_out) && self.can_take(replica, *it);
        match self.catch_up.detour {
            Some(taken) if self.catch_up.stage == Stage::Copying => {
                if self.warrant_of(taken.giver).is_none() {
                    self.boot(replica);
                }
            }
            Some(taken) if !is_open(&taken) => self.boot(replica),
            Some(_) => {}
            None => {
                let detour = self.peers().find_map(|(left_out, peer)| {
                    let (giver, _) = self.peers().find(|it| it.0 != left_out)?;
                    let is_awaited = self.catch_up.plan.contains(&Step::Sweep(peer));
                    Some(Detour { giver, left_out, first_arbiter: None })
                        .filter(|it| is_awaited && is_open(it))
                });
                if detour.is_some() && self.hears_both_peers() {
                    self.boot_by(replica, detour);
                }
            }
        }
    }

    /// Whether nothing else has let this boot do without one.
    fn hears_both_peers(&self) -> bool {
        self.catch_up.spared.is_none() && self.catch_up.waiver == Waiver::default()
    }

    fn can_take(&self, replica: &Replica, Detour { giver, left_out, .. }: Detour) -> bool {
        self.warrant_of(giver).is_some_and(|warrant| {
            // An arbiter that has been given the seat can't ask itself whether it has served there.
            let is_own_arbiter =
                warrant.panels[left_out].arbiters().any(|it| it == replica.config.me);
            let can_prove = warrant.is_proved || !is_own_arbiter || self.is_first_in_seat();
            let has_panel = warrant.panel_is_saved_by[left_out]
                && self.is_sound(replica, warrant.panels[giver], self.seat);
            can_prove && (self.is_announced() || has_panel)
        })
    }

    fn is_announced(&self) -> bool {
        self.catch_up.warrants.announced == Some(self.latest_boot(self.seat))
    }

    /// Whether the boot may go on with this answer.
    pub fn is_warranted(&self) -> bool {
        self.catch_up.detour.is_none_or(|it| self.warrant_of(it.giver).is_some())
    }

    /// An earlier process may have returned beside the other peer, unknown to the giver and to this disk.
    pub fn plan_proof(&mut self, replica: &Replica, introduced: StoreId) {
        let Some(Detour { giver, left_out, .. }) = self.catch_up.detour else { return };
        let warrant = self.warrant_of(giver).filter(|it| it.run.0 == introduced && !it.is_proved);
        if let Some(warrant) = warrant.filter(|_| !planted!(warrant_never_proved)) {
            let plan = &self.catch_up.plan;
            let position =
                plan.iter().position(|it| *it == Step::ChooseBoot).expect("it comes later");
            self.plan_consultations(replica, position, warrant.panels[left_out].arbiters());
        }
    }

    /// Whether an earlier try of this process has chosen a number that is still good. A new one would have to be announced anew.
    pub fn keeps_its_boot(&self) -> bool {
        let is_proved = |it: Detour| self.warrant_of(it.giver).is_some_and(|it| it.is_proved);
        self.catch_up.detour.is_some_and(is_proved)
            && self.standing.boots[self.seat] == self.latest_boot(self.seat)
    }

    /// Just before the boot takes its number.
    pub fn prove_warrants(&mut self) {
        self.catch_up.warrants.by_seat = std::array::from_fn(|seat| {
            let warrant = self.warrant_of(seat).filter(|_| self.hears_both_peers())?;
            Some(Warrant { is_proved: true, ..warrant })
        });
    }

    /// Once it has its number. From here on every message carries the return, and the first goes to the giver.
    pub fn enter_return(&self, replica: &mut Replica) {
        if self.catch_up.detour.is_some() && !self.is_announced() {
            let (slice_count, boot) = (replica.shares.len(), self.standing.boots[self.seat]);
            replica.learn_returns([Return {
                slice_count,
                slice: self.slice,
                seat: self.seat,
                boot,
            }]);
        }
    }

    /// For the giver's answer to the announcement. Any later panel of its comes with this boot's number. Returns false if this one won't do.
    pub fn plan_registration(&mut self, replica: &Replica, word: &Word) -> bool {
        let Some(detour) = self.catch_up.detour.filter(|_| !self.is_announced()) else {
            return true;
        };
        if !self.can_take(replica, detour) {
            return false;
        }
        // The first of two is asked again, to show that both had it at one moment.
        let [first, second] = word.panels[detour.giver].arbiters;
        let arbiters = [first, second, second.and(first)].into_iter().flatten();
        self.plan_consultations(replica, 1, arbiters);
        true
    }

    pub fn plan_consultations(
        &mut self,
        replica: &Replica,
        position: usize,
        arbiters: impl Iterator<Item = StoreId>,
    ) {
        let is_skipped = self.catch_up.detour.is_some() && planted!(return_not_registered);
        let others = arbiters.filter(|it| *it != replica.config.me && !is_skipped);
        for (offset, arbiter) in others.enumerate() {
            self.catch_up.plan.insert(position + offset, Step::Consult(arbiter));
        }
    }

    /// `sources` are those that the arbiter would have to hear if it lost its disk.
    pub fn hear_arbiter(
        &mut self,
        replica: &mut Replica,
        (arbiter, number): (StoreId, u64),
        sources: &[StoreId],
    ) {
        if !self.catch_up.questions.awaits(arbiter, number) {
            return;
        }
        if let Some(detour) =
            self.catch_up.detour.filter(|_| self.catch_up.stage == Stage::Announcing)
        {
            let Some(warrant) = self.warrant_of(detour.giver) else { return self.boot(replica) };
            let mut keepers = warrant.panels[detour.giver].arbiters().chain([warrant.run.0]);
            let process = (arbiter, replica.attendance.of(replica.now, arbiter).start.process);
            let first = detour.first_arbiter.unwrap_or(process);
            if first.0 == arbiter && first != process {
                return self.boot(replica);
            } else if !keepers.any(|it| sources.contains(&it)) {
                return;
            }
            self.catch_up.detour = Some(Detour { first_arbiter: Some(first), ..detour });
        }
        self.finish_step(replica.now);
        self.heed_register(replica);
        self.advance(replica);
    }

    /// As the first sweep of a boot begins.
    pub fn note_announced(&mut self) {
        let is_detour = self.catch_up.detour.is_some();
        mark!(return_recorded_by_arbiters, is_detour && !self.is_announced());
        mark!(peer_lost_amid_a_return, is_detour && self.is_announced());
        self.catch_up.warrants.announced =
            self.hears_both_peers().then_some(self.standing.boots[self.seat]);
    }
}
