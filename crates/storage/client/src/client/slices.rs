//! Following the map and the boot numbers, which together say whose word counts for a slice.
//!
//! **Invariant: an operation keeps a seat's word only while the map names the store that gave it, and no
//! later boot of that seat has been heard of.**

use std::sync::Arc;
use std::time::Duration;

use tidepool_base::Moment;

use super::QuorumClient;
use super::channel::Channel;
use super::operation::{Context, Seats};
use crate::map::{FEW_STORES, Version};
use crate::protocol::Boots;
use crate::{Lane, Seat, Slice, StoreId, StoreMap};

/// A seat's new holder is expected to serve within this time, and is not counted as missing meanwhile.
const HANDOVER_GRACE: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub(super) struct SliceState {
    pub boots: Boots,
    /// Those whose holders' last replies did not count for this slice.
    pub idle: Seats,
    /// The seat that has lately changed hands, and when that was learned.
    newcomer: Option<(Seat, Moment)>,
}

impl SliceState {
    pub fn abstains(&self, seat: Seat) -> bool {
        self.idle.has(seat) && self.newcomer.is_none_or(|(newcomer, _)| newcomer != seat)
    }

    pub fn tick(&mut self, now: Moment) {
        self.newcomer.take_if(|(_, since)| now - *since >= HANDOVER_GRACE);
    }
}

impl QuorumClient {
    pub fn map(&self) -> &Arc<StoreMap> {
        &self.heard.map
    }

    /// Takes on a map, if it is newer. The stores pass it on too, but only those that are still there.
    pub fn handle_map(&mut self, now: Moment, map: &Arc<StoreMap>) {
        let old = self.heard.map.clone();
        if !self.heard.learn(map) {
            return;
        }
        for lane in Lane::ALL {
            let (before, after) = (old.placements(lane), map.placements(lane));
            let channels = &mut self.channels[lane as usize];
            channels.resize_with(map.stores.len(), Channel::default);
            for channel in channels.iter_mut() {
                channel.seats.clear();
                // A large map goes only to a store whose next reply shows that it still lacks it.
                if map.stores.len() > FEW_STORES {
                    channel.map_version = channel.map_version.and(Some(map.version));
                }
            }
            for (slice, placement) in after.iter().enumerate() {
                for (seat, store) in placement.holders().enumerate() {
                    channels[usize::from(store.0)].seats.push((slice, seat));
                }
            }
            // The halves of a slice start out as it was.
            let states = &mut self.slices[lane as usize];
            states.resize(states.len().max(1), SliceState::default());
            *states = states.iter().cycle().take(after.len()).cloned().collect();
            self.broadcasts.values_mut().for_each(|it| it.split(lane, after.len()));
            for task in self.tasks.values_mut().filter(|task| task.lane == lane) {
                task.slice = map.slice_of(lane, task.lot);
            }
            let mut newcomers = Vec::new();
            for (slice, (was, is)) in before.iter().cycle().zip(after).enumerate() {
                for (seat, tenure) in is.seats.iter().enumerate() {
                    if was.seats.get(seat) != Some(tenure) {
                        self.slices[lane as usize][slice].newcomer = Some((seat, now));
                        self.void(lane, slice, seat);
                        newcomers.push(tenure.store);
                    }
                }
            }
            newcomers.into_iter().for_each(|store| self.ask_again(lane, store));
        }
        self.resume(now);
    }

    /// Takes in which slices `store` serves, and their boots. Returns whether it has begun to count for one.
    pub(super) fn hear_seats(
        &mut self,
        lane: Lane,
        store: StoreId,
        its_version: Version,
        served: &[(Slice, Boots)],
    ) -> bool {
        for (slice, heard) in served {
            if self.slices[lane as usize].get(*slice).is_some_and(|it| it.boots != *heard) {
                self.learn_boots(lane, *slice, heard);
            }
        }
        let (mut has_begun, mut has_idle_seats) = (false, false);
        for &(slice, seat) in &self.channels[lane as usize][usize::from(store.0)].seats {
            let heard = served.binary_search_by_key(&slice, |it| it.0).ok().map(|at| served[at].1);
            // By an earlier map it may have held another seat of the slice.
            let generation = self.heard.map.placements(lane)[slice].seats[seat].generation;
            let heard = heard.filter(|_| its_version >= generation);
            let state = &mut self.slices[lane as usize][slice];
            let counts = heard.is_some_and(|heard| heard[seat] == state.boots[seat]);
            has_begun |= counts && state.idle.has(seat);
            has_idle_seats |= !counts;
            state.idle.set(seat, !counts);
        }
        self.channel(lane, store).has_idle_seats = has_idle_seats;
        has_begun
    }

    /// What a store that does not serve all of its seats should hear: it may not know that it must boot.
    pub(super) fn boots_of_idle_seats(&self, lane: Lane, store: StoreId) -> Vec<(Slice, Boots)> {
        let states = &self.slices[lane as usize];
        let idle = self.map().seats_of(lane, store).filter(|&(it, seat)| states[it].idle.has(seat));
        idle.map(|(slice, _)| (slice, states[slice].boots)).collect()
    }

    fn learn_boots(&mut self, lane: Lane, slice: Slice, heard: &Boots) {
        let seats = self.map().placements(lane)[slice].seats.clone();
        for (seat, tenure) in seats.into_iter().enumerate() {
            let known = &mut self.slices[lane as usize][slice].boots[seat];
            // Whoever has answered has been heard of, so the first number voids nothing.
            let previous = std::mem::replace(known, heard[seat].max(*known));
            if previous != 0 && previous < heard[seat] {
                self.void(lane, slice, seat);
                self.ask_again(lane, tenure.store);
            }
        }
    }

    fn void(&mut self, lane: Lane, slice: Slice, seat: Seat) {
        if (lane, slice) == (Lane::Log, self.own_slice()) {
            self.own_log.void(seat);
        }
        let tasks = self.tasks.values_mut().filter(|task| (task.lane, task.slice) == (lane, slice));
        tasks.for_each(|task| task.operation.void(seat));
        self.broadcasts.values_mut().for_each(|broadcast| broadcast.void(lane, slice, seat));
    }

    /// The seats whose holders take part in the slice, and whose channels meet the condition.
    pub(super) fn seats_where(
        &self,
        lane: Lane,
        slice: Slice,
        holds: impl Fn(&Channel) -> bool,
    ) -> Seats {
        let (mut seats, state) = (Seats::default(), &self.slices[lane as usize][slice]);
        for (seat, channel) in self.channels_of(lane, slice).enumerate() {
            seats.set(seat, !state.abstains(seat) && holds(channel));
        }
        seats
    }

    /// By seat.
    pub(super) fn channels_of(&self, lane: Lane, slice: Slice) -> impl Iterator<Item = &Channel> {
        let holders = self.map().placements(lane)[slice].holders();
        holders.map(move |store| &self.channels[lane as usize][usize::from(store.0)])
    }

    pub(super) fn context(&self, now: Moment, lane: Lane, slice: Slice) -> Context {
        let (placement, idle) =
            (&self.map().placements(lane)[slice], self.slices[lane as usize][slice].idle);
        let [mut present, mut responsive, mut prompt] = [Seats::default(); 3];
        let slack = if lane == Lane::Page { 3 * self.spacing() } else { Duration::ZERO };
        let earlier = Moment::ZERO + (now - Moment::ZERO).saturating_sub(slack);
        for (seat, channel) in self.channels_of(lane, slice).enumerate() {
            present.set(seat, !idle.has(seat) && !channel.is_away);
            responsive.set(seat, !idle.has(seat) && channel.is_responsive(earlier));
            prompt.set(seat, !idle.has(seat) && channel.is_prompt(earlier));
        }
        let (seats, quorum) = (0..placement.seats.len(), placement.quorum());
        Context { now, slack, seats, quorum, present, responsive, prompt }
    }

    pub(super) fn own_slice(&self) -> Slice {
        self.map().slice_of_log(self.me)
    }
}
