//! One run: note what is stored, set the clients going, watch them, and audit the books.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::{Arc, Barrier, Mutex, OnceLock};
use std::time::{Duration, Instant};

use clap::value_parser;
use tokio::task::JoinSet;

use crate::audit::{read_books, read_transfers};
use crate::client::{Client, Crew};
use crate::connection::Connection;
use crate::receipts::Receipts;
use crate::scenario::Bank;
use crate::session::Protocol;
use crate::tally::Tally;
use crate::work::Style;
use crate::{Check, Error, Scenario, Second, Summary, Target, block_on, cores};

const TRANSFER_FUNCTION: &str = include_str!("../../../benchmarks/payday/function.sql");
const REQUESTS_TABLE: &str = "CREATE TABLE IF NOT EXISTS transfer_requests (key uuid PRIMARY KEY)";

#[derive(Clone, clap::Args)]
pub struct RunOptions {
    #[command(flatten)]
    pub(crate) target: Target,
    /// What the clients do
    #[arg(long, env = "TIDEPOOL_SCENARIO", default_value = "payday")]
    pub(crate) scenario: Scenario,
    /// How a transfer is sent
    #[arg(long, env = "TIDEPOOL_STYLE", default_value = "pipelined")]
    pub(crate) style: Style,
    /// How a statement is sent
    #[arg(long, env = "TIDEPOOL_PROTOCOL", default_value = "prepared")]
    pub(crate) protocol: Protocol,
    /// Connections in all, spread evenly over the endpoints
    #[arg(long, env = "TIDEPOOL_CLIENTS", default_value_t = 96)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub(crate) clients: u32,
    /// How long to measure
    #[arg(long, env = "TIDEPOOL_SECONDS", default_value_t = 30)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub(crate) seconds: u32,
    /// How long to run before measuring
    #[arg(long, env = "TIDEPOOL_WARMUP_SECONDS", default_value_t = 0)]
    pub(crate) warmup_seconds: u32,
    /// Transfers a second to offer; waits then count from the scheduled start [default: as fast as
    /// they are answered]
    #[arg(long, env = "TIDEPOOL_RATE", value_parser = value_parser!(u32).range(1..))]
    pub(crate) rate: Option<u32>,
    /// Per cent of transfers that pay a fee; as many again add to a branch's total
    #[arg(long, env = "TIDEPOOL_HOT", default_value_t = 6)]
    #[arg(value_parser = value_parser!(u32).range(..=100))]
    pub(crate) hot: u32,
    /// Per cent of payers that are drawn from a Zipf curve instead of evenly
    #[arg(long, env = "TIDEPOOL_SKEW", default_value_t = 5)]
    #[arg(value_parser = value_parser!(u32).range(..=100))]
    pub(crate) skew: u32,
    /// In the employer scenario, leave the employer only this much, so that the money runs out
    #[arg(long, env = "TIDEPOOL_EMPLOYER_FUNDS")]
    pub(crate) employer_funds: Option<u32>,
    /// In the day scenario, leave out the payroll batches and the totals, to see what they cost
    #[arg(long, env = "TIDEPOOL_NO_BATCHES")]
    pub(crate) no_batches: bool,
    /// A setting for every connection, such as tidepool.increments=deferred; may be repeated
    #[arg(long, env = "TIDEPOOL_SET", value_name = "NAME=VALUE")]
    pub(crate) set: Vec<String>,
    /// How long a client waits for an answer before it gives its connection up
    #[arg(long, env = "TIDEPOOL_TIMEOUT_SECONDS", default_value_t = 60)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub(crate) timeout_seconds: u32,
    /// Threads that share the connections [default: a quarter of the cores]
    #[arg(long, env = "TIDEPOOL_JOBS", value_parser = value_parser!(u16).range(1..))]
    pub(crate) jobs: Option<u16>,
}

/// Runs the workload, calling `on_second` as each second ends, and audits the books.
pub fn run(options: &RunOptions, on_second: impl FnMut(&Second)) -> Result<Summary, Error> {
    let target = &options.target;
    let (bank, mut receipts) = block_on(async {
        target.probe().await?;
        target.persist(0, async |connection| prepare(options, connection).await).await
    })?;
    let bank = Arc::new(bank);

    let jobs = options.jobs.map_or(cores().div_ceil(4), usize::from).min(options.clients as usize);
    let tallies: Vec<Arc<Mutex<Tally>>> = (0..jobs).map(|_| Arc::default()).collect();
    let gun = StartingGun { connected: Barrier::new(jobs + 1), start: OnceLock::new() };
    let (timeline, mut tally) = std::thread::scope(|scope| {
        let spawn = |(job, tally): (usize, &Arc<Mutex<Tally>>)| {
            let (bank, tally, gun) = (bank.clone(), tally.clone(), &gun);
            scope.spawn(move || block_on(drive(options, job, jobs, bank, tally, gun)))
        };
        let threads: Vec<_> = tallies.iter().enumerate().map(spawn).collect();
        let watched = watch(options, gun.wait(), &tallies, on_second);
        for thread in threads {
            receipts.merge(thread.join().expect("a client panicked"));
        }
        watched
    });
    tally.add(&collect(&tallies));

    let last = target.endpoints().len() - 1;
    let audit =
        async |connection: &mut Connection| finish(options, &bank, &receipts, connection).await;
    Ok(Summary::new(options, timeline, tally, block_on(target.persist(last, audit))?))
}

/// Lets all threads start at the same moment, once all have connected.
struct StartingGun {
    connected: Barrier,
    start: OnceLock<Instant>,
}

impl StartingGun {
    fn wait(&self) -> Instant {
        self.connected.wait();
        *self.start.get_or_init(Instant::now)
    }
}

async fn prepare(
    options: &RunOptions,
    connection: &mut Connection,
) -> Result<(Bank, Receipts), Error> {
    let [accounts] = connection.query_one("SELECT max(id) FROM accounts").await?;
    let bank = Bank::new(options, accounts as i64).ok_or_else(|| {
        Error::Unsuitable(
            "the bank has too few accounts; `tidepool workload load` opens them".into(),
        )
    })?;
    // Each client repeats these, but a wrong one should stop the run before it starts.
    for setting in &options.set {
        connection.execute(&format!("SET {setting}")).await?;
    }
    if options.style == Style::Function {
        connection.execute(TRANSFER_FUNCTION).await?;
    }
    if options.scenario == Scenario::Day {
        connection.execute(REQUESTS_TABLE).await?;
    }
    if let (Scenario::Employer, Some(funds)) = (options.scenario, options.employer_funds) {
        let (employer, lender) = bank.employer_and_lender();
        let excess = balance(connection, employer).await? - i128::from(funds);
        move_money(connection, employer, lender, excess).await?;
    }
    let stored = read_transfers(connection).await?;
    Ok((bank, Receipts::starting_from(stored.buckets)))
}

/// Runs thread number `job`'s share of the clients.
async fn drive(
    options: &RunOptions,
    job: usize,
    jobs: usize,
    bank: Arc<Bank>,
    tally: Arc<Mutex<Tally>>,
    gun: &StartingGun,
) -> Receipts {
    // Consecutive clients have different endpoints, so one slow node holds up no thread's schedule.
    let clients = options.clients as usize;
    let numbers = clients * job / jobs..clients * (job + 1) / jobs;
    let interval = options.rate.map(|rate| {
        let requests = f64::from(rate) * f64::from(1 + options.scenario.reads_per_transfer());
        Duration::from_secs_f64(clients as f64 / numbers.len() as f64 / requests)
    });
    let (receipts, last_due) = (Default::default(), Cell::default());
    let crew =
        Rc::new(Crew { options: options.clone(), bank, tally, receipts, interval, last_due });

    let mut connected = Vec::new();
    for number in numbers {
        connected.push(Client::connect(crew.clone(), number).await);
    }
    let mut batch_clients = None;
    if job == 0 && options.scenario == Scenario::Day && !options.no_batches {
        let connect = |number| Client::connect(crew.clone(), number);
        batch_clients = Some((connect(clients).await, connect(clients + 1).await));
    }

    let start = gun.wait().into();
    let end =
        start + Duration::from_secs(u64::from(options.warmup_seconds) + u64::from(options.seconds));
    let mut tasks = JoinSet::new();
    for client in connected {
        tasks.spawn_local(client.serve(start, end));
    }
    if let Some((payer, reporter)) = batch_clients {
        tasks.spawn_local(payer.repeat(Duration::from_secs(1), end, Bank::draw_payroll));
        tasks.spawn_local(reporter.repeat(Duration::from_secs(5), end, |bank, _| bank.total()));
    }
    tasks.join_all().await;
    crew.receipts.take()
}

fn watch(
    options: &RunOptions,
    start: Instant,
    tallies: &[Arc<Mutex<Tally>>],
    mut on_second: impl FnMut(&Second),
) -> (Vec<Second>, Tally) {
    let (mut timeline, mut total) = (Vec::new(), Tally::default());
    let seconds = 1 - i64::from(options.warmup_seconds)..=i64::from(options.seconds);
    for (elapsed, number) in (1..).zip(seconds) {
        std::thread::sleep(Duration::from_secs(elapsed).saturating_sub(start.elapsed()));
        let tally = collect(tallies);
        let second = Second::new(number, &tally);
        on_second(&second);
        if number > 0 {
            total.add(&tally);
            timeline.push(second);
        } else {
            total.add_mishaps(&tally);
        }
    }
    (timeline, total)
}

fn collect(tallies: &[Arc<Mutex<Tally>>]) -> Tally {
    let mut sum = Tally::default();
    for tally in tallies {
        let taken = std::mem::take(&mut *tally.lock().expect("no one panics with a tally"));
        sum.add(&taken);
    }
    sum
}

async fn finish(
    options: &RunOptions,
    bank: &Bank,
    receipts: &Receipts,
    connection: &mut Connection,
) -> Result<Vec<Check>, Error> {
    let (mut checks, stored) = read_books(connection).await?;
    let holds = receipts.explain(&stored.buckets);
    checks.insert(0, Check { name: "stored transfers equal acknowledged ones", holds });

    if options.scenario == Scenario::Employer {
        // The employer's balance only ever fell, so what it could not pay then, it cannot pay now.
        let (employer, lender) = bank.employer_and_lender();
        let left = balance(connection, employer).await?;
        let holds = receipts.smallest_refused_debit.is_none_or(|debit| left < debit.into());
        checks.push(Check { name: "no transfer was refused that the employer could pay", holds });
        // Later runs expect every account to have money.
        let half = (balance(connection, lender).await? - left) / 2;
        move_money(connection, lender, employer, half).await.ok();
    }
    Ok(checks)
}

async fn balance(connection: &mut Connection, account: i64) -> Result<i128, Error> {
    let sql = format!("SELECT balance FROM accounts WHERE id = {account}");
    connection.query_one(&sql).await.map(|[balance]| balance)
}

/// A transfer outside the measured run.
async fn move_money(
    connection: &mut Connection,
    source: i64,
    destination: i64,
    amount: i128,
) -> Result<(), Error> {
    let sql = format!(
        "UPDATE accounts SET balance = balance - {amount} WHERE id = {source};
         UPDATE accounts SET balance = balance + {amount} WHERE id = {destination};
         INSERT INTO transfers (src, dst, amount, fee, branch)
         VALUES ({source}, {destination}, {amount}, 0, 0)"
    );
    if amount > 0 { connection.execute(&sql).await } else { Ok(()) }
}
