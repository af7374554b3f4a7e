//! The [`Post`] for a thread's SQL, across incarnations.

use tidepool_base::control::Member;
use tidepool_base::{Epoch, Incarnation, TransactionId};
use tidepool_protocol::{POST_BELL, Post, Roster};

use super::Shard;

#[derive(Default)]
pub struct Addressee {
    is_waiting: bool,
    /// What its last roster was of.
    knows: Option<(Incarnation, Epoch)>,
}

impl Shard {
    pub fn send_parcel(&mut self, to: Incarnation, parcel: Vec<u8>) {
        if let Some(live) = self.live_mut() {
            live.send_parcel(to, parcel);
        }
    }

    /// If there is none, [`Shard::poll_ready`] will give [`POST_BELL`] once there is.
    pub fn take_post(&mut self) -> Option<Post> {
        if self.addressee.knows != self.edition() {
            self.addressee.knows = self.edition();
            return Some(Post::Roster(self.roster().unwrap_or_default()));
        }
        let parcel = self.live_mut().and_then(|live| live.parcels().pop_front());
        self.addressee.is_waiting = parcel.is_none();
        parcel.map(Post::Parcel)
    }

    #[inline]
    pub(super) fn ring_for_post(&mut self) -> Option<TransactionId> {
        let has_post = self.addressee.knows != self.edition()
            || self.live_mut().is_some_and(|live| !live.parcels().is_empty());
        (has_post && std::mem::take(&mut self.addressee.is_waiting)).then_some(POST_BELL)
    }

    fn edition(&self) -> Option<(Incarnation, Epoch)> {
        self.live().map(|live| (live.incarnation(), live.view().epoch))
    }

    fn roster(&self) -> Option<Roster> {
        let (me, view) = (self.incarnation()?, self.view());
        let leaving = view.members.iter().filter(|it| it.is_leaving()).flat_map(Member::shards);
        let (members, staying) = (view.shards().collect(), view.staying_shards().collect());
        Some(Roster { me, members, leaving: leaving.collect(), staying })
    }
}
