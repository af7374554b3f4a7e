//! What the stores have space for.
//!
//! A write needs two stores, so a store that is away has no space to offer. With one of those, one
//! full disk is enough to refuse commits, which keeps that disk's reserve for a DROP.

use tidepool_base::storage::Urgency;
use tidepool_base::{Moment, planted};

use super::QuorumClient;
use super::channel::Channel;
use super::operation::Operation;
use crate::protocol::{self, Request, Ticket};
use crate::{Group, Lane, StoreId};

impl QuorumClient {
    /// Whether some group can take no more data, because of full disks.
    pub fn is_out_of_space(&self) -> bool {
        self.places().any(|(lane, group)| self.lacks_space(lane, group))
    }

    /// The size of the largest entry that a quorum of the own log's stores has space for.
    pub fn room_in_log(&self) -> usize {
        let Some(spread) = self.usable_spread() else { return usize::MAX };
        let present = self.channels_of(Lane::Log, spread.group_of_log(self.me));
        let present = present.filter(|it| !it.is_away);
        let mut rooms: Vec<u64> = present.map(|it| it.room.unwrap_or(u64::MAX)).collect();
        rooms.sort_unstable();
        let position = rooms.len().checked_sub(self.config.layout.quorum());
        position.and_then(|it| rooms[it].try_into().ok()).unwrap_or(usize::MAX)
    }

    /// Notes who is away, and sends what was withheld if the group has space again.
    pub(super) fn review_space(&mut self, now: Moment, lane: Lane, group: Group) {
        let (layout, boots) = (self.config.layout, self.boots[lane as usize][usize::from(group.0)]);
        for seat in layout.seats() {
            let channel = self.channel(lane, layout.store_at(group, seat));
            let is_silent = channel.abstention.is_some() || channel.is_overdue(now);
            channel.is_away = protocol::is_written_off(boots[seat])
                || (is_silent && !planted!(silent_store_counts_as_space));
        }
        if !self.lacks_space(lane, group) {
            for seat in layout.seats() {
                let channel = self.channel(lane, layout.store_at(group, seat));
                if std::mem::take(&mut channel.has_withheld) {
                    self.ask_again(lane, group, seat);
                }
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
        let (layout, is_full) = (self.config.layout, self.channel(lane, store).is_full);
        let (group, seat) = layout.place_of(store);
        let has_space_alone = lane == Lane::Page && !is_full && self.lacks_space(lane, group);
        if !has_space_alone || planted!(last_store_runs_ahead) {
            return;
        }
        for (ticket, request) in requests {
            if let Request::WritePage { urgency: Urgency::Routine, .. } = request
                && let Some(Operation::WritePage(it)) =
                    self.tasks.get(ticket).map(|it| &it.operation)
                && let Some(reminder) = it.reminder(seat)
                && !it.is_nearly_done(layout.quorum())
            {
                *request = reminder;
                self.channel(lane, store).has_withheld = true;
            }
        }
    }

    fn lacks_space(&self, lane: Lane, group: Group) -> bool {
        let channels = || self.channels_of(lane, group);
        let with_space = || channels().filter(|it| !it.is_full && !it.is_away).count();
        channels().any(|it| it.is_full) && with_space() < self.config.layout.quorum()
    }

    fn channels_of(&self, lane: Lane, group: Group) -> impl Iterator<Item = &Channel> {
        let layout = self.config.layout;
        let stores = layout.seats().map(move |seat| layout.store_at(group, seat));
        stores.map(move |store| &self.channels[lane as usize][usize::from(store.0)])
    }
}
