//! The system tables that describe schemas, types, functions, sequences, roles and the database.

use std::sync::Arc;

use tidepool_types::{Category, RecordType, Result};

use super::relations::{HEAP, all_indexes, class_of, collation_of, storage_of};
use super::*;
use crate::{
    Collation, Function, FunctionAnnotations, IndexMethod, IndexPart, Language, ParameterMode,
    Relation, Returns, sequence_position,
};

pub(super) fn maker(table: &str) -> Option<Maker> {
    Some(match table {
        "pg_namespace" => schemas,
        "pg_type" => types,
        "pg_enum" => labels,
        "pg_range" => ranges,
        "pg_extension" => extensions,
        "pg_available_extensions" => available_extensions,
        "pg_proc" => functions,
        "pg_operator" => super::built_ins::operators,
        "pg_cast" => super::built_ins::casts,
        "pg_aggregate" => aggregates,
        "pg_language" => languages,
        "pg_sequence" => sequences,
        "pg_sequences" => sequence_summaries,
        "pg_authid" => secret_roles,
        "pg_roles" => roles,
        "pg_user" => users,
        "pg_auth_members" => memberships,
        "pg_description" => |viewer, rows| descriptions(viewer, rows, false),
        "pg_shdescription" => |viewer, rows| descriptions(viewer, rows, true),
        "pg_database" => databases,
        "pg_db_role_setting" => starting_settings,
        "pg_tablespace" => {
            |_, rows| row!(rows, oid: TABLESPACE, spcname: "pg_default", spcowner: ObjectId::FIRST_ROLE)
        }
        "pg_am" => access_methods,
        "pg_publication" => publications::publications,
        "pg_publication_namespace" => publications::schemas,
        "pg_publication_rel" => publications::listings,
        "pg_publication_tables" => publications::summaries,
        "pg_collation" => collations,
        "pg_opclass" => operator_classes,
        "pg_default_acl" => default_privileges,
        "pg_init_privs" => first_privileges,
        _ => return None,
    })
}

const TABLESPACE: u32 = 1663;
pub(super) const UTF8: i32 = 6;
const SQL: u32 = 14;
const PLPGSQL: u32 = 13500;

/// Drivers tell arrays and enums by these.
pub(super) const INPUT_FUNCTIONS: [(u32, &str); 3] =
    [(750, "array_in"), (3506, "enum_in"), (2290, "record_in")];

fn schemas(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    for schema in catalog.schemas() {
        row!(rows, oid: schema.id, nspname: &schema.name, nspowner: schema.access.owner, nspacl: access_list(catalog, schema.id));
    }
}

fn first_privileges(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    let mut access = Grantable::Schema.first_access(ObjectId::FIRST_ROLE);
    access.grant(ObjectId::EVERYONE, Privileges::USAGE);
    for schema in [ObjectId::SYSTEM_SCHEMA, ObjectId::PUBLIC_SCHEMA, ObjectId::INFORMATION_SCHEMA] {
        row!(rows, objoid: schema, classoid: PG_NAMESPACE, privtype: "i");
        fill!(rows, initprivs: access_items(catalog, &access));
    }
}

fn default_privileges(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    let all = catalog.roles().flat_map(|role| &role.default_grants);
    let all = all.filter(|it| it.database == catalog.own_database());
    let live = all.filter(|it| it.schema.is_none_or(|schema| catalog.schema(schema).is_some()));
    for (oid, defaults) in (1_u32 << 31..).zip(live) {
        let kind = match defaults.kind {
            Grantable::Table => "r",
            Grantable::Sequence => "S",
            Grantable::Function => "f",
            Grantable::Type => "T",
            Grantable::Schema | Grantable::Database => "n",
        };
        row!(rows, oid: oid, defaclrole: defaults.access.owner, defaclobjtype: kind);
        fill!(rows, defaclnamespace: defaults.schema.unwrap_or_default());
        fill!(rows, defaclacl: access_items(catalog, &defaults.access));
    }
}

/// The type of a relation's rows, as far as its name and oid go.
fn row_type(id: ObjectId, name: &str) -> Type {
    Type::Record(Some(Arc::new(RecordType::named(id.0, 0, name, Vec::new()))))
}

pub(super) fn type_with_oid(catalog: &Catalog, oid: u32) -> Option<Type> {
    let defined = || match catalog.object(ObjectId(oid)) {
        Some(object @ (Object::Table(_) | Object::View(_))) => {
            Some(row_type(object.id(), object.name()))
        }
        Some(object) => object.data_type(),
        None if let Some(relation) = RecordType::relation_of_array(oid) => {
            type_with_oid(catalog, relation).map(Type::array).filter(|it| it.oid() == oid)
        }
        None => catalog
            .objects()
            .filter_map(Object::data_type)
            .chain(catalog.implied_types().map(|it| it.0))
            .flat_map(|it| [it.clone(), it.array()])
            .find(|it| it.oid() == oid),
    };
    Type::from_oid(oid).or_else(defined)
}

/// As in PostgreSQL, an array has the fewest underscores before its element's name that no other type has, nor an older type's array.
pub(super) fn name_of_type(catalog: &Catalog, of: &Type, schema: ObjectId) -> String {
    let plain = of.name().to_string();
    let Type::Array(element) = of else { return plain };
    let named = |name: &str| match catalog.relation_in(schema, name) {
        Some(relation @ (Relation::Table(_) | Relation::View(_))) => Some(relation.id()),
        _ => catalog.type_in(schema, name).map(Object::id),
    };
    if !element.name().starts_with('_') && named(&plain).is_none() {
        return plain;
    }
    let stem = plain.trim_start_matches('_');
    let with = |underscores: usize| "_".repeat(underscores) + stem;
    let mut kin =
        Vec::from_iter((0..=crate::MAX_NAME_BYTES).filter_map(|it| Some((named(&with(it))?, it))));
    kin.sort_unstable();
    let mut taken = Vec::from_iter(kin.iter().map(|it| it.1));
    for (id, own) in kin {
        let free = (own..).find(|it| !taken.contains(it)).expect("few are taken");
        if id.0 == element.oid() {
            return with(free);
        }
        taken.push(free);
    }
    plain
}

fn types(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    let add = |rows: &mut Rows, of: &Type, schema: ObjectId, owner: ObjectId| {
        let (alignment, storage) = storage_of(of);
        let (kind, input) = match of.category() {
            Category::Array if matches!(of, Type::Array(_)) => ("b", Some(INPUT_FUNCTIONS[0])),
            Category::Enum => ("e", Some(INPUT_FUNCTIONS[1])),
            Category::Composite => ("c", Some(INPUT_FUNCTIONS[2])),
            Category::Range => (if matches!(of, Type::Range(_)) { "r" } else { "m" }, None),
            Category::Pseudo | Category::Unknown => ("p", None),
            _ => ("b", None),
        };
        // Under a user's number, a function would be shown by the name of that type.
        let number = if of.oid() < ObjectId::FIRST_UNRESERVED.0 { of.oid() } else { 1 };
        let routine = |suffix: &str| Value::object(number, format!("{}{suffix}", of.name()));
        row!(rows, oid: of.oid(), typname: name_of_type(catalog, of, schema), typnamespace: schema, typowner: owner, typtype: kind);
        fill!(rows, typlen: of.length(), typbyval: (1..=8).contains(&of.length()), typalign: alignment, typstorage: storage);
        fill!(rows, typcategory: char::from(of.category() as u8).to_string(), typispreferred: of.is_preferred());
        fill!(rows, typisdefined: true, typdelim: if of.element().unwrap_or(of).name() == "box" { ";" } else { "," }, typtypmod: -1, typcollation: collation_of(of));
        fill!(rows, typelem: of.element().map_or(0, Type::oid), typrelid: if kind == "c" { of.oid() } else { 0 });
        fill!(rows, typarray: if matches!(of, Type::Array(_)) { 0 } else { of.array_oid() });
        fill!(rows, typinput: input.map_or_else(|| routine("in"), |(oid, name)| Value::object(oid, name)));
        fill!(rows, typoutput: routine("out"), typreceive: routine("recv"), typsend: routine("send"));
        fill!(rows, typacl: if catalog.object(ObjectId(of.oid())).and_then(Object::data_type).is_some() { access_list(catalog, ObjectId(of.oid())) } else { Value::Null });
    };
    let built_in = Type::builtins().map(|of| (of, ObjectId::SYSTEM_SCHEMA, ObjectId::FIRST_ROLE));
    let enums = catalog.enums().map(|it| (it.data_type(), it.schema, it.access.owner));
    let tables = catalog.tables().map(|it| (row_type(it.id, &it.name), it.schema, it.access.owner));
    let views = catalog.views().map(|it| (row_type(it.id, &it.name), it.schema, it.access.owner));
    let composites = catalog.composites().map(|it| (it.data_type(), it.schema, it.access.owner));
    let ranges = catalog.ranges().map(|it| (it.data_type(), it.schema, it.access.owner));
    let implied = catalog.implied_types().filter_map(|(of, schema)| {
        Some((of.clone(), schema, catalog.object(catalog.definition_of(&of)?)?.access()?.owner))
    });
    let defined = enums.chain(composites).chain(ranges).chain(implied);
    for (of, schema, owner) in built_in.chain(defined).chain(tables).chain(views) {
        add(rows, &of, schema, owner);
        if of.array_oid() != 0 {
            add(rows, &of.array(), schema, owner);
        }
    }
    for domain in catalog.domains() {
        add(rows, &domain.base, domain.schema, domain.access.owner);
        fill!(rows, oid: domain.id, typname: &domain.name, typtype: "d", typispreferred: false);
        fill!(rows, typbasetype: domain.base.oid(), typtypmod: domain.base.typmod().0, typnotnull: domain.not_null);
        fill!(rows, typdefault: domain.default.as_deref(), typdefaultbin: domain.default.as_deref());
        if let Some(collation) = domain.collation {
            fill!(rows, typcollation: collation.0);
        }
        fill!(rows, typelem: 0, typarray: 0, typrelid: 0, typacl: access_list(catalog, domain.id));
        fill!(rows, typinput: Value::object(2597, "domain_in"), typreceive: Value::object(2598, "domain_recv"));
    }
}

fn ranges(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    for range in Type::builtins().chain(catalog.ranges().map(|it| it.data_type())) {
        let Type::Range(of) = &range else { continue };
        let subtype = of.subtype();
        row!(rows, rngtypid: range.oid(), rngsubtype: subtype.oid(), rngmultitypid: Type::Multirange(of.clone()).oid());
        fill!(rows, rngcollation: collation_of(&subtype), rngsubopc: default_class(&subtype));
        if let Some(name) =
            catalog.range(ObjectId(range.oid())).and_then(|it| it.difference.as_ref())
        {
            fill!(rows, rngsubdiff: Value::object(1, name));
        }
    }
}

fn extensions(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    row!(rows, oid: PLPGSQL - 1, extname: "plpgsql", extowner: ObjectId::FIRST_ROLE);
    fill!(rows, extnamespace: ObjectId::SYSTEM_SCHEMA, extversion: "1.0");
    for it in catalog.extensions() {
        row!(rows, oid: it.id, extname: &it.name, extowner: it.access.owner, extnamespace: it.schema);
        fill!(rows, extrelocatable: true, extversion: &it.version);
    }
}

fn available_extensions(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    row!(rows, name: "plpgsql", default_version: "1.0", installed_version: "1.0");
    for (name, version, comment) in crate::EXTENSIONS {
        let installed =
            catalog.extensions().find(|it| it.name == name).map(|it| it.version.clone());
        row!(rows, name: name, default_version: version, installed_version: installed, comment: comment);
    }
}

/// The oid of what a column or parameter was declared as.
pub(super) fn declared_oid(of: &Type, domain: Option<ObjectId>) -> u32 {
    domain.map_or(of.oid(), |domain| domain.0)
}

fn labels(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    let labels = catalog
        .enums()
        .flat_map(|it| (1_u16..).zip(&it.definition.labels).map(move |label| (it.id, label)));
    for (oid, (enumeration, (place, label))) in (1_u32 << 31..).zip(labels) {
        row!(rows, oid: oid, enumtypid: enumeration, enumsortorder: f32::from(place), enumlabel: label.name.clone());
    }
}

pub(super) fn result_type(catalog: &Catalog, function: &Function) -> Type {
    match &function.returns {
        Returns::Void => Type::Void,
        Returns::Value(result) => result.clone(),
        Returns::Record => Type::RECORD,
        Returns::RowOf(relation) => row_type(*relation, catalog.name_of(*relation)),
        Returns::Trigger => Type::Trigger,
    }
}

fn functions(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    super::built_ins::functions(rows);
    for function in catalog.functions() {
        let all = || function.parameters.iter();
        let variadic = all()
            .find(|it| it.mode == ParameterMode::Variadic)
            .and_then(|it| it.data_type.element());
        let volatility = super::built_ins::letter_of(function.volatility);
        let mode = |mode| match mode {
            ParameterMode::In => "i",
            ParameterMode::Out => "o",
            ParameterMode::InOut => "b",
            ParameterMode::Variadic => "v",
            ParameterMode::Table => "t",
        };
        row!(rows, oid: function.id, proname: &function.name, pronamespace: function.schema, proowner: function.access.owner);
        fill!(rows, prolang: if function.language == Language::Sql { SQL } else { PLPGSQL }, prosrc: &function.body);
        let FunctionAnnotations { leakproof, parallel, cost, rows: estimate } =
            &function.annotations;
        fill!(rows, procost: cost.unwrap_or(100.0), prorows: estimate.unwrap_or(if function.returns_set { 1000.0 } else { 0.0 }));
        fill!(rows, proleakproof: *leakproof, proparallel: parallel.as_ref().map_or("u".into(), |it| it[..1].to_lowercase()));
        fill!(rows, prokind: if function.is_procedure { "p" } else { "f" }, provolatile: volatility);
        fill!(rows, prosecdef: function.security_definer, proisstrict: function.strict, proretset: function.returns_set);
        fill!(rows, pronargs: function.inputs().count() as i32, provariadic: variadic.map_or(0, Type::oid));
        fill!(rows, pronargdefaults: all().filter(|it| it.default.is_some()).count() as i32);
        fill!(rows, prorettype: declared_oid(&result_type(catalog, function), function.result_domain), proacl: access_list(catalog, function.id));
        fill!(rows, proargtypes: vector(function.inputs().map(|it| declared_oid(&it.data_type, it.domain))));
        if all().any(|it| it.mode != ParameterMode::In) {
            fill!(rows, proallargtypes: array(all().map(|it| declared_oid(&it.data_type, it.domain))), proargmodes: array(all().map(|it| mode(it.mode))));
        }
        if all().any(|it| !it.name.is_empty()) {
            fill!(rows, proargnames: array(all().map(|it| &it.name)));
        }
        if function.aggregation.is_some() {
            fill!(rows, prokind: "a", prosrc: "aggregate_dummy");
        }
        if !function.settings.is_empty() {
            fill!(rows, proconfig: array(function.settings.iter().map(|(name, value)| format!("{name}={value}"))));
        }
    }
}

fn aggregates(viewer: &Viewer, rows: &mut Rows) {
    let routine = |callee: &crate::Callee| match callee {
        crate::Callee::BuiltIn(name) => Value::object(1, name),
        crate::Callee::Defined(id) => Value::object(
            id.0,
            viewer
                .catalog
                .function(*id)
                .map(|it| viewer.describer().function(it))
                .unwrap_or_default(),
        ),
    };
    for (function, it) in
        viewer.catalog.functions().filter_map(|it| Some((it, it.aggregation.as_ref()?)))
    {
        row!(rows, aggfnoid: routine(&crate::Callee::Defined(function.id)), aggkind: "n");
        fill!(rows, aggtransfn: routine(&it.transition), aggtranstype: it.state.oid(), agginitval: it.initial.as_ref());
        fill!(rows, aggfinalmodify: "r", aggmfinalmodify: "r");
        it.finish.iter().for_each(|finish| fill!(rows, aggfinalfn: routine(finish)));
    }
}

fn languages(_: &Viewer, rows: &mut Rows) {
    for (oid, name) in
        [(super::built_ins::INTERNAL, "internal"), (SQL, "sql"), (PLPGSQL, "plpgsql")]
    {
        row!(rows, oid: oid, lanname: name, lanowner: ObjectId::FIRST_ROLE, lanispl: oid == PLPGSQL, lanpltrusted: true);
    }
}

fn sequences(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    for it in catalog.sequences() {
        row!(rows, seqrelid: it.id, seqtypid: it.data_type.oid(), seqstart: it.start, seqincrement: it.increment);
        fill!(rows, seqmax: it.maximum, seqmin: it.minimum, seqcache: it.cache, seqcycle: it.cycles);
    }
}

fn sequence_summaries(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    for it in catalog.sequences() {
        row!(rows, schemaname: catalog.name_of(it.schema), sequencename: &it.name, sequenceowner: catalog.name_of(it.access.owner));
        fill!(rows, data_type: Value::object(it.data_type.oid(), it.data_type.to_sql()), start_value: it.start);
        fill!(rows, min_value: it.minimum, max_value: it.maximum, increment_by: it.increment, cycle: it.cycles, cache_size: it.cache);
    }
}

/// Fills the last column of `pg_sequences`, which is not in the catalog.
pub(super) async fn add_last_values(
    mut rows: Vec<Vec<Value>>,
    viewer: Viewer,
    engine: Rc<dyn Engine>,
) -> Result<Vec<Vec<Value>>> {
    let present = viewer.catalog.present();
    for (row, shown) in rows.iter_mut().zip(viewer.catalog.sequences()) {
        let Some(sequence) = present.sequence(shown.id) else { continue };
        let may_see = present
            .privileges(viewer.role, sequence.id)
            .intersects(Privileges::SELECT | Privileges::USAGE);
        if let Some(last_value) = row.last_mut().filter(|_| may_see) {
            let position = sequence_position(&engine, sequence).await?;
            *last_value = position.is_called.then_some(position.last_value).into();
        }
    }
    Ok(rows)
}

fn roles(viewer: &Viewer, rows: &mut Rows) {
    for role in viewer.catalog.roles() {
        row!(rows, oid: role.id, rolname: &role.name, rolsuper: role.superuser, rolinherit: role.inherits);
        fill!(rows, rolcreaterole: role.can_create_roles, rolcreatedb: role.can_create_databases, rolcanlogin: role.can_login);
        fill!(rows, rolreplication: role.can_replicate, rolbypassrls: role.bypasses_row_security, rolpassword: "********");
        fill!(rows, rolconnlimit: role.connection_limit.map_or(-1, i64::from), rolvaliduntil: role.valid_until.map(Value::TimestampTz));
        // `pg_authid` lacks it.
        if rows.columns.iter().any(|it| it.name == "rolconfig") {
            fill!(rows, rolconfig: own_settings(viewer, role));
        }
    }
}

/// Those that hold in every database. Null if there are none.
fn own_settings(viewer: &Viewer, role: &crate::Role) -> Option<Value> {
    let all =
        Vec::from_iter(shown_settings(viewer, role).map(|(name, value)| format!("{name}={value}")));
    (!all.is_empty()).then(|| array(all))
}

fn shown_settings<'a>(
    viewer: &Viewer,
    role: &'a crate::Role,
) -> impl Iterator<Item = &'a (String, String)> {
    role.settings.iter().filter(|it| {
        it.0 != crate::LOGIN_RULES || viewer.catalog.present().is_superuser(viewer.role)
    })
}

fn secret_roles(viewer: &Viewer, rows: &mut Rows) {
    roles(viewer, rows);
    let position = rows.columns.iter().position(|it| it.name == "rolpassword").unwrap_or_default();
    for (row, role) in rows.made.iter_mut().zip(viewer.catalog.roles()) {
        row[position] = role.password.as_ref().map(|verifier| &verifier.0).into();
    }
}

fn users(viewer: &Viewer, rows: &mut Rows) {
    for role in viewer.catalog.roles().filter(|role| role.can_login) {
        row!(rows, usename: &role.name, usesysid: role.id, usecreatedb: role.can_create_databases, usesuper: role.superuser);
        fill!(rows, userepl: role.can_replicate, usebypassrls: role.bypasses_row_security, passwd: "********");
        fill!(rows, valuntil: role.valid_until.map(Value::TimestampTz), useconfig: own_settings(viewer, role));
    }
}

fn memberships(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    for role in catalog.roles() {
        for &group in &role.member_of {
            row!(rows, roleid: group, member: role.id, grantor: ObjectId::FIRST_ROLE);
        }
    }
}

/// In order of their subjects' oids.
pub(super) fn comments(catalog: &Catalog) -> &[Comment] {
    catalog.comments.get_or_init(|| gather_comments(catalog))
}

fn gather_comments(catalog: &Catalog) -> Vec<Comment> {
    let mut all = Vec::new();
    let mut add = |class, id, column, comment: Option<&str>| {
        all.extend(comment.map(|text| (class, id, column, text.to_owned())))
    };
    for object in catalog.objects() {
        add(class_of(object), object.id(), 0, object.comment());
        let columns = match object {
            Object::Table(table) => &table.columns[..],
            Object::View(view) => &view.columns,
            Object::Composite(composite) => &composite.columns(),
            _ => &[],
        };
        (1..).zip(columns).for_each(|(number, column)| {
            add(PG_CLASS, object.id(), number, column.comment.as_deref())
        });
    }
    for check in catalog.domains().flat_map(|domain| &domain.checks) {
        add(PG_CONSTRAINT, check.id, 0, check.comment.as_deref());
    }
    for table in catalog.tables() {
        for index in all_indexes(table) {
            add(
                if index.is_constraint { PG_CONSTRAINT } else { PG_CLASS },
                index.id,
                0,
                index.comment.as_deref(),
            );
        }
        for (id, text) in &table.annotations.key_index_comments {
            add(PG_CLASS, *id, 0, table.index_names().find(|it| it.0 == *id).map(|_| &**text));
        }
        table.checks.iter().for_each(|it| add(PG_CONSTRAINT, it.id, 0, it.comment.as_deref()));
        table
            .foreign_keys
            .iter()
            .for_each(|it| add(PG_CONSTRAINT, it.id, 0, it.comment.as_deref()));
        table.policies.iter().for_each(|it| add(PG_POLICY, it.id, 0, it.comment.as_deref()));
    }
    for holder in catalog.trigger_holders() {
        holder.triggers.iter().for_each(|it| add(PG_TRIGGER, it.id, 0, it.comment.as_deref()));
    }
    all.sort_by_key(|comment| comment.1);
    all
}

fn descriptions(viewer: &Viewer, rows: &mut Rows, of_shared: bool) {
    for (class, id, column, text) in comments(&viewer.catalog)
        .iter()
        .filter(|it| [PG_AUTHID, PG_DATABASE].contains(&it.0) == of_shared)
        .cloned()
    {
        row!(rows, objoid: id, classoid: class, description: text);
        if !of_shared {
            fill!(rows, objsubid: column);
        }
    }
}

fn databases(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    for it in catalog.databases() {
        row!(rows, oid: it.id, datname: &it.name, datdba: it.access.owner, encoding: UTF8, datlocprovider: "c");
        fill!(rows, datallowconn: it.allows_connections, datistemplate: it.is_template, datconnlimit: -1);
        fill!(rows, dattablespace: TABLESPACE, datcollate: &it.locale, datctype: &it.locale);
        if let Some(locale) = it.collation.locale() {
            fill!(rows, datlocprovider: "i", daticulocale: locale);
        }
        fill!(rows, datacl: access_list(catalog, it.id));
    }
}

fn starting_settings(viewer @ Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    let mut all = std::collections::BTreeMap::<_, Vec<_>>::new();
    let mut add = |database, role, name, value| {
        all.entry((database, role)).or_default().push(format!("{name}={value}"))
    };
    for role in catalog.roles() {
        shown_settings(viewer, role)
            .for_each(|(name, value)| add(ObjectId::default(), role.id, name, value));
    }
    for database in catalog.databases() {
        database
            .settings
            .iter()
            .for_each(|(role, name, value)| add(database.id, *role, name, value));
    }
    for ((database, role), settings) in all {
        row!(rows, setdatabase: database, setrole: role, setconfig: array(settings));
    }
}

fn access_methods(_: &Viewer, rows: &mut Rows) {
    row!(rows, oid: HEAP, amname: "heap", amtype: "t");
    for (_, oid, name) in IndexMethod::ALL {
        row!(rows, oid: oid, amname: name, amtype: "i");
    }
}

fn collations(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    for it in catalog.collations() {
        row!(rows, oid: it.id, collname: &it.name, collnamespace: it.schema, collowner: it.access.owner, collisdeterministic: true);
        match it.is_icu {
            true => fill!(rows, collprovider: "i", colliculocale: &it.locale, collencoding: -1),
            false => {
                fill!(rows, collprovider: "c", collcollate: &it.locale, collctype: &it.locale, collencoding: UTF8)
            }
        }
    }
    for collation in Collation::all() {
        let (oid, name) = (collation.0, collation.name());
        let provider = match collation.locale() {
            Some(_) => "i",
            None if collation == Collation::DEFAULT => "d",
            None => "c",
        };
        row!(rows, oid: oid, collname: name, collnamespace: ObjectId::SYSTEM_SCHEMA, collowner: ObjectId::FIRST_ROLE);
        fill!(rows, collprovider: provider, colliculocale: collation.locale(), collisdeterministic: true, collencoding: -1);
    }
}

/// The operator classes that are no type's default. A default one has its type's oid.
const OTHER_CLASSES: [(u32, &str, IndexMethod, Type); 6] = [
    (15010, "gin_trgm_ops", IndexMethod::Gin, Type::Text),
    (15011, "gist_trgm_ops", IndexMethod::Gist, Type::Text),
    (4098, "jsonb_path_ops", IndexMethod::Gin, Type::Jsonb),
    (4217, "text_pattern_ops", IndexMethod::Btree, Type::Text),
    (4218, "varchar_pattern_ops", IndexMethod::Btree, Type::Text),
    (4219, "bpchar_pattern_ops", IndexMethod::Btree, Type::BPCHAR),
];

pub(super) fn operator_class_of(part: &IndexPart) -> u32 {
    let named = OTHER_CLASSES.iter().find(|class| part.operator_class.as_deref() == Some(class.1));
    named.map_or(default_class(&part.data_type), |class| class.0)
}

/// PostgreSQL fixes the oids of a few. The others borrow their type's.
fn default_class(of: &Type) -> u32 {
    match of {
        Type::Int2 => 1979,
        Type::Int4 => 1978,
        Type::Int8 => 3124,
        Type::Oid => 1981,
        Type::Text => 3126,
        _ => of.oid(),
    }
}

fn operator_classes(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    for (oid, name, method, of) in OTHER_CLASSES {
        row!(rows, oid: oid, opcmethod: method.oid(), opcname: name, opcintype: of.oid());
        fill!(rows, opcnamespace: ObjectId::SYSTEM_SCHEMA, opcowner: ObjectId::FIRST_ROLE);
    }
    // A dump looks up the class of each range's subtype.
    let subtypes = catalog.ranges().filter_map(|it| match it.data_type() {
        Type::Range(of) => Some(of.subtype()),
        _ => None,
    });
    let mut listed = std::collections::BTreeSet::new();
    let types = Type::builtins().filter(Type::is_comparable).chain(subtypes);
    for of in types.filter(|of| listed.insert(default_class(of))) {
        row!(rows, oid: default_class(&of), opcmethod: IndexMethod::Btree.oid(), opcname: format!("{}_ops", of.name()), opcintype: of.oid());
        fill!(rows, opcnamespace: ObjectId::SYSTEM_SCHEMA, opcowner: ObjectId::FIRST_ROLE, opcdefault: true);
    }
}
