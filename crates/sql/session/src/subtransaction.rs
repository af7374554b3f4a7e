//! Savepoints and EXCEPTION blocks.

use tidepool_catalog::Mark;
use tidepool_txn::Savepoint;

use crate::settings::Layers;

/// What a savepoint or an EXCEPTION block rolls back to.
pub(crate) struct Subtransaction {
    pub name: Option<String>,
    pub writes: Savepoint,
    pub definitions: Mark,
    pub notifications: usize,
    pub advisory_locks: crate::advisory::Mark,
    pub settings: Layers,
    pub read_only: bool,
    pub portal_count: u64,
}
