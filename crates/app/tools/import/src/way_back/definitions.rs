//! What decides which rows a table takes, and what a write does besides. A migration may have changed that on tidepool alone.

use std::collections::{BTreeMap, BTreeSet};

use postgres::Client;

use super::reprint::{PATH_OF_EXTENSIONS, Twin};
use crate::Error;
use crate::inventory::objects;

/// Each definition's table, domain or sequence, its words, and whether PostgreSQL may have it alone, since it then only refuses more.
/// Then what must be equal as it stands, and a query with the expressions that each side prints its own way.
/// Then a trigger's key, if it does not act unless a return restores its mode. Last is what prints its main expression under any path.
const DEFINITIONS: &str = r#"
    WITH schemas AS (SELECT * FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname <> 'information_schema'),
    relations AS (
        SELECT c.oid, relkind, nspname || '.' || relname AS place, format('%I.%I', nspname, relname) AS quoted
        FROM pg_class c JOIN schemas n ON n.oid = relnamespace WHERE relkind IN ('r', 'p', 'v', 'm', 'S')
    ), domains AS (
        SELECT t.oid, typnotnull, typdefaultbin, nspname || '.' || typname AS place, format_type(typbasetype, typtypmod) AS base
        FROM pg_type t JOIN schemas n ON n.oid = typnamespace WHERE typtype = 'd'
    ), constraints AS (
        SELECT c.oid, place, conname, contype, source, regexp_replace(pg_get_constraintdef(c.oid), '( NO INHERIT)?( NOT VALID)?$', '') AS text
        FROM pg_constraint c JOIN (
            SELECT oid, 0::oid, place, quoted FROM relations
            UNION ALL SELECT 0::oid, oid, place, format('(SELECT NULL::%s AS value) it', base) FROM domains
        ) owners(relation, domain, place, source) ON (relation, domain) = (conrelid, contypid)
        WHERE contype IN ('c', 'p', 'u', 'f', 'x') AND conparentid = 0
    ), columns AS (
        SELECT r.*, attnum, attname, attnotnull, attidentity::text, attgenerated::text, format_type(atttypid, NULL) AS type
        FROM relations r JOIN pg_attribute ON attrelid = r.oid WHERE attnum > 0 AND NOT attisdropped AND relkind <> 'S'
    ), triggers AS (
        SELECT t.oid, place, quoted, tgname, tgenabled, pg_get_triggerdef(t.oid) AS text
        FROM pg_trigger t JOIN relations r ON r.oid = tgrelid WHERE (tgconstraint = 0 OR NOT tgisinternal) AND tgname <> 'tidepool_fence'
    )
    SELECT place, NULL::text, false, NULL::text, NULL::text, NULL::text, NULL::text
    FROM (SELECT place FROM relations UNION ALL SELECT place FROM domains) it
    UNION ALL SELECT place, format('the constraint %s: %s', conname, text), true, CASE contype WHEN 'c' THEN 'CHECK' ELSE text END,
                     CASE contype WHEN 'c' THEN format('SELECT %s AS it FROM %s', substr(text, 7), source) END, NULL,
                     format('pg_catalog.substring(pg_catalog.pg_get_constraintdef(%s), %L)', oid, '^CHECK (\(.*\))') FROM constraints
    UNION ALL SELECT place, pg_get_indexdef(indexrelid), true, 'UNIQUE' || (pg_get_indexdef(indexrelid) ~ '\) NULLS NOT DISTINCT')::text,
                     format('SELECT %s FROM %s WHERE %s',
                            (SELECT string_agg(format('%s AS key%s', pg_get_indexdef(indexrelid, key, false), key), ', ' ORDER BY key)
                             FROM generate_series(1, indnkeyatts::int) key), quoted, coalesce(pg_get_expr(indpred, indrelid), 'true')), NULL,
                     format('pg_catalog.pg_get_expr(indpred, indrelid) FROM pg_catalog.pg_index WHERE indexrelid OPERATOR(pg_catalog.=) %s', indexrelid)
              FROM pg_index JOIN relations r ON r.oid = indrelid WHERE indisunique AND indisvalid
               AND NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = indexrelid AND contype IN ('p', 'u'))
    UNION ALL SELECT place, 'NOT NULL on ' || attname, true, 'NOT NULL ' || attname, NULL, NULL, NULL FROM columns WHERE attnotnull
    UNION ALL SELECT place, 'NOT NULL', true, 'NOT NULL', NULL, NULL, NULL FROM domains WHERE typnotnull
    UNION ALL SELECT place, format('%s as an identity, generated %s', attname, CASE attidentity WHEN 'a' THEN 'always' ELSE 'by default' END),
                     false, concat_ws(' ', 'IDENTITY', attidentity, attname), NULL, NULL, NULL FROM columns WHERE attidentity <> ''
    UNION ALL SELECT place, format('the %s of %s: %s', kind, attname, text), false, kind || ' ' || attname,
                     format('SELECT (%s)::%s AS it FROM %s', text, type, quoted), NULL,
                     format('pg_catalog.pg_get_expr(adbin, adrelid) FROM pg_catalog.pg_attrdef WHERE oid OPERATOR(pg_catalog.=) %s', id)
              FROM (SELECT c.*, d.oid AS id, CASE attgenerated WHEN '' THEN 'default' ELSE 'formula' END AS kind, pg_get_expr(adbin, adrelid) AS text
                    FROM columns c JOIN pg_attrdef d ON (adrelid, adnum) = (c.oid, attnum)) it WHERE text !~ '^NULL(::[^'']*)?$'
    UNION ALL SELECT place, 'the default ' || pg_get_expr(typdefaultbin, 0), false, 'default',
                     format('SELECT (%s)::%s AS it', pg_get_expr(typdefaultbin, 0), base), NULL, NULL FROM domains WHERE typdefaultbin IS NOT NULL
    UNION ALL SELECT place, text, false, text, NULL, NULL, NULL FROM (
        SELECT place, format('INCREMENT %s MINVALUE %s MAXVALUE %s %sCYCLE', seqincrement, seqmin, seqmax, CASE WHEN NOT seqcycle THEN 'NO ' END)
        FROM pg_sequence JOIN relations r ON r.oid = seqrelid) it(place, text)
    UNION ALL SELECT place, text, false, regexp_replace(text, ' WHEN \(.*\) EXECUTE FUNCTION ', ' EXECUTE FUNCTION '),
                     'SELECT ' || substring(text FROM ' WHEN (\(.*\)) EXECUTE FUNCTION ') || format(' AS it FROM %1$s old, %1$s new', quoted),
                     CASE WHEN tgenabled NOT IN ('O', 'A') THEN tgname || ' on ' || place END,
                     format('pg_catalog.substring(pg_catalog.pg_get_triggerdef(%s), %L)', oid, ' WHEN (\(.*\)) EXECUTE FUNCTION ') FROM triggers"#;

/// The keys of the triggers whose modes a return restores.
const RESTORED: &str = "SELECT tgname || ' on ' || nspname || '.' || relname
    FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid JOIN pg_namespace n ON n.oid = relnamespace WHERE tgenabled IN ('A', 'R')";

struct Definition {
    words: String,
    only_refuses: bool,
    outline: String,
    query: Option<String>,
    printer: Option<String>,
    /// The same query, as tidepool prints it with the extensions' schemas in its path.
    shorter: Option<String>,
}

/// In words, on the tables, domains and sequences that both sides have. Names of constraints and indexes don't count.
pub(super) fn that_differ(
    postgres: &mut Client,
    tidepool: &mut Client,
) -> Result<Vec<String>, Error> {
    let restored = BTreeSet::from_iter(objects(tidepool, RESTORED)?);
    let (theirs, mut ours) = (read(postgres, &restored)?, read(tidepool, &restored)?);
    ours.values_mut().flatten().try_for_each(|it| it.shorten(tidepool))?;
    let mut differences = Vec::new();
    for (place, new) in &ours {
        let Some(old) = theirs.get(place) else { continue };
        let wanted = old.iter().filter(|it| !it.only_refuses).map(|it| ("PostgreSQL", it, new));
        for (side, one, others) in new.iter().map(|it| ("tidepool", it, old)).chain(wanted) {
            if !one.is_among(others, postgres)? {
                differences.push(format!("only on {side}, {place} has {}", one.words));
            }
        }
    }
    differences.sort();
    Ok(differences)
}

impl Definition {
    /// Without that path, tidepool spells out a NULLIF or the like that uses an extension's operator.
    fn shorten(&mut self, tidepool: &mut Client) -> Result<(), Error> {
        let query = self.query.as_ref().filter(|it| it.contains("OPERATOR("));
        let Some((query, printer)) = query.zip(self.printer.as_ref()) else { return Ok(()) };
        let (print, mut transaction) = (format!("SELECT {printer}"), tidepool.transaction()?);
        let long: Option<String> = transaction.query_one(&print, &[])?.get(0);
        transaction.batch_execute(PATH_OF_EXTENSIONS)?;
        let short: Option<String> = transaction.query_one(&print, &[])?.get(0);
        self.shorter = long.zip(short).map(|(long, short)| query.replace(&long, &short));
        Ok(())
    }

    fn spellings(&self) -> impl Iterator<Item = &String> {
        self.query.iter().chain(&self.shorter)
    }

    fn is_among(&self, others: &[Definition], postgres: &mut Client) -> Result<bool, Error> {
        let candidates = others.iter().filter(|it| it.outline == self.outline);
        if candidates.clone().any(|it| it.query == self.query) {
            return Ok(true);
        }
        for other in candidates.flat_map(Definition::spellings) {
            for one in self.spellings() {
                if Twin::of_view().are_alike(postgres, other, one)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

fn read(
    client: &mut Client,
    restored: &BTreeSet<String>,
) -> Result<BTreeMap<String, Vec<Definition>>, Error> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for row in client.query(DEFINITIONS, &[])? {
        let of_place = all.entry(row.get(0)).or_default();
        let acts = row.get::<_, Option<&str>>(5).is_none_or(|key| restored.contains(key));
        if let Some(words) = row.get::<_, Option<String>>(1).filter(|_| acts) {
            // Each side quotes its own keywords.
            let outline = row.get::<_, &str>(3).replace('"', "");
            of_place.push(Definition {
                words,
                only_refuses: row.get(2),
                outline,
                query: row.get(4),
                printer: row.get(6),
                shorter: None,
            });
        }
    }
    Ok(all)
}
