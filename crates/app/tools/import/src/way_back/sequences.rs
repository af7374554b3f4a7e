//! How far the sequences have got.

use std::collections::BTreeSet;

use postgres::Client;

use crate::{Error, News};

/// Each sequence, whether it rises, a query for the furthest value in each column that holds its values
/// as they are, and whether those columns tell all.
const USES: &str = "
    WITH uses(seqrelid, attrelid, attnum, is_bare) AS (
        SELECT objid, refobjid, refobjsubid, true FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'i'
        UNION SELECT refobjid, adrelid, adnum, pg_get_expr(adbin, adrelid) = format('nextval(%L::regclass)', refobjid::regclass)
        FROM pg_depend JOIN pg_attrdef d ON (d.tableoid, d.oid) = (classid, objid) WHERE refclassid = 'pg_class'::regclass
    ), columns AS (
        SELECT seqrelid, attrelid, attname,
               is_bare AND coalesce(nullif(typbasetype, 0), atttypid) = ANY ('{int2, int4, int8, numeric}'::regtype[]) AS is_plain
        FROM uses JOIN pg_attribute USING (attrelid, attnum) JOIN pg_type t ON t.oid = atttypid
    )
    SELECT seqrelid::regclass::text, seqincrement > 0,
           string_agg(format('(SELECT %s(%I)::numeric FROM %s)', CASE WHEN seqincrement > 0 THEN 'max' ELSE 'min' END,
                             attname, attrelid::regclass), ', ') FILTER (WHERE is_plain AND NOT seqcycle),
           coalesce(bool_and(is_plain), false)
    FROM pg_sequence LEFT JOIN columns USING (seqrelid) GROUP BY 1, 2";

/// Copies all but those that PostgreSQL lacks since they serve a table that is left behind.
pub(super) fn copy(
    tidepool: &mut Client,
    postgres: &mut Client,
    left_behind: &[String],
) -> Result<(), Error> {
    let sql = "WITH tables AS (SELECT to_regclass(it)::oid AS id FROM unnest($1::text[]) it)
        SELECT oid, oid::regclass::text, oid IN (
            SELECT objid FROM pg_depend JOIN tables ON id = refobjid
            UNION SELECT refobjid FROM pg_depend JOIN pg_attrdef d ON d.oid = objid JOIN tables ON id = adrelid)
        FROM pg_class WHERE relkind = 'S'";
    let (mut skipped, mut missing) = (BTreeSet::<u32>::new(), Vec::new());
    for row in tidepool.query(sql, &[&left_behind])? {
        let name: String = row.get(1);
        if postgres.query_one("SELECT to_regclass($1) IS NULL", &[&name])?.get(0) {
            skipped.insert(row.get(0));
            missing.extend((!row.get::<_, bool>(2)).then_some(name));
        }
    }
    if !missing.is_empty() {
        let names = missing.join(", ");
        return Err(Error::Unfit(format!(
            "PostgreSQL lacks the sequences {names}; create them there"
        )));
    }
    crate::copy_sequences(tidepool, postgres, |it| !skipped.contains(&it))
}

/// For when tidepool can no longer be asked. Moves each sequence past the values of the columns that draw from it, or names it.
pub(super) fn derive(postgres: &mut Client, tell: &dyn Fn(News<'_>)) -> Result<(), Error> {
    for row in postgres.query(USES, &[])? {
        let (name, values, tells_all): (&str, Option<&str>, bool) =
            (row.get(0), row.get(2), row.get(3));
        let furthest = if row.get(1) { "greatest" } else { "least" };
        let set = values.map(|values| {
            let sql = format!(
                "SELECT setval(seqrelid, it::bigint) FROM pg_sequence, (SELECT {furthest}(last_value, {values}) FROM {name}) furthest(it)
                 WHERE seqrelid = $1::text::regclass AND it BETWEEN seqmin AND seqmax"
            );
            postgres.execute(&sql, &[&name])
        });
        if set.transpose()? != Some(1) || !tells_all {
            tell(News::Warning(&format!(
                "no column shows how far {name} has got; set it yourself"
            )));
        }
    }
    Ok(())
}
