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
//! the handshake then turns away. It still reads what that release has stored. Formats 8 and 9 are such
//! a step: they are 6 and 7, or 4 and 5, with other messages, and a cluster goes on in them once it has been restarted.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u8);

impl Format {
    pub const OLDEST: Format = Format(8);
    pub const NEWEST: Format = Format(9);
}

impl std::fmt::Display for Format {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}
