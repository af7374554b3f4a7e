//! `information_schema`, which shows a role only what it owns or has some privilege on.

use super::relations::{all_indexes, view_definition};
use super::*;
use crate::{ColumnDefault, Function, Language, ParameterMode, Table};

pub(super) fn maker(table: &str) -> Option<Maker> {
    Some(match table {
        "schemata" => schemata,
        "tables" => tables,
        "columns" => columns,
        "views" => views,
        "domains" => domains,
        "sequences" => sequences,
        "table_constraints" => constraints,
        "check_constraints" => checks,
        "key_column_usage" => key_columns,
        "constraint_column_usage" => constrained_columns,
        "referential_constraints" => references,
        "routines" => routines,
        "parameters" => parameters,
        "triggers" => triggers,
        "table_privileges" | "role_table_grants" => privileges,
        "column_privileges" | "role_column_grants" => column_privileges,
        "routine_privileges" | "role_routine_grants" => routine_privileges,
        "attributes" => attributes,
        _ => return None,
    })
}

fn shown(Viewer { catalog, role, .. }: &Viewer) -> impl Iterator<Item = &Object> {
    // The standard has no materialized views.
    let standard =
        catalog.objects().filter(|it| matches!(it, Object::View(_)) || it.query().is_none());
    standard.filter(move |object| {
        object.access().is_some_and(|access| catalog.acts_as(*role, access.owner))
            || catalog.privileges_on_any_column(*role, object.id()) != Privileges::NONE
    })
}

/// The objects of one kind that the viewer is shown.
macro_rules! shown {
    ($viewer:expr, $kind:ident) => {
        shown($viewer)
            .filter_map(|object| if let Object::$kind(it) = object { Some(it) } else { None })
    };
}

/// Fills the three columns that name an object: `{prefix}_catalog`, `_schema` and `_name`.
fn name(rows: &mut Rows, prefix: &str, viewer: &Viewer, schema: ObjectId, name: &str) {
    rows.set(&format!("{prefix}_catalog"), viewer.catalog.database_name());
    rows.set(&format!("{prefix}_schema"), viewer.catalog.name_of(schema));
    rows.set(&format!("{prefix}_name"), name);
}

fn add_named(rows: &mut Rows, prefix: &str, viewer: &Viewer, schema: ObjectId, own_name: &str) {
    rows.add();
    name(rows, prefix, viewer, schema, own_name);
}

fn yes_or_no(truth: bool) -> &'static str {
    if truth { "YES" } else { "NO" }
}

fn schemata(viewer: &Viewer, rows: &mut Rows) {
    for schema in shown!(viewer, Schema) {
        row!(rows, catalog_name: viewer.catalog.database_name(), schema_name: &schema.name, schema_owner: viewer.catalog.name_of(schema.access.owner));
    }
}

/// The schema, name, kind and columns of each table and view.
fn relations(viewer: &Viewer) -> impl Iterator<Item = (ObjectId, &str, &'static str, &[Column])> {
    let tables = shown!(viewer, Table).map(|it| (it.schema, &*it.name, "BASE TABLE", &*it.columns));
    let views = shown!(viewer, View).map(|it| (it.schema, &*it.name, "VIEW", &*it.columns));
    let system = viewer
        .catalog
        .virtual_tables()
        .iter()
        .map(|it| (it.schema, &*it.name, "VIEW", &*it.columns));
    tables.chain(views).chain(system)
}

fn tables(viewer: &Viewer, rows: &mut Rows) {
    for (schema, table, kind, _) in relations(viewer) {
        add_named(rows, "table", viewer, schema, table);
        fill!(rows, table_type: if schema == ObjectId::TEMPORARY_SCHEMA && kind != "VIEW" { "LOCAL TEMPORARY" } else { kind }, is_insertable_into: yes_or_no(kind != "VIEW"), is_typed: "NO");
    }
}

fn standard_name(data_type: &Type) -> String {
    match data_type {
        Type::Array(_) => "ARRAY".to_owned(),
        _ if data_type.oid() >= Type::Citext.oid() => "USER-DEFINED".to_owned(),
        _ => data_type.to_string(),
    }
}

fn describe_type(rows: &mut Rows, prefix: &str, viewer: &Viewer, of: &Type) {
    let defined =
        viewer.catalog.object(ObjectId(of.element().unwrap_or(of).oid())).and_then(Object::schema);
    fill!(rows, data_type: standard_name(of));
    let schema = defined.unwrap_or(ObjectId::SYSTEM_SCHEMA);
    name(rows, prefix, viewer, schema, &objects::name_of_type(&viewer.catalog, of, schema));
}

fn describe_size(rows: &mut Rows, of: &Type) {
    match of {
        Type::Int2 | Type::Int4 | Type::Int8 => {
            fill!(rows, numeric_precision: 8 * of.length(), numeric_precision_radix: 2, numeric_scale: 0);
        }
        Type::Float4 => fill!(rows, numeric_precision: 24, numeric_precision_radix: 2),
        Type::Float8 => fill!(rows, numeric_precision: 53, numeric_precision_radix: 2),
        Type::Numeric(typmod) => {
            let (precision, scale) = typmod.precision_and_scale().unzip();
            fill!(rows, numeric_precision: precision, numeric_precision_radix: 10, numeric_scale: scale);
        }
        Type::Text | Type::Varchar(_) | Type::Bpchar(_) => {
            let length = of.typmod().length().map(|length| length as i32);
            fill!(rows, character_maximum_length: length, character_octet_length: length.map_or(1 << 30, |it| 4 * it));
        }
        Type::Date => fill!(rows, datetime_precision: 0),
        Type::Time(typmod)
        | Type::TimeTz(typmod)
        | Type::Timestamp(typmod)
        | Type::TimestampTz(typmod)
        | Type::Interval(typmod) => {
            fill!(rows, datetime_precision: typmod.fractional_digits().unwrap_or(6));
        }
        _ => {}
    }
}

fn columns(viewer: &Viewer, rows: &mut Rows) {
    for (schema, table, kind, columns) in relations(viewer) {
        let Viewer { catalog, role, .. } = viewer;
        let is_whole = match catalog.relation_in(schema, table) {
            Some(crate::Relation::Table(table)) => {
                catalog.acts_as(*role, table.access.owner)
                    || catalog.privileges(*role, table.id) != Privileges::NONE
            }
            _ => true,
        };
        let is_shown = |column: &Column| {
            !column.dropped
                && (is_whole || catalog.column_privileges(*role, column) != Privileges::NONE)
        };
        for (position, column) in (1..).zip(columns).filter(|(_, column)| is_shown(column)) {
            add_named(rows, "table", viewer, schema, table);
            describe_type(rows, "udt", viewer, &column.data_type);
            describe_size(rows, &column.data_type);
            if let Some(domain) = column.domain.and_then(|id| viewer.catalog.domain(id)) {
                name(rows, "domain", viewer, domain.schema, &domain.name);
            }
            if let Some(collation) = column.collation {
                fill!(rows, collation_catalog: viewer.catalog.database_name(), collation_schema: "pg_catalog", collation_name: viewer.catalog.collation_name(collation));
            }
            let is_domain_not_null = column
                .domain
                .and_then(|id| viewer.catalog.domain(id))
                .is_some_and(|it| it.not_null);
            fill!(rows, column_name: &column.name, ordinal_position: position, dtd_identifier: format!("{position}"));
            fill!(rows, is_nullable: yes_or_no(!column.not_null && !is_domain_not_null), is_updatable: yes_or_no(kind != "VIEW"));
            fill!(rows, is_self_referencing: "NO", is_identity: "NO", identity_cycle: "NO", is_generated: "NEVER");
            let text = viewer.describer().default(column);
            match column.default {
                Some(ColumnDefault::Generated(_)) => {
                    fill!(rows, is_generated: "ALWAYS", generation_expression: text)
                }
                Some(ColumnDefault::Identity { sequence, always })
                    if let Some(it) = viewer.catalog.sequence(sequence) =>
                {
                    fill!(rows, is_identity: "YES", identity_generation: if always { "ALWAYS" } else { "BY DEFAULT" });
                    fill!(rows, identity_start: it.start.to_string(), identity_increment: it.increment.to_string());
                    fill!(rows, identity_maximum: it.maximum.to_string(), identity_minimum: it.minimum.to_string());
                    fill!(rows, identity_cycle: yes_or_no(it.cycles));
                }
                _ => fill!(rows, column_default: text),
            }
        }
    }
}

fn domains(viewer: &Viewer, rows: &mut Rows) {
    for domain in shown!(viewer, Domain) {
        add_named(rows, "domain", viewer, domain.schema, &domain.name);
        describe_type(rows, "udt", viewer, &domain.base);
        describe_size(rows, &domain.base);
        fill!(rows, domain_default: domain.default.as_deref(), dtd_identifier: "1");
    }
}

fn views(viewer: &Viewer, rows: &mut Rows) {
    for view in shown!(viewer, View) {
        add_named(rows, "table", viewer, view.schema, &view.name);
        let definition =
            viewer.catalog.acts_as(viewer.role, view.access.owner).then(|| view_definition(view));
        fill!(rows, view_definition: definition, check_option: view.options.check.map_or("NONE", |cascades| if cascades { "CASCADED" } else { "LOCAL" }), is_updatable: "NO", is_insertable_into: "NO");
        let has = |event: fn(&crate::Trigger) -> bool| yes_or_no(view.triggers.iter().any(event));
        fill!(rows, is_trigger_updatable: has(|it| it.on_update), is_trigger_deletable: has(|it| it.on_delete), is_trigger_insertable_into: has(|it| it.on_insert));
    }
}

fn sequences(viewer: &Viewer, rows: &mut Rows) {
    for it in shown!(viewer, Sequence).filter(|sequence| !sequence.is_identity(&viewer.catalog)) {
        add_named(rows, "sequence", viewer, it.schema, &it.name);
        describe_size(rows, &it.data_type);
        fill!(rows, data_type: it.data_type.to_string(), start_value: it.start.to_string(), increment: it.increment.to_string());
        fill!(rows, minimum_value: it.minimum.to_string(), maximum_value: it.maximum.to_string(), cycle_option: yes_or_no(it.cycles));
    }
}

/// The name and clause of each CHECK, and of each NOT NULL, which the standard counts as one.
fn check_clauses(table: &Table) -> impl Iterator<Item = (String, String)> {
    let checks = table.checks.iter().map(|it| (it.name.clone(), format!("({})", it.expression)));
    let not_nulls =
        table.live_columns().filter(|(_, column)| column.not_null).map(|(position, column)| {
            (
                format!("{}_{}_{}_not_null", table.schema, table.id, number(position)),
                format!("{} IS NOT NULL", column.name),
            )
        });
    checks.chain(not_nulls)
}

fn constraints(viewer: &Viewer, rows: &mut Rows) {
    for table in shown!(viewer, Table) {
        let add = |rows: &mut Rows, constraint: &str, kind: &str| {
            add_named(rows, "constraint", viewer, table.schema, constraint);
            name(rows, "table", viewer, table.schema, &table.name);
            fill!(rows, constraint_type: kind, is_deferrable: "NO", initially_deferred: "NO", enforced: "YES");
        };
        table.primary_key.iter().for_each(|key| add(rows, &key.name, "PRIMARY KEY"));
        for index in table.indexes.iter().filter(|it| it.is_constraint && it.is_declared_unique()) {
            add(rows, &index.name, "UNIQUE");
            fill!(rows, nulls_distinct: yes_or_no(index.nulls_distinct));
            fill!(rows, is_deferrable: yes_or_no(index.deferrable.is_some()));
            fill!(rows, initially_deferred: yes_or_no(index.deferrable == Some(crate::Deferrable::InitiallyDeferred)));
        }
        for key in &table.foreign_keys {
            add(rows, &key.name, "FOREIGN KEY");
            fill!(rows, is_deferrable: yes_or_no(key.deferrable), initially_deferred: yes_or_no(key.initially_deferred));
        }
        check_clauses(table).for_each(|(check, _)| add(rows, &check, "CHECK"));
    }
}

fn checks(viewer: &Viewer, rows: &mut Rows) {
    for table in shown!(viewer, Table) {
        for (check, clause) in check_clauses(table) {
            add_named(rows, "constraint", viewer, table.schema, &check);
            fill!(rows, check_clause: clause);
        }
    }
}

/// Adds a row that says that a constraint of `holder` uses a column of `table`.
fn add_usage(
    rows: &mut Rows,
    viewer: &Viewer,
    holder: &Table,
    constraint: &str,
    table: &Table,
    column: u16,
) {
    add_named(rows, "constraint", viewer, holder.schema, constraint);
    name(rows, "table", viewer, table.schema, &table.name);
    fill!(rows, column_name: &table.column(column).name);
}

fn key_columns(viewer: &Viewer, rows: &mut Rows) {
    for table in shown!(viewer, Table) {
        for index in all_indexes(table).filter(|index| index.is_constraint) {
            for (place, column) in (1..).zip(index.plain_columns().unwrap_or_default()) {
                add_usage(rows, viewer, table, &index.name, table, column);
                fill!(rows, ordinal_position: place);
            }
        }
        for key in &table.foreign_keys {
            let unique = viewer
                .catalog
                .table(key.parent)
                .and_then(|parent| all_indexes(parent).find(|it| it.id == key.parent_index));
            let unique = unique.and_then(|index| index.plain_columns()).unwrap_or_default();
            for (place, (&column, referenced)) in
                (1..).zip(key.columns.iter().zip(&key.parent_columns))
            {
                add_usage(rows, viewer, table, &key.name, table, column);
                let there =
                    unique.iter().position(|each| each == referenced).map(|at| at as i32 + 1);
                fill!(rows, ordinal_position: place, position_in_unique_constraint: there);
            }
        }
    }
}

fn constrained_columns(viewer: &Viewer, rows: &mut Rows) {
    for table in shown!(viewer, Table) {
        let keys = all_indexes(table)
            .filter(|index| index.is_constraint)
            .map(|index| (index.name, index.reads));
        for (constraint, columns) in
            keys.chain(table.checks.iter().map(|it| (it.name.clone(), it.reads.clone())))
        {
            columns
                .into_iter()
                .for_each(|column| add_usage(rows, viewer, table, &constraint, table, column));
        }
        for (child, key) in viewer.catalog.references_to(table.id) {
            key.parent_columns
                .iter()
                .for_each(|&column| add_usage(rows, viewer, child, &key.name, table, column));
        }
    }
}

fn references(viewer: &Viewer, rows: &mut Rows) {
    for table in shown!(viewer, Table) {
        for key in &table.foreign_keys {
            add_named(rows, "constraint", viewer, table.schema, &key.name);
            if let Some(index) = viewer.catalog.relation(key.parent_index) {
                name(rows, "unique_constraint", viewer, index.schema(), index.name());
            }
            fill!(rows, match_option: if key.match_full { "FULL" } else { "NONE" });
            fill!(rows, update_rule: key.on_update.name(), delete_rule: key.on_delete.name());
        }
    }
}

fn add_specific(rows: &mut Rows, viewer: &Viewer, function: &Function) {
    add_named(
        rows,
        "specific",
        viewer,
        function.schema,
        &format!("{}_{}", function.name, function.id),
    );
}

fn routines(viewer: &Viewer, rows: &mut Rows) {
    for function in shown!(viewer, Function) {
        add_specific(rows, viewer, function);
        name(rows, "routine", viewer, function.schema, &function.name);
        if !function.is_procedure {
            describe_type(
                rows,
                "type_udt",
                viewer,
                &objects::result_type(&viewer.catalog, function),
            );
            fill!(rows, is_null_call: yes_or_no(function.strict));
        }
        fill!(rows, routine_type: if function.is_procedure { "PROCEDURE" } else { "FUNCTION" });
        fill!(rows, routine_body: if function.language == Language::Sql { "SQL" } else { "EXTERNAL" });
        if viewer.catalog.acts_as(viewer.role, function.access.owner) {
            fill!(rows, routine_definition: &function.body);
        }
        fill!(rows, external_language: function.language.name().to_uppercase());
        fill!(rows, is_deterministic: yes_or_no(function.volatility == tidepool_types::Volatility::Immutable));
        fill!(rows, security_type: if function.security_definer { "DEFINER" } else { "INVOKER" });
        fill!(rows, parameter_style: "GENERAL", sql_data_access: "MODIFIES", schema_level_routine: "YES");
    }
}

fn parameters(viewer: &Viewer, rows: &mut Rows) {
    for function in shown!(viewer, Function) {
        for (place, parameter) in (1..).zip(&function.parameters) {
            let mode = match parameter.mode {
                ParameterMode::In | ParameterMode::Variadic => "IN",
                ParameterMode::Out | ParameterMode::Table => "OUT",
                ParameterMode::InOut => "INOUT",
            };
            add_specific(rows, viewer, function);
            describe_type(rows, "udt", viewer, &parameter.data_type);
            fill!(rows, ordinal_position: place, parameter_mode: mode, is_result: "NO", as_locator: "NO");
            fill!(rows, parameter_name: Some(&parameter.name).filter(|name| !name.is_empty()));
            fill!(rows, parameter_default: parameter.default.as_deref());
        }
    }
}

fn triggers(viewer: &Viewer, rows: &mut Rows) {
    for table in
        viewer.catalog.trigger_holders().filter(|it| shown(viewer).any(|shown| shown.id() == it.id))
    {
        for (place, trigger) in table.triggers.iter().enumerate() {
            for event in trigger.events().filter(|event| *event != "TRUNCATE") {
                let timing = |it: &crate::Trigger| (it.before, it.for_each_row);
                let peers =
                    table.triggers[..=place].iter().filter(|it| timing(it) == timing(trigger));
                add_named(rows, "trigger", viewer, table.schema, &trigger.name);
                fill!(rows, event_manipulation: event, event_object_catalog: viewer.catalog.database_name(), event_object_table: &table.name);
                fill!(rows, event_object_schema: viewer.catalog.name_of(table.schema));
                fill!(rows, action_order: peers.filter(|it| it.events().any(|other| other == event)).count() as i32);
                fill!(rows, action_condition: trigger.condition.as_deref());
                fill!(rows, action_statement: viewer.describer().trigger_action(trigger));
                fill!(rows, action_orientation: if trigger.for_each_row { "ROW" } else { "STATEMENT" });
                fill!(rows, action_timing: viewer.catalog.timing_of(&table, trigger));
                if let Some(names) = table.transition(trigger.id) {
                    fill!(rows, action_reference_old_table: names.old.as_deref(), action_reference_new_table: names.new.as_deref());
                }
            }
        }
    }
}

/// Adds a row for each of `wanted` that is granted, if the grant concerns the viewer.
fn add_grants(
    viewer: &Viewer,
    rows: &mut Rows,
    owner: ObjectId,
    grants: &[(ObjectId, Privileges)],
    describe: impl Fn(&mut Rows, &str),
    wanted: &[&str],
) {
    let catalog = &viewer.catalog;
    let concerns_viewer =
        |grantee| catalog.acts_as(viewer.role, grantee) || catalog.acts_as(viewer.role, owner);
    for &(grantee, granted) in grants.iter().filter(|grant| concerns_viewer(grant.0)) {
        let each = Privileges::EACH.into_iter().filter(|it| granted.contains(it.0));
        for (_, privilege, _) in each.filter(|it| wanted.is_empty() || wanted.contains(&it.1)) {
            describe(rows, privilege);
            fill!(rows, grantor: catalog.name_of(owner), privilege_type: privilege, is_grantable: yes_or_no(grantee == owner));
            fill!(rows, grantee: if grantee == ObjectId::EVERYONE { "PUBLIC" } else { catalog.name_of(grantee) });
        }
    }
}

fn privileges(viewer: &Viewer, rows: &mut Rows) {
    for object in
        shown(viewer).filter(|object| matches!(object, Object::Table(_) | Object::View(_)))
    {
        let (Some(access), Some(schema)) = (object.access(), object.schema()) else { continue };
        let describe = |rows: &mut Rows, privilege: &str| {
            add_named(rows, "table", viewer, schema, object.name());
            fill!(rows, with_hierarchy: yes_or_no(privilege == "SELECT"));
        };
        add_grants(viewer, rows, access.owner, &access.grants, describe, &[]);
    }
}

fn column_privileges(viewer: &Viewer, rows: &mut Rows) {
    let tables = shown!(viewer, Table).map(|it| (it.schema, &it.name, &it.access, &it.columns));
    let views = shown!(viewer, View).map(|it| (it.schema, &it.name, &it.access, &it.columns));
    for (schema, table, access, columns) in tables.chain(views) {
        for column in columns.iter().filter(|column| !column.dropped) {
            let describe = |rows: &mut Rows, _: &str| {
                add_named(rows, "table", viewer, schema, table);
                fill!(rows, column_name: &column.name);
            };
            let mut all = access.clone();
            column.grants.iter().for_each(|&(grantee, privileges)| all.grant(grantee, privileges));
            add_grants(
                viewer,
                rows,
                all.owner,
                &all.grants,
                describe,
                &["SELECT", "INSERT", "UPDATE", "REFERENCES"],
            );
        }
    }
}

fn routine_privileges(viewer: &Viewer, rows: &mut Rows) {
    for function in shown!(viewer, Function) {
        let describe = |rows: &mut Rows, _: &str| {
            add_specific(rows, viewer, function);
            name(rows, "routine", viewer, function.schema, &function.name);
        };
        add_grants(viewer, rows, function.access.owner, &function.access.grants, describe, &[]);
    }
}

fn attributes(viewer: &Viewer, rows: &mut Rows) {
    for of in shown!(viewer, Composite) {
        for (position, (field, data_type)) in (1..).zip(&of.definition.fields) {
            add_named(rows, "udt", viewer, of.schema, &of.name);
            describe_type(rows, "attribute_udt", viewer, data_type);
            describe_size(rows, data_type);
            fill!(rows, attribute_name: field.as_str(), ordinal_position: position, dtd_identifier: format!("{position}"));
            fill!(rows, is_nullable: "YES", is_derived_reference_attribute: "NO");
        }
    }
}
