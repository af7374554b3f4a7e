//! The list of stores, and the groups of three in it.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidepool_base::StoreId;

/// The stores in a group, unless the cluster has only one.
pub const COPIES: usize = 3;
const MAX_STORES: usize = 100 * COPIES;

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

/// Neighbours in the list of stores that hold copies of the same logs and pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Group(pub u16);

/// A store's position within its group, below [`COPIES`].
pub type Seat = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    stores: u16,
}

impl Layout {
    /// `None` unless there is one store, for development, or a multiple of three up to 300.
    pub fn new(stores: usize) -> Option<Layout> {
        let valid =
            stores == 1 || ((1..=MAX_STORES).contains(&stores) && stores.is_multiple_of(COPIES));
        Some(Layout { stores: u16::try_from(stores).ok().filter(|_| valid)? })
    }

    pub fn stores(self) -> impl Iterator<Item = StoreId> {
        (0..self.stores).map(StoreId)
    }

    pub fn store_count(self) -> usize {
        self.stores.into()
    }

    pub fn groups(self) -> impl Iterator<Item = Group> {
        (0..self.group_count()).map(Group)
    }

    pub fn seats(self) -> Range<Seat> {
        0..self.store_count().min(COPIES)
    }

    pub fn quorum(self) -> usize {
        self.seats().len() / 2 + 1
    }

    pub fn store_at(self, group: Group, seat: Seat) -> StoreId {
        StoreId(group.0 * COPIES as u16 + seat as u16)
    }

    pub fn place_of(self, store: StoreId) -> (Group, Seat) {
        (Group(store.0 / COPIES as u16), usize::from(store.0) % COPIES)
    }

    /// The other stores of `store`'s group.
    pub fn peers_of(self, store: StoreId) -> impl Iterator<Item = StoreId> {
        let (group, _) = self.place_of(store);
        self.seats().map(move |seat| self.store_at(group, seat)).filter(move |peer| *peer != store)
    }

    fn group_count(self) -> u16 {
        self.stores.div_ceil(COPIES as u16)
    }
}
