//! Whose code is being bound, in a session that confines code.
//!
//! A plan mixes the statement's own expressions with those of views, defaults, domains and policies. So each part of theirs that
//! needs the host is marked with its author, and runs through [`crate::Host::confine`] wherever the planner moves it.

use tidepool_catalog::{Catalog, ObjectId};
use tidepool_types::{Result, SqlError, sql_error};

use super::Binder;

/// What `tidepool.confine_code` means for a statement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Confinement {
    #[default]
    Off,
    /// The stored code that it uses is confined.
    StoredCode,
    /// Confined code has issued it, and may leave it behind in a cursor.
    Everything,
}

/// Whose rights `author`'s code has when it is confined. Anyone may ask for that, so it never gains any that `caller` lacks.
pub fn confined_role(catalog: &Catalog, caller: ObjectId, author: ObjectId) -> ObjectId {
    if catalog.acts_as(caller, author) { author } else { caller }
}

/// The error of sealed code that tries to have an effect.
pub fn sealed(deed: std::fmt::Arguments<'_>) -> SqlError {
    sql_error!(
        INSUFFICIENT_PRIVILEGE,
        "another role's code cannot {deed} while a materialized view is filled"
    )
}

impl Binder<'_> {
    /// The author of `owner`'s code, if it is used here. The outermost counts, since it chooses what the others are given.
    pub(super) fn author_within(&self, owner: Option<ObjectId>) -> Option<ObjectId> {
        let is_confined = |owner: &ObjectId| {
            self.environment.confinement != Confinement::Off && !self.catalog.is_superuser(*owner)
        };
        self.author.or(owner.filter(is_confined))
    }

    /// A materialized view must hold what its owner would read, so the views under it read as that role. Their
    /// authors must not learn what they read, and so their code is *sealed*: it can have no effect but its value.
    pub(super) fn is_sealed(&self) -> bool {
        self.is_filling && self.role_of(self.author) != self.environment.viewer.role
    }

    pub(super) fn require_unsealed(&self, function: &str) -> Result<()> {
        if self.is_sealed() { Err(sealed(format_args!("call {function}()"))) } else { Ok(()) }
    }

    /// The author that a call is marked with.
    pub(super) fn author_of_call(&self) -> Option<ObjectId> {
        self.author.filter(|_| !self.is_sealed())
    }

    /// What `current_user` will be, for what is being bound.
    pub(super) fn invoker(&self) -> ObjectId {
        self.invoker_within(None)
    }

    pub(super) fn invoker_within(&self, owner: Option<ObjectId>) -> ObjectId {
        self.role_of(self.author_within(owner).filter(|_| !self.is_filling))
    }

    fn role_of(&self, author: Option<ObjectId>) -> ObjectId {
        let caller = self.environment.viewer.role;
        author.map_or(caller, |it| confined_role(self.catalog, caller, it))
    }
}
