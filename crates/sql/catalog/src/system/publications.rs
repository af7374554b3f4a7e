//! The system tables and functions that describe publications.

use tidepool_types::{RecordType, Result};

use super::*;
use crate::{ColumnDefault, Listing, Route};

pub(super) fn publications(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    for it in catalog.publications() {
        let [inserts, updates, deletes, truncates] = it.publishes;
        row!(rows, oid: it.id, pubname: &it.name, pubowner: it.access.owner, puballtables: it.has_all_tables);
        fill!(rows, pubinsert: inserts, pubupdate: updates, pubdelete: deletes, pubtruncate: truncates, pubviaroot: it.is_via_root);
    }
}

pub(super) fn schemas(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    for publication in catalog.publications() {
        for &(id, schema) in &publication.schemas {
            row!(rows, oid: id, pnpubid: publication.id, pnnspid: schema);
        }
    }
}

pub(super) fn listings(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    for table in catalog.tables() {
        for it in &table.listings {
            row!(rows, oid: it.id, prpubid: it.publication, prrelid: table.id, prqual: it.filter.as_deref(), prattrs: column_numbers(it));
        }
    }
}

fn column_numbers(listing: &Listing) -> Option<Value> {
    Some(vector(listing.columns.as_ref()?.iter().map(|&at| number(at))))
}

pub(super) fn summaries(viewer: &Viewer, rows: &mut Rows) {
    let catalog = &viewer.catalog;
    for route in catalog.publications().flat_map(|it| catalog.tables_in(it)) {
        let Route { publication, target, listing, .. } = route;
        let chosen = listing.and_then(|it| it.columns.as_ref());
        let columns = target.live_columns().filter(|(at, column)| {
            chosen.is_none_or(|chosen| chosen.contains(at))
                && !matches!(column.default, Some(ColumnDefault::Generated(_)))
        });
        let filter = listing.and_then(|it| it.filter.as_ref());
        row!(rows, pubname: &publication.name, schemaname: catalog.name_of(target.schema), tablename: &target.name);
        fill!(rows, attnames: array(columns.map(|it| &it.1.name)), rowfilter: filter.map(|it| viewer.describer().shortened(it)));
    }
}

/// `pg_get_publication_tables`.
pub(super) fn tables_of(Viewer { catalog, .. }: &Viewer, arguments: &[Value]) -> Result<Value> {
    let fields = [("relid", Type::Oid), ("attrs", Type::Int2Vector), ("qual", Type::NodeTree)];
    let of = RecordType::anonymous(fields.map(|(name, of)| (name.into(), of)).into());
    let row = |Route { target, listing, .. }| {
        let (columns, filter) =
            (listing.and_then(column_numbers), listing.and_then(|it| it.filter.as_deref()));
        Value::record(of.clone(), vec![target.id.into(), columns.into(), filter.into()])
    };
    Ok(array(catalog.tables_in(catalog.publication_named(arguments[0].as_str()?)?).map(row)))
}
