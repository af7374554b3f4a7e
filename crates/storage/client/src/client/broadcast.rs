//! A request for a quorum of every slice of a lane: a fence, a drop or a deletion.
//!
//! A store carries it out once for all that it holds, so it gets one request however many seats it has.

use tidepool_base::Incarnation;

use super::QuorumClient;
use super::operation::Seats;
use crate::protocol::{Request, Ticket};
use crate::{Lane, Seat, Slice, StoreId, StoreMap};

pub(super) struct Broadcast {
    lane: Lane,
    request: Request,
    /// By slice, who has acknowledged it. `None` once a quorum has.
    done: Vec<Option<Seats>>,
    /// The log whose seal waits for it.
    seals: Option<Incarnation>,
}

impl Broadcast {
    pub fn request(&self, map: &StoreMap, lane: Lane, store: StoreId) -> Option<Request> {
        let is_open =
            |(slice, seat): (Slice, Seat)| self.done[slice].is_some_and(|it| !it.has(seat));
        (lane == self.lane && map.seats_of(lane, store).any(is_open)).then(|| self.request.clone())
    }

    pub fn split(&mut self, lane: Lane, count: usize) {
        if lane == self.lane {
            self.done = self.done.iter().cycle().take(count).copied().collect();
        }
    }

    pub fn void(&mut self, lane: Lane, slice: Slice, seat: Seat) {
        if lane == self.lane
            && let Some(done) = &mut self.done[slice]
        {
            done.set(seat, false);
        }
    }
}

impl QuorumClient {
    pub(super) fn broadcast(&mut self, lane: Lane, request: Request, seals: Option<Incarnation>) {
        let (map, ticket) = (self.map().clone(), self.next_ticket());
        let done = vec![Some(Seats::default()); map.placements(lane).len()];
        self.broadcasts.insert(ticket, Broadcast { lane, request, done, seals });
        for (store, _) in map.members() {
            if let Some(request) = self.broadcasts[&ticket].request(&map, lane, store) {
                self.push(lane, store, ticket, request);
            }
        }
    }

    pub(super) fn acknowledge_broadcast(&mut self, ticket: Ticket, lane: Lane, store: StoreId) {
        let Some(broadcast) = self.broadcasts.get_mut(&ticket).filter(|it| it.lane == lane) else {
            return;
        };
        let map = &self.heard.map;
        for (slice, seat) in map.seats_of(lane, store) {
            if !self.slices[lane as usize][slice].idle.has(seat) {
                broadcast.done[slice].take_if(|done| {
                    done.set(seat, true);
                    done.count() >= map.placements(lane)[slice].quorum()
                });
            }
        }
        if broadcast.done.iter().all(Option::is_none)
            && let Some(log) = self.broadcasts.remove(&ticket).and_then(|it| it.seals)
        {
            self.update_seal(log, |seal| seal.are_pages_fenced = true);
        }
    }
}
