//! What the stores can still lose, and how long until they can lose more.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::Serialize;
use tidepool_base::StoreId;
use tidepool_store::outlook;
use tidepool_store_client::map::{Cause, Handover};
use tidepool_store_client::{Lane, StoreMap};

use crate::status::{NodeStatus, StoreStatus, StoreStatuses};

pub(crate) struct Margin<'a> {
    pub map: &'a StoreMap,
    pub stores: &'a StoreStatuses,
    /// Those of the control plane.
    pub voters: BTreeSet<StoreId>,
}

/// Copies on their way to other stores.
#[derive(Clone, Debug, Serialize)]
pub struct Healing {
    pub slices: usize,
    /// Those of them that replace a dead store's.
    pub missing_copies: usize,
    /// At most, and by the pace that the stores are allowed.
    pub bytes: u64,
    pub seconds: u64,
}

impl fmt::Display for Healing {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = if self.missing_copies > 0 { "Healing" } else { "Rebalancing" };
        let (slices, mib) = (self.slices, self.bytes.div_ceil(1 << 20));
        write!(out, "{what}: {slices} slices and {mib} MiB to copy, in about ")?;
        match self.seconds {
            seconds @ ..120 => write!(out, "{seconds} s."),
            seconds => write!(out, "{} min.", seconds / 60),
        }
    }
}

impl Margin<'_> {
    pub fn status(&self, store: StoreId) -> Option<&StoreStatus> {
        self.stores.get(&store)?.status.as_ref().ok()
    }

    /// How many of the stores that `count` may fail, whichever they are. `None` if they are too few as it is.
    pub fn spare(&self, counts: impl Fn(&StoreStatus) -> bool) -> Option<usize> {
        self.spare_despite(&BTreeSet::new(), counts)
    }

    /// The same for a node that has `missed` some of them.
    fn spare_despite(
        &self,
        missed: &BTreeSet<(StoreId, Lane)>,
        counts: impl Fn(&StoreStatus) -> bool,
    ) -> Option<usize> {
        let status_in = |lanes: &[Lane], store| {
            let is_reached = lanes.iter().all(|lane| !missed.contains(&(store, *lane)));
            self.status(store).filter(|status| is_reached && counts(status))
        };
        let of_slices =
            outlook::spare(self.map, |store, lane| Some(&status_in(&[lane], store)?.data));
        let votes =
            |it: &&StoreStatus| it.control.as_ref().is_some_and(|it| it.waiting_for.is_none());
        let status = |store| status_in(&Lane::ALL, store);
        let voting = self.voters.iter().copied().filter_map(status).filter(votes).count();
        of_slices.min(voting.checked_sub(self.voters.len() / 2 + 1))
    }

    pub fn zones(&self) -> BTreeSet<&String> {
        self.map.members().filter_map(|(_, entry)| entry.zone.as_ref()).collect()
    }

    /// How many stores may fail, besides a whole `zone`, before none of the `nodes` can commit.
    pub fn spare_for<'a>(
        &self,
        nodes: impl Iterator<Item = &'a NodeStatus>,
        zone: Option<&String>,
    ) -> Option<usize> {
        let survives = |its: &Option<String>| zone.is_none() || its.as_ref() != zone;
        let cuts =
            BTreeSet::from_iter(nodes.filter(|it| survives(&it.zone)).map(|it| &it.missed_stores));
        let counts = |it: &StoreStatus| survives(&it.zone) && !it.data.is_full();
        cuts.into_iter().filter_map(|missed| self.spare_despite(missed, counts)).max()
    }

    pub fn healing(&self) -> Option<Healing> {
        let mut healing = Healing { slices: 0, missing_copies: 0, bytes: 0, seconds: 1 };
        let mut incoming = BTreeMap::<StoreId, u64>::new();
        for (lane, _, placement) in self.map.all_placements() {
            healing.slices += usize::from(placement.handover.is_some());
            let Some(Handover::Copying { successor, cause, .. }) = placement.handover else {
                continue;
            };
            let lanes =
                placement.holders().filter_map(|store| Some(self.status(store)?.data.lane(lane)));
            let bytes =
                lanes.filter_map(|it| it.live_bytes.checked_div(it.serving.len() as u64)).min();
            healing.missing_copies += usize::from(cause == Cause::Silence);
            *incoming.entry(successor).or_default() += bytes.unwrap_or(0);
        }
        for (successor, bytes) in incoming {
            let pace = self.status(successor).map(|status| status.copy_bytes_per_second.max(1));
            healing.bytes += bytes;
            healing.seconds = healing.seconds.max(pace.map_or(0, |pace| bytes.div_ceil(pace)));
        }
        (healing.slices > 0).then_some(healing)
    }
}
