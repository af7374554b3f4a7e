//! The last step: stop the source's writers, apply the rest, and carry across what is not in the log.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use postgres::types::PgLsn;
use postgres::{Client, Transaction};

use super::progress::Stage;
use super::stream::Stream;
use super::walsender::Lsn;
use super::{CutOver, Import, current_schema};
use crate::access::{Access, Occasion, take_back};
use crate::address::{APPLICATION, Address};
use crate::differences::Differences;
use crate::rows::{compare_smallest, list_tables};
use crate::{Error, News, copy_sequences};

/// While the source stands still, its smallest tables are compared once more, for about this long.
const VERIFYING_TIME: Duration = Duration::from_secs(3);

impl Import<'_> {
    pub(super) fn cut_over(&mut self, stream: Stream<'_>) -> Result<CutOver, Error> {
        // All is asked first so as not to stop the source in vain, and again once nothing can change.
        self.check_source()?;
        let mut rehearsal = self.keeper.transaction()?;
        let differences =
            carry(self.source, &mut self.reader, &self.progress.undo, &mut rehearsal)?;
        rehearsal.rollback()?;
        differences.check(self.options, self.tell)?;
        let began = Instant::now();
        let end = freeze(&mut self.reader, self.tell)?;
        self.finish(stream, end, began).inspect_err(|error| {
            if !error.is_transient() {
                (self.tell)(News::Warning(
                    "the source is still closed. To open it, SET default_transaction_read_only = off there, and \
                    ALTER DATABASE ... RESET default_transaction_read_only and CONNECTION LIMIT -1",
                ));
            }
        })
    }

    /// `end` is after the source's last commit.
    fn finish(
        &mut self,
        mut stream: Stream<'_>,
        end: Lsn,
        began: Instant,
    ) -> Result<CutOver, Error> {
        self.check_source()?;
        stream.apply_until(end, None, &mut self.keeper, &mut self.progress)?;
        copy_sequences(&mut self.reader, &mut self.keeper, |it| self.schema.creates(it))?;

        let mut tables = list_tables(&mut self.reader)?;
        tables.retain(|table| self.replicas.contains_key(&table.relation));
        let (verified, unverified) =
            compare_smallest(tables, &mut self.reader, &mut self.keeper, VERIFYING_TIME)?;
        let last = flush(&mut self.reader)?;
        if stream.has_changes_before(last, &self.progress)? {
            return Err(Error::Unfit("a superuser or a background worker has written to the source though it is closed; stop it, and cut over again".into()));
        }

        crate::way_back::make_slot(
            &mut self.reader,
            &mut self.keeper,
            self.options.way_back.is_some(),
        )?;
        let mut transaction = self.keeper.transaction()?;
        carry(self.source, &mut self.reader, &self.progress.undo, &mut transaction)?
            .report(self.options, self.tell)?;
        self.schema.finish(&mut transaction)?;
        self.progress.reach(Stage::CutOver, &mut transaction)?;
        transaction.commit()?;
        Ok(CutOver { pause: began.elapsed(), verified, unverified })
    }

    /// The schema must be the same, and nothing may be left that can commit without a client.
    fn check_source(&mut self) -> Result<(), Error> {
        if !current_schema(self.source, Some(&self.progress))?.new_partitions.is_empty() {
            return Err(Error::NewPartitions);
        }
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

/// Replaces the roles' rights and the settings with those of now, and looks for what else the source
/// has gained that is not in its log.
fn carry(
    address: &Address,
    source: &mut Client,
    undo: &[String],
    target: &mut Transaction<'_>,
) -> Result<Differences, Error> {
    take_back(undo, target)?;
    let mut differences = crate::survey(source, target)?;
    let access = Access::with_roles(address, source, target, Occasion::Cutover)?;
    differences.extend(access.carry(target)?.differences);
    Ok(differences)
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
