//! The session of a worker, which acts as its leader's does. See `workers/` in `tidepool-query`.

use std::future::poll_fn;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidepool_catalog::{ObjectId, Role};
use tidepool_query::workers::{Contract, Job, Parallelism, PostOffice, Team};
use tidepool_query::{Host, OutputColumn};
use tidepool_txn::panics::contain_future;
use tidepool_txn::{EngineError, Instant, Interrupt, Isolation};
use tidepool_types::{Context, ObjectNames, Oid, Result, SqlError, SqlState, Text, Type, Value};

use crate::alarm::Alarm;
use crate::block::Modes;
use crate::login::Login;
use crate::{Activity, Client, Formats, Session, Severity, ThreadSessions};

/// A worker that holds its thread can't hear of a cancel or a timeout. So after this long it leaves the work to its leader.
const LONGEST_TURN: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Credentials {
    login: (ObjectId, String),
    definer: Option<ObjectId>,
    database: ObjectId,
    settings: Vec<(String, String)>,
    is_standby: bool,
    modes: Modes,
    transaction_time: i64,
    statement_time: i64,
    seed: [u8; 32],
}

/// A worker has no client. A notice fails it, and so leaves the work to the leader, who has one.
struct Mute(Arc<Interrupt>);

impl Mute {
    fn give_up<T: Default>(&self) -> T {
        self.0.raise(EngineError::Terminated);
        T::default()
    }
}

async fn perform(job: Job, host: &mut dyn Host, team: &Rc<Team>, brief: &[u8]) -> Result<()> {
    match job {
        Job::Query => tidepool_query::run_fragment(host, team, brief).await,
        Job::Write => tidepool_query::write_pieces(host, team, brief).await,
        Job::Copy => tidepool_ddl::store_chunks(host, team, brief).await,
        Job::Build => tidepool_ddl::build_share(host, team, brief).await,
        Job::Check => tidepool_ddl::sum_share(host, team, brief).await,
    }
}

/// Starts the workers that any leader asks this thread for.
pub(crate) async fn keep_starting_workers(office: Rc<PostOffice>, thread: Weak<ThreadSessions>) {
    loop {
        let (team, contract) = office.next_worker().await;
        let Some(thread) = thread.upgrade() else { return };
        tokio::task::spawn_local(async move {
            let outcome = {
                let (mut work, interrupt) =
                    (Box::pin(work(&thread, &team, contract)), team.interrupt());
                thread.node.register_worker(&interrupt);
                let governed = pin!(poll_fn(|context| {
                    interrupt.set_deadline(Some(Instant::now() + LONGEST_TURN));
                    let progress =
                        Interrupt::govern(Some(interrupt.clone()), || work.as_mut().poll(context));
                    interrupt.set_deadline(None);
                    progress
                }));
                contain_future(governed).await
            };
            team.sign_off(outcome.unwrap_or_else(|panic| Err(SqlError::internal(panic)))).await;
        });
    }
}

async fn work(thread: &Rc<ThreadSessions>, team: &Rc<Team>, contract: Contract) -> Result<()> {
    let credentials = postcard::from_bytes(&contract.credentials).map_err(SqlError::internal)?;
    let mut session = Session::of_worker(thread, team, credentials);
    session.block.modes.read_only |= matches!(contract.job, Job::Query);
    session.begin(None).await?;
    session.transaction().assist(contract.leader, contract.snapshot).await?;
    if matches!(contract.job, Job::Write | Job::Copy | Job::Build) {
        session.transaction().courtesy().give_way_for_longer();
    }
    if let Job::Query = contract.job {
        // Its functions would otherwise wait for the leader, or for DDL that waits for the leader.
        session.transaction().borrow_table_locks(contract.table_locks);
    } else {
        session.calls.knows_no_names = true;
        session.context.names = Some(Rc::new(Mute(team.interrupt())));
    }
    perform(contract.job, &mut session, team, &contract.brief).await?;
    Ok(session.interrupt().check()?)
}

impl Session {
    /// It has no process id, and counts against no limit on connections.
    fn of_worker(thread: &Rc<ThreadSessions>, team: &Team, given: Credentials) -> Session {
        let Credentials { login: (id, name), database, mut seed, .. } = given;
        seed.iter_mut().zip(team.me().to_le_bytes()).for_each(|(byte, own)| *byte ^= own);
        let login =
            Login { role: Role::new(id, name).into(), database, address: None, process_id: 0 };
        let activity =
            Arc::new(Mutex::new(Activity::new(id, database, None, given.statement_time)));
        let (client, alarm) = (Rc::new(Mute(team.interrupt())), Alarm::raising(team.interrupt()));
        let mut session = Session::assemble(thread, client, login, alarm.into(), activity, seed);
        (session.calls.definer, session.settings.is_standby) = (given.definer, given.is_standby);
        session.calls.leaders_modes = Some(given.modes);
        session.settings.start_with_all(given.settings);
        session.apply_settings();
        session.context.statement_time = given.statement_time;
        session.open_block();
        session.context.transaction_time = given.transaction_time;
        let block = &mut session.block;
        (block.modes.isolation, block.modes.read_only) =
            (Isolation::RepeatableRead, given.modes.read_only);
        (block.has_queried, block.is_shared) = (true, true);
        session
    }

    pub(crate) fn shown_modes(&self) -> Modes {
        self.calls.leaders_modes.unwrap_or(self.block.modes)
    }

    /// Whether it is a worker, and the error may come of that. A handler would hide it from the leader.
    pub(crate) fn leaves_to_leader(&self, error: &SqlError) -> bool {
        let comes_of_data = [SqlState::DATA_EXCEPTION, SqlState::PLPGSQL_ERROR];
        self.calls.leaders_modes.is_some()
            && !comes_of_data.iter().any(|&class| error.state.is_caught_by(class))
    }

    pub(crate) fn credentials_for(&self, team: u64) -> Vec<u8> {
        // Draws from the far end of its own randomness, which the session never reaches.
        let (random_seed, random_draws) = (self.context.random_seed, (u64::MAX - 2 * team).into());
        let source = Context { random_seed, random_draws, ..Context::default() };
        let seed = [source.random_bytes(), source.random_bytes()];
        let credentials = Credentials {
            login: (self.login.role.id, self.login.role.name.clone()),
            definer: self.calls.definer,
            database: self.login.database,
            settings: self.settings.all_chosen(),
            is_standby: self.settings.is_standby,
            modes: self.block.modes,
            transaction_time: self.context.transaction_time,
            statement_time: self.context.statement_time,
            seed: std::array::from_fn(|at| seed.as_flattened()[at]),
        };
        postcard::to_stdvec(&credentials).expect("it is plain data")
    }

    /// One worker for each shard, unless the settings allow fewer. A test gets several even of one shard.
    pub(crate) fn allowed_workers(&self) -> Parallelism {
        const LEAST_FORCED: usize = 3;
        let wished = self.settings.parallelism;
        let shards = self.thread.office.shard_count();
        let most = if wished.is_forced { shards.max(LEAST_FORCED) } else { shards };
        let [workers, maintenance_workers] =
            [wished.workers, wished.maintenance_workers].map(|count| count.min(most));
        Parallelism { workers, maintenance_workers, ..wished }
    }
}

/// A question about a name fails the worker: only the leader knows the objects that its transaction has made or changed.
impl ObjectNames for Mute {
    fn oid_of(&self, _: &Type, _: &str) -> Result<Oid> {
        Ok(self.give_up())
    }

    fn name_of(&self, _: &Type, _: Oid) -> Option<Text> {
        self.give_up()
    }

    fn lineage_of(&self, _: Oid) -> Vec<Value> {
        self.give_up()
    }

    fn partition_tree(&self, _: Oid) -> Vec<Vec<Value>> {
        self.give_up()
    }
}

impl Client for Mute {
    fn row(&self, _: &[Value], _: &[OutputColumn], _: &Formats, _: &Context) -> Result<()> {
        Ok(())
    }

    fn notice(&self, _: Severity, _: &SqlError) {
        self.give_up()
    }
}
