//! The operators and functions of pattern matching.

use std::ops::Range;

use super::{Builtin, rows, scalar, set, value};
use crate::pattern::like;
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
    scalar("like_escape", "bytea, bytea -> bytea", |args, _| {
        // Each byte stands for the character of that number.
        let widened = |bytes: &[u8]| bytes.iter().copied().map(char::from).collect::<String>();
        let pattern =
            like::with_backslashes(&widened(args[0].as_bytes()?), &widened(args[1].as_bytes()?))?;
        value(pattern.chars().map(|byte| byte as u8).collect::<Vec<u8>>())
    }),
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
        value(is_match(args, single_flags(args, 2)?, context)?)
    }),
    scalar("substring", "text, text -> text", |args, context| {
        Ok(captured(args, "", context)?.into_iter().flatten().next().into())
    }),
    scalar("substring", "text, text, text -> text", |args, context| {
        // Without markers around a part, which we refuse, it is all or nothing.
        let regex = like::similar_to_regex(args[1].as_str()?, args[2].as_str()?)?;
        value(
            context
                .patterns
                .compile(&regex, "")?
                .is_match(args[0].as_str()?)?
                .then(|| args[0].clone()),
        )
    }),
    scalar("regexp_match", "text, text, text? -> text[]", |args, context| {
        value(captured(args, single_flags(args, 2)?, context)?.pop().map(Value::array))
    }),
    set("regexp_matches", "text, text, text? -> text[]", |args, context| {
        rows(captured(args, flags(args, 2)?, context)?.into_iter().map(Value::array).collect())
    }),
    scalar("regexp_replace", "text, text, text, text? -> text", |args, context| {
        replace(args, 0, None, flags(args, 3)?, context)
    }),
    scalar("regexp_replace", "text, text, text, int4, int4?, text? -> text", |args, context| {
        let (from, nth) = (start(args, 3)?, parameter(args, 4, "n", 0)?);
        replace(args, from, nth, flags(args, 5)?, context)
    }),
    scalar("regexp_split_to_array", "text, text, text? -> text[]", |args, context| {
        Ok(Value::array(split(args, context)?))
    }),
    set("regexp_split_to_table", "text, text, text? -> text", |args, context| {
        rows(split(args, context)?)
    }),
    scalar("regexp_count", "text, text, int4?, text? -> int4", |args, context| {
        let from = start(args, 2)?;
        let pattern = context.patterns.compile(args[1].as_str()?, single_flags(args, 3)?)?;
        let mut matches = pattern.matches(args[0].as_str()?, from, false);
        value(matches.try_fold(0, |count, found| found.map(|_| count + 1))?)
    }),
    scalar("regexp_substr", "text, text, int4?, int4?, text?, int4? -> text", |args, context| {
        let text = args[0].as_str()?;
        value(locate(args, 4, context)?.map(|range| &text[range]))
    }),
    scalar(
        "regexp_instr",
        "text, text, int4?, int4?, int4?, text?, int4? -> int4",
        |args, context| {
            let (text, at_end) =
                (args[0].as_str()?, parameter(args, 4, "endoption", 0)?.unwrap_or(0));
            if at_end > 1 {
                bail!(
                    INVALID_PARAMETER_VALUE,
                    "invalid value for parameter \"endoption\": {at_end}"
                );
            }
            let offset = locate(args, 5, context)?.map(|range| [range.start, range.end][at_end]);
            value(offset.map_or(0, |offset| text[..offset].chars().count() as i64 + 1))
        },
    ),
];

fn parameter(args: &[Value], position: usize, name: &str, least: i64) -> Result<Option<usize>> {
    match args.get(position).map(Value::as_int).transpose()? {
        Some(given) if given < least => {
            bail!(INVALID_PARAMETER_VALUE, "invalid value for parameter \"{name}\": {given}")
        }
        given => Ok(given.map(|given| given as usize)),
    }
}

/// The byte at which the search starts, which may lie beyond the text.
fn start(args: &[Value], position: usize) -> Result<usize> {
    let (text, character) =
        (args[0].as_str()?, parameter(args, position, "start", 1)?.unwrap_or(1));
    let mut offsets = text.char_indices().map(|(offset, _)| offset).chain([text.len()]);
    Ok(offsets.nth(character - 1).unwrap_or(usize::MAX))
}

/// From `(text, pattern, start, n, ... flags, group)`.
fn locate(args: &[Value], flags_at: usize, context: &Context) -> Result<Option<Range<usize>>> {
    let (from, nth) = (start(args, 2)?, parameter(args, 3, "n", 1)?.unwrap_or(1));
    let group = parameter(args, flags_at + 1, "subexpr", 0)?.unwrap_or(0);
    let pattern = context.patterns.compile(args[1].as_str()?, single_flags(args, flags_at)?)?;
    let group = if group == 1 && !pattern.has_groups() { 0 } else { group };
    let mut matches = pattern.matches(args[0].as_str()?, from, group > 0).enumerate();
    let found = matches.find(|(index, found)| index + 1 == nth || found.is_err());
    Ok(found
        .map(|(_, found)| found)
        .transpose()?
        .and_then(|(_, groups)| groups.get(group)?.clone()))
}

fn ilike(args: &[Value]) -> Result<bool> {
    like::matches(
        crate::letters::to_lower(args[0].as_str()?).as_bytes(),
        crate::letters::to_lower(args[1].as_str()?).as_bytes(),
        true,
    )
}

fn flags(args: &[Value], position: usize) -> Result<&str> {
    args.get(position).map_or(Ok(""), Value::as_str)
}

/// For functions to which "every match" makes no sense.
fn single_flags(args: &[Value], position: usize) -> Result<&str> {
    let flags = flags(args, position)?;
    if flags.contains('g') {
        bail!(INVALID_PARAMETER_VALUE, "this function does not support the \"global\" option");
    }
    Ok(flags)
}

fn is_match(args: &[Value], flags: &str, context: &Context) -> Result<bool> {
    context.patterns.compile(args[1].as_str()?, flags)?.is_match(args[0].as_str()?)
}

/// For each match, its groups, or the whole of it if the pattern has none.
fn captured(args: &[Value], flags: &str, context: &Context) -> Result<Vec<Vec<Value>>> {
    let (text, pattern) = (args[0].as_str()?, context.patterns.compile(args[1].as_str()?, flags)?);
    let mut bytes = 0;
    let matches = pattern
        .matches(text, 0, true)
        .take(if flags.contains('g') { usize::MAX } else { 1 })
        .map(|found| {
            let groups = found?.1.into_iter().skip(pattern.has_groups().into());
            let groups: Vec<Value> =
                groups.map(|group| group.map(|range| &text[range]).into()).collect();
            bytes += groups.iter().map(Value::size_bytes).sum::<usize>();
            Value::check_size(bytes).map(|()| groups)
        });
    matches.collect()
}

/// Replaces the `nth` match, or all if that is 0. Without it, the flags decide.
fn replace(
    args: &[Value],
    from: usize,
    nth: Option<usize>,
    flags: &str,
    context: &Context,
) -> Result<Value> {
    let (text, replacement) = (args[0].as_str()?, args[2].as_str()?);
    let nth = nth.unwrap_or((!flags.contains('g')).into());
    let pattern = context.patterns.compile(args[1].as_str()?, flags)?;
    let mut result = String::with_capacity(text.len());
    let mut copied = 0;
    let matches = pattern.matches(text, from, replacement.contains('\\'));
    for (index, found) in matches.take(if nth == 0 { usize::MAX } else { nth }).enumerate() {
        let (whole, groups) = found?;
        if index + 1 < nth {
            continue;
        }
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
        (args[0].as_str()?, context.patterns.compile(args[1].as_str()?, single_flags(args, 2)?)?);
    let (mut pieces, mut start) = (Vec::new(), 0);
    for found in pattern.matches(text, 0, false) {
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
