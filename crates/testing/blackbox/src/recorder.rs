//! Clients on every node, which choose requests at random and write down what happens.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::SeqCst};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use fastrand::Rng;

use crate::cluster::wait_for;
use crate::connection::{Connection, PATIENCE};
use crate::history::{
    ACCOUNTS, Answer, Books, COUNTERS, History, Increments, Operation, Outcome, PAIRS,
    POOR_ACCOUNTS, RINGS, Request, SECOND, Scan, SchemaChange, Style, TOKENS, Time, Transfer, now,
};
use crate::{bank, journal, ledger};

#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    /// Busy clients on each node. With 0, only the bank's workloads run
    #[arg(long, default_value_t = 6)]
    pub clients: usize,
    /// Requests a second that they offer together, at most
    #[arg(long, default_value_t = 2000)]
    pub rate: u64,
    /// Decides the requests and the victims, but not the timing
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Also rebuild indexes and rewrite tables, which makes other clients wait and retry
    #[arg(long)]
    pub schema_changes: bool,
    /// Busy clients send only whole transactions, so that the hot row does not limit the rate
    #[arg(long)]
    pub fast_path: bool,
    /// Rows of 2 KB that are only written first and read last, to give the stores a large index
    #[arg(long, default_value_t = 0)]
    pub archived_rows: i64,
    /// Further clients on each node, which keep a ledger with versions and ids, without pausing
    #[arg(long, default_value_t = 0)]
    pub journal_clients: usize,
    /// Also update all of that ledger's rows every few seconds, in a transaction that spills
    #[arg(long, requires = "journal_clients")]
    pub sweeps: bool,
    /// Spell that ledger's postings in five more ways, and hold some transactions open for seconds.
    /// This share of the postings has a hot wallet
    #[arg(long, requires = "journal_clients", value_name = "PERCENT")]
    pub spellings: Option<u8>,
    /// Index that ledger's balances, so that each link of a chain deletes its predecessor's entry
    #[arg(long, requires = "journal_clients")]
    pub indexed_balances: bool,
    #[command(flatten)]
    pub bank: bank::Load,
}

/// A busy client is already waiting when its node stops, so even an old answer would be right.
/// Each node therefore has clients that mostly sleep, and ask well after the others have gone on.
const SLEEPERS: usize = 8;
const LONGEST_SLEEP: Time = 8 * SECOND;
/// Clients that take snapshots, in the whole cluster.
const REPORTERS: usize = 3;
const LOADERS: usize = 3;
/// Clients that work the queues, in the whole cluster.
const WORKERS: usize = 12;

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Busy,
    Sleeper,
    Reporter,
    Loader,
    /// Its statements time out, now and then in the middle of a commit.
    Hasty,
    Administrator,
    /// Writes and reads the same few rows as others do, at the same moment.
    Racer,
    Worker,
    Bookkeeper,
    /// It times out in the middle of a chain.
    HastyBookkeeper,
    Sweeper,
    Lingerer,
}

impl Role {
    fn is_hasty(self) -> bool {
        matches!(self, Role::Hasty | Role::HastyBookkeeper)
    }
}

pub struct Recorder {
    shared: Arc<Shared>,
    clients: Vec<JoinHandle<Vec<Operation>>>,
}

struct Shared {
    endpoints: Vec<String>,
    password: String,
    load: Load,
    is_stopping: AtomicBool,
    next_id: AtomicI64,
    last_transfer: AtomicI64,
    /// The latest idempotency key, which may still be on its way.
    last_key: AtomicI64,
    /// For each node, when the latest transfer that it has committed began.
    progress: Vec<AtomicU64>,
}

impl Recorder {
    /// Creates the tables, replacing those of an earlier audit, and starts the clients.
    pub fn start(endpoints: Vec<String>, password: &str, load: &Load) -> Result<Recorder> {
        let nodes = endpoints.len();
        let shared = Arc::new(Shared::new(endpoints, password, load));
        shared.insist("create the tables", 0, |it| ledger::create(it, load))?;
        let mut rng = Rng::with_seed(load.seed);
        let busy_pause = 2 * SECOND * (nodes * load.clients) as u64 / load.rate;
        let kinds = [
            (Role::Busy, nodes * load.clients, busy_pause),
            (Role::Sleeper, nodes * SLEEPERS, LONGEST_SLEEP),
            (Role::Reporter, REPORTERS, SECOND),
            (Role::Loader, LOADERS, SECOND),
            (Role::Hasty, nodes, busy_pause * 2),
            (Role::Administrator, usize::from(load.schema_changes), 3 * SECOND),
            (Role::Racer, nodes * load.clients.div_ceil(2), busy_pause / 2),
            (Role::Worker, WORKERS, SECOND / 3),
            (Role::Bookkeeper, nodes * load.journal_clients, 0),
            (Role::HastyBookkeeper, nodes * load.journal_clients.min(1), SECOND / 20),
            (Role::Sweeper, 2 * usize::from(load.sweeps), 8 * SECOND),
            (Role::Lingerer, nodes.min(4) * usize::from(load.spellings.is_some()), SECOND),
        ];
        let mut clients = Vec::new();
        for (role, count, longest_pause) in kinds {
            for number in 0..count {
                let increments = [Increments::Committing, Increments::Deferred, Increments::Locked];
                let client = Client {
                    shared: shared.clone(),
                    node: number % nodes,
                    role,
                    increments: increments[number / nodes % if load.fast_path { 2 } else { 3 }],
                    longest_pause,
                    keeps_to_fast_path: load.fast_path,
                    rng: rng.fork(),
                };
                clients.push(thread::spawn(|| client.run()));
            }
        }
        Ok(Recorder { shared, clients })
    }

    pub fn has_committed_since(&self, node: usize, time: Time) -> bool {
        self.shared.progress[node].load(SeqCst) > time
    }

    /// Lets every request end, and returns them all.
    pub fn stop(&mut self) -> Vec<Operation> {
        self.shared.is_stopping.store(true, SeqCst);
        self.clients.iter().for_each(|client| client.thread().unpark());
        let records = self.clients.drain(..).map(|client| client.join().expect("a client"));
        let mut operations: Vec<_> = records.flatten().collect();
        operations.sort_by_key(|operation| operation.id);
        operations
    }

    /// Reads every row, at `node` or else at the next one that answers.
    pub fn read_books(&self, node: usize) -> Result<Books> {
        self.shared.insist("read the books", node, |it| ledger::read_books(it, &self.shared.load))
    }
}

/// Records a running cluster for a while, or until the bank's clients have had their turns.
pub fn record(
    endpoints: Vec<String>,
    password: &str,
    load: &Load,
    seconds: u64,
) -> Result<History> {
    let shared = Shared::new(endpoints.clone(), password, load);
    let clients = load.bank.is_on().then(|| {
        let mut connection =
            Connection::log_in(&endpoints[0], "tidepool", password, "tidepool", PATIENCE)?;
        bank::create(&mut connection, &load.bank)?;
        let roles = bank::roles(&load.bank)?;
        anyhow::Ok(bank::Clients::start(
            endpoints.clone(),
            password,
            "tidepool",
            &roles,
            &load.bank,
            load.seed,
        ))
    });
    let clients = clients.transpose()?;
    let recorder =
        (load.clients > 0).then(|| Recorder::start(endpoints, password, load)).transpose()?;
    let is_over = || Ok(clients.as_ref().is_some_and(bank::Clients::have_had_their_turns));
    wait_for(Duration::from_secs(seconds), "the clients are done", is_over).ok();
    let mut history = History::default();
    if let Some(clients) = clients {
        history.operations = clients.stop()?;
        let read = |it: &mut _| {
            bank::read_books(it).map_err(|error| Answer::Nonsense(format!("{error:#}")))
        };
        match shared.insist("read the bank's books", 0, read) {
            Ok(tables) => {
                history.bank_books.push(bank::Books { tables: Some(tables), ..Default::default() })
            }
            Err(error) => history.breakdowns.push(error.to_string()),
        }
    }
    if let Some(mut recorder) = recorder {
        history.operations.extend(recorder.stop());
        match recorder.read_books(0) {
            Ok(books) => history.books.push(books),
            Err(error) => history.breakdowns.push(error.to_string()),
        }
    }
    Ok(history)
}

impl Drop for Recorder {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, SeqCst);
    }
}

impl Shared {
    fn new(endpoints: Vec<String>, password: &str, load: &Load) -> Shared {
        let nodes = endpoints.len();
        Shared {
            endpoints,
            password: password.to_owned(),
            load: load.clone(),
            is_stopping: AtomicBool::new(false),
            next_id: AtomicI64::new(1),
            last_transfer: AtomicI64::new(0),
            last_key: AtomicI64::new(0),
            progress: (0..nodes).map(|_| AtomicU64::new(0)).collect(),
        }
    }

    fn insist<T>(
        &self,
        what: &str,
        first_node: usize,
        work: impl Fn(&mut Connection) -> Result<T, Answer>,
    ) -> Result<T> {
        let (start, mut failure) = (Instant::now(), None);
        let endpoints = self.endpoints.iter().cycle().skip(first_node);
        for endpoint in endpoints.take_while(|_| start.elapsed() < PATIENCE) {
            match Connection::open(endpoint, &self.password).as_mut().map(&work) {
                Some(Ok(result)) => return Ok(result),
                Some(Err(answer)) => failure = Some(answer),
                None => {}
            }
            thread::sleep(Duration::from_millis(200));
        }
        let why = failure.map_or("no node let us in".to_owned(), |answer| format!("{answer:?}"));
        Err(anyhow!("could not {what}: {why}"))
    }
}

struct Client {
    shared: Arc<Shared>,
    node: usize,
    role: Role,
    increments: Increments,
    longest_pause: Time,
    keeps_to_fast_path: bool,
    rng: Rng,
}

impl Client {
    fn run(mut self) -> Vec<Operation> {
        let mut operations = Vec::new();
        while !self.shared.is_stopping.load(SeqCst) {
            match self.connect() {
                Some(connection) => self.work(connection, &mut operations),
                None => thread::sleep(Duration::from_millis(self.rng.u64(50..300))),
            }
        }
        operations
    }

    fn connect(&mut self) -> Option<Connection> {
        let mut connection =
            Connection::open(&self.shared.endpoints[self.node], &self.shared.password)?;
        let timeout = if self.role.is_hasty() { self.rng.u8(3..30) } else { 0 };
        let settings = format!(
            "SET tidepool.increments = {:?}; SET statement_timeout = {timeout}",
            self.increments
        );
        connection.query(&settings).ok().map(|_| connection)
    }

    fn work(&mut self, mut connection: Connection, operations: &mut Vec<Operation>) {
        let connected = now();
        while !connection.is_broken && !self.shared.is_stopping.load(SeqCst) {
            let (id, request) = (self.shared.next_id.fetch_add(1, SeqCst), self.choose());
            connection.is_committing = false;
            connection.shown.clear();
            let start = now();
            let result = ledger::perform(&mut connection, id, request);
            let end = now();
            let shown = if result.is_ok() { Vec::new() } else { connection.shown.clone() };
            let answer = result.map_or_else(|failure| failure, |rows| Answer::Done(rows.concat()));
            let is_hasty = self.role.is_hasty();
            let operation = Operation {
                id,
                node: self.node,
                connected,
                start,
                end,
                is_hasty,
                setting: None,
                request,
                answer,
                shown,
            };
            if matches!(request, Request::Transfer(..)) {
                if operation.outcome() == Outcome::Committed {
                    self.shared.progress[self.node].fetch_max(start, SeqCst);
                }
                self.shared.last_transfer.store(id, SeqCst);
            }
            operations.push(operation);
            if connection.is_in_transaction() && !connection.is_broken {
                connection.is_committing = false;
                connection.is_broken = connection.query("ROLLBACK").is_err();
            }
            thread::park_timeout(Duration::from_micros(self.rng.u64(..=self.longest_pause)));
        }
    }

    fn choose(&mut self) -> Request {
        let rng = &mut self.rng;
        match (self.role, rng.u8(..100)) {
            (Role::Reporter, _) => Request::Snapshot {
                account: rng.i64(0..POOR_ACCOUNTS),
                is_one_statement: rng.bool(),
            },
            (Role::Loader, _) => Request::Batch { rows: rng.i64(30..600), is_copy: rng.bool() },
            (Role::Administrator, percent) => Request::ChangeSchema(match percent {
                ..25 => SchemaChange::RebuildIndex,
                25..60 => SchemaChange::RebuildIndexOnline,
                60..80 => SchemaChange::RewriteAccounts,
                _ => SchemaChange::RewriteTokens,
            }),
            (Role::Worker, percent) => match (rng.usize(..RINGS.len()), percent) {
                (queue, ..55) => Request::Turn(queue),
                (queue, _) => Request::ScanQueue(queue, Scan::ALL[rng.usize(..Scan::ALL.len())]),
            },
            (Role::Bookkeeper | Role::HastyBookkeeper, _) => {
                Request::Journal(match self.shared.load.spellings {
                    Some(fees) => journal::choose_spelled(rng, self.keeps_to_fast_path, fees),
                    None => journal::choose(rng, self.keeps_to_fast_path),
                })
            }
            (Role::Lingerer, _) => Request::Journal(journal::choose_lingering(rng)),
            (Role::Sweeper, percent) => {
                Request::Journal(journal::Request::Sweep { commits: percent < 75 })
            }
            (Role::Racer, percent) => self.choose_race(percent),
            (Role::Sleeper, ..70) | (Role::Busy, ..22) => {
                Request::ReadCounter(rng.i64(0..COUNTERS))
            }
            (Role::Sleeper, ..85) | (Role::Busy, ..32) => {
                Request::Find(self.shared.last_transfer.load(SeqCst))
            }
            _ if self.keeps_to_fast_path => self.choose_transfer(),
            (Role::Busy, ..35) => Request::Claim((now() / (SECOND / 20)) as i64),
            (Role::Busy, ..38) => Request::MoveToken(rng.i64(0..TOKENS)),
            (Role::Busy, ..42) => Request::SwapGuard(rng.i64(0..2)),
            _ => self.choose_transfer(),
        }
    }

    fn choose_race(&mut self, percent: u8) -> Request {
        let rng = &mut self.rng;
        // The lower a pair's number, the hotter it is.
        let pair = rng.i64(0..PAIRS).min(rng.i64(0..PAIRS));
        match percent {
            ..30 => Request::Bump { pair, is_pipeline: rng.bool() },
            30..55 => Request::ReadSide { pair, side: rng.usize(..2) },
            55..78 => Request::ReadPair { pair, is_one_statement: rng.bool() },
            78..94 => {
                // A node assumes that a key is new only while repeats are rare.
                let step = i64::from(rng.u8(..100) >= 6);
                let key = self.shared.last_key.fetch_add(step, SeqCst) + step;
                Request::UseKey { key, is_upsert: rng.bool() }
            }
            94..98 => self.transfer_in(Style::Resumed),
            _ => self.transfer_in(Style::Halves),
        }
    }

    fn choose_transfer(&mut self) -> Request {
        let style = match self.rng.u8(..if self.keeps_to_fast_path { 72 } else { 100 }) {
            ..40 => Style::Function,
            40..72 => Style::Pipeline,
            72..86 => Style::Interactive,
            86..93 => Style::ForUpdate,
            93..97 => Style::RepeatableRead,
            97..99 => Style::RolledBack,
            _ => Style::Crossing,
        };
        self.transfer_in(style)
    }

    fn transfer_in(&mut self, style: Style) -> Request {
        let rng = &mut self.rng;
        let poor_percent = if self.keeps_to_fast_path { 2 } else { 15 };
        let accounts = match style {
            Style::Crossing => POOR_ACCOUNTS..POOR_ACCOUNTS + 2,
            _ if rng.u8(..100) < poor_percent => 0..POOR_ACCOUNTS,
            _ => POOR_ACCOUNTS + 2..ACCOUNTS,
        };
        let from = rng.i64(accounts.clone());
        let others = std::iter::repeat_with(|| rng.i64(accounts.clone()));
        let to = { others }.find(|&to| to != from).expect("an endless supply");
        let counter = match rng.u8(..100) {
            ..60 => 0,
            60..97 => 1,
            _ => rng.i64(2..COUNTERS),
        };
        let transfer = Transfer { from, to, amount: rng.i64(1..=9), counter };
        Request::Transfer(transfer, style, self.increments)
    }
}
