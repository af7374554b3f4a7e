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
    /// The depth from which on all subtransactions up to this one share those settings.
    pub same_settings_from: usize,
    pub read_only: bool,
    pub portal_count: u64,
}

/// The settings that a stack keeps. A run of subtransactions that share theirs takes one step.
pub(crate) fn kept_settings(stack: &[Subtransaction]) -> impl Iterator<Item = &Layers> {
    std::iter::successors(stack.last(), |it| stack[..it.same_settings_from].last())
        .map(|it| &it.settings)
}
