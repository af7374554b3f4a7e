//! Arrays and records as text: `{1,"a b",NULL}` and `(1,"a b",)`.

use std::fmt::{self, Write};
use std::sync::Arc;

use super::{is_space, trim_spaces};
use crate::{Array, Context, Record, RecordType, Result, SqlError, Type, Value, bail, sql_error};

pub(super) fn parse_array(text: &str, element: &Type, context: &Context) -> Result<Value> {
    let malformed =
        || sql_error!(INVALID_TEXT_REPRESENTATION, "malformed array literal: \"{text}\"");
    let mut rest = trim_spaces(text);
    let mut bounds = None;
    if let Some(decorated) = rest.strip_prefix('[') {
        let (range, after) = decorated.split_once(']').ok_or_else(malformed)?;
        if after.starts_with('[') {
            return Err(Array::multidimensional());
        }
        let (lower, upper) = range.split_once(':').unwrap_or(("1", range));
        let (Ok(lower), Ok(upper)) = (lower.parse::<i32>(), upper.parse::<i32>()) else {
            return Err(malformed());
        };
        if upper < lower {
            bail!(ARRAY_SUBSCRIPT_ERROR, "upper bound cannot be less than lower bound");
        }
        bounds = Some((lower, upper));
        rest = trim_spaces(trim_spaces(after).strip_prefix('=').ok_or_else(malformed)?);
    }
    rest = rest.strip_prefix('{').ok_or_else(malformed)?.trim_start_matches(is_space);
    if rest.starts_with('{') {
        return Err(Array::multidimensional());
    }
    let (mut elements, mut bytes) = (Vec::new(), 0);
    while rest != "}" {
        if !elements.is_empty() {
            rest = rest.strip_prefix(',').ok_or_else(malformed)?;
        }
        Array::check_length(elements.len() + 1)?;
        let value = match take_element(&mut rest).ok_or_else(malformed)? {
            Some(text) => Value::parse_unfitted(&text, element, context)?,
            None => Value::Null,
        };
        bytes += value.size_bytes();
        Value::check_size(bytes)?;
        elements.push(value);
    }
    if bounds.is_some_and(|(lower, upper)| {
        i64::from(upper) - i64::from(lower) + 1 != elements.len() as i64
    }) {
        return Err(malformed());
    }
    let lower = bounds.map_or(1, |(lower, _)| lower);
    Ok(Value::Array(Arc::new(Array { elements, lower, is_vector: false })))
}

/// Reads up to the next comma or closing brace. `Some(None)` is NULL.
fn take_element(rest: &mut &str) -> Option<Option<String>> {
    let start = rest.trim_start_matches(is_space);
    let quoted = start.starts_with('"');
    let mut characters = start[usize::from(quoted)..].chars();
    let mut element = String::new();
    // Spaces at the end are dropped, but not those that were quoted or escaped.
    let mut kept = 0;
    loop {
        *rest = characters.as_str();
        match characters.next()? {
            '\\' => {
                element.push(characters.next()?);
                kept = element.len();
            }
            '"' if quoted => {
                *rest = characters.as_str().trim_start_matches(is_space);
                return Some(Some(element));
            }
            '"' | '{' if !quoted => return None,
            ',' | '}' if !quoted => break,
            character => element.push(character),
        }
    }
    element.truncate(element.trim_end_matches(is_space).len().max(kept));
    let is_null = kept == 0 && element.eq_ignore_ascii_case("null");
    (!element.is_empty()).then_some((!is_null).then_some(element))
}

pub(super) fn write_array(output: &mut dyn Write, array: &Array, context: &Context) -> fmt::Result {
    if array.is_vector {
        let numbers: Vec<String> =
            array.elements.iter().map(|number| number.to_text(context)).collect();
        return output.write_str(&numbers.join(" "));
    }
    if array.lower != 1 && !array.elements.is_empty() {
        write!(output, "[{}:{}]=", array.lower, array.upper())?;
    }
    output.write_char('{')?;
    for (index, element) in array.elements.iter().enumerate() {
        output.write_str(if index == 0 { "" } else { "," })?;
        let text = element.to_text(context);
        if element.is_null() {
            output.write_str("NULL")?;
        } else if needs_quotes(&text, ['{', '}']) || text.eq_ignore_ascii_case("null") {
            write!(output, "\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))?;
        } else {
            output.write_str(&text)?;
        }
    }
    output.write_char('}')
}

pub(super) fn parse_record(text: &str, of: &Arc<RecordType>, context: &Context) -> Result<Value> {
    let malformed = |detail: &str| -> SqlError {
        sql_error!(INVALID_TEXT_REPRESENTATION, "malformed record literal: \"{text}\"")
            .with_detail(detail)
    };
    let mut rest = trim_spaces(text)
        .strip_prefix('(')
        .ok_or_else(|| malformed("Missing left parenthesis."))?;
    let mut values = Vec::with_capacity(of.fields.len());
    for (_, field) in &of.fields {
        if !values.is_empty() {
            rest = rest.strip_prefix(',').ok_or_else(|| malformed("Too few columns."))?;
        }
        if rest.starts_with([',', ')']) {
            values.push(Value::Null);
            continue;
        }
        let text = take_field(&mut rest).ok_or_else(|| malformed("Unexpected end of input."))?;
        values.push(Value::parse(&text, field, context)?);
    }
    match rest {
        ")" => Ok(Value::record(of.clone(), values)),
        _ if rest.starts_with(')') => Err(malformed("Junk after right parenthesis.")),
        _ => Err(malformed("Too many columns.")),
    }
}

fn take_field(rest: &mut &str) -> Option<String> {
    let mut characters = rest.chars();
    let mut field = String::new();
    let mut quoted = false;
    loop {
        *rest = characters.as_str();
        match characters.next()? {
            '\\' => field.push(characters.next()?),
            '"' if quoted && characters.as_str().starts_with('"') => field.push(characters.next()?),
            '"' => quoted = !quoted,
            ',' | ')' if !quoted => return Some(field),
            character => field.push(character),
        }
    }
}

pub(super) fn write_record(
    output: &mut dyn Write,
    record: &Record,
    context: &Context,
) -> fmt::Result {
    output.write_char('(')?;
    for (index, field) in record.values.iter().enumerate() {
        output.write_str(if index == 0 { "" } else { "," })?;
        let text = field.to_text(context);
        if !field.is_null() && needs_quotes(&text, ['(', ')']) {
            write!(output, "\"{}\"", text.replace('\\', "\\\\").replace('"', "\"\""))?;
        } else {
            output.write_str(&text)?;
        }
    }
    output.write_char(')')
}

fn needs_quotes(text: &str, brackets: [char; 2]) -> bool {
    text.is_empty()
        || text.contains(brackets)
        || text.contains(['"', '\\', ','])
        || text.contains(is_space)
}
