//! How far apart the packets for pages should be.
//!
//! Reads scatter over all stores, so among many of them each would be a packet of its own. Where the network is short of
//! packets, its round trip grows, as the logs show. Then reads wait for company, and are judged with that much more patience.

use std::time::Duration;

use tidepool_base::Moment;

use super::QuorumClient;
use crate::StoreId;
use crate::map::FEW_STORES;

/// A node writes to about this many stores in a round trip.
const STORES_PER_ROUND_TRIP: u32 = 48;
const MAX_SPACING: Duration = Duration::from_millis(60);
/// A store that takes longer says nothing about the network.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(100);

/// Times one call for the logs at a time.
#[derive(Default)]
pub(super) struct RoundTrip {
    timed: Option<(StoreId, u64, Moment)>,
    smoothed: Duration,
}

impl RoundTrip {
    pub fn note_call(&mut self, now: Moment, store: StoreId, number: u64) {
        if self.timed.is_none_or(|(.., sent)| now - sent > MAX_ROUND_TRIP) {
            self.timed = Some((store, number, now));
        }
    }

    pub fn note_reply(&mut self, now: Moment, store: StoreId, number: u64) {
        if let Some((.., sent)) = self.timed.take_if(|it| (it.0, it.1) == (store, number))
            && now - sent <= MAX_ROUND_TRIP
        {
            self.smoothed = (self.smoothed * 7 + (now - sent)) / 8;
        }
    }
}

impl QuorumClient {
    /// How long frames for pages may be held back, to go to their store with others.
    pub fn spacing(&self) -> Duration {
        match self.map().stores.len() {
            ..=FEW_STORES => Duration::ZERO,
            stores => {
                MAX_SPACING.min(self.round_trip.smoothed * stores as u32 / STORES_PER_ROUND_TRIP)
            }
        }
    }
}
