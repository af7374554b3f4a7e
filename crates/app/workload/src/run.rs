//! One run: note what is stored, set the clients going, watch them, and audit the books.

use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Barrier, Mutex, OnceLock};
use std::time::{Duration, Instant};

use clap::value_parser;
use futures_util::stream::{self, StreamExt};
use tokio::task::JoinSet;

use crate::audit::{read_books, read_transfers};
use crate::client::{Client, Crew, GiveUp};
use crate::connection::Connection;
use crate::machines::{Line, Machines, share};
use crate::mishap::{Mishap, NOTES_TABLE};
use crate::receipts::Receipts;
use crate::scenario::Bank;
use crate::schedule::Schedule;
use crate::session::Protocol;
use crate::tally::Tally;
use crate::work::Style;
use crate::{Check, Error, Scenario, Second, Summary, Target, block_on, cores, freshness};

const TRANSFER_FUNCTION: &str = include_str!("../../../../benchmarks/payday/function.sql");
const REQUESTS_TABLE: &str = "CREATE TABLE IF NOT EXISTS transfer_requests (key uuid PRIMARY KEY)";
/// For each thread. A login is mostly round trips, so one at a time would take minutes for a large run.
const LOGINS_AT_ONCE: usize = 16;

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
    /// Per cent of transfers that have a mishap; those that then fail count as refused
    #[arg(long, env = "TIDEPOOL_MISHAPS", default_value_t = 0)]
    #[arg(value_parser = value_parser!(u32).range(..=100))]
    pub(crate) mishaps: u32,
    /// Which mishaps those are [default: all]
    #[arg(long, env = "TIDEPOOL_MISHAP", value_delimiter = ',', value_name = "KIND,...")]
    pub(crate) mishap: Vec<Mishap>,
    /// Give each transfer an idempotency key, as the day scenario always does
    #[arg(long, env = "TIDEPOOL_IDEMPOTENCY_KEYS")]
    pub(crate) idempotency_keys: bool,
    /// In the employer scenario, leave the employer only this much, so that the money runs out
    #[arg(long, env = "TIDEPOOL_EMPLOYER_FUNDS")]
    pub(crate) employer_funds: Option<u32>,
    /// In the day scenario, leave out the payroll batches and the totals, to see what they cost
    #[arg(long, env = "TIDEPOOL_NO_BATCHES")]
    pub(crate) no_batches: bool,
    /// In the day scenario, how a transfer with SELECT FOR UPDATE is sent [default: as the others]
    #[arg(long, env = "TIDEPOOL_LOCKING_STYLE")]
    pub(crate) locking_style: Option<Style>,
    /// A setting for every connection, such as tidepool.increments=deferred; may be repeated
    #[arg(long, env = "TIDEPOOL_SET", value_name = "NAME=VALUE")]
    pub(crate) set: Vec<String>,
    /// How long a client waits for an answer before it gives its connection up
    #[arg(long, env = "TIDEPOOL_TIMEOUT_SECONDS", default_value_t = 60)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub(crate) timeout_seconds: u32,
    /// Drop a request at that timeout, in this way, and go on with the next [default: close the
    /// connection, and try again if that is safe]
    #[arg(long, env = "TIDEPOOL_GIVE_UP", value_name = "HOW")]
    pub(crate) give_up: Option<GiveUp>,
    /// How long clients still wait once the time is over [default: up to two timeouts]
    #[arg(long, env = "TIDEPOOL_OVERTIME_SECONDS")]
    pub(crate) overtime_seconds: Option<u32>,
    /// Audit only the transfers, for a bank whose accounts take minutes to read
    #[arg(long, env = "TIDEPOOL_BRIEF_AUDIT")]
    brief_audit: bool,
    /// Also look for stale reads, with a small table and three more connections for each endpoint
    #[arg(long, env = "TIDEPOOL_CHECK_READS")]
    check_reads: bool,
    /// Leave out of the rate and the waits what is first sent to these endpoints, counted from 0
    #[arg(long, env = "TIDEPOOL_UNMEASURED", value_delimiter = ',', value_name = "N,...")]
    pub(crate) unmeasured: Vec<usize>,
    /// Threads that share the connections [default: a quarter of the cores]
    #[arg(long, env = "TIDEPOOL_JOBS", value_parser = value_parser!(u16).range(1..))]
    pub(crate) jobs: Option<u16>,
    #[command(flatten)]
    machines: Machines,
}

/// Runs the workload, calling `on_second` as each second ends, and audits the books. Of several
/// machines, only the first does either, and has a summary.
pub fn run(
    options: &RunOptions,
    mut on_second: impl FnMut(&Second),
) -> Result<Option<Summary>, Error> {
    if !options.machines.is_first() {
        return follow(options).map(|()| None);
    }
    let target = &options.target;
    let (bank, mut receipts) = block_on(async {
        target.probe().await?;
        let bank = target.persist(0, async |connection| prepare(options, connection).await).await?;
        Ok::<_, Error>((bank, Receipts::starting_from(read_transfers(target).await?.buckets)))
    })?;
    let (bank, mut others) = (Arc::new(bank), options.machines.await_others()?);
    others.iter_mut().try_for_each(|other| other.send(&(bank.accounts, bank.salt)))?;

    let is_over = Arc::new(AtomicBool::new(false));
    let watcher = options.check_reads.then(|| {
        let (target, is_over) = (target.clone(), is_over.clone());
        std::thread::spawn(move || block_on(freshness::watch(&target, || is_over.load(Relaxed))))
    });
    let (mut timeline, mut total) = (Vec::new(), Tally::default());
    let driven = drive_all(options, &bank, |event| match event {
        Event::Connected => {
            others.iter_mut().try_for_each(Line::receive::<()>)?;
            others.iter_mut().try_for_each(|other| other.send(&()))
        }
        Event::SecondEnded(number, tally) => {
            for other in &mut others {
                tally.add(&other.receive()?);
            }
            let second = Second::new(number, tally);
            on_second(&second);
            if number > 0 {
                total.add(tally);
                timeline.push(second);
            } else {
                total.add_mishaps(tally);
            }
            Ok(())
        }
    });
    is_over.store(true, Relaxed);
    let (rest, new_receipts) = driven?;
    let theirs: Result<Vec<_>, _> = others.iter_mut().map(Line::receive).collect();
    for (rest, new_receipts) in theirs?.into_iter().chain([(rest, new_receipts)]) {
        total.add(&rest);
        receipts.merge(new_receipts);
    }

    let last = target.endpoints().len() - 1;
    let audit =
        async |connection: &mut Connection| finish(options, &bank, &receipts, connection).await;
    let (mut checks, unheard) = block_on(target.persist(last, audit))?;
    total.wasted += unheard;
    checks.extend(watcher.map(|watcher| watcher.join().expect("a reader panicked")));
    Ok(Some(Summary::new(options, timeline, total, checks)))
}

/// The part of any machine but the first.
fn follow(options: &RunOptions) -> Result<(), Error> {
    let mut first = options.machines.call_first()?;
    let (accounts, salt) = first.receive()?;
    let bank = Arc::new(open_bank(options, accounts, salt)?);
    let outcome = drive_all(options, &bank, |event| match event {
        Event::Connected => first.send(&()).and_then(|()| first.receive()),
        Event::SecondEnded(_, tally) => first.send(tally),
    })?;
    first.send(&outcome)
}

enum Event<'a> {
    /// The clients start once this has been handled.
    Connected,
    /// The seconds of the warm-up are those up to 0.
    SecondEnded(i64, &'a mut Tally),
}

/// Runs this machine's clients. Returns what happened after the last second, and all receipts.
fn drive_all(
    options: &RunOptions,
    bank: &Arc<Bank>,
    mut report: impl FnMut(Event) -> Result<(), Error>,
) -> Result<(Tally, Receipts), Error> {
    let numbers = options.machines.share_of(options.clients as usize);
    let jobs = options.jobs.map_or(cores().div_ceil(4), usize::from).min(numbers.len());
    let tallies: Vec<Arc<Mutex<Tally>>> = (0..jobs).map(|_| Arc::default()).collect();
    let gun = StartingGun { connected: Barrier::new(jobs + 1), start: OnceLock::new() };
    std::thread::scope(|scope| {
        // Consecutive clients have different endpoints, so one slow node holds up no thread's
        // schedule.
        let spawn = |(job, tally): (usize, &Arc<Mutex<Tally>>)| {
            let (numbers, gun) = (share(numbers.clone(), job, jobs), &gun);
            let (bank, tally) = (bank.clone(), tally.clone());
            scope.spawn(move || block_on(drive(options, numbers, bank, tally, gun)))
        };
        let threads: Vec<_> = tallies.iter().enumerate().map(spawn).collect();
        gun.connected.wait();
        let ready = report(Event::Connected);
        let start = *gun.start.get_or_init(Instant::now);
        ready?;
        let seconds = 1 - i64::from(options.warmup_seconds)..=i64::from(options.seconds);
        for (elapsed, number) in (1..).zip(seconds) {
            std::thread::sleep(Duration::from_secs(elapsed).saturating_sub(start.elapsed()));
            report(Event::SecondEnded(number, &mut collect(&tallies)))?;
        }
        let mut receipts = Receipts::default();
        for thread in threads {
            receipts.merge(thread.join().expect("a client panicked"));
        }
        Ok((collect(&tallies), receipts))
    })
}

/// Lets all threads start at the same moment, once all have connected.
struct StartingGun {
    connected: Barrier,
    start: OnceLock<Instant>,
}

impl StartingGun {
    fn wait(&self) -> Instant {
        self.connected.wait();
        *self.start.wait()
    }
}

fn open_bank(options: &RunOptions, accounts: i64, salt: u64) -> Result<Bank, Error> {
    let advice = "the bank has too few accounts; `tidepool workload load` opens them";
    Bank::new(options, accounts, salt).ok_or_else(|| Error::Unsuitable(advice.into()))
}

async fn prepare(options: &RunOptions, connection: &mut Connection) -> Result<Bank, Error> {
    let [accounts] = connection.query_one("SELECT max(id) FROM accounts").await?;
    let bank = open_bank(options, accounts as i64, rand::random::<u32>().into())?;
    // Each client repeats these, but a wrong one should stop the run before it starts.
    for setting in &options.set {
        connection.execute(&format!("SET {setting}")).await?;
    }
    if options.style == Style::Function {
        connection.execute(TRANSFER_FUNCTION).await?;
    }
    if options.check_reads {
        freshness::create_counters(&options.target, connection).await?;
    }
    if options.mishaps > 0 {
        connection.execute(NOTES_TABLE).await?;
    }
    if bank.has_keys {
        connection.execute(REQUESTS_TABLE).await?;
    }
    if let (Scenario::Employer, Some(funds)) = (options.scenario, options.employer_funds) {
        let (employer, lender) = bank.employer_and_lender();
        let excess = balance(connection, employer).await? - i128::from(funds);
        move_money(connection, employer, lender, excess).await?;
    }
    Ok(bank)
}

/// Runs one thread's share of the clients.
async fn drive(
    options: &RunOptions,
    numbers: Range<usize>,
    bank: Arc<Bank>,
    tally: Arc<Mutex<Tally>>,
    gun: &StartingGun,
) -> Receipts {
    let (clients, is_first) = (options.clients as usize, numbers.start == 0);
    let schedule = options.rate.map(|rate| {
        let requests = f64::from(rate) * (1.0 + options.scenario.reads_per_transfer());
        Schedule::new(Duration::from_secs_f64(clients as f64 / numbers.len() as f64 / requests))
    });
    let receipts = Default::default();
    let crew = Rc::new(Crew { options: options.clone(), bank, tally, receipts, schedule });

    let logins = stream::iter(numbers).map(|number| Client::connect(crew.clone(), number));
    let connected: Vec<_> = logins.buffered(LOGINS_AT_ONCE).collect().await;
    let mut batch_clients = None;
    if is_first && options.scenario == Scenario::Day && !options.no_batches {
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
    if let Some(schedule) = &crew.schedule {
        schedule.keep_rounds(end).await;
    }
    tasks.join_all().await;
    crew.receipts.take()
}

fn collect(tallies: &[Arc<Mutex<Tally>>]) -> Tally {
    let mut sum = Tally::default();
    for tally in tallies {
        let taken = std::mem::take(&mut *tally.lock().expect("no one panics with a tally"));
        sum.add(&taken);
    }
    sum
}

/// Returns the audit, and how many transfers are stored that no client has heard of.
async fn finish(
    options: &RunOptions,
    bank: &Bank,
    receipts: &Receipts,
    connection: &mut Connection,
) -> Result<(Vec<Check>, u64), Error> {
    let (mut checks, stored) = match options.brief_audit {
        true => (Vec::new(), read_transfers(&options.target).await?),
        false => read_books(connection).await?,
    };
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
    Ok((checks, receipts.surplus(&stored.buckets)))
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
