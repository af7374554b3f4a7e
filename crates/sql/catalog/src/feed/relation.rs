//! A table as the stream describes it: all that its changes will need, however long after the table has gone.

use serde::{Deserialize, Serialize};

use crate::{Catalog, Column, ColumnDefault, ObjectId, ReplicaIdentity, StoredSql, Table};

/// PostgreSQL's clients know the types below this.
const FIRST_UNKNOWN_TYPE: u32 = 10_000;

#[derive(Debug, Serialize, Deserialize)]
pub struct FeedRelation {
    pub database: ObjectId,
    /// The table and then its ancestors.
    pub line: Vec<FeedName>,
    /// With the dropped ones.
    pub columns: Vec<FeedAttribute>,
    pub routes: Vec<FeedRoute>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FeedName {
    pub id: ObjectId,
    pub schema: String,
    pub name: String,
    pub identity: ReplicaIdentity,
    pub identity_columns: Vec<u16>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FeedAttribute {
    #[serde(with = "tidepool_types::stored_form")]
    pub column: Column,
    pub is_generated: bool,
    pub type_id: u32,
    /// As SQL writes it.
    pub type_name: String,
    /// Of the type, or a domain's base, unless clients know `type_id`. It is empty for `pg_catalog`.
    pub type_schema: Option<String>,
}

/// See [`crate::Route`].
#[derive(Debug, Serialize, Deserialize)]
pub struct FeedRoute {
    pub publication: String,
    pub publishes: [bool; 4],
    pub height: usize,
    pub columns: Option<Vec<u16>>,
    pub filter: Option<StoredSql>,
}

impl FeedRelation {
    pub fn describe(catalog: &Catalog, table: &Table) -> Vec<u8> {
        crate::stored::encode(&FeedRelation::of(catalog, table))
    }

    pub(super) fn of(catalog: &Catalog, table: &Table) -> FeedRelation {
        let name = |table: &Table| FeedName {
            id: table.id,
            schema: catalog.name_of(table.schema).to_owned(),
            name: table.name.clone(),
            identity: table.annotations.replica_identity,
            identity_columns: table.identity_columns().unwrap_or_default(),
        };
        let route = |route: crate::Route<'_>| FeedRoute {
            publication: route.publication.name.clone(),
            publishes: route.publication.publishes,
            height: route.height,
            columns: route.listing.and_then(|it| it.columns.clone()),
            filter: route.listing.and_then(|it| it.filter.clone()),
        };
        FeedRelation {
            database: catalog.own_database(),
            line: [table]
                .into_iter()
                .chain(catalog.ancestors_of(table.id).map(|it| &**it))
                .map(name)
                .collect(),
            columns: table
                .columns
                .iter()
                .map(|column| FeedAttribute::of(catalog, column))
                .collect(),
            routes: catalog.routes_of(table).map(route).collect(),
        }
    }
}

impl FeedAttribute {
    fn of(catalog: &Catalog, column: &Column) -> FeedAttribute {
        let of = &column.data_type;
        let type_id = column.domain.map_or(of.oid(), |domain| domain.0);
        let schema = catalog.source_of(of).and_then(|id| catalog.object(id)?.schema());
        let schema = schema.map_or("", |id| catalog.name_of(id));
        FeedAttribute {
            column: Column {
                default: None,
                domain: None,
                grants: Vec::new(),
                comment: None,
                ..column.clone()
            },
            is_generated: matches!(column.default, Some(ColumnDefault::Generated(_))),
            type_id,
            type_name: column.domain.map_or_else(
                || of.without_typmod().to_string(),
                |id| catalog.name_of(id).to_owned(),
            ),
            type_schema: (type_id >= FIRST_UNKNOWN_TYPE).then(|| schema.to_owned()),
        }
    }
}
