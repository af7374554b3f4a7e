//! A cached page, with all that goes with it when it changes hands.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidepool_base::storage::PageVersion;
use tidepool_base::{Epoch, Moment, PageId, Timestamp, planted};
use tidepool_btree::Page;

use crate::config::Config;
use crate::floor::Traces;
use crate::locks::LockTable;
use crate::usage::Usage;

/// What the stores have of a page.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Stored {
    /// Of the last write that was begun.
    pub version: PageVersion,
    pub deltas: u32,
    pub delta_bytes: usize,
    pub unsaved_links: u32,
    /// Whether that version plus the unsaved changes is the page, so that a delta will do.
    pub takes_deltas: bool,
    /// It was loaded into a cache that is evicting, and has not been written since.
    pub comes_and_goes: bool,
    /// A write that was made since it was loaded is on a quorum, so no dead owner's can come back.
    pub outranks_ghosts: bool,
}

/// Changes that no write of the page has taken yet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Unsaved {
    /// They all lie above this. Links, which are only hints, leave it at the maximum.
    pub mark: Timestamp,
    #[serde(skip)]
    pub due: Moment,
}

/// All that moves when a page changes hands.
#[derive(Debug, Serialize, Deserialize)]
pub struct Contents {
    #[serde(with = "tidepool_btree::with_intents")]
    pub(crate) page: Page,
    pub(crate) locks: LockTable,
    pub(crate) stored: Stored,
    pub(crate) unsaved: Option<Unsaved>,
    pub(crate) usage: Usage,
    pub(crate) traces: Traces,
    /// And has not moved since (`relink.rs`).
    pub(crate) is_made_in_bulk: bool,
    /// Clocks don't compare across nodes, so moments travel as distances from now.
    pub(crate) due_in: Duration,
    pub(crate) window_age: Duration,
}

impl Contents {
    pub(crate) fn new(page: Page, stored: Stored) -> Contents {
        Contents {
            page,
            locks: LockTable::default(),
            stored,
            unsaved: None,
            usage: Usage::default(),
            traces: Traces::default(),
            is_made_in_bulk: false,
            due_in: Duration::ZERO,
            window_age: Duration::MAX,
        }
    }
}

impl Stored {
    pub fn after_image(version: PageVersion) -> Stored {
        Stored { version, takes_deltas: true, ..Stored::default() }
    }

    /// Whether the page's next write may be a delta, as far as their number goes.
    pub fn has_room_for_delta(&self, config: &Config, id: PageId) -> bool {
        // A page that is loaded for each change pays for its deltas each time, here and in a store.
        let usual = config.deltas_per_image / if self.comes_and_goes { 3 } else { 1 };
        // Pages that are written in step would otherwise all need their images at once.
        self.takes_deltas && self.deltas < usual / 2 + (id.stable_hash() >> 32) as u32 % (usual + 1)
    }
}

/// A dead owner may have left a later counter on one store. The new epoch outranks it.
pub fn next_version(last: PageVersion, epoch: Epoch) -> PageVersion {
    let epoch = if planted!(version_without_epoch) { last.epoch } else { epoch };
    PageVersion { epoch: epoch.max(last.epoch), counter: last.counter + 1 }
}
