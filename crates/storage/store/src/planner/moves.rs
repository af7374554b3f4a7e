//! Which seats of one lane change hands, and when each handover takes its next step.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidepool_base::{StoreId, mark, planted};
use tidepool_store_client::map::{Cause, Handover, Placement, StoreState, Tenure};
use tidepool_store_client::{COPIES, Lane, Seat, Slice, StoreMap};

use super::candidates::Candidates;
use super::{Survey, neighbours, trios};
use crate::peer::Word;

/// What a successor must keep free: for a move that restores a copy or parts two, and for any other.
pub(super) const PERCENTS_FREE: [u64; 2] = [15, 30];

/// Three stores need no more than one, since each holds everything.
pub(super) fn least_slices(lane: Lane, stores: usize) -> usize {
    match lane {
        _ if stores <= COPIES => 1,
        Lane::Log => 2 * stores,
        Lane::Page => 4 * stores,
    }
}

pub(super) fn plan(map: &mut StoreMap, lane: Lane, survey: &Survey) {
    let (version, wanted) = (map.version, least_slices(lane, map.members().count()));
    let mut draft = Draft::of(map, lane, survey);
    // Not for each store that is added.
    if draft.slices.len() * 4 < wanted * 3 {
        draft.slices.extend_from_within(..);
        draft.slices.iter_mut().for_each(|placement| placement.revision = version);
    } else {
        (0..draft.slices.len()).for_each(|slice| draft.advance(slice));
        (0..draft.slices.len()).for_each(|slice| draft.vacate(slice));
        draft.shed();
        draft.balance();
    }
    map.slices[lane as usize] = draft.slices;
}

/// Whether other stores could take all the seats of one that is leaving. If it is well, copies that are in three zones must stay so.
pub(super) fn has_room_without(
    map: &StoreMap,
    lane: Lane,
    survey: &Survey,
    store: StoreId,
) -> bool {
    let mut draft = Draft::of(map, lane, survey);
    let is_in_a_zone = map.store(store).is_some_and(|it| it.zone.is_some());
    map.seats_of(lane, store).all(|(slice, seat)| {
        let is_spread = |it: &Placement| {
            future_holders(it).all(|holder| neighbours(map, holder, future_holders(it)) <= 1)
        };
        draft.set(slice, None);
        let must_stay_spread =
            is_in_a_zone && survey.is_well(store) && is_spread(&draft.slices[slice]);
        draft.hand_to_best(slice, seat, Cause::Removal)
            && (!must_stay_spread || is_spread(&draft.slices[slice]))
    })
}

struct Draft<'a> {
    map: &'a StoreMap,
    lane: Lane,
    survey: &'a Survey,
    slices: Vec<Placement>,
    candidates: Candidates,
    /// By store, what it has yet to get.
    incoming_bytes: Vec<u64>,
}

/// By seat, once the handover is done.
fn future_holders(placement: &Placement) -> impl Iterator<Item = StoreId> + Clone {
    placement.holders().enumerate().map(|(seat, holder)| match placement.handover {
        Some(Handover::Copying { seat: its, successor, .. }) if its == seat => successor,
        _ => holder,
    })
}

fn others(placement: &Placement, seat: Seat) -> impl Iterator<Item = StoreId> + Clone {
    placement.holders().enumerate().filter_map(move |(its, holder)| (its != seat).then_some(holder))
}

impl<'a> Draft<'a> {
    fn of(map: &'a StoreMap, lane: Lane, survey: &'a Survey) -> Draft<'a> {
        let (slices, stores) = (map.placements(lane).to_vec(), map.stores.len());
        let is_member = |store| map.store(store).is_some_and(|it| it.state == StoreState::Member);
        let candidates = Candidates::new(map, |store| is_member(store) && survey.is_well(store));
        let mut draft =
            Draft { map, lane, survey, slices, candidates, incoming_bytes: vec![0; stores] };
        (0..draft.slices.len()).for_each(|slice| draft.count(slice, 1));
        draft
    }

    fn count(&mut self, slice: Slice, sign: i8) {
        for store in future_holders(&self.slices[slice]) {
            self.candidates.add_seats(store, sign.into());
        }
        if let Some(Handover::Copying { successor, .. }) = self.slices[slice].handover {
            let bytes = i64::from(sign) * self.size_of(slice) as i64;
            let incoming = &mut self.incoming_bytes[usize::from(successor.0)];
            *incoming = incoming.saturating_add_signed(bytes);
        }
    }

    fn set(&mut self, slice: Slice, handover: Option<Handover>) {
        self.change(slice, |placement| placement.handover = handover);
    }

    fn change(&mut self, slice: Slice, change: impl FnOnce(&mut Placement)) {
        self.count(slice, -1);
        change(&mut self.slices[slice]);
        self.slices[slice].revision = self.map.version;
        self.count(slice, 1);
    }

    /// Takes a handover to its next step, or calls it off.
    fn advance(&mut self, slice: Slice) {
        let (placement, survey) = (&self.slices[slice], self.survey);
        let says = |store, what: &dyn Fn(&Word) -> bool| {
            survey.word(store, slice, placement).is_some_and(what)
        };
        match placement.handover {
            None => {}
            Some(Handover::Copying { seat, successor, cause }) => {
                let former = placement.seats[seat];
                let has_returned = cause == Cause::Silence && says(former.store, &|it| it.serves);
                let is_unfit = survey.is_dead(successor)
                    || self.is_leaving(successor)
                    || self.is_scarce(successor);
                let is_in_the_way = !survey.is_dead(former.store)
                    && others(placement, seat).any(|it| survey.is_dead(it));
                // Until the successor serves, every write needs both of the others.
                let can_carry = |store| says(store, &|it| it.serves) && !self.is_full(store);
                let are_others_ready = others(placement, seat).all(|store| {
                    can_carry(store) || (!can_carry(former.store) && says(store, &|it| it.serves))
                });
                let full = placement.holders().position(|store| self.is_full(store));
                if has_returned || is_unfit || is_in_the_way {
                    mark!(healing_called_off, has_returned);
                    self.set(slice, None);
                } else if let Some(full) = full.filter(|_| can_carry(former.store)) {
                    self.make_way_for(slice, full, cause);
                } else if let Some(heir) =
                    survey.word(successor, slice, placement).and_then(|it| it.heir)
                    && are_others_ready
                {
                    let tenure = Tenure { store: successor, generation: self.map.version };
                    self.change(slice, |placement| {
                        placement.seats[seat] = tenure;
                        placement.handover = Some(Handover::Seated { seat, former, heir });
                    });
                }
            }
            Some(Handover::Seated { seat, .. }) => {
                let holder = placement.seats[seat].store;
                let stands_in = |it: &Word| it.is_whole && it.standing.stands_in_for == Some(seat);
                if says(holder, &|it| it.is_whole || it.has_swept_former)
                    || (survey.is_dead(holder)
                        && others(placement, seat).all(|it| says(it, &stands_in)))
                    || planted!(former_holder_freed_early)
                {
                    self.set(slice, None);
                }
            }
        }
    }

    /// For a move that waits for the holder of a `full` seat, which can't shed that seat meanwhile.
    fn make_way_for(&mut self, slice: Slice, full: Seat, cause: Cause) {
        let waiting = self.slices[slice].clone();
        self.set(slice, None);
        if cause != Cause::Balance && !self.hand_to_best(slice, full, cause) {
            self.set(slice, waiting.handover);
            self.slices[slice].revision = waiting.revision;
        }
    }

    /// Finds a successor for a holder that is dead, has no space to catch up, or is leaving.
    fn vacate(&mut self, slice: Slice) {
        let placement = &self.slices[slice];
        let dead = placement.holders().position(|store| self.survey.is_dead(store));
        let is_stuck = |store| {
            self.is_full(store)
                && self.survey.word(store, slice, placement).is_some_and(|it| !it.serves)
        };
        let dead = dead.or_else(|| placement.holders().position(is_stuck));
        let leaving = || placement.holders().position(|store| self.is_leaving(store));
        let wanted =
            dead.map(|it| (it, Cause::Silence)).or_else(|| Some((leaving()?, Cause::Removal)));
        if let Some((seat, cause)) = wanted.filter(|_| placement.handover.is_none()) {
            self.hand_to_best(slice, seat, cause);
        }
    }

    /// A store that is nearly full gives up one seat at a time.
    fn shed(&mut self) {
        for (store, _) in self.map.members() {
            let is_giving = |placement: &Placement| match placement.handover {
                Some(Handover::Copying { seat, .. }) => placement.seats[seat].store == store,
                Some(Handover::Seated { former, .. }) => former.store == store,
                None => false,
            };
            if self.is_scarce(store) && !self.slices.iter().any(is_giving) {
                (0..self.slices.len()).any(|slice| {
                    let seat = self.slices[slice].seat_of(store).filter(|_| self.is_at_rest(slice));
                    seat.is_some_and(|seat| self.hand_to_best(slice, seat, Cause::Space))
                });
            }
        }
    }

    /// Parts copies that share a zone, and evens out the stores' seats.
    fn balance(&mut self) {
        let is_calm = |store| self.survey.is_calm(store);
        let members = || self.map.members().map(|(store, _)| store);
        let is_healing = |it: &Placement| {
            matches!(it.handover, Some(Handover::Copying { cause: Cause::Silence, .. }))
        };
        if self.slices.iter().any(is_healing) || self.survey.unsettled(self.map).is_some() {
            return;
        }
        match trios(self.map).filter(|_| members().all(|it| is_calm(it) && !self.is_scarce(it))) {
            Some(trios) => self.gather_in(&trios),
            None => (0..self.slices.len()).for_each(|slice| self.even_out(slice)),
        }
    }

    fn even_out(&mut self, slice: Slice) {
        let gain_in = |seat: Seat| {
            let (crowding, seats) = self.burden(slice, seat, self.slices[slice].seats[seat].store);
            if (crowding, seats) <= (0, self.candidates.fewest_seats()? + 1) {
                return None;
            }
            let successor = self.best_successor(slice, seat, Cause::Balance)?;
            let (crowding_there, seats_there) = self.burden(slice, seat, successor);
            ((crowding, seats) > (crowding_there, seats_there + 1))
                .then(|| (crowding - crowding_there, seats, Reverse(seats_there), seat, successor))
        };
        let can_end =
            self.is_at_rest(slice) && !self.slices[slice].holders().any(|it| self.is_full(it));
        let seats = (0..self.slices[slice].seats.len()).filter(|_| can_end);
        if let Some((.., seat, successor)) = seats.filter_map(gain_in).max() {
            self.set(slice, Some(Handover::Copying { seat, successor, cause: Cause::Balance }));
        }
    }

    /// Gives each trio an equal number of slices, those first of which it has the most copies already.
    fn gather_in(&mut self, trios: &[[StoreId; COPIES]]) {
        let mut copies = BTreeMap::<(Slice, usize), usize>::new();
        for (slice, placement) in self.slices.iter().enumerate() {
            for holder in future_holders(placement) {
                let trio = trios.partition_point(|it| it[COPIES - 1] < holder);
                *copies.entry((slice, trio)).or_default() += 1;
            }
        }
        let mut pairs = Vec::from_iter(copies.keys().copied());
        pairs.sort_by_key(|pair| Reverse(copies[pair]));
        // Then each slice that is left goes to the first trio with room.
        let wishes = pairs.into_iter().map(|(slice, trio)| (slice, trio..trio + 1));
        let wishes = wishes.chain((0..self.slices.len()).map(|slice| (slice, 0..trios.len())));
        let (share, mut left_over) =
            (self.slices.len() / trios.len(), self.slices.len() % trios.len());
        let (mut taken, mut is_placed) = (vec![0; trios.len()], vec![false; self.slices.len()]);
        for (slice, mut wished) in wishes {
            let has_room = |trio: &usize| taken[*trio] < share + usize::from(left_over > 0);
            let Some(trio) = (!is_placed[slice]).then(|| wished.find(has_room)).flatten() else {
                continue;
            };
            left_over -= usize::from(taken[trio] == share);
            (is_placed[slice], taken[trio]) = (true, taken[trio] + 1);
            let placement = &self.slices[slice];
            // Each slice starts with another of the three, so that all copy at once.
            let mut in_turn = trios[trio].into_iter().cycle().skip(taken[trio]).take(COPIES);
            let stranger = placement.holders().position(|it| !trios[trio].contains(&it));
            if let Some(seat) = stranger
                && let Some(successor) = in_turn.find(|it| placement.seat_of(*it).is_none())
                && self.is_at_rest(slice)
                && self.can_take((slice, seat), successor, Cause::Balance)
            {
                self.set(slice, Some(Handover::Copying { seat, successor, cause: Cause::Balance }));
            }
        }
    }

    /// Returns whether any store can take the seat.
    fn hand_to_best(&mut self, slice: Slice, seat: Seat, cause: Cause) -> bool {
        let crowding = |store| self.burden(slice, seat, store).0;
        // A full disk is no reason to put two copies into one zone, as a missing copy is.
        let is_worth_it = |it: &StoreId| {
            cause != Cause::Space || crowding(*it) <= crowding(self.slices[slice].seats[seat].store)
        };
        let Some(successor) = self.best_successor(slice, seat, cause).filter(is_worth_it) else {
            return false;
        };
        self.set(slice, Some(Handover::Copying { seat, successor, cause }));
        true
    }

    fn best_successor(&self, slice: Slice, seat: Seat, cause: Cause) -> Option<StoreId> {
        let can_take = |store| self.can_take((slice, seat), store, cause);
        self.candidates.best(others(&self.slices[slice], seat), can_take)
    }

    /// What speaks against `store` in that seat: the slice's other copies in its zone, and then its seats.
    fn burden(&self, slice: Slice, seat: Seat, store: StoreId) -> (usize, usize) {
        let crowding = self.candidates.crowding(store, others(&self.slices[slice], seat));
        (crowding, self.candidates.seats(store))
    }

    fn can_take(&self, (slice, seat): (Slice, Seat), store: StoreId, cause: Cause) -> bool {
        let crowding = |store| self.burden(slice, seat, store).0;
        let is_for_safety = matches!(cause, Cause::Silence | Cause::Removal)
            || (crowding(store) < crowding(self.slices[slice].seats[seat].store)
                && !planted!(copies_stay_in_one_zone));
        let percent_free = PERCENTS_FREE[usize::from(!is_for_safety)];
        let bytes =
            || self.incoming_bytes[usize::from(store.0)].saturating_add(self.size_of(slice));
        self.slices[slice].role_of(store).is_none()
            && !self.is_leaving(store)
            && self.survey.is_well(store)
            && self.survey.report(store).is_some_and(|it| it.space.has_room(bytes(), percent_free))
    }

    /// An estimate: the most that a holder has for each of its slices.
    fn size_of(&self, slice: Slice) -> u64 {
        let holders = self.map.placements(self.lane)[slice].holders();
        let reports = holders.filter_map(|store| self.survey.report(store));
        reports.map(|it| it.space.live_bytes / it.words.len().max(1) as u64).max().unwrap_or(0)
    }

    /// Whether all of its holders serve it, and none is about to change.
    fn is_at_rest(&self, slice: Slice) -> bool {
        let placement = &self.slices[slice];
        let serves = |store| self.survey.word(store, slice, placement).is_some_and(|it| it.serves);
        placement.handover.is_none() && placement.holders().all(serves)
    }

    fn is_leaving(&self, store: StoreId) -> bool {
        self.map.store(store).is_none_or(|entry| entry.state != StoreState::Member)
    }

    fn is_scarce(&self, store: StoreId) -> bool {
        self.survey.report(store).is_some_and(|report| report.space.is_scarce())
    }

    fn is_full(&self, store: StoreId) -> bool {
        self.survey.report(store).is_some_and(|report| report.space.free_bytes == 0)
    }
}
