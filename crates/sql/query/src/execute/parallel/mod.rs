//! A query's part in workers. `workers/README.md` has the design.
//!
//! | File | Subject |
//! |---|---|
//! | `gather.rs` | the leader: hires workers, or else does without |
//! | `stages.rs` | a worker: runs the input of each exchange in turn |
//! | `outbox.rs`, `inbox.rs` | rows on their way, and those that have come |
//! | `codec.rs` | their bytes |

mod codec;
mod gather;
mod inbox;
mod outbox;
mod stages;

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use tidepool_types::Value;

pub use self::gather::Gathering;
pub use self::inbox::{Receiving, Station};
pub use self::stages::run_fragment;
use crate::node::Program;

/// For the counts of EXPLAIN ANALYZE.
const PROFILE_STREAM: u32 = u32::MAX;

#[derive(Serialize, Deserialize)]
struct Brief<'a> {
    fragment: Cow<'a, Program>,
    parameters: Cow<'a, [Value]>,
    /// One for each of the exchanges' filters.
    filter_ids: Vec<u64>,
    is_profiled: bool,
}
