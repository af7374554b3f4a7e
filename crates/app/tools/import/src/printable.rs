//! Whether the source can be trusted to print its own definitions.
//!
//! Many releases of PostgreSQL print the field of an EXTRACT without quotes, and take any string for
//! one. Whoever may define a view can so write statements of its own into a dump, which no lexer can
//! tell from `pg_dump`'s. So the definitions are searched in the form in which they are stored.

use std::collections::BTreeSet;

use postgres::Client;

use crate::Error;

const STORED_TREES: &str = "
    SELECT attrelid::regclass::text, quote_ident(attname) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
    WHERE atttypid = 'pg_node_tree'::regtype AND relkind = 'r' AND relnamespace = 'pg_catalog'::regnamespace";

/// A call in SQL's own syntax, with its function and the bytes of its first argument, a constant.
const CALL: &str =
    r":funcid (\d+) [^{]*:funcformat 3 [^{]*\{CONST [^{}]*\[ (?:-?\d+ ){4}([-\d ]*)\]";

/// These can be replaced while `pg_dump` runs, and are then printed as they are, not as its snapshot has them.
const REPLACEABLE: &str = "
    SELECT concat_ws(' ', p.oid, p.xmin) FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
    WHERE nspname !~ '^pg_'
    UNION ALL
    SELECT concat_ws(' ', t.oid, t.xmin) FROM pg_trigger t JOIN pg_class c ON c.oid = tgrelid
    WHERE relpersistence <> 't'";

/// Comes after the dump. `anchor` is at its snapshot, and `latest` is not.
pub(crate) fn check(anchor: &mut Client, latest: &mut Client) -> Result<(), Error> {
    for column in anchor.query(STORED_TREES, &[])? {
        let (catalog, column): (&str, &str) = (column.get(0), column.get(1));
        let sql = format!(
            "SELECT FROM {catalog}, regexp_matches({column}::text, $1, 'g') call,
                string_to_array(rtrim(call[2]), ' ') bytes, unnest(bytes::int[]) byte
             WHERE call[1] IN (SELECT oid::text FROM pg_proc WHERE proname = 'extract')
               AND NOT (byte BETWEEN 65 AND 90 OR byte BETWEEN 97 AND 122 OR byte = 95)"
        );
        if !anchor.query(&sql, &[&CALL])?.is_empty() {
            return Err(Error::Unfit(format!(
                "a definition in the source's {catalog} has an EXTRACT whose field is not a word, \
                which a dump would print as SQL; drop it"
            )));
        }
    }
    let versions = |client: &mut Client| -> Result<BTreeSet<String>, Error> {
        Ok(client.query(REPLACEABLE, &[])?.iter().map(|row| row.get(0)).collect())
    };
    match versions(anchor)?.is_subset(&versions(latest)?) {
        true => Ok(()),
        false => Err(Error::Unfit(
            "a function or a trigger of the source changed while its schema was read; try again"
                .into(),
        )),
    }
}
