//! The last step: stop the source's writers, apply the rest, and carry across what is not in the log.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use postgres::Client;
use postgres::types::PgLsn;

use super::progress::Stage;
use super::rows::compare;
use super::stream::Stream;
use super::walsender::Lsn;
use super::{CutOver, Import, current_schema};
use crate::access::{Access, take_back};
use crate::address::APPLICATION;
use crate::rows::{Checksum, list_tables};
use crate::{Error, News, copy_sequences, schema};

/// While the source stands still, its smallest tables are compared once more, for about this long.
const VERIFYING_TIME: Duration = Duration::from_secs(3);
/// Neither side takes longer than the rest of the ten seconds over a table of this many blocks.
const MAX_VERIFIED_BLOCKS: i64 = 8192;

impl Import<'_> {
    pub(super) fn cut_over(&mut self, mut stream: Stream<'_>) -> Result<CutOver, Error> {
        // Both are asked first so as not to stop the source in vain, and again once nothing can change.
        self.check_source()?;
        let began = Instant::now();
        let end = freeze(&mut self.reader, self.tell)?;
        self.check_source()?;
        stream.apply_until(end, None, &mut self.keeper, &mut self.progress)?;
        copy_sequences(&mut self.reader, &mut self.keeper, self.schema)?;

        let mut tables = list_tables(&mut self.reader)?;
        tables.sort_by_key(|table| table.blocks);
        let (verifying, mut verified, mut unverified) = (Instant::now(), Vec::new(), Vec::new());
        for table in tables {
            let Some(replica) = self.replicas.get(&table.relation) else { continue };
            if table.blocks > MAX_VERIFIED_BLOCKS || verifying.elapsed() > VERIFYING_TIME {
                unverified.push(table.quoted_name);
                continue;
            }
            let sent = Checksum::read(&mut self.reader, &table, None)?;
            let rows = compare(replica, sent, Checksum::read(&mut self.keeper, &table, None)?)?;
            verified.push((table.quoted_name, rows));
        }
        let last = flush(&mut self.reader)?;
        if stream.has_changes_before(last, &self.progress)? {
            return Err(Error::Unfit("a superuser or a background worker has written to the source though it is closed; stop it, and cut over again".into()));
        }

        let mut transaction = self.keeper.transaction()?;
        take_back(&self.progress.undo, &mut transaction)?;
        let access = Access::with_roles(&mut self.reader, &mut transaction, true)?;
        let warnings = access.carry(&mut transaction)?.warnings;
        self.schema.apply(&mut transaction, schema::Stage::Last)?;
        self.progress.reach(Stage::CutOver, &mut transaction)?;
        transaction.commit()?;
        warnings.iter().for_each(|warning| (self.tell)(News::Warning(warning)));
        Ok(CutOver { pause: began.elapsed(), verified, unverified })
    }

    /// The schema must be the same, and nothing may be left that can commit without a client.
    fn check_source(&mut self) -> Result<(), Error> {
        current_schema(self.source, Some(&self.progress))?;
        let sql = "
            SELECT 'prepared transactions; finish them' FROM pg_prepared_xacts WHERE database = current_database()
            UNION ALL
            SELECT 'subscriptions; disable them' FROM pg_subscription JOIN pg_database d ON d.oid = subdbid
            WHERE subenabled AND datname = current_database()";
        match self.reader.query(sql, &[])?.first().map(|row| row.get::<_, &str>(0)) {
            Some(writers) => Err(Error::Unfit(format!("the source has {writers} first"))),
            None => Ok(()),
        }
    }
}

/// Returns a position after the source's last commit.
fn freeze(source: &mut Client, tell: &dyn Fn(News<'_>)) -> Result<Lsn, Error> {
    let database: String = source.query_one("SELECT quote_ident(current_database())", &[])?.get(0);
    // Read-only is only a default, which drivers override unasked. The limit keeps all but superusers out.
    source.batch_execute(&format!(
        "ALTER DATABASE {database} CONNECTION LIMIT 0;
         ALTER DATABASE {database} SET default_transaction_read_only = on"
    ))?;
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
            "{name} was connected to the source, and is a superuser, whom nothing keeps out. If that was \
            an application, stop it: what it writes there from now on is not copied"
        )));
    }
    flush(source)
}

/// Returns a position after every commit so far. One that waits for the disk takes all earlier ones with it.
fn flush(source: &mut Client) -> Result<Lsn, Error> {
    source.batch_execute("SET synchronous_commit = local; SELECT pg_logical_emit_message(true, 'tidepool', 'cutover')")?;
    Ok(source.query_one("SELECT pg_current_wal_flush_lsn()", &[])?.get::<_, PgLsn>(0).into())
}
