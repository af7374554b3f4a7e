//! The functions and views that do something else on PostgreSQL. No one can tell which is the laxer, so any difference counts.

use std::collections::BTreeMap;

use postgres::{Client, Row};

use super::reprint::{PATH_OF_EXTENSIONS, Twin};
use super::rights::Right;
use crate::Error;

/// Each one's name, what must be equal as it stands, and a definition that each side prints its own way.
/// For a function with such a one, also its head, since the body may use its name, and whether it is a procedure. Last is its oid.
const BODIES: &str = r#"
    WITH schemas AS (SELECT * FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'tidepool_fence'))
    SELECT p.oid::regprocedure::text,
           concat_ws(' ', proisstrict, (SELECT string_agg(translate(lower(it), '" ', ''), ' ' ORDER BY lower(it) COLLATE "C") FROM unnest(proconfig) it),
                     CASE WHEN SQL_BODY IS NULL THEN prosrc END),
           SQL_BODY,
           quote_ident(proname) || '(' || pg_get_function_arguments(p.oid) || ') ' || coalesce('RETURNS ' || pg_get_function_result(p.oid), ''), prokind = 'p', p.oid
    FROM pg_proc p JOIN schemas n ON n.oid = pronamespace
    WHERE prokind IN ('f', 'p') AND p.oid NOT IN (SELECT objid FROM pg_depend WHERE deptype IN ('e', 'i') AND classid = 'pg_proc'::regclass)
    UNION ALL
    SELECT nspname || '.' || relname, '', pg_get_viewdef(c.oid), NULL, false, c.oid FROM pg_class c JOIN schemas n ON n.oid = relnamespace
    WHERE relkind IN ('v', 'm') AND c.oid NOT IN (SELECT objid FROM pg_depend WHERE deptype = 'e' AND classid = 'pg_class'::regclass)"#;

pub(super) fn that_differ(
    postgres: &mut Client,
    tidepool: &mut Client,
) -> Result<Vec<Right>, Error> {
    let (ours, mut rights) = (read(tidepool)?, Vec::new());
    for (name, old) in read(postgres)? {
        let Some(new) = ours.get(&name) else { continue };
        let are_alike = old.get::<_, &str>(1) == new.get::<_, &str>(1)
            && match (old.get(2), new.get(2)) {
                (Some(old_text), Some(new_text)) => {
                    let twin = twin(&old);
                    twin.are_alike(postgres, old_text, new_text)?
                        || twin.are_alike(postgres, old_text, &with_extensions(tidepool, new)?)?
                }
                (old_text, new_text) => old_text == new_text,
            };
        if !are_alike {
            rights.push(("PUBLIC".to_owned(), format!("another body of {name}")));
        }
    }
    Ok(rights)
}

fn read(client: &mut Client) -> Result<BTreeMap<String, Row>, Error> {
    // They came with PostgreSQL 14.
    let has_them = "SELECT current_setting('server_version_num')::int >= 140000";
    let body = match client.query_one(has_them, &[])?.get(0) {
        true => "pg_get_function_sqlbody(p.oid)",
        false => "NULL::text",
    };
    let rows = client.query(&BODIES.replace("SQL_BODY", body), &[])?;
    Ok(rows.into_iter().map(|row| (row.get(0), row)).collect())
}

/// Without their schemas in the path, tidepool spells out a NULLIF or the like that uses an extension's operator.
fn with_extensions(tidepool: &mut Client, row: &Row) -> Result<String, Error> {
    let is_view = row.get::<_, Option<&str>>(3).is_none();
    let print = if is_view { "pg_get_viewdef" } else { "pg_get_function_sqlbody" };
    let mut transaction = tidepool.transaction()?;
    transaction.batch_execute(PATH_OF_EXTENSIONS)?;
    let sql = format!("SELECT pg_catalog.{print}($1::pg_catalog.oid)");
    Ok(transaction
        .query_one(&sql, &[&row.get::<_, u32>(5)])?
        .get::<_, Option<String>>(0)
        .unwrap_or_default())
}

fn twin(row: &Row) -> Twin {
    let Some(head) = row.get::<_, Option<&str>>(3) else { return Twin::of_view() };
    let kind = if row.get(4) { "PROCEDURE" } else { "FUNCTION" };
    Twin {
        change: format!("CREATE OR REPLACE {kind} pg_temp.{head} "),
        print: "SELECT pg_get_function_sqlbody(oid) FROM pg_proc WHERE pronamespace = pg_my_temp_schema() AND prosqlbody IS NOT NULL".into(),
        ..Twin::default()
    }
}
