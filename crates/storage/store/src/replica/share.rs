//! A replica's part in one slice, and how that follows the map.
//!
//! **Invariant: a replica has a share exactly where its map gives it a role, and hears another store about a
//! slice only if both have the same revision of its placement.** So the two agree on who holds each seat, and a
//! store that may have freed a slice answers no question about it.

use std::sync::Arc;

use tidepool_base::{StoreId, mark, planted};
use tidepool_store_client::map::{Placement, Role, Tenure};
use tidepool_store_client::protocol::{Boots, is_written_off};
use tidepool_store_client::{COPIES, Seat, Slice, StoreMap};

use super::Replica;
use super::catch_up::{CatchUp, Stage};
use super::register::Panels;
use super::succession::Succession;
use crate::contents::Holdings;
use crate::peer::Word;
use crate::record::{Doubts, Panel, ShareStanding};

pub(super) struct Share {
    pub slice: Slice,
    pub placement: Placement,
    pub role: Role,
    /// The one that it holds, will hold or has held.
    pub seat: Seat,
    pub standing: ShareStanding,
    pub panels: Panels,
    pub catch_up: CatchUp,
    pub succession: Succession,
}

impl Replica {
    pub(super) fn shares(&self) -> impl Iterator<Item = &Share> {
        self.shares.iter().filter_map(Option::as_deref)
    }

    pub(super) fn holders(&self) -> impl Iterator<Item = &Share> {
        self.shares().filter(|share| share.role == Role::Holder)
    }

    pub(super) fn serving(&self) -> impl Iterator<Item = &Share> {
        self.holders().filter(|share| share.catch_up.stage == Stage::Serving)
    }

    pub(super) fn with_share(&mut self, slice: Slice, work: impl FnOnce(&mut Share, &mut Replica)) {
        if let Some(mut share) = self.shares.get_mut(slice).and_then(Option::take) {
            work(&mut share, self);
            self.shares[slice] = Some(share);
        }
    }

    pub(super) fn for_each_share(&mut self, mut work: impl FnMut(&mut Share, &mut Replica)) {
        (0..self.shares.len()).for_each(|slice| self.with_share(slice, &mut work));
    }

    /// At a boot, from what the journal says.
    pub(super) fn restore_shares(
        &mut self,
        map: &Arc<StoreMap>,
        saved: &[(Slice, ShareStanding)],
        panels: &[(Slice, [Panel; COPIES])],
    ) {
        if self.replace_map(map).is_none() {
            return;
        }
        for &(slice, standing) in saved {
            self.with_share(slice, |share, _| share.standing = standing);
        }
        for &(slice, named) in panels {
            self.with_share(slice, |share, _| share.panels.named = named);
        }
        self.for_each_share(|share, replica| {
            share.heed(replica.doubts);
            share.boot(replica);
        });
    }

    /// Takes on a map, if it is newer.
    pub(super) fn follow_map(&mut self, map: &Arc<StoreMap>) {
        let Some(mut earlier) = self.replace_map(map) else { return };
        self.save_standing();
        let (count, is_split) = (earlier.len().max(1), earlier.len() != self.shares.len());
        let has_forgotten_seat = self.holders().any(|share| {
            let old = earlier.get(share.slice % count).and_then(Option::as_deref);
            !old.is_some_and(|old| old.leads_to(share))
        });
        self.for_each_share(|share, replica| {
            match earlier.get_mut(share.slice % count).and_then(Option::as_deref_mut) {
                Some(old) if !is_split && old.placement == share.placement => {
                    std::mem::swap(share, old)
                }
                Some(old) => share.carry_on_from(old, replica),
                None => share.boot(replica),
            }
        });
        if has_forgotten_seat {
            self.reopen_trial();
        }
        self.attendance.has_news = true;
    }

    /// Makes fresh shares for a newer map, and returns the earlier ones.
    fn replace_map(&mut self, map: &Arc<StoreMap>) -> Option<Vec<Option<Box<Share>>>> {
        self.map = map.succeeds(&self.map).then(|| map.clone())?;
        self.next_whole_maps.clear();
        let me = self.config.me;
        self.contents.hold(&mut self.journal, Holdings::of(me, self.lane, map));
        let share_in = |(slice, placement): (Slice, &Placement)| {
            let ((role, seat), placement) = (placement.role_of(me)?, placement.clone());
            let (standing, panels, catch_up, succession) = Default::default();
            Some(Box::new(Share {
                slice,
                placement,
                role,
                seat,
                standing,
                panels,
                catch_up,
                succession,
            }))
        };
        let shares = map.placements(self.lane).iter().enumerate().map(share_in).collect();
        let earlier = std::mem::replace(&mut self.shares, shares);
        self.counts.witnesses = self.choose_witnesses();
        self.draw_circle();
        Some(earlier)
    }

    /// From here on it is as if the replica had booted from a damaged disk.
    pub(super) fn note_damage(&mut self) {
        self.doubt(Doubts::LOST_DATA);
    }

    pub(super) fn doubt(&mut self, doubts: Doubts) {
        self.doubts.add(doubts);
        self.doubt_start(doubts);
        self.save_standing();
        self.for_each_share(|share, replica| {
            share.heed(replica.doubts);
            share.boot(replica);
        });
    }

    /// Does what concerns all shares, after some have been at work.
    ///
    /// A disk with doubts serves all of its slices at once, or none. If it served some, its count would rise,
    /// and the real directory would pass for an old one should that come back.
    pub(super) fn review_doubts(&mut self) {
        if std::mem::take(&mut self.has_found_damage) {
            self.note_damage();
        }
        let is_informed = self.attendance.has_heard_anyone() || self.holders().next().is_some();
        if self.doubts.any()
            && is_informed
            && self.holders().all(|it| it.has_copied_all(self.doubts))
        {
            self.doubts = Doubts::default();
            self.trials.forget_shared_losses();
            self.source_trials.forget_shared_losses();
            self.trials.current.start.is_on_trial = false;
            self.save_standing();
            self.for_each_share(Share::advance);
        }
        if is_informed && self.holders().all(|share| share.catch_up.stage >= Stage::Syncing) {
            self.trials.current.start.is_on_trial = false;
        }
    }
}

impl Share {
    pub fn tenure(&self) -> Tenure {
        self.placement.seats[self.seat]
    }

    /// The highest number that it has heard of. Its own disk may lack that of its own seat.
    pub fn latest_boot(&self, seat: Seat) -> u64 {
        let rumoured = if seat == self.seat { self.catch_up.rumoured_boot } else { 0 };
        self.standing.boots[seat].max(rumoured)
    }

    /// The other seats, with their holders.
    pub fn peers(&self) -> impl Iterator<Item = (Seat, StoreId)> + Clone {
        self.placement.holders().enumerate().filter(|(seat, _)| *seat != self.seat)
    }

    /// The store that has just lost one of the slice's seats, and still has its copy.
    pub fn former(&self) -> Option<StoreId> {
        (0..self.placement.seats.len()).find_map(|it| Some(self.placement.former_in(it)?.store))
    }

    pub fn word(&self, replica: &Replica) -> Word {
        let serves = self.catch_up.stage == Stage::Serving;
        Word {
            slice: self.slice,
            revision: self.placement.revision,
            standing: self.standing,
            serves,
            is_whole: serves && !replica.contents.has_losses_in(self.slice),
            has_swept_former: serves && self.succession.has_swept_former,
            misses: self.missed_seat(replica),
            heir: self.succession.heir.filter(|_| self.reaches_its_sources(replica)),
            panels: self.panels.named,
            panel_is_saved_by: self.panel_is_saved_by(),
        }
    }

    /// Takes on what another store knows of the slice.
    pub fn hear(&mut self, replica: &mut Replica, peer: StoreId, word: &Word) {
        let before = self.standing.sound_boots;
        for (seat, heard) in word.standing.sound_boots.into_iter().enumerate() {
            let known = match seat == self.seat {
                true => &mut self.catch_up.rumoured_sound_boot,
                false => &mut self.standing.sound_boots[seat],
            };
            *known = heard.max(*known);
        }
        if self.standing.sound_boots != before {
            replica.save_standing();
        }
        self.learn_boots(replica, word.standing.boots);
        let Some(seat) = self.placement.seat_of(peer) else { return };
        let has_news = self.succession.hear(seat, word, self.tenure().generation);
        replica.attendance.has_news |= has_news && self.role == Role::Successor;
        self.hear_panels(replica, seat, word);
        if self.role == Role::Holder {
            self.hear_warrant(seat, word);
            self.catch_up.has_unwell_peer |= !word.is_whole;
            // One that wakes from a pause takes itself for whole until it hears that it is written off.
            let is_current = self.is_run_of(seat, (peer, word.standing.boots[seat]));
            self.write_off(replica, word.misses.filter(|_| word.is_whole && is_current));
        }
    }

    pub fn learn_boots(&mut self, replica: &mut Replica, boots: Boots) {
        let mut must_boot = false;
        for (seat, (known, heard)) in self.standing.boots.iter_mut().zip(boots).enumerate() {
            if seat != self.seat && heard > *known {
                *known = heard;
                replica.save_standing();
                self.standing.stands_in_for.take_if(|absent| *absent == seat);
                self.catch_up.would_stand_in_for = None;
                // The peer that this boot does without has returned, and may not have heard of it.
                must_boot |= self.catch_up.spared == Some(seat);
                if is_written_off(heard) {
                    self.catch_up.compare_afresh();
                }
            }
        }
        // The announcement of a boot that this disk has forgotten can arrive late, and void this one.
        self.catch_up.rumoured_boot = self.catch_up.rumoured_boot.max(boots[self.seat]);
        must_boot |= self.catch_up.stage > Stage::Introducing
            && boots[self.seat] > self.standing.boots[self.seat];
        if must_boot {
            self.boot(replica);
        }
    }

    /// Takes over from the share that an earlier map gave it in this slice, or in the one that this is a half of.
    fn carry_on_from(&mut self, old: &Share, replica: &mut Replica) {
        let tenure_of = |share: &Share| match share.role {
            Role::Holder => Some((share.seat, share.tenure())),
            Role::Former => Some((share.seat, share.placement.former_in(share.seat)?)),
            Role::Successor => None,
        };
        mark!(
            slice_split_in_a_handover,
            old.slice != self.slice && old.placement.handover.is_some()
        );
        (self.standing, self.panels) = (old.standing, old.panels);
        (self.succession.heir, self.succession.run) = (old.succession.heir, old.succession.run);
        if tenure_of(self).is_none() || tenure_of(self) != tenure_of(old) {
            (self.standing.stands_in_for, self.standing.covers) = (None, None);
            return self.boot(replica);
        }
        self.catch_up = old.catch_up.without_work();
        match (self.role, self.catch_up.stage) {
            (Role::Holder, Stage::Syncing | Stage::Serving) => self.note_cover(),
            (Role::Former, Stage::Serving) => {}
            (Role::Former, _) if planted!(booting_holder_bequeaths) => {
                self.catch_up.stage = Stage::Serving
            }
            // What it has copied from a seat's former holder no longer counts.
            _ => {
                mark!(boot_meets_a_handover);
                self.heed(replica.doubts);
                self.boot(replica);
            }
        }
    }

    /// Takes back what a disk with these doubts can't vouch for. A former holder will not catch up again.
    pub fn heed(&mut self, doubts: Doubts) {
        if doubts.has_lost_data {
            (self.standing.stands_in_for, self.standing.covers) = (None, None);
        }
        if doubts.any() && self.role == Role::Former {
            self.standing.generation = None;
        }
    }
}
