//! Shows the moments in a definition in the session's time zone, as PostgreSQL does. They are kept in UTC.

use pg_query::protobuf::Token;
use tidepool_catalog::{ObjectId, VirtualTable};
use tidepool_types::{Context, TimeZone, Type, Value, quote_literal};

/// As the printer of definitions writes them after a literal.
const TYPES: [&str; 3] = ["timestamp with time zone", "tstzrange", "tstzmultirange"];
const COLUMNS: [&str; 4] =
    ["column_default", "domain_default", "generation_expression", "check_clause"];

/// `None` if it has none to change.
pub fn with_local_moments(printed: &str, zone: &TimeZone) -> Option<String> {
    if zone.is_utc() || !printed.contains("+00") {
        return None;
    }
    let (local, utc) =
        (Context { time_zone: zone.clone(), ..Context::default() }, Context::default());
    let in_zone = |literal: &str, after: &str| {
        let cast = after.strip_prefix("::")?;
        let name = TYPES.into_iter().find(|it| cast.starts_with(it))?;
        let of = Type::from_sql(name)?;
        let of = if cast[name.len()..].starts_with('[') { of.array() } else { of };
        let value = Value::parse(literal.get(1..literal.len() - 1)?, &of, &utc).ok()?;
        // Any other spelling is the user's.
        (quote_literal(&value.to_text(&utc)) == literal)
            .then(|| quote_literal(&value.to_text(&local)))
    };
    let mut shown = printed.to_owned();
    for token in
        crate::scan_tokens(printed).ok()?.iter().rev().filter(|it| it.token() == Token::Sconst)
    {
        let span = token.start as usize..token.end as usize;
        if let Some(literal) = in_zone(&printed[span.clone()], &printed[span.end..]) {
            shown.replace_range(span, &literal);
        }
    }
    Some(shown)
}

/// The same for the views that show definitions without calling a function.
pub(crate) fn show_local_moments(table: &VirtualTable, rows: &mut [Vec<Value>], zone: &TimeZone) {
    if table.schema != ObjectId::INFORMATION_SCHEMA {
        return;
    }
    for (at, _) in table.columns.iter().enumerate().filter(|it| COLUMNS.contains(&&*it.1.name)) {
        for row in &mut *rows {
            if let Some(shown) = row[at].as_str().ok().and_then(|it| with_local_moments(it, zone)) {
                row[at] = shown.into();
            }
        }
    }
}
