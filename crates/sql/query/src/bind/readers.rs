//! Whether a function that is declared IMMUTABLE may read tables all the same, and so needs its statement's snapshot.
//!
//! A body is bound only when it runs, so this goes by its words, and by those of all that it may call. In doubt it reads.

use std::collections::BTreeSet;

use pg_query::protobuf::Token;
use tidepool_catalog::{Catalog, Function, MAX_NAME_BYTES, ObjectId};

use crate::parse::bounded_tokens;

pub(super) fn may_read(catalog: &Catalog, function: &Function) -> bool {
    // Any assignment may check a domain.
    let checks = catalog.domains().flat_map(|domain| &domain.checks);
    let mut waiting = Vec::from_iter(checks.flat_map(|it| &it.expression.uses).copied());
    waiting.push(function.id);
    let mut seen = BTreeSet::new();
    while let Some(id) = waiting.pop() {
        let Some(function) = catalog.function(id).filter(|_| seen.insert(id)) else { continue };
        let Some(callees) = callees_in(catalog, &function.body) else { return true };
        waiting.extend(callees.into_iter().chain(function.uses()));
    }
    false
}

/// `None` if the body itself may read.
fn callees_in(catalog: &Catalog, body: &str) -> Option<Vec<ObjectId>> {
    use Token::{
        Ascii40, Ascii41, CComment, Distinct, Execute, Extract, From, Nul, Overlay, SqlComment,
        Substring, Table, Trim, Uident,
    };
    let (mut names, mut enclosing, mut last) = (BTreeSet::new(), Vec::new(), (Nul, ""));
    for token in bounded_tokens(body).ok()? {
        match token.token() {
            SqlComment | CComment => continue,
            From if last.0 == Distinct => {}
            From if matches!(enclosing.last(), Some(Extract | Overlay | Substring | Trim)) => {}
            From | Table | Execute | Uident => return None,
            Ascii40 => {
                enclosing.push(last.0);
                names.insert(match last.1.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
                    Some(quoted) => quoted.replace("\"\"", "\""),
                    None => last.1.to_ascii_lowercase(),
                });
            }
            Ascii41 => _ = enclosing.pop(),
            _ => {}
        }
        last = (token.token(), &body[token.start as usize..token.end as usize]);
    }
    let mut callees = Vec::new();
    for name in names {
        if name.len() > MAX_NAME_BYTES || name.ends_with("_current_snapshot") {
            return None;
        }
        let named = catalog.schemas().flat_map(|schema| catalog.functions_in(schema.id, &name));
        callees.extend(named.map(|function| function.id));
    }
    Some(callees)
}
