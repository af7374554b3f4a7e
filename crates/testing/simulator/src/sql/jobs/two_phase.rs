//! Commits in two phases. The client plays the transaction manager, and makes each later step on any node.
//!
//! The rule `prepared`: from the answer to PREPARE until the decision is sent, the transaction is listed and all its locks
//! stand, and the decision then takes effect exactly once.

use crate::sql::client::{Client, Result};
use crate::sql::connection::{Failure, Reply, Statement, sql};
use crate::sql::history::Deed;
use crate::time::millis;
use crate::world::World;

impl Deed {
    /// Statements that must find a lock taken while it is prepared.
    pub(in crate::sql) fn locks(&self) -> Vec<Statement> {
        let Deed::Transfer { legs, .. } = self else { return Vec::new() };
        let row = "select id from accounts where id = $1 for share nowait";
        let rows = legs.iter().map(|leg| sql(row, [leg.account]));
        rows.chain(["lock table transfers in share mode nowait".into()]).collect()
    }
}

impl Client {
    /// [`Self::send`], but a last statement that is COMMIT may take two phases.
    pub(in crate::sql) async fn send_commit(
        &mut self,
        statements: &[Statement],
        locks: &[Statement],
    ) -> Reply {
        let percent = self.workload.prepared_percent;
        match statements.split_last() {
            Some((last, work))
                if percent > 0
                    && last.to_string() == "commit"
                    && !self.is_patient
                    && self.random.percent(percent) =>
            {
                Box::pin(self.commit_in_two_phases(work, locks, 30)).await
            }
            _ => self.send(statements).await,
        }
    }

    /// It is in no one's way, so it can stay prepared while nodes come and go.
    pub(super) async fn seal(&mut self) -> Result {
        self.expected = &["55P03"];
        self.run_all(&["begin".into(), "lock table seals nowait".into()]).await?;
        let locks = ["lock table seals in access share mode nowait".into()];
        self.commit_in_two_phases(&[], &locks, 97).await.failure.map_or(Ok(()), Err)
    }

    /// Reserves all of a fund, and leaves it as it was. No one else may then take from it.
    pub(super) async fn earmark(&mut self) -> Result {
        self.expected = &["55P03"];
        let defer = "set local tidepool.increments = deferred";
        let take = "update funds set amount = amount - 1 where id = 1";
        self.run_all(&["begin", "set local lock_timeout = 1", defer, take].map(Statement::from))
            .await?;
        let name = self.fresh_number();
        let reply = self.prepare(name, &[]).await;
        if reply.failure.is_none() {
            self.await_epoch().await;
            self.inspect(name, &[format!("do 'begin {defer}; {take}; end'").into()]).await;
            self.decide(name, "rollback", false).await;
        }
        reply.failure.map_or(Ok(()), Err)
    }

    /// Sends the rest of the work, and PREPARE. If that fails, nothing stays prepared.
    async fn prepare(&mut self, name: i64, work: &[Statement]) -> Reply {
        // If it hung up, the transaction might be prepared only after the rollback below.
        self.is_patient = true;
        let reply =
            self.send(&[work, &[format!("prepare transaction '{name}'").into()]].concat()).await;
        self.is_patient = false;
        if reply.failure.as_ref().is_some_and(|failure| !failure.is_definite()) {
            self.decide(name, "rollback", true).await;
        }
        reply
    }

    /// `dawdling` is the chance, in percent, of each further inspection before the decision.
    async fn commit_in_two_phases(
        &mut self,
        work: &[Statement],
        locks: &[Statement],
        dawdling: u32,
    ) -> Reply {
        let name = self.fresh_number();
        let mut reply = self.prepare(name, work).await;
        if reply.failure.is_none() {
            while self.random.percent(dawdling) && !self.world.with(is_hurried) {
                self.await_epoch().await;
                self.inspect(name, locks).await;
            }
            let commits = self.random.percent(85);
            self.decide(name, if commits { "commit" } else { "rollback" }, false).await;
            let (state, message) =
                ("40000".to_owned(), "its manager has rolled it back".to_owned());
            reply.failure = (!commits).then_some(Failure::Error { state, message });
        }
        reply
    }

    /// Now and then waits until a node has come or gone.
    async fn await_epoch(&mut self) {
        let epoch = |world: &mut World| world.membership.view.epoch;
        let (first, waits) = (self.world.with(epoch), self.random.percent(10));
        let deadline = self.world.now() + millis(if waits { 500 } else { 0 });
        while self.world.now() < deadline
            && self.world.with(epoch) == first
            && !self.world.with(is_hurried)
        {
            self.world.sleep(millis(10)).await;
        }
    }

    async fn inspect(&mut self, name: i64, locks: &[Statement]) {
        let inspect = async |other: &mut Client| {
            let listed = format!("select count(*) from pg_prepared_xacts where gid = '{name}'");
            let count = other.value(listed).await?;
            other.require(count == 1, "prepared", || format!("it is listed {count} times"));
            if locks.is_empty() {
                return Ok(());
            }
            other.expected = &["55P03"];
            let lock = locks[other.random.between(0..=locks.len() - 1)].clone();
            // As in PostgreSQL, NOWAIT on a row still queues behind DDL, which may be waiting for this very transaction.
            // It outwaits DDL that has a timeout, and so misses the row only where no newcomer could reach it.
            let patience = if lock.to_string().ends_with("nowait") { 400 } else { 100 };
            other.query(format!("set lock_timeout = {patience}")).await?;
            other.run_all(&["begin".into(), lock, "rollback".into()]).await?;
            other.require(false, "prepared", || format!("{name} has lost a lock"));
            Ok(())
        };
        self.on_any_node().await.attempt(inspect).await;
    }

    /// Tries until the transaction is gone.
    async fn decide(&mut self, name: i64, decision: &str, mut may_be_gone: bool) {
        loop {
            let finish = async |other: &mut Client| {
                other.expected = &["42704"];
                match other.query(format!("{decision} prepared '{name}'")).await {
                    Err(failure) if failure.state() != "42704" => {
                        may_be_gone |= !failure.is_definite();
                        return Err(failure);
                    }
                    Err(_) if !may_be_gone => other.accuse("prepared", format!("{name} is lost")),
                    _ => {}
                }
                Ok(())
            };
            if self.on_any_node().await.attempt(finish).await.is_some() {
                return self.world.with(|world| world.count("prepared transactions", 1));
            }
            self.world.sleep(self.random.millis(1..=50)).await;
        }
    }

    async fn on_any_node(&mut self) -> Client {
        while self.world.with(|world| world.staying_nodes().is_empty()) {
            self.world.sleep(millis(50)).await;
        }
        let process = self.random.pick(&self.world.with(|world| world.staying_nodes()));
        let mut other = Client::new(self.world.clone(), process);
        other.is_patient = true;
        other
    }
}

/// Whether the director is waiting for the clients.
fn is_hurried(world: &mut World) -> bool {
    world.clients.must_commit || world.clients.stopping
}
