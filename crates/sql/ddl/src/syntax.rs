//! Reading the corners of syntax trees that DDL statements share.

use tidepool_query::{NodeEnum, ast};
use tidepool_types::{Result, SqlError, bail, sql_error};

/// The nodes of a list that are of one kind: `each!(statement.options, DefElem)`.
macro_rules! each {
    ($list:expr, $kind:ident) => {
        $list.iter().filter_map(|node| match &node.node {
            Some(tidepool_query::NodeEnum::$kind(inner)) => Some(inner),
            _ => None,
        })
    };
}
pub(crate) use each;

/// A part that the grammar always supplies.
pub fn required<T>(part: &Option<T>) -> Result<&T> {
    part.as_ref().ok_or_else(|| SqlError::internal("a syntax tree lacks a required part"))
}

pub fn inner(node: &Option<Box<ast::Node>>) -> Option<&NodeEnum> {
    node.as_ref()?.node.as_ref()
}

pub fn strings(list: &[ast::Node]) -> Vec<&str> {
    each!(list, String).map(|string| string.sval.as_str()).collect()
}

/// The parts of a dotted name, in any of the forms that the grammar gives one.
pub fn name_parts(node: &NodeEnum) -> Vec<&str> {
    match node {
        NodeEnum::String(string) => vec![&string.sval],
        NodeEnum::List(list) => strings(&list.items),
        NodeEnum::TypeName(name) => strings(&name.names),
        NodeEnum::ObjectWithArgs(function) => strings(&function.objname),
        NodeEnum::RangeVar(relation) => {
            let parts = [&relation.schemaname, &relation.relname].into_iter();
            parts.map(String::as_str).filter(|part| !part.is_empty()).collect()
        }
        _ => Vec::new(),
    }
}

/// A name that may have a schema.
#[derive(Clone, Copy, Debug)]
pub struct Name<'a> {
    pub schema: Option<&'a str>,
    pub name: &'a str,
}

impl<'a> Name<'a> {
    pub fn from_parts(parts: &[&'a str]) -> Result<Name<'a>> {
        match *parts {
            [name] => Ok(Name { schema: None, name }),
            [schema, name] | [tidepool_catalog::DATABASE, schema, name] => {
                Ok(Name { schema: Some(schema), name })
            }
            [_, _, _] => {
                Err(SqlError::unsupported("a database's name before an object's in this statement"))
            }
            _ => {
                let name = parts.join(".");
                bail!(SYNTAX_ERROR, "improper qualified name (too many dotted names): {name}")
            }
        }
    }

    pub fn of(relation: &'a Option<ast::RangeVar>) -> Result<Name<'a>> {
        Name::of_relation(required(relation)?)
    }

    pub fn of_relation(relation: &'a ast::RangeVar) -> Result<Name<'a>> {
        if relation.relpersistence == "t" {
            if !["", "pg_temp"].contains(&relation.schemaname.as_str()) {
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "cannot create temporary relation in non-temporary schema"
                );
            }
            return Ok(Name { schema: Some("pg_temp"), name: &relation.relname });
        }
        let parts = [&relation.catalogname, &relation.schemaname, &relation.relname];
        let parts: Vec<&str> =
            parts.into_iter().filter(|part| !part.is_empty()).map(|part| &**part).collect();
        Name::from_parts(&parts)
    }
}

impl std::fmt::Display for Name<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.schema {
            Some(schema) => write!(formatter, "{schema}.{}", self.name),
            None => formatter.write_str(self.name),
        }
    }
}

/// Fails with 0A000 if a statement uses `feature`.
pub fn refuse(is_used: bool, feature: impl std::fmt::Display) -> Result<()> {
    if is_used { Err(SqlError::unsupported(feature)) } else { Ok(()) }
}

/// The options of a statement, each of which may be given once.
pub fn options(list: &[ast::Node]) -> Result<Vec<&ast::DefElem>> {
    let mut options: Vec<&ast::DefElem> = Vec::new();
    for option in each!(list, DefElem) {
        if option.defname != "set"
            && options.iter().any(|earlier| earlier.defname == option.defname)
        {
            return Err(
                sql_error!(SYNTAX_ERROR, "conflicting or redundant options").at(option.location)
            );
        }
        options.push(option);
    }
    Ok(options)
}

pub fn option_text(option: &ast::DefElem) -> Result<String> {
    Ok(match inner(&option.arg) {
        Some(NodeEnum::Integer(number)) => number.ival.to_string(),
        Some(NodeEnum::Float(number)) => number.fval.clone(),
        Some(NodeEnum::Boolean(truth)) => truth.boolval.to_string(),
        Some(other) => name_parts(other).join("."),
        None => bail!(SYNTAX_ERROR, "{} requires a parameter", option.defname),
    })
}

pub fn option_integer(option: &ast::DefElem) -> Result<i64> {
    let text = option_text(option)?;
    text.parse().map_err(|_| {
        match text.trim_start_matches('-').bytes().all(|byte| byte.is_ascii_digit()) {
            true => sql_error!(
                NUMERIC_VALUE_OUT_OF_RANGE,
                "value \"{text}\" is out of range for type bigint"
            ),
            false => sql_error!(
                INVALID_TEXT_REPRESENTATION,
                "invalid input syntax for type bigint: \"{text}\""
            ),
        }
    })
}

pub fn option_boolean(option: &ast::DefElem) -> Result<bool> {
    if option.arg.is_none() {
        return Ok(true);
    }
    match option_text(option)?.to_ascii_lowercase().as_str() {
        "true" | "on" | "1" => Ok(true),
        "false" | "off" | "0" => Ok(false),
        _ => bail!(SYNTAX_ERROR, "{} requires a Boolean value", option.defname),
    }
}

pub fn constant_text(node: &NodeEnum) -> Option<String> {
    use ast::a_const::Val;
    let NodeEnum::AConst(constant) = node else { return None };
    Some(match constant.val.as_ref()? {
        Val::Ival(number) => number.ival.to_string(),
        Val::Fval(number) => number.fval.clone(),
        Val::Boolval(truth) => truth.boolval.to_string(),
        Val::Sval(string) => string.sval.clone(),
        Val::Bsval(bits) => bits.bsval.clone(),
    })
}

pub fn cascades(behavior: ast::DropBehavior) -> bool {
    behavior == ast::DropBehavior::DropCascade
}

/// PostgreSQL's storage parameters tune things that don't exist here, and change no result.
/// They are kept as `name=value`, for the catalogs and for dumps. Only `increments` is our own.
pub fn storage_parameters(list: &[ast::Node]) -> Result<Vec<String>> {
    const KNOWN: [&str; 14] = [
        "buffering",
        "fastupdate",
        "gin_pending_list_limit",
        "fillfactor",
        "pages_per_range",
        "autosummarize",
        "autovacuum_",
        "vacuum_",
        "toast_tuple_target",
        "parallel_workers",
        "log_autovacuum_min_duration",
        "user_catalog_table",
        "deduplicate_items",
        "oids",
    ];
    let mut kept = Vec::new();
    for option in each!(list, DefElem) {
        let name = &option.defname;
        refuse(name == "oids" && option_boolean(option)?, "a table WITH OIDS")?;
        let is_own = name == "increments" && option.defnamespace.is_empty();
        if !is_own && !KNOWN.iter().any(|known| name.starts_with(known)) {
            bail!(INVALID_PARAMETER_VALUE, "unrecognized parameter \"{name}\"");
        }
        check_parameter_value(option)?;
        if each!(list, DefElem)
            .filter(|it| it.defname == *name && it.defnamespace == option.defnamespace)
            .count()
            > 1
        {
            bail!(INVALID_PARAMETER_VALUE, "parameter \"{name}\" specified more than once");
        }
        if !["", "toast"].contains(&option.defnamespace.as_str()) {
            bail!(
                INVALID_PARAMETER_VALUE,
                "unrecognized parameter namespace \"{}\"",
                option.defnamespace
            );
        }
        // There is no table of oversized values for `toast.` parameters to belong to.
        if name != "oids" && option.defnamespace.is_empty() {
            kept.push(format!(
                "{name}={}",
                option_text(option).unwrap_or_else(|_| "true".to_owned())
            ));
        }
    }
    Ok(kept)
}

fn check_parameter_value(option: &ast::DefElem) -> Result<()> {
    let name = option.defname.as_str();
    let bounds = match name {
        "increments" => {
            if option_text(option).is_ok_and(|it| ["committing", "deferred"].contains(&it.as_str()))
            {
                return Ok(());
            }
            let error = sql_error!(INVALID_PARAMETER_VALUE, "invalid value for option \"{name}\"");
            return Err(error.with_hint("Valid values are \"committing\" and \"deferred\"."));
        }
        // ALTER TABLE ... RESET gives no values.
        _ if option.arg.is_none() && name != "fillfactor" => return Ok(()),
        "fillfactor" => 10.0..=100.0,
        _ if name.ends_with("scale_factor") => 0.0..=100.0,
        "buffering"
            if ["on", "off", "auto", "true", "false"].contains(&option_text(option)?.as_str()) =>
        {
            return Ok(());
        }
        "vacuum_index_cleanup" => return Ok(()),
        "autovacuum_enabled" | "vacuum_truncate" | "fastupdate" | "autosummarize"
        | "user_catalog_table" | "deduplicate_items" | "oids" => {
            return option_boolean(option).map(drop).map_err(|_| {
                sql_error!(INVALID_PARAMETER_VALUE, "invalid value for boolean option \"{name}\"")
            });
        }
        _ => -1.0..=f64::from(i32::MAX),
    };
    match option_text(option).ok().and_then(|text| text.parse().ok()) {
        Some(number) if bounds.contains(&number) => Ok(()),
        _ => bail!(INVALID_PARAMETER_VALUE, "value out of bounds for option \"{name}\""),
    }
}

/// A kind of object as SQL spells it in a command's tag, such as `TABLE`.
pub fn kind_name(kind: ast::ObjectType) -> String {
    match kind {
        ast::ObjectType::ObjectMatview => "MATERIALIZED VIEW".to_owned(),
        _ => kind.as_str_name().trim_start_matches("OBJECT_").replace('_', " "),
    }
}
