//! Reading the journals of releases that had no map, and kept their stores in fixed groups of three.
//!
//! Each group becomes a slice, on the same stores and with the same boot numbers, so no data moves. Every
//! store works out the same map, at each boot until a batch with its new standing is synced. So there is no
//! step that a power cut could interrupt.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_base::{ClusterId, StoreId};
use tidepool_store_client::map::{Placement, StoreEntry};
use tidepool_store_client::protocol::Boots;
use tidepool_store_client::{COPIES, Lane, RangeSet, Seat, StoreMap};

use crate::StoreError;
use crate::record::{Doubts, ShareStanding, Standing};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GroupStanding {
    cluster: Option<ClusterId>,
    store: StoreId,
    is_alone: bool,
    spread: Spread,
    boots: Boots,
    sound_boots: Boots,
    has_lost_data: bool,
    birth: u64,
    is_copy: bool,
    stands_in_for: Option<Seat>,
    fenced: RangeSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Spread {
    /// Two for each group that was added, and odd while its pages moved.
    step: u8,
    /// How many groups the cluster was created with, besides the first. Only those held logs.
    founders: u8,
}

impl GroupStanding {
    pub fn migrate(self, lane: Lane, section_mask: u64) -> Result<Standing, StoreError> {
        let GroupStanding { store, boots, sound_boots, has_lost_data, is_copy, .. } = self;
        if self.spread.step % 2 == 1 {
            return Err(StoreError::UnfinishedGrowth);
        }
        let (group, seat) = (usize::from(store.0) / COPIES, usize::from(store.0) % COPIES);
        let map =
            self.map(section_mask).filter(|map| map.store(store).is_some()).unwrap_or_default();
        let generation = (sound_boots[seat] > 0).then_some(0);
        let stands_in_for = self.stands_in_for;
        let share = ShareStanding { boots, sound_boots, generation, stands_in_for, covers: None };
        Ok(Standing {
            store,
            shares: Vec::from_iter((group < map.placements(lane).len()).then_some((group, share))),
            map: Arc::new(map),
            doubts: Doubts { has_lost_data, is_copy },
            birth: self.birth,
            fenced: self.fenced,
        })
    }

    fn map(&self, section_mask: u64) -> Option<StoreMap> {
        let Spread { step, founders } = self.spread;
        let (seats, version) = (if self.is_alone { 1 } else { COPIES as u16 }, 1 + u32::from(step));
        let log_groups = 1 + u16::from(founders);
        let page_groups = log_groups + u16::from(step / 2);
        let slice_of = |group: u16| Placement {
            revision: version,
            ..Placement::founded_on((seats * group..).take(seats.into()).map(StoreId))
        };
        let entry = |store| StoreEntry { votes: store < seats, ..StoreEntry::default() };
        Some(StoreMap {
            cluster: Some(self.cluster?),
            version,
            stores: (0..seats * page_groups).map(entry).collect(),
            section_mask,
            page_groups,
            slices: [log_groups, page_groups].map(|groups| (0..groups).map(slice_of).collect()),
        })
    }
}

/// A count is saved under its store's id plus [`COPIES`]. Those of the own group once went by their seats.
pub(crate) fn store_of_count(me: StoreId, key: usize) -> StoreId {
    StoreId(key.checked_sub(COPIES).unwrap_or(usize::from(me.0) / COPIES * COPIES + key % COPIES)
        as u16)
}
