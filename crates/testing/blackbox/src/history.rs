//! The record: what was asked, what was answered, and what was done to the cluster meanwhile.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::bank::{self, SurgeRun, payday::Payday};
use crate::{Violation, journal};

/// Microseconds since 1970, on one clock that never steps.
pub type Time = u64;
pub const SECOND: Time = 1_000_000;

pub fn now() -> Time {
    static ORIGIN: LazyLock<(Instant, Duration)> =
        LazyLock::new(|| (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()));
    (ORIGIN.0.elapsed() + ORIGIN.1).as_micros() as Time
}

pub const ACCOUNTS: i64 = 8000;
/// The accounts below this are always close to being overdrawn.
pub const POOR_ACCOUNTS: i64 = 8;
/// Each transfer adds one to one counter. The first is hot, and the last two are mostly read.
pub const COUNTERS: i64 = 4;
pub const TOKENS: i64 = 200;
/// The two rows of a pair lie on different pages, and always rise together.
pub const PAIRS: i64 = 8;
pub const JOBS_PER_TURN: i64 = 12;
/// How many keys each queue goes through before it comes back to the first. A leaf is retired some
/// seconds after it is emptied, so jobs return to it before, about then, and long after.
pub const RINGS: [i64; 3] = [300, 800, 2000];

/// The numbers of the jobs in a queue.
pub fn jobs_after(turns: i64) -> Range<i64> {
    turns * JOBS_PER_TURN..(turns + 3) * JOBS_PER_TURN
}

pub fn opening_balance(account: i64) -> i64 {
    if account < POOR_ACCOUNTS { 10 } else { 1_000_000_000 }
}

/// One transaction. It is never sent twice, and its id is in every row that it adds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    pub id: i64,
    pub node: usize,
    /// When its connection was made.
    pub connected: Time,
    pub start: Time,
    pub end: Time,
    /// Whether it ran under a statement timeout of a few milliseconds.
    pub is_hasty: bool,
    /// What its connection had set, as NAME=VALUE.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub setting: Option<String>,
    pub request: Request,
    pub answer: Answer,
    /// The rows that came before a failure.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shown: Vec<i64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Request {
    Transfer(Transfer, Style, Increments),
    /// Answers with the counter's value.
    ReadCounter(i64),
    /// Answers with how many transfers have this id.
    Find(i64),
    /// Answers with a [`Totals`], from one statement or from several under REPEATABLE READ.
    Snapshot {
        account: i64,
        is_one_statement: bool,
    },
    /// Inserts a key that other clients want too.
    Claim(i64),
    /// Changes a token's primary key and an indexed column.
    MoveToken(i64),
    /// Under SERIALIZABLE, one of two guards goes off duty if both are on, and else comes back.
    /// Answers with how many it saw on duty.
    SwapGuard(i64),
    /// Adds many rows in key order, by COPY or by one INSERT.
    Batch {
        rows: i64,
        is_copy: bool,
    },
    ChangeSchema(SchemaChange),
    /// Adds one to both rows of a pair, by a pipeline or by a function call.
    Bump {
        pair: i64,
        is_pipeline: bool,
    },
    /// Answers with one row of a pair, read by its key alone.
    ReadSide {
        pair: i64,
        side: usize,
    },
    /// Answers with the left row, the right, and the left again, from one snapshot.
    ReadPair {
        pair: i64,
        is_one_statement: bool,
    },
    /// Inserts an idempotency key with ON CONFLICT. Answers with 1 if it was the first to.
    UseKey {
        key: i64,
        is_upsert: bool,
    },
    /// Deletes a queue's oldest jobs and adds as many. Answers with its turn and the jobs taken.
    Turn(usize),
    /// Answers with how many turns the queue has had, and its jobs.
    ScanQueue(usize, Scan),
    Journal(journal::Request),
    Bank(bank::Request),
    /// A read at the standby, whose nodes have numbers of their own.
    Standby(bank::Request),
}

impl Request {
    fn rolls_back(self) -> bool {
        matches!(
            self,
            Request::Transfer(_, Style::RolledBack, _)
                | Request::Journal(journal::Request::Sweep { commits: false })
        )
    }

    pub fn of_bank(self) -> Option<bank::Request> {
        match self {
            Request::Bank(request) | Request::Standby(request) => Some(request),
            _ => None,
        }
    }

    /// Whether it leaves its id among [`Books::deeds`].
    pub fn is_deed(self) -> bool {
        matches!(self, Request::Bump { .. } | Request::UseKey { .. } | Request::Turn(_))
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Scan {
    pub is_by_index: bool,
    pub is_backward: bool,
}

impl Scan {
    pub const ALL: [Scan; 4] = [
        Scan { is_by_index: false, is_backward: false },
        Scan { is_by_index: false, is_backward: true },
        Scan { is_by_index: true, is_backward: false },
        Scan { is_by_index: true, is_backward: true },
    ];
}

/// Each one replaces trees that other clients are using, and must change nothing that they see.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum SchemaChange {
    RebuildIndex,
    RebuildIndexOnline,
    RewriteAccounts,
    RewriteTokens,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transfer {
    pub from: i64,
    pub to: i64,
    pub amount: i64,
    pub counter: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Style {
    Function,
    Pipeline,
    /// One round trip for each statement.
    Interactive,
    /// Reads the rows with FOR UPDATE, and writes values that the client has computed.
    ForUpdate,
    /// The same with plain reads, under REPEATABLE READ.
    RepeatableRead,
    /// Takes its accounts in no agreed order, to cause deadlocks.
    Crossing,
    RolledBack,
    /// Reads one account with FOR UPDATE, and sends all the rest as a pipeline.
    Resumed,
    /// Two pipelines, with a round trip between.
    Halves,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Increments {
    Locked,
    Committing,
    Deferred,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Done(Vec<i64>),
    Error {
        code: String,
        message: String,
    },
    /// The connection ended.
    Lost {
        was_committing: bool,
    },
    /// Nothing came for a very long time.
    Hung,
    /// A success that no correct server could have reported, such as no row for an account.
    Nonsense(String),
}

impl Answer {
    /// Empty if it has no SQLSTATE.
    pub fn code(&self) -> &str {
        if let Answer::Error { code, .. } = self { code } else { "" }
    }
}

impl fmt::Display for Answer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{self:?}")
    }
}

impl std::error::Error for Answer {}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Committed,
    Aborted,
    Unknown,
}

impl Operation {
    pub fn is_done(&self) -> bool {
        matches!(self.answer, Answer::Done(_))
    }

    /// What the client may conclude about its writes.
    pub fn outcome(&self) -> Outcome {
        match &self.answer {
            _ if self.request.rolls_back() => Outcome::Aborted,
            Answer::Done(_) => Outcome::Committed,
            Answer::Error { code, .. } if code == "08007" => Outcome::Unknown,
            Answer::Error { .. } | Answer::Lost { was_committing: false } => Outcome::Aborted,
            Answer::Lost { .. } | Answer::Hung | Answer::Nonsense(_) => Outcome::Unknown,
        }
    }

    /// Every value that its client was sent, however it ended.
    pub fn rows_shown(&self) -> &[i64] {
        match &self.answer {
            Answer::Done(values) => values,
            _ => &self.shown,
        }
    }

    /// Whether it ended as it might on a healthy cluster.
    pub fn is_undisturbed(&self) -> bool {
        let code = match &self.answer {
            Answer::Done(_) => return true,
            Answer::Error { code, .. } => code.as_str(),
            _ => return false,
        };
        let has_set =
            |name| self.setting.as_ref().is_some_and(|it| it.split('=').next() == Some(name));
        match (self.request, code) {
            (_, "57014") => self.is_hasty || has_set("statement_timeout"),
            (_, "55P03") => has_set("lock_timeout"),
            (Request::Bank(request), "23514") => request.may_violate_a_check(),
            (Request::Transfer(transfer, ..), "23514") => transfer.from < POOR_ACCOUNTS,
            (Request::Journal(journal::Request::Post(posting, _)), "23514") => {
                journal::POOR.contains(&posting[0].0)
            }
            (Request::Journal(journal::Request::Post(_, style)), "22012") => {
                style == journal::Style::Failing
            }
            (Request::Transfer(_, Style::Crossing, _), "40P01") | (Request::Claim(_), "23505") => {
                true
            }
            (Request::Transfer(_, Style::RepeatableRead, _) | Request::SwapGuard(_), "40001") => {
                true
            }
            _ => false,
        }
    }
}

/// What one snapshot saw.
#[derive(Debug)]
pub struct Totals {
    pub money: i64,
    pub lowest_balance: i64,
    pub counted: i64,
    pub transfers: i64,
    pub balance: i64,
    pub paid_by_index: i64,
    pub paid_by_table: i64,
    pub received: i64,
    pub tokens_by_index: i64,
    pub tokens_by_table: i64,
}

impl Totals {
    pub fn of(values: &[i64]) -> Option<Totals> {
        let mut values = values.iter().copied();
        Some(Totals {
            money: values.next()?,
            lowest_balance: values.next()?,
            counted: values.next()?,
            transfers: values.next()?,
            balance: values.next()?,
            paid_by_index: values.next()?,
            paid_by_table: values.next()?,
            received: values.next()?,
            tokens_by_index: values.next()?,
            tokens_by_table: values.next()?,
        })
    }
}

/// A fault, from its start until every node commits again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Episode {
    pub name: String,
    pub start: Time,
    /// When the repair began.
    pub healed: Time,
    pub end: Time,
    /// The nodes that it was done to.
    pub victims: Vec<usize>,
    /// The victims could reach no quorum of stores, so their leases had to run out.
    pub ends_leases: bool,
    /// No client of any other node should have noticed.
    pub is_graceful: bool,
    /// A quorum of stores had no space, so commits could be refused.
    pub fills_disks: bool,
    /// No node but the victims served while it lasted.
    #[serde(default)]
    pub has_no_one_served: bool,
    /// For how much of its time some process of the machine waited for a processor.
    #[serde(default)]
    pub starved_percent: u64,
}

impl Episode {
    pub(crate) fn is_calm(&self) -> bool {
        self.name == format!("{:?}", crate::campaign::Fault::Calm)
    }
}

/// Every row, from one snapshot, after the clients have stopped.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Books {
    pub balances: Vec<(i64, i64)>,
    pub counters: Vec<(i64, i64)>,
    /// With each one's id, and the value that it drew from a sequence.
    pub transfers: Vec<(i64, i64, Transfer)>,
    pub transfers_by_index: Vec<i64>,
    /// Each key, and the operation that has it.
    pub claims: Vec<(i64, i64)>,
    /// Each operation that has added a batch, and how many of its rows there are.
    pub batches: Vec<(i64, i64)>,
    /// How many rows were archived, and how many are there and intact.
    pub archive: (i64, i64),
    pub deeds: Vec<i64>,
    pub pairs: Vec<Vec<i64>>,
    /// Each idempotency key, the operation that was first with it, and how many have used it.
    pub keys: Vec<(i64, i64, i64)>,
    /// Each queue in each order, as [`Request::ScanQueue`] answers.
    pub queues: Vec<(usize, Scan, Vec<i64>)>,
    pub journal: Option<journal::Books>,
}

#[derive(Clone, Debug, Default)]
pub struct History {
    pub operations: Vec<Operation>,
    pub episodes: Vec<Episode>,
    pub books: Vec<Books>,
    pub bank_books: Vec<bank::Books>,
    pub surges: Vec<SurgeRun>,
    pub payday: Option<Payday>,
    /// What the audit itself saw go wrong, such as a wait that it gave up.
    pub events: Vec<Violation>,
    /// Panics, and books that could not be read.
    pub breakdowns: Vec<String>,
    /// What `tidepool check` said, each time that it found a problem.
    pub damage: Vec<String>,
    /// Sums of the processes' own counters, which show what a run has exercised. They are not saved.
    pub counters: BTreeMap<&'static str, u64>,
}

/// A saved history has one of these on each line, as JSON.
#[derive(Serialize, Deserialize)]
enum Line {
    Operation(Operation),
    Episode(Episode),
    Books(Books),
    BankBooks(bank::Books),
    Surge(SurgeRun),
    Payday(Payday),
    Event(Violation),
    Breakdown(String),
    Damage(String),
}

impl History {
    /// Whether the operation's node was spared by `episode`, and by every fault since its
    /// connection was made. A sleeping client may learn much later that its own node has left.
    /// An earlier fault is no excuse on a connection that has worked since.
    pub fn is_bystander(&self, operation: &Operation, episode: &Episode) -> bool {
        let since = |it: &&Episode| operation.connected < it.healed && it.start < episode.start;
        let has_outlived = |fault: &Episode| {
            self.operations.iter().any(|it| {
                (it.node, it.connected) == (operation.node, operation.connected)
                    && (fault.end..operation.start).contains(&it.start)
                    && matches!(it.answer, Answer::Done(_))
            })
        };
        let spares = |fault: &Episode| !fault.victims.contains(&operation.node);
        spares(episode)
            && self.episodes.iter().filter(since).all(|it| spares(it) || has_outlived(it))
    }

    /// A statement gets 40001 if another changes its row's primary key and a second column while it waits (docs/compatibility.md).
    pub fn has_lost_its_token(&self, operation: &Operation) -> bool {
        let is_winner = |it: &Operation| {
            matches!((it.request, operation.request), (Request::MoveToken(a), Request::MoveToken(b)) if a == b)
                && it.outcome() == Outcome::Committed
                && it.start <= operation.end
                && operation.start <= it.end
        };
        matches!(&operation.answer, Answer::Error { code, message, .. } if code == "40001" && message.contains("concurrent update"))
            && self.operations.iter().any(is_winner)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        let lines = (self.episodes.iter().cloned().map(Line::Episode))
            .chain(self.breakdowns.iter().cloned().map(Line::Breakdown))
            .chain(self.damage.iter().cloned().map(Line::Damage))
            .chain(self.events.iter().cloned().map(Line::Event))
            .chain(self.surges.iter().cloned().map(Line::Surge))
            .chain(self.payday.iter().cloned().map(Line::Payday))
            .chain(self.bank_books.iter().cloned().map(Line::BankBooks))
            .chain(self.operations.iter().cloned().map(Line::Operation))
            .chain(self.books.iter().cloned().map(Line::Books));
        for line in lines {
            writeln!(file, "{}", serde_json::to_string(&line)?)?;
        }
        Ok(file.flush()?)
    }

    pub fn load(path: &Path) -> Result<History> {
        let mut history = History::default();
        for line in BufReader::new(File::open(path)?).lines() {
            match serde_json::from_str(&line?)? {
                Line::Operation(operation) => history.operations.push(operation),
                Line::Episode(episode) => history.episodes.push(episode),
                Line::Books(books) => history.books.push(books),
                Line::BankBooks(books) => history.bank_books.push(books),
                Line::Surge(run) => history.surges.push(run),
                Line::Payday(run) => history.payday = Some(run),
                Line::Event(event) => history.events.push(event),
                Line::Breakdown(what) => history.breakdowns.push(what),
                Line::Damage(what) => history.damage.push(what),
            }
        }
        Ok(history)
    }
}
