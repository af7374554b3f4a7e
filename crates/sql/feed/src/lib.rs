//! The change feed. README.md says why it misses nothing.
//!
//! ```text
//! logs -> capture/ -> the stream (record, segments) -> reader -> decode/ -> a slot's consumer
//! ```

mod capture;
mod decode;
mod reader;
mod record;
mod relation;
mod segments;
mod slots;
mod start;
mod upkeep;
mod views;

use std::sync::OnceLock;

use tidepool_txn::panics::contain;
use tidepool_types::{Result, SqlError};

pub use capture::{Capture, Cluster, LoggedChange, Parcel};
pub use decode::{Message, Messages, Options, Presentation};
pub use reader::Reader;
pub use segments::{Lsn, current_position, stored_position};
pub use slots::{HeldSlot, MAX_SLOTS, NewSlot, Plugin, Progress, Sender, Slot};
pub use upkeep::{abandon, tidy};
pub use views::views;

/// Called on each thread that decodes for a session, which would otherwise keep to the cores of the one that started it.
pub static ON_DECODING_THREAD: OnceLock<fn()> = OnceLock::new();

/// Starts the work at once, on another thread.
fn aside<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> blocking::Task<Result<T>> {
    blocking::unblock(move || {
        thread_local!(static PREPARED: () = ON_DECODING_THREAD.get().map_or((), |prepare| prepare()));
        PREPARED
            .with(|()| contain(work))
            .map_err(|_| SqlError::internal("encoding or decoding a change has failed"))
    })
}
