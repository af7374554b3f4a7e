//! Publications: which changes of which tables a slot's consumer may ask for.
//!
//! A table that a publication names has a [`Listing`] among its own members. So its row filter follows renames, and
//! goes with the table, as a CHECK does.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_types::{Result, sql_error};

use crate::{Access, Catalog, Event, ObjectId, ReplicaIdentity, StoredSql, Table};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Publication {
    pub id: ObjectId,
    pub name: String,
    pub has_all_tables: bool,
    /// FOR TABLES IN SCHEMA: the id of each entry, and its schema.
    pub schemas: Vec<(ObjectId, ObjectId)>,
    /// By [`Event`].
    pub publishes: [bool; 4],
    /// A partition's changes appear as those of its topmost ancestor that is published.
    pub is_via_root: bool,
    pub access: Access,
    pub comment: Option<String>,
}

/// A table's entry in a publication.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    pub id: ObjectId,
    pub publication: ObjectId,
    /// In order. `None` for all, also those that are added later.
    pub columns: Option<Vec<u16>>,
    pub filter: Option<StoredSql>,
    /// The columns that the filter reads.
    pub reads: Vec<u16>,
}

/// How one publication shows a table's changes.
#[derive(Clone, Copy)]
pub struct Route<'catalog> {
    pub publication: &'catalog Publication,
    /// The table itself, or an ancestor. Their columns have the same positions.
    pub target: &'catalog Table,
    /// How many levels the target lies above the table.
    pub height: usize,
    /// The target's, unless the publication has all of its schema.
    pub listing: Option<&'catalog Listing>,
}

impl Route<'_> {
    /// Why its filter or its columns don't suit the table's replica identity.
    pub(crate) fn flaw_for(&self, table: &Table) -> Option<&'static str> {
        let (listing, own) = (self.listing?, table.identity_columns().unwrap_or_default());
        let is_full = table.annotations.replica_identity == ReplicaIdentity::Full;
        let lacks_some = |list: &Vec<u16>| is_full || own.iter().any(|it| !list.contains(it));
        if listing.reads.iter().any(|column| !own.contains(column)) {
            return Some(
                "Column used in the publication WHERE expression is not part of the replica identity.",
            );
        }
        (listing.columns.as_ref().is_some_and(lacks_some))
            .then_some("Column list used by the publication does not cover the replica identity.")
    }
}

impl Publication {
    pub fn covers_schema(&self, schema: ObjectId) -> bool {
        self.has_all_tables || self.schemas.iter().any(|it| it.1 == schema)
    }
}

impl Table {
    pub fn may_be_published(&self) -> bool {
        !self.is_temporary() && !self.unlogged && self.materialized.is_none()
    }

    pub fn listing_in(&self, publication: ObjectId) -> Option<&Listing> {
        self.listings.iter().find(|it| it.publication == publication)
    }

    /// The index by which a subscriber finds a row.
    pub fn identity_index(&self) -> Option<ObjectId> {
        match self.annotations.replica_identity {
            ReplicaIdentity::Default => self.primary_key.as_ref().map(|key| key.id),
            ReplicaIdentity::Index(id) => self.index_names().any(|it| it.0 == id).then_some(id),
            ReplicaIdentity::Nothing | ReplicaIdentity::Full => None,
        }
    }

    /// The columns by which a subscriber finds a row, unless there is no way to.
    pub fn identity_columns(&self) -> Option<Vec<u16>> {
        if self.annotations.replica_identity == ReplicaIdentity::Full {
            return Some(self.live_columns().map(|it| it.0).collect());
        }
        match self.index(self.identity_index()?) {
            Some(index) => index.written_columns(self),
            None => Some(self.key_columns().to_vec()),
        }
    }
}

impl Catalog {
    pub fn publication_named(&self, name: &str) -> Result<&Arc<Publication>> {
        let found = self.publications().find(|it| it.name == name);
        found.ok_or_else(|| sql_error!(UNDEFINED_OBJECT, "publication \"{name}\" does not exist"))
    }

    pub fn routes_of<'c>(&'c self, table: &'c Table) -> impl Iterator<Item = Route<'c>> {
        self.publications().filter_map(move |publication| self.route(publication, table))
    }

    fn route<'c>(&'c self, publication: &'c Publication, table: &'c Table) -> Option<Route<'c>> {
        let line = [table].into_iter().chain(self.ancestors_of(table.id).map(|it| &**it));
        let is_named = |it: &Table| {
            publication.covers_schema(it.schema) || it.listing_in(publication.id).is_some()
        };
        let topmost = line.enumerate().filter(|it| is_named(it.1)).last()?;
        let (height, target) = if publication.is_via_root { topmost } else { (0, table) };
        let listing =
            target.listing_in(publication.id).filter(|_| !publication.covers_schema(target.schema));
        (table.may_be_published() && (publication.is_via_root || table.partitioning.is_none()))
            .then_some(Route { publication, target, height, listing })
    }

    /// The tables whose names a publication's changes bear.
    pub fn tables_in<'c>(
        &'c self,
        publication: &'c Publication,
    ) -> impl Iterator<Item = Route<'c>> {
        let routes = self.tables().filter_map(move |table| self.route(publication, table));
        routes.filter(|route| route.height == 0)
    }

    /// Fails if a subscriber would be sent updates or deletions of the table that it could not apply.
    pub fn check_replica_identity(&self, table: &Table, event: Event) -> Result<()> {
        let (verb, doing, plural) = match event {
            Event::Update => ("update", "updating", "updates"),
            Event::Delete => ("delete from", "deleting from", "deletes"),
            Event::Insert | Event::Truncate => return Ok(()),
        };
        let (name, mut lacks_identity) = (&table.name, false);
        for route in self.routes_of(table).filter(|it| it.publication.publishes[event as usize]) {
            if let Some(flaw) = route.flaw_for(table) {
                let error = sql_error!(INVALID_COLUMN_REFERENCE, "cannot {verb} table \"{name}\"");
                return Err(error.with_detail(flaw));
            }
            lacks_identity = table.identity_columns().is_none();
        }
        if lacks_identity {
            let error = sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot {verb} table \"{name}\" because it does not have a replica identity and publishes {plural}"
            );
            return Err(error.with_hint(format!(
                "To enable {doing} the table, set REPLICA IDENTITY using ALTER TABLE."
            )));
        }
        Ok(())
    }
}
