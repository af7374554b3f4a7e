//! How far the sequences had got, when tidepool can no longer be asked.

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

/// Moves each sequence past the values of the columns that draw from it, or names it.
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
