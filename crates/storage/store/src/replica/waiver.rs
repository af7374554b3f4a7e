//! The operator's override, which lets a catch-up end without some of its sources.
//!
//! **It gives up only what it names:** either some stores, or else what bad disks have forgotten. In return the
//! catch-up also copies from the other party to a handover, which it could otherwise do without. **A store is given
//! up only until it speaks again.**

use std::collections::BTreeSet;

use tidepool_base::{Moment, StoreId, planted};
use tidepool_store_client::map::Role;

use super::Replica;
use super::catch_up::Stage;
use super::share::Share;
use crate::Condition;

/// It holds for one catch-up of one slice.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Waiver {
    pub without: BTreeSet<StoreId>,
    pub accepts_bad_disks: bool,
}

impl Replica {
    /// Finishes catching up `without` these stores. If there are none, it does so though a second store has
    /// lost data too. Writes that only the missing copies held are lost, acknowledged or not.
    pub fn accept_loss(&mut self, now: Moment, without: &[StoreId]) {
        self.now = now;
        if !self.is_writable() {
            return;
        }
        without.iter().for_each(|store| self.attendance.of(now, *store).is_given_up = true);
        self.for_each_share(|share, replica| {
            if share.role == Role::Holder && share.catch_up.stage < Stage::Syncing {
                share.waive(replica, without);
            }
        });
        self.review_doubts();
    }

    /// For a store that has just spoken. Each catch-up that was doing without it starts again.
    pub(super) fn take_back(&mut self, store: StoreId) {
        if std::mem::take(&mut self.attendance.of(self.now, store).is_given_up) {
            self.for_each_share(|share, replica| {
                if share.catch_up.waiver.without.remove(&store) {
                    share.boot(replica);
                }
            });
        }
    }
}

impl Share {
    fn waive(&mut self, replica: &mut Replica, without: &[StoreId]) {
        let mut waiver = self.catch_up.waiver.clone();
        let is_bereft = matches!(self.catch_up.obstacle, Some(Condition::Bereft { .. }));
        waiver.without.extend(without.iter().filter(|it| self.placement.role_of(**it).is_some()));
        waiver.accepts_bad_disks |= without.is_empty() && (is_bereft || replica.doubts.any());
        if waiver != self.catch_up.waiver {
            let (lane, slice) = (replica.lane, self.slice);
            tracing::warn!(%lane, slice, ?waiver, "an operator accepts the loss of data");
            self.catch_up.waiver = waiver;
            self.boot(replica);
        }
    }

    /// Whether the sources that remain may lack acknowledged writes.
    pub fn has_waived_a_source(&self) -> bool {
        let Waiver { without, accepts_bad_disks } = &self.catch_up.waiver;
        let mut sources = self.peers().map(|(_, peer)| peer).chain(self.predecessor());
        *accepts_bad_disks || sources.any(|store| without.contains(&store))
    }

    /// The store without a seat that may hold acknowledged writes which the peers lack.
    pub fn further_source(&self) -> Option<StoreId> {
        let is_wanted = self.has_waived_a_source() && !planted!(excused_boot_skips_former);
        self.predecessor().or(self.placement.unseated().filter(|_| is_wanted))
    }
}
