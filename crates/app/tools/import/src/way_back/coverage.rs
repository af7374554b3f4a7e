//! Whether all that tidepool holds has a way to PostgreSQL, as far as the catalogs show.

use std::collections::{BTreeMap, BTreeSet};

use postgres::Client;

use super::{NAME, subscription};
use crate::Error;
use crate::comparison::Exemptions;
use crate::inventory::objects;

/// What decides how a table's rows are read.
struct Shape {
    is_logged: bool,
    /// Its columns with their types, and its parents. Keywords are not quoted, since each side has its own.
    parts: BTreeSet<String>,
}

fn shapes(client: &mut Client) -> Result<BTreeMap<String, Shape>, Error> {
    let sql = r#"
        SELECT format('%I.%I', nspname, relname), relpersistence = 'p', regexp_replace(part, '"([a-z_]+)"', '\1', 'g')
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace LEFT JOIN (
            SELECT attrelid, format('column %I %s', attname, format_type(atttypid, atttypmod))
            FROM pg_attribute WHERE attnum > 0 AND NOT attisdropped
            UNION ALL SELECT inhrelid, format('parent %s', inhparent::regclass) FROM pg_inherits
        ) parts(relation, part) ON relation = c.oid
        WHERE relkind = 'r' AND nspname !~ '^pg_' AND nspname <> 'information_schema'"#;
    let mut shapes = BTreeMap::new();
    for row in client.query(sql, &[])? {
        let empty = Shape { is_logged: row.get(1), parts: BTreeSet::new() };
        shapes.entry(row.get(0)).or_insert(empty).parts.extend(row.get::<_, Option<String>>(2));
    }
    Ok(shapes)
}

/// Quotes tidepool's names of tables as PostgreSQL does, which has other keywords.
fn requote(postgres: &mut Client, names: &[String]) -> Result<Vec<String>, Error> {
    let sql = "SELECT format('%I.%I', VARIADIC parse_ident(name))
        FROM unnest($1::text[]) WITH ORDINALITY it(name, place) ORDER BY place";
    Ok(postgres.query(sql, &[&names])?.iter().map(|row| row.get(0)).collect())
}

fn our_shapes(
    postgres: &mut Client,
    tidepool: &mut Client,
) -> Result<BTreeMap<String, Shape>, Error> {
    let (names, shapes): (Vec<_>, Vec<_>) = shapes(tidepool)?.into_iter().unzip();
    Ok(requote(postgres, &names)?.into_iter().zip(shapes).collect())
}

/// Of tidepool's tables, as PostgreSQL writes them.
pub(super) fn table_names(
    postgres: &mut Client,
    tidepool: &mut Client,
) -> Result<BTreeSet<String>, Error> {
    Ok(our_shapes(postgres, tidepool)?.into_keys().collect())
}

/// All logged tables are published, and PostgreSQL can't subscribe if it lacks one.
pub(super) fn refuse_extra_tables(
    postgres: &mut Client,
    tidepool: &mut Client,
) -> Result<(), Error> {
    let (theirs, mut extra) = (shapes(postgres)?, our_shapes(postgres, tidepool)?);
    extra.retain(|name, shape| {
        shape.is_logged && !theirs.contains_key(name) && !name.starts_with("tidepool_import.")
    });
    if extra.is_empty() {
        return Ok(());
    }
    Err(Error::Unfit(format!(
        "a way back covers the target's whole database, and the source lacks {}; move them to another database, \
        or make them UNLOGGED to leave them out",
        Vec::from_iter(extra.into_keys()).join(", ")
    )))
}

/// Fails with every table that is in the way. Returns those that the operator agrees to leave behind.
pub(super) fn check(
    postgres: &mut Client,
    tidepool: &mut Client,
    exemptions: &Exemptions,
) -> Result<Vec<String>, Error> {
    let (theirs, ours) = (shapes(postgres)?, our_shapes(postgres, tidepool)?);
    exemptions.check(|name| ours.contains_key(name) || theirs.contains_key(name))?;
    let followed = subscription::tables(postgres)?;
    let published = format!(
        "SELECT format('%I.%I', schemaname, tablename) FROM pg_publication_tables WHERE pubname = '{NAME}'"
    );
    let published = BTreeSet::from_iter(requote(postgres, &objects(tidepool, &published)?)?);
    let refresh = format!("ALTER SUBSCRIPTION {NAME} REFRESH PUBLICATION");
    let (mut obstacles, mut left_behind) = (Vec::new(), Vec::new());
    for (name, shape) in &ours {
        match theirs.get(name) {
            None if !shape.is_logged && exemptions.has(name) => left_behind.push(name.clone()),
            None if !shape.is_logged => obstacles.push(format!(
                "PostgreSQL lacks the unlogged table {name}; drop it, or leave it behind with --skip-comparison"
            )),
            // An earlier release's cutover left out the target's own schemas.
            None if !published.contains(name) && exemptions.has_by_name(name) => left_behind.push(name.clone()),
            _ if shape.is_logged && !published.contains(name) => obstacles.push(format!(
                "tidepool does not publish {name}; there, run DROP PUBLICATION {NAME}; CREATE PUBLICATION {NAME} \
                FOR ALL TABLES in one transaction, or if PostgreSQL is not to have it, name it in --skip-comparison"
            )),
            Some(other) if followed.contains_key(name) || !shape.is_logged => {
                for (side, one, other) in [("tidepool", shape, other), ("PostgreSQL", other, shape)] {
                    obstacles.extend(one.parts.difference(&other.parts).map(|part| {
                        format!("{name} has the {part} only on {side}; make the two alike")
                    }));
                }
            }
            Some(_) => obstacles.push(format!("PostgreSQL does not follow {name}; run {refresh} there")),
            None => obstacles
                .push(format!("PostgreSQL does not follow {name}; create that there with the same owner, and run {refresh}")),
        }
    }
    for name in followed.keys().filter(|&name| !ours.contains_key(name)) {
        obstacles
            .push(format!("tidepool no longer has {name}; drop or rename it on PostgreSQL too"));
    }
    let in_doubt = "SELECT format('tidepool has the prepared transaction %L; finish it first', gid)
        FROM pg_prepared_xacts WHERE database = current_database()";
    obstacles.extend(objects(tidepool, in_doubt)?);
    if obstacles.is_empty() { Ok(left_behind) } else { Err(Error::Unfit(obstacles.join("\n"))) }
}
