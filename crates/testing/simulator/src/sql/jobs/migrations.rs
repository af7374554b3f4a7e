//! DDL and COPY on tables that are in use. None of it may change what any other job sees.

use crate::sql::client::{Client, Result};
use crate::sql::connection::{Reply, Statement, sql};
use crate::sql::history::{Deed, Outcome};
use crate::time::Time;

/// Two migrations may want the same name, or drop what the other is about to.
const CLASHES: &[&str] = &["42P07", "42P01", "42704", "42710", "42701", "42703"];

impl Client {
    pub(super) async fn reindex(&mut self) -> Result {
        self.expected = CLASHES;
        let (table, column) = self.random.pick(&[
            ("entries", "account"),
            ("entries", "account"),
            ("entries", "request"),
            ("accounts", "balance"),
            ("cards", "customer"),
            ("turns", "lock"),
        ]);
        let index = format!("{table}_by_{column}");
        let statement = match self.random.below(6) {
            0 => format!("create index if not exists {index} on {table} ({column})"),
            1..=2 => format!("create index concurrently {index} on {table} ({column})"),
            3..=4 => format!("drop index if exists {index}"),
            _ => format!("reindex table {table}"),
        };
        // Tools for migrations keep each other out with an advisory lock.
        let is_guarded = self.random.percent(if table == "turns" { 80 } else { 10 });
        if is_guarded {
            self.query("select pg_advisory_lock(1)").await?;
        }
        self.query(statement).await?;
        if is_guarded {
            self.query("select pg_advisory_unlock(1)").await?;
        }
        Ok(())
    }

    pub(super) async fn alter(&mut self) -> Result {
        self.expected = CLASHES;
        let table = self.random.pick(&["accounts", "entries", "cards", "outbox"]);
        let change = self.random.pick(&[
            "add column if not exists extra int default 7",
            "drop column if exists extra",
            "alter column extra type bigint using extra + 1",
        ]);
        self.query("begin").await?;
        self.query(format!("alter table {table} {change}")).await?;
        let end = if self.random.percent(80) { "commit" } else { "rollback" };
        self.query(end).await.map(drop)
    }

    /// It fits `postings.amount` better than the function in that table's check.
    pub(super) async fn overload(&mut self) -> Result {
        self.expected = &["42723", "42883", "23505"];
        let create = "create or replace function is_allowed(int) returns bool \
                      language sql immutable as 'select true'";
        let statement =
            self.random.pick(&[create, create, "drop function if exists is_allowed(int)"]);
        self.query(statement).await?;
        self.replace_during_a_wait().await
    }

    /// Holds a key that another client waits for. Meanwhile it replaces a function, or a third client does. The
    /// waiter's next statement begins after the wait, though it was sent before.
    async fn replace_during_a_wait(&mut self) -> Result {
        let key = self.fresh_number();
        let (insert, function) =
            (format!("insert into doctors values ({key}, 0)"), format!("tariff_{}()", self.number));
        let define = |result| {
            format!(
                "create or replace function {function} returns bigint language sql as 'select {result}'"
            )
        };
        self.query(define(0)).await?;
        self.run_all(&["begin", &insert].map(Statement::from)).await?;

        let mut statements = vec![Statement::from(&*insert), format!("select {function}").into()];
        if self.random.percent(50) {
            statements.insert(0, "begin".into());
        }
        let process = self.random.pick(&self.world.with(|world| world.staying_nodes()));
        let mut waiter = Client::new(self.world.clone(), process);
        let waiting = waiter.attempt(async |it| it.run_all(&statements).await);
        let replacing = async {
            self.world.sleep(self.random.millis(1..=100)).await;
            let delete = format!("delete from doctors where id = {key}");
            if self.random.percent(50) {
                let ending = [define(key), delete, "commit".to_owned()];
                return self.run_all(&ending.map(Statement::from)).await.map(|_| true);
            }
            let mut other = Client::new(self.world.clone(), process);
            let replaced = other.attempt(async |it| it.query(define(key)).await).await;
            self.run_all(&[&delete, "commit"].map(Statement::from))
                .await
                .map(|_| replaced.is_some())
        };
        let (answers, replaced) = tokio::join!(biased; waiting, replacing);
        let is_replaced = replaced?;
        let seen = answers.filter(|_| is_replaced).and_then(|mut all| Some(all.pop()?[0][0]));
        self.require(seen.is_none_or(|it| it == key), "definitions", || {
            format!("one that waited for key {key} called the old {function}")
        });
        Ok(())
    }

    /// Either uses the newest such table, which every node must know, or makes the next.
    pub(super) async fn create_table(&mut self) -> Result {
        let newest = self.world.with(|world| world.sql.history.newest_table);
        if let Some(number) = newest.filter(|_| self.random.percent(75)) {
            let query = format!("select * from closing_{number} order by id");
            let rows = match self.random.percent(50) {
                true => self.query(query).await?,
                false => self.through_cursor(&query).await?,
            };
            // It shows the past.
            self.check_books(Time::ZERO, &rows);
            return Ok(());
        }
        let number = self.fresh_number();
        let query = "select id, version, balance, points, turnover(id) from accounts";
        self.query(format!("create table closing_{number} as {query}")).await?;
        self.world.with(|world| world.sql.history.newest_table = Some(number));
        Ok(())
    }

    /// A COPY in pieces, sometimes with a weight that `tighten` forbids.
    pub(super) async fn load(&mut self) -> Result {
        self.expected = &["23514"];
        let rows = self.random.scaled(1..=60);
        let request = self.intend(Deed::Load { rows });
        let is_flawed = self.workload.has_migrations && self.random.percent(50);
        self.announce(format!("copy parcels, {rows} rows of {request}"));
        if let Err(failure) = self.connection()?.start_copy("parcels").await {
            let reply = Reply { results: Vec::new(), failure: Some(failure.clone()) };
            self.judge_reply(reply);
            return Err(failure);
        }
        for line in 0..rows {
            let weight = if is_flawed && line == 0 { -1 } else { 1 };
            self.connection()?.copy_data(&format!("{request}\t{line}\t{weight}\n")).await;
            if line == 0 {
                self.world.sleep(self.random.millis(1..=200)).await;
            }
        }
        self.amend(request, |write| write.outcome = Outcome::Unknown);
        self.connection()?.end_copy().await;
        let failure = self.receive().await.failure;
        self.conclude(request, failure.as_ref());
        failure.map_or(Ok(()), Err)?;
        // Adding zero keeps the planner from the primary key.
        let ways = ["request", "request + 0"]
            .map(|it| format!("parcels where {it} = $1 and line = {}", rows - 1));
        self.read_back(request, &ways).await
    }

    /// While a domain has a validated check, no row breaks it.
    pub(super) async fn tighten(&mut self) -> Result {
        self.expected = &["23514", "42710", "42704"];
        let standing = "select (select count(*) from parcels where weight < 0) \
                        from pg_constraint where conname = 'is_positive'";
        self.query("update parcels set weight = 1 where weight < 0").await?;
        self.query("alter domain weight drop constraint if exists is_positive").await?;
        self.hesitate().await;
        self.query("alter domain weight add constraint is_positive check (value > 0)").await?;
        self.world.sleep(self.random.millis(1..=300)).await;
        // With the table locked, no one can commit a row after the constraint is dropped again.
        let results = self
            .run_all(&[
                "begin".into(),
                "lock table parcels".into(),
                sql(standing, []),
                "commit".into(),
            ])
            .await?;
        let flawed = results[2].first().map_or(0, |row| row[0]);
        self.require(flawed == 0, "constraint", || {
            format!("{flawed} rows break the domain's check")
        });
        self.query("alter domain weight drop constraint if exists is_positive").await.map(drop)
    }
}
