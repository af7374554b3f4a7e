//! Which statements may hold a password, so that their literals and parameters stay out of the log.

use std::collections::BTreeSet;

use tidepool_catalog::{Catalog, MAX_NAME_BYTES};
use tidepool_query::Plan;
use tidepool_query::ast::Token::{CComment, SqlComment};

/// Whether it has the word, or a URL with one. A comment does not count, or it could hide any statement's literals.
pub(super) fn mentions_password(text: &str) -> bool {
    has_mention(text)
        && tidepool_query::scan_tokens(text).ok().is_none_or(|tokens| {
            let words = tokens.iter().filter(|it| !matches!(it.token(), SqlComment | CComment));
            words.filter_map(|it| text.get(it.start as usize..it.end as usize)).any(has_mention)
        })
}

/// Whether it calls a function that mentions one.
pub(super) fn calls_with_password(catalog: &Catalog, plan: &Plan) -> bool {
    let mut functions = plan.dependencies().iter().filter_map(|&id| catalog.function(id));
    functions.any(|it| mentions_password(&it.definition))
}

/// The same, by name, for a statement that is logged before its calls are bound. A block's are in a string.
pub(super) fn may_call_with_password(catalog: &Catalog, text: &str) -> bool {
    let written: BTreeSet<_> = words(text).collect();
    // With escapes, any name can be spelled in endless ways.
    let has_escape = text.contains('\\') || ["u&", "U&"].iter().any(|it| text.contains(it));
    let is_written = |name: &str| {
        let may_be_cut = name.len() + char::MAX.len_utf8() > MAX_NAME_BYTES;
        words(name).all(|word| {
            let next = written.range::<String, _>(&word..).next();
            next.is_some_and(|it| *it == word || may_be_cut && it.starts_with(&word))
        })
    };
    let mut named = catalog.functions().filter(|it| has_escape || is_written(&it.name));
    text.contains('(') && named.any(|it| mentions_password(&it.definition))
}

fn words(text: &str) -> impl Iterator<Item = String> {
    let parts = text.split(|it: char| !it.is_alphanumeric() && it != '_');
    parts.filter(|it| !it.is_empty()).map(str::to_ascii_lowercase)
}

fn has_mention(text: &str) -> bool {
    const WORD: &[u8] = b"password";
    let has_credentials = |rest: &str| {
        let authority = rest.split('/').next().unwrap_or_default();
        authority.rsplit_once('@').is_some_and(|(user, _)| user.contains(':'))
    };
    text.as_bytes().windows(WORD.len()).any(|it| it.eq_ignore_ascii_case(WORD))
        || tidepool_logins::mentions_bind_password(text).is_some()
        || text.split("://").skip(1).any(has_credentials)
}
