//! Keeping the counts of other groups, so that an old disk shows when no one in its own can tell.
//!
//! Groups that are neighbours in the list are each other's *witnesses*. A replica tells them its count
//! of synced batches, and they save it and tell it back. **A witness may only refuse a boot:** its count
//! lags, so a disk that matches it may still be old. All that it can do is to set *has lost data*.
//!
//! A boot beside a peer that is not whole waits until two stores of one such group have spoken. That
//! costs nothing, since no node can work without two stores of every group.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidepool_base::{Moment, StoreId, planted};
use tidepool_store_client::protocol::Progress;
use tidepool_store_client::{COPIES, Group};

use super::Replica;
use crate::peer::Body;
use crate::record::{Record, Standing};

/// While the count rises. With the wait before a witness saves it, this bounds a silent loss.
const REPORT_INTERVAL: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(super) struct Witnessing {
    /// The highest that each store of a neighbouring group has told.
    counts: BTreeMap<StoreId, Progress>,
    /// Those that have spoken since the journal was opened.
    heard: BTreeSet<StoreId>,
    last_report: Option<(Moment, Progress)>,
}

impl Witnessing {
    /// A count of another group is saved as that of a seat beyond the own group's.
    pub fn replay(&mut self, seat: usize, count: Progress) {
        self.counts.extend(u16::try_from(seat - COPIES).map(|store| (StoreId(store), count)));
    }

    pub fn records(&self) -> impl Iterator<Item = Record> {
        self.counts
            .iter()
            .map(|(store, count)| Record::Progress(COPIES + usize::from(store.0), *count))
    }
}

impl Replica {
    /// The stores of other groups that this replica calls. An earlier one may not know its address.
    pub fn sources(&self) -> impl Iterator<Item = StoreId> {
        let earlier = self.witness_groups().filter(|group| *group < self.group());
        self.move_sources().chain(earlier.flat_map(|group| self.stores_of(group)))
    }

    pub(super) fn report_to_witnesses(&mut self, now: Moment) {
        let own = self.progress_to_tell(false)[self.seat];
        let is_due = self.witnessing.last_report.is_none_or(|(then, told)| {
            now - then >= if own > told { REPORT_INTERVAL } else { self.heartbeat_interval() }
        });
        if !is_due {
            return;
        }
        self.witnessing.last_report = Some((now, own));
        // A new group may have to boot before it can tell this one that it has been added.
        let callers = self.witnessing.heard.iter().map(|it| self.config.layout.place_of(*it).0);
        for group in BTreeSet::from_iter(self.witness_groups().chain(callers)) {
            let stores = Vec::from_iter(self.stores_of(group));
            let count_of = |seat| self.witnessing.counts.get(stores.get(seat)?).copied();
            let yours = std::array::from_fn(|seat| count_of(seat).unwrap_or_default());
            for store in stores {
                self.send_to_peer(store, 0, Body::Witness { yours });
            }
        }
    }

    /// `theirs` are the counts of the sender's group, and `ours` what it has kept of this one's.
    pub(super) fn hear_witness(
        &mut self,
        now: Moment,
        sender: &Standing,
        theirs: [Progress; COPIES],
        ours: [Progress; COPIES],
    ) {
        let (group, seat) = self.config.layout.place_of(sender.store);
        let is_kin = sender.cluster.is_some() && sender.cluster == self.standing.cluster;
        if !is_kin || group.0.abs_diff(self.group().0) != 1 {
            return;
        }
        self.witnessing.heard.insert(sender.store);
        let known = self.witnessing.counts.entry(sender.store).or_default();
        if theirs[seat] > *known {
            *known = theirs[seat];
            self.counts.save_soon(now);
        }
        if !planted!(witness_ignored) {
            self.learn_progress(now, ours);
        }
    }

    /// A store that has yet to say what it knows of this disk, unless enough have.
    pub(super) fn awaited_witness(&self) -> Option<StoreId> {
        // A group that is being added may have stores that were never told of it.
        let is_settled = |group: &Group| self.standing.spread.newcomer() != Some(*group);
        let silent = |group| self.stores_of(group).filter(|it| !self.witnessing.heard.contains(it));
        let mut groups = self.witness_groups().filter(is_settled);
        let awaited = groups.next().filter(|group| silent(*group).count() > 1)?;
        silent(awaited).next().filter(|_| !planted!(witness_not_awaited))
    }

    /// The neighbours that the spread has.
    fn witness_groups(&self) -> impl Iterator<Item = Group> + use<> {
        let (own, is_founded) = (self.group(), self.standing.cluster.is_some());
        self.standing.spread.groups().filter(move |it| is_founded && it.0.abs_diff(own.0) == 1)
    }

    fn stores_of(&self, group: Group) -> impl Iterator<Item = StoreId> + use<> {
        let layout = self.config.layout;
        layout.seats().map(move |seat| layout.store_at(group, seat))
    }

    fn group(&self) -> Group {
        self.config.layout.place_of(self.config.me).0
    }
}
