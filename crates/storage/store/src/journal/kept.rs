//! Copies in memory of small payloads that are likely to be read.
//!
//! A delta of 30 bytes costs a read of the disk, as its page's image does. The kernel can't keep
//! them cheaply, since each lies in a block of its own among images. Here one takes about 80 bytes.
//! A payload never changes and its location is never used again, so a copy can't go stale.

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

use super::Location;

/// About what the map and the allocator add to each.
const OVERHEAD_BYTES: usize = 56;

#[derive(Default)]
pub(super) struct Kept {
    payloads: IndexMap<Location, Box<[u8]>, FxBuildHasher>,
    bytes: usize,
    hand: usize,
}

impl Kept {
    pub fn get(&self, location: Location) -> Option<&[u8]> {
        self.payloads.get(&location).map(|payload| &**payload)
    }

    pub fn insert(&mut self, location: Location, payload: &[u8]) {
        self.bytes += payload.len() + OVERHEAD_BYTES;
        self.payloads.insert(location, payload.into());
    }

    /// Nothing says which will be read next, so any may go.
    pub fn shrink_to(&mut self, budget_bytes: usize) {
        while self.bytes > budget_bytes {
            self.hand = (self.hand + 1) % self.payloads.len();
            self.remove(*self.payloads.get_index(self.hand).expect("the hand is in range").0);
        }
    }

    pub fn remove(&mut self, location: Location) {
        let payload = self.payloads.swap_remove(&location);
        self.bytes -= payload.map_or(0, |payload| payload.len() + OVERHEAD_BYTES);
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes
    }
}
