//! Where the return of a written-off store is recorded, if one of its peers can't be told.
//!
//! Say that C is written off, and B dies. B's disk still says that B stands in for C. If C served again beside A alone,
//! and A's disk then went back, A would boot on that word, without what it had acknowledged with C. So:
//!
//! 1. While a seat is written off, each of the other two names a *panel* of one or two *arbiters*, from outside the slice.
//!    Its partner saves that, and tells it back.
//! 2. A store that returns beside A alone has its boot number saved by A's panel; see [`super::warrant`].
//! 3. Whoever relies on B's word first consults the panel that B has saved for A.
//!
//! **Invariant: if a seat has served since it was written off, a good disk that stands in for it names an arbiter that knows.**
//! B gives up a panel only for a later one from an A that serves, and that message has all the boot numbers that A knows.
//!
//! Each slice may have a bad disk at the same time. So a lone arbiter shares a slice with each of the three holders, and two
//! share one with each other. Every message carries all returns, so an arbiter that forgets one learns it again as it catches up.

use std::collections::BTreeSet;

use tidepool_base::{StoreId, planted};
use tidepool_store_client::map::{Placement, Role, StoreState};
use tidepool_store_client::protocol::{Boots, is_written_off};
use tidepool_store_client::{COPIES, Seat, Slice};

use super::Replica;
use super::catch_up::Stage;
use super::share::Share;
use crate::peer::{Body, Word};
use crate::record::{Panel, Record, Return};

/// A replica's copy.
#[derive(Default)]
pub(super) struct Register {
    pub returns: Vec<Return>,
    /// The journal has a record of it, which the next must replace.
    pub has_record: bool,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Panels {
    /// By the seat that has named each.
    pub named: [Panel; COPIES],
    /// By seat: the holder that has told this replica's panel back, and its boot number then.
    echoes: [Option<(StoreId, u64)>; COPIES],
}

impl Panel {
    pub(super) fn arbiters(self) -> impl Iterator<Item = StoreId> + Clone {
        self.arbiters.into_iter().flatten()
    }
}

impl Replica {
    pub(super) fn learn_returns(&mut self, heard: impl IntoIterator<Item = Return>) {
        let mut has_news = false;
        let place = |it: &Return| (it.slice_count, it.slice, it.seat);
        for heard in heard {
            let returns = &mut self.register.returns;
            match returns.binary_search_by_key(&place(&heard), place) {
                Ok(known) if returns[known].boot >= heard.boot => continue,
                Ok(known) => returns[known] = heard,
                Err(position) => returns.insert(position, heard),
            }
            has_news = true;
        }
        if has_news {
            self.save_standing();
            self.for_each_share(Share::heed_register);
        }
    }

    /// Those of the slice, and of any that it is a part of.
    fn registered_boots(&self, slice: Slice) -> Boots {
        let is_in = |it: &&Return| slice.checked_rem(it.slice_count) == Some(it.slice);
        let returns = self.register.returns.iter().filter(is_in);
        let boots_of = |seat| returns.clone().filter(move |it| it.seat == seat).map(|it| it.boot);
        std::array::from_fn(|seat| boots_of(seat).max().unwrap_or(0))
    }

    /// `None` until there is something to save.
    pub(super) fn register_record(&mut self) -> Option<Record> {
        let panels = self.shares().map(|share| (share.slice, share.panels.named));
        let panels = Vec::from_iter(panels.filter(|it| it.1 != [Panel::default(); COPIES]));
        let Register { returns, has_record } = &mut self.register;
        *has_record |= !panels.is_empty() || !returns.is_empty();
        has_record.then(|| Record::Register { returns: returns.clone(), panels })
    }

    /// As an arbiter. The question has brought the asker's returns, and the answer takes these along.
    pub(super) fn answer_consultation(&mut self, asker: StoreId, number: u64, slice: Slice) {
        let in_service = self.serving().flat_map(|share| {
            share.peers().filter(|(seat, _)| !is_written_off(share.standing.boots[*seat]))
        });
        let sources = Vec::from_iter(BTreeSet::from_iter(in_service.map(|(_, peer)| peer)));
        self.send_to_peer(asker, Body::Registered { number, slice, sources });
    }

    fn share_a_slice(&self, one: StoreId, other: StoreId) -> bool {
        let has_both = |it: &Placement| it.seat_of(one).and(it.seat_of(other)).is_some();
        self.map.placements(self.lane).iter().any(has_both)
    }
}

impl Share {
    pub fn heed_register(&mut self, replica: &mut Replica) {
        self.learn_boots(replica, replica.registered_boots(self.slice));
    }

    /// By seat, whether its holder has saved the panel that this replica names.
    pub fn panel_is_saved_by(&self) -> [bool; COPIES] {
        let has_saved =
            |seat: Seat| self.panels.echoes[seat].is_some_and(|it| self.is_run_of(seat, it));
        std::array::from_fn(has_saved)
    }

    /// Whether that store holds the seat, under that boot number.
    pub fn is_run_of(&self, seat: Seat, (store, boot): (StoreId, u64)) -> bool {
        self.placement.seat_of(store) == Some(seat) && self.standing.boots[seat] == boot
    }

    /// For a word of the holder of another seat.
    pub fn hear_panels(&mut self, replica: &mut Replica, seat: Seat, word: &Word) {
        let run = (self.placement.seats[seat].store, word.standing.boots[seat]);
        if seat == self.seat || !self.is_run_of(seat, run) {
            return;
        }
        let is_trusted = word.serves || planted!(booting_store_replaces_its_panel);
        if is_trusted && word.panels[seat].serial > self.panels.named[seat].serial {
            self.panels.named[seat] = word.panels[seat];
            replica.save_standing();
            replica.attendance.has_news = true;
        }
        let (own, told_back) = (self.panels.named[self.seat], word.panels[self.seat]);
        if told_back == own {
            self.panels.echoes[seat] = Some(run);
        } else if told_back.serial >= own.serial && self.role == Role::Holder {
            // It is of an earlier holder, or of a run that this disk has forgotten.
            self.name_panel(replica, told_back.serial, own.arbiters);
        }
    }

    /// A panel is of use only once the partner has saved it. So none is replaced while that is away.
    pub fn review_panel(&mut self, replica: &mut Replica) {
        if self.role != Role::Holder || self.catch_up.stage != Stage::Serving {
            return;
        }
        let own = self.panels.named[self.seat];
        let absent = self.peers().find(|(seat, _)| is_written_off(self.standing.boots[*seat]));
        let arbiters = match absent {
            _ if self.peers().any(|it| Some(it) != absent && !replica.is_in_touch_with(it.1)) => {
                return;
            }
            None if !self.do_both_peers_serve() => return,
            Some((absent, _)) => {
                let is_there = own.arbiters().all(|it| replica.is_in_touch_with(it));
                match is_there && self.is_sound(replica, own, absent) {
                    true => return,
                    false => self.choose_arbiters(replica, absent),
                }
            }
            None => [None; 2],
        };
        if arbiters != own.arbiters {
            self.name_panel(replica, own.serial, arbiters);
        }
    }

    fn name_panel(&mut self, replica: &mut Replica, after: u64, arbiters: [Option<StoreId>; 2]) {
        self.panels.named[self.seat] = Panel { serial: after.saturating_add(1), arbiters };
        self.panels.echoes = Default::default();
        replica.attendance.has_news = true;
    }

    fn choose_arbiters(&self, replica: &Replica, absent: Seat) -> [Option<StoreId>; 2] {
        let is_fit = |store: &StoreId| {
            self.placement.seat_of(*store).is_none() && replica.is_in_touch_with(*store)
        };
        let lone = replica.circle().iter().copied().filter(is_fit).map(|it| [Some(it), None]);
        let pairs = replica.map.placements(replica.lane).iter().filter_map(|placement| {
            let mut fit = placement.holders().filter(is_fit);
            Some([Some(fit.next()?), Some(fit.next()?)])
        });
        let is_sound =
            |&arbiters: &_| self.is_sound(replica, Panel { serial: 0, arbiters }, absent);
        lone.chain(pairs).find(is_sound).unwrap_or_default()
    }

    /// Whether a return of that seat would outlast a bad disk in each slice. An arbiter may have been given the seat since.
    pub fn is_sound(&self, replica: &Replica, panel: Panel, returning: Seat) -> bool {
        let is_outside = |store| {
            self.placement.seat_of(store).is_none_or(|seat| seat == returning)
                && replica.map.store(store).is_some_and(|it| it.state != StoreState::Removed)
        };
        panel.arbiters().all(is_outside)
            && match panel.arbiters {
                [Some(_), _] if planted!(any_store_is_an_arbiter) => true,
                [Some(lone), None] => {
                    self.placement.holders().all(|it| replica.share_a_slice(it, lone))
                }
                [Some(one), Some(other)] => replica.share_a_slice(one, other),
                [None, _] => false,
            }
    }
}
