//! The rows of `pg_proc` and `pg_cast` for what is built in. Their oids are not PostgreSQL's.

use tidepool_types::{Cast, CastContext, Category, Implementation, Volatility, listed_functions};

use super::*;

pub(super) const INTERNAL: u32 = 12;
/// Both lie where `pg_dump` takes an object for one of the system's.
const FIRST_FUNCTION: u32 = 7000;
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
}

pub(super) fn letter_of(volatility: Volatility) -> &'static str {
    match volatility {
        Volatility::Immutable => "i",
        Volatility::Stable => "s",
        Volatility::Volatile => "v",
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
