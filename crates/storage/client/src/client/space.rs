//! What the stores have space for.
//!
//! A write needs two stores, so a store that is away has no space to offer. With one of those, one
//! full disk is enough to refuse commits, which keeps that disk's reserve for a DROP.

use tidepool_base::storage::Urgency;
use tidepool_base::{Moment, planted};

use super::operation::{Operation, Seats};
use super::{QuorumClient, Task};
use crate::protocol::{self, Request, Ticket};
use crate::{COPIES, Lane, Slice, StoreId};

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
