//! The last step: stop the source's writers, apply the rest, and carry across what is not in the log.

use std::time::{Duration, Instant};

use postgres::Client;
use postgres::types::PgLsn;

use super::progress::Stage;
use super::rows::compare;
use super::stream::Stream;
use super::walsender::Lsn;
use super::{CutOver, Import, current_schema};
use crate::address::APPLICATION;
use crate::rows::{Checksum, list_tables};
use crate::{Error, News, copy_sequences};

/// While the source stands still, its smallest tables are compared once more, for about this long.
const VERIFYING_TIME: Duration = Duration::from_secs(3);
/// Neither side takes longer than the rest of the ten seconds over a table of this many pieces.
const MAX_VERIFIED_PIECES: usize = 4;

impl Import<'_> {
    pub(super) fn cut_over(&mut self, mut stream: Stream<'_>) -> Result<CutOver, Error> {
        current_schema(self.source, Some(&self.progress))?;
        let began = Instant::now();
        let end = freeze(&mut self.reader)?;
        stream.apply_until(end, &mut self.reader, &mut self.progress)?;
        copy_sequences(&mut self.reader, &mut self.keeper, self.schema)?;
        let mut transaction = self.keeper.transaction()?;
        let warnings = crate::roles::carry(&mut self.reader, &mut transaction)?;
        transaction.commit()?;
        warnings.iter().for_each(|warning| (self.tell)(News::Warning(warning)));

        let mut tables = list_tables(&mut self.reader)?;
        tables.sort_by_key(|table| table.blocks);
        let (verifying, mut verified) = (Instant::now(), Vec::new());
        for table in tables.iter().filter(|table| table.pieces().count() <= MAX_VERIFIED_PIECES) {
            let replica =
                self.replicas.values().find(|it| it.table.quoted_name == table.quoted_name);
            if let Some(replica) = replica.filter(|_| verifying.elapsed() < VERIFYING_TIME) {
                let all = format!("ONLY {}", table.quoted_name);
                let sent = Checksum::read(&mut self.reader, table, &all)?;
                let rows = compare(replica, sent, Checksum::read(&mut self.keeper, table, &all)?)?;
                verified.push((table.quoted_name.clone(), rows));
            }
        }
        // Read-only is only a default, which a client can override.
        let last = flush(&mut self.reader)?;
        if stream.has_changes_before(last, &self.progress)? {
            return Err(Error::Unfit("a client has written to the source though it is read-only; stop it, and cut over again".into()));
        }
        self.progress.reach(Stage::CutOver, &mut self.keeper)?;
        Ok(CutOver { pause: began.elapsed(), tables: self.replicas.len(), verified })
    }
}

/// Returns a position after the source's last commit.
fn freeze(source: &mut Client) -> Result<Lsn, Error> {
    let database: String = source.query_one("SELECT quote_ident(current_database())", &[])?.get(0);
    let prepared = "SELECT FROM pg_prepared_xacts WHERE database = current_database()";
    if !source.query(prepared, &[])?.is_empty() {
        return Err(Error::Unfit("the source has prepared transactions; finish them first".into()));
    }
    source.batch_execute(&format!(
        "ALTER DATABASE {database} SET default_transaction_read_only = on"
    ))?;
    // Those that connect from now on are read-only.
    let now: std::time::SystemTime = source.query_one("SELECT clock_timestamp()", &[])?.get(0);
    let end_sessions = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity
        WHERE datname = current_database() AND backend_type = 'client backend'
          AND application_name <> $1 AND backend_start <= $2";
    while !source.query(end_sessions, &[&APPLICATION, &now])?.is_empty() {
        std::thread::sleep(Duration::from_millis(10));
    }
    flush(source)
}

/// Returns a position after every commit so far. One that waits for the disk takes all earlier ones with it.
fn flush(source: &mut Client) -> Result<Lsn, Error> {
    source.batch_execute("SET synchronous_commit = local; SELECT pg_logical_emit_message(true, 'tidepool', 'cutover')")?;
    Ok(source.query_one("SELECT pg_current_wal_flush_lsn()", &[])?.get::<_, PgLsn>(0).into())
}
