//! Functions and operators on `json`, which keep the spacing of their input and of PostgreSQL.

use super::array::elements;
use super::{Builtin, rows, scalar, set, value};
use crate::format::written;
use crate::json::convert::{self, to_json, to_key};
use crate::json::parse::{Shallow, unescape};
use crate::json::{position, write_string};
use crate::{Context, RecordType, Result, Rows, Text, Type, Value, bail};

pub(super) const TABLE: &[Builtin] = &[
    scalar("is-json", "text, text, bool -> bool", |args, _| {
        value(crate::json::is_json(args[0].as_str()?, args[1].as_str()?, args[2].is_true())?)
    }),
    scalar("->", "json, text -> json; json, int4 -> json", |args, _| {
        value(step(args)?.map(as_json))
    }),
    scalar("->>", "json, text -> text; json, int4 -> text", |args, _| {
        step(args)?.map_or(Ok(Value::Null), as_text)
    }),
    scalar("#>", "json, text[] -> json", |args, _| {
        value(follow(&args[0], elements(&args[1]))?.map(as_json))
    }),
    scalar("#>>", "json, text[] -> text", |args, _| {
        follow(&args[0], elements(&args[1]))?.map_or(Ok(Value::Null), as_text)
    }),
    scalar("json_extract_path", "json, text... -> json", |args, _| {
        value(follow(&args[0], &args[1..])?.map(as_json))
    }),
    scalar("json_extract_path_text", "json, text... -> text", |args, _| {
        follow(&args[0], &args[1..])?.map_or(Ok(Value::Null), as_text)
    }),
    scalar("json_typeof", "json -> text", |args, _| {
        value(match args[0].as_str()?.trim_start().bytes().next() {
            Some(b'{') => "object",
            Some(b'[') => "array",
            Some(b'"') => "string",
            Some(b't' | b'f') => "boolean",
            Some(b'n') => "null",
            _ => "number",
        })
    }),
    scalar("json_array_length", "json -> int4", |args, _| value(array(&args[0])?.len() as i64)),
    set("json_array_elements", "json -> json", |args, _| {
        rows(array(&args[0])?.into_iter().map(as_json).collect())
    }),
    set("json_array_elements_text", "json -> text", |args, _| {
        rows(array(&args[0])?.into_iter().map(as_text).collect::<Result<_>>()?)
    }),
    set("json_object_keys", "json -> text", |args, _| {
        rows(object(&args[0])?.into_iter().map(|(key, _)| key.into()).collect())
    }),
    set("json_each", "json -> (key text, value json)", |args, _| {
        pairs(
            &Type::Json,
            object(&args[0])?.into_iter().map(|(key, text)| Ok((key, as_json(text)))),
        )
    }),
    set("json_each_text", "json -> (key text, value text)", |args, _| {
        pairs(
            &Type::Text,
            object(&args[0])?.into_iter().map(|(key, text)| Ok((key, as_text(text)?))),
        )
    }),
    scalar("to_json", "anyelement -> json", |args, context| built(to_json(&args[0], context)))
        .stable(),
    scalar("row_to_json", "record, bool? -> json", with_line_feeds).stable(),
    scalar("array_to_json", "anyarray, bool? -> json", with_line_feeds).stable(),
    scalar("json_build_array", "-> json; any... -> json", |args, context| {
        let mut elements = String::new();
        for element in args {
            elements
                .extend([if elements.is_empty() { "" } else { ", " }, &to_json(element, context)]);
            Value::check_size(elements.len())?;
        }
        built(format!("[{elements}]"))
    })
    .stable()
    .taking_nulls(),
    scalar("json_build_object", "-> json; any... -> json", |args, context| {
        built(build_object(args, context)?)
    })
    .stable()
    .taking_nulls(),
    scalar("json_object", "text[] -> json", |args, context| built(from_texts(args, context)?)),
    scalar("json_object", "text[], text[] -> json", |args, context| {
        built(from_texts(args, context)?)
    }),
    scalar("json_strip_nulls", "json -> json", |args, _| built(strip_nulls(args[0].as_str()?)?)),
];

fn as_json(text: &str) -> Value {
    Value::Json(text.into())
}

fn as_text(text: &str) -> Result<Value> {
    match text {
        "null" => Ok(Value::Null),
        _ if text.starts_with('"') => value(unescape(text)?),
        _ => value(text),
    }
}

fn built(text: String) -> Result<Value> {
    Value::check_size(text.len()).map(|()| Value::Json(text.into()))
}

/// A member by its key, the last if it is repeated, or an element by its index.
fn child<'text>(
    text: &'text str,
    key: Option<&str>,
    index: Option<i64>,
) -> Result<Option<&'text str>> {
    Ok(match Shallow::parse(text)? {
        Shallow::Object(members) => members
            .into_iter()
            .rfind(|member| Some(member.0.as_str()) == key)
            .map(|member| member.1),
        Shallow::Array(elements) => {
            index.and_then(|index| position(index, elements.len())).map(|index| elements[index])
        }
        Shallow::Scalar => None,
    })
}

fn step(args: &[Value]) -> Result<Option<&str>> {
    match &args[1] {
        Value::Int(index) => child(args[0].as_str()?, None, Some(*index)),
        key => child(args[0].as_str()?, Some(key.as_str()?), None),
    }
}

fn follow<'text>(document: &'text Value, path: &[Value]) -> Result<Option<&'text str>> {
    path.iter().try_fold(Some(document.as_str()?.trim()), |text, step| match (text, step) {
        (Some(text), Value::Text(step)) => child(text, Some(step), path_index(step)),
        _ => Ok(None),
    })
}

/// What a step of a path means for an array.
pub(super) fn path_index(step: &str) -> Option<i64> {
    step.trim_start().parse::<i32>().ok().map(i64::from)
}

fn array(document: &Value) -> Result<Vec<&str>> {
    match Shallow::parse(document.as_str()?)? {
        Shallow::Array(elements) => Ok(elements),
        _ => bail!(INVALID_PARAMETER_VALUE, "cannot extract elements from a non-array"),
    }
}

fn object(document: &Value) -> Result<Vec<(Text, &str)>> {
    match Shallow::parse(document.as_str()?)? {
        Shallow::Object(members) => Ok(members),
        _ => bail!(INVALID_PARAMETER_VALUE, "cannot extract members from a non-object"),
    }
}

/// Records of a key and a value.
pub(super) fn pairs(
    of: &Type,
    members: impl Iterator<Item = Result<(Text, Value)>>,
) -> Result<Rows> {
    let record =
        RecordType::anonymous(vec![("key".into(), Type::Text), ("value".into(), of.clone())]);
    let records = members.map(|member| {
        member.map(|(key, value)| Value::record(record.clone(), vec![key.into(), value]))
    });
    rows(records.collect::<Result<_>>()?)
}

fn with_line_feeds(args: &[Value], context: &Context) -> Result<Value> {
    let separator = if args.get(1).is_some_and(Value::is_true) { ",\n " } else { "," };
    built(written(|output| convert::write(output, &args[0], separator, context)))
}

/// From keys and values in turn.
pub(super) fn build_object(args: &[Value], context: &Context) -> Result<String> {
    let (pairs, []) = args.as_chunks() else {
        bail!(INVALID_PARAMETER_VALUE, "argument list must have even number of elements");
    };
    let mut members = String::new();
    for [key, member] in pairs {
        if key.is_null() {
            bail!(INVALID_PARAMETER_VALUE, "object keys must not be null");
        }
        let separator = if members.is_empty() { "" } else { ", " };
        members.extend([separator, &to_key(key, context)?, " : ", &to_json(member, context)]);
        Value::check_size(members.len())?;
    }
    Ok(format!("{{{members}}}"))
}

/// From one array of keys and values in turn, or from an array of each.
pub(super) fn from_texts(args: &[Value], context: &Context) -> Result<String> {
    let is_shaped = |array: &crate::Array| match &array.inner[..] {
        [] => true,
        [columns] => args.len() == 1 && columns.length == 2,
        _ => false,
    };
    if !args.iter().flat_map(Value::as_array).all(is_shaped) {
        bail!(ARRAY_SUBSCRIPT_ERROR, "wrong number of array subscripts");
    }
    let first = elements(&args[0]);
    let alternating: Vec<Value> = match args.get(1).map(elements) {
        None if first.len().is_multiple_of(2) => first.to_vec(),
        Some(values) if values.len() == first.len() => {
            first.iter().zip(values).flat_map(|(key, value)| [key.clone(), value.clone()]).collect()
        }
        _ => bail!(ARRAY_SUBSCRIPT_ERROR, "there must be as many keys as values"),
    };
    if alternating.iter().step_by(2).any(Value::is_null) {
        bail!(NULL_VALUE_NOT_ALLOWED, "null value not allowed for object key");
    }
    build_object(&alternating, context)
}

fn strip_nulls(text: &str) -> Result<String> {
    let quoted = |text: &str| written(|output| write_string(output, text));
    Ok(match Shallow::parse(text)? {
        Shallow::Scalar if text.trim().starts_with('"') => quoted(&unescape(text.trim())?),
        Shallow::Scalar => text.trim().into(),
        Shallow::Array(elements) => format!(
            "[{}]",
            elements.into_iter().map(strip_nulls).collect::<Result<Vec<_>>>()?.join(",")
        ),
        Shallow::Object(members) => {
            let kept = members.into_iter().filter(|(_, member)| *member != "null");
            let kept =
                kept.map(|(key, member)| Ok(format!("{}:{}", quoted(&key), strip_nulls(member)?)));
            format!("{{{}}}", kept.collect::<Result<Vec<_>>>()?.join(","))
        }
    })
}
