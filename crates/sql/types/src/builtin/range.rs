//! Functions and operators on ranges and multiranges.

use super::{Builtin, aggregate, rows, scalar, set, value};
use crate::aggregate::{Fold, State};
use crate::boxed::range::{Edge, Ranges, Span};
use crate::{Accumulator, Boxed, Context, Result, Value, bail};

const TESTS: &str = "anyrange, anyrange -> bool; anyrange, anymultirange -> bool; \
    anymultirange, anyrange -> bool; anymultirange, anymultirange -> bool";
const BOUND: &str = "anyrange -> anyelement; anymultirange -> anyelement";
const TRAIT: &str = "anyrange -> bool; anymultirange -> bool";
const ALIKE: &str = "anyrange, anyrange -> anyrange; anymultirange, anymultirange -> anymultirange";

pub(super) const TABLE: &[Builtin] = &[
    // The binder calls these for a constructor, with an empty value that says the type.
    scalar("range.new", "anyrange, anyelement, anyelement, text? -> anyrange", new).taking_nulls(),
    scalar("multirange.new", "anymultirange, any -> anymultirange", |args, _| {
        let mut spans = Vec::new();
        for range in super::array::flat(&args[1])? {
            if range.is_null() {
                bail!(NULL_VALUE_NOT_ALLOWED, "multirange values cannot contain null members");
            }
            spans.extend(range.as_ranges()?.spans.iter().cloned());
        }
        value(Boxed::Ranges(Ranges::multirange(&args[0].as_ranges()?.of, spans)))
    }),
    scalar("multirange", "anyrange -> anymultirange", |args, _| to_multirange(&args[0])),
    scalar("lower", BOUND, |args, _| {
        value(hull(&args[0])?.and_then(|it| it.lower.value().cloned()))
    }),
    scalar("upper", BOUND, |args, _| {
        value(hull(&args[0])?.and_then(|it| it.upper.value().cloned()))
    }),
    scalar("isempty", TRAIT, |args, _| value(hull(&args[0])?.is_none())),
    scalar("lower_inc", TRAIT, |args, _| {
        value(hull(&args[0])?.is_some_and(|it| it.lower.is_included()))
    }),
    scalar("upper_inc", TRAIT, |args, _| {
        value(hull(&args[0])?.is_some_and(|it| it.upper.is_included()))
    }),
    scalar("lower_inf", TRAIT, |args, _| {
        value(hull(&args[0])?.is_some_and(|it| it.lower == Edge::Below))
    }),
    scalar("upper_inf", TRAIT, |args, _| {
        value(hull(&args[0])?.is_some_and(|it| it.upper == Edge::Above))
    }),
    scalar("@>", TESTS, |args, _| contains(&args[0], &args[1])),
    scalar("<@", TESTS, |args, _| contains(&args[1], &args[0])),
    scalar("@>", "anyrange, anyelement -> bool; anymultirange, anyelement -> bool", |args, _| {
        holds(&args[0], &args[1])
    }),
    scalar("<@", "anyelement, anyrange -> bool; anyelement, anymultirange -> bool", |args, _| {
        holds(&args[1], &args[0])
    }),
    scalar("&&", TESTS, |args, _| {
        value(!args[0].as_ranges()?.common(args[1].as_ranges()?).is_empty())
    }),
    scalar("<<", TESTS, |args, _| placed(args, |left, right| left.upper < right.lower)),
    scalar(">>", TESTS, |args, _| placed(args, |left, right| left.lower > right.upper)),
    scalar("&<", TESTS, |args, _| placed(args, |left, right| left.upper <= right.upper)),
    scalar("&>", TESTS, |args, _| placed(args, |left, right| left.lower >= right.lower)),
    scalar("-|-", TESTS, |args, _| {
        placed(args, |left, right| {
            left.upper.touches(&right.lower) || right.upper.touches(&left.lower)
        })
    }),
    scalar("+", ALIKE, |args, _| {
        let (left, right) = (args[0].as_ranges()?, args[1].as_ranges()?);
        like(left, union(left, right).spans, "union")
    }),
    scalar("*", ALIKE, |args, _| intersection(&args[0], &args[1])),
    scalar("-", ALIKE, |args, _| {
        let left = args[0].as_ranges()?;
        like(left, left.common(&args[1].as_ranges()?.gaps()), "difference")
    }),
    scalar(
        "range_merge",
        "anyrange, anyrange -> anyrange; anymultirange -> anyrange",
        |args, _| {
            let all = union(args[0].as_ranges()?, args[args.len() - 1].as_ranges()?);
            value(Boxed::Ranges(Ranges::range(&all.of, all.hull())))
        },
    ),
    set("unnest", "anymultirange -> anyrange", |args, _| {
        let all = args[0].as_ranges()?;
        let range = |span: &Span| Boxed::Ranges(Ranges::range(&all.of, Some(span.clone()))).into();
        rows(all.spans.iter().map(range).collect())
    }),
    aggregate("range_agg", "anyrange -> anymultirange; anymultirange -> anymultirange", || {
        Accumulator::new(State::Fold(Fold::Union, Value::Null))
    }),
    aggregate(
        "range_intersect_agg",
        "anyrange -> anyrange; anymultirange -> anymultirange",
        || Accumulator::new(State::Fold(Fold::Intersection, Value::Null)),
    ),
];

fn new(args: &[Value], _: &Context) -> Result<Value> {
    let [open @ (b'[' | b'('), close @ (b']' | b')')] = (match args.get(3) {
        None => b"[)",
        Some(Value::Null) => {
            bail!(DATA_EXCEPTION, "range constructor flags argument must not be null")
        }
        Some(flags) => flags.as_bytes()?,
    }) else {
        bail!(SYNTAX_ERROR, "invalid range bound flags");
    };
    let of = &args[0].as_ranges()?.of;
    let (lower, upper) =
        (Edge::lower(args[1].clone(), *open == b'['), Edge::upper(args[2].clone(), *close == b']'));
    value(Boxed::Ranges(Ranges::range(of, Span::new(of, lower, upper)?)))
}

pub(crate) fn to_multirange(range: &Value) -> Result<Value> {
    value(Boxed::Ranges(Ranges { is_multiple: true, ..range.as_ranges()?.clone() }))
}

fn hull(ranges: &Value) -> Result<Option<Span>> {
    Ok(ranges.as_ranges()?.hull())
}

fn contains(outer: &Value, inner: &Value) -> Result<Value> {
    let outer = outer.as_ranges()?;
    value(inner.as_ranges()?.spans.iter().all(|span| outer.covers(&span.lower, &span.upper)))
}

fn holds(ranges: &Value, element: &Value) -> Result<Value> {
    let place = Edge::At(element.clone(), 0);
    value(ranges.as_ranges()?.covers(&place, &place))
}

/// A test of where two lie. It is false if either is empty.
fn placed(args: &[Value], test: fn(&Span, &Span) -> bool) -> Result<Value> {
    value(hull(&args[0])?.zip(hull(&args[1])?).is_some_and(|(left, right)| test(&left, &right)))
}

pub(crate) fn union(left: &Ranges, right: &Ranges) -> Ranges {
    Ranges::multirange(&left.of, [&left.spans[..], &right.spans].concat())
}

pub(crate) fn intersection(left: &Value, right: &Value) -> Result<Value> {
    let left = left.as_ranges()?;
    like(left, left.common(right.as_ranges()?), "intersection")
}

/// These spans, as a value of the model's type.
fn like(model: &Ranges, spans: Vec<Span>, operation: &str) -> Result<Value> {
    if !model.is_multiple && spans.len() > 1 {
        bail!(DATA_EXCEPTION, "result of range {operation} would not be contiguous");
    }
    Value::from(Boxed::Ranges(Ranges { of: model.of.clone(), spans, ..*model })).within_limits()
}
