//! What the system tables and functions say of partitions.

use std::sync::Arc;

use tidepool_types::{ObjectNames, Result, Value};

use super::*;
use crate::{IndexSource, PartitionBound, Relation, Table};

/// Completes a table's row of `pg_class`.
pub(super) fn describe_table(catalog: &Catalog, table: &Table, rows: &mut Rows) {
    if table.partitioning.is_some() {
        fill!(rows, relkind: "p", relam: 0, relfilenode: 0);
        fill!(rows, relhassubclass: catalog.partitions_of(table.id).next().is_some());
    }
    if catalog.children_of(table).next().is_some() {
        fill!(rows, relhassubclass: true);
    }
    let key = catalog.ancestors_of(table.id).next().and_then(|parent| parent.partitioning.as_ref());
    if let Some((partition, key)) = table.partition.as_ref().zip(key) {
        fill!(rows, relispartition: true, relpartbound: partition.bound.definition(key, &Default::default()));
    }
}

/// Completes an index's row of `pg_class`.
pub(super) fn describe_index(catalog: &Catalog, table: &Table, index: ObjectId, rows: &mut Rows) {
    if table.partitioning.is_some() {
        let has_heir = catalog.partitions_of(table.id).any(|it| it.heir_of(index).is_some());
        fill!(rows, relkind: "I", relfilenode: 0, relhassubclass: has_heir);
    }
    fill!(rows, relispartition: table.origin_of(index).is_some());
}

pub(super) fn inheritances(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    for table in catalog.tables() {
        if let Some(parent) = table.inherits {
            row!(rows, inhrelid: table.id, inhparent: parent, inhseqno: 1);
        }
        for id in table.index_names().map(|index| index.0).chain([table.id]) {
            if let Some(parent) = parent_of(catalog, id) {
                row!(rows, inhrelid: id, inhparent: parent, inhseqno: 1);
            }
        }
    }
}

pub(super) fn partitioned_tables(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    for (table, it) in catalog.tables().filter_map(|it| Some((it, it.partitioning.as_ref()?))) {
        let is_default =
            |it: &&Arc<Table>| it.partition.iter().any(|it| it.bound == PartitionBound::Default);
        let default = catalog.partitions_of(table.id).find(is_default).map_or(0, |it| it.id.0);
        let expressions = it.key.iter().filter_map(|part| match &part.source {
            IndexSource::Expression(text) => Some(format!("({text})")),
            IndexSource::Column(_) => None,
        });
        let expressions = expressions.reduce(|all, next| format!("{all}, {next}"));
        row!(rows, partrelid: table.id, partstrat: &it.strategy.name()[..1], partdefid: default);
        fill!(rows, partnatts: it.key.len() as i32, partexprs: expressions);
        fill!(rows, partattrs: vector(it.key.iter().map(|part| part.column().map_or(0, number))));
        fill!(rows, partclass: vector(it.key.iter().map(|part| part.data_type.oid())));
        fill!(rows, partcollation: vector(it.key.iter().map(|part| relations::collation_of(&part.data_type))));
    }
}

/// Of a table or an index.
fn parent_of(catalog: &Catalog, id: ObjectId) -> Option<ObjectId> {
    match catalog.relation(id)? {
        Relation::Table(table) => Some(table.partition.as_ref()?.parent),
        Relation::Index(table, _) => table.origin_of(id),
        _ => None,
    }
}

/// A relation and then its ancestors, if it is a partition or has any.
pub(super) fn lineage(viewer: &Viewer, id: ObjectId) -> Vec<Value> {
    let catalog = &viewer.catalog;
    let is_partitioned = matches!(catalog.relation(id), Some(Relation::Table(it) | Relation::Index(it, _)) if it.partitioning.is_some());
    let first = Some(id).filter(|&id| is_partitioned || parent_of(catalog, id).is_some());
    std::iter::successors(first, |&id| parent_of(catalog, id))
        .map(|id| as_class(viewer, id))
        .collect()
}

/// Level by level: each relation, its parent, whether it is a leaf, and its level.
pub(super) fn tree(viewer: &Viewer, root: ObjectId) -> Vec<Vec<Value>> {
    let (catalog, mut rows) = (&viewer.catalog, Vec::new());
    let mut waiting =
        std::collections::VecDeque::from_iter(lineage(viewer, root).first().map(|_| (root, 0)));
    while let Some((id, level)) = waiting.pop_front() {
        let Some(Relation::Table(table) | Relation::Index(table, _)) = catalog.relation(id) else {
            continue;
        };
        let below = catalog
            .partitions_of(table.id)
            .filter_map(|it| if id == table.id { Some(it.id) } else { it.heir_of(id) });
        let mut below: Vec<_> = below.map(|id| (id, level + 1)).collect();
        below.sort();
        waiting.extend(below);
        let parent = parent_of(catalog, id).map(|id| as_class(viewer, id));
        rows.push(vec![
            as_class(viewer, id),
            parent.into(),
            table.partitioning.is_none().into(),
            Value::Int(level),
        ]);
    }
    rows
}

fn as_class(viewer: &Viewer, id: ObjectId) -> Value {
    Value::object(id.0, viewer.name_of(&Type::RegClass, id.0).unwrap_or_default())
}

pub(super) fn root(viewer: &Viewer, arguments: &[Value]) -> Result<Value> {
    Ok(lineage(viewer, ObjectId(arguments[0].as_int()? as u32)).pop().into())
}

pub(super) fn key_definition(viewer: &Viewer, arguments: &[Value]) -> Result<Value> {
    let table = viewer.catalog.table(ObjectId(arguments[0].as_int()? as u32));
    Ok(table.and_then(|table| Some(table.partitioning.as_ref()?.definition(table))).into())
}
