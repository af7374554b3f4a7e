//! The functions behind operators, such as `int4pl` and `jsonb_exists`.
//!
//! Aggregates are declared with them, and drivers that take `?` for a parameter call them instead.

use crate::Type;

const ARITHMETIC: [(&str, &str); 9] = [
    ("pl", "+"),
    ("mi", "-"),
    ("mul", "*"),
    ("div", "/"),
    ("mod", "%"),
    ("and", "&"),
    ("or", "|"),
    ("add", "+"),
    ("sub", "-"),
];
const COMPARISONS: [(&str, &str); 6] =
    [("eq", "="), ("ne", "<>"), ("lt", "<"), ("le", "<="), ("gt", ">"), ("ge", ">=")];
/// Each name with its operator and the types of its operands.
const OTHERS: [(&str, &str, [&str; 2]); 12] = [
    ("textcat", "||", ["text", "text"]),
    ("byteacat", "||", ["bytea", "bytea"]),
    ("textlike", "~~", ["text", "text"]),
    ("texticlike", "~~*", ["text", "text"]),
    ("textregexeq", "~", ["text", "text"]),
    ("texticregexeq", "~*", ["text", "text"]),
    ("jsonb_concat", "||", ["jsonb", "jsonb"]),
    ("jsonb_contains", "@>", ["jsonb", "jsonb"]),
    ("jsonb_contained", "<@", ["jsonb", "jsonb"]),
    ("jsonb_exists", "?", ["jsonb", "text"]),
    ("jsonb_exists_any", "?|", ["jsonb", "_text"]),
    ("jsonb_exists_all", "?&", ["jsonb", "_text"]),
];

/// The operator that a function of this name implements, and the types of its operands.
pub(crate) fn operator_called(name: &str) -> Option<(&'static str, [Type; 2])> {
    let named = |name: &str| Type::from_name(name).ok()?;
    if let Some((_, symbol, [left, right])) = OTHERS.iter().find(|known| known.0 == name) {
        return Some((symbol, [named(left)?, named(right)?]));
    }
    // The rest are a type's name and a suffix, if PostgreSQL has a function that is spelled so.
    let (of, symbol) = ARITHMETIC.iter().chain(&COMPARISONS).find_map(|(suffix, symbol)| {
        Some((named(name.strip_suffix(suffix)?.trim_end_matches('_'))?, *symbol))
    })?;
    Some((symbol, [of.clone(), of]))
}
