//! PostgreSQL's subscription: whom it follows, and how far it has come.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use postgres::error::SqlState;
use postgres::types::PgLsn;
use postgres::{Client, Transaction};
use postgres_protocol::escape::escape_identifier;

use super::{MOST_SILENCE, NAME, POLL, setup};
use crate::address::{Address, SILENCE};
use crate::{Error, interruption};

/// A worker that fails this often without getting further has met a change that it can't apply.
const MOST_FAILURES: i64 = 4;
const WATCH: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(super) struct Subscription {
    id: u32,
    pub slot: String,
    is_enabled: bool,
}

impl Subscription {
    pub fn find(postgres: &mut Client) -> Result<Option<Subscription>, Error> {
        let sql = "SELECT s.oid, coalesce(subslotname, subname)::text, subenabled
            FROM pg_subscription s JOIN pg_database d ON d.oid = subdbid
            WHERE subname = $1 AND datname = current_database()";
        let row = postgres.query_opt(sql, &[&NAME])?;
        Ok(row.map(|row| Subscription { id: row.get(0), slot: row.get(1), is_enabled: row.get(2) }))
    }

    /// An earlier release named the slot by the database's number, which other clusters have too. But its password was random.
    pub fn check_password(&self, postgres: &mut Client, tidepool: &Address) -> Result<(), Error> {
        let sql = r"SELECT regexp_match(subconninfo, $$user='(\w+)' password='([0-9a-f]{32})'(?!.*password)$$)
            FROM pg_subscription WHERE oid = $1 AND subslotname !~ '_import_'";
        let row = postgres.query_opt(sql, &[&self.id])?;
        let login = row.and_then(|row| row.get::<_, Option<Vec<String>>>(0));
        let Some([user, password]) = login.as_deref() else { return Ok(()) };
        let mut tidepool = tidepool.clone();
        tidepool.config.user(user).password(password);
        match tidepool.connect_as_it_is() {
            Err(Error::Connect { source, .. })
                if source.code() == Some(&SqlState::INVALID_PASSWORD) =>
            {
                Err(Error::NotThePublisher("it does not know the subscription's password".into()))
            }
            _ => Ok(()),
        }
    }

    /// The slot's name is random, and no backup or standby has slots.
    pub fn check_publisher(&self, tidepool: &mut Client) -> Result<(), Error> {
        let sql = "SELECT FROM pg_replication_slots WHERE slot_name = $1 AND database = current_database()";
        match tidepool.query_opt(sql, &[&self.slot])? {
            Some(_) => Ok(()),
            None => Err(Error::NotThePublisher(format!("it has no slot {}", self.slot))),
        }
    }

    /// One that was promoted or restored, or whose slot was dropped, still has the role of that name.
    pub fn check_publisher_or_heir(&self, tidepool: &mut Client) -> Result<(), Error> {
        let sql = "SELECT FROM pg_database, unnest(datacl::text[]) item
            WHERE datname = current_database() AND starts_with(item, $1 || '=') AND NOT pg_is_in_recovery()";
        match tidepool.query(sql, &[&self.slot])?.is_empty() {
            true => self.check_publisher(tidepool),
            false => Ok(()),
        }
    }

    pub fn check_health(&self, tidepool: &mut Client) -> Result<(), Error> {
        let sql = "SELECT FROM pg_replication_slots WHERE slot_name = $1 AND wal_status = 'lost'";
        if tidepool.query_opt(sql, &[&self.slot])?.is_some() {
            Err(Error::Unfit(format!(
                "the slot {} is lost, so PostgreSQL can't catch up; move out with a dump instead",
                self.slot
            )))
        } else if !self.is_enabled {
            Err(Error::Unfit(format!(
                "PostgreSQL has stopped following; run ALTER SUBSCRIPTION {NAME} ENABLE there"
            )))
        } else {
            Ok(())
        }
    }

    /// Waits for the tables that a REFRESH PUBLICATION has begun to copy.
    pub fn await_copies(&self, postgres: &mut Client) -> Result<(), Error> {
        let began = Instant::now();
        while let Some((name, _)) = tables(postgres)?.into_iter().find(|(_, is_copied)| !is_copied)
        {
            if began.elapsed() > MOST_SILENCE {
                return Err(Error::Unfit(format!(
                    "PostgreSQL has not finished copying {name}; go back once it has, or see in its log why it can't"
                )));
            }
            std::thread::sleep(10 * POLL);
        }
        Ok(())
    }

    /// Waits until PostgreSQL has applied every commit so far. Returns how long that took.
    pub fn catch_up(
        &self,
        postgres: &mut Client,
        tidepool: &mut Client,
    ) -> Result<Duration, Error> {
        // A keepalive sets the latter, once all before it is applied.
        let sql = "SELECT max(received_lsn), max(latest_end_lsn) FROM pg_stat_subscription
                   WHERE subid = $1 AND relid IS NULL";
        let (end, began) = (position_of(tidepool)?, Instant::now());
        let (mut furthest, mut moved, mut failures) = (None, began, self.failures(postgres)?);
        loop {
            interruption::check()?;
            let row = postgres.query_one(sql, &[&self.id])?;
            let [received, applied] = [0, 1].map(|column| row.get::<_, Option<PgLsn>>(column));
            if applied >= Some(end) {
                let time = began.elapsed();
                return self.check_stream(tidepool, applied).map(|()| time);
            } else if received > furthest {
                (furthest, moved, failures) = (received, Instant::now(), self.failures(postgres)?);
            } else if moved.elapsed() > MOST_SILENCE
                || self.failures(postgres)? >= failures + MOST_FAILURES
            {
                return Err(Error::Unfit(format!(
                    "the subscription {NAME} makes no progress; PostgreSQL's log says why"
                )));
            }
            std::thread::sleep(POLL);
        }
    }

    /// Positions mean something only in their own stream. A copy of the cluster's disks has the slot too.
    fn check_stream(&self, tidepool: &mut Client, applied: Option<PgLsn>) -> Result<(), Error> {
        let sql = "SELECT FROM pg_replication_slots WHERE slot_name = $1 AND active";
        if tidepool.query_opt(sql, &[&self.slot])?.is_none() {
            Err(Error::NotThePublisher(format!("no one reads its slot {}", self.slot)))
        } else if applied > Some(position_of(tidepool)?) {
            Err(Error::NotThePublisher("PostgreSQL is ahead of it".into()))
        } else {
            Ok(())
        }
    }

    /// PostgreSQL counts them from 15 on.
    fn failures(&self, postgres: &mut Client) -> Result<i64, Error> {
        if postgres
            .query_one("SELECT to_regclass('pg_stat_subscription_stats') IS NULL", &[])?
            .get(0)
        {
            return Ok(0);
        }
        let sql = "SELECT apply_error_count FROM pg_stat_subscription_stats WHERE subid = $1";
        Ok(postgres.query_one(sql, &[&self.id])?.get(0))
    }

    /// Where the last transaction ends that it has applied. Unlike tidepool's position, it does not move
    /// with other databases.
    pub fn last_commit(&self, postgres: &mut Client) -> Result<Option<PgLsn>, Error> {
        let sql = "SELECT pg_replication_origin_progress('pg_' || $1::oid, false)";
        Ok(postgres.query_one(sql, &[&self.id])?.get(0))
    }

    /// A live one may take no new login, and an idle one sends nothing, so it tries both.
    /// If the publisher `has_heir`, a login alone proves nothing, since it may be the heir's.
    pub fn has_live_publisher(&self, postgres: &mut Client, has_heir: bool) -> Result<bool, Error> {
        // A new worker's time is that of its start, but it has no position.
        let sql = "SELECT max(last_msg_receipt_time) FROM pg_stat_subscription
                   WHERE subid = $1 AND received_lsn IS NOT NULL";
        let before: Option<SystemTime> = postgres.query_one(sql, &[&self.id])?.get(0);
        if (before.is_some() || !has_heir) && self.can_log_in(postgres)? {
            return Ok(true);
        }
        std::thread::sleep(WATCH);
        Ok(before < postgres.query_one(sql, &[&self.id])?.get(0))
    }

    /// Whether tidepool lets PostgreSQL in. The worker shows nothing of that while it is idle, stuck or disabled.
    fn can_log_in(&self, postgres: &mut Client) -> Result<bool, Error> {
        let sql = "SELECT subconninfo FROM pg_subscription WHERE oid = $1";
        let connection: String = postgres.query_one(sql, &[&self.id])?.get(0);
        Ok(setup::subscribe_on_trial(postgres, &connection, SILENCE)?.is_none())
    }

    /// `work` ends the subscription. If it fails, PostgreSQL follows as before.
    pub fn while_stopped(
        &self,
        postgres: &mut Client,
        work: impl FnOnce(&mut Client) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let outcome = self.stop(postgres).and_then(|()| work(postgres));
        if outcome.is_err() && self.is_enabled {
            // If this fails too, the next run says how to enable it.
            _ = postgres.batch_execute(&format!("ALTER SUBSCRIPTION {NAME} ENABLE"));
        }
        outcome
    }

    fn stop(&self, postgres: &mut Client) -> Result<(), Error> {
        postgres.batch_execute(&format!("ALTER SUBSCRIPTION {NAME} DISABLE"))?;
        // One that is trying to connect would not notice for minutes.
        let end_workers = "SELECT pg_terminate_backend(pid) FROM pg_stat_subscription WHERE subid = $1 AND pid IS NOT NULL";
        while postgres.execute(end_workers, &[&self.id])? > 0 {
            std::thread::sleep(POLL);
        }
        Ok(())
    }

    /// With its owner. The slot stays.
    pub fn remove(&self, postgres: &mut Transaction<'_>) -> Result<(), Error> {
        Ok(postgres.batch_execute(&format!(
            "ALTER SUBSCRIPTION {NAME} DISABLE; ALTER SUBSCRIPTION {NAME} SET (slot_name = NONE);
             DROP SUBSCRIPTION {NAME}; DROP ROLE IF EXISTS {}",
            escape_identifier(&self.slot)
        ))?)
    }
}

/// The quoted names of the tables that it knows, and whether each one's first copy is done.
pub(super) fn tables(postgres: &mut Client) -> Result<BTreeMap<String, bool>, Error> {
    let sql = "SELECT srrelid::regclass::text, srsubstate IN ('s', 'r')
        FROM pg_subscription_rel JOIN pg_subscription s ON s.oid = srsubid WHERE subname = $1";
    Ok(postgres.query(sql, &[&NAME])?.iter().map(|row| (row.get(0), row.get(1))).collect())
}

fn position_of(tidepool: &mut Client) -> Result<PgLsn, Error> {
    Ok(tidepool.query_one("SELECT pg_current_wal_lsn()", &[])?.get(0))
}
