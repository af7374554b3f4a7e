//! What the binder calls for subscripts and constructors that go beyond one element or dimension,
//! and for an array that is passed as VARIADIC.
//!
//! A slice has two arguments for each dimension. One that was left out is [`OPEN`].

use super::{Builtin, scalar, value};
use crate::array::Slice;
use crate::{Array, Dimension, Json, Result, Value, bail};

/// No `integer` has this value.
const OPEN: i64 = i64::MAX;

pub(super) const TABLE: &[Builtin] = &[
    scalar("array.stack", "anyarray... -> anyarray", |args, _| Array::stacked(args)).taking_nulls(),
    scalar("array.gather", "anyarray -> anyarray", |args, _| {
        Array::gathered(&args[0].as_array()?.elements)
    }),
    scalar("array.element", "anyarray, int8... -> anyelement", |args, _| {
        let array = args[0].as_array()?;
        value(array.place_of(&integers(&args[1..])?).map(|at| array.elements[at].clone()))
    }),
    scalar("array.slice", "anyarray, int8... -> anyarray", |args, _| {
        args[0].as_array()?.slice(&slices(&args[1..])?)
    }),
    scalar("array.set_element", "anyarray, anyelement, int8... -> anyarray", |args, _| {
        let block =
            integers(&args[2..])?.into_iter().map(|at| Dimension { lower: at as i32, length: 1 });
        changed(&args[0], |array| array.set_block(&Vec::from_iter(block), vec![args[1].clone()]))
    })
    .taking_nulls(),
    scalar("array.set_slice", "anyarray, anyarray, int8... -> anyarray", |args, _| {
        let slices = slices(&args[2..])?;
        changed(&args[0], |array| {
            args[1].as_array().map_or(Ok(()), |source| array.set_slice(&slices, source))
        })
    })
    .taking_nulls(),
    // `name(first, VARIADIC rest)`, given the name. The binder knows what type it really gives.
    scalar("variadic.call", "text, any... -> text", |args, context| {
        let [name, first @ .., rest] = args else { return Ok(Value::Null) };
        let all = [first, super::array::elements(rest)].concat();
        let found = super::overloads(name.as_str()?)
            .unwrap_or_default()
            .iter()
            .find(|it| it.signature.variadic);
        match found.map(|it| (it.builtin.implementation, it.builtin.strict)) {
            _ if rest.is_null() && name.as_str()? != "format" => Ok(Value::Null),
            Some((_, true)) if all.iter().any(Value::is_null) => Ok(Value::Null),
            Some((Some(crate::Implementation::Scalar(body)), _)) => body(&all, context),
            _ => Err(name.is_not("a variadic function")),
        }
    })
    .taking_nulls()
    .stable(),
    // The document, the new value, and the path. A step that was written as a number makes arrays.
    scalar("jsonb.assign", "jsonb, jsonb, any... -> jsonb", |args, _| {
        if args[2..].iter().any(Value::is_null) {
            bail!(NULL_VALUE_NOT_ALLOWED, "jsonb subscript in assignment must not be null");
        }
        let mut document = match (&args[0], &args[2]) {
            (Value::Null, Value::Int(_)) => Json::Array(Vec::new()),
            (Value::Null, _) => Json::Object(Vec::new()),
            (document, _) => document.as_jsonb()?.clone(),
        };
        assign(&mut document, &args[2..], args[1].as_jsonb().map_or(Json::Null, Json::clone))?;
        document.into_value()
    })
    .taking_nulls(),
];

fn integers(subscripts: &[Value]) -> Result<Vec<i64>> {
    if subscripts.iter().any(Value::is_null) {
        bail!(NULL_VALUE_NOT_ALLOWED, "array subscript in assignment must not be null");
    }
    subscripts.iter().map(Value::as_int).collect()
}

fn slices(bounds: &[Value]) -> Result<Vec<Slice>> {
    let given = |bound: i64| (bound != OPEN).then_some(bound);
    Ok(integers(bounds)?.as_chunks().0.iter().map(|&[from, to]| (given(from), given(to))).collect())
}

fn changed(array: &Value, change: impl FnOnce(&mut Array) -> Result<()>) -> Result<Value> {
    let mut array = array.as_array().map_or(Array::starting_at(1, Vec::new()), Array::clone);
    change(&mut array)?;
    Value::from(array).within_limits()
}

/// Makes whatever the path leads through and is not there yet.
fn assign(place: &mut Json, path: &[Value], new: Json) -> Result<()> {
    let [step, rest @ ..] = path else {
        *place = new;
        return Ok(());
    };
    let text = |step: &Value| step.to_text(&Default::default());
    let fresh = || match rest.first().map(|next| text(next).parse::<i32>()) {
        Some(Ok(_)) => Json::Array(Vec::new()),
        _ => Json::Object(Vec::new()),
    };
    let key = text(step);
    let next = match place {
        Json::Object(members) => {
            let found = members.binary_search_by(|it| (it.0.len(), &*it.0).cmp(&(key.len(), &key)));
            let at = found.unwrap_or_else(|at| {
                members.insert(at, (key.into(), fresh()));
                at
            });
            &mut members[at].1
        }
        Json::Array(elements) => {
            let Ok(index) = key.parse::<i32>() else {
                bail!(INVALID_TEXT_REPRESENTATION, "path element is not an integer: \"{key}\"");
            };
            let from_start = i64::from(index) + if index < 0 { elements.len() as i64 } else { 0 };
            let Ok(at) = usize::try_from(from_start) else {
                bail!(INVALID_PARAMETER_VALUE, "path element is out of range: {index}");
            };
            if at >= elements.len() {
                Array::check_length(at)?;
                elements.resize(at, Json::Null);
                elements.push(fresh());
            }
            &mut elements[at]
        }
        _ => bail!(INVALID_PARAMETER_VALUE, "cannot replace existing key"),
    };
    assign(next, rest, new)
}
