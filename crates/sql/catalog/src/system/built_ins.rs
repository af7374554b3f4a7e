//! The rows of `pg_proc`, `pg_operator` and `pg_cast` for what is built in. Their oids are not PostgreSQL's.

use tidepool_types::{
    Cast, CastContext, Category, Implementation, Volatility, listed_functions, listed_operators,
};

use super::*;

pub(super) const INTERNAL: u32 = 12;
/// All lie where `pg_dump` takes an object for one of the system's.
const FIRST_FUNCTION: u32 = 7000;
const FIRST_OPERATOR: u32 = 5000;
const FIRST_CAST: u32 = 10_000;

pub(super) fn functions(rows: &mut Rows) {
    for (oid, (signature, it)) in (FIRST_FUNCTION..).zip(listed_functions()) {
        row!(rows, oid: oid, proname: it.name, pronamespace: ObjectId::SYSTEM_SCHEMA, proowner: ObjectId::FIRST_ROLE);
        fill!(rows, prolang: INTERNAL, prosrc: it.name, procost: 1.0_f32, proparallel: "s", proisstrict: it.strict);
        fill!(rows, prokind: if matches!(it.implementation, Implementation::Aggregate(_)) { "a" } else { "f" });
        fill!(rows, proretset: matches!(it.implementation, Implementation::Set(_)), provolatile: letter_of(it.volatility));
        fill!(rows, pronargs: it.arguments.len() as i32, pronargdefaults: signature.defaults as i32);
        fill!(rows, prorettype: it.result.oid(), proargtypes: vector(it.arguments.iter().map(Type::oid)));
        fill!(rows, provariadic: it.arguments.last().filter(|_| signature.variadic).map_or(0, Type::oid));
    }
    for (oid, name, result, arguments) in LARGE_OBJECT_FUNCTIONS {
        row!(rows, oid: oid, proname: name, pronamespace: ObjectId::SYSTEM_SCHEMA, proowner: ObjectId::FIRST_ROLE);
        fill!(rows, prolang: INTERNAL, prosrc: name, procost: 1.0_f32, proparallel: "u", proisstrict: true, prokind: "f");
        fill!(rows, provolatile: "v", pronargs: arguments.len() as i32, prorettype: result.oid());
        fill!(rows, proargtypes: vector(arguments.iter().map(Type::oid)));
    }
}

/// Drivers look these up before they call one. If they were not listed, the driver would fail with an error of its own,
/// and the application would not hear what to write instead.
const LARGE_OBJECT_FUNCTIONS: [(u32, &str, Type, &[Type]); 9] = [
    (715, "lo_create", Type::Oid, &[Type::Oid]),
    (952, "lo_open", Type::Int4, &[Type::Oid, Type::Int4]),
    (953, "lo_close", Type::Int4, &[Type::Int4]),
    (954, "loread", Type::Bytea, &[Type::Int4, Type::Int4]),
    (955, "lowrite", Type::Int4, &[Type::Int4, Type::Bytea]),
    (956, "lo_lseek", Type::Int4, &[Type::Int4, Type::Int4, Type::Int4]),
    (957, "lo_creat", Type::Oid, &[Type::Int4]),
    (958, "lo_tell", Type::Int4, &[Type::Int4]),
    (964, "lo_unlink", Type::Int4, &[Type::Oid]),
];

pub(super) fn letter_of(volatility: Volatility) -> &'static str {
    match volatility {
        Volatility::Immutable => "i",
        Volatility::Stable => "s",
        Volatility::Volatile => "v",
    }
}

pub(super) fn operators(_: &Viewer, rows: &mut Rows) {
    for (oid, (_, it)) in (FIRST_OPERATOR..).zip(listed_operators()) {
        let Some((right, left)) = it.arguments.split_last() else { continue };
        row!(rows, oid: oid, oprname: it.name, oprnamespace: ObjectId::SYSTEM_SCHEMA, oprowner: ObjectId::FIRST_ROLE);
        fill!(rows, oprkind: if left.is_empty() { "l" } else { "b" }, oprleft: left.first().map_or(0, Type::oid));
        fill!(rows, oprright: right.oid(), oprresult: it.result.oid());
    }
}

/// As in PostgreSQL, the casts that merely go through text are not listed.
pub(super) fn casts(_: &Viewer, rows: &mut Rows) {
    let is_plain = |it: &Type| {
        it.element().is_none() && *it != Type::Unknown && it.category() != Category::Pseudo
    };
    let types: Vec<Type> = Type::builtins().filter(is_plain).collect();
    let pairs = types.iter().flat_map(|from| types.iter().map(move |to| (from, to)));
    let contexts = [
        (CastContext::Implicit, "i"),
        (CastContext::Assignment, "a"),
        (CastContext::Explicit, "e"),
    ];
    let casts = pairs.filter(|(from, to)| from != to).filter_map(|(from, to)| {
        let found = contexts
            .iter()
            .find_map(|&(context, letter)| Some((Cast::find(from, to, context)?, letter)));
        found.filter(|(_, letter)| *letter == "i" || from.is_string() == to.is_string())
    });
    for (oid, (cast, context)) in (FIRST_CAST..).zip(casts) {
        row!(rows, oid: oid, castsource: cast.from.oid(), casttarget: cast.to.oid(), castcontext: context);
        fill!(rows, castmethod: if cast.is_identity() { "b" } else { "f" });
    }
}
