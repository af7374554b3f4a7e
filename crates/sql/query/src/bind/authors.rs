//! Whose code is being bound, in a session that confines code.
//!
//! A plan mixes the statement's own expressions with those of views, defaults, domains and policies. So each part of theirs that
//! needs the host is marked with its author, and runs through [`crate::Host::confine`] wherever the planner moves it.

use tidepool_catalog::{Catalog, ObjectId};
use tidepool_types::Volatility;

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

impl Binder<'_> {
    /// The author of `owner`'s code, if it is used here. The outermost counts, since it chooses what the others are given.
    pub(super) fn author_within(&self, owner: Option<ObjectId>) -> Option<ObjectId> {
        let is_confined = |owner: &ObjectId| {
            self.environment.confinement != Confinement::Off && !self.catalog.is_superuser(*owner)
        };
        self.author.or(owner.filter(is_confined))
    }

    /// The author that a call is marked with. A materialized view must hold what its owner would read, so
    /// while one is filled, only calls that may write are confined.
    pub(super) fn author_of_call(&self, volatility: Volatility) -> Option<ObjectId> {
        self.author.filter(|_| !self.is_filling || volatility == Volatility::Volatile)
    }

    /// Whose right to change something counts.
    pub(super) fn writer(&self) -> ObjectId {
        self.role_of(self.author)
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
