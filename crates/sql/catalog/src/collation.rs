//! The collations that a column, an index or an expression can name.

use serde::{Deserialize, Serialize};
use tidepool_types::{Result, SqlError};

/// All of these order text by its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collation(pub u32);

const KNOWN: [(u32, &str); 4] =
    [(100, "default"), (950, "C"), (951, "POSIX"), (12340, "ucs_basic")];

impl Collation {
    pub const DEFAULT: Collation = Collation(100);

    pub fn all() -> impl Iterator<Item = Collation> {
        KNOWN.iter().map(|known| Collation(known.0))
    }

    pub fn named(name: &str) -> Result<Collation> {
        let found = Collation::all().find(|collation| collation.name() == name);
        found.ok_or_else(|| SqlError::unsupported(format_args!("collation \"{name}\"")))
    }

    pub fn name(self) -> &'static str {
        KNOWN.iter().find(|known| known.0 == self.0).map_or("default", |known| known.1)
    }
}
