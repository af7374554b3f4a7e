//! A transfer of points, a statement at a time, that goes on to whatever makes lazy increments take their turns.

use crate::sql::client::{Client, Result};
use crate::sql::connection::sql;
use crate::sql::history::{Deed, Leg, Observation, Pause};

impl Client {
    pub(super) async fn transfer_lazily(&mut self) -> Result {
        self.expected = &["23514"];
        let legs = self.draw_legs();
        let deed = Deed::Transfer { legs: legs.clone(), has_entries: false, leaves_message: false };
        let request = self.intend(deed);
        let record_at =
            if self.random.percent(90) { self.random.between(2..=legs.len()) } else { 0 };
        let looks_at = self
            .random
            .percent(self.workload.looking_percent)
            .then(|| self.random.between(1..=legs.len()));
        self.world.with(|world| world.sql.history.late_draws.insert(request, record_at));

        self.query("begin").await?;
        for done in 0..=legs.len() {
            if looks_at == Some(done) {
                self.look(request, legs[0], record_at < done).await?;
            }
            if record_at == done {
                let record = "insert into transfers (request, src, dst) values ($1, $2, $3)";
                self.query(sql(record, [request, legs[0].account, legs[1].account])).await?;
            }
            let Some(leg) = legs.get(done) else { break };
            let add = sql(
                "update accounts set points = points + $1 where id = $2",
                [leg.amount, leg.account],
            );
            if self.random.percent(5) {
                for statement in ["savepoint s".into(), add.clone(), "rollback to s".into()] {
                    self.query(statement).await?;
                }
            }
            self.query(add).await?;
            self.pause(request, leg.account).await;
        }
        self.commit(request, &["commit".into()]).await.failure.map_or(Ok(()), Err)
    }

    /// Relies on its first account as a mutex.
    async fn look(&mut self, request: i64, leg: Leg, has_record: bool) -> Result {
        let is_undone = self.random.percent(30);
        if is_undone {
            self.query("savepoint l").await?;
        }
        let seen = if self.random.percent(50) {
            let points = sql("select points from accounts where id = $1", [leg.account]);
            Observation::Points(self.value(points).await? - leg.amount)
        } else {
            let count = sql("select count(*) from transfers where src = $1", [leg.account]);
            Observation::Transfers(self.value(count).await? - i64::from(has_record))
        };
        self.world.with(|world| world.sql.history.observations.insert(request, seen));
        if is_undone {
            self.query("rollback to l").await?;
        }
        Ok(())
    }

    /// Comes straight after an increment's answer.
    async fn pause(&mut self, request: i64, account: i64) {
        let from = self.now();
        match self.random.below(100) {
            0..3 => self.world.sleep(self.random.millis(1..=60)).await,
            3..20 => self.linger().await,
            _ => return,
        }
        let pause = Pause { request, account, from, until: self.now() };
        self.world.with(|world| world.sql.history.pauses.push(pause));
    }
}
