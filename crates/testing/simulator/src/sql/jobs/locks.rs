//! Jobs whose only safeguard is a lock, or SERIALIZABLE.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use crate::sql::client::{Client, Result};
use crate::sql::connection::{Failure, sql};
use crate::sql::history::{Deed, Leader};
use crate::time::{Time, millis};
use crate::world::World;

impl Client {
    /// Locks an account and reads it again and again. A session answers that from its own memory,
    /// which is right only while the lock stands.
    pub(super) async fn hold_row(&mut self) -> Result {
        let id = self.any_account();
        let read = "select id, version, balance from accounts where id = $1";
        let lock = format!("{read} for {}", self.random.pick(&["share", "no key update"]));
        self.query("begin").await?;
        let asked = self.now();
        let first = self.account(sql(lock, [id])).await?;
        self.saw(asked, Vec::from_iter(first), false);
        for _ in 0..self.random.between(1..=3) {
            self.linger().await;
            let asked = self.now();
            let again = self.account(sql(read, [id])).await?;
            let is_same = again.map(|it| it.version) == first.map(|it| it.version);
            self.require(is_same, "exclusion", || format!("{first:?} has become {again:?}"));
            self.saw(asked, Vec::from_iter(again), false);
        }
        self.query("commit").await.map(drop)
    }

    /// Counts the turns that were taken under an advisory lock, and adds the next.
    pub(super) async fn take_turn(&mut self) -> Result {
        let (lock, request) = (self.up_to(2), self.intend(Deed::Turn));
        let is_for_session = self.random.percent(70);
        // Drivers without autocommit begin a transaction before they take a session's lock.
        let in_transaction = !is_for_session || self.random.percent(60);
        if in_transaction {
            self.query("begin").await?;
        }
        // With the table entered first, it can deadlock with a migration that has the lock.
        if in_transaction && self.random.percent(30) {
            self.query("select count(*) from turns").await?;
        }
        let asked = self.now();
        let scope = if is_for_session { "" } else { "_xact" };
        if self.random.percent(70) {
            self.query(sql(format!("select pg_advisory{scope}_lock($1)"), [lock])).await?;
        } else if self.value(sql(format!("select pg_try_advisory{scope}_lock($1)"), [lock])).await?
            == 0
        {
            return self.query("rollback").await.map(drop);
        }
        match is_for_session {
            true => self.sit_on_lock(lock, asked).await?,
            false => self.linger().await,
        }
        let turn = self.value(sql("select count(*) from turns where lock = $1", [lock])).await;
        // If it is told only to try again, an application goes on as if it had its lock.
        let is_told_to_retry = matches!(&turn, Err(Failure::Error { state, message })
            if state == "57P03" && (message.contains("lease") || message.contains("evicted")));
        self.require(!(is_for_session && is_told_to_retry), "exclusion", || {
            format!("its session outlived its lock, and heard {turn:?}")
        });
        let mut last = vec![sql("insert into turns values ($1, $2, $3)", [request, lock, turn?])];
        // Only "commit" may take two phases. As in PostgreSQL, a prepared transaction can outlive its session's lock.
        last.extend(in_transaction.then(|| if is_for_session { "end" } else { "commit" }.into()));
        self.commit(request, &last).await.failure.map_or(Ok(()), Err)?;
        if is_for_session {
            let was_held = self.value(sql("select pg_advisory_unlock($1)", [lock])).await?;
            self.require(was_held == 1, "exclusion", || "it did not hold the lock".to_owned());
        }
        Ok(())
    }

    /// Lingers like the leader of some service, which sends nothing and leads for as long as it is connected.
    async fn sit_on_lock(&mut self, lock: i64, asked: Time) -> Result {
        let me = Leader { client: self.number, process: self.process, boot: self.boot, asked };
        let rival = self.world.with(|world| {
            let last = world.sql.history.leaders.insert(lock, me)?;
            let has_kept_running = |it: Leader| {
                let node = &world.nodes[it.process];
                node.boot == it.boot && node.pauses == 0 && node.resumed_at < it.asked
            };
            (has_kept_running(last) && has_kept_running(me) && !world.shape.broken_clocks)
                .then_some(last.client)
        });
        self.require(rival.is_none(), "exclusion", || {
            format!("client {rival:?} is still connected")
        });
        let farewell = {
            let mut lingering = pin!(self.linger());
            let mut farewell = pin!(self.connection()?.receive());
            poll_fn(|context| match farewell.as_mut().poll(context) {
                Poll::Pending => lingering.as_mut().poll(context).map(|()| None),
                heard => heard.map(Some),
            })
            .await
        };
        self.world.with(|world| world.sql.history.leaders.retain(|_, it| it.client != me.client));
        farewell.and_then(|it| self.judge_reply(it).failure).map_or(Ok(()), Err)
    }

    /// Write skew: a doctor goes off call if another is on, and otherwise comes back.
    pub(super) async fn go_off_call(&mut self) -> Result {
        self.expected = &["40001"];
        let doctor = self.up_to(3);
        self.query("begin isolation level serializable").await?;
        let on_call = self.value("select sum(on_call) from doctors").await?;
        self.require(on_call > 0, "serializable", || "no doctor is on call".to_owned());
        let update = "update doctors set on_call = $1 where id = $2";
        self.run_all(&[sql(update, [i64::from(on_call < 2), doctor]), "commit".into()]).await?;
        Ok(())
    }

    /// Now and then waits until some node has been evicted, and a moment more.
    pub(super) fn linger(&mut self) -> impl Future<Output = ()> + use<> {
        let (world, era) = (self.world.clone(), |world: &mut World| world.membership.view.era);
        let (first, is_stormy) =
            (world.with(era), world.now() > world.with(|it| it.history.fair_until));
        let moment = (is_stormy && self.random.percent(15)).then(|| self.random.millis(1..=300));
        async move {
            let Some(moment) = moment else { return };
            let deadline = world.now() + millis(1500);
            while world.with(era) == first && world.now() < deadline {
                world.sleep(millis(10)).await;
            }
            world.sleep(moment).await;
        }
    }
}
