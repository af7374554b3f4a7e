//! Indexes whose entries an earlier release may have computed otherwise.
//!
//! Two kinds of expression have changed their answers: a regular expression under COLLATE "C", and the
//! order of `jsonb` under ICU. An old index that has one is *doubtful*. No query reads it, and it vouches
//! for no constraint, until it is rebuilt.

use std::collections::BTreeSet;

use tidepool_catalog::{Catalog, Collation, Function, Object};
use tidepool_types::{IN_ASCII, Type, Value};

use crate::expr::{Deferred, Expr, Operation};

pub(super) fn has_changed(catalog: &Catalog, expr: &Expr) -> bool {
    expr.any(&mut |part| match part {
        Expr::Constant(Value::Array(patterns)) => patterns.elements.iter().any(is_in_ascii),
        Expr::Constant(pattern) => is_in_ascii(pattern),
        Expr::Apply(Operation::Function(function), _) => {
            function.name == "tidepool_patterns_in_ascii"
                || function.name.ends_with("sort_key") && function.result == Type::Jsonb
        }
        Expr::Apply(Operation::Deferred(Deferred::Function(function)), _) => {
            may_have_changed(catalog, function)
        }
        _ => false,
    })
}

fn is_in_ascii(pattern: &Value) -> bool {
    pattern.as_str().is_ok_and(|it| it.starts_with(IN_ASCII))
}

/// A body is bound only when it runs, so this goes by its words, and by those of all that it may call.
fn may_have_changed(catalog: &Catalog, function: &Function) -> bool {
    let (mut text, mut seen) = (function.definition.to_lowercase(), BTreeSet::from([function.id]));
    while let Some(callee) = catalog.objects().find_map(|object| match object {
        Object::Function(it) if text.contains(&it.name.to_lowercase()) && seen.insert(it.id) => {
            Some(it)
        }
        _ => None,
    }) {
        text += &callee.definition.to_lowercase();
    }
    let (default, has) = (catalog.default_collation(), |word: &str| text.contains(word));
    let is_plain = |it: Collation| it == Collation::DEFAULT || catalog.locale_of(it).is_some();
    let may_be_c = has("collate") || !is_plain(function.collation.unwrap_or(default));
    may_be_c && ["~", "regexp_", "substring", "similar"].into_iter().any(has)
        || catalog.locale_of(default).is_some() && has("jsonb")
}
