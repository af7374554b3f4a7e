//! The functions that read the catalog. Most give null for an oid that names nothing.

use tidepool_types::{ObjectNames, Result, SqlState, Typmod, bail};

use super::objects::{comments, type_with_oid};
use super::relations::{all_indexes, view_definition};
use super::*;
use crate::brackets::shown;
use crate::describe::domain_check;
use crate::{Function, Relation};

pub struct CatalogFunction {
    pub name: &'static str,
    /// As [`tidepool_types::Signature::declare`] reads it.
    pub signature: &'static str,
    /// If the first argument is null, the result is null without a call.
    pub call: fn(&Viewer, &[Value]) -> Result<Value>,
}

/// What `format_type` gives for an oid that names none.
pub const UNKNOWN_TYPE: &str = "???";

impl CatalogFunction {
    /// Whether it prints a definition. The others look names up, or judge rights.
    pub fn describes(&self) -> bool {
        let name = self.name;
        name.starts_with("pg_get_") && name != "pg_get_serial_sequence"
            || name.ends_with("_description")
            || name == "format_type"
    }
}

macro_rules! functions {
    ($($name:ident $signature:literal $call:expr;)*) => {
        &[$(CatalogFunction { name: stringify!($name), signature: $signature, call: $call }),*]
    };
}

pub const FUNCTIONS: &[CatalogFunction] = functions! {
    format_type "oid, int4 -> text" format_type;
    pg_get_expr "pg_node_tree, oid, bool? -> text" expression;
    pg_get_indexdef "oid, int4?, bool? -> text" index_definition;
    pg_get_constraintdef "oid, bool? -> text" constraint_definition;
    pg_get_triggerdef "oid, bool? -> text" trigger_definition;
    pg_get_viewdef "oid, bool? -> text" view_query;
    pg_get_viewdef "oid, int4 -> text" view_query;
    pg_get_viewdef "text, bool? -> text" view_query;
    pg_get_functiondef "oid -> text" |viewer, arguments| of_function(viewer, arguments, |it| it.definition.clone());
    pg_get_function_arguments "oid -> text" |viewer, arguments| of_function(viewer, arguments, |it| viewer.describer().arguments(it, true));
    pg_get_function_identity_arguments "oid -> text" |viewer, arguments| of_function(viewer, arguments, |it| viewer.describer().arguments(it, false));
    pg_get_function_result "oid -> text" |viewer, arguments| of_function(viewer, arguments, |it| viewer.describer().result(it));
    pg_get_function_sqlbody "oid -> text" |viewer, arguments| of_function(viewer, arguments, Function::standard_body);
    pg_get_partkeydef "oid -> text" partitions::key_definition;
    pg_partition_root "regclass -> regclass" partitions::root;
    pg_get_serial_sequence "text, text -> text" serial_sequence;
    pg_get_publication_tables "text -> setof (relid oid, attrs int2vector, qual pg_node_tree)" publications::tables_of;
    pg_get_replica_identity_index "regclass -> regclass" |viewer, arguments| {
        let index = viewer.catalog.table(id(&arguments[0])?).and_then(|it| it.identity_index());
        Ok(index.and_then(|it| Some(Value::object(it.0, viewer.name_of(&Type::RegClass, it.0)?))).into())
    };
    pg_relation_is_publishable "regclass -> bool" |viewer, arguments| {
        let relation = viewer.catalog.relation(id(&arguments[0])?);
        Ok(relation.map(|it| matches!(it, Relation::Table(table) if table.may_be_published())).into())
    };
    pg_get_userbyid "oid -> name" role_name;
    pg_table_is_visible "oid -> bool" |viewer, arguments| Ok(viewer.describer().is_relation_visible(id(&arguments[0])?).into());
    pg_function_is_visible "oid -> bool" |viewer, arguments| of_function(viewer, arguments, |it| viewer.describer().is_function_visible(it));
    pg_type_is_visible "oid -> bool" is_type_visible;
    pg_collation_is_visible "oid -> bool" |_, _| Ok(true.into());
    pg_opclass_is_visible "oid -> bool" |_, _| Ok(true.into());
    obj_description "oid, name? -> text" object_comment;
    shobj_description "oid, name -> text" object_comment;
    col_description "oid, int4 -> text" column_comment;
    has_table_privilege "any, any, text? -> bool" |viewer, arguments| has_privilege(viewer, arguments, Type::RegClass);
    has_any_column_privilege "any, any, text? -> bool" has_any_column_privilege;
    row_security_active "any -> bool" |viewer, arguments| {
        let table = viewer.catalog.table(object_in(viewer, &arguments[0], &Type::RegClass)?);
        Ok(table.is_some_and(|it| viewer.catalog.applies_policies(viewer.role, it)).into())
    };
    has_column_privilege "any, any, any, text? -> bool" has_column_privilege;
    has_sequence_privilege "any, any, text? -> bool" has_sequence_privilege;
    has_function_privilege "any, any, text? -> bool" |viewer, arguments| has_privilege(viewer, arguments, Type::RegProcedure);
    has_schema_privilege "any, any, text? -> bool" |viewer, arguments| has_privilege(viewer, arguments, Type::RegNamespace);
    has_database_privilege "any, any, text? -> bool" has_database_privilege;
    pg_has_role "any, any, text? -> bool" has_role;
    acldefault "char, oid -> aclitem[]" default_access;
    to_regclass "text -> regclass" |viewer, arguments| find(viewer, arguments, Type::RegClass);
    to_regtype "text -> regtype" |viewer, arguments| find(viewer, arguments, Type::RegType);
    to_regproc "text -> regproc" |viewer, arguments| find(viewer, arguments, Type::RegProc);
    to_regprocedure "text -> regprocedure" |viewer, arguments| find(viewer, arguments, Type::RegProcedure);
    to_regnamespace "text -> regnamespace" |viewer, arguments| find(viewer, arguments, Type::RegNamespace);
    to_regrole "text -> regrole" |viewer, arguments| find(viewer, arguments, Type::RegRole);
    pg_encoding_to_char "int4 -> name" |_, arguments| Ok(tidepool_types::Encoding::name_of(arguments[0].as_int()?).unwrap_or("").into());
    pg_char_to_encoding "name -> int4" |_, arguments| Ok(tidepool_types::Encoding::number_of(arguments[0].as_str()?).map_or(-1, i32::from).into());
    getdatabaseencoding "-> name" |_, _| Ok("UTF8".into());
    pg_my_temp_schema "-> oid" |viewer, _| Ok(viewer.catalog.schema(ObjectId::TEMPORARY_SCHEMA).map_or(0, |it| it.id.0).into());
    pg_is_other_temp_schema "oid -> bool" |_, _| Ok(false.into());
    pg_tablespace_location "oid -> text" |_, _| Ok("".into());
    pg_get_ruledef "oid, bool? -> text" |viewer, arguments| match viewer.catalog.object(id(&arguments[0])?).and_then(Object::query) {
        Some(_) => Err(tidepool_types::SqlError::unsupported("printing a view's rule")),
        None => Ok(Value::Null),
    };

    // No oid names any of the things that these describe.

    pg_get_statisticsobjdef "oid -> text" nothing;
    pg_get_statisticsobjdef_columns "oid -> text" nothing;
    pg_statistics_obj_is_visible "oid -> bool" nothing;
    pg_opfamily_is_visible "oid -> bool" nothing;
    pg_operator_is_visible "oid -> bool" nothing;
};

fn nothing(_: &Viewer, _: &[Value]) -> Result<Value> {
    Ok(Value::Null)
}

fn id(value: &Value) -> Result<ObjectId> {
    Ok(ObjectId(value.as_int()? as u32))
}

/// The object that an argument names, by its oid or by its name.
fn object_in(viewer: &Viewer, argument: &Value, kind: &Type) -> Result<ObjectId> {
    match (argument, kind) {
        (Value::Text(name), Type::RegRole) if name == "public" => Ok(ObjectId::EVERYONE),
        (Value::Text(name), Type::RegRole | Type::RegNamespace) => {
            viewer.oid_of(kind, &quote_identifier(name)).map(ObjectId)
        }
        (Value::Text(name), _) => viewer.oid_of(kind, name).map(ObjectId),
        _ => id(argument).map_err(|_| wrong_types()),
    }
}

fn is_pretty(arguments: &[Value]) -> bool {
    arguments.last().is_some_and(Value::is_true)
}

fn format_type(viewer: &Viewer, arguments: &[Value]) -> Result<Value> {
    let oid = id(&arguments[0])?.0;
    Ok(match (type_with_oid(&viewer.catalog, oid), arguments[1].as_int()) {
        _ if viewer.catalog.domain(ObjectId(oid)).is_some() => {
            viewer.name_of(&Type::RegType, oid).into()
        }
        (None, _) => if oid == 0 { "-" } else { UNKNOWN_TYPE }.into(),
        (Some(of), Ok(typmod)) => {
            viewer.describer().data_type(&of.with_typmod(Typmod(typmod as i32))).into()
        }
        (Some(_), Err(_)) => viewer.name_of(&Type::RegType, oid).into(),
    })
}

fn expression(viewer: &Viewer, arguments: &[Value]) -> Result<Value> {
    Ok(shown(&viewer.describer().shortened(arguments[0].as_str()?), is_pretty(arguments)).into())
}

fn index_definition(viewer: &Viewer, arguments: &[Value]) -> Result<Value> {
    let Some(Relation::Index(table, id)) = viewer.catalog.relation(id(&arguments[0])?) else {
        return Ok(Value::Null);
    };
    let Some(index) = all_indexes(table).find(|index| index.id == id) else {
        return Ok(Value::Null);
    };
    let column = arguments
        .get(1)
        .and_then(|column| usize::try_from(column.as_int().ok()?).ok()?.checked_sub(1));
    let included = |column: usize| {
        Some(table.column_list(&[*index.included.get(column - index.parts.len())?]))
    };
    Ok(match column {
        None => viewer.describer().index(table, &index, is_pretty(arguments)),
        Some(column) => viewer
            .describer()
            .part(table, &index, column, is_pretty(arguments))
            .or_else(|| included(column))
            .unwrap_or_default(),
    }
    .into())
}

fn constraint_definition(viewer: &Viewer, arguments: &[Value]) -> Result<Value> {
    let id = id(&arguments[0])?;
    if let Some(check) = viewer.catalog.domains().flat_map(|it| &it.checks).find(|it| it.id == id) {
        let text = domain_check(&check.expression, is_pretty(arguments));
        return Ok(
            format!("CHECK ({text}){}", if check.validated { "" } else { " NOT VALID" }).into()
        );
    }
    Ok(viewer
        .catalog
        .tables()
        .find_map(|table| viewer.describer().constraint(table, id, is_pretty(arguments)))
        .into())
}

fn trigger_definition(viewer: &Viewer, arguments: &[Value]) -> Result<Value> {
    let id = id(&arguments[0])?;
    let holders: Vec<_> = viewer.catalog.trigger_holders().collect();
    let found = holders
        .iter()
        .find_map(|table| Some((table, table.triggers.iter().find(|it| it.id == id)?)));
    let Some((table, trigger)) = found else { return Ok(Value::Null) };
    let text = viewer.describer().trigger(table, trigger, is_pretty(arguments));
    // This is how pg_dump asks.
    let author = trigger.author.filter(|_| arguments.len() == 2 && !is_pretty(arguments));
    let note = author.map(|it| viewer.catalog.note_of_author(it));
    Ok(text.map(|text| Vec::from_iter([text].into_iter().chain(note)).join(" ")).into())
}

fn view_query(viewer: &Viewer, arguments: &[Value]) -> Result<Value> {
    let id = object_in(viewer, &arguments[0], &Type::RegClass)?;
    Ok(viewer.catalog.object(id).and_then(Object::query).map(view_definition).into())
}

fn of_function<T: Into<Value>>(
    viewer: &Viewer,
    arguments: &[Value],
    describe: impl Fn(&Function) -> T,
) -> Result<Value> {
    Ok(viewer.catalog.function(id(&arguments[0])?).map(|function| describe(function)).into())
}

fn serial_sequence(viewer: &Viewer, arguments: &[Value]) -> Result<Value> {
    let (catalog, id) = (&viewer.catalog, object_in(viewer, &arguments[0], &Type::RegClass)?);
    let (Some(table), Ok(column)) = (catalog.table(id), arguments[1].as_str()) else {
        return Ok(Value::Null);
    };
    let Some((position, _)) = table.column_named(column) else {
        bail!(
            UNDEFINED_COLUMN,
            "column \"{column}\" of relation \"{}\" does not exist",
            table.name
        );
    };
    let sequence = catalog.sequences().find(|sequence| sequence.owned_by == Some((id, position)));
    Ok(sequence
        .map(|sequence| viewer.describer().qualified(sequence.schema, &sequence.name))
        .into())
}

fn role_name(viewer: &Viewer, arguments: &[Value]) -> Result<Value> {
    let id = id(&arguments[0])?;
    Ok(viewer
        .catalog
        .role(id)
        .map_or_else(|| format!("unknown (OID={id})"), |role| role.name.clone())
        .into())
}

fn is_type_visible(viewer: &Viewer, arguments: &[Value]) -> Result<Value> {
    if let Some(is_visible) = viewer.describer().is_defined_type_visible(id(&arguments[0])?) {
        return Ok(is_visible.into());
    }
    let found = type_with_oid(&viewer.catalog, id(&arguments[0])?.0);
    Ok(found.map(|of| viewer.describer().is_type_visible(&of)).into())
}

fn object_comment(viewer: &Viewer, arguments: &[Value]) -> Result<Value> {
    let id = id(&arguments[0])?;
    let class = arguments.get(1).map(|name| {
        viewer.catalog.relation_in(ObjectId::SYSTEM_SCHEMA, name.as_str().unwrap_or_default())
    });
    let is_in_class =
        |own| class.is_none_or(|class| class.is_some_and(|class| class.id().0 == own));
    let all = comments(&viewer.catalog);
    let mut own = all[all.partition_point(|it| it.1 < id)..].iter().take_while(|it| it.1 == id);
    Ok(own.find(|it| it.2 == 0 && is_in_class(it.0)).map(|it| &it.3).into())
}

fn column_comment(viewer: &Viewer, arguments: &[Value]) -> Result<Value> {
    let columns = match viewer.catalog.object(id(&arguments[0])?) {
        Some(Object::Table(table)) => &table.columns[..],
        Some(Object::View(view)) => &view.columns,
        _ => &[],
    };
    let column = arguments[1]
        .as_int()
        .ok()
        .and_then(|number| columns.get(usize::try_from(number - 1).ok()?));
    Ok(column.and_then(|column| column.comment.as_ref()).into())
}

/// The role, which is optional, the subject and the privileges of a `has_..._privilege` call.
fn question<'a>(
    viewer: &Viewer,
    arguments: &'a [Value],
) -> Result<Option<(ObjectId, &'a Value, Vec<String>)>> {
    // These functions are declared for any type, since each takes names or ids.
    let is_name_or_id =
        |it: &Value| matches!(it, Value::Null | Value::Text(_) | Value::Int(_) | Value::Object(_));
    if !arguments.iter().all(is_name_or_id)
        || matches!(arguments.last(), Some(Value::Int(_) | Value::Object(_)))
    {
        return Err(wrong_types());
    }
    let (role, subject, asked) = match arguments {
        _ if arguments.iter().any(Value::is_null) => return Ok(None),
        [role, subject, asked] => (object_in(viewer, role, &Type::RegRole)?, subject, asked),
        _ => (viewer.role, &arguments[0], &arguments[1]),
    };
    Ok(Some((
        role,
        subject,
        asked.as_str()?.split(',').map(|name| name.trim().to_uppercase()).collect(),
    )))
}

fn has_privilege(viewer: &Viewer, arguments: &[Value], kind: Type) -> Result<Value> {
    let Some((role, subject, asked)) = question(viewer, arguments)? else { return Ok(Value::Null) };
    let (catalog, id) = (&viewer.catalog, object_in(viewer, subject, &kind)?);
    let object = catalog.object(id);
    if object.is_none() && catalog.relation(id).is_none() {
        return Ok(Value::Null);
    }
    let is_owner =
        object.and_then(Object::access).is_some_and(|access| catalog.acts_as(role, access.owner));
    let mut has_any = false;
    for name in &asked {
        let plain = name.trim_end_matches(" WITH GRANT OPTION");
        let applies = |privilege: &Privileges| {
            object
                .and_then(Object::grantable)
                .is_none_or(|kind| kind.all_privileges().contains(*privilege))
        };
        let Some(privilege) = Privileges::named(plain).filter(applies) else {
            bail!(INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"{name}\"");
        };
        has_any |=
            if plain == name { catalog.privileges(role, id).contains(privilege) } else { is_owner };
    }
    Ok(has_any.into())
}

/// The answer for a table, improved by what is granted on some of its columns.
fn with_columns<'c>(
    viewer: &Viewer,
    arguments: &[Value],
    of_table: Value,
    columns: impl IntoIterator<Item = &'c crate::Column>,
) -> Result<Value> {
    let Some((role, _, asked)) = question(viewer, arguments)?.filter(|_| !of_table.is_null())
    else {
        return Ok(Value::Null);
    };
    let has = |column| {
        asked
            .iter()
            .filter_map(|name| Privileges::named(name))
            .any(|it| viewer.catalog.column_privileges(role, column).contains(it))
    };
    Ok((of_table.is_true() || columns.into_iter().any(has)).into())
}

fn has_any_column_privilege(viewer: &Viewer, arguments: &[Value]) -> Result<Value> {
    let answer = has_privilege(viewer, arguments, Type::RegClass)?;
    if answer.is_null() {
        return Ok(answer);
    }
    let table =
        viewer.catalog.table(object_in(viewer, &arguments[arguments.len() - 2], &Type::RegClass)?);
    with_columns(
        viewer,
        arguments,
        answer,
        table.into_iter().flat_map(|it| it.live_columns()).map(|it| it.1),
    )
}
fn has_column_privilege(viewer: &Viewer, arguments: &[Value]) -> Result<Value> {
    let mut arguments = arguments.to_vec();
    let column = arguments.remove(arguments.len() - 2);
    let answer = has_privilege(viewer, &arguments, Type::RegClass)?;
    if answer.is_null() || column.is_null() {
        return Ok(Value::Null);
    }
    let id = object_in(viewer, &arguments[arguments.len() - 2], &Type::RegClass)?;
    let (relation, columns) = match viewer.catalog.relation(id) {
        Some(Relation::Table(table)) => (&table.name, &table.columns),
        Some(Relation::View(view)) => (&view.name, &view.columns),
        Some(Relation::Virtual(table)) => (&table.name, &table.columns),
        _ => return Ok(answer),
    };
    let found = match &column {
        Value::Text(name) => match columns.iter().find(|it| it.name == **name) {
            None if !name.contains("pg.dropped") => {
                bail!(
                    UNDEFINED_COLUMN,
                    "column \"{name}\" of relation \"{relation}\" does not exist"
                )
            }
            found => found,
        },
        Value::Int(number) => {
            usize::try_from(*number).ok().and_then(|it| columns.get(it.checked_sub(1)?))
        }
        _ => return Err(wrong_types()),
    };
    found
        .filter(|it| !it.dropped)
        .map_or(Ok(Value::Null), |it| with_columns(viewer, &arguments, answer, [it]))
}

fn has_sequence_privilege(viewer: &Viewer, arguments: &[Value]) -> Result<Value> {
    let Some((_, subject, _)) = question(viewer, arguments)? else { return Ok(Value::Null) };
    match viewer.catalog.relation(object_in(viewer, subject, &Type::RegClass)?) {
        None | Some(Relation::Sequence(_)) => has_privilege(viewer, arguments, Type::RegClass),
        Some(other) => bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a sequence", other.name()),
    }
}

fn has_database_privilege(viewer: &Viewer, arguments: &[Value]) -> Result<Value> {
    let mut arguments = arguments.to_vec();
    let subject = arguments.len() - 2;
    if let Value::Text(name) = &arguments[subject] {
        arguments[subject] = viewer.catalog.database_named(name)?.id.into();
    }
    has_privilege(viewer, &arguments, Type::Oid)
}

fn has_role(viewer: &Viewer, arguments: &[Value]) -> Result<Value> {
    let Some((role, group, asked)) = question(viewer, arguments)? else { return Ok(Value::Null) };
    let (catalog, group) = (&viewer.catalog, object_in(viewer, group, &Type::RegRole)?);
    let has = |name: &String| match name.as_str() {
        "MEMBER" => catalog.is_superuser(role) || catalog.is_member(role, group),
        "USAGE" => catalog.acts_as(role, group),
        _ => catalog.is_superuser(role),
    };
    Ok(asked.iter().any(has).into())
}

fn default_access(viewer: &Viewer, arguments: &[Value]) -> Result<Value> {
    let Ok(owner) = id(&arguments[1]) else { return Ok(Value::Null) };
    let kind = match arguments[0].as_str()? {
        "r" => Grantable::Table,
        "s" => Grantable::Sequence,
        "n" => Grantable::Schema,
        "d" => Grantable::Database,
        "f" => Grantable::Function,
        "T" | "l" => Grantable::Type,
        _ => return Ok(Value::array(Vec::new())),
    };
    Ok(access_items(&viewer.catalog, &kind.first_access(owner)))
}

fn find(viewer: &Viewer, arguments: &[Value], kind: Type) -> Result<Value> {
    match viewer.oid_of(&kind, arguments[0].as_str()?) {
        Ok(oid) => Ok(Value::object(oid, viewer.name_of(&kind, oid).unwrap_or_default())),
        Err(error)
            if [
                SqlState::INVALID_NAME,
                SqlState::FEATURE_NOT_SUPPORTED,
                SqlState::INSUFFICIENT_PRIVILEGE,
            ]
            .contains(&error.state) =>
        {
            Err(error)
        }
        Err(_) => Ok(Value::Null),
    }
}

fn wrong_types() -> tidepool_types::SqlError {
    tidepool_types::sql_error!(
        UNDEFINED_FUNCTION,
        "no function of this name takes arguments of these types"
    )
}
