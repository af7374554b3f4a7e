//! The tables of built-in functions, operators and aggregates, one file for each subject.
//!
//! An entry gives a name, its signatures as PostgreSQL declares them, and a body. Declaring the
//! same overloads matters even where one would do, because which are present decides how a call
//! with mixed or unknown types resolves.

mod aggregate;
mod array;
pub(crate) mod bits;
mod bytes;
mod citext;
pub(crate) mod collation;
mod comparison;
mod datetime;
mod extension;
pub(crate) mod hash;
pub(crate) mod hstore;
mod integer;
mod json;
mod json_path;
mod jsonb;
pub(crate) mod ltree;
mod math;
mod money;
mod network;
mod operator_names;
mod other;
mod pattern;
pub(crate) mod range;
mod search;
mod send;
mod shape;
mod spelling;
mod string;
mod subscript;
mod system;
#[cfg(test)]
mod tests;
mod transaction;
mod trigram;
mod uuid;
mod zoned_time;

use std::sync::LazyLock;

use rustc_hash::FxHashMap;

pub(crate) use self::extension::EXTENSIONS;
pub(crate) use self::operator_names::operator_called;
use crate::{
    Accumulator, Comparison, Function, Implementation, Match, Result, Rows, ScalarFn, SetFn,
    Signature, SqlError, Type, Value, Volatility,
};

const TABLES: &[&[Builtin]] = &[
    aggregate::TABLE,
    array::TABLE,
    bytes::TABLE,
    comparison::TABLE,
    datetime::TABLE,
    extension::TABLE,
    hash::TABLE,
    integer::TABLE,
    json::TABLE,
    json_path::TABLE,
    jsonb::TABLE,
    math::TABLE,
    network::TABLE,
    zoned_time::TABLE,
    other::TABLE,
    system::TABLE,
    pattern::TABLE,
    send::TABLE,
    collation::TABLE,
    string::TABLE,
    bits::TABLE,
    citext::TABLE,
    hstore::TABLE,
    ltree::TABLE,
    money::TABLE,
    range::TABLE,
    search::TABLE,
    shape::TABLE,
    spelling::TABLE,
    subscript::TABLE,
    transaction::TABLE,
    trigram::TABLE,
    uuid::TABLE,
];

pub(crate) struct Builtin {
    /// With any synonyms, separated by spaces.
    names: &'static str,
    /// For [`Signature::declare`], separated by semicolons.
    signatures: &'static str,
    /// `None` for an overload that only PostgreSQL has.
    implementation: Option<Implementation>,
    volatility: Volatility,
    strict: bool,
    /// It reads the time zone, and so is only stable, when it is given a `timestamptz`.
    zoned: bool,
    comparison: Option<Comparison>,
}

pub(crate) struct Overload {
    name: &'static str,
    pub signature: Signature,
    builtin: &'static Builtin,
    pub extension: Option<&'static str>,
}

static OVERLOADS: LazyLock<FxHashMap<&str, Vec<Overload>>> = LazyLock::new(|| {
    let mut overloads = FxHashMap::<_, Vec<_>>::default();
    for builtin in TABLES.iter().copied().flatten() {
        for name in builtin.names.split(' ') {
            let signatures = builtin.signatures.split(';').map(Signature::declare);
            overloads.entry(name).or_default().extend(signatures.map(|signature| Overload {
                name,
                extension:
                    signature.parameters.iter().find_map(|it| it.declared_type().extension()),
                signature,
                builtin,
            }));
        }
    }
    overloads
});

pub(crate) fn overloads(name: &str) -> Option<&'static [Overload]> {
    OVERLOADS.get(name).map(Vec::as_slice)
}

/// The overloads that a call may mean. One that takes an extension's type counts only if it is given
/// that type, or is called by way of the extension, since the extension may not have been created.
pub(crate) fn candidates(name: &str, arguments: &[Type]) -> Vec<&'static Overload> {
    let is_given = |extension| {
        name.contains('.') || arguments.iter().any(|it| it.extension() == Some(extension))
    };
    overloads(name)
        .unwrap_or_default()
        .iter()
        .filter(|it| it.extension.is_none_or(is_given))
        .collect()
}

/// Each overload that is implemented of each function in `pg_catalog`, in order of name.
pub fn listed_functions() -> Vec<(&'static Signature, Function)> {
    listed(|name| name.chars().all(|it| it.is_ascii_alphanumeric() || it == '_'))
}

/// The same for operators.
pub fn listed_operators() -> Vec<(&'static Signature, Function)> {
    listed(|name| name.chars().all(|it| "+-*/<>=~!@#%^&|`?".contains(it)))
}

fn listed(is_listed: impl Fn(&str) -> bool) -> Vec<(&'static Signature, Function)> {
    let mut all: Vec<_> = OVERLOADS
        .values()
        .flatten()
        .filter(|it| is_listed(it.name) && it.extension.is_none())
        .collect();
    all.sort_by_key(|overload| overload.name);
    let bound = all.into_iter().filter_map(|overload| {
        let Builtin { implementation, volatility, strict, comparison, .. } = *overload.builtin;
        let Signature { parameters, result, .. } = &overload.signature;
        let arguments = parameters.iter().map(crate::Parameter::declared_type).collect();
        let (name, result) = (overload.name, result.declared_type());
        let function = Function {
            name,
            arguments,
            result,
            implementation: implementation?,
            volatility,
            strict,
            comparison,
        };
        Some((&overload.signature, function))
    });
    bound.collect()
}

/// Those of version 15, and after an empty line those that later ones added.
const POSTGRES_NAMES: &str = include_str!("postgres_names.txt");

/// Whether PostgreSQL has a function or operator of this name.
pub(crate) fn is_missing(name: &str) -> bool {
    POSTGRES_NAMES.split_ascii_whitespace().any(|known| known == name)
}

pub(crate) fn is_newer(name: &str) -> bool {
    let newer = POSTGRES_NAMES.rsplit("\n\n").next().unwrap_or_default();
    newer.split_ascii_whitespace().any(|known| known == name)
}

impl Overload {
    pub fn bind(&self, Match { mut arguments, result, .. }: Match) -> Result<Function> {
        let Builtin { implementation, mut volatility, strict, zoned, comparison, .. } =
            *self.builtin;
        // An oid is a string in JSON, but our value of one cannot be told from an integer.
        let is_oid = |of: &Type| matches!(of.element().unwrap_or(of), Type::Oid | Type::Xid);
        let loses_oid = matches!(result, Type::Json | Type::Jsonb) && arguments.iter().any(is_oid);
        let Some(implementation) = implementation.filter(|_| !loses_oid) else {
            let types: Vec<String> = arguments.iter().map(Type::to_string).collect();
            return Err(SqlError::unsupported(format_args!("{}({})", self.name, types.join(", "))));
        };
        if comparison.is_some() {
            comparison::prepare(&mut arguments)?;
        }
        if zoned && arguments.contains(&Type::TIMESTAMPTZ) {
            volatility = Volatility::Stable;
        }
        let name = self.name;
        let mut function =
            Function { name, arguments, result, implementation, volatility, strict, comparison };
        function.volatility = function.inner_cast().map_or(volatility, |cast| cast.volatility());
        Ok(function)
    }
}

/// Immutable and strict, unless it says otherwise.
const fn scalar(names: &'static str, signatures: &'static str, body: ScalarFn) -> Builtin {
    Builtin { implementation: Some(Implementation::Scalar(body)), ..missing(names, signatures) }
}

const fn set(names: &'static str, signatures: &'static str, body: SetFn) -> Builtin {
    Builtin { implementation: Some(Implementation::Set(body)), ..missing(names, signatures) }
}

const fn aggregate(
    names: &'static str,
    signatures: &'static str,
    start: fn() -> Accumulator,
) -> Builtin {
    Builtin { implementation: Some(Implementation::Aggregate(start)), ..missing(names, signatures) }
        .taking_nulls()
}

const fn missing(names: &'static str, signatures: &'static str) -> Builtin {
    Builtin {
        names,
        signatures,
        implementation: None,
        volatility: Volatility::Immutable,
        strict: true,
        zoned: false,
        comparison: None,
    }
}

impl Builtin {
    const fn stable(self) -> Builtin {
        Builtin { volatility: Volatility::Stable, ..self }
    }

    const fn zoned(self) -> Builtin {
        Builtin { zoned: true, ..self }
    }

    const fn volatile(self) -> Builtin {
        Builtin { volatility: Volatility::Volatile, ..self }
    }

    const fn taking_nulls(self) -> Builtin {
        Builtin { strict: false, ..self }
    }
}

#[inline]
fn value(result: impl Into<Value>) -> Result<Value> {
    Ok(result.into())
}

fn rows(values: Vec<Value>) -> Result<Rows> {
    Ok(Box::new(values.into_iter().map(Ok)))
}
