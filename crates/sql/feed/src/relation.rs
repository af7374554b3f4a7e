//! A table as the stream describes it: all that its changes will need, however long after the table has gone.

use serde::{Deserialize, Serialize};
use tidepool_catalog::{
    Catalog, Column, ColumnDefault, ObjectId, ReplicaIdentity, StoredSql, Table,
};

/// PostgreSQL's clients know the types below this.
const FIRST_UNKNOWN_TYPE: u32 = 10_000;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Relation {
    pub database: ObjectId,
    /// The table and then its ancestors.
    pub line: Vec<Name>,
    /// With the dropped ones.
    pub columns: Vec<Attribute>,
    pub routes: Vec<Route>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Name {
    pub id: ObjectId,
    pub schema: String,
    pub name: String,
    pub identity: ReplicaIdentity,
    pub identity_columns: Vec<u16>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Attribute {
    #[serde(with = "tidepool_types::stored_form")]
    pub column: Column,
    pub is_generated: bool,
    pub type_id: u32,
    /// As SQL writes it.
    pub type_name: String,
    /// Of the type, or a domain's base, unless clients know `type_id`. It is empty for `pg_catalog`.
    pub type_schema: Option<String>,
}

/// See [`tidepool_catalog::Route`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Route {
    pub publication: String,
    pub publishes: [bool; 4],
    pub height: usize,
    pub columns: Option<Vec<u16>>,
    pub filter: Option<StoredSql>,
}

impl Relation {
    pub fn of(catalog: &Catalog, table: &Table) -> Relation {
        let name = |table: &Table| Name {
            id: table.id,
            schema: catalog.name_of(table.schema).to_owned(),
            name: table.name.clone(),
            identity: table.annotations.replica_identity,
            identity_columns: table.identity_columns().unwrap_or_default(),
        };
        let route = |route: tidepool_catalog::Route<'_>| Route {
            publication: route.publication.name.clone(),
            publishes: route.publication.publishes,
            height: route.height,
            columns: route.listing.and_then(|it| it.columns.clone()),
            filter: route.listing.and_then(|it| it.filter.clone()),
        };
        Relation {
            database: catalog.own_database(),
            line: [table]
                .into_iter()
                .chain(catalog.ancestors_of(table.id).map(|it| &**it))
                .map(name)
                .collect(),
            columns: table.columns.iter().map(|column| Attribute::of(catalog, column)).collect(),
            routes: catalog.routes_of(table).map(route).collect(),
        }
    }
}

impl Attribute {
    fn of(catalog: &Catalog, column: &Column) -> Attribute {
        let of = &column.data_type;
        let type_id = column.domain.map_or(of.oid(), |domain| domain.0);
        let schema = catalog.source_of(of).and_then(|id| catalog.object(id)?.schema());
        let schema = schema.map_or("", |id| catalog.name_of(id));
        Attribute {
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
