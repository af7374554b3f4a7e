//! An application's connection to one process, and what all its jobs have in common: every error
//! must have a cause, and every transaction that writes is recorded with its outcome.

use std::future::poll_fn;
use std::hash::Hash;
use std::pin::pin;
use std::task::Poll;

use super::connection::{Connection, Failure, Protocol, Reply, Rows, Statement};
use super::history::{Account, Deed, Outcome, Sighting, Write};
use super::jobs::{Job, Workload, schema};
use crate::check::Violation;
use crate::history::Brief;
use crate::random::Random;
use crate::tasks::Handle;
use crate::time::{NEVER, Time, millis};
use crate::world::{World, note};

pub type Result<T = ()> = std::result::Result<T, Failure>;

pub struct Client {
    pub(super) world: Handle,
    pub(super) random: Random,
    pub(super) workload: Workload,
    /// The SQLSTATEs that the running job may meet even in fair weather.
    pub(super) expected: &'static [&'static str],
    /// The running job commits nothing in passing, so no recovery can excuse its failure.
    pub(super) must_survive: bool,
    /// It never hangs up, and sets no timeouts.
    pub(super) is_patient: bool,
    pub(super) number: u64,
    pub(super) process: usize,
    pub(super) boot: u32,
    connection: Option<Connection>,
    has_timeouts: bool,
    last_request: String,
}

impl Client {
    /// It serves for as long as the process lives.
    pub fn new(world: Handle, process: usize) -> Client {
        world.clone().with(|it| {
            let number = it.sql.next_number();
            it.sql.clients.insert(number, String::new());
            Client {
                world,
                random: it.random.fork(),
                workload: it.shape.sql.clone().expect("the run has SQL"),
                expected: &[],
                must_survive: false,
                is_patient: false,
                number,
                process,
                boot: it.nodes[process].boot,
                connection: None,
                has_timeouts: false,
                last_request: String::new(),
            }
        })
    }

    pub async fn run(mut self) {
        let is_over = |world: &mut World, process: usize, boot| {
            world.clients.stopping || world.nodes[process].boot != boot
        };
        while !self.world.with(|world| is_over(world, self.process, self.boot)) {
            if !self.world.with(|world| world.clients.bank_is_open) {
                self.open_bank().await;
                continue;
            }
            let job = match self.world.with(|world| world.clients.must_commit) {
                true if self.random.percent(50) => Job::Ping,
                _ if self.workload.prepared_percent > 0 && self.random.percent(4) => {
                    self.random.pick(&[Job::Seal, Job::Earmark])
                }
                _ => self.workload.jobs.pick(&mut self.random),
            };
            let outcome = self.attempt(async |client| client.work(job).await).await;
            let count = if outcome.is_some() { job.name() } else { "jobs that failed" };
            self.world.with(|world| world.count(count, 1));
            self.world.think(&mut self.random).await;
        }
    }

    /// Runs a job on a connection that is in no transaction, and leaves it so.
    pub(super) async fn attempt<T>(
        &mut self,
        job: impl AsyncFnOnce(&mut Client) -> Result<T>,
    ) -> Option<T> {
        (self.expected, self.must_survive) = (&[], false);
        if self.connection.is_none() && self.connect().await.is_err() {
            self.connection = None;
            self.world.sleep(self.random.millis(10..=100)).await;
            return None;
        }
        let outcome = job(self).await;
        // Hanging up is the only way to be rid of a session's locks and cursors for certain.
        let hangs_up = outcome.is_err() && self.random.percent(20);
        self.connection.take_if(|connection| connection.is_broken || hangs_up);
        if outcome.is_err() && self.connection.is_some() {
            let undo = ["rollback", "close all", "select pg_advisory_unlock_all()"];
            let undo = undo.map(Statement::from);
            if self.run_all(&undo[..1]).await.is_err() || self.run_all(&undo[1..]).await.is_err() {
                self.connection = None;
            }
        }
        outcome.ok()
    }

    async fn connect(&mut self) -> Result {
        let protocol = self.random.pick(&[Protocol::Simple, Protocol::Unnamed, Protocol::Prepared]);
        self.connection = Some(Connection::open(&self.world, self.process, protocol).await?);
        let increments = if self.workload.declares_increments() {
            "committing"
        } else if self.workload.increments == "lazy" && self.random.percent(10) {
            self.random.pick(&["committing", "locked"])
        } else {
            self.workload.increments
        };
        self.has_timeouts = false;
        self.query(format!("set tidepool.increments = {increments}")).await?;
        if !self.is_patient && self.random.percent(self.workload.impatient_percent) {
            let kind = self.random.pick(&["statement", "lock"]);
            self.has_timeouts = true;
            let limit = self.random.scaled(1..=200);
            self.query(format!("set {kind}_timeout = {limit}")).await?;
        }
        Ok(())
    }

    /// One transaction makes all tables. Whoever comes second finds them there.
    async fn open_bank(&mut self) {
        if !self.world.with(World::take_opening_turn) {
            return self.world.sleep(millis(20)).await;
        }
        self.is_patient = true;
        let opened = self.attempt(async |client| {
            client.expected = &["42P07"];
            client.query("begin").await?;
            for statement in schema(&client.workload) {
                match client.query(statement).await {
                    Err(failure) if failure.state() == "42P07" => break,
                    outcome => outcome?,
                };
            }
            client.query("commit").await
        });
        if opened.await.is_some() {
            self.world.with(|world| world.clients.bank_is_open = true);
        }
        (self.is_patient, self.connection) = (false, None);
    }

    pub(super) fn connection(&mut self) -> Result<&mut Connection> {
        self.connection.as_mut().filter(|it| !it.is_broken).ok_or(Failure::Lost)
    }

    pub(super) fn now(&self) -> Time {
        self.world.with(|world| world.timeline.stamp())
    }

    pub(super) fn fresh_number(&self) -> i64 {
        self.world.with(|world| world.sql.next_number()) as i64
    }

    /// Between two requests: usually short, and now and then as long as a fault.
    pub(super) async fn hesitate(&mut self) {
        let pause = match self.random.below(1000) as u32 {
            _ if self.is_patient => return,
            draw if draw < self.workload.long_pause_per_mille => self.random.millis(20..=2000),
            draw if draw < 300 => self.random.micros(1..=3000),
            _ => return,
        };
        self.world.sleep(pause).await;
    }

    /// Sends the statements together, and waits for all answers.
    pub(super) async fn send(&mut self, statements: &[Statement]) -> Reply {
        if self.connection.as_ref().is_some_and(|connection| connection.is_in_transaction) {
            self.hesitate().await;
        }
        self.announce(Vec::from_iter(statements.iter().map(Statement::to_string)).join("; "));
        let sent = async { self.connection()?.send(statements).await };
        match sent.await {
            Ok(()) => self.receive().await,
            Err(failure) => self.judge_reply(Reply { results: Vec::new(), failure: Some(failure) }),
        }
    }

    pub(super) fn announce(&mut self, request: String) {
        self.world.with(|world| {
            note!(world, "client {} of node{} sends {request}", self.number, self.process);
            let state = format!("node{} since {:.6?}: {request}", self.process, world.now());
            world.sql.clients.insert(self.number, state);
        });
        self.last_request = request;
    }

    /// Now and then it hangs up instead.
    pub(super) async fn receive(&mut self) -> Reply {
        let walks_out = !self.is_patient
            && self.random.percent(self.workload.impatient_percent)
            && self.random.percent(20);
        let (world, patience) = (self.world.clone(), self.random.micros(0..=20_000));
        let connection = self.connection.as_mut().expect("it has just sent something");
        let reply = {
            let (mut reply, mut tired) = (pin!(connection.receive()), pin!(world.sleep(patience)));
            poll_fn(|context| match reply.as_mut().poll(context) {
                Poll::Pending if walks_out => tired.as_mut().poll(context).map(|()| None),
                progress => progress.map(Some),
            })
            .await
        };
        let Some(reply) = reply else {
            self.world.with(|world| note!(world, "client {} hangs up", self.number));
            self.connection = None;
            return Reply { results: Vec::new(), failure: Some(Failure::Lost) };
        };
        self.judge_reply(reply)
    }

    /// Without this, a cluster could pass by refusing everything.
    pub(super) fn judge_reply(&mut self, reply: Reply) -> Reply {
        let now = self.now();
        self.world.with(|world| {
            note!(world, "client {} hears {}", self.number, Brief(&reply));
            (now, self.number).hash(&mut world.sql.history.fingerprint);
        });
        let Some(failure) = &reply.failure else { return reply };
        let (is_upset, is_forgetful) = self.world.with(|world| {
            let process = &world.nodes[self.process];
            let is_going = process.boot != self.boot || process.is_leaving;
            let is_forgetful = world.shape.node.max_snapshot_age < millis(10_000);
            (is_going || now > world.history.fair_until, is_forgetful)
        });
        let is_too_old =
            matches!(failure, Failure::Error { message, .. } if message.contains("too old"));
        let is_recovery =
            matches!(failure, Failure::Error { message, .. } if message.contains("recovered"));
        let is_justified = match failure.state() {
            _ if is_recovery && self.must_survive => false,
            state if self.expected.contains(&state) => true,
            "" | "08007" | "57P01" | "57P03" => is_upset,
            "40001" | "40P01" if self.workload.increments == "lazy" => {
                self.world.with(|world| world.count("failures beside lazy increments", 1));
                true
            }
            "40001" => is_upset || self.workload.has_migrations || is_too_old && is_forgetful,
            "40P01" => self.workload.has_migrations,
            "53100" => is_upset && self.world.with(|world| world.history.lacks_space(now)),
            "XX001" => self.world.with(|world| world.history.excused_tree(now).is_some()),
            "57014" | "55P03" => self.has_timeouts,
            _ => false,
        };
        if !is_justified {
            self.accuse("error", format!("{failure:?}"));
        }
        reply
    }

    pub(super) async fn run_all(&mut self, statements: &[Statement]) -> Result<Vec<Rows>> {
        let Reply { results, failure } = self.send(statements).await;
        failure.map_or(Ok(results), Err)
    }

    pub(super) async fn query(&mut self, statement: impl Into<Statement>) -> Result<Rows> {
        Ok(self.run_all(&[statement.into()]).await?.pop().expect("it has completed"))
    }

    /// The first value of a query that must have a row.
    pub(super) async fn value(&mut self, statement: impl Into<Statement>) -> Result<i64> {
        let rows = self.query(statement).await?;
        self.require(!rows.is_empty(), "snapshot", || "there is no row".to_owned());
        rows.first().map(|row| row[0]).ok_or(Failure::Lost)
    }

    pub(super) fn require(&self, holds: bool, rule: &'static str, detail: impl FnOnce() -> String) {
        if !holds {
            self.accuse(rule, detail());
        }
    }

    pub(super) fn accuse(&self, rule: &'static str, detail: String) {
        let detail = format!("client {}: {detail}, for {}", self.number, self.last_request);
        self.world.with(|world| world.judge(Err(Violation { rule, at: world.now(), detail })));
    }

    pub(super) fn saw(&self, asked: Time, accounts: Vec<Account>, is_consistent: bool) {
        let by = format!("client {}, for {}", self.number, self.last_request);
        let sighting = Sighting { asked, answered: self.now(), accounts, is_consistent, by };
        self.world.with(|world| world.sql.history.sightings.push(sighting));
    }

    /// Records a transaction that is about to begin, and returns the number for its rows.
    pub(super) fn intend(&self, deed: Deed) -> i64 {
        let (number, began) = (self.fresh_number(), self.now());
        let write = Write { deed, began, ended: NEVER, outcome: Outcome::Failed };
        self.world.with(|world| world.sql.history.writes.insert(number, write));
        number
    }

    pub(super) fn amend(&self, number: i64, change: impl FnOnce(&mut Write)) {
        self.world
            .with(|world| change(world.sql.history.writes.get_mut(&number).expect("intended")));
    }

    /// Sends statements, the last of which commits.
    pub(super) async fn commit(&mut self, number: i64, statements: &[Statement]) -> Reply {
        self.amend(number, |write| write.outcome = Outcome::Unknown);
        let locks = self.world.with(|world| world.sql.history.writes[&number].deed.locks());
        let reply = self.send_commit(statements, &locks).await;
        self.conclude(number, reply.failure.as_ref());
        reply
    }

    pub(super) fn conclude(&self, number: i64, failure: Option<&Failure>) {
        let outcome = match failure {
            None => Outcome::Committed,
            Some(failure) if failure.state() == "23514" => Outcome::Overdrawn,
            Some(failure) if failure.is_definite() => Outcome::Failed,
            Some(_) => return,
        };
        let now = self.now();
        self.amend(number, |write| (write.outcome, write.ended) = (outcome, now));
    }

    /// Shows the director that this client's node can commit.
    pub(super) async fn ping(&mut self) -> Result {
        let number = self.fresh_number();
        self.query(super::connection::sql("insert into pings values ($1)", [number])).await?;
        self.world.with(|world| world.clients.last_commit.insert(self.process, world.now()));
        Ok(())
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.world.with(|world| world.sql.clients.remove(&self.number));
    }
}
