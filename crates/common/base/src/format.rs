//! The three contracts that let one release take over from another, and give the cluster back.
//!
//! | What | Rule | Kept by |
//! |---|---|---|
//! | Messages between nodes | All members are of one [`Build`], so change them freely | the control plane, which admits no other |
//! | Messages of stores, leases, Raft and tools | This release and the last understand each other | recordings, and the handshake |
//! | Stored forms, archives among them | Every later release reads them | recordings, and real stores of each release |
//!
//! The last two go by the cluster's [`Format`], which its control plane holds and only `tidepool upgrade` raises.
//! Until then the last release must be able to read all that this one sends or stores. So to change such a form:
//!
//! 1. Raise [`Format::NEWEST`], unless this release has done so.
//! 2. Add a variant at the end of its enum, and make it only once the cluster is in the new format. Until then a feature
//!    that needs it gives 0A000. A *message* may instead gain a field at its very end, where the last release does not look.
//!    A new *question* may be asked at once, if the asker does without the answer when the last release hangs up.
//! 3. A release later, raise [`Format::OLDEST`] and delete the old writer. The old reader of a stored form stays.
//!
//! Formats 4 to 15 came before these contracts. This release reads what they stored, but can't run beside them.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u8);

impl Format {
    /// The oldest that this release can write. A cluster in an earlier one moves to it when it is opened.
    pub const OLDEST: Format = Format(16);
    pub const NEWEST: Format = Format(17);
}

impl fmt::Display for Format {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A digest of a node's source. Programs that were compiled from the same source share it, whatever their profile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build(pub u64);

impl fmt::Display for Build {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}
