//! The way back: after a cutover the old PostgreSQL subscribes to tidepool, so that `tidepool go-back` takes seconds.
//!
//! The slot is made after the import's last write and before any client is let in. So the subscription needs no copy, and
//! nothing comes back that came from there.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use postgres::Client;
use postgres::config::Host;
use postgres::types::PgLsn;

use crate::address::Address;
use crate::rows::{Compared, list_tables};
use crate::{CutOver, Error, News};

/// Of the publication and the subscription. The slot and the role have the database's number after it.
const NAME: &str = "tidepool_way_back";
const POLL: Duration = Duration::from_millis(10);
/// Tidepool is closed only when PostgreSQL is at most this far behind.
const MOST_LAG: Duration = Duration::from_secs(1);
const MOST_SILENCE: Duration = Duration::from_secs(120);
const VERIFYING_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, clap::Args)]
#[command(
    after_help = "Passwords are best left out of the URLs. PostgreSQL's is then PGPASSWORD, and tidepool's is TIDEPOOL_PASSWORD."
)]
pub struct GoBackOptions {
    /// The database that was imported with --way-back, as postgres://USER@HOST:PORT/DATABASE
    #[arg(env = "TIDEPOOL_IMPORT_FROM", hide_env_values = true)]
    postgres: String,
    /// Where it was imported to
    #[arg(long, env = "TIDEPOOL_IMPORT_TO", hide_env_values = true)]
    #[arg(default_value = "postgres://tidepool@127.0.0.1:5433/tidepool")]
    from: String,
    /// Do without tidepool, which is down for good, and so without the commits that it has not sent
    #[arg(long, env = "TIDEPOOL_GO_BACK_ACCEPT_LOSS")]
    accept_loss: bool,
}

fn texts(client: &mut Client, sql: &str) -> Result<Vec<String>, Error> {
    Ok(client.query(sql, &[])?.iter().map(|row| row.get(0)).collect())
}

fn slot_name(tidepool: &mut Client) -> Result<String, Error> {
    let sql =
        format!("SELECT '{NAME}_' || oid FROM pg_database WHERE datname = current_database()");
    Ok(texts(tidepool, &sql)?.concat())
}

fn database_of(client: &mut Client) -> Result<String, Error> {
    Ok(texts(client, "SELECT quote_ident(current_database())")?.concat())
}

fn has_subscription(postgres: &mut Client) -> Result<bool, Error> {
    let sql = "SELECT FROM pg_subscription JOIN pg_database d ON d.oid = subdbid WHERE subname = $1 AND datname = current_database()";
    Ok(postgres.query_opt(sql, &[&NAME])?.is_some())
}

/// Comes after the import's last write to the tables. Without `is_wanted`, it only removes what an earlier attempt has left.
pub(crate) fn make_slot(
    postgres: &mut Client,
    tidepool: &mut Client,
    is_wanted: bool,
) -> Result<(), Error> {
    let slot = slot_name(tidepool)?;
    tidepool.execute(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1",
        &[&slot],
    )?;
    tidepool.batch_execute(&format!("DROP PUBLICATION IF EXISTS {NAME}"))?;
    if is_wanted {
        // The import's own schema is only on one side.
        let sql = "SELECT quote_ident(nspname) FROM pg_namespace WHERE nspname !~ '^pg_|^information_schema$'";
        let (theirs, mut schemas) = (texts(postgres, sql)?, texts(tidepool, sql)?);
        schemas.retain(|schema| theirs.contains(schema));
        tidepool.batch_execute(&format!(
            "CREATE PUBLICATION {NAME} FOR TABLES IN SCHEMA {}",
            schemas.join(", ")
        ))?;
        tidepool
            .execute("SELECT FROM pg_create_logical_replication_slot($1, 'pgoutput')", &[&slot])?;
    }
    Ok(())
}

/// Comes once the cutover is final, and does nothing unless that has made a slot. `route` is for libpq, and overrides the import's own.
pub(crate) fn subscribe(
    postgres: &mut Client,
    tidepool: &mut Client,
    address: &Address,
    route: &str,
) -> Result<(), Error> {
    let (slot, database) = (slot_name(tidepool)?, database_of(tidepool)?);
    if tidepool
        .query_opt("SELECT FROM pg_replication_slots WHERE slot_name = $1", &[&slot])?
        .is_none()
        || has_subscription(postgres)?
    {
        return Ok(());
    }
    let random =
        ring::rand::generate(&ring::rand::SystemRandom::new()).expect("the system has randomness");
    let password = format!("{:032x}", u128::from_le_bytes(random.expose()));
    let is_new = tidepool.query_opt("SELECT FROM pg_roles WHERE rolname = $1", &[&slot])?.is_none();
    tidepool.batch_execute(&format!(
        "{} ROLE {slot} LOGIN REPLICATION BYPASSRLS PASSWORD '{password}';
         GRANT pg_read_all_data TO {slot}; GRANT CONNECT ON DATABASE {database} TO {slot}",
        if is_new { "CREATE" } else { "ALTER" }
    ))?;
    let hosts = address
        .config
        .get_hosts()
        .iter()
        .filter_map(|host| if let Host::Tcp(name) = host { Some(name.clone()) } else { None });
    let parts = [
        ("host", Vec::from_iter(hosts).join(",")),
        ("port", Vec::from_iter(address.config.get_ports().iter().map(u16::to_string)).join(",")),
        ("dbname", texts(tidepool, "SELECT current_database()::text")?.concat()),
        ("sslmode", address.ssl_mode.clone()),
        ("sslrootcert", address.root_certificate.clone().unwrap_or_default()),
        ("user", slot.clone()),
        ("password", password),
    ];
    let keywords = parts.map(|(name, value)| {
        format!("{name}='{}' ", value.replace('\\', r"\\").replace('\'', r"\'"))
    });
    let connection: String = postgres
        .query_one("SELECT quote_literal($1::text)", &[&(keywords.concat() + route)])?
        .get(0);
    Ok(postgres.batch_execute(&format!(
        "BEGIN READ WRITE;
         CREATE SUBSCRIPTION {NAME} CONNECTION {connection} PUBLICATION {NAME} WITH (slot_name = {slot}, create_slot = false, copy_data = false);
         COMMIT"
    ))?)
}

/// Can be run again if it fails.
pub fn go_back(options: &GoBackOptions, tell: &dyn Fn(News<'_>)) -> Result<CutOver, Error> {
    let postgres = &mut Address::of_source(&options.postgres)?.connect()?;
    postgres.batch_execute("SET default_transaction_read_only = off")?;
    if !has_subscription(postgres)? {
        return Err(Error::Unfit(
            "this database does not follow tidepool; it must have been cut over with --way-back"
                .into(),
        ));
    }
    if options.accept_loss {
        let began = Instant::now();
        stop_applying(postgres)?;
        derive_sequences(postgres, tell)?;
        reopen(postgres, tell)?;
        return Ok(CutOver {
            pause: began.elapsed(),
            verified: Vec::new(),
            unverified: Vec::new(),
        });
    }
    let tidepool = &mut Address::of_target(&options.from)?.connect()?;
    // All is tried first, so as not to close tidepool in vain.
    check_coverage(postgres, tidepool)?;
    crate::copy_sequences(tidepool, postgres, |_| true)?;
    while catch_up(postgres, tidepool)?.1 > MOST_LAG {
        tell(News::Progress("PostgreSQL is catching up."));
    }
    let began = Instant::now();
    close(tidepool, tell)?;
    check_coverage(postgres, tidepool)?;
    let (end, _) = catch_up(postgres, tidepool)?;
    crate::copy_sequences(tidepool, postgres, |_| true)?;
    let (verified, unverified) = compare_small_tables(postgres, tidepool)?;
    if position_of(tidepool)? != end {
        return Err(Error::Unfit("a superuser, or a client of another database with a slot, has written to tidepool; stop it, and go back again".into()));
    }
    stop_applying(postgres)?;
    reopen(postgres, tell)?;
    let pause = began.elapsed();
    let role = slot_name(tidepool)?;
    make_slot(postgres, tidepool, false)?;
    tidepool.batch_execute(&format!("DROP OWNED BY {role}; DROP ROLE {role}"))?;
    Ok(CutOver { pause, verified, unverified })
}

fn check_coverage(postgres: &mut Client, tidepool: &mut Client) -> Result<(), Error> {
    let followed = format!(
        "SELECT srrelid::regclass::text FROM pg_subscription_rel JOIN pg_subscription s ON s.oid = srsubid
         WHERE subname = '{NAME}' AND srsubstate = 'r'"
    );
    let followed = BTreeSet::from_iter(texts(postgres, &followed)?);
    let mut missing = texts(
        tidepool,
        "SELECT oid::regclass::text FROM pg_class WHERE relkind = 'r' AND pg_relation_is_publishable(oid)",
    )?;
    missing.retain(|table| !followed.contains(table));
    if !missing.is_empty() {
        return Err(Error::Unfit(format!(
            "PostgreSQL does not follow {}; create that there, and run ALTER SUBSCRIPTION {NAME} REFRESH PUBLICATION",
            missing.join(", ")
        )));
    }
    match texts(tidepool, "SELECT gid FROM pg_prepared_xacts WHERE database = current_database()")?
        .first()
    {
        Some(name) => Err(Error::Unfit(format!(
            "tidepool has the prepared transaction {name:?}; finish it first"
        ))),
        None => Ok(()),
    }
}

fn position_of(tidepool: &mut Client) -> Result<PgLsn, Error> {
    Ok(tidepool.query_one("SELECT pg_current_wal_lsn()", &[])?.get(0))
}

/// Waits until PostgreSQL has applied every commit so far. Returns how far that is, and how long it took.
fn catch_up(postgres: &mut Client, tidepool: &mut Client) -> Result<(PgLsn, Duration), Error> {
    // A keepalive sets the latter, once all before it is applied.
    let sql = "SELECT max(received_lsn), max(latest_end_lsn) FROM pg_stat_subscription
               WHERE subname = $1 AND relid IS NULL AND subid IN (SELECT srsubid FROM pg_subscription_rel)";
    let (end, began) = (position_of(tidepool)?, Instant::now());
    let mut furthest = (None, began);
    loop {
        let row = postgres.query_one(sql, &[&NAME])?;
        let [received, applied] = [0, 1].map(|column| row.get::<_, Option<PgLsn>>(column));
        if applied >= Some(end) {
            return Ok((end, began.elapsed()));
        } else if received > furthest.0 {
            furthest = (received, Instant::now());
        } else if furthest.1.elapsed() > MOST_SILENCE {
            return Err(Error::Unfit(format!(
                "the subscription {NAME} makes no progress; PostgreSQL's log says why"
            )));
        }
        std::thread::sleep(POLL);
    }
}

/// Keeps out all but superusers and the subscription.
fn close(tidepool: &mut Client, tell: &dyn Fn(News<'_>)) -> Result<(), Error> {
    let (database, subscriber) = (database_of(tidepool)?, slot_name(tidepool)?);
    let rights = texts(tidepool, "SELECT coalesce(datacl::text, 'the usual') FROM pg_database WHERE datname = current_database()")?.concat();
    tell(News::Progress(&format!(
        "Closing tidepool. To open it again, reset default_transaction_read_only for the database, and grant CONNECT. Its privileges were: {rights}"
    )));
    let roles = texts(
        tidepool,
        &format!("SELECT quote_ident(rolname) FROM pg_roles WHERE rolname <> '{subscriber}'"),
    )?
    .join(", ");
    tidepool.batch_execute("SET default_transaction_read_only = off")?;
    tidepool.batch_execute(&format!(
        "REVOKE CONNECT ON DATABASE {database} FROM PUBLIC, {roles};
         ALTER DATABASE {database} SET default_transaction_read_only = on"
    ))?;
    let end_sessions = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity
        WHERE datname = current_database() AND pid <> pg_backend_pid() AND usename <> $1 AND client_addr IS NOT NULL AND backend_start <= $2";
    let now: std::time::SystemTime = tidepool.query_one("SELECT clock_timestamp()", &[])?.get(0);
    while tidepool.execute(end_sessions, &[&subscriber, &now])? > 0 {
        std::thread::sleep(POLL);
    }
    Ok(())
}

fn compare_small_tables(postgres: &mut Client, tidepool: &mut Client) -> Result<Compared, Error> {
    let followed = postgres.query("SELECT srrelid FROM pg_subscription_rel", &[])?;
    let mut tables = list_tables(postgres)?;
    tables.retain(|table| followed.iter().any(|row| row.get::<_, u32>(0) == table.relation));
    crate::rows::compare_smallest(tables, postgres, tidepool, VERIFYING_TIME)
}

fn stop_applying(postgres: &mut Client) -> Result<(), Error> {
    postgres.batch_execute(&format!("ALTER SUBSCRIPTION {NAME} DISABLE"))?;
    let at_work = "SELECT FROM pg_stat_subscription JOIN pg_stat_activity USING (pid) WHERE subname = $1 AND datname = current_database()";
    while postgres.execute(at_work, &[&NAME])? > 0 {
        std::thread::sleep(POLL);
    }
    Ok(())
}

fn reopen(postgres: &mut Client, tell: &dyn Fn(News<'_>)) -> Result<(), Error> {
    let database = database_of(postgres)?;
    postgres.batch_execute(&format!(
        "ALTER SUBSCRIPTION {NAME} SET (slot_name = NONE); DROP SUBSCRIPTION {NAME};
         ALTER DATABASE {database} RESET default_transaction_read_only; ALTER DATABASE {database} CONNECTION LIMIT -1"
    ))?;
    let stale = texts(
        postgres,
        "SELECT oid::regclass::text FROM pg_class WHERE relkind = 'm' OR relkind = 'r' AND relpersistence = 'u'",
    )?;
    if !stale.is_empty() {
        tell(News::Warning(&format!(
            "materialized views and unlogged tables are as at the cutover: {}",
            stale.join(", ")
        )));
    }
    Ok(())
}

/// Moves each sequence past the values of the columns that draw from it.
fn derive_sequences(postgres: &mut Client, tell: &dyn Fn(News<'_>)) -> Result<(), Error> {
    let sql = "
        WITH uses(seqrelid, attrelid, attnum) AS (
            SELECT objid, refobjid, refobjsubid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype IN ('a', 'i')
            UNION SELECT refobjid, adrelid, adnum FROM pg_depend JOIN pg_attrdef d ON (d.tableoid, d.oid) = (classid, objid)
        )
        SELECT seqrelid::regclass::text, seqincrement > 0, string_agg(format('(SELECT %s(%s)::bigint FROM %s)',
            CASE WHEN seqincrement > 0 THEN 'max' ELSE 'min' END, quote_ident(attname), attrelid::regclass), ', ') FILTER (WHERE attname IS NOT NULL)
        FROM pg_sequence LEFT JOIN (
            SELECT seqrelid, attrelid, attname FROM uses JOIN pg_attribute USING (attrelid, attnum)
            WHERE atttypid = ANY ('{int2, int4, int8, numeric}'::regtype[])
        ) numbers USING (seqrelid) GROUP BY 1, 2";
    for row in postgres.query(sql, &[])? {
        let (name, furthest): (&str, _) =
            (row.get(0), if row.get(1) { "greatest" } else { "least" });
        let Some(values) = row.get::<_, Option<&str>>(2) else {
            tell(News::Warning(&format!(
                "no column shows how far {name} has got; set it yourself"
            )));
            continue;
        };
        postgres.execute(
            &format!(
                "SELECT setval($1::text::regclass, {furthest}(last_value, {values})) FROM {name}"
            ),
            &[&name],
        )?;
    }
    Ok(())
}
