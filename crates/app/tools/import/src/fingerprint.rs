//! Telling that DDL has given a table other rows, though its definition is the same.
//!
//! A table that is made anew has another oid, and a column that is rewritten with USING was last written by another
//! transaction. But VACUUM FULL and CLUSTER also write each column that was added with a default. So after its digest, a
//! fingerprint has a line for each such column, and a later one counts that column's old transaction if only they have been at it.
//! Where the catalog no longer tells, it counts it too, and the table is *in doubt* until its rows have been compared.

use std::collections::{BTreeSet, HashMap};

use postgres::Client;
use ring::digest::{Context, SHA256_OUTPUT_LEN};

use crate::Error;

/// USING gives a column a new default and its table a new TOAST table, and writes the column before it swaps the files.
const COLUMNS: &str = "
    SELECT concat_ws(' ', c.oid, c.oid::regclass, attnum) AS name, coalesce(' ' || a.xmin::text, '') AS writer,
           concat(c.oid, ' ', attnum) AS key, coalesce(atthasmissing, false) AS has_missing,
           coalesce(d.oid, reltoastrelid)::text AS witness,
           CASE WHEN a.xmin = c.xmin THEN a.cmin::text::bigint > c.cmin::text::bigint END AS is_after_swap, c.oid
    FROM pg_class c LEFT JOIN pg_attribute a ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
    LEFT JOIN pg_attrdef d ON (adrelid, adnum) = (attrelid, attnum)
    WHERE relkind = 'r' AND c.oid = ANY ($1) ORDER BY c.oid, attnum";

/// `digest` has the definitions. `earlier` is the fingerprint that the result will be compared with.
/// Returns the tables in doubt too.
pub(crate) fn finish(
    mut digest: Context,
    source: &mut Client,
    tables: &[u32],
    earlier: Option<&[u8]>,
) -> Result<(Vec<u8>, BTreeSet<u32>), Error> {
    let earlier = String::from_utf8_lossy(
        earlier.and_then(|it| it.get(SHA256_OUTPUT_LEN..)).unwrap_or_default(),
    );
    let earlier = HashMap::<_, _>::from_iter(earlier.lines().filter_map(|line| {
        let (key, rest) = line.split_once(',')?;
        Some((key, rest.split_once(',')?))
    }));
    let (mut lines, mut in_doubt) = (String::from("\n"), BTreeSet::new());
    for row in source.query(COLUMNS, &[&tables])? {
        let [name, mut writer, key, witness] =
            ["name", "writer", "key", "witness"].map(|it| row.get::<_, &str>(it));
        if row.get("has_missing") {
            lines += &format!("{key},{writer},{witness}\n");
        } else if let Some(&(old_writer, old_witness)) = earlier.get(key)
            && witness == old_witness
        {
            match if witness == "0" { row.get("is_after_swap") } else { Some(true) } {
                Some(true) => writer = old_writer,
                Some(false) => {}
                None => {
                    writer = old_writer;
                    in_doubt.insert(row.get("oid"));
                }
            }
        }
        digest.update(format!("{name}{writer}").as_bytes());
    }
    Ok(([digest.finish().as_ref(), lines.as_bytes()].concat(), in_doubt))
}

pub(crate) fn are_alike(one: &[u8], other: &[u8]) -> bool {
    one.get(..SHA256_OUTPUT_LEN) == other.get(..SHA256_OUTPUT_LEN)
}

pub(crate) fn is_of_an_earlier_release(fingerprint: &[u8]) -> bool {
    fingerprint.len() == SHA256_OUTPUT_LEN
}
