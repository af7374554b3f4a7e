//! The operators and functions of pattern matching.

use std::ops::Range;

use super::{Builtin, missing, rows, scalar, set, value};
use crate::pattern::{Groups, Pattern, like};
use crate::{Array, Context, Result, Value, bail};

const TESTS: &str = "text, text -> bool; name, text -> bool; bpchar, text -> bool";

pub(super) const TABLE: &[Builtin] = &[
    scalar("~~", TESTS, |args, _| {
        value(like::matches(args[0].as_bytes()?, args[1].as_bytes()?, true)?)
    }),
    scalar("!~~", TESTS, |args, _| {
        value(!like::matches(args[0].as_bytes()?, args[1].as_bytes()?, true)?)
    }),
    scalar("~~", "bytea, bytea -> bool", |args, _| {
        value(like::matches(args[0].as_bytes()?, args[1].as_bytes()?, false)?)
    }),
    scalar("!~~", "bytea, bytea -> bool", |args, _| {
        value(!like::matches(args[0].as_bytes()?, args[1].as_bytes()?, false)?)
    }),
    scalar("~~*", TESTS, |args, _| value(ilike(args)?)),
    scalar("!~~*", TESTS, |args, _| value(!ilike(args)?)),
    scalar("like_escape", "text, text -> text", |args, _| {
        value(like::with_backslashes(args[0].as_str()?, args[1].as_str()?)?)
    }),
    missing("like_escape", "bytea, bytea -> bytea"),
    scalar("similar_to_escape", "text, text? -> text", |args, _| {
        value(like::similar_to_regex(
            args[0].as_str()?,
            args.get(1).map_or(Ok("\\"), Value::as_str)?,
        )?)
    }),
    scalar("~", TESTS, |args, context| value(is_match(args, "", context)?)),
    scalar("!~", TESTS, |args, context| value(!is_match(args, "", context)?)),
    scalar("~*", TESTS, |args, context| value(is_match(args, "i", context)?)),
    scalar("!~*", TESTS, |args, context| value(!is_match(args, "i", context)?)),
    scalar("regexp_like", "text, text, text? -> bool", |args, context| {
        value(is_match(args, single_flags(args)?, context)?)
    }),
    scalar("substring", "text, text -> text", |args, context| {
        Ok(captured(args, "", context)?.into_iter().flatten().next().into())
    }),
    missing("substring", "text, text, text -> text"),
    scalar("regexp_match", "text, text, text? -> text[]", |args, context| {
        value(captured(args, single_flags(args)?, context)?.pop().map(Value::array))
    }),
    set("regexp_matches", "text, text, text? -> text[]", |args, context| {
        rows(captured(args, flags(args, 2)?, context)?.into_iter().map(Value::array).collect())
    }),
    scalar("regexp_replace", "text, text, text, text? -> text", replace),
    missing("regexp_replace", "text, text, text, int4, int4?, text? -> text"),
    scalar("regexp_split_to_array", "text, text, text? -> text[]", |args, context| {
        Ok(Value::array(split(args, context)?))
    }),
    set("regexp_split_to_table", "text, text, text? -> text", |args, context| {
        rows(split(args, context)?)
    }),
    scalar("regexp_count", "text, text -> int4", |args, context| {
        let pattern = context.patterns.compile(args[1].as_str()?, "")?;
        value(
            pattern
                .matches(args[0].as_str()?, false)
                .try_fold(0, |count, found| found.map(|_| count + 1))?,
        )
    }),
    missing("regexp_count", "text, text, int4, text? -> int4"),
    scalar("regexp_substr", "text, text -> text", |args, context| {
        let (text, pattern) = (args[0].as_str()?, context.patterns.compile(args[1].as_str()?, "")?);
        value(pattern.matches(text, false).next().transpose()?.map(|(whole, _)| &text[whole]))
    }),
    missing("regexp_substr", "text, text, int4, int4?, text?, int4? -> text"),
];

fn ilike(args: &[Value]) -> Result<bool> {
    like::matches(
        &args[0].as_bytes()?.to_ascii_lowercase(),
        &args[1].as_bytes()?.to_ascii_lowercase(),
        true,
    )
}

fn flags(args: &[Value], position: usize) -> Result<&str> {
    args.get(position).map_or(Ok(""), Value::as_str)
}

/// For functions to which "every match" makes no sense.
fn single_flags(args: &[Value]) -> Result<&str> {
    let flags = flags(args, 2)?;
    if flags.contains('g') {
        bail!(INVALID_PARAMETER_VALUE, "this function does not support the \"global\" option");
    }
    Ok(flags)
}

fn is_match(args: &[Value], flags: &str, context: &Context) -> Result<bool> {
    context.patterns.compile(args[1].as_str()?, flags)?.is_match(args[0].as_str()?)
}

fn wanted<'a>(
    pattern: &'a Pattern,
    text: &'a str,
    flags: &str,
    with_groups: bool,
) -> impl Iterator<Item = Result<(Range<usize>, Groups)>> + 'a {
    pattern.matches(text, with_groups).take(if flags.contains('g') { usize::MAX } else { 1 })
}

/// For each match, its groups, or the whole of it if the pattern has none.
fn captured(args: &[Value], flags: &str, context: &Context) -> Result<Vec<Vec<Value>>> {
    let (text, pattern) = (args[0].as_str()?, context.patterns.compile(args[1].as_str()?, flags)?);
    let mut bytes = 0;
    let matches = wanted(&pattern, text, flags, true).map(|found| {
        let groups = found?.1.into_iter().skip(pattern.has_groups().into());
        let groups: Vec<Value> =
            groups.map(|group| group.map(|range| &text[range]).into()).collect();
        bytes += groups.iter().map(Value::size_bytes).sum::<usize>();
        Value::check_size(bytes).map(|()| groups)
    });
    matches.collect()
}

fn replace(args: &[Value], context: &Context) -> Result<Value> {
    let (text, replacement, flags) = (args[0].as_str()?, args[2].as_str()?, flags(args, 3)?);
    let pattern = context.patterns.compile(args[1].as_str()?, flags)?;
    let mut result = String::with_capacity(text.len());
    let mut copied = 0;
    for found in wanted(&pattern, text, flags, replacement.contains('\\')) {
        let (whole, groups) = found?;
        result += &text[copied..whole.start];
        copied = whole.end;
        let mut rest = replacement;
        while let Some((plain, escape)) = rest.split_once('\\') {
            let group = |number: u8| {
                groups.get(usize::from(number)).cloned().flatten().map_or("", |range| &text[range])
            };
            let (inserted, length) = match escape.bytes().next() {
                Some(digit @ b'1'..=b'9') => (group(digit - b'0'), 1),
                Some(b'&') => (group(0), 1),
                Some(b'\\') => ("\\", 1),
                _ => ("\\", 0),
            };
            result.extend([plain, inserted]);
            rest = &escape[length..];
            Value::check_size(result.len())?;
        }
        result += rest;
        Value::check_size(result.len())?;
    }
    value(result + &text[copied..])
}

/// An empty match splits nothing at either end of the text, or right after another match.
fn split(args: &[Value], context: &Context) -> Result<Vec<Value>> {
    let (text, pattern) =
        (args[0].as_str()?, context.patterns.compile(args[1].as_str()?, single_flags(args)?)?);
    let (mut pieces, mut start) = (Vec::new(), 0);
    for found in pattern.matches(text, false) {
        let (whole, _) = found?;
        if whole.start < text.len() && whole.end > start {
            Array::check_length(pieces.len() + 2)?;
            pieces.push(text[start..whole.start].into());
            start = whole.end;
        }
    }
    pieces.push(text[start..].into());
    Ok(pieces)
}
