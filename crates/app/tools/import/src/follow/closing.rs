//! Closing the source for a cutover, and opening it again if that fails.
//!
//! **Invariant.** Whoever does either holds [`CLOSER`] there, and held the import's lock on the target after it got that.
//! So no run that has been replaced opens the source under its successor.

use std::collections::BTreeSet;
use std::time::Duration;

use postgres::types::PgLsn;
use postgres::{Client, GenericClient, Transaction};

use super::walsender::Lsn;
use crate::address::APPLICATION;
use crate::fence::{self, Side};
use crate::notes::{self, Note, database_of};
use crate::{Error, News};

const CLOSER: i64 = 0x7469_6465_0004;

/// Takes [`CLOSER`], from an earlier run if need be.
pub(super) fn take_charge(source: &mut Client, keeper: &mut Client) -> Result<(), Error> {
    source.batch_execute(&format!(
        "SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_database d ON d.oid = database
         WHERE locktype = 'advisory' AND (classid::bigint << 32 | objid::bigint) = {CLOSER}
           AND datname = current_database() AND pid <> pg_backend_pid();
         SELECT pg_advisory_lock({CLOSER})"
    ))?;
    Ok(keeper.batch_execute("SELECT")?)
}

/// The name of the import that has closed the source, if it is closed still.
pub(crate) fn closed_by(source: &mut Client) -> Result<Option<String>, Error> {
    if connection_limit(source)? == 0 { Note::Cutover.read(source) } else { Ok(None) }
}

/// Its rows are out of date, and a second cutover would make two live copies.
pub(super) fn refuse_if_closed(source: &mut Client) -> Result<(), Error> {
    match closed_by(source)? {
        None => Ok(()),
        Some(import) => Err(Error::Unfit(format!(
            "the source has been closed for a cutover to another target, by {import}. If that target is not in use, \
            open the source with ALTER DATABASE ... CONNECTION LIMIT -1"
        ))),
    }
}

fn connection_limit(source: &mut impl GenericClient) -> Result<i32, Error> {
    let sql = "SELECT datconnlimit FROM pg_database WHERE datname = current_database()";
    Ok(source.query_one(sql, &[])?.get(0))
}

/// Undoes [`close`], if this import has done that. Its cutover must be known not to have committed.
pub(super) fn reopen(
    source: &mut Client,
    import: &str,
    tell: &dyn Fn(News<'_>),
) -> Result<(), Error> {
    // A cutover drops the slot. Without one, the target is an old copy of the one that was cut over to.
    let slot =
        source.query_opt("SELECT FROM pg_replication_slots WHERE slot_name = $1", &[&import])?;
    if slot.is_some() && closed_by(source)?.is_some_and(|name| name == import) {
        let mut transaction = source.transaction()?;
        open(&mut transaction)?;
        transaction.commit()?;
        tell(News::Progress("The cutover did not finish, so the source is open again."));
        fence::remove(source, tell);
    }
    Ok(())
}

/// Makes the database as open as it was before the cutover.
pub(crate) fn open(source: &mut Transaction<'_>) -> Result<(), Error> {
    let limit: i32 =
        Note::ConnectionLimit.take(source)?.and_then(|it| it.parse().ok()).unwrap_or(-1);
    let database = database_of(source)?;
    source.batch_execute(&format!("ALTER DATABASE {database} CONNECTION LIMIT {limit}"))?;
    Note::Cutover.take(source)?;
    fence::unfence_draws(source)?;
    notes::restore_read_only(source)
}

/// Returns a position after the source's last commit.
pub(super) fn close(
    source: &mut Client,
    import: &str,
    tables: &[u32],
    tell: &dyn Fn(News<'_>),
) -> Result<Lsn, Error> {
    refuse_if_closed(source)?;
    let mut transaction = source.transaction()?;
    let (database, limit) = (database_of(&mut transaction)?, connection_limit(&mut transaction)?);
    Note::Cutover.write(&mut transaction, import)?;
    Note::ConnectionLimit.write(&mut transaction, &limit.to_string())?;
    Note::Returned.take(&mut transaction)?;
    // Read-only is only a default, which drivers override unasked. The limit keeps all but superusers out.
    notes::make_read_only(&mut transaction)?;
    transaction.batch_execute(&format!("ALTER DATABASE {database} CONNECTION LIMIT 0"))?;
    transaction.commit()?;
    let now: std::time::SystemTime = source.query_one("SELECT clock_timestamp()", &[])?.get(0);
    // One that has passed the limit is not yet listed as a session, but holds this lock until it is.
    source.batch_execute(
        "SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_database d ON d.oid = objid
         WHERE locktype = 'object' AND classid = 'pg_database'::regclass AND datname = current_database()",
    )?;
    let end_sessions = "SELECT usename::text, usesuper, pg_terminate_backend(pid)
        FROM pg_stat_activity LEFT JOIN pg_user USING (usename)
        WHERE datname = current_database() AND backend_type = 'client backend'
          AND (application_name, usename) IS DISTINCT FROM ($1, session_user) AND backend_start <= $2";
    let mut superusers = BTreeSet::<String>::new();
    loop {
        let ended = source.query(end_sessions, &[&APPLICATION, &now])?;
        if ended.is_empty() {
            break;
        }
        let is_superuser = |row: &&postgres::Row| row.get::<_, Option<bool>>(1) == Some(true);
        superusers.extend(ended.iter().filter(is_superuser).map(|row| row.get(0)));
        std::thread::sleep(Duration::from_millis(10));
    }
    for name in superusers {
        tell(News::Warning(&format!(
            "{name} was connected to the source, and is a superuser, who can connect again. If that was \
            an application, stop it: its writes there are refused from now on, and it reads old rows"
        )));
    }
    fence::raise(source, Side::Postgres, tables)?;
    flush(source)
}

/// Returns a position after every commit so far. One that waits for the disk takes all earlier ones with it.
pub(super) fn flush(source: &mut Client) -> Result<Lsn, Error> {
    source.batch_execute("SET synchronous_commit = local; SELECT pg_logical_emit_message(true, 'tidepool', 'cutover')")?;
    Ok(source.query_one("SELECT pg_current_wal_flush_lsn()", &[])?.get::<_, PgLsn>(0).into())
}
