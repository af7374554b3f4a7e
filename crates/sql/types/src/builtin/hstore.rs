//! The functions and operators of the extension `hstore`.

use std::sync::Arc;

use super::array::elements;
use super::{Builtin, missing, rows, scalar, set, value};
use crate::boxed::hstore::{Hstore, Pair};
use crate::{Array, Context, Dimension, RecordType, Result, Type, Value, bail};

const KEY: &str = "hstore, text -> bool";
const KEYS: &str = "hstore, text[] -> bool";
const BOTH: &str = "hstore, hstore -> hstore";

pub(super) const TABLE: &[Builtin] = &[
    scalar("hstore.fetchval ->", "hstore, text -> text", |args, _| {
        value(fetch(&args[0], &args[1])?)
    }),
    scalar("hstore.slice_array ->", "hstore, text[] -> text[]", |args, _| {
        let keys = args[1].as_array()?;
        let elements =
            keys.elements.iter().map(|key| fetch(&args[0], key)).collect::<Result<_>>()?;
        Value::from(keys.with_elements(elements)).within_limits()
    }),
    scalar("hstore.hs_concat ||", BOTH, |args, _| {
        Hstore::value([pairs(&args[1])?, pairs(&args[0])?].concat())
    }),
    scalar("hstore.exist hstore.isexists ?", KEY, |args, _| {
        value(find(&args[0], &args[1])?.is_some())
    }),
    scalar("hstore.defined hstore.isdefined", KEY, |args, _| {
        value(!fetch(&args[0], &args[1])?.is_null())
    }),
    scalar("hstore.exists_any ?|", KEYS, |args, _| value(!listed(args)?.is_empty())),
    scalar("hstore.exists_all ?&", KEYS, |args, _| {
        value(listed(args)?.len() == elements(&args[1]).iter().filter(|key| !key.is_null()).count())
    }),
    scalar("hstore.hs_contains @>", "hstore, hstore -> bool", |args, _| {
        contains(&args[0], &args[1])
    }),
    scalar("hstore.hs_contained <@", "hstore, hstore -> bool", |args, _| {
        contains(&args[1], &args[0])
    }),
    scalar("hstore.delete -", "hstore, text -> hstore", |args, _| {
        without(&args[0], &Hstore::new(find(&args[0], &args[1])?.cloned()))
    }),
    scalar("hstore.delete -", "hstore, text[] -> hstore", |args, _| {
        without(&args[0], &Hstore::new(listed(args)?))
    }),
    scalar("hstore.delete -", BOTH, |args, _| without(&args[0], args[1].as_hstore()?)),
    // For `SET column[key] = value`.
    scalar("hstore.assign", "hstore, text, text -> hstore", |args, _| {
        let old = pairs(&args[0]).unwrap_or_default().iter().cloned();
        Hstore::value([Hstore::pair(&args[1], &args[2])?].into_iter().chain(old))
    })
    .taking_nulls(),
    scalar("hstore.slice", "hstore, text[] -> hstore", |args, _| Hstore::value(listed(args)?)),
    scalar("hstore.hstore hstore.tconvert", "text, text -> hstore", |args, _| match args {
        [Value::Null, _] => Ok(Value::Null),
        _ => Hstore::value([Hstore::pair(&args[0], &args[1])?]),
    })
    .taking_nulls(),
    scalar("hstore.hstore", "text[] -> hstore", |args, _| from_array(args[0].as_array()?)),
    scalar("hstore.hstore", "text[], text[] -> hstore", from_arrays).taking_nulls(),
    scalar("hstore.hstore", "record -> hstore", |args, context| {
        let row = args[0].as_record()?;
        let text = |field: &Value| (!field.is_null()).then(|| field.to_text(context).into());
        Hstore::value(row.of.fields.iter().map(|it| it.0.clone()).zip(row.values.iter().map(text)))
    })
    .stable(),
    scalar("hstore.akeys", "hstore -> text[]", |args, _| Ok(Value::array(column(&args[0], 0)?))),
    scalar("hstore.avals", "hstore -> text[]", |args, _| Ok(Value::array(column(&args[0], 1)?))),
    set("hstore.skeys", "hstore -> text", |args, _| rows(column(&args[0], 0)?)),
    set("hstore.svals", "hstore -> text", |args, _| rows(column(&args[0], 1)?)),
    set("hstore.each", "hstore -> (key text, value text)", |args, _| {
        let of =
            RecordType::anonymous(["key", "value"].map(|name| (name.into(), Type::Text)).into());
        rows(
            pairs(&args[0])?
                .iter()
                .map(|pair| Value::record(of.clone(), values(pair).into()))
                .collect(),
        )
    }),
    scalar("hstore.hstore_to_array %%", "hstore -> text[]", |args, _| {
        Ok(Value::array(pairs(&args[0])?.iter().flat_map(values).collect()))
    }),
    scalar("hstore.hstore_to_matrix %#", "hstore -> text[]", |args, _| {
        let pairs = pairs(&args[0])?;
        let dimensions = [pairs.len(), 2].map(|length| Dimension { lower: 1, length });
        value(Array::shaped(&dimensions, pairs.iter().flat_map(values).collect())?)
    }),
    scalar("hstore.hstore_to_json", "hstore -> json", |args, _| to_json(&args[0], false)),
    scalar("hstore.hstore_to_json_loose", "hstore -> json", |args, _| to_json(&args[0], true)),
    scalar("hstore.hstore_to_jsonb", "hstore -> jsonb", |args, _| {
        args[0].as_hstore()?.to_json(false).into_value()
    }),
    scalar("hstore.hstore_to_jsonb_loose", "hstore -> jsonb", |args, _| {
        args[0].as_hstore()?.to_json(true).into_value()
    }),
    scalar("=", "hstore, hstore -> bool", |args, _| value(args[0] == args[1])),
    scalar("<>", "hstore, hstore -> bool", |args, _| value(args[0] != args[1])),
    missing("#=", "anyelement, hstore -> anyelement"),
];

fn pairs(hstore: &Value) -> Result<&[Pair]> {
    Ok(&hstore.as_hstore()?.0)
}

fn values((key, value): &Pair) -> [Value; 2] {
    [key.clone().into(), value.clone().into()]
}

fn column(hstore: &Value, side: usize) -> Result<Vec<Value>> {
    Ok(pairs(hstore)?.iter().map(|pair| values(pair)[side].clone()).collect())
}

fn find<'a>(hstore: &'a Value, key: &Value) -> Result<Option<&'a Pair>> {
    let hstore = hstore.as_hstore()?;
    Ok(key.as_str().ok().and_then(|key| hstore.get(key)))
}

fn fetch(hstore: &Value, key: &Value) -> Result<Value> {
    value(find(hstore, key)?.and_then(|pair| pair.1.clone()))
}

/// The pair of the first argument for each key in the second that it has.
fn listed(args: &[Value]) -> Result<Vec<Pair>> {
    elements(&args[1])
        .iter()
        .filter_map(|key| find(&args[0], key).map(|it| it.cloned()).transpose())
        .collect()
}

fn contains(outer: &Value, inner: &Value) -> Result<Value> {
    let outer = outer.as_hstore()?;
    value(pairs(inner)?.iter().all(|pair| outer.get(&pair.0) == Some(pair)))
}

fn without(hstore: &Value, unwanted: &Hstore) -> Result<Value> {
    Hstore::value(pairs(hstore)?.iter().filter(|pair| unwanted.get(&pair.0) != Some(pair)).cloned())
}

/// Keys and values in turn.
pub(crate) fn from_array(array: &Array) -> Result<Value> {
    match &array.inner[..] {
        [] if array.elements.len().is_multiple_of(2) => {}
        [] => bail!(ARRAY_SUBSCRIPT_ERROR, "array must have even number of elements"),
        [Dimension { length: 2, .. }] => {}
        _ => bail!(ARRAY_SUBSCRIPT_ERROR, "array must have two columns"),
    }
    let pairs = array.elements.chunks(2).map(|pair| Hstore::pair(&pair[0], &pair[1]));
    Hstore::value(pairs.collect::<Result<Vec<_>>>()?)
}

fn from_arrays(args: &[Value], _: &Context) -> Result<Value> {
    let Value::Array(keys) = &args[0] else { return Ok(Value::Null) };
    if !keys.inner.is_empty()
        || args[1].as_array().is_ok_and(|it| it.dimensions() != keys.dimensions())
    {
        bail!(ARRAY_SUBSCRIPT_ERROR, "arrays must have same bounds");
    }
    let values = elements(&args[1]).iter().chain(std::iter::repeat(&Value::Null));
    let pairs = keys.elements.iter().zip(values).map(|(key, value)| Hstore::pair(key, value));
    Hstore::value(pairs.collect::<Result<Vec<_>>>()?)
}

pub(crate) fn to_json(hstore: &Value, is_loose: bool) -> Result<Value> {
    Ok(Value::Json(Arc::from(hstore.as_hstore()?.to_json(is_loose).to_string())))
}
