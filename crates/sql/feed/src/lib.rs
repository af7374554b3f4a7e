//! The change feed. README.md says why it misses nothing.
//!
//! ```text
//! logs -> capture/ -> the stream (record, segments) -> reader -> decode/ -> a slot's consumer
//! ```

mod capture;
mod decode;
mod event;
mod fork;
mod luggage;
mod reader;
mod record;
mod segments;
mod slots;
mod start;
mod upkeep;
mod views;

use std::sync::OnceLock;

pub use capture::{Capture, Cluster, LoggedChange, Parcel};
pub use decode::{Message, Messages, Options, Presentation};
pub use luggage::{Arrival, Luggage};
pub use reader::Reader;
pub use segments::{Lsn, current_position, stored_position};
pub use slots::{HeldSlot, MAX_SLOTS, NewSlot, Plugin, Progress, Sender, Slot};
pub use upkeep::{abandon, tidy};
pub use views::{Standing, standings, views};

/// Called on each thread that decodes for a session, which would otherwise keep to the cores of the one that started it.
pub static ON_DECODING_THREAD: OnceLock<fn()> = OnceLock::new();

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_release_is_understood() {
        tidepool_fuzz::recorded::<tidepool_catalog::FeedState>("feed-state");
        tidepool_fuzz::recorded::<Slot>("feed-slots");
        tidepool_fuzz::recorded::<segments::Segment>("feed-segments");
        tidepool_fuzz::recorded::<segments::Spill>("feed-spills");
        tidepool_fuzz::recorded::<fork::Forks>("feed-forks");
        tidepool_fuzz::recorded::<Luggage>("feed-luggage");
        tidepool_fuzz::recorded::<Arrival>("feed-arrivals");
    }
}
