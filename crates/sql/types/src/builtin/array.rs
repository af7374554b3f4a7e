//! Functions and operators on arrays, and the series that `generate_series` makes.

use std::sync::Arc;

use super::datetime::shift;
use super::{Builtin, missing, scalar, set, value};
use crate::{Array, Context, Numeric, Result, Rows, Value, bail};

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
        |args, _| rebuilt(&args[1], [&args[..1], elements(&args[1])].concat()),
    )
    .taking_nulls(),
    scalar(
        "array_cat ||",
        "anycompatiblearray, anycompatiblearray -> anycompatiblearray",
        |args, _| match args {
            [only, Value::Null] => Ok(only.clone()),
            _ if elements(&args[0]).is_empty() => Ok(args[1].clone()),
            _ => rebuilt(&args[0], [elements(&args[0]), elements(&args[1])].concat()),
        },
    )
    .taking_nulls(),
    scalar("@>", TESTS, |args, _| value(elements(&args[1]).iter().all(member_of(&args[0])))),
    scalar("<@", TESTS, |args, _| value(elements(&args[0]).iter().all(member_of(&args[1])))),
    scalar("&&", TESTS, |args, _| value(elements(&args[0]).iter().any(member_of(&args[1])))),
    scalar("cardinality", "anyarray -> int4", |args, _| value(elements(&args[0]).len() as i64)),
    scalar("array_length", BOUND, |args, _| {
        value(dimension(args)?.map(|array| array.elements.len() as i64))
    }),
    scalar("array_lower", BOUND, |args, _| value(dimension(args)?.map(|array| array.lower))),
    scalar("array_upper", BOUND, |args, _| value(dimension(args)?.map(Array::upper))),
    scalar("array_ndims", "anyarray -> int4", |args, _| value(dimension(args)?.map(|_| 1))),
    scalar("array_dims", "anyarray -> text", |args, _| {
        value(dimension(args)?.map(|array| format!("[{}:{}]", array.lower, array.upper())))
    }),
    scalar("array_position", "anycompatiblearray, anycompatible, int4? -> int4", |args, _| {
        match args.get(2) {
            Some(Value::Null)
                if elements(&args[0])
                    .iter()
                    .any(|element| element.is_null() || !args[1].is_null()) =>
            {
                bail!(NULL_VALUE_NOT_ALLOWED, "initial position must not be null")
            }
            from => {
                value(positions(args).find(|position| from.is_none_or(|from| position >= from)))
            }
        }
    })
    .taking_nulls(),
    scalar("array_positions", "anycompatiblearray, anycompatible -> int4[]", |args, _| {
        value((!args[0].is_null()).then(|| Value::array(positions(args).collect())))
    })
    .taking_nulls(),
    scalar("array_remove", APPEND, |args, _| {
        changed(&args[0], |kept| kept.retain(|element| *element != args[1]))
    })
    .taking_nulls(),
    scalar(
        "array_replace",
        "anycompatiblearray, anycompatible, anycompatible -> anycompatiblearray",
        |args, _| {
            changed(&args[0], |all| {
                all.iter_mut()
                    .filter(|element| **element == args[1])
                    .for_each(|element| *element = args[2].clone())
            })
        },
    )
    .taking_nulls(),
    scalar("trim_array", "anyarray, int4 -> anyarray", |args, _| {
        let all = elements(&args[0]);
        match usize::try_from(args[1].as_int()?).ok().and_then(|count| all.len().checked_sub(count))
        {
            Some(kept) => Ok(Value::array(all[..kept].to_vec())),
            None => bail!(
                ARRAY_SUBSCRIPT_ERROR,
                "number of elements to trim must be between 0 and {}",
                all.len()
            ),
        }
    }),
    scalar("array_fill", "anyelement, int4[] -> anyarray", fill).taking_nulls(),
    missing("array_fill", "anyelement, int4[], int4[] -> anyarray"),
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

/// With the lower bound of `original`.
fn rebuilt(original: &Value, elements: Vec<Value>) -> Result<Value> {
    Value::check_size(elements.iter().map(Value::size_bytes).sum())?;
    let lower = if let Value::Array(array) = original { array.sort_key().1 } else { 1 };
    Ok(Value::Array(Arc::new(Array { elements, lower, is_vector: false })))
}

fn changed(array: &Value, change: impl FnOnce(&mut Vec<Value>)) -> Result<Value> {
    if array.is_null() {
        return Ok(Value::Null);
    }
    let mut copy = elements(array).to_vec();
    change(&mut copy);
    rebuilt(array, copy)
}

fn member_of(array: &Value) -> impl Fn(&Value) -> bool {
    let members: rustc_hash::FxHashSet<&Value> = elements(array).iter().collect();
    move |element| !element.is_null() && members.contains(element)
}

/// The array, if it has the dimension that the second argument asks for. An empty one has none.
fn dimension(args: &[Value]) -> Result<Option<&Array>> {
    let array = args[0].as_array()?;
    Ok((args.get(1).map_or(Ok(1), Value::as_int)? == 1 && !array.elements.is_empty())
        .then_some(array))
}

fn positions(args: &[Value]) -> impl Iterator<Item = Value> {
    let lower = if let Value::Array(array) = &args[0] { array.lower } else { 1 };
    let numbered = (i64::from(lower)..).zip(elements(&args[0]));
    numbered.filter(|(_, element)| **element == args[1]).map(|(position, _)| position.into())
}

fn fill(args: &[Value], _: &Context) -> Result<Value> {
    let length = match elements(&args[1]) {
        [] if !args[1].is_null() => 0,
        [] | [Value::Null] => bail!(NULL_VALUE_NOT_ALLOWED, "dimension values cannot be null"),
        [length] => length.as_int()? as usize,
        _ => return Err(Array::multidimensional()),
    };
    Value::check_size(length.saturating_mul(args[0].size_bytes()))?;
    Ok(Value::array(vec![args[0].clone(); length]))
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
