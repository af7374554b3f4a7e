//! Arrays and records as text: `{1,"a b",NULL}` and `(1,"a b",)`.

use std::fmt::{self, Write};
use std::sync::Arc;

use super::{is_space, trim_spaces};
use crate::{
    Array, Context, Dimension, Record, RecordType, Result, ShapeKind, SqlError, Type, Value,
    sql_error,
};

/// Reads the braces of an array, and finds its shape.
struct ArrayReader<'a> {
    text: &'a str,
    rest: &'a str,
    element: &'a Type,
    context: &'a Context,
    /// Of each dimension, once one of its lists has ended.
    lengths: Vec<Option<usize>>,
    elements: Vec<Value>,
    bytes: usize,
}

impl ArrayReader<'_> {
    fn malformed(&self) -> SqlError {
        sql_error!(INVALID_TEXT_REPRESENTATION, "malformed array literal: \"{}\"", self.text)
    }

    fn skip(&mut self, wanted: char) -> bool {
        self.rest = self.rest.trim_start_matches(is_space);
        self.rest.strip_prefix(wanted).inspect(|rest| self.rest = rest).is_some()
    }

    /// `[1:2][3]=`, if it is there.
    fn bounds(&mut self) -> Result<Vec<Dimension>> {
        let mut all = Vec::new();
        while self.skip('[') {
            let (range, after) = self.rest.split_once(']').ok_or_else(|| self.malformed())?;
            let (lower, upper) = range.split_once(':').unwrap_or(("1", range));
            let (Ok(lower), Ok(upper)) = (lower.parse::<i32>(), upper.parse::<i32>()) else {
                return Err(self.malformed());
            };
            all.push(Dimension::between(lower.into(), upper.into())?);
            Array::check_dimensions(all.len())?;
            self.rest = after;
        }
        if all.is_empty() || self.skip('=') { Ok(all) } else { Err(self.malformed()) }
    }

    /// One list, whose opening brace has been read.
    fn list(&mut self, depth: usize) -> Result<()> {
        Array::check_dimensions(depth + 1)?;
        if self.lengths.len() == depth
            && self.lengths.iter().all(Option::is_none)
            && self.elements.is_empty()
        {
            self.lengths.push(None);
        }
        let (mut length, delimiter) = (0, delimiter_of(self.element));
        while !self.skip('}') {
            if length > 0 && !self.skip(delimiter) {
                return Err(self.malformed());
            }
            length += 1;
            if self.skip('{') {
                self.list(depth + 1)?;
                continue;
            }
            let taken =
                take_element(&mut self.rest, delimiter).filter(|_| self.lengths.len() == depth + 1);
            let value = match taken.ok_or_else(|| self.malformed())? {
                Some(text) => Value::parse_unfitted(&text, self.element, self.context)?,
                None => Value::Null,
            };
            self.bytes += value.size_bytes();
            Value::check_size(self.bytes)?;
            self.elements.push(value);
        }
        match self.lengths.get_mut(depth).map(|known| *known.get_or_insert(length)) {
            Some(known) if known == length && (length > 0 || depth == 0) => Ok(()),
            _ => Err(self.malformed()),
        }
    }
}

fn delimiter_of(element: &Type) -> char {
    if *element == Type::Shape(ShapeKind::Box) { ';' } else { ',' }
}

pub(super) fn parse_array(text: &str, element: &Type, context: &Context) -> Result<Value> {
    let (lengths, elements) = (Vec::new(), Vec::new());
    let mut reader =
        ArrayReader { text, rest: text, element, context, lengths, elements, bytes: 0 };
    let mut dimensions = reader.bounds()?;
    if !reader.skip('{') {
        return Err(reader.malformed());
    }
    reader.list(0)?;
    let lengths = reader.lengths.iter().flatten().copied();
    if dimensions.is_empty() {
        dimensions.extend(lengths.clone().map(|length| Dimension { lower: 1, length }));
    }
    if !trim_spaces(reader.rest).is_empty() || !dimensions.iter().map(|it| it.length).eq(lengths) {
        return Err(reader.malformed());
    }
    Ok(Array::shaped(&dimensions, reader.elements)?.into())
}

/// Reads up to the next delimiter or closing brace. `Some(None)` is NULL.
fn take_element(rest: &mut &str, delimiter: char) -> Option<Option<String>> {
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
            end if !quoted && [delimiter, '}'].contains(&end) => break,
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
    let dimensions = array.dimensions();
    if dimensions.iter().any(|it| it.lower != 1) {
        dimensions.iter().try_for_each(|it| write!(output, "[{}:{}]", it.lower, it.upper()))?;
        output.write_char('=')?;
    }
    let is_box = |it: &Value| matches!(it, Value::Boxed(_) if it.as_shape().is_ok_and(|it| it.kind == ShapeKind::Box));
    let delimiter = if array.elements.iter().any(is_box) { ';' } else { ',' };
    write_list(output, &array.elements, &array.inner, delimiter, context)
}

fn write_list(
    output: &mut dyn Write,
    elements: &[Value],
    inner: &[Dimension],
    delimiter: char,
    context: &Context,
) -> fmt::Result {
    output.write_char('{')?;
    for (index, item) in elements.chunks(inner.iter().map(|it| it.length).product()).enumerate() {
        if index > 0 {
            output.write_char(delimiter)?;
        }
        if let [_, deeper @ ..] = inner {
            write_list(output, item, deeper, delimiter, context)?;
            continue;
        }
        let text = item[0].to_text(context);
        if item[0].is_null() {
            output.write_str("NULL")?;
        } else if needs_quotes(&text, &['{', '}', delimiter]) || text.eq_ignore_ascii_case("null") {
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
        let text = take_field(&mut rest, &[',', ')'])
            .ok_or_else(|| malformed("Unexpected end of input."))?;
        values.push(Value::parse(&text, field, context)?);
    }
    match rest {
        ")" => Ok(Value::record(of.clone(), values)),
        _ if rest.starts_with(')') => Err(malformed("Junk after right parenthesis.")),
        _ => Err(malformed("Too many columns.")),
    }
}

pub(crate) fn take_field(rest: &mut &str, ends: &[char]) -> Option<String> {
    let mut characters = rest.chars();
    let mut field = String::new();
    let mut quoted = false;
    loop {
        *rest = characters.as_str();
        match characters.next()? {
            '\\' => field.push(characters.next()?),
            '"' if quoted && characters.as_str().starts_with('"') => field.push(characters.next()?),
            '"' => quoted = !quoted,
            end if !quoted && ends.contains(&end) => return Some(field),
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
        if !field.is_null() && needs_quotes(&text, &['(', ')', ',']) {
            write!(output, "\"{}\"", text.replace('\\', "\\\\").replace('"', "\"\""))?;
        } else {
            output.write_str(&text)?;
        }
    }
    output.write_char(')')
}

pub(crate) fn needs_quotes(text: &str, punctuation: &[char]) -> bool {
    text.is_empty()
        || text.contains(punctuation)
        || text.contains(['"', '\\'])
        || text.contains(is_space)
}
