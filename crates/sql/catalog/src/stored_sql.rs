//! SQL that a definition keeps, such as a CHECK's condition.

use std::fmt;
use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::ObjectId;

/// Text that must mean tomorrow, to any role, what it meant to the one who wrote it.
///
/// So it names every object with its schema, and its literals need no setting to be read. A name
/// alone does not settle a call, because `bank.norm(email)` may gain an overload that fits better.
/// So a call is resolved only among `uses`, and one that has no schema is of a built-in.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredSql {
    pub text: String,
    /// The functions, types and relations that it names.
    pub uses: Vec<ObjectId>,
}

impl StoredSql {
    /// Text that names only columns and built-ins.
    pub fn plain(text: impl Into<String>) -> StoredSql {
        StoredSql { text: text.into(), uses: Vec::new() }
    }
}

impl Deref for StoredSql {
    type Target = str;

    fn deref(&self) -> &str {
        &self.text
    }
}

impl fmt::Display for StoredSql {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.text.fmt(formatter)
    }
}
