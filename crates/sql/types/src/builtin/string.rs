//! Functions on text. Positions count characters from 1, and case is ASCII's.

use std::ops::Range;

use super::{Builtin, rows, scalar, set, value};
use crate::cast::convert;
use crate::error::check_work;
use crate::{
    Array, CastContext, Context, Result, SqlError, Type, Value, bail, integer, letters,
    quote_identifier, quote_literal, sql_error,
};

const TEXT: &str = "text -> text";
const TRIM: &str = "text, text? -> text";
const PAD: &str = "text, int4, text? -> text";

pub(super) const TABLE: &[Builtin] = &[
    scalar("||", "text, text -> text", |args, _| joined([args[0].as_str()?, args[1].as_str()?])),
    scalar("||", "text, anynonarray -> text; anynonarray, text -> text", |args, context| {
        joined([
            cast_to_text(&args[0], context)?.as_str()?,
            cast_to_text(&args[1], context)?.as_str()?,
        ])
    })
    .zoned(),
    scalar("concat", "any... -> text", |args, context| concat("", args, context))
        .stable()
        .taking_nulls(),
    scalar("concat_ws", "text, any... -> text", |args, context| match &args[0] {
        Value::Null => Ok(Value::Null),
        separator => concat(separator.as_str()?, &args[1..], context),
    })
    .stable()
    .taking_nulls(),
    scalar("format", "text -> text; text, any... -> text", format).stable().taking_nulls(),
    scalar("length char_length character_length", "text -> int4", |args, _| {
        count(args[0].as_str()?)
    }),
    scalar("length char_length character_length", "bpchar -> int4", |args, _| {
        count(args[0].as_str()?.trim_end_matches(' '))
    }),
    scalar("octet_length", "text -> int4; bpchar -> int4; bytea -> int4", |args, _| {
        value(args[0].as_bytes()?.len() as i64)
    }),
    scalar("bit_length", "text -> int4; bytea -> int4", |args, _| {
        value(8 * args[0].as_bytes()?.len() as i64)
    }),
    scalar("lower", TEXT, |args, _| value(letters::to_lower(args[0].as_str()?))),
    scalar("upper", TEXT, |args, _| value(letters::to_upper(args[0].as_str()?))),
    scalar("initcap", TEXT, |args, _| value(letters::capitalize(args[0].as_str()?))),
    scalar("reverse", TEXT, |args, _| value(args[0].as_str()?.chars().rev().collect::<String>())),
    scalar("substring substr", "text, int4, int4? -> text", |args, _| {
        value(characters(args[0].as_str()?, substring_range(args)?))
    }),
    scalar("left", "text, int4 -> text", |args, _| {
        let (text, count) = (args[0].as_str()?, args[1].as_int()?);
        value(characters(text, 0..if count < 0 { length(text) + count } else { count }))
    }),
    scalar("right", "text, int4 -> text", |args, _| {
        let (text, count) = (args[0].as_str()?, args[1].as_int()?);
        // PostgreSQL negates in 32 bits, so the least integer drops nothing.
        let start =
            if count < 0 { (count as i32).wrapping_neg().into() } else { length(text) - count };
        value(characters(text, start..i64::MAX))
    }),
    scalar("overlay", "text, text, int4, int4? -> text", |args, _| {
        let (text, placed) = (args[0].as_str()?, args[1].as_str()?);
        let replaced = overlay_range(args, length(placed))?;
        joined([
            characters(text, 0..replaced.start),
            placed,
            characters(text, replaced.end..i64::MAX),
        ])
    }),
    scalar("strpos position", "text, text -> int4", |args, _| {
        let text = args[0].as_str()?;
        value(text.find(args[1].as_str()?).map_or(0, |index| length(&text[..index]) + 1))
    }),
    scalar("starts_with ^@", "text, text -> bool", |args, _| {
        value(args[0].as_str()?.starts_with(args[1].as_str()?))
    }),
    scalar("btrim", TRIM, |args, _| value(args[0].as_str()?.trim_matches(trimmed(args)?))),
    scalar("ltrim", TRIM, |args, _| value(args[0].as_str()?.trim_start_matches(trimmed(args)?))),
    scalar("rtrim", TRIM, |args, _| value(args[0].as_str()?.trim_end_matches(trimmed(args)?))),
    scalar("lpad", PAD, |args, _| padding(args).and_then(|(text, fill)| joined([&fill, text]))),
    scalar("rpad", PAD, |args, _| padding(args).and_then(|(text, fill)| joined([text, &fill]))),
    scalar("repeat", "text, int4 -> text", |args, _| {
        let (text, times) = (args[0].as_str()?, args[1].as_int()?.max(0) as usize);
        Value::check_size(text.len() * times)?;
        value(text.repeat(times))
    }),
    scalar("replace", "text, text, text -> text", |args, _| {
        match (args[0].as_str()?, args[1].as_str()?, args[2].as_str()?) {
            (text, "", _) => value(text),
            (text, from, to) => {
                Value::check_size(text.matches(from).count() * to.len())?;
                value(text.replace(from, to))
            }
        }
    }),
    scalar("translate", "text, text, text -> text", |args, _| {
        let (from, to) = (args[1].as_str()?, args[2].as_str()?);
        check_work(args[0].as_str()?.len(), from.len())?;
        let translated = |character| {
            from.chars()
                .position(|known| known == character)
                .map_or(Some(character), |index| to.chars().nth(index))
        };
        value(args[0].as_str()?.chars().filter_map(translated).collect::<String>())
    }),
    scalar("split_part", "text, text, int4 -> text", split_part),
    scalar("string_to_array", "text, text, text? -> text[]", |args, _| {
        value(split(args)?.map(Value::array))
    })
    .taking_nulls(),
    set("string_to_table", "text, text, text? -> text", |args, _| {
        rows(split(args)?.unwrap_or_default())
    })
    .taking_nulls(),
    scalar("ascii", "text -> int4", |args, _| {
        value(args[0].as_str()?.chars().next().map_or(0, u32::from))
    }),
    scalar("chr", "int4 -> text", |args, _| {
        match u32::try_from(args[0].as_int()?).map(char::from_u32) {
            Err(_) => bail!(INVALID_PARAMETER_VALUE, "character number must be positive"),
            Ok(Some('\0')) => bail!(PROGRAM_LIMIT_EXCEEDED, "null character not permitted"),
            Ok(None) => bail!(PROGRAM_LIMIT_EXCEEDED, "requested character not valid for encoding"),
            Ok(Some(character)) => value(character.to_string()),
        }
    }),
    scalar("quote_ident", TEXT, |args, _| value(&*quote_identifier(args[0].as_str()?))),
    scalar("quote_literal", "text -> text; anyelement -> text", quote_nullable).zoned(),
    scalar("quote_nullable", "text -> text; anyelement -> text", quote_nullable)
        .zoned()
        .taking_nulls(),
];

fn length(text: &str) -> i64 {
    text.chars().count() as i64
}

fn count(text: &str) -> Result<Value> {
    value(length(text))
}

fn joined<const COUNT: usize>(parts: [&str; COUNT]) -> Result<Value> {
    Value::check_size(parts.iter().map(|part| part.len()).sum())?;
    Ok(Value::Text(parts.into_iter().collect()))
}

/// Differs from a type's output for booleans and padded strings.
fn cast_to_text(argument: &Value, context: &Context) -> Result<Value> {
    convert(argument.clone(), &Type::Void, &Type::Text, CastContext::Explicit, context)
}

/// Counted from 0. The range may reach beyond the text on either side.
fn characters(text: &str, range: Range<i64>) -> &str {
    let offset = |text: &str, count: i64| {
        text.char_indices().nth(count.max(0) as usize).map_or(text.len(), |(offset, _)| offset)
    };
    let head = &text[..offset(text, range.end)];
    &head[offset(head, range.start)..]
}

/// From `(string, from [, count])`.
pub(super) fn substring_range(args: &[Value]) -> Result<Range<i64>> {
    let start = args[1].as_int()? - 1;
    match args.get(2).map(Value::as_int).transpose()? {
        Some(..0) => bail!(SUBSTRING_ERROR, "negative substring length not allowed"),
        count => Ok(start..count.map_or(i64::MAX, |count| start + count)),
    }
}

/// From `(string, placed, from [, count])`.
pub(super) fn overlay_range(args: &[Value], placed_length: i64) -> Result<Range<i64>> {
    let (from, count) = (args[2].as_int()?, args.get(3).map_or(Ok(placed_length), Value::as_int)?);
    if from <= 0 {
        bail!(SUBSTRING_ERROR, "negative substring length not allowed");
    }
    Ok(from - 1..integer::fitted(Some(from + count), &Type::Int4)? - 1)
}

fn trimmed(args: &[Value]) -> Result<impl Fn(char) -> bool> {
    let set = args.get(1).map_or(Ok(" "), Value::as_str)?;
    check_work(args[0].as_str()?.len(), set.len().div_ceil(16))?;
    Ok(move |character| set.contains(character))
}

/// As much of the text as fits, and the filling for the rest.
fn padding(args: &[Value]) -> Result<(&str, String)> {
    let (width, fill) = (args[1].as_int()?.max(0), args.get(2).map_or(Ok(" "), Value::as_str)?);
    let text = characters(args[0].as_str()?, 0..width);
    let missing = if fill.is_empty() { 0 } else { (width - length(text)) as usize };
    Value::check_size(missing)?;
    Ok((text, fill.chars().cycle().take(missing).collect()))
}

pub(super) fn concat<'a>(
    separator: &str,
    values: impl IntoIterator<Item = &'a Value>,
    context: &Context,
) -> Result<Value> {
    let mut result = String::new();
    for (index, part) in values.into_iter().filter(|part| !part.is_null()).enumerate() {
        result.extend([if index == 0 { "" } else { separator }, &part.to_text(context)]);
        Value::check_size(result.len())?;
    }
    value(result)
}

fn split_part(args: &[Value], _: &Context) -> Result<Value> {
    let (text, separator, field) = (args[0].as_str()?, args[1].as_str()?, args[2].as_int()?);
    let index = match field {
        0 => bail!(INVALID_PARAMETER_VALUE, "field position must not be zero"),
        _ if separator.is_empty() => return value(if field.abs() == 1 { text } else { "" }),
        1.. => field - 1,
        _ => text.split(separator).count() as i64 + field,
    };
    value(
        usize::try_from(index)
            .ok()
            .and_then(|index| text.split(separator).nth(index))
            .unwrap_or(""),
    )
}

/// From `(text, separator [, null_text])`. A NULL separator splits into characters.
fn split(args: &[Value]) -> Result<Option<Vec<Value>>> {
    let Value::Text(text) = &args[0] else { return Ok(None) };
    let pieces: Box<dyn Iterator<Item = &str>> = match &args[1] {
        _ if text.is_empty() => Box::new(std::iter::empty()),
        Value::Null => Box::new(text.split_inclusive(|_| true)),
        separator if separator.as_str()?.is_empty() => Box::new(std::iter::once(text.as_str())),
        separator => Box::new(text.split(separator.as_str()?)),
    };
    let elements = pieces.enumerate().map(|(index, piece)| {
        Array::check_length(index + 1)?;
        value(Some(Value::from(piece)).filter(|piece| args.get(2) != Some(piece)))
    });
    elements.collect::<Result<_>>().map(Some)
}

fn quote_nullable(args: &[Value], context: &Context) -> Result<Value> {
    match cast_to_text(&args[0], context)? {
        Value::Null => value("NULL"),
        text => value(quote_literal(text.as_str()?)),
    }
}

/// `%[position$][-][width | *[position$]]type`, where the type is `s`, `I` or `L`.
fn format(args: &[Value], context: &Context) -> Result<Value> {
    let Value::Text(template) = &args[0] else { return Ok(Value::Null) };
    let mut last = 0;
    let mut take = |position: Option<usize>| {
        last = position.unwrap_or(last + 1);
        args.get(last)
            .filter(|_| last > 0)
            .ok_or_else(|| sql_error!(INVALID_PARAMETER_VALUE, "too few arguments for format()"))
    };
    let (mut result, mut rest) = (String::new(), template.as_str());
    while let Some((plain, specifier)) = rest.split_once('%') {
        result += plain;
        rest = specifier;
        if eat(&mut rest, '%') {
            result.push('%');
            continue;
        }
        let position = take_position(&mut rest);
        let flush_left = rest.starts_with('-');
        rest = rest.trim_start_matches('-');
        let width = match eat(&mut rest, '*').then(|| take(take_position(&mut rest))).transpose()? {
            Some(Value::Null) => 0,
            Some(width) => integer::parse(&width.to_text(context), &Type::Int4)?,
            None => take_number(&mut rest).unwrap_or(0).min(i32::MAX as usize) as i64,
        };
        let kind = ['s', 'I', 'L']
            .into_iter()
            .find(|kind| eat(&mut rest, *kind))
            .ok_or_else(|| bad_specifier(rest))?;
        let text = match (kind, take(position)?) {
            ('I', Value::Null) => bail!(
                NULL_VALUE_NOT_ALLOWED,
                "null values cannot be formatted as an SQL identifier"
            ),
            ('L', Value::Null) => "NULL".into(),
            ('I', argument) => quote_identifier(&argument.to_text(context)).into_owned(),
            ('L', argument) => quote_literal(&argument.to_text(context)),
            (_, argument) => argument.to_text(context),
        };
        let spaces = (width.abs() - length(&text)).max(0) as usize;
        Value::check_size(result.len() + text.len() + spaces)?;
        let spaces = " ".repeat(spaces);
        result.extend(if flush_left || width < 0 { [text, spaces] } else { [spaces, text] });
    }
    value(result + rest)
}

fn bad_specifier(rest: &str) -> SqlError {
    let error = match rest.chars().next() {
        Some(kind) => {
            sql_error!(INVALID_PARAMETER_VALUE, "unrecognized format() type specifier \"{kind}\"")
        }
        None => sql_error!(INVALID_PARAMETER_VALUE, "unterminated format() type specifier"),
    };
    error.with_hint("For a single \"%\" use \"%%\".")
}

fn eat(rest: &mut &str, wanted: char) -> bool {
    rest.strip_prefix(wanted).map(|after| *rest = after).is_some()
}

fn take_number(rest: &mut &str) -> Option<usize> {
    let (digits, after) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count());
    let number = digits.parse().ok()?;
    *rest = after;
    Some(number)
}

fn take_position(rest: &mut &str) -> Option<usize> {
    let mut ahead = *rest;
    let position = take_number(&mut ahead).filter(|_| eat(&mut ahead, '$'))?;
    *rest = ahead;
    Some(position)
}
