//! Making the way back, as a part of the cutover.
//!
//! The slot is made after the import's last write and before any client is let in. So the subscription needs no copy, and
//! nothing comes back that came from there.

use std::time::Duration;

use postgres::config::Host;
use postgres::{Client, Transaction};
use postgres_protocol::escape::{escape_identifier, escape_literal};

use super::subscription::Subscription;
use super::{NAME, coverage, suspension};
use crate::address::{Address, SILENCE};
use crate::differences::Differences;
use crate::inventory::objects;
use crate::notes::database_of;
use crate::{Error, News};

const LONGEST_LOGIN: Duration = Duration::from_secs(60);

/// PostgreSQL finds the row of a table without a key by each type's own equality.
const WITHOUT_EQUALITY: &str = "
    WITH RECURSIVE within(relation, name, type) AS (
        SELECT c.oid, attname, atttypid FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0
        WHERE relkind = 'r' AND relreplident = 'f'
          AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary AND indimmediate)
        UNION SELECT relation, name, greatest(typelem, typbasetype) FROM within JOIN pg_type t ON t.oid = type
    )
    SELECT DISTINCT format('a way back for %s.%I', relation::regclass, name) FROM within JOIN pg_type t ON t.oid = type
    WHERE typtype = 'b' AND typcategory <> 'A' AND NOT EXISTS (
        SELECT FROM pg_opclass JOIN pg_am a ON a.oid = opcmethod AND amname IN ('btree', 'hash')
        WHERE opcdefault AND (opcintype = type OR opcintype IN (
            SELECT casttarget FROM pg_cast WHERE castsource = type AND castmethod = 'b' AND castcontext = 'i')))";

/// The stream names only the partitions, and PostgreSQL wants their parent truncated too.
const NOT_TO_TRUNCATE: &str = "
    SELECT DISTINCT format('a TRUNCATE of %s would stop the way back, since a partitioned table refers to it; use DELETE',
                           confrelid::regclass)
    FROM pg_constraint JOIN pg_class c ON c.oid = conrelid WHERE contype = 'f' AND relkind = 'p' AND conparentid = 0";

/// Subscribes on trial, and says what PostgreSQL could not apply. It leaves nothing on either side.
pub(crate) fn rehearse(
    postgres: &mut Client,
    tidepool: &mut Client,
    address: &Address,
    route: &str,
) -> Result<Differences, Error> {
    let has_worker = "SELECT count(pid) < current_setting('max_logical_replication_workers')::int FROM pg_stat_subscription";
    if !postgres.query_one(has_worker, &[])?.get::<_, bool>(0) {
        return Err(Error::Unfit(
            "the source has no worker left for a way back; raise its max_logical_replication_workers".into(),
        ));
    }
    coverage::refuse_extra_tables(postgres, tidepool)?;
    // Any other role with that prefix is taken for a way back whose slot is lost.
    let name = format!("{NAME}_trial_{}", crate::random_word());
    let connection = admit(tidepool, &name, address, route)?;
    let outcome = subscribe_on_trial(postgres, &connection, LONGEST_LOGIN);
    drop_role(tidepool, &name)?;
    if let Some(refusal) = outcome? {
        return Err(Error::Unfit(format!(
            "the source can't subscribe to tidepool for a way back (--way-back=KEYWORDS gives it another route): {refusal}"
        )));
    }
    let mut differences =
        Differences { warnings: objects(postgres, NOT_TO_TRUNCATE)?, ..Differences::default() };
    for object in objects(postgres, WITHOUT_EQUALITY)? {
        differences.refuse(
            object,
            "its table has no key and its type no equality, so PostgreSQL would stop following at the first UPDATE or DELETE there",
        );
    }
    Ok(differences)
}

/// Returns why PostgreSQL can't, if so.
pub(super) fn subscribe_on_trial(
    postgres: &mut Client,
    connection: &str,
    patience: Duration,
) -> Result<Option<String>, Error> {
    let (name, mut trial) = (new_name(), postgres.transaction()?);
    let outcome = create_subscription(&mut trial, &name, connection, &name, patience);
    trial.rollback()?;
    match outcome.as_ref().err().and_then(|error| error.as_db_error()) {
        Some(answer) => Ok(Some(answer.message().to_owned())),
        None => Ok(outcome.map(|()| None)?),
    }
}

/// An import's tables would stop the way back of an earlier one, and its cutover would remove that.
pub(crate) fn refuse_another(tidepool: &mut Client) -> Result<(), Error> {
    match slots(tidepool)?.first() {
        None => Ok(()),
        Some(slot) => Err(Error::Unfit(format!(
            "the target has the way back of another import; use another database, or drop the slot {slot}"
        ))),
    }
}

/// Comes after the import's last write to a logged table.
pub(crate) fn make_slot(postgres: &mut Client, tidepool: &mut Client) -> Result<(), Error> {
    coverage::refuse_extra_tables(postgres, tidepool)?;
    tidepool.batch_execute(&format!("CREATE PUBLICATION {NAME} FOR ALL TABLES"))?;
    let sql = "SELECT FROM pg_create_logical_replication_slot($1, 'pgoutput')";
    Ok(tidepool.execute(sql, &[&new_name()]).map(drop)?)
}

/// Undoes [`make_slot`], if that was done.
pub(crate) fn remove(tidepool: &mut Client) -> Result<(), Error> {
    for slot in slots(tidepool)? {
        let end_reader = "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = $1 AND active";
        let began = std::time::Instant::now();
        while tidepool.execute(end_reader, &[&slot])? > 0 && began.elapsed() < SILENCE {
            std::thread::sleep(super::POLL);
        }
        tidepool.execute("SELECT pg_drop_replication_slot($1)", &[&slot])?;
    }
    Ok(tidepool.batch_execute(&format!("DROP PUBLICATION IF EXISTS {NAME}"))?)
}

/// Comes once the cutover is final, and does nothing unless that has made a slot.
pub(crate) fn subscribe(
    postgres: &mut Client,
    tidepool: &mut Client,
    address: &Address,
    route: &str,
    tell: &dyn Fn(News<'_>),
) -> Result<(), Error> {
    let (Some(slot), None) = (slots(tidepool)?.pop(), Subscription::find(postgres)?) else {
        return Ok(());
    };
    let connection = admit(tidepool, &slot, address, route)?;
    let mut transaction = postgres.transaction()?;
    create_subscription(&mut transaction, &slot, &connection, NAME, LONGEST_LOGIN)?;
    suspension::suspend(&mut transaction, tell)?;
    Ok(transaction.commit()?)
}

pub(super) fn drop_role(tidepool: &mut Client, name: &str) -> Result<(), Error> {
    if tidepool.query_opt("SELECT FROM pg_roles WHERE rolname = $1", &[&name])?.is_some() {
        let role = escape_identifier(name);
        tidepool.batch_execute(&format!("DROP OWNED BY {role}; DROP ROLE {role}"))?;
    }
    Ok(())
}

fn new_name() -> String {
    format!("{NAME}_{}", crate::random_word())
}

fn slots(tidepool: &mut Client) -> Result<Vec<String>, Error> {
    let sql = format!(
        "SELECT slot_name::text FROM pg_replication_slots WHERE database = current_database() AND slot_name ~ '^{NAME}_'"
    );
    objects(tidepool, &sql)
}

/// Makes the role that PostgreSQL logs in as, and returns libpq's keywords for that. `route` overrides the import's own.
fn admit(
    tidepool: &mut Client,
    name: &str,
    address: &Address,
    route: &str,
) -> Result<String, Error> {
    let random =
        ring::rand::generate(&ring::rand::SystemRandom::new()).expect("the system has randomness");
    let password = format!("{:032x}", u128::from_le_bytes(random.expose()));
    let (role, database) = (escape_identifier(name), database_of(tidepool)?);
    drop_role(tidepool, name)?;
    tidepool.batch_execute(&format!(
        "CREATE ROLE {role} LOGIN REPLICATION BYPASSRLS PASSWORD '{password}';
         ALTER ROLE {role} SET default_transaction_read_only = off;
         GRANT pg_read_all_data TO {role}; GRANT CONNECT ON DATABASE {database} TO {role}"
    ))?;
    let hosts = address
        .listed
        .get_hosts()
        .iter()
        .filter_map(|host| if let Host::Tcp(name) = host { Some(name.clone()) } else { None });
    let parts = [
        ("host", Vec::from_iter(hosts).join(",")),
        ("port", Vec::from_iter(address.listed.get_ports().iter().map(u16::to_string)).join(",")),
        ("dbname", objects(tidepool, "SELECT current_database()::text")?.concat()),
        ("sslmode", address.ssl_mode.clone()),
        ("sslrootcert", address.root_certificate.clone().unwrap_or_default()),
        // Either of two paired sites may be the standby. The role's setting keeps a closed database from passing for one.
        ("target_session_attrs", "read-write".to_owned()),
        ("user", name.to_owned()),
        ("password", password),
    ];
    let keywords = parts.map(|(name, value)| {
        format!("{name}='{}' ", value.replace('\\', r"\\").replace('\'', r"\'"))
    });
    Ok(keywords.concat() + route)
}

/// The database is read-only, so a worker could not draw a column's default from a sequence. An owner of
/// its own lifts that for the subscription alone. A worker needs LOGIN, but no password.
fn create_subscription(
    postgres: &mut Transaction<'_>,
    slot: &str,
    connection: &str,
    name: &str,
    patience: Duration,
) -> Result<(), postgres::Error> {
    let (owner, connection) = (escape_identifier(slot), escape_literal(connection));
    // The next statement has a password, which must not reach PostgreSQL's log.
    postgres.batch_execute(&format!(
        "CREATE ROLE {owner} SUPERUSER LOGIN; ALTER ROLE {owner} SET default_transaction_read_only = off;
         SET LOCAL log_min_error_statement = panic; SET LOCAL log_statement = none;
         SET LOCAL log_min_duration_statement = -1; SET LOCAL statement_timeout = {}",
        patience.as_millis()
    ))?;
    postgres.batch_execute(&format!(
        "CREATE SUBSCRIPTION {name} CONNECTION {connection} PUBLICATION {name}
             WITH (slot_name = {owner}, create_slot = false, copy_data = false);
         ALTER SUBSCRIPTION {name} OWNER TO {owner}"
    ))
}
