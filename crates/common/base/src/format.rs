//! What lets two releases run in one cluster.
//!
//! A *format* numbers everything that processes send each other or store. A cluster is in one format at
//! a time, which its control plane holds and only `tidepool upgrade` raises. A release knows a range of them.
//!
//! To change a message or a stored form, raise [`Format::NEWEST`], add a variant at the end of its enum, and
//! make that variant only once the cluster is in the new format. Code for the old one may go when
//! [`Format::OLDEST`] passes it, a release later. Tests hold each type against what the last release
//! wrote (`crates/testing/fuzz/recorded`).
//!
//! A release that changes messages in any other way raises both bounds past the last release's, which
//! the handshake then turns away. It still reads what that release has stored.
//!
//! This build speaks formats 14 and 15. It reads what formats 4 to 13 stored, but can't run beside them, so
//! upgrading needs a full stop.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u8);

impl Format {
    pub const OLDEST: Format = Format(14);
    pub const NEWEST: Format = Format(15);
}

impl std::fmt::Display for Format {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}
