//! The system tables that describe tables, views and indexes.

use tidepool_types::{Type, Value};

use super::*;
use crate::describe::domain_check;
use crate::{
    ColumnDefault, Deferrable, Index, IndexMethod, IndexPart, IndexSource, ReferentialAction,
    Relation, ReplicaIdentity, Table,
};

pub(super) fn maker(table: &str) -> Option<Maker> {
    Some(match table {
        "pg_class" => classes,
        "pg_attribute" => attributes,
        "pg_attrdef" => defaults,
        "pg_index" => indexes,
        "pg_constraint" => constraints,
        "pg_trigger" => triggers,
        "pg_policy" => super::policies::policies,
        "pg_policies" => super::policies::summaries,
        "pg_inherits" => super::partitions::inheritances,
        "pg_partitioned_table" => super::partitions::partitioned_tables,
        "pg_rewrite" => rules,
        "pg_depend" => dependencies,
        "pg_tables" => table_summaries,
        "pg_views" => view_summaries,
        "pg_matviews" => materialized_summaries,
        "pg_indexes" => index_summaries,
        _ => return None,
    })
}

pub(super) const HEAP: u32 = 2;

/// The primary key, as the index that clients take it for, and then the secondary indexes.
pub(super) fn all_indexes(table: &Table) -> impl Iterator<Item = Index> {
    let part = |&position: &u16| {
        IndexPart::ascending(
            IndexSource::Column(position),
            table.column(position).data_type.clone(),
        )
    };
    let primary = table.primary_key.iter().map(move |key| Index {
        reverse_tree: None,
        upkeep: Default::default(),
        id: key.id,
        name: key.name.clone(),
        tree: table.tree,
        parts: key.columns.iter().map(part).collect(),
        method: IndexMethod::Btree,
        included: key.included.clone(),
        options: key.options.clone(),
        unique: true,
        deferrable: None,
        nulls_distinct: true,
        is_constraint: true,
        predicate: None,
        reads: key.columns.clone(),
        ready: true,
        comment: key.comment.clone(),
    });
    primary.chain(table.indexes.iter().cloned())
}

fn classes(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    let add = |rows: &mut Rows,
               id: ObjectId,
               schema: ObjectId,
               name: &str,
               owner: ObjectId,
               kind: &str,
               width: usize| {
        row!(rows, oid: id, relname: name, relnamespace: schema, relowner: owner, relkind: kind);
        fill!(rows, relnatts: width as i32, relpersistence: if schema == ObjectId::TEMPORARY_SCHEMA { "t" } else { "p" }, relispopulated: true, reltuples: -1_f32);
        fill!(rows, relreplident: if matches!(kind, "r" | "m") { "d" } else { "n" }, relacl: access_list(catalog, id));
        fill!(rows, reltype: if matches!(kind, "r" | "v" | "m" | "c") { id.0 } else { 0 });
        fill!(rows, relfilenode: if matches!(kind, "v" | "c") { 0 } else { id.0 });
    };
    for table in catalog.tables() {
        let owner = table.access.owner;
        // psql looks for foreign keys only in tables that have triggers, as PostgreSQL's do.
        let has_keys =
            !table.foreign_keys.is_empty() || catalog.references_to(table.id).next().is_some();
        let kind = if table.materialized.is_some() { "m" } else { "r" };
        add(rows, table.id, table.schema, &table.name, owner, kind, table.columns.len());
        if let Some(materialized) = &table.materialized {
            fill!(rows, relhasrules: true, relispopulated: materialized.is_populated);
        }
        fill!(rows, reloptions: options_of(&table.options));
        if table.unlogged {
            fill!(rows, relpersistence: "u");
        }
        fill!(rows, relreplident: match table.annotations.replica_identity {
            ReplicaIdentity::Default => "d",
            ReplicaIdentity::Nothing => "n",
            ReplicaIdentity::Full => "f",
            ReplicaIdentity::Index(_) => "i",
        });
        fill!(rows, reltuples: table.annotations.rows.unwrap_or(-1.0));
        fill!(rows, relam: HEAP, relhasindex: table.index_names().next().is_some());
        super::partitions::describe_table(catalog, table, rows);
        fill!(rows, relrowsecurity: table.has_row_security, relforcerowsecurity: table.forces_row_security);
        fill!(rows, relchecks: table.checks.len() as i32, relhastriggers: has_keys || !table.triggers.is_empty());
        for index in all_indexes(table) {
            add(
                rows,
                index.id,
                table.schema,
                &index.name,
                owner,
                "i",
                index.parts.len() + index.included.len(),
            );
            fill!(rows, relam: index.method.oid(), reloptions: options_of(&index.options));
            if table.unlogged {
                fill!(rows, relpersistence: "u");
            }
            super::partitions::describe_index(catalog, table, index.id, rows);
        }
    }
    for view in catalog.views() {
        add(rows, view.id, view.schema, &view.name, view.access.owner, "v", view.columns.len());
        fill!(rows, relhastriggers: !view.triggers.is_empty());
        fill!(rows, reloptions: options_of(&view.listed_options()));
        fill!(rows, relhasrules: true);
    }
    for it in catalog.composites() {
        add(rows, it.id, it.schema, &it.name, it.access.owner, "c", it.definition.fields.len());
    }
    for sequence in catalog.sequences() {
        add(rows, sequence.id, sequence.schema, &sequence.name, sequence.access.owner, "S", 3);
        if sequence.unlogged {
            fill!(rows, relpersistence: "u");
        }
    }
    for table in catalog.virtual_tables().iter() {
        let kind = if table.is_view() { "v" } else { "r" };
        add(
            rows,
            table.id,
            table.schema,
            &table.name,
            ObjectId::FIRST_ROLE,
            kind,
            table.columns.len(),
        );
    }
}

fn options_of(options: &[String]) -> Option<Value> {
    (!options.is_empty()).then(|| array(options))
}

/// The oid of the collation that a part has, by its own word or its column's.
fn part_collation(table: &Table, part: &IndexPart) -> u32 {
    let named = part.collation.or_else(|| table.column(part.written_column(table)?).collation);
    named.map_or(collation_of(&part.data_type), |collation| collation.0)
}

/// The default collation, or that of `name`, if the type has any.
pub(super) fn collation_of(data_type: &Type) -> u32 {
    match data_type.element().unwrap_or(data_type) {
        Type::Name => 950,
        Type::Text | Type::Varchar(_) | Type::Bpchar(_) | Type::Citext => 100,
        _ => 0,
    }
}

pub(super) fn storage_of(data_type: &Type) -> (&'static str, &'static str) {
    let alignment = match data_type.length() {
        1 | 16 | 64 => "c",
        2 => "s",
        8 => "d",
        _ => "i",
    };
    let storage = match data_type {
        Type::Numeric(_) => "m",
        _ if data_type.length() == -1 => "x",
        _ => "p",
    };
    (alignment, storage)
}

fn attributes(viewer: &Viewer, rows: &mut Rows) {
    let catalog = &viewer.catalog;
    let mut add = |relation: ObjectId, columns: &[Column]| {
        let table = catalog.table(relation);
        let parent = table.and_then(|it| catalog.table(it.inherits?));
        for (position, column) in (0..).zip(columns) {
            let is_inherited = table.is_some_and(|it| it.partition.is_some())
                || parent.is_some_and(|it| it.column_named(&column.name).is_some());
            let (of, default) = (&column.data_type, column.default.as_ref());
            let (alignment, storage) = storage_of(of);
            row!(rows, attrelid: relation, attname: &column.name, attnum: number(position));
            fill!(rows, atttypid: if column.dropped { 0 } else { objects::declared_oid(of, column.domain) });
            fill!(rows, atttypmod: if column.domain.is_some() { -1 } else { of.typmod().0 });
            fill!(rows, attlen: of.length(), attbyval: (1..=8).contains(&of.length()), attcollation: column.collation.map_or(collation_of(of), |it| it.0));
            fill!(rows, attalign: alignment, attstorage: storage, attndims: i32::from(matches!(of, Type::Array(_))));
            fill!(rows, attnotnull: column.not_null, attisdropped: column.dropped, attislocal: !is_inherited, attinhcount: i32::from(is_inherited));
            fill!(rows, attstattarget: -1, attcacheoff: -1, atthasdef: default.is_some());
            if let Some(table) = table.filter(|_| !column.grants.is_empty()) {
                let access = Access { owner: table.access.owner, grants: column.grants.clone() };
                fill!(rows, attacl: access_items(catalog, &access));
            }
            match default {
                Some(&ColumnDefault::Identity { always, .. }) => {
                    fill!(rows, attidentity: if always { "a" } else { "d" }, atthasdef: false);
                }
                Some(ColumnDefault::Generated(_)) => {
                    fill!(rows, attgenerated: if column.is_virtual && !is_dump(viewer) { "v" } else { "s" })
                }
                _ => {}
            }
        }
    };
    for table in catalog.tables() {
        add(table.id, &table.columns);
        for index in all_indexes(table) {
            let included = index.included.iter().map(|&position| &table.column(position).data_type);
            let types = index.parts.iter().map(|part| &part.data_type).chain(included).cloned();
            let columns = index
                .column_names(table)
                .into_iter()
                .zip(types)
                .map(|(name, of)| Column::new(name, of));
            add(index.id, &columns.collect::<Vec<_>>());
        }
    }
    catalog.views().for_each(|view| add(view.id, &view.columns));
    catalog.composites().for_each(|composite| add(composite.id, &composite.columns()));
    let counter = [("last_value", Type::Int8), ("log_cnt", Type::Int8), ("is_called", Type::Bool)];
    let counter =
        counter.map(|(name, of)| Column { not_null: true, ..Column::new(name.to_owned(), of) });
    catalog.sequences().for_each(|sequence| add(sequence.id, &counter));
    catalog.virtual_tables().iter().for_each(|table| add(table.id, &table.columns));
}

/// Each column that has a row in `pg_attrdef`, with an oid above those of all real objects.
fn columns_with_defaults(catalog: &Catalog) -> impl Iterator<Item = (u32, (&Table, u16, &Column))> {
    let columns = catalog
        .tables()
        .flat_map(|table| table.live_columns().map(move |(at, column)| (&**table, at, column)));
    (1 << 31..).zip(
        columns.filter(|it| !matches!(it.2.default, None | Some(ColumnDefault::Identity { .. }))),
    )
}

/// `pg_dump` empties its path. Before version 18 it would take a virtual column for a plain one with a default.
fn is_dump(viewer: &Viewer) -> bool {
    viewer.path.names().iter().all(String::is_empty)
}

fn defaults(viewer: &Viewer, rows: &mut Rows) {
    for (oid, (table, position, column)) in columns_with_defaults(&viewer.catalog) {
        let mark = if column.is_virtual && is_dump(viewer) { Column::VIRTUAL_MARK } else { "" };
        let text = viewer.describer().default(column).map(|text| format!("{mark}{text}"));
        row!(rows, oid: oid, adrelid: table.id, adnum: number(position), adbin: text);
    }
}

fn indexes(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    for (table, index) in
        catalog.tables().flat_map(|table| all_indexes(table).map(move |index| (table, index)))
    {
        let Index { parts, included, .. } = &index;
        let keys = parts
            .iter()
            .map(|part| part.written_column(table).map_or(0, number))
            .chain(included.iter().copied().map(number));
        let expressions = (0..parts.len()).filter_map(|at| match &parts[at].source {
            IndexSource::Expression(text) if parts[at].written_column(table).is_none() => {
                Some(&**text)
            }
            _ => None,
        });
        let expressions =
            Some(expressions.collect::<Vec<_>>().join(", ")).filter(|text| !text.is_empty());
        row!(rows, indexrelid: index.id, indrelid: table.id, indkey: vector(keys), indexprs: expressions);
        fill!(rows, indnatts: (parts.len() + included.len()) as i32, indnkeyatts: parts.len() as i32);
        fill!(rows, indisunique: index.is_declared_unique(), indisexclusion: table.exclusion(index.id).is_some(), indnullsnotdistinct: !index.nulls_distinct, indisprimary: index.tree == table.tree);
        fill!(rows, indisclustered: table.annotations.clustered_on == Some(index.id));
        fill!(rows, indisreplident: table.annotations.replica_identity == ReplicaIdentity::Index(index.id));
        fill!(rows, indimmediate: index.deferrable.is_none(), indisvalid: index.ready && catalog.is_index_complete(table.id, index.id), indisready: true, indislive: true);
        fill!(rows, indcollation: vector(parts.iter().map(|part| part_collation(table, part))));
        fill!(rows, indclass: vector(parts.iter().map(objects::operator_class_of)));
        fill!(rows, indoption: vector(parts.iter().map(|part| i32::from(part.descending) + 2 * i32::from(part.nulls_first))));
        fill!(rows, indpred: index.predicate.as_deref());
    }
}

fn constraints(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    let numbers = |columns: &[u16]| array(columns.iter().copied().map(number));
    let code = |action| match action {
        ReferentialAction::NoAction => "a",
        ReferentialAction::Restrict => "r",
        ReferentialAction::Cascade => "c",
        ReferentialAction::SetNull => "n",
        ReferentialAction::SetDefault => "d",
    };
    let defer = |rows: &mut Rows, deferrable: Option<Deferrable>| {
        fill!(rows, condeferrable: deferrable.is_some(), condeferred: deferrable == Some(Deferrable::InitiallyDeferred));
    };
    for (domain, check) in
        catalog.domains().flat_map(|it| it.checks.iter().map(move |check| (it, check)))
    {
        row!(rows, oid: check.id, conname: &check.name, connamespace: domain.schema, contype: "c", contypid: domain.id);
        fill!(rows, convalidated: check.validated, conislocal: true, conbin: domain_check(&check.expression, false));
        fill!(rows, confupdtype: " ", confdeltype: " ", confmatchtype: " ");
    }
    for table in catalog.tables() {
        let add = |rows: &mut Rows,
                   id: ObjectId,
                   name: &str,
                   kind: &str,
                   columns: &[u16],
                   validated: bool| {
            row!(rows, oid: id, conname: name, connamespace: table.schema, contype: kind, conrelid: table.id);
            fill!(rows, convalidated: validated, conislocal: true, connoinherit: kind != "c" && !table.copied_members.contains(&id));
            if kind == "f" && table.partitioning.is_some() {
                fill!(rows, connoinherit: false);
            }
            let parent = table.inherits.and_then(|id| catalog.table(id));
            if kind == "c" && parent.is_some_and(|it| it.checks.iter().any(|it| it.name == name)) {
                fill!(rows, conislocal: false, coninhcount: 1);
            }
            // A key's index may belong to an index of the parent that is no constraint.
            let is_constraint = |origin: &ObjectId| {
                !matches!(catalog.relation(*origin), Some(Relation::Index(parent, _))
                    if parent.index(*origin).is_some_and(|it| !it.is_constraint))
            };
            if let Some(origin) = table.origin_of(id).filter(is_constraint) {
                fill!(rows, conislocal: false, coninhcount: 1, conparentid: if kind == "c" { 0 } else { origin.0 });
            }
            fill!(rows, conkey: (!columns.is_empty()).then(|| numbers(columns)));
            fill!(rows, confupdtype: " ", confdeltype: " ", confmatchtype: " ");
        };
        for index in all_indexes(table).filter(|index| index.is_constraint) {
            let kind = if index.tree == table.tree {
                "p"
            } else if table.exclusion(index.id).is_some() {
                "x"
            } else {
                "u"
            };
            add(
                rows,
                index.id,
                &index.name,
                kind,
                &index.plain_columns().unwrap_or_default(),
                true,
            );
            fill!(rows, conindid: index.id);
            defer(rows, index.deferrable);
        }
        for trigger in table.triggers.iter().filter(|trigger| trigger.is_constraint) {
            add(rows, trigger.id, &trigger.name, "t", &[], true);
            defer(rows, trigger.deferrable);
        }
        for check in &table.checks {
            add(rows, check.id, &check.name, "c", &check.reads, check.validated);
            fill!(rows, conbin: &*check.expression);
        }
        for key in &table.foreign_keys {
            add(rows, key.id, &key.name, "f", &key.columns, key.validated);
            fill!(rows, confrelid: key.parent, conindid: key.parent_index, confkey: numbers(&key.parent_columns));
            fill!(rows, condeferrable: key.deferrable, condeferred: key.initially_deferred);
            fill!(rows, confupdtype: code(key.on_update), confdeltype: code(key.on_delete));
            fill!(rows, confmatchtype: if key.match_full { "f" } else { "s" });
        }
    }
}

fn triggers(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    let holders: Vec<_> = catalog.trigger_holders().collect();
    for (table, it) in
        holders.iter().flat_map(|table| table.triggers.iter().map(move |it| (table, it)))
    {
        let is_instead = catalog.view(table.id).is_some();
        let bits = [
            it.for_each_row,
            it.before,
            it.on_insert,
            it.on_delete,
            it.on_update,
            it.on_truncate,
            is_instead,
        ];
        let arguments: Vec<u8> =
            it.arguments.iter().flat_map(|argument| argument.bytes().chain([0])).collect();
        row!(rows, oid: it.id, tgrelid: table.id, tgname: &it.name, tgfoid: it.function);
        fill!(rows, tgconstraint: if it.is_constraint { it.id.0 } else { 0 }, tgdeferrable: it.deferrable.is_some());
        table.transition(it.id).iter().for_each(
            |names| fill!(rows, tgoldtable: names.old.as_ref(), tgnewtable: names.new.as_ref()),
        );
        fill!(rows, tgparentid: table.origin_of(it.id).unwrap_or_default());
        fill!(rows, tginitdeferred: it.deferrable == Some(Deferrable::InitiallyDeferred));
        fill!(rows, tgtype: (0..).zip(bits).map(|(bit, is_set)| i32::from(is_set) << bit).sum::<i32>());
        fill!(rows, tgenabled: ["D", "O", "R", "A"][it.enabled as usize], tgnargs: it.arguments.len() as i32, tgargs: arguments);
        fill!(rows, tgattr: vector(it.update_columns.iter().copied().map(number)), tgqual: it.condition.as_deref());
    }
}

/// A view's rule has the view's oid.
fn rules(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    for view in catalog.queries() {
        row!(rows, oid: view.id, rulename: "_RETURN", ev_class: view.id, ev_type: "1", ev_enabled: "O");
        fill!(rows, is_instead: true, ev_qual: "<>", ev_action: &view.query);
    }
}

/// As much as tools need to find a sequence's column and to put a dump in order.
fn dependencies(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    let mut add = |(class, id): (u32, u32),
                   (on_class, on, column): (u32, ObjectId, i32),
                   kind: &str| {
        row!(rows, classid: class, objid: id, refclassid: on_class, refobjid: on, refobjsubid: column, deptype: kind);
    };
    for object in catalog.objects().filter(|object| object.id() >= ObjectId::FIRST_UNRESERVED) {
        if let Some(schema) = object.schema() {
            add((class_of(object), object.id().0), (PG_NAMESPACE, schema, 0), "n");
        }
    }
    for table in catalog.trigger_holders() {
        for trigger in &table.triggers {
            add((PG_TRIGGER, trigger.id.0), (PG_CLASS, table.id, 0), "a");
            add((PG_TRIGGER, trigger.id.0), (PG_PROC, trigger.function, 0), "n");
            if let Some(origin) = table.origin_of(trigger.id) {
                add((PG_TRIGGER, trigger.id.0), (PG_TRIGGER, origin, 0), "P");
                add((PG_TRIGGER, trigger.id.0), (PG_CLASS, table.id, 0), "S");
            }
        }
    }
    for publication in catalog.publications() {
        for &(id, schema) in &publication.schemas {
            add((PG_PUBLICATION_NAMESPACE, id.0), (PG_PUBLICATION, publication.id, 0), "a");
            add((PG_PUBLICATION_NAMESPACE, id.0), (PG_NAMESPACE, schema, 0), "a");
        }
    }
    for (of, _) in catalog.implied_types() {
        let (class, kind) =
            if of.extension().is_some() { (PG_EXTENSION, "e") } else { (PG_TYPE, "i") };
        let maker = catalog.definition_of(&of).unwrap_or_default();
        add((PG_TYPE, of.oid()), (class, maker, 0), kind);
        add((PG_TYPE, of.array_oid()), (PG_TYPE, ObjectId(of.oid()), 0), "i");
    }
    for sequence in catalog.sequences() {
        if let Some((table, position)) = sequence.owned_by {
            let kind = if sequence.is_identity(catalog) { "i" } else { "a" };
            add((PG_CLASS, sequence.id.0), (PG_CLASS, table, number(position)), kind);
        }
    }
    for (oid, (table, position, column)) in columns_with_defaults(catalog) {
        add((PG_ATTRDEF, oid), (PG_CLASS, table.id, number(position)), "a");
        for used in
            column.default.iter().flat_map(ColumnDefault::uses).filter_map(|&id| catalog.object(id))
        {
            add((PG_ATTRDEF, oid), (class_of(used), used.id(), 0), "n");
        }
    }
    for table in catalog.tables() {
        // A parallel restore waits for what a dump says an entry depends on, and for nothing else.
        for index in all_indexes(table) {
            let own = (PG_CLASS, index.id.0);
            if index.is_constraint {
                add(own, (PG_CONSTRAINT, index.id, 0), "i");
                add((PG_CONSTRAINT, index.id.0), (PG_CLASS, table.id, 0), "a");
            } else {
                add(own, (PG_CLASS, table.id, 0), "a");
            }
            if let Some(origin) = table.origin_of(index.id) {
                add(own, (PG_CLASS, origin, 0), "P");
                add(own, (PG_CLASS, table.id, 0), "S");
            }
        }
        for listing in &table.listings {
            add((PG_PUBLICATION_REL, listing.id.0), (PG_PUBLICATION, listing.publication, 0), "a");
            add((PG_PUBLICATION_REL, listing.id.0), (PG_CLASS, table.id, 0), "a");
        }
        for check in &table.checks {
            for used in check.expression.uses.iter().filter_map(|&id| catalog.object(id)) {
                add((PG_CONSTRAINT, check.id.0), (class_of(used), used.id(), 0), "n");
            }
        }
        for policy in &table.policies {
            let own = (PG_POLICY, policy.id.0);
            add(own, (PG_CLASS, table.id, 0), "a");
            let columns = std::collections::BTreeSet::from_iter(&policy.reads);
            columns.iter().for_each(|it| add(own, (PG_CLASS, it.0, number(it.1)), "n"));
            // A relation is listed by itself only if none of its columns is.
            let used = policy.texts().flat_map(|text| &text.uses);
            let used = used.filter(|&&id| columns.iter().all(|it| it.0 != id));
            for used in used.filter_map(|&id| catalog.object(id)) {
                add(own, (class_of(used), used.id(), 0), "n");
            }
        }
        if let Some(parent) = table.inherits {
            add((PG_CLASS, table.id.0), (PG_CLASS, parent, 0), "n");
        }
        if let Some(partition) = &table.partition {
            add((PG_CLASS, table.id.0), (PG_CLASS, partition.parent, 0), "a");
        }
        for key in &table.foreign_keys {
            add((PG_CONSTRAINT, key.id.0), (PG_CLASS, key.parent_index, 0), "n");
            for (of, columns, kind) in
                [(table.id, &key.columns, "a"), (key.parent, &key.parent_columns, "n")]
            {
                for &column in columns {
                    add((PG_CONSTRAINT, key.id.0), (PG_CLASS, of, number(column)), kind);
                }
            }
        }
    }
    for domain in catalog.domains() {
        let named = domain.default.iter().flat_map(|default| &default.uses);
        for used in named.filter_map(|&id| catalog.object(id)) {
            add((PG_TYPE, domain.id.0), (class_of(used), used.id(), 0), "n");
        }
    }
    for check in catalog.domains().flat_map(|domain| &domain.checks) {
        // As with ALTER DOMAIN, a check may call a function that itself takes the domain.
        for used in check.expression.uses.iter().filter_map(|&id| catalog.object(id)) {
            add((PG_CONSTRAINT, check.id.0), (class_of(used), used.id(), 0), "n");
        }
    }
    for object in catalog.objects() {
        let fields = object.data_type().into_iter().flat_map(|of| match of.fields() {
            Some(fields) if matches!(object, Object::Composite(_)) => {
                fields.iter().map(|it| it.1.clone()).collect()
            }
            _ => vec![of],
        });
        for used in fields
            .filter_map(|of| catalog.object(ObjectId(of.element().unwrap_or(&of).oid())))
            .filter(|used| used.data_type().is_some() && used.id() != object.id())
        {
            add((PG_TYPE, object.id().0), (PG_TYPE, used.id(), 0), "n");
        }
    }
    for view in catalog.queries() {
        add((PG_REWRITE, view.id.0), (PG_CLASS, view.id, 0), "i");
        for (class, used) in view.depends_on.iter().filter_map(|&id| listing_of(catalog, id)) {
            add((PG_REWRITE, view.id.0), (class, used, 0), "n");
            // An older release did not note the keys that a grouping needs.
            if let Some(table) = catalog.table(used)
                && let Some((key, (_, grouping))) =
                    table.primary_key.as_ref().zip(view.query.split_once("GROUP BY"))
                && !view.depends_on.contains(&key.id)
                && key.columns.iter().all(|&at| grouping.contains(&table.column(at).name))
            {
                add((PG_REWRITE, view.id.0), (PG_CONSTRAINT, key.id, 0), "n");
            }
        }
    }
    for function in catalog.functions() {
        for (class, used) in function.uses().filter_map(|id| listing_of(catalog, id)) {
            add((PG_PROC, function.id.0), (class, used, 0), "n");
        }
        let types = function.parameters.iter().map(|parameter| parameter.data_type.clone());
        for of in types.chain([objects::result_type(catalog, function)]) {
            if let Some(used) = catalog
                .object(ObjectId(of.element().unwrap_or(&of).oid()))
                .filter(|it| it.schema().is_some())
            {
                add((PG_PROC, function.id.0), (class_of(used), used.id(), 0), "n");
            }
        }
    }
    for table in catalog.tables() {
        for (position, column) in table.live_columns() {
            let of = objects::declared_oid(&column.data_type, column.domain);
            if ObjectId(of) >= ObjectId::FIRST_UNRESERVED {
                row!(rows, classid: PG_CLASS, objid: table.id, objsubid: number(position));
                fill!(rows, refclassid: PG_TYPE, refobjid: of, deptype: "n");
            }
        }
    }
}

/// The system table under which a dump knows an object, an index or a key.
fn listing_of(catalog: &Catalog, id: ObjectId) -> Option<(u32, ObjectId)> {
    let class = match catalog.relation(id) {
        Some(Relation::Index(table, _)) => match table.index(id) {
            Some(index) if !index.is_constraint => PG_CLASS,
            _ => PG_CONSTRAINT,
        },
        _ => class_of(catalog.object(id)?),
    };
    Some((class, id))
}

/// The system table that lists an object.
pub(super) fn class_of(object: &Object) -> u32 {
    match object {
        Object::Schema(_) => PG_NAMESPACE,
        Object::Table(_) | Object::View(_) | Object::Sequence(_) => PG_CLASS,
        Object::Function(_) => PG_PROC,
        Object::Enum(_) | Object::Domain(_) | Object::Composite(_) | Object::Range(_) => PG_TYPE,
        Object::Collation(_) => PG_COLLATION,
        Object::Extension(_) => PG_EXTENSION,
        Object::Role(_) => PG_AUTHID,
        Object::Publication(_) => PG_PUBLICATION,
        Object::Database(_) => PG_DATABASE,
    }
}

fn table_summaries(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    for table in catalog.tables().filter(|table| table.materialized.is_none()) {
        row!(rows, schemaname: catalog.name_of(table.schema), tablename: &table.name);
        fill!(rows, tableowner: catalog.name_of(table.access.owner), hasindexes: table.index_names().next().is_some());
        fill!(rows, hasrules: false, hastriggers: !table.triggers.is_empty() || !table.foreign_keys.is_empty(), rowsecurity: table.has_row_security);
    }
}

pub(super) fn view_definition(view: &crate::View) -> Value {
    format!(" {};", view.query).into()
}

fn view_summaries(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    for view in catalog.views() {
        row!(rows, schemaname: catalog.name_of(view.schema), viewname: &view.name);
        fill!(rows, viewowner: catalog.name_of(view.access.owner), definition: view_definition(view));
    }
}

fn materialized_summaries(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    for (table, it) in
        catalog.tables().filter_map(|table| Some((table, table.materialized.as_ref()?)))
    {
        row!(rows, schemaname: catalog.name_of(table.schema), matviewname: &table.name);
        fill!(rows, matviewowner: catalog.name_of(table.access.owner), hasindexes: !table.indexes.is_empty());
        fill!(rows, ispopulated: it.is_populated, definition: view_definition(&it.view));
    }
}

fn index_summaries(viewer: &Viewer, rows: &mut Rows) {
    for table in viewer.catalog.tables() {
        for index in all_indexes(table) {
            row!(rows, schemaname: viewer.catalog.name_of(table.schema), tablename: &table.name);
            fill!(rows, indexname: &index.name, indexdef: viewer.describer().index(table, &index, false));
        }
    }
}
