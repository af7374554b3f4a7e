//! The functions and operators that run a JSON path. No path here depends on the time zone.

use super::{Builtin, rows, scalar, set, value};
use crate::json::path::{Path, Query, failure};
use crate::{Context, Json, Result, Value};

const TEST: &str = "jsonb, jsonpath, jsonb?, bool? -> bool";
const QUERY: &str = "jsonb, jsonpath, jsonb?, bool? -> jsonb";

pub(super) const TABLE: &[Builtin] = &[
    scalar("@?", "jsonb, jsonpath -> bool", |args, context| exists(args, true, context)),
    scalar("@@", "jsonb, jsonpath -> bool", |args, context| matches(args, true, context)),
    scalar("jsonb_path_exists jsonb_path_exists_tz", TEST, |args, context| {
        exists(args, is_silent(args), context)
    }),
    scalar("jsonb_path_match jsonb_path_match_tz", TEST, |args, context| {
        matches(args, is_silent(args), context)
    }),
    set("jsonb_path_query jsonb_path_query_tz", QUERY, |args, context| {
        rows(found(args, context)?.into_iter().map(Json::into_value).collect::<Result<_>>()?)
    }),
    scalar("jsonb_path_query_array jsonb_path_query_array_tz", QUERY, |args, context| {
        Json::Array(found(args, context)?).into_value()
    }),
    scalar("jsonb_path_query_first jsonb_path_query_first_tz", QUERY, |args, context| {
        found(args, context)?.into_iter().next().map_or(Ok(Value::Null), Json::into_value)
    }),
];

fn is_silent(args: &[Value]) -> bool {
    args.get(3).is_some_and(Value::is_true)
}

fn start<'a>(path: &Path, args: &'a [Value], context: &'a Context) -> Result<Query<'a>> {
    Query::new(path, args[0].as_jsonb()?, args.get(2).map(Value::as_jsonb).transpose()?, context)
}

/// `None` after an error that is to be hidden.
fn hide<T>(outcome: Result<T>, is_silent: bool) -> Result<Option<T>> {
    match outcome {
        Err(error) if is_silent && Query::can_hide(&error) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// What `conclude` makes of the items, or of those before a hidden error.
fn query<T>(
    args: &[Value],
    is_silent: bool,
    context: &Context,
    conclude: impl FnOnce(Vec<std::borrow::Cow<'_, Json>>) -> Result<T>,
) -> Result<T> {
    let (path, mut items) = (Path::parse(args[1].as_str()?)?, Vec::new());
    hide(start(&path, args, context)?.gather(&path.root, &mut items), is_silent)?;
    conclude(items)
}

fn found(args: &[Value], context: &Context) -> Result<Vec<Json>> {
    query(args, is_silent(args), context, |items| {
        Value::check_size(items.iter().map(|item| item.measure().0).sum())?;
        Ok(items.into_iter().map(|item| item.into_owned()).collect())
    })
}

fn exists(args: &[Value], is_silent: bool, context: &Context) -> Result<Value> {
    let path = Path::parse(args[1].as_str()?)?;
    value(hide(start(&path, args, context)?.exists(&path.root), is_silent)?)
}

fn matches(args: &[Value], is_silent: bool, context: &Context) -> Result<Value> {
    value(query(args, is_silent, context, |items| match &items[..] {
        [only] if let Json::Bool(truth) = **only => Ok(Some(truth)),
        [only] if **only == Json::Null => Ok(None),
        _ if is_silent => Ok(None),
        _ => Err(failure("22038", "single boolean result is expected".to_owned())),
    })?)
}
