//! JSON. A `json` keeps its text as it was written. A `jsonb` is a [`Json`] tree.

pub(crate) mod convert;
pub(crate) mod parse;
pub(crate) mod path;

use std::cmp::Ordering;
use std::fmt::{self, Write};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub(crate) use self::parse::is_json;
use crate::{Numeric, Result, Text, Value, bail};

/// Everything that walks a document recurses, and must fit a small stack.
const MAX_DEPTH: usize = 200;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Json {
    Null,
    String(Text),
    Number(Numeric),
    Bool(bool),
    Array(Vec<Json>),
    /// Distinct keys, shorter first and then in byte order.
    Object(Vec<(Text, Json)>),
}

fn key_order(left: &str, right: &str) -> Ordering {
    (left.len(), left).cmp(&(right.len(), right))
}

impl Json {
    /// Of members with the same key, the last wins.
    pub fn object(mut members: Vec<(Text, Json)>) -> Json {
        members.reverse();
        members.sort_by(|left, right| key_order(&left.0, &right.0));
        members.dedup_by(|later, earlier| later.0 == earlier.0);
        Json::Object(members)
    }

    /// Fails if the document has grown too deep or too large.
    pub fn into_value(self) -> Result<Value> {
        let (bytes, depth) = self.measure();
        check_limits(bytes, depth)?;
        Ok(Value::Jsonb(Arc::new(self)))
    }

    /// About its size, in memory or as text, and its depth.
    pub(crate) fn measure(&self) -> (usize, usize) {
        let total =
            |sum: (usize, usize), child: (usize, usize)| (sum.0 + child.0, sum.1.max(child.1 + 1));
        let (bytes, depth) = match self {
            Json::Null | Json::Bool(_) => (0, 0),
            Json::String(text) => (text.len(), 0),
            Json::Number(number) => (3 * number.weight_bytes(), 0),
            Json::Array(elements) => elements.iter().map(Json::measure).fold((0, 1), total),
            Json::Object(members) => members.iter().fold((0, 1), |sum, (key, value)| {
                total((sum.0 + key.len(), sum.1), value.measure())
            }),
        };
        (bytes + size_of::<Json>(), depth)
    }

    pub(crate) fn kind(&self) -> &'static str {
        ["null", "string", "number", "boolean", "array", "object"][usize::from(self.rank())]
    }

    pub(crate) fn rank(&self) -> u8 {
        match self {
            Json::Null => 0,
            Json::String(_) => 1,
            Json::Number(_) => 2,
            Json::Bool(_) => 3,
            Json::Array(_) => 4,
            Json::Object(_) => 5,
        }
    }

    pub(crate) fn is_scalar(&self) -> bool {
        !matches!(self, Json::Array(_) | Json::Object(_))
    }

    /// At the top of a document, and only there, an empty array sorts before everything.
    pub(crate) fn sorts_first(&self) -> bool {
        matches!(self, Json::Array(elements) if elements.is_empty())
    }

    pub(crate) fn compare_documents(&self, other: &Json) -> Ordering {
        other.sorts_first().cmp(&self.sorts_first()).then_with(|| self.cmp(other))
    }

    pub fn member(&self, key: &str) -> Option<&Json> {
        let Json::Object(members) = self else { return None };
        members
            .binary_search_by(|member| key_order(&member.0, key))
            .ok()
            .map(|index| &members[index].1)
    }

    /// A negative index counts from the end.
    pub fn element(&self, index: i64) -> Option<&Json> {
        let Json::Array(elements) = self else { return None };
        elements.get(position(index, elements.len())?)
    }

    /// What `->>` gives.
    pub(crate) fn to_text_value(&self) -> Value {
        match self {
            Json::Null => Value::Null,
            Json::String(text) => Value::Text(text.clone()),
            _ => self.to_string().into(),
        }
    }

    /// `@>`.
    pub(crate) fn contains(&self, other: &Json) -> bool {
        match (self, other) {
            (Json::Array(elements), _) if other.is_scalar() => elements.contains(other),
            _ => self.contains_nested(other),
        }
    }

    fn contains_nested(&self, other: &Json) -> bool {
        match (self, other) {
            (Json::Object(_), Json::Object(wanted)) => wanted.iter().all(|(key, value)| {
                self.member(key).is_some_and(|found| found.contains_nested(value))
            }),
            (Json::Array(elements), Json::Array(wanted)) => wanted
                .iter()
                .all(|value| elements.iter().any(|element| element.contains_nested(value))),
            _ => self == other,
        }
    }

    /// On one line, or indented from the given level.
    pub(crate) fn write(&self, output: &mut dyn Write, level: Option<usize>) -> fmt::Result {
        let inner = level.map(|level| level + 1);
        let start_line = |output: &mut dyn Write, level: Option<usize>| {
            level.map_or(Ok(()), |level| write!(output, "\n{:1$}", "", 4 * level))
        };
        let start_item = |output: &mut dyn Write, index: usize| {
            output.write_str(if index == 0 {
                ""
            } else if level.is_some() {
                ","
            } else {
                ", "
            })?;
            start_line(output, inner)
        };
        match self {
            Json::Null => output.write_str("null"),
            Json::Bool(truth) => write!(output, "{truth}"),
            Json::Number(number) => write!(output, "{number}"),
            Json::String(text) => write_string(output, text),
            Json::Array(elements) => {
                output.write_char('[')?;
                for (index, element) in elements.iter().enumerate() {
                    start_item(output, index)?;
                    element.write(output, inner)?;
                }
                start_line(output, level)?;
                output.write_char(']')
            }
            Json::Object(members) => {
                output.write_char('{')?;
                for (index, (key, value)) in members.iter().enumerate() {
                    start_item(output, index)?;
                    write_string(output, key)?;
                    output.write_str(": ")?;
                    value.write(output, inner)?;
                }
                start_line(output, level)?;
                output.write_char('}')
            }
        }
    }
}

fn check_limits(bytes: usize, depth: usize) -> Result<()> {
    if depth > MAX_DEPTH {
        bail!(STATEMENT_TOO_COMPLEX, "JSON may be nested at most {MAX_DEPTH} deep");
    }
    Value::check_size(bytes)
}

/// Where a JSON subscript points in an array of `length`.
pub(crate) fn position(index: i64, length: usize) -> Option<usize> {
    let index = if index < 0 { index + length as i64 } else { index };
    usize::try_from(index).ok().filter(|index| *index < length)
}

pub(crate) fn write_string(output: &mut dyn Write, text: &str) -> fmt::Result {
    output.write_char('"')?;
    for character in text.chars() {
        match character {
            '"' => output.write_str("\\\""),
            '\\' => output.write_str("\\\\"),
            '\u{8}' => output.write_str("\\b"),
            '\u{c}' => output.write_str("\\f"),
            '\n' => output.write_str("\\n"),
            '\r' => output.write_str("\\r"),
            '\t' => output.write_str("\\t"),
            ..' ' => {
                output.write_str(if character < '\x10' { "\\u000" } else { "\\u001" })?;
                output.write_char(char::from(b"0123456789abcdef"[character as usize % 16]))
            }
            _ => output.write_char(character),
        }?;
    }
    output.write_char('"')
}

impl fmt::Display for Json {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write(formatter, None)
    }
}

impl Ord for Json {
    fn cmp(&self, other: &Json) -> Ordering {
        match (self, other) {
            (Json::String(left), Json::String(right)) => left.cmp(right),
            (Json::Number(left), Json::Number(right)) => left.cmp(right),
            (Json::Bool(left), Json::Bool(right)) => left.cmp(right),
            (Json::Array(left), Json::Array(right)) => {
                (left.len(), left).cmp(&(right.len(), right))
            }
            (Json::Object(left), Json::Object(right)) => {
                (left.len(), left).cmp(&(right.len(), right))
            }
            _ => self.rank().cmp(&other.rank()),
        }
    }
}

impl PartialOrd for Json {
    fn partial_cmp(&self, other: &Json) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
