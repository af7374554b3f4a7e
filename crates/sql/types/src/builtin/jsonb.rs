//! Functions and operators on `jsonb`.

use std::sync::Arc;

use super::array::{elements, flat};
use super::json::{build_object, from_texts, pairs, path_index};
use super::{Builtin, rows, scalar, set, value};
use crate::error::check_work;
use crate::format::written;
use crate::json::convert::to_jsonb;
use crate::json::position;
use crate::{Json, Result, Text, Type, Value, bail, sql_error};

const KEYS: &str = "jsonb, text[] -> bool";
const EDIT: &str = "jsonb, text[], jsonb, bool? -> jsonb";

pub(super) const TABLE: &[Builtin] = &[
    scalar("->", "jsonb, text -> jsonb; jsonb, int4 -> jsonb", |args, _| {
        value(step(args)?.map(as_jsonb))
    }),
    scalar("->>", "jsonb, text -> text; jsonb, int4 -> text", |args, _| {
        value(step(args)?.map(Json::to_text_value))
    }),
    scalar("#>", "jsonb, text[] -> jsonb", |args, _| {
        value(follow(&args[0], elements(&args[1]))?.map(as_jsonb))
    }),
    scalar("#>>", "jsonb, text[] -> text", |args, _| {
        value(follow(&args[0], elements(&args[1]))?.map(Json::to_text_value))
    }),
    scalar("jsonb_extract_path", "jsonb, text... -> jsonb", |args, _| {
        value(follow(&args[0], &args[1..])?.map(as_jsonb))
    }),
    scalar("jsonb_extract_path_text", "jsonb, text... -> text", |args, _| {
        value(follow(&args[0], &args[1..])?.map(Json::to_text_value))
    }),
    scalar("@>", "jsonb, jsonb -> bool", |args, _| contains(&args[0], &args[1])),
    scalar("<@", "jsonb, jsonb -> bool", |args, _| contains(&args[1], &args[0])),
    scalar("jsonb_exists ?", "jsonb, text -> bool", |args, _| {
        value(has(args[0].as_jsonb()?, args[1].as_str()?))
    }),
    scalar("jsonb_exists_any ?|", KEYS, |args, _| value(has_each(args)?.any(|found| found))),
    scalar("jsonb_exists_all ?&", KEYS, |args, _| value(has_each(args)?.all(|found| found))),
    // For `jsonb_populate_record` and its kin, which read an array through its text.
    scalar("jsonb.array_literal", "jsonb -> text", |args, context| match args[0].as_jsonb()? {
        Json::Array(elements) => value(nested_array(elements)?.to_text(context)),
        text @ Json::String(_) => value(text.to_text_value()),
        Json::Null => Ok(Value::Null),
        _ => bail!(INVALID_TEXT_REPRESENTATION, "expected JSON array"),
    }),
    scalar("||", "jsonb, jsonb -> jsonb", |args, _| {
        match (args[0].as_jsonb()?, args[1].as_jsonb()?) {
            (Json::Object(left), Json::Object(right)) => {
                Json::object([&left[..], right].concat()).into_value()
            }
            (left, right) => {
                Json::Array([as_elements(left), as_elements(right)].concat()).into_value()
            }
        }
    }),
    scalar("-", "jsonb, text -> jsonb", |args, _| without_keys(&args[0], &args[1..])),
    scalar("-", "jsonb, text[] -> jsonb", |args, _| without_keys(&args[0], flat(&args[1])?)),
    scalar("-", "jsonb, int4 -> jsonb", |args, _| {
        let mut kept = array(&args[0])?.to_vec();
        if let Some(index) = position(args[1].as_int()?, kept.len()) {
            kept.remove(index);
        }
        Json::Array(kept).into_value()
    }),
    scalar("#-", "jsonb, text[] -> jsonb", |args, _| edited(args, Edit::Delete)),
    scalar("jsonb_delete_path", "jsonb, text[] -> jsonb", |args, _| edited(args, Edit::Delete)),
    scalar("jsonb_set_lax", "jsonb, text[], jsonb, bool?, text? -> jsonb", set_laxly)
        .taking_nulls(),
    scalar("jsonb_set", EDIT, |args, _| {
        edited(
            args,
            Edit::Set { new: args[2].as_jsonb()?, create: args.get(3).is_none_or(Value::is_true) },
        )
    }),
    scalar("jsonb_insert", EDIT, |args, _| {
        edited(
            args,
            Edit::Insert {
                new: args[2].as_jsonb()?,
                after: args.get(3).is_some_and(Value::is_true),
            },
        )
    }),
    scalar("jsonb_typeof", "jsonb -> text", |args, _| value(args[0].as_jsonb()?.kind())),
    scalar("jsonb_array_length", "jsonb -> int4", |args, _| value(array(&args[0])?.len() as i64)),
    scalar("jsonb_pretty", "jsonb -> text", |args, _| {
        let document = args[0].as_jsonb()?;
        let (bytes, depth) = document.measure();
        Value::check_size(bytes / 8 * depth)?;
        value(written(|output| document.write(output, Some(0))))
    }),
    scalar("jsonb_strip_nulls", "jsonb -> jsonb", |args, _| {
        strip_nulls(args[0].as_jsonb()?).into_value()
    }),
    set("jsonb_array_elements", "jsonb -> jsonb", |args, _| {
        rows(array(&args[0])?.iter().map(as_jsonb).collect())
    }),
    set("jsonb_array_elements_text", "jsonb -> text", |args, _| {
        rows(array(&args[0])?.iter().map(Json::to_text_value).collect())
    }),
    set("jsonb_object_keys", "jsonb -> text", |args, _| {
        rows(object(&args[0])?.iter().map(|(key, _)| key.clone().into()).collect())
    }),
    set("jsonb_each", "jsonb -> (key text, value jsonb)", |args, _| {
        pairs(
            &Type::Jsonb,
            object(&args[0])?.iter().map(|(key, member)| Ok((key.clone(), as_jsonb(member)))),
        )
    }),
    set("jsonb_each_text", "jsonb -> (key text, value text)", |args, _| {
        pairs(
            &Type::Text,
            object(&args[0])?.iter().map(|(key, member)| Ok((key.clone(), member.to_text_value()))),
        )
    }),
    scalar("to_jsonb", "anyelement -> jsonb", |args, context| {
        to_jsonb(&args[0], context)?.into_value()
    })
    .stable(),
    scalar("jsonb_build_array", "-> jsonb; any... -> jsonb", |args, context| {
        Value::check_size(args.iter().map(Value::size_bytes).sum())?;
        Json::Array(args.iter().map(|element| to_jsonb(element, context)).collect::<Result<_>>()?)
            .into_value()
    })
    .stable()
    .taking_nulls(),
    scalar("jsonb_build_object", "-> jsonb; any... -> jsonb", |args, context| {
        Json::parse(&build_object(args, context)?)?.into_value()
    })
    .stable()
    .taking_nulls(),
    scalar("jsonb_object", "text[], text[]? -> jsonb", |args, context| {
        Json::parse(&from_texts(args, context)?)?.into_value()
    }),
];

/// A part of a document is within the limits, as the whole is.
fn as_jsonb(part: &Json) -> Value {
    Value::Jsonb(Arc::new(part.clone()))
}

/// An array of text, with a dimension for each level of nesting.
fn nested_array(elements: &[Json]) -> Result<Value> {
    let row = |it: &Json| match it {
        Json::Array(inner) => nested_array(inner),
        _ => bail!(INVALID_TEXT_REPRESENTATION, "expected JSON array"),
    };
    match elements {
        [Json::Array(_), ..] => {
            crate::Array::stacked(&elements.iter().map(row).collect::<Result<Vec<_>>>()?)
                .map_err(|_| crate::sql_error!(INVALID_TEXT_REPRESENTATION, "malformed JSON array"))
        }
        _ => Ok(Value::array(elements.iter().map(Json::to_text_value).collect())),
    }
}

fn as_elements(document: &Json) -> &[Json] {
    if let Json::Array(elements) = document { elements } else { std::slice::from_ref(document) }
}

fn step(args: &[Value]) -> Result<Option<&Json>> {
    let document = args[0].as_jsonb()?;
    Ok(match args[1] {
        // PostgreSQL keeps a lone scalar as an array of one, and it shows.
        Value::Int(0 | -1) if document.is_scalar() => Some(document),
        Value::Int(index) => document.element(index),
        _ => document.member(args[1].as_str()?),
    })
}

fn follow<'json>(document: &'json Value, path: &[Value]) -> Result<Option<&'json Json>> {
    Ok(path.iter().try_fold(document.as_jsonb()?, |part, step| {
        let Value::Text(step) = step else { return None };
        part.member(step).or_else(|| part.element(path_index(step)?))
    }))
}

/// For searches of one value's parts among another's.
fn check_search(left: &Value, right: &Value) -> Result<()> {
    check_work(left.size_bytes() / 8, right.size_bytes() / 32)
}

fn contains(whole: &Value, part: &Value) -> Result<Value> {
    check_search(whole, part)?;
    value(whole.as_jsonb()?.contains(part.as_jsonb()?))
}

fn has(document: &Json, key: &str) -> bool {
    document.member(key).is_some()
        || as_elements(document)
            .iter()
            .any(|element| matches!(element, Json::String(text) if text == key))
}

fn has_each(args: &[Value]) -> Result<impl Iterator<Item = bool>> {
    check_search(&args[0], &args[1])?;
    let document = args[0].as_jsonb()?;
    Ok(elements(&args[1]).iter().filter_map(move |key| {
        if let Value::Text(key) = key { Some(has(document, key)) } else { None }
    }))
}

fn array(document: &Value) -> Result<&[Json]> {
    match document.as_jsonb()? {
        Json::Array(elements) => Ok(elements),
        other => {
            bail!(INVALID_PARAMETER_VALUE, "cannot extract elements from a jsonb {}", other.kind())
        }
    }
}

fn object(document: &Value) -> Result<&[(Text, Json)]> {
    match document.as_jsonb()? {
        Json::Object(members) => Ok(members),
        other => {
            bail!(INVALID_PARAMETER_VALUE, "cannot extract members from a jsonb {}", other.kind())
        }
    }
}

fn without_keys(document: &Value, keys: &[Value]) -> Result<Value> {
    check_work(document.size_bytes() / 8, keys.len())?;
    let is_kept = |key: &Text| !keys.contains(&Value::Text(key.clone()));
    let mut document = document.as_jsonb()?.clone();
    match &mut document {
        Json::Object(members) => members.retain(|(key, _)| is_kept(key)),
        Json::Array(elements) => {
            elements.retain(|element| !matches!(element, Json::String(key) if !is_kept(key)))
        }
        _ => bail!(INVALID_PARAMETER_VALUE, "cannot delete from scalar"),
    }
    document.into_value()
}

fn strip_nulls(document: &Json) -> Json {
    match document {
        Json::Array(elements) => Json::Array(elements.iter().map(strip_nulls).collect()),
        Json::Object(members) => {
            let kept = members.iter().filter(|(_, member)| *member != Json::Null);
            Json::Object(kept.map(|(key, member)| (key.clone(), strip_nulls(member))).collect())
        }
        scalar => scalar.clone(),
    }
}

#[derive(Clone, Copy)]
enum Edit<'json> {
    Delete,
    Set { new: &'json Json, create: bool },
    Insert { new: &'json Json, after: bool },
}

fn edited(args: &[Value], edit: Edit<'_>) -> Result<Value> {
    let mut document = args[0].as_jsonb()?.clone();
    if document.is_scalar() {
        bail!(INVALID_PARAMETER_VALUE, "cannot set path in scalar");
    }
    let is_empty =
        matches!(&document, Json::Object(members) if members.is_empty()) || document.sorts_first();
    if !(is_empty && matches!(edit, Edit::Delete | Edit::Set { create: false, .. })) {
        edit.apply(&mut document, flat(&args[1])?)?;
    }
    document.into_value()
}

impl Edit<'_> {
    /// Does nothing if a step before the last leads nowhere.
    fn apply(self, part: &mut Json, path: &[Value]) -> Result<()> {
        let Some((step, rest)) = path.split_first() else { return Ok(()) };
        let Value::Text(step) = step else {
            bail!(NULL_VALUE_NOT_ALLOWED, "a path element is null")
        };
        match part {
            Json::Object(members) => {
                match (members.iter().position(|(key, _)| key == step), self) {
                    (Some(index), _) if !rest.is_empty() => {
                        self.apply(&mut members[index].1, rest)?
                    }
                    (Some(index), Edit::Delete) => drop(members.remove(index)),
                    (Some(index), Edit::Set { new, .. }) => members[index].1 = new.clone(),
                    (Some(_), Edit::Insert { .. }) => {
                        bail!(INVALID_PARAMETER_VALUE, "cannot replace existing key")
                    }
                    (None, Edit::Set { new, create: true } | Edit::Insert { new, .. })
                        if rest.is_empty() =>
                    {
                        members.push((step.clone(), new.clone()));
                        *part = Json::object(std::mem::take(members));
                    }
                    (None, _) => {}
                }
            }
            Json::Array(elements) => {
                let wanted = path_index(step).ok_or_else(|| {
                    sql_error!(
                        INVALID_TEXT_REPRESENTATION,
                        "path element is not an integer: \"{step}\""
                    )
                })?;
                match (position(wanted, elements.len()), self) {
                    (Some(index), _) if !rest.is_empty() => {
                        self.apply(&mut elements[index], rest)?
                    }
                    (Some(index), Edit::Delete) => drop(elements.remove(index)),
                    (Some(index), Edit::Set { new, .. }) => elements[index] = new.clone(),
                    (Some(index), Edit::Insert { new, after }) => {
                        elements.insert(index + usize::from(after), new.clone())
                    }
                    (None, Edit::Set { new, create: true } | Edit::Insert { new, .. })
                        if rest.is_empty() =>
                    {
                        elements.insert(if wanted < 0 { 0 } else { elements.len() }, new.clone());
                    }
                    (None, _) => {}
                }
            }
            _ => {}
        }
        Ok(())
    }
}

fn set_laxly(args: &[Value], _: &crate::Context) -> Result<Value> {
    if [0, 1, 3].into_iter().any(|at| args.get(at).is_some_and(Value::is_null)) {
        return Ok(Value::Null);
    }
    let create = args.get(3).is_none_or(Value::is_true);
    match (&args[2], args.get(4).map_or(Ok("use_json_null"), Value::as_str)) {
        (Value::Jsonb(new), Ok(_)) => edited(args, Edit::Set { new, create }),
        (_, Ok("use_json_null")) => edited(args, Edit::Set { new: &Json::Null, create }),
        (_, Ok("delete_key")) => edited(args, Edit::Delete),
        (_, Ok("return_target")) => Ok(args[0].clone()),
        (_, Ok("raise_exception")) => bail!(NULL_VALUE_NOT_ALLOWED, "JSON value must not be null"),
        _ => bail!(
            INVALID_PARAMETER_VALUE,
            "null_value_treatment must be \"delete_key\", \"return_target\", \"use_json_null\", or \"raise_exception\""
        ),
    }
}
