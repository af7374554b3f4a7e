//! The map: which stores there are, and which three of them hold each slice of the logs and pages.
//!
//! The control plane numbers its versions. Every store keeps the newest that it has heard of in its
//! journals and passes it on, so reading and writing never need the control plane.
//!
//! These types are stored. Changing one changes the format of a store's directory.

use std::fmt;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidepool_base::{ClusterId, Incarnation, PageId, StoreId, TreeId};

/// The seats of a slice, unless the cluster has only one store.
pub const COPIES: usize = 3;
pub const MAX_STORES: usize = 300;
/// Up to this many, all stores talk to each other. Beyond it only the voters talk to all, or the talk would
/// grow with the square of their number.
pub const FEW_STORES: usize = 12;

/// Every shard has links to every store. Among this many stores, the idle ones have so many times fewer heartbeats.
pub fn quietness(stores: usize) -> u32 {
    (stores / FEW_STORES).clamp(1, 12) as u32
}

/// Logs and pages share nothing in a store: no connection, no thread and no file. So no amount of
/// page traffic can get between a commit and the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    Log,
    Page,
}

impl Lane {
    pub const ALL: [Lane; 2] = [Lane::Log, Lane::Page];
}

impl fmt::Display for Lane {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Lane::Log => "logs",
            Lane::Page => "pages",
        })
    }
}

/// The logs or pages whose [`Lot`]s leave this remainder. A lane's slices are only ever doubled.
pub type Slice = usize;

/// One of a slice's places for a copy, below [`COPIES`].
pub type Seat = usize;

/// Of the map, from 1.
pub type Version = u32;

/// The number by which a log or a page falls into a slice. It never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lot(u64);

impl Lot {
    pub fn of_log(log: Incarnation) -> Lot {
        Lot(log.0.into())
    }
}

/// The default is that of someone who has heard of no cluster yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreMap {
    pub cluster: Option<ClusterId>,
    pub version: Version,
    /// By id. One that was removed keeps its place.
    pub stores: Vec<StoreEntry>,
    /// Pages whose numbers differ only in these bits share a slice, and a section of a store's index.
    pub section_mask: u64,
    /// Above 1 if an earlier release had spread the pages over that many groups, one by one.
    pub page_groups: u16,
    /// By lane, then by slice.
    pub slices: [Vec<Placement>; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreEntry {
    /// Empty until the store has told it.
    pub address: String,
    pub zone: Option<String>,
    pub state: StoreState,
    /// Whether it is meant to be one of the control plane's voters.
    pub votes: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreState {
    #[default]
    Member,
    Leaving,
    Removed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The version that last changed it. Stores talk about a slice only if they agree on this.
    pub revision: Version,
    pub seats: SmallVec<[Tenure; COPIES]>,
    pub handover: Option<Handover>,
}

/// One store's time in a seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    pub store: StoreId,
    /// The version that gave it the seat, or 0 for a founder. It is the high part of its boot numbers.
    pub generation: Version,
}

/// A seat on its way to another store. A slice has one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Handover {
    /// The successor copies ahead. That proves nothing, and can be called off.
    Copying { seat: Seat, successor: StoreId, cause: Cause },
    /// The successor has the seat. The former holder keeps its copy until that one serves. `heir`
    /// names the run of the successor that had copied ahead.
    Seated { seat: Seat, former: Tenure, heir: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    Silence,
    Removal,
    Space,
    Balance,
}

/// What a store is to a slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Holder,
    Successor,
    Former,
}

impl Placement {
    pub fn founded_on(stores: impl IntoIterator<Item = StoreId>) -> Placement {
        let seats = stores.into_iter().map(|store| Tenure { store, generation: 0 }).collect();
        Placement { revision: 1, seats, handover: None }
    }

    /// By seat.
    pub fn holders(&self) -> impl Iterator<Item = StoreId> + Clone {
        self.seats.iter().map(|tenure| tenure.store)
    }

    pub fn seat_of(&self, store: StoreId) -> Option<Seat> {
        self.holders().position(|holder| holder == store)
    }

    pub fn role_of(&self, store: StoreId) -> Option<(Role, Seat)> {
        match self.handover {
            Some(Handover::Copying { seat, successor, .. }) if successor == store => {
                Some((Role::Successor, seat))
            }
            Some(Handover::Seated { seat, former, .. }) if former.store == store => {
                Some((Role::Former, seat))
            }
            _ => Some((Role::Holder, self.seat_of(store)?)),
        }
    }

    /// Whether an acknowledged write may be on that store and only one other.
    pub fn may_hold_newest(&self, store: StoreId) -> bool {
        matches!(self.role_of(store), Some((Role::Holder | Role::Former, _)))
    }

    pub fn former_in(&self, seat: Seat) -> Option<Tenure> {
        match self.handover {
            Some(Handover::Seated { seat: its, former, .. }) if its == seat => Some(former),
            _ => None,
        }
    }

    /// The party to the handover that has no seat: the successor, and later the former holder.
    pub fn unseated(&self) -> Option<StoreId> {
        self.handover.map(|handover| match handover {
            Handover::Copying { successor, .. } => successor,
            Handover::Seated { former, .. } => former.store,
        })
    }

    pub fn quorum(&self) -> usize {
        self.seats.len() / 2 + 1
    }

    fn is_well_formed(&self, stores: usize) -> bool {
        let (seat, other) = match self.handover {
            Some(Handover::Copying { seat, successor, .. }) => (seat, Some(successor)),
            Some(Handover::Seated { seat, former, .. }) => (seat, Some(former.store)),
            None => (0, None),
        };
        let all = || self.holders().chain(other);
        matches!(self.seats.len(), 1 | COPIES)
            && seat < self.seats.len()
            && all().all(|one| usize::from(one.0) < stores)
            && all().all(|one| all().filter(|it| *it == one).count() == 1)
    }
}

impl StoreMap {
    /// Whether this should replace `known`. It may have come from anywhere, so it is checked.
    pub fn succeeds(&self, known: &StoreMap) -> bool {
        let is_well_formed = |lane: Lane| {
            let (slices, before) = (self.placements(lane), known.placements(lane).len().max(1));
            slices.len() >= before
                && slices.len().is_multiple_of(before)
                && slices.iter().all(|placement| placement.is_well_formed(self.stores.len()))
        };
        self.version > known.version
            && self.cluster.is_some_and(|theirs| known.cluster.is_none_or(|ours| ours == theirs))
            && (known.stores.len()..usize::from(u16::MAX)).contains(&self.stores.len())
            && self.page_groups > 0
            && Lane::ALL.into_iter().all(is_well_formed)
    }

    pub fn store(&self, store: StoreId) -> Option<&StoreEntry> {
        self.stores.get(usize::from(store.0))
    }

    /// All that have not been removed.
    pub fn members(&self) -> impl Iterator<Item = (StoreId, &StoreEntry)> + Clone {
        let all = (0..).map(StoreId).zip(&self.stores);
        all.filter(|(_, entry)| entry.state != StoreState::Removed)
    }

    pub fn voters(&self) -> impl Iterator<Item = StoreId> + Clone {
        self.members().filter_map(|(store, entry)| entry.votes.then_some(store))
    }

    pub fn placements(&self, lane: Lane) -> &[Placement] {
        &self.slices[lane as usize]
    }

    /// Of both lanes.
    pub fn all_placements(&self) -> impl Iterator<Item = (Lane, Slice, &Placement)> + Clone {
        Lane::ALL.into_iter().flat_map(|lane| {
            self.placements(lane).iter().enumerate().map(move |(slice, it)| (lane, slice, it))
        })
    }

    pub fn seats_of(&self, lane: Lane, store: StoreId) -> impl Iterator<Item = (Slice, Seat)> {
        let placements = self.placements(lane).iter().enumerate();
        placements.filter_map(move |(slice, placement)| Some((slice, placement.seat_of(store)?)))
    }

    pub fn has_role(&self, store: StoreId) -> bool {
        self.all_placements().any(|(.., placement)| placement.role_of(store).is_some())
    }

    pub fn lot_of_page(&self, page: PageId) -> Lot {
        // Each group that was added took an equal share from all before it.
        let takes = |group: &u64| {
            let draw = PageId { tree: TreeId(page.stable_hash()), number: *group };
            draw.stable_hash().is_multiple_of(group + 1)
        };
        let groups = u64::from(self.page_groups);
        let section = PageId { number: page.number & !self.section_mask, ..page };
        Lot((1..groups).rev().find(takes).unwrap_or(0) + groups * (section.stable_hash() >> 16))
    }

    pub fn slice_of(&self, lane: Lane, lot: Lot) -> Slice {
        match self.placements(lane).len() {
            0 | 1 => 0,
            count => (lot.0 % count as u64) as Slice,
        }
    }

    pub fn slice_of_page(&self, page: PageId) -> Slice {
        self.slice_of(Lane::Page, self.lot_of_page(page))
    }

    pub fn slice_of_log(&self, log: Incarnation) -> Slice {
        self.slice_of(Lane::Log, Lot::of_log(log))
    }
}
