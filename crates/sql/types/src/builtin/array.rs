//! Functions and operators on arrays, and the series that `generate_series` makes.

use super::datetime::shift;
use super::{Builtin, scalar, set, value};
use crate::{Array, Context, Dimension, Numeric, Result, Rows, Value, bail, check_interrupt};

const APPEND: &str = "anycompatiblearray, anycompatible -> anycompatiblearray";
const TESTS: &str = "anyarray, anyarray -> bool";
const BOUND: &str = "anyarray, int4 -> int4";

pub(super) const TABLE: &[Builtin] = &[
    scalar("array_append ||", APPEND, |args, _| {
        rebuilt(&args[0], [elements(&args[0]), &args[1..]].concat())
    })
    .taking_nulls(),
    scalar(
        "array_prepend ||",
        "anycompatible, anycompatiblearray -> anycompatiblearray",
        |args, _| {
            // PostgreSQL first puts the element below the lower bound.
            if matches!(&args[1], Value::Array(array) if array.lower == i32::MIN) {
                bail!(NUMERIC_VALUE_OUT_OF_RANGE, "integer out of range");
            }
            rebuilt(&args[1], [&args[..1], elements(&args[1])].concat())
        },
    )
    .taking_nulls(),
    scalar(
        "array_cat ||",
        "anycompatiblearray, anycompatiblearray -> anycompatiblearray",
        |args, _| match args {
            [only, Value::Null] => Ok(only.clone()),
            _ if elements(&args[0]).is_empty() => Ok(args[1].clone()),
            _ if elements(&args[1]).is_empty() => Ok(args[0].clone()),
            _ => Array::joined(args[0].as_array()?, args[1].as_array()?),
        },
    )
    .taking_nulls(),
    scalar("@>", TESTS, |args, _| value(elements(&args[1]).iter().all(member_of(&args[0])))),
    scalar("<@", TESTS, |args, _| value(elements(&args[0]).iter().all(member_of(&args[1])))),
    scalar("&&", TESTS, |args, _| value(elements(&args[0]).iter().any(member_of(&args[1])))),
    scalar("cardinality", "anyarray -> int4", |args, _| value(elements(&args[0]).len() as i64)),
    scalar("array_length", BOUND, |args, _| value(dimension(args)?.map(|it| it.length as i64))),
    scalar("array_lower", BOUND, |args, _| value(dimension(args)?.map(|it| it.lower))),
    scalar("array_upper", BOUND, |args, _| value(dimension(args)?.map(Dimension::upper))),
    scalar("array_ndims", "anyarray -> int4", |args, _| {
        value(Some(args[0].as_array()?.dimensions().len() as i64).filter(|count| *count > 0))
    }),
    scalar("array_dims", "anyarray -> text", |args, _| {
        let bounds = args[0]
            .as_array()?
            .dimensions()
            .into_iter()
            .map(|it| format!("[{}:{}]", it.lower, it.upper()));
        value(bounds.reduce(|all, next| all + &next))
    }),
    scalar("array_position", "anycompatiblearray, anycompatible, int4? -> int4", |args, _| {
        require_flat(&args[0], "searching for elements in")?;
        match args.get(2) {
            Some(Value::Null)
                if elements(&args[0])
                    .iter()
                    .any(|element| element.is_null() || !args[1].is_null()) =>
            {
                bail!(NULL_VALUE_NOT_ALLOWED, "initial position must not be null")
            }
            from => value(
                positions(args)?
                    .into_iter()
                    .find(|position| from.is_none_or(|from| position >= from)),
            ),
        }
    })
    .taking_nulls(),
    scalar("array_positions", "anycompatiblearray, anycompatible -> int4[]", |args, _| {
        require_flat(&args[0], "searching for elements in")?;
        value(Some(Value::array(positions(args)?)).filter(|_| !args[0].is_null()))
    })
    .taking_nulls(),
    scalar("array_remove", APPEND, |args, _| {
        require_flat(&args[0], "removing elements from")?;
        replaced(&args[0], &args[1], None)
    })
    .taking_nulls(),
    scalar(
        "array_replace",
        "anycompatiblearray, anycompatible, anycompatible -> anycompatiblearray",
        |args, _| replaced(&args[0], &args[1], Some(&args[2])),
    )
    .taking_nulls(),
    scalar("trim_array", "anyarray, int4 -> anyarray", |args, _| {
        let (array, count) = (args[0].as_array()?, args[1].as_int()?);
        let length = array.dimensions().first().map_or(0, |it| it.length as i64);
        if !(0..=length).contains(&count) {
            bail!(
                ARRAY_SUBSCRIPT_ERROR,
                "number of elements to trim must be between 0 and {length}"
            );
        }
        array.slice(&[(None, Some(array.upper() - count))])
    }),
    scalar("array_fill", "anyelement, int4[], int4[]? -> anyarray", fill).taking_nulls(),
    scalar("array_to_string", "anyarray, text, text? -> text", to_string).stable().taking_nulls(),
    set("unnest", "anyarray -> anyelement", |args, _| {
        let array = args[0].clone();
        Ok(Box::new((0..).map_while(move |index| elements(&array).get(index).cloned().map(Ok))))
    }),
    set("generate_subscripts", "anyarray, int4, bool? -> int4", |args, _| match dimension(args)? {
        None => integers(1, 0, 1),
        Some(array) if args.get(2).is_some_and(Value::is_true) => {
            integers(array.upper(), array.lower.into(), -1)
        }
        Some(array) => integers(array.lower.into(), array.upper(), 1),
    }),
    set("generate_series", "int4, int4, int4? -> int4; int8, int8, int8? -> int8", |args, _| {
        integers(args[0].as_int()?, args[1].as_int()?, args.get(2).map_or(Ok(1), Value::as_int)?)
    }),
    set("generate_series", "numeric, numeric, numeric? -> numeric", |args, _| {
        let step = args.get(2).map_or(Ok(&Numeric::from(1)), Value::as_numeric)?.clone();
        if !(args[0].as_numeric()?.is_finite()
            && args[1].as_numeric()?.is_finite()
            && step.is_finite())
        {
            bail!(
                INVALID_PARAMETER_VALUE,
                "a series cannot have NaN or infinity as a bound or step"
            );
        }
        series(args, step.signum(), move |current| value(current.as_numeric()?.add(&step)?))
    }),
    set(
        "generate_series",
        "timestamp, timestamp, interval -> timestamp; \
        timestamptz, timestamptz, interval -> timestamptz",
        |args, context| {
            let (step, context) = (args[2].as_interval()?, context.clone());
            series(args, step.span().signum() as i64, move |current| shift(current, step, &context))
        },
    )
    .zoned(),
];

/// None for NULL.
pub(super) fn elements(array: &Value) -> &[Value] {
    if let Value::Array(array) = array { &array.elements } else { &[] }
}

/// The same, for a function that takes only one dimension.
pub(super) fn flat(array: &Value) -> Result<&[Value]> {
    if matches!(array, Value::Array(array) if !array.inner.is_empty()) {
        bail!(ARRAY_SUBSCRIPT_ERROR, "wrong number of array subscripts");
    }
    Ok(elements(array))
}

/// With the lower bound of `original`.
fn rebuilt(original: &Value, elements: Vec<Value>) -> Result<Value> {
    let lower = match original {
        Value::Array(array) if !array.inner.is_empty() => {
            bail!(DATA_EXCEPTION, "argument must be empty or one-dimensional array")
        }
        Value::Array(array) if !array.elements.is_empty() => array.lower,
        _ => 1,
    };
    Array::size_of(&[Dimension { lower, length: elements.len() }])?;
    Value::from(Array::starting_at(lower, elements)).within_limits()
}

fn require_flat(array: &Value, action: &str) -> Result<()> {
    if matches!(array, Value::Array(array) if !array.inner.is_empty()) {
        bail!(FEATURE_NOT_SUPPORTED, "{action} multidimensional arrays is not supported");
    }
    Ok(())
}

/// With no `new` value, the old one is removed.
fn replaced(array: &Value, old: &Value, new: Option<&Value>) -> Result<Value> {
    let Value::Array(array) = array else { return Ok(Value::Null) };
    let (mut copy, new_bytes, mut bytes) = (Vec::new(), new.map_or(0, Value::size_bytes), 0);
    for element in &array.elements {
        if is_same(element, old)? {
            bytes += new_bytes;
            Value::check_size(bytes)?;
            copy.extend(new.cloned());
        } else {
            copy.push(element.clone());
        }
    }
    Value::from(array.with_elements(copy)).within_limits()
}

/// One comparison can take as long as the longer value, as that of `citext` does.
fn is_same(element: &Value, wanted: &Value) -> Result<bool> {
    check_interrupt().map(|()| element == wanted)
}

fn member_of(array: &Value) -> impl Fn(&Value) -> bool {
    let members: rustc_hash::FxHashSet<&Value> = elements(array).iter().collect();
    move |element| !element.is_null() && members.contains(element)
}

/// The dimension that the second argument asks for, counting from 1.
fn dimension(args: &[Value]) -> Result<Option<Dimension>> {
    Ok(args[0].as_array()?.dimensions().get((args[1].as_int()? - 1) as usize).copied())
}

fn positions(args: &[Value]) -> Result<Vec<Value>> {
    let lower = if let Value::Array(array) = &args[0] { array.lower } else { 1 };
    let mut found = Vec::new();
    for (position, element) in (i64::from(lower)..).zip(elements(&args[0])) {
        found.extend(is_same(element, &args[1])?.then(|| position.into()));
    }
    Ok(found)
}

fn fill(args: &[Value], _: &Context) -> Result<Value> {
    if args[1..].iter().any(|it| it.is_null() || elements(it).iter().any(Value::is_null)) {
        bail!(NULL_VALUE_NOT_ALLOWED, "dimension values cannot be null");
    }
    let (lengths, lowers) = (elements(&args[1]), args.get(2).map(elements));
    if args[1..]
        .iter()
        .flat_map(Value::as_array)
        .any(|it| !it.inner.is_empty() || it.elements.len() != lengths.len())
    {
        bail!(ARRAY_SUBSCRIPT_ERROR, "wrong number of array subscripts");
    }
    let dimension = |at: usize| {
        let lower = lowers.map_or(Ok(1), |all| all[at].as_int())? as i32;
        Ok(Dimension { lower, length: lengths[at].as_int()? as usize })
    };
    let dimensions = (0..lengths.len()).map(dimension).collect::<Result<Vec<_>>>()?;
    let length = Array::size_of(&dimensions)?;
    Value::check_size(length.saturating_mul(args[0].size_bytes()))?;
    value(Array::shaped(&dimensions, vec![args[0].clone(); length])?)
}

fn to_string(args: &[Value], context: &Context) -> Result<Value> {
    let (Value::Array(array), Value::Text(separator)) = (&args[0], &args[1]) else {
        return Ok(Value::Null);
    };
    let shown = array
        .elements
        .iter()
        .map(|element| if element.is_null() { args.get(2).unwrap_or(element) } else { element });
    super::string::concat(separator, shown, context)
}

fn check_step(direction: i64) -> Result<()> {
    if direction == 0 {
        bail!(INVALID_PARAMETER_VALUE, "step size cannot equal zero");
    }
    Ok(())
}

fn integers(start: i64, stop: i64, step: i64) -> Result<Rows> {
    check_step(step)?;
    let all = std::iter::successors(Some(start), move |current| current.checked_add(step));
    Ok(Box::new(
        all.take_while(move |current| if step > 0 { *current <= stop } else { *current >= stop })
            .map(value),
    ))
}

/// From the first argument through the second.
fn series(
    args: &[Value],
    direction: i64,
    next: impl Fn(&Value) -> Result<Value> + 'static,
) -> Result<Rows> {
    check_step(direction)?;
    let stop = args[1].clone();
    let all = std::iter::successors(Some(Ok(args[0].clone())), move |current| {
        current.as_ref().ok().map(&next)
    });
    Ok(Box::new(all.take_while(move |current| {
        !current.as_ref().is_ok_and(|current| current.cmp(&stop) as i64 == direction)
    })))
}
