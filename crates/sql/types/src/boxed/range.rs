//! Ranges and multiranges.
//!
//! Both are a sorted list of spans that neither overlap nor touch. A range has at most one, so each
//! operator is written once, for lists.

use std::fmt::{self, Write};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_base::Key;

use crate::format::binary::{put_with_length, take, take_with_length, take_word};
use crate::format::composite::{needs_quotes, take_field};
use crate::format::{is_space, trim_spaces};
use crate::{
    Context, KeyOrder, Oid, Result, SqlError, Text, Type, Value, bail, datetime, integer, sql_error,
};

/// Which range type. It stands for the multirange type too.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RangeType {
    Int4,
    Int8,
    Numeric,
    Timestamp,
    TimestampTz,
    Date,
    Defined(Arc<DefinedRange>),
}

/// Made by CREATE TYPE AS RANGE, over a built-in type.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DefinedRange {
    pub range: TypeName,
    pub multirange: TypeName,
    pub subtype: Type,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TypeName {
    pub oid: Oid,
    pub array_oid: Oid,
    pub name: Text,
}

impl RangeType {
    pub fn subtype(&self) -> Type {
        match self {
            RangeType::Int4 => Type::Int4,
            RangeType::Int8 => Type::Int8,
            RangeType::Numeric => Type::NUMERIC,
            RangeType::Timestamp => Type::TIMESTAMP,
            RangeType::TimestampTz => Type::TIMESTAMPTZ,
            RangeType::Date => Type::Date,
            RangeType::Defined(defined) => defined.subtype.clone(),
        }
    }

    /// The value after this one, in a type that has steps.
    fn next(&self, value: &Value) -> Result<Option<Value>> {
        Ok(match (self, value) {
            (RangeType::Int4 | RangeType::Int8, Value::Int(number)) => {
                Some(integer::fitted(number.checked_add(1), &self.subtype())?.into())
            }
            (RangeType::Date, &Value::Date(days)) if datetime::is_finite_date(days) => {
                Some(Value::Date(datetime::checked_date(i64::from(days) + 1)?))
            }
            _ => None,
        })
    }
}

/// Where a span starts or ends. Edges of either kind compare with each other.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Edge {
    Below,
    /// At the value, or if it is left out, just above it (1) or just below (-1).
    At(Value, i8),
    Above,
}

impl Edge {
    pub fn lower(value: Value, is_included: bool) -> Edge {
        if value.is_null() { Edge::Below } else { Edge::At(value, (!is_included).into()) }
    }

    pub fn upper(value: Value, is_included: bool) -> Edge {
        if value.is_null() { Edge::Above } else { Edge::At(value, -i8::from(!is_included)) }
    }

    pub fn value(&self) -> Option<&Value> {
        if let Edge::At(value, _) = self { Some(value) } else { None }
    }

    pub fn is_included(&self) -> bool {
        matches!(self, Edge::At(_, 0))
    }

    /// The edge of what lies right after this end (1), or right before this start (-1).
    fn neighbour(&self, step: i8) -> Option<Edge> {
        if let Edge::At(value, nudge) = self {
            Some(Edge::At(value.clone(), nudge + step))
        } else {
            None
        }
    }

    /// Whether this end meets that start with nothing between.
    pub fn touches(&self, start: &Edge) -> bool {
        self.neighbour(1).as_ref() == Some(start)
    }
}

/// Never empty.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Span {
    pub lower: Edge,
    pub upper: Edge,
}

const EMPTY: u8 = 1;
const LOWER_INCLUDED: u8 = 2;
const UPPER_INCLUDED: u8 = 4;
const NO_LOWER: u8 = 8;
const NO_UPPER: u8 = 16;

impl Span {
    fn between(lower: Edge, upper: Edge) -> Option<Span> {
        (lower <= upper).then_some(Span { lower, upper })
    }

    /// In the type's normal form, which is `[a,b)` if it has steps. `None` if that is empty.
    pub fn new(of: &RangeType, mut lower: Edge, mut upper: Edge) -> Result<Option<Span>> {
        if lower.value().zip(upper.value()).is_some_and(|(lower, upper)| lower > upper) {
            bail!(
                DATA_EXCEPTION,
                "range lower bound must be less than or equal to range upper bound"
            );
        }
        if lower > upper {
            return Ok(None);
        }
        if let Edge::At(value, 1) = &lower
            && let Some(next) = of.next(value)?
        {
            lower = Edge::At(next, 0);
        }
        if let Edge::At(value, 0) = &upper
            && let Some(next) = of.next(value)?
        {
            upper = Edge::At(next, -1);
        }
        Ok(Span::between(lower, upper))
    }

    /// Reads one range off the front of `rest`.
    fn take(
        rest: &mut &str,
        of: &RangeType,
        context: &Context,
        malformed: &dyn Fn(&str) -> SqlError,
    ) -> Result<Option<Span>> {
        *rest = rest.trim_start_matches(is_space);
        if rest.get(..5).is_some_and(|word| word.eq_ignore_ascii_case("empty")) {
            *rest = &rest[5..];
            return Ok(None);
        }
        let has_lower = rest.starts_with('[');
        *rest = (rest.strip_prefix(['[', '(']))
            .ok_or_else(|| malformed("Missing left parenthesis or bracket."))?;
        let bound = |rest: &mut &str| match rest.starts_with([',', ')', ']']) {
            true => Ok(None),
            false => take_field(rest, &[',', ')', ']'])
                .map(Some)
                .ok_or_else(|| malformed("Unexpected end of input.")),
        };
        let lower = bound(rest)?;
        *rest =
            rest.strip_prefix(',').ok_or_else(|| malformed("Missing comma after lower bound."))?;
        let (upper, has_upper) = (bound(rest)?, rest.starts_with(']'));
        *rest = rest.strip_prefix([']', ')']).ok_or_else(|| malformed("Too many commas."))?;
        let read = |text: Option<String>| {
            text.map_or(Ok(Value::Null), |it| Value::parse(&it, &of.subtype(), context))
        };
        Span::new(of, Edge::lower(read(lower)?, has_lower), Edge::upper(read(upper)?, has_upper))
    }

    fn write(&self, output: &mut dyn Write, context: &Context) -> fmt::Result {
        let bound = |edge: &Edge| match edge.value().map(|value| value.to_text(context)) {
            Some(text) if needs_quotes(&text, &['(', ')', '[', ']', ',']) => {
                format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\"\""))
            }
            text => text.unwrap_or_default(),
        };
        let open = if self.lower.is_included() { '[' } else { '(' };
        let close = if self.upper.is_included() { ']' } else { ')' };
        write!(output, "{open}{},{}{close}", bound(&self.lower), bound(&self.upper))
    }

    fn from_binary(input: &mut &[u8], of: &RangeType, context: &Context) -> Result<Option<Span>> {
        let [flags] = take(input)?;
        if flags & EMPTY != 0 {
            return Ok(None);
        }
        let mut bound = |absent: u8| match flags & absent {
            0 => take_with_length(input, &of.subtype(), context),
            _ => Ok(Value::Null),
        };
        let lower = Edge::lower(bound(NO_LOWER)?, flags & LOWER_INCLUDED != 0);
        Span::new(of, lower, Edge::upper(bound(NO_UPPER)?, flags & UPPER_INCLUDED != 0))
    }

    fn to_binary(&self, of: &RangeType) -> Vec<u8> {
        let mut bytes = vec![0];
        for (edge, included, absent) in
            [(&self.lower, LOWER_INCLUDED, NO_LOWER), (&self.upper, UPPER_INCLUDED, NO_UPPER)]
        {
            bytes[0] |= if edge.is_included() { included } else { 0 };
            match edge.value() {
                Some(value) => {
                    put_with_length(value, &of.subtype(), crate::Encoding::UTF8, &mut bytes)
                        .expect("a bound has its subtype")
                }
                None => bytes[0] |= absent,
            }
        }
        bytes
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ranges {
    pub(crate) of: RangeType,
    pub(crate) is_multiple: bool,
    pub(crate) spans: Vec<Span>,
}

impl Ranges {
    pub(crate) fn range(of: &RangeType, span: Option<Span>) -> Ranges {
        Ranges { of: of.clone(), is_multiple: false, spans: Vec::from_iter(span) }
    }

    /// Sorts the spans, and joins those that overlap or touch.
    pub(crate) fn multirange(of: &RangeType, mut given: Vec<Span>) -> Ranges {
        given.sort();
        let mut spans: Vec<Span> = Vec::new();
        for span in given {
            match spans.last_mut() {
                Some(last) if span.lower <= last.upper || last.upper.touches(&span.lower) => {
                    last.upper = last.upper.clone().max(span.upper);
                }
                _ => spans.push(span),
            }
        }
        Ranges { of: of.clone(), is_multiple: true, spans }
    }

    /// A value of its subtype that none in it lies beyond, on one side. NULL if it is empty, or that is not known.
    pub fn limit(&self, is_upper: bool, context: &Context) -> Result<Value> {
        let Some(hull) = self.hull() else { return Ok(Value::Null) };
        let edge = if is_upper { hull.upper } else { hull.lower };
        match (edge.value(), &self.of) {
            (Some(value), _) => Ok(value.clone()),
            (None, RangeType::Int4 | RangeType::Int8) => {
                Ok(Value::Int(if is_upper { i64::MAX } else { i64::MIN }))
            }
            (None, RangeType::Defined(_)) => Ok(Value::Null),
            (None, RangeType::Numeric) if is_upper => Value::parse("NaN", &Type::NUMERIC, context),
            (None, of) => Value::parse(
                if is_upper { "infinity" } else { "-infinity" },
                &of.subtype(),
                context,
            ),
        }
    }

    /// From its first edge to its last.
    pub(crate) fn hull(&self) -> Option<Span> {
        Some(Span {
            lower: self.spans.first()?.lower.clone(),
            upper: self.spans.last()?.upper.clone(),
        })
    }

    /// The spans that end at or after this edge.
    fn from(&self, edge: &Edge) -> &[Span] {
        &self.spans[self.spans.partition_point(|span| span.upper < *edge)..]
    }

    pub(crate) fn covers(&self, lower: &Edge, upper: &Edge) -> bool {
        self.from(upper).first().is_some_and(|span| span.lower <= *lower)
    }

    pub(crate) fn common(&self, other: &Ranges) -> Vec<Span> {
        let within = |own: &Span| {
            let overlap = |theirs: &Span| {
                Span::between(
                    theirs.lower.clone().max(own.lower.clone()),
                    theirs.upper.clone().min(own.upper.clone()),
                )
            };
            other.from(&own.lower).iter().map_while(overlap).collect::<Vec<_>>()
        };
        self.spans.iter().flat_map(within).collect()
    }

    /// All that it does not hold.
    pub(crate) fn gaps(&self) -> Ranges {
        let starts = self.spans.iter().map(|span| span.upper.neighbour(1));
        let ends = self.spans.iter().map(|span| span.lower.neighbour(-1));
        let pairs =
            [Some(Edge::Below)].into_iter().chain(starts).zip(ends.chain([Some(Edge::Above)]));
        let spans = pairs.filter_map(|(lower, upper)| Span::between(lower?, upper?)).collect();
        Ranges { of: self.of.clone(), is_multiple: true, spans }
    }

    pub(crate) fn parse_range(text: &str, of: &RangeType, context: &Context) -> Result<Ranges> {
        let malformed = |detail: &str| malformed("range", text, detail);
        let mut rest = text;
        let span = Span::take(&mut rest, of, context, &malformed)?;
        match trim_spaces(rest) {
            "" => Ok(Ranges::range(of, span)),
            _ => Err(malformed("Junk after right parenthesis or bracket.")),
        }
    }

    pub(crate) fn parse_multirange(
        text: &str,
        of: &RangeType,
        context: &Context,
    ) -> Result<Ranges> {
        let malformed = |detail: &str| malformed("multirange", text, detail);
        let mut rest =
            trim_spaces(text).strip_prefix('{').ok_or_else(|| malformed("Missing left brace."))?;
        let (mut spans, mut is_first) = (Vec::new(), true);
        while trim_spaces(rest) != "}" {
            if !std::mem::take(&mut is_first) {
                rest = (trim_spaces(rest).strip_prefix(','))
                    .ok_or_else(|| malformed("Expected comma or end of multirange."))?;
            }
            spans.extend(Span::take(&mut rest, of, context, &malformed)?);
            Value::check_size(spans.len() * size_of::<Span>())?;
        }
        Ok(Ranges::multirange(of, spans))
    }

    pub(crate) fn write(&self, output: &mut dyn Write, context: &Context) -> fmt::Result {
        if !self.is_multiple {
            return match self.spans.first() {
                Some(span) => span.write(output, context),
                None => output.write_str("empty"),
            };
        }
        output.write_char('{')?;
        for (index, span) in self.spans.iter().enumerate() {
            output.write_str(if index == 0 { "" } else { "," })?;
            span.write(output, context)?;
        }
        output.write_char('}')
    }

    pub(crate) fn from_binary(
        input: &mut &[u8],
        of: &RangeType,
        is_multiple: bool,
        context: &Context,
    ) -> Result<Ranges> {
        if !is_multiple {
            return Ok(Ranges::range(of, Span::from_binary(input, of, context)?));
        }
        let mut spans = Vec::new();
        for _ in 0..take_word(input)? {
            let range = take_with_length(input, &Type::Range(of.clone()), context)?;
            if range.is_null() {
                bail!(INVALID_BINARY_REPRESENTATION, "a multirange cannot contain a null");
            }
            spans.extend(range.as_ranges()?.spans.iter().cloned());
        }
        Ok(Ranges::multirange(of, spans))
    }

    pub(crate) fn to_binary(&self) -> Vec<u8> {
        let mut spans = self.spans.iter().map(|span| span.to_binary(&self.of));
        if !self.is_multiple {
            return spans.next().unwrap_or(vec![EMPTY]);
        }
        let count = (self.spans.len() as u32).to_be_bytes().into_iter();
        count
            .chain(spans.flat_map(|it| [&(it.len() as u32).to_be_bytes()[..], &it].concat()))
            .collect()
    }

    pub(crate) fn sort_key(&self) -> Key {
        let mut key = Key::new();
        for edge in self.spans.iter().flat_map(|span| [&span.lower, &span.upper]) {
            match edge {
                Edge::Below => key.push(0),
                Edge::At(value, nudge) => {
                    key.push(1);
                    value.write_key(KeyOrder::ASCENDING, &mut key);
                    key.push(1_u8.wrapping_add_signed(*nudge));
                }
                Edge::Above => key.push(2),
            }
        }
        key
    }

    pub(crate) fn size_bytes(&self) -> usize {
        let edges = self.spans.iter().flat_map(|span| [&span.lower, &span.upper]);
        edges.map(|edge| size_of::<Edge>() + edge.value().map_or(0, Value::size_bytes)).sum()
    }
}

fn malformed(kind: &str, text: &str, detail: &str) -> SqlError {
    sql_error!(INVALID_TEXT_REPRESENTATION, "malformed {kind} literal: \"{text}\"")
        .with_detail(detail)
}
