//! Refusing writes to a side that is closed. No setting keeps a superuser out, but a trigger binds it too.
//!
//! `fence.sql` and `draws.sql` have PostgreSQL's. tidepool refuses by itself, at [`crate::notes::Note::Fence`]. Its triggers are for a
//! node of release 0.6. None refuses anything once the database is open, so opening it never waits for their removal,
//! which needs each table's readers gone.

use postgres::{Client, Transaction};

use crate::address::APPLICATION;
use crate::{Error, News};

/// Of the triggers, and of the schema that has their function.
pub(crate) const NAME: &str = "tidepool_fence";

const ON_TIDEPOOL: &str =
    "CREATE OR REPLACE FUNCTION tidepool_fence.refuse() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM tidepool_fence.check(); RETURN NULL; END'";

#[derive(Clone, Copy)]
pub(crate) enum Side {
    Postgres,
    Tidepool,
}

/// Comes after the database was closed and its sessions ended. Waits for whoever has written since.
pub(crate) fn raise(client: &mut Client, side: Side, tables: &[u32]) -> Result<(), Error> {
    let (subject, admits_no_one, mode) = match side {
        Side::Postgres => ("the source", "datconnlimit = 0", "ALWAYS"),
        Side::Tidepool => ("tidepool", "true", ""),
    };
    let in_doubt = "SELECT FROM pg_prepared_xacts WHERE database = current_database()";
    if !client.query(in_doubt, &[])?.is_empty() {
        return Err(Error::Unfit(format!(
            "{subject} has prepared transactions; finish them first"
        )));
    }
    let schema =
        if triggers(client)?.is_none() { format!("CREATE SCHEMA {NAME};") } else { String::new() };
    let is_closed = format!(
        "EXISTS (SELECT FROM pg_database d JOIN pg_db_role_setting ON setdatabase = d.oid AND setrole = 0
                 WHERE datname = current_database() AND {admits_no_one} AND 'default_transaction_read_only=on' = ANY (setconfig))"
    );
    // After a rollback, the way back is taken by release 0.6, whose connections show only by their name.
    let is_client = match side {
        Side::Postgres => format!("current_setting('application_name') <> '{APPLICATION}'"),
        Side::Tidepool => "true".into(),
    };
    let refuse_if_closed = format!(
        "IF has_table_privilege('pg_database', 'SELECT') AND has_table_privilege('pg_db_role_setting', 'SELECT')
            AND current_setting('tidepool_import.passes_fence', true) IS DISTINCT FROM 'on' AND {is_client} THEN
             IF {is_closed} THEN
                 RAISE read_only_sql_transaction USING MESSAGE = 'this database is closed, since its clients have been moved to another';
             END IF;
         END IF;"
    );
    let functions = match side {
        Side::Postgres => concat!(include_str!("draws.sql"), include_str!("fence.sql"))
            .replace("REFUSE_IF_CLOSED", &refuse_if_closed)
            .replace("IS_CLOSED", &is_closed),
        Side::Tidepool => ON_TIDEPOOL.into(),
    };
    client.batch_execute(&format!(
        "{QUIETLY}; {schema} GRANT USAGE ON SCHEMA {NAME} TO PUBLIC;
         CREATE OR REPLACE FUNCTION {NAME}.check() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp
         AS $$ BEGIN {refuse_if_closed} END $$;
         GRANT EXECUTE ON FUNCTION {NAME}.check() TO PUBLIC;
         {functions}"
    ))?;
    let tables = Vec::from_iter(tables.iter().map(u32::to_string)).join(",");
    // A vacuum against wraparound does not give way by itself.
    let make_way = match side {
        Side::Postgres => {
            "PERFORM pg_cancel_backend(pid) FROM pg_stat_progress_vacuum v JOIN pg_stat_activity USING (pid)
             WHERE relid = it.oid AND v.datname = current_database() AND backend_type = 'autovacuum worker';"
        }
        Side::Tidepool => "",
    };
    for_each_table(
        client,
        &format!("oid = ANY ('{{{tables}}}'::oid[])"),
        &format!(
            "{make_way}
             IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = it.oid AND tgname = '{NAME}' AND tgfoid = '{NAME}.refuse'::regproc) THEN
                 EXECUTE format('CREATE TRIGGER {NAME} BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s
                                 EXECUTE FUNCTION {NAME}.refuse()', it.name);
             END IF;
             EXECUTE format('ALTER TABLE ONLY %s ENABLE {mode} TRIGGER {NAME}', it.name)"
        ),
    )
}

/// For the transaction that opens PostgreSQL, so that no client's plan has a function that is then dropped.
pub(crate) fn unfence_draws(postgres: &mut Transaction<'_>) -> Result<(), Error> {
    let is_fenced = "SELECT to_regproc('pg_catalog.tidepool_unfence_draws') IS NOT NULL";
    if postgres.query_one(is_fenced, &[])?.get(0) {
        postgres.batch_execute("SELECT pg_catalog.tidepool_unfence_draws()")?;
    }
    Ok(())
}

/// Comes after the database was opened, so it holds no client up for long, and a failure does no harm.
pub(crate) fn remove(client: &mut Client, tell: &dyn Fn(News<'_>)) {
    let outcome = triggers(client).and_then(|triggers| {
        if triggers.is_some() {
            for_each_table(
                client,
                &format!("oid IN (SELECT tgrelid FROM pg_trigger WHERE tgfoid = '{NAME}.refuse'::regproc)"),
                &format!("SET LOCAL lock_timeout = '2s'; EXECUTE format('DROP TRIGGER {NAME} ON %s', it.name)"),
            )?;
            client.batch_execute(&format!("{QUIETLY}; DROP SCHEMA {NAME} CASCADE"))?;
        }
        Ok(())
    });
    if let Err(error) = outcome {
        tell(News::Warning(&format!(
            "the side that was opened still has triggers named {NAME}, which now refuse nothing: {}. \
            DROP SCHEMA {NAME} CASCADE removes them",
            error.with_cause()
        )));
    }
}

/// Their oids, with those of its event triggers, or `None` if there is no fence. What an ordinary role has made under its name is none.
pub(crate) fn triggers(client: &mut Client) -> Result<Option<Vec<u32>>, Error> {
    let sql = "SELECT ARRAY(SELECT oid FROM pg_trigger WHERE tgfoid = p.oid
                            UNION ALL SELECT e.oid FROM pg_event_trigger e JOIN pg_proc f ON f.oid = evtfoid WHERE f.pronamespace = n.oid)
        FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
        WHERE nspname = $1 AND proname = 'refuse' AND pronargs = 0
          AND NOT EXISTS (SELECT FROM pg_roles WHERE oid IN (proowner, nspowner) AND NOT rolsuper)";
    Ok(client.query_opt(sql, &[&NAME])?.map(|row| row.get(0)))
}

/// No event trigger of the application's should take this for a migration.
const QUIETLY: &str = "SET LOCAL session_replication_role = replica";

/// One transaction each, so that it deadlocks with no one. The caller's next commit makes them durable.
fn for_each_table(client: &mut Client, condition: &str, step: &str) -> Result<(), Error> {
    Ok(client.batch_execute(&format!(
        "DO $$ DECLARE it record; BEGIN
             FOR it IN SELECT oid, oid::regclass::text AS name FROM pg_class WHERE {condition} LOOP
                 {QUIETLY}; SET LOCAL synchronous_commit = off;
                 {step};
                 COMMIT;
             END LOOP;
         END $$"
    ))?)
}
