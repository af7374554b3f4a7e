//! What the stores have space for.
//!
//! A write needs two stores, so a store that is away has no space to offer. With one of those, one
//! full disk is enough to refuse commits, which keeps that disk's reserve for a DROP.

use tidepool_base::storage::{StorageEvent, Urgency};
use tidepool_base::{Moment, planted};

use super::operation::{Conclusion, Context, Operation, Seats, Step};
use super::{QuorumClient, Task};
use crate::protocol::{self, Request, Response, Ticket};
use crate::{COPIES, Lane, Seat, Slice, StoreId};

pub(super) struct SettingAside {
    bytes: u64,
    answered: Seats,
    granted: Seats,
}

impl SettingAside {
    pub fn new(bytes: u64) -> SettingAside {
        SettingAside { bytes, answered: Seats::default(), granted: Seats::default() }
    }

    pub fn request(&self, seat: Seat) -> Option<Request> {
        (!self.answered.has(seat)).then_some(Request::SetAside { bytes: self.bytes })
    }

    pub fn handle(&mut self, context: &Context, seat: Seat, response: Response) -> Step {
        self.answered.set(seat, true);
        self.granted.set(seat, response == Response::Done);
        self.decide(context)
    }

    pub fn decide(&self, context: &Context) -> Step {
        let may_grant = |seat| {
            self.granted.has(seat) || (!self.answered.has(seat) && context.present.has(seat))
        };
        let is_granted = self.granted.count() >= context.quorum;
        let is_refused = self.answered != self.granted
            && context.seats_where(may_grant).count() < context.quorum;
        match is_granted || is_refused {
            true => Step::Finish(Conclusion::Event(StorageEvent::SetAside { is_granted })),
            false => Step::Wait,
        }
    }
}

impl QuorumClient {
    /// Whether some slice can take no more data, because of full disks.
    pub fn is_out_of_space(&self) -> bool {
        let slices = |lane| 0..self.map().placements(lane).len();
        (Lane::ALL.into_iter().filter(|lane| self.has_full_store(*lane)))
            .any(|lane| slices(lane).any(|slice| self.lacks_space(lane, slice)))
    }

    /// The size of the largest entry that a quorum of the own log's stores has space for.
    pub fn room_in_log(&self) -> usize {
        if self.channels[Lane::Log as usize].iter().all(|channel| channel.room.is_none()) {
            return usize::MAX;
        }
        let slice = self.own_slice();
        let (present, mut rooms) = (self.present(Lane::Log, slice), [None; COPIES]);
        for (seat, channel) in self.channels_of(Lane::Log, slice).enumerate() {
            rooms[seat] = present.has(seat).then_some(channel.room.unwrap_or(u64::MAX));
        }
        rooms.sort_unstable();
        let room = rooms[COPIES - self.map().placements(Lane::Log)[slice].quorum()];
        room.and_then(|room| room.try_into().ok()).unwrap_or(usize::MAX)
    }

    /// Notes who is away, and sends what was withheld to the stores whose slices have space again.
    pub(super) fn review_space(&mut self, now: Moment, lane: Lane) {
        for channel in &mut self.channels[lane as usize] {
            let is_silent = channel.abstention.is_some() || channel.is_overdue(now);
            channel.is_away = is_silent && !planted!(silent_store_counts_as_space);
        }
        for store in (0..self.channels[lane as usize].len() as u16).map(StoreId) {
            if self.channel(lane, store).has_withheld
                && !self.map().seats_of(lane, store).any(|(slice, _)| self.lacks_space(lane, slice))
            {
                self.channel(lane, store).has_withheld = false;
                self.ask_again(lane, store);
            }
        }
    }

    /// Keeps from a store the page writes that no second one has space for. A store that boots must
    /// copy all that its peers hold, so full ones could not boot beside one that had run ahead.
    pub(super) fn withhold_writes(
        &mut self,
        lane: Lane,
        store: StoreId,
        requests: &mut [(Ticket, Request)],
    ) {
        let is_beside_full = self.has_full_store(lane) && !self.channel(lane, store).is_full;
        if lane != Lane::Page || !is_beside_full || planted!(last_store_runs_ahead) {
            return;
        }
        for (ticket, request) in requests {
            if let Request::WritePage { urgency: Urgency::Routine, .. } = request
                && let Some(Task { slice, operation: Operation::WritePage(it), .. }) =
                    self.tasks.get(ticket)
                && self.lacks_space(lane, *slice)
                && let placement = &self.map().placements(lane)[*slice]
                && let Some(reminder) = placement.seat_of(store).and_then(|seat| it.reminder(seat))
                && !it.is_nearly_done(placement.quorum())
            {
                *request = reminder;
                self.channel(lane, store).has_withheld = true;
            }
        }
    }

    fn has_full_store(&self, lane: Lane) -> bool {
        self.channels[lane as usize].iter().any(|channel| channel.is_full)
    }

    fn present(&self, lane: Lane, slice: Slice) -> Seats {
        let boots = self.slices[lane as usize][slice].boots;
        let answering = self.seats_where(lane, slice, |channel| !channel.is_away);
        Seats(std::array::from_fn(|it| answering.has(it) && !protocol::is_written_off(boots[it])))
    }

    fn lacks_space(&self, lane: Lane, slice: Slice) -> bool {
        let (channels, present) = (|| self.channels_of(lane, slice), self.present(lane, slice));
        let with_space =
            channels().enumerate().filter(|(seat, it)| present.has(*seat) && !it.is_full);
        channels().any(|channel| channel.is_full)
            && with_space.count() < self.map().placements(lane)[slice].quorum()
    }
}
