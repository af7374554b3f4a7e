//! What a source can hold that neither its dump nor the rehearsal shows.
//!
//! Everything that PostgreSQL knows is in its catalogs. Each catalog is listed here with the way in
//! which its rows reach the target. One that is not listed, as a newer release may have, is refused.

use std::collections::BTreeMap;

use postgres::Client;

use crate::Error;
use crate::differences::Differences;
use crate::rows::list_tables;

/// `pg_dump` prints these, so the rehearsal tries them. [`REFUSALS`] has the exceptions.
const DUMPED: &str = "
    pg_aggregate pg_am pg_amop pg_amproc pg_attrdef pg_attribute pg_cast pg_class pg_collation pg_constraint
    pg_conversion pg_default_acl pg_depend pg_description pg_enum pg_event_trigger pg_extension
    pg_foreign_data_wrapper pg_foreign_server pg_foreign_table pg_index pg_inherits pg_init_privs pg_language
    pg_namespace pg_opclass pg_operator pg_opfamily pg_partitioned_table pg_policy pg_proc pg_range pg_rewrite
    pg_seclabel pg_sequence pg_shdepend pg_statistic_ext pg_transform pg_trigger pg_ts_config pg_ts_config_map
    pg_ts_dict pg_ts_parser pg_ts_template pg_type pg_user_mapping";
/// `access.rs` and `settings.rs` carry these.
const CARRIED: &str = "pg_auth_members pg_authid pg_database pg_db_role_setting pg_shdescription";
/// [`REFUSALS`] and [`WARNINGS`] name what these hold.
const NAMED: &str = "
    pg_largeobject pg_largeobject_metadata pg_parameter_acl pg_publication pg_publication_namespace
    pg_publication_rel pg_replication_origin pg_shseclabel pg_subscription pg_subscription_rel pg_tablespace";
/// The target works these out anew, or has no use for them.
const NEEDLESS: &str = "pg_pltemplate pg_statistic pg_statistic_ext_data";

/// No dump covers the catalogs of roles and databases, so their columns are listed too.
const SHARED_COLUMNS: &str = "
    oid rolname rolsuper rolinherit rolcreaterole rolcreatedb rolcanlogin rolreplication rolbypassrls rolconnlimit
    rolpassword rolvaliduntil roleid member grantor admin_option inherit_option set_option
    datname datdba encoding datlocprovider datistemplate datallowconn dathasloginevt datconnlimit datlastsysoid
    datfrozenxid datminmxid dattablespace datcollate datctype datlocale daticulocale daticurules datcollversion datacl";

const UNKNOWN: &str = "
    SELECT 'what is in the catalog ' || relname FROM pg_class
    WHERE relkind = 'r' AND relnamespace = 'pg_catalog'::regnamespace AND oid < 16384 AND relname <> ALL ($1::text[])
    UNION ALL
    SELECT format('what is in %s.%s', attrelid::regclass, attname) FROM pg_attribute
    WHERE attrelid = ANY ('{pg_authid,pg_auth_members,pg_database}'::regclass[]) AND attnum > 0
      AND attname <> ALL ($2::text[])";

/// Each is a reason, and a query for the objects that it holds of.
const REFUSALS: &[(&str, &str)] = &[
    (
        "tidepool has none; move them into a bytea column",
        "SELECT count(*) || ' large objects' FROM pg_largeobject_metadata HAVING count(*) > 0",
    ),
    (
        "tidepool has only UTF8. The text would be converted, and clients would get other bytes",
        "SELECT 'a database in ' || it FROM getdatabaseencoding() it WHERE it <> 'UTF8'",
    ),
    (
        "publications and slots are not carried, so its subscribers would get no more changes; make it anew after the import",
        "SELECT format('publication %I', pubname) FROM pg_publication WHERE pubname !~ '^tidepool_import_'",
    ),
    (
        "tidepool can't subscribe, so its changes would no longer arrive",
        "SELECT format('subscription %I', subname) FROM pg_subscription JOIN pg_database d ON d.oid = subdbid
         WHERE datname = current_database()",
    ),
    (
        "tidepool has no security labels",
        "SELECT 'the security label of ' || pg_describe_object(classoid, objoid, 0) FROM pg_shseclabel
         WHERE classoid = 'pg_authid'::regclass
            OR objoid = (SELECT oid FROM pg_database WHERE datname = current_database())",
    ),
    (
        "a dump leaves out what is in the system's schemas; move it to another",
        "SELECT pg_describe_object(classid, objid, 0) FROM (
             SELECT tableoid, oid, relnamespace FROM pg_class UNION ALL SELECT tableoid, oid, pronamespace FROM pg_proc
             UNION ALL SELECT tableoid, oid, oprnamespace FROM pg_operator
             UNION ALL SELECT tableoid, oid, typnamespace FROM pg_type WHERE typtype IN ('d', 'e', 'r')
         ) object(classid, objid, schema) JOIN pg_namespace n ON n.oid = schema
         WHERE objid >= 16384 AND nspname IN ('pg_catalog', 'information_schema')
           AND objid NOT IN (SELECT oid FROM pg_proc WHERE proname IN ('tidepool_fence_draw', 'tidepool_unfence_draws')) AND NOT EXISTS (
             SELECT FROM pg_depend d WHERE (d.classid, d.objid, deptype) = (object.classid, object.objid, 'e'))",
    ),
    (
        "a dump leaves out what belongs to an extension; if it is yours, run ALTER EXTENSION ... DROP",
        "SELECT pg_describe_object(classid, objid, 0) FROM pg_depend
         LEFT JOIN pg_class c ON (classid, objid) = (c.tableoid, c.oid)
         LEFT JOIN pg_proc p ON (classid, objid) = (p.tableoid, p.oid) LEFT JOIN pg_language l ON l.oid = prolang
         WHERE deptype = 'e' AND (relkind IN ('r', 'p', 'm', 'S') OR lanname = 'plpgsql')",
    ),
    (
        "it is not valid, so a dump leaves it out, though it refuses duplicates; rebuild or drop it",
        "SELECT 'index ' || indexrelid::regclass FROM pg_index JOIN pg_class c ON c.oid = indexrelid
         WHERE indisunique AND indisready AND NOT indisvalid AND relkind = 'i'",
    ),
    (
        "its triggers are disabled or fire on replicas, which a dump does not say; enable them",
        "SELECT DISTINCT pg_describe_object('pg_constraint'::regclass, tgconstraint, 0) FROM pg_trigger
         WHERE tgisinternal AND tgconstraint <> 0 AND tgenabled <> 'O'",
    ),
    (
        "if a SECURITY DEFINER function queues it, it would run as whoever commits, as before PostgreSQL 18, and not as \
        that function's owner; make its own function SECURITY DEFINER",
        "SELECT 'the role of ' || pg_describe_object(t.tableoid, t.oid, 0) FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid
         WHERE tgdeferrable AND NOT tgisinternal AND NOT prosecdef AND current_setting('server_version_num')::int >= 180000
           AND EXISTS (SELECT FROM pg_proc WHERE prosecdef)",
    ),
    (
        "it is half detached; run ALTER TABLE ... DETACH PARTITION ... FINALIZE",
        "SELECT 'partition ' || inhrelid::regclass FROM pg_inherits i WHERE to_jsonb(i)->>'inhdetachpending' = 'true'",
    ),
    (
        "a NOT NULL with NO INHERIT would be inherited here",
        "SELECT pg_describe_object(tableoid, oid, 0) FROM pg_constraint WHERE contype = 'n' AND connoinherit AND conrelid >= 16384",
    ),
    (
        "it holds transaction ids, which begin anew here, so new ones would come before them",
        "WITH RECURSIVE types(id) AS (
             SELECT oid FROM pg_type WHERE typname IN ('xid8', 'pg_snapshot', 'txid_snapshot') AND oid < 16384
             UNION SELECT t.oid FROM types, pg_type t WHERE id IN (typbasetype, typelem)
                 OR typrelid >= 16384 AND typrelid IN (SELECT attrelid FROM pg_attribute WHERE atttypid = id)
         )
         SELECT pg_describe_object(c.tableoid, c.oid, attnum) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
         WHERE relkind = 'r' AND relpersistence <> 't' AND c.oid >= 16384 AND atttypid IN (TABLE types)",
    ),
    (
        "it takes transaction ids, which begin anew here, so new ones would come before any that it has stored",
        r"SELECT DISTINCT pg_describe_object(class, id, part) FROM (
             SELECT 'pg_class'::regclass::oid, adrelid, adnum::int, adbin::text FROM pg_attrdef
             UNION ALL SELECT tableoid, oid, 0, typdefaultbin::text FROM pg_type
             UNION ALL SELECT tableoid, oid, 0, ev_action::text FROM pg_rewrite WHERE oid >= 16384
             UNION ALL SELECT tableoid, oid, 0, concat(prosrc, to_jsonb(p)->>'prosqlbody', proargdefaults) FROM pg_proc p WHERE oid >= 16384
         ) code(class, id, part, body)
         JOIN pg_proc f ON proname IN ('txid_current', 'txid_current_if_assigned', 'pg_current_xact_id', 'pg_current_xact_id_if_assigned')
         WHERE body COLLATE pg_catalog.default ~* format('\m%s\M|:funcid %s ', proname, f.oid) COLLATE pg_catalog.default",
    ),
    (
        "a dump puts inherited columns first, so an INSERT or a COPY that names none would fill others; \
        make it anew with its parent's columns first",
        "SELECT 'the order of the columns of ' || attrelid::regclass FROM pg_attribute own
         JOIN pg_class c ON c.oid = attrelid AND NOT relispartition AND relpersistence <> 't' AND c.oid IN (SELECT inhrelid FROM pg_inherits),
         LATERAL (SELECT min(inhseqno * 10000 + attnum) FROM pg_inherits JOIN pg_attribute ON attrelid = inhparent
                  WHERE inhrelid = c.oid AND attname = own.attname) inherited(place)
         WHERE attnum > 0 AND NOT attisdropped
         GROUP BY attrelid HAVING array_agg(attnum ORDER BY attnum) <> array_agg(attnum ORDER BY place, attnum)",
    ),
    (
        "if a foreign key's action fires it, it would run as whoever began that, as before PostgreSQL 18, and not as \
        the table's owner; make its function SECURITY DEFINER",
        "SELECT 'the role of ' || pg_describe_object(t.tableoid, t.oid, 0) FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid
         WHERE NOT tgisinternal AND NOT prosecdef AND tgtype & 66 = 0 AND current_setting('server_version_num')::int >= 180000
           AND EXISTS (SELECT FROM pg_constraint WHERE conrelid = tgrelid AND contype = 'f' AND (
               tgtype & 8 <> 0 AND confdeltype = 'c'
               OR (tgtype & 16 <> 0 OR tgtype & 12 <> 0 AND (SELECT relispartition FROM pg_class WHERE oid = tgrelid))
                  AND (confdeltype IN ('n', 'd') OR confupdtype IN ('c', 'n', 'd'))))",
    ),
    (
        "RESTRICT raises foreign_key_violation here, as before PostgreSQL 18, and not restrict_violation; have it handle both alike",
        r"SELECT 'the handler in ' || oid::regprocedure FROM pg_proc
         WHERE oid >= 16384 AND (prosrc ~* '\m(restrict_violation|23001)\M') <> (prosrc ~* '\m(foreign_key_violation|23503)\M')
           AND prosrc ~* '\mexception\M.*\mwhen\M' AND current_setting('server_version_num')::int >= 180000
           AND EXISTS (SELECT FROM pg_constraint WHERE 'r' IN (confdeltype, confupdtype))",
    ),
];

const WARNINGS: &[(&str, &str)] = &[
    (
        "is computed anew from the copied rows",
        "SELECT 'the materialized view ' || oid::regclass FROM pg_class WHERE relkind = 'm' AND relispopulated",
    ),
    (
        "is not valid, and is left out",
        "SELECT 'the index ' || indexrelid::regclass FROM pg_index JOIN pg_class c ON c.oid = indexrelid
         WHERE NOT indisvalid AND NOT (indisunique AND indisready) AND relkind = 'i'",
    ),
    (
        "is not carried; what it holds is stored with the rest",
        "SELECT DISTINCT 'the tablespace ' || spcname FROM pg_tablespace t JOIN pg_class c ON t.oid = reltablespace
         WHERE c.oid >= 16384",
    ),
    (
        "will get no changes from tidepool",
        "SELECT 'whatever reads the slot ' || slot_name FROM pg_replication_slots
         WHERE database = current_database() AND slot_name !~ '^tidepool_import_'",
    ),
    (
        "gives values only to rows that are inserted through its own table, and not straight into a partition",
        "SELECT format('the identity of %s.%I', attrelid::regclass, attname) FROM pg_attribute
         JOIN pg_class c ON c.oid = attrelid AND relkind = 'p' AND NOT relispartition
         WHERE attidentity <> '' AND current_setting('server_version_num')::int >= 170000",
    ),
];

/// A replica has neither rows nor a state for these.
const UNREADABLE: &str = "SELECT oid, oid::regclass::text FROM pg_class
    WHERE relpersistence = 'u' AND relkind IN ('r', 'S') AND pg_is_in_recovery()";

/// Why a table's generated columns may not give today what they have stored, if that can't be ruled out.
///
/// Only a body in the standard's form shows all that it calls and reads. Unlike a GRANT, OR REPLACE writes a function's
/// dependency on its schema anew. That is compared with the table's birth, since a column can be defined anew and keep its values.
const DOUBTS_ABOUT_GENERATED: &str = r"
    WITH RECURSIVE calls(function, tree, made, step) AS (
        SELECT NULL::oid, adbin::text COLLATE pg_catalog.default, age(birth.xmin), birth.cmin::text::bigint FROM pg_attrdef
        JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) AND attgenerated = 's'
        JOIN pg_depend birth ON (classid, refclassid, refobjid, deptype) = ('pg_type'::regclass, 'pg_class'::regclass, adrelid, 'i')
        WHERE adrelid = $1
        UNION
        SELECT p.oid, (to_jsonb(p)->>'prosqlbody' || coalesce(proargdefaults::text, '')) COLLATE pg_catalog.default, made, step
        FROM calls, regexp_matches(tree, ':(?:op)?funcid (\d{1,10}) ', 'g') id
        JOIN pg_proc p ON p.oid::bigint = id[1]::bigint
    )
    SELECT doubt FROM calls JOIN pg_proc p ON p.oid = function JOIN pg_language l ON l.oid = prolang
    LEFT JOIN pg_depend home ON (home.classid, home.objid, home.refclassid) = (p.tableoid, p.oid, 'pg_namespace'::regclass),
    LATERAL (SELECT p.oid::regprocedure || CASE
        WHEN provolatile <> 'i' THEN ' is not immutable'
        WHEN p.oid < 16384 OR lanname IN ('c', 'internal') THEN NULL
        WHEN (age(home.xmin), step) < (made, home.cmin::text::bigint) THEN ' has been replaced, moved or made since the table was'
        WHEN (age(p.xmin), step) < (made, p.cmin::text::bigint) AND (proacl IS NULL OR proisstrict OR home.objid IS NULL)
            THEN ' has been altered'
        WHEN tree IS NULL THEN ' has a body that does not show what it depends on'
        WHEN tree ~ '[{](RANGETBLENTRY|SUBLINK|AGGREF|SQLVALUEFUNCTION|COERCEVIAIO|ROWCOMPAREEXPR|XMLEXPR|JSON)'
            THEN ' may depend on more than its arguments'
    END) it(doubt) WHERE doubt IS NOT NULL ORDER BY 1";

/// The names of the tables and sequences that the source can't read, by their oids.
pub(crate) fn unreadable(source: &mut Client) -> Result<BTreeMap<u32, String>, Error> {
    Ok(source.query(UNREADABLE, &[])?.iter().map(|row| (row.get(0), row.get(1))).collect())
}

pub(crate) fn take(source: &mut Client) -> Result<Differences, Error> {
    let mut differences = Differences::default();
    let words = |text: &'static str| text.split_whitespace();
    let catalogs = Vec::from_iter([DUMPED, CARRIED, NAMED, NEEDLESS].into_iter().flat_map(words));
    for row in source.query(UNKNOWN, &[&catalogs, &Vec::from_iter(words(SHARED_COLUMNS))])? {
        differences.refuse(row.get::<_, &str>(0), "this release of tidepool does not know it");
    }
    for (reason, sql) in REFUSALS {
        objects(source, sql)?.into_iter().for_each(|object| differences.refuse(object, *reason));
    }
    for abbreviation in abbreviations_of_zones(source)? {
        differences.refuse(
            abbreviation,
            "it has its usual meaning here, as before PostgreSQL 18, and not that zone's; go on only if no client or function writes it",
        );
    }
    for name in unreadable(source)?.values() {
        differences.refuse(
            format!("the contents of {name}"),
            "it is unlogged, and the source is a replica; import from its primary",
        );
    }
    for table in list_tables(source)?.iter().filter(|it| it.hides_generated) {
        let values = format!("the generated values of {}", table.quoted_name);
        let remark = "are computed anew, and can't be compared, since an index or the like of that table calls a role's function";
        match source.query(DOUBTS_ABOUT_GENERATED, &[&table.relation])?.first() {
            None => differences.warnings.push(format!("{values} {remark}")),
            Some(doubt) => {
                let doubt: &str = doubt.get(0);
                let remedy = "drop that on the source, and make it again after the import";
                differences.refuse(values, format!("{doubt}, but they {remark}; {remedy}"));
            }
        }
    }
    for (remark, sql) in WARNINGS {
        differences
            .warnings
            .extend(objects(source, sql)?.iter().map(|it| format!("{it} {remark}")));
    }
    Ok(differences)
}

/// From PostgreSQL 18 on, the session's zone has the first say in what one means. These get another offset by that.
fn abbreviations_of_zones(source: &mut Client) -> Result<Vec<String>, Error> {
    let zones = "SELECT zone FROM (
            SELECT reset_val FROM pg_settings WHERE name = 'TimeZone'
            UNION SELECT substr(it, 10) FROM pg_db_role_setting LEFT JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) it
            WHERE it ILIKE 'TimeZone=%' AND coalesce(datname = current_database(), true)
            UNION SELECT substr(it, 10) FROM pg_proc, unnest(proconfig) it WHERE it ILIKE 'TimeZone=%'
        ) zones(zone) WHERE current_setting('server_version_num')::int >= 180000";
    let offsets_in = |source: &mut Client, zone: &str| -> Result<BTreeMap<String, String>, Error> {
        source.execute("SELECT set_config('TimeZone', $1, false)", &[&zone])?;
        let rows = source.query("SELECT abbrev, utc_offset::text FROM pg_timezone_abbrevs", &[])?;
        Ok(rows.iter().map(|row| (row.get(0), row.get(1))).collect())
    };
    let mut changed = Vec::new();
    for zone in objects(source, zones)? {
        // The session works in UTC, so that comes last.
        let (own, usual) = (offsets_in(source, &zone)?, offsets_in(source, "UTC")?);
        let others =
            own.iter().filter(|(name, offset)| usual.get(*name).is_some_and(|it| it != *offset));
        changed
            .extend(others.map(|(name, _)| format!("the abbreviation {name} of the zone {zone}")));
    }
    Ok(changed)
}

pub(crate) fn objects(source: &mut Client, sql: &str) -> Result<Vec<String>, Error> {
    Ok(source.query(sql, &[])?.iter().map(|row| row.get(0)).collect())
}
